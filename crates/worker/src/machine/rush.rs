//! While the relay works off an outage, the small results of sweeps wait here for a turn.
//!
//! Requests are a tenth of the bytes, so everybody then has their receipts before the results fill
//! the network. And a worker sends many results in one commit, which costs the relay about 14
//! packets whatever its size. See `journal/receipts-first.md`.

use super::{Result, Worker, commits::Step, scheduler::Stage};
use sealrun_link::Turn;
use sealrun_protocol::{
    JobId, codec,
    job::{Outcome, Payload, State},
    route::LinkEvent,
};
use sealrun_protocol::{x, xms, xv}; // X
use sealrun_storage::Disk;
use std::{mem, time::Duration};

/// The relay's word is only a hint, and a power cut loses what is held.
const LONGEST_HOLD: Duration = Duration::from_secs(10);
const MAX_HELD_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Rush {
    is_on: bool,
    held: Vec<JobId>,
    held_bytes: usize,
    held_since: Duration,
    turn: Turn,
    /// The results of the last turn are not committed yet.
    is_under_way: bool,
    has_go_ahead: bool,
}

impl Rush {
    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        match event {
            LinkEvent::Rush(is_on) => self.is_on = *is_on,
            LinkEvent::Up => self.turn = Turn::default(),
            LinkEvent::InLine if !self.held.is_empty() => self.turn.handle_in_line(now),
            LinkEvent::GoAhead => self.has_go_ahead = !self.held.is_empty() && !self.is_under_way,
            _ => {}
        }
    }
}

impl<D: Disk> Worker<D> {
    /// Gives the outcome back unless it can wait. A keyed job cannot be repeated, and somebody is
    /// probably watching one that is their only job.
    pub(super) fn hold_for_turn(&mut self, job: JobId, outcome: Outcome) -> Option<Outcome> {
        let user = self.scheduler[&job].user();
        let may_wait = self.rush.is_on
            && xv!("X_HOLD", 1) == 1 // X
            && outcome.state == State::Succeeded
            && matches!(outcome.output, Some(Payload::Inline(_)))
            && self.state.jobs[&job].key_scope.is_none()
            && self.scheduler.jobs().any(|(other, it)| other != job && it.user() == user);
        if !may_wait {
            return Some(outcome);
        }
        if self.rush.held.is_empty() {
            self.rush.held_since = self.now.tick;
        }
        self.rush.held.push(job);
        self.rush.held_bytes += codec::encoded_len(&outcome);
        self.set_stage(job, Stage::Held(Box::new(outcome)));
        None
    }

    pub(super) fn advance_rush(&mut self) -> Result {
        let (rush, now) = (&mut self.rush, self.now.tick);
        if rush.held.is_empty() {
            return Ok(());
        }
        let may_wait = rush.is_on
            && rush.held_bytes < MAX_HELD_BYTES
            && now < rush.held_since + LONGEST_HOLD
            && self.mode != super::Mode::Stopping;
        if may_wait && !mem::take(&mut rush.has_go_ahead) {
            if self.ask_at().is_some_and(|at| at <= now) {
                let jobs = (self.scheduler.len() as u64).min(xv!("X_CAP", 128));
                let size = (jobs * xv!("X_WEIGHT", 4)) as u32;
                self.commands.extend(self.rush.turn.ask(size, now, &mut self.rng));
            }
            return Ok(());
        }
        x::add("w", if may_wait { "turn_jobs" } else { "unturned_jobs" }, rush.held.len() as u64); // X
        x::add("w", "held_ms", (now - rush.held_since).as_millis() as u64); // X
        (rush.held_bytes, rush.is_under_way, rush.has_go_ahead) = (0, true, false);
        for job in mem::take(&mut rush.held) {
            let Stage::Held(outcome) = self.scheduler.take_stage(job) else { unreachable!() };
            self.end_packed(job, *outcome)?;
        }
        self.commits.hurry();
        self.after_commit(Step::EndTurn);
        Ok(())
    }

    pub(super) fn end_turn(&mut self) {
        self.rush.is_under_way = false;
        self.commands.extend(self.rush.turn.end());
    }

    pub(super) fn rush_timeout(&self) -> Option<Duration> {
        self.rush.held.first()?;
        let until = self.rush.held_since + LONGEST_HOLD;
        Some(self.ask_at().map_or(until, |at| at.min(until)))
    }

    /// While more results are coming, they gather for a moment first.
    fn ask_at(&self) -> Option<Duration> {
        let is_flowing = self.scheduler.running() > 0;
        let gathering = if is_flowing { xms!("X_GATHER", 500) } else { Duration::ZERO };
        (!self.rush.is_under_way)
            .then(|| self.rush.turn.ask_at().max(self.rush.held_since + gathering))
    }
}
