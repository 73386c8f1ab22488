//! What a worker's journal holds of its claims in a fleet. The ledger says which keys it has won.

use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, JobId,
    claims::{Family, Generation},
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    /// The mirrors' claim to this key may differ from the ledger.
    #[n(0)]
    Doubt(#[n(0)] Family),
    #[n(1)]
    Settled(#[n(0)] Family),
    #[n(2)]
    Uploaded(#[n(0)] Option<Scope>, #[n(1)] Option<Basis>),
    /// The job was accepted with no claim, and this worker has its key too.
    #[n(3)]
    Rival(#[n(0)] JobId, #[n(1)] Address),
}

/// A fleet, and the `require_key` tasks whose keys it has.
pub type Scope = (Address, Vec<String>);

/// A fleet, and a generation of the relay in which the worker has waited for the others' uploads.
pub type Basis = (Address, Generation);

#[derive(Default)]
pub struct Saved {
    pub doubts: BTreeSet<Family>,
    pub uploaded: Option<Scope>,
    pub basis: Option<Basis>,
    pub rivals: BTreeMap<JobId, Address>,
}

impl Saved {
    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::Doubt(key) => drop(self.doubts.insert(*key)),
            Record::Settled(key) => drop(self.doubts.remove(key)),
            Record::Uploaded(scope, basis) => (self.uploaded, self.basis) = (scope.clone(), *basis),
            Record::Rival(job, worker) => drop(self.rivals.insert(*job, *worker)),
        }
    }
}
