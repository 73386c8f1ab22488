//! Inputs, which their user stores on the mirrors while the worker only watches.

use super::Replicator;
use crate::{pieces::covers, wire::MAX_PUSHED_PIECES};
use sealrun_protocol::{Address, BlobId, quorum};
use std::time::Duration;

impl Replicator {
    /// While a blob has a supplier, no mirror is sent any of it or told to fetch it.
    pub fn set_supplier(&mut self, blob: BlobId, user: Option<Address>, now: Duration) {
        if let Some(tracked) = self.blobs.get_mut(&blob).filter(|it| it.item.supplier != user) {
            tracked.item.supplier = user;
            self.to_place.insert(blob);
            user.inspect(|_| self.survey(blob, now));
        }
    }

    pub fn supplier(&self, blob: BlobId) -> Option<Address> {
        self.blobs.get(&blob)?.item.supplier
    }

    /// Whether the first order about a blob may still be queued behind pieces, or is worth waiting for
    /// anyway. Pieces that overtake it are refused, and a large blob could lose a whole window of them.
    pub fn may_be_unheard(&self, blob: BlobId) -> bool {
        let heard = self.members().filter(|mirror| mirror.copies.contains_key(&blob)).count();
        let is_large = self.blobs.get(&blob).is_some_and(|it| it.item.count > MAX_PUSHED_PIECES);
        heard < quorum::size(self.members().count())
            && (is_large || self.mirrors.iter().any(|mirror| mirror.window.in_flight().len() > 0))
    }

    /// Whether a mirror has reported a piece that this disk lacks.
    pub fn has_more(&self, blob: BlobId) -> bool {
        let copies = self.mirrors.iter().filter_map(|mirror| mirror.copies.get(&blob));
        let mut runs = copies.flat_map(|copy| copy.iter());
        self.blobs.get(&blob).is_some_and(|it| runs.any(|run| !covers(&it.local, run.clone())))
    }
}
