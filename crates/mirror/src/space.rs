//! How much room each worker has, by its quota and by what is left of the disk.

use crate::{Settings, store::Store};
use sealrun_protocol::Address;
use sealrun_storage::Disk;
use std::{collections::BTreeMap, io};

/// Any worker may write this much more after it is put over its quota from outside.
const GRACE_BYTES: u64 = 1 << 20;

pub struct Space {
    settings: Settings,
    /// Hard limits of workers whom the host has put over their quota.
    over_quota: BTreeMap<Address, u64>,
    /// Workers that fill this mirror to make up for a lost one, and the bytes up to which no quota holds them.
    repairs: BTreeMap<Address, u64>,
    measured_free_bytes: u64,
    /// The log's written bytes at that measurement.
    measured_at_bytes: u64,
}

impl Space {
    pub fn new<D: Disk>(settings: Settings, store: &Store<D>) -> io::Result<Self> {
        let (over_quota, repairs, measured_free_bytes, measured_at_bytes) = Default::default();
        let mut space =
            Self { settings, over_quota, repairs, measured_free_bytes, measured_at_bytes };
        space.measure(store).map(|()| space)
    }

    pub fn measure<D: Disk>(&mut self, store: &Store<D>) -> io::Result<()> {
        self.measured_free_bytes = store.log.disk.free_bytes()?;
        self.measured_at_bytes = store.log.written_bytes;
        Ok(())
    }

    pub fn needs_measuring<D>(&self, store: &Store<D>) -> bool {
        store.log.written_bytes - self.measured_at_bytes > self.settings.segment_bytes
    }

    pub fn set_over_quota<D: Disk>(
        &mut self,
        store: &Store<D>,
        workers: impl IntoIterator<Item = Address>,
    ) {
        let limit = |address| {
            let old = self.over_quota.get(&address).copied();
            (address, old.unwrap_or_else(|| 2 * bytes_of(store, &address) + GRACE_BYTES))
        };
        let is_repair = |it: &Address| self.repairs.get(it) > Some(&bytes_of(store, it));
        let workers = workers.into_iter().filter(|worker| !is_repair(worker));
        self.over_quota = workers.map(limit).collect();
    }

    /// Its journal has so many bytes elsewhere.
    pub fn allow_repair(&mut self, worker: Address, bytes: u64) {
        self.over_quota.remove(&worker);
        self.repairs.insert(worker, bytes.saturating_add(GRACE_BYTES));
    }

    pub fn keep_repairs(&mut self, goes_on: impl Fn(Address) -> bool) {
        self.repairs.retain(|&worker, _| goes_on(worker));
    }

    pub fn is_repairing(&self, worker: &Address) -> bool {
        self.repairs.contains_key(worker)
    }

    /// How many bytes of entries a worker may add. `None` if it may change nothing at all.
    ///
    /// The margin on the disk is for votes, deletions and trims, which are how space comes back.
    pub fn room_for<D: Disk>(&self, store: &Store<D>, address: &Address) -> Option<u64> {
        let on_disk = self.free_bytes(store).saturating_sub(self.settings.min_free_bytes);
        let is_crowded = on_disk == 0 || store.index.workers.len() >= self.settings.max_workers;
        if store.is_blocked() || is_crowded && store.worker(address).is_none() {
            return None;
        }
        Some(self.limit(address).saturating_sub(bytes_of(store, address)).min(on_disk))
    }

    /// The same for a copy from other mirrors. That is not new work, so no institute's quota holds it.
    pub fn room_for_fill<D: Disk>(&self, store: &Store<D>, address: &Address) -> u64 {
        let on_disk = self.free_bytes(store).saturating_sub(self.settings.min_free_bytes);
        let limit = self.settings.quota_bytes.saturating_mul(2);
        limit.saturating_sub(bytes_of(store, address)).min(on_disk)
    }

    fn limit(&self, address: &Address) -> u64 {
        let outside = self.over_quota.get(address).copied().unwrap_or(u64::MAX);
        self.settings.quota_bytes.saturating_mul(2).min(outside)
    }

    /// Whether half of the room that is kept for finishing jobs is gone.
    pub fn is_nearly_full<D: Disk>(&self, store: &Store<D>, address: &Address) -> bool {
        store.is_starved()
            || self.free_bytes(store) / 3 < self.settings.min_free_bytes / 2
            || bytes_of(store, address) / 3 >= self.limit(address) / 4
    }

    /// Whether a worker should accept no new work.
    pub fn is_short<D: Disk>(&self, store: &Store<D>, address: &Address) -> bool {
        self.is_short_by_own_limits(store, address) || self.over_quota.contains_key(address)
    }

    /// The same, whatever the host says of its institute.
    pub fn is_short_by_own_limits<D: Disk>(&self, store: &Store<D>, address: &Address) -> bool {
        self.is_disk_short(store) || bytes_of(store, address) >= self.settings.quota_bytes
    }

    pub fn is_disk_short<D: Disk>(&self, store: &Store<D>) -> bool {
        store.is_starved() || self.free_bytes(store) / 2 < self.settings.min_free_bytes
    }

    pub fn free_bytes<D: Disk>(&self, store: &Store<D>) -> u64 {
        let since = store.log.written_bytes - self.measured_at_bytes;
        self.measured_free_bytes.saturating_sub(since + store.log.buffered_bytes() as u64)
    }
}

fn bytes_of<D: Disk>(store: &Store<D>, address: &Address) -> u64 {
    store.worker(address).map_or(0, |worker| worker.used_bytes())
}
