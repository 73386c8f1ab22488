//! Which rows `--retry-failed` gives a new job.
//!
//! All are chosen before any is sent, so one command never retries its own jobs. Each new request names
//! the job before it, and so the worker makes one job of the same retry from two machines.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use sealrun_client::{Client, Spec};
use sealrun_protocol::{Address, JobId};
use sealrun_storage::folder::Folder;

use super::{Attempt, Rerun, Series};

/// The jobs that have ended with no success, and may be retried.
#[derive(Default)]
pub struct Failures {
    /// By the row's index.
    pub keyed: HashMap<usize, JobId>,
    /// A row may have had several, and only its newest counts.
    pub keyless: HashSet<JobId>,
}

impl Failures {
    pub(super) async fn find(client: &Client, attempt: &Attempt<'_>) -> Result<Self> {
        let rows = attempt.jobs.iter().enumerate().filter(|(_, job)| job.key.is_some());
        let keys = rows.map(|(at, job)| {
            let (key, params) = (job.key.clone(), job.params.clone());
            (at, job.address, Spec { key, params, ..Spec::new(&job.worker, &job.task) })
        });
        let keyed = client.failed_keys(keys.collect()).await?;
        Ok(Self { keyed, keyless: client.failed_rows(attempt.candidates()).await? })
    }
}

impl Attempt<'_> {
    /// Notes which intents a resume would keep. They may be older than those that are always looked up.
    pub fn prepare_retries(&mut self, home: &dyn Folder) -> Result<()> {
        let rerun = std::mem::replace(&mut self.rerun, Rerun::Resume);
        let found = Series::find(home, self);
        self.rerun = rerun;
        self.resumed = found?.intents;
        Ok(())
    }

    /// Each job that may be the newest of a row without a key, with its worker.
    pub fn candidates(&self) -> HashMap<JobId, Address> {
        let of_row = |(row, intent): (usize, &Option<_>)| {
            let at_home = intent.and_then(|it| Some(self.book.jobs.get(&it)?.job));
            let past = self.pasts.get(&row).map(|it| it.own.unwrap_or(it.newest));
            let rival = intent.and_then(|it| self.book.rivals.get(&it)).copied();
            [at_home, past, rival].into_iter().flatten().map(move |it| (it, self.jobs[row].address))
        };
        self.resumed.iter().enumerate().flat_map(of_row).collect()
    }
}
