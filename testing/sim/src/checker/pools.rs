//! What a pool's members do to a job's children counts as done to the job.

use super::{Checker, Promise};
use sealrun_protocol::{Address, BlobId, JobId, pool::Child};

impl Checker {
    /// More has been lost than a journal outlasts, so outcomes and results may be gone. Even so,
    /// no job may start twice, and nothing false may be said of one.
    pub fn note_gap(&mut self) {
        self.has_gap = true;
        self.jobs.values_mut().for_each(|job| job.given_up = true);
    }

    /// Its owners have done what the manual says. Later jobs have every promise again.
    pub fn note_end_of_gap(&mut self) {
        self.has_gap = false;
        self.jobs.values_mut().for_each(|job| (job.given_up, job.met_a_gap) = (true, true));
    }

    /// The member that a pool's outcome names as the holder of this result.
    pub fn member_with(&self, blob: BlobId) -> Option<Address> {
        let job = self.jobs.values().find(|job| job.blobs().contains(&blob))?;
        Some(job.outcome.as_ref()?.1.ran_on.as_ref()?.member)
    }

    #[cfg(test)]
    pub fn child_of(&self, job: JobId) -> Option<JobId> {
        self.jobs.get(&job)?.child
    }

    pub(super) fn is_excused(&self, promise: Promise) -> bool {
        self.has_gap && yields_to_a_gap(promise)
    }

    pub(super) fn fail_job(&mut self, id: JobId, promise: Promise, what: &str) {
        if !(self.jobs[&id].met_a_gap && yields_to_a_gap(promise)) {
            self.fail(promise, format!("job {id:?} {what}"));
        }
    }

    /// Any other ID is returned as it is.
    pub(super) fn parent_of(&self, child: JobId) -> JobId {
        self.jobs.range(Child::family(child)).next().map_or(child, |(job, _)| *job)
    }
}

fn yields_to_a_gap(promise: Promise) -> bool {
    matches!(promise, Promise::P2 | Promise::P3 | Promise::P6)
}
