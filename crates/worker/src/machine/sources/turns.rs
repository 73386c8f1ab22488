//! Which of the jobs whose sources have succeeded may prepare their inputs.
//!
//! That bounds memory and disk, and lets the first jobs start while the rest are fetched. Each user,
//! task and source's worker has a line of its own, so that no job holds up another kind.

use sealrun_protocol::{Address, JobId};
use std::collections::{BTreeMap, VecDeque};

/// So many at the head of a line have a turn, which hides a far relay's round trips.
const TURNS: usize = 64;
/// Small inputs are fetched side by side, up to this.
const AHEAD_BYTES: u64 = 64 << 20;

/// A user, a task, and the worker of the first source.
pub type Line = (String, String, Address);

/// Each job with the bytes that it will fetch, once those are known.
#[derive(Default)]
pub struct Turns(BTreeMap<Line, VecDeque<(JobId, u64)>>);

impl Turns {
    pub fn join(&mut self, line: Line, job: JobId) {
        self.0.entry(line).or_default().push_back((job, 0));
    }

    pub fn leave(&mut self, line: &Line, job: JobId) {
        let Some(jobs) = self.0.get_mut(line) else { return };
        jobs.iter().position(|it| it.0 == job).map(|at| jobs.remove(at));
        if jobs.is_empty() {
            self.0.remove(line);
        }
    }

    pub fn with_turns(&self, line: &Line) -> impl Iterator<Item = JobId> {
        self.0.get(line).into_iter().flatten().take(TURNS).map(|it| it.0)
    }

    /// The first `slots` may fetch whatever their size.
    pub fn may_fetch(&mut self, line: &Line, job: JobId, bytes: u64, slots: usize) -> bool {
        let Some(jobs) = self.0.get_mut(line) else { return false };
        let Some(at) = jobs.iter().position(|it| it.0 == job) else { return false };
        jobs[at].1 = bytes;
        at < slots || jobs.range(..=at).map(|it| it.1).sum::<u64>() <= AHEAD_BYTES
    }
}
