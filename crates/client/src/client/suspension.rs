//! Jobs that an earlier identity of this user left in a worker's queue.

use super::Client;
use crate::{Error, Job, Result};
use futures_util::future::join_all;
use sealrun_protocol::{
    Address, JobId, codec,
    job::Request,
    message::{ClientMessage, WorkerMessage},
    source::{self, Permit, Source, Terms},
};

impl Client {
    /// Lets a suspended job start. One that waits for other workers' files gets this key's permits.
    pub async fn release(&self, id: JobId) -> Result<Job> {
        let job = self.job(id).await?;
        self.freshen(job.worker_address, &[]).await?;
        let grant = self.grant(job.worker_address).unwrap_or_default();
        let permits = Some(self.permits_for(job.worker_address, job.job).await?);
        match self.ask(job.worker_address, ClientMessage::Release(job.job, grant, permits)).await? {
            WorkerMessage::Released(_, Some(why)) => Err(Error::Denied(job.worker, why)),
            _ => self.catch_up(id).await,
        }
    }

    /// A repeat releases its job by a new request. It makes none if this identity sent the job itself,
    /// under an earlier grant, as when it was replaced and has got its name back.
    pub(super) async fn release_repeats(&self, jobs: impl Iterator<Item = JobId>) {
        let releases: Vec<_> = {
            let state = self.state();
            let book = state.core.book();
            let release = |id| {
                let (request, _) = book.job(id)?.request.as_ref()?;
                let grant = book.worker(request.worker)?.card.as_ref()?.grant?;
                let (job, entry) = book.answering(id)?;
                let is_due = grant != request.grant && entry.is_open() && !entry.cancel;
                is_due.then_some((request.worker, ClientMessage::Release(job, grant, None)))
            };
            jobs.filter_map(release).collect()
        };
        let ask = |(worker, release)| self.briefly(worker, self.query(worker, release));
        join_all(releases.into_iter().map(ask)).await;
    }

    async fn permits_for(&self, worker: Address, job: JobId) -> Result<Vec<Permit>> {
        let request = match self.ask(worker, ClientMessage::Request(job)).await? {
            WorkerMessage::Request(signed) => codec::decode::<Request>(&signed.body).ok(),
            _ => None,
        };
        let sources = request.and_then(|it| it.sources).unwrap_or_default();
        let permit = |it: &[Source]| match self.grant(it[0].worker) {
            Some(_) => self.state().core.permit(it, worker, 0),
            // That worker may not know this key yet, and never refuses a permit from the future.
            None => Permit::new(&self.home().identity(), Terms::of(it, worker), u64::MAX),
        };
        Ok(source::groups(&sources).filter(|it| it[0].permit.is_some()).map(permit).collect())
    }
}
