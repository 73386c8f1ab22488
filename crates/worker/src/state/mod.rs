//! What the journal's records add up to. Recovery and a running worker apply them the same way.
//!
//! Only an index is in memory. Requests and statements are read from the entry that it names.

pub mod cancel_sets;
pub mod claims;
pub mod clock;
pub mod filings;
pub mod ledger;
pub mod pauses;
pub mod pools;
pub mod record;
pub mod rows;
mod sharing;

use clock::{Clock, Skip};
use filings::{Filings, Note};
use ledger::{KeyHome, Ledger, NameId};
use record::{Claim, Grant, Head, Invite, Owner, Record};
use sealrun_protocol::{
    Address, BlobId, GrantId, Hash, JobId, coordinator::Family, job::KeyScope, source::Permit,
};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// The sequence number of a record that is in the open batch. It is above every committed one.
pub const UNWRITTEN: u64 = u64::MAX;
/// An older one that a backup brings back is obeyed again, which only stops work.
const REMEMBERED_COMMANDS: usize = 256;

#[derive(Default)]
pub struct State {
    pub clock: Clock,
    /// Of worker time over each mirror's clock.
    pub leads: BTreeMap<Address, i64>,
    pub floor_ms: u64,
    /// The dropped jobs that the floor does not cover yet, with their deadlines.
    pub dropped: BTreeMap<JobId, u64>,
    pub far_cancels: BTreeMap<Hash, record::FarCancels>,
    /// When keys were last forgotten.
    pub forgot_ms: Option<u64>,
    /// See [`Record::GapEnded`].
    pub gap_ended_ms: u64,
    /// Every task that has ever had `require_key`.
    pub once_keyed: BTreeSet<String>,
    pub keyed_until_ms: BTreeMap<String, u64>,
    pub run_folder: Option<String>,
    /// See [`Record::AsFiles`].
    pub as_files: BTreeMap<String, u64>,
    /// The IDs of the latest saved commands that were obeyed, by their numbers.
    pub obeyed: BTreeMap<u64, u64>,
    /// The unfinished jobs that are cancelled, and why.
    pub cancels: BTreeMap<JobId, String>,
    /// See [`Record::Held`].
    pub held: BTreeMap<JobId, record::Hold>,
    pub held_keys: BTreeSet<Hash>,
    /// See [`Record::Extends`].
    pub extensions: BTreeMap<(JobId, JobId), String>,
    pub cancel_sets: cancel_sets::CancelSets,
    /// The last entry that gave up a result or forgot a key.
    pub last_deletion: u64,
    pub pauses: pauses::Pauses,
    pub settings: Option<String>,
    pub revision: record::Revision,
    pub owner: Option<Owner>,
    pub grants: BTreeMap<GrantId, Grant>,
    pub invites: BTreeMap<Hash, Invite>,
    /// A tree, because a hash table of this size stalls and doubles its memory when it grows.
    pub jobs: BTreeMap<JobId, Job>,
    pub keys: Ledger,
    pub rows: rows::Rows,
    pub filings: Filings,
    pub sharing: sharing::Sharing,
    /// Each entry that accepts jobs, with their grants, and with `None` if any is shared.
    pub accepted_in: BTreeSet<(u64, Option<GrantId>)>,
    pub fleet: crate::fleet::Saved,
    pub claims: claims::Saved,
    pub pools: pools::Saved,
    /// Of each fleet's coordinator, if this worker has hosted it.
    pub books: BTreeMap<Address, crate::coordinator::Book>,
    /// The jobs that are past retention, and stay only because nobody has collected them.
    pub overdue: HashSet<JobId>,
    /// The blobs of signed outcomes.
    pub blobs: BTreeMap<JobId, Vec<BlobId>>,
    /// The entry with the newest record of each thing that is neither a job nor a key.
    pub homes: HashMap<Subject, u64>,
    /// The unfinished jobs that were released, each with the grant that did it.
    releases: BTreeMap<JobId, GrantId>,
    /// Of unfinished jobs, for each source on another worker, in order.
    pub permits: BTreeMap<JobId, Vec<Permit>>,
    /// See [`Record::Followed`]. Once a job is dropped, its spent key has the mark.
    pub followed: BTreeSet<JobId>,
    /// Likewise for [`Record::Moved`].
    pub moves: BTreeMap<JobId, u32>,
    by_name: BTreeMap<String, GrantId>,
    by_address: HashMap<Address, GrantId>,
    names: HashMap<NameId, String>,
    once_granted: HashSet<Address>,
    /// For each name, the [`Grant::ended`] and the address of the grant that ended last.
    last_ended: HashMap<String, (u64, Address)>,
}

