//! Blobs that this disk is pulling: uploads, repairs and loans.

use super::{Output, inputs::Lane};
use crate::blobs::{
    Operation,
    operations::{Check, Store},
};
use sealrun_protocol::{Address, BlobId, Rng, blob::Shape};
use sealrun_transfer::{
    download::{Arrival, Batch, Download, Shared},
    pieces::Pieces,
    stored::Stored,
};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

pub struct Fills {
    all: BTreeMap<BlobId, Fill>,
    shared: Shared,
}

struct Fill {
    download: Download,
    shape: Shape,
    check: Check,
    stored: Arc<Stored>,
    /// Of an upload.
    lane: Option<Lane>,
    is_pulling: bool,
    /// When it began, or last stored anything.
    moved_at: Duration,
    poll_at: Option<Duration>,
}

/// A fill whose sources lack it, or are down, must not keep others from beginning.
const STALLED_AFTER: Duration = Duration::from_secs(5);
const AT_ONCE: Option<Duration> = Some(Duration::ZERO);

impl Fills {
    pub fn new(rng: Rng) -> Self {
        Self { all: BTreeMap::new(), shared: Shared::new(rng) }
    }

    pub fn contains(&self, id: BlobId) -> bool {
        self.all.contains_key(&id)
    }

    pub fn repairs(&self) -> impl Iterator<Item = BlobId> {
        self.all.iter().filter(|(_, fill)| fill.lane.is_none()).map(|(&id, _)| id)
    }

    pub fn is_pulling(&self, id: BlobId) -> bool {
        self.all.get(&id).is_some_and(|fill| fill.is_pulling)
    }

    /// The pieces of each upload that is being pulled, and is making progress.
    pub fn moving_in(&self, lane: Lane, now: Duration) -> impl Iterator<Item = u32> {
        let own = self.all.values().filter(move |fill| fill.is_pulling && fill.lane == Some(lane));
        own.filter(move |fill| now < fill.moved_at + STALLED_AFTER).map(|fill| fill.shape.pieces())
    }

    pub fn set_lane(&mut self, id: BlobId, lane: Option<Lane>) {
        self.all.entry(id).and_modify(|fill| fill.lane = lane);
    }

    pub fn pull_from(&mut self, id: BlobId, mirrors: impl Iterator<Item = Address>, now: Duration) {
        if let Some(fill) = self.all.get_mut(&id).filter(|fill| !fill.is_pulling) {
            mirrors.for_each(|mirror| fill.download.add_source(mirror, false, now));
            (fill.is_pulling, fill.poll_at) = (true, AT_ONCE);
        }
    }

    pub fn start(
        &mut self,
        id: BlobId,
        download: Download,
        shape: Shape,
        check: Check,
        stored: Arc<Stored>,
        now: Duration,
    ) {
        let fill = Fill {
            download,
            shape,
            check,
            stored,
            lane: None,
            is_pulling: false,
            moved_at: now,
            poll_at: AT_ONCE,
        };
        self.all.insert(id, fill);
    }

    pub fn want(&mut self, id: BlobId, pieces: Pieces) {
        if let Some(fill) = self.all.get_mut(&id) {
            fill.download.want(pieces, Vec::new());
            fill.poll_at = AT_ONCE;
        }
    }

    pub fn stop(&mut self, id: BlobId) {
        if let Some(mut fill) = self.all.remove(&id) {
            fill.download.rest(&mut self.shared);
        }
    }

    /// Passes it to each download that it is `for`.
    pub fn handle(&mut self, arrival: Arrival, is_for: impl Fn(&Download) -> bool, now: Duration) {
        for fill in self.all.values_mut().filter(|fill| is_for(&fill.download)) {
            fill.download.handle(arrival.clone(), &mut self.shared, now);
            fill.poll_at = AT_ONCE;
        }
    }

    /// A batch may belong to a fill that has since been stopped.
    pub fn is_current(&self, id: BlobId, transfer: u64) -> bool {
        self.all.get(&id).is_some_and(|fill| fill.download.transfer == transfer)
    }

    /// Returns whether that ends the fill.
    pub fn handle_stored(&mut self, id: BlobId, batch: Batch, bad: &[u32], now: Duration) -> bool {
        let fill = self.all.get_mut(&id).expect("it is current");
        fill.download.handle_stored(batch, bad, now);
        (fill.poll_at, fill.moved_at) = (AT_ONCE, now);
        fill.download.is_done()
    }

    pub fn advance(&mut self, outputs: &mut VecDeque<Output>, now: Duration) {
        let is_due = |fill: &Fill| fill.poll_at.is_some_and(|at| at <= now);
        for (&id, fill) in self.all.iter_mut().filter(|(_, fill)| is_due(fill)) {
            let Fill { download, shape, check, stored, poll_at, .. } = fill;
            while let Some(batch) = download.poll_batch() {
                let (shape, transfer) = (*shape, download.transfer);
                let (check, stored) = (check.clone(), stored.clone());
                let store = Store { id, shape, transfer, batch, check, stored };
                outputs.push_back(Output::Disk(Operation::Store(store.into())));
            }
            let commands = download.poll_commands(&mut self.shared, now);
            outputs.extend(commands.into_iter().map(Output::Send));
            *poll_at = download.poll_timeout(now);
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.all.values().filter_map(|fill| fill.poll_at).min()
    }
}
