//! Leaves committed outcomes on the mirrors, for users to collect while the worker is off.
//!
//! A keyed or large result is always deposited, since any of its user's machines may ask for it. Another is
//! deposited unless a client says in time that it has the outcome. A deposit is a slip in a later
//! journal entry, so it is copied, counted and trimmed with the log, and it points to an outcome that
//! is an attachment rather than repeat it.

mod spread;
mod untold;

use super::{
    Mode, Result, Worker,
    commits::{Step, entry},
    sessions::Caller,
};
use crate::state::{
    Phase, State, UNWRITTEN,
    filings::{Filing, Note},
    record::{Accepted, Claim, Record, Stored},
};
use sealrun_protocol::{
    Address, JobId, Secret, codec,
    job::{Request, Statement, Verdict},
    mailbox::{ByteTag, Deposit, Letter, MailboxKey, Name, Slip},
    source::{self, Enclosure, LoanKey},
    timers::{DEPOSIT_GRACE, RUSH_DELAY},
};
use sealrun_storage::Disk;
use spread::Spread;
use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    mem,
    time::Duration,
};
use untold::Untold;

/// How long an outcome waits for its deposit, if that is stuck.
const DEPOSIT_PATIENCE: Duration = Duration::from_secs(1);
/// How long a stop waits for the last member to have every deposit.
const SPREAD_PATIENCE: Duration = Duration::from_secs(2);
/// The waits for deposits grow by this many commits. Slow ones show that clients' words are slow too, and that
/// the relay has no time to spare.
const EXTRA_COMMITS: u32 = 4;
const LONGEST_EXTRA: Duration = Duration::from_secs(10);
/// Deposits wait while this much is uncommitted, so that a backlog of them never holds up new work.
const MAX_UNCOMMITTED_BYTES: usize = 256 << 10;
/// Likewise while those of carried jobs point at this much of results. A mirror that lacks the
/// results is sent them first, and every later commit waits for that.
const MAX_SERVED_BYTES: u64 = 128 << 10;
/// Each takes the reading of an entry or two, while the sockets wait.
const DEPOSITS_PER_STEP: usize = 64;
/// A larger request gets a deposit of its own, since it may not fit in one entry with its outcome.
const MAX_ENCLOSED_REQUEST_BYTES: usize = 16 << 10;
/// Room for a [`Note::Filed`], and for the frame around an entry's slips.
const NOTE_BYTES: usize = 512;

#[derive(Default)]
pub struct Mailbox {
    pub untold: Untold,
    spread: Spread,
    /// Keyed and large results, in the order of their commits.
    prompt: VecDeque<Waiting>,
    /// A pool's results that lie with a member, until their first deposit. A restart makes any that is owed.
    on_members: HashSet<JobId>,
    /// The other outcomes, likewise. One that is not in `awaited` has reached its user.
    waiting: VecDeque<Waiting>,
    awaited: HashSet<JobId>,
    /// Deposits to make at once: those that an earlier run owed, and those that have changed. They
    /// may be all of a user's, so they wait while the mirrors are nearly full.
    overdue: VecDeque<JobId>,
    /// Deposits that wait until they have a reader, and that reader has given a key.
    keyless: BTreeSet<JobId>,
    /// Deposits of outcomes that wait until their keys' claims are free.
    withheld: VecDeque<JobId>,
    /// While any of an earlier run's are left, [`Note::Through`] must not pass them.
    is_catching_up: bool,
    /// Jobs whose deposits may have become wrong.
    doubted: Vec<JobId>,
    /// Likewise, those filed for these readers.
    doubted_readers: BTreeSet<Address>,
    doubts_all: bool,
    /// The last entry whose outcomes have been noted.
    noted: u64,
    rest_until: Duration,
    /// Clients have been told that they need not say before then that an outcome came.
    quiet_until: Duration,
}

struct Waiting {
    job: JobId,
    seq: u64,
    /// From when its wait is counted.
    due: Duration,
}

impl Mailbox {
    pub fn note_rush(&mut self, now: Duration) {
        self.quiet_until = now + RUSH_DELAY;
    }

    pub fn note_owed(&mut self, job: JobId) {
        self.overdue.push_back(job);
    }