#[derive(Clone, Copy)]
pub struct Job {
    pub grant: GrantId,
    pub phase: Phase,
    /// For whom it spent its key when it was accepted.
    pub key_scope: Option<KeyScope>,
    /// It took that key over from another job.
    pub has_replaced: bool,
    pub claim: Claim,
    /// The entry with its `Accepted` or `Settled` record.
    pub first_seq: u64,
    /// The entry with the record that set its phase.
    pub last_seq: u64,
    /// The first entry that had that record, which compaction may since have carried forward.
    pub phase_seq: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Accepted,
    Started { ahead: bool },
    Exited,
    Ended,
    Settled,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Settings,
    Owner,
    Floor,
    Pauses,
    Grant(GrantId),
    Invite(Hash),
    Release(JobId),
    Hold(JobId),
    HeldKey(Hash),
    Extension(JobId, JobId),
    Permits(JobId),
    Followed(JobId),
    Moves(JobId),
    MailboxKey(Address),
    Listed,
    Fleet(crate::fleet::Subject),
    Doubt(Family),
    Uploaded,
    Agreed,
    Rival(JobId),
    LeftCancel(JobId),
    Coordinator(Address, crate::coordinator::Subject),
    Cancel(JobId),
    Leads,
    Skip(u64),
    OnceKeyed,
    AsFiles,
    RunFolder,
    Obeyed(u64),
    Dropped(JobId),
    FarCancels(Hash),
    Forgot,
    GapEnded,
    MemberTasks(Address),
    Pin(sealrun_protocol::RowName),
}

