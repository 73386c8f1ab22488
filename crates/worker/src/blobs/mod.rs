//! Stores a worker's sealed results and inputs, on its own disk and on its mirrors.
//!
//! The [`Manager`] decides what is kept, copied, served and deleted, with no I/O. Its `Replicator`
//! works out what each mirror needs. [`BlobStore`] is its shell.

mod hollow;
mod manager;
mod operations;
mod output;
mod pick;
mod segments;
mod shelf;
mod store;
mod unpack;
mod whole;

pub use hollow::{has_holes_of_tree, is_hollow};
pub use manager::{Borrow, Call, Event, Lender, Manager, Output, Unpack};
pub use operations::{Check, Operation, check_hashes};
pub use output::{JobOutput, LARGE_BYTES, Opened, Survey, Trust, opened_blobs};
pub use pick::{ALL_FILES, Extent, Listed, Pick};
pub use segments::{
    Chunks, JobFiles, JobSegments, Look, Place, Plan, RealFiles, Rest, SegmentOp, Worked,
    remove_tables, saved_tables,
};
pub use shelf::Shelf;
pub use store::{BlobStore, BlobStoreConfig};
pub use unpack::{save_stored, unpack_inputs};
pub use whole::{ReadWhole, Writes, is_loss};

use sealrun_protocol::{Address, BlobId, JobId};
use sealrun_transfer::pieces::Pieces;

/// What a job needs a blob for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Purpose {
    /// The number tells each run of an upload from the earlier ones. It is 0 for an accepted job.
    Inputs(JobId, u32),
    Result(JobId),
    /// Segments, about which the mirrors are asked afresh. The number tells one call from the next.
    Tree(JobId, u32),
    /// A result whose outcome is signed. Nothing waits for it, so it gets no answer.
    Retained,
}

/// Room on this disk for copies, which is free and promised to nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// As it was measured.
    pub bytes: u64,
    /// What must stay free, for a writer that measures again as blocks come back.
    pub keep_free: u64,
}

/// The bytes that this disk lacks of the blobs that it keeps, and that may come back from the mirrors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Returning {
    /// Of those that have an allowance.
    pub admitted: u64,
    /// Of jobs' inputs that have none, and of blobs about which the disk is still being asked.
    pub needed: u64,
    /// Of results that have none.
    pub further: u64,
    /// The smallest allowance that would be of use, if any would.
    pub least: Option<u64>,
    /// How many [`Call::Allow`]s this reckons with.
    pub allowances: u64,
}

impl Allowance {
    pub const UNLIMITED: Self = Self { bytes: u64::MAX, keep_free: 0 };
}

/// How a segment of an unfinished job fares on the mirrors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    /// A quorum has it.
    Kept,
    Short,
    /// This disk lacks it, and the mirrors that answer cannot complete it among themselves.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlobEvent {
    /// It follows [`Call::KeepSegment`], and each change.
    Segment(JobId, BlobId, Copies),
    /// These mirrors have a job's result. `Kept` follows.
    Holders(JobId, Vec<Address>),
    /// The blob is synced on a quorum of the mirrors.
    Kept(Purpose),
    /// Neither this disk nor the mirrors have the blob, or it does not match its own hashes.
    Lost(Purpose),
    /// No whole copy of a job's result can be found for now. `Kept` or `Lost` may still follow.
    Missing(JobId),
    Unpacked {
        job: JobId,
        result: Result<(), String>,
    },
    /// A fault that may pass has stopped the unpacking, and what it had written is gone.
    UnpackLater(JobId, String),
    /// A job's inputs take this many bytes as files, which is more than it has. None was written.
    Outgrown(JobId, u64),
    /// It follows the sweep, each result that is retained, and each change.
    Returning(Returning),
    /// These pieces of a copy, which the job asked for, are on the disk. If it asked for none, these are all.
    Borrowed(JobId, BlobId, Pieces),
    /// What a job takes of its source with this index.
    Listed(JobId, usize, Result<Listed, String>),
    /// The indexes of the job's blobs that its user is to store. The mirrors have been told to take them.
    Lacking(JobId, Vec<u16>),
    /// This many bytes of an upload are on the disk, or need not be.
    Received(BlobId, u64),
    /// Whether every mirror of a pool has said that it cannot complete this input.
    Gone(BlobId, bool),
    /// The sweep has found an upload that no request names, with this many bytes. It stays.
    Parked(BlobId, u64),
    /// These mirrors hold every blob between them. It follows the sweep, and each later change of mirrors.
    Mirrored(Vec<Address>),
    /// The members that are up have all the readers that were set before this was asked for.
    ReadersStored(u64),
    /// A mirror has these, and the manager does not. They may be another copy's of this worker.
    Strays(Vec<BlobId>),
    /// How many blobs are not known to be both on this disk and on a quorum of these members.
    /// It is sent when that changes.
    Short(Vec<Address>, usize),
    /// Since this was asked for, a quorum has reported each blob of which anybody has a piece.
    Recounted(u64),
    /// A recount has begun, or its reading has got further. These members have finished theirs.
    Reread(Vec<Address>),
    /// The mirrors have more of a new result than ever before. It is sent once a second at most.
    Copying,
    /// A quorum of the mirrors has this many of a new result's first chunks. It is sent when that changes.
    Copied(BlobId, u32),
    /// This disk has lost a piece of a new result.
    Damaged(BlobId),
    /// The mirrors have no room for this upload after all.
    Refused(BlobId),
    /// Whether a new result is waiting for room on the mirrors. It is sent when that changes.
    Full(bool),
    /// Whether another worker's result needs the room of this one's segments. Likewise.
    GiveWay(bool),
}
