//! The claims of fleets' workers to their keys.
//!
//! Each worker's batches are the entries of one log, which is never trimmed. Memory has the latest
//! claim of each worker to each name.

use super::values;
use crate::{Error, store::Store};
use sealrun_protocol::{
    Address, Hash, KeyName,
    claims::{Answer, Batch, Claim, Generation, Step},
    fleet::Value,
};
use sealrun_storage::Disk;
use std::{collections::BTreeMap, mem};

/// Of claims that are not free. A free is never refused, so no count bounds those.
const MAX_NAMES_PER_WORKER: usize = 4 << 20;

#[derive(Default)]
pub struct Claims {
    /// Under a name, and a place in `workers`.
    latest: BTreeMap<(KeyName, u32), Claim>,
    /// Each with the number of its claims that are not free.
    workers: Vec<(Address, usize)>,
    /// Each log's slot, and its worker's place.
    slots: BTreeMap<Address, u32>,
    /// Every batch's worker and entry, in the order in which peers read them.
    batches: Vec<(u32, u64)>,
}

impl Claims {
    /// Returns false if the register is of another kind.
    pub fn load<D: Disk>(&mut self, store: &mut Store<D>, slot: Address) -> Result<bool, Error> {
        let mut seq = 1;
        while let Some(Value::Claims(batch)) = values::read_entry(store, slot, seq)? {
            self.note(&batch, seq);
            seq += 1;
        }
        Ok(seq > 1)
    }

    /// Whether it changes anything.
    pub fn is_news(&self, batch: &Batch) -> bool {
        let place = self.slots.get(&slot(batch.worker()));
        let held = |&name| self.latest.get(&(name, *place?));
        batch.names.iter().any(|name| held(name) < Some(&batch.claim))
    }

    pub fn is_full(&self, worker: Address) -> bool {
        let place = self.slots.get(&slot(worker));
        place.is_some_and(|&place| self.workers[place as usize].1 >= MAX_NAMES_PER_WORKER)
    }

    /// Takes in a batch that has been stored as this entry.
    pub fn note(&mut self, batch: &Batch, seq: u64) {
        let place = *self.slots.entry(slot(batch.worker())).or_insert_with(|| {
            self.workers.push((batch.worker(), 0));
            self.workers.len() as u32 - 1
        });
        let standing = &mut self.workers[place as usize].1;
        let weight = |claim: &Claim| usize::from(claim.step != Step::Free);
        for &name in &batch.names {
            let held = self.latest.entry((name, place)).or_insert_with(|| {
                *standing += weight(&batch.claim);
                batch.claim
            });
            let earlier = mem::replace(held, batch.claim.max(*held));
            *standing = *standing + weight(held) - weight(&earlier);
        }
        self.batches.push((place, seq));
    }

    pub fn look(&self, names: &[KeyName], restore: u32, generation: Generation) -> Answer {
        let mut answer = Answer { restore, generation, ..Answer::default() };
        for (index, &name) in names.iter().enumerate() {
            for (&(_, place), &claim) in self.latest.range((name, 0)..=(name, u32::MAX)) {
                let worker = self.workers[place as usize].0;
                answer.claims.entry(worker).or_default().push((index, claim));
            }
        }
        answer
    }

    /// The slot and entry of a batch, by its place among all.
    pub fn locate(&self, index: u64) -> Option<(Address, u64)> {
        let &(place, seq) = self.batches.get(usize::try_from(index).ok()?)?;
        Some((slot(self.workers[place as usize].0), seq))
    }

    pub fn worker_of(&self, slot: &Address) -> Option<Address> {
        Some(self.workers[*self.slots.get(slot)? as usize].0)
    }
}

/// Nobody has its key, so nobody can make it a journal.
pub fn slot(worker: Address) -> Address {
    Address(Hash::labelled("sealrun/1/claims/slot", &[&worker.0]).0)
}
