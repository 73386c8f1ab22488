//! What waits for one connection. Senders take turns by bytes, and each one's order is kept.
//!
//! Short messages pass long ones, and a sender that has had little passes one that has had much.
//! A byte that finishes work costs less of a turn than one that brings more. Otherwise a flood's
//! thousands of clients would leave one mirror, and so all its workers, a thousandth of a link.

use super::ConnectionId;
use crate::message::Message;
use bytes::Bytes;
use sealrun_protocol::{
    Envelope,
    route::{Lane, Route},
};
use std::collections::BTreeMap;

/// Charged for each entry beside its bytes: about what the maps and lists cost.
pub const ENTRY_BYTES: usize = 512;
/// For journal entries and workers' answers. A sender can claim it falsely, but gains only what
/// that many connections would give it.
const PROGRESS_WEIGHT: usize = 64;
/// For replies as short as a mirror's, which speaks for all its workers.
const ACKNOWLEDGEMENT_WEIGHT: usize = 512;
const ACKNOWLEDGEMENT_BYTES: usize = 512;
/// A client's first requests count as acknowledgements do, one at a time. This is room for a
/// handshake, a request and its cancellation.
const NEWCOMER_BYTES: usize = 8 << 10;
/// A bulk sender's bytes count once more for each of these that it has had, up to a limit.
const BULK_STEP_BYTES: usize = 256 << 10;
const MAX_BULK_STEPS: usize = 32;
/// A queue that never empties forgets what its senders have had after this many items.
const MEMORY_ITEMS: u64 = 1 << 17;

/// A connection at any node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sender {
    pub node: u64,
    pub connection: ConnectionId,
}

/// The part of a datagram that goes one way.
#[derive(Clone, Debug)]
pub struct Packet {
    pub from: Sender,
    /// The node's own mirror speaks for many, so each of its recipients has turns of its own.
    pub stream: u64,
    pub lane: Lane,
    pub to: Vec<(Route, Bytes)>,
    pub data: Bytes,
    /// Of the whole datagram, since any part of it keeps all of it in memory.
    pub bytes: usize,
    /// It goes around a cut, over two peer links.
    pub is_detour: bool,
}

pub enum Item {
    Packet(Packet),
    /// From the node itself.
    Hint(Box<Message>),
}

/// Self-clocked fair queueing: an item's turn is its cost after that of its sender's previous one, or
/// after the turn being served if that is later.
#[derive(Default)]
pub struct FairQueue {
    /// Mostly there is just one item, which needs no turn and no allocation.
    sole: Option<Item>,
    items: BTreeMap<(u64, u64), Item>,
    flows: BTreeMap<FlowId, Flow>,
    /// The bytes of each flow since the queue was last empty.
    had: BTreeMap<FlowId, usize>,
    serving: u64,
    pushed: u64,
    bytes: usize,
}

type FlowId = (Sender, u64);

#[derive(Default)]
struct Flow {
    bytes: usize,
    /// The sender was paused, and is to be told when it may go on.
    paused: bool,
    end: u64,
}

impl Sender {
    const HINTS: Self = Self { node: 0, connection: 0 };
}

impl Packet {
    /// A part is copied, so that it keeps no more than itself in memory. `None` if it is not there.
    pub fn only_for(&self, route: Route, head: Bytes) -> Option<Self> {
        let Route::Part { node, connection, start, end } = route else {
            return Some(Self { to: vec![(route, head)], ..self.clone() });
        };
        let [head, data] =
            [&head, self.data.get(start as usize..end as usize)?].map(Bytes::copy_from_slice);
        let bytes = head.len() + data.len() + ENTRY_BYTES;
        Some(Self { to: vec![(Route::Back { node, connection }, head)], data, bytes, ..*self })
    }
}

impl Item {
    pub fn sender(&self) -> Sender {
        match self {
            Self::Packet(packet) => packet.from,
            Self::Hint(_) => Sender::HINTS,
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Packet(packet) => packet.bytes,
            Self::Hint(message) => message.size_hint() + ENTRY_BYTES,
        }
    }

    pub fn is_attachments(&self) -> bool {
        let Self::Packet(Packet { to, data, .. }) = self else { return false };
        matches!(&to[..], [(Route::Back { .. }, head)] if !data.is_empty()
            && matches!(Envelope::decode(head), Ok(Envelope::Attachments)))
    }

    fn weight(&self) -> usize {
        let Self::Packet(Packet { lane: Lane::Control, to, data, .. }) = self else { return 1 };
        match to.first().filter(|(_, head)| Envelope::is_reply(head)) {
            _ if !data.is_empty() => PROGRESS_WEIGHT,
            Some((_, head)) if head.len() < ACKNOWLEDGEMENT_BYTES => ACKNOWLEDGEMENT_WEIGHT,
            Some(_) => PROGRESS_WEIGHT,
            None => 1,
        }
    }

