//! This node among the others: their links and mirrors, and which of them are fit to serve.

mod detector;
mod forgetting;
mod health;
mod links;
mod membership;
mod peers;
mod reach;
mod rules;
mod stragglers;

pub use peers::{Dial, Membership};
pub use reach::Reach;
pub use rules::RuleCopies;

use super::{ConnectionId, Settings, connections::Connections};
use crate::{
    message::{Member, News, NodeInfo},
    policy::Policy,
};
use detector::Load;
use forgetting::Forgetting;
use peers::{Peer, Peers};
use reach::Connectivity;
use sealrun_link::frame::{Side, Status};
use sealrun_mirror::Standing;
use sealrun_protocol::{
    Address, Now, PublicKeys, Rng,
    route::{Lane, MirrorInfo, Space},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use stragglers::Throughput;

/// A node that has been silent for this long is listed as down.
const DOWN_AFTER: Duration = Duration::from_secs(1);
/// How long readiness waits for nodes that may be down.
const SETTLE: Duration = Duration::from_secs(3);
/// Every worker is sent the list when a disk's use has changed by one part in so many.
const SPACE_STEPS: u64 = 50;

pub struct Cluster {
    me: Member,
    mirror: OwnMirror,
    zone: Option<String>,
    /// As last announced.
    space: Option<Space>,
    /// Parties and mirrored data should move to other nodes.
    draining: bool,
    /// Parties should move, but the mirror will soon be back.
    stopping: bool,
    /// Other nodes find this one far slower than the rest.
    slow: bool,
    load: Load,
    connectivity: Connectivity,
    /// The node that passes on what this one has no way for, during a cut.
    detour: Option<u64>,
    /// Set while the cluster may be split.
    side: Option<Side>,
    peers: Peers,
    forgetting: Forgetting,
    /// The mirror of each node that started before this one, by that node's own word.
    elders: BTreeMap<String, Address>,
    /// Parties that have asked for the list of mirrors, and the list that they were last sent.
    subscribers: BTreeSet<ConnectionId>,
    published: Vec<MirrorInfo>,
    /// The digest of the rules on this node's disk.
    saved_rules: u64,
    started: Duration,
    rng: Rng,
}

#[derive(Default)]
struct OwnMirror {
    keys: Option<PublicKeys>,
    lanes: [Option<ConnectionId>; 2],
    throughput: Throughput,
}

impl Cluster {
    pub fn new(settings: &Settings, membership: Membership, mut rng: Rng, now: Now) -> Self {
        Self {
            me: Member { url: settings.url.clone(), node: rng.u64(), started_ms: now.wall_ms },
            mirror: OwnMirror::default(),
            zone: settings.zone.clone(),
            space: None,
            draining: false,
            stopping: false,
            slow: false,
            load: Load::default(),
            connectivity: Connectivity::default(),
            detour: None,
            side: None,
            forgetting: Forgetting::new(membership.blank_since_ms),
            peers: Peers::new(settings, membership),
            elders: BTreeMap::new(),
            subscribers: BTreeSet::new(),
            published: Vec::new(),
            saved_rules: Policy::default().digest(),
            started: now.tick,
            rng,
        }
    }

    pub fn member(&self) -> &Member {
        &self.me
    }

    pub fn node(&self) -> u64 {
        self.me.node
    }

    pub fn status(&self) -> Status {
        let has_peers = self.connectivity.nodes() > 1;
        Status { node: self.me.node, has_peers, patience_ms: self.load.patience_ms() }
    }

    pub fn reach(&self) -> Reach {
        self.connectivity.reach()
    }

    pub fn is_busy(&self) -> bool {
        self.load.is_crowded()
    }

    pub fn linger(&self) -> Duration {
        self.load.linger()
    }

    pub fn is_slow(&self) -> bool {
        self.slow
    }

    pub fn is_draining(&self) -> bool {
        self.draining
    }

    pub fn is_leaving(&self) -> bool {
        self.draining || self.stopping || self.slow || self.reach() != Reach::Best
    }

    pub fn is_ready(&self, connections: &Connections, now: Now) -> bool {
        let settled = now.tick >= self.started + SETTLE
            || self.peers.iter().all(|peer| self.is_up(peer, connections, now));
        // A node in a minority stays ready, since it may be the only one left.
        let has_better =
            self.draining || self.stopping || self.slow || self.reach() == Reach::Outreached;
        settled && self.mirror.keys.is_some() && !has_better
    }

    pub fn set_draining(&mut self, draining: bool, connections: &mut Connections) {
        if std::mem::replace(&mut self.draining, draining) != draining {
            self.announce(connections);
            connections.pong_parties();
        }
    }

    pub fn set_space(&mut self, new: Space, connections: &mut Connections) {
        let change = |old: Space| old.size.abs_diff(new.size).max(old.used.abs_diff(new.used));
        if self.space.is_none_or(|old| change(old) > old.size / SPACE_STEPS) {
            // The size of a ZFS dataset wavers, and each new size would move some logs.
            let steady =
                self.space.filter(|it| it.size.abs_diff(new.size) <= it.size / SPACE_STEPS);
            self.space = Some(Space { used: new.used, ..steady.unwrap_or(new) });
            self.announce(connections);
        }
    }

    pub fn begin_stop(&mut self, connections: &mut Connections) {
        self.stopping = true;
        connections.pong_parties();
    }

    pub fn set_own_mirror(
        &mut self,
        keys: &PublicKeys,
        lane: Lane,
        id: ConnectionId,
        connections: &mut Connections,
    ) {
        self.mirror.lanes[lane as usize] = Some(id);
        if self.mirror.keys.as_ref() != Some(keys) {
            self.mirror.keys = Some(keys.clone());
            self.announce(connections);
        }
    }

    pub fn is_own_mirror(&self, id: ConnectionId) -> bool {
        self.mirror.lanes.contains(&Some(id))
    }

    pub fn standing(&self, policy: &Policy) -> Standing {
        match &self.mirror.keys {
            Some(keys) if policy.is_forgotten(&self.me.url, Some(keys.address())) => {
                Standing::Forgotten
            }
            Some(_) if self.is_informed() || self.peers.iter().next().is_none() => Standing::Good,
            _ => Standing::Unknown,
        }
    }

    fn announce(&mut self, connections: &mut Connections) {
        self.peers.note_change();
        self.broadcast(&News::Nodes(self.own_info().into_iter().collect()), connections);
    }

    fn own_info(&self) -> Option<NodeInfo> {
        let mirror = self.mirror.keys.clone()?;
        let (url, zone) = (self.me.url.clone(), self.zone.clone());
        Some(NodeInfo { url, mirror, draining: self.draining, zone, space: self.space })
    }

    fn up(&self, connections: &Connections, now: Now) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(move |peer| self.is_up(peer, connections, now))
    }

    fn is_up(&self, peer: &Peer, connections: &Connections, now: Now) -> bool {
        let allowed = DOWN_AFTER + self.load.patience_with(peer.report.patience_ms);
        let is_recent = |heard: Option<Duration>| heard.is_some_and(|at| now.tick < at + allowed);
        peer.info.is_some() && peer.last_heard(connections).into_iter().all(is_recent)
    }
}
