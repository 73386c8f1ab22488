//! `fleet free`, and which workers' spent keys the fleet lacks.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use sealrun_protocol::{Address, fleet::Kind};
use serde_json::json;

use super::Admin;
use crate::{output, text};

impl Admin<'_> {
    pub async fn free(&mut self, keys: &[String]) -> Result<ExitCode> {
        self.fleet.repair().await?;
        let (mut held, mut freed) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (key, holders) in keys.iter().zip(self.fleet.holders(keys).await?) {
            ensure!(!holders.is_empty(), "no worker has the key {key:?}, so nothing was freed");
            for (worker, name) in holders {
                held.entry(worker).or_default().push(name);
                let known = self.fleet.roster().name_of(Kind::Worker, worker);
                freed.push((key, known.map_or_else(|| worker.to_string(), Into::into)));
            }
        }
        let mut present = self.all_workers();
        present.retain(|(_, address)| held.contains_key(address));
        let addresses = Vec::from_iter(present.iter().map(|worker| worker.1));
        let reports = self.client.confirm_roster(&mut self.fleet, &addresses, None).await?;
        if let Some(((name, _), _)) = present.iter().zip(reports).find(|it| it.1.is_some()) {
            bail!(
                "{name} has a key of these and is running, so nothing was freed. Ask it: `sealrun \
                 cancel {name}/KEY` frees a key whose job has not started. If it has left \
                 the fleet, run `sealrun fleet remove {name}` first"
            );
        }
        self.edit(|edit| held.into_iter().try_for_each(|(worker, keys)| edit.free(worker, keys)))
            .await?;
        for (key, worker) in &freed {
            output::note(text::line(&format!(
                "freed {key:?}. It may have run on {worker}, and may yet if that worker is running \
                 out of reach, so look at the reagent first"
            )));
        }
        output::note("a home that sent such a key there needs --again to send it elsewhere");
        if self.format == output::Format::Json {
            let rows = freed.iter().map(|(key, worker)| json!({ "key": key, "worker": worker }));
            output::json(&json!({ "freed": Vec::from_iter(rows) }))?;
        }
        Ok(ExitCode::SUCCESS)
    }

    /// The names of those among these workers, or `None` if the mirrors do not say.
    pub async fn keys_not_uploaded(
        &mut self,
        workers: &[(String, Address)],
    ) -> Option<Vec<String>> {
        let uploaded = self.fleet.uploaders().await.ok()?;
        let lacking = workers.iter().filter(|(_, address)| !uploaded.contains(address));
        let names = Vec::from_iter(lacking.map(|(name, _)| name.clone()));
        if !names.is_empty() {
            output::note(text::line(&format!(
                "yet to upload their spent keys: {}. Until they have run this release, those keys \
                 can run again on other workers",
                names.join(", ")
            )));
        }
        Some(names)
    }
}
