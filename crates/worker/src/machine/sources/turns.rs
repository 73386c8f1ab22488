//! Which of the jobs whose sources have succeeded may prepare their inputs.
//!
//! That bounds memory and disk, and lets the first jobs start while the rest are fetched. Each user,
//! task and set of lenders has a line of its own, so that no job holds up another kind.

use sealrun_protocol::{Address, JobId};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

/// So many at the head of a line have a turn, which hides a far relay's round trips.
const TURNS: usize = 64;
/// Small inputs are fetched side by side, up to this.
const AHEAD_BYTES: u64 = 64 << 20;

/// A user, a task, and the workers of the sources. Large joins have `None` there, and take one
/// turn at a time, since each holds all its sources' outcomes in memory.
pub type Line = (String, String, Option<BTreeSet<Address>>);

#[derive(Default)]
pub struct Turns(BTreeMap<Line, VecDeque<Place>>);

struct Place {
    job: JobId,
    /// What it will fetch, once that is known.
    bytes: u64,
    /// It fetches nothing then, so later jobs do not wait for it.
    lacks_room: bool,
}

fn turns_in(line: &Line) -> usize {
    if line.2.is_some() { TURNS } else { 1 }
}

impl Turns {
    pub fn join(&mut self, line: Line, job: JobId) {
        self.0.entry(line).or_default().push_back(Place { job, bytes: 0, lacks_room: false });
    }

    pub fn leave(&mut self, line: &Line, job: JobId) {
        let Some(jobs) = self.0.get_mut(line) else { return };
        jobs.iter().position(|it| it.job == job).map(|at| jobs.remove(at));
        if jobs.is_empty() {
            self.0.remove(line);
        }
    }

    pub fn with_turns(&self, line: &Line) -> impl Iterator<Item = JobId> {
        self.0.get(line).into_iter().flatten().take(turns_in(line)).map(|it| it.job)
    }

    /// Whether others wait for a turn, this job has the last, and all before it lack room.
    pub fn holds_last_usable_turn(&self, line: &Line, job: JobId) -> bool {
        let turns = turns_in(line);
        self.0.get(line).is_some_and(|jobs| {
            jobs.len() > turns
                && jobs[turns - 1].job == job
                && jobs.range(..turns - 1).all(|it| it.lacks_room)
        })
    }

    /// The first `slots` may fetch whatever their size.
    pub fn may_fetch(&mut self, line: &Line, job: JobId, bytes: u64, slots: usize) -> bool {
        let Some(jobs) = self.0.get_mut(line) else { return false };
        let Some(at) = jobs.iter().position(|it| it.job == job) else { return false };
        jobs[at].bytes = bytes;
        let ahead = || jobs.range(..at).filter(|it| !it.lacks_room).map(|it| it.bytes);
        ahead().count() < slots || ahead().sum::<u64>() + bytes <= AHEAD_BYTES
    }

    /// Returns whether that is news.
    pub fn set_lacks_room(&mut self, line: &Line, job: JobId, lacks_room: bool) -> bool {
        let place = self.0.get_mut(line).and_then(|jobs| jobs.iter_mut().find(|it| it.job == job));
        place.is_some_and(|it| mem::replace(&mut it.lacks_room, lacks_room) != lacks_room)
    }
}
