//! Jobs that were cancelled together.

use super::{Checker, Job, Promise};
use sealrun_protocol::{JobId, job::State};
use std::collections::BTreeSet;

impl Checker {
    /// Nothing else may cancel or stop any of them.
    pub fn note_cancel_set(&mut self, jobs: BTreeSet<JobId>) {
        self.cancel_sets.push(jobs);
    }

    pub(super) fn check_spawn_in_set(&mut self, id: JobId) {
        let is_cancelled = |job: &Job| {
            job.facts.was_stopped
                || job.outcome.as_ref().is_some_and(|it| it.1.state == State::Cancelled)
        };
        let mut members = self.cancel_sets.iter().filter(|set| set.contains(&id)).flatten();
        if let Some(other) = members.find(|it| is_cancelled(&self.jobs[it])) {
            let what = format!("job {id:?} started after {other:?}, of its set, was cancelled");
            self.fail(Promise::P4, what);
        }
    }
}
