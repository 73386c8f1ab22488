//! The membership, and the list of mirrors that parties get from it.

use super::{Cluster, Membership};
use crate::{
    message::{Member, News, NodeInfo},
    policy::{Entry, Policy},
    router::{ConnectionId, connections::Connections},
};
use sealrun_link::frame::Frame;
use sealrun_protocol::{Now, route::MirrorInfo};
use std::collections::BTreeSet;

/// As many as the list of mirrors can hold.
const MAX_FORGOTTEN: usize = 128;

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
