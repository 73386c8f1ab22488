//! Which blobs a mirror has, whose they are, and how much room is left.
//!
//! The files are all the state there is. A partial one is as long as its whole blob, so the room
//! that was promised to it survives a restart.

use super::{
    Gate, Limits,
    inputs::Suppliers,
    line::{Line, Room},
    lock,
    marks::{SPARE, WAS_WHOLE},
    moments::Moments,
    readers,
    rereads::Reading,
};
use sealrun_protocol::{
    Address, BlobId,
    left::{is_tray, tray},
    policy::date_of,
};
use sealrun_storage::{Capacity, folder::Folder};
use sealrun_transfer::{
    piece_file::{PieceFile, SLOT_BYTES},
    pieces::{Pieces, covers, pieces},
    stored::{self, Stored},
    wire::{Item, Need, Readers, Turn},
};
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

/// Where release 0.2.0 kept the ages by which it dropped blobs.
const AGES: &str = "ages";
/// How long a measurement of the disk's free space is used for.
const MEASURE_EVERY: Duration = Duration::from_millis(100);
/// A blob that gets no piece for so long gives up the disk's room for the rest. It keeps its quota.
const PROMISE_LASTS: Duration = Duration::from_secs(20);

/// A worker or a tray, and one of its blobs.
pub type Key = (Address, BlobId);

pub struct Catalog {
    pub over_quota: HashSet<Address>,
    pub gate: Gate,
    /// Blobs that are short of copies. They are not new work, so no institute's quota holds them.
    pub repairs: BTreeSet<Key>,
    /// Workers that have moved away, and whose blobs here are to go.
    pub given_up: BTreeSet<Address>,
    pub suppliers: Suppliers,
    pub moments: Moments,
    pub folder: Arc<dyn Folder>,
    pub damaged: Arc<Mutex<Damaged>>,
    limits: Limits,
    line: Line,
    entries: BTreeMap<Key, Entry>,
    /// Each tray's worker, and the inputs that may be stored in it, with their pieces.
    trays: BTreeMap<Address, (Address, BTreeMap<BlobId, u32>)>,
    /// The bytes promised to each worker, written or not.
    usage: BTreeMap<Address, u64>,
    /// Promised, and not yet on the disk.
    unwritten: u64,
    /// The blobs that this is promised to, and since when each has had no piece, once that is known.
    unfinished: BTreeMap<Key, Option<Duration>>,
    /// The disk's free space less the reserve, and when that was measured.
    free: Option<(u64, Duration)>,
}

/// What is yet to be done about blobs that have lost pieces, or have become whole.
#[derive(Default)]
pub struct Damaged {
    /// Their workers and trays.
    pub to_survey: BTreeSet<Address>,
    pub to_scrub: BTreeSet<Key>,
    pub whole_inputs: BTreeSet<Key>,
}

/// A blob's files.
#[derive(Clone)]
pub struct Held {
    pub stored: Arc<Stored>,
    pub readers: Option<Readers>,
    /// Every member should have it.
    pub wants_spare: bool,
    pub folder: Arc<dyn Folder>,
    pub blob: BlobId,
    known: Arc<Mutex<Known>>,
    /// Locked while the file of its readers changes.
    pub naming: Arc<Mutex<()>>,
    /// The last request to read this blob alone.
    pub reread: Arc<Mutex<Option<Reading>>>,
}

/// What a blob's file was last known to hold, for callers that must not wait for the disk.
#[derive(Default)]
struct Known {
    pieces: Pieces,
    /// Pieces in the whole blob.
    count: u32,
    /// See [`WAS_WHOLE`].
    was_whole: bool,
}

/// A blob in a list of those that a mirror has.
pub struct Stock<'a> {
    pub held: &'a Held,
    /// Pieces in the whole blob.
    pub count: u32,
    pub is_whole: bool,
}

struct Entry {
    held: Held,
    /// Room for the whole blob is promised at its first piece, so that two cannot each get half.
    promised: u64,
    written: u64,
    /// See [`PROMISE_LASTS`].
    is_idle: bool,
}

