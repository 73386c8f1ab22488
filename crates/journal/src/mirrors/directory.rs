//! Which mirrors exist: the relay's list, and those that are known only by address.

use super::Peers;
use crate::manifest::Member;
use sealrun_protocol::{
    Address,
    placement::Ranking,
    route::{LinkCommand, LinkEvent, MirrorInfo},
};
use std::{collections::BTreeMap, time::Duration};

const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
/// Bounds what mirrors can make a worker look up by naming successors.
const MAX_NAMED: usize = 64;
/// Nodes' names go into manifests, which must fit in an entry.
const MAX_NODE_NAME_BYTES: usize = 512;

pub(crate) struct Directory {
    worker: Address,
    /// The ID of the node that the link is on.
    pub here: Option<u64>,
    /// That of the worker's other link.
    pub beside: Option<u64>,
    /// In this worker's order of preference. `None` until the relay has answered.
    nodes: Option<Vec<Node>>,
    pub ranking: Ranking,
    /// Nodes that the host has given up. That one is missing from a list proves nothing, since
    /// a node may not have met all the others yet.
    forgotten: Vec<String>,
    named: BTreeMap<Address, Option<Member>>,
    /// `None` when it is time to ask.
    asked_at: Option<Duration>,
    answered: bool,
    eager_since: Option<Duration>,
}

#[derive(PartialEq, Eq)]
pub(crate) struct Node {
    pub name: String,
    pub id: Option<u64>,
    pub rank: usize,
    pub mirror: Option<Member>,
    pub up: bool,
}

impl Node {
    pub fn holds(&self, address: Address) -> bool {
        self.mirror.as_ref().is_some_and(|mirror| mirror.address == address)
    }
}

impl Directory {
    pub fn new(worker: Address) -> Self {
        Self {
            worker,
            here: None,
            beside: None,
            nodes: None,
            ranking: Ranking::default(),
            forgotten: Vec::new(),
            named: BTreeMap::new(),
            asked_at: None,
            answered: false,
            eager_since: None,
        }
    }

    pub fn is_listed(&self) -> bool {
        self.nodes.is_some()
    }

    pub fn nodes(&self) -> &[Node] {
        self.nodes.as_deref().unwrap_or_default()
    }

    /// The node that runs it, which may have been renamed, or else the one that used to.
    pub fn node_of(&self, member: &Member) -> Option<&Node> {
        let name = member.node.as_ref()?;
        let present = self.nodes().iter().find(|node| node.holds(member.address));
        present.or_else(|| self.nodes().iter().find(|node| node.name == *name))
    }

    pub fn is_forgotten(&self, member: &Member) -> bool {
        member.node.as_ref().is_some_and(|name| self.forgotten.contains(name))
            && self.node_of(member).is_none()
    }

    /// Every mirror whose keys are known. One may come twice.
    pub fn all(&self) -> impl Iterator<Item = &Member> {
        let listed = self.nodes().iter().filter_map(|node| node.mirror.as_ref());
        self.named.values().flatten().chain(listed)
    }

    pub fn find(&self, address: Address) -> Option<&Member> {
        self.all().find(|member| member.address == address)
    }

    /// Has its keys looked up.
    pub fn want(&mut self, address: Address) {
        if self.named.len() < MAX_NAMED && !self.named.contains_key(&address) {
            self.named.insert(address, None);
            self.asked_at = None;
        }
    }

    /// Adds one that a genuine manifest names.
    pub fn learn(&mut self, member: &Member) {
        if self.find(member.address).is_none() {
            self.named.insert(member.address, Some(member.clone()));
        }
    }

    /// Returns whether the relay's list has changed.
    pub fn handle_link(&mut self, event: &LinkEvent) -> bool {
        match event {
            LinkEvent::Up => (self.asked_at, self.eager_since) = (None, None),
            LinkEvent::Node(id) => self.here = Some(*id),
            LinkEvent::OtherNode(id) => self.beside = Some(*id),
            LinkEvent::Keys(keys) => {
                if let Some(slot) = self.named.get_mut(&keys.address()) {
                    *slot = Some(Member::new(keys.clone(), None));
                }
            }
            LinkEvent::Forgotten(nodes) => self.forgotten.clone_from(nodes),
            LinkEvent::Mirrors(list) => {
                let fit = list.iter().filter(|info| info.node.len() <= MAX_NODE_NAME_BYTES);
                self.ranking = Ranking::new(self.worker, &Vec::from_iter(fit.cloned()));
                let nodes = Some(self.ranked(list));
                self.forgotten.retain(|name| list.iter().all(|info| info.node != *name));
                self.answered = true;
                return std::mem::replace(&mut self.nodes, nodes) != self.nodes;
            }
            _ => {}
        }
        false
    }

    /// Asks the relay again when that is due. It tells of changes unasked, so once it has answered,
    /// this is only for a notice that was lost, which matters more when `eager`.
    pub fn refresh(&mut self, peers: &mut Peers, eager: bool) {
        let (Ok(up_since), now) = (peers.link.as_ref().copied(), peers.clock.now()) else { return };
        self.eager_since = eager.then(|| self.eager_since.unwrap_or(now));
        let unknown = self.named.keys().filter(|&&address| self.find(address).is_none());
        let lookups: Vec<_> = unknown.copied().map(LinkCommand::Lookup).collect();
        let is_settled = self.answered && lookups.is_empty();
        let due = self.asked_at.is_none_or(|asked| {
            let waited = asked.saturating_sub(self.eager_since.unwrap_or(up_since));
            let pause = match (is_settled, eager) {
                (true, false) => peers.heartbeat.saturating_mul(3),
                // A rush, or the list, explains the trouble already.
                (true, true) if peers.is_rush || self.nodes().iter().any(|node| !node.up) => {
                    peers.heartbeat / 2
                }
                _ => (waited / 4).min(peers.heartbeat),
            };
            peers.clock.reached(asked + pause.max(SHORTEST_PAUSE))
        });
        if due {
            (self.asked_at, self.answered) = (Some(now), false);
            peers.commands.push_back(LinkCommand::ListMirrors);
            peers.commands.extend(lookups);
            peers.clock.wake_at(now + SHORTEST_PAUSE);
        }
    }

    fn ranked(&self, list: &[MirrorInfo]) -> Vec<Node> {
        let listed = self.ranking.nodes().filter_map(|(name, mirror)| {
            let address = |info: &MirrorInfo| info.keys.as_ref().map(|keys| keys.address());
            list.iter().find(|info| info.node == name && address(info) == mirror)
        });
        let node = |(rank, info): (usize, &MirrorInfo)| {
            let mirror = info.keys.clone().map(|keys| Member::new(keys, Some(info.node.clone())));
            Node { name: info.node.clone(), id: info.id, rank, mirror, up: info.up }
        };
        listed.enumerate().map(node).collect()
    }
}
