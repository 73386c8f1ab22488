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
            let blob = job.outcome.as_ref()?.1.output.as_ref()?.blob()?.clone();
            Some(Owed { job: id, user: job.request.user, blob })
        };
        owed.filter_map(describe).collect()
    }
}
