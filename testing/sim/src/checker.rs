//! Judges a run by what users signed and received, and by what the instrument did. It never looks
//! inside a worker, a mirror or a disk.

use crate::truth::Facts;
mod known;
mod owed;
mod pools;
mod replacements;
mod sets;
mod sources;

pub use owed::Owed;

use sealrun_protocol::{
    Address, BlobId, Hash, JobId, KeyProof, codec,
    job::{KeyScope, Outcome, Payload, Request, State, Statement, Verdict},
    limits::RETENTION_MS,
    signed::{Signed, Verifier},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

/// What the blob manager says when it cannot find a job's inputs.
const INPUTS_GONE: &str = "nor its mirrors have the inputs";
/// The task with `require_key`.
const REAGENT: &str = "reagent";
/// The task with one slot and `pause_on_interrupt`.
const GUARDED: &str = "guarded";
const RETENTION: Duration = Duration::from_millis(RETENTION_MS);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// A job, or a key, starts at most once, and never after the user was told that it had not.
    P1,
    /// One truthful outcome.
    P2,
    /// The same bytes for 7 days, and with a key until they are collected.
    P3,
    /// Nothing forged, expired, revoked or paused runs.
    P4,
    /// A client accepts only the result that the task made.
    P5,
    /// What was confirmed is never lost.
    P6,
    /// What is owed outlasts the loss of any one disk, and has the room that it was promised.
    Custody,
    /// What the worker says is true of what happened.
    Truth,
    /// What was revoked or deleted, with confirmation, stays so.
    Access,
    /// All work finishes once the faults stop.
    Progress,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
}

pub struct Checker {
    /// A story has taken any outcome of this job from its worker and most of its mirrors.
    pub lost_with_three_disks: Option<JobId>,
    /// See [`Checker::note_gap`].
    has_gap: bool,
    worker: Verifier,
    jobs: BTreeMap<JobId, Job>,
    /// The job that ran under each user's key.
    keys: BTreeMap<(Address, String), JobId>,
    /// For each reagent, the job that consumed it, or whose outcome said that none ever will.
    reagents: BTreeMap<String, JobId>,
    verified: BTreeSet<Hash>,
    cancel_sets: Vec<BTreeSet<JobId>>,
    /// Blobs that a worker has told its mirrors to delete.
    forgotten: BTreeSet<BlobId>,
    /// Users whose revocation is confirmed, and the worker processes that must know of it.
    revoked: BTreeMap<Address, Informed>,
    /// A time that the worker has committed to, so that its clock can never be earlier again.
    worker_time_ms: u64,
    /// A guarded job that has started, until its task ends by itself or the owner resumes.
    in_instrument: Option<JobId>,
    violation: Option<Violation>,
}

/// The process that confirmed something, and every process from a later one on.
#[derive(Clone, Copy)]
pub struct Informed {
    pub process: u64,
    pub from_process: u64,
}

struct Job {
    request: Request,
    /// Why it must never be accepted.
    forbidden: Option<&'static str>,
    /// Its outcome was not committed before this, in true time.
    open_at: Duration,
    spawns: u32,
    /// What it was spawned as, by a member of its pool.
    child: Option<JobId>,
    facts: Facts,
    /// How the task ended, and the hash of what it left.
    exit: Option<(i32, Hash)>,
    /// The hash that the same has as a tree.
    as_tree: Option<Hash>,
    receipt: Option<Hash>,
    outcome: Option<(Hash, Outcome)>,
    /// The digest that the key ledger gave for its outcome.
    summary: Option<Hash>,
    /// It was refused, or its key is another job's.
    turned_away: bool,
    unknown: bool,
    collected: bool,
    given_up: bool,
    /// It was asked for before [`Checker::note_end_of_gap`].
    met_a_gap: bool,
    /// The content of the result that it was given for each source.
    unpacked: BTreeMap<usize, Hash>,
    is_judged: bool,
}

impl Checker {
    pub fn new(worker: KeyProof) -> Self {
        Self {
            has_gap: false,
            worker: Verifier::new(worker),
            jobs: BTreeMap::new(),
            keys: BTreeMap::new(),
            reagents: BTreeMap::new(),
            verified: BTreeSet::new(),
            cancel_sets: Vec::new(),
            forgotten: BTreeSet::new(),
            revoked: BTreeMap::new(),
            worker_time_ms: 0,
            in_instrument: None,
            violation: None,
            lost_with_three_disks: None,
        }
    }

    /// The first violation so far.
    pub fn verdict(&self) -> Result<(), Violation> {
        self.violation.clone().map_or(Ok(()), Err)
    }

    pub fn fail(&mut self, promise: Promise, what: String) {
        if self.is_excused(promise) {
            return;
        }
        tracing::error!("{promise:?}: {what}");
        self.violation.get_or_insert(Violation { promise, what });
    }

