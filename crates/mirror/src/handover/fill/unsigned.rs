//! The entries that an earlier release wrote have no signatures, only one hash of them all in the policy.
//! So they are read twice: once to check that hash, and once to be stored.

use sealrun_protocol::{
    Hash,
    mirror::{Digest, Entry},
    policy::Policy,
};
use std::ops::Range;

pub struct Unsigned {
    hash: Hash,
    /// They begin with the first of these, and end among them.
    seqs: Range<u64>,
    digests: Vec<Digest>,
    pub is_checked: bool,
}

impl Unsigned {
    pub fn of(policy: &Policy) -> Option<Self> {
        let (hash, seqs) = (policy.unsigned?, policy.first_seq?..policy.version.1);
        Some(Self { hash, seqs, digests: Vec::new(), is_checked: false })
    }

    pub fn next_seq(&self) -> u64 {
        self.seqs.start + self.digests.len() as u64
    }

    /// Takes the next entry of the first reading. Returns `false` if the source has lied.
    pub fn check(&mut self, entry: &Entry) -> bool {
        if entry.seq != self.next_seq() {
            return false;
        } else if entry.has_signature() {
            self.is_checked = Entry::hash_of_run(&self.digests) == Some(self.hash);
            return self.is_checked;
        }
        self.digests.push(entry.digest());
        self.seqs.contains(&entry.seq)
    }

    pub fn includes(&self, entry: &Entry) -> bool {
        let index = entry.seq.checked_sub(self.seqs.start).filter(|_| self.is_checked);
        index.and_then(|index| self.digests.get(index as usize)) == Some(&entry.digest())
    }
}