impl State {
    /// Applying a record again only moves it to a new entry. That is how a record in the open
    /// batch gets its number, and how compaction carries one forward.
    pub fn apply(&mut self, record: &Record, seq: u64) {
        if let Some(subject) = Subject::of(record) {
            self.homes.insert(subject, seq);
        }
        if record.is_deletion() && seq != UNWRITTEN {
            self.last_deletion = self.last_deletion.max(seq);
        }
        self.cancel_sets.apply(record, seq);
        self.pools.apply(record);
        match record {
            Record::CancelSet(_) | Record::MemberTasks(..) | Record::Pin(..) => {}
            Record::Attached { .. } => unreachable!("reading an entry replaces it"),
            Record::Clock(reading) => self.clock.apply(*reading),
            Record::Settings(record::Settings { text, revision }) => {
                self.fleet.note_settings(text, self.clock.time_ms());
                (self.settings, self.revision) = (Some(text.clone()), *revision);
            }
            Record::Owner(owner) => self.owner = Some(owner.clone()),
            Record::Grant(grant) => self.apply_grant(grant),
            Record::Permits(job, permits) => drop(self.permits.insert(*job, permits.clone())),
            Record::Followed(job) => drop(self.followed.insert(*job)),
            Record::Moved(job, moves) => drop(self.moves.insert(*job, *moves)),
            Record::Released(job, grant) => drop(self.releases.insert(*job, *grant)),
            Record::Held(job, Some(why)) => drop(self.held.insert(*job, *why)),
            Record::Held(job, None) => self.end_hold(*job),
            Record::HeldKey(key, true) => drop(self.held_keys.insert(*key)),
            Record::HeldKey(key, false) => {
                self.held_keys.remove(key);
                self.homes.remove(&Subject::HeldKey(*key));
            }
            Record::Extends(job, first, user) => {
                drop(self.extensions.insert((*job, *first), user.clone()))
            }
            Record::Cancelled(job, why) => drop(self.cancels.insert(*job, why.clone())),
            Record::Leads(leads) => self.leads.clone_from(leads),
            Record::Skip(skip) => self.clock.apply_skip(*skip),
            Record::OnceKeyed(tasks, until_ms) => {
                (self.once_keyed, self.keyed_until_ms) = (tasks.clone(), until_ms.clone())
            }
            Record::RunFolder(path) => self.run_folder = Some(path.clone()),
            Record::AsFiles(tasks) => self.as_files.clone_from(tasks),
            Record::Obeyed(number, id) => {
                self.obeyed.insert(*number, *id);
                if self.obeyed.len() > REMEMBERED_COMMANDS
                    && let Some((oldest, _)) = self.obeyed.pop_first()
                {
                    self.homes.remove(&Subject::Obeyed(oldest));
                }
            }
            Record::FarCancels(user, it) => drop(self.far_cancels.insert(*user, *it)),
            Record::Dropped(job, deadline_ms) => drop(self.dropped.insert(*job, *deadline_ms)),
            Record::Forgot(time_ms) => self.forgot_ms = self.forgot_ms.max(Some(*time_ms)),
            Record::GapEnded(time_ms) => self.gap_ended_ms = self.gap_ended_ms.max(*time_ms),
            Record::Invite(invite) => drop(self.invites.insert(invite.secret_hash, invite.clone())),
            Record::Floor(floor_ms) => {
                self.floor_ms = self.floor_ms.max(*floor_ms);
                // Under the floor, every new request would be answered "unknown". Version 0.1
                // could date an entry earlier than the floor in it.
                self.clock.raise_to(*floor_ms);
            }
            Record::Pauses(pauses) => self.pauses = pauses.clone(),
            Record::Accepted(accepted) => {
                // A child's key was spent by its pool.
                let scope = accepted.scope.or(accepted.key.map(|_| KeyScope::User));
                let scope = scope.filter(|_| accepted.child.is_none());
                self.begin(accepted.head, Phase::Accepted, scope, accepted.replaced.is_some(), seq);
                if seq != UNWRITTEN {
                    self.accepted_in.insert((seq, Some(accepted.head.grant)));
                    self.accepted_in.extend(accepted.readers.as_ref().map(|_| (seq, None)));
                }
                if let Some(readers) = &accepted.readers {
                    self.sharing.insert(accepted.head.job, readers);
                }
                if let Some(key) = accepted.key {
                    self.keys.count(key, accepted.root());
                    self.keys.insert(key, KeyHome::Job(accepted.head.job), accepted.scope);
                    self.keys.refold(key, accepted.refolded());
                    self.keys.file_under(key, accepted.unpadded());
                }
            }
            Record::Settled(head, _) => self.begin(*head, Phase::Settled, None, false, seq),
            Record::Started { job, ahead, .. } => {
                self.step(job, Phase::Started { ahead: *ahead }, seq)
            }
            Record::Requeued(job) => self.step(job, Phase::Accepted, seq),
            Record::Stored(stored) => self.end(stored.job, seq),
            Record::Exited(job, _) => self.step(job, Phase::Exited, seq),
            Record::Ended(job, _, blobs) => {
                self.end(*job, seq);
                if !blobs.is_empty()
                    && self.jobs.get(job).is_some_and(|job| job.claim != Claim::GivenUp)
                {
                    self.blobs.insert(*job, blobs.clone());
                }
            }
            Record::Mailbox(note) => self.filings.apply(note),
            Record::Fleet(record) => self.fleet.apply(record),
            Record::Claims(record) => {
                self.claims.apply(record);
                if let claims::Record::Settled(key) = record {
                    self.homes.remove(&Subject::Doubt(*key));
                } else if let claims::Record::LeftCancel(job, None) = record {
                    self.homes.remove(&Subject::LeftCancel(*job));
                }
            }
            Record::Coordinator(fleet, it) => self.books.entry(*fleet).or_default().apply(it),
            Record::Claim(job, claim) => self.apply_claim(*job, *claim),
            Record::Row(row) => self.rows.apply(row, seq),
            Record::SpentKey(spent) => {
                self.keys.count(spent.key, spent.root);
                self.keys.insert(spent.key, KeyHome::Spent(seq), spent.scope);
                self.keys.refold(spent.key, spent.refolded);
                self.keys.file_under(spent.key, spent.unpadded);
                self.keys.needs_guesses |= spent.has_form.is_none();
            }
            Record::ForgetKeys(low, high) => {
                self.keys.forget(*low, *high, self.clock.time_ms());
                self.forgot_ms = Some(self.clock.time_ms());
            }
        }
    }

