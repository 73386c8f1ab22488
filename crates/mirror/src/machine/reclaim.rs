//! The one way in which a mirror drops what a worker has not given up: at its host's command.
//!
//! Unless the host asks for a wipe, only the worker's blobs go. Without its log, a worker that returns
//! could not rule out that a copy has run its queue. And left cancels must last as long as that queue.
//! Even the blobs stay if the worker has said that it could not send them again, as a pool does.

use super::Mirror;
use crate::{
    DAY, Error, policy, registers,
    store::{Change, Record},
};
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, Hash, Now, codec, left::is_tray};
use sealrun_storage::Disk;
use std::{collections::BTreeMap, time::Duration};

/// After this much silence a worker counts as vanished, unless the host says otherwise.
pub const VANISHED_AFTER: Duration = DAY.saturating_mul(30);

/// Which workers' data to reclaim.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Reclaim {
    /// With none named, any.
    #[n(0)]
    pub workers: Vec<Address>,
    /// In this mirror's running time, so that neither its clock nor its own outage counts.
    #[n(1)]
    pub silent_for: Duration,
    /// Nothing goes unless this is the [`Plan::code`] of exactly what would.
    #[n(2)]
    pub code: Option<String>,
    /// The journals go too, with their small results and all that users have left.
    #[n(3)]
    pub wipes: bool,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Plan {
    #[n(0)]
    pub tenants: Vec<Tenant>,
    #[n(1)]
    pub code: String,
    /// The caller must then [reclaim](crate::blobs::Blobs::reclaim) the blobs.
    #[n(2)]
    pub is_confirmed: bool,
}

/// What would go of one worker's data.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Tenant {
    #[n(0)]
    pub worker: Address,
    #[n(1)]
    pub silent_for: Duration,
    /// With its small results and deposits.
    #[n(2)]
    pub journal_bytes: u64,
    #[n(3)]
    pub blob_bytes: u64,
}

/// How full a mirror's disk is, and how much of that its host could reclaim.
#[derive(Clone, Copy, Debug, Default)]
pub struct Occupancy {
    pub size_bytes: u64,
    /// Free, and neither promised nor kept in reserve.
    pub room_bytes: u64,
    pub blob_bytes: u64,
    pub vanished_workers: u64,
    pub vanished_bytes: u64,
}

impl<D: Disk> Mirror<D> {
    /// Even after a wipe a worker's ballot stays, and it is told "I don't know" if it comes back.
    pub fn reclaim(&mut self, order: &Reclaim, now: Now) -> Result<Plan, Error> {
        self.advance_uptime(now);
        let is_named = |it: &Tenant| order.workers.is_empty() || order.workers.contains(&it.worker);
        let silent = self.tenants().filter(|it| it.silent_for >= order.silent_for);
        let to_drop = |it| if order.wipes { Some(it) } else { self.without_journal(it) };
        let mut tenants = Vec::new();
        for tenant in Vec::from_iter(silent.filter(is_named).filter_map(to_drop)) {
            if order.wipes || !policy::has_sole_copies(&mut self.store, tenant.worker)? {
                tenants.push(tenant);
            }
        }
        let facts = |it: &Tenant| {
            let last = self.store.worker(&it.worker).map(|worker| worker.last);
            (it.worker, last, it.blob_bytes, self.left.mark(it.worker))
        };
        let facts = Vec::from_iter(tenants.iter().map(facts));
        let facts = (self.identity.address(), order.wipes, facts);
        let code = Hash::of(&codec::encode(&facts)).to_string()[..8].to_owned();
        let is_confirmed = order.code.as_ref() == Some(&code);
        for &Tenant { worker, .. } in tenants.iter().filter(|_| is_confirmed) {
            match order.wipes {
                true => self.wipe(worker, now)?,
                false => self.give_up_blobs(worker, now)?,
            }
        }
        Ok(Plan { tenants, code, is_confirmed })
    }

    /// One with no blobs here is listed once too, or this mirror would fetch those of the others.
    fn without_journal(&self, tenant: Tenant) -> Option<Tenant> {
        let blob_bytes = self.blobs.as_ref().map_or(0, |blobs| blobs.used_by(tenant.worker));
        let log = self.store.worker(&tenant.worker);
        let would_fetch = log.is_some_and(|it| it.bytes > 0 && it.is_reclaimed.is_none());
        (blob_bytes > 0 || would_fetch).then_some(Tenant { journal_bytes: 0, blob_bytes, ..tenant })
    }

    fn give_up_blobs(&mut self, worker: Address, now: Now) -> Result<(), Error> {
        tracing::warn!(%worker, "dropping a worker's large results and inputs, at the host's command");
        self.surveyor.doubt(worker, now.tick);
        // A disk that refuses writes takes no record, and needs the room most.
        if self.store.worker(&worker).is_some() && !self.store.is_blocked() {
            self.store.add(&Record::Change(worker, Change::Reclaim))?;
            self.store.spill()?;
            self.review(worker, now)?;
        }
        Ok(())
    }

    fn wipe(&mut self, worker: Address, now: Now) -> Result<(), Error> {
        tracing::warn!(%worker, "dropping all of a worker's data, at the host's command");
        self.left.drop(&mut self.store, worker, |_| true)?;
        self.name_left_inputs();
        self.gate.release(worker);
        self.fills.cancel(worker);
        if let Some(log) = self.store.worker(&worker).filter(|log| log.bytes > 0) {
            let call = log.newest_call.saturating_add(1);
            self.store.add(&Record::Change(worker, Change::Call(call)))?;
            self.store.add(&Record::Change(worker, Change::Retire(Vec::new(), None)))?;
            self.store.spill()?;
            self.review(worker, now)?;
            self.maintenance_at = now.tick;
        }
        Ok(())
    }

    /// Whether every change so far is durable.
    pub fn is_synced(&self) -> bool {
        self.store.log.unsynced_bytes() == 0
    }

    /// Visits every worker.
    pub fn occupancy(&self, now: Now) -> Occupancy {
        let mut all = Occupancy {
            size_bytes: self.store.log.disk.capacity().unwrap_or_default().size,
            room_bytes: self.blobs.as_ref().map_or(0, |blobs| blobs.spare_bytes(now.tick)),
            ..Occupancy::default()
        };
        for tenant in self.tenants() {
            all.blob_bytes += tenant.blob_bytes;
            if tenant.silent_for >= VANISHED_AFTER {
                all.vanished_workers += 1;
                all.vanished_bytes += self.without_journal(tenant).map_or(0, |it| it.blob_bytes);
            }
        }
        all
    }

    fn tenants(&self) -> impl Iterator<Item = Tenant> {
        let index = &self.store.index;
        let logs =
            index.workers.iter().filter(|(_, log)| log.bytes > 0 && !registers::is_register(log));
        let logs = logs.filter(|(address, _)| !is_tray(address));
        let mut blob_bytes = BTreeMap::from_iter(logs.map(|(&worker, _)| (worker, 0)));
        blob_bytes.extend(self.blobs.iter().flat_map(|blobs| blobs.usage()));
        blob_bytes.into_iter().map(|(worker, blob_bytes)| {
            let log = index.workers.get(&worker);
            let silent_ms = index.uptime_ms.saturating_sub(log.map_or(0, |log| log.heard_ms));
            let journal_bytes = log.map_or(0, |log| log.used_bytes()) + self.left.bytes(worker);
            Tenant {
                worker,
                silent_for: Duration::from_millis(silent_ms),
                journal_bytes,
                blob_bytes,
            }
        })
    }
}
