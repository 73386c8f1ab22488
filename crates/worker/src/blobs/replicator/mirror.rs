//! What the worker knows of one mirror's copies, and has under way to it.

use super::{Rank, Tracked};
use sealrun_protocol::{Address, BlobId};
use sealrun_transfer::{
    pieces::{Pieces, covers},
    window::{Window, stamp},
    wire::{Item, MAX_ORDER_ITEMS, MAX_READERS, Order, Readers, Report, Retention},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

/// How far beyond its window a mirror may lag and still share in what the others get.
const LAG_PIECES: usize = 192;
/// And how long after a quorum it may answer.
const LAG: Duration = Duration::from_secs(1);

pub(super) struct Mirror {
    pub address: Address,
    /// It has left the set, and is only asked what it has.
    pub former: bool,
    /// A former mirror that is no longer needed. Its questions are the blobs that it may drop.
    pub retired: bool,
    pub window: Window<(BlobId, u32)>,
    /// As last reported.
    pub copies: BTreeMap<BlobId, Pieces>,
    pub latest_stamp: u64,
    /// A stamp that a quorum has answered while this mirror has not, and since when.
    pub behind: Option<(u64, Duration)>,
    /// What it lacks and is not in flight. No set is empty.
    pub unsent: BTreeMap<Rank, Pieces>,
    /// Blobs to name in each probe until a report does. One that is not tracked is to be dropped.
    pub questions: BTreeSet<BlobId>,
    /// Blobs for which it had no room.
    pub refused: BTreeSet<BlobId>,
    pub retry_at: Duration,
    /// Where its listing of its blobs goes on.
    pub listing: Option<BlobId>,
}

impl Mirror {
    pub fn new(address: Address, former: bool, questions: BTreeSet<BlobId>, now: Duration) -> Self {
        Self {
            address,
            former,
            retired: false,
            window: Window::patient(now),
            behind: None,
            copies: BTreeMap::new(),
            latest_stamp: 0,
            unsent: BTreeMap::new(),
            questions,
            refused: BTreeSet::new(),
            retry_at: now,
            listing: None,
        }
    }

    pub fn ask(&mut self, blobs: impl IntoIterator<Item = BlobId>, now: Duration) {
        self.questions.extend(blobs.into_iter().filter(|_| !self.retired));
        if !self.questions.is_empty() {
            self.window.probe_soon(now);
        }
    }

    pub fn list(&mut self, from: BlobId, now: Duration) {
        self.listing = Some(from).filter(|_| !self.retired);
        self.window.probe_soon(now);
    }

    pub fn handle_listed(
        &mut self,
        report: &Report,
        tracked: &BTreeMap<BlobId, Tracked>,
        now: Duration,
    ) -> Vec<BlobId> {
        let Some((from, listed)) = &report.listed else { return Vec::new() };
        if self.listing.take_if(|asked| asked == from).is_none() {
            return Vec::new();
        }
        if let Some(&last) = listed.get(MAX_ORDER_ITEMS - 1).filter(|&last| last > from) {
            self.list(last, now);
        }
        let is_stray =
            |blob: &&BlobId| !tracked.contains_key(blob) && !self.questions.contains(blob);
        listed.iter().take(MAX_ORDER_ITEMS).filter(is_stray).copied().collect()
    }

    /// Names the open questions. It also names what is in flight, so that a lost report repeats no piece.
    pub fn probe(&self, blobs: &BTreeMap<BlobId, Tracked>, now: Duration) -> Order {
        let flying: BTreeSet<_> = self.window.in_flight().map(|key| key.0).collect();
        let (mut items, mut lists, mut room) = (Vec::new(), BTreeMap::new(), MAX_READERS);
        for &blob in flying.iter().chain(self.questions.difference(&flying)).take(MAX_ORDER_ITEMS) {
            let Some(tracked) = blobs.get(&blob).filter(|_| !self.retired) else {
                items.push(Item { blob, count: 0, retention: Retention::Drop, readers: None });
                continue;
            };
            items.push(tracked.item);
            // A question whose list does not fit stays open, for the next probe.
            if let Some(list) = tracked.readers.as_ref().map(Readers::list)
                && self.questions.contains(&blob)
                && list.len() <= room
            {
                lists.entry(tracked.item.readers).or_insert_with(|| {
                    room -= list.len();
                    list.to_vec()
                });
            }
        }
        Order {
            stamp: stamp(now),
            items,
            piece: None,
            readers: lists.into_values().collect(),
            list: self.listing,
        }
    }

    pub fn set_unsent(&mut self, rank: Rank, unsent: Pieces) {
        match unsent.is_empty() || self.former {
            true => self.unsent.remove(&rank),
            false => self.unsent.insert(rank, unsent),
        };
    }

    pub fn wants(&self, rank: Rank, run: &Range<u32>) -> bool {
        self.unsent.get(&rank).is_some_and(|unsent| covers(unsent, run.clone()))
    }

    /// Whether it has yet to answer for a piece that was sent by then.
    pub fn owes(&self, stamp: u64) -> bool {
        self.latest_stamp < stamp
            && self.window.oldest_stamp().is_some_and(|oldest| oldest <= stamp)
    }

    /// Whether it may share in a run that others set the pace for.
    pub fn keeps_up(&self, now: Duration) -> bool {
        let is_late =
            self.behind.is_some_and(|(stamp, since)| self.owes(stamp) && now >= since + LAG);
        let (size, in_flight) = (self.window.size(), self.window.in_flight().len());
        size > 0 && in_flight < size + LAG_PIECES && !is_late
    }

    pub fn wants_answer(&self) -> bool {
        !self.questions.is_empty()
            || self.listing.is_some()
            || (self.window.size() == 0 && !self.unsent.is_empty())
    }
}
