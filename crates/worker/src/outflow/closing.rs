//! Once the outcome is committed, the folder turns into the copies that this disk lacks.
//!
//! That stops at the first write which its allowance does not cover, since a hole may free nothing.
//! Whatever is left, two holders repair. Beside one, and after a crash, the folder stays and is tried again.

use super::{Facts, Local, Outflow, Stage};
use crate::blobs::SegmentOp;
use sealrun_protocol::BlobId;
use std::collections::BTreeSet;

impl Outflow {
    /// The committed outcome names these blobs. `may_release` says that no later start will take the
    /// folder for output.
    pub fn handle_committed(&mut self, blobs: &[BlobId], may_release: bool) {
        let named = BTreeSet::from_iter(blobs);
        for part in &mut self.parts {
            (part.is_named, part.is_spent) = (named.contains(&part.id), !named.contains(&part.id));
        }
        let had_gaps = self.parts.iter().any(|it| it.is_named && it.is_away());
        self.stage = Stage::Closing { may_release, had_gaps };
    }

    pub(super) fn refill(&mut self, may_release: bool, facts: Facts) {
        let next =
            self.parts.iter().position(|it| it.is_named && it.is_away() && it.table.is_some());
        let Some(next) = next.filter(|_| self.is_verified && !self.is_working()) else { return };
        let sealed = self
            .parts
            .iter_mut()
            .filter(|it| may_release && it.is_named && it.local == Local::Sealed && it.is_here);
        let sealed = Vec::from_iter(sealed.filter_map(|part| part.table.take()));
        if !sealed.is_empty() {
            self.begin(SegmentOp::Release(sealed));
        } else if may_release || self.parts[next].room() <= facts.spare_disk {
            self.flows.push(self.parts[next].refill(facts.allowance, may_release));
        }
    }
}
