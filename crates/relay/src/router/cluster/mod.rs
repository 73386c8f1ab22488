//! This node among the others: their links and mirrors, and which of them are fit to serve.

mod detector;
mod forgetting;
mod peers;
mod reach;
mod rules;
mod stragglers;

pub use peers::{Dial, Membership};
pub use reach::Reach;
pub use rules::RuleCopies;

use super::{
    ConnectionId, Output, Refusal, Settings,
    connections::{Connection, Connections, Inbound, Kind, Outbound},
};
use crate::{
    message::{Member, Message, News, NodeInfo, PeerFrame, Report},
    policy::{Entry, Policy},
};
use detector::Load;
use forgetting::Forgetting;
use peers::{Peer, Peers};
use reach::Connectivity;
use sealrun_link::frame::{Frame, Side, Status};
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

/// As many as the list of mirrors can hold.
const MAX_FORGOTTEN: usize = 128;
/// A node that has been silent for this long is listed as down.
const DOWN_AFTER: Duration = Duration::from_secs(1);
/// A run that is still heard this long after another took its URL was not merely delayed.
const OVERLAP: Duration = Duration::from_secs(10);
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

/// This node.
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

    fn announce(&mut self, connections: &mut Connections) {
        self.peers.note_change();
        self.broadcast(&News::Nodes(self.own_info().into_iter().collect()), connections);
    }

    fn own_info(&self) -> Option<NodeInfo> {
        let mirror = self.mirror.keys.clone()?;
        let (url, zone) = (self.me.url.clone(), self.zone.clone());
        Some(NodeInfo { url, mirror, draining: self.draining, zone, space: self.space })
    }
}

/// Links to the other nodes.
impl Cluster {
    pub fn peer(&self, node: u64) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.node == Some(node))
    }

    /// Each other node's ID, if it is known.
    pub fn peer_nodes(&self) -> impl Iterator<Item = Option<u64>> {
        self.peers.iter().map(|peer| peer.node)
    }

    pub fn detour(&self, lane: Lane) -> Option<ConnectionId> {
        self.peer(self.detour?)?.outbound(lane)
    }

    pub fn side(&self) -> Option<&Side> {
        self.side.as_ref()
    }

    pub fn control_links(&self) -> Vec<ConnectionId> {
        self.peers.iter().filter_map(|peer| peer.outbound(Lane::Control)).collect()
    }

    pub fn control_link_beside(&self, link: &Outbound) -> Option<ConnectionId> {
        self.peers.get(link.peer())?.outbound(Lane::Control)
    }

    pub fn send_to(&self, node: u64, frame: PeerFrame, connections: &mut Connections, now: Now) {
        if let Some(id) = self.peer(node).and_then(|peer| peer.outbound(Lane::Control)) {
            connections.hint(id, frame, now);
        }
    }

    pub fn broadcast(&self, news: &News, connections: &mut Connections) {
        self.control_links().into_iter().for_each(|id| connections.gossip(id, news.clone()));
    }

    /// While a URL leads to one run, no other may dial in under it and answer for its mirror.
    pub fn refuse_rival(
        &mut self,
        member: &Member,
        connections: &Connections,
        now: Now,
    ) -> Result<(), Refusal> {
        let is_up = self.peers.get(&member.url).is_some_and(|it| self.is_up(it, connections, now));
        let peer = self.peers.get_mut(&member.url);
        let Some(peer) = peer.filter(|it| is_up && it.node != Some(member.node)) else {
            return Ok(());
        };
        let since = *peer.rivals.entry(member.node).or_insert(now.tick);
        let has_outlasted =
            peer.last_heard(connections).iter().all(|at| *at > Some(since + OVERLAP));
        Err(if has_outlasted { Refusal::Twin } else { Refusal::SameUrl })
    }

    /// Returns the links of that node's last run, if this is a new one. Close them, and then call
    /// [`Self::note_run`].
    pub fn stale_links(&mut self, member: &Member) -> Result<Vec<ConnectionId>, Refusal> {
        if member.url == self.me.url {
            return Err(Refusal::SameUrl);
        }
        let peer = self.peers.ensure(&member.url).ok_or(Refusal::NotJoinable)?;
        Ok(if peer.node == Some(member.node) { Vec::new() } else { peer.connections() })
    }

    pub fn note_run(&mut self, member: &Member) {
        if let Some(peer) = self.peers.get_mut(&member.url)
            && peer.node.replace(member.node) != Some(member.node)
        {
            peer.rivals.clear();
        }
    }

    pub fn inbound(&mut self, url: &str, lane: Lane) -> Option<ConnectionId> {
        self.peers.links(url, lane)?.inbound
    }

    pub fn attach_inbound(
        &mut self,
        member: Member,
        lane: Lane,
        answer: Message,
        connections: &mut Connections,
        now: Now,
    ) -> ConnectionId {
        let links = self.peers.links(&member.url, lane);
        let kind = Kind::Inbound(Inbound::new(member));
        let id = connections.insert(Connection::new(kind, lane, Some(answer), now));
        if let Some(links) = links {
            (links.inbound, links.next_dial) = (Some(id), now.tick);
        }
        self.start_dials(connections, now);
        id
    }

    /// `None` if the node at `url` is this one, or has such a link already.
    pub fn attach_outbound(
        &mut self,
        dial: &Dial,
        url: &str,
        connections: &mut Connections,
        now: Now,
    ) -> Option<ConnectionId> {
        self.peers.note_answer(dial, url);
        let links = self.peers.links(url, dial.lane).filter(|links| links.outbound.is_none())?;
        let kind = Kind::Outbound(Outbound::new(url.into(), self.rng.below(1 << 31)).into());
        let id = connections.insert(Connection::new(kind, dial.lane, None, now));
        (links.outbound, links.failures) = (Some(id), 0);
        Some(id)
    }

    /// Returns whether it was that node's current link.
    pub fn detach_inbound(&mut self, id: ConnectionId, link: &Inbound, lane: Lane) -> bool {
        let links = self.peers.links(&link.peer().url, lane);
        links.and_then(|links| links.inbound.take_if(|inbound| *inbound == id)).is_some()
    }

    pub fn detach_outbound(&mut self, link: &Outbound, lane: Lane, now: Now) {
        if let Some(links) = self.peers.links(link.peer(), lane) {
            (links.outbound, links.next_dial) = (None, now.tick + super::TICK / 2);
        }
    }

    pub fn start_dials(&mut self, connections: &mut Connections, now: Now) {
        self.peers.start_dials(now, |dial| connections.push_output(Output::Dial(dial)));
    }

    pub fn handle_dial_failed(&mut self, dial: &Dial, now: Now) -> u32 {
        self.peers.back_off(dial, &mut self.rng, now)
    }
}

