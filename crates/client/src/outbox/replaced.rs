//! A tool that synchronises or restores a home puts other files in place of those that a process has
//! open. What the process then wrote to its own would be seen by nobody, and so stop no second run.

use super::{HEADER_BYTES, Locked, Outbox, Writer, begin};
use crate::{Error, Result, core::Record};
use sealrun_protocol::{Hash, codec};
use std::collections::HashSet;

impl Outbox {
    /// If descriptors are too short to tell, the file that is open serves.
    fn is_replaced(&mut self) -> bool {
        match self.dir.file_of(&self.name, &*self.segment.file) {
            Ok(Some(file)) => self.segment.note_name(&file),
            Ok(None) => return true,
            Err(_) => {}
        }
        // A roll closes the header before it makes the successor.
        let is_overtaken = self.successor().is_ok_and(|it| it.is_some())
            && self.segment.header().is_ok_and(|header| !header.closed);
        // A tool that writes in place can take back what was not synced.
        is_overtaken || self.read.is_some_and(|read| !self.segment.begins_with(read))
    }
}

impl Locked<'_> {
    /// Moves to the newest segment, if this one has been replaced.
    pub(super) fn follow_replacement(&mut self) -> Result<bool> {
        if !self.outbox.is_replaced() {
            return Ok(false);
        }
        let Outbox { segment, dir, contention, .. } = &*self.outbox;
        let records = segment.scan(HEADER_BYTES, segment.header()?)?.records;
        if dir.segments()?.is_empty() {
            return Err(Error::NoHome(dir.path().into()));
        }
        // The folder itself may be another.
        let writer = Writer::of(dir)?;
        self.outbox.move_to(begin(dir, writer, contention)?, writer)?;
        let records = records.into_iter().map(|(_, record)| record);
        self.outbox.orphans.extend(records.filter(|record| record.job().is_some()));
        self.has_gap = true;
        Ok(true)
    }

    /// Adds what only the replaced file had. The new one has just been read, under its lock.
    pub(super) fn adopt_orphans(&mut self) -> Result<()> {
        if self.outbox.orphans.is_empty() {
            return Ok(());
        }
        let digest = |record: &Record| Hash::of(&codec::encode(record));
        let mut known = HashSet::<_>::from_iter(self.news.iter().map(digest));
        let lacking = self.outbox.orphans.iter().filter(|record| known.insert(digest(record)));
        let lacking = Vec::from_iter(lacking.cloned());
        // A failed lock hands over no news, so the next must read them again.
        self.append(&lacking).inspect_err(|_| self.outbox.len = HEADER_BYTES)?;
        self.outbox.orphans.clear();
        self.news.extend(lacking);
        Ok(())
    }
}
