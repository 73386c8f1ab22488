//! Stores a worker's sealed results and inputs, on its own disk and on its mirrors.
//!
//! A [`BlobStore`] is a handle that sends events to the [`manager`], one task that owns all state.
//! Slow work runs beside it, in [`operations`]. The [`replicator`] decides what each mirror needs,
//! and [`dispatch`] sends it.

mod confirmations;
mod dispatch;
mod manager;
mod operations;
mod output;
mod pushes;
mod replicator;
mod sessions;
mod unpack;

pub use output::{JobOutput, Opened, Survey, opened_blobs};
pub use unpack::save_stored;

use manager::{Event, Manager};
use operations::Operations;
use sealrun_link::{Link, LinkConfig};
use sealrun_protocol::{
    Address, BlobId, Identity, JobId, PublicKeys,
    job::{Blob, Payload},
    route::{Lane, Route},
};
use sealrun_transfer::{Task, stored::Stored, wire::Readers};
use std::{
    collections::{HashMap, HashSet},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
};
use tokio::sync::mpsc;

pub struct BlobStoreConfig {
    pub dir: PathBuf,
    pub identity: Arc<Identity>,
    pub link: LinkConfig,
}

/// What a job needs a blob for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Purpose {
    Inputs(JobId),
    Result(JobId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlobEvent {
    /// The blob is synced on a quorum of the mirrors.
    Kept(Purpose),
    /// Neither this disk nor the mirrors have the blob, or it does not match its own hashes.
    Lost(Purpose),
    Unpacked {
        job: JobId,
        result: Result<(), String>,
    },
    /// A fault that may pass has stopped the unpacking, and what it had written is gone.
    UnpackLater(JobId, String),
    /// This many bytes of an upload are on the disk.
    Received(BlobId, u64),
    /// The sweep has found an upload that no request names, with this many bytes. It stays.
    Parked(BlobId, u64),
    /// Each of these mirrors has every blob. It follows the sweep, and each later change of mirrors.
    Mirrored(Vec<Address>),
    /// Whether a new result is waiting for room on the mirrors. It is sent when that changes.
    Full(bool),
    /// Answers [`BlobStore::confirm_readers`], with the mirrors that stayed silent.
    ReadersConfirmed(u64, Vec<Address>),
}

/// No call blocks. It has no connection until it has a blob, and stops with its last clone.
#[derive(Clone)]
pub struct BlobStore {
    sender: EventSender,
    operations: Operations,
    blobs: SharedBlobs,
    _manager: Arc<Task>,
}

/// The manager's queue has no limit of its own, since those on jobs and the send windows bound it.
#[derive(Clone)]
struct EventSender(mpsc::UnboundedSender<Event>);

/// The blobs that can be read, shared with the tasks that read them.
#[derive(Clone, Default)]
struct SharedBlobs {
    stored: Arc<Mutex<HashMap<BlobId, Arc<Stored>>>>,
    readers: Arc<Mutex<HashMap<BlobId, Readers>>>,
}

impl BlobStore {
    /// Must be called inside tokio. `on_event` must not block.
    pub fn start(
        config: BlobStoreConfig,
        on_event: impl Fn(BlobEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let BlobStoreConfig { dir, identity, link } = config;
        let own = identity.clone();
        let connect = move || Link::connect(link, own, Some(Lane::Bulk), Lane::Bulk);
        Self::with_link(dir, identity, connect, on_event)
    }

    /// For a link of the caller's making. `connect` is called at the first blob.
    pub fn with_link(
        dir: PathBuf,
        identity: Arc<Identity>,
        connect: impl FnOnce() -> Link + Send + 'static,
        on_event: impl Fn(BlobEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        sealrun_storage::create_private_dir(&dir)?;
        let (sender, events) = mpsc::unbounded_channel();
        let sender = EventSender(sender);
        let operations = Operations::new(dir, sender.clone());
        let manager =
            Manager::new(operations.clone(), identity, Box::new(connect), Box::new(on_event));
        let blobs = manager.blobs();
        Ok(Self { sender, operations, blobs, _manager: Arc::new(Task::spawn(manager.run(events))) })
    }

    /// `former` mirrors have left the set. They are read from, and never written to.
    pub fn set_mirrors(&self, members: Vec<PublicKeys>, former: Vec<PublicKeys>) {
        self.sender.send(Event::Mirrors { members, former });
    }

    /// Where to seal a result of `count` pieces. Each is mirrored once it is synced.
    pub(crate) fn stored(&self, id: BlobId, count: u32) -> Arc<Stored> {
        let announce = || {
            let stored = self.operations.stored(id);
            self.sender.send(Event::Packing { id, count, stored: stored.clone() });
            stored
        };
        self.blobs.lock().entry(id).or_insert_with(announce).clone()
    }

    pub(crate) fn find(&self, id: BlobId) -> Option<Arc<Stored>> {
        self.blobs.get(id)
    }

    pub(crate) fn dir(&self) -> &Path {
        &self.operations.dir
    }

    /// Answers [`BlobEvent::Kept`] or [`BlobEvent::Lost`]. From now on the blob is kept whole
    /// on this disk and on every mirror, new ones included. Call it again after each start.
    pub fn keep(&self, purpose: Purpose, blob: Blob) {
        self.sender.send(Event::Keep { purpose, blob, upload: false });
    }

    /// Like [`Self::keep`], for a blob that a client has yet to upload. Harmless to repeat.
    ///
    /// Whoever has the sealed pieces may supply them, since each is checked against the request.
    pub fn expect(&self, job: JobId, blob: Blob, user: Address) {
        tracing::debug!(%job, %user, bytes = blob.len, "expecting inputs");
        self.sender.send(Event::Keep { purpose: Purpose::Inputs(job), blob, upload: true });
    }

    /// Unpacks into `dest`, from the mirrors if need be, and answers [`BlobEvent::Unpacked`].
    pub fn unpack(&self, job: JobId, payload: Payload, dest: PathBuf) {
        self.sender.send(Event::Unpack(job, payload, dest));
    }

    /// Stops an upload. The mirrors drop their copies, and this disk keeps its own.
    pub fn park(&self, blob: BlobId) {
        self.sender.send(Event::Park(blob));
    }

    /// This disk and the mirrors serve the blob to these users from now on, and to no others. The
    /// first is the job's own, and must be there. Any beyond 256 are left out.
    pub fn set_readers(&self, blob: BlobId, readers: Vec<Address>) {
        let readers = Readers::new(&readers).expect("a job has a user");
        self.sender.send(Event::Readers(blob, readers));
    }

    /// Answers [`BlobEvent::ReadersConfirmed`] once each mirror has stored every reader that has
    /// been set so far, or has confirmed none for 2 s.
    pub fn confirm_readers(&self, number: u64) {
        self.sender.send(Event::ConfirmReaders(number));
    }

    /// A client waits there for a result that is about to be sealed. If that is small, the datagrams
    /// that take it to the mirrors take it to the client too.
    pub fn push(&self, blob: BlobId, client: Route) {
        self.sender.send(Event::Push(blob, client));
    }

    /// The client has the blob, so a mirror that is short of space may drop it.
    pub fn delivered(&self, blob: BlobId) {
        self.sender.send(Event::Delivered(blob));
    }

    /// Deletes a blob, here and on the mirrors.
    pub fn forget(&self, blob: BlobId) {
        self.sender.send(Event::Forget(blob));
    }

    /// Forgets each blob on this disk that is neither in `live` nor named in an earlier call.
    pub fn sweep(&self, live: HashSet<BlobId>) {
        self.sender.send(Event::Sweep(live));
    }
}

impl EventSender {
    fn send(&self, event: Event) {
        // It fails only when the store has stopped.
        let _ = self.0.send(event);
    }
}

impl SharedBlobs {
    fn get(&self, id: BlobId) -> Option<Arc<Stored>> {
        self.lock().get(&id).cloned()
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<BlobId, Arc<Stored>>> {
        self.stored.lock().expect("no panic under this lock")
    }

    fn readers(&self) -> MutexGuard<'_, HashMap<BlobId, Readers>> {
        self.readers.lock().expect("no panic under this lock")
    }
}
