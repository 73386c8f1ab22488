//! The table of connections, what waits for each, and the one bound on that memory.
//!
//! A sender that outruns its recipient is paused, so that TCP slows it down. Datagrams are dropped
//! only when the recipient has stopped taking any, or when the queue is full all the same.

mod connection;
mod demand;
mod hold;
mod links;
mod pushes;
mod queue;

pub use connection::{Connection, Kind, PartyState, peer_silence};
pub use links::{Inbound, Outbound};
pub use queue::{ENTRY_BYTES, Packet, Sender};

use super::{ConnectionId, Counters, DropReason, Output, State, TICK};
use crate::message::{Message, News, PeerFrame};
use demand::Demand;
use hold::Holds;
use queue::Item;
use sealrun_link::frame::{Frame, Mark};
use sealrun_protocol::{
    Now,
    route::{Lane, Route},
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

/// For one connection, but never more than a quarter of the node's memory.
const QUEUE_BYTES: usize = 256 << 20;
/// When memory is short, only queues under this take more.
const SHORT_QUEUE_BYTES: usize = 256 << 10;
/// A pause ends by itself, and a recipient that took nothing for this long causes no more.
const PAUSE: Duration = Duration::from_millis(250);

pub struct Connections {
    table: BTreeMap<ConnectionId, Box<Connection>>,
    last_id: ConnectionId,
    paused: BTreeSet<ConnectionId>,
    /// Those whose next item waits for their window, which may open by itself.
    stalled: BTreeSet<ConnectionId>,
    /// In the queues of all connections.
    queued_bytes: usize,
    holds: Holds,
    memory_bytes: usize,
    outputs: VecDeque<Output>,
    counters: Counters,
    pub demand: Demand,
}

impl Connections {
    pub fn new(memory_bytes: usize) -> Self {
        Self {
            table: BTreeMap::new(),
            last_id: 0,
            paused: BTreeSet::new(),
            stalled: BTreeSet::new(),
            queued_bytes: 0,
            holds: Holds::new(memory_bytes / 4),
            memory_bytes,
            outputs: VecDeque::new(),
            counters: Counters::default(),
            demand: Demand::default(),
        }
    }

    pub fn insert(&mut self, connection: Connection) -> ConnectionId {
        self.last_id += 1;
        self.table.insert(self.last_id, Box::new(connection));
        self.wake(self.last_id);
        self.last_id
    }

    /// Returns what it was, and the packets that it had yet to take.
    pub fn remove(&mut self, id: ConnectionId) -> Option<(Kind, Lane, Vec<Packet>)> {
        let Connection { kind, lane, queue, .. } = *self.table.remove(&id)?;
        self.paused.remove(&id);
        self.queued_bytes -= queue.bytes();
        self.outputs.push_back(Output::Wake(id));
        Some((kind, lane, queue.into_packets()))
    }

    pub fn get(&self, id: ConnectionId) -> Option<&Connection> {
        self.table.get(&id).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.table.get_mut(&id).map(Box::as_mut)
    }

    pub fn outbound(&mut self, id: ConnectionId) -> Option<&mut Outbound> {
        self.get_mut(id)?.outbound()
    }

    pub fn parties(&self) -> impl Iterator<Item = (ConnectionId, &PartyState)> {
        self.table.iter().filter_map(|(id, connection)| Some((*id, connection.party()?)))
    }

    pub fn parties_mut(&mut self) -> impl Iterator<Item = &mut PartyState> {
        self.table.values_mut().filter_map(|connection| connection.party_mut())
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn state(&self, id: ConnectionId) -> State {
        match self.table.contains_key(&id) {
            true if self.paused.contains(&id) => State::Paused,
            true => State::Open,
            false => State::Closed,
        }
    }

    /// How many are paused, the bytes in their queues, and the bytes held for absent recipients.
    pub fn levels(&self) -> (usize, usize, usize) {
        (self.paused.len(), self.queued_bytes, self.holds.bytes())
    }

    pub fn holds(&mut self) -> &mut Holds {
        &mut self.holds
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    pub fn count(&mut self) -> &mut Counters {
        &mut self.counters
    }

    pub fn count_drop(&mut self, reason: DropReason) {
        self.counters.dropped[reason as usize] += 1;
    }

    pub fn push_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn wake(&mut self, id: ConnectionId) {
        self.wake_with(id, |_| {});
    }

    /// Gives the connection something to send, and wakes it.
    pub fn wake_with(&mut self, id: ConnectionId, change: impl FnOnce(&mut Connection)) {
        let Some(connection) = self.table.get_mut(&id) else { return };
        change(connection);
        if !std::mem::replace(&mut connection.awake, true) {
            self.outputs.push_back(Output::Wake(id));
        }
    }

    /// Sends a pong that was not asked for. It shows that this node is alive, and has its status.
    pub fn pong(&mut self, id: ConnectionId) {
        self.wake_with(id, |connection| _ = connection.pong_due.get_or_insert(0));
    }

    pub fn pong_parties(&mut self) {
        for id in self.parties().map(|(id, _)| id).collect::<Vec<_>>() {
            self.pong(id);
        }
    }

    pub fn gossip(&mut self, id: ConnectionId, news: News) {
        self.wake_with(id, |connection| _ = connection.outbound().map(|link| link.gossip(news)));
    }

    /// Queues a message of this node's own.
    pub fn hint(&mut self, id: ConnectionId, message: impl Into<Message>, now: Now) {
        self.push(id, Item::Hint(Box::new(message.into())), now);
    }

    /// Returns whether the packet's sender should be paused.
    pub fn enqueue(&mut self, id: ConnectionId, packet: Packet, now: Now) -> bool {
        self.push(id, Item::Packet(packet), now)
    }

    /// The next message in its queue, and a paused sender that may now go on.
    pub fn dequeue(&mut self, id: ConnectionId, now: Now) -> Option<(Message, Option<Sender>)> {
        let limit = self.queue_limit();
        let connection = self.table.get_mut(&id)?;
        if let Some((window, bytes)) = connection.window_of_next() {
            if !window.is_open(now.tick) {
                self.stalled.insert(id);
                return None;
            }
            window.handle_sent(bytes, now.tick);
        }
        let (item, resume) = connection.queue.pop(flow_bytes(connection.lane, limit) / 2)?;
        self.queued_bytes -= item.bytes();
        connection.taken_bytes += item.bytes();
        let mut packet = match item {
            Item::Hint(message) => return Some((*message, None)),
            Item::Packet(packet) => packet,
        };
        let (from, lane, is_congested) = (packet.from, connection.lane, connection.is_congested());
        let message = if let Some(link) = connection.outbound() {
            self.counters.forwarded_datagrams += 1;
            if let Some(bulk) = link.note_sent(&packet, lane, is_congested) {
                self.wake(bulk);
            }
            let Packet { to, data, is_detour, .. } = packet;
            let origin = is_detour.then_some(from.node);
            PeerFrame::Forward { connection: from.connection, to, origin, data }.into()
        } else {
            let (_, head) = packet.to.pop().expect("a packet for a party has one recipient");
            self.counters.delivered_datagrams += 1;
            self.counters.delivered_bytes += (head.len() + packet.data.len()) as u64;
            let from = Route::Back { node: from.node, connection: from.connection };
            Frame::Deliver { from, head, data: packet.data }.into()
        };
        Some((message, resume.then_some(from)))
    }

    pub fn handle_mark(&mut self, id: ConnectionId, mark: Mark, now: Now) {
        self.wake_with(id, |it| _ = it.party_mut().map(|it| it.pushes.handle_mark(mark, now.tick)));
    }

    /// Takes back what is queued for these routes, or was sent to them and not yet confirmed.
    pub fn recall(&mut self, id: ConnectionId, routes: &BTreeSet<Route>) -> Vec<Packet> {
        let Some(connection) = self.table.get_mut(&id) else { return Vec::new() };
        let mut recalled = connection.outbound().map_or(Vec::new(), |link| link.recall(routes));
        let queued =
            connection.queue.extract(|packet| packet.to.iter().any(|(to, _)| routes.contains(to)));
        self.queued_bytes -= queued.iter().map(|packet| packet.bytes).sum::<usize>();
        recalled.extend(queued);
        recalled
    }

    /// A recipient of the party's datagrams has fallen behind, or has caught up.
    pub fn set_blocked(&mut self, id: ConnectionId, blocked: bool, now: Now) {
        let party = self.get_mut(id).and_then(Connection::party_mut);
        let Some(party) = party.filter(|party| !party.is_own_mirror()) else { return };
        party.blocked_until = if blocked { now.tick + PAUSE } else { Duration::ZERO };
        self.review_pause(id, now);
    }

    pub fn review_pause(&mut self, id: ConnectionId, now: Now) {
        let Some(party) = self.get(id).and_then(Connection::party) else { return };
        if now.tick < party.blocked_until.max(party.throttled_until) {
            self.counters.pauses += u64::from(self.paused.insert(id));
        } else if self.paused.remove(&id) {
            self.outputs.push_back(Output::Wake(id));
        }
    }

    /// The pings of a paused connection go unread, so it is answered unasked.
    pub fn review_pauses(&mut self, now: Now) {
        std::mem::take(&mut self.stalled).into_iter().for_each(|id| self.wake(id));
        for id in self.paused.clone() {
            self.review_pause(id, now);
            let Some(connection) = self.table.get_mut(&id) else { continue };
            // Only the pause itself is excused, not the silence before it.
            connection.last_heard = now.tick.min(connection.last_heard + TICK);
            if connection.is_owed_word(now) {
                self.pong(id);
            }
        }
    }

    /// After a stall of this node, the silence of others proves nothing.
    pub fn reset_timeouts(&mut self, now: Now) {
        for connection in self.table.values_mut() {
            (connection.last_heard, connection.last_progress) = (now.tick, now.tick);
        }
    }

    /// Those that have been silent, or have taken nothing, for too long.
    pub fn timed_out(&self, now: Now) -> Vec<ConnectionId> {
        let dead = self.table.iter().filter(|(_, it)| it.is_dead(self.len(), now));
        dead.map(|(id, _)| *id).collect()
    }

    fn push(&mut self, id: ConnectionId, item: Item, now: Now) -> bool {
        let used = self.queued_bytes + self.holds.bytes() + item.bytes();
        let limit = self.queue_limit();
        let Some(connection) = self.table.get_mut(&id) else { return false };
        let (sender, waiting) = (item.sender(), connection.queue.bytes());
        let short_of_memory = used > self.memory_bytes / 4 * 3;
        if used > self.memory_bytes || (short_of_memory && waiting > SHORT_QUEUE_BYTES) {
            self.count_drop(DropReason::Memory);
            return false;
        }
        if !connection.queue.admits(&item, limit) {
            self.count_drop(DropReason::QueueFull);
            return false;
        }
        let ends_wait = connection.note_queued(&item);
        if !std::mem::replace(&mut connection.awake, true) {
            connection.last_progress = now.tick;
            self.outputs.push_back(Output::Wake(id));
        } else if ends_wait {
            self.outputs.push_back(Output::Wake(id));
        }
        let may_pause = now.tick < connection.last_progress + PAUSE && connection.may_pause(&item);
        self.queued_bytes += item.bytes();
        let backlog = connection.queue.push(item);
        let pause =
            may_pause && (backlog > flow_bytes(connection.lane, limit) || waiting > limit / 4);
        if pause {
            connection.queue.note_paused(sender);
        }
        pause
    }

    fn queue_limit(&self) -> usize {
        QUEUE_BYTES.min(self.memory_bytes / 4)
    }
}

/// What one sender may have waiting for one recipient before it is paused. These are above the
/// windows that the journal and transfers keep by themselves.
fn flow_bytes(lane: Lane, queue_limit: usize) -> usize {
    match lane {
        Lane::Control => queue_limit / 16,
        Lane::Bulk => queue_limit / 16 * 3,
    }
}

pub fn is_service(route: &Route) -> bool {
    matches!(route, Route::Service { .. })
}
