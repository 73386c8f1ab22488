//! What the router can be asked. Nothing here decides anything.

use super::{
    ConnectionId, Membership, Reach, Refusal, Router, RuleCopies, State, Usage, connections::Kind,
};
use crate::{message::Member, policy::Policy};
use sealrun_link::frame::{Release, Status};
use sealrun_mirror::Standing;
use sealrun_protocol::{
    Address, Now, quorum,
    route::{Lane, MirrorInfo},
};
use std::{collections::BTreeMap, time::Duration};

#[derive(Clone, Debug, Default)]
pub struct Counters {
    pub logins: u64,
    pub refusals: BTreeMap<Refusal, u64>,
    /// Connections closed for silence, or for taking nothing.
    pub timed_out: u64,
    /// From parties and from other nodes.
    pub received_datagrams: u64,
    pub received_bytes: u64,
    pub forwarded_datagrams: u64,
    pub delivered_datagrams: u64,
    pub delivered_bytes: u64,
    pub pauses: u64,
    /// Indexed by [`DropReason`].
    pub dropped: [u64; DropReason::ALL.len()],
}

#[derive(Clone, Debug, Default)]
pub struct Gauges {
    /// Not counting the node's own mirror.
    pub parties: usize,
    pub paused: usize,
    pub services: usize,
    pub peers: usize,
    pub peers_up: usize,
    pub queued_bytes: usize,
    pub held_bytes: usize,
    pub keys: usize,
    pub draining: bool,
    pub busy: bool,
    /// Other nodes, and this one's mirror.
    pub stragglers: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropReason {
    /// It could not be decoded, or broke a size limit.
    Malformed,
    /// A valid frame that this connection may not send.
    Unexpected,
    /// The connection that it was for has closed.
    Gone,
    QueueFull,
    Memory,
    HoldFull,
    HoldExpired,
}

impl DropReason {
    pub const ALL: [(Self, &str); 7] = [
        (Self::Malformed, "malformed"),
        (Self::Unexpected, "unexpected"),
        (Self::Gone, "gone"),
        (Self::QueueFull, "queue_full"),
        (Self::Memory, "memory"),
        (Self::HoldFull, "hold_full"),
        (Self::HoldExpired, "hold_expired"),
    ];
}

impl Router {
    pub fn state(&self, id: ConnectionId) -> State {
        self.connections.state(id)
    }

    pub fn lane(&self, id: ConnectionId) -> Option<Lane> {
        Some(self.connections.get(id)?.lane())
    }

    /// Whether it carries the traffic of many parties: a peer link, or this node's mirror.
    pub fn is_shared(&self, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|it| it.party().is_none_or(|it| it.is_own_mirror()))
    }

    /// Whether it is a peer link on which this node sends.
    pub fn is_outbound(&self, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|it| matches!(it.kind(), Kind::Outbound(_)))
    }

    pub fn member(&self) -> &Member {
        self.cluster.member()
    }

    pub fn status(&self) -> Status {
        self.cluster.status()
    }

    /// For this node's mirror.
    pub fn standing(&self) -> Standing {
        self.cluster.standing(self.policy())
    }

    pub fn reach(&self) -> Reach {
        self.cluster.reach()
    }

    /// Whether a load balancer should send parties here.
    pub fn is_ready(&self, now: Now) -> bool {
        self.cluster.is_ready(&self.connections, now)
    }

    /// Whether it hears most of the cluster's nodes, itself included.
    pub fn has_quorum(&self, now: Now) -> bool {
        let (peers, peers_up, _) = self.cluster.levels(&self.connections, now);
        peers_up + 1 >= quorum::size(peers + 1)
    }

    /// Whether new parties should prefer another node.
    pub fn is_leaving(&self) -> bool {
        self.cluster.is_leaving()
    }

    /// Whether writes should be gathered, at the price of a short wait.
    pub fn is_busy(&self) -> bool {
        self.cluster.is_busy()
    }

    /// A busy node lets a party's messages wait for others until then, to send fewer packets.
    pub fn lingers_until(&self, id: ConnectionId, now: Now) -> Option<Duration> {
        let until = self.connections.get(id)?.lingers_until(self.cluster.linger())?;
        // Timers are no finer than this.
        (until > now.tick + Duration::from_millis(1)).then_some(until)
    }

    /// Whether most other nodes, and at least two, find this one a straggler.
    pub fn is_slow(&self) -> bool {
        self.cluster.is_slow()
    }

    /// One for each node that is known of, this one included, sorted by URL.
    pub fn mirrors(&self, now: Now) -> Vec<MirrorInfo> {
        self.cluster.mirrors(&self.connections, now)
    }

    /// The URL of a node that was already running with this node's mirror's key. This one must stop.
    pub fn twin(&self) -> Option<&str> {
        self.cluster.twin()
    }

    pub fn membership(&self) -> Membership {
        self.cluster.membership()
    }

    /// Changes whenever [`Self::membership`] does.
    pub fn membership_version(&self) -> u64 {
        self.cluster.membership_version()
    }

    pub fn policy(&self) -> &Policy {
        self.admission.policy()
    }

    pub fn rule_copies(&self, now: Now) -> RuleCopies {
        self.cluster.rule_copies(&self.connections, now)
    }

    /// Whether every other node has been filled with the directory's keys.
    pub fn are_keys_copied(&self) -> bool {
        self.cluster
            .peer_nodes()
            .all(|node| node.is_some_and(|it| self.directory.is_level_with(it)))
    }

    /// Whether anybody who can connect is let in.
    pub fn is_open(&self) -> bool {
        self.admission.is_open()
    }

    /// Whose token a connected worker used, at whichever node.
    pub fn institute_of(&self, worker: Address) -> Option<&str> {
        self.table.institute_of(worker)
    }

    /// How many connections each institute has with each release.
    pub fn releases(&self) -> BTreeMap<(Release, Option<&str>), usize> {
        let mut counts = BTreeMap::new();
        for (_, party) in self.connections.parties().filter(|(_, it)| !it.is_own_mirror()) {
            let login = party.login();
            *counts.entry((login.release, login.institute.as_deref())).or_default() += 1;
        }
        counts
    }

    pub fn merge_usage(&mut self, saved: Usage) -> Usage {
        self.admission.restore_usage(saved);
        self.usage()
    }

    pub fn usage(&self) -> Usage {
        self.admission.usage()
    }

    /// How many of each institute's connections have no token of its that will last.
    pub fn expiring_logins(&self) -> BTreeMap<String, usize> {
        self.admission.expiring_logins()
    }

    pub fn count_drop(&mut self, reason: DropReason) {
        self.connections.count_drop(reason);
    }

    /// Returns how many there have been for that reason.
    pub fn count_refusal(&mut self, refusal: Refusal) -> u64 {
        let count = self.connections.count().refusals.entry(refusal).or_default();
        *count += 1;
        *count
    }

    pub fn counters(&self) -> &Counters {
        self.connections.counters()
    }

    pub fn gauges(&self, now: Now) -> Gauges {
        let (paused, queued_bytes, held_bytes) = self.connections.levels();
        let (peers, peers_up, stragglers) = self.cluster.levels(&self.connections, now);
        Gauges {
            parties: self.connections.parties().filter(|(_, it)| !it.is_own_mirror()).count(),
            paused,
            services: self.table.len(),
            peers,
            peers_up,
            queued_bytes,
            held_bytes,
            keys: self.directory.len(),
            draining: self.cluster.is_draining(),
            busy: self.status().patience_ms > 0,
            stragglers,
        }
    }
}
