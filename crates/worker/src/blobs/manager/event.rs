//! What the manager is told, and what it asks for.

use super::Borrow;
use crate::blobs::{Allowance, BlobEvent, Operation, Pick, Purpose};
use sealrun_archive::Error;
use sealrun_protocol::{
    Address, BlobId, JobId, PublicKeys,
    job::{Blob, Payload},
    policy::Readers,
    route::{LinkCommand, LinkEvent, MirrorInfo, Route},
};
use sealrun_transfer::{
    answer::Answer,
    download::Batch,
    replicator::Outgoing,
    stored::{Contents, Stored},
};
use std::{collections::HashSet, path::PathBuf, sync::Arc};

/// What the worker wants of its blobs. The answers are [`BlobEvent`]s.
#[derive(Clone, Debug)]
pub enum Call {
    /// The members, and those that have left the set. These are read from, and never written to.
    SetMirrors(Vec<PublicKeys>, Vec<PublicKeys>),
    /// Which of them the lab runs itself. No mirror is told to fetch from another before this.
    SetLabsOwn(Vec<Address>),
    /// For a pool, before any other call. It then hears which inputs are `Gone`.
    LeaveInputsOnMirrors,
    /// Where the relay says that its mirrors are, and which are up.
    SetNodes(Vec<MirrorInfo>),
    /// The journal has seen a mirror restart, and its disk may be older than it was.
    Ping,
    /// This mirror has forgotten the journal, so nothing that it has said of the blobs holds.
    Doubt(Address),
    /// From now on each blob is kept whole on this disk and on a quorum of the mirrors. It
    /// is repeated after each start. Answer: one `Kept` or `Lost` for them all.
    Keep(Purpose, Vec<Blob>),
    /// The same, for blobs that this user has yet to store on the mirrors, or has left in their tray
    /// there. Harmless to repeat. Answer, meanwhile: `Lacking`.
    Expect(Purpose, Address, Vec<Blob>),
    /// This segment is about to be sealed. It goes to the holders of the job's others.
    Join(JobId, BlobId),
    /// Keeps a segment of an unfinished job on a quorum, whether or not this disk has it. One that
    /// `is_early` is sent last. Answer: `Segment`.
    KeepSegment {
        job: JobId,
        blob: Blob,
        is_early: bool,
    },
    /// Pulls what this disk lacks of a segment. Its tree is not `Kept` before that.
    Complete(BlobId),
    /// Room for the blobs that this disk lacks. Answer: `Returning`.
    Allow(Allowance),
    /// These are the blobs of the result that waits for room on the mirrors, if any. Answer: `GiveWay`.
    QueueForRoom(Vec<Blob>),
    /// From the mirrors if need be. Answer: `Unpacked`, `UnpackLater` or `Outgrown`.
    Unpack(Unpack),
    /// Fetches pieces of another worker's blob. Harmless to repeat. Answer: `Borrowed`.
    Borrow(Box<Borrow>),
    /// The job no longer needs that copy, which goes with the last such job.
    GiveBack(JobId, BlobId),
    /// Finds a job's files in a result's listing. Answer: `Listed`.
    List(JobId, Payload, Box<Pick>),
    /// Nobody needs this input for now. Its copies stay, and none is made.
    Park(BlobId),
    /// Deletes it from this disk too. The mirrors' copies stay until `DropStrays`.
    Evict(BlobId),
    /// The audiences that may download the blob, from this disk and from the mirrors. The first is
    /// that of the job's own user, and must be there.
    SetReaders(BlobId, Vec<Address>),
    /// Answer: `ReadersStored`, with this number. It replaces an earlier one.
    ConfirmReaders(u64),
    /// Asks the mirrors afresh about every blob. Answer: `Recounted`, with this number.
    Recount(u64),
    /// Who is in which audience from now on. The mirrors have that from the policy.
    SetAccess(Arc<Readers>),
    /// A client waits there for a result that is about to be sealed. If that is small, the
    /// datagrams that take it to the mirrors take it to the client too.
    Push(BlobId, Route),
    /// A keyed result awaits its user. Unless it is delivered soon, every member gets a copy.
    Uncollected(Vec<BlobId>),
    Delivered(BlobId),
    /// Deletes a blob, here and on the mirrors. It must follow a commit that shows nobody needs it.
    Forget(BlobId),
    /// Forgets each blob on this disk that is neither one of these nor named in an earlier call.
    Sweep(HashSet<BlobId>),
    /// Looks for blobs on the mirrors that nobody needs. Answer: `Strays`.
    FindStrays,
    /// Has the mirrors drop those that have not come into use meanwhile.
    DropStrays(Vec<BlobId>),
}

