//! The pieces that one mirror is to fetch from others, so that they do not cross the uplink again.
//!
//! A mirror only ever answers, so each fetch is ordered again until a report shows its pieces. What
//! the mirror cannot fetch is sent to it after all.

use crate::{
    pieces::{Pieces, count},
    wire::{Fetch, MAX_FETCHES, Spans, Urgency},
};
use sealrun_protocol::{Address, BlobId, backoff};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// Of one fetch, so that an order stays small.
const MAX_RANGES: usize = 32;
const FIRST_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Fetches {
    open: BTreeMap<BlobId, Open>,
    queue: BTreeSet<(Urgency, BlobId)>,
    /// With the urgency of each. A higher one gets another try.
    failed: BTreeMap<BlobId, Urgency>,
    order_at: Duration,
    /// Orders since a fetch last began or ended.
    orders: u32,
}

/// What other mirrors can give this one of a blob.
pub(super) struct Offer {
    pub sources: Vec<Address>,
    pub pieces: Pieces,
    pub urgency: Urgency,
}

struct Open {
    offer: Offer,
    /// The first report since the mirror last gained a piece.
    stuck_since: Option<Duration>,
}

impl Fetches {
    pub fn contains(&self, blob: BlobId) -> bool {
        self.open.contains_key(&blob)
    }

    /// Returns those of the `lacking` pieces that are left to the mirror. No fetch begins for fewer
    /// than `least`.
    pub fn assign(&mut self, blob: BlobId, lacking: &Pieces, offer: Offer, least: usize) -> Pieces {
        let pieces = Pieces::from_iter(lacking.intersection(&offer.pieces).take(MAX_RANGES));
        let mut stuck_since = None;
        if let Some(open) = self.open.get(&blob) {
            stuck_since = open.stuck_since.filter(|_| pieces == open.offer.pieces);
            self.queue.remove(&(open.offer.urgency, blob));
        } else if count(&pieces) < least.max(1)
            || self.failed.get(&blob).is_some_and(|&it| it <= offer.urgency)
        {
            return Pieces::new();
        } else {
            self.order_soon();
        }
        if pieces.is_empty() {
            self.end(blob);
        } else {
            self.queue.insert((offer.urgency, blob));
            let offer = Offer { pieces: pieces.clone(), ..offer };
            self.open.insert(blob, Open { offer, stuck_since });
        }
        pieces
    }

    pub fn end(&mut self, blob: BlobId) {
        if let Some(open) = self.open.remove(&blob) {
            self.queue.remove(&(open.offer.urgency, blob));
            self.order_soon();
        }
    }

    /// The mirror has reported on the blob, and perhaps that it has given the fetch up.
    pub fn handle_report(&mut self, blob: BlobId, has_failed: bool, now: Duration) {
        let Some(Open { offer, stuck_since }) = self.open.get_mut(&blob) else { return };
        let patience = Duration::from_secs(match offer.urgency {
            Urgency::Awaited => 4,
            // It may have a whole disk to fill first.
            Urgency::Repair | Urgency::Spare => 24 * 3600,
        });
        if has_failed || now > *stuck_since.get_or_insert(now) + patience {
            tracing::debug!(%blob, "a mirror cannot fetch a blob from the others");
            self.failed.insert(blob, offer.urgency);
            self.end(blob);
        }
    }

    /// Returns the blobs that may now be tried again.
    pub fn forget_failures(&mut self) -> impl Iterator<Item = BlobId> {
        std::mem::take(&mut self.failed).into_keys()
    }

    /// The blobs to ask about now.
    pub fn poll_due(&mut self, now: Duration) -> Option<Vec<BlobId>> {
        let (urgency, _) = self.queue.first().filter(|_| now >= self.order_at)?;
        let longest = if *urgency == Urgency::Awaited { FIRST_GAP * 4 } else { FIRST_GAP * 40 };
        self.order_at = now + backoff(FIRST_GAP, self.orders, longest);
        self.orders = self.orders.saturating_add(1);
        Some(self.front().collect())
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        (!self.queue.is_empty()).then_some(self.order_at)
    }

    /// For the next order.
    pub fn ordered(&self) -> Option<Vec<Fetch>> {
        let fetch = |blob| {
            let Offer { sources, pieces, urgency } = &self.open[&blob].offer;
            Fetch { blob, sources: sources.clone(), pieces: Spans::of(pieces), urgency: *urgency }
        };
        (!self.queue.is_empty()).then(|| self.front().map(fetch).collect())
    }

    fn front(&self) -> impl Iterator<Item = BlobId> {
        self.queue.iter().take(MAX_FETCHES).map(|&(_, blob)| blob)
    }

    fn order_soon(&mut self) {
        (self.order_at, self.orders) = (Duration::ZERO, 0);
    }
}
