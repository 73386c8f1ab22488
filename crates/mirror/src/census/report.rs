//! What a census tells the host.

use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, route::MirrorInfo};
use std::{collections::BTreeMap, time::Duration};

#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The relay's list of mirrors. The report says nothing of any other.
    pub nodes: Vec<MirrorInfo>,
    /// The nodes whose mirrors have no fresh count, this one's included.
    pub uncounted: Vec<String>,
    /// Every other mirror has answered a poll that was sent at this tick or later.
    pub counted_at: Duration,
    /// The workers of the whole cluster whose data cannot bear the loss of a disk. A node that is
    /// being drained speaks only of its own, and lists every worker that it holds.
    pub short: BTreeMap<Address, Short>,
    /// Every node has merged the others' registers.
    pub are_registers_copied: bool,
    /// While the host asks for a [`Reading`]: how many of this mirror's workers it has yet to pass.
    pub unread: Option<u64>,
}

/// The other members read all that they have of this mirror's workers, and mend what has rotted.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(index_only)]
pub enum Reading {
    /// Nothing that was read before counts.
    #[n(0)]
    Begin,
    /// Without this every few seconds, the reading ends.
    #[n(1)]
    Prolong,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Short {
    #[n(0)]
    pub shortage: Shortage,
    #[n(1)]
    pub institute: Option<String>,
    /// The size of its journal, rounded up so that it seldom changes.
    #[n(2)]
    pub journal_mib: u64,
    /// An earlier release wrote its journal, which no mirror can hand over until the worker has run.
    #[n(3)]
    pub needs_worker: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Shortage {
    /// A member is not among the relay's mirrors.
    #[n(0)]
    LostMirror,
    #[n(1)]
    FewMirrors,
    /// The journal has no policy, which would name them.
    #[n(2)]
    UnknownMirrors,
    /// With one more lost, most members would have forgotten their votes.
    #[n(3)]
    RestoredMirror,
    #[n(4)]
    Moving,
    /// Too few members have been shown to hold the journal.
    #[n(5)]
    Journal,
    /// Likewise for a result, an input or a left item.
    #[n(6)]
    Results,
    /// This node is being drained, and still has some of the worker's data.
    #[n(7)]
    Undrained,
    /// Until a handover ends that mirror's doubt, the worker needs every member to start.
    #[n(8)]
    RebootedMirror,
}
