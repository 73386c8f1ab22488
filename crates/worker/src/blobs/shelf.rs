//! The blobs on the worker's disk, shared by the manager and the threads that read and write them.

use super::{manager::Event, segments::Stream};
use sealrun_protocol::BlobId;
use sealrun_storage::folder::Folder;
use sealrun_transfer::{
    answer::ReadPieces,
    pieces::{Piece, Pieces, pieces},
    stored::{Contents, Stored},
};
use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

/// For the chunks that all streams together keep in memory.
const PINNED_BYTES: u64 = 64 << 20;

/// None of its public calls touches the disk.
#[derive(Clone)]
pub struct Shelf {
    pub(super) folder: Arc<dyn Folder>,
    stored: Arc<Mutex<BTreeMap<BlobId, Arc<Stored>>>>,
    /// The segments that are sent with no copy on the disk.
    streams: Arc<Mutex<BTreeMap<BlobId, Arc<Stream>>>>,
    tell: Arc<dyn Fn(Event) + Send + Sync>,
}

/// A stream that leaves its shelf once it is spoilt.
struct Shelved(Shelf, BlobId, Arc<Stream>);

impl Shelf {
    /// `tell` must pass each event to the manager, in order and without blocking.
    pub fn new(folder: Arc<dyn Folder>, tell: impl Fn(Event) + Send + Sync + 'static) -> Self {
        Self { folder, stored: Arc::default(), streams: Arc::default(), tell: Arc::new(tell) }
    }

    pub fn tell(&self, event: Event) {
        (self.tell)(event);
    }

    /// Where to seal a result of `count` pieces. Each is mirrored once it is synced.
    pub fn to_seal(&self, id: BlobId, count: u32) -> Arc<Stored> {
        let announce = || {
            let stored = self.handle(id);
            self.tell(Event::Packing { id, count, stored: stored.clone() });
            stored
        };
        self.lock().entry(id).or_insert_with(announce).clone()
    }

    pub fn get(&self, id: BlobId) -> Option<Arc<Stored>> {
        self.lock().get(&id).cloned()
    }

    pub(super) fn to_send(&self, id: BlobId) -> Option<Arc<dyn ReadPieces>> {
        let stream = self.streams().get(&id).cloned();
        match stream {
            Some(stream) => Some(Arc::new(Shelved(self.clone(), id, stream))),
            None => Some(self.get(id)?),
        }
    }

    /// Half of what is left, so that the next has some too.
    pub(super) fn memory_for_stream(&self) -> u64 {
        PINNED_BYTES.saturating_sub(self.streams().values().map(|it| it.pinned_bytes()).sum()) / 2
    }

    pub(super) fn add_stream(&self, id: BlobId, stream: Stream) {
        self.streams().insert(id, stream.into());
    }

    /// Its pieces count as held until it ends. Blocks.
    pub(super) fn offer_stream(&self, id: BlobId, count: u32) {
        // The disk's first word, that it has nothing, must not come after this.
        let _ = self.to_seal(id, count).try_held();
        self.tell_held(id, pieces(0..count));
    }

    pub(super) fn end_stream(&self, id: BlobId) {
        // Under the lock, or another thread could tell of a new copy first.
        let mut streams = self.streams();
        if streams.remove(&id).is_some() {
            self.tell_held(id, Pieces::new());
        }
    }

    pub(super) fn all(&self) -> Vec<Arc<Stored>> {
        self.lock().values().cloned().collect()
    }

    pub(super) fn put(&self, id: BlobId) -> Arc<Stored> {
        self.lock().entry(id).or_insert_with(|| self.handle(id)).clone()
    }

    pub(super) fn take(&self, id: BlobId) -> Arc<Stored> {
        self.lock().remove(&id).unwrap_or_else(|| self.handle(id))
    }

    fn tell_held(&self, id: BlobId, held: Pieces) {
        self.tell(Event::Held(id, Contents { held, has_unread: false }));
    }

    fn streams(&self) -> MutexGuard<'_, BTreeMap<BlobId, Arc<Stream>>> {
        self.streams.lock().expect("no panic under this lock")
    }

    /// One that is not on the shelf.
    pub(super) fn handle(&self, id: BlobId) -> Arc<Stored> {
        let tell = self.tell.clone();
        Stored::in_folder(self.folder.clone(), id, move |held| tell(Event::Held(id, held)))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<BlobId, Arc<Stored>>> {
        self.stored.lock().expect("no panic under this lock")
    }
}

impl ReadPieces for Shelved {
    fn held(&self) -> Pieces {
        self.2.pieces()
    }

    fn read(&self, run: Range<u32>) -> Vec<Piece> {
        let Self(shelf, id, stream) = self;
        stream.read(run).unwrap_or_else(|| {
            shelf.end_stream(*id);
            Vec::new()
        })
    }
}
