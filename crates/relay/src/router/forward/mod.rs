//! The path of a datagram: to a connection here, over a peer link, or into the hold.

mod services;

use super::{
    ConnectionId, DropReason,
    admission::Login,
    cluster::Cluster,
    connections::{Connection, Connections, ENTRY_BYTES, Kind, Packet, Sender, is_service},
};
use crate::message::{Message, News, Offer, PeerFrame};
use bytes::Bytes;
use sealrun_link::frame::{Frame, datagram_bytes};
use sealrun_protocol::{
    Address, Now,
    route::{Lane, Route},
};
use services::{Claim, Service, Services};
use std::collections::{BTreeMap, BTreeSet};

/// A longer queue is searched once a tick for all the services that have moved, and not once for
/// each of the thousands that leave a lost node.
const RECALL_AT_ONCE_ITEMS: usize = 256;
/// A message up to this long passes even while its bulk link gives way.
const SHORT_BYTES: usize = 8 << 10;

#[derive(Default)]
pub struct RoutingTable {
    services: Services,
    /// Services that have moved, by the connection in whose long queue they may have datagrams.
    recalls: BTreeMap<ConnectionId, BTreeSet<Route>>,
}

/// Borrows what forwarding needs, for one call of the router.
pub struct Forwarder<'a> {
    table: &'a mut RoutingTable,
    connections: &'a mut Connections,
    cluster: &'a Cluster,
    now: Now,
}

enum Hop {
    Here(ConnectionId),
    Peer(ConnectionId),
    /// It may be reachable soon.
    Away,
    Gone,
}

impl RoutingTable {
    pub fn len(&self) -> usize {
        self.services.len()
    }

    pub fn institute_of(&self, worker: Address) -> Option<&str> {
        let claims = [Lane::Control, Lane::Bulk].map(|lane| self.services.best((worker, lane)));
        claims.into_iter().find_map(|claim| claim?.institute.as_deref())
    }

    /// The services that are connected to this node, whose number is `node`.
    pub fn offers(&self, node: u64) -> impl Iterator<Item = Offer> {
        self.services.at_node(node).into_iter().map(|service| self.services.offer(service))
    }
}

impl<'a> Forwarder<'a> {
    pub fn new(
        table: &'a mut RoutingTable,
        connections: &'a mut Connections,
        cluster: &'a Cluster,
        now: Now,
    ) -> Self {
        Self { table, connections, cluster, now }
    }

    pub fn handle_datagram(
        &mut self,
        from: Sender,
        lane: Lane,
        to: Vec<(Route, Bytes)>,
        data: Bytes,
    ) {
        if let Some(packet) = self.receive(from, lane, to, data) {
            self.route(packet);
        }
    }

    /// Takes a datagram around a cut for another node. It is neither held nor given a third hop.
    pub fn pass_on(&mut self, from: Sender, lane: Lane, to: Vec<(Route, Bytes)>, data: Bytes) {
        let Some(mut packet) = self.receive(from, lane, to, data) else { return };
        let Some((route, head)) = packet.to.pop() else { return };
        let Some(packet) = packet.only_for(route, head) else { return };
        match (self.next_hop(route, self.me(), lane), route) {
            (Hop::Here(id) | Hop::Peer(id), _) => {
                self.enqueue(id, Packet { is_detour: true, ..packet })
            }
            (_, Route::Service { address, .. }) => {
                let absent = PeerFrame::Absent { connection: from.connection, address };
                self.cluster.send_to(from.node, absent, self.connections, self.now);
            }
            _ => self.connections.count_drop(DropReason::Gone),
        }
    }

    /// Tells a party here that there is no way to its datagram's recipient.
    pub fn report_absent(&mut self, id: ConnectionId, route: Route) {
        let sender = self.connections.get_mut(id).and_then(Connection::party_mut);
        let side = self.cluster.side();
        let is_told = side.is_some() || is_service(&route);
        if !is_told || !sender.is_some_and(|sender| sender.note_absent(route, self.now)) {
            return;
        }
        if let Some(side) = side {
            self.connections.hint(id, Frame::Beyond(route, side.clone()), self.now);
        }
        if let Route::Service { address, .. } = route {
            self.connections.hint(id, Frame::Absent(address), self.now);
        }
    }

    fn receive(
        &mut self,
        from: Sender,
        lane: Lane,
        to: Vec<(Route, Bytes)>,
        data: Bytes,
    ) -> Option<Packet> {
        let Some(bytes) = datagram_bytes(&to, &data) else {
            self.connections.count_drop(DropReason::Malformed);
            return None;
        };
        self.connections.count().received_datagrams += 1;
        self.connections.count().received_bytes += bytes as u64;
        self.connections.demand.note(from, to.first().map(|(route, _)| *route));
        let bytes = bytes + ENTRY_BYTES + 64 * to.len();
        let is_mirror = self.is_here(from) && self.cluster.is_own_mirror(from.connection);
        let stream = match to.first() {
            Some((Route::Back { node, connection }, _)) if is_mirror => node ^ connection,
            _ => 0,
        };
        Some(Packet { from, stream, lane, to, data, bytes, is_detour: false })
    }

