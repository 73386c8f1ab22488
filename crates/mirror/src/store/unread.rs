//! Reads one worker's records from the disk in steps, for the damage that they may have.

use super::Store;
use crate::{Error, left::Left};
use sealrun_protocol::Address;
use sealrun_storage::Disk;
use std::ops::Range;

/// A step shares its thread with the commits.
const STEP_ENTRIES: usize = 64;
const STEP_BYTES: usize = 256 * 1024;

/// A worker's journal and the log of its left items, each with the entries to read, once known.
pub struct Unread([(Address, Option<Range<u64>>); 2]);

impl Unread {
    pub fn of(worker: Address) -> Self {
        Self([(worker, None), (Left::log_of(worker), None)])
    }
}

impl<D: Disk> Store<D> {
    /// Returns how many entries are left.
    pub fn read_some(&mut self, unread: &mut Unread) -> Result<u64, Error> {
        let (mut read, mut left) = (Vec::new(), 0);
        for (address, seqs) in &mut unread.0 {
            let Some(log) = self.worker(address) else { continue };
            let all = log.first_seq()..log.last.seq.saturating_add(1);
            // A compaction has carried unread results to later entries.
            seqs.take_if(|it| !it.is_empty() && it.start < all.start);
            let seqs = seqs.get_or_insert(all);
            for seq in seqs.by_ref().take(STEP_ENTRIES) {
                let Some(at) = self.locate(address, seq) else { continue };
                let before = self.locate(address, seq - 1).map(|it| it.place().segment);
                if before != Some(at.place().segment) {
                    self.log.evict(at.place().segment);
                }
                self.send(at, None, &mut read)?;
                if read.len() >= STEP_BYTES {
                    break;
                }
            }
            left += seqs.end - seqs.start;
        }
        Ok(left)
    }
}
