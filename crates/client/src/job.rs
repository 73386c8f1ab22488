//! A job as users see it.

use crate::core::{Book, Entry, Hint, Said};
use sealrun_archive::{self as archive, Inline};
use sealrun_protocol::{
    Address, Hash, JobId, codec,
    job::{KeyScope, Params, Payload, Priority, Reason, Request, Span, State, Verdict},
    limits::RETENTION_MS,
};
use serde::{Deserialize, Serialize, Serializer};
use std::{
    fmt,
    fs::File,
    io::Read,
    path::PathBuf,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use utoipa::ToSchema;

/// Longer output is left to `logs` and `fetch`.
pub(crate) const MAX_TEXT_BYTES: usize = 64 * 1024;
pub(crate) const SUSPENDED: &str = "suspended, since it came from an identity that was replaced";
/// The last millisecond that RFC 3339 can write.
const END_OF_9999_MS: u64 = 253_402_300_799_999;

/// What is known of a job. Times are on this machine's clock, but for the two that say so.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct Job {
    #[schema(value_type = String)]
    pub job: JobId,
    /// The ID that was asked about. It differs from `job` when a key led to an earlier job.
    #[schema(value_type = String)]
    pub request: JobId,
    pub key: Option<String>,
    pub state: JobState,
    /// `None` where it may have started.
    pub started: Option<bool>,
    pub exit_code: Option<i32>,
    /// Where it is UTF-8 of at most 64 KiB.
    pub stdout: Option<String>,
    pub stderr: Option<String>,
    /// What its task's Python function returned.
    pub value: Option<serde_json::Value>,
    #[schema(value_type = Option<String>)]
    pub outcome_digest: Option<Hash>,
    #[schema(value_type = Option<String>)]
    pub receipt_digest: Option<Hash>,
    /// The digest of the task's definition that it was started under.
    #[schema(value_type = Option<String>)]
    pub definition: Option<Hash>,
    /// The member that ran it, if it was sent to a pool.
    pub ran_on: Option<String>,
    /// For whom the outcome says that the key is spent.
    #[schema(value_type = Option<String>)]
    pub key_scope: Option<KeyScope>,
    /// The worker has said that the result's time there is over.
    pub expired: bool,
    /// The result was given up.
    pub deleted: bool,
    /// The worker has said that it and its mirrors lost the result.
    pub lost: bool,
    /// The worker's local name, or else its address.
    pub worker: String,
    #[schema(value_type = String)]
    pub worker_address: Address,
    #[schema(value_type = Option<String>)]
    pub user: Option<Address>,
    pub task: Option<String>,
    #[schema(value_type = HashMap<String, String>)]
    pub params: Params,
    /// `None` if this home lacks the job's own request.
    #[schema(value_type = Option<String>)]
    pub priority: Option<Priority>,
    /// The parameters that are other jobs' files.
    pub sources: Vec<Input>,
    /// The worker's words on why it ended so.
    pub note: Option<String>,
    /// Why it was refused.
    #[schema(value_type = Option<String>)]
    pub reason: Option<Reason>,
    /// The job that has the key.
    #[schema(value_type = Option<String>)]
    pub conflicts_with: Option<JobId>,
    /// This home has the worker's signed word that that job never started.
    #[serde(skip)]
    pub conflict_never_started: bool,
    /// The other user who has spent the key for the whole worker.
    pub held_by: Option<String>,
    /// The other worker of the fleet that has the key.
    pub claimed_by: Option<String>,
    /// For a key that never starts here: another worker that this home gave it to, where it may have.
    pub other_worker: Option<String>,
    /// The job whose key it asked for, or whose row it retries.
    #[schema(value_type = Option<String>)]
    pub replaces: Option<JobId>,
    /// The job that has its key now, or may yet take it, as far as this home knows.
    #[schema(value_type = Option<String>)]
    pub replaced_by: Option<JobId>,
    /// It never started, but its worker has not just confirmed that no other job has its key.
    pub may_be_replaced: bool,
    /// Roughly how many jobs will start before it.
    pub queue_place: Option<u64>,
    /// What holds it up, if that is known. A hint only.
    pub waiting: Option<String>,
    /// It came from an identity that has been replaced. See [`crate::Client::release`].
    pub suspended: bool,
    /// The worker has just said that it has no record of it.
    #[serde(skip)]
    pub is_missing: bool,
    /// Its receipt was in the home before this client asked.
    #[serde(skip)]
    pub was_accepted: bool,
    pub cancel_requested: bool,
    /// See [`Entry::is_withdrawn`].
    #[serde(skip)]
    pub is_withdrawn: bool,
    pub upload: Option<Upload>,
    /// While a large result is on its way: how much its task has written, and how much of that is on
    /// the mirrors. Both are hints.
    pub written_bytes: Option<u64>,
    pub delivered_bytes: Option<u64>,
    #[schema(value_type = Option<String>)]
    pub submitted_at: Option<Time>,
    /// For a pending request: the worker will not accept it after this. It may have already.
    #[schema(value_type = Option<String>)]
    pub may_start_until: Option<Time>,
    /// For a pending request that waits on the worker's mirrors: until when. That is no receipt.
    #[schema(value_type = Option<String>)]
    pub left_until: Option<Time>,
    /// A cancel waits there. It promises nothing until the worker has answered it.
    pub cancel_left: bool,
    /// When its task began and was over, by the worker's own clock. Its outcome says so.
    #[schema(value_type = Option<String>)]
    pub started_at: Option<Time>,
    #[schema(value_type = Option<String>)]
    pub exited_at: Option<Time>,
    /// What its processes used. Its outcome says so.
    #[serde(rename = "cpu_seconds", serialize_with = "seconds")]
    #[schema(value_type = Option<f64>)]
    pub cpu_time: Option<Duration>,
    pub peak_memory_bytes: Option<u64>,
    #[schema(value_type = Option<String>)]
    pub ended_at: Option<Time>,
    /// When the worker last answered.
    #[schema(value_type = Option<String>)]
    pub last_seen: Option<Time>,
    /// For a large result that has no key and has not been fetched: from when the worker may drop it.
    #[schema(value_type = Option<String>)]
    pub expires_at: Option<Time>,
    pub result_bytes: Option<u64>,
    /// The files that it left, with bytes that are not UTF-8 replaced. Once they have been saved,
    /// these are the paths that they were saved as.
    pub files: Vec<String>,
    /// What was saved under another path, because this system cannot hold its own.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub renamed: Vec<Renamed>,
    /// Whether `files`, `stdout` and `stderr` are filled in. A large result's must be fetched.
    pub listed: bool,
    /// The worker signed statements that cannot both be true.
    pub contradiction: bool,
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum JobState {
    /// No receipt yet. It may still run, and may have started.
    #[default]
    Pending,
    Accepted,
    Running,
    Succeeded,
    Failed,
    Cancelled,
    Interrupted,
    /// This request never started and cannot. That says nothing of others with its key.
    Refused,
    /// The worker can no longer tell whether it ran.
    Unknown,
    /// Its key belongs to other content, another user or another worker, whose job may have run.
    Conflict,
}

/// A file of another job's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Input {
    pub param: String,
    #[schema(value_type = String)]
    pub worker_address: Address,
    #[serde(serialize_with = "as_typed")]
    #[schema(value_type = String)]
    pub job: JobId,
    pub path: String,
    /// Of the outcome that it came from, once this job has ended after starting with it. A job
    /// with over 256 inputs signs only the digests of groups.
    #[schema(value_type = Option<String>)]
    pub outcome_digest: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Renamed {
    /// As the task left it, with bytes that are not UTF-8 replaced.
    pub name: String,
    pub saved_as: String,
}

/// Bytes of input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct Upload {
    pub done: u64,
    pub total: u64,
}

