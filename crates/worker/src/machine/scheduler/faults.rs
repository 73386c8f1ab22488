//! Tasks whose jobs stay queued until a fault has passed.

use super::Scheduler;
use crate::machine::gate::Obstacle;
use std::{collections::BTreeMap, time::Duration};

/// The backoff before a task that could not start is tried again. Each try is a recorded start.
const FIRST_DELAY: Duration = Duration::from_secs(1);
const LONGEST_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Faults {
    /// What each task waits for, until the next recheck.
    reasons: BTreeMap<String, Obstacle>,
    unstartable: BTreeMap<String, Unstartable>,
}

/// A task whose program could not start.
struct Unstartable {
    reason: Obstacle,
    delay: Duration,
    until: Duration,
    /// A job of it has begun since.
    is_mended: bool,
}

impl Scheduler {
    pub fn fault_of(&self, task: &str) -> Option<&Obstacle> {
        self.faults.reasons.get(task)
    }

    /// Whether its last try failed, and that was not long ago.
    pub fn may_be_unstartable(&self, task: &str) -> bool {
        self.faults.unstartable.get(task).is_some_and(|it| !it.is_mended)
    }

    pub fn block_until_recheck(&mut self, task: String, reason: Obstacle) {
        self.faults.reasons.insert(task, reason);
    }

    pub fn back_off(&mut self, task: String, reason: Obstacle, tick: Duration) {
        let last = self.faults.unstartable.get(&task);
        let delay = last.map_or(FIRST_DELAY, |last| (2 * last.delay).min(LONGEST_DELAY));
        self.faults
            .unstartable
            .insert(task, Unstartable { reason, delay, until: tick + delay, is_mended: false });
        self.faults.block_unstartable(tick);
    }

    pub fn recheck_faults(&mut self, tick: Duration) {
        self.faults.reasons.clear();
        self.faults.block_unstartable(tick);
    }
}

impl Faults {
    pub(super) fn note_begun(&mut self, task: &str) {
        self.unstartable.get_mut(task).into_iter().for_each(|it| it.is_mended = true);
    }

    fn block_unstartable(&mut self, tick: Duration) {
        self.unstartable.retain(|_, task| tick < task.until + LONGEST_DELAY);
        let waiting = self.unstartable.iter().filter(|(_, task)| tick < task.until);
        self.reasons.extend(waiting.map(|(name, task)| (name.clone(), task.reason.clone())));
    }
}
