//! Decides a request, once.
//!
//! The order matters. The ID and the key are looked up before anything that could say no, so a
//! job that ran is never called refused, and a late retry still gets its result.
//!
//! | File | What it does |
//! |---|---|
//! | `case` | Looks up what the journal knows of a request's grant, key and row. |
//! | `decision` | Chooses the answer. |
//! | `checks` | Says whether new work may be accepted. A pool's child passes these too. |
//! | `cancels` | Says which job a cancel by key is not meant for. |
//! | `records` | Records the answer, and queues the job. |

mod cancels;
mod case;
mod checks;
mod decision;
mod records;

pub use decision::Decision;

use super::{Result, Worker, sessions::Caller};
use crate::state::{Phase, record::Grant};
use decision::ungranted;
use sealrun_protocol::{
    JobId, codec,
    job::{Request, Verdict, VerifiedRequest},
    limits::MAX_LIFETIME_MS,
    message::WorkerMessage,
    signed::Signed,
};
use sealrun_storage::Disk;

/// What is known of a request's input blob.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Inputs {
    Unseen,
    /// Verified, synced and mirrored.
    Stored,
    Bad,
}

impl<D: Disk> Worker<D> {
    pub(super) fn submit(&mut self, caller: Caller, signed: Signed, cancel: bool) -> Result {
        let job = Request::id(&signed);
        // The session proves who asks, so a retry needs no public-key work.
        if self.answer_known(caller, job, cancel)? || self.answer_dropped_row(caller, job)? {
            return Ok(());
        }
        let Some(verifier) = self.sessions.verifier(caller.session) else { return Ok(()) };
        match Request::verify(&signed, verifier, self.identity.address()) {
            Ok(request) => self.admit(caller, request, cancel, Inputs::Unseen)?,
            Err(error) => match self.inherited(caller, &signed) {
                Some((request, grant)) => {
                    let spent = self.spent_for(job, &request, &grant)?;
                    let verdict = self.too_late(job, &request, spent.as_ref());
                    self.declare(
                        caller.session,
                        job,
                        verdict.unwrap_or(ungranted(&request, spent.as_ref())),
                    );
                }
                None if let Some(verdict) = self.colleagues_fate(caller, job, &signed) => {
                    self.declare(caller.session, job, verdict)
                }
                None => self
                    .sessions
                    .send(caller.session, WorkerMessage::Invalid(job, error.to_string())),
            },
        }
        Ok(())
    }

    pub(super) fn admit(
        &mut self,
        caller: Caller,
        request: VerifiedRequest,
        cancel: bool,
        inputs: Inputs,
    ) -> Result {
        let mut case = self.case_of(caller, &request, cancel, inputs)?;
        match self.decide(&mut case, &request)? {
            Some(decision) => self.carry_out(decision, case, request),
            None => self.claim(caller, request, case.cancel),
        }
    }

    /// Returns false if the caller has no such job.
    pub(super) fn answer_known(
        &mut self,
        caller: Caller,
        job: JobId,
        cancel: bool,
    ) -> Result<bool> {
        let sender = self.state.jobs.get(&job).and_then(|it| self.state.grants.get(&it.grant));
        match (self.state.job_of(caller.user, &job), cancel) {
            (Some(_), true) => self.cancel_known(caller, job)?,
            (Some(_), false) => self.answer(caller.session, job, true),
            // It comes from a revoked or replaced key. Judged anew, a job that ran would be called refused.
            _ if sender.is_some_and(|it| it.address == caller.user) => {
                self.answer_former_user(caller.session, job)?
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// A request from an earlier key of this user. Its grant has ended, so it can be told its fate
    /// but never recorded, and its signature does not matter.
    fn inherited(&self, caller: Caller, signed: &Signed) -> Option<(Request, Grant)> {
        let request: Request = codec::decode(&signed.body).ok()?;
        let (old, new) =
            (self.state.grants.get(&request.grant)?, self.state.grant_of(caller.user)?);
        let fits = old.address == request.user && request.worker == self.identity.address();
        (fits && !old.live && old.name == new.name).then(|| (request, old.clone()))
    }

    /// A reader who saw a colleague's job run has only its request with which to learn that it was
    /// dropped. The job's ID binds the fields that show it, so the signature does not matter.
    fn colleagues_fate(&self, caller: Caller, job: JobId, signed: &Signed) -> Option<Verdict> {
        let request: Request = codec::decode(&signed.body).ok()?;
        let fits = request.user != caller.user && request.worker == self.identity.address();
        let may_ask = self.state.has_had_grant(caller.user) && !self.state.jobs.contains_key(&job);
        (fits && may_ask).then(|| self.too_late(job, &request, None))?
    }

    /// Cancels a job that has a record, or the job that it is an alias of.
    pub(super) fn cancel_known(&mut self, caller: Caller, job: JobId) -> Result {
        self.cancel_for(caller.user, job)?;
        self.watch(caller.session, job, true);
        Ok(())
    }

    /// The job that this is an alias of, or else itself.
    pub(super) fn original(&mut self, job: JobId) -> Result<JobId> {
        if let Some(&known) = self.state.jobs.get(&job).filter(|it| it.phase == Phase::Settled)
            && let Verdict::Alias(first) = self.last_verdict(job, known)?.verdict
        {
            return Ok(first);
        }
        Ok(job)
    }
}

/// The earliest that a request can have been made. A cancel by key has the longest lifetime, so was made then.
pub fn made_ms(deadline_ms: u64) -> u64 {
    deadline_ms.saturating_sub(MAX_LIFETIME_MS)
}

/// Keeps text that quotes a user's input from outgrowing its record.
pub fn clip(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(2048));
    text
}