/// Milliseconds since 1970. It is shown and serialised as RFC 3339.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

fn as_typed<S: serde::Serializer>(job: &JobId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&job.as_typed())
}

impl Input {
    fn all(request: &Request, entry: &Entry) -> Vec<Self> {
        let digest = |index: usize| match entry.verdict()? {
            Verdict::Ended(outcome) => outcome.sources.as_ref()?.get(index).copied(),
            _ => None,
        };
        let sources = request.sources.iter().flatten().enumerate();
        let inputs = sources.flat_map(|(index, source)| {
            source.files.iter().map(move |(param, path)| Self {
                param: param.clone(),
                worker_address: source.worker,
                job: source.job,
                path: path.clone(),
                outcome_digest: digest(index).filter(|_| !source.job.is_short()),
            })
        });
        inputs.collect()
    }
}

impl Job {
    /// The view of a job in a book, at `wall_ms` on this machine's clock.
    pub fn of(book: &Book, request: JobId, wall_ms: u64) -> Option<Self> {
        let (job, entry) = book.answering(request)?;
        if let Some(view) = book.aim_of(entry).and_then(|own| Self::of(book, own, wall_ms)) {
            let cancel_left =
                entry.is_cancel_left() && (view.cancel_left || !view.cancel_requested);
            return Some(Self { request, cancel_requested: true, cancel_left, ..view });
        }
        let local = |time_ms| Time(book.local_ms(entry.worker, time_ms));
        // An alias has the same content, and its request is always at hand.
        let asked = book.job(request)?;
        let body = entry.request.as_ref().map(|(body, _)| body);
        let content = body.or(asked.request.as_ref().map(|r| &r.0)).filter(|r| r.task().is_some());
        let pinned = book.worker(entry.worker).filter(|pinned| pinned.card.is_some());
        let mut view = Self {
            job,
            request,
            key: entry.key.clone(),
            state: JobState::of(entry),
            started: entry.running.then_some(true),
            receipt_digest: entry.receipt.as_ref().map(Said::digest),
            worker: book.name_of(entry.worker),
            worker_address: entry.worker,
            user: body.map(|body| body.user),
            priority: body.map(|body| body.priority.unwrap_or_default()),
            task: content.and_then(|body| body.task()).map(Into::into),
            params: content.map(|body| body.all_params().into_owned()).unwrap_or_default(),
            sources: content.map(|body| Input::all(body, entry)).unwrap_or_default(),
            is_missing: entry.hint == Some(Hint::Missing),
            was_accepted: entry.receipt.is_some() && !entry.is_receipt_new,
            replaces: entry.request.as_ref().and_then(|it| it.0.retried()),
            cancel_requested: entry.cancel,
            is_withdrawn: entry.is_withdrawn(),
            cancel_left: entry.is_cancel_left() && entry.is_open(),
            deleted: entry.deleted,
            lost: entry.is_lost(),
            submitted_at: entry.made_ms.or(asked.made_ms).map(Time),
            ended_at: entry.last_word.as_ref().map(|said| Time(book.signed_ms(entry, said))),
            last_seen: pinned.map(|pinned| Time(pinned.seen_ms)),
            expires_at: book.unfetched_until(entry).map(Time),
            contradiction: entry.contradiction.is_some() || asked.contradiction.is_some(),
            ..Self::default()
        };
        if view.state != JobState::Succeeded {
            view.replaced_by = book.replacement_of(job).map(|(heir, _)| heir);
        }
        if view.state == JobState::Pending {
            view.may_start_until = body.map(|body| local(body.deadline_ms));
            view.left_until = view.may_start_until.filter(|_| entry.is_left());
        }
        match &entry.last_word {
            Some(_) => view.settle(book, entry, wall_ms),
            None => view.explain(entry),
        }
        Some(view)
    }

