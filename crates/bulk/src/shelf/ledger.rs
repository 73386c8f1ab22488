//! Which blobs a shelf has, whose they are, and what may be dropped.
//!
//! The files are the truth. The ledger's own file adds only their ages and whether they were
//! delivered, so losing it can only make the shelf keep things for longer.

use super::{Gate, ShelfConfig};
use crate::{
    blob::Pieces,
    slots::{SLOT_BYTES, Slots},
    stored::{self, Stored},
    transfer::wire::{Item, Wish},
};
use sealrun_protocol::{Address, BlobId, Hash, codec};
use std::{
    collections::{BTreeMap, HashSet},
    fs, io,
    sync::Arc,
    time::Duration,
};

const FILE: &str = "ages";

/// A worker, a blob, its idle seconds and whether it was delivered.
type Row = (Address, BlobId, u64, bool);

pub struct Ledger {
    pub config: ShelfConfig,
    pub over_quota: HashSet<Address>,
    pub gate: Gate,
    entries: BTreeMap<(Address, BlobId), Entry>,
}

/// The caller removes what was evicted, outside the ledger's lock.
#[derive(Default)]
pub struct Admission {
    pub stored: Option<Arc<Stored>>,
    pub full: bool,
    pub evicted: Vec<Arc<Stored>>,
}

struct Entry {
    stored: Arc<Stored>,
    /// Room for the whole blob is promised at its first piece, so that two cannot each get half.
    promised: u64,
    written: u64,
    delivered: bool,
    /// Running time since the worker last mentioned it. The wall clock plays no part.
    idle: Duration,
}

impl Ledger {
    pub fn open(config: ShelfConfig) -> io::Result<Self> {
        sealrun_disk::create_private_dir(&config.dir)?;
        let (over_quota, gate, entries) = Default::default();
        let mut ledger = Self { config, over_quota, gate, entries };
        for folder in fs::read_dir(&ledger.config.dir)? {
            let folder = folder?;
            let Some(Ok(worker)) = folder.file_name().to_str().map(str::parse) else { continue };
            for (blob, len) in stored::list(&folder.path())? {
                let entry = ledger.entry(worker, blob);
                entry.promised = bytes(Slots::count(len));
                entry.written = entry.promised;
            }
        }
        for (worker, blob, idle, delivered) in ledger.saved_rows().unwrap_or_default() {
            if let Some(entry) = ledger.entries.get_mut(&(worker, blob)) {
                (entry.idle, entry.delivered) = (Duration::from_secs(idle), delivered);
            }
        }
        Ok(ledger)
    }

    pub fn get(&self, worker: Address, blob: BlobId) -> Option<Arc<Stored>> {
        Some(self.entries.get(&(worker, blob))?.stored.clone())
    }

    pub fn all(&self) -> Vec<Arc<Stored>> {
        self.entries.values().map(|entry| entry.stored.clone()).collect()
    }

    pub fn usage(&self) -> Vec<(Address, u64)> {
        let mut usage = BTreeMap::new();
        for (&(worker, _), entry) in &self.entries {
            *usage.entry(worker).or_default() += entry.promised;
        }
        usage.into_iter().collect()
    }

    pub fn remove(&mut self, worker: Address, blob: BlobId) -> Option<Arc<Stored>> {
        Some(self.entries.remove(&(worker, blob))?.stored)
    }

    /// Notes the worker's wish, and says whether the blob fits. With `take`, makes room for it.
    pub fn admit(&mut self, worker: Address, item: Item, take: bool) -> Admission {
        let (mut needed, delivered) = (bytes(item.count), item.wish == Wish::Delivered);
        let mut admission = Admission::default();
        if let Some(entry) = self.entries.get_mut(&(worker, item.blob)) {
            // A worker that has lost its disk no longer knows, but the client still has it.
            (entry.idle, entry.delivered) = (Duration::ZERO, entry.delivered || delivered);
            needed = needed.saturating_sub(entry.promised);
            admission.stored = Some(entry.stored.clone());
        }
        if needed == 0 {
            return admission;
        }
        let is_over = self.over_quota.contains(&worker)
            || !self.gate.admits(worker, if take { needed } else { 0 });
        let victims = self.victims(worker, needed, is_over);
        // One delivered blob never displaces another, or two would do so in turn for ever.
        match victims.filter(|victims| victims.is_empty() || !delivered) {
            None => admission.full = true,
            Some(victims) if take => {
                let evicted =
                    victims.into_iter().filter_map(|(owner, blob)| self.remove(owner, blob));
                admission.evicted = evicted.collect();
                let entry = self.entry(worker, item.blob);
                (entry.promised, entry.delivered) = (bytes(item.count), delivered);
                admission.stored = Some(entry.stored.clone());
            }
            Some(_) => {}
        }
        admission
    }

