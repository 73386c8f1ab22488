//! What is known of one segment.

use super::Flow;
use crate::blobs::{Allowance, SegmentOp};
use sealrun_protocol::{BlobId, blob::Shape, tree::Segment};
use sealrun_transfer::{piece_file::SLOT_BYTES, segment::Table};
use std::sync::Arc;

pub struct Part {
    pub id: BlobId,
    pub segment: Segment,
    /// Without it, no new tree can name the segment.
    pub table: Option<Arc<Table>>,
    pub local: Local,
    /// The bytes that no file has any longer.
    pub dead: u64,
    /// The last look found none of its chunks.
    pub seems_dead: bool,
    /// This process has made a copy that is not yet deleted. An earlier one may have made none.
    pub is_here: bool,
    /// A quorum had it at the last word.
    pub is_kept: bool,
    pub is_announced: bool,
    /// By the tree in the journal.
    pub is_named: bool,
    /// It is lost, spoilt or given up, and goes as soon as it may.
    pub is_spent: bool,
}

/// This disk's copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Local {
    /// It is cut from a running task's files, and about to be streamed.
    Offering,
    /// There is none, and its pieces are sealed as they are sent.
    Streaming,
    Unsealed,
    Sealing,
    /// Sealing has failed.
    Partial,
    Sealed,
    Refilling,
    Evicting,
    Evicted,
}

impl Part {
    pub fn new(id: BlobId, segment: Segment, table: Option<Arc<Table>>) -> Self {
        let (dead, seems_dead, is_here) = Default::default();
        let (is_kept, is_announced, is_named, is_spent) = Default::default();
        Self {
            id,
            segment,
            table,
            local: Local::Unsealed,
            dead,
            seems_dead,
            is_here,
            is_kept,
            is_announced,
            is_named,
            is_spent,
        }
    }

    pub fn len(&self) -> u64 {
        self.segment.len.into()
    }

    pub fn is_all_dead(&self) -> bool {
        let chunks = self.table.iter().flat_map(|table| &table.chunks);
        self.dead > 0 && self.dead == chunks.map(|(_, place)| place.len() as u64).sum::<u64>()
    }

    /// What it takes of a disk.
    pub fn room(&self) -> u64 {
        u64::from(Shape { len: self.len() }.pieces()) * SLOT_BYTES as u64
    }

    /// Whether it has that room on this disk, or is about to take it, and is to keep it.
    pub fn takes_room(&self) -> bool {
        matches!(self.local, Local::Sealing | Local::Refilling | Local::Sealed) && !self.is_spent
    }

    pub fn awaits_sealing(&self) -> bool {
        matches!(self.local, Local::Unsealed | Local::Partial)
    }

    /// Whether it has been sealed once, and this disk may have no copy.
    pub fn is_away(&self) -> bool {
        self.local == Local::Evicted || self.local == Local::Sealed && !self.is_here
    }

    pub fn is_working(&self) -> bool {
        matches!(self.local, Local::Offering | Local::Sealing | Local::Refilling | Local::Evicting)
    }

    pub fn offer(&mut self) -> Flow {
        self.local = Local::Offering;
        Flow::Work(SegmentOp::Offer(self.segment))
    }

    pub fn seal(&mut self) -> Flow {
        self.local = Local::Sealing;
        Flow::Work(SegmentOp::Seal(self.table.clone().expect("it was planned")))
    }

    pub fn refill(&mut self, allowance: Allowance, may_release: bool) -> Flow {
        self.local = Local::Refilling;
        let table = self.table.clone().expect("it was planned");
        Flow::Work(SegmentOp::Refill { table, allowance, may_release })
    }

    pub fn evict(&mut self) -> Flow {
        self.local = Local::Evicting;
        Flow::Work(SegmentOp::Evict(self.segment))
    }
}