    /// The record that says what a subject is now.
    pub fn current(&self, subject: Subject) -> Option<Record> {
        match subject {
            Subject::Settings => {
                let (text, revision) = (self.settings.clone()?, self.revision);
                Some(Record::Settings(record::Settings { text, revision }))
            }
            Subject::Owner => self.owner.clone().map(Record::Owner),
            Subject::Floor => Some(Record::Floor(self.floor_ms)),
            Subject::Pauses => Some(Record::Pauses(self.pauses.clone())),
            Subject::Grant(id) => self.grants.get(&id).cloned().map(Record::Grant),
            Subject::MailboxKey(of) => {
                Some(Record::Mailbox(Note::Key(of, *self.filings.keys.get(&of)?)))
            }
            Subject::Listed => Some(Record::Mailbox(Note::Listed(self.filings.listed.clone()?))),
            Subject::Fleet(subject) => self.fleet.current(subject).map(Record::Fleet),
            Subject::Doubt(key) => {
                Some(Record::Claims(claims::Record::Doubt(key, *self.claims.doubts.get(&key)?)))
            }
            Subject::Rival(job) => {
                self.jobs.get(&job).filter(|known| !known.phase.is_final())?;
                Some(Record::Claims(claims::Record::Rival(job, *self.claims.rivals.get(&job)?)))
            }
            Subject::LeftCancel(job) => {
                let cancel = self.claims.left_cancels.get(&job)?.clone();
                Some(Record::Claims(claims::Record::LeftCancel(job, Some(cancel))))
            }
            Subject::Agreed => {
                Some(Record::Claims(claims::Record::Agreed(self.claims.agreed.clone())))
            }
            Subject::Uploaded => {
                Some(Record::Claims(claims::Record::Uploaded(self.claims.uploaded.clone())))
            }
            Subject::Coordinator(fleet, subject) => {
                Some(Record::Coordinator(fleet, self.books.get(&fleet)?.current(subject)?))
            }
            Subject::Permits(job) => Some(Record::Permits(job, self.permits.get(&job)?.clone())),
            Subject::Followed(job) => self.jobs.get(&job).map(|_| Record::Followed(job)),
            Subject::Moves(job) => Some(Record::Moved(job, *self.moves.get(&job)?)),
            Subject::Release(job) => Some(Record::Released(job, *self.releases.get(&job)?)),
            Subject::Hold(job) => Some(Record::Held(job, Some(*self.held.get(&job)?))),
            Subject::HeldKey(key) => {
                self.held_keys.contains(&key).then_some(Record::HeldKey(key, true))
            }
            Subject::Extension(job, first) => {
                Some(Record::Extends(job, first, self.extensions.get(&(job, first))?.clone()))
            }
            Subject::Cancel(job) => Some(Record::Cancelled(job, self.cancels.get(&job)?.clone())),
            Subject::Leads => Some(Record::Leads(self.leads.clone())),
            Subject::Skip(to_ms) => {
                let len_ms = self.clock.skipped_to(to_ms);
                (len_ms > 0).then_some(Record::Skip(Skip { to_ms, len_ms }))
            }
            Subject::OnceKeyed => {
                Some(Record::OnceKeyed(self.once_keyed.clone(), self.keyed_until_ms.clone()))
            }
            Subject::RunFolder => self.run_folder.clone().map(Record::RunFolder),
            Subject::AsFiles => Some(Record::AsFiles(self.as_files.clone())),
            Subject::Obeyed(number) => Some(Record::Obeyed(number, *self.obeyed.get(&number)?)),
            Subject::FarCancels(user) => {
                Some(Record::FarCancels(user, *self.far_cancels.get(&user)?))
            }
            Subject::Dropped(job) => Some(Record::Dropped(job, *self.dropped.get(&job)?)),
            Subject::MemberTasks(member) => {
                Some(Record::MemberTasks(member, self.pools.tasks.get(&member)?.clone()))
            }
            Subject::Pin(sheet) => Some(Record::Pin(sheet, *self.pools.pins.get(&sheet)?)),
            Subject::Forgot => self.forgot_ms.map(Record::Forgot),
            Subject::GapEnded => Some(Record::GapEnded(self.gap_ended_ms)),
            Subject::Invite(hash) => self.invites.get(&hash).cloned().map(Record::Invite),
        }
    }

