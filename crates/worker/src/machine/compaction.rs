//! Keeps the journal bounded.
//!
//! The oldest entries are read once they are past retention. What is still needed is appended
//! again, finished jobs are dropped behind the floor, and then those entries are trimmed. The log
//! is whole at every step, so a crash only repeats some of the work.
//!
//! A keyed job whose result nobody has collected is appended again with the key ledger, whose cap
//! bounds their number. The result's bytes stay where they are.

mod claims;

use super::{Effect, Result, Worker, commits::Step, lookup::Work};
use crate::blobs::Call;
use crate::coordinator::Record::Claims;
use crate::state::{
    Job, Phase, Subject, UNWRITTEN,
    filings::Note,
    ledger::KeyHome,
    record::{Accepted, Claim, Grant, Head, Record, SpentKey, Stored},
};
use sealrun_journal::Attachments;
use sealrun_protocol::{GrantId, JobId, RowName, job::KeyScope, limits::MAX_LIFETIME_MS};
use sealrun_storage::Disk;
use std::{collections::HashSet, mem, time::Duration};

/// Entries read between two looks at the sockets.
const ENTRIES_PER_STEP: u64 = 16;
/// Once this much has been appended again, the originals are trimmed before more is. So the
/// journal's reserve is all the room that compaction needs.
const CARRY_BYTES: u64 = 64 << 10;
/// Once carried jobs point at this much of results, their commit is awaited. A mirror that lacks
/// the results is sent them first, and every later commit waits for that.
const KEPT_BYTES: u64 = 128 << 10;
/// An idle worker writes so many in a day. A trim's own entry is larger, so it waits for them all.
const IDLE_ENTRIES: u64 = 24;
/// More than a trim's own entry. What has been carried is in the log twice until the trim.
const TRIM_BYTES: u64 = 8 << 10;
/// Of one name, that have ended.
const KEPT_GRANTS: u64 = 16;
/// How long a trim waits for the mirrors' blob stores once the journal is short of space.
const READERS_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Compaction {
    run: Option<Run>,
    /// Entries before this one have been compacted.
    done_to: u64,
    /// Where the log begins once the last trim is committed.
    trimmed_to: u64,
    /// Where the next trim lets the log begin, and when its patience ends. Zero once it need not wait.
    due_trim: Option<(u64, Duration)>,
    /// Deletions that are not committed yet.
    deleting: HashSet<JobId>,
    has_begun: bool,
}

#[derive(Default)]
struct Run {
    next: u64,
    /// The first entry that stays.
    upto: u64,
    floor_ms: u64,
    /// Since the last trim.
    carried_bytes: u64,
    /// Since the last pause.
    kept_bytes: u64,
    pause: Option<Pause>,
    has_trimmed: bool,
    has_met_jobs: bool,
    /// No job begins to name a grant that has ended, so one look is enough.
    grants_in_use: Option<HashSet<GrantId>>,
    open_sheets: Option<HashSet<RowName>>,
}

/// It falls within an entry, since one may have accepted hundreds of jobs.
#[derive(Clone, Copy)]
struct Pause {
    /// Of the entry's records.
    reviewed: usize,
    awaited_seq: u64,
}

impl Compaction {
    pub fn note_readers_stored(&mut self, upto: u64) {
        if let Some((_, by)) = self.due_trim.as_mut().filter(|it| it.0 == upto) {
            *by = Duration::ZERO;
        }
    }
}

impl<D: Disk> Worker<D> {
    pub(super) fn compaction_can_go_on(&self) -> bool {
        if let Some((_, by)) = self.compaction.due_trim {
            return by.is_zero() || by <= self.now.tick && self.journal.is_any_short();
        }
        if let Some(pause) = self.compaction.run.as_ref().and_then(|run| run.pause) {
            // A full disk takes the carries only together with their trim.
            return self.journal.committed() >= pause.awaited_seq || self.journal.is_any_short();
        }
        // What trims do not give back must not take the room that a deletion needs.
        let has_room = |run: &Run| !run.has_trimmed || self.journal.has_half_its_reserve();
        self.compaction.run.as_ref().is_some_and(has_room)
            && self.journal.first_seq() >= self.compaction.trimmed_to
            && !self.commits.is_backed_up()
    }

