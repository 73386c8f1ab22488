//! A replaced identity's queued jobs, which a thief may have sent.
//!
//! A job is suspended while the grant that vouches for it is marked as replaced. That is the grant
//! which it was sent under, until the person's new identity releases it and so vouches for it.
//!
//! A job is also suspended while it is *held*, since a former key of its user has left a cancel for it,
//! or it may have expired. No repeat ends that.

use super::{Result, Worker, commits::Step, ending::REVOKED, scheduler::Stage, sessions::Caller};
use crate::state::record::{Grant, Hold, Reading, Record, held_key};
use sealrun_protocol::{
    GrantId, Hash, JobId, codec, fleet::Kind, job::Request, limits::RETENTION_MS,
    message::WorkerMessage, source::Permit,
};
use sealrun_storage::Disk;
use std::collections::BTreeSet;

const UNRELEASED: &str = "it came from a replaced identity, and was not released within 7 days";

impl<D: Disk> Worker<D> {
    /// Ends the name's grant, and suspends its queued jobs, those of its earlier keys too.
    pub(super) fn replace_identity(&mut self, name: &str) -> Result {
        let now = self.state.clock.reading(0);
        let ago_ms =
            self.ended_in_fleet_ms(name).map_or(0, |it| self.now.wall_ms.saturating_sub(it));
        let replaced = Some(Reading { time_ms: now.time_ms.saturating_sub(ago_ms), ..now });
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
            || self.state.held.contains_key(&job)
    }

    /// Spares a job that the name's present key has sent or released, since a mirror that was away may
    /// bring a cancel again.
    pub(super) fn hold_job(&mut self, job: JobId, of: &Grant) -> Result {
        let is_older = self.state.voucher(&job).is_some_and(|it| !it.live && it.name == of.name);
        // Without a key, its repeat is no alias but another job.
        if is_older && let Some(request) = self.open_keyless_request(job)? {
            self.hold_key(of, &request)?;
        }
        if is_older { self.await_release(job, Hold::Cancel) } else { Ok(()) }
    }

    /// For a former key's left cancel whose request the name's next key may repeat as a new job.
    pub(super) fn hold_key(&mut self, of: &Grant, request: &Request) -> Result {
        let has_heir = of.replaced.is_some() || self.state.grant_named(&of.name).is_some();
        for key in self.forms_of(of, request) {
            let held = &self.state.held_keys;
            if has_heir && !held.contains(&key) && held.len() < self.config.max_keys {
                self.record(Record::HeldKey(key, true))?;
            }
        }
        Ok(())
    }

    /// A request with a key has at most one.
    pub(super) fn held_keys(&self, grant: &Grant, request: &Request) -> Vec<Hash> {
        match &self.state.held_keys {
            held if held.is_empty() => Vec::new(),
            held => self.forms_of(grant, request).intersection(held).copied().collect(),
        }
    }

    /// As its task completes it, and also as typed, since a default may change before the repeat.
    fn forms_of(&self, grant: &Grant, request: &Request) -> BTreeSet<Hash> {
        let task = request.task().and_then(|name| self.config.tasks.get(name));
        let filled = task.and_then(|task| task.canonical(&request.params).ok());
        let inputs = request.input_contents()[0];
        let form = |params| held_key(&grant.name, request, request.content_with(params, inputs));
        filled.iter().chain([&request.params]).map(form).collect()
    }

    /// It belongs in the entry that accepts the job.
    pub(super) fn pass_hold_to(&mut self, job: JobId, key: Hash) -> Result {
        self.await_release(job, Hold::Cancel)?;
        // A sheet may have several equal rows without a key, so only their user ends their hold.
        match self.open_keyless_request(job)? {
            Some(_) => Ok(()),
            None => self.record(Record::HeldKey(key, false)),
        }
    }

    fn open_keyless_request(&mut self, job: JobId) -> Result<Option<Request>> {
        if self.scheduler.get(&job).is_none() {
            return Ok(None);
        }
        let signed = self.accepted(job, self.state.jobs[&job])?.request;
        Ok(Some(codec::decode::<Request>(&signed.body)?).filter(|it| it.key.is_none()))
    }

    /// Whether a new job must wait, since a cancel by an earlier key of its user may have yet to be read.
    pub(super) fn may_yet_hold_for(&self, grant: &Grant) -> bool {
        let is_earlier = |it: &Grant| it.name == grant.name && it.address != grant.address;
        self.may_have_unread_cancels() && self.state.grants.values().any(is_earlier)
    }

    fn may_have_unread_cancels(&self) -> bool {
        self.journal.has_left_to_take() || !self.has_obeyed_left_cancels(0)
    }

    /// Whether a repeat must wait, since a cancel of its job may have yet to be read.
    pub(super) fn may_yet_be_held(&self, job: JobId) -> bool {
        self.scheduler.get(&job).is_some()
            && self.is_suspended(job)
            && self.may_have_unread_cancels()
    }

    /// What a held job waits for.
    pub(super) fn explain_hold(&self, job: JobId) -> Option<String> {
        let why = match self.state.held.get(&job)? {
            Hold::Cancel => "an earlier key of that user left a cancel for it",
            Hold::Expiry => "by the mirrors' clocks it had expired when the worker accepted it",
        };
        self.is_set_aside(&job).then(|| format!("its user to cancel or release it, since {why}"))
    }

