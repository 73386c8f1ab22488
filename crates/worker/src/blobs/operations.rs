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
    pieces::Piece,
    seal::Opener,
    stored::{self, Stored},
};
use std::sync::Arc;

/// Finds which pieces of one blob are not genuine.
pub type Check = Arc<dyn Fn(&[Piece]) -> Result<Vec<u32>, Error> + Send + Sync>;

pub enum Operation {
    /// Finds out what the disk has of a blob.
    Load(BlobId, Arc<Stored>),
    /// Finds out which blobs it has.
    List,
    /// Reads a result's listing, to find what a job takes of it.
    Find(JobId, Payload, Box<Pick>, Option<Arc<Stored>>),
    Store(Box<Store>),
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
    /// These are the first of an upload, which a restart must tell from a stray.
    pub(super) begins_upload: bool,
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
            Self::List => {
                let files = stored::list_in(&*shelf.folder).unwrap_or_default();
                let found = files.into_iter().map(|(id, file)| {
                    let is_upload = stored::is_upload(&*shelf.folder, id);
                    (id, is_upload.then_some(file.allocated.min(file.len)))
                });
                shelf.tell(Event::Found(found.collect()));
            }
            Self::Find(job, payload, pick, stored) => {
                let extent =
                    pick.extent(&payload, stored.as_deref()).map_err(|why| why.to_string());
                shelf.tell(Event::Answer(BlobEvent::Listed(job, pick.index, extent)));
            }
            Self::Store(store) => {
                let bad = store.write(shelf);
                let Store { id, transfer, batch, .. } = *store;
                shelf.tell(Event::Stored { id, transfer, batch, bad });
            }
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
        if self.begins_upload {
            self.stored.mark_upload();
        }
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
