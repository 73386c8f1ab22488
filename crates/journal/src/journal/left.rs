//! What users have left on the mirrors. The journal only fetches it.

use super::Journal;
use sealrun_protocol::{Hash, left::Item};
use sealrun_storage::Disk;
use std::mem;

impl<D: Disk> Journal<D> {
    /// The items that have come since the last call. Each mirror that has one brings it again.
    pub fn take_left(&mut self) -> Vec<Item> {
        if !self.mirrors.left.inbox.is_empty() {
            self.wake();
        }
        mem::take(&mut self.mirrors.left.inbox)
    }

    /// Whether all that a majority had was fetched, by replies no older than this committed entry.
    /// With 0, that is fresh only while [`Self::can_commit`].
    pub fn has_read_left(&self, entry: u64) -> bool {
        self.log.manifest().is_some_and(|manifest| self.mirrors.has_read_left(manifest, entry))
    }

    /// Whether [`Self::take_left`] has anything.
    pub fn has_left_to_take(&self) -> bool {
        !self.mirrors.left.inbox.is_empty()
    }

    /// Whether the members stay as they are until [`Self::note_left_recorded`].
    pub fn is_left_unrecorded(&self) -> bool {
        self.mirrors.left.is_unrecorded
    }

    /// The cancels among the items that were taken have been appended.
    pub fn note_left_recorded(&mut self) {
        self.mirrors.left.is_unrecorded = !self.mirrors.left.inbox.is_empty();
        self.mirrors.left.recorded_through = self.last_seq();
        self.wake();
    }

    /// Has the mirrors drop an item. All that follows from it must be committed.
    pub fn drop_left(&mut self, item: Hash) {
        self.mirrors.left.finish(item);
        self.wake();
    }
}
