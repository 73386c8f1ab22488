//! The entries with which a log of an earlier release begins. Each policy vouches for them by a hash,
//! so that mirrors can copy them too.

use sealrun_protocol::{
    Hash,
    mirror::{Digest, Entry},
};

#[derive(Default)]
pub(super) struct Unsigned {
    digests: Vec<Digest>,
    last_seq: u64,
    /// The last hash, and the entry with which it began.
    known: Option<(u64, Option<Hash>)>,
}

impl Unsigned {
    pub fn note(&mut self, entry: &Entry) {
        if !entry.has_signature() {
            self.digests.push(entry.digest());
            (self.last_seq, self.known) = (entry.seq, None);
        }
    }

    /// `first_seq` never goes back.
    pub fn hash_from(&mut self, first_seq: u64) -> Option<Hash> {
        if self.known.is_none_or(|(from, _)| from != first_seq) {
            let count = (self.last_seq + 1).saturating_sub(first_seq) as usize;
            self.digests = self.digests.split_off(self.digests.len().saturating_sub(count));
            self.known = Some((first_seq, Entry::hash_of_run(&self.digests)));
        }
        self.known?.1
    }
}
