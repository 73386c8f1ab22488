//! A tool that synchronises or restores a home puts other files in place of those that a process has
//! open. What the process then wrote to its own would be seen by nobody, and so stop no second run.

use super::{HEADER_BYTES, Locked, Name, Outbox, Spares, Writer, begin, spares::unless_arriving};
use crate::{Error, Result, core::Record};
use sealrun_protocol::{Hash, codec};
use sealrun_storage::folder::unless_missing;
use std::collections::HashSet;

impl Outbox {
    /// If descriptors are too short to tell, the file that is open serves.
    fn is_replaced(&self) -> bool {
        let is_named = unless_missing(self.segment.file.is_at(&self.segment.path));
        // A roll closes the header before it makes the successor.
        let is_overtaken = self.dir.open(&self.name.next().to_string()).is_ok()
            && self.segment.header().is_ok_and(|header| !header.closed);
        is_overtaken || is_named.is_ok_and(|it| it != Some(true))
    }
}

impl Locked<'_> {
    /// Moves to the newest segment, if this one has been replaced.
    pub(super) fn follow_replacement(&mut self) -> Result<bool> {
        if !self.outbox.is_replaced() {
            return Ok(false);
        }
        let Outbox { segment, dir, name, contention, .. } = &*self.outbox;
        let records = segment.scan(HEADER_BYTES, segment.header()?)?.records;
        if Name::all(&**dir)?.is_empty() {
            return Err(Error::NoHome(dir.path().into()));
        }
        unless_arriving(Spares::list(&**dir)?.restore_from(segment, name))?;
        // The folder itself may be another.
        let writer = Writer::of(&**dir)?;
        self.outbox.move_to(begin(&**dir, writer, contention)?, writer)?;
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
