//! Keeps sealed pieces for workers, and serves them to their readers.
//!
//! [`Blobs`] and [`Writer`] decide, with no I/O but their [`Folder`]. [`BlobServer`] runs them on
//! threads and a link. A blob goes only at its worker's order, or when the host reclaims it.
//! One that a user has left goes with the last item that names it.

mod access;
mod catalog;
mod copier;
mod copies;
mod gate;
mod inputs;
mod line;
mod marks;
mod moments;
mod readers;
mod rereads;
mod server;
mod writer;

pub use copier::{Copying, Fetched, Want};
pub use gate::Gate;
pub use server::{BlobServer, BlobServerConfig};
pub use writer::{Call, Writer, Written};

use crate::Download;
use access::Downloads;
use catalog::{Catalog, Damaged};
use copier::Copier;
use rereads::Rereads;
use sealrun_protocol::{
    Address, BlobId, Envelope, Identity, codec, policy::Clearance, route::Delivery,
};
use sealrun_storage::folder::{Folder, unless_missing};
use sealrun_transfer::{
    answer::Answer,
    download::Arrival,
    wire::{Item, Message, Readers},
};
use std::{
    collections::{BTreeMap, HashSet},
    io,
    sync::{Arc, Mutex, MutexGuard},
    task::Waker,
    time::Duration,
};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// For each worker.
    pub quota_bytes: u64,
    /// Left free for journals, or a twentieth of the disk if that is less.
    pub min_free_bytes: u64,
    /// Left free on the smallest disk, since no blob can be dropped once journals stop.
    pub floor_bytes: u64,
}

/// One mirror's blobs. Clones share them, so that many threads can write and read at once.
///
/// Give it each datagram of the bulk lane, pass any [`Call`] to its session's [`Writer`], and
/// then drain [`Blobs::poll_question`] and [`Blobs::poll_answer`], and call [`Blobs::poll_copying`].
#[derive(Clone)]
pub struct Blobs {
    identity: Arc<Identity>,
    catalog: Arc<Mutex<Catalog>>,
    /// Each of these is locked before the catalog.
    downloads: Arc<Mutex<Downloads>>,
    copier: Arc<Mutex<Copier>>,
    /// The catalog's, so that looking at it waits for no writer.
    damaged: Arc<Mutex<Damaged>>,
    rereads: Arc<Mutex<Rereads>>,
}

impl Default for Limits {
    fn default() -> Self {
        // The largest inputs and the largest result fit side by side, with their sealing.
        Self { quota_bytes: 10 << 40, min_free_bytes: 1 << 30, floor_bytes: 0 }
    }
}

impl Blobs {
    pub fn open(
        folder: Arc<dyn Folder>,
        limits: Limits,
        identity: Arc<Identity>,
    ) -> io::Result<Self> {
        let catalog = Arc::new(Mutex::new(Catalog::open(folder, limits)?));
        let downloads = Arc::new(Mutex::new(Downloads::new(identity.clone())));
        let copier = Arc::new(Mutex::new(Copier::new(identity.clone())));
        let damaged = lock(&catalog).damaged.clone();
        Ok(Self { identity, catalog, downloads, copier, damaged, rereads: Arc::default() })
    }

    /// It never blocks.
    pub fn handle_delivery(&self, Delivery { from, head, data }: Delivery) -> Option<Call> {
        match Envelope::decode(&head).ok()? {
            Envelope::Call(sealed, opening) => return Some(Call { from, sealed, opening, data }),
            Envelope::Bulk(bytes) => match codec::decode(&bytes).ok()? {
                Message::Pull(pull) => lock(&self.downloads).handle_pull(from, pull, &self.catalog),
                Message::Piece(ticket, index) => {
                    let piece = Arrival::Piece(ticket, index, data);
                    lock(&self.copier).handle_arrival(ticket.transfer, piece);
                }
                Message::Has(ticket, spans) => {
                    lock(&self.copier).handle_arrival(ticket.transfer, Arrival::Has(ticket, spans));
                }
                _ => {}
            },
            _ => {}
        }
        None
    }

    /// The answers of one transfer must be sent in order.
    pub fn poll_answer(&self) -> Option<Answer> {
        lock(&self.downloads).poll_answer()
    }

    /// Bytes held or promised, for each worker.
    pub fn usage(&self) -> Vec<(Address, u64)> {
        self.catalog().usage()
    }

    pub fn used_by(&self, worker: Address) -> u64 {
        self.catalog().used_by(worker)
    }

    /// How many more bytes this worker could store now.
    pub fn room(&self, worker: Address, now: Duration) -> u64 {
        let mut catalog = self.catalog();
        catalog.room(worker, now).min(catalog.gate.room(worker))
    }

    /// By how much more a result could overdraw. By nothing while the worker is at its quota.
    pub fn overdraft_room(&self, worker: Address, now: Duration) -> u64 {
        let room = self.room(worker, now);
        let mut catalog = self.catalog();
        let most = catalog.room_with(worker, u64::MAX, now).min(catalog.gate.room(worker));
        if room == 0 { 0 } else { most.saturating_sub(room) }
    }