    /// Whether the task never started, and nobody can start it there: a job with no key, or one
    /// whose key is spent for every user, and that has no [`Job::other_worker`]. Only then is it safe
    /// to go to another worker.
    pub fn never_will(&self) -> bool {
        self.never_will_as_saved() && !self.may_be_replaced
    }

    pub(crate) fn never_will_as_saved(&self) -> bool {
        let is_for_all = self.key.is_none() || self.key_scope == Some(KeyScope::Worker);
        let has_outcome = self.outcome_digest.is_some() && !self.contradiction;
        let is_final = has_outcome && self.replaced_by.is_none();
        is_final && self.started == Some(false) && is_for_all && self.other_worker.is_none()
    }

    /// Whether, with its worker's word, it would tell its user to take what its key names to another.
    pub(crate) fn frees_key(&self) -> bool {
        self.key.is_some() && self.never_will_as_saved()
    }

    pub(crate) fn has_result(&self) -> bool {
        self.result_bytes.is_some() && !self.expired
    }

    /// Whether the job has a result that holds no files.
    pub fn is_only_output(&self) -> bool {
        self.listed && self.files.is_empty()
    }

    /// Whether `stdout` and `stderr` are the whole result.
    pub fn is_whole(&self) -> bool {
        self.is_only_output() && self.stdout.is_some() && self.stderr.is_some()
    }

    /// Whether it has a result of which the text and the file names could not be fetched.
    pub fn lacks_listing(&self) -> bool {
        self.result_bytes.is_some() && !self.listed && !self.expired
    }

