//! Holds an unpacking until this disk has what it reads of its payload's blobs.

use super::{Entry, Manager, Output, Unpack, not_unpacked};
use sealrun_protocol::{BlobId, job::Payload};
use sealrun_transfer::{
    pieces::{Pieces, covers},
    sequence::Sequence,
    stored::Stored,
};
use std::{collections::BTreeMap, sync::Arc};

impl Manager {
    /// It waits with one blob at a time, and that one's completion calls this again.
    pub(super) fn unpack(&mut self, unpack: Unpack) {
        if unpack.copy().is_none() {
            let adopted = unpack.payload.blobs().into_iter().map(|blob| self.adopt(blob, false));
            let Some(ids) = adopted.collect::<Option<Vec<_>>>() else {
                return self.emit(not_unpacked(unpack.job));
            };
            // Repairs go in the order of IDs, so the highest is the likeliest to end the wait.
            let picked = picked(&unpack);
            let lacks = |id: &&BlobId| match &picked {
                Some(picked) => picked.get(id).is_some_and(|it| !self.entries[id].has(it)),
                None => !self.entries[id].is_whole(),
            };
            if let Some(&id) = ids.iter().filter(lacks).max() {
                return self.update(id, |entry| {
                    entry
                        .picked
                        .extend(picked.and_then(|mut it| it.remove(&id)).unwrap_or_default());
                    entry.unpacks.push(unpack);
                });
            }
            for id in ids {
                self.entries.entry(id).and_modify(|entry| entry.was_incomplete = false);
            }
        }
        let stored = self.stored(&unpack.payload, unpack.copy());
        self.outputs.push_back(Output::Unpack(unpack, stored));
    }

    /// The repair may be over before the failed unpacking has cleared its folder.
    pub(super) fn has_lacked(&self, payload: &Payload) -> bool {
        let has_lacked = |entry: &Entry| entry.was_incomplete || !entry.is_whole();
        payload.blob_ids().iter().filter_map(|id| self.entries.get(id)).any(has_lacked)
    }

    /// The payload's blobs, or their `copy`. It is empty if any is missing.
    pub(super) fn stored(&self, payload: &Payload, copy: Option<BlobId>) -> Vec<Arc<Stored>> {
        let ids = copy.map_or_else(|| payload.blob_ids(), |copy| vec![copy]);
        ids.into_iter().map(|id| self.shelf.get(id)).collect::<Option<_>>().unwrap_or_default()
    }
}

impl Entry {
    pub(super) fn has(&self, pieces: &Pieces) -> bool {
        self.local.as_ref().is_some_and(|local| pieces.iter().all(|it| covers(local, it.clone())))
    }

    pub(super) fn take_unpacks(&mut self) -> Vec<Unpack> {
        self.picked.clear();
        std::mem::take(&mut self.unpacks)
    }
}

/// The pieces that it reads of each blob, if it has said so.
fn picked(Unpack { payload, pick, .. }: &Unpack) -> Option<BTreeMap<BlobId, Pieces>> {
    let pieces = pick.as_ref()?.pieces.as_ref().filter(|_| !payload.is_inline())?;
    let (sequence, mut all) = (Sequence::of(&payload.blobs()), BTreeMap::<_, Pieces>::new());
    for (blob, own) in pieces.iter().flat_map(|range| sequence.split(range.clone())) {
        all.entry(sequence.ids()[blob]).or_default().insert(own);
    }
    Some(all)
}
