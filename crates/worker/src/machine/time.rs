//! Counts the time for which the worker was off, even if its clock is slow when it returns.
//!
//! The journal says by how much worker time leads each mirror's clock, so a start can tell from
//! those clocks what worker time is now. That only ever moves it forward, and for good. So a long
//! step needs a second witness: another mirror, or this machine's clock having gone back.
//!
//! It also tells a wrong jump ahead from time that has really passed: no mirror's clock showed it, and
//! this machine's has taken it back.

use super::{Mode, Result, Worker};
use crate::state::{clock::Skip, record::Record};
use sealrun_protocol::Address;
use sealrun_storage::Disk;
use std::{collections::BTreeMap, mem, time::Duration};

/// Clocks that are compared over a network seem to differ by so much.
pub const NOISE_MS: u64 = 2000;
/// After a jump of this machine's clock, the mirrors' are read again well within this.
const SETTLING: Duration = Duration::from_secs(3);
/// A clock that was wrong at boot is usually put right within this.
const CORRECTION: Duration = Duration::from_secs(30);
/// The longest step on one mirror's word alone.
const DRIFT_MS: u64 = 15 * 60 * 1000;
/// Keeps a lie from making worker time overflow.
const LONGEST_ABSENCE_MS: u64 = 10 * 365 * 24 * 3600 * 1000;

#[derive(Default)]
pub struct Time {
    /// Since when the journal's leads have been wrong.
    wrong_since: Option<Duration>,
    has_saved_stop: bool,
    jump: Option<Jump>,
}

/// The last jump ahead of this machine's clock.
struct Jump {
    to_ms: u64,
    seen_at: Duration,
    /// From before it.
    leads: BTreeMap<Address, i64>,
    /// How much of it most mirrors' clocks have never shown.
    denied_ms: u64,
}

impl<D: Disk> Worker<D> {
    /// Call it before any deadline is judged. Most of the mirrors that have answered must agree.
    pub(super) fn catch_up_with_mirrors(&mut self) {
        let estimate =
            |(mirror, ms): (_, u64)| ms.checked_add_signed(*self.state.leads.get(&mirror)?);
        let mut times = Vec::from_iter(self.journal.mirror_clocks(self.now).filter_map(estimate));
        let own = self.state.clock.time_ms();
        if let Some(time_ms) = median(&mut times).filter(|&it| it > own + NOISE_MS) {
            let behind_ms = (time_ms - own).min(LONGEST_ABSENCE_MS);
            if times.len() == 1 && behind_ms > DRIFT_MS && !self.state.clock.has_stepped_back() {
                tracing::warn!(behind_ms, "this machine's clock or its mirror's is wrong");
                return;
            }
            tracing::warn!(behind_ms, "by its mirrors' clocks, this machine's has lost time");
            self.state.clock.raise_to(own + behind_ms);
            self.state.clock.advance(self.now);
        }
    }

    /// The time that most of the mirrors' clocks have reached.
    pub(super) fn mirrors_clock(&self) -> Option<u64> {
        median(&mut Vec::from_iter(self.journal.mirror_clocks(self.now).map(|(_, ms)| ms)))
    }

    /// Whether only a jump that no mirror has seen, and that may yet be taken back, has passed it.
    /// A client that is there can send a new request, so only a left one waits for long.
    pub(super) fn may_be_early_for(&self, deadline_ms: u64, is_left: bool) -> bool {
        let jumps = self.state.clock.last_jump().zip(self.time.jump.as_ref());
        jumps.is_some_and(|(Skip { to_ms, len_ms }, Jump { denied_ms, seen_at, .. })| {
            let time_ms = self.state.clock.time_ms().saturating_sub(len_ms.min(*denied_ms));
            (is_left || self.now.tick < *seen_at + CORRECTION)
                && (time_ms + 1..to_ms).contains(&deadline_ms)
                && self.state.has_passed(deadline_ms)
                && self.mirrors_clock().is_some_and(|it| it < deadline_ms)
        })
    }

    /// Journals what the next start needs to know of the time.
    pub(super) fn keep_time(&mut self) -> Result {
        let skip = self.wrong_skip();
        if !self.journal.can_commit(self.now) || !self.can_record() {
            return Ok(());
        }
        if let Some(skip) = skip {
            self.record(Record::Skip(skip))?;
        }
        // The mirrors may share this machine's clock.
        if self.mode == Mode::Stopping && !mem::replace(&mut self.time.has_saved_stop, true) {
            self.reserve(0)?;
        }
        let saved = |mirror| self.state.leads.get(&mirror);
        let is_right = |(mirror, lead): (_, i64)| {
            saved(mirror).is_some_and(|it| it.abs_diff(lead) <= NOISE_MS / 2)
        };
        if self.leads().all(is_right) {
            self.time.wrong_since = None;
            return Ok(());
        }
        let is_new = self.leads().any(|(mirror, _)| saved(mirror).is_none());
        if is_new || self.now.tick >= *self.time.wrong_since.get_or_insert(self.now.tick) + SETTLING
        {
            self.time.wrong_since = None;
            self.record(Record::Leads(BTreeMap::from_iter(self.leads())))?;
        }
        Ok(())
    }

    /// Unless the journal has it already.
    fn wrong_skip(&mut self) -> Option<Skip> {
        let Skip { to_ms, len_ms } = self.state.clock.retracted()?;
        let new = || Jump {
            to_ms,
            seen_at: self.now.tick,
            leads: self.state.leads.clone(),
            denied_ms: u64::MAX,
        };
        let mut jump = self.time.jump.take().filter(|it| it.to_ms == to_ms).unwrap_or_else(new);
        if jump.denied_ms > NOISE_MS {
            let gain = |(mirror, lead): (_, i64)| lead.checked_sub(*jump.leads.get(&mirror)?);
            let gain_ms = median(&mut Vec::from_iter(self.leads().filter_map(gain)));
            jump.denied_ms = jump.denied_ms.min(gain_ms.unwrap_or(0).max(0) as u64);
        }
        let len_ms = len_ms.min(jump.denied_ms);
        self.time.jump = Some(jump);
        let saved_ms = if self.state.skip.to_ms == to_ms { self.state.skip.len_ms } else { 0 };
        (len_ms.abs_diff(saved_ms) > NOISE_MS).then_some(Skip { to_ms, len_ms })
    }

    fn leads(&self) -> impl Iterator<Item = (Address, i64)> {
        let own = self.state.clock.time_ms();
        let clocks = self.journal.mirror_clocks(self.now);
        clocks.filter_map(move |(mirror, ms)| Some((mirror, own.checked_signed_diff(ms)?)))
    }
}

/// Of an even number, the lower.
fn median<T: Copy + Ord>(values: &mut [T]) -> Option<T> {
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied()
}
