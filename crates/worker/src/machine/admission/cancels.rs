//! Which jobs a cancel by key is not meant for, although its key leads to them.

use super::made_ms;
use crate::{
    machine::{Result, Worker},
    state::{Phase, clock::NOISE_MS, ledger::KeyId},
};
use sealrun_protocol::{
    JobId, codec,
    job::{Action, Request},
    job_key,
};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    /// Why a cancel does not stop the job that its key leads to.
    pub(super) fn reason_to_spare(
        &mut self,
        job: JobId,
        (id, cancel): (JobId, &Request),
    ) -> Result<Option<&'static str>> {
        Ok(if self.may_mean_another(cancel, job)? {
            Some("its key may stand for another number than that job's, so it does not stop it")
        } else {
            self.is_later(job, (id, cancel))?
                .then_some("this cancel is too old for that job, and does not stop it")
        })
    }

    /// Whether this job is unfinished, and was accepted only once that cancel had expired. Or it has
    /// started, and may have a key that was freed after the cancel was made. To stop one that has yet
    /// to start wastes nothing.
    fn is_later(&mut self, job: JobId, (id, request): (JobId, &Request)) -> Result<bool> {
        let Some(&known) = self.state.jobs.get(&job).filter(|it| !it.phase.is_final()) else {
            return Ok(false);
        };
        // A client that waits may get its request in just ahead of a left cancel's first answer.
        if known.phase == Phase::Accepted
            && self.left.is_cancel_by_key(id, request)
            && !self.may_have_dropped(id, request.deadline_ms)
        {
            return Ok(false);
        }
        let may_be_rerun = request.action == Action::CancelKey
            && self.may_have_forgotten(request)
            && known.phase != Phase::Accepted;
        let may_be_rerun = may_be_rerun || self.has_replaced_other(job, request)?;
        let from_ms = if may_be_rerun { made_ms(request.deadline_ms) } else { request.deadline_ms };
        if !may_be_rerun && !self.may_have_passed(from_ms) {
            return Ok(false);
        }
        let accepted = self.accepted(job, known)?;
        // A job may have come after the disputed time, unless it would then have had to wait.
        let latest_ms = accepted.time_ms()? + self.disputed_ms();
        Ok(accepted.time_ms()? >= from_ms
            || (from_ms..accepted.head.deadline_ms).contains(&latest_ms))
    }

    /// Whether the job has started, in the place of one that this request does not know to be replaced.
    fn has_replaced_other(&mut self, job: JobId, request: &Request) -> Result<bool> {
        let known = self.state.jobs[&job];
        let own: Request = codec::decode(&self.accepted(job, known)?.request.body)?;
        Ok(known.phase != Phase::Accepted
            && own.replaced().is_some_and(|it| Some(it) != request.replaced()))
    }

    /// Whether a reagent's key, such as `40.000`, leads to the job of `40` but may stand for `40000`.
    pub(in crate::machine) fn may_mean_another(
        &mut self,
        request: &Request,
        first: JobId,
    ) -> Result<bool> {
        let key = request.key.as_ref().filter(|key| job_key::check_numbers(key).is_err());
        let known = self.state.jobs.get(&first).filter(|it| it.key_scope.is_some()).copied();
        let Some((key, known)) = key.zip(known) else { return Ok(false) };
        let first: Request = codec::decode(&self.accepted(first, known)?.request.body)?;
        let consumes = request.task().or(first.task()).is_some_and(|task| self.requires_key(task));
        Ok(consumes && first.key.is_some_and(|own| job_key::may_differ(key, &own)))
    }

    /// Whether it is a cancel by key that was made for a use of the key which has since been forgotten.
    /// One that was left still counts, as it may be meant for a rerun that was left before it.
    pub(super) fn is_stale_cancel(&self, job: JobId, request: &Request) -> bool {
        let forgotten_ms = || {
            let name = &self.state.grant_of(request.user)?.name;
            self.state.keys.forgotten_ms(&KeyId::new(name, request.key.as_ref()?))
        };
        request.action == Action::CancelKey
            && forgotten_ms() > Some(made_ms(request.deadline_ms).saturating_add(NOISE_MS))
            && !self.left.is_cancel_by_key(job, request)
    }
}
