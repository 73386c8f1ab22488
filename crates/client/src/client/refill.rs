//! Brings back, from the workers, the jobs that a home has lost.

use super::{Client, store::Transaction};
use crate::{
    Error, Filter, Job, Result,
    core::{Fact, Record},
};
use futures_util::future::join_all;
use sealrun_protocol::message::{ClientMessage, WorkerMessage};
use serde::Serialize;
use std::collections::BTreeSet;

/// Each may bring a small result along.
const JOBS_AT_ONCE: usize = 64;

/// What [`Client::refill`] has done.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Refill {
    /// How many jobs the home had lacked.
    pub found_jobs: usize,
    /// The workers that have not told all that they keep.
    pub unreached: BTreeSet<String>,
}

impl Client {
    /// Saves each of this user's jobs that a worker still keeps and the home lacks, with what is
    /// signed about it. It sends no request, and collects no result.
    pub async fn refill(&self) -> Result<Refill> {
        let (listed, silent) = self.history_everywhere(Filter::default(), usize::MAX).await?;
        let mut refill = Refill { found_jobs: 0, unreached: silent.into_iter().collect() };
        for some in listed.chunks(JOBS_AT_ONCE) {
            let some = some.iter().filter(|it| !refill.unreached.contains(&it.worker));
            let some = Vec::from_iter(some.cloned());
            let gaps = self.look(move |transaction| transaction.gaps(some)).await?;
            let mut filled = Vec::new();
            gaps.iter().for_each(|(job, is_missing)| filled.push(self.fill(job, *is_missing)));
            for ((job, is_missing), is_filled) in gaps.iter().zip(join_all(filled).await) {
                match is_filled? {
                    true => refill.found_jobs += usize::from(*is_missing),
                    false => _ = refill.unreached.insert(job.worker.clone()),
                }
            }
        }
        Ok(refill)
    }

    /// Returns false if the worker has fallen silent.
    async fn fill(&self, listed: &Job, is_missing: bool) -> Result<bool> {
        let (job, worker) = (listed.job, listed.worker_address);
        if is_missing {
            let found = Record::Job(job, Fact::Found(worker, listed.key.clone()));
            let records = match self.ask(worker, ClientMessage::Request(job)).await {
                Ok(WorkerMessage::Request(signed)) => {
                    vec![found, Record::Job(job, Fact::Body(signed))]
                }
                // It has been dropped meanwhile.
                Ok(_) => return Ok(true),
                Err(Error::Unreachable { .. }) => return Ok(false),
                Err(error) => return Err(error),
            };
            self.transact(|transaction| transaction.commit(records)).await?;
        }
        let saved = self.job(job).await?;
        self.patiently(worker, self.ask_how(&saved)).await.ok().transpose().map(|it| it.is_some())
    }
}

impl Transaction<'_> {
    /// The listed jobs of which the home lacks something, and whether that is even the request.
    fn gaps(&mut self, listed: Vec<Job>) -> Result<Vec<(Job, bool)>> {
        let mut gaps = Vec::new();
        for job in listed {
            match self.recall(job.job) {
                Ok(()) | Err(Error::NoSuchJob(_)) => {}
                Err(error) => return Err(error),
            }
            let state = self.state();
            let entry = state.core.book().job(job.job).filter(|it| it.request.is_some());
            if entry.is_none_or(|it| it.is_open()) {
                gaps.push((job, entry.is_none()));
            }
        }
        Ok(gaps)
    }
}