impl Catalog {
    pub fn open(folder: Arc<dyn Folder>, limits: Limits) -> io::Result<Self> {
        let _ = folder.remove(AGES);
        let workers = folder.list()?.into_iter().filter_map(|found| found.name.parse().ok());
        let (over_quota, gate, entries, trays, usage, unwritten, unfinished, free) =
            Default::default();
        let mut catalog = Self {
            over_quota,
            gate,
            repairs: BTreeSet::new(),
            given_up: BTreeSet::new(),
            suppliers: Suppliers::default(),
            moments: Moments::default(),
            folder,
            damaged: Arc::default(),
            limits,
            line: Line::default(),
            entries,
            trays,
            usage,
            unwritten,
            unfinished,
            free,
        };
        for worker in workers {
            let folder = catalog.folder_of(worker);
            let mut readers = readers::list(&*folder)?;
            let (mut spares, mut remains) = (SPARE.list(&*folder)?, WAS_WHOLE.list(&*folder)?);
            for (blob, file) in stored::list_in(&*folder)? {
                let promised = bytes(PieceFile::count(file.len));
                let written = if stored::is_partial(&file) { file.allocated } else { promised };
                let was_whole = remains.remove(&blob);
                catalog.insert((worker, blob));
                catalog.change((worker, blob), |entry| {
                    (entry.promised, entry.written) = (promised, written);
                    entry.held.readers = readers.remove(&blob);
                    entry.held.wants_spare = spares.remove(&blob);
                    lock(&entry.held.known).was_whole = was_whole;
                    if !stored::is_partial(&file) {
                        lock(&entry.held.known).pieces = pieces(0..PieceFile::count(file.len));
                    }
                });
                // A power cut may have undone its new name, and a survey passes over what is not whole.
                if stored::is_partial(&file)
                    && (was_whole || stored::has_last_piece(&*folder, blob, &file))
                {
                    catalog.scan(worker, blob, PieceFile::count(file.len));
                }
            }
            // A crash left these without their blobs.
            readers.iter().for_each(|(&blob, stray)| readers::remove(&*folder, blob, stray));
            spares.into_iter().for_each(|blob| SPARE.remove(&*folder, blob));
            remains.into_iter().for_each(|blob| WAS_WHOLE.remove(&*folder, blob));
        }
        Ok(catalog)
    }

    pub fn get(&self, worker: Address, blob: BlobId) -> Option<Held> {
        Some(self.entries.get(&(worker, blob))?.held.clone())
    }

    pub fn all(&self) -> Vec<Arc<Stored>> {
        self.entries.values().map(|entry| entry.held.stored.clone()).collect()
    }

    /// A worker's blobs in order, from this one on.
    pub fn list(&self, worker: Address, from: BlobId) -> impl Iterator<Item = BlobId> {
        let keys = self.entries.range((worker, from)..).map(|(key, _)| key);
        keys.map_while(move |&(owner, blob)| (owner == worker).then_some(blob))
    }

