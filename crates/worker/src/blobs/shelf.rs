//! The blobs on the worker's disk, shared by the manager and the threads that read and write them.

use super::manager::Event;
use sealrun_protocol::BlobId;
use sealrun_storage::folder::Folder;
use sealrun_transfer::stored::Stored;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

/// None of its calls touches the disk.
#[derive(Clone)]
pub struct Shelf {
    pub(super) folder: Arc<dyn Folder>,
    stored: Arc<Mutex<BTreeMap<BlobId, Arc<Stored>>>>,
    tell: Arc<dyn Fn(Event) + Send + Sync>,
}

impl Shelf {
    /// `tell` must pass each event to the manager, in order and without blocking.
    pub fn new(folder: Arc<dyn Folder>, tell: impl Fn(Event) + Send + Sync + 'static) -> Self {
        Self { folder, stored: Arc::default(), tell: Arc::new(tell) }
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

    pub(super) fn all(&self) -> Vec<Arc<Stored>> {
        self.lock().values().cloned().collect()
    }

    pub(super) fn put(&self, id: BlobId) -> Arc<Stored> {
        self.lock().entry(id).or_insert_with(|| self.handle(id)).clone()
    }

    pub(super) fn take(&self, id: BlobId) -> Arc<Stored> {
        self.lock().remove(&id).unwrap_or_else(|| self.handle(id))
    }

    fn handle(&self, id: BlobId) -> Arc<Stored> {
        let tell = self.tell.clone();
        Stored::in_folder(self.folder.clone(), id, move |held| tell(Event::Held(id, held)))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<BlobId, Arc<Stored>>> {
        self.stored.lock().expect("no panic under this lock")
    }
}
