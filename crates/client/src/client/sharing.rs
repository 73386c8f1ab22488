//! A job that a colleague has shared can be read, but not changed.

use super::Client;
use crate::{Error, Result};
use sealrun_protocol::{
    JobId,
    message::{ClientMessage, WorkerMessage},
};

impl Client {
    /// A worker ignores a colleague's cancel, so waiting for it would only mislead.
    pub(super) async fn ensure_own(&self, id: JobId) -> Result<()> {
        let Some(name) = self.shared_by(id).await? else { return Ok(()) };
        let why = format!("only {name}, whose job it is, can cancel it");
        Err(Error::Denied(self.job(id).await?.worker, why))
    }

    /// The colleague whose job it is, if the worker names one.
    pub(super) async fn shared_by(&self, id: JobId) -> Result<Option<String>> {
        let job = self.job(id).await?;
        // Another address may be this user's own, from before a change of key.
        if job.user == Some(self.address()) || job.submitted_at.is_some() {
            return Ok(None);
        }
        let answer = self.query(job.worker_address, ClientMessage::SharedBy(id));
        match self.briefly(job.worker_address, answer).await {
            Some(WorkerMessage::SharedBy(_, name)) => Ok(name),
            _ => Ok(None),
        }
    }
}