#[derive(Clone, Debug)]
pub struct Unpack {
    pub job: JobId,
    pub payload: Payload,
    /// For a result that is one of the job's sources.
    pub pick: Option<Box<Pick>>,
    pub dest: PathBuf,
    /// The most that a job's own inputs may take as files.
    pub room: u64,
    /// The bytes that are promised to running jobs, which need inodes too.
    pub owed: u64,
}

pub enum Event {
    Call(Call),
    /// A result is being sealed into this.
    Packing {
        id: BlobId,
        count: u32,
        stored: Arc<Stored>,
    },
    Held(BlobId, Contents),
    Unreadable(BlobId),
    /// An [`Operation::Load`] has ended, after any event that it caused.
    Loaded(BlobId),
    /// Likewise for one blob of an [`Operation::Verify`].
    Verified(BlobId),
    /// The blobs on the disk, with the bytes of each that is an upload.
    Found(Vec<(BlobId, Option<u64>)>),
    Stored {
        id: BlobId,
        transfer: u64,
        batch: Batch,
        bad: Result<Vec<u32>, Error>,
    },
    /// An [`Operation::Remove`] has failed. `Removed` still follows.
    Unremoved(BlobId),
    Removed(BlobId),
    /// For the worker, as it is.
    Answer(BlobEvent),
    /// `Ok(false)` if a piece was missing or damaged.
    Unpacked(Unpack, Result<bool, Error>),
}

pub enum Output {
    Worker(BlobEvent),
    Send(LinkCommand),
    /// Orders to mirrors, which must leave in the order that they were polled.
    Dispatch(Outgoing),
    /// To a user's pull.
    Answer(Answer),
    Disk(Operation),
    /// With the payload's blobs, or their copy. Answer: [`Event::Unpacked`].
    Unpack(Unpack, Vec<Arc<Stored>>),
}

impl Unpack {
    pub(super) fn copy(&self) -> Option<BlobId> {
        self.pick.as_ref()?.copy
    }
}

impl Call {
    /// What the manager needs to know of an event on the worker's control links.
    pub fn for_hint(event: &LinkEvent) -> Option<Self> {
        match event {
            LinkEvent::Mirrors(nodes) => Some(Self::SetNodes(nodes.clone())),
            _ => None,
        }
    }

    pub(super) fn keeps_blobs(&self) -> bool {
        matches!(self, Self::Keep(..) | Self::Expect(..) | Self::Unpack(_))
    }

    /// The blobs whose files it needs.
    pub(super) fn blobs(&self) -> Vec<BlobId> {
        match self {
            Self::Keep(_, blobs) | Self::Expect(.., blobs) => {
                blobs.iter().map(|it| it.id).collect()
            }
            Self::Unpack(unpack) => unpack.payload.blob_ids(),
            Self::KeepSegment { blob, .. } => vec![blob.id],
            Self::Borrow(borrow) => vec![borrow.copy],
            Self::Forget(id) | Self::Park(id) | Self::Evict(id) | Self::GiveBack(_, id) => {
                vec![*id]
            }
            _ => Vec::new(),
        }
    }
}
