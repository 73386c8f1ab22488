//! Gives a job's outcome to another worker, under the permit of a user who may read it.
//!
//! The read collects nothing. Each answer is judged by the user's rights at
//! that moment, and so is each pull that its pass allows.

use super::{Result, Worker, commits::Step, sessions::Caller};
use crate::state::{
    Phase,
    record::{Borrower, Grant, Record},
};
use sealrun_protocol::{
    Address, JobId, Label, SessionId, codec,
    job::{Reason, Statement, Verdict},
    message::{ClientMessage, WorkerMessage},
    signed::Signed,
    source::{Loan, Permit, Terms},
};
use sealrun_storage::Disk;
use sealrun_transfer::wire::Pass;
use std::{collections::BTreeMap, mem};

/// Borrowers repeat themselves, so any beyond these only hear later.
const MAX_WAITING: usize = 65_536;
/// For one grant, whose record holds them.
const MAX_BORROWERS: usize = 128;
pub const UNREADABLE: &str = "its worker no longer has it, or this user may no longer read it";

#[derive(Default)]
pub struct Lending {
    /// By job and ticket.
    waiting: BTreeMap<(JobId, JobId), (Caller, Permit)>,
    ended: Vec<JobId>,
}

impl Lending {
    /// The job's outcome is committed.
    pub fn note_ended(&mut self, job: JobId) {
        self.ended.extend(self.waiting.range(tickets(job)).next().map(|_| job));
    }
}

impl<D: Disk> Worker<D> {
    /// With all that follows the first, so that a call costs one such check at most.
    pub(super) fn drop_false_permits(&self, caller: Caller, messages: &mut Vec<ClientMessage>) {
        let terms = |job| Terms { lender: self.identity.address(), job, borrower: caller.user };
        let is_false = |message: &ClientMessage| matches!(message, ClientMessage::Borrow(_, job, permit) if !permit.allows(terms(*job)));
        messages.truncate(messages.iter().position(is_false).unwrap_or(messages.len()));
    }

    pub(super) fn lend_ended(&mut self) -> Result {
        for job in mem::take(&mut self.lending.ended) {
            let waiting = self.lending.waiting.extract_if(tickets(job), |_, _| true);
            for ((_, ticket), (caller, permit)) in Vec::from_iter(waiting) {
                self.lend(caller, (ticket, job), permit)?;
            }
        }
        Ok(())
    }

    /// The permit must be genuine.
    pub(super) fn lend(
        &mut self,
        caller: Caller,
        (ticket, job): (JobId, JobId),
        permit: Permit,
    ) -> Result {
        let borrower =
            Borrower { worker: caller.user, user: permit.user.address(), until_ms: None };
        let reader = self.reader_behind(borrower, job)?;
        let Some(user) = reader.filter(|&user| self.state.may_read(user, &job)) else {
            return self.refuse_permit(caller.session, ticket, permit);
        };
        self.note_borrower(borrower)?;
        let known = self.state.jobs[&job];
        if !known.phase.is_final() || known.last_seq > self.journal.committed() {
            if self.lending.waiting.len() < MAX_WAITING {
                self.lending.waiting.insert((job, ticket), (caller, permit));
            }
            return Ok(());
        }
        let statement = self.last_statement(job, known)?;
        let pass = |&blob| (user, Pass::for_user(&self.identity, blob, Some(user)).signature);
        let (pass, mirrors) = (self.state.blobs.get(&job).map(pass), self.readers.mirrors().into());
        let loan = WorkerMessage::Loan(ticket, Loan { statement, pass, mirrors }.into());
        self.sessions.send_about(caller.session, ticket, loan);
        Ok(())
    }

    /// What a name's next grant takes over, if the name has a live one.
    pub(super) fn inherited_borrowers(&self, name: &str) -> Option<Vec<Borrower>> {
        let (all, now_ms) =
            (self.state.grant_named(name)?.borrowers.as_ref()?, self.state.clock.time_ms());
        let newest = &all[all.len().saturating_sub(MAX_BORROWERS / 2)..];
        Some(
            newest
                .iter()
                .map(|it| Borrower { until_ms: it.until_ms.or(Some(now_ms)), ..*it })
                .collect(),
        )
    }

    /// Whose rights a permit has. A rotated key could sign new ones, so it counts only for workers
    /// and jobs that it could have named before.
    fn reader_behind(&mut self, borrower: Borrower, job: JobId) -> Result<Option<Address>> {
        if self.state.grant_of(borrower.user).is_some() {
            return Ok(Some(borrower.user));
        }
        let is_same = |it: &&Borrower| (it.worker, it.user) == (borrower.worker, borrower.user);
        let heir = self.state.live_grants().find_map(|grant| {
            Some((grant.address, grant.borrowers.iter().flatten().rfind(is_same)?.until_ms?))
        });
        let known = self.state.jobs.get(&job).filter(|it| it.phase != Phase::Settled);
        let Some(((heir, until_ms), &known)) = heir.zip(known) else { return Ok(None) };
        let receipt: Statement = codec::decode(&self.accepted(job, known)?.receipt.body)?;
        Ok((receipt.time_ms <= until_ms).then_some(heir))
    }

    fn note_borrower(&mut self, borrower: Borrower) -> Result {
        let Some(grant) = self.state.grant_of(borrower.user) else { return Ok(()) };
        let known = grant.borrowers.as_deref().unwrap_or_default();
        if known.contains(&borrower) || known.len() >= MAX_BORROWERS || !self.journal.has_room() {
            return Ok(());
        }
        let borrowers = Some([known, &[borrower]].concat());
        self.record(Record::Grant(Grant { borrowers, ..grant.clone() }))
    }

    /// A refusal fails the borrower's job, so a copy that is out of date must make none. Such a copy
    /// can commit no time later than one that its successor has told a user.
    fn refuse_permit(&mut self, session: SessionId, ticket: JobId, permit: Permit) -> Result {
        let clock = &self.state.clock;
        let is_user = self.state.has_had_grant(permit.user.address());
        if is_user && (clock.saved_ms()..clock.time_ms()).contains(&permit.known_ms) {
            self.append_batch()?;
            self.reserve(0)?;
        }
        if self.state.clock.saved_ms() <= permit.known_ms {
            return Ok(());
        }
        let verdict = Verdict::Refused(Reason::NotAllowed, UNREADABLE.into());
        let time_ms = self.state.clock.time_ms();
        let body = codec::encode(&Statement { job: permit.id(), time_ms, verdict });
        let statement = Signed::batch(&self.identity, Label::Statement, vec![body]).remove(0);
        let loan = Loan { statement, pass: None, mirrors: Vec::new() };
        self.after_commit(Step::Reply(session, WorkerMessage::Loan(ticket, loan.into())));
        Ok(())
    }
}

fn tickets(job: JobId) -> std::ops::RangeInclusive<(JobId, JobId)> {
    (job, JobId([0; 32]))..=(job, JobId([u8::MAX; 32]))
}
