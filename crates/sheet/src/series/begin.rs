//! Gathers what a client and its workers know, for a [`Series`] to begin.

use anyhow::Result;
use sealrun_client::{Client, Replace, Spec};
use sealrun_protocol::{Hash, Now, Rng, RowName, codec, row::Names};
use sealrun_storage::folder::{Folder, RealFolder};

use super::{Attempt, Failures, Series};
use crate::Job;

impl Series {
    /// Chooses each row's job and records the run. It sends no request.
    pub async fn begin(client: &Client, mut attempt: Attempt<'_>) -> Result<Self> {
        let home = &*RealFolder::at(client.home().dir());
        Self::gather(client, home, &mut attempt).await?;
        if attempt.failures.is_some() {
            attempt.failures = Some(Failures::find(client, &attempt).await?);
        }
        let mut rng = Rng::system();
        let series = Self::join(home, &attempt, &mut rng)?;
        let name = Some(name_of_run(attempt.jobs, &series.intents));
        Ok(Self { name, name_of_replacements: Some(RowName(rng.bytes())), ..series })
    }

    /// See [`Series::find`].
    pub async fn look_up(client: &Client, mut attempt: Attempt<'_>) -> Result<Self> {
        let home = &*RealFolder::at(client.home().dir());
        Self::gather(client, home, &mut attempt).await?;
        let found = Self::find(home, &attempt)?;
        let Some(sheet) = found.former_name else { return Ok(found) };
        // A job that was made for the home's own version of the sheet is no other plate's.
        let rows = attempt.pasts.iter().filter(|(_, past)| past.own.is_none());
        let rows = rows.filter_map(|(&row, _)| {
            Some((row, attempt.jobs[row].address, Names { sheet, ..attempt.names[row]? }))
        });
        for (row, past) in client.ask_about_rows(Vec::from_iter(rows).into_iter()).await {
            if past.own == Some(past.newest) && past.newest == attempt.pasts[&row].newest {
                attempt.pasts.insert(row, past);
            }
        }
        Self::find(home, &attempt)
    }

    async fn gather(client: &Client, home: &dyn Folder, attempt: &mut Attempt<'_>) -> Result<()> {
        if attempt.works.iter().any(Option::is_some) {
            let requests = client.digest_of_others().await?;
            if Self::lacks_runs(home, requests)? {
                Self::import(home, requests, client.past_rows().await?)?;
            }
            let mut rows = Vec::new();
            for (index, (job, names)) in attempt.jobs.iter().zip(&attempt.names).enumerate() {
                rows.extend(names.map(|names| (index, job.address, names)));
            }
            attempt.pasts = client.ask_about_rows(rows.into_iter()).await;
            if attempt.failures.is_some() {
                attempt.prepare_retries(home)?;
            }
            let intents = Self::to_look_up(home, attempt)?;
            attempt.book = client.row_book(intents, attempt.past_jobs()).await?;
        }
        attempt.wall_ms = Now::system().wall_ms;
        Ok(())
    }

    /// Makes a spec that of the row with this index.
    pub fn mark(&self, index: usize, spec: Spec) -> Spec {
        let old = self.retried.get(&index);
        let named = old.filter(|_| spec.key.is_some()).copied().map(Replace::Failure);
        let replace = named.or(spec.replace);
        let is_new = old.is_some() || replace.is_some();
        let sheet = if is_new { self.name_of_replacements } else { self.name };
        let (intent, row) = (self.intents[index].map(|it| it.0), self.rows[index]);
        Spec { intent, row, sheet, replace, ..spec }
    }
}

/// It is the same when the sheet is resumed, and new after `--again`, which makes new intents.
fn name_of_run(jobs: &[Job], intents: &[Option<Hash>]) -> RowName {
    let mut rows = Vec::from_iter(intents.iter().zip(jobs).map(|(intent, job)| (intent, &job.key)));
    rows.sort();
    Hash::labelled("sealrun/1/sheet-run", &[&codec::encode(&rows)]).into()
}
