//! Records a request's answer, and queues its job.

use super::{Decision, Inputs, case::Case};
use crate::{
    machine::{
        Result, Worker,
        commits::draft,
        ending::unstarted,
        lookup::Spent,
        pauses,
        scheduler::{Active, Stage},
        space::Upload,
    },
    state::{
        cancel_sets,
        ledger::KeyId,
        record::{Accepted, Head, Record},
    },
};
use sealrun_protocol::{
    Address, Hash, JobId,
    job::{Request, State, Statement, Verdict, VerifiedRequest},
    message::WorkerMessage,
    signed::Signed,
    source,
};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    pub(super) fn carry_out(
        &mut self,
        decision: Decision,
        mut case: Case,
        request: VerifiedRequest,
    ) -> Result {
        let Case { caller, head: Head { job, deadline_ms, .. }, cancel, inputs, .. } = case;
        if let Some(name) = case.far_canceller.take()
            && !matches!(decision, Decision::NotNow(_))
        {
            self.count_far_cancel(&name, deadline_ms)?;
        }
        match (decision, case.names.take()) {
            (Decision::NotNow(why), _) => {
                self.sessions.send(caller.session, WorkerMessage::NotNow(job, why))
            }
            (Decision::Declare(verdict), _) => {
                self.note_for_cancel_sets(caller.user, &request)?;
                self.declare(caller.session, job, verdict)
            }
            (Decision::Settle(verdict), _) => self.settle(verdict, case, &request)?,
            (Decision::Accept { .. }, Some(names)) if !cancel && inputs == Inputs::Unseen => {
                self.expect_upload(job, Upload { caller, request, names });
            }
            (Decision::Accept { task }, _) => self.accept(task, case, request)?,
        }
        Ok(())
    }

    /// A set that names this request may be on its way, and would wait for it with its key.
    fn note_for_cancel_sets(&mut self, user: Address, request: &VerifiedRequest) -> Result {
        let job = request.job();
        let is_due = request.key.is_some()
            && self.state.grant_of(user).is_some()
            && !self.may_have_dropped(job, request.deadline_ms)
            && !self.state.cancel_sets.is_answered(job);
        match is_due && self.journal.has_room() {
            true => self.record(Record::CancelSet(cancel_sets::Record::Answered(job))),
            false => Ok(()),
        }
    }

    fn settle(&mut self, verdict: Verdict, case: Case, request: &VerifiedRequest) -> Result {
        let Case { caller, head, cancel, spent, .. } = case;
        let job = head.job;
        let alias = if let Verdict::Alias(first) = verdict { Some(first) } else { None };
        let is_refused = matches!(verdict, Verdict::Refused(..));
        let statement = self.draft(job, verdict);
        if alias.is_some() {
            self.space.note_alias(self.journal.has_room());
            // A retry finds the alias, and would not release or cancel its job again.
            self.reserve(4096)?;
        }
        if alias.is_some()
            && let Some(Spent::Own(used)) = &spent
        {
            self.note_follower(request, used)?;
        }
        self.record(Record::Settled(head, statement))?;
        // Its user may miss the answer, and then leave the same request.
        if is_refused {
            self.owes_refusal(job)?;
        }
        self.unpark(request);
        self.sessions.watch(caller.session, job);
        self.uploads.park(job, self.state.clock.time_ms());
        if let Some(first) = alias {
            if cancel {
                self.cancel(first, "cancelled by its user")?;
            } else if !self.may_have_passed(head.deadline_ms) {
                let groups = source::groups(request.sources.as_deref().unwrap_or_default());
                let permits = Vec::from_iter(groups.filter_map(|it| it[0].permit));
                self.release_by_repeat(first, head.grant, &permits)?;
            }
            match spent {
                Some(Spent::Own(used)) => self.report_use(caller.session, &used),
                _ if self.answer_dropped_row(caller, first)? => {}
                _ => self.watch(caller.session, first, true),
            }
        }
        Ok(())
    }

    fn accept(&mut self, task: Hash, case: Case, request: VerifiedRequest) -> Result {
        let Case { caller, head, cancel, grant, inherited, scope, .. } = case;
        let (job, keyed) = (head.job, grant.as_ref().zip(request.key.as_ref()));
        let key = keyed.map(|(grant, key)| KeyId::new(&grant.name, key));
        let key = inherited.as_ref().map(|it| it.id).or(key);
        let held = grant.as_ref().and_then(|grant| self.held_keys(grant, &request).pop());
        let held = held.filter(|_| !cancel || key.is_some());
        let row = grant.as_ref().and_then(|grant| self.row_record(job, &request, grant));
        let superseded = grant.as_ref().map(|it| self.superseded(&request, it)).transpose()?;
        let signer = self.executor.signer_of(&request);
        let (signed, request) = request.into_parts();
        self.uploads.take(job);
        let bytes = signed.body.len();
        if cancel || held.is_some() || row.is_some() {
            // A crash between the two records would run a job that was never checked.
            self.reserve(bytes + 4096)?;
        }
        // This comes first, so that no crash leaves both to run.
        if let Some(old) = superseded.flatten() {
            self.cancel(old, "its user has sent this step again, with other sources")?;
            self.reserve(bytes + 4096)?;
        }
        let plain = self.acceptance(head, signed, &request, task);
        let (readers, replaced) =
            (plain.readers.filter(|_| !cancel), inherited.map(|it| it.replaced));
        self.record(Record::Accepted(Accepted { key, scope, readers, replaced, signer, ..plain }))?;
        row.into_iter().try_for_each(|row| self.record(row))?;
        self.sessions.watch(caller.session, job);
        if cancel {
            let mut outcome = unstarted(State::Cancelled, "cancelled before it arrived");
            if self.may_have_run_in_gap(&request) {
                outcome = pauses::may_have_run(outcome, None);
            }
            self.record_outcome(job, outcome)?;
        } else {
            self.enqueue(job, request, task, bytes);
        }
        held.into_iter().try_for_each(|key| self.pass_hold_to(job, key))
    }

    /// The record that accepts a job, as far as that is the same for a request and for a pool's child.
    pub(in crate::machine) fn acceptance(
        &self,
        head: Head,
        signed: Signed,
        request: &Request,
        task: Hash,
    ) -> Accepted {
        let time_ms = self.state.clock.time_ms();
        Accepted {
            head,
            request: signed,
            receipt: draft(&Statement { job: head.job, time_ms, verdict: Verdict::Accepted }),
            task,
            key: None,
            scope: None,
            readers: self.readers_for(request),
            first_in: None,
            replaced: None,
            signer: None,
            child: None,
        }
    }

    pub(in crate::machine) fn enqueue(
        &mut self,
        job: JobId,
        mut request: Request,
        definition: Hash,
        request_bytes: usize,
    ) {
        let user = self.state.grants.get(&request.grant).map(|grant| grant.name.clone());
        request.spell_out();
        self.borrow_from_pool(job, &mut request);
        let sources = request.sources.take();
        let active = Active::new(user.unwrap_or_default(), request, request_bytes, definition);
        self.scheduler.enqueue(job, active);
        if let Some(sources) = sources {
            self.sources.add(job, sources);
            self.sources.set_permits(job, self.state.permits.get(&job).map_or(&[], Vec::as_slice));
            self.scheduler.job_mut(job).source_bytes = Some(0);
            self.set_stage(job, Stage::Awaiting);
        }
    }
}
