//! The locks that give one process at a time its turn at an outbox.

use super::{Name, Segment};
use crate::{Result, error::At};
use sealrun_storage::folder::{Folder, OpenFile, unless_missing};
use std::cell::Cell;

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

impl Locks {
    /// A writer that `is_alone` does without the shared one if descriptors are short.
    pub fn open(dir: &dyn Folder, name: &Name, is_alone: bool) -> Result<Self> {
        let shared = unless_missing(dir.edit(SHARED)).and_then(|file| match file {
            // A home that was deleted must not come back.
            None if !dir.names()?.is_empty() => dir.create(SHARED).map(Some),
            file => Ok(file),
        });
        let shared = match shared {
            Err(_) if is_alone => None,
            shared => shared.at(&dir.path().join(SHARED))?,
        };
        Ok(Self { shared, own: dir.edit(&name.to_string()).ok(), held: Cell::new(0) })
    }

    /// Takes both or neither.
    pub fn take(&self, segment: &Segment, wait: bool) -> Result<bool> {
        for (file, count) in self.files(segment).zip(1..) {
            if !file.lock(wait).locking(&segment.path)? {
                return self.release(segment).map(|()| false);
            }
            self.held.update(|held| held.max(count));
        }
        Ok(true)
    }

    /// Closing a file would not give up its lock while a forked child has it open too.
    pub fn release(&self, segment: &Segment) -> Result<()> {
        let held = Vec::from_iter(self.files(segment).take(self.held.take()));
        held.iter().rev().try_for_each(|file| file.unlock()).at(&segment.path)
    }

    /// The segment that is open already serves if a repair has removed its name, or descriptors are short.
    fn files<'a>(&'a self, open: &'a Segment) -> impl Iterator<Item = &'a dyn OpenFile> {
        self.shared.as_deref().into_iter().chain([self.own.as_deref().unwrap_or(&*open.file)])
    }
}
