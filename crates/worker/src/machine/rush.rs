//! While the relay works off an outage, results wait here for their turns.
//!
//! Requests are a tenth of the bytes, so everybody has their receipts before results fill the network.
//! Then each worker sends a quantum at a time, so that a busy one does not keep the others waiting.
//! See `journal/receipts-first.md`.

use super::{Effect, Mode, Result, Worker, commits::Step, scheduler::Stage};
use crate::blobs::Call;
use sealrun_link::Turn;
use sealrun_protocol::{
    BlobId, JobId, codec,
    job::{Blob, Outcome, Payload, State},
    route::LinkEvent,
};
use sealrun_protocol::{x, xms, xv}; // X
use sealrun_storage::Disk;
use std::{collections::VecDeque, mem, time::Duration};

/// The relay's word is only a hint, and a power cut loses what is held.
const LONGEST_HOLD: Duration = Duration::from_secs(30);
const MAX_HELD_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Rush {
    is_on: bool,
    held: VecDeque<Held>,
    held_bytes: usize,
    large: Vec<BlobId>,
    turn: Turn,
    /// The results of the last turn are not committed yet.
    is_under_way: bool,
    has_go_ahead: bool,
}

struct Held {
    what: What,
    bytes: usize,
    since: Duration,
}

enum What {
    Outcome(JobId),
    Blob(BlobId),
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

    fn push(&mut self, what: What, bytes: usize, since: Duration) {
        self.held.push_back(Held { what, bytes, since });
        self.held_bytes += bytes;
    }
}

impl<D: Disk> Worker<D> {
    /// Gives the outcome back unless it can wait. A keyed job cannot be repeated, and somebody is
    /// probably watching one that is their only job.
    pub(super) fn hold_outcome(&mut self, job: JobId, outcome: Outcome) -> Option<Outcome> {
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
        self.rush.push(What::Outcome(job), codec::encoded_len(&outcome), self.now.tick);
        self.set_stage(job, Stage::Held(Box::new(outcome)));
        None
    }

    pub(super) fn hold_blob(&mut self, blob: &Blob) {
        if self.rush.is_on {
            self.effects.push_back(Effect::Blobs(Call::Hold(blob.id, true)));
            match blob.len <= xv!("X_BLOB", 0) << 10 {
                true => self.rush.push(What::Blob(blob.id), blob.len as usize, self.now.tick),
                false => self.rush.large.push(blob.id),
            }
        }
    }

    pub(super) fn advance_rush(&mut self) -> Result {
        let (rush, now) = (&mut self.rush, self.now.tick);
        if !rush.is_on {
            self.effects.extend(rush.large.drain(..).map(|it| Effect::Blobs(Call::Hold(it, false))));
        }
        let Some(oldest) = rush.held.front() else { return Ok(()) };
        let may_wait = rush.is_on
            && rush.held_bytes < MAX_HELD_BYTES
            && now < oldest.since + LONGEST_HOLD
            && self.mode != Mode::Stopping;
        let quantum = (xv!("X_Q", 384) << 10) as usize;
        if may_wait && !mem::take(&mut rush.has_go_ahead) {
            if self.ask_at().is_some_and(|at| at <= now) {
                let bytes = self.rush.held_bytes / self.rush.held.len() * self.scheduler.len();
                let size = (bytes.min(quantum) / xv!("X_UNIT", 2048) as usize) as u32;
                self.commands.extend(self.rush.turn.ask(size.max(1), now, &mut self.rng));
            }
            return Ok(());
        }
        x::add("w", "held_ms", (now - oldest.since).as_millis() as u64); // X
        (rush.is_under_way, rush.has_go_ahead) = (true, false);
        let keep_bytes = if may_wait { rush.held_bytes.saturating_sub(quantum) } else { 0 };
        while self.rush.held_bytes > keep_bytes
            && let Some(Held { what, bytes, .. }) = self.rush.held.pop_front()
        {
            x::add("w", if may_wait { "turn_jobs" } else { "unturned_jobs" }, 1); // X
            self.rush.held_bytes -= bytes;
            match what {
                What::Blob(blob) => self.effects.push_back(Effect::Blobs(Call::Hold(blob, false))),
                What::Outcome(job) => {
                    let Stage::Held(outcome) = self.scheduler.take_stage(job) else { unreachable!() };
                    self.end_packed(job, *outcome)?;
                }
            }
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
        let until = self.rush.held.front()?.since + LONGEST_HOLD;
        Some(self.ask_at().map_or(until, |at| at.min(until)))
    }

    /// While more results are coming, they gather for a moment first.
    fn ask_at(&self) -> Option<Duration> {
        let is_flowing = self.scheduler.running() > 0;
        let gathering = if is_flowing { xms!("X_GATHER", 500) } else { Duration::ZERO };
        let oldest = self.rush.held.front().filter(|_| !self.rush.is_under_way)?;
        Some(self.rush.turn.ask_at().max(oldest.since + gathering))
    }
}
