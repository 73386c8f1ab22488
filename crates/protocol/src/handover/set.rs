//! One set of a log's mirrors.

use super::Boot;
use crate::{Address, policy::Seat, quorum};
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;

/// A lab has up to 7 mirrors, and a set on its way back to the relay a few more.
pub const MAX_SEATS: usize = 16;
const MAX_NODE_NAME_BYTES: usize = 512;
/// Mirrors shrink no set below this.
const FULL_SIZE: usize = 3;

/// A later set has a greater one. The default names the set of a log from before handovers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct SetId {
    /// The term in which the worker last chose a set, and a count of its choices. Only the worker
    /// can raise it, so its choice overrides all that mirrors have made of an earlier one.
    #[n(0)]
    pub root: (u64, u64),
    /// The handovers since then.
    #[n(1)]
    pub number: u64,
    /// Random, so that two sets never share an ID, even after a lost quorum.
    #[n(2)]
    pub tag: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Set {
    #[n(0)]
    pub id: SetId,
    #[n(1)]
    pub seats: Vec<Seat>,
    /// A member that still has the boot named here when it learns of the set need not doubt this log.
    #[n(2)]
    pub boots: Vec<(Address, Boot)>,
    /// The last set, this one included, that may have begun without some commits.
    #[n(3)]
    pub gap: Option<SetId>,
}

impl SetId {
    /// For the set that a worker with this term chooses next.
    pub fn next_root(self, term: u64, random: u64) -> Self {
        let root = (self.root.0.max(term), self.root.1.saturating_add(1));
        Self { root, number: 0, tag: random as u32 }
    }

    pub fn next(self, random: u64) -> Self {
        Self { root: self.root, number: self.number.saturating_add(1), tag: random as u32 }
    }
}

impl Set {
    pub fn addresses(&self) -> impl Iterator<Item = Address> + Clone {
        self.seats.iter().map(|seat| seat.0)
    }

    pub fn names(&self, mirror: Address) -> bool {
        self.addresses().any(|member| member == mirror)
    }

    pub fn has_majority(&self, mut counts: impl FnMut(Address) -> bool) -> bool {
        self.addresses().filter(|&member| counts(member)).count() >= quorum::size(self.seats.len())
    }

    /// Whether the lab runs any of its members.
    pub fn is_labs(&self) -> bool {
        self.seats.iter().any(|seat| seat.1.is_none())
    }

    /// Whether mirrors may go on to `next` without the worker's signature.
    pub(super) fn may_become(&self, next: &Self) -> bool {
        let may_differ = !self.is_labs() && !next.is_labs();
        next.id == self.id.next(next.id.tag.into())
            && next.gap >= self.gap
            && next.seats.len() >= self.seats.len().min(FULL_SIZE)
            && (may_differ || next.seats == self.seats)
    }

    pub(super) fn is_well_formed(&self) -> bool {
        let is_short =
            |seat: &Seat| seat.1.as_ref().is_none_or(|it| it.len() <= MAX_NODE_NAME_BYTES);
        (1..=MAX_SEATS).contains(&self.seats.len())
            && self.boots.len() <= self.seats.len()
            && BTreeSet::from_iter(self.addresses()).len() == self.seats.len()
            && self.seats.iter().all(is_short)
    }
}