    pub fn grant_of(&self, user: Address) -> Option<&Grant> {
        self.grants.get(self.by_address.get(&user)?)
    }

    pub fn grant_named(&self, name: &str) -> Option<&Grant> {
        self.grants.get(self.by_name.get(name)?)
    }

    pub fn is_live(&self, grant: GrantId) -> bool {
        self.grants.get(&grant).is_some_and(|it| it.live)
    }

    pub fn live_grants(&self) -> impl Iterator<Item = &Grant> {
        self.by_name.values().filter_map(|id| self.grants.get(id))
    }

    /// The grant that last released the job, or else the one that it was sent under.
    pub fn voucher(&self, job: &JobId) -> Option<&Grant> {
        self.grants.get(self.releases.get(job).or(Some(&self.jobs.get(job)?.grant))?)
    }

    /// Those that a job was sent under, or released by.
    pub fn grants_in_use(&self) -> HashSet<GrantId> {
        self.jobs.values().map(|job| job.grant).chain(self.releases.values().copied()).collect()
    }

    pub fn forget_grant(&mut self, grant: &Grant) {
        self.grants.remove(&grant.id);
        self.homes.remove(&Subject::Grant(grant.id));
        if self.grants.values().all(|other| other.address != grant.address) {
            self.once_granted.remove(&grant.address);
        }
    }

    pub fn has_had_grant(&self, user: Address) -> bool {
        self.once_granted.contains(&user)
    }

    pub fn job_of(&self, user: Address, job: &JobId) -> Option<Job> {
        let job = *self.jobs.get(job)?;
        (self.heir_of(job.grant)? == user).then_some(job)
    }

    pub fn user_of(&self, job: &JobId) -> Option<Address> {
        self.heir_of(self.jobs.get(job)?.grant)
    }

    /// A grant's jobs are visible to whoever has its name now, so a revoked or replaced key reads
    /// nothing more. While nobody has the name, they wait for its next holder.
    pub fn heir_of(&self, grant: GrantId) -> Option<Address> {
        let sender = self.grants.get(&grant)?;
        Some(if sender.live { sender } else { self.grant_named(&sender.name)? }.address)
    }

    /// The [`Grant::ended`] of the name's next grant to end.
    pub fn next_ended(&self, name: &str) -> u64 {
        self.last_ended.get(name).map_or(0, |last| last.0 + 1)
    }

    /// The name of a user who has, or once had, a grant.
    pub fn name(&self, id: NameId) -> &str {
        self.names.get(&id).map_or("", String::as_str)
    }

    /// Who has a name, or had it last.
    pub fn holder(&self, name: &str) -> Option<Address> {
        let unordered = || self.grants.values().find(|grant| grant.name == name);
        let ended = || self.last_ended.get(name).map(|last| last.1);
        let live = self.grant_named(name).map(|grant| grant.address);
        live.or_else(ended).or_else(|| Some(unordered()?.address))
    }