    pub(super) fn compact(&mut self) -> Result {
        if !mem::replace(&mut self.compaction.has_begun, true) {
            self.finish_erasures()?;
        }
        if self.compaction_can_go_on()
            && let Some((upto, _)) = self.compaction.due_trim.take()
        {
            self.trim(upto)?;
        }
        if self.compaction.run.is_none()
            && let Some(expired) = self.state.clock.take_expired(self.config.retention_ms)
        {
            // A cancel that is older has expired.
            let oldest_ms = self.state.clock.time_ms().saturating_sub(MAX_LIFETIME_MS);
            self.state.keys.drop_times_before(oldest_ms);
            let next = self.journal.first_seq().max(self.compaction.done_to);
            self.compaction.run = Some(Run { next, upto: expired + 1, ..Run::default() });
        }
        let go_on = self.compaction_can_go_on();
        let Some(mut run) = self.compaction.run.take_if(|_| go_on) else { return Ok(()) };
        let step = run.next..run.upto.min(run.next + ENTRIES_PER_STEP);
        while step.contains(&run.next) && (run.carried_bytes < CARRY_BYTES || run.pause.is_some()) {
            self.review_entry(&mut run)?;
            if run.pause.is_some() {
                break;
            }
            run.next += 1;
        }
        // No request is judged between a drop and this, and no answer leaves before it commits.
        if run.floor_ms > self.state.floor_ms {
            self.record(Record::Floor(run.floor_ms))?;
        }
        self.compaction.done_to = run.next;
        let is_worthwhile = run.has_met_jobs
            || run.carried_bytes >= TRIM_BYTES
            || run.next >= self.journal.first_seq() + IDLE_ENTRIES;
        let has_carried_enough = run.carried_bytes >= CARRY_BYTES && run.pause.is_none();
        if run.next == run.upto && is_worthwhile || has_carried_enough {
            self.trim_soon(run.next)?;
            (run.carried_bytes, run.has_trimmed) = (0, true);
        }
        self.compaction.run = Some(run).filter(|run| run.next < run.upto);
        Ok(())
    }

    /// Reviews the rest of the run's next entry, or pauses within it.
    fn review_entry(&mut self, run: &mut Run) -> Result {
        let (seq, pause) = (run.next, run.pause.take());
        let records = self.entry(seq)?.to_vec().into_iter().enumerate();
        for (reviewed, record) in records.skip(pause.map_or(0, |it| it.reviewed)) {
            if run.kept_bytes >= KEPT_BYTES {
                let awaited_seq = self.journal.last_seq() + u64::from(self.commits.is_open());
                (run.kept_bytes, run.pause) = (0, Some(Pause { reviewed, awaited_seq }));
                break;
            }
            let (written, kept) = (self.commits.written_bytes(), self.commits.kept_bytes());
            run.has_met_jobs |= record.statement().is_some() || record.ended().is_some();
            self.review(record, seq, run)?;
            run.carried_bytes += self.commits.written_bytes() - written;
            run.kept_bytes += self.commits.kept_bytes() - kept;
        }
        Ok(())
    }

    /// A mirror serves no blob whose list of readers is older than its log, and the worker may be
    /// switched off at any time. So the carried jobs' new lists go first.
    fn trim_soon(&mut self, upto: u64) -> Result {
        if self.state.blobs.is_empty() {
            return self.trim(upto);
        }
        self.reserve(0)?;
        self.after_commit(Step::Effect(Effect::Blobs(Call::ConfirmReaders(upto))));
        self.compaction.due_trim = Some((upto, self.now.tick + READERS_PATIENCE));
        Ok(())
    }

    fn trim(&mut self, upto: u64) -> Result {
        if self.carries_pages(upto) {
            self.compaction.due_trim = Some((upto, Duration::ZERO));
            return Ok(());
        }
        self.reserve(0)?;
        self.append_batch()?;
        self.journal.trim(upto)?;
        self.state.accepted_in = self.state.accepted_in.split_off(&(upto, None));
        self.compaction.trimmed_to = upto;
        Ok(())
    }

    fn review(&mut self, record: Record, seq: u64, run: &mut Run) -> Result {
        if let Some(subject) = Subject::of(&record) {
            return self.review_subject(subject, seq, run);
        }
        let head = match &record {
            Record::Accepted(accepted) => accepted.head,
            Record::Settled(head, _) => *head,
            Record::Ended(job, _, blobs) if blobs.is_empty() => {
                return self.move_old_outcome(*job, record, seq);
            }
            Record::Row(row) => return self.review_row(row.job, seq),
            Record::SpentKey(spent)
                if self.state.keys.home(&spent.key) == Some(KeyHome::Spent(seq)) =>
            {
                return self.record(record);
            }
            Record::Coordinator(fleet, Claims(claims))
                if let Some(standing) = self.state.books[fleet].still_standing(claims.clone()) =>
            {
                return self.record(Record::Coordinator(*fleet, Claims(standing)));
            }
            _ => return Ok(()),
        };
        // A crash can cut a carry in two, and leave the job's last record behind its first.
        let needed = |job: &&Job| job.first_seq == seq || job.last_seq < job.first_seq;
        let Some(&known) = self.state.jobs.get(&head.job).filter(needed) else { return Ok(()) };
        let mut record = record;
        if let Record::Accepted(accepted) = &mut record {
            self.drop_forgotten_key(accepted);
            accepted.first_in.get_or_insert(seq);
        }
        let is_due = known.phase.is_final()
            && known.first_seq.max(known.last_seq) < run.upto
            && (head.deadline_ms <= self.state.clock.time_ms()
                || self.is_too_far_ahead(head.deadline_ms));
        if !is_due {
            self.carry_job((record, seq), head.job, known.claim)
        } else if known.is_uncollected() && self.outcome(head.job, known)?.output.is_some() {
            let claim = if known.claim == Claim::Open { Claim::Overdue } else { known.claim };
            self.carry_job((record, seq), head.job, claim)
        } else {
            self.cover(head.job, head.deadline_ms, run)?;
            self.drop_job(record, head, known)
        }
    }

