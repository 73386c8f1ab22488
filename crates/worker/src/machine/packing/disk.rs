//! What packing asks of the disk. The shell does it on threads, and the simulator fakes it.

use super::{Sealed, Stored};
use crate::blobs::{Opened, ReadWhole, Survey, Trust, Writes};
use sealrun_protocol::{
    Hash,
    job::{Blob, Payload},
};
use std::{io, ops::Range};

/// One job's output, and the blob that it is sealed into. Any call may block, fail part-way and
/// be made again. None decides anything.
pub trait OutputDisk: Writes {
    type Error: Into<io::Error>;

    /// Lists what fits in an archive, with at most `limit` bytes of contents. `None` if the folder
    /// is gone. A file with a hole that [`Self::release`] may have made is left out.
    fn survey(&self, limit: u64) -> Result<Option<Survey>, Self::Error>;

    /// The hash of each chunk of what was surveyed.
    fn hash(&self) -> Result<Vec<Hash>, Self::Error>;

    /// Makes what was surveyed outlast a power cut.
    fn sync(&self) -> Result<(), Self::Error>;

    /// Finds which chunks of a blob the disk lacks. `limit` is that of the survey that it came from.
    fn open(&self, blob: &Blob, limit: u64, trust: Trust) -> Result<Opened, Self::Error>;

    /// Seals and syncs a chunk of the open blob. Returns false, and stores nothing, if the output
    /// no longer has the bytes that the blob's hash names.
    fn seal(&self, chunk: u32) -> Result<bool, Self::Error>;

    /// Marks the folder as hollow, and gives back the blocks of output that these chunks hold.
    fn release(&self, chunks: Range<u32>) -> Result<(), Self::Error>;

    /// Undoes [`Self::release`] from what the disk has of this blob, and syncs. Returns false if
    /// the blob may have bytes that it cannot give now. A trusted folder that has other data gets
    /// back only what it released.
    fn restore(&self, blob: &Blob, trust: Trust) -> Result<bool, Self::Error>;

    /// Deletes the files that this blob holds whole, if this disk has released any of it. Otherwise
    /// it may have been made from another copy of the folder. With no blob, a tree holds what was surveyed.
    fn prune(&self, blob: Option<&Blob>) -> Result<(), Self::Error>;

    /// Syncs the folder, and moves it to where only the worker's owner removes it.
    fn set_aside(&self) -> Result<(), Self::Error>;
}

/// One call of [`OutputDisk`]. Those that destroy output need a proof that it is stored.
#[derive(Clone, Debug)]
pub enum DiskOp {
    Survey { limit: u64 },
    Hash { syncs: bool },
    Open { blob: Blob, limit: u64, trust: Trust },
    Seal(u32),
    Release(Sealed),
    Restore(Blob, Trust),
    Prune(Stored),
    SetAside,
}

/// A disk operation that has been tried.
#[derive(Debug)]
pub struct Tried {
    pub(super) op: DiskOp,
    pub(super) result: io::Result<Done>,
}

#[derive(Debug)]
pub(super) enum Done {
    /// With the survey's inline archive, if it has made one.
    Surveyed(Option<(Survey, Option<ReadWhole<Payload>>)>),
    Hashed(ReadWhole<Vec<Hash>>),
    Opened(Opened),
    Sealed(u32),
    Changed(u32),
    Released(u32),
    /// Whether the blob is of no more use.
    Restored(bool),
    Pruned,
    SetAside,
}

impl DiskOp {
    pub fn perform(self, disk: &impl OutputDisk) -> Tried {
        let result = self.try_on(disk);
        let result = result.inspect_err(|error| tracing::debug!(%error, "a disk operation failed"));
        Tried { op: self, result }
    }

    fn try_on(&self, disk: &impl OutputDisk) -> io::Result<Done> {
        let done = match self {
            &Self::Survey { limit } => {
                let check = |mut survey: Survey| {
                    let inline = survey.inline.take().map(|it| ReadWhole::check(it, disk));
                    io::Result::Ok((survey, inline.transpose()?))
                };
                let survey = disk.survey(limit).map_err(Into::into)?;
                Ok(Done::Surveyed(survey.map(check).transpose()?))
            }
            &Self::Hash { syncs } => {
                let chunks = ReadWhole::check(disk.hash().map_err(Into::into)?, disk)?;
                if syncs { disk.sync() } else { Ok(()) }.map(|()| Done::Hashed(chunks))
            }
            Self::Open { blob, limit, trust } => disk.open(blob, *limit, *trust).map(Done::Opened),
            &Self::Seal(chunk) => disk
                .seal(chunk)
                .map(|same| if same { Done::Sealed(chunk) } else { Done::Changed(chunk) }),
            Self::Release(Sealed(chunks)) => {
                disk.release(chunks.clone()).map(|()| Done::Released(chunks.end))
            }
            Self::Restore(blob, trust) => disk.restore(blob, *trust).map(Done::Restored),
            Self::Prune(Stored(blob)) => disk.prune(blob.as_ref()).map(|()| Done::Pruned),
            Self::SetAside => disk.set_aside().map(|()| Done::SetAside),
        };
        done.map_err(Into::into)
    }
}
