//! The links to the other nodes, and which run of a node each leads to.

use super::{Cluster, Dial, peers::Peer};
use crate::{
    message::{Member, Message, News, PeerFrame},
    router::{
        ConnectionId, Output, Refusal, TICK,
        connections::{Connection, Connections, Inbound, Kind, Outbound},
    },
};
use sealrun_link::frame::Side;
use sealrun_protocol::{Now, route::Lane};
use std::time::Duration;

/// A run that is still heard this long after another took its URL was not merely delayed.
const OVERLAP: Duration = Duration::from_secs(10);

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
            (links.outbound, links.next_dial) = (None, now.tick + TICK / 2);
        }
    }

    pub fn start_dials(&mut self, connections: &mut Connections, now: Now) {
        self.peers.start_dials(now, |dial| connections.push_output(Output::Dial(dial)));
    }

    pub fn handle_dial_failed(&mut self, dial: &Dial, now: Now) -> u32 {
        self.peers.back_off(dial, &mut self.rng, now)
    }
}
