//! When a member may let go of a child's result.
//!
//! It keeps each one until the pool says otherwise. Such an order may be lost, so members list what
//! they keep, and the pool answers from its journal.

use crate::{
    machine::{Result, Worker, commits::Step},
    state::{Phase, record::Claim},
};
use sealrun_protocol::{
    Address, JobId,
    job::{Outcome, Payload, State},
    pool::{Child, Order, RanOn},
};
use sealrun_storage::Disk;

/// Whether the outcome holds all of its result, so that the pool's copy of it is enough.
pub fn is_whole(outcome: &Outcome) -> bool {
    matches!(outcome.output, None | Some(Payload::Inline(_)))
}

/// Whether a member may have output that the outcome lacks, as it does after the job was abandoned.
fn is_on_member(outcome: &Outcome) -> bool {
    !is_whole(outcome) || outcome.state == State::Interrupted && outcome.ran_on.is_none()
}

pub fn release(ran_on: &RanOn) -> Step {
    Step::Order(ran_on.member, Order::Collected(vec![ran_on.child]))
}

impl<D: Disk> Worker<D> {
    pub(in crate::machine) fn pass_on_collection(&mut self, job: JobId) -> Result {
        let large = self.outcome_in_pool(job)?.filter(|it| !is_whole(it));
        if let Some(ran_on) = large.and_then(|it| it.ran_on) {
            self.after_commit(Step::Order(ran_on.member, Order::Delivered(ran_on.child)));
        }
        Ok(())
    }

    /// What must follow the commit of the job's deletion.
    pub(in crate::machine) fn deletion_on_member(&mut self, job: JobId) -> Result<Option<Step>> {
        let ran_on = self.outcome_in_pool(job)?.and_then(|it| it.ran_on);
        Ok(ran_on.map(|it| Step::Order(it.member, Order::Delete(it.child))))
    }

    pub(super) fn review_results(&mut self, member: Address, kept: Vec<(JobId, bool)>) -> Result {
        for (child, is_uncollected) in kept {
            let parent = self.state.jobs.range(Child::family(child)).next();
            let order = match parent.map(|(job, known)| (*job, *known)) {
                Some((_, known)) if known.claim == Claim::GivenUp => Order::Delete(child),
                _ if !is_uncollected => continue,
                Some((_, known)) if known.phase != Phase::Ended => continue,
                // It is owed while the pool has the job, since the member's retention began earlier.
                Some((job, known)) if is_on_member(&self.outcome(job, known)?) => continue,
                _ => Order::Collected(vec![child]),
            };
            // A copy of the pool that has been replaced lacks the newer jobs, and cannot commit.
            self.reserve(0)?;
            self.after_commit(Step::Order(member, order));
        }
        Ok(())
    }

    fn outcome_in_pool(&mut self, job: JobId) -> Result<Option<Outcome>> {
        let known = self.state.jobs[&job];
        let has_ended = self.dispatcher().is_some() && known.phase == Phase::Ended;
        has_ended.then(|| self.outcome(job, known)).transpose()
    }
}
