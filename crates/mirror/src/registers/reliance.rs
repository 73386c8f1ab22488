//! Which disks the left requests and cancels depend on.
//!
//! Only a running worker moves its journal to a new disk. One that finds most of its mirrors gone
//! begins a new epoch, in which no left request runs, so to copy the items would not save them.

use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, quorum};
use std::collections::BTreeSet;

/// Of the items that one mirror keeps.
#[derive(Clone, Default, Encode, Decode)]
pub struct Reliance {
    /// The members of their workers, now and when they were left.
    #[n(0)]
    members: BTreeSet<Address>,
    /// One of those workers needs all its members.
    #[n(1)]
    has_no_spare: bool,
}

impl Reliance {
    pub fn add(&mut self, members: &[Address]) {
        self.has_no_spare |= quorum::size(members.len()) >= members.len();
        self.members.extend(members);
    }

    /// Whether the items would outlast the loss of one more disk.
    pub fn has_a_spare(&self, exists: impl Fn(Address) -> bool) -> bool {
        !self.has_no_spare && self.members.iter().all(|&member| exists(member))
    }
}
