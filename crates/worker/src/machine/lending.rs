//! Gives a job's outcome to another worker, under the permit of a user who may read it.
//!
//! The read collects nothing. Each answer is judged by the user's rights at
//! that moment, and so is each pull that its pass allows.

use super::{Result, Worker, commits::Step, sessions::Caller};
use crate::state::{
    Phase, State,
    record::{Grant, Permits, Record},
};
use sealrun_protocol::{
    Address, JobId, Label, SessionId, codec,
    fleet::{Kind, Roster},
    job::{Outcome, Payload, Reason, Statement, Verdict},
    limits::RETENTION_MS,
    message::{ClientMessage, WorkerMessage},
    signed::Signed,
    source::{Access, Loan, MAX_BORROWERS, Permit, READS_TREES, Terms},
};
use sealrun_storage::Disk;
use sealrun_transfer::{sequence::Sequence, wire::Pass};
use std::{collections::BTreeMap, mem};

/// Borrowers repeat themselves, so any beyond these only hear later.
const MAX_WAITING: usize = 65_536;
/// For one grant, whose record holds them.
const MAX_FORMER_KEYS: usize = 32;
const UNRELEASED: &str = "its user's new key to repeat its command, or run `sealrun release`";
pub const UNREADABLE: &str = "its worker no longer has it, or this user may no longer read it";

#[derive(Default)]
pub struct Lending {
    /// By the job that is awaited and the ticket, with the ID that was asked for.
    waiting: BTreeMap<(JobId, JobId), (Caller, JobId, Permit)>,
    ended: Vec<JobId>,
}

impl Lending {
    fn wait(&mut self, at: (JobId, JobId), question: (Caller, JobId, Permit)) {
        // One for a left request that never comes would stay for good.
        if self.waiting.len() >= MAX_WAITING {
            self.waiting.pop_first();
        }
        self.waiting.insert(at, question);
    }

    /// The job's outcome is committed.
    pub fn note_ended(&mut self, job: JobId) {
        let is_awaited = |id: &JobId| self.waiting.range(tickets(*id)).next().is_some();
        self.ended.extend([job, job.short()].into_iter().filter(is_awaited));
    }
}

impl<D: Disk> Worker<D> {
    /// With all that follows the first, so that a call costs one such check at most.
    pub(super) fn drop_false_permits(&self, caller: Caller, messages: &mut Vec<ClientMessage>) {
        let terms = |job| Terms { lender: self.identity.address(), job, borrower: caller.user };
        let is_false = |message: &ClientMessage| match message {
            ClientMessage::Borrow(_, job, permit, path) => {
                !permit.allows(terms(*job).along(path.as_deref().unwrap_or_default()))
            }
            _ => false,
        };
        messages.truncate(messages.iter().position(is_false).unwrap_or(messages.len()));
    }