    /// The next message in the connection's queue.
    pub fn dequeue(&mut self, id: ConnectionId) -> Option<Message> {
        if self.gives_way(id) == Some(true) {
            return None;
        }
        let (message, resumed) = self.connections.dequeue(id, self.now)?;
        if let Some(sender) = resumed {
            self.pause(sender, false);
        }
        Some(message)
    }

    pub fn handle_tick(&mut self) {
        // Each bulk link gets a turn, since there may be no control traffic to earn it one.
        for id in self.cluster.control_links() {
            let control = self.connections.get_mut(id).filter(|it| !it.is_congested());
            if let Some(bulk) = control.and_then(|it| it.outbound()?.grant_bulk_turn()) {
                self.connections.wake(bulk);
            }
        }
        for (id, routes) in std::mem::take(&mut self.table.recalls) {
            self.recall(id, &routes);
        }
    }

    /// Finds a new way for a packet whose connection is gone. Only services have another.
    pub fn reroute(&mut self, mut packet: Packet) {
        let recipients = packet.to.len();
        packet.to.retain(|(route, _)| is_service(route));
        let gone = recipients - packet.to.len();
        self.connections.count().dropped[DropReason::Gone as usize] += gone as u64;
        self.route(packet);
    }

    /// A party has logged in here, and may serve its address.
    pub fn add_party(&mut self, id: ConnectionId, login: Login) {
        let Some(service) = login.serve.map(|lane| (login.address, lane)) else { return };
        let (rank, node) = (self.table.services.next_rank(service, self.now), self.cluster.node());
        let claim = Claim { rank, node, connection: Some(id), institute: login.institute };
        self.change_claims(service, node, |services| services.add(service, claim));
    }

    pub fn remove_party(&mut self, id: ConnectionId, login: &Login) {
        let Some(service) = login.serve.map(|lane| (login.address, lane)) else { return };
        let node = self.cluster.node();
        self.change_claims(service, node, |services| services.remove(service, node, Some(id)));
    }

    pub fn handle_offer(&mut self, node: u64, Offer { address, lane, rank, institute }: Offer) {
        self.change_claims((address, lane), node, |services| {
            services.remove((address, lane), node, None);
            if let Some(rank) = rank {
                services.add((address, lane), Claim { rank, node, connection: None, institute });
            }
        });
    }

    pub fn withdraw_offers(&mut self, node: u64) {
        for (address, lane) in self.table.services.at_node(node) {
            self.handle_offer(node, Offer { address, lane, rank: None, institute: None });
        }
    }

    /// A new peer link leads to `node`.
    pub fn release_for(&mut self, node: u64) {
        let leads_there = |route: &Route| match *route {
            Route::Service { address, lane } => {
                self.table.services.best((address, lane)).is_some_and(|claim| claim.node == node)
            }
            Route::Back { node: home, .. } | Route::Part { node: home, .. } => home == node,
        };
        for route in self.connections.holds().routes().filter(leads_there).collect::<Vec<_>>() {
            self.release(route);
        }
    }

    /// Recipients behind the same peer link share one copy of the data.
    fn route(&mut self, mut packet: Packet) {
        packet.is_detour = false;
        // The usual case needs no new lists.
        if let [(route @ (Route::Service { .. } | Route::Back { .. }), _)] = packet.to[..]
            && let Hop::Here(id) | Hop::Peer(id) = self.next_hop(route, packet.from, packet.lane)
        {
            return self.enqueue(id, packet);
        }
        let mut links: Vec<(ConnectionId, Packet)> = Vec::new();
        let mut to = std::mem::take(&mut packet.to);
        // A part shares a link's copy only if somebody there needs the whole.
        to.sort_by_key(|(route, _)| matches!(route, Route::Part { .. }));
        for (route, head) in to {
            let hop = self.next_hop(route, packet.from, packet.lane);
            if let Hop::Peer(id) = hop
                && let Some((_, shared)) = links.iter_mut().find(|(link, _)| *link == id)
            {
                shared.to.push((route, head));
                continue;
            }
            let Some(own) = packet.only_for(route, head) else {
                self.connections.count_drop(DropReason::Malformed);
                continue;
            };
            let detour = self.detour(&own);
            match hop {
                Hop::Away | Hop::Gone if let Some(id) = detour => {
                    self.enqueue(id, Packet { is_detour: true, ..own })
                }
                Hop::Peer(id) if own.to[0].0 == route => links.push((id, own)),
                Hop::Here(id) | Hop::Peer(id) => self.enqueue(id, own),
                Hop::Away => self.hold(own.to[0].0, own),
                Hop::Gone => self.connections.count_drop(DropReason::Gone),
            }
        }
        for (id, packet) in links {
            self.enqueue(id, packet);
        }
    }

