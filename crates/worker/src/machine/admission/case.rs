//! What the journal knows that bears on a request.

use super::{Inputs, made_ms};
use crate::{
    machine::{
        Result, Worker,
        lookup::{Inherited, Spent},
        sessions::Caller,
        space::Names,
    },
    state::record::{Grant, Head},
};
use sealrun_protocol::{
    JobId,
    job::{Action, KeyScope, Request, Verdict, VerifiedRequest},
};
use sealrun_storage::Disk;

pub struct Case {
    pub caller: Caller,
    pub head: Head,
    /// The request is a cancel, or one has come for it.
    pub cancel: bool,
    /// Its inputs, unless they are inline.
    pub names: Option<Names>,
    pub inputs: Inputs,
    pub grant: Option<Grant>,
    pub spent: Option<Spent>,
    /// Set if it takes its key over from another job.
    pub inherited: Option<Inherited>,
    /// For whom it would spend its key.
    pub scope: Option<KeyScope>,
    /// What an earlier job of its row makes of it.
    pub by_row: Option<Verdict>,
    /// Set once it is found to count among this user's far cancels.
    pub far_canceller: Option<String>,
}

impl<D: Disk> Worker<D> {
    pub(super) fn case_of(
        &mut self,
        caller: Caller,
        request: &VerifiedRequest,
        cancel: bool,
        inputs: Inputs,
    ) -> Result<Case> {
        let job = request.job();
        let cancel = cancel
            || request.action == Action::CancelKey
            || self.is_cancelled_by_fleet(job)
            || self.left.has_deferred_cancel_for(job, request);
        let grant = self.state.grants.get(&request.grant).filter(|g| g.address == request.user);
        // A copy of it may have been left, which counts under a later grant. Both must get one answer.
        let is_by_key = request.action == Action::CancelKey;
        let grant = self.state.grant_of(request.user).filter(|_| is_by_key).or(grant).cloned();
        let spent = match &grant {
            Some(grant) => self.spent_for(job, request, grant)?,
            None => None,
        };
        let spent = match spent {
            // It is then refused as a new key.
            Some(Spent::Own(used)) if !cancel && self.may_mean_another(request, used.job)? => None,
            spent => spent,
        };
        let (spent, inherited) = self.make_way(request, grant.as_ref(), spent)?;
        let keyed = grant.as_ref().zip(request.key.as_ref());
        let scope = match inherited.as_ref().is_some_and(|it| it.is_shared) {
            true => Some(KeyScope::Worker),
            false => keyed.map(|(grant, _)| self.scope_for(grant, self.task_of_key(request))),
        };
        let id = grant.as_ref().map_or(request.grant, |grant| grant.id);
        let head = Head { job, grant: id, deadline_ms: request.deadline_ms };

        let by_row = match &grant {
            Some(grant) if grant.live && self.too_late(job, request, None).is_none() => {
                self.row_verdict(request, grant, cancel)?
            }
            _ => None,
        };
        let (names, far_canceller) = (Names::of(request), None);
        Ok(Case {
            caller,
            head,
            cancel,
            names,
            inputs,
            grant,
            spent,
            inherited,
            scope,
            by_row,
            far_canceller,
        })
    }

    pub(super) fn spent_for(
        &mut self,
        job: JobId,
        request: &Request,
        grant: &Grant,
    ) -> Result<Option<Spent>> {
        let Some(key) = &request.key else { return Ok(None) };
        self.spent(grant, key, self.task_of_key(request), Some(job))
    }

    /// A cancel by key counts as its task's only if that has never consumed anything.
    fn task_of_key<'a>(&self, request: &'a Request) -> Option<&'a str> {
        let is_analysis = |task: &&str| {
            self.config.tasks.get(task).is_some_and(|it| !it.require_key)
                && !self.state.once_keyed.contains(*task)
        };
        request.task().or(request.cancelled_task.as_deref().filter(is_analysis))
    }

    /// The answer to a request that the journal may once have had, and can no longer record.
    pub(super) fn too_late(
        &self,
        job: JobId,
        request: &Request,
        spent: Option<&Spent>,
    ) -> Option<Verdict> {
        // Its user was told that the worker will read it, and a new epoch has yet to.
        let outlasts_epoch =
            || self.left.is_cancel_by_key(job, request) && !self.may_have_forgotten(request);
        let epoch = self.journal.history_of(request.epoch);
        let why = match spent {
            Some(Spent::Own(used)) if used.job == job => return used.verdict(),
            _ if epoch != self.journal.history() && !outlasts_epoch() => {
                "the worker has lost the journal that this request was made for"
            }
            _ if self.may_have_dropped(job, request.deadline_ms) => {
                "the request is older than the worker's records"
            }
            // It gets no record, so that a copy which was left is still obeyed.
            _ if self.is_stale_cancel(job, request) => {
                "its key was freed after this cancel was made, so it stops nothing; cancel again if need be"
            }
            _ => return None,
        };
        Some(Verdict::Unknown(why.into()))
    }

    pub(in crate::machine) fn may_have_dropped(&self, job: JobId, deadline_ms: u64) -> bool {
        deadline_ms <= self.state.floor_ms || self.state.dropped.contains_key(&job)
    }

    /// Whether the request may have spent its key, been dropped, and had that key forgotten.
    pub(super) fn may_have_forgotten(&self, request: &Request) -> bool {
        self.state.forgot_ms >= Some(made_ms(request.deadline_ms))
    }
}
