//! Keeps a result's place in the mirrors' lines, while it waits for room that other workers share.

use super::{FULL_PAUSE, Replicator, mirror::Health};
use crate::{piece_file::SLOT_BYTES, wire::Need};
use sealrun_protocol::{BlobId, blob::Shape, job::Blob, quorum};
use std::time::Duration;

pub struct Queued {
    /// Each with its bytes on a mirror. Some may not be sealed yet, or have been given up.
    blobs: Vec<(BlobId, u64)>,
    pub repeat_at: Duration,
}

impl Replicator {
    /// These are the blobs of the result that is to have room first. With none, the worker leaves the lines.
    pub fn queue_for_room(&mut self, blobs: &[Blob], now: Duration) {
        let blobs =
            Vec::from_iter(blobs.iter().map(|it| (it.id, bytes(Shape { len: it.len }.pieces()))));
        self.queued = (!blobs.is_empty()).then_some(Queued { blobs, repeat_at: now });
        if self.queued.is_none() {
            self.mirrors.iter_mut().for_each(|it| (it.need, it.turn) = (None, None));
        }
    }

    /// Whether another worker's result cannot reach a quorum unless this one gives up segments.
    pub fn must_give_way(&self) -> bool {
        let well = || self.members().filter(|it| it.health < Health::Failing);
        let saying =
            |word| well().filter(|it| it.turn.is_some_and(|it| it.give_way == Some(word))).count();
        saying(true) > 0 && saying(false) < quorum::size(self.members().count())
    }

    pub(super) fn repeat_needs(&mut self, now: Duration) {
        let Some(Queued { blobs, .. }) = self.queued.take_if(|it| now >= it.repeat_at) else {
            return;
        };
        let short = Vec::from_iter(blobs.iter().filter(|(blob, _)| !self.status(*blob).kept));
        // A result that is too large anyway must not hold up the others.
        let hopeful = self
            .members()
            .filter(|it| it.health < Health::Failing && it.turn.is_some_and(|it| it.could_fit));
        let has_hope = hopeful.count() >= quorum::size(self.members().count());
        let rank = has_hope.then(|| short.iter().map(|(_, bytes)| bytes).sum());
        for mirror in self.mirrors.iter_mut().filter(|it| !it.former) {
            // A mirror promises room for a whole blob at its first piece.
            let lacks = short.iter().filter(|(blob, _)| mirror.pieces_of(*blob) == 0);
            let holds = self.blobs.iter().filter(|&(&blob, tracked)| {
                self.families.has(blob) && !tracked.rank.is_early && mirror.pieces_of(blob) > 0
            });
            let holds = holds.map(|(_, tracked)| bytes(tracked.item.count)).sum();
            mirror.need = Some(Need { lacks: lacks.map(|(_, bytes)| bytes).sum(), holds, rank });
            mirror.has_unsent_questions = true;
            mirror.window.probe_soon(now);
        }
        self.queued = Some(Queued { blobs, repeat_at: now + FULL_PAUSE });
    }
}

fn bytes(pieces: u32) -> u64 {
    u64::from(pieces) * SLOT_BYTES as u64
}
