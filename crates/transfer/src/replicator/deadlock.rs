//! Frees mirrors that are each full of results that no other has room for.
//!
//! None of those results is kept, so none has an outcome, and no user could delete one.

use super::Replicator;
use crate::{pieces::covers, window::stamp};
use sealrun_protocol::{BlobId, blob::PIECES_PER_CHUNK, quorum};
use std::time::Duration;

impl Replicator {
    /// Lets results pass the quota by the pieces of inputs, whose jobs may be waiting for them.
    pub fn overdraw(&mut self, results: &[BlobId], pieces: u32) {
        for blob in results {
            self.blobs.entry(*blob).and_modify(|it| it.item.overdraft = Some(pieces));
        }
    }

    /// Withdraws copies of the other `results` if that lets a quorum take the smallest. They are sent
    /// again once it has. No outcome may name any of them yet.
    pub fn make_room_among(&mut self, results: &[BlobId], now: Duration) {
        let refused = results.iter().filter(|&&blob| self.status(blob).refused);
        let mut refused = Vec::from_iter(refused.map(|blob| &self.blobs[blob]));
        // This disk must be able to send it again, and its files give up what a quorum has had.
        refused.retain(|it| {
            let copies = self.mirrors.iter().filter_map(|mirror| mirror.copies.get(&it.item.blob));
            !it.local.is_empty()
                && copies.flat_map(|copy| copy.iter()).all(|run| covers(&it.local, run.clone()))
                && self.pieces_on_quorum(it.item.blob) < PIECES_PER_CHUNK
        });
        refused.sort_by_key(|tracked| tracked.rank);
        let Some((first, others)) = refused.split_first() else { return };
        let first = first.item.blob;
        let full = || self.members().filter(|mirror| mirror.refused.contains(&first));
        let members = self.members().count();
        let lacking = quorum::size(members) - (members - full().count());
        // Each is at least as large as the first, so one is enough for each mirror.
        let others = || others.iter().map(|tracked| tracked.item.blob);
        let in_the_way = full().filter_map(|it| others().rfind(|&blob| it.pieces_of(blob) > 0));
        let in_the_way = Vec::from_iter(in_the_way.take(lacking));
        if in_the_way.len() == lacking {
            in_the_way.into_iter().for_each(|blob| self.withdraw(blob, first, now));
        }
    }

    fn withdraw(&mut self, blob: BlobId, first: BlobId, now: Duration) {
        tracing::debug!(%blob, "withdrawing a result's only copy, to make room for another's");
        self.withdrawn.insert(blob, first);
        for mirror in &mut self.mirrors {
            mirror.copies.remove(&blob);
            mirror.refused.remove(&blob);
            mirror.fetches.end(blob);
            mirror.unsent.remove(&self.blobs[&blob].rank);
        }
        self.survey(blob, now);
    }

    pub(super) fn resume_withdrawn(&mut self, now: Duration) {
        let is_over = |_: &_, first: &mut _| self.blobs.get(first).is_none_or(|it| !it.is_awaited);
        for (blob, _) in Vec::from_iter(self.withdrawn.extract_if(.., is_over)) {
            // An earlier report may still name the copy that was dropped.
            self.blobs.entry(blob).and_modify(|tracked| tracked.reports_from = stamp(now));
            self.survey(blob, now);
        }
    }
}
