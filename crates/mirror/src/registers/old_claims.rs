//! The claims that fleets' workers made up to release 0.4.0, which coordinators import.
//!
//! Each worker's batches are the entries of one log, which is never trimmed. No party can add to it,
//! but a new disk copies it from its peers.

use super::values;
use crate::{Error, store::Store};
use sealrun_protocol::{
    Address, Hash, codec,
    fleet::Value,
    old_claims::{Batch, Page, Query},
};
use sealrun_storage::Disk;
use std::collections::{BTreeMap, BTreeSet};

/// With the largest batch after this, a page still fits in a datagram.
const PAGE_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct OldClaims {
    digests: BTreeSet<Hash>,
    /// Each log's slot, and its worker.
    workers: BTreeMap<Address, Address>,
    /// Every batch's slot and entry, in the order in which peers read them.
    batches: Vec<(Address, u64)>,
}

impl OldClaims {
    /// Returns false if the register is of another kind.
    pub fn load<D: Disk>(&mut self, store: &mut Store<D>, slot: Address) -> Result<bool, Error> {
        let mut seq = 1;
        while let Some(Value::Claims(batch)) = values::read_entry(store, slot, seq)? {
            self.note(&batch, seq);
            seq += 1;
        }
        Ok(seq > 1)
    }

    pub fn is_news(&self, batch: &Batch) -> bool {
        !self.digests.contains(&batch.digest())
    }

    /// Takes in a batch that has been stored as this entry.
    pub fn note(&mut self, batch: &Batch, seq: u64) {
        let worker = batch.worker();
        self.digests.insert(batch.digest());
        self.workers.insert(slot(worker), worker);
        self.batches.push((slot(worker), seq));
    }

    /// The slot and entry of a batch, by its place among all.
    pub fn locate(&self, index: u64) -> Option<(Address, u64)> {
        self.batches.get(usize::try_from(index).ok()?).copied()
    }

    pub fn worker_of(&self, slot: &Address) -> Option<Address> {
        self.workers.get(slot).copied()
    }
}

pub fn page<D: Disk>(store: &mut Store<D>, query: &Query) -> Result<Page, Error> {
    let (mut batches, mut bytes, (first, mut read)) = (Vec::new(), 0, query.from);
    for (place, &worker) in query.workers.iter().enumerate().skip(first) {
        while let Some(Value::Claims(batch)) =
            values::read_entry(store, slot(worker), read.saturating_add(1))?
        {
            if bytes >= PAGE_BYTES {
                return Ok(Page { batches, next: Some((place, read)) });
            }
            (bytes, read) = (bytes + codec::encoded_len(&batch), read + 1);
            batches.push(batch);
        }
        read = 0;
    }
    Ok(Page { batches, next: None })
}

/// Nobody has its key, so nobody can make it a journal.
pub fn slot(worker: Address) -> Address {
    Address(Hash::labelled("sealrun/1/claims/slot", &[&worker.0]).0)
}