    /// The same, with what is known of each without asking the disk.
    pub fn stock(&self, owner: Address, from: BlobId) -> impl Iterator<Item = Stock<'_>> {
        let own = self.entries.range((owner, from)..).take_while(move |(key, _)| key.0 == owner);
        own.map(|(_, Entry { held, .. })| {
            let known = lock(&held.known);
            Stock { held, count: known.count, is_whole: known.is_whole() }
        })
    }

    /// In order: the worker's trays, and the worker.
    pub fn owners(&self, worker: Address) -> impl Iterator<Item = Address> {
        let trays = self.trays.iter().filter(move |(_, tray)| tray.0 == worker);
        trays.map(|(&tray, _)| tray).chain([worker])
    }

    /// Whether the worker's blobs, and everybody's, would still take under half of their room.
    pub fn has_room_to_spare(&mut self, worker: Address, count: u32, now: Duration) -> bool {
        let own = self.usage.get(&worker).copied().unwrap_or(0);
        own + 2 * bytes(count) <= self.room(worker, now).min(self.gate.room(worker))
            && self.usage.values().sum::<u64>() + 2 * bytes(count) <= self.spare_bytes(now)
    }

    pub fn usage(&self) -> Vec<(Address, u64)> {
        let mut usage = BTreeMap::new();
        for (&owner, bytes) in &self.usage {
            self.worker_of(owner).inspect(|&worker| *usage.entry(worker).or_default() += bytes);
        }
        usage.into_iter().collect()
    }

    pub fn used_by(&self, worker: Address) -> u64 {
        self.usage.get(&worker).copied().unwrap_or(0)
    }

    /// Whom the blobs under this address are for: itself, unless it is a tray.
    pub fn worker_of(&self, owner: Address) -> Option<Address> {
        if is_tray(&owner) { self.trays.get(&owner).map(|tray| tray.0) } else { Some(owner) }
    }

    pub fn set_left(&mut self, worker: Address, user: Address, inputs: BTreeMap<BlobId, u32>) {
        match inputs.is_empty() {
            true => self.trays.remove(&tray(worker, user)),
            false => self.trays.insert(tray(worker, user), (worker, inputs)),
        };
    }

    /// The blobs in trays that no left item names.
    pub fn unnamed(&self) -> Vec<Key> {
        let left = self.entries.keys().take_while(|(owner, _)| is_tray(owner));
        left.filter(|&&key| !self.is_named(key, 0)).copied().collect()
    }

    pub fn next_given_up(&mut self) -> Option<Key> {
        loop {
            let worker = *self.given_up.first()?;
            if let Some(blob) = self.list(worker, BlobId::default()).next() {
                return Some((worker, blob));
            }
            self.given_up.pop_first();
        }
    }

    pub fn is_named(&self, (tray, blob): Key, pieces: u32) -> bool {
        self.trays.get(&tray).and_then(|tray| tray.1.get(&blob)).is_some_and(|&most| pieces <= most)
    }

    /// How many more bytes this worker could store now.
    pub fn room(&mut self, worker: Address, now: Duration) -> u64 {
        self.room_with(worker, 0, now)
    }

    /// The same with an overdraft. Only the worker can tell inputs from results, so its word counts,
    /// up to the quota again.
    pub fn room_with(&mut self, worker: Address, overdraft: u64, now: Duration) -> u64 {
        let used = self.used_by(worker);
        let quota = if self.over_quota.contains(&worker) { 0 } else { self.limits.quota_bytes };
        quota.saturating_add(overdraft.min(quota)).saturating_sub(used).min(self.spare_bytes(now))
    }

    pub fn room_for_repairs(&mut self, worker: Address, now: Duration) -> u64 {
        self.limits.quota_bytes.saturating_sub(self.used_by(worker)).min(self.spare_bytes(now))
    }

    /// Free space, less the reserve and what is promised to workers that are still sending.
    pub fn spare_bytes(&mut self, now: Duration) -> u64 {
        self.free.take_if(|(_, at)| now > *at + MEASURE_EVERY);
        if self.free.is_none() {
            self.end_idle_promises(now);
        }
        let (free, _) = *self.free.get_or_insert_with(|| {
            let disk = self.folder.capacity().unwrap_or_default();
            (disk.free.saturating_sub(self.limits.margin_on(disk)), now)
        });
        free.saturating_sub(self.unwritten)
    }

    /// Its worker may be gone for good, and others' results would wait for room that nobody uses.
    fn end_idle_promises(&mut self, now: Duration) {
        let is_idle = |_: &Key, at: &mut Option<_>| now >= *at.get_or_insert(now) + PROMISE_LASTS;
        for (key, _) in Vec::from_iter(self.unfinished.extract_if(.., is_idle)) {
            self.change(key, |entry| entry.is_idle = true);
        }
    }

    /// Whether the whole blob fits. If it does, `take` promises it the room.
    pub fn admit(&mut self, worker: Address, item: Item, take: bool, now: Duration) -> bool {
        let key = (worker, item.blob);
        if take {
            self.unfinished.entry(key).and_modify(|at| *at = Some(now));
        }
        if let Some(entry) = self.entries.get(&key).filter(|entry| entry.is_idle) {
            if entry.promised.saturating_sub(entry.written) > self.spare_bytes(now) {
                return false;
            }
            self.change(key, |entry| entry.is_idle = !take);
        }
        let promised = self.entries.get(&key).map_or(0, |entry| entry.promised);
        let needed = bytes(item.count).saturating_sub(promised);
        if needed == 0 {
            return true;
        }
        let (is_repair, charge) = (self.repairs.contains(&key), if take { needed } else { 0 });
        let room = self.room_with(worker, bytes(item.overdraft.unwrap_or(0)), now);
        let room = if is_repair { self.room_for_repairs(worker, now).max(room) } else { room };
        let fits = (!is_tray(&worker) || self.is_named(key, item.count))
            && needed <= room
            && (is_repair || !self.is_out_of_turn(worker, needed, now))
            && self.worker_of(worker).is_some_and(|it| self.gate.admits(it, charge) || is_repair);
        if take || !fits {
            self.repairs.remove(&key);
        }
        if fits && take {
            self.line.note_admitted(worker, needed);
            self.insert(key);
            self.change(key, |entry| entry.promised = bytes(item.count));
        }
        fits
    }

    /// Gives a worker whose result lacks room a place in the line, or keeps it there.
    pub fn queue(&mut self, worker: Address, need: Need, now: Duration) -> Turn {
        let need = Need { holds: need.holds.min(self.used_by(worker)), ..need };
        // A stranger must not make others give way.
        let institute = self.gate.institute(worker);
        if institute.is_some() || self.used_by(worker) > 0 || self.gate.admits(worker, 0) {
            self.line.join(worker, institute, need, now);
        }
        let ahead = self.line.ahead_of(worker, now).map(|first| self.with_room(first, now));
        let own = self.with_room(worker, now);
        let turn = self.line.turn(own, ahead);
        tracing::debug!(%worker, ?need, ?turn, spare = own.1.disk, "a result waits for room");
        turn
    }

    fn is_out_of_turn(&mut self, worker: Address, bytes: u64, now: Duration) -> bool {
        let ahead = self.line.ahead_of(worker, now).map(|first| self.with_room(first, now));
        ahead.and_then(|ahead| self.line.leaves_short(worker, bytes, ahead)) == Some(true)
    }

    fn with_room(&mut self, worker: Address, now: Duration) -> (Address, Room) {
        let own = self.limits.quota_bytes.saturating_sub(self.used_by(worker));
        (worker, Room { disk: self.spare_bytes(now), institute: self.gate.room(worker), own })
    }

    /// False once something else has taken room that was promised. The journals need what is left,
    /// since no blob is deleted without an entry. Only half the margin counts here, so that their
    /// ordinary growth breaks no promise.
    pub fn may_write(&self, pieces: u32) -> bool {
        let disk = self.folder.capacity().unwrap_or_default();
        disk.free >= bytes(pieces) + self.limits.margin_on(disk) / 2
    }

    pub fn written(&mut self, worker: Address, blob: BlobId, held: &Pieces) {
        let written = bytes(held.iter().map(|range| range.end - range.start).sum());
        let mut added = 0;
        self.change((worker, blob), |entry| {
            added = written.saturating_sub(std::mem::replace(&mut entry.written, written));
        });
        self.free.iter_mut().for_each(|(free, _)| *free = free.saturating_sub(added));
    }

    pub fn set_readers(&mut self, worker: Address, blob: BlobId, readers: Option<Readers>) {
        self.change((worker, blob), |entry| entry.held.readers = readers);
    }

    pub fn set_spare(&mut self, worker: Address, blob: BlobId) {
        self.change((worker, blob), |entry| entry.held.wants_spare = true);
    }

    /// Call it once the blob's files are gone, so that nothing is promised their room too soon.
    pub fn remove(&mut self, worker: Address, blob: BlobId) {
        self.change((worker, blob), |entry| (entry.promised, entry.written) = (0, 0));
        self.entries.remove(&(worker, blob));
        self.free = None;
    }

    pub fn folder_of(&self, worker: Address) -> Arc<dyn Folder> {
        self.folder.child(&worker.to_string())
    }

    /// A file that cannot be read is left for the scrub.
    fn scan(&mut self, worker: Address, blob: BlobId, count: u32) {
        if let Some(Ok(held)) = self.get(worker, blob).map(|it| it.stored.write(count, &[])) {
            self.written(worker, blob, &held);
        }
    }

    fn insert(&mut self, (worker, blob): Key) {
        let folder = self.folder_of(worker);
        self.entries.entry((worker, blob)).or_insert_with(|| {
            let (known, naming, reread) = <(Arc<Mutex<Known>>, _, _)>::default();
            let (shared, damaged, beside) = (known.clone(), self.damaged.clone(), folder.clone());
            let stored = Stored::in_folder(folder.clone(), blob, move |it| {
                let has_broken = lock(&shared).update((worker, blob), it.held, &mut lock(&damaged));
                if has_broken {
                    let _ = WAS_WHOLE.set(&*beside, blob);
                }
            });
            let held = Held {
                stored,
                readers: None,
                wants_spare: false,
                folder,
                blob,
                known,
                naming,
                reread,
            };
            Entry { held, promised: 0, written: 0, is_idle: false }
        });
    }

    /// The one place where an entry changes, which keeps the totals in step.
    fn change(&mut self, key: Key, change: impl FnOnce(&mut Entry)) {
        let Some(entry) = self.entries.get_mut(&key) else { return };
        let (promised, unwritten) = (entry.promised, entry.unwritten());
        change(entry);
        lock(&entry.held.known).count = PieceFile::count(entry.promised);
        self.unwritten = self.unwritten + entry.unwritten() - unwritten;
        match entry.unwritten() {
            0 => drop(self.unfinished.remove(&key)),
            _ => drop(self.unfinished.entry(key).or_default()),
        }
        let used = self.usage.entry(key.0).or_default();
        *used = *used + entry.promised - promised;
        if *used == 0 {
            self.usage.remove(&key.0);
        }
    }
}

