//! Every worker's entries and votes in one log, so that one sync covers them all.
//!
//! The file `checkpoint` holds the mirror's key, the list of closed segments and the index as of
//! one place in the log, then a CRC-32. A restart reads it and replays what follows. Since the key
//! is in it, the identity cannot outlive the votes.

mod cleaner;
mod copies;
mod index;
mod log;
mod policies;
mod record;
mod results;
mod sweep;
mod unread;

pub use cleaner::Cleaner;
pub use index::Worker;
pub use policies::VerifiedPolicy;
pub use record::{Change, Place, Placement, Record};
pub use unread::Unread;

use crate::{Error, Settings};
use index::Index;
use log::{Log, damage_at};
use policies::Policies;
use record::Location;
use sealrun_handover::Acceptor;
use sealrun_protocol::{Address, Identity, Rng, Secret, codec, mirror::Entry};
use sealrun_storage::{
    Disk, Reserve,
    checksum::{self, crc32_be},
    fitted,
};
use std::{collections::BTreeMap, io};

const CHECKPOINT: &str = "checkpoint";
/// Stands for the mirror's whole folder. Raise it with any change that an earlier release would
/// misread: it takes a record that it cannot parse for damage, but stops at this.
const VERSION: u8 = 8;
/// Checkpoints take at most this share of all that is written.
const CHECKPOINT_SHARE: u64 = 16;
/// Small enough to stay in the processor's cache until it is written.
const BUFFER_BYTES: usize = 256 * 1024;

pub struct Store<D> {
    pub log: Log<D>,
    pub index: Index,
    pub policies: Policies,
    /// It was made just now, and so has forgotten nothing.
    pub is_new: bool,
    seed: Secret,
    reserve: Reserve,
    overdraft_bytes: u64,
    /// The disk refused the last write for lack of room. Nothing may be added until it succeeds.
    blocked: bool,
    /// An earlier release's checkpoint under today's version. It is saved before any record.
    upgraded: Option<Vec<u8>>,
    checkpoint_len: u64,
    checkpoint_at_bytes: u64,
    /// Where a restart begins to read.
    checkpoint_place: Place,
}

impl<D: Disk> Store<D> {
    pub fn open(mut disk: D, settings: &Settings, rng: &mut Rng) -> Result<Self, Error> {
        let is_new = !disk.exists(CHECKPOINT)?;
        if is_new {
            Log::create(&mut disk)?;
            let empty = (Secret(rng.bytes()), Log::<D>::START, &BTreeMap::new(), &Index::default());
            disk.replace(CHECKPOINT, &encode_checkpoint(empty))?;
        }
        let bytes = disk.read(CHECKPOINT)?;
        let (seed, from, closed, mut index) = decode_checkpoint(&bytes)?;
        if !index.adds_up(&closed, from) {
            return Err(Error::Damaged("the checkpoint contradicts itself".into()));
        }
        let upgraded =
            (bytes[0] < VERSION).then(|| encode_checkpoint((seed, from, &closed, &index)));
        let reserve = Reserve::open(&mut disk, settings.min_free_bytes / 32)?;
        let log = Log::open(disk, settings, (from, closed), |record, at| index.apply(record, at))?;
        let checkpoint_len = bytes.len() as u64;
        let mut store = Self {
            log,
            index,
            policies: Policies::default(),
            is_new,
            seed,
            reserve,
            overdraft_bytes: settings.min_free_bytes / 4,
            blocked: false,
            upgraded,
            checkpoint_len,
            checkpoint_at_bytes: 0,
            checkpoint_place: from,
        };
        // The last run may have ended before its holes were made.
        store.sweep();
        store.write()?;
        Ok(store)
    }

    pub fn identity(&self) -> Identity {
        Identity::from_seed(self.seed)
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked
    }

    /// Whether the disk has been full, and has yet to recover.
    pub fn is_starved(&self) -> bool {
        self.blocked || !self.reserve.is_whole()
    }

    /// Whether the disk would take this much more, with the whole reserve.
    pub fn can_write(&self, bytes: u64) -> io::Result<bool> {
        let on_disk = self.log.disk.free_bytes()?.saturating_add(self.reserve.held_bytes());
        Ok(bytes + self.log.buffered_bytes() as u64 <= on_disk)
    }

    /// Whether a worker that has no room may add this much, in order to free some. Half of the
    /// reserve stays for the trims themselves.
    pub fn overdraw(&mut self, worker: &Address, bytes: u64) -> io::Result<bool> {
        let Some(worker) = self.index.workers.get_mut(worker) else { return Ok(false) };
        let used = worker.used_bytes();
        let on_disk = self.log.disk.free_bytes()? + self.reserve.spare_bytes().unwrap_or(0);
        Ok(used + bytes <= *worker.overdrawn_from.get_or_insert(used) + self.overdraft_bytes
            && bytes + self.log.buffered_bytes() as u64 <= on_disk)
    }

