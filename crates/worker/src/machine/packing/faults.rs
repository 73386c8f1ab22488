//! Disk operations that fail, and output that changes while it is sealed.

use super::{
    DiskOp, Packer,
    notes::{CHANGED, GIVEN_UP, interrupted},
    state::Packing,
};
use crate::{
    blobs::{Call, is_loss},
    machine::{
        Effect, RECHECK, Result, Worker, admission::clip, commits::Step, gate::Obstacle,
        scheduler::Stage,
    },
    outflow::Outflow,
    state::record::Record,
};
use sealrun_protocol::{
    JobId,
    job::{Kept, Outcome, Payload, State},
};
use sealrun_storage::Disk;
use std::{io, mem};

/// Output that has changed this often may never hold still for two passes, and is kept instead.
const MAX_CHANGES: u32 = 3;
/// A disk that needs one blob sealed more often than this is failing.
pub const MAX_OPENINGS: u32 = 3;
const RENAMED: &str = "the worker's folder was renamed or deleted, so the worker needs a restart";
const UNREADABLE: &str = "the worker's disk cannot read what was sealed on it";

impl<D: Disk> Worker<D> {
    /// A user need not wait for a fault to pass. The output is then kept instead of delivered.
    pub(in crate::machine) fn cancel_packing(&mut self, job: JobId) -> Result {
        if self.gate().obstacle(job).is_none() {
            return Ok(());
        } else if self.is_flowing(job) || self.has_tree(job) && self.packer(job).is_mirroring() {
            return self.give_up_tree(job);
        }
        let packer = self.packer(job);
        packer.given_up = true;
        match &mut packer.state {
            Packing::Sealing(_) => self.go_on_sealing(job, |it| it.abandoned = true),
            Packing::Mirroring => self.restore(job),
            _ => {}
        }
        Ok(())
    }

    pub(in crate::machine) fn recheck_packing(&mut self) -> Result {
        let is_due = |packer: &Packer| {
            matches!(packer.state, Packing::Salvaging { failed: true } | Packing::Sealing(_))
                || !packer.failed.is_empty()
                || !packer.exit_recorded && self.now.tick >= packer.began + RECHECK
        };
        let due = self.packers.iter().filter(|(_, packer)| is_due(packer));
        for job in Vec::from_iter(due.map(|(job, _)| *job)) {
            self.record_exit(job)?;
            self.try_again(job)?;
        }
        Ok(())
    }

    pub(super) fn use_freed_room(&mut self) {
        let sealing = self.packers.iter().filter(|(_, it)| matches!(it.state, Packing::Sealing(_)));
        Vec::from_iter(sealing.map(|(job, _)| *job))
            .into_iter()
            .for_each(|job| self.seal_again(job));
    }

    fn try_again(&mut self, job: JobId) -> Result {
        let Packer { state, failed, given_up, .. } = self.packer(job);
        match state {
            Packing::Salvaging { failed: failed @ true } => {
                *failed = false;
                self.effects.push_back(Effect::Salvage(job));
            }
            Packing::Sealing(_) => self.seal_again(job),
            _ if failed.is_empty() => {}
            state => {
                let failed = mem::take(failed);
                match (state, *given_up) {
                    (Packing::Surveying | Packing::Hashing(_), true) => self.keep_instead(job)?,
                    // The files may not be as they were surveyed.
                    (Packing::Hashing(_), false) => self.survey(job),
                    (Packing::Opening, true) => self.restore(job),
                    _ => failed.into_iter().for_each(|op| self.assign(job, op)),
                }
            }
        }
        Ok(())
    }

    fn seal_again(&mut self, job: JobId) {
        let Packer { state: Packing::Sealing(sealing), failed, .. } = self.packer(job) else {
            return;
        };
        // It may be waiting for room.
        if sealing.abandoned || failed.is_empty() {
            return self.go_on_sealing(job, |_| {});
        }
        // The disk may have room for only one chunk, and only the first frees any.
        failed.sort_by_key(|op| if let DiskOp::Seal(chunk) = op { Some(*chunk) } else { None });
        let first = failed.remove(0);
        self.assign(job, first);
    }

