//! The sources of a pool's job. Its permits name the pool, so the member asks that, and the pool passes
//! each loan on. The bytes go straight from the source's mirrors to the member.
//!
//! Large inputs travel as one more source, which is the job itself.

use super::{
    Sources,
    asker::{self, Slot},
    state::Reach,
};
use crate::blobs::ALL_FILES;
use crate::machine::{Result, Worker, lending::UNREADABLE, scheduler::Stage, sessions::Caller};
use sealrun_protocol::{
    Hash, JobId, SessionId, codec,
    job::{Outcome, Reason, Request, State, Statement, Verdict},
    message::WorkerMessage,
    pool::{Child, Parent},
    source::{Access, Loan, Permit, Source, Terms},
};
use sealrun_storage::Disk;

/// A member's question.
#[derive(Clone, Copy)]
pub struct Question {
    session: SessionId,
    ticket: JobId,
    alias: JobId,
}

impl<D: Disk> Worker<D> {
    /// On a member: makes the request's sources and large inputs ones to ask its pool for.
    pub(in crate::machine) fn borrow_from_pool(&self, child: JobId, request: &mut Request) {
        let Some(&Parent { pool, .. }) = self.state.pools.children.get(&child) else { return };
        if let Some(inputs) = request.inputs.take_if(|it| !it.is_inline()) {
            // Jobs with the same inputs then share this disk's copy.
            let job = JobId(Hash::of(&codec::encode(&inputs)).0);
            let all = Source::new(pool, job, [(ALL_FILES.into(), String::new())].into());
            // They go first, since only they need an empty folder.
            request.sources.get_or_insert_default().insert(0, all);
        }
        let terms = Terms { lender: pool, job: child, borrower: self.identity.address() };
        let permit = request.sources.as_ref().map(|_| Permit::new(&self.identity, terms, 0));
        request.sources.iter_mut().flatten().for_each(|source| source.permit = permit);
    }

    /// On a member: whom to ask about a child's source, under which name, and with which permit.
    pub(super) fn relayed(&self, (child, index): Slot) -> Option<asker::Question> {
        let pool = self.state.pools.children.get(&child)?.pool;
        let has_inputs = self.sources.wanted(&child).next()?.is_inputs();
        let job = Child::source_alias(child, (index + usize::from(!has_inputs)) as u32);
        let terms = Terms { lender: pool, job, borrower: self.identity.address() };
        Some(asker::Question {
            worker: pool,
            job,
            permit: (Permit::new(&self.identity, terms, 0), Vec::new()),
        })
    }

    /// In a pool, which fetches nothing: queues the job once its sources have succeeded.
    pub(super) fn gather_outcomes(&mut self, job: JobId) {
        let Sources { jobs, asker, .. } = &mut self.sources;
        let borrower = jobs.get_mut(&job).expect("it has sources");
        for (index, wanted) in borrower.wanted.iter_mut().enumerate() {
            let Some(held) = wanted.held() else { continue };
            let holder = held.lender.as_ref().map(|it| (held.payload.size(), it.worker));
            (borrower.largest, wanted.stage) = (borrower.largest.max(holder), Reach::Succeeded);
            asker.stop((job, index));
        }
        if borrower.wanted.iter().all(|it| it.has_succeeded()) {
            borrower.is_relayed = true;
            let holder = borrower.largest.map(|it| it.1);
            self.executor.prefer(job, holder);
            self.set_stage(job, Stage::Queued);
        }
    }

    /// In a pool: answers a member's question, or asks the source's worker first.
    pub(in crate::machine) fn relay(
        &mut self,
        member: Caller,
        ticket: JobId,
        alias: JobId,
    ) -> Result {
        let job = self.state.jobs.range(Child::family(alias)).next().map(|it| *it.0);
        let child = job.and_then(|job| self.executor.child_of(&job));
        let Some(Child { job, .. }) = child.filter(|it| it.member == member.user) else {
            return Ok(());
        };
        let Some(user) = self.state.user_of(&job) else { return Ok(()) };
        let question = Question { session: member.session, ticket, alias };
        let Some(index) = (Child::source_number(alias) as usize).checked_sub(1) else {
            if self.uploads.cache.has_lost(job) {
                let why = "neither the pool's host nor its mirrors have the inputs".into();
                self.pass_on(question, Verdict::Refused(Reason::Other, why), Hash::default(), None);
                return Ok(());
            }
            let output = self.scheduler[&job].inputs.as_deref().cloned();
            output.iter().for_each(|inputs| self.name_readers(job, inputs.blob_ids()));
            let outcome = Outcome { output, ..Outcome::new(State::Succeeded, None) };
            let access = self.access_to(&outcome, user);
            self.pass_on(question, Verdict::Ended(outcome), Hash::default(), access);
            return Ok(());
        };
        let Some((permit, source)) =
            self.sources.wanted(&job).nth(index).map(|it| (it.source.permit, it.job))
        else {
            return Ok(());
        };
        if permit.is_some() {
            self.sources.questions.insert((job, index), question);
            return self.ask((job, index)).map(drop);
        }
        let source = self.original(self.state.whole_id(source))?;
        if !self.state.may_read(user, &source) {
            let verdict = Verdict::Refused(Reason::NotAllowed, UNREADABLE.into());
            self.pass_on(question, verdict, Hash::default(), None);
        } else if let Some(Loan { statement, access, .. }) = self.loan_of(source, user)? {
            let Statement { verdict, .. } = codec::decode(&statement.body)?;
            self.pass_on(question, verdict, statement.digest(), access);
        }
        Ok(())
    }

    /// The statement is about the alias, which is no job's ID.
    pub(super) fn pass_on(
        &mut self,
        to: Question,
        verdict: Verdict,
        digest: Hash,
        access: Option<Access>,
    ) {
        let statement = self.sign_for_borrower(to.alias, verdict);
        let loan = Loan::new(statement, access, Some(digest));
        self.sessions.send_about(
            to.session,
            to.ticket,
            WorkerMessage::Loan(to.ticket, loan.into()),
        );
    }
}