    pub fn request(&self, job: JobId) -> Option<&Request> {
        self.jobs.get(&self.parent_of(job)).map(|job| &job.request)
    }

    pub fn outcome(&self, job: JobId) -> Option<&Outcome> {
        Some(&self.jobs.get(&job)?.outcome.as_ref()?.1)
    }

    pub fn outcome_digest(&self, job: JobId) -> Option<Hash> {
        Some(self.jobs.get(&job)?.outcome.as_ref()?.0)
    }

    pub fn has_run(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|job| job.spawns > 0)
    }

    pub fn worker_time_ms(&self) -> u64 {
        self.worker_time_ms
    }

    pub fn note_request(
        &mut self,
        signed: &Signed,
        forbidden: Option<&'static str>,
        now: Duration,
    ) {
        self.jobs.entry(Request::id(signed)).or_insert(Job {
            request: codec::decode(&signed.body).expect("made by this program"),
            forbidden,
            open_at: now,
            spawns: 0,
            child: None,
            facts: Facts::default(),
            exit: None,
            as_tree: None,
            receipt: None,
            outcome: None,
            summary: None,
            turned_away: false,
            unknown: false,
            collected: false,
            given_up: false,
            met_a_gap: false,
            unpacked: BTreeMap::new(),
            is_judged: false,
        });
    }

    /// Its user is about to tell the worker that they have the result, or do not want it.
    pub fn note_release(&mut self, id: JobId, given_up: bool) {
        if let Some(job) = self.jobs.get_mut(&id) {
            (job.collected, job.given_up) = (true, job.given_up || given_up);
        }
    }

    pub fn note_revocation(&mut self, user: Address, informed: Option<Informed>) {
        self.revoked.remove(&user);
        self.revoked.extend(informed.map(|informed| (user, informed)));
    }

    pub fn note_spawn(&mut self, spawned: JobId, process: u64, now: Duration) {
        let id = self.parent_of(spawned);
        let Some(job) = self.jobs.get_mut(&id) else {
            return self.fail(Promise::P4, format!("job {id:?} ran, and nobody asked for it"));
        };
        (job.spawns, job.open_at) = (job.spawns + 1, now);
        job.child = Some(spawned).filter(|&it| it != id);
        let (user, was_unknown) =
            (job.request.user, job.unknown && !self.has_gap && !job.met_a_gap);
        let first = job.key().and_then(|key| self.keys.insert((user, key.into()), id));
        let consumes = job.request.task() == Some(REAGENT);
        // Each member has an instrument of its own.
        let is_guarded = job.request.task() == Some(GUARDED) && job.child.is_none();
        let left_in = is_guarded.then(|| self.in_instrument.replace(id));
        let knows = |by: &Informed| process == by.process || process >= by.from_process;
        if first.is_some_and(|first| first != id && !self.may_replace(id, first)) {
            self.fail(Promise::P1, format!("job {id:?} ran with the key of {first:?}"));
        } else if was_unknown {
            self.fail(Promise::P1, format!("job {id:?} started after it was called unknown"));
        } else if self.revoked.get(&user).is_some_and(knows) {
            self.fail(Promise::P4, format!("job {id:?} started after its user was revoked"));
        } else if let Some(Some(other)) = left_in {
            self.fail(Promise::P4, format!("job {id:?} started with no resume after {other:?}"));
        } else if consumes {
            self.use_up_reagent(id);
        }
        if process != 0 {
            self.check_spawn_in_set(id);
        }
        self.check_spawn_with_sources(id);
        self.review(id);
    }

    /// This job's task has exited or been cancelled. `None` says that the owner has resumed.
    pub fn note_instrument_clear(&mut self, of: Option<JobId>) {
        self.in_instrument.take_if(|job| of.is_none_or(|of| of == *job));
    }

    pub fn note_facts(&mut self, id: JobId, note: impl FnOnce(&mut Facts)) {
        self.jobs.get_mut(&self.parent_of(id)).map(|job| &mut job.facts).map(note);
    }

    pub fn note_exit(
        &mut self,
        id: JobId,
        code: i32,
        output: &Payload,
        as_tree: Option<Hash>,
        now: Duration,
    ) {
        if let Some(job) = self.jobs.get_mut(&self.parent_of(id)) {
            (job.exit, job.as_tree) = (Some((code, output.content())), as_tree);
            job.open_at = if job.outcome.is_none() { now } else { job.open_at };
        }
    }

    pub fn is_forgotten(&self, blob: BlobId) -> bool {
        self.forgotten.contains(&blob)
    }

    /// An early segment that was lost and dropped may be sealed again after a restart, under the same ID.
    pub fn note_stored_anew(&mut self, segment: BlobId) {
        self.forgotten.remove(&segment);
    }

    pub fn note_forgotten(&mut self, blob: BlobId, now: Duration) {
        self.forgotten.insert(blob);
        let owed =
            self.jobs.iter().find(|(_, job)| job.is_owed(now) && job.blobs().contains(&blob));
        if let Some((id, _)) = owed {
            self.fail(
                Promise::P3,
                format!("the result of job {id:?} was deleted while it was owed"),
            );
        }
    }

    /// A client has received this, and taken it for the worker's word.
    pub fn note_statement(&mut self, signed: &Signed, now: Duration) -> Option<Statement> {
        let digest = signed.digest();
        let statement = match self.verified.insert(digest) {
            true => Statement::verify(signed, &mut self.worker).ok(),
            false => codec::decode(&signed.body).ok(),
        };
        let Some(statement) = statement.filter(|statement| self.jobs.contains_key(&statement.job))
        else {
            self.fail(Promise::P5, "a client believed what the worker never signed".into());
            return None;
        };
        let id = statement.job;
        if let Err((promise, what)) = self.record(&statement, digest, now) {
            self.fail_job(id, promise, what);
        }
        self.review_key(id, &statement.verdict);
        self.review(id);
        Some(statement)
    }

    /// What a client has ended up showing its user as a job's result.
    pub fn check_result(&mut self, id: JobId, result: Option<Payload>) {
        let outcome = self.jobs.get(&id).and_then(|job| job.outcome.as_ref());
        if result.is_some() && outcome.map(|(_, outcome)| &outcome.output) != Some(&result) {
            self.fail(Promise::P5, format!("a client holds a wrong result for job {id:?}"));
        }
    }

    /// The jobs that have run or have a receipt, and whose outcome nobody has seen yet.
    pub fn unfinished(&self, now: Duration) -> impl Iterator<Item = JobId> {
        let ended = move |job: &Job| {
            job.outcome.is_some() || job.summary.is_some() || job.unknown && !job.is_owed(now)
        };
        let open = self.jobs.iter().filter(move |(_, job)| job.is_accepted() && !ended(job));
        open.map(|(id, _)| *id)
    }

    fn record(
        &mut self,
        statement: &Statement,
        digest: Hash,
        now: Duration,
    ) -> Result<(), (Promise, &'static str)> {
        let job = self.jobs.get_mut(&statement.job).expect("checked by the caller");
        if let Some(why) = job.facts.refute(&statement.verdict, job.spawns) {
            return Err((Promise::Truth, why));
        }
        match &statement.verdict {
            Verdict::Accepted => {
                self.worker_time_ms = self.worker_time_ms.max(statement.time_ms);
                if *job.receipt.get_or_insert(digest) != digest {
                    return Err((Promise::P6, "has two receipts, so the first was forgotten"));
                } else if statement.time_ms >= job.request.deadline_ms {
                    return Err((Promise::P4, "was accepted after its deadline"));
                }
            }
            Verdict::Ended(outcome) => {
                if job.outcome.get_or_insert_with(|| (digest, outcome.clone())).0 != digest {
                    return Err((Promise::P2, "has two outcomes"));
                } else if job.is_owed(now)
                    && job.blobs().iter().any(|id| self.forgotten.contains(id))
                {
                    return Err((Promise::P3, "has an outcome whose result was deleted"));
                }
            }
            Verdict::Refused(..)
            | Verdict::Alias(_)
            | Verdict::Conflict(..)
            | Verdict::Held(_)
            | Verdict::Claimed(..) => job.turned_away = true,
            Verdict::Unknown(_) => job.unknown = true,
            Verdict::Expired(summary) => job.summary = Some(summary.outcome_digest),
        }
        let is_dropped = match statement.verdict {
            Verdict::Unknown(_) => self.lost_with_three_disks != Some(statement.job),
            ref verdict => matches!(verdict, Verdict::Expired(_)),
        };
        let succeeded =
            matches!(statement.verdict, Verdict::Expired(it) if it.state == State::Succeeded);
        // A row has no key, so its result is kept only for a time, although its end is remembered.
        let is_awaited = !job.collected && job.request.row.is_none();
        match is_dropped && job.is_accepted() && job.is_owed(now) || succeeded && is_awaited {
            true => Err((Promise::P3, "was forgotten while it was owed")),
            false => Ok(()),
        }
    }

    fn use_up_reagent(&mut self, id: JobId) {
        let Some(reagent) = self.jobs[&id].reagent() else {
            return self.fail(Promise::P1, format!("job {id:?} used up a reagent without a key"));
        };
        let first = *self.reagents.entry(reagent.clone()).or_insert(id);
        if self.may_replace(id, first) {
            self.reagents.insert(reagent, id);
        } else if !self.may_replace(first, id) {
            self.fail(Promise::P1, format!("jobs {first:?} and {id:?} each had the one reagent"));
        }
    }

    fn review_key(&mut self, id: JobId, verdict: &Verdict) {
        let promise = match verdict {
            Verdict::Ended(outcome) => (outcome.started, outcome.key_scope),
            Verdict::Expired(summary) => (summary.started, summary.key_scope),
            _ => (None, None),
        };
        let job = &self.jobs[&id];
        // An analysis that has taken over a reagent's key keeps it from other users of its task.
        let is_rival = |(&rival, other): (&JobId, &Job)| {
            other.request.user != job.request.user
                && self.has_shared_key(rival)
                && (job.may_share_key() || job.request.task() == other.request.task())
                && other.reagent() == job.reagent()
        };
        if promise.1 == Some(KeyScope::Worker) && !self.has_shared_key(id) {
            self.fail(Promise::P1, format!("job {id:?} consumes nothing, and spent a key for all"));
        } else if promise == (Some(false), Some(KeyScope::Worker)) {
            self.use_up_reagent(id);
        } else if matches!(verdict, Verdict::Held(_)) && !self.jobs.iter().any(is_rival) {
            self.fail(Promise::P2, format!("job {id:?} was held up by a key that is not shared"));
        }
    }

    /// Facts may arrive in any order, so every one is checked against all the others.
    fn review(&mut self, id: JobId) {
        if let Some((promise, what)) = self.jobs[&id].contradiction() {
            self.fail_job(id, promise, what);
        } else if self.was_replaced_blindly(id) {
            self.fail(
                Promise::P1,
                format!("job {id:?} was replaced for an outcome that it did not have"),
            );
        }
    }
}

