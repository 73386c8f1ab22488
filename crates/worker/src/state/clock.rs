//! Worker time, which never goes back, and how old the journal's entries are.

use super::record::Reading;
use minicbor::{Decode, Encode};
use sealrun_protocol::Now;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// Idle workers write a reading this often, so that their running time counts.
pub const READING_INTERVAL_MS: u64 = 3600 * 1000;
/// A shorter step of the clock costs a request little of its lifetime.
const JUMP_MS: u64 = 60 * 1000;
/// A machine with a flat battery makes one at each boot.
const MAX_SKIPS: usize = 1024;
const MARK_INTERVAL_MS: u64 = 600 * 1000;

/// A span that worker time passed over at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Skip {
    /// Where it landed.
    #[n(0)]
    pub to_ms: u64,
    #[n(1)]
    pub len_ms: u64,
}

/// How far each side's clock has been seen to go back, and has yet to come forward again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct StepsBack {
    #[n(0)]
    own_ms: u64,
    #[n(1)]
    mirrors_ms: u64,
}

#[derive(Default)]
pub struct Clock {
    current: Reading,
    /// The newest reading in the journal.
    saved: Reading,
    /// The tick that `current.ran_ms` was last advanced to.
    counted: Option<Duration>,
    marks: VecDeque<Reading>,
    /// The wall clock's last jump ahead, and the offset then.
    jump: Option<(Skip, u64)>,
    /// Their lengths, by where they landed.
    skips: BTreeMap<u64, u64>,
    /// Each offset in the log, by the time of its first reading.
    offsets: BTreeMap<u64, u64>,
}

impl Clock {
    pub fn advance(&mut self, now: Now) {
        let counted = self.counted.get_or_insert(now.tick);
        let elapsed_ms = now.tick.saturating_sub(*counted).as_millis() as u64;
        *counted += Duration::from_millis(elapsed_ms);
        let reading = &mut self.current;
        reading.ran_ms += elapsed_ms;
        if now.wall_ms + reading.offset_ms < reading.time_ms {
            reading.offset_ms = reading.time_ms + elapsed_ms - now.wall_ms;
        }
        let to_ms = now.wall_ms + reading.offset_ms;
        let len_ms = to_ms.saturating_sub(reading.time_ms + elapsed_ms);
        if len_ms > JUMP_MS {
            self.jump = Some((Skip { to_ms, len_ms }, reading.offset_ms));
        }
        reading.time_ms = to_ms;
    }

    /// As much of the wall clock's last jump ahead as it has since taken back. `with_earlier` adds any
    /// earlier steps back that no skip accounts for, since the jump may only have put those right.
    pub fn retracted_ms(&self, with_earlier: bool) -> u64 {
        let Some((jump, offset_ms)) = self.jump else { return 0 };
        let others = self.skips.iter().filter(|(to_ms, _)| **to_ms != jump.to_ms);
        let settled_ms =
            if with_earlier { offset_ms.min(others.map(|it| it.1).sum()) } else { offset_ms };
        jump.len_ms.min(self.current.offset_ms.saturating_sub(settled_ms))
    }

    pub fn apply_skip(&mut self, Skip { to_ms, len_ms }: Skip) {
        self.skips.insert(to_ms, len_ms);
        if self.skips.len() > MAX_SKIPS {
            self.skips.pop_first();
        }
    }

    /// The length of the skip that landed there, or 0.
    pub fn skipped_to(&self, to_ms: u64) -> u64 {
        self.skips.get(&to_ms).copied().unwrap_or(0)
    }

    pub fn skipped_after(&self, time_ms: u64) -> u64 {
        self.skips.range(time_ms.saturating_add(1)..).map(|(_, len_ms)| len_ms).sum()
    }

    /// Moves an earlier time to where it is as far from now as it truly was.
    pub fn past_skips(&self, time_ms: u64) -> u64 {
        time_ms.saturating_add(self.skipped_after(time_ms))
    }

    /// Likewise, and past a jump that the journal gets only once the mirrors have been heard. They
    /// may yet show that this time did pass, so nothing may be decided by it.
    pub fn for_reports(&self, time_ms: u64) -> u64 {
        let time_ms = self.past_skips(time_ms);
        let is_new = |it: &Skip| {
            it.to_ms > time_ms
                && !self.skips.contains_key(&it.to_ms)
                && self.time_ms() < it.to_ms + JUMP_MS
        };
        let new_ms = self.last_jump().filter(is_new).map_or(0, |_| self.retracted_ms(true));
        time_ms.saturating_add(new_ms)
    }

