//! What the manager asks of the disk. The shell does it on threads, and the simulator as an event.

use super::{BlobEvent, Pick, Shelf, manager::Event};
use sealrun_archive::{At, Error};
use sealrun_protocol::{
    BlobId, JobId,
    blob::Shape,
    job::{Blob, Payload},
};
use sealrun_transfer::{
    download::Batch,
    piece_file::SLOT_BYTES,
    pieces::Piece,
    seal::Opener,
    stored::{self, Stored},
};
use std::{collections::BTreeMap, sync::Arc};

/// Finds which pieces of one blob are not genuine.
pub type Check = Arc<dyn Fn(&[Piece]) -> Result<Vec<u32>, Error> + Send + Sync>;

pub enum Operation {
    /// Finds out what the disk has of a blob.
    Load(BlobId, Arc<Stored>),
    /// Reads these blobs in turn, for the damage that it may find.
    Verify(Vec<Arc<Stored>>),
    /// Finds out which blobs it has.
    List,
    /// Reads a result's listing, to find what a job takes of it.
    Find(JobId, Payload, Box<Pick>, Vec<Arc<Stored>>),
    Store(Box<Store>),
    /// Lets a restart tell an upload from a stray.
    MarkUpload(Arc<Stored>),
    /// Makes way for a new file if the old one cannot be opened. The mirrors have every piece.
    Replace(Arc<Stored>),
    Remove(BlobId, Arc<Stored>),
}

/// Pieces that were pulled.
pub struct Store {
    pub(super) id: BlobId,
    pub(super) shape: Shape,
    pub(super) transfer: u64,
    pub(super) batch: Batch,
    pub(super) check: Check,
    pub(super) stored: Arc<Stored>,
}

/// Opens each piece, and compares each whole chunk with its signed hash.
pub fn check_hashes(blob: &Blob) -> Check {
    let opener = Opener::new(blob).expect("the manager takes no malformed blob");
    Arc::new(move |pieces| opener.open(pieces, |_, _, _| Ok(())))
}

impl Operation {
    /// Blocks, and tells the manager what came of it.
    pub fn perform(self, shelf: &Shelf) {
        match self {
            Self::Load(id, stored) => {
                if let Err(error) = stored.try_held() {
                    tracing::warn!(blob = %id, %error, "cannot read a stored blob");
                    shelf.tell(Event::Unreadable(id));
                }
                shelf.tell(Event::Loaded(id));
            }
            Self::Verify(blobs) => {
                for stored in blobs {
                    stored.verify();
                    shelf.tell(Event::Verified(stored.id()));
                }
            }
            Self::List => {
                let files = stored::list_in(&*shelf.folder).unwrap_or_default();
                let uploads = stored::uploads_in(&*shelf.folder).unwrap_or_default();
                let mut found = BTreeMap::from_iter(uploads.into_iter().map(|id| (id, Some(0))));
                for (id, file) in files {
                    let bytes = found.entry(id).or_default();
                    *bytes = bytes
                        .map(|_| file.allocated.min(file.len).next_multiple_of(SLOT_BYTES as u64));
                }
                shelf.tell(Event::Found(found.into_iter().collect()));
            }
            Self::Find(job, payload, pick, stored) => {
                let extent = pick.list(&payload, &stored).map_err(|why| why.to_string());
                shelf.tell(Event::Answer(BlobEvent::Listed(job, pick.index, extent)));
            }
            Self::Store(store) => {
                let bad = store.write(shelf);
                let Store { id, transfer, batch, .. } = *store;
                shelf.tell(Event::Stored { id, transfer, batch, bad });
            }
            Self::MarkUpload(stored) => stored.mark_upload(),
            Self::Replace(stored) => {
                if let Err(error) = stored.replace_if_unopenable() {
                    tracing::warn!(blob = %stored.id(), %error, "cannot set a stored blob aside");
                }
            }
            Self::Remove(id, stored) => {
                if let Err(error) = stored.try_remove() {
                    tracing::warn!(blob = %id, %error, "cannot delete a blob yet");
                    shelf.tell(Event::Unremoved(id));
                }
                shelf.tell(Event::Removed(id));
            }
        }
    }
}

impl Store {
    fn write(&self, shelf: &Shelf) -> Result<Vec<u32>, Error> {
        let bad = (self.check)(&self.batch.pieces).inspect_err(|error| {
            if let Error::Mismatch(chunk) = error {
                self.stored.discard(self.shape.pieces_of(*chunk));
            }
        })?;
        let mut good = self.batch.pieces.clone();
        good.retain(|(index, _)| !bad.contains(index));
        self.stored.write(self.shape.pieces(), &good).at(shelf.folder.path())?;
        Ok(bad)
    }
}
