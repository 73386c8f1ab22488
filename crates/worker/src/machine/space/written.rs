//! How much of their promises running jobs have used, which `free` has lost already.

use crate::machine::{Effect, Worker};
use sealrun_protocol::{JobId, Now, limits::MAX_INLINE_BYTES};
use sealrun_storage::Disk;
use std::{collections::BTreeMap, time::Duration};

/// Trees of very many files are counted for only one part in this many of the time.
const ONE_IN: u32 = 5;

#[derive(Default)]
pub struct Written {
    bytes: BTreeMap<JobId, u64>,
    /// Set until the answer comes.
    asked_at: Option<Duration>,
    next_at: Duration,
}

impl Written {
    pub fn total(&self) -> u64 {
        self.bytes.values().sum()
    }

    pub fn forget(&mut self, job: &JobId) {
        self.bytes.remove(job);
    }
}

impl<D: Disk> Worker<D> {
    /// What each of these jobs has written since its start.
    pub fn handle_measured(&mut self, jobs: Vec<(JobId, u64)>, now: Now) {
        let is_running = |job: &JobId| self.scheduler.get(job).is_some_and(|it| it.is_launched());
        let used = jobs.into_iter().filter(|(job, _)| is_running(job)).map(|(job, bytes)| {
            let bytes = bytes.min(self.space.promise_to(&job).room.disk);
            // Sealing will need that part.
            (job, bytes - bytes / 16)
        });
        let (bytes, asked_at) = (used.collect(), self.space.written.asked_at.unwrap_or(now.tick));
        let next_at = asked_at + now.tick.saturating_sub(asked_at) * ONE_IN;
        self.space.written = Written { bytes, asked_at: None, next_at };
    }

    /// The bytes of the disk that running jobs are promised for large results.
    pub fn owed_to_runs(&self) -> u64 {
        self.large_runs().map(|job| self.space.promise_to(&job).room.disk).sum()
    }

    fn large_runs(&self) -> impl Iterator<Item = JobId> {
        let large = self.space.promises.iter().filter(|(job, promise)| {
            promise.room.disk > MAX_INLINE_BYTES as u64
                && self.scheduler.get(job).is_some_and(|it| it.is_launched())
        });
        large.map(|(job, _)| *job)
    }

    /// Only while whole promises leave nothing, since it matters only then.
    pub(in crate::machine) fn measure_runs(&mut self) {
        let Written { asked_at, next_at, .. } = self.space.written;
        if !self.scheduler.has_launched() || self.room_left().disk > 0 {
            self.space.written.bytes.clear();
        } else if asked_at.is_none() && next_at <= self.now.tick {
            let jobs = Vec::from_iter(self.large_runs());
            if !jobs.is_empty() {
                self.space.written.asked_at = Some(self.now.tick);
                self.effects.push_back(Effect::Measure(jobs));
            }
        }
    }
}
