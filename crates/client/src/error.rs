use crate::core::{NotLeft, Objection, PlanError};
use sealrun_protocol::JobId;
use std::{
    io,
    path::{Path, PathBuf},
};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. How a job ended is never an error: see [`crate::JobState`].
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    #[error(
        "there is no identity in {0:?}; run `sealrun init --relay URL` or `sealrun join` first"
    )]
    NoHome(PathBuf),
    #[error("this account has no home folder; set SEALRUN_HOME to a folder of your own")]
    NoHomeVariable,
    #[error("{path:?}: {problem}")]
    BadFile { path: PathBuf, problem: String },
    #[error(transparent)]
    Url(#[from] sealrun_link::UrlError),
    #[error("no worker is called {0:?}; see `sealrun workers`, or add it with `sealrun add`")]
    UnknownWorker(String),
    #[error("{0:?} cannot name a worker: use letters, digits, '-', '_' and '.'")]
    BadName(String),
    #[error("{0:?} already names another worker; choose another name, or remove that one")]
    NameTaken(String),
    #[error("no answer from worker {worker}: {why}")]
    Unreachable { worker: String, why: String },
    #[error(
        "the worker was not found on this home's relay, and its invitation names another ({0}); \
         a home uses one relay, so set SEALRUN_HOME to a new folder and join again"
    )]
    OtherRelay(String),
    #[error("worker {0} said no: {1}")]
    Denied(String, String),
    #[error(transparent)]
    Fleet(#[from] crate::FleetError),
    #[error("nothing was sent: {0}")]
    Plan(#[from] PlanError),
    /// `index` counts from 0. Unless it is the cause of [`Self::PartlySent`], no job of the batch was sent.
    #[error("job {} of the batch: {source}", index + 1)]
    Spec { index: usize, source: Box<Error> },
    /// `sent` has each job by its index in the batch.
    #[error("only {} of the batch's jobs were sent, and those may run: {cause}", sent.len())]
    PartlySent { sent: std::collections::BTreeMap<usize, JobId>, cause: Box<Error> },
    #[error("{0:?} names no file; write another job's file as sealrun://WORKER/KEY/PATH")]
    BadFileUrl(String),
    #[error("nothing was sent to replace a job: {0}")]
    BadReplace(String),
    #[error("{0} is no pool, and only a pool's jobs can be abandoned; cancel them without that")]
    NoPool(String),
    #[error("it was not sent, since it cannot take files from {name}: {why}")]
    BadSource { name: String, why: String },
    #[error("the parameter {0} is given twice. Nothing was sent; give it once")]
    GivenTwice(String),
    #[error(
        "a job takes at most 10,000 files for a parameter, or from other jobs, with 1 MiB of paths; give folders, or join them in two steps"
    )]
    TooManyFiles,
    #[error(
        "it was not sent, since it cannot take files from {0}: no job has that key so far. Submit \
         that job first, or give its whole ID if it has no key, or one with a '/'"
    )]
    NoSourceKey(String),
    #[error("it takes files from itself, or from jobs that wait for each other")]
    SourceCycle,
    #[error("no job here matches {0:?}; see `sealrun jobs`, or name it as WORKER/KEY")]
    NoSuchJob(String),
    #[error(
        "you have no job of your own with the key in {0:?} so far. A job that a colleague has shared \
         goes by its ID, which `sealrun jobs --worker {worker} --shared` shows. If a request of \
         yours may be on its way, cancelling that key makes sure that it never runs",
        worker = .0.split('/').next().unwrap_or_default()
    )]
    NoSuchKey(String),
    #[error(
        "{name} has spent the key {key:?} for the whole worker, and that job may have run; ask them \
         or the lab about it"
    )]
    KeyHeld { key: String, name: String },
    #[error("more than one job starts with {0:?}; give more of its ID")]
    Ambiguous(String),
    #[error(
        "this home has several jobs or requests with the key in {0:?}, and the worker has not said \
         which one has it; name one by its ID: {ids}",
        ids = Vec::from_iter(.1.iter().map(|job| format!("{job:.12}"))).join(", ")
    )]
    AmbiguousKey(String, Vec<JobId>),
    #[error("job {0} is not known to be over, and may be running; wait for it first")]
    NotOver(JobId),
    #[error(
        "the worker does not have the request of job {0:.12} at present, and asking does not send \
         it; `sealrun wait {0:.12}` does, and `sealrun cancel {0:.12}` withdraws it"
    )]
    Unsent(JobId),
    #[error(
        "job {0:.12} was {how} {1}. It stays pending, and may still run; \
         `sealrun wait {0:.12}` sends it once the worker is on, and `sealrun cancel {0:.12}` stops it",
        how = match .1 {
            NotLeft::Unconfirmed => "left on the worker's mirrors earlier, but",
            _ => "not left on the worker's mirrors:",
        }
    )]
    NotLeft(JobId, NotLeft),
    #[error(
        "the cancel of job {0:.12} was not left on the worker's mirrors: {1}. The job may still run; \
         `sealrun wait {0:.12}` sends the cancel once the worker is on"
    )]
    CancelNotLeft(JobId, NotLeft),
    #[error(
        "the pending job {0:.12} is not sent again: {1}. An earlier copy may still start it, so run \
         `sealrun cancel {0:.12}`. Repeat it with `again` (--again) only if it is meant to run"
    )]
    Withheld(JobId, Objection),
    #[error("nothing was sent, since an earlier job was not left on the worker's mirrors: {0}")]
    EarlierNotLeft(NotLeft),
    #[error("job {0} has no result; see its status")]
    NoResult(JobId),
    #[error("the worker no longer has the result of job {0}: its time there is over")]
    Expired(JobId),
    #[error(
        "the result was saved in a folder over 30 days ago, so this home no longer has it, and the \
         worker has not sent it again"
    )]
    NotKept,
    #[error("the result of job {0} was given up, by its user or the worker's owner")]
    Deleted(JobId),
    #[error("the result of job {0} was lost, with the disks of the worker and of its mirrors")]
    Lost(JobId),
    #[error("job {0} was not submitted from here with this identity, so it cannot be sent again")]
    NotOurs(JobId),
    #[error(
        "the worker signed two statements about job {0} that cannot both be true, so the job may \
         have run more than once; keep `sealrun proof` of it, and tell the worker's owner"
    )]
    Contradiction(JobId),
    #[error(
        "job {0} has no receipt yet and is signed with the present key; wait for it or cancel it"
    )]
    PendingJob(JobId),
    #[error(
        "the worker has not answered the cancel of job {0:.12}, and would not obey it from an \
         identity that was replaced; `sealrun wait {0:.12}` sends it once the worker is on"
    )]
    PendingCancel(JobId),
    #[error(
        "a job or a cancel of yours is left for {0}, which is off, and would not obey it from an \
         identity that was replaced; try again once it is on. If your key was stolen, have the \
         fleet's administrator revoke it now"
    )]
    PendingLeft(String),
    #[error("this home's identity was replaced after the client was opened; open a new client")]
    Replaced,
    #[error(
        "this home's identity was replaced during the wait for job {0:.12}, which goes on; wait for \
         it again, with a new command or client"
    )]
    ReplacedDuring(JobId),
    #[error(
        "the outbox {path:?} is damaged at byte {offset}, so a request that was sent may be missing \
         from it; `sealrun repair` keeps all that is readable"
    )]
    Damaged { path: PathBuf, offset: u64 },
    #[error(
        "all or part of {0:?} is missing from the outbox, so work that was sent could be sent again. \
         Let any copy of this home finish, or put that file back. If it is lost, run `sealrun repair`"
    )]
    Incomplete(PathBuf),
    #[error(
        "{0:?} is cut short, perhaps by a copy that did not finish. Before you synchronise this home, \
         copy that file again from a machine or backup that has it whole. If none has, add `.cut` to \
         its name, and run `sealrun repair` again"
    )]
    HalfCopied(PathBuf),
    #[error(
        "the time ran out while another process had {0:?} locked. It may be suspended, as by Ctrl-Z: \
         let it go on or end it, and try again"
    )]
    Locked(PathBuf),
    #[error(
        "another process has {0:?} locked, so the latest news of some jobs is not saved, and they may \
         be listed as open. Once it has ended, `sealrun status JOB` asks the worker again"
    )]
    Unsaved(PathBuf),
    #[error(
        "{path:?} is on a file system without locks ({cause}), which a home needs; set SEALRUN_HOME \
         to a folder on another disk and move the home there, or mount this one with locks (`flock`)"
    )]
    NoLocks { path: PathBuf, cause: io::Error },
    #[error(
        "that cursor is not from this home's list of events, which may have been lost or replaced; \
         begin again without one"
    )]
    BadCursor,
    #[error("the proof is not valid: {0}")]
    BadProof(String),
    #[error(transparent)]
    Files(#[from] sealrun_archive::Error),
    #[error("cannot pass on the job's output: {0}")]
    Output(io::Error),
    #[error("{path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
}

