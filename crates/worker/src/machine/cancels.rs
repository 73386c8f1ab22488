//! A cancel is in the journal before anybody hears that it counts: as the job's outcome, or as a
//! record of its own where the job cannot end at once.

use super::{Result, Worker, commits::Step, ending::unstarted, scheduler::Stage, sessions::Caller};
use crate::state::{
    Phase,
    cancel_sets::{self, Due},
    record::Record,
};
use sealrun_protocol::{
    Address, JobId,
    cancel_set::{Member, Part, Reach},
    job::State,
    limits::MAX_LIFETIME_MS,
    message::WorkerMessage,
};
use sealrun_storage::Disk;
use std::mem;

impl<D: Disk> Worker<D> {
    pub(super) fn cancel(&mut self, job: JobId, why: &str) -> Result {
        let Some(active) = self.scheduler.get_mut(&job) else { return Ok(()) };
        match active.stage() {
            Stage::Queued | Stage::Awaiting | Stage::Suspended | Stage::Starting(_) => {
                self.end(job, unstarted(State::Cancelled, why))
            }
            Stage::Launched | Stage::Packing(_) | Stage::Exited(_)
                if self.cancel_reach == Reach::Queued =>
            {
                // A launch that no slot has taken comes back to the queue, where its set finds it.
                if active.is_launched() && !active.has_begun {
                    self.scheduler.recall();
                }
                Ok(())
            }
            Stage::Staging | Stage::Launched if active.cancelled.is_some() => Ok(()),
            // Its folder is being written to.
            Stage::Staging | Stage::Launched => {
                active.cancelled = Some(why.into());
                if active.is_launched() {
                    self.cancel_launched(job);
                }
                self.record(Record::Cancelled(job, why.into()))
            }
            Stage::Packing(_) | Stage::Exited(_) => self.cancel_packing(job),
        }
    }

    /// A user's cancel of their own job, or of the one that it is an alias of, alone or in a set.
    pub(super) fn cancel_for(&mut self, user: Address, job: JobId) -> Result {
        let Some(by) = self.state.grant_of(user).map(|it| it.id) else { return Ok(()) };
        let target = self.original(job)?;
        self.end_hold_on_work(target, by)?;
        self.cancel(target, "cancelled by its user")
    }

    /// Limits what the cancels that `work` causes may stop.
    pub(super) fn with_reach<T>(&mut self, reach: Reach, work: impl FnOnce(&mut Self) -> T) -> T {
        let usual = mem::replace(&mut self.cancel_reach, reach);
        let result = work(self);
        self.cancel_reach = usual;
        result
    }

    pub(super) fn take_cancel_set(&mut self, caller: Caller, mut part: Part) -> Result {
        if !part.is_valid() {
            return Ok(());
        }
        let (Caller { session, user }, id, state) = (caller, part.id, &self.state);
        // As with any cancel, a user who has no grant stops nothing.
        if state.grant_of(user).is_some() && !state.cancel_sets.has(user, &part) {
            let has_ended = |job| state.jobs.get(job).is_some_and(|it| it.phase == Phase::Ended);
            part.members = part.members.iter().filter(|it| !has_ended(&it.job)).copied().collect();
            // The relay may replay an old set, which no request will follow.
            for Member { job, key, .. } in &mut part.members {
                key.take_if(|(_, deadline_ms)| self.may_have_dropped(*job, *deadline_ms));
            }
            let until_ms = state.clock.time_ms() + MAX_LIFETIME_MS;
            self.record(Record::CancelSet(cancel_sets::Record::Part(user, until_ms, part)))?;
        }
        self.after_commit(Step::Reply(session, WorkerMessage::CancelSet(id)));
        Ok(())
    }

    pub(super) fn obey_cancel_sets(&mut self) -> Result {
        let (committed, time_ms) = (self.journal.committed(), self.state.clock.time_ms());
        let (mut jobs, mut answered) = (Vec::new(), Vec::new());
        for Due { user, member, is_declared } in self.state.cancel_sets.poll_due(committed, time_ms)
        {
            let Member { job, reach, .. } = member;
            let known = self.state.job_of(user, &job);
            if known.is_some() {
                jobs.push((self.original(job)?, user, reach));
            }
            answered.extend(known.map_or(is_declared, |it| it.phase.is_final()).then_some(job));
        }
        jobs.sort_by_cached_key(|(job, ..)| self.scheduler.get(job).map(|it| it.cancel_rank()));
        for (job, user, reach) in jobs {
            // A task that has ended keeps its output.
            if self.scheduler.get_mut(&job).is_some_and(|it| it.outcome_mut().is_none()) {
                self.with_reach(reach, |worker| worker.cancel_for(user, job))?;
                if reach == Reach::Abandon {
                    self.abandon(job);
                }
            }
        }
        let mut records = answered.into_iter().map(cancel_sets::Record::Answered);
        records.try_for_each(|record| self.record(Record::CancelSet(record)))
    }

    /// Those that an earlier process recorded. Call it once the runner is told what to adopt.
    pub(super) fn repeat_cancels(&mut self) -> Result {
        for (job, why) in self.state.cancels.clone() {
            // A task that has ended keeps its output.
            if self.scheduler.get(&job).is_some_and(|it| it.is_queued() || it.is_launched()) {
                self.cancel(job, &why)?;
            }
        }
        Ok(())
    }
}
