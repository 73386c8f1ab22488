//! A saved card is dated by this machine's clock, which may have been set since.
//!
//! A step forward would pass for time gone by, and so stretch the deadline of a request that is made
//! while its worker is off. The time since boot shows such a step, and it is taken off. But a virtual
//! machine that was paused shows one too, so what most of the worker's mirrors have seen pass stays.
//! Until they or the worker have been heard, either guess could be wrong, and no request is dated.
//! Across a reboot only they can show a step. They can never make a card older than this clock does.
//! A request that is dated without them is [checked later](super::guesses).

use super::{
    Core,
    book::{Book, Pinned},
};
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, Hash, Now, limits::MAX_SKEW_MS, quorum};
use std::time::Duration;

/// How long a request waits for the mirrors' clocks, and for how long their answer or silence serves.
const PATIENCE: Duration = Duration::from_secs(2);
const REST: Duration = Duration::from_secs(15);

/// One run of this machine's operating system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Boot {
    #[n(0)]
    pub id: Hash,
    /// When it began, going by the wall clock now.
    #[n(1)]
    pub began_ms: u64,
}

/// Gives `None` where the system does not say.
pub type BootClock = fn() -> Option<Boot>;

/// The clocks at one moment since a worker's card came. It is not saved.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    /// Most of its mirrors showed at least this.
    mirrors_ms: u64,
    own_ms: u64,
    boot: Option<Boot>,
}

/// When a worker's mirrors were last asked for the time, and last told it.
#[derive(Default)]
pub(super) struct Hearing {
    asked_at: Option<Duration>,
    heard_at: Option<Duration>,
}

impl Book {
    pub fn set_boot_clock(&mut self, clock: BootClock) {
        self.boot_clock = Some(clock);
    }

    pub(super) fn boot(&self) -> Option<Boot> {
        self.boot_clock?()
    }

    /// When the card came, by this machine's clock as that is set now. In doubt, the earlier time.
    pub(super) fn seen_ms(&self, pinned: &Pinned) -> u64 {
        self.seen_between(pinned)[0]
    }

    /// Whether the clock has stepped since the card came, and nobody has said if that time passed.
    pub(super) fn doubts_age(&self, worker: Address) -> bool {
        self.worker(worker).map(|it| self.seen_between(it)).is_some_and(|[from, to]| from < to)
    }

    /// Whether the worker or its mirrors have told the time, and no step can have gone unseen since.
    pub(super) fn knows_time_at(&self, worker: Address, now: Now) -> bool {
        let Some(pinned) = self.worker(worker) else { return false };
        let serves = |boot: Option<Boot>, told_ms: u64| {
            now.wall_ms.saturating_sub(told_ms) <= MAX_SKEW_MS || self.step_since(boot).is_some()
        };
        serves(pinned.boot, pinned.seen_ms)
            || self.reading(pinned).is_some_and(|it| serves(it.boot, it.own_ms))
    }

    fn seen_between(&self, pinned: &Pinned) -> [u64; 2] {
        let by_mirrors = self.reading(pinned).zip(pinned.card.as_ref()).and_then(|(it, card)| {
            // Mirrors whose clocks have not reached the card's time cannot tell its age.
            (it.mirrors_ms.saturating_add(MAX_SKEW_MS) >= card.time_ms).then_some(())?;
            let own_ms = it.own_ms + self.step_since(it.boot).unwrap_or(0);
            Some(own_ms.saturating_sub(it.mirrors_ms.saturating_sub(card.time_ms)))
        });
        let Some(step_ms) = self.step_since(pinned.boot) else {
            return [pinned.seen_ms.max(by_mirrors.unwrap_or(0).saturating_sub(MAX_SKEW_MS)); 2];
        };
        // Whatever the mirrors say, a clock that was behind the worker's has only been put right.
        let behind_ms = pinned.clock_offset_ms().unwrap_or(0).max(0) as u64;
        let [least, most] =
            [step_ms.min(behind_ms + MAX_SKEW_MS), step_ms].map(|ms| pinned.seen_ms + ms);
        by_mirrors.map_or([least, most], |ms| [ms.clamp(least, most); 2])
    }

    /// One from before a step says nothing about that step.
    fn reading(&self, pinned: &Pinned) -> Option<Reading> {
        pinned.reading.filter(|it| self.step_since(it.boot).is_none_or(|ms| ms <= MAX_SKEW_MS))
    }

    /// How far the clock has stepped ahead since then. `None` unless that was in this boot.
    fn step_since(&self, then: Option<Boot>) -> Option<u64> {
        let then = then?;
        let now = self.boot().filter(|now| now.id == then.id)?;
        // In whole seconds, since two readings differ a little.
        Some((now.began_ms.saturating_sub(then.began_ms) + 500) / 1000 * 1000)
    }
}

impl Core {
    /// Asks the mirrors for the time, if that may change the saved card's age. Says until when to wait.
    pub(super) fn await_clocks(&mut self, worker: Address, now: Now) -> Option<Duration> {
        let pinned = self.book.worker(worker).filter(|_| self.link_is_up)?;
        let age_ms = now.wall_ms.saturating_sub(pinned.seen_ms);
        (self.book.step_since(pinned.boot).unwrap_or(age_ms) > MAX_SKEW_MS).then_some(())?;
        let is_recent = |at: &Duration| now.tick < *at + REST;
        let hearing = &mut self.peers.get_mut(&worker)?.hearing;
        if hearing.heard_at.filter(is_recent).and(self.book.reading(pinned)).is_some() {
            return None;
        }
        let asked_at = hearing.asked_at.filter(is_recent);
        let until = *hearing.asked_at.insert(asked_at.unwrap_or(now.tick)) + PATIENCE;
        if asked_at.is_none() {
            self.locate_mirrors_afresh(worker, now);
        }
        (now.tick < until).then_some(until)
    }

    /// `leads_ms` says how far the clock of each member that has answered is ahead of this machine's.
    pub(super) fn note_clocks(
        &mut self,
        worker: Address,
        (mut leads_ms, members): (Vec<i64>, usize),
        now: Now,
    ) -> Option<()> {
        leads_ms.sort_unstable();
        let lead_ms = *leads_ms.iter().rev().nth(quorum::size(members) - 1)?;
        let (mirrors_ms, boot) = (now.wall_ms.saturating_add_signed(lead_ms), self.book.boot());
        self.book.worker_mut(worker)?.reading =
            Some(Reading { mirrors_ms, own_ms: now.wall_ms, boot });
        self.peers.get_mut(&worker)?.hearing = Hearing { asked_at: None, heard_at: Some(now.tick) };
        self.searches_ended += 1;
        Some(())
    }
}
