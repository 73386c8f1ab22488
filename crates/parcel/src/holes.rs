//! Frees bytes where they lie, which takes no room.

use crate::{Row, cells::grave};
use sealrun_protocol::mirror::Tombstone;
use sealrun_storage::{Disk, SyncTicket, fitted};
use std::{collections::VecDeque, io, ops::Range};

/// Erases results in two steps. The tombstone is synced before the bytes go, so that no crash leaves
/// a cell that looks damaged. Whoever uses it must ask again after a restart.
#[derive(Default)]
pub struct Eraser {
    /// Each with the sync that covers its tombstone, once that has begun.
    marked: VecDeque<(Option<SyncTicket>, String, Range<u64>)>,
}

impl Eraser {
    /// The cell must have been written to this file. Follow it with [`Self::advance`].
    pub fn mark(
        &mut self,
        disk: &mut impl Disk,
        file: &str,
        row: &Row,
        tombstone: &Tombstone,
    ) -> io::Result<()> {
        if row.is_withheld() {
            return Ok(());
        }
        disk.write_at(file, row.at.offset.into(), &grave(&row.digest, tombstone))?;
        self.marked.push_back((None, file.into(), row.at.body()));
        Ok(())
    }

    /// Call it again when [`Disk::synced`] has news.
    pub fn advance(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        let Some((newest, ..)) = self.marked.back() else { return Ok(()) };
        if newest.is_none() {
            let ticket = Some(disk.start_sync());
            self.marked.iter_mut().for_each(|(sync, ..)| *sync = sync.or(ticket));
        }
        let synced = Some(disk.synced()?);
        while let Some((_, file, bytes)) = self.marked.pop_front_if(|(sync, ..)| *sync <= synced) {
            match disk.punch(&file, bytes.clone()) {
                Ok(false) => {
                    let zeros = vec![0; (bytes.end - bytes.start) as usize];
                    fitted(disk.write_at(&file, bytes.start, &zeros))?;
                }
                // The log was trimmed meanwhile.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                punched => drop(punched?),
            }
        }
        Ok(())
    }

    /// Waits for the disk.
    pub fn finish(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        self.advance(disk)?;
        if !self.marked.is_empty() {
            disk.sync_now()?;
            self.advance(disk)?;
        }
        Ok(())
    }
}

/// The parts of `within` that none of `live` covers. A block is freed only by a hole that spans it,
/// so each is as wide as it can be.
pub fn gaps(mut live: Vec<Range<u64>>, within: Range<u64>) -> Vec<Range<u64>> {
    live.sort_unstable_by_key(|range| range.start);
    let (mut gaps, mut start) = (Vec::new(), within.start);
    for range in live.into_iter().chain(std::iter::once(within.end..within.end)) {
        gaps.extend(Some(start..range.start.min(within.end)).filter(|gap| !gap.is_empty()));
        start = start.max(range.end);
    }
    gaps
}