    /// Fills in the text and the file names from a result that has been saved.
    pub fn show_saved(&mut self, saved: &archive::Saved) {
        let read = |path: &Option<PathBuf>| {
            let mut bytes = Vec::new();
            if let Some(path) = path {
                File::open(path)
                    .ok()?
                    .take(MAX_TEXT_BYTES as u64 + 1)
                    .read_to_end(&mut bytes)
                    .ok()?;
            }
            Some(bytes)
        };
        self.show_output(
            [read(&saved.stdout).as_deref(), read(&saved.stderr).as_deref()],
            &saved.files,
        );
        let show = |it: &archive::Renamed| Renamed {
            name: String::from_utf8_lossy(&it.path).into(),
            saved_as: it.saved_as.clone(),
        };
        self.renamed = saved.renamed.iter().map(show).collect();
    }

    /// One that is gone counts, so that asking for it fails and does not give nothing.
    pub fn has_something_to_save(&self) -> bool {
        let is_gone = self.expired && self.outcome_digest.is_some() && self.started != Some(false);
        self.state == JobState::Succeeded || self.lost || self.result_bytes.is_some() || is_gone
    }

    /// Lists only these files. It is then not [`listed`](Self::listed), since the result has more.
    pub fn show_some_saved(&mut self, saved: &archive::Saved) {
        let streams = (self.stdout.take(), self.stderr.take());
        self.show_saved(saved);
        ((self.stdout, self.stderr), self.listed) = (streams, false);
    }

    pub(crate) fn show_output(&mut self, streams: [Option<&[u8]>; 2], files: &[archive::Entry]) {
        [self.stdout, self.stderr] = streams.map(|bytes| {
            str::from_utf8(bytes.filter(|b| b.len() <= MAX_TEXT_BYTES)?).ok().map(Into::into)
        });
        self.listed = true;
        let files = files.iter().filter(|file| file.kind != archive::Kind::Folder);
        self.files = files.map(|file| String::from_utf8_lossy(&file.path).into()).collect();
    }

    pub(crate) fn show_run(&mut self, ran: Span) {
        (self.started_at, self.exited_at) = (Some(Time(ran.started_ms)), Some(Time(ran.exited_ms)));
        self.cpu_time = ran.cpu_ms.map(Duration::from_millis);
        self.peak_memory_bytes = ran.peak_memory_bytes;
    }

    fn settle(&mut self, book: &Book, entry: &Entry, wall_ms: u64) {
        let Some(said) = &entry.last_word else { return };
        // A result that cannot be read is left unlisted.
        let blank = || codec::decode(&entry.abridged()?.blank()?.body).ok();
        match said.whole().ok().or_else(blank).unwrap_or_else(|| said.statement.clone()).verdict {
            Verdict::Ended(outcome) => {
                (self.started, self.exit_code) = (outcome.started, outcome.exit_code);
                self.note = Some(outcome.note).filter(|note| !note.is_empty());
                self.outcome_digest = Some(said.digest());
                let value = outcome.value.filter(|_| !entry.deleted);
                self.value = value.and_then(|text| serde_json::from_str(&text).ok());
                outcome.ran.into_iter().for_each(|ran| self.show_run(*ran));
                let age_ms =
                    wall_ms.saturating_sub(book.local_ms(entry.worker, said.statement.time_ms));
                // Nothing is signed about a job with no key once it has been dropped.
                let is_forgotten = self.key.is_none() && entry.hint == Some(Hint::Missing);
                self.expired = (entry.dropped.is_some() && !self.lost)
                    || entry.deleted
                    || (is_forgotten && age_ms > RETENTION_MS);
                self.ran_on = outcome.ran_on.as_ref().map(|it| it.name.clone());
                (self.definition, self.key_scope) = (outcome.definition, outcome.key_scope);
                match outcome.output {
                    _ if entry.deleted => {}
                    Some(Payload::Inline(bytes)) => {
                        self.result_bytes = Some(said.inline_bytes);
                        if let Ok(all) = Inline::read(&bytes) {
                            let is_known =
                                |bytes: &&[u8]| bytes.is_empty() || entry.abridged().is_none();
                            self.show_output(
                                [all.stdout, all.stderr].map(|it| Some(it).filter(is_known)),
                                &all.files,
                            );
                            self.listed = [all.stdout, all.stderr].iter().all(is_known);
                        }
                    }
                    Some(large) => self.result_bytes = Some(large.size()),
                    None => self.show_output([Some(&[]); 2], &[]),
                }
            }
            Verdict::Expired(summary) => {
                (self.started, self.exit_code) = (summary.started, summary.exit_code);
                self.outcome_digest = Some(summary.outcome_digest);
                (self.expired, self.ended_at) = (!self.lost, None);
                self.key_scope = summary.key_scope;
            }
            Verdict::Refused(reason, note) => {
                (self.started, self.reason, self.note) = (Some(false), Some(reason), Some(note));
            }
            Verdict::Unknown(note) => self.note = Some(note),
            Verdict::Held(name) => {
                self.note = Some(format!("{name} has spent its key on this worker"));
                self.held_by = Some(name);
            }
            Verdict::Claimed(name, _) => {
                self.note = Some(format!("its key is spent on the worker {name}"));
                self.claimed_by = Some(name);
            }
            Verdict::Conflict(first, what) => {
                self.conflict_never_started = book.job(first).is_some_and(Entry::never_started);
                (self.conflicts_with, self.note) = (Some(first), what)
            }
            Verdict::Accepted | Verdict::Alias(_) => {}
        }
    }

