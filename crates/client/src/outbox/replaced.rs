//! A tool that synchronises or restores a home puts other files in place of those that a process has
//! open. What the process then wrote to its own would be seen by nobody, and so stop no second run.

use super::{HEADER_BYTES, Header, Locked, Outbox, Segment, Writer, begin};
use crate::{Error, Result, core::Record};
use sealrun_protocol::{Hash, codec};
use sealrun_storage::os::lacks_descriptors;
use std::{collections::HashSet, io::ErrorKind};

impl Outbox {
    /// Opens the segment under its present name. False if that file lacks what this process has read.
    /// If descriptors are too short to tell, the file that is open serves.
    pub(super) fn reopen(&mut self) -> Result<bool> {
        match self.dir.segments().and_then(|_| Segment::edit(&self.dir, &self.name)) {
            Ok(new) if self.read.is_some_and(|read| !new.begins_with(read)) => return Ok(false),
            Ok(new) => self.segment = new,
            Err(Error::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => {
                return Ok(false);
            }
            Err(Error::Io { cause, .. }) if lacks_descriptors(&cause) => {}
            Err(error) => return Err(error),
        }
        Ok(true)
    }
}

impl Locked<'_> {
    /// Moves to the newest segment, with the records of the one that was replaced.
    pub(super) fn follow_replacement(&mut self) -> Result<()> {
        let Outbox { segment, dir, contention, .. } = &*self.outbox;
        // It may have been cut. Whether that is damage is for the file that now has its name to say.
        let records = segment.scan(HEADER_BYTES, Header::default())?.records;
        if dir.segments()?.is_empty() {
            return Err(Error::NoHome(dir.path().into()));
        }
        // The folder itself may be another.
        let writer = Writer::of(dir)?;
        let unnamed = self.outbox.move_to(begin(dir, writer, contention)?, writer)?;
        let records = records.into_iter().chain(unnamed.into_records()).map(|(_, record)| record);
        self.outbox.orphans.extend(records.filter(|record| record.job().is_some()));
        self.has_gap = true;
        Ok(())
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
