//! A request is parked while its key is asked for, and is then judged anew.

use super::parked::{Parking, Verdict, Waiter};
use crate::{
    claimant::{Ledger, Usage, families},
    machine::{Result, Worker, admission::Inputs, sessions::Caller},
};
use sealrun_protocol::{
    Address, JobId, SessionId,
    coordinator::{self, Family},
    job::VerifiedRequest,
    message::{Wait, WorkerMessage},
};
use sealrun_storage::Disk;

/// What the fleet says of a request that would be accepted.
pub enum Ruling {
    Open,
    /// To the worker with this name and address.
    Lost(String, Address),
    /// It is to replace this job, and the coordinator cannot record that.
    Unrecorded(JobId),
    Unclaimed,
}

impl<D: Disk> Worker<D> {
    /// For a key that would be spent for the whole worker. After [`Ruling::Open`], accept the request
    /// if `would_accept`.
    pub(in crate::machine) fn ruling(
        &mut self,
        key: &str,
        would_accept: bool,
        replaced: Option<JobId>,
    ) -> Ruling {
        let unrecorded = replaced.filter(|_| {
            would_accept
                && self.claims.as_ref().is_some_and(|it| !it.claimant.records_replacements())
        });
        let is_alone = self.config.fleet.is_none() || self.is_left_out();
        let verdict = self.claims.as_mut().and_then(|claims| claims.parked.verdict.as_mut());
        match verdict.filter(|verdict| verdict.key == Family::of(key)) {
            None if is_alone => Ruling::Open,
            None => Ruling::Unclaimed,
            // The worker's own refusal of a lookalike says what to do.
            Some(Verdict { is_twin: true, .. }) if !would_accept => Ruling::Open,
            Some(&mut Verdict { rival: Some(rival), .. }) => {
                Ruling::Lost(self.name_in_fleet(rival), rival)
            }
            Some(_) if let Some(job) = unrecorded => Ruling::Unrecorded(job),
            Some(verdict) => {
                verdict.is_used |= would_accept;
                Ruling::Open
            }
        }
    }

    pub(in crate::machine) fn claim(
        &mut self,
        caller: Caller,
        request: VerifiedRequest,
        cancel: bool,
    ) -> Result {
        self.join_claims()?;
        // No coordinator can tell this worker that its roster is behind.
        if self.claims().view.as_ref().is_none_or(|view| view.address.is_none()) {
            self.read_roster_soon();
        }
        let (job, now) = (request.job(), self.now.tick);
        let key = request.key.clone().expect("only a key is claimed");
        match self.claims().parked.park(Family::of(&key), caller, request, cancel, now) {
            Parking::First => self.claims().claimant.hold(key),
            Parking::Quiet => {}
            Parking::Late => self.tell_of_wait(caller.session, job),
            Parking::Full => {
                self.sessions.send(caller.session, WorkerMessage::NotNow(job, Wait::Busy))
            }
        }
        Ok(())
    }

    /// For a request that is settled. A hold of its key would fail another worker's job with a conflict.
    pub(in crate::machine) fn unpark(&mut self, request: &VerifiedRequest) {
        if let Some((claims, key)) = self.claims.as_mut().zip(request.key.as_deref())
            && claims.parked.remove(Family::of(key), request.job())
        {
            claims.claimant.withdraw(Family::of(key));
        }
    }

    pub(super) fn tell_the_parked(&mut self) {
        let now = self.now.tick;
        for (session, job) in self.claims().parked.poll_late(now) {
            self.tell_of_wait(session, job);
        }
    }

    /// A job whose key was freed, or whose worker was removed, is accepted and fails at its start.
    pub(super) fn conclude(&mut self, key: Family, ruling: coordinator::Ruling) -> Result {
        let rival = if let coordinator::Ruling::Taken(by) = ruling { Some(by) } else { None };
        let (waiters, mut is_twin) = (self.claims().parked.take(key), false);
        if rival == Some(self.identity.address())
            && let Some(typed) = waiters.first().and_then(|it| it.request.key.as_deref())
        {
            for form in families(typed) {
                is_twin |= self.usage(form)? == Usage::Consumed;
            }
        }
        self.claims().parked.verdict = Some(Verdict { key, rival, is_twin, is_used: false });
        for Waiter { callers, request, cancel, .. } in waiters {
            let job = request.job();
            let inputs = if self.uploads.is_stored(job) { Inputs::Stored } else { Inputs::Unseen };
            for caller in callers {
                if !self.answer_known(caller, job, cancel)? {
                    self.admit(caller, request.clone(), cancel, inputs)?;
                }
            }
        }
        let is_used = self.claims().parked.verdict.take().is_some_and(|it| it.is_used);
        // If this worker has spent it, its journal has gone back, perhaps to before a replacement that ran.
        if is_used || rival == Some(self.identity.address()) {
            return self.note_settled(key);
        }
        self.claims().claimant.settle(key);
        Ok(())
    }

    /// For a job that is in no queue, since its request is parked or its outcome withheld.
    pub(in crate::machine) fn explain_claim(
        &mut self,
        Caller { session, user }: Caller,
        job: JobId,
    ) {
        let is_withheld = self.awaits_its_key(&job) && self.state.may_read(user, &job);
        if let Some(claims) = &self.claims
            && (is_withheld || claims.parked.user_of(job) == Some(user))
        {
            let why = claims.wait(self.now.tick).to_string();
            self.sessions.send(session, WorkerMessage::Waiting(job, why));
        }
    }

    /// Whether the request waits for the coordinator, and that may last.
    pub(in crate::machine) fn is_parked_for_long(&self, job: JobId) -> bool {
        let claims = self.claims.as_ref().filter(|it| it.parked.user_of(job).is_some());
        claims.is_some_and(|it| it.lasting_wait(self.now.tick).is_some())
    }

    /// What holds up parked requests and withheld outcomes, if there are any.
    pub(in crate::machine) fn awaited_claims(&self) -> Option<String> {
        let claims = self.claims.as_ref()?;
        let has_any = !(claims.parked.is_empty() && claims.withheld_jobs.is_empty());
        Some(claims.lasting_wait(self.now.tick).filter(|_| has_any)?.to_string())
    }

    fn tell_of_wait(&mut self, session: SessionId, job: JobId) {
        let now = self.now.tick;
        let why = self.claims().wait(now).to_string();
        self.sessions.send(session, WorkerMessage::NotNow(job, Wait::Claim));
        self.sessions.send(session, WorkerMessage::Waiting(job, why));
    }
}
