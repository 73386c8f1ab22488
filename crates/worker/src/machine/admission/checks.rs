//! Whether new work may be accepted, be it a user's request or a pool's child.

use super::{Decision, clip};
use crate::{
    machine::{Mode, Worker, children::not_in_pools},
    state::record::Grant,
};
use sealrun_protocol::{
    Hash,
    job::{Action, KeyStatus, Payload, Reason, Request, Verdict},
    job_key,
    limits::MAX_LIFETIME_MS,
    message::Wait,
};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    /// For a request that has a live grant, and that no earlier job answers.
    pub(in crate::machine) fn judge(
        &self,
        request: &Request,
        grant: &Grant,
        cancel: bool,
    ) -> Decision {
        if !self.journal.has_room() && !cancel {
            return Decision::NotNow(Wait::DiskFull);
        } else if self.commits.is_backed_up() {
            return Decision::NotNow(Wait::Busy);
        }
        // A cancel spends its key meanwhile, since its request may yet be accepted.
        if !cancel && self.is_disputed(request.deadline_ms) {
            return Decision::NotNow(Wait::Clocks);
        }
        match self.check(request, grant, cancel) {
            Err((Reason::UnknownTask | Reason::DoesNotFit, _))
                if self.executor.awaits_members(self.now.tick) =>
            {
                Decision::NotNow(Wait::Busy)
            }
            // The machine that rebuilds a worker's folder need not be the one that runs it.
            Err((Reason::DoesNotFit, _)) if self.settings.is_recovery() => {
                Decision::NotNow(Wait::Draining)
            }
            Err((reason, why)) => Decision::Settle(Verdict::Refused(reason, why)),
            Ok(task) => match self.obstacle(request, grant).filter(|_| !cancel) {
                Some(why) => Decision::NotNow(why),
                None => Decision::Accept { task },
            },
        }
    }

    /// What keeps a request from being recorded, since a record stays until its request's deadline.
    pub(in crate::machine) fn wait_for_deadline(&self, deadline_ms: u64) -> Option<Wait> {
        let may_be_near = deadline_ms <= self.upper_ms() + MAX_LIFETIME_MS;
        let why = if may_be_near { Wait::Clocks } else { Wait::TooFarAhead };
        self.is_too_far_ahead(deadline_ms).then_some(why)
    }

    pub(in crate::machine) fn is_too_far_ahead(&self, deadline_ms: u64) -> bool {
        deadline_ms > self.state.clock.time_ms() + MAX_LIFETIME_MS
    }

    pub(in crate::machine) fn can_record(&self) -> bool {
        self.journal.has_room() && !self.commits.is_backed_up()
    }

    /// Returns the digest of the task's definition.
    fn check(
        &self,
        request: &Request,
        grant: &Grant,
        cancel: bool,
    ) -> Result<Hash, (Reason, String)> {
        if self.state.has_passed(request.deadline_ms) {
            let mut why = String::from("the request expired before the worker could accept it");
            if request.inputs.as_ref().is_some_and(|it| !it.is_inline()) {
                why += ". What was uploaded is kept: repeat the command, with a longer --ttl if need be";
            }
            return Err((Reason::Expired, why));
        }
        if request.key.is_some() && self.state.keys.own_len() >= self.config.max_keys {
            let why =
                "the key ledger is full; the worker's owner can raise max_keys or forget keys";
            return Err((Reason::LedgerFull, why.into()));
        }
        if let Some(Err(why)) = request.key.as_deref().map(job_key::check) {
            return Err((Reason::BadKey, why.to_string()));
        }
        let Action::Run(name) = &request.action else { return Ok(Hash::default()) };
        // Even a cancel, which would otherwise spend that task's key for those who may run it.
        if !grant.allows(name) {
            return Err((Reason::NotAllowed, format!("this user may not run the task {name:?}")));
        }
        if cancel {
            return Ok(Hash::default());
        }
        if self.executor.refused_tasks().any(|it| it.name == *name) {
            return Err((Reason::NotAllowed, not_in_pools(name)));
        }
        // An earlier client would ask the pool's own mirrors for a large result, and never get it.
        if self.config.is_pool() && request.takes_trees.is_none() {
            let why = "a pool needs sealrun 0.6.0 or later on your machine; upgrade, or name one of its members";
            return Err((Reason::NotAllowed, why.into()));
        }
        let unknown = || (Reason::UnknownTask, format!("the worker has no task {name:?}"));
        let task = self.config.tasks.get(name).ok_or_else(unknown)?;
        if let Some(excess) = self.excess_of(name) {
            return Err((Reason::DoesNotFit, clip(format!("the task {name:?} needs {excess}"))));
        }
        if task.require_key && request.key.is_none() {
            return Err((Reason::KeyRequired, format!("the task {name:?} needs a key")));
        }
        if task.require_key && request.key_status == Some(KeyStatus::SpentElsewhere) {
            let why =
                format!("the task {name:?} now needs a key, and another worker was given this one");
            return Err((Reason::BadKey, why));
        }
        let params = request.all_params();
        task.check_kinds(&params, request.all_files().as_deref())
            .and_then(|()| task.check(&params))
            .map_err(|error| (Reason::BadParameters, clip(error.to_string())))?;
        self.check_readers(request).map_err(|why| (Reason::BadParameters, clip(why)))?;
        self.check_sources(request).map_err(|why| (Reason::BadParameters, why))?;
        if let Some(inputs) = &request.inputs
            && (inputs.check(request.user).is_err()
                || matches!(inputs, Payload::Blob(it) if self.is_result(it.id)))
        {
            let why = "the input archive is too large, malformed, or another job's";
            return Err((Reason::BadParameters, why.into()));
        }
        Ok(task.digest())
    }

    fn obstacle(&self, request: &Request, grant: &Grant) -> Option<Wait> {
        if self.mode != Mode::Open {
            Some(Wait::Draining)
        } else if request.task().is_some_and(|task| self.is_grant_in_doubt(&grant.name, task)) {
            Some(Wait::Clocks)
        } else if !self.has_room_for_request(request) {
            Some(Wait::DiskFull)
        } else if !self.journal.has_recovery() {
            Some(if self.policy.recoverers().next().is_none() {
                Wait::NoRecovery
            } else {
                Wait::Busy
            })
        } else {
            self.scheduler.is_full_for(&grant.name, request).then_some(Wait::Busy)
        }
    }
}
