//! While the relay works off an outage, results wait here for their turns.
//!
//! Requests are a fifth of the relay's work, so everybody has their receipts first. Each worker then
//! sends a quantum of small results at a time, so that a busy one does not keep the others waiting.
//! Blobs go last, the smallest first. See `journal/receipts-first.md`.

use super::{Effect, Mode, Result, Worker, scheduler::Stage};
use crate::blobs::Call;
use sealrun_link::Turn;
use sealrun_protocol::{
    JobId, codec,
    job::{Blob, Outcome, Payload, State},
    route::{BACKLOG_UNIT_BYTES, Cargo, LinkEvent},
};
use sealrun_protocol::{x, xms, xv}; // X
use sealrun_storage::Disk;
use std::{collections::VecDeque, mem, time::Duration};

/// The relay's word is only a hint, and a power cut loses the small results that are held.
const LONGEST_HOLD: Duration = Duration::from_secs(30);
const MAX_HELD_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Rush {
    is_on: bool,
    small: Line,
    blobs: Line,
}

#[derive(Default)]
struct Line {
    held: VecDeque<Held>,
    bytes: usize,
    oldest: Option<Duration>,
    turn: Turn,
    has_go_ahead: bool,
    /// Those of the last turn whose outcomes are not committed yet.
    under_way: Vec<JobId>,
}

struct Held {
    job: JobId,
    bytes: usize,
    since: Duration,
}

impl Rush {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        match *event {
            LinkEvent::Rush(is_on) => self.is_on = is_on,
            LinkEvent::Down(_) => self.is_on = false,
            LinkEvent::InLine(cargo) => self.line(cargo).turn.handle_in_line(now),
            LinkEvent::GoAhead(cargo) => self.line(cargo).has_go_ahead = true,
            _ => {}
        }
    }

    /// Its places were on the serving link's last connection.
    pub fn handle_reconnected(&mut self) {
        (self.small.turn, self.blobs.turn) = Default::default();
    }

    pub fn note_ended(&mut self, job: JobId) {
        self.small.under_way.retain(|it| *it != job);
        self.blobs.under_way.retain(|it| *it != job);
    }

    fn line(&mut self, cargo: Cargo) -> &mut Line {
        if cargo == Cargo::Blobs { &mut self.blobs } else { &mut self.small }
    }
}

impl Line {
    fn insert(&mut self, index: usize, held: Held) {
        self.bytes += held.bytes;
        self.oldest.get_or_insert(held.since);
        self.held.insert(index, held);
    }

    /// How many results fit in these bytes, if only the first, and their size.
    fn next(&self, most_bytes: usize) -> (usize, usize) {
        let mut next = (0, 0);
        for held in &self.held {
            if next.0 > 0 && next.1 + held.bytes > most_bytes {
                break;
            }
            next = (next.0 + 1, next.1 + held.bytes);
        }
        next
    }

    fn take(&mut self, most_bytes: usize) -> Vec<JobId> {
        let (count, bytes) = self.next(most_bytes);
        let jobs = self.held.drain(..count).map(|held| held.job).collect();
        self.bytes -= bytes;
        self.oldest = self.held.iter().map(|held| held.since).min();
        jobs
    }

    fn ask_at(&self, gathering: Duration) -> Option<Duration> {
        let oldest = self.oldest.filter(|_| self.under_way.is_empty())?;
        Some(self.turn.ask_at().max(oldest + gathering))
    }
}

impl<D: Disk> Worker<D> {
    /// Gives the outcome back unless it can wait. A keyed job cannot be repeated, and somebody is
    /// probably watching one that is their only job.
    pub(super) fn hold_outcome(&mut self, job: JobId, outcome: Outcome) -> Option<Outcome> {
        let user = self.scheduler[&job].user();
        let may_wait = self.rush.is_on
            && outcome.state == State::Succeeded
            && matches!(outcome.output, Some(Payload::Inline(_)))
            && self.state.jobs[&job].key_scope.is_none()
            && self.scheduler.jobs().any(|(other, it)| other != job && it.user() == user);
        if !may_wait {
            return Some(outcome);
        }
        let (line, bytes) = (&mut self.rush.small, codec::encoded_len(&outcome));
        line.insert(line.held.len(), Held { job, bytes, since: self.now.tick });
        self.set_stage(job, Stage::Held(Box::new(outcome)));
        None
    }

