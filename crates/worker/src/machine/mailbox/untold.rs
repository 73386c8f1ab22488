//! Outcomes that are committed, and that their users hear of once their deposits are too.
//!
//! So whoever knows of a keyed or large result can have it collected from any machine, even if the
//! worker loses power at that moment. An outcome whose deposit is stuck is told without it.

use sealrun_protocol::JobId;
use std::{
    collections::{HashSet, VecDeque},
    time::Duration,
};

#[derive(Default)]
pub struct Untold {
    jobs: HashSet<JobId>,
    /// When each is told in any case. The first is always one of `jobs`.
    deadlines: VecDeque<(Duration, JobId)>,
}

impl Untold {
    pub fn hold(&mut self, job: JobId, deadline: Duration) {
        if self.jobs.insert(job) {
            self.deadlines.push_back((deadline, job));
        }
    }

    pub fn holds(&self, job: &JobId) -> bool {
        self.jobs.contains(job)
    }

    /// Returns whether it was held.
    pub fn release(&mut self, job: &JobId) -> bool {
        let was_held = self.jobs.remove(job);
        while self.deadlines.pop_front_if(|(_, first)| !self.jobs.contains(first)).is_some() {}
        was_held
    }

    pub fn overdue(&self, now: Duration) -> Option<JobId> {
        self.deadlines.front().filter(|(deadline, _)| *deadline <= now).map(|(_, job)| *job)
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.deadlines.front().map(|(deadline, _)| *deadline)
    }
}
