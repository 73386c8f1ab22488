//! Holds new results back while the relay works off an outage.
//!
//! Its nodes are then saturated. A blob would only wait in their queues, be dropped, and delay the
//! many small results, so it waits here. Afterwards the smallest go first: all at once, they would
//! keep commits waiting for seconds.

use super::Replicator;
use sealrun_protocol::BlobId;
use std::{collections::BTreeMap, time::Duration};

/// For each blob, since the relay's word is only a hint.
pub const LONGEST_HOLD: Duration = Duration::from_secs(30);
/// Each doubling of a blob's size has it wait for this share more of the rush's length, since what
/// has piled up grows with that.
const DOUBLING_SHARE: f64 = 0.1;

#[derive(Default)]
pub struct Rush {
    is_on: bool,
    began: Duration,
    ended: Option<Duration>,
    /// Until when at the latest.
    held: BTreeMap<BlobId, Duration>,
    next_release: Option<Duration>,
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
        self.held.values().copied().min().map(|last| last.min(self.next_release.unwrap_or(last)))
    }
}

impl Replicator {
    pub fn set_rush(&mut self, is_on: bool) {
        self.rush.is_on = is_on;
    }

    pub fn end_holds(&mut self, now: Duration) {
        let Rush { is_on, began, ended, held, next_release } = &mut self.rush;
        match *ended {
            None if !*is_on => *ended = Some(now),
            Some(_) if *is_on => (*began, *ended) = (now, None),
            _ => {}
        }
        let turn = |blob: &BlobId| {
            let doublings = f64::from(self.blobs.get(blob)?.item.count.max(1)).log2();
            ended.map(|ended| ended + (ended - *began).mul_f64(doublings * DOUBLING_SHARE))
        };
        let is_due = |at: Duration| at <= now;
        let over =
            held.extract_if(.., |blob, last| is_due(*last) || turn(blob).is_some_and(is_due));
        self.to_place.extend(over.map(|(blob, _)| blob));
        *next_release = held.keys().filter_map(turn).min();
    }
}
