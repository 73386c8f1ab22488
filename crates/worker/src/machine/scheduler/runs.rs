//! What each task's latest runs were like.

use crate::machine::{commits::CommitTimes, entry_for};
use std::{collections::HashMap, time::Duration};

/// A run under this is short. With no job ending for this long, starts made ahead are taken back.
pub const SHORT: Duration = Duration::from_millis(250);
/// A task is short once it has had this many short runs, while three in four of its latest are.
const FEWEST_RUNS: u32 = 4;
/// Up to this size, a user's short jobs start in a row, so that their outcomes share a message.
const LIGHT_RESULT_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct RecentRuns {
    tasks: HashMap<String, Recent>,
    /// When a short job last ended.
    flowed_at: Option<Duration>,
}

/// A task's latest runs, with a bit for each.
#[derive(Default)]
struct Recent {
    short: u16,
    long: u16,
    /// What a result takes of the journal, as a moving average.
    result_bytes: Option<usize>,
}

impl RecentRuns {
    pub fn note_run(&mut self, task: &str, ran_for: Duration, tick: Duration) {
        let (recent, is_short) = (entry_for(&mut self.tasks, task), ran_for < SHORT);
        recent.short = recent.short << 1 | u16::from(is_short);
        recent.long = recent.long << 1 | u16::from(!is_short);
        if is_short {
            self.flowed_at = Some(tick);
        }
    }

    pub fn note_result(&mut self, task: &str, bytes: usize) {
        let average = &mut entry_for(&mut self.tasks, task).result_bytes;
        *average = Some(average.map_or(bytes, |old| (old * 15 + bytes) / 16));
    }

    pub fn is_short(&self, task: &str) -> bool {
        self.tasks.get(task).is_some_and(|recent| {
            recent.short.count_ones() >= FEWEST_RUNS.max(3 * recent.long.count_ones())
        })
    }

    pub fn is_light(&self, task: &str) -> bool {
        self.is_short(task) && self.result_bytes(task) <= LIGHT_RESULT_BYTES
    }

    pub fn result_bytes(&self, task: &str) -> usize {
        self.tasks.get(task).and_then(|recent| recent.result_bytes).unwrap_or(0)
    }

    pub fn flowed_at(&self) -> Duration {
        self.flowed_at.unwrap_or_default()
    }

    /// Slots that are only waiting for a commit still count.
    pub fn is_flowing(&self, commits: CommitTimes, tick: Duration) -> bool {
        self.flowed_at.is_some_and(|at| tick < at + SHORT + commits.average)
    }
}