/// The membership, and the list of mirrors that parties get from it.
impl Cluster {
    pub fn membership(&self) -> Membership {
        self.peers.membership()
    }

    pub fn membership_version(&self) -> u64 {
        self.peers.version()
    }

    /// This node first.
    pub fn nodes(&self) -> Vec<NodeInfo> {
        self.own_info().into_iter().chain(self.peers.known()).collect()
    }

    pub fn handle_nodes(
        &mut self,
        speaker: &Member,
        nodes: Vec<NodeInfo>,
        policy: &Policy,
        connections: &mut Connections,
    ) {
        self.peers.note_informed();
        for info in nodes {
            if info.url == speaker.url {
                self.elders.remove(&info.url);
                if (speaker.started_ms, &speaker.url) < (self.me.started_ms, &self.me.url) {
                    self.elders.insert(info.url.clone(), info.mirror.address());
                }
                let version = self.peers.version();
                self.peers.note_word(info.clone());
                // Two nodes that join through this one at the same time must learn of each other.
                if self.peers.version() != version {
                    self.broadcast(&News::Nodes(vec![info]), connections);
                }
            } else if !policy.is_forgotten(&info.url, Some(info.mirror.address())) {
                self.forgetting.note_hearsay(&info.url, policy);
                self.peers.introduce(info);
            }
        }
        self.peers.drop_former_names(self.mirror.keys.as_ref());
        self.forgetting.note_rules_of(&speaker.url);
        self.review_informed(false, connections);
    }

    /// `by_peer` says that a peer has sent [`News::Informed`].
    pub fn review_informed(&mut self, by_peer: bool, connections: &mut Connections) {
        if self.forgetting.review(&self.peers, by_peer) {
            self.broadcast(&News::Informed, connections);
        }
    }

