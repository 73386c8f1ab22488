//! What a worker's journal holds of its claims in a fleet. The ledger says which keys it has won.

use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, JobId, coordinator::Family};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    /// The coordinator's claim to this key may differ from the ledger.
    #[n(0)]
    Doubt(#[n(0)] Family),
    #[n(1)]
    Settled(#[n(0)] Family),
    // Release 0.4.0 stored a second field.
    #[n(2)]
    Uploaded(#[n(0)] Option<Scope>),
    /// This worker has the job's key too.
    #[n(3)]
    Rival(#[n(0)] JobId, #[n(1)] Address),
}

/// A fleet, and the `require_key` tasks whose keys it has.
pub type Scope = (Address, Vec<String>);

#[derive(Default)]
pub struct Saved {
    pub doubts: BTreeSet<Family>,
    pub uploaded: Option<Scope>,
    pub rivals: BTreeMap<JobId, Address>,
}

impl Saved {
    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::Doubt(key) => drop(self.doubts.insert(*key)),
            Record::Settled(key) => drop(self.doubts.remove(key)),
            Record::Uploaded(scope) => self.uploaded.clone_from(scope),
            Record::Rival(job, worker) => drop(self.rivals.insert(*job, *worker)),
        }
    }
}
