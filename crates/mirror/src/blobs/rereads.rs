//! Reads all of a worker's blobs from the disk, before that worker gives up its own copies.
//!
//! A mirror otherwise answers from memory, and would not know of rot until its next scrub.

use super::{Blobs, lock};
use sealrun_protocol::{Address, BlobId, blob::runs};
use sealrun_transfer::wire::Reread;
use std::{collections::BTreeMap, ops::Bound, task::Waker};

/// Workers take turns of 16 MiB, so that one with little does not wait for one with much.
const TURN_PIECES: u32 = 128;

#[derive(Default)]
pub struct Rereads {
    /// Of whoever calls [`Blobs::reread_some`].
    pub waker: Option<Waker>,
    /// The last that each worker has asked for.
    asked: BTreeMap<Address, Reread>,
    /// The blobs that are yet to be read, each with how many of its first pieces. No list is empty.
    unread: BTreeMap<Address, Vec<(BlobId, u32)>>,
    last_turn: Address,
}

impl Blobs {
    pub fn has_rereads(&self) -> bool {
        !lock(&self.rereads).unread.is_empty()
    }

    /// It blocks. Only one thread may call it.
    pub fn reread_some(&self) {
        let Some((worker, number, blob, end)) = lock(&self.rereads).next_turn() else { return };
        let (held, start) = (self.catalog().get(worker, blob), end.saturating_sub(TURN_PIECES));
        held.inspect(|held| runs(start..end).for_each(|run| held.stored.check(run)));
        lock(&self.rereads).note_read(worker, number, end - start);
    }

    /// Begins the reading with this number, if it is new. Returns how the worker's last one stands.
    pub(super) fn reread(&self, worker: Address, number: Option<u64>) -> Reread {
        let last = lock(&self.rereads).asked.get(&worker).copied().unwrap_or_default();
        let Some(number) = number.filter(|&it| it != last.number) else { return last };
        let blobs = Vec::from_iter(
            self.catalog().stock(worker, BlobId::default()).map(|it| (it.held.blob, it.count)),
        );
        let reread = Reread { number, unread: blobs.iter().map(|it| u64::from(it.1)).sum() };
        if !blobs.is_empty() {
            let mut rereads = lock(&self.rereads);
            rereads.asked.insert(worker, reread);
            rereads.unread.insert(worker, blobs);
            rereads.waker.iter().for_each(Waker::wake_by_ref);
        }
        reread
    }
}

impl Rereads {
    fn next_turn(&mut self) -> Option<(Address, u64, BlobId, u32)> {
        let later = self.unread.range((Bound::Excluded(self.last_turn), Bound::Unbounded));
        let (&worker, blobs) = later.chain(&self.unread).next()?;
        let &(blob, end) = blobs.last()?;
        self.last_turn = worker;
        Some((worker, self.asked.get(&worker)?.number, blob, end))
    }

    fn note_read(&mut self, worker: Address, number: u64, pieces: u32) -> Option<()> {
        self.asked.get_mut(&worker).filter(|it| it.number == number)?.unread -= u64::from(pieces);
        let blobs = self.unread.get_mut(&worker)?;
        blobs.last_mut()?.1 -= pieces;
        blobs.pop_if(|(_, unread)| *unread == 0);
        if blobs.is_empty() {
            self.unread.remove(&worker);
        }
        Some(())
    }
}