    pub(super) fn lend_ended(&mut self) -> Result {
        for job in mem::take(&mut self.lending.ended) {
            let waiting = self.lending.waiting.extract_if(tickets(job), |_, _| true);
            for ((_, ticket), (caller, job, permit)) in Vec::from_iter(waiting) {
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
        let signer = permit.user.address();
        if signer == caller.user && !self.executor.keeps_files() {
            return self.relay(caller, ticket, job);
        }
        let (asked, named) = (job, self.state.whole_id(job));
        // A left request may have turned out to repeat another job.
        let job = if self.is_open(named) { named } else { self.original(named)? };
        let reader = self.reader_behind(signer, job)?;
        if reader.is_some()
            && !self.state.jobs.contains_key(&job)
            && !self.state.has_passed(permit.known_ms)
        {
            self.lending.wait((job, ticket), (caller, asked, permit));
        }
        if reader.is_none() && self.has_lapsed(signer) {
            let why = "its worker to read the fleet's roster".into();
            self.sessions.send(caller.session, WorkerMessage::Waiting(ticket, why));
            return Ok(());
        } else if reader.is_none() && self.may_be_renewed(signer) {
            self.sessions.send(caller.session, WorkerMessage::Waiting(ticket, UNRELEASED.into()));
            return Ok(());
        }
        let Some(user) = reader.filter(|&user| self.state.may_read(user, &job)) else {
            return self.refuse_permit(caller.session, ticket, permit);
        };
        if user == signer {
            self.note_borrowers(user, &[caller.user])?;
        } else {
            // It may be a thief's. A refusal would fail an honest job, so it waits a week to be named.
            let is_named = self.is_borrower_of(user, caller.user);
            if !is_named && self.is_long_rotated(user, signer) {
                return self.refuse_permit(caller.session, ticket, permit);
            }
            let why = if is_named { format!("job {job:.12} to end") } else { UNRELEASED.into() };
            self.sessions.send(caller.session, WorkerMessage::Waiting(ticket, why));
            if !is_named {
                return Ok(());
            }
        }
        if self.is_open(job) {
            self.lending.wait((job, ticket), (caller, asked, permit));
            return Ok(());
        }
        // The borrower may need it again when this worker is off.
        if !self.state.filings.jobs.contains_key(&job) && self.state.jobs[&job].key_scope.is_none()
        {
            self.mailbox.note_owed(job);
        }
        // It would take the outcome for unknown, fail its step and spend that step's key.
        if !ticket.0.ends_with(READS_TREES) && self.is_beyond_old_borrowers(job)? {
            let why = format!(
                "this job's worker to be upgraded, since it cannot read the large result of job {job:.12}"
            );
            self.sessions.send(caller.session, WorkerMessage::Waiting(ticket, why));
        } else if let Some(mut loan) = self.loan_of(job, user)? {
            if job != named {
                let Statement { verdict, .. } = codec::decode(&loan.statement.body)?;
                loan.digest = Some(loan.statement.digest());
                loan.statement = self.sign_for_borrower(permit.id(), verdict);
            }
            self.sessions.send_about(
                caller.session,
                ticket,
                WorkerMessage::Loan(ticket, loan.into()),
            );
        }
        Ok(())
    }

    /// Whether its result is a tree, or lies with a pool's member.
    fn is_beyond_old_borrowers(&mut self, job: JobId) -> Result<bool> {
        Ok(match self.last_verdict(job, self.state.jobs[&job])?.verdict {
            Verdict::Ended(Outcome { output: Some(output), ran_on, .. }) => {
                matches!(output, Payload::Tree(_)) || ran_on.is_some() && !output.is_inline()
            }
            _ => false,
        })
    }

    /// Whether the job is known, and its last statement is yet to be committed.
    pub(super) fn is_open(&self, job: JobId) -> bool {
        let known = self.state.jobs.get(&job);
        known.is_some_and(|it| !it.phase.is_final() || it.last_seq > self.journal.committed())
    }

    /// `name` must be no job's ID.
    pub(super) fn sign_for_borrower(&self, name: JobId, verdict: Verdict) -> Signed {
        let time_ms = self.state.clock.time_ms();
        let body = codec::encode(&Statement { job: name, time_ms, verdict });
        Signed::batch(&self.identity, Label::Statement, vec![body]).remove(0)
    }

    /// Of a job whose last statement is committed. `None` while a pool asks its member.
    pub(super) fn loan_of(&mut self, job: JobId, user: Address) -> Result<Option<Loan>> {
        let statement = self.last_statement(job, self.state.jobs[&job])?;
        let mut access = None;
        if (!self.executor.keeps_files() || self.state.blobs.contains_key(&job))
            && let Statement { verdict: Verdict::Ended(outcome), .. } =
                codec::decode(&statement.body)?
            && outcome.output.as_ref().is_some_and(|it| !it.is_inline())
        {
            let Some(given) = self.access_to(&outcome, user) else { return Ok(None) };
            access = Some(given);
        }
        Ok(Some(Loan::new(statement, access, None)))
    }

    pub(super) fn access_to(&mut self, outcome: &Outcome, user: Address) -> Option<Access> {
        if let Some(ran_on) = &outcome.ran_on {
            return self.access_on_member(ran_on, user);
        }
        let root = Sequence::of(&outcome.output.as_ref()?.blobs()).root();
        let Pass { key: holder, signature: pass, .. } =
            Pass::for_user(&self.identity, root, Some(user));
        Some(Access { holder, user, pass, mirrors: self.readers.mirrors().into() })
    }

    /// What a name's grant for `address` takes over, if the name has a live one.
    pub(super) fn inherited_permits(&self, name: &str, address: Address) -> Option<Permits> {
        let old = self.state.grant_named(name)?;
        let mut permits = old.permits.clone().unwrap_or_default();
        // A worker that was off may have missed some of the keys.
        let mut people = self.roster().into_iter().flat_map(|it| it.present(Kind::Person));
        let keys = people.find(|it| it.1 == address).map_or(&[][..], |it| it.0.addresses());
        let missed = keys.iter().skip_while(|&&key| key != old.address).skip(1);
        let former = [&old.address].into_iter().chain(missed).filter(|&&key| key != address);
        permits.former_keys.extend(former.map(|&key| (key, self.state.clock.time_ms())));
        permits.former_keys.drain(..permits.former_keys.len().saturating_sub(MAX_FORMER_KEYS));
        Some(permits)
    }

    pub(super) fn note_borrowers(&mut self, user: Address, workers: &[Address]) -> Result {
        let Some(grant) = self.state.grant_of(user) else { return Ok(()) };
        let known = grant.permits.as_ref().map_or(&[][..], |it| &it.borrowers);
        let new = workers.iter().filter(|it| !known.contains(it));
        let new = Vec::from_iter(new.take(MAX_BORROWERS - known.len()).copied());
        if new.is_empty() || !self.journal.has_room() {
            return Ok(());
        }
        let mut grant = grant.clone();
        grant.permits.get_or_insert_default().borrowers.extend(new);
        self.record(Record::Grant(grant))
    }

    /// Whose rights a permit has. A rotated key could sign new ones, so it counts only for the jobs
    /// that it could have named before.
    fn reader_behind(&mut self, signer: Address, job: JobId) -> Result<Option<Address>> {
        if self.state.grant_of(signer).is_some() {
            return Ok(Some(signer));
        }
        let heir = self.state.live_grants().find_map(|Grant { address, permits, .. }| {
            Some((*address, permits.as_ref()?.former_keys.iter().rfind(|it| it.0 == signer)?.1))
        });
        let known = self.state.jobs.get(&job).filter(|it| it.phase != Phase::Settled);
        let Some(((heir, until_ms), &known)) = heir.zip(known) else { return Ok(None) };
        let receipt: Statement = codec::decode(&self.accepted(job, known)?.receipt.body)?;
        Ok((receipt.time_ms <= until_ms).then_some(heir))
    }

    fn is_long_rotated(&self, user: Address, former: Address) -> bool {
        let permits = self.state.grant_of(user).and_then(|grant| grant.permits.as_ref());
        let rotation = permits.and_then(|it| it.former_keys.iter().rfind(|it| it.0 == former));
        rotation.is_some_and(|&(_, at_ms)| self.upper_ms() > at_ms + RETENTION_MS)
    }

    /// A replaced key reads nothing, but a refusal would fail a job that the new one may yet release.
    fn may_be_renewed(&self, signer: Address) -> bool {
        let State { grants, clock, .. } = &self.state;
        // It may have been rotated before that, and only the name's last key has the mark.
        let own = grants.values().filter(|it| it.address == signer);
        let since = own.flat_map(|own| {
            grants.values().filter(move |it| it.name == own.name && it.ended >= own.ended)
        });
        let mut replaced = since.filter_map(|it| it.replaced);
        replaced.any(|at| !clock.has_aged(&at, RETENTION_MS))
    }

    /// Such a worker takes no new job from the user's rotated keys.
    fn is_borrower_of(&self, user: Address, worker: Address) -> bool {
        let named = self.state.grant_of(user).and_then(|grant| grant.permits.as_ref());
        named.is_some_and(|it| it.borrowers.contains(&worker))
            || self.roster().is_some_and(|it| it.present(Kind::Worker).any(|it| it.1 == worker))
    }

    pub(super) fn roster(&self) -> Option<&Roster> {
        self.state.fleet.roster(self.config.fleet.as_ref()?.fleet)
    }

    /// A refusal fails the borrower's job, so a copy that is out of date must make none. Such a copy
    /// can commit no time later than one that its successor has told a user.
    fn refuse_permit(&mut self, session: SessionId, ticket: JobId, permit: Permit) -> Result {
        let (clock, signer) = (&self.state.clock, permit.user.address());
        let is_user = self.state.has_had_grant(signer);
        // The next roster may show it to be a user's new key.
        if !is_user && self.roster().is_some_and(|it| it.name_of(Kind::Person, signer).is_none()) {
            return Ok(());
        }
        if is_user && (clock.saved_ms()..clock.time_ms()).contains(&permit.known_ms) {
            self.append_batch()?;
            self.reserve(0)?;
        }
        if self.state.clock.saved_ms() <= permit.known_ms {
            return Ok(());
        }
        let verdict = Verdict::Refused(Reason::NotAllowed, UNREADABLE.into());
        let statement = self.sign_for_borrower(permit.id(), verdict);
        let loan = Loan::new(statement, None, None);
        self.after_commit(Step::Reply(session, WorkerMessage::Loan(ticket, loan.into())));
        Ok(())
    }
}

fn tickets(job: JobId) -> std::ops::RangeInclusive<(JobId, JobId)> {
    (job, JobId([0; 32]))..=(job, JobId([u8::MAX; 32]))
}
