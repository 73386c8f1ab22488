//! A pool's inputs, which go from their user to its mirrors, and from those to its members.
//!
//! This disk gets only those that a member cannot fetch from another mirror, as when the lab's own
//! take over from the relay's. Otherwise a lost copy is made again by the mirrors. A pool that has only
//! one mirror keeps a copy as any worker does, or one lost disk would take confirmed inputs with it.

use super::{BlobEvent, Manager};
use sealrun_protocol::BlobId;
use sealrun_transfer::piece_file::SLOT_BYTES;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Passing {
    /// What the mirrors had of each blob that was short of copies at the last review.
    copied: BTreeMap<BlobId, usize>,
    said_gone: BTreeSet<BlobId>,
    /// These come through this disk while they are short of copies.
    pub carried: BTreeSet<BlobId>,
}

impl Manager {
    pub(super) fn is_passing(&self, id: BlobId) -> bool {
        let is_carried = |it: &Passing| {
            let status = it.carried.contains(&id).then(|| self.replicator.status(id));
            status.is_some_and(|it| it.recoverable && !it.kept)
        };
        self.passing.as_ref().is_some_and(|it| !is_carried(it))
            && self.members.len() != 1
            && !self.is_offered(id)
            && self.entries.get(&id).is_some_and(|it| !it.is_whole() && !it.parked)
    }

    /// Takes the place of [`Self::go_on`].
    pub(super) fn watch_passing(&mut self, id: BlobId) {
        self.stop_filling(id);
        self.returning.remove(&id);
        self.replicator.prefer_fetches(id);
        let status = self.replicator.status(id);
        if status.kept {
            self.finish_passing_upload(id);
        } else if !status.recoverable {
            self.resume_supply(id);
        }
        if self.entries[&id].upload {
            self.await_supply(id);
        }
        self.update_groups(id);
        let entry = &self.entries[&id];
        // A mirror that is silent may have the only copy.
        let is_gone = !entry.upload && status.all_answered && !status.recoverable;
        self.replicator.set_awaited(id, entry.is_awaited());
        if status.refused && entry.is_awaited() {
            self.emit(BlobEvent::Refused(id));
        }
        if status.kept || is_gone {
            self.settle(id);
        }
        let Passing { said_gone, .. } = self.passing.as_mut().expect("it is a pool");
        let is_news = if is_gone { said_gone.insert(id) } else { said_gone.remove(&id) };
        if is_news {
            self.emit(BlobEvent::Gone(id, is_gone));
        }
    }

    /// Has the mirrors make the copies that stand still, whether a user or a fetch has stopped short.
    pub(super) fn review_passing(&mut self) {
        let Some(before) = self.passing.as_mut().map(|it| std::mem::take(&mut it.copied)) else {
            return;
        };
        let short = self.replicator.short().iter().copied().filter(|&id| self.is_passing(id));
        let copied = BTreeMap::from_iter(short.map(|id| (id, self.replicator.copied_pieces(id))));
        let mut carried = Vec::new();
        for (&id, pieces) in &copied {
            if before.get(&id) >= Some(pieces) && self.replicator.status(id).recoverable {
                carried.extend(self.replicator.needs_sending(id).then_some(id));
                self.finish_passing_upload(id);
                self.replicator.retry_fetches();
                self.replicator.survey(id, self.now);
            }
        }
        let passing = self.passing.as_mut().expect("it is a pool");
        passing.copied = copied;
        passing.carried.extend(&carried);
        carried.into_iter().for_each(|id| self.go_on(id));
    }

    /// Nothing waits for the blob any longer.
    pub(super) fn end_passing(&mut self, id: BlobId) {
        if self.passing.as_mut().is_some_and(|it| it.said_gone.remove(&id)) {
            self.emit(BlobEvent::Gone(id, false));
        }
    }

    fn finish_passing_upload(&mut self, id: BlobId) {
        let Some(entry) = self.entries.get_mut(&id).filter(|it| it.upload) else { return };
        (entry.upload, entry.was_kept) = (false, true);
        let bytes = u64::from(entry.count) * SLOT_BYTES as u64;
        self.end_supply(id);
        self.emit(BlobEvent::Received(id, bytes));
    }
}