    /// Keeps a dropped job from being called refused. Every request under the floor is `unknown`,
    /// even one that never arrived, so the floor stays most of the retention period behind.
    fn cover(&mut self, job: JobId, deadline_ms: u64, run: &mut Run) -> Result {
        if deadline_ms + self.config.retention_ms / 7 * 6 > self.state.clock.time_ms() {
            return self.record(Record::Dropped(job, deadline_ms));
        }
        run.floor_ms = run.floor_ms.max(deadline_ms);
        if self.state.dropped.remove(&job).is_some() {
            self.state.homes.remove(&Subject::Dropped(job));
        }
        Ok(())
    }

    /// The owner may have had the key forgotten since the job was accepted.
    fn drop_forgotten_key(&self, accepted: &mut Accepted) {
        let home = Some(KeyHome::Job(accepted.head.job));
        if accepted.key.take_if(|key| self.state.keys.home(key) != home).is_some() {
            accepted.scope = Some(KeyScope::User);
        }
    }

    fn review_subject(&mut self, subject: Subject, seq: u64, run: &mut Run) -> Result {
        if self.state.homes.get(&subject) != Some(&seq) {
            return Ok(());
        }
        match self.state.current(subject) {
            Some(Record::Invite(invite)) if invite.expires_ms <= self.state.clock.time_ms() => {
                self.state.invites.remove(&invite.secret_hash);
                self.state.homes.remove(&subject);
                Ok(())
            }
            Some(Record::Grant(grant)) if self.is_obsolete(&grant, run) => {
                self.state.forget_grant(&grant);
                Ok(())
            }
            Some(Record::Mailbox(Note::Key(user, _))) if !self.state.has_had_grant(user) => {
                self.state.filings.keys.remove(&user);
                self.state.homes.remove(&subject);
                Ok(())
            }
            Some(Record::Extends(job, first, _))
                if !self.state.jobs.contains_key(&job) && !self.left.may_bring(job) =>
            {
                self.state.extensions.remove(&(job, first));
                self.state.homes.remove(&subject);
                Ok(())
            }
            Some(Record::Pin(sheet, _)) if !self.has_open_rows(sheet, run) => {
                self.state.pools.pins.remove(&sheet);
                self.state.homes.remove(&subject);
                Ok(())
            }
            Some(Record::Dropped(job, deadline_ms)) => self.cover(job, deadline_ms, run),
            current => current.map_or(Ok(()), |record| self.record(record)),
        }
    }

    fn has_open_rows(&self, sheet: RowName, run: &mut Run) -> bool {
        let all = || self.scheduler.jobs().filter_map(|(_, it)| it.sheet).collect();
        run.open_sheets.get_or_insert_with(all).contains(&sheet)
    }

    /// A request that names a forgotten grant is never accepted. A name keeps its first grant and
    /// its last few, by whose addresses a fleet's administrator may revoke it.
    fn is_obsolete(&self, grant: &Grant, run: &mut Run) -> bool {
        let kept_from = self.state.next_ended(&grant.name).saturating_sub(KEPT_GRANTS);
        grant.ended.is_some_and(|ended| (1..kept_from).contains(&ended))
            && !run
                .grants_in_use
                .get_or_insert_with(|| self.state.grants_in_use())
                .contains(&grant.id)
    }

