//! Has the mirrors read a blob from their disks, since their reports otherwise come from memory.

use super::{Replicator, mirror::Mirror};
use sealrun_protocol::{BlobId, quorum};
use std::{collections::BTreeSet, time::Duration};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// A mirror reads them in the order of their IDs, so the rest can wait.
const ASKED_AT_ONCE: usize = 128;

/// The blobs that one mirror is not known to have read.
#[derive(Default)]
pub(super) struct Rereads {
    pending: BTreeSet<BlobId>,
    ask_at: Option<Duration>,
}

impl Replicator {
    /// `number` tells this request from any earlier one. `None` withdraws it.
    pub fn set_reread(&mut self, blob: BlobId, number: Option<u64>, now: Duration) {
        let Some(tracked) = self.blobs.get_mut(&blob) else { return };
        if std::mem::replace(&mut tracked.item.reread, number) == number {
            return;
        }
        for mirror in &mut self.mirrors {
            let is_due = number.is_some() && mirror.may_hold(blob);
            mirror.rereads.set(blob, is_due);
            if is_due {
                mirror.ask([blob], now);
            }
        }
    }

    /// Whether a quorum has all of the blob, not counting those that have yet to read it.
    pub fn is_sound(&self, blob: BlobId) -> bool {
        let Some(tracked) = self.blobs.get(&blob) else { return false };
        let counts = |it: &&Mirror| {
            it.has_all(blob, tracked.item.count) && !it.rereads.pending.contains(&blob)
        };
        self.members().filter(counts).count() >= quorum::size(self.members().count())
    }
}

impl Rereads {
    pub fn set(&mut self, blob: BlobId, is_pending: bool) {
        _ = if is_pending { self.pending.insert(blob) } else { self.pending.remove(&blob) };
    }

    /// Only a mirror that answers is asked again so soon.
    pub fn handle_report(&mut self, now: Duration) {
        self.ask_at = (!self.pending.is_empty()).then(|| self.ask_at.unwrap_or(now + ASK_EVERY));
    }

    pub fn poll_due(&mut self, now: Duration) -> Option<Vec<BlobId>> {
        self.ask_at.take_if(|at| now >= *at)?;
        Some(self.pending.iter().take(ASKED_AT_ONCE).copied().collect())
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.ask_at
    }
}
