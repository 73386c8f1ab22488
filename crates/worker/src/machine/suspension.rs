//! A replaced identity's queued jobs, which a thief may have sent.
//!
//! A job is suspended while the grant that vouches for it is marked as replaced. That is the grant
//! which it was sent under, until the person's new identity releases it and so vouches for it.

use super::{Result, Worker, commits::Step, ending::REVOKED, scheduler::Stage, sessions::Caller};
use crate::state::record::{Grant, Record};
use sealrun_protocol::{
    GrantId, JobId, limits::RETENTION_MS, message::WorkerMessage, source::Permit,
};
use sealrun_storage::Disk;
use std::collections::BTreeSet;

const UNRELEASED: &str = "it came from a replaced identity, and was not released within 7 days";

impl<D: Disk> Worker<D> {
    /// Ends the name's grant, and suspends its queued jobs, those of its earlier keys too.
    pub(super) fn replace_identity(&mut self, name: &str) -> Result {
        let replaced = Some(self.state.clock.reading(0));
        let jobs = self.jobs_of(name).filter_map(|job| self.state.voucher(&job));
        let earlier = jobs.filter(|grant| !grant.live && grant.replaced.is_none());
        for id in BTreeSet::from_iter(earlier.map(|grant| grant.id)) {
            self.record(Record::Grant(Grant { replaced, ..self.state.grants[&id].clone() }))?;
            self.narrow();
        }
        self.end_grant(name, replaced)
    }

    pub(super) fn is_suspended(&self, job: JobId) -> bool {
        self.state.voucher(&job).is_some_and(|grant| grant.replaced.is_some())
    }

    /// Takes a suspended job out of the queue, with any start that it has not been launched under.
    pub(super) fn suspend(&mut self, job: JobId) -> Result {
        if let Stage::Starting(start) = self.set_stage(job, Stage::Suspended) {
            return self.requeue(start.withdraw());
        }
        self.suspended_under.extend(self.state.voucher(&job).map(|grant| grant.id));
        self.announce(job);
        Ok(())
    }

    /// Naming the grant makes a replay harmless, even if its identity has the name again later.
    pub(super) fn ask_to_release(
        &mut self,
        caller: Caller,
        job: JobId,
        id: GrantId,
        permits: &[Permit],
    ) -> Result {
        let is_theirs = self.state.job_of(caller.user, &job).is_some();
        let denial = match self.state.grant_of(caller.user).filter(|grant| grant.id == id) {
            Some(_) if is_theirs => self.release(job, id, permits)?,
            Some(_) => Some("only the job's own user can release it"),
            None => Some("this identity has no such grant on the worker"),
        };
        let answer = WorkerMessage::Released(job, denial.map(Into::into));
        self.after_commit(Step::Reply(caller.session, answer));
        Ok(())
    }

    /// Has a live grant of the job's user vouch for it. Returns why that cannot be done.
    pub(super) fn release(
        &mut self,
        job: JobId,
        by: GrantId,
        permits: &[Permit],
    ) -> Result<Option<&'static str>> {
        self.renew_permits(job, self.state.grants[&by].address, permits)?;
        let Some(active) = self.scheduler.get(&job).filter(|_| self.is_suspended(job)) else {
            return Ok(None);
        };
        if !self.is_allowed(active) {
            return Ok(Some("this user may no longer run its task, so it stays suspended"));
        }
        self.record(Record::Released(job, by))?;
        if let Stage::Suspended = self.scheduler[&job].stage() {
            self.set_stage(job, Stage::Queued);
            self.announce(job);
        }
        Ok(None)
    }

    /// Returns whether the name had any.
    pub(super) fn cancel_suspended(&mut self, name: &str) -> Result<bool> {
        let jobs = Vec::from_iter(self.jobs_of(name).filter(|job| self.is_set_aside(job)));
        jobs.iter().try_for_each(|&job| self.cancel(job, REVOKED))?;
        Ok(!jobs.is_empty())
    }

    pub(super) fn cancel_unreleased(&mut self) -> Result {
        let state = &self.state;
        let is_over = |id: &GrantId| {
            state.grants[id].replaced.is_some_and(|at| state.clock.has_aged(&at, RETENTION_MS))
        };
        for id in Vec::from_iter(self.suspended_under.extract_if(.., is_over)) {
            let jobs = self.scheduler.jobs().map(|(job, _)| job);
            let is_under = |job: &JobId| self.state.voucher(job).is_some_and(|it| it.id == id);
            let jobs = Vec::from_iter(jobs.filter(|job| self.is_set_aside(job) && is_under(job)));
            jobs.into_iter().try_for_each(|job| self.cancel(job, UNRELEASED))?;
        }
        Ok(())
    }

    /// Whether it is suspended, and has not started.
    pub(super) fn is_set_aside(&self, job: &JobId) -> bool {
        self.scheduler.get(job).is_some_and(|it| matches!(it.stage(), Stage::Suspended))
    }

    fn jobs_of(&self, name: &str) -> impl Iterator<Item = JobId> {
        self.scheduler.jobs().filter(move |(_, active)| active.user() == name).map(|(job, _)| job)
    }

    fn announce(&mut self, job: JobId) {
        let progress = self.scheduler.progress(&job).expect("it is unfinished");
        self.sessions.send_to_watchers(job, &WorkerMessage::Progress(job, progress, None));
    }
}