impl Error {
    /// A name for the cause that programs can rely on.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NoHome(_) | Self::NoHomeVariable => "no_home",
            Self::BadFile { .. } => "bad_file",
            Self::Url(_) => "bad_url",
            Self::UnknownWorker(_) => "unknown_worker",
            Self::BadName(_) => "bad_name",
            Self::NameTaken(_) => "name_taken",
            Self::Unreachable { .. } => "unreachable",
            Self::OtherRelay(_) => "other_relay",
            Self::Denied(..) | Self::Replaced | Self::ReplacedDuring(_) => "denied",
            Self::Fleet(error) => error.code(),
            Self::Plan(error) => error.code(),
            Self::Withheld(_, Objection::Elsewhere { .. } | Objection::Taken(_)) => "other_worker",
            Self::Withheld(_, Objection::Cancelled(_)) => "withdrawn",
            Self::Spec { source, .. } => source.code(),
            Self::PartlySent { .. } => "partly_sent",
            Self::BadFileUrl(_)
            | Self::BadSource { .. }
            | Self::NoSourceKey(_)
            | Self::SourceCycle => "bad_source",
            Self::GivenTwice(_) | Self::NoPool(_) => "usage",
            Self::TooManyFiles => "too_large",
            Self::BadCursor => "bad_cursor",
            Self::BadReplace(_) => "bad_replace",
            Self::NoSuchJob(_) => "no_such_job",
            Self::NoSuchKey(_) => "no_such_key",
            Self::KeyHeld { .. } => "key_held",
            Self::Ambiguous(_) | Self::AmbiguousKey(..) => "ambiguous_job",
            Self::NotOver(_) => "not_over",
            Self::Unsent(_)
            | Self::PendingJob(_)
            | Self::PendingCancel(_)
            | Self::PendingLeft(_) => "pending",
            Self::NotLeft(_, why) | Self::CancelNotLeft(_, why) | Self::EarlierNotLeft(why) => {
                why.code()
            }
            Self::NoResult(_) => "no_result",
            Self::Expired(_) | Self::NotKept => "expired",
            Self::Deleted(_) => "deleted",
            Self::Lost(_) => "lost",
            Self::NotOurs(_) => "not_ours",
            Self::Contradiction(_) => "contradiction",
            Self::Damaged { .. } | Self::Incomplete(_) | Self::HalfCopied(_) => "damaged_outbox",
            Self::Locked(_) | Self::Unsaved(_) => "home_locked",
            Self::NoLocks { .. } => "no_locks",
            Self::BadProof(_) => "bad_proof",
            Self::Files(error) => files_code(error),
            Self::Output(_) => "output",
            Self::Io { cause, .. } => io_code(cause),
        }
    }

    pub(crate) fn at_index(index: usize) -> impl Fn(Self) -> Self {
        move |error| Self::Spec { index, source: Box::new(error) }
    }

    /// Whether a key was stopped on its way to a second worker.
    pub fn is_for_other_worker(&self) -> bool {
        matches!(
            self,
            Self::Plan(
                PlanError::Elsewhere { .. }
                    | PlanError::MayBeReplaced { .. }
                    | PlanError::TwoWorkers(_)
                    | PlanError::Taken { .. }
                    | PlanError::Unanswered(_)
            ) | Self::Withheld(_, Objection::Elsewhere { .. } | Objection::Taken(_))
        )
    }

    pub(crate) fn without_index(self) -> Self {
        match self {
            Self::Spec { source, .. } => *source,
            other => other,
        }
    }

    /// The job that the error is about.
    pub fn job(&self) -> Option<JobId> {
        match self {
            Self::Spec { source, .. } => source.job(),
            Self::ReplacedDuring(job) => Some(*job),
            Self::Plan(
                PlanError::AlreadyOpen(job)
                | PlanError::KeyTaken(job)
                | PlanError::Cancelling(job)
                | PlanError::Elsewhere { job, .. }
                | PlanError::Misdirected { job, .. }
                | PlanError::Readers { job, .. },
            )
            | Self::Withheld(_, Objection::Elsewhere { job, .. } | Objection::Cancelled(job))
            | Self::Withheld(job, Objection::Taken(_))
            | Self::NotOver(job)
            | Self::Unsent(job)
            | Self::PendingJob(job)
            | Self::PendingCancel(job)
            | Self::NotLeft(job, _)
            | Self::CancelNotLeft(job, _)
            | Self::NoResult(job)
            | Self::Expired(job)
            | Self::Deleted(job)
            | Self::Lost(job)
            | Self::NotOurs(job)
            | Self::Contradiction(job) => Some(*job),
            _ => None,
        }
    }
}

/// Like [`Error::code`], for a failure of the operating system.
pub fn io_code(error: &io::Error) -> &'static str {
    use io::ErrorKind::*;
    match error.kind() {
        NotFound => "file_not_found",
        AlreadyExists => "file_exists",
        PermissionDenied | ReadOnlyFilesystem => "permission_denied",
        StorageFull | QuotaExceeded | FileTooLarge => "disk_full",
        AddrInUse => "address_in_use",
        _ => "io",
    }
}

fn files_code(error: &sealrun_archive::Error) -> &'static str {
    use sealrun_archive::Error::*;
    match error {
        Io { cause, .. } => io_code(cause),
        Version(_) | Malformed(_) | Mismatch(_) => "bad_archive",
        Nowhere => "result_unavailable",
        Exists(_) => "file_exists",
        Missing(_) => "no_such_file",
        Busy(_) => "folder_busy",
        Differs(_) => "files_differ",
        Changed(_) => "input_changed",
        _ => "bad_input",
    }
}

/// Names the path that an I/O error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;

    /// The same for the taking of a lock.
    fn locking(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Io { path: path.into(), cause })
    }

    fn locking(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::NoLocks { path: path.into(), cause })
    }
}