    /// By worker time, so for certain. That it has not passed proves nothing: see `machine/time.rs`.
    pub fn has_passed(&self, deadline_ms: u64) -> bool {
        deadline_ms <= self.clock.time_ms()
    }

    fn begin(
        &mut self,
        head: Head,
        phase: Phase,
        key_scope: Option<KeyScope>,
        has_replaced: bool,
        seq: u64,
    ) {
        let claim = Claim::initial(key_scope, self.pools.is_child(&head.job));
        let new = Job {
            grant: head.grant,
            phase,
            key_scope,
            has_replaced,
            claim,
            first_seq: seq,
            last_seq: seq,
            phase_seq: seq,
        };
        let job = self.jobs.entry(head.job).or_insert(new);
        job.first_seq = seq;
        if job.phase == phase {
            job.last_seq = seq;
        }
    }

    fn step(&mut self, id: &JobId, phase: Phase, seq: u64) {
        let is_new = seq == UNWRITTEN;
        // A job whose first record was trimmed is carried forward whole, later in the log.
        let Some(job) = self.jobs.get_mut(id) else {
            return assert!(!is_new, "job {id} has no first record");
        };
        let is_carried = job.phase == phase && job.last_seq < job.first_seq;
        if job.last_seq == UNWRITTEN && !is_new {
            // The open batch is getting its number, and has taken effect already.
            (job.last_seq, job.phase_seq) = (seq, job.phase_seq.min(seq));
        } else if is_carried || job.phase.leads_to(phase) {
            job.phase_seq = if job.phase == phase { job.phase_seq } else { seq };
            (job.phase, job.last_seq) = (phase, seq);
        } else {
            // Stopping keeps a wrong record out of the journal. One that is there changes nothing.
            assert!(!is_new, "job {id} cannot go from {:?} to {phase:?}", job.phase);
        }
    }

    fn end(&mut self, job: JobId, seq: u64) {
        self.step(&job, Phase::Ended, seq);
        if self.permits.remove(&job).is_some() {
            self.homes.remove(&Subject::Permits(job));
        }
        if self.releases.remove(&job).is_some() {
            self.homes.remove(&Subject::Release(job));
        }
        if self.cancels.remove(&job).is_some() {
            self.homes.remove(&Subject::Cancel(job));
        }
        self.end_hold(job);
    }

    fn end_hold(&mut self, job: JobId) {
        if self.held.remove(&job).is_some() {
            self.homes.remove(&Subject::Hold(job));
        }
    }

    fn apply_claim(&mut self, id: JobId, claim: Claim) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        job.claim = claim;
        if claim == Claim::Overdue {
            self.overdue.insert(id);
        } else {
            self.overdue.remove(&id);
        }
        if claim == Claim::GivenUp {
            self.blobs.remove(&id);
        }
    }

    fn apply_grant(&mut self, grant: &Grant) {
        if grant.live {
            self.by_name.insert(grant.name.clone(), grant.id);
            self.by_address.insert(grant.address, grant.id);
        } else if self.by_name.get(&grant.name) == Some(&grant.id) {
            self.by_name.remove(&grant.name);
            self.by_address.remove(&grant.address);
        }
        if let Some(ended) = grant.ended.filter(|&ended| ended >= self.next_ended(&grant.name)) {
            self.last_ended.insert(grant.name.clone(), (ended, grant.address));
        }
        self.names.insert(NameId::new(&grant.name), grant.name.clone());
        self.names.insert(NameId::in_pools(&grant.name), grant.name.clone());
        self.once_granted.insert(grant.address);
        self.grants.insert(grant.id, grant.clone());
    }
}

impl Record {
    pub fn is_deletion(&self) -> bool {
        matches!(self, Self::Claim(_, Claim::GivenUp) | Self::ForgetKeys(..))
    }
}

impl Job {
    pub fn is_uncollected(&self) -> bool {
        self.phase == Phase::Ended
            && matches!(self.claim, Claim::Open | Claim::Delivered | Claim::Overdue)
    }
}

