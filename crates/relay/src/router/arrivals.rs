//! Bounds the memory of the parties' messages that have yet to arrive in full.
//!
//! Nobody waits for room, since those who hold it might never finish. A message is dropped instead,
//! and its sender repeats it. Stalled ones go first and then the newest, so some always get through.

use super::ConnectionId;
use sealrun_link::socket::Unfinished;
use sealrun_protocol::Now;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A message has stalled once it falls [`SLACK`] behind this pace, which is 32 kbit/s.
const TIME_PER_BYTE: Duration = Duration::from_micros(250);
const SLACK: Duration = Duration::from_secs(2);

pub struct Arrivals {
    under_way: BTreeMap<ConnectionId, Arrival>,
    /// Those whose message was dropped, until their tasks hear of it.
    dropped: BTreeSet<ConnectionId>,
    bytes: usize,
    limit: usize,
}

struct Arrival {
    message: Unfinished,
    began: Duration,
    stalls_at: Duration,
}

impl Arrivals {
    pub fn new(limit: usize) -> Self {
        Self { under_way: BTreeMap::new(), dropped: BTreeSet::new(), bytes: 0, limit }
    }

    pub fn update(&mut self, id: ConnectionId, message: Unfinished, now: Now) {
        let earlier = self.release(id).filter(|it| it.message.number == message.number);
        if message.held_bytes == 0 || self.dropped.contains(&id) {
            return;
        }
        let latest = now.tick + SLACK;
        let (began, stalls_at) = earlier.map_or((now.tick, latest), |it| {
            let gained = message.read_bytes.saturating_sub(it.message.read_bytes);
            (it.began, latest.min(it.stalls_at + TIME_PER_BYTE * gained as u32))
        });
        self.bytes += message.held_bytes;
        self.under_way.insert(id, Arrival { message, began, stalls_at });
    }

    /// Drops one message if they take too much, and returns its connection.
    pub fn shed(&mut self, now: Now) -> Option<ConnectionId> {
        if self.bytes <= self.limit {
            return None;
        }
        let worth = |it: &Arrival| (it.stalls_at.min(now.tick), Reverse(it.began));
        let (&id, _) = self.under_way.iter().min_by_key(|(_, it)| worth(it))?;
        self.release(id);
        self.dropped.insert(id);
        Some(id)
    }

    pub fn take_dropped(&mut self, id: ConnectionId) -> bool {
        self.dropped.remove(&id)
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.release(id);
        self.dropped.remove(&id);
    }

    fn release(&mut self, id: ConnectionId) -> Option<Arrival> {
        self.under_way.remove(&id).inspect(|it| self.bytes -= it.message.held_bytes)
    }
}
