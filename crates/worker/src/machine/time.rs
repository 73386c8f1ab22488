//! Counts the time for which the worker was off, even if its clock is slow when it returns.
//!
//! The journal says by how much worker time leads each mirror's clock, so a start can tell from
//! those clocks what worker time is now. That only ever moves it forward, and for good. So a long
//! step needs a second witness: another mirror, or this machine's clock having gone back.
//!
//! It also tells a wrong jump ahead from time that has really passed: no mirror's clock showed it, and
//! this machine's has taken it back, or had been as slow before.
//!
//! A running worker whose clock falls behind its mirrors' starts nothing whose deadline they have passed.
//! It catches up only if that lasts, since either side may be put right.

use super::{Mode, Result, Worker};
use crate::state::{
    clock::Skip,
    record::{Hold, Record},
};
use sealrun_protocol::{Address, Now, limits::MAX_SKEW_MS};
use sealrun_storage::Disk;
use std::{collections::BTreeMap, mem, time::Duration};

/// Clocks that are compared over a network seem to differ by so much.
pub const NOISE_MS: u64 = 2000;
/// After a jump of this machine's clock, the mirrors' are read again well within this.
const SETTLING: Duration = Duration::from_secs(3);
/// A clock that was wrong at boot is usually put right within this.
const CORRECTION: Duration = Duration::from_secs(30);
/// The longest step at a start, on one mirror's word alone.
const DRIFT_MS: u64 = 15 * 60 * 1000;
/// A running worker's clock lags only if it has lost more than this.
const LAG_MS: u64 = 10_000;
/// Keeps a lie from making worker time overflow.
const LONGEST_ABSENCE_MS: u64 = 10 * 365 * 24 * 3600 * 1000;

#[derive(Default)]
pub struct Time {
    /// Since when the journal's leads have been wrong.
    wrong_since: Option<Duration>,
    has_saved_stop: bool,
    /// The start did not believe them, and they have yet to be replaced.
    has_false_leads: bool,
    jump: Option<Jump>,
    /// The jobs of later entries were accepted after the mirrors last showed their clocks.
    judged_through: Option<u64>,
    lags_since: Option<Duration>,
    /// In this run, since its start.
    caught_up_ms: u64,
    /// The part of that since the leads were last right.
    made_up_ms: u64,
    catch_up: Option<CatchUp>,
}

