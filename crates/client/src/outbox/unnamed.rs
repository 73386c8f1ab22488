//! The records past the length in a segment's name, which a tool that writes in place can take back.
//!
//! The book has applied them. Unless they are saved again, it would collect a result that the home
//! lacks, or leave a job behind that history holds as open. So a process keeps them until they are synced.

use super::Segment;
use crate::core::Record;
use std::sync::{Arc, Weak};

/// Any more are synced, so that they need not stay in memory.
pub const MAX_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Unnamed {
    /// With their offsets, in order.
    records: Vec<(u64, Arc<Record>)>,
    /// The offset of the last that was found in place. A cut before it would take it too.
    checked: u64,
}

impl Unnamed {
    /// For each record that is read or written. Returns it, for as long as it is kept.
    pub fn note(&mut self, segment: &Segment, at: u64, record: &Record) -> Weak<Record> {
        if at < segment.named_len() {
            return Weak::new();
        }
        Arc::downgrade(&self.records.push_mut((at, record.clone().into())).1)
    }

    /// Whether the segment still has them all. Those that its name now covers are then forgotten.
    pub fn are_in(&mut self, segment: &Segment) -> bool {
        let mut unchecked = self.records.iter().rev().take_while(|(at, _)| *at >= self.checked);
        if !unchecked.all(|(at, record)| segment.read(*at).is_ok_and(|it| it == **record)) {
            return false;
        }
        self.records.drain(..self.records.partition_point(|(at, _)| *at < segment.named_len()));
        self.checked = self.records.last().map_or(0, |(at, _)| *at);
        true
    }

    pub fn into_records(self) -> Vec<(u64, Record)> {
        self.records.into_iter().map(|(at, record)| (at, Arc::unwrap_or_clone(record))).collect()
    }
}
