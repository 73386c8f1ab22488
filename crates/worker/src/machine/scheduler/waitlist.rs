//! The order in which jobs get resources, once their turns have come.
//!
//! If turns alone counted, a user with large jobs would get as many as one with small jobs, and cores
//! would idle between them. So the user's task that holds the least goes first. One that holds
//! nothing is passed only for a priority.

use super::{Scheduler, Tally};
use crate::{machine::entry_for, resources::Share};
use sealrun_protocol::{Amount, JobId, job::Priority};
use std::{
    collections::{BTreeMap, HashMap},
    mem,
    time::Duration,
};

const WHOLE: u128 = 1 << 20;

/// For each user and task, its started jobs' portions.
#[derive(Default)]
pub struct Holdings(HashMap<String, Tally>);

impl Scheduler {
    pub fn join_waitlist(&mut self, job: JobId, tick: Duration) {
        self.queue.join_waitlist(&self.jobs[&job].place, tick);
    }

    /// Or is queued behind a job that is.
    pub fn is_waitlisted(&self, job: JobId) -> bool {
        self.queue.is_waitlisted(&self.jobs[&job].place)
    }

    /// Of this worker's own resources.
    pub fn give_share(&mut self, job: JobId, share: Share) {
        self.note_holding(job, share.amount, self.stock.ledger().total);
        self.stock.give(job, share);
    }

    /// A job's portion is the largest part that it has of any resource.
    pub fn note_holding(&mut self, job: JobId, held: Amount, total: Amount) {
        let parts = held.least(total).parts().into_iter().zip(total.parts());
        let portions =
            parts.filter_map(|(it, all)| (WHOLE * u128::from(it)).checked_div(all.into()));
        let active = self.jobs.get_mut(&job).expect("the job is unfinished");
        active.portion = portions.max().unwrap_or(0) as u32;
        *entry_for(&mut self.holdings.0, active.user()).of_mut(active.task()) +=
            active.portion as usize;
    }

    pub(super) fn release_resources(&mut self, job: JobId) {
        if self.holdings.0.is_empty() {
            return;
        }
        self.stock.release(&job);
        let active = self.jobs.get_mut(&job).expect("the job is unfinished");
        if let portion @ 1.. = mem::take(&mut active.portion) {
            *entry_for(&mut self.holdings.0, active.user()).of_mut(active.task()) -=
                portion as usize;
        }
    }

    /// The jobs on the waitlist that are ready, each with the time of its joining.
    pub(super) fn waiters(&self, is_ready: impl Fn(JobId) -> bool) -> Vec<(JobId, Duration)> {
        let mut all = Vec::from_iter(self.queue.waitlist().filter(|&(job, _)| is_ready(job)));
        all.sort_by_cached_key(|&(job, _)| self.held_like(job));
        // A job falls in behind its user's jobs of a higher priority, so that those pass nobody else's.
        let (mut last, mut ranked) = (BTreeMap::new(), BTreeMap::new());
        for (index, waiter) in all.into_iter().enumerate().rev() {
            let place = &self.jobs[&waiter.0].place;
            let (user, priority) = (&place.user, place.order.priority);
            let higher = last.range((user, Priority::Urgent)..(user, priority));
            let behind = higher.fold(index, |latest, (_, &it)| latest.max(it));
            last.entry((user, priority)).or_insert(index);
            ranked.insert((!self.queue.jumps(place), behind, priority, index), waiter);
        }
        ranked.into_values().collect()
    }

    fn held_like(&self, job: JobId) -> usize {
        let active = &self.jobs[&job];
        self.holdings.0.get(active.user()).map_or(0, |it| it.of(active.task()))
    }
}
