//! Connections that lose, repeat, reorder and alter messages.

use super::{Input, Stop, Who, World, node::crowd::JUNK};
use bytes::Bytes;
use sealrun_link::frame::Frame;
use sealrun_protocol::{
    Envelope, SessionId,
    route::{Delivery, Lane, LinkEvent},
};
use sealrun_relay::message::{Message, PeerFrame};
use std::{collections::BTreeMap, time::Duration};

/// Of each session, so many calls are kept to be replayed.
const CAPTURED_CALLS: usize = 64;

pub type WireId = usize;

/// What happens to each message, in percent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub lose: usize,
    pub repeat: usize,
    pub hold: usize,
    pub alter: usize,
    pub latency: Duration,
}

#[derive(Default)]
pub struct Net {
    wires: Vec<Wire>,
    /// What a hostile relay has recorded, and to whom it was going.
    captured: BTreeMap<SessionId, (Who, Lane, Vec<Delivery>)>,
    junk_bytes: usize,
}

struct Wire {
    ends: [Who; 2],
    /// The last arrival at each end, which keeps messages in order.
    arrivals: [Duration; 2],
}

impl World {
    /// Loses what `from` sends to `to` for a while.
    pub fn cut(&mut self, from: Who, to: Who, time: Duration) {
        self[from].cut_until[to.index()] = self.now + time;
    }

    /// How much has been delivered since the last call.
    pub fn take_junk_bytes(&mut self) -> usize {
        std::mem::take(&mut self.net.junk_bytes)
    }