    pub fn written(&mut self, worker: Address, blob: BlobId, held: &Pieces) {
        if let Some(entry) = self.entries.get_mut(&(worker, blob)) {
            entry.written = bytes(held.iter().map(|range| range.end - range.start).sum());
        }
    }

    /// Adds running time. Returns what has expired, and a call that saves the ages.
    pub fn age(&mut self, by: Duration) -> (Vec<Arc<Stored>>, impl FnOnce() + use<>) {
        let expired = self.entries.extract_if(.., |_, entry| {
            entry.idle += by;
            entry.idle > self.config.retention + by
        });
        let expired = expired.map(|(_, entry)| entry.stored).collect();
        let row = |(&(worker, blob), e): (_, &Entry)| (worker, blob, e.idle.as_secs(), e.delivered);
        let mut bytes = codec::encode(&self.entries.iter().map(row).collect::<Vec<Row>>());
        let path = self.config.dir.join(FILE);
        let save = move || {
            bytes.extend(Hash::of(&bytes).0);
            if let Err(error) = fs::write(path, bytes) {
                tracing::warn!(%error, "cannot save the ages of blobs");
            }
        };
        (expired, save)
    }

    /// The delivered blobs that must go for `needed` more bytes, or `None` if all would not do.
    fn victims(
        &self,
        worker: Address,
        needed: u64,
        is_over: bool,
    ) -> Option<Vec<(Address, BlobId)>> {
        let own = self.entries.range((worker, BlobId([0; 16]))..=(worker, BlobId([0xff; 16])));
        let mut over_quota = match is_over {
            true => needed,
            false => {
                let used: u64 = own.map(|(_, entry)| entry.promised).sum();
                (used + needed).saturating_sub(self.config.quota_bytes)
            }
        };
        let mut over_disk = needed.saturating_sub(self.spare_bytes());
        let mut victims = Vec::new();
        if over_quota == 0 && over_disk == 0 {
            return Some(victims);
        }
        let mut candidates: Vec<_> = self.entries.iter().filter(|(_, e)| e.delivered).collect();
        candidates
            .sort_by_key(|&(key, entry)| (key.0 != worker, std::cmp::Reverse(entry.promised)));
        for (&key, entry) in candidates {
            let is_own = key.0 == worker;
            if over_disk > 0 || (is_own && over_quota > 0) {
                over_quota = over_quota.saturating_sub(if is_own { entry.promised } else { 0 });
                over_disk = over_disk.saturating_sub(entry.written);
                victims.push(key);
            }
        }
        (over_quota == 0 && over_disk == 0).then_some(victims)
    }

    /// Free space, less the reserve and what is promised to workers that are still sending.
    fn spare_bytes(&self) -> u64 {
        let Ok(disk) = rustix::fs::statvfs(&self.config.dir) else { return 0 };
        let reserve = self.config.min_free_bytes.min(disk.f_blocks * disk.f_frsize / 20);
        let sending = self.entries.values().filter(|entry| entry.idle.is_zero());
        let owed: u64 = sending.map(|entry| entry.promised.saturating_sub(entry.written)).sum();
        (disk.f_bavail * disk.f_frsize).saturating_sub(reserve + owed)
    }

    fn entry(&mut self, worker: Address, blob: BlobId) -> &mut Entry {
        self.entries.entry((worker, blob)).or_insert_with(|| Entry {
            stored: Stored::new(self.config.dir.join(worker.to_string()), blob, |_| {}),
            promised: 0,
            written: 0,
            delivered: false,
            idle: Duration::ZERO,
        })
    }

    fn saved_rows(&self) -> Option<Vec<Row>> {
        let bytes = fs::read(self.config.dir.join(FILE)).ok()?;
        let (rows, hash) = bytes.split_last_chunk()?;
        codec::decode(rows).ok().filter(|_| Hash::of(rows).0 == *hash)
    }
}

fn bytes(pieces: u32) -> u64 {
    u64::from(pieces) * SLOT_BYTES as u64
}