    pub fn note_dropped(&mut self, job: &JobId) {
        self.keyless.remove(job);
        self.on_members.remove(job);
    }

    pub fn note_on_member(&mut self, job: JobId) {
        self.on_members.insert(job);
    }

    /// `patience` is how long an outcome may wait for its deposit.
    pub fn note_committed(
        &mut self,
        (seq, records): (u64, &[Record]),
        state: &State,
        now: Duration,
        patience: Duration,
    ) {
        self.noted = seq;
        for record in records {
            let Some(job) = record.ended() else { continue };
            // An outcome of an earlier release comes up again once it has been moved.
            if matches!(record, Record::Stored(stored) if stored.unmoved.is_some()) {
                continue;
            }
            if self.is_prompt(&job, state) {
                self.prompt.push_back(Waiting { job, seq, due: now });
                if !state.filings.jobs.contains_key(&job) && !state.pools.is_child(&job) {
                    self.untold.hold(job, now + patience);
                }
            } else if self.awaited.insert(job) {
                self.waiting.push_back(Waiting { job, seq, due: now.max(self.quiet_until) });
            }
        }
    }

    /// The next job to deposit, and whether a commit has brought it up. A small one without a key must have
    /// waited since `before`.
    fn pop(&mut self, before: Option<Duration>, has_spare_room: bool) -> Option<(JobId, bool)> {
        if let Some(Waiting { job, .. }) = self.prompt.pop_front() {
            return Some((job, true));
        } else if let Some(job) = self.overdue.pop_front_if(|_| has_spare_room) {
            return Some((job, false));
        }
        let job = self.waiting.pop_front_if(|waiting| Some(waiting.due) <= before)?.job;
        self.forget(&job);
        Some((job, true))
    }

    /// Whether another of its user's machines may want the result, whoever has heard of it.
    fn is_prompt(&self, job: &JobId, state: &State) -> bool {
        state.jobs.get(job).is_some_and(|it| it.key_scope.is_some())
            || state.blobs.contains_key(job)
            || self.on_members.contains(job)
    }

    fn oldest(&self) -> impl Iterator<Item = &Waiting> {
        self.prompt.front().into_iter().chain(self.waiting.front())
    }

    fn forget(&mut self, job: &JobId) {
        self.awaited.remove(job);
        while self.waiting.pop_front_if(|first| !self.awaited.contains(&first.job)).is_some() {}
    }
}

impl<D: Disk> Worker<D> {
    /// Finds what an earlier run left undone. A journal from before deposits owes only the results
    /// that nobody has collected.
    pub(super) fn recover_mailbox(&mut self) {
        let (jobs, filings) = (&self.state.jobs, &mut self.state.filings);
        filings.jobs.retain(|job, _| jobs.contains_key(job));
        let through = filings.through.unwrap_or(u64::MAX);
        let owed = jobs.iter().filter(|(job, known)| match filings.jobs.get(job) {
            Some(filing) => filing.is_none() && known.claim != Claim::GivenUp,
            None => {
                known.is_uncollected() || known.phase == Phase::Ended && known.last_seq > through
            }
        });
        let mut owed = Vec::from_iter(owed.map(|(&job, known)| (known.last_seq, job)));
        owed.sort_unstable();
        let mailbox = &mut self.mailbox;
        mailbox.overdue.extend(owed.into_iter().map(|(_, job)| job));
        (mailbox.noted, mailbox.doubts_all) = (self.journal.last_seq(), true);
        mailbox.is_catching_up = filings.through.is_some() && !mailbox.overdue.is_empty();
        if !filings.jobs.is_empty() {
            mailbox.spread.cover(self.journal.committed(), false, self.now.tick);
        }
    }

