//! Disk operations that fail, and output that changes while it is sealed.

use super::{
    DiskOp, Packer,
    notes::{CHANGED, GIVEN_UP, interrupted},
    state::Packing,
};
use crate::{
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
            Packing::Sealing(sealing) => sealing.abandoned = true,
            Packing::Mirroring => self.restore(job),
            _ => {}
        }
        Ok(())
    }

    pub(in crate::machine) fn recheck_packing(&mut self) -> Result {
        let is_due = |packer: &Packer| {
            matches!(packer.state, Packing::Salvaging { failed: true })
                || !packer.failed.is_empty()
                || !packer.exit_recorded && self.now.tick >= packer.began + RECHECK
        };
        let due = self.packers.iter().filter(|(_, packer)| is_due(packer));
        for job in Vec::from_iter(due.map(|(job, _)| *job)) {
            self.record_exit(job)?;
            self.try_again(job);
        }
        Ok(())
    }

    fn try_again(&mut self, job: JobId) {
        let Packer { state, failed, given_up, .. } = self.packer(job);
        match state {
            Packing::Salvaging { failed: failed @ true } => {
                *failed = false;
                self.effects.push_back(Effect::Salvage(job));
            }
            _ if failed.is_empty() => {}
            Packing::Sealing(sealing) if sealing.abandoned => self.go_on_sealing(job, |_| {}),
            state => {
                let failed = mem::take(failed);
                match (state, *given_up) {
                    (Packing::Surveying | Packing::Hashing(_), true) => self.keep_instead(job),
                    // The files may not be as they were surveyed.
                    (Packing::Hashing(_), false) => self.survey(job),
                    (Packing::Opening, true) => self.restore(job),
                    _ => failed.into_iter().for_each(|op| self.assign(job, op)),
                }
            }
        }
    }

    pub(super) fn wait_out(&mut self, job: JobId, op: DiskOp, error: &io::Error) -> Result {
        let packer = self.packer(job);
        packer.failed.push(op);
        if packer.sealing().is_some() {
            self.go_on_sealing(job, |sealing| sealing.in_place |= sealrun_storage::is_full(error));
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

    pub(super) fn note_fault(&mut self, job: JobId, error: &io::Error) {
        let why = match sealrun_storage::is_full(error) {
            true => Obstacle::DiskForResult,
            false => Obstacle::StoreFault(clip(error.to_string())),
        };
        let active = self.scheduler.job_mut(job);
        if active.waiting.replace(why).is_none() {
            tracing::warn!(%job, %error, "cannot store its output yet");
        }
    }

    /// The folder has all that is left of the output again, and the blob is of no more use.
    pub(super) fn restored(&mut self, job: JobId) -> Result {
        let outcome = self.outcome_so_far(job).clone();
        let blob = outcome.output.as_ref().and_then(Payload::blob).map(|blob| blob.id);
        self.outflows.tell(job, Outflow::handle_withdrawn);
        let packer = self.packer(job);
        (packer.changes, packer.may_have_holes) = (packer.changes + 1, false);
        packer.inherited = false;
        let kept = outcome.kept.or((packer.changes >= MAX_CHANGES).then_some(Kept::LeftOut));
        let outcome = Outcome { kept, ..interrupted(outcome, CHANGED) };
        self.record(Record::Exited(job, outcome.clone()))?;
        self.set_stage(job, Stage::Packing(Box::new(outcome)));
        blob.into_iter().for_each(|blob| self.after_commit(Step::Effect(Effect::Forget(blob))));
        match self.packers[&job] {
            Packer { given_up: true, .. } => self.keep_instead(job),
            Packer { changes: MAX_CHANGES.., .. } => self.set_aside(job),
            _ => self.survey(job),
        }
        Ok(())
    }

    fn keep_instead(&mut self, job: JobId) {
        let (state, note, kept) = (State::Cancelled, GIVEN_UP.into(), Some(Kept::GivenUp));
        let outcome =
            Outcome { state, note, kept, ..interrupted(self.outcome_so_far(job).clone(), "") };
        self.set_stage(job, Stage::Packing(Box::new(outcome)));
        self.set_aside(job);
    }
}