    fn flow(&self) -> FlowId {
        match self {
            Self::Packet(packet) => (packet.from, packet.stream),
            Self::Hint(_) => (Sender::HINTS, 0),
        }
    }

    /// How much of its turn it takes from a sender that has `had` so many bytes.
    fn cost(&self, had: usize, is_alone: bool) -> usize {
        let bytes = self.bytes();
        let is_newcomer = is_alone && had + bytes <= NEWCOMER_BYTES;
        match self {
            Self::Packet(Packet { lane: Lane::Bulk, .. }) => {
                bytes * (1 + had / BULK_STEP_BYTES).min(MAX_BULK_STEPS)
            }
            Self::Packet(packet) if !is_newcomer || !packet.data.is_empty() => {
                bytes.div_ceil(self.weight())
            }
            Self::Packet(_) | Self::Hint(_) => bytes.div_ceil(ACKNOWLEDGEMENT_WEIGHT),
        }
    }
}

impl FairQueue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn items(&self) -> usize {
        self.items.len() + usize::from(self.sole.is_some())
    }

    /// The item whose turn it is.
    pub fn next(&self) -> Option<&Item> {
        self.sole.as_ref().or(self.items.values().next())
    }

    /// Past half of the limit, only senders under their share of that half get in.
    pub fn admits(&self, item: &Item, limit: usize) -> bool {
        let flow = item.flow();
        let share = || (limit / 2 / self.flows.len().max(1) * item.weight()).min(limit / 2);
        self.bytes < limit / 2
            || (self.bytes < limit && self.flows.get(&flow).is_none_or(|f| f.bytes < share()))
    }

    /// Returns the bytes that its sender now has waiting.
    pub fn push(&mut self, item: Item) -> usize {
        let was_empty = self.bytes == 0;
        self.bytes += item.bytes();
        if was_empty {
            self.sole = Some(item);
            return self.bytes;
        }
        self.schedule_sole();
        self.schedule(item)
    }

    pub fn note_paused(&mut self, sender: Sender) {
        self.schedule_sole();
        self.flows.entry((sender, 0)).and_modify(|flow| flow.paused = true);
    }

    /// Also says whether this brought a paused sender down to `resume_at` bytes.
    pub fn pop(&mut self, resume_at: usize) -> Option<(Item, bool)> {
        if let Some(item) = self.sole.take() {
            self.bytes = 0;
            return Some((item, false));
        }
        let ((turn, _), item) = self.items.pop_first()?;
        self.serving = self.serving.max(turn);
        self.bytes -= item.bytes();
        let flow = self.flows.get_mut(&item.flow()).expect("every item has a flow");
        flow.bytes -= item.bytes();
        let resume = flow.bytes <= resume_at && std::mem::take(&mut flow.paused);
        if self.items.is_empty() {
            // An emptied map keeps a node, and most of many thousand queues are empty.
            *self = Self::default();
        } else if flow.bytes == 0 {
            self.flows.remove(&item.flow());
        }
        Some((item, resume))
    }

    /// Removes the packets that `wanted` picks.
    pub fn extract(&mut self, wanted: impl Fn(&Packet) -> bool) -> Vec<Packet> {
        let is_wanted = |item: &Item| matches!(item, Item::Packet(packet) if wanted(packet));
        let mut packets = Vec::new();
        self.schedule_sole();
        for (_, item) in self.items.extract_if(.., |_, item| is_wanted(item)) {
            let Item::Packet(packet) = item else { continue };
            self.bytes -= packet.bytes;
            self.flows
                .entry((packet.from, packet.stream))
                .and_modify(|flow| flow.bytes -= packet.bytes);
            packets.push(packet);
        }
        self.flows.retain(|_, flow| flow.bytes > 0);
        packets
    }

    pub fn into_packets(mut self) -> Vec<Packet> {
        self.extract(|_| true)
    }

    fn schedule_sole(&mut self) {
        if let Some(item) = self.sole.take() {
            self.schedule(item);
        }
    }

    fn schedule(&mut self, item: Item) -> usize {
        if self.pushed.is_multiple_of(MEMORY_ITEMS) {
            self.had.clear();
        }
        let had = self.had.entry(item.flow()).or_default();
        let flow = self.flows.entry(item.flow()).or_default();
        flow.end = flow.end.max(self.serving) + item.cost(*had, flow.bytes == 0) as u64;
        *had += item.bytes();
        flow.bytes += item.bytes();
        self.pushed += 1;
        self.items.insert((flow.end, self.pushed), item);
        flow.bytes
    }
}
