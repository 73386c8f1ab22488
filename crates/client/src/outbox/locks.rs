//! The locks that give one process at a time its turn at an outbox.

use super::{Files, Writer};
use crate::{Result, error::At};
use sealrun_storage::folder::{OpenFile, unless_missing};
use std::{cell::Cell, path::PathBuf};

/// A file, since file servers lock only what is open for writing.
pub const SHARED: &str = ".lock";

/// The files are opened anew for each turn, and serve all its tries. A forked child shares the files
/// that were open at the fork, and would keep a lock on one of those after this process had been killed.
pub struct Locks {
    /// Keeps out all who share the folder. But a tool can replace this file while it is held.
    shared: Option<Box<dyn OpenFile>>,
    /// Keeps out those who write the same segment.
    own: Option<Box<dyn OpenFile>>,
    /// How many of the two are held. Under Wine it is an error to give up one that is not.
    held: Cell<usize>,
}

/// The writer's own lock, kept open for turns at which descriptors are short.
pub struct Standby {
    pub file: Box<dyn OpenFile>,
    path: PathBuf,
}

impl Locks {
    /// A writer that `is_alone` does without the shared one if descriptors are short.
    pub fn open(dir: &Files, writer: Writer, is_alone: bool) -> Result<Self> {
        let open = |name: &str| match unless_missing(dir.edit(name))? {
            // A home that was deleted must not come back.
            None if !dir.names()?.is_empty() => dir.create(name).map(Some),
            file => Ok(file),
        };
        let shared = match open(SHARED) {
            Err(_) if is_alone => None,
            shared => shared.at(&dir.path().join(SHARED))?,
        };
        Ok(Self { shared, own: open(&own(writer)).unwrap_or_default(), held: Cell::new(0) })
    }

    /// Takes both or neither.
    pub fn take(&self, standby: &Standby, wait: bool) -> Result<bool> {
        for (file, count) in self.files(standby).zip(1..) {
            if !file.lock(wait).locking(&standby.path)? {
                return self.release(standby).map(|()| false);
            }
            self.held.update(|held| held.max(count));
        }
        Ok(true)
    }

    /// Closing a file would not give up its lock while a forked child has it open too.
    pub fn release(&self, standby: &Standby) -> Result<()> {
        let held = Vec::from_iter(self.files(standby).take(self.held.take()));
        held.iter().rev().try_for_each(|file| file.unlock()).at(&standby.path)
    }

    fn files<'a>(&'a self, standby: &'a Standby) -> impl Iterator<Item = &'a dyn OpenFile> {
        self.shared.as_deref().into_iter().chain([self.own.as_deref().unwrap_or(&*standby.file)])
    }
}

impl Standby {
    pub fn open(dir: &Files, writer: Writer) -> Result<Self> {
        let path = dir.path().join(own(writer));
        Ok(Self { file: dir.create(&own(writer)).at(&path)?, path })
    }
}

/// It is never read, since a lock on an SMB share stops reads too.
pub fn own(writer: Writer) -> String {
    format!(".{writer}.lock")
}