impl Held {
    /// Of a partial file, none until that has been read.
    pub fn pieces(&self) -> Pieces {
        lock(&self.known).pieces.clone()
    }

    pub fn was_whole(&self) -> bool {
        lock(&self.known).was_whole
    }

    /// It blocks. After a failure, the next survey tries again.
    pub fn mark_as_remains(&self) {
        if WAS_WHOLE.set(&*self.folder, self.blob).is_ok() {
            lock(&self.known).was_whole = true;
        }
    }

    pub fn reader_list(&self) -> &[Address] {
        self.readers.as_ref().map_or(&[], Readers::list)
    }

    pub fn has_older_readers_than(&self, new: &Readers) -> bool {
        self.reader_list().first().map(date_of) < new.list().first().map(date_of)
    }

    /// It needs no room. It is durable once the folder has been synced.
    pub fn remove(&self) -> io::Result<()> {
        self.stored.try_remove()?;
        self.readers.iter().for_each(|it| readers::remove(&*self.folder, self.blob, it));
        if self.wants_spare {
            SPARE.remove(&*self.folder, self.blob);
        }
        if self.was_whole() {
            WAS_WHOLE.remove(&*self.folder, self.blob);
        }
        Ok(())
    }
}

impl Known {
    fn is_whole(&self) -> bool {
        self.count > 0 && covers(&self.pieces, 0..self.count)
    }

    /// Returns whether it has just ceased to be whole.
    fn update(&mut self, key: Key, held: Pieces, damaged: &mut Damaged) -> bool {
        let has_lost = !self.pieces.iter().all(|run| covers(&held, run.clone()));
        let was_whole = self.is_whole();
        self.pieces = held;
        let has_become_whole = !was_whole && self.is_whole();
        damaged.to_scrub.extend(has_lost.then_some(key));
        if has_lost || has_become_whole && self.was_whole {
            damaged.to_survey.insert(key.0);
        } else if has_become_whole && is_tray(&key.0) {
            damaged.whole_inputs.insert(key);
        }
        self.was_whole |= was_whole && has_lost;
        was_whole && has_lost
    }
}

impl Limits {
    fn margin_on(&self, disk: Capacity) -> u64 {
        self.min_free_bytes.min(disk.size / 20).max(self.floor_bytes)
    }
}

impl Entry {
    fn unwritten(&self) -> u64 {
        if self.is_idle { 0 } else { self.promised.saturating_sub(self.written) }
    }
}

fn bytes(pieces: u32) -> u64 {
    u64::from(pieces) * SLOT_BYTES as u64
}