/// The last time that worker time followed the mirrors' clocks while running.
struct CatchUp {
    span: Skip,
    at: Now,
    /// From before it.
    leads: BTreeMap<Address, i64>,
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
        // This measures the jump since the last run.
        self.wrong_skip();
        let mut times = self.times_by_mirrors();
        let own = self.state.clock.time_ms();
        if let Some(time_ms) = median(&mut times).filter(|&it| it > own + NOISE_MS) {
            let behind_ms = (time_ms - own).min(LONGEST_ABSENCE_MS);
            if times.len() == 1 && behind_ms > DRIFT_MS && !self.state.clock.has_stepped_back() {
                tracing::warn!(behind_ms, "this machine's clock or its mirror's is wrong");
                self.time.has_false_leads = true;
                return;
            }
            tracing::warn!(behind_ms, "by its mirrors' clocks, this machine's has lost time");
            self.state.clock.raise_to(own + behind_ms);
            self.state.clock.advance(self.now);
        }
    }

    /// What worker time would be, if it had kept pace with each mirror's clock.
    fn times_by_mirrors(&self) -> Vec<u64> {
        let estimate =
            |(mirror, ms): (_, u64)| ms.checked_add_signed(lead_over(mirror, &self.state.leads)?);
        self.journal.mirror_clocks(self.now).filter_map(estimate).collect()
    }

    /// The time that most mirrors have seen pass and this machine has not, as when it was paused.
    fn lag_ms(&self) -> Option<u64> {
        let mut times = self.times_by_mirrors();
        let gain_ms = median(&mut times)?.checked_sub(self.state.clock.time_ms())?;
        // Mirrors that were slow, and have been put right, gain too. But this clock may have been fast.
        let latest_ms = self.mirrors_clock()?.saturating_add(MAX_SKEW_MS);
        let lag_ms = gain_ms.min(latest_ms.checked_sub(self.now.wall_ms + self.time.made_up_ms)?);
        let is_believed = times.len() > 1 || !self.time.has_false_leads;
        (is_believed && (LAG_MS..=LONGEST_ABSENCE_MS - self.time.caught_up_ms).contains(&lag_ms))
            .then_some(lag_ms)
    }

    fn catch_up_with_a_lag(&mut self) {
        let Some(lag_ms) = self.lag_ms() else { return self.time.lags_since = None };
        if self.now.tick >= *self.time.lags_since.get_or_insert(self.now.tick) + CORRECTION {
            tracing::warn!(lag_ms, "by its mirrors' clocks, this machine's has stood still");
            self.time.caught_up_ms += lag_ms;
            self.time.made_up_ms += lag_ms;
            let span = Skip { to_ms: self.state.clock.time_ms() + lag_ms, len_ms: lag_ms };
            self.time.catch_up =
                Some(CatchUp { span, at: self.now, leads: self.state.leads.clone() });
            self.state.clock.raise_to(span.to_ms);
            self.state.clock.advance(self.now);
        }
    }

    /// Once the clocks agree, each has expired or may start.
    fn judge_late_jobs(&mut self) -> Result {
        let late = self.state.held.iter().filter(|(_, why)| matches!(why, Hold::Expiry));
        for job in Vec::from_iter(late.map(|(&job, _)| job).filter(|it| self.is_set_aside(it))) {
            let deadline_ms = self.accepted(job, self.state.jobs[&job])?.head.deadline_ms;
            if self.state.has_passed(deadline_ms) {
                self.cancel(
                    job,
                    "its request had expired, but the worker's clock had stood still",
                )?;
            } else if self.mirrors_clock().is_some() && !self.may_be_late_for(deadline_ms) {
                self.end_hold(job)?;
            }
        }
        Ok(())
    }

    fn may_be_late_for(&self, deadline_ms: u64) -> bool {
        !self.state.has_passed(deadline_ms)
            && self.lag_ms().is_some_and(|it| {
                deadline_ms <= self.state.time_for(deadline_ms).saturating_add(it)
            })
    }

    /// A request that lay in a socket through a pause is accepted before any mirror is heard. The
    /// replies that commit it are the first to show the time.
    fn hold_late_jobs(&mut self) -> Result {
        let committed = self.journal.committed();
        let through = self.time.judged_through.unwrap_or(self.journal.last_seq());
        self.time.judged_through = Some(through.max(committed));
        if through >= committed || self.lag_ms().is_none() {
            return Ok(());
        }
        let jobs = self.scheduler.jobs().map(|(job, _)| (job, self.state.jobs[&job]));
        for (job, known) in Vec::from_iter(jobs.filter(|(_, it)| it.first_seq > through)) {
            let deadline_ms = self.accepted(job, known)?.head.deadline_ms;
            if self.may_be_late_for(deadline_ms) {
                self.await_release(job, Hold::Expiry)?;
            }
        }
        Ok(())
    }

    /// The time that most of the mirrors' clocks have reached.
    pub(super) fn mirrors_clock(&self) -> Option<u64> {
        median(&mut Vec::from_iter(self.journal.mirror_clocks(self.now).map(|(_, ms)| ms)))
    }

    /// As [`Self::mirrors_clock`], unless a sole mirror has it, which may share this machine's clock.
    pub(super) fn witnessed_clock(&self) -> Option<u64> {
        self.journal.mirror_clocks(self.now).nth(1).and(self.mirrors_clock())
    }

    /// Whether the clocks disagree on it: only the mirrors' have passed it, or only a jump that they have
    /// not seen, and that may yet be taken back.
    /// A client that is there can send a new request, so only a left one waits for long.
    pub(super) fn may_be_early_for(&self, deadline_ms: u64, is_left: bool) -> bool {
        let jumps = self.state.clock.last_jump().zip(self.time.jump.as_ref());
        let is_denied =
            jumps.is_some_and(|(Skip { to_ms, len_ms }, Jump { denied_ms, seen_at, .. })| {
                let open_ms =
                    len_ms.min(*denied_ms).saturating_sub(self.state.clock.skipped_to(to_ms));
                let time_ms = self.state.time_for(deadline_ms).saturating_sub(open_ms);
                (is_left || self.now.tick < *seen_at + CORRECTION)
                    && (time_ms + 1..to_ms).contains(&deadline_ms)
                    && self.state.has_passed(deadline_ms)
                    && self.mirrors_clock().is_some_and(|it| it < deadline_ms)
            });
        is_denied || self.may_be_late_for(deadline_ms)
    }

    /// Until then a cancel spends its key, since its request may yet be accepted.
    pub(super) fn has_surely_passed(&self, deadline_ms: u64) -> bool {
        self.state.has_passed(deadline_ms) && !self.may_be_early_for(deadline_ms, true)
    }

    /// Journals what the next start needs to know of the time.
    pub(super) fn keep_time(&mut self) -> Result {
        self.hold_late_jobs()?;
        self.catch_up_with_a_lag();
        self.judge_late_jobs()?;
        // It needs no quorum, since the reading with the jump is saved without one too.
        if let Some(skip) =
            self.wrong_skip().or_else(|| self.wrong_catch_up()).filter(|_| self.can_record())
        {
            self.record(Record::Skip(skip))?;
        }
        if !self.journal.can_commit(self.now) || !self.can_record() {
            return Ok(());
        }
        // The mirrors may share this machine's clock.
        if self.mode == Mode::Stopping && !mem::replace(&mut self.time.has_saved_stop, true) {
            self.reserve(0)?;
        }
        let saved = |mirror| self.state.leads.get(&mirror);
        let is_right = |(mirror, lead): (_, i64)| {
            saved(mirror).is_some_and(|it| it.abs_diff(lead) <= NOISE_MS / 2)
        };
        let are_right = self.leads().all(is_right);
        if are_right && self.leads().next().is_some() {
            (self.time.has_false_leads, self.time.made_up_ms) = (false, 0);
        }
        if are_right || self.lag_ms().is_some() {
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
        let to_ms = self.state.clock.last_jump()?.to_ms;
        let new = || Jump {
            to_ms,
            seen_at: self.now.tick,
            leads: self.state.leads.clone(),
            denied_ms: u64::MAX,
        };
        let mut jump = self.time.jump.take().filter(|it| it.to_ms == to_ms).unwrap_or_else(new);
        if jump.denied_ms > NOISE_MS {
            jump.denied_ms = jump.denied_ms.min(self.gain_since(&jump.leads));
        }
        // After a suspend, the mirrors seem to deny the jump until they have been heard again.
        let is_heard =
            self.now.tick >= jump.seen_at + SETTLING && self.journal.can_commit(self.now);
        let len_ms = self.state.clock.retracted_ms(is_heard).min(jump.denied_ms);
        self.time.jump = Some(jump);
        let saved_ms = self.state.clock.skipped_to(to_ms);
        (len_ms.abs_diff(saved_ms) > NOISE_MS).then_some(Skip { to_ms, len_ms })
    }

    /// As much of it as the mirrors have taken back, unless this machine's clock has stepped too.
    fn wrong_catch_up(&self) -> Option<Skip> {
        let CatchUp { span, at, leads } = self.time.catch_up.as_ref()?;
        let steady_ms = at.wall_ms + (self.now.tick - at.tick).as_millis() as u64;
        let len_ms = span.len_ms.min(self.gain_since(leads));
        let is_new = len_ms.abs_diff(self.state.clock.skipped_to(span.to_ms)) > NOISE_MS;
        (is_new && self.now.wall_ms.abs_diff(steady_ms) <= NOISE_MS)
            .then_some(Skip { len_ms, ..*span })
    }

    /// How much worker time has gained on most mirrors' clocks.
    fn gain_since(&self, leads: &BTreeMap<Address, i64>) -> u64 {
        let gain = |(mirror, lead): (_, i64)| lead.checked_sub(lead_over(mirror, leads)?);
        median(&mut Vec::from_iter(self.leads().filter_map(gain))).unwrap_or(0).max(0) as u64
    }

    fn leads(&self) -> impl Iterator<Item = (Address, i64)> {
        let own = self.state.clock.time_ms();
        let clocks = self.journal.mirror_clocks(self.now);
        clocks.filter_map(move |(mirror, ms)| Some((mirror, own.checked_signed_diff(ms)?)))
    }
}

/// A member that the mirrors chose while the worker was off has none of its own.
fn lead_over(mirror: Address, leads: &BTreeMap<Address, i64>) -> Option<i64> {
    leads.get(&mirror).copied().or_else(|| median(&mut Vec::from_iter(leads.values().copied())))
}

/// Of an even number, the lower.
fn median<T: Copy + Ord>(values: &mut [T]) -> Option<T> {
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied()
}
