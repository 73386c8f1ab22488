//! The pause after a gap, and which jobs it holds.
//!
//! Another copy of the worker may have run any request from before the gap, and spent any key. It
//! cannot know the name that the epoch has had since, so a keyless request with that name is new.
//! A gap that only a reboot and a silent mirror make renames nothing, and so holds only keys.

use super::reason;
use crate::{
    machine::{Result, Worker, admission::clip, scheduler::Active},
    state::pauses::Pause,
};
use sealrun_journal::Gap;
use sealrun_protocol::{
    Epoch, Hash,
    fleet::Roster,
    job::{Outcome, State},
};
use sealrun_storage::Disk;

pub const MAY_HAVE_RUN: &str = "a mirror was lost, so the worker cannot tell whether the job ran";

impl<D: Disk> Worker<D> {
    /// The gravest gap that the owner has yet to look into.
    pub(in crate::machine) fn open_gap(&self) -> Option<Gap> {
        self.state.pauses.after_gap().and_then(|pause| pause.after_gap).max(self.journal.gap())
    }

    /// Whether a request with this name for the epoch may have run in a gap that is still open.
    pub(in crate::machine) fn predates_gap(&self, name: Epoch) -> bool {
        self.journal.is_gap_grave()
            || self.state.pauses.after_gap().is_some() && name != self.journal.epoch()
    }

    /// Whether the epoch has ended or had a grave gap since it had this name, whatever the owner has said.
    pub(in crate::machine) fn is_former_name(&self, name: Epoch) -> bool {
        self.journal.is_gap_grave() || name != self.journal.epoch()
    }

    /// The pause after a gap, if it holds this job.
    pub(in crate::machine) fn gap_holding(&self, job: &Active) -> Option<&Pause> {
        let pause = self.state.pauses.after_gap()?;
        (pause.holds_new_work() || job.has_key() || self.predates_gap(job.epoch)).then_some(pause)
    }

    /// A key or a request that the journal has lost would pass for a new one.
    pub(in crate::machine) fn pause_if_gap(&mut self) -> Result {
        if self.journal.gap().is_some() {
            self.pause_for_gap()?;
        }
        let since_gap = self.state.pauses.after_gap().map(|_| self.journal.epoch());
        self.scheduler.order_around_gap(since_gap);
        Ok(())
    }

    /// Why only a word that is meant for this worker may end a pause after a gap.
    pub(in crate::machine) fn needs_own_word(&self) -> Option<&'static str> {
        if !self.policy.recoveries().is_empty() {
            Some("it was recovered")
        } else if self.supervision.is_copy() {
            Some("its folder is a copy")
        } else {
            (self.open_gap() >= Some(Gap::Own)).then_some("its own disk may be old")
        }
    }

    /// Ends the pause if the fleet's administrators have given their word for its loss.
    pub(in crate::machine) fn obey_resumption(&mut self) -> Result {
        let Some(Pause { id, loss: Some(loss), .. }) = self.state.pauses.after_gap() else {
            return Ok(());
        };
        let is_covered = |it: &Roster| it.resumes(self.identity.address(), loss.mirrors());
        if self.needs_own_word().is_none() && self.fleet.latest_roster().is_some_and(is_covered) {
            tracing::info!("resumed after the gap by the fleet's administrator");
            self.resume(&id.clone())?;
        }
        Ok(())
    }

    fn pause_for_gap(&mut self) -> Result {
        let (open, new) = (self.state.pauses.after_gap(), self.journal.loss().cloned());
        let is_grave = open.and_then(|it| it.is_grave).max(Some(self.journal.is_gap_grave()));
        let loss = match open {
            Some(open) => open.loss.clone().zip(new).map(|(old, new)| old.and(new)),
            None => new,
        };
        let pause =
            Pause { after_gap: self.open_gap(), loss, is_grave, ..self.new_pause(None, None) };
        tracing::warn!("jobs wait for {}", reason(&pause));
        self.record_pause(pause)?;
        self.doubt_books()?;
        // In this order, every log has the gap or its pause.
        self.append_batch()?;
        self.journal.forget_gap()?;
        self.policy.note_epoch_name(self.journal.last_seq());
        self.read_roster_soon();
        Ok(())
    }
}

/// In place of an outcome that says that its job never started.
pub fn may_have_run(outcome: Outcome, definition: Option<Hash>) -> Outcome {
    let note = clip(format!("{MAY_HAVE_RUN}; {}", outcome.note));
    Outcome { note, definition, ..Outcome::new(State::Interrupted, None) }
}

/// What a job waits for while this pause holds it.
pub(super) fn awaited(pause: &Pause) -> String {
    let held = match pause.is_grave {
        _ if pause.holds_new_work() => "Its own disk may be old, so every job waits",
        Some(true) => "Jobs with a key wait, as do those from before the loss",
        _ => "Jobs with a key wait",
    };
    let for_all = (pause.loss.is_some() && !pause.holds_new_work())
        .then_some(". In a fleet, `sealrun fleet resume --after-gap` answers for all its workers");
    format!(
        "the worker's owner, since its journal may have lost spent keys and revocations. {held}. \
         Check the grants, and cancel any job that has run, or whose key has, here or on a copy of \
         this worker, or whose cancel was left on a mirror that is lost. Then run `sealrun worker resume {}`{}",
        pause.id,
        for_all.unwrap_or_default()
    )
}