    fn drop_job(&mut self, first: Record, Head { job, .. }: Head, known: Job) -> Result {
        if let Record::Accepted(accepted) = first
            && let Some(key) = accepted.key
        {
            let summary = self.ending(job, known)?.summary;
            let work = Work::of(&accepted, &self.config.tasks)?;
            let ([content, canonical], task) = (work.digests(), work.action().cloned());
            let (scope, canonical) = (accepted.scope, canonical.filter(|_| canonical != content));
            let (refolded, has_form) = (accepted.refolded(), Some(true));
            let accepted_ms = self.time_if_once_keyed(&accepted, work.task())?;
            let spent = SpentKey {
                key,
                job,
                content,
                summary,
                scope,
                task,
                canonical,
                refolded,
                has_form,
                accepted_ms,
                unpadded: accepted.unpadded(),
                root: accepted.root(),
                is_of_old_client: work.is_of_old_client().then_some(true),
                replaces: self.replacement_mark(job, &work),
                replaced: accepted.replaced,
                moves: self.state.moves.get(&job).copied(),
            };
            if key.is_of_child() && summary.started == Some(false) {
                self.state.keys.remove(&key);
            } else {
                self.record(Record::SpentKey(spent))?;
            }
        }
        self.keep_row_ending(job, known)?;
        self.state.jobs.remove(&job);
        self.state.followed.remove(&job);
        self.state.homes.remove(&Subject::Followed(job));
        self.state.moves.remove(&job);
        self.state.homes.remove(&Subject::Moves(job));
        self.state.sharing.remove(&job);
        self.state.pools.children.remove(&job);
        self.state.filings.jobs.remove(&job);
        self.mailbox.note_dropped(&job);
        self.sessions.unwatch(&job);
        for blob in self.state.blobs.remove(&job).unwrap_or_default() {
            self.after_commit(Step::Effect(Effect::Forget(blob)));
        }
        Ok(())
    }

    fn carry_job(&mut self, (first, seq): (Record, u64), job: JobId, claim: Claim) -> Result {
        // A record in the open batch may not be signed yet, and must not be signed twice.
        if self.state.jobs[&job].last_seq == UNWRITTEN {
            self.append_batch()?;
        }
        let known = self.state.jobs[&job];
        let last = match known.phase {
            Phase::Accepted | Phase::Settled => None,
            Phase::Ended => Some(self.outcome_to_carry(job, known, seq)?),
            Phase::Started { .. } | Phase::Exited => {
                Some(self.find(known.last_seq, |record| match record {
                    Record::Started { job: id, .. } | Record::Exited(id, _) if *id == job => {
                        Some(record.clone())
                    }
                    _ => None,
                })?)
            }
        };
        self.record_again(first, (job, known, claim), last)
    }

    fn record_again(
        &mut self,
        first: Record,
        (job, known, claim): (JobId, Job, Claim),
        last: Option<Record>,
    ) -> Result {
        // It goes before the last record, so that a carry which lacks it is made again.
        let is_implied = claim == Claim::initial(known.key_scope, self.state.pools.is_child(&job));
        let claim = (!is_implied).then_some(Record::Claim(job, claim));
        [first].into_iter().chain(claim).chain(last).try_for_each(|record| self.record(record))
    }

    /// The last record of an ended job whose first is carried from entry `seq`.
    fn outcome_to_carry(&mut self, job: JobId, known: Job, seq: u64) -> Result<Record> {
        let is_given_up = known.claim == Claim::GivenUp;
        let (record, stored) = match self.stored_record(job, known.last_seq)? {
            Record::Stored(stored) => (Record::Stored(stored), Some(stored)),
            Record::Ended(_, signed, blobs) => {
                let is_later = blobs.is_empty() && known.last_seq > seq;
                let stored = Stored::of(&signed)?.filter(|_| is_given_up || is_later);
                let unmoved = Some(known.last_seq);
                (Record::Ended(job, signed, blobs), stored.map(|it| Stored { unmoved, ..it }))
            }
            other => (other, None),
        };
        let Some(mut stored) = stored else { return Ok(record) };
        if is_given_up {
            (stored.index, stored.unmoved) = (None, None);
        }
        if let Some(index) = stored.index {
            let len = self.journal.result(stored.entry, index)?.map(|result| result.len());
            stored.index = len.map(|_| index);
            stored.kept_bytes = len.map_or(0, |len| len + Attachments::RESULT_OVERHEAD_BYTES);
        }
        Ok(Record::Stored(stored))
    }

    /// Earlier releases kept a small result inside its entry, so it is copied, once. That waits
    /// until the entry is about to be trimmed, so that the copies take no more room.
    fn move_old_outcome(&mut self, job: JobId, ended: Record, seq: u64) -> Result {
        let is_later = |it: &&Job| it.phase == Phase::Ended && it.last_seq > seq;
        let Some(&known) = self.state.jobs.get(&job).filter(is_later) else { return Ok(()) };
        let last = self.last_record(job, known.last_seq)?;
        let is_here = matches!(last, Record::Stored(it) if it.unmoved == Some(seq));
        if !is_here || known.claim == Claim::GivenUp {
            return Ok(());
        }
        // One entry carries a job only once.
        if known.last_seq == UNWRITTEN {
            self.append_batch()?;
        }
        let known = self.state.jobs[&job];
        let mut first = self.accepted(job, known)?;
        self.drop_forgotten_key(&mut first);
        let first = Record::Accepted(first);
        self.record_again(first, (job, known, known.claim), Some(ended))
    }
}
