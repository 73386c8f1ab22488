//! Holds new results back while the relay works off an outage.
//!
//! Its nodes are then saturated. A blob would only wait in their queues, be dropped, and delay the
//! many small results, so it waits here.

use super::Replicator;
use sealrun_protocol::BlobId;
use std::{collections::BTreeMap, time::Duration};

/// For each blob, since the relay's word is only a hint.
pub const LONGEST_HOLD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Rush {
    is_on: bool,
    /// Until when.
    held: BTreeMap<BlobId, Duration>,
}

impl Rush {
    pub fn hold(&mut self, blob: BlobId, now: Duration) {
        self.held.extend(self.is_on.then_some((blob, now + LONGEST_HOLD)));
    }

    pub fn release(&mut self, blob: BlobId) {
        self.held.remove(&blob);
    }

    pub fn holds(&self, blob: BlobId) -> bool {
        self.held.contains_key(&blob)
    }

    pub fn count(&self) -> usize {
        self.held.len()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.held.values().copied().min()
    }
}

impl Replicator {
    pub fn set_rush(&mut self, is_on: bool) {
        self.rush.is_on = is_on;
    }

    pub fn end_holds(&mut self, now: Duration) {
        let Rush { is_on, held } = &mut self.rush;
        let over = held.extract_if(.., |_, until| !*is_on || now >= *until);
        self.to_place.extend(over.map(|(blob, _)| blob));
    }
}
