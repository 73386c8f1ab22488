//! `fleet free`, and which workers' spent keys the fleet lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use sealrun_protocol::coordinator::{Answer, Claim, Holder, MAX_KEYS, Question};
use sealrun_protocol::{
    Address,
    fleet::{Edit, Fact, Kind},
    job_key::BadKey,
    limits::MAX_NAME_BYTES,
};
use serde_json::{Value, json};

use super::Admin;
use crate::{output, text};

impl Admin<'_> {
    pub async fn free(&mut self, keys: &[String], named: Option<&str>) -> Result<ExitCode> {
        self.fleet.repair().await?;
        let (before, mut held) = (self.holders(keys).await?, BTreeMap::<_, Vec<_>>::new());
        for (key, holders) in keys.iter().zip(&before) {
            if holders.is_empty() {
                bail!("{}, so nothing was freed", self.explain_absence(key).await);
            }
            for holder in self.to_overrule(key, holders, named)? {
                held.entry(holder.worker).or_default().push(holder.name);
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
        let free = |edit: &mut Edit| {
            held.iter().for_each(|(&worker, names)| edit.free(worker, names.clone()));
            Ok(())
        };
        self.edit(free).await?;
        self.tell_coordinator().await?;
        // A key may have been spent since the first look.
        let after = self.holders(keys).await;
        let after = after.context("the keys are freed, and any of them may have run")?;
        let is_meant = |it: &&Holder| {
            it.is_freed || held.get(&it.worker).is_some_and(|all| all.contains(&it.name))
        };
        let mut rows = Vec::new();
        for (key, holders) in keys.iter().zip(&after) {
            // A worker may have several forms of a key, and the one that may have run counts.
            let mut meant = Vec::from_iter(holders.iter().filter(is_meant));
            meant.sort_by_key(|it| (it.worker, !may_have_run(it)));
            meant.dedup_by_key(|it| it.worker);
            rows.extend(meant.into_iter().map(|it| self.report_freed(key, it)));
            let others = holders.iter().filter(|it| !is_meant(it));
            for worker in BTreeSet::from_iter(others.map(|it| self.name_of(it))) {
                output::note(text::line(&format!(
                    "but {worker} has {key:?} now, and keeps it. If that worker is gone too, add \
                     --worker {worker}"
                )));
            }
        }
        output::note("a home that sent such a key there needs --again to send it elsewhere");
        if self.format == output::Format::Json {
            output::json(&json!({ "freed": rows }))?;
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Once a key has been freed, its holder is the worker that took it afterwards. A repeat of the
    /// command must not free that one too, so it has to be named.
    fn to_overrule(&self, key: &str, all: &[Holder], named: Option<&str>) -> Result<Vec<Holder>> {
        let mut holders = all.to_vec();
        if let Some(named) = named {
            holders.retain(|it| self.name_of(it) == named);
            ensure!(!holders.is_empty(), "{named:?} has no key {key:?}, so nothing was freed");
        } else if self.fleet.roster().facts().any(|(_, fact)| frees_any(fact, all)) {
            holders.clear();
        }
        holders.retain(|it| !it.is_freed);
        Ok(holders)
    }

    fn name_of(&self, holder: &Holder) -> String {
        let known = self.fleet.roster().name_of(Kind::Worker, holder.worker);
        known.map_or_else(|| holder.worker.to_string(), Into::into)
    }

    /// The names of those among these workers, or `None` if the coordinator does not say.
    pub async fn keys_not_uploaded(&self, workers: &[(String, Address)]) -> Option<Vec<String>> {
        let Some((name, status)) = self.coordinators_name().zip(self.coordinators_status().await)
        else {
            output::note(text::line(&format!(
                "no require_key job starts, since {}",
                self.silence()
            )));
            return None;
        };
        let lacking = workers.iter().filter(|(_, address)| !status.uploaded.contains(address));
        let names = Vec::from_iter(lacking.map(|(name, _)| name.clone()));
        if let Some(delay) = status.delay {
            output::note(text::line(&format!("the fleet's coordinator {name} {delay}")));
        } else if !names.is_empty() {
            output::note(text::line(&format!(
                "yet to upload their spent keys: {}. Until they have run, any that the coordinator \
                 lacks can run again on other workers",
                names.join(", ")
            )));
        }
        Some(names)
    }

    /// Why the coordinator has no claim to a key.
    async fn explain_absence(&self, key: &str) -> String {
        let Some(status) = self.coordinators_status().await else { return self.silence() };
        let roster = self.fleet.roster();
        // A worker that joined as a new one has spent no key unheard, unless it was given up.
        let is_waived = |id| roster.facts().any(|(_, it)| *it == Fact::Waived(status.round, id));
        let lacking = roster.parties(Kind::Worker).filter(|&(id, it)| {
            it.address().is_some_and(|address| !status.uploaded.contains(&address))
                && (it.is_new.is_none() || is_waived(id))
        });
        let names = Vec::from_iter(lacking.map(|(_, it)| &*it.name)).join(", ");
        let why = match status.delay {
            Some(delay) => delay.to_string(),
            None if names.is_empty() => return format!("no worker has the key {key:?}"),
            None => format!("lacks the spent keys of {names}"),
        };
        format!("the coordinator {}. It cannot tell whether {key:?} has run", text::line(&why))
    }

    async fn holders(&self, keys: &[String]) -> Result<Vec<Vec<Holder>>> {
        ensure!(keys.iter().all(|key| key.len() <= MAX_NAME_BYTES), BadKey::TooLong);
        let mut all = Vec::new();
        for keys in keys.chunks(MAX_KEYS) {
            match self.ask_coordinator(Question::Holders(keys.into())).await {
                Some(Answer::Holders(holders)) => all.extend(holders),
                Some(Answer::NotNow(delay)) => {
                    bail!("the fleet's coordinator {}", text::line(&delay.to_string()))
                }
                _ => bail!(self.silence()),
            }
        }
        Ok(all)
    }

    fn report_freed(&self, key: &str, holder: &Holder) -> Value {
        let worker = self.name_of(holder);
        let may_have_run = may_have_run(holder);
        output::note(text::line(&match may_have_run {
            true => format!(
                "freed {key:?}. It may have run on {worker}, and may yet if that worker is running \
                 out of reach, so look at the reagent first"
            ),
            false => format!("freed {key:?}. It has not started on {worker}, and never will"),
        }));
        json!({ "key": key, "worker": worker, "may_have_run": may_have_run })
    }
}

/// From whichever worker, since one that has come back gives up its claim.
fn frees_any(fact: &Fact, holders: &[Holder]) -> bool {
    matches!(fact, Fact::Freed(_, names) if holders.iter().any(|it| names.contains(&it.name)))
}

fn may_have_run(holder: &Holder) -> bool {
    holder.claim == Claim::Spent || !holder.is_freed
}
