//! Has the other members read their copies from their disks, before this mirror's disk is taken away.
//!
//! They otherwise answer from memory, and would count a copy that has rotted since its last scrub.

use super::{FIRST_RETRY, LONGEST_RETRY, Surveyor, Watched};
use std::time::Duration;

/// A reading is over once the host has not asked about it for this long.
const LASTS: Duration = Duration::from_secs(30);
/// Asking how it stands adds at most this share to a long reading's time.
const PAUSE_SHARE: u32 = 8;

#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// See [`super::Ask::reread`].
    pub number: u64,
    began_at: Duration,
    ends_at: Duration,
}

impl Surveyor {
    /// Voids whatever was read before.
    pub fn begin_reading(&mut self, now: Duration) {
        self.reading =
            Some(Reading { number: self.rng.u64(), began_at: now, ends_at: now + LASTS });
        for worker in Vec::from_iter(self.workers.keys().copied()) {
            self.rounds.remove(&worker);
            self.schedule(worker, now);
        }
    }

    /// Begins one, if the last is over.
    pub fn prolong_reading(&mut self, now: Duration) {
        match self.reading(now) {
            Some(reading) => self.reading = Some(Reading { ends_at: now + LASTS, ..reading }),
            None => self.begin_reading(now),
        }
    }

    /// How many workers' data has yet to be read and found whole. `None` with no reading.
    pub fn count_unread(&self, now: Duration) -> Option<u64> {
        let reading = self.reading(now)?;
        Some(self.workers.values().filter(|it| reading.awaits(it)).count() as u64)
    }

    pub(super) fn reading(&self, now: Duration) -> Option<Reading> {
        self.reading.filter(|it| now < it.ends_at)
    }
}

impl Reading {
    /// A worker that has moved away is neither short nor settled, and has nothing to lose here.
    pub fn awaits(self, worker: &Watched) -> bool {
        worker.short != Some(0) || worker.settled.is_some() && worker.read != Some(self.number)
    }

    pub fn next_round_at(self, now: Duration) -> Duration {
        now + ((now - self.began_at) / PAUSE_SHARE).clamp(FIRST_RETRY, LONGEST_RETRY)
    }
}