impl Job {
    fn is_accepted(&self) -> bool {
        self.spawns > 0 || self.receipt.is_some() || self.outcome.is_some()
    }

    fn is_owed(&self, now: Duration) -> bool {
        let has_result = self.outcome.as_ref().is_some_and(|(_, outcome)| outcome.output.is_some());
        let is_awaited = self.request.key.is_some() && has_result && !self.collected;
        !self.given_up && (is_awaited || now < self.open_at + RETENTION)
    }

    /// The stories misspell keys only with white space and case.
    fn key(&self) -> Option<&str> {
        self.request.key.as_deref().map(str::trim)
    }

    fn reagent(&self) -> Option<String> {
        self.key().map(str::to_uppercase)
    }

    fn may_share_key(&self) -> bool {
        matches!(self.request.task(), Some(REAGENT) | None)
    }

    fn blobs(&self) -> Vec<BlobId> {
        self.outcome.iter().flat_map(|it| &it.1.output).flat_map(Payload::blob_ids).collect()
    }

    fn contradiction(&self) -> Option<(Promise, &'static str)> {
        if self.spawns > 1 {
            return Some((Promise::P1, "ran twice"));
        } else if self.is_accepted() && self.turned_away {
            return Some((Promise::P1, "was both turned away and accepted or run"));
        } else if let Some(why) = self.forbidden.filter(|_| self.is_accepted()) {
            return Some((Promise::P4, why));
        }
        let (digest, outcome) = self.outcome.as_ref()?;
        let told = outcome.exit_code.zip(outcome.output.as_ref().map(Payload::content));
        // An interrupted job may have its exit code with only part of its output.
        let told = told.filter(|_| outcome.state != State::Interrupted);
        if self.summary.is_some_and(|summary| summary != *digest) {
            Some((Promise::P3, "has another outcome in the key ledger"))
        } else if outcome.note.contains(INPUTS_GONE) {
            Some((Promise::P6, "failed because its confirmed inputs were deleted"))
        } else if outcome.started == Some(false) && self.spawns > 0 {
            Some((Promise::P1, "ran, and its outcome says that it did not"))
        } else if outcome.started == Some(true)
            && outcome.ran_on.as_ref().map(|it| it.child) != self.child
        {
            Some((Promise::Truth, "has an outcome that does not name the child that ran"))
        } else if outcome.exit_code.is_some_and(|code| Some(code) != self.exit.map(|it| it.0)) {
            Some((Promise::P5, "has an exit code that its process did not have"))
        } else if (told.is_some() || outcome.state == State::Succeeded)
            && (told.is_none()
                || told != self.exit && told != self.exit.map(|it| it.0).zip(self.as_tree))
        {
            Some((Promise::P5, "has a result that its task did not make"))
        } else if outcome.state == State::Succeeded && outcome.exit_code != Some(0) {
            Some((Promise::P5, "failed, and is said to have succeeded"))
        } else {
            None
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = format!("{:?}", self.promise);
        // The numbered promises keep their capital.
        write!(f, "{}: {}", if name.len() > 2 { name.to_lowercase() } else { name }, self.what)
    }
}