    pub fn is_informed(&self) -> bool {
        self.forgetting.is_informed()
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

    /// Call it at each sweep. Returns rules to take in.
    pub fn address_forgets(&mut self, policy: &Policy) -> Vec<Entry> {
        self.forgetting.sweep(&self.peers, policy)
    }

    pub fn twin(&self) -> Option<&str> {
        let own = self.mirror.keys.as_ref().filter(|_| !self.elders.is_empty())?.address();
        self.elders.iter().find(|(_, mirror)| **mirror == own).map(|(url, _)| url.as_str())
    }

    pub fn forget_peers(&mut self, policy: &Policy, connections: &mut Connections) {
        self.peers.forget(policy);
        self.review_informed(false, connections);
    }

    pub fn mirrors(&self, connections: &Connections, now: Now) -> Vec<MirrorInfo> {
        let others = self.peers.by_url().map(|(url, peer)| {
            (url, peer.info.as_ref(), self.is_up(peer, connections, now), peer.node)
        });
        let own = self.own_info();
        let own = (&self.me.url, own.as_ref(), own.is_some(), Some(self.me.node));
        let mut all: Vec<_> = others.chain([own]).collect();
        // A renamed or cloned node leaves its mirror under two URLs, and it must not count twice.
        all.sort_by_key(|&(_, _, up, ..)| !up);
        let mut seen = BTreeSet::new();
        all.retain(|(_, info, ..)| {
            info.is_none_or(|it| seen.insert((&it.mirror.signing, &it.mirror.sealing)))
        });
        all.sort_by_key(|(url, ..)| *url);
        let mirrors = all.into_iter().map(|(url, info, up, id)| MirrorInfo {
            node: url.clone(),
            keys: info.map(|it| it.mirror.clone()),
            up,
            draining: info.is_some_and(|it| it.draining),
            id,
            zone: info.and_then(|it| it.zone.clone()),
            space: info.and_then(|it| it.space),
        });
        mirrors.collect()
    }

    /// A worker counts a mirror as lost only on the host's word, never because a list lacks it.
    pub fn subscribe(
        &mut self,
        id: ConnectionId,
        policy: &Policy,
        connections: &mut Connections,
        now: Now,
    ) {
        self.subscribers.insert(id);
        self.send_list(id, self.mirrors(connections, now), policy, connections, now);
    }

    fn send_list(
        &self,
        id: ConnectionId,
        mirrors: Vec<MirrorInfo>,
        policy: &Policy,
        connections: &mut Connections,
        now: Now,
    ) {
        let is_unused = |url: &&str| *url != self.me.url && self.peers.get(url).is_none();
        let forgotten = self.peers.forgotten(policy).filter(is_unused).take(MAX_FORGOTTEN);
        let forgotten: Vec<String> = forgotten.map(String::from).collect();
        if !forgotten.is_empty() {
            connections.hint(id, Frame::Forgotten(forgotten), now);
        }
        connections.hint(id, Frame::Mirrors(mirrors), now);
    }

    pub fn subscribers(&self) -> impl Iterator<Item = ConnectionId> {
        self.subscribers.iter().copied()
    }

    pub fn unsubscribe(&mut self, id: ConnectionId) {
        self.subscribers.remove(&id);
    }

    /// Also when a node goes down or comes up, so that thousands of workers need not poll for that.
    pub fn publish_mirrors(&mut self, policy: &Policy, connections: &mut Connections, now: Now) {
        let mirrors = self.mirrors(connections, now);
        if mirrors != self.published {
            for &id in &self.subscribers {
                self.send_list(id, mirrors.clone(), policy, connections, now);
            }
            self.published = mirrors;
        }
    }
}

/// How the nodes are coping.
impl Cluster {
    /// How many other nodes are known, how many are up, and how many nodes or mirrors straggle.
    pub fn levels(&self, connections: &Connections, now: Now) -> (usize, usize, usize) {
        let all = self.peers.iter().map(|peer| &peer.throughput).chain([&self.mirror.throughput]);
        let stragglers = all.filter(|it| it.is_straggler()).count();
        (self.peers.iter().count(), self.up(connections, now).count(), stragglers)
    }

    /// Whether any backlog waits at another node.
    pub fn has_line_elsewhere(&self, connections: &Connections, now: Now) -> bool {
        self.up(connections, now).any(|peer| peer.report.has_line)
    }

