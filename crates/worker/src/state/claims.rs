//! What a worker's journal holds of its claims in a fleet. The ledger says which keys it has won.

use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, JobId, KeyProof, coordinator::Family, mailbox::MailboxKey, signed::Signed,
};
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
    /// `None` once it has been decided.
    #[n(4)]
    LeftCancel(#[n(0)] JobId, #[n(1)] Option<Box<LeftCancel>>),
}

/// A cancel that was left on the mirrors, and waits for the coordinator. New mirrors will not have it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct LeftCancel {
    #[n(0)]
    pub user: KeyProof,
    #[n(1)]
    pub mailbox: MailboxKey,
    #[n(2)]
    pub request: Signed,
}

/// A fleet, and the `require_key` tasks whose keys it has.
pub type Scope = (Address, Vec<String>);

#[derive(Default)]
pub struct Saved {
    pub doubts: BTreeSet<Family>,
    pub uploaded: Option<Scope>,
    pub rivals: BTreeMap<JobId, Address>,
    pub left_cancels: BTreeMap<JobId, Box<LeftCancel>>,
}

impl Saved {
    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::Doubt(key) => drop(self.doubts.insert(*key)),
            Record::Settled(key) => drop(self.doubts.remove(key)),
            Record::Uploaded(scope) => self.uploaded.clone_from(scope),
            Record::Rival(job, worker) => drop(self.rivals.insert(*job, *worker)),
            Record::LeftCancel(job, Some(it)) => drop(self.left_cancels.insert(*job, it.clone())),
            Record::LeftCancel(job, None) => drop(self.left_cancels.remove(job)),
        }
    }
}
