//! Datagrams for recipients that are away just now. Senders retry, so any may be dropped.

use super::queue::{Packet, Sender};
use sealrun_protocol::{Now, route::Route, timers::HOLD};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const ROUTE_BYTES: usize = 8 << 20;
const SENDER_BYTES: usize = 2 << 20;

pub struct Holds {
    routes: BTreeMap<Route, Waiting>,
    senders: BTreeMap<Sender, usize>,
    bytes: usize,
    limit: usize,
}

#[derive(Default)]
struct Waiting {
    packets: VecDeque<(Duration, Packet)>,
    bytes: usize,
}

impl Holds {
    pub fn new(limit: usize) -> Self {
        Self { routes: BTreeMap::new(), senders: BTreeMap::new(), bytes: 0, limit }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn routes(&self) -> impl Iterator<Item = Route> {
        self.routes.keys().copied()
    }

    /// Returns false if there is no room.
    pub fn put(&mut self, route: Route, packet: Packet, now: Now) -> bool {
        if self.bytes + packet.bytes > self.limit
            || self.senders.get(&packet.from).is_some_and(|&bytes| bytes >= SENDER_BYTES)
            || self.routes.get(&route).is_some_and(|waiting| waiting.bytes >= ROUTE_BYTES)
        {
            return false;
        }
        self.bytes += packet.bytes;
        *self.senders.entry(packet.from).or_default() += packet.bytes;
        let waiting = self.routes.entry(route).or_default();
        waiting.bytes += packet.bytes;
        waiting.packets.push_back((now.tick + HOLD, packet));
        true
    }

    pub fn take(&mut self, route: Route) -> Vec<Packet> {
        let waiting = self.routes.remove(&route).unwrap_or_default();
        let packets: Vec<_> = waiting.packets.into_iter().map(|(_, packet)| packet).collect();
        packets.iter().for_each(|packet| self.refund(packet));
        packets
    }

    /// Returns how many were dropped.
    pub fn expire(&mut self, now: Now) -> u64 {
        let mut expired = Vec::new();
        self.routes.retain(|_, waiting| {
            while let Some((_, packet)) = waiting.packets.pop_front_if(|(end, _)| *end <= now.tick)
            {
                waiting.bytes -= packet.bytes;
                expired.push(packet);
            }
            !waiting.packets.is_empty()
        });
        expired.iter().for_each(|packet| self.refund(packet));
        expired.len() as u64
    }

    fn refund(&mut self, packet: &Packet) {
        self.bytes -= packet.bytes;
        let bytes = self.senders.get_mut(&packet.from).expect("every held packet is charged");
        *bytes -= packet.bytes;
        if *bytes == 0 {
            self.senders.remove(&packet.from);
        }
    }
}
