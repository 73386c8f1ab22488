//! What a worker that is stopping still waits for.

mod proof;

pub use proof::{StopProof, Unproved};

use super::{Effect, Mode, Result, Worker};
use crate::blobs::Call;
use proof::{Facts, Request};
use sealrun_protocol::PublicKeys;
use sealrun_storage::Disk;
use std::{mem, time::Duration};

/// How long a stop waits for results that get no further. It outlasts a node's restart, and a
/// shutdown must not wait for a relay that stays away.
pub const STOP_PATIENCE: Duration = Duration::from_secs(30);

/// How far the mirrors have got with the entries from before a stop. Later ones may come without end.
pub struct Refill {
    upto: u64,
    /// Summed over the mirrors.
    copied: u64,
}

impl<D: Disk> Worker<D> {
    /// Starts no more jobs.
    pub fn handle_stop(&mut self) {
        self.mode = Mode::Stopping;
        self.refill = Some(Refill { upto: self.journal.last_seq(), copied: 0 });
        self.journal.prepare_to_stop();
        self.scheduler.recall();
        self.announce_stop();
        self.note_progress();
    }

    /// Also sets out to show that the mirrors have every result. See [`Self::stop_verdict`].
    pub fn handle_stop_with_proof(&mut self) {
        self.handle_stop();
        self.journal.prepare_to_lose_this_disk();
        self.stop_proof = Some(StopProof::after(self.stop_proof.take()));
    }

    pub fn has_running_jobs(&self) -> bool {
        !self.scheduler.is_idle_but_for(&self.supervision.left_open, self.now.tick)
    }

    /// No job is running, and no result is on its way to the mirrors. The next start may be on
    /// another disk.
    pub fn is_idle(&self) -> bool {
        let is_stored = || match self.stop_proof {
            // A folder that is still turning into its copy would pass for a result that is not stored.
            Some(_) => self.stop_verdict().is_ok() && !self.outflows.is_closing(),
            None => self.serving && !self.is_storing() && !self.commits.has_outcome(),
        };
        !self.has_running_jobs()
            && (self.stop_gives_up_at().is_none()
                || is_stored() && !self.owes_deposits() && self.awaits_spread_until().is_none())
    }

    /// Whether the mirrors have shown, since the order to stop, that no result needs this disk.
    pub fn stop_verdict(&self) -> std::result::Result<(), Unproved> {
        let proof = self.stop_proof.as_ref().filter(|_| self.serving).ok_or(Unproved::Journal)?;
        proof.verdict()?;
        if self.commits.has_outcome() {
            Err(Unproved::NewResults)
        } else if !self.journal.is_whole_on(|member| proof.reread_by.contains(&member)) {
            Err(Unproved::Journal)
        } else if self.journal.is_leaving_mirrors() {
            Err(Unproved::Move)
        } else {
            Ok(())
        }
    }

    pub(super) fn advance_stop_proof(&mut self) -> Result {
        let Some(proof) = &mut self.stop_proof else { return Ok(()) };
        let facts = Facts {
            is_quiet: self.scheduler.is_idle(self.now.tick) && self.scheduler.storing() == 0,
            has_outcome: self.commits.has_outcome(),
            members: self.journal.mirrors().map(PublicKeys::address).collect(),
            last_entry: self.journal.last_seq(),
            committed: self.journal.committed(),
        };
        match proof.advance(facts) {
            Some(Request::Recount(round)) => {
                self.effects.push_back(Effect::Blobs(Call::Recount(round)));
            }
            Some(Request::Commit) => self.reserve(0)?,
            None => return Ok(()),
        }
        self.note_progress();
        Ok(())
    }

    /// A result has come a step nearer to the mirrors.
    pub(super) fn note_progress(&mut self) {
        self.progress_at = self.now.tick;
    }

    /// An outcome's commit may wait until a new mirror has the whole journal.
    pub(super) fn watch_refill(&mut self) {
        let Some(Refill { upto, copied }) = &mut self.refill else { return };
        let (last, mirrors) = (self.journal.last_seq(), self.journal.status().mirrors);
        let now = mirrors.iter().map(|it| last.saturating_sub(it.lag).min(*upto)).sum();
        if mem::replace(copied, now) < now {
            self.note_progress();
        }
    }

    pub(super) fn stop_gives_up_at(&self) -> Option<Duration> {
        let at = self.progress_at + STOP_PATIENCE;
        (self.mode == Mode::Stopping && self.now.tick < at).then_some(at)
    }
}