    pub(super) fn hold_blob(&mut self, job: JobId, blob: &Blob) {
        if self.rush.is_on {
            let (line, bytes) = (&mut self.rush.blobs, blob.len as usize);
            let index = line.held.partition_point(|held| held.bytes <= bytes);
            line.insert(index, Held { job, bytes, since: self.now.tick });
            self.effects.push_back(Effect::Blobs(Call::Hold(blob.id, true)));
        }
    }

    pub(super) fn advance_rush(&mut self) -> Result {
        for job in self.take_turn(Cargo::Blobs) {
            let blob = self.scheduler.get(&job).and_then(|active| active.result_blob());
            self.effects.extend(blob.map(|blob| Effect::Blobs(Call::Hold(blob, false))));
        }
        for job in self.take_turn(Cargo::Results) {
            let Stage::Held(outcome) = self.scheduler.take_stage(job) else { unreachable!() };
            self.end_packed(job, *outcome)?;
            self.commits.hurry();
        }
        Ok(())
    }

    pub(super) fn rush_timeout(&self) -> Option<Duration> {
        let Rush { small, blobs, .. } = &self.rush;
        let limits = [small.oldest, blobs.oldest].map(|since| Some(since? + LONGEST_HOLD));
        let asks = [small.ask_at(self.gathering()), blobs.ask_at(Duration::ZERO)];
        limits.into_iter().chain(asks).flatten().min()
    }

    /// Returns the results that may go now.
    fn take_turn(&mut self, cargo: Cargo) -> Vec<JobId> {
        let is_small = cargo == Cargo::Results;
        let gathering = if is_small { self.gathering() } else { Duration::ZERO };
        let (now, is_on) = (self.now.tick, self.rush.is_on && self.mode != Mode::Stopping);
        let line = self.rush.line(cargo);
        let has_go_ahead = mem::take(&mut line.has_go_ahead) && line.under_way.is_empty();
        if line.under_way.is_empty() && (line.turn.is_spent() || line.held.is_empty()) {
            self.commands.extend(line.turn.end(cargo));
        }
        let Some(oldest) = line.oldest else { return Vec::new() };
        let quantum = (xv!("X_Q", 384) << 10) as usize;
        if !is_on || now >= oldest + LONGEST_HOLD || is_small && line.bytes > MAX_HELD_BYTES {
            x::add("w", "unturned_jobs", line.held.len() as u64); // X
            return line.take(usize::MAX);
        } else if has_go_ahead {
            x::add("w", if is_small { "held_ms" } else { "bheld_ms" }, (now - oldest).as_millis() as u64); // X
            line.under_way = line.take(quantum);
            x::add("w", if is_small { "turn_jobs" } else { "turn_blobs" }, line.under_way.len() as u64); // X
            line.turn.spend();
            return line.under_way.clone();
        } else if line.ask_at(gathering).is_some_and(|at| at <= now) {
            let bytes = match is_small {
                true => (line.bytes / line.held.len() * self.scheduler.len()).min(quantum),
                false => line.next(quantum).1 * xv!("X_BW", 2) as usize,
            };
            let size = u32::try_from(bytes.div_ceil(xv!("X_UNIT", BACKLOG_UNIT_BYTES as u64) as usize)).unwrap_or(u32::MAX);
            self.commands.extend(line.turn.ask((cargo, size), now, &mut self.rng));
        }
        Vec::new()
    }

    /// While more small results are coming, they gather for a moment before they get in line.
    fn gathering(&self) -> Duration {
        if self.scheduler.running() > 0 { xms!("X_GATHER", 500) } else { Duration::ZERO }
    }
}
