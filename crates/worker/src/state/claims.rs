//! What a worker's journal holds of its claims in a fleet. The ledger says which keys it has won.

use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, JobId, KeyProof,
    coordinator::{Family, TaskTag},
    mailbox::MailboxKey,
    signed::Signed,
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    /// This fleet's claim to the key may differ from the ledger. Release 0.4.0 named no fleet.
    #[n(0)]
    Doubt(#[n(0)] Family, #[n(1)] Option<Address>),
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
    /// The worker's fleet, and the tasks that its coordinator knows to run keys unasked.
    #[n(5)]
    Agreed(#[n(0)] Option<(Address, BTreeSet<TaskTag>)>),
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
    pub doubts: BTreeMap<Family, Option<Address>>,
    pub uploaded: Option<Scope>,
    pub agreed: Option<(Address, BTreeSet<TaskTag>)>,
    pub rivals: BTreeMap<JobId, Address>,
    pub left_cancels: BTreeMap<JobId, Box<LeftCancel>>,
}

impl Saved {
    /// Whether a fleet that the worker has left may hold the key for it, and so takes it for unstarted.
    pub fn is_left_in_doubt(&self, key: Family, own_fleet: Option<Address>) -> bool {
        self.doubts.get(&key).is_some_and(|&fleet| fleet.is_some() && fleet != own_fleet)
    }

    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::Doubt(key, fleet) => drop(self.doubts.insert(*key, *fleet)),
            Record::Settled(key) => drop(self.doubts.remove(key)),
            Record::Uploaded(scope) => self.uploaded.clone_from(scope),
            Record::Agreed(tasks) => self.agreed.clone_from(tasks),
            Record::Rival(job, worker) => drop(self.rivals.insert(*job, *worker)),
            Record::LeftCancel(job, Some(it)) => drop(self.left_cancels.insert(*job, it.clone())),
            Record::LeftCancel(job, None) => drop(self.left_cancels.remove(job)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sealrun_protocol::codec;

    #[test]
    fn an_earlier_releases_doubt_is_of_the_present_fleet() {
        let (key, mut saved) = (Family([7; 16]), Saved::default());
        saved.apply(&codec::decode(&codec::encode(&(0, key))).unwrap());
        assert!(saved.doubts.contains_key(&key));
        assert!(!saved.is_left_in_doubt(key, Some(Address([1; 32]))));
    }
}
