//! What the worker is told about a result that no quorum has yet. On a tight disk, its sealing
//! waits for this.

use super::{BlobEvent, Manager};
use sealrun_protocol::{BlobId, blob::PIECES_PER_CHUNK};
use sealrun_transfer::pieces::{Pieces, covers};
use std::{mem, ops::Range};

impl Manager {
    pub(super) fn follow_result(&mut self, id: BlobId) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let status = self.replicator.status(id);
        let is_awaited = entry.is_new_result || !entry.is_input && entry.is_awaited();
        match is_awaited && status.refused && !status.kept {
            true => self.refused.insert(id),
            false => self.refused.remove(&id),
        };
        if !entry.is_new_result {
            return;
        }
        entry.is_new_result = !status.kept;
        let chunks = self.replicator.pieces_on_quorum(id) / PIECES_PER_CHUNK;
        if mem::replace(&mut entry.said_copied, chunks) != chunks {
            self.emit(BlobEvent::Copied(id, chunks));
        }
    }

    /// Call it before `held` replaces what the entry has.
    pub(super) fn note_damage(&mut self, id: BlobId, held: &Pieces) {
        let Some(entry) = self.entries.get(&id).filter(|it| it.is_new_result) else { return };
        if !entry.local.iter().flat_map(Pieces::iter).all(|had| covers(held, had.clone())) {
            self.emit(BlobEvent::Damaged(id));
        }
    }

    /// The chunks of an unfinished result that only mirrors have. Its folder may have given them up.
    pub(super) fn chunks_to_regain(&self, id: BlobId) -> Vec<Range<u32>> {
        let entry = self.entries.get(&id);
        let Some(entry) = entry.filter(|it| it.is_new_result && !it.waiting.is_empty()) else {
            return Vec::new();
        };
        let Some(local) = entry.local.as_ref().filter(|_| !entry.is_whole()) else {
            return Vec::new();
        };
        let offered = self.replicator.pieces_within_reach(id, self.now);
        let starts = (0..entry.count).step_by(PIECES_PER_CHUNK as usize);
        let chunks = starts.map(|start| start..entry.count.min(start + PIECES_PER_CHUNK));
        chunks.filter(|it| covers(&offered, it.clone()) && !covers(local, it.clone())).collect()
    }
}
