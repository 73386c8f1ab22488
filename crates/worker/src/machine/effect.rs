//! What the state machine asks of its shell.

use super::{Answer, DiskOp, Disposable, SaveSettings, StartPermit};
use crate::blobs::{Call, Pick, Purpose, SegmentOp};
use sealrun_protocol::{
    BlobId, JobId, SessionId,
    job::{Blob, Payload},
    message::Stream,
};
use sealrun_runner::Adoptee;
use std::{collections::HashSet, path::PathBuf};

/// Work for the shell's runner and blob store. Some have an answer, named here.
#[derive(Debug)]
pub enum Effect {
    /// The job's start is committed. Answer: [`Worker::handle_finished`].
    Launch(StartPermit),
    /// Takes over these jobs from earlier processes' supervisors, and kills their other tasks.
    /// Answer: [`Worker::handle_finished`], for each.
    Adopt(Vec<Adoptee>),
    /// The job's outcome is committed, so its supervisor may forget it.
    Acknowledge(JobId),
    Cancel(JobId),
    /// Answer: [`Worker::handle_recalled`], before any other call.
    Recall,
    /// Answer: [`Worker::handle_salvaged`].
    Salvage(JobId),
    /// Answer: [`Worker::handle_log`]. With a `blob`, it is read from that and not from the folder.
    ReadLog {
        session: SessionId,
        job: JobId,
        stream: Stream,
        offset: u64,
        blob: Option<Blob>,
    },
    /// Answer: [`Worker::handle_tried`]. `folder` is the runner's, if it has one.
    Pack {
        job: JobId,
        folder: Option<PathBuf>,
        op: DiskOp,
    },
    /// Answer: [`Worker::handle_worked`].
    Segments(JobId, SegmentOp),
    /// No more of those will come for this job, and its tables can go.
    CloseSegments(JobId),
    /// Counts what these running jobs have written. Answer: [`Worker::handle_measured`].
    Measure(Vec<JobId>),
    /// Deletes a job's folder.
    Discard(Disposable),
    /// Sets aside any output that a job's folder has, and deletes the rest.
    Rescue(JobId),
    /// This effect and the next are answered through [`Worker::handle_blob_event`].
    Keep(Purpose, Vec<Blob>),
    Unpack(JobId, Payload, Option<Box<Pick>>),
    Forget(BlobId),
    /// Any other call on the blob store.
    Blobs(Call),
    /// Writes each opened blob but these back into its job's folder, before any other effect. The
    /// journal loses track of one if another copy of the worker takes over while it is sealed.
    RestoreStrays(HashSet<BlobId>),
    /// Recovery is over. All other blobs can go, but for those of [`Worker::handle_tables`].
    /// Answer: [`Worker::handle_leftovers`].
    Sweep {
        blobs: HashSet<BlobId>,
    },
    SaveSettings(SaveSettings),
    /// A coordinator's book has changed, so any backup from before now must show as one. A restore
    /// that the start was told of has been acted on.
    RenewOrigin,
    /// The answer to the [`Command`] with this number.
    Answer(u64, Answer),
}