    /// What the wall clock showed at that worker time.
    pub fn date_of(&self, time_ms: u64) -> u64 {
        // Only a later receipt, for a request from an older card, has a time within a skip.
        let next = self.skips.range(time_ms + 1..).next();
        let is_skipped = next.is_some_and(|(to_ms, len_ms)| time_ms + len_ms > *to_ms);
        let time_ms = if is_skipped { self.for_reports(time_ms) } else { time_ms };
        let known = self.offsets.range(..=time_ms).next_back().or(self.offsets.first_key_value());
        let (&since_ms, &offset_ms) = known.unwrap_or((&0, &0));
        let skipped_ms = self.skipped_after(time_ms) - self.skipped_after(time_ms.max(since_ms));
        (time_ms + skipped_ms).saturating_sub(offset_ms)
    }

    pub fn last_jump(&self) -> Option<Skip> {
        Some(self.jump?.0)
    }

    pub fn time_ms(&self) -> u64 {
        self.current.time_ms
    }

    /// The time of the newest reading in the journal, which may not be committed yet.
    pub fn saved_ms(&self) -> u64 {
        self.saved.time_ms
    }

    pub fn ran_ms(&self) -> u64 {
        self.current.ran_ms
    }

    pub fn reading(&self, committed: u64) -> Reading {
        Reading { committed, ..self.current }
    }

    /// True when a restart would now lose an hour, or a step of the wall clock.
    pub fn needs_saving(&self) -> bool {
        self.current.time_ms - self.saved.time_ms >= READING_INTERVAL_MS
            || self.current.ran_ms - self.saved.ran_ms >= READING_INTERVAL_MS
            || self.current.offset_ms.abs_diff(self.saved.offset_ms) > 1000
    }

    /// Whether the wall clock has stepped back since the newest reading in the journal.
    pub fn has_stepped_back(&self) -> bool {
        self.current.offset_ms > self.saved.offset_ms
    }

    /// Takes note of a reading in the journal.
    pub fn apply(&mut self, reading: Reading) {
        if self.counted.is_none() {
            self.current = Reading { time_ms: reading.time_ms.max(self.time_ms()), ..reading };
        }
        self.saved = reading;
        if self.offsets.values().next_back().is_none_or(|it| it.abs_diff(reading.offset_ms) > 1000)
        {
            self.offsets.insert(reading.time_ms, reading.offset_ms);
        }
        if self.marks.back().is_none_or(|mark| reading.ran_ms >= mark.ran_ms + MARK_INTERVAL_MS) {
            self.marks.push_back(reading);
        }
    }

    /// Takes note that worker time has once reached this.
    pub fn raise_to(&mut self, time_ms: u64) {
        self.current.time_ms = self.current.time_ms.max(time_ms);
    }

    /// Whether this long has passed since a reading, both by worker time and by running time.
    pub fn has_aged(&self, since: &Reading, ms: u64) -> bool {
        are_apart(since, &self.current, ms)
    }

    /// Takes the newest entry that has been committed for the whole retention period, both by
    /// worker time and by running time, if there is a new one.
    pub fn take_expired(&mut self, retention_ms: u64) -> Option<u64> {
        let now = self.current;
        let old = |mark: &mut Reading| are_apart(mark, &now, retention_ms);
        std::iter::from_fn(|| self.marks.pop_front_if(old)).last().map(|mark| mark.committed)
    }
}

fn are_apart(earlier: &Reading, later: &Reading, ms: u64) -> bool {
    earlier.time_ms + ms <= later.time_ms && earlier.ran_ms + ms <= later.ran_ms
}

#[test]
fn a_jump_that_the_journal_lacks_does_not_reorder_a_receipt_and_a_later_refusal() {
    const HOUR_MS: u64 = 3600 * 1000;
    let mut clock = Clock::default();
    let glitch = |clock: &mut Clock, hours| {
        for wall_ms in [0, hours * HOUR_MS, 0] {
            clock.advance(Now { wall_ms, tick: Duration::ZERO });
        }
        clock.last_jump().unwrap()
    };
    let first = glitch(&mut clock, 1000);
    clock.apply_skip(first);
    glitch(&mut clock, 1);
    // The request was dated before both, and has a day to live.
    let accepted_ms = clock.time_ms() - clock.skipped_after(24 * HOUR_MS);
    let refused_ms = clock.time_ms() + 1000;
    assert_eq!(clock.past_skips(accepted_ms) + 1000, clock.past_skips(refused_ms));
    assert_eq!(clock.past_skips(0), first.len_ms);
}