    pub fn worker(&self, address: &Address) -> Option<&Worker> {
        self.index.workers.get(address)
    }

    pub fn acceptor(&self, worker: &Address) -> Option<&Acceptor> {
        self.worker(worker)?.acceptor.as_deref()
    }

    /// Takes effect in memory at once. Nothing may report it until it is synced.
    pub fn add(&mut self, record: &Record) -> Result<(), Error> {
        let at = self.log.push(record);
        self.index.apply(record, at)
    }

    pub fn read<'a>(&mut self, at: Location, bytes: &'a mut Vec<u8>) -> Result<Entry<'a>, Error> {
        let entry = self.log.read(at, bytes)?.entry();
        entry.map(|(.., entry)| entry).ok_or_else(|| damage_at(at.place()))
    }

    /// Writes the buffer if it has grown large.
    pub fn spill(&mut self) -> Result<(), Error> {
        if self.log.buffered_bytes() >= BUFFER_BYTES && !self.blocked {
            self.write()
        } else {
            Ok(())
        }
    }

    pub fn write(&mut self) -> Result<(), Error> {
        loop {
            self.blocked = !fitted(self.save_upgraded().and_then(|()| self.log.write()))?;
            if !self.blocked {
                self.reserve.refill(&mut self.log.disk)?;
                return self.erase_released();
            }
            let bytes = self.log.buffered_bytes();
            if !self.reserve.give_up(&mut self.log.disk, bytes)? {
                return Ok(());
            }
        }
    }

    fn save_upgraded(&mut self) -> io::Result<()> {
        if let Some(bytes) = &self.upgraded {
            self.log.disk.replace(CHECKPOINT, bytes)?;
            self.upgraded = None;
        }
        Ok(())
    }

    /// Whether a restart would take too long, or enough space would be freed to be worth the cost.
    pub fn needs_checkpoint(&self, settings: &Settings, short_of_space: bool) -> bool {
        let cost = CHECKPOINT_SHARE * self.checkpoint_len;
        let unread = self.log.written_bytes - self.checkpoint_at_bytes;
        let closed = self.log.closed.iter();
        let is_needed = |segment| {
            self.index.live.contains_key(segment)
                || self.log.swept.get(segment).is_some_and(|(needed, _)| *needed > 0)
        };
        let dead =
            closed.filter(|(segment, _)| !is_needed(segment)).map(|(_, &len)| u64::from(len));
        let freed = self.index.dropped_bytes.max(dead.sum());
        unread >= settings.checkpoint_bytes.max(cost)
            || freed > if short_of_space { 0 } else { cost }
    }

    /// Saves the index, and frees what it no longer needs. It waits for the disk. If that is full,
    /// it frees only what precedes the last checkpoint.
    pub fn checkpoint(&mut self) -> Result<(), Error> {
        self.write()?;
        if self.blocked {
            return Ok(());
        }
        self.log.eraser.finish(&mut self.log.disk)?;
        self.log.start_sync();
        self.log.disk.sync_now()?;
        self.log.handle_synced()?;
        let needed = self.needed();
        let (kept, dead): (BTreeMap<_, _>, BTreeMap<_, _>) =
            self.log.closed.iter().partition(|(segment, _)| needed.contains_key(segment));
        let bytes = encode_checkpoint((self.seed, self.log.tail(), &kept, &self.index));
        if self.index.releases.is_empty() && fitted(self.log.disk.replace(CHECKPOINT, &bytes))? {
            (self.checkpoint_len, self.checkpoint_at_bytes) =
                (bytes.len() as u64, self.log.written_bytes);
            self.checkpoint_place = self.log.tail();
            dead.into_keys().try_for_each(|segment| self.log.remove(segment))?;
            self.index.dropped_bytes = 0;
        }
        self.sweep();
        Ok(())
    }
}

fn encode_checkpoint(checkpoint: (Secret, Place, &BTreeMap<u32, u32>, &Index)) -> Vec<u8> {
    let mut bytes = vec![VERSION];
    codec::append(&checkpoint, &mut bytes);
    checksum::append(bytes, crc32_be)
}

fn decode_checkpoint(bytes: &[u8]) -> Result<(Secret, Place, BTreeMap<u32, u32>, Index), Error> {
    let unreadable = || Error::Damaged("the checkpoint is unreadable".into());
    match checksum::verify(bytes, crc32_be).and_then(<[u8]>::split_first).ok_or_else(unreadable)? {
        (1..=VERSION, cbor) => minicbor::decode(cbor).map_err(|_| unreadable()),
        (&version, _) => Err(Error::Version(version)),
    }
}
