//! Blobs that a worker wants read from the disk before it signs for them.
//!
//! A mirror otherwise answers from memory, and an early segment may have lain here for days.

use super::{Blobs, catalog::Key, lock};
use sealrun_protocol::Address;
use sealrun_transfer::wire::Item;
use std::{collections::BTreeSet, task::Waker};

#[derive(Default)]
pub struct Rereads {
    /// Each with the number of its request, which all segments of a result share.
    queued: BTreeSet<(u64, Key)>,
    /// Numbers take turns, so that a small result does not wait for a large one.
    next_number: u64,
    pub waker: Option<Waker>,
}

/// The last request to read one blob.
#[derive(Clone, Copy, PartialEq)]
pub struct Reread {
    number: u64,
    is_done: bool,
}

impl Blobs {
    pub fn has_rereads(&self) -> bool {
        !lock(&self.rereads).queued.is_empty()
    }

    /// Reads one blob that is waiting for that. It blocks.
    pub fn reread_next(&self) {
        let Some((number, (worker, blob))) = lock(&self.rereads).pop() else { return };
        let Some(held) = self.catalog().get(worker, blob) else { return };
        held.stored.reread();
        lock(&held.reread).iter_mut().for_each(|it| it.is_done |= it.number == number);
    }

    /// Whether the item asks for a read that has not ended. A new request is queued.
    pub(super) fn awaits_reread(&self, worker: Address, item: Item) -> bool {
        let Some(number) = item.reread else { return false };
        let Some(held) = self.catalog().get(worker, item.blob) else { return false };
        let mut last = lock(&held.reread);
        if last.is_none_or(|it| it.number != number) {
            let (mut rereads, key) = (lock(&self.rereads), (worker, item.blob));
            if let Some(earlier) = last.replace(Reread { number, is_done: false }) {
                rereads.queued.remove(&(earlier.number, key));
            }
            rereads.queued.insert((number, key));
            rereads.waker.iter().for_each(Waker::wake_by_ref);
        }
        last.is_some_and(|it| !it.is_done)
    }
}

impl Rereads {
    fn pop(&mut self) -> Option<(u64, Key)> {
        let from = (self.next_number, Key::default());
        let next = *self.queued.range(from..).next().or(self.queued.first())?;
        self.next_number = next.0.wrapping_add(1);
        // Another reader may take the one after it.
        self.waker.iter().for_each(Waker::wake_by_ref);
        self.queued.take(&next)
    }
}