    pub fn mend_all(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.cut_until = Default::default());
    }

    /// Breaks a party's connections.
    pub fn hang_up(&mut self, who: Who) {
        self[who].links.wires().into_iter().for_each(|wire| self.break_wire(who, wire));
    }

    fn break_wire(&mut self, who: Who, wire: WireId) {
        self.close(who, wire);
        self.schedule(who, Duration::ZERO, Input::Closed(wire));
    }

    /// Delivers an old session's calls again, from its opening on, and to every copy of a worker.
    pub fn replay(&mut self) {
        let Some((target, lane, calls)) = self.dice.any(self.net.captured.values()).cloned() else {
            return;
        };
        let alike =
            |who: &Who| *who == target || matches!((who, target), (Who::Copy(_), Who::Copy(_)));
        let keep_percent = self.dice.pick(&[100, 100, 30]);
        for who in self.everyone().into_iter().filter(alike) {
            for (index, call) in calls.iter().enumerate() {
                if index == 0 || self.dice.percent(keep_percent) {
                    let event = Input::event(lane, LinkEvent::Delivery(call.clone()));
                    self.schedule(who, Duration::from_micros(300 * index as u64), event);
                }
            }
        }
    }

    #[cfg(test)]
    pub fn captured_calls_to(&self, who: Who) -> Vec<LinkEvent> {
        let sessions = self.net.captured.values().filter(|(to, ..)| *to == who);
        sessions.flat_map(|(.., calls)| calls).cloned().map(LinkEvent::Delivery).collect()
    }

    pub(super) fn capture(&mut self, to: Who, lane: Lane, event: &LinkEvent) {
        let LinkEvent::Delivery(delivery) = event else { return };
        if delivery.head == JUNK {
            self.net.junk_bytes += delivery.data.len();
        }
        for end in [delivery.head.last_chunk(), delivery.data.last_chunk()] {
            self.mix(end.copied().map_or(0, u64::from_le_bytes));
        }
        if let Ok(Envelope::Call(call, _)) = Envelope::decode(&delivery.head) {
            let new = (to, lane, Vec::new());
            let (.., calls) = self.net.captured.entry(call.session).or_insert(new);
            if calls.len() < CAPTURED_CALLS {
                calls.push(delivery.clone());
            }
        }
    }

    pub(super) fn connect(&mut self, ends: [Who; 2]) -> WireId {
        self.net.wires.push(Wire { ends, arrivals: [self.now; 2] });
        self.net.wires.len() - 1
    }

    pub(super) fn can_talk(&self, a: Who, b: Who) -> bool {
        self.is_awake(b) && !self.is_cut(a, b) && !self.is_cut(b, a)
    }

    pub(super) fn transmit(&mut self, from: Who, wire: WireId, mut message: Message) {
        let (side, to) = self.far_end(from, wire);
        let Weather { lose, repeat, hold, alter, latency } = self.weather;
        // Nodes are in one data centre, and parties on the far side of everything.
        let is_peer_link = matches!((from, to), (Who::Node(_), Who::Node(_)));
        if self.is_cut(from, to) || self.dice.percent(if is_peer_link { lose / 4 } else { lose }) {
            return;
        }
        if self.dice.percent(alter) {
            self.alter(&mut message);
        }
        let mut bytes = Vec::with_capacity(message.size_hint());
        message.encode_into(&mut bytes);
        let bytes = Bytes::from(bytes);
        if self.dice.percent(repeat) {
            let delay = self.dice.millis(1, 4000);
            self.schedule(to, delay, Input::Message(wire, bytes.clone()));
        }
        let mut delay =
            self.dice.micros(50, 1000) + if is_peer_link { latency / 8 } else { latency };
        if self.dice.percent(hold) {
            delay += self.dice.millis(1, 2000);
        } else {
            let arrival = &mut self.net.wires[wire].arrivals[side];
            *arrival = (*arrival).max(self.now + delay);
            delay = *arrival - self.now;
        }
        self.schedule(to, delay, Input::Message(wire, bytes));
    }

    pub(super) fn receive(&mut self, who: Who, wire: WireId, bytes: &Bytes) {
        let message = Message::decode(bytes).expect("it was altered before it was encoded");
        match (who, self[who].links.role_of(wire), message) {
            _ if self[who].process == 0 => {}
            (Who::Node(node), _, message) if self.nodes[node].has(wire) => {
                self.route(node, wire, message)
            }
            (_, Some(role), Message::Party(frame)) => self.receive_frame(who, role, wire, frame),
            _ => self.close(who, wire),
        }
    }

    /// Tells the other end, after all that is on its way.
    pub(super) fn close(&mut self, from: Who, wire: WireId) {
        let (side, to) = self.far_end(from, wire);
        if !self.is_cut(from, to) {
            let delay = self.net.wires[wire].arrivals[side].saturating_sub(self.now);
            self.schedule(to, delay + Duration::from_micros(100), Input::Closed(wire));
        }
    }

    /// A machine without power says nothing. Its peers find out when they next send.
    pub(super) fn close_wires(&mut self, who: Who, how: Stop) {
        let mut wires = self[who].links.wires();
        self[who].links.clear();
        if let Who::Node(node) = who {
            wires.extend(self.nodes[node].wires());
        }
        if how == Stop::Kill {
            wires.into_iter().for_each(|wire| self.close(who, wire));
        }
    }

    pub(super) fn handle_closed(&mut self, who: Who, wire: WireId) {
        if let Who::Node(node) = who {
            self.lose_connection(node, wire);
        } else if let Some(role) = self[who].links.role_of(wire) {
            self.lose_socket(who, role, wire);
        }
    }

    /// Flips a bit, cuts the message short, or splices in a part of another. A greeting is made to
    /// claim something else.
    fn alter(&mut self, message: &mut Message) {
        let (head, data) = match message {
            Message::Party(Frame::Send { to, data }) if !to.is_empty() => (&mut to[0].1, data),
            Message::Party(Frame::Deliver { head, data, .. }) => (head, data),
            Message::Party(Frame::Login(login)) => return login.serve = Some(login.lane),
            Message::Peer(PeerFrame::Join(it) | PeerFrame::Joined(it)) => {
                return it.member.url.push('0');
            }
            _ => return,
        };
        let part = if data.is_empty() || self.dice.percent(50) { head } else { data };
        let (mut bytes, at) = (part.to_vec(), self.dice.below(part.len()));
        match (self.dice.below(3), self.dice.any(self.net.captured.values())) {
            (0, Some((.., calls))) => {
                let other = self.dice.pick(calls).head;
                bytes.splice(at.., other.slice(at.min(other.len())..));
            }
            (1, _) if at < bytes.len() => bytes[at] ^= 1 << self.dice.below(8),
            _ => bytes.truncate(at),
        }
        *part = Bytes::from(bytes);
    }

    fn is_cut(&self, from: Who, to: Who) -> bool {
        self[from].cut_until[to.index()] > self.now
    }

    pub(super) fn far_end(&self, from: Who, wire: WireId) -> (usize, Who) {
        let ends = self.net.wires[wire].ends;
        let side = usize::from(ends[0] == from);
        (side, ends[side])
    }
}
