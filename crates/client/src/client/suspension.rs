//! Jobs that an earlier identity of this user left in a worker's queue.

use super::Client;
use crate::{Error, Job, Result};
use sealrun_protocol::{
    Address, JobId, codec,
    job::Request,
    message::{ClientMessage, WorkerMessage},
    source::{Permit, Source},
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

    async fn permits_for(&self, worker: Address, job: JobId) -> Result<Vec<Permit>> {
        let request = match self.ask(worker, ClientMessage::Request(job)).await? {
            WorkerMessage::Request(signed) => codec::decode::<Request>(&signed.body).ok(),
            _ => None,
        };
        let sources = request.and_then(|it| it.sources).unwrap_or_default();
        let permit = |it: &Source| match self.grant(it.worker) {
            Some(_) => self.permit(it.terms(worker)),
            // That worker may not know this key yet, and never refuses a permit from the future.
            None => Permit::new(&self.home().identity(), it.terms(worker), u64::MAX),
        };
        Ok(sources.iter().filter(|it| it.permit.is_some()).map(permit).collect())
    }
}