impl Phase {
    /// A job can end, or be found interrupted, without a start. Only an unused start goes back.
    fn leads_to(self, next: Self) -> bool {
        matches!(
            (self, next),
            (Self::Accepted, Self::Started { .. })
                | (Self::Started { .. }, Self::Accepted)
                | (
                    Self::Accepted | Self::Started { .. } | Self::Exited,
                    Self::Exited | Self::Ended
                )
        )
    }

    pub fn is_final(self) -> bool {
        matches!(self, Self::Ended | Self::Settled)
    }
}

impl Subject {
    pub fn of(record: &Record) -> Option<Self> {
        match record {
            Record::Settings(_) => Some(Self::Settings),
            Record::Owner(_) => Some(Self::Owner),
            Record::Floor(_) => Some(Self::Floor),
            Record::Pauses(_) => Some(Self::Pauses),
            Record::Grant(grant) => Some(Self::Grant(grant.id)),
            Record::Mailbox(Note::Key(reader, _)) => Some(Self::MailboxKey(*reader)),
            Record::Mailbox(Note::Listed(_)) => Some(Self::Listed),
            Record::Fleet(record) => Some(Self::Fleet(record.subject())),
            Record::Claims(claims::Record::Doubt(key, _)) => Some(Self::Doubt(*key)),
            Record::Claims(claims::Record::Uploaded(..)) => Some(Self::Uploaded),
            Record::Claims(claims::Record::Agreed(_)) => Some(Self::Agreed),
            Record::Claims(claims::Record::Rival(job, _)) => Some(Self::Rival(*job)),
            Record::Claims(claims::Record::LeftCancel(job, Some(_))) => {
                Some(Self::LeftCancel(*job))
            }
            Record::Coordinator(fleet, it) => Some(Self::Coordinator(*fleet, it.subject()?)),
            Record::Followed(job) => Some(Self::Followed(*job)),
            Record::Moved(job, _) => Some(Self::Moves(*job)),
            Record::Permits(job, _) => Some(Self::Permits(*job)),
            Record::Released(job, _) => Some(Self::Release(*job)),
            Record::Held(job, Some(_)) => Some(Self::Hold(*job)),
            Record::HeldKey(key, true) => Some(Self::HeldKey(*key)),
            Record::Extends(job, first, _) => Some(Self::Extension(*job, *first)),
            Record::Cancelled(job, _) => Some(Self::Cancel(*job)),
            Record::MemberTasks(member, _) => Some(Self::MemberTasks(*member)),
            Record::Pin(sheet, _) => Some(Self::Pin(*sheet)),
            Record::Leads(_) => Some(Self::Leads),
            Record::Skip(skip) => Some(Self::Skip(skip.to_ms)),
            Record::OnceKeyed(..) => Some(Self::OnceKeyed),
            Record::RunFolder(_) => Some(Self::RunFolder),
            Record::AsFiles(_) => Some(Self::AsFiles),
            Record::Obeyed(number, _) => Some(Self::Obeyed(*number)),
            Record::FarCancels(user, _) => Some(Self::FarCancels(*user)),
            Record::Dropped(job, _) => Some(Self::Dropped(*job)),
            Record::ForgetKeys(..) | Record::Forgot(_) => Some(Self::Forgot),
            Record::GapEnded(_) => Some(Self::GapEnded),
            Record::Invite(invite) => Some(Self::Invite(invite.secret_hash)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{record::Reading, *};
    use sealrun_protocol::Now;

    #[test]
    fn worker_time_is_never_under_the_floor() {
        let dated = |time_ms| Record::Clock(Reading { time_ms, ..Reading::default() });
        let mut state = State::default();
        for record in [dated(1000), Record::Floor(5000), dated(1001)] {
            state.apply(&record, 1);
        }
        state.clock.advance(Now { tick: Default::default(), wall_ms: 7 });
        assert_eq!(state.clock.time_ms(), 5000);
    }
}