    pub(super) fn await_release(&mut self, job: JobId, why: Hold) -> Result {
        if self.scheduler.get(&job).is_some() && !self.state.held.contains_key(&job) {
            self.record(Record::Held(job, Some(why)))?;
            self.narrow();
        }
        Ok(())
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
        permits: Option<&[Permit]>,
    ) -> Result {
        let is_theirs = self.state.job_of(caller.user, &job).is_some();
        let denial = match self.state.grant_of(caller.user).filter(|grant| grant.id == id) {
            // Only `release` sends permits.
            Some(_) if is_theirs => match permits {
                Some(permits) => self.release(job, id, permits)?,
                None => self.release_by_repeat(job, id, &[])?,
            },
            Some(_) => Some("only the job's own user can release it"),
            None => Some("this identity has no such grant on the worker"),
        };
        let answer = WorkerMessage::Released(job, denial.map(Into::into));
        self.after_commit(Step::Reply(caller.session, answer));
        Ok(())
    }

    /// As [`Self::release`], for a user who may have repeated a whole sheet.
    pub(super) fn release_by_repeat(
        &mut self,
        job: JobId,
        by: GrantId,
        permits: &[Permit],
    ) -> Result<Option<&'static str>> {
        match self.state.held.contains_key(&job) {
            true => Ok(Some("it may be unwanted, so only `sealrun release` lets it start")),
            false if self.may_be_overdue(job) => {
                Ok(Some("its 7 days may be over, so only `sealrun release` lets it start"))
            }
            false if self.may_yet_be_held(job) => {
                Ok(Some("the worker has yet to read its left cancels"))
            }
            false => self.release(job, by, permits),
        }
    }

    /// Has a live grant of the job's user vouch for it. Returns why that cannot be done.
    fn release(
        &mut self,
        job: JobId,
        by: GrantId,
        permits: &[Permit],
    ) -> Result<Option<&'static str>> {
        self.review_queue()?;
        self.cancel_unreleased()?;
        self.renew_permits(job, self.state.grants[&by].address, permits)?;
        let Some(active) = self.scheduler.get(&job).filter(|_| self.is_suspended(job)) else {
            return Ok(None);
        };
        if !self.is_allowed(active) {
            return Ok(Some("this user may no longer run its task, so it stays suspended"));
        }
        self.record(Record::Released(job, by))?;
        self.end_hold_on_work(job, by)?;
        self.end_hold(job).map(|()| None)
    }

    /// Once the present key has decided on a held job that it sent or released, that work is its own affair.
    /// A former key's job does not count, since a home that cancels it by its ID may yet repeat its row.
    pub(super) fn end_hold_on_work(&mut self, job: JobId, by: GrantId) -> Result {
        if self.state.held.contains_key(&job)
            && self.state.voucher(&job).is_some_and(|it| it.id == by)
            && let Some(request) = self.open_keyless_request(job)?
        {
            for work in self.held_keys(&self.state.grants[&by], &request) {
                self.record(Record::HeldKey(work, false))?;
            }
        }
        Ok(())
    }

    /// Puts the job back in the queue, unless its grant still suspends it.
    pub(super) fn end_hold(&mut self, job: JobId) -> Result {
        if self.state.held.contains_key(&job) {
            self.record(Record::Held(job, None))?;
            // Its grant may have ended while it was set aside.
            self.narrow();
        }
        if self.is_set_aside(&job) && !self.is_suspended(job) {
            self.set_stage(job, Stage::Queued);
            self.announce(job);
        }
        Ok(())
    }

    /// Returns whether the name had any.
    pub(super) fn cancel_suspended(&mut self, name: &str) -> Result<bool> {
        let jobs = Vec::from_iter(self.jobs_of(name).filter(|job| self.is_set_aside(job)));
        jobs.iter().try_for_each(|&job| self.cancel(job, REVOKED))?;
        Ok(!jobs.is_empty())
    }

    pub(super) fn cancel_unreleased(&mut self) -> Result {
        if self.suspended_under.is_empty() {
            return Ok(());
        }
        let (state, mirrors_ms) = (&self.state, self.witnessed_clock());
        // The time for which the worker was off counts, if its mirrors' clocks have seen it pass too.
        let has_passed = |at: Reading| {
            let end_ms = at.time_ms + RETENTION_MS;
            state.clock.has_aged(&at, RETENTION_MS)
                || state.has_passed(end_ms)
                    && mirrors_ms >= Some(end_ms.saturating_sub(at.offset_ms))
        };
        let is_over = |id: &GrantId| {
            state.grants.get(id).is_none_or(|it| it.replaced.is_some_and(has_passed))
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

    /// When the roster ended the identity that has this name, which may be long before the worker read it.
    fn ended_in_fleet_ms(&self, name: &str) -> Option<u64> {
        // A local grant may be much later than the end of its user's entry.
        self.state.fleet.followers(self.config.fleet.as_ref()?.fleet).find(|it| *it == name)?;
        let address = self.state.grant_named(name)?.address;
        let own =
            self.roster()?.parties(Kind::Person).filter(|it| it.1.addresses().contains(&address));
        own.map(|(_, it)| it.ended_ms.unwrap_or(u64::MAX)).max()
    }

    /// By this worker's clock alone, which is too little to cancel it.
    fn may_be_overdue(&self, job: JobId) -> bool {
        let replaced = self.state.voucher(&job).and_then(|it| it.replaced);
        self.scheduler.get(&job).is_some()
            && replaced.is_some_and(|at| self.may_have_passed(at.time_ms + RETENTION_MS))
    }

    fn jobs_of(&self, name: &str) -> impl Iterator<Item = JobId> {
        self.scheduler.jobs().filter(move |(_, active)| active.user() == name).map(|(job, _)| job)
    }
}
