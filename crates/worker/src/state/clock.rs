//! Worker time, which never goes back, and how old the journal's entries are.
//!
//! A step ahead of the wall clock stays outside it, until `machine/time.rs` counts it.

use super::record::Reading;
use minicbor::{Decode, Encode};
use sealrun_protocol::Now;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// Idle workers write a reading this often, so that their running time counts.
pub const READING_INTERVAL_MS: u64 = 3600 * 1000;
/// Clocks that are compared over a network seem to differ by so much.
pub const NOISE_MS: u64 = 2000;
/// A shorter step ahead costs a request too little of its lifetime to need a witness.
const STEP_MS: u64 = 10_000;
const MARK_INTERVAL_MS: u64 = 600 * 1000;

/// A span that release 0.5.0 or an earlier one passed over because of a wrong clock. It dated the
/// receipts of older requests as if it had not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Skip {
    /// Where it landed.
    #[n(0)]
    pub to_ms: u64,
    #[n(1)]
    pub len_ms: u64,
}

#[derive(Clone, Copy)]
pub enum Side {
    Own,
    Mirrors,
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
    wall_ms: u64,
    marks: VecDeque<Reading>,
    /// Their lengths, by where they landed.
    skips: BTreeMap<u64, u64>,
    /// Each offset in the log, by the time of its first reading.
    offsets: BTreeMap<u64, u64>,
}

impl Clock {
    /// Follows the wall clock while that runs steadily, and the tick across its steps.
    pub fn advance(&mut self, now: Now) {
        let counted = self.counted.get_or_insert(now.tick);
        let elapsed_ms = now.tick.saturating_sub(*counted).as_millis() as u64;
        *counted += Duration::from_millis(elapsed_ms);
        self.current.ran_ms += elapsed_ms;
        self.wall_ms = now.wall_ms;
        let (own_ms, steady_ms) = (self.own_ms(), self.time_ms() + elapsed_ms);
        let earliest_ms = self.time_ms().max(steady_ms.saturating_sub(NOISE_MS));
        let is_steady = (earliest_ms..=steady_ms + STEP_MS).contains(&own_ms);
        self.count(if is_steady { own_ms } else { steady_ms });
        self.note_step_back(Side::Own, steady_ms.saturating_sub(own_ms));
    }

    /// Moves worker time on to this. A wall clock that is behind goes on from there.
    pub fn count(&mut self, time_ms: u64) {
        self.raise_to(time_ms);
        self.current.offset_ms += self.time_ms().saturating_sub(self.own_ms());
    }

    pub fn note_step_back(&mut self, side: Side, back_ms: u64) {
        if back_ms > NOISE_MS {
            let sum_ms = self.current.steps_back.get_or_insert_default().of(side);
            *sum_ms = sum_ms.saturating_add(back_ms);
        }
    }

    /// Sets as much as it can of a step ahead against that side's steps back, and returns how much.
    pub fn undo_steps_back(&mut self, side: Side, step_ms: u64) -> u64 {
        let Some(steps) = &mut self.current.steps_back else { return 0 };
        let undone_ms = step_ms.min(*steps.of(side));
        *steps.of(side) -= undone_ms;
        self.current.steps_back.take_if(|it| *it == StepsBack::default());
        if let Side::Own = side {
            self.current.offset_ms = self.current.offset_ms.saturating_sub(undone_ms);
        }
        undone_ms
    }

    /// What worker time would be, if it had kept pace with the wall clock.
    pub fn own_ms(&self) -> u64 {
        self.wall_ms + self.current.offset_ms
    }

    /// How far that is ahead.
    pub fn gain_ms(&self) -> u64 {
        self.own_ms().saturating_sub(self.time_ms())
    }

    pub fn apply_skip(&mut self, Skip { to_ms, len_ms }: Skip) {
        self.skips.insert(to_ms, len_ms);
    }

    /// The length of the skip that landed there, or 0.
    pub fn skipped_to(&self, to_ms: u64) -> u64 {
        self.skips.get(&to_ms).copied().unwrap_or(0)
    }

    /// Puts a time that an earlier release wrote in order with later ones. See [`Skip`].
    pub fn past_skips(&self, time_ms: u64) -> u64 {
        time_ms.saturating_add(self.skipped_after(time_ms))
    }

    fn skipped_after(&self, time_ms: u64) -> u64 {
        self.skips.range(time_ms.saturating_add(1)..).map(|(_, len_ms)| len_ms).sum()
    }

    /// What the wall clock showed at that worker time, but for a step that nobody else saw.
    pub fn date_of(&self, time_ms: u64) -> u64 {
        // Only a later receipt, for a request from an older card, has a time within a skip.
        let next = self.skips.range(time_ms + 1..).next();
        let is_skipped = next.is_some_and(|(to_ms, len_ms)| time_ms + len_ms > *to_ms);
        let time_ms = if is_skipped { self.past_skips(time_ms) } else { time_ms };
        let known = self.offsets.range(..=time_ms).next_back().or(self.offsets.first_key_value());
        let (&since_ms, &offset_ms) = known.unwrap_or((&0, &0));
        let skipped_ms = self.skipped_after(time_ms) - self.skipped_after(time_ms.max(since_ms));
        (time_ms + skipped_ms).saturating_sub(offset_ms)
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
        self.current.offset_ms > self.saved.offset_ms + NOISE_MS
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

impl StepsBack {
    fn of(&mut self, side: Side) -> &mut u64 {
        match side {
            Side::Own => &mut self.own_ms,
            Side::Mirrors => &mut self.mirrors_ms,
        }
    }
}

fn are_apart(earlier: &Reading, later: &Reading, ms: u64) -> bool {
    earlier.time_ms + ms <= later.time_ms && earlier.ran_ms + ms <= later.ran_ms
}

#[test]
fn an_earlier_releases_skip_still_orders_and_dates_its_receipts() {
    const HOUR_MS: u64 = 3600 * 1000;
    let mut clock = Clock::default();
    // At 10:00 the clock was 100 hours ahead for a moment. An hour later came a request from before.
    for (hours, offset_hours) in [(9, 0), (110, 100)] {
        let (time_ms, offset_ms) = (hours * HOUR_MS, offset_hours * HOUR_MS);
        clock.apply(Reading { time_ms, offset_ms, ..Reading::default() });
    }
    clock.apply_skip(Skip { to_ms: 110 * HOUR_MS, len_ms: 100 * HOUR_MS });
    assert_eq!(clock.past_skips(11 * HOUR_MS), 111 * HOUR_MS);
    let dates = [9, 11, 112].map(|hours| clock.date_of(hours * HOUR_MS) / HOUR_MS);
    assert_eq!(dates, [9, 11, 12]);
}