    pub fn handle_beat(&mut self, url: &str, reaches: u32, report: Report) {
        if let Some(peer) = self.peers.get_mut(url) {
            (peer.reaches, peer.report) = (reaches, report);
        }
    }

    /// Returns the links that are not being read, and should be closed.
    pub fn beat(&self, has_line: bool, connections: &mut Connections) -> Vec<ConnectionId> {
        let (patience_ms, mirror_rate) = (self.load.patience_ms(), self.mirror.throughput.rate());
        let mut stuck = Vec::new();
        for id in self.peers.iter().flat_map(Peer::outbound_lanes).flatten() {
            connections.wake_with(id, |connection| {
                let is_straggler = connection.is_straggler();
                let Some(link) = connection.outbound() else { return };
                let saved_rules = self.saved_rules;
                let report =
                    Report { patience_ms, mirror_rate, is_straggler, has_line, saved_rules };
                link.beat(self.connectivity.nodes(), report);
                stuck.extend(link.is_stuck().then_some(id));
            });
        }
        stuck
    }

    /// Tells the parties how busy this node is, and the workers which nodes have fallen silent.
    pub fn detect_failures(
        &mut self,
        (last_tick, is_rush): (Duration, bool),
        connections: &mut Connections,
        now: Now,
    ) {
        let demand = connections.demand.take();
        if self.load.handle_tick((connections.counters(), demand, is_rush), last_tick, now) {
            connections.pong_parties();
        }
        let mut doubted = Vec::new();
        for peer in self.peers.iter_mut() {
            let heard = peer.last_heard(connections).iter().any(|at| *at >= Some(last_tick));
            if peer.detector.handle_tick(heard, peer.report.patience_ms, now) {
                doubted.extend(peer.node);
            }
        }
        if doubted.is_empty() {
            return;
        }
        // A worker has two control links: one serves its address, and one follows the mirrors.
        let workers = connections.parties().filter(|(id, party)| {
            let serves = party.login().serve == Some(Lane::Control);
            !party.is_own_mirror() && (serves || self.subscribers.contains(id))
        });
        for id in workers.map(|(id, _)| id).collect::<Vec<_>>() {
            doubted.iter().for_each(|&node| connections.hint(id, Frame::Doubt(node), now));
        }
    }

    pub fn review_reach(&mut self, connections: &mut Connections, now: Now) {
        let known = self.peers.count_known();
        let reached = self.up(connections, now).filter(|peer| peer.has_every_link());
        let (reached, nodes): (Vec<_>, Vec<_>) = reached.map(|it| (it.reaches, it.node)).unzip();
        if self.connectivity.handle_tick(known, &reached, connections.len(), now) {
            connections.pong_parties();
        }
        self.side = self.connectivity.may_be_split(connections.len(), now).then(|| {
            let near = self.peers.by_url().filter(|(_, peer)| nodes.contains(&peer.node));
            let near = near.filter_map(|(url, peer)| Some((peer.node?, url.clone())));
            near.chain([(self.me.node, self.me.url.clone())]).collect()
        });
        let best = reached.into_iter().zip(nodes).max().and_then(|(_, node)| node);
        self.detour = best.filter(|_| self.connectivity.needs_detour(connections.len(), now));
    }

    pub fn review_stragglers(&mut self, connections: &mut Connections, now: Now) {
        for peer in self.peers.iter_mut() {
            peer.throughput.measure(peer.outbound_lanes(), connections);
        }
        let fastest = self.peers.iter().map(|peer| peer.throughput.rate()).max().unwrap_or(0);
        for peer in self.peers.iter_mut() {
            peer.throughput.mark(peer.outbound_lanes(), fastest, connections, now);
        }
        let reports: Vec<_> = self.up(connections, now).map(|peer| peer.report).collect();
        let complaints = reports.iter().filter(|report| report.is_straggler).count();
        let slow = complaints >= 2 && 2 * complaints > reports.len();
        if std::mem::replace(&mut self.slow, slow) != slow {
            connections.pong_parties();
        }
        let fastest = reports.iter().map(|report| report.mirror_rate).max().unwrap_or(0);
        self.mirror.throughput.measure(self.mirror.lanes, connections);
        self.mirror.throughput.mark(self.mirror.lanes, fastest, connections, now);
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
