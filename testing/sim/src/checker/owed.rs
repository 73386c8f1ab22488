//! Which large results their users can still ask for.

use super::Checker;
use sealrun_protocol::{Address, JobId, job::Blob};
use std::time::Duration;

#[derive(Clone)]
pub struct Owed {
    pub job: JobId,
    pub user: Address,
    pub blob: Blob,
}

impl Checker {
    /// Of the outcomes that a client has seen.
    pub fn owed_blobs(&self, now: Duration) -> Vec<Owed> {
        let owed = self.jobs.iter().filter(|(_, job)| job.is_owed(now));
        let describe = |(&id, job): (_, &super::Job)| {
            let outputs = job.outcome.iter().flat_map(|(_, outcome)| &outcome.output);
            let blobs = outputs.flat_map(|payload| payload.blobs());
            Vec::from_iter(blobs.map(|blob| Owed { job: id, user: job.request.user, blob }))
        };
        owed.flat_map(describe).collect()
    }
}