    /// The link for a packet from here whose recipient may be behind a cut.
    fn detour(&self, packet: &Packet) -> Option<ConnectionId> {
        let lane = match packet.to[0].0 {
            Route::Service { lane, .. } => lane,
            Route::Back { node, .. } if node != self.cluster.node() => packet.lane,
            _ => return None,
        };
        self.cluster.detour(lane).filter(|_| self.is_here(packet.from))
    }

    /// What came over a peer link takes another only by [`Self::pass_on`].
    fn next_hop(&self, route: Route, from: Sender, lane: Lane) -> Hop {
        let first_hop = self.is_here(from);
        let to_peer = |node, lane| match self.cluster.peer(node) {
            Some(peer) => peer.outbound(lane).map_or(Hop::Away, Hop::Peer),
            None => Hop::Gone,
        };
        match route {
            Route::Service { address, lane } => {
                let claim = match first_hop {
                    true => self.table.services.best((address, lane)),
                    false => self.table.services.best_here((address, lane)),
                };
                claim.map_or(Hop::Away, |claim| {
                    claim.connection.map_or_else(|| to_peer(claim.node, lane), Hop::Here)
                })
            }
            Route::Part { node, connection, .. } => {
                self.next_hop(Route::Back { node, connection }, from, lane)
            }
            Route::Back { node, connection } if node == self.cluster.node() => {
                let party = self.connections.get(connection).and_then(Connection::party);
                party.map_or(Hop::Gone, |_| Hop::Here(connection))
            }
            Route::Back { node, .. } if first_hop => to_peer(node, lane),
            Route::Back { .. } => Hop::Gone,
        }
    }

    fn enqueue(&mut self, id: ConnectionId, packet: Packet) {
        let sender = packet.from;
        if self.connections.enqueue(id, packet, self.now) {
            self.pause(sender, true);
        }
    }

    fn pause(&mut self, sender: Sender, paused: bool) {
        let Sender { node, connection } = sender;
        if self.is_here(sender) {
            self.connections.set_blocked(connection, paused, self.now);
        } else {
            let frame = PeerFrame::Pause { connection, paused };
            self.cluster.send_to(node, frame, self.connections, self.now);
        }
    }

    /// A bulk link gives way while the control link beside it is congested. The two would otherwise
    /// get half of the network each.
    fn gives_way(&mut self, id: ConnectionId) -> Option<bool> {
        let bulk = self.connections.get(id).filter(|it| it.lane() == Lane::Bulk)?;
        let Kind::Outbound(link) = bulk.kind() else { return None };
        let control = self.cluster.control_link_beside(link);
        let control = control.filter(|_| bulk.next_bytes() > SHORT_BYTES)?;
        let control = self.connections.get_mut(control)?;
        let is_behind = control.is_congested();
        Some(control.outbound()?.defers(id, is_behind))
    }

    /// Changes what `node` offers of a service, and sends after the service whatever was on its way
    /// to its old place.
    fn change_claims(&mut self, service: Service, node: u64, change: impl FnOnce(&mut Services)) {
        let route = Route::Service { address: service.0, lane: service.1 };
        let me = self.me();
        let way = |forwarder: &Self| match forwarder.next_hop(route, me, service.1) {
            Hop::Here(id) | Hop::Peer(id) => Some(id),
            Hop::Away | Hop::Gone => None,
        };
        let before = way(self);
        change(&mut self.table.services);
        if node == me.node {
            let news = News::Offers(vec![self.table.services.offer(service)]);
            self.cluster.broadcast(&news, self.connections);
        }
        let after = way(self);
        if let Some(old) = before.filter(|_| before != after) {
            self.begin_recall(old, route);
        }
        if after.is_some() {
            self.release(route);
        }
    }

    fn begin_recall(&mut self, id: ConnectionId, route: Route) {
        if self.connections.get(id).is_some_and(|it| it.recallable_items() > RECALL_AT_ONCE_ITEMS) {
            self.table.recalls.entry(id).or_default().insert(route);
        } else {
            self.recall(id, &BTreeSet::from([route]));
        }
    }

    fn recall(&mut self, id: ConnectionId, routes: &BTreeSet<Route>) {
        for packet in self.connections.recall(id, routes) {
            self.route(packet);
        }
    }

    fn hold(&mut self, route: Route, packet: Packet) {
        if self.is_here(packet.from) {
            self.report_absent(packet.from.connection, route);
        }
        if !self.connections.holds().put(route, packet, self.now) {
            self.connections.count_drop(DropReason::HoldFull);
        }
    }

    fn release(&mut self, route: Route) {
        for packet in self.connections.holds().take(route) {
            match self.next_hop(route, packet.from, packet.lane) {
                // It has had its one hop, and its recipient has turned up at another node.
                Hop::Away if !self.is_here(packet.from) => {
                    self.connections.count_drop(DropReason::Gone);
                }
                _ => self.route(packet),
            }
        }
    }

    fn me(&self) -> Sender {
        Sender { node: self.cluster.node(), connection: 0 }
    }

    fn is_here(&self, sender: Sender) -> bool {
        sender.node == self.cluster.node()
    }
}
