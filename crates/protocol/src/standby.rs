//! What the three hosts of a coordinator or a pool say to the copy of it that is running.

use crate::{Address, fleet::Ticket};
use minicbor::{Decode, Encode};

/// How many machines share a coordinator.
pub const HOSTS: usize = 3;

/// A host repeats it, since each copy that takes over has to hear it anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct HostReport {
    /// It changes when the host loses its disk.
    #[n(0)]
    pub mirror: Address,
    /// It has synced a [`StandbyKey`].
    #[n(1)]
    pub has_key: bool,
}

/// All that a host needs in order to take over.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct StandbyKey {
    #[n(0)]
    pub ticket: Ticket,
    #[n(1)]
    pub foothold: Foothold,
}

/// Where a standby begins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Foothold {
    /// The term and number of a committed entry, by which the log had left the relay's mirrors. They
    /// could elect a standby on any earlier log.
    #[n(0)]
    pub floor: (u64, u64),
    /// The members at that time.
    #[n(1)]
    pub mirrors: Vec<Address>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Readiness {
    #[n(0)]
    pub can_commit: bool,
    /// The hosts that have the key, and whose mirrors count.
    #[n(1)]
    pub hosts: Vec<Address>,
}
