//! How the nodes are coping: which are busy, silent, cut off or slow.

use super::{Cluster, peers::Peer};
use crate::{
    message::Report,
    router::{ConnectionId, connections::Connections},
};
use sealrun_link::frame::Frame;
use sealrun_protocol::{Now, route::Lane};
use std::time::Duration;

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
                // Or the next node would leave too, and the last be left with everybody.
                let is_straggler = connection.is_straggler() && !self.is_leaving();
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
}