    fn explain(&mut self, entry: &Entry) {
        let hinted = match &entry.hint {
            Some(Hint::NotNow(why)) => Some(why.to_string()),
            Some(Hint::Storing(_)) => {
                Some("the task has exited, and its result is being stored".into())
            }
            Some(Hint::Missing) if entry.receipt.is_none() => {
                Some("the worker does not have the request at present".into())
            }
            Some(Hint::Missing) => Some("the worker has no record of it at present".into()),
            Some(Hint::Invalid(why)) => Some(format!("the worker cannot use the request: {why}")),
            Some(Hint::Queued(ahead)) => {
                self.queue_place = Some(*ahead).filter(|_| !entry.running);
                None
            }
            Some(Hint::Suspended) => Some(SUSPENDED.into()),
            None => None,
        };
        (self.written_bytes, self.delivered_bytes) =
            entry.announced.as_ref().map(|it| (it.written_bytes, it.delivered_bytes)).unzip();
        self.suspended = entry.hint == Some(Hint::Suspended);
        self.waiting = entry.waiting.as_ref().map(ToString::to_string).or(hinted);
    }
}

impl JobState {
    /// Whether the worker has signed its last word.
    pub fn is_over(self) -> bool {
        self > Self::Running
    }

    /// What the command line exits with.
    pub fn exit_code(self) -> u8 {
        match self {
            Self::Succeeded => 0,
            Self::Failed => 10,
            Self::Cancelled => 11,
            Self::Interrupted => 12,
            Self::Refused => 13,
            Self::Pending | Self::Accepted | Self::Running => 14,
            Self::Unknown => 15,
            Self::Conflict => 16,
        }
    }

    pub(crate) fn of(entry: &Entry) -> Self {
        match entry.verdict() {
            Some(Verdict::Ended(outcome)) => outcome.state.into(),
            Some(Verdict::Expired(summary)) => summary.state.into(),
            Some(Verdict::Refused(..)) => Self::Refused,
            Some(Verdict::Conflict(..) | Verdict::Held(_) | Verdict::Claimed(..)) => Self::Conflict,
            // An honest worker never makes an alias of an alias.
            Some(Verdict::Unknown(_) | Verdict::Alias(_)) => Self::Unknown,
            _ if entry.receipt.is_none() => Self::Pending,
            _ if entry.running => Self::Running,
            _ => Self::Accepted,
        }
    }
}

impl From<State> for JobState {
    fn from(state: State) -> Self {
        match state {
            State::Succeeded => Self::Succeeded,
            State::Failed => Self::Failed,
            State::Cancelled => Self::Cancelled,
            State::Interrupted => Self::Interrupted,
        }
    }
}

impl fmt::Display for JobState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl Time {
    pub fn system(self) -> SystemTime {
        UNIX_EPOCH + Duration::from_millis(self.0.min(END_OF_9999_MS))
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_rfc3339_millis(self.system()).fmt(f)
    }
}

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

fn seconds<S: Serializer>(time: &Option<Duration>, serializer: S) -> Result<S::Ok, S::Error> {
    time.map(|it| it.as_millis() as f64 / 1000.0).serialize(serializer)
}
