//! Jobs that an earlier identity of this user left in a worker's queue.

use super::Client;
use crate::{Error, Job, Result};
use sealrun_protocol::{
    JobId,
    message::{ClientMessage, WorkerMessage},
};

impl Client {
    /// Lets a suspended job start. Any other job is left as it is.
    pub async fn release(&self, id: JobId) -> Result<Job> {
        let job = self.job(id).await?;
        self.freshen(job.worker_address, &[]).await?;
        let grant = self.grant(job.worker_address).unwrap_or_default();
        match self.ask(job.worker_address, ClientMessage::Release(job.job, grant)).await? {
            WorkerMessage::Released(_, Some(why)) => Err(Error::Denied(job.worker, why)),
            _ => self.catch_up(id).await,
        }
    }
}
