//! Finds the jobs that a sheet's retry is for. The worker judges each new request again.

use super::{Client, Spec, cancels::LOOKUPS_AT_ONCE};
use crate::{
    Error, Job, JobState, Result,
    core::{Draft, Fact, Record},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_protocol::{Address, JobId, job::KeyScope};
use std::collections::{HashMap, HashSet};

impl Client {
    /// By each row's index, the job that has its key, if the row may retry that. It reads no input.
    pub async fn failed_keys(
        &self,
        rows: Vec<(usize, Address, Spec)>,
    ) -> Result<HashMap<usize, JobId>> {
        let find = |(index, worker, spec): (usize, Address, Spec)| async move {
            let Some(key) = &spec.key else { return Ok(None) };
            let job = self.holder_of(worker, key).await?;
            Ok::<_, Error>(job.map(|job| (index, job, worker, spec)))
        };
        let holders: Vec<_> =
            stream::iter(rows).map(find).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let failed = self.failures(holders.iter().flatten().map(|it| it.1).collect()).await?;
        let failed = HashSet::<_>::from_iter(failed.iter().map(|it| it.request));
        let holders =
            Vec::from_iter(holders.into_iter().flatten().filter(|it| failed.contains(&it.1)));
        let compare = |(index, job, worker, spec): (usize, JobId, Address, Spec)| async move {
            let draft = self.outline(worker, spec)?.draft;
            Ok::<_, Error>(self.is_retried_by(job, draft).await?.then_some((index, job)))
        };
        let retried: Vec<_> =
            stream::iter(holders).map(compare).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        Ok(retried.into_iter().flatten().collect())
    }

    /// See [`Book::is_retried_by`](crate::core::Book::is_retried_by).
    pub(super) async fn is_retried_by(&self, job: JobId, draft: Draft) -> Result<bool> {
        self.learn_request(job).await?;
        let jobs = draft.sources.iter().flatten().map(|it| it.job).chain([job]).collect();
        self.with_jobs(jobs, move |state| state.core.book().is_retried_by(job, &draft)).await
    }

    /// Those of these jobs without keys that may be retried. The home may know one only from its worker.
    pub async fn failed_rows(&self, jobs: HashMap<JobId, Address>) -> Result<HashSet<JobId>> {
        let ids = jobs.keys().copied().collect();
        self.transact(move |transaction| {
            let mut found = Vec::new();
            for (job, worker) in jobs {
                match transaction.recall(job) {
                    Err(Error::NoSuchJob(_)) => {
                        found.push(Record::Job(job, Fact::Found(worker, None)))
                    }
                    recalled => recalled?,
                }
            }
            transaction.commit(found)
        })
        .await?;
        let failed = self.failures(ids).await?;
        // Only a worker that remembers rows can keep two machines from each making a job.
        let what = "retry rows that have no key";
        let check = |job: &Job| self.state().core.book().check_release(job.worker_address, what);
        failed.iter().try_for_each(check)?;
        Ok(failed.iter().map(|it| it.request).collect())
    }

    async fn failures(&self, ids: Vec<JobId>) -> Result<Vec<Job>> {
        let update = |job: Job| async move {
            if job.state.is_over() { Ok(job) } else { self.catch_up(job.request).await }
        };
        let saved = self.views(&ids).await?;
        let mut jobs: Vec<_> =
            stream::iter(saved).map(update).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        jobs.retain(|job| self.may_retry(job));
        Ok(jobs)
    }

    fn may_retry(&self, job: &Job) -> bool {
        use JobState::{Cancelled, Failed, Interrupted};
        let needs_key = |task| self.state().core.book().requires_key(job.worker_address, task);
        let is_reagent =
            job.key_scope == Some(KeyScope::Worker) || job.task.as_deref().is_some_and(needs_key);
        matches!(job.state, Failed | Interrupted | Cancelled)
            && !job.contradiction
            && (!is_reagent || job.never_will_as_saved())
    }
}
