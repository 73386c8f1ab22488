//! The jobs that have a slot and are not launched yet, in the order in which they go on.

use super::Scheduler;
use sealrun_protocol::JobId;
use std::collections::VecDeque;

#[derive(Default)]
pub struct Gate {
    /// In the order of their turns, but each user's in the order of acceptance.
    staging: VecDeque<JobId>,
    /// Whose starts are committed. One may have been taken back since.
    pub committed: VecDeque<JobId>,
    /// Counts each job that leaves the queue, and each that comes back.
    moves: u64,
}

impl Scheduler {
    pub fn staging(&self) -> Vec<JobId> {
        self.gate.staging.iter().copied().collect()
    }

    /// Whether an earlier job of its user has gone back to the queue since this one left it.
    pub fn would_overtake(&self, job: JobId) -> bool {
        let own = &self.jobs[&job];
        let mut first = self.queue.first_of_each_task(own.user()).map(|job| &self.jobs[&job]);
        first.any(|it| it.place.order < own.place.order && it.moved > own.moved)
    }

    pub(super) fn join_gate(&mut self, job: JobId) {
        let place = &self.jobs[&job].place;
        let all = self.gate.staging.iter().map(|job| &self.jobs[job].place).enumerate().rev();
        let own = all.filter(|(_, it)| it.user == place.user);
        let first_later = own.take_while(|(_, it)| it.order > place.order).last();
        self.gate.staging.insert(first_later.map_or(self.gate.staging.len(), |it| it.0), job);
        self.note_move(job);
    }

    pub(super) fn leave_gate(&mut self, job: JobId) {
        let index = self.gate.staging.iter().position(|&it| it == job);
        self.gate.staging.remove(index.expect("it is staging"));
    }

    pub(super) fn note_move(&mut self, job: JobId) {
        self.gate.moves += 1;
        self.job_mut(job).moved = self.gate.moves;
    }

    pub(super) fn has_staging(&self) -> bool {
        !self.gate.staging.is_empty()
    }
}
