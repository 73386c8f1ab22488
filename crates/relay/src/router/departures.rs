//! Bounds the memory of messages that have left the queues, and that their parties have yet to read.
//!
//! Half a message cannot be taken back, so the only way to free one is to close its connection. The
//! one that has waited longest goes first, and its party dials again.

use super::ConnectionId;
use sealrun_protocol::Now;
use std::{collections::BTreeMap, time::Duration};

pub struct Departures {
    /// Since when so many bytes have waited.
    unread: BTreeMap<ConnectionId, (Duration, usize)>,
    bytes: usize,
    limit: usize,
}

impl Departures {
    pub fn new(limit: usize) -> Self {
        Self { unread: BTreeMap::new(), bytes: 0, limit }
    }

    pub fn insert(&mut self, id: ConnectionId, bytes: usize, now: Now) {
        self.remove(id);
        self.bytes += bytes;
        self.unread.insert(id, (now.tick, bytes));
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.bytes -= self.unread.remove(&id).map_or(0, |(_, bytes)| bytes);
    }

    /// A connection to close, if they take too much.
    pub fn shed(&mut self) -> Option<ConnectionId> {
        if self.bytes <= self.limit {
            return None;
        }
        let (&id, _) = self.unread.iter().min_by_key(|(_, (since, _))| since)?;
        self.remove(id);
        Some(id)
    }
}
