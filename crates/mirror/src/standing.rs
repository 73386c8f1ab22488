//! Whether this mirror's deposits may be served, given that its node may have been forgotten.
//!
//! A worker that is recovered without most of its mirrors signs `interrupted` for a job whose success
//! only those hold. If they return, they are a majority that knows no better, and no check finds it out.

use sealrun_protocol::Address;
use std::collections::BTreeSet;

/// What a mirror's node knows of its own place in the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// A lab's own mirror always has this.
    #[default]
    Good,
    /// It may have been forgotten while it was down.
    Unknown,
    Forgotten,
}

#[derive(Default)]
pub struct Trust {
    standing: Standing,
    /// The workers that have written here under that standing, and so have brought their logs up to date.
    writers: BTreeSet<Address>,
}

impl Trust {
    pub fn set_standing(&mut self, standing: Standing) {
        if self.standing != standing {
            *self = Self { standing, writers: BTreeSet::new() };
        }
    }

    /// Call it when a worker has appended, and its log ends in its present term.
    pub fn note_writer(&mut self, worker: Address) {
        if self.standing != Standing::Good {
            self.writers.insert(worker);
        }
    }

    pub fn is_good(&self) -> bool {
        self.standing == Standing::Good
    }

    /// Its node is known to be forgotten, and the worker has not come back to it.
    pub fn is_left_out_by(&self, worker: Address) -> bool {
        self.standing == Standing::Forgotten && !self.writers.contains(&worker)
    }

    /// If not, it serves at most those that every member has held.
    pub fn may_serve_deposits_of(&self, worker: Address) -> bool {
        self.is_good() || self.writers.contains(&worker)
    }
}
