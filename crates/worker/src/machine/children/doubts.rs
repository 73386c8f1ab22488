//! When a member may say that a child never ran.
//!
//! The pool then starts the job elsewhere, so that word must pass what a start here would. A recorded
//! statement is not enough, since the replies that commit it may be the first to tell of a gap. So the
//! pool asks again, and the member [vouches](Worker::vouch) for it.

use crate::machine::{Result, Worker, pauses::MAY_HAVE_RUN, scheduler::Active, sessions::Caller};
use sealrun_protocol::{
    Epoch, JobId,
    job::Verdict,
    message::WorkerMessage,
    pool::{Child, Report},
};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    /// The pool asks again after silence.
    pub(super) fn vouch(&mut self, caller: Caller, child: Child, has_key: bool) -> Result {
        let (id, committed) = (child.id(), self.journal.committed());
        let known = self.state.jobs.get(&id).filter(|_| child.parent.pool == caller.user);
        let Some(&known) = known.filter(|it| it.phase.is_final() && it.last_seq <= committed)
        else {
            return Ok(());
        };
        // The owner's word is about the jobs that still waited, and a light gap renames nothing.
        let is_uncovered =
            has_key && self.last_verdict(id, known)?.time_ms < self.state.gap_ended_ms;
        if is_uncovered || self.is_in_a_gap(child.epoch, has_key) {
            self.declare(caller.session, id, Verdict::Unknown(MAY_HAVE_RUN.into()));
        } else if let Some(why) = self.journal.awaited_proof().filter(|_| has_key) {
            self.sessions.send(caller.session, WorkerMessage::Waiting(id, why));
        } else {
            let statement = self.last_statement(id, known)?;
            self.report(caller.session, Report::Unused(statement));
        }
        Ok(())
    }

    /// Whether the job is a child that a copy of this worker may have run. The doubt is then recorded
    /// with its end, which the pool may first read after the owner's word.
    pub(in crate::machine) fn is_child_in_a_gap(&self, job: JobId, active: &Active) -> bool {
        self.state.pools.is_child(&job) && self.is_in_a_gap(active.epoch, active.has_key())
    }

    /// Whether the pool could move this child now. Any other loses nothing by staying.
    pub(super) fn can_vouch_for(&self, child: &Active) -> bool {
        !(self.is_former_name(child.epoch) || child.has_key() && self.holds_keys())
    }

    pub(super) fn holds_keys(&self) -> bool {
        self.open_gap().is_some() || self.journal.awaited_proof().is_some()
    }

    /// A grave gap counts for good, since the owner's word does not cover a child that has ended.
    fn is_in_a_gap(&self, epoch: Epoch, has_key: bool) -> bool {
        self.is_former_name(epoch) || has_key && self.open_gap().is_some()
    }
}
