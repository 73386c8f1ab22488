//! A job that a colleague has shared can be read, but not changed.

use super::Client;
use crate::{Error, Result};
use sealrun_protocol::{
    JobId,
    message::{ClientMessage, WorkerMessage},
};

#[derive(PartialEq, Eq)]
pub(super) enum Owner {
    User,
    Colleague(String),
    /// The worker has not answered.
    Unknown,
}

impl Client {
    /// A worker ignores a colleague's cancel, so waiting for it would only mislead. For the same
    /// reason, one may be saved for a job whose owner is unknown.
    pub(super) async fn refuse_colleagues(&self, id: JobId) -> Result<Owner> {
        match self.owner(id).await? {
            Owner::Colleague(name) => {
                let why = format!("only {name}, whose job it is, can cancel it");
                Err(Error::Denied(self.job(id).await?.worker, why))
            }
            owner => Ok(owner),
        }
    }

    pub(super) async fn owner(&self, id: JobId) -> Result<Owner> {
        let job = self.job(id).await?;
        // Another address may be this user's own, from before a change of key.
        if job.user == Some(self.address()) || job.submitted_at.is_some() {
            return Ok(Owner::User);
        }
        let answer = self.query(job.worker_address, ClientMessage::SharedBy(id));
        Ok(match self.briefly(job.worker_address, answer).await {
            Some(WorkerMessage::SharedBy(_, Some(name))) => Owner::Colleague(name),
            Some(_) => Owner::User,
            None => Owner::Unknown,
        })
    }
}