    pub(super) fn wait_out(&mut self, job: JobId, op: DiskOp, error: &io::Error) -> Result {
        if matches!(op, DiskOp::Survey { .. } | DiskOp::Hash { .. }) && is_loss(error) {
            if self.has_tree(job) {
                // Its segments may yet be whole.
                self.mirror(job);
                return Ok(());
            }
            self.withhold_success(job)?;
        }
        let packer = self.packer(job);
        packer.failed.push(op);
        if packer.sealing().is_some() {
            self.go_on_sealing(job, |sealing| {
                if sealrun_storage::is_full(error) {
                    sealing.handle_full_disk()
                }
            });
        }
        self.handle_fault(job, error)
    }

    pub(super) fn handle_fault(&mut self, job: JobId, error: &io::Error) -> Result {
        self.note_fault(job, error);
        // Its user has asked already, while the task ran, and room may never come.
        if self.scheduler[&job].cancelled.is_some() && sealrun_storage::is_full(error) {
            self.cancel_packing(job)?;
        }
        self.record_exit(job)
    }

    /// Some of its output was lost before it could be hashed. That shows only once.
    pub(super) fn withhold_success(&mut self, job: JobId) -> Result {
        let outcome = interrupted(self.outcome_so_far(job).clone(), CHANGED);
        self.set_stage(job, Stage::Packing(Box::new(outcome)));
        self.packer(job).exit_recorded = false;
        self.record_exit(job)
    }

    pub(super) fn open_later(&mut self, job: JobId, open: DiskOp) {
        self.note_fault(job, &io::Error::other(UNREADABLE));
        self.packer(job).state = Packing::Opening;
        self.packer(job).failed.push(open);
    }

    pub(super) fn note_fault(&mut self, job: JobId, error: &io::Error) {
        let why = match sealrun_storage::is_full(error) {
            true => Obstacle::DiskForResult,
            false
                if error.kind() == io::ErrorKind::NotFound && self.journal.capacity().is_err() =>
            {
                Obstacle::StoreFault(RENAMED.into())
            }
            false => Obstacle::StoreFault(clip(error.to_string())),
        };
        let active = self.scheduler.job_mut(job);
        if active.waiting.replace(why).is_none() {
            tracing::warn!(%job, %error, "cannot store its output yet");
        }
    }

    /// The folder has all that can be read of the output again. Unless the blob `is_spent`, only a
    /// cancel ends the tries, and each later start makes another.
    pub(super) fn restored(&mut self, job: JobId, is_spent: bool) -> Result {
        if !is_spent && !self.packer(job).given_up {
            let again = DiskOp::Restore(self.blob(job), self.trust(job));
            return self.wait_out(job, again, &io::Error::other(UNREADABLE));
        }
        let outcome = self.outcome_so_far(job).clone();
        let blob = outcome.output.as_ref().and_then(Payload::blob).map(|blob| blob.id);
        self.outflows.tell(job, Outflow::handle_withdrawn);
        let packer = self.packer(job);
        (packer.changes, packer.may_have_holes) = (packer.changes + 1, false);
        (packer.inherited, packer.copied, packer.openings) = (false, 0, 0);
        packer.borrowed = [0; 2];
        let kept = outcome.kept.or((packer.changes >= MAX_CHANGES).then_some(Kept::LeftOut));
        let outcome = Outcome { kept, ..interrupted(outcome, CHANGED) };
        self.record(Record::Exited(job, outcome.clone()))?;
        self.set_stage(job, Stage::Packing(Box::new(outcome)));
        if let Some(blob) = blob {
            let park = [Call::Park(blob), Call::DropStrays(vec![blob])].map(Effect::Blobs);
            let leave = if is_spent { vec![Effect::Forget(blob)] } else { park.into() };
            leave.into_iter().for_each(|effect| self.after_commit(Step::Effect(effect)));
        }
        match self.packers[&job] {
            Packer { given_up: true, .. } => self.keep_instead(job)?,
            Packer { changes: MAX_CHANGES.., .. } => self.set_aside(job),
            _ => self.survey(job),
        }
        Ok(())
    }

    pub(super) fn keep_instead(&mut self, job: JobId) -> Result {
        let (state, note, kept) = (State::Cancelled, GIVEN_UP.into(), Some(Kept::GivenUp));
        // A tree that an earlier process recorded may not be stored.
        self.outflows.tell(job, Outflow::handle_withdrawn);
        let outcome =
            Outcome { state, note, kept, ..interrupted(self.outcome_so_far(job).clone(), "") };
        self.record_and_set_aside(job, outcome.clone(), outcome)
    }
}