    /// Free on the disk, and neither promised nor kept in reserve.
    pub fn spare_bytes(&self, now: Duration) -> u64 {
        self.catalog().spare_bytes(now)
    }

    /// Drops a worker's own blobs, for a [`Plan`](crate::Plan) that is confirmed. It blocks.
    pub fn reclaim(&self, worker: Address) -> io::Result<()> {
        lock(&self.copier).cancel_all(worker);
        let all = Vec::from_iter(self.catalog().list(worker, BlobId::default()));
        all.into_iter().try_for_each(|blob| self.remove(worker, blob).map(drop))?;
        let folder = self.catalog().folder_of(worker);
        // A survey may have counted them while they went.
        lock(&self.damaged).to_survey.insert(worker);
        unless_missing(folder.sync_names())?;
        self.drop_unwanted()
    }

    /// From now on the user may store these inputs for the worker, with so many pieces, and no others.
    pub(crate) fn set_left(&self, worker: Address, user: Address, inputs: BTreeMap<BlobId, u32>) {
        self.catalog().set_left(worker, user, inputs);
    }

    /// Deletes the left inputs that no item names, and the blobs of workers that have moved away. Call
    /// it now and then, once the mirror has been [given](crate::Mirror::set_blobs) this store. It blocks.
    pub fn drop_unwanted(&self) -> io::Result<()> {
        let unnamed = self.catalog().unnamed();
        // Jobs share inputs, so a new item may name one while the others are being deleted.
        let mut unnamed = unnamed.into_iter().filter(|&key| !self.catalog().is_named(key, 0));
        unnamed.try_for_each(|(tray, blob)| self.remove(tray, blob).map(drop))?;
        for (worker, blob) in std::iter::from_fn(|| self.catalog().next_given_up()) {
            self.remove(worker, blob)?;
            // The log goes next, and then nothing would delete a blob that a power cut brought back.
            if self.catalog().list(worker, BlobId::default()).next().is_none() {
                let folder = self.catalog().folder_of(worker);
                unless_missing(folder.sync_names())?;
            }
        }
        Ok(())
    }

    /// These workers get no room for a new blob.
    pub fn set_over_quota(&self, workers: HashSet<Address>) {
        self.catalog().over_quota = workers;
    }

    /// A worker that it turns away is treated as over its quota.
    pub fn set_gate(&self, gate: Gate) {
        self.catalog().gate = gate;
    }

    /// It is woken whenever [`Self::poll_question`] has something new.
    pub fn set_checker(&self, checker: Waker) {
        lock(&self.downloads).checker = Some(checker);
    }

    /// For [`crate::Mirror::handle_download`]. Call it every second at least, since it also ends
    /// old verdicts.
    pub fn poll_question(&self, now: Duration) -> Option<Download> {
        lock(&self.downloads).poll_question(now)
    }

    /// From [`crate::Mirror::poll_download`].
    pub fn handle_verdict(&self, verdict: (Download, Option<Clearance>), now: Duration) {
        lock(&self.downloads).handle_verdict(verdict, &self.catalog, now);
    }

    /// It blocks. Returns whether the blob was here.
    fn remove(&self, worker: Address, blob: BlobId) -> io::Result<bool> {
        lock(&self.copier).cancel((worker, blob));
        let Some(held) = self.catalog().get(worker, blob) else { return Ok(false) };
        held.remove()?;
        self.catalog().remove(worker, blob);
        Ok(true)
    }

    /// It blocks. `is_due` is asked once no other thread can change them.
    fn change_readers(
        &self,
        (worker, blob): catalog::Key,
        new: &Readers,
        is_due: impl FnOnce(&catalog::Held) -> bool,
    ) -> io::Result<()> {
        let get = || self.catalog().get(worker, blob);
        let Some(naming) = get().map(|held| held.naming) else { return Ok(()) };
        let _naming = lock(&naming);
        let Some(held) = get().filter(is_due) else { return Ok(()) };
        // A reader who is left out loses access at once, and not after the disk's syncs.
        let set = |readers| self.catalog().set_readers(worker, held.blob, readers);
        set(Some(new.clone()));
        readers::replace(&held, new).inspect_err(|_| set(held.readers.clone()))?;
        // A new blob's first write syncs the folder anyway.
        if held.stored.try_held()?.is_empty() { Ok(()) } else { held.folder.sync_names() }
    }

    /// It blocks. After a failure, the next order or piece tries again.
    fn note_spare(&self, worker: Address, item: Item) {
        let get = |_| self.catalog().get(worker, item.blob).filter(|held| !held.wants_spare);
        if let Some(held) = item.wants_spare.filter(|&it| it).and_then(get)
            && marks::SPARE.set(&*held.folder, item.blob).is_ok()
        {
            self.catalog().set_spare(worker, item.blob);
        }
    }

    fn catalog(&self) -> MutexGuard<'_, Catalog> {
        lock(&self.catalog)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no panic under this lock")
}
