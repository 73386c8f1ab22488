//! How quickly the slots get through short jobs, and so how many should share a commit.

use super::runs::SHORT;
use crate::machine::commits::{CommitTimes, moving_average};
use std::{mem, time::Duration};

const MAX_AHEAD: usize = 1024;
const QUICKEST_TURN: Duration = Duration::from_micros(100);
/// A commit takes as much of the cores as a short job. So on a crowded machine, where jobs end far apart,
/// it waits for this many of them, but no longer than this.
const JOBS_PER_COMMIT: u32 = 32;
const LONGEST_GATHERING: Duration = Duration::from_millis(200);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pace {
    /// Of short runs, as a moving average.
    run_time: Duration,
    /// Likewise, how long each kept its slot from the next, with its folders and its waits for a core.
    turn_time: Duration,
    /// When a job last ended, if a launch was waiting for its slot.
    passed_on_at: Option<Duration>,
    is_crowded: bool,
    look_at: Duration,
}

impl Pace {
    /// The time between two ends shows the slots' pace only if none of them idled meanwhile.
    pub fn note_end(&mut self, ran_for: Duration, slots: usize, has_next: bool, tick: Duration) {
        let since = mem::replace(&mut self.passed_on_at, has_next.then_some(tick));
        if ran_for < SHORT {
            let took =
                since.map_or(ran_for, |at| tick.saturating_sub(at).min(SHORT) * slots as u32);
            self.turn_time = moving_average(self.turn_time, took, 16);
            self.run_time = moving_average(self.run_time, ran_for, 16);
        }
    }

    pub fn watch_load(&mut self, is_crowded: impl FnOnce() -> bool, tick: Duration) {
        if tick >= self.look_at {
            (self.is_crowded, self.look_at) = (is_crowded(), tick + LOOK_EVERY);
        }
    }

    /// The time between commits while the slots have work in hand.
    pub fn gap(&self, commits: CommitTimes, slots: usize) -> Duration {
        let gathering = self.is_crowded.then(|| self.turn() * JOBS_PER_COMMIT / slots as u32);
        commits.busy_gap().max(gathering.unwrap_or_default().min(LONGEST_GATHERING))
    }

    /// How many jobs `slots` get through in two commits.
    pub fn lookahead(&self, commits: CommitTimes, slots: usize) -> usize {
        let horizon = 2 * (commits.average + self.gap(commits, slots));
        ((horizon.div_duration_f64(self.turn()) * slots as f64) as usize).min(MAX_AHEAD)
    }

    /// Ends are reported in bunches, after which the turns seem shorter than the runs were.
    fn turn(&self) -> Duration {
        self.turn_time.max(self.run_time).max(QUICKEST_TURN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four slots whose jobs run for 1 ms each. Returns the gap in ms, and the lookahead.
    fn with_ends(apart_us: u64, has_next: bool, is_crowded: bool) -> (u128, usize) {
        let (mut pace, commits) = (Pace::default(), CommitTimes::default());
        pace.watch_load(|| is_crowded, Duration::ZERO);
        for tick in (0..400).map(|n| Duration::from_micros(n * apart_us)) {
            pace.note_end(Duration::from_millis(1), 4, has_next, tick);
        }
        (pace.gap(commits, 4).as_millis(), pace.lookahead(commits, 4))
    }

    #[test]
    fn slow_slots_have_few_jobs_ahead_unless_they_were_waiting_for_them() {
        assert_eq!(with_ends(250, true, false), (25, 200));
        assert_eq!(with_ends(10_000, true, false), (25, 5));
        assert_eq!(with_ends(10_000, false, false), (25, 200));
    }

    #[test]
    fn crowding_widens_only_the_gap_of_slow_slots() {
        assert_eq!(with_ends(250, true, true), (25, 200));
        assert_eq!(with_ends(10_000, true, true), (200, 40));
    }
}
