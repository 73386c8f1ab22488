//! Keeps the journal bounded.
//!
//! The oldest entries are read once they are past retention. What is still needed is appended
//! again, finished jobs are dropped behind the floor, and then those entries are trimmed. The log
//! is whole at every step, so a crash only repeats some of the work.
//!
//! A keyed result that nobody has collected is appended again with the key ledger, whose cap
//! bounds their number.

mod claims;

use super::{Effect, Result, Worker, commits::Step, lookup::Work};
use crate::state::{
    Job, Phase, Subject, UNWRITTEN,
    ledger::KeyHome,
    record::{Claim, Head, Record, SpentKey},
};
use sealrun_protocol::job::KeyScope;
use sealrun_storage::Disk;

/// Entries read between two looks at the sockets.
const ENTRIES_PER_STEP: u64 = 16;

#[derive(Default)]
pub struct Compaction {
    run: Option<Run>,
    /// Entries before this one have been compacted, even if their trim is not committed yet.
    done_to: u64,
}

struct Run {
    next: u64,
    /// The first entry that stays.
    upto: u64,
    floor_ms: u64,
}

impl<D: Disk> Worker<D> {
    pub(super) fn compaction_can_go_on(&self) -> bool {
        self.compaction.run.is_some() && !self.commits.is_backed_up()
    }

    pub(super) fn compact(&mut self) -> Result {
        if self.compaction.run.is_none()
            && let Some(expired) = self.state.clock.take_expired(self.config.retention_ms)
        {
            let next = self.journal.first_seq().max(self.compaction.done_to);
            self.compaction.run = Some(Run { next, upto: expired + 1, floor_ms: 0 });
        }
        let go_on = self.compaction_can_go_on();
        let Some(mut run) = self.compaction.run.take_if(|_| go_on) else { return Ok(()) };
        let step = run.next..run.upto.min(run.next + ENTRIES_PER_STEP);
        for seq in step.clone() {
            for record in self.entry(seq)?.to_vec() {
                self.review(record, seq, &mut run)?;
            }
        }
        // No request is judged between a drop and this, and no answer leaves before it commits.
        if run.floor_ms > self.state.floor_ms {
            self.record(Record::Floor(run.floor_ms))?;
        }
        run.next = step.end;
        if run.next < run.upto {
            self.compaction.run = Some(run);
        } else if !step.is_empty() {
            self.reserve(0)?;
            self.append_batch()?;
            self.journal.trim(run.upto)?;
            self.state.accepted_in = self.state.accepted_in.split_off(&(run.upto, None));
            self.compaction.done_to = run.upto;
        }
        Ok(())
    }

    fn review(&mut self, record: Record, seq: u64, run: &mut Run) -> Result {
        if let Some(subject) = Subject::of(&record) {
            return self.review_subject(subject, seq);
        }
        let head = match &record {
            Record::Accepted(accepted) => accepted.head,
            Record::Settled(head, _) => *head,
            Record::SpentKey(spent)
                if self.state.keys.home(&spent.key) == Some(KeyHome::Spent(seq)) =>
            {
                return self.record(record);
            }
            _ => return Ok(()),
        };
        // A crash can cut a carry in two, and leave the job's last record behind its first.
        let needed = |job: &&Job| job.first_seq == seq || job.last_seq < job.first_seq;
        let Some(&known) = self.state.jobs.get(&head.job).filter(needed) else { return Ok(()) };
        let mut record = record;
        if let Record::Accepted(accepted) = &mut record {
            // The owner may have had the key forgotten since.
            let is_forgotten =
                |key: &mut _| self.state.keys.home(key) != Some(KeyHome::Job(head.job));
            if accepted.key.take_if(is_forgotten).is_some() {
                accepted.scope = Some(KeyScope::User);
            }
        }
        let is_due = known.phase.is_final()
            && known.first_seq.max(known.last_seq) < run.upto
            && head.deadline_ms <= self.state.clock.time_ms();
        if !is_due {
            self.carry_job(record, head, known.claim)
        } else if known.is_uncollected() && self.outcome(head.job, known)?.output.is_some() {
            self.carry_job(record, head, Claim::Overdue)
        } else {
            run.floor_ms = run.floor_ms.max(head.deadline_ms);
            self.drop_job(record, head, known)
        }
    }

    fn review_subject(&mut self, subject: Subject, seq: u64) -> Result {
        if self.state.homes.get(&subject) != Some(&seq) {
            return Ok(());
        }
        match self.state.current(subject) {
            Some(Record::Invite(invite)) if invite.expires_ms <= self.state.clock.time_ms() => {
                self.state.invites.remove(&invite.secret_hash);
                self.state.homes.remove(&subject);
                Ok(())
            }
            current => current.map_or(Ok(()), |record| self.record(record)),
        }
    }

    fn drop_job(&mut self, first: Record, Head { job, .. }: Head, known: Job) -> Result {
        if let Record::Accepted(accepted) = first
            && let Some(key) = accepted.key
        {
            let summary =
                self.outcome(job, known)?.summary(self.last_statement(job, known)?.digest());
            let work = Work::of(&accepted, &self.config.tasks)?;
            let ([content, canonical], task) = (work.digests(), work.action().cloned());
            let (scope, canonical) = (accepted.scope, canonical.filter(|_| canonical != content));
            let refolded = accepted.refolded();
            let spent = SpentKey { key, job, content, summary, scope, task, canonical, refolded };
            self.record(Record::SpentKey(spent))?;
        }
        self.state.jobs.remove(&job);
        self.state.sharing.remove(&job);
        self.state.filings.jobs.remove(&job);
        self.mailbox.note_dropped(&job);
        self.sessions.unwatch(&job);
        if let Some(blob) = self.state.blobs.remove(&job) {
            self.after_commit(Step::Effect(Effect::Forget(blob)));
        }
        Ok(())
    }

    fn carry_job(&mut self, first: Record, Head { job, .. }: Head, claim: Claim) -> Result {
        // A record in the open batch may not be signed yet, and must not be signed twice.
        if self.state.jobs[&job].last_seq == UNWRITTEN {
            self.append_batch()?;
        }
        let known = self.state.jobs[&job];
        let last = match known.phase {
            Phase::Accepted | Phase::Settled => None,
            Phase::Started { .. } | Phase::Exited | Phase::Ended => {
                Some(self.find(known.last_seq, |record| match record {
                    Record::Started { job: id, .. }
                    | Record::Exited(id, _)
                    | Record::Ended(id, ..)
                        if *id == job =>
                    {
                        Some(record.clone())
                    }
                    _ => None,
                })?)
            }
        };
        // It goes before the last record, so that a carry which lacks it is made again.
        let is_implied = claim == Claim::initial(known.key_scope);
        let claim = (!is_implied).then_some(Record::Claim(job, claim));
        [first].into_iter().chain(claim).chain(last).try_for_each(|record| self.record(record))
    }
}