    /// Records the key that a session has offered. Somebody who has only asked for the card, and has
    /// inherited no jobs, is not worth a commit.
    pub(super) fn keep_mailbox_key(&mut self, caller: Caller, is_greeting: bool) -> Result {
        let Caller { session, user } = caller;
        let is_wanted = || {
            let grant = self.state.grant_of(user)?;
            let is_heir = self.state.next_ended(&grant.name) > 0;
            Some(!is_greeting || is_heir || !self.mailbox.keyless.is_empty())
        };
        match self.sessions.take_mailbox_key(session, || is_wanted() == Some(true)) {
            Some(key) if !self.state.filings.keys.contains_key(&user) => {
                self.record(Record::Mailbox(Note::Key(user, key)))?;
                self.wake_keyless();
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// A client of `user` has these outcomes.
    pub(super) fn note_received(&mut self, user: Address, jobs: Vec<JobId>) {
        for job in jobs {
            if self.state.job_of(user, &job).is_some()
                && !self.state.filings.jobs.contains_key(&job)
            {
                self.mailbox.forget(&job);
            }
        }
    }

    /// Looks at each new record for what it does to deposits.
    pub(super) fn doubt_deposits(&mut self, record: &Record) -> Result {
        match record {
            Record::Grant(grant) => {
                let holder = self.state.grant_named(&grant.name).map(|it| it.address);
                self.mailbox.doubted_readers.extend(holder.into_iter().chain([grant.address]));
            }
            Record::ForgetKeys(..) => self.mailbox.doubts_all = true,
            _ if self.state.filings.jobs.is_empty() => {}
            Record::Claim(job, Claim::GivenUp) => self.mailbox.doubted.push(*job),
            // Another spelling may no longer lead to an earlier job.
            Record::Accepted(Accepted { key: Some(_), request, .. }) => {
                let key = codec::decode::<Request>(&request.body)?.key.unwrap_or_default();
                let jobs = self.jobs_with_key(&key);
                self.mailbox.doubted.extend(jobs);
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether deposits that an earlier run owed, or that have changed, can still be made.
    pub(super) fn owes_deposits(&self) -> bool {
        !self.mailbox.overdue.is_empty() && self.journal.has_spare_room()
    }

    /// When [`Self::tend_mailbox`] has something to do that no other event brings about.
    pub(super) fn deposits_due_at(&self) -> Option<Duration> {
        let timers = [self.next_deposit_at(), self.next_note_at(), self.awaits_spread_until()];
        timers.into_iter().flatten().chain(self.mailbox.untold.poll_timeout()).min()
    }

    /// A stopping worker may stay off through an outage of the relay, so it notes what it can.
    pub(super) fn awaits_spread_until(&self) -> Option<Duration> {
        let at = self.progress_at + SPREAD_PATIENCE;
        let is_awaited = self.mode == Mode::Stopping && !self.mailbox.spread.is_noted();
        (is_awaited && self.now.tick < at && self.journal.held_by_all().is_some()).then_some(at)
    }

    pub(super) fn deposit_patience(&self) -> Duration {
        self.stretched(DEPOSIT_PATIENCE)
    }

    pub(super) fn handle_deposited(&mut self, job: JobId) {
        let (seq, is_prompt) =
            (self.journal.committed(), self.mailbox.is_prompt(&job, &self.state));
        self.mailbox.on_members.remove(&job);
        self.mailbox.spread.note_committed(seq, is_prompt, self.now.tick);
        self.tell(job);
    }

    fn tell(&mut self, job: JobId) {
        if self.mailbox.untold.release(&job) {
            self.publish_outcome(job);
        }
    }

    fn next_note_at(&self) -> Option<Duration> {
        let due_at = self.mailbox.spread.due_at(self.journal.held_by_all()?)?;
        let due_at = match self.mode {
            Mode::Stopping => self.now.tick,
            _ => due_at.max(self.mailbox.quiet_until),
        };
        (self.may_deposit() && self.journal.has_spare_room()).then_some(due_at)
    }

    fn note_spread(&mut self) -> Result {
        let is_due = self.next_note_at().is_some_and(|at| at <= self.now.tick);
        let Some(held) = self.journal.held_by_all().filter(|_| is_due) else { return Ok(()) };
        let note = self.mailbox.spread.take_note(held, self.now.tick);
        self.leave_slip(note.slip(), NOTE_BYTES)
    }

    fn next_deposit_at(&self) -> Option<Duration> {
        let mailbox = &self.mailbox;
        let prompt = mailbox.prompt.front().map(|first| first.due);
        let unheard =
            mailbox.waiting.front().map(|first| first.due + self.stretched(DEPOSIT_GRACE));
        let due_at =
            match prompt.into_iter().chain(unheard.map(|at| at.max(mailbox.rest_until))).min() {
                _ if self.owes_deposits() => self.now.tick,
                Some(_) if self.mode == Mode::Stopping => self.now.tick,
                due_at => due_at?,
            };
        self.may_deposit().then_some(due_at)
    }

    /// Call it before each flush, so that a withdrawal commits together with its cause.
    pub(super) fn tend_mailbox(&mut self) -> Result {
        self.withdraw_wrong_deposits()?;
        while self.mailbox.withheld.front().is_some_and(|job| !self.awaits_its_key(job)) {
            self.mailbox.overdue.extend(self.mailbox.withheld.pop_front());
        }
        let is_due = self.next_deposit_at().is_some_and(|at| at <= self.now.tick);
        // A commit that is made anyway takes along what has waited long enough.
        if is_due || self.is_flush_due() {
            self.make_deposits()?;
        }
        while let Some(job) = self.mailbox.untold.overdue(self.now.tick) {
            self.tell(job);
        }
        self.note_spread()?;
        let Mailbox { noted, is_catching_up, .. } = self.mailbox;
        let through = self.mailbox.oldest().map(|first| first.seq - 1).fold(noted, u64::min);
        if !is_catching_up && self.state.filings.through != Some(through) && self.is_flush_due() {
            self.record(Record::Mailbox(Note::Through(through)))?;
        }
        Ok(())
    }

    /// Call it before compaction, whose carries would keep deposits waiting until it is over.
    pub(super) fn deposit_ahead_of_carries(&mut self) -> Result {
        // It may also drop a job that has just been deleted, and forget the deposit.
        self.withdraw_wrong_deposits()?;
        if self.compaction_can_go_on() {
            self.make_deposits()?;
        }
        Ok(())
    }

    fn stretched(&self, wait: Duration) -> Duration {
        wait + (self.commits.times().last * EXTRA_COMMITS).min(LONGEST_EXTRA)
    }

    /// A deposit is part of finishing a job, for which a mirror that is short of space keeps room.
    pub(super) fn may_deposit(&self) -> bool {
        self.commits.uncommitted_bytes() < MAX_UNCOMMITTED_BYTES
            && self.commits.served_bytes() < MAX_SERVED_BYTES
            && self.journal.has_room_on_disk()
    }

    fn make_deposits(&mut self) -> Result {
        let before = match self.now.tick.checked_sub(self.stretched(DEPOSIT_GRACE)) {
            _ if self.mode == Mode::Stopping => Some(Duration::MAX),
            before => before,
        };
        let mut last_read = (0, Vec::new());
        for _ in 0..DEPOSITS_PER_STEP {
            if !self.may_deposit() {
                break;
            }
            let mailbox = &mut self.mailbox;
            let Some((job, is_by_commit)) = mailbox.pop(before, self.journal.has_spare_room())
            else {
                mailbox.is_catching_up &= !mailbox.overdue.is_empty();
                return Ok(());
            };
            mailbox.rest_until = self.now.tick + DEPOSIT_GRACE / 4;
            let is_carried = is_by_commit && self.state.filings.jobs.contains_key(&job);
            self.deposit(job, is_carried, &mut last_read)?;
            if self.state.filings.of(&job).is_none() {
                self.tell(job);
            }
            if !is_by_commit {
                self.note_progress();
            }
        }
        self.mailbox.rest_until = self.now.tick;
        Ok(())
    }

    fn withdraw_wrong_deposits(&mut self) -> Result {
        let mut doubted = mem::take(&mut self.mailbox.doubted);
        let (all, readers) =
            (mem::take(&mut self.mailbox.doubts_all), mem::take(&mut self.mailbox.doubted_readers));
        if all || !readers.is_empty() {
            let is_doubted = |it: &Filing| all || readers.contains(&it.reader);
            let filings = self.state.filings.jobs.iter();
            doubted
                .extend(filings.filter(|it| it.1.as_ref().is_some_and(is_doubted)).map(|it| it.0));
            self.wake_keyless();
        }
        for job in doubted {
            let Some(filed) = self.state.filings.of(&job).cloned() else { continue };
            let wanted = self.filing_for(job, filed.key.as_deref());
            if wanted.as_ref() != Some(&filed) {
                self.withdraw(job, &filed)?;
                self.mailbox.overdue.push_back(job);
            }
        }
        Ok(())
    }

    pub(super) fn wake_keyless(&mut self) {
        let (state, Mailbox { keyless, overdue, .. }) = (&self.state, &mut self.mailbox);
        overdue.extend(keyless.extract_if(.., |job| state.mailbox_key_for(job).is_some()));
    }

    fn withdraw(&mut self, job: JobId, filed: &Filing) -> Result {
        if let Some(key) = self.state.filings.keys.get(&filed.reader) {
            self.leave_slip(Slip(tags(key, job, filed).concat(), None), NOTE_BYTES)?;
        }
        self.record(Record::Mailbox(Note::Filed(job, None)))
    }

    /// How the job should be filed now, if at all.
    fn filing_for(&self, job: JobId, key: Option<&str>) -> Option<Filing> {
        let known = self.state.jobs.get(&job).filter(|known| known.claim != Claim::GivenUp)?;
        // A pool makes the deposits for its own jobs.
        let reader = self.state.user_of(&job).filter(|_| !self.state.pools.is_child(&job))?;
        let caseless = key.and_then(|key| self.leads_to(reader, key, job));
        let (key, needs) = (key.map(Into::into), known.first_seq.min(known.last_seq));
        Some(Filing { reader, needs, key, caseless })
    }

    /// `last_read` is an entry's number and bytes, kept between calls.
    fn deposit(&mut self, job: JobId, is_carried: bool, last_read: &mut (u64, Vec<u8>)) -> Result {
        // One that compaction is carrying forward comes up again at that commit.
        let known = self.state.jobs.get(&job).copied();
        let is_committed = |seq| seq <= self.journal.committed();
        let Some(known) = known.filter(|it| is_committed(it.first_seq.max(it.last_seq))) else {
            return Ok(());
        };
        if self.awaits_its_key(&job) {
            self.mailbox.withheld.push_back(job);
            return Ok(());
        }
        let Some(mailbox) = self.state.mailbox_key_for(&job) else {
            self.mailbox.keyless.insert(job);
            return Ok(());
        };
        if known.phase == Phase::Settled {
            return self.deposit_refusal(job, mailbox);
        }
        let Accepted { request, receipt, .. } = self.accepted(job, known)?;
        let key = codec::decode::<Request>(&request.body)?.key;
        let filing = self.filing_for(job, key.as_deref());
        let Some(filing) = filing.filter(|it| Some(it) != self.state.filings.of(&job)) else {
            return Ok(());
        };
        if last_read.0 != known.last_seq {
            *last_read = (known.last_seq, self.journal.read(known.last_seq)?.unwrap_or_default());
        }
        let attachment = entry::attachment_of(&last_read.1, job, &self.identity)?;
        let [tags, request_tags, _] = tags(&mailbox, job, &filing);
        let mut letter = Letter { tags, job, key, statements: vec![receipt], ..Letter::default() };
        match attachment {
            Some((key, _)) => letter.attached = Some(key),
            None => letter.statements.push(self.last_statement(job, known)?),
        }
        if request.body.len() <= MAX_ENCLOSED_REQUEST_BYTES {
            letter.request = Some(request);
        } else {
            let (tags, key, request) = (request_tags, letter.key.clone(), Some(request));
            self.post(Letter { tags, job, key, request, ..Letter::default() }, &filing, None)?;
        }
        let place = attachment.map(|(_, start)| (known.last_seq, start));
        self.post_loan(job, &filing, letter.attached.zip(place))?;
        self.post(letter, &filing, place)?;
        self.record_filing(job, filing)?;
        if is_carried {
            let bytes = self.result_bytes(job, known.last_seq)?;
            self.commits.note_served(bytes as u64);
        }
        Ok(())
    }

    /// The size of the small result that follows this entry.
    fn result_bytes(&mut self, job: JobId, seq: u64) -> Result<usize> {
        let Record::Stored(Stored { index: Some(index), .. }) = self.stored_record(job, seq)?
        else {
            return Ok(0);
        };
        Ok(self.journal.result(seq, index)?.map_or(0, |result| result.len()))
    }

    /// Deposits the answer to a request that was turned away, without which its user could
    /// leave it in vain. Returns whether that is still to be done.
    pub(super) fn owes_refusal(&mut self, job: JobId) -> Result<bool> {
        let is_owed = |state: &State| {
            state.jobs.get(&job).is_some_and(|known| known.phase == Phase::Settled)
                && state.filings.of(&job).is_none()
                && state.mailbox_key_for(&job).is_some()
        };
        if is_owed(&self.state) && self.state.jobs[&job].last_seq == UNWRITTEN {
            // The worker may be stopped before it looks at the request again.
            self.after_commit(Step::Deposit(job));
        } else if is_owed(&self.state) && self.may_deposit() {
            self.deposit(job, false, &mut Default::default())?;
        }
        Ok(is_owed(&self.state))
    }

    /// Only its ID finds it, since it has spent no key.
    fn deposit_refusal(&mut self, job: JobId, mailbox: MailboxKey) -> Result {
        let filing = self.filing_for(job, None);
        let Some(filing) = filing.filter(|it| Some(it) != self.state.filings.of(&job)) else {
            return Ok(());
        };
        let statements = vec![self.last_statement(job, self.state.jobs[&job])?];
        let [tags, ..] = tags(&mailbox, job, &filing);
        // A step that has named an alias needs the first job, and must ask this worker for that.
        if !matches!(codec::decode::<Statement>(&statements[0].body)?.verdict, Verdict::Alias(_)) {
            self.post_loan(job, &filing, None)?;
        }
        self.post(Letter { tags, job, statements, ..Letter::default() }, &filing, None)?;
        self.record_filing(job, filing)
    }

    fn record_filing(&mut self, job: JobId, filing: Filing) -> Result {
        self.record(Record::Mailbox(Note::Filed(job, Some(filing))))?;
        self.mailbox.spread.note_made();
        self.after_commit(Step::Deposited(job));
        Ok(())
    }

    /// For the user's other workers, whose jobs may take files from this one.
    fn post_loan(
        &mut self,
        job: JobId,
        filing: &Filing,
        attached: Option<(Secret, (u64, u32))>,
    ) -> Result {
        let (statement, access) = match attached {
            // Only a pool attaches an outcome that has a large result.
            Some((key, _)) if self.executor.keeps_files() => (Enclosure::Attached(key), None),
            _ => {
                let Some(loan) = self.loan_of(job, filing.reader)? else { return Ok(()) };
                (
                    attached
                        .map_or(Enclosure::Inside(loan.statement), |it| Enclosure::Attached(it.0)),
                    loan.access,
                )
            }
        };
        let Filing { reader, needs, .. } = *filing;
        let key = LoanKey::new(&self.state.filings.keys[&reader]);
        let note = source::Note { lender: self.identity.proof(), statement, access };
        let letter = key.seal(job, &note, &mut self.rng);
        let deposit = Deposit { reader, needs, letter, attached: attached.map(|it| it.1) };
        self.leave_slip(Slip(vec![key.tag(job)], Some(deposit)), NOTE_BYTES)
    }

    fn post(&mut self, letter: Letter, filing: &Filing, attached: Option<(u64, u32)>) -> Result {
        let Filing { reader, needs, .. } = *filing;
        let sealed = self.state.filings.keys[&reader].seal(&letter, &mut self.rng);
        let deposit = Deposit { reader, needs, letter: sealed, attached };
        self.leave_slip(Slip(letter.tags, Some(deposit)), NOTE_BYTES)
    }
}

/// Those of the outcome's deposit, of a large request's, and of the note for borrowers.
fn tags(key: &MailboxKey, job: JobId, filing: &Filing) -> [Vec<ByteTag>; 3] {
    let typed = filing.caseless.and(filing.key.clone());
    let caseless = typed.clone().filter(|_| filing.caseless == Some(true));
    let names = [Some(Name::Outcome(job)), typed.map(Name::Key), caseless.map(Name::CaselessKey)];
    let outcome = names.iter().flatten().map(|name| key.tag(name)).collect();
    [outcome, vec![key.tag(&Name::Request(job))], vec![LoanKey::new(key).tag(job)]]
}
