//! While the relay works off an outage, results wait here for their turns.
//!
//! Sent at once, they would only queue in the relay, ahead of everybody's requests. Small results go
//! in the order of their ends, and blobs after them, the smallest first. The tasks run on meanwhile.
//! See `journal/receipts-first.md`.

mod line;

use super::{Effect, Mode, Result, Worker, scheduler::Stage};
use crate::blobs::Call;
use line::{Held, Line};
use sealrun_protocol::{
    BlobId, JobId, codec,
    job::{Blob, Outcome, Payload, State},
    route::{Cargo, LinkEvent},
};
use sealrun_storage::Disk;
use std::time::Duration;

/// Small results are held in memory.
const MAX_HELD_BYTES: usize = 16 << 20;
/// While tasks run, their small results pile up for this long before they get in line.
const GATHERING: Duration = Duration::from_millis(500);
/// With its files and sessions, a blob's byte costs the relay as much as this many of a small result.
const BLOB_WEIGHT: usize = 2;

pub struct Rush {
    small: Line<Outcome>,
    blobs: Line<BlobId>,
}

impl Default for Rush {
    fn default() -> Self {
        Self { small: Line::new(Cargo::Results), blobs: Line::new(Cargo::Blobs) }
    }
}

impl Rush {
    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        self.small.handle_link(event, now);
        self.blobs.handle_link(event, now);
    }

    /// The places were those of the serving link's last connection.
    pub fn handle_reconnected(&mut self) {
        self.small.handle_reconnected();
        self.blobs.handle_reconnected();
    }
}

impl<D: Disk> Worker<D> {
    /// Gives the outcome back unless it can wait. Only this disk has it meanwhile, so only a job
    /// that can be repeated waits. And somebody is probably watching one that is their only job,
    /// or that they have tried to cancel.
    pub(super) fn hold_outcome(&mut self, job: JobId, outcome: Outcome) -> Option<Outcome> {
        let active = &self.scheduler[&job];
        let may_wait = self.journal.is_rush()
            && outcome.state == State::Succeeded
            && matches!(outcome.output, Some(Payload::Inline(_)))
            && self.state.jobs[&job].key_scope.is_none()
            && active.cancelled.is_none()
            && self.scheduler.jobs().any(|(other, it)| other != job && it.user() == active.user());
        if !may_wait {
            return Some(outcome);
        }
        self.spill.add(job, outcome.clone(), self.now.tick);
        let bytes = codec::encoded_len(&outcome);
        self.rush.small.push(Held { job, result: outcome, bytes, since: self.now.tick });
        self.set_stage(job, Stage::Held(bytes as u64));
        self.scheduler.job_mut(job).waiting = None;
        None
    }

    /// Only this disk has it meanwhile, so a keyed job's never waits.
    pub(super) fn hold_blob(&mut self, job: JobId, blob: &Blob) {
        if self.journal.is_rush() && self.state.jobs[&job].key_scope.is_none() {
            let bytes = blob.len as usize * BLOB_WEIGHT;
            self.rush.blobs.push(Held { job, result: blob.id, bytes, since: self.now.tick });
            self.effects.push_back(Effect::Blobs(Call::Hold(blob.id, true)));
        }
    }

    /// Lets a small result go out of turn.
    pub(super) fn stop_holding(&mut self, job: JobId) -> Result {
        self.rush.small.remove(job).map_or(Ok(()), |outcome| self.end_packed(job, outcome))
    }

    /// The job's outcome is committed, or its blob is given up.
    pub(super) fn end_turn_of(&mut self, job: JobId) {
        self.rush.blobs.remove(job);
        self.commands.extend(self.rush.small.handle_ended(job));
        self.commands.extend(self.rush.blobs.handle_ended(job));
    }

    pub(super) fn take_turns(&mut self) -> Result {
        let (may_wait, now) =
            (self.journal.is_rush() && self.mode != Mode::Stopping, self.now.tick);
        // Starts stop once the journal lacks room, and it knows nothing of what is held.
        let held = self.rush.small.bytes();
        let has_room = held == 0 || held <= MAX_HELD_BYTES && self.room_left().disk > 0;
        for Held { job, result, .. } in self.rush.small.take(may_wait && has_room, now) {
            self.end_packed(job, result)?;
        }
        for Held { result, .. } in self.rush.blobs.take(may_wait, now) {
            self.effects.push_back(Effect::Blobs(Call::Hold(result, false)));
        }
        let coming = (self.gathering(), self.rush.small.mean_bytes() * self.scheduler.unfinished());
        self.commands.extend(self.rush.small.poll_command(coming, now, &mut self.rng));
        self.commands.extend(self.rush.blobs.poll_command(Default::default(), now, &mut self.rng));
        Ok(())
    }

    pub(super) fn next_turn_at(&self) -> Option<Duration> {
        let small = self.rush.small.poll_timeout(self.gathering());
        small.into_iter().chain(self.rush.blobs.poll_timeout(Duration::ZERO)).min()
    }

    fn gathering(&self) -> Duration {
        if self.scheduler.running() > 0 { GATHERING } else { Duration::ZERO }
    }
}
