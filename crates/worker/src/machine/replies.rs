//! What a session is sent about a job.

use super::{
    Result, Worker,
    commits::Step,
    sessions::{Item, Reply, Stored},
};
use crate::state::{Phase, UNWRITTEN, record::Claim};
use sealrun_protocol::{
    JobId, SessionId,
    job::{Reason, Verdict},
    message::{Wait, WorkerMessage},
    route::Datagram,
};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    /// Sends what is committed about a job, and subscribes the session to the rest.
    pub(super) fn answer(&mut self, session: SessionId, job: JobId, wants_receipt: bool) {
        let Some(&known) = self.state.jobs.get(&job) else {
            return self.sessions.send(session, WorkerMessage::Missing(job));
        };
        let committed = self.journal.committed();
        if wants_receipt && known.phase != Phase::Settled && known.first_seq <= committed {
            self.sessions.send_stored(session, job, Stored::Receipt);
        }
        if known.phase.is_final() && known.last_seq <= committed && !self.is_withheld(&job) {
            self.sessions.send_stored(session, job, Stored::LastStatement);
            if known.claim == Claim::GivenUp {
                self.after_policy(Step::Reply(session, WorkerMessage::Deleted(job)));
            }
        } else {
            self.sessions.watch(session, job);
        }
    }

    /// Somebody who is revoked may learn that their job never started, since only that lets them
    /// take its reagent elsewhere. It has no result.
    pub(super) fn answer_former_user(&mut self, session: SessionId, job: JobId) -> Result {
        let known = self.state.jobs[&job];
        let is_over = known.phase == Phase::Ended
            && self.state.user_of(&job).is_none()
            && !self.awaits_its_key(&job);
        let is_refused = known.phase == Phase::Settled
            && matches!(
                self.last_verdict(job, known)?.verdict,
                Verdict::Refused(Reason::NotAllowed, _)
            );
        if !is_refused && (!is_over || self.outcome(job, known)?.started != Some(false)) {
            self.sessions.send(session, WorkerMessage::NotNow(job, Wait::NoGrant));
            return Ok(());
        }
        // Its statements get their signatures with their entry.
        if known.last_seq == UNWRITTEN {
            self.append_batch()?;
        }
        let known = self.state.jobs[&job];
        let receipt = is_over.then(|| self.accepted(job, known)).transpose()?.map(|it| it.receipt);
        for statement in receipt.into_iter().chain([self.last_statement(job, known)?]) {
            self.after_commit(Step::Reply(session, WorkerMessage::Statement(statement)));
        }
        Ok(())
    }

    /// As [`Self::answer`], with the job's progress.
    pub(super) fn watch(&mut self, session: SessionId, job: JobId, wants_receipt: bool) {
        self.answer(session, job, wants_receipt);
        if self.scheduler.get(&job).is_some() {
            self.announce_to(session, job, u32::MAX);
        }
        for message in self.progress_report(job) {
            self.sessions.send(session, message);
        }
    }

    pub(super) fn announce(&mut self, job: JobId) {
        for message in self.progress_report(job) {
            self.sessions.send_to_watchers(job, &message);
        }
    }

    /// An unfinished job's progress, and why it waits. A client forgets the reason at each progress.
    pub(super) fn progress_report(&self, job: JobId) -> Vec<WorkerMessage> {
        let Some(progress) = self.scheduler.progress(&job) else { return Vec::new() };
        let active = &self.scheduler[&job];
        let may_last = !active.has_begun && self.scheduler.may_be_unstartable(active.task());
        let reason = self
            .explain_hold(job)
            .or_else(|| self.gate().obstacle(job)?.explain())
            .or_else(|| active.put_off_for.as_ref().filter(|_| may_last)?.explain());
        let mut report = vec![WorkerMessage::Progress(job, progress, self.preview(job))];
        report.extend(reason.map(|why| WorkerMessage::Waiting(job, why)));
        report
    }

    /// One datagram for the session whose turn it is.
    pub(super) fn next_reply(&mut self) -> Result<Option<Datagram>> {
        while let Some(mut reply) = self.sessions.begin_reply() {
            self.fill(&mut reply)?;
            if let Some(datagram) = self.sessions.seal(reply, &mut self.rng) {
                return Ok(Some(datagram));
            }
        }
        Ok(None)
    }

    fn fill(&mut self, reply: &mut Reply) -> Result {
        while let Some(item) = self.sessions.next_item(reply) {
            match item {
                Item::Ready(message, job) => self.sessions.add(reply, message, job),
                // Compaction may have dropped or moved the job while the item waited.
                Item::Stored(job, what) => {
                    let Some(&known) = self.state.jobs.get(&job) else { continue };
                    let message = match what {
                        Stored::Request => {
                            WorkerMessage::Request(self.accepted(job, known)?.request)
                        }
                        Stored::Receipt => {
                            WorkerMessage::Statement(self.accepted(job, known)?.receipt)
                        }
                        Stored::LastStatement => {
                            WorkerMessage::Statement(self.last_statement(job, known)?)
                        }
                    };
                    self.sessions.add(reply, message, (what != Stored::Request).then_some(job));
                }
            }
        }
        Ok(())
    }
}
