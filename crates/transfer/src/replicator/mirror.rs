//! What the worker knows of one mirror's copies, and has under way to it.

use super::{
    Rank, Tracked,
    fetches::{Fetches, Offer},
    holders::FEW_PIECES,
    rereads::Rereads,
};
use crate::{
    pieces::{Pieces, count, covers, pieces, subtract},
    window::{Window, stamp},
    wire::{
        Item, MAX_ORDER_ITEMS, MAX_READERS, Moment, Need, Order, Readers, Report, Reread,
        Retention, Turn, Urgency,
    },
};
use sealrun_protocol::{Address, BlobId, blob::RUN_PIECES};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

/// How far beyond its window a mirror may lag and still share in what another gets.
const LAG_PIECES: usize = 192;
/// A node that has just started cannot find the mirrors on its peers yet. Meanwhile the uplink would
/// carry all that could have been fetched from them.
const SOURCE_GRACE: Duration = Duration::from_secs(1);
/// How long after the quickest member it may answer, before it has each of these healths. A busy
/// relay holds back the pieces for all other nodes alike, so the second is long.
const LAGS: [(Health, Duration); 3] = [
    (Health::Slow, Duration::from_millis(400)),
    (Health::Failing, Duration::from_secs(4)),
    (Health::Gone, Duration::from_secs(15 * 60)),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Well,
    /// It lags by as many pieces as it may, and so sets the pace.
    Slow,
    /// It is down, or answers far too late.
    Failing,
    /// Its copies count as lost.
    Gone,
}

pub(super) struct Mirror {
    pub address: Address,
    /// It has left the set, and is only asked what it has.
    pub former: bool,
    /// A former mirror that is no longer needed. Its questions are the blobs that it may drop.
    pub retired: bool,
    pub window: Window<(BlobId, u32)>,
    /// As last reported. A blob is missing until that is known.
    pub copies: BTreeMap<BlobId, Pieces>,
    pub latest_stamp: u64,
    /// Of its last report.
    pub moment: Option<Moment>,
    /// The first probe since its last report.
    pub probed: Option<u64>,
    /// The relay has not found it since then.
    pub absent: bool,
    pub health: Health,
    /// The relay says so, by its list or by not finding it.
    pub is_down: bool,
    pub went_down_at: Duration,
    /// A stamp that another member has answered while this one has not, and since when.
    pub behind: Option<(u64, Duration)>,
    /// What it lacks of the blobs that it is chosen for, and is yet to be sent. No set is empty.
    pub unsent: BTreeMap<Rank, Pieces>,
    pub fetches: Fetches,
    pub rereads: Rereads,
    pub wants_digest: bool,
    /// It has been asked to read its copies, and has yet to say that it has.
    pub reread: Option<Reread>,
    /// Blobs to name in each probe until a report does. One that is not tracked is to be dropped.
    pub questions: BTreeSet<BlobId>,
    /// One has come since the last probe. Each report puts the next probe off, which must not delay it.
    pub has_unsent_questions: bool,
    /// Blobs for which it had no room, or that it failed to store.
    pub refused: BTreeSet<BlobId>,
    pub retry_at: Duration,
    /// Where its listing of its blobs goes on.
    pub listing: Option<BlobId>,
    /// It is repeated until a report has the answer.
    pub need: Option<Need>,
    pub turn: Option<Turn>,
}

impl Mirror {
    pub fn new(address: Address, former: bool, questions: BTreeSet<BlobId>, now: Duration) -> Self {
        Self {
            address,
            former,
            retired: false,
            window: Window::patient(now),
            probed: None,
            absent: false,
            health: Health::Well,
            is_down: false,
            went_down_at: now,
            behind: None,
            copies: BTreeMap::new(),
            latest_stamp: 0,
            moment: None,
            unsent: BTreeMap::new(),
            fetches: Fetches::default(),
            rereads: Rereads::default(),
            wants_digest: false,
            reread: None,
            questions,
            has_unsent_questions: false,
            refused: BTreeSet::new(),
            retry_at: now,
            listing: None,
            need: None,
            turn: None,
        }
    }

    pub fn ask(&mut self, blobs: impl IntoIterator<Item = BlobId>, now: Duration) {
        self.questions.extend(blobs.into_iter().filter(|_| !self.retired));
        if !self.questions.is_empty() {
            self.has_unsent_questions = true;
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
    pub fn probe<'a>(
        &self,
        wanted: impl Fn(BlobId) -> Option<&'a Tracked>,
        now: Duration,
    ) -> Order {
        let flying = self.window.in_flight().map(|key| key.0);
        // Only a question drops a blob.
        let flying: BTreeSet<_> = flying.filter(|&blob| wanted(blob).is_some()).collect();
        let (mut items, mut lists, mut room) = (Vec::new(), BTreeMap::new(), MAX_READERS);
        for &blob in flying.iter().chain(self.questions.difference(&flying)).take(MAX_ORDER_ITEMS) {
            let Some(tracked) = wanted(blob).filter(|_| !self.retired) else {
                // One that was only released may still have pieces in flight.
                let is_dropped = self.questions.contains(&blob);
                items.extend(is_dropped.then(|| Item::new(blob, 0, Retention::Drop)));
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
            more: false,
            stamp: stamp(now),
            items,
            piece: None,
            readers: lists.into_values().collect(),
            list: self.listing,
            knows_of: self.moment,
            left_for: None,
            supplies: None,
            need: self.need,
            fetches: self.fetches.ordered(),
            wants_digest: self.wants_digest.then_some(true),
            reread: self.reread.map(|it| it.number),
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

    /// Works out what it is to be sent of a blob, and what it is to fetch of the `offer`.
    pub fn assign(
        &mut self,
        tracked: &Tracked,
        is_chosen: bool,
        offer: Option<Offer>,
        has_kin: bool,
    ) {
        let Tracked { item, rank, .. } = tracked;
        let is_spare = offer.as_ref().is_some_and(|offer| offer.urgency == Urgency::Spare);
        let mut unsent = Pieces::new();
        if let Some(copy) = self.copies.get(&item.blob)
            && (is_chosen || is_spare)
            && !self.refused.contains(&item.blob)
        {
            unsent = pieces(0..item.count);
            subtract(&mut unsent, copy);
            for (_, piece) in self.window.in_flight().filter(|key| key.0 == item.blob) {
                unsent.remove(piece..piece + 1);
            }
        }
        // A job's last few pieces come sooner from here, with no check of the policy. So does one
        // lost run. A longer gap is fetched while the rest is sent.
        let least = match (
            tracked.is_awaited && !tracked.prefers_fetches,
            has_kin || count(&unsent) > 2 * FEW_PIECES,
        ) {
            (true, false) => FEW_PIECES + 1,
            (true, true) => RUN_PIECES as usize + 1,
            (false, _) => 1,
        };
        match offer {
            Some(offer) => {
                let fetched = self.fetches.assign(item.blob, &unsent, offer, least);
                subtract(&mut unsent, &fetched);
            }
            None => self.fetches.end(item.blob),
        }
        self.set_unsent(*rank, if is_chosen { unsent } else { Pieces::new() });
    }

    pub fn has_all(&self, blob: BlobId, count: u32) -> bool {
        self.copies.get(&blob).is_some_and(|copy| covers(copy, 0..count))
    }

    pub fn pieces_of(&self, blob: BlobId) -> usize {
        self.copies.get(&blob).map_or(0, count)
    }

    /// What it has, and what is on its way to it.
    pub fn will_have(&self, blob: BlobId) -> impl Iterator<Item = Range<u32>> {
        let flying = self.window.in_flight().filter(move |key| key.0 == blob);
        let held = self.copies.get(&blob).into_iter().flat_map(Pieces::iter).cloned();
        held.chain(flying.map(|(_, piece)| piece..piece + 1))
    }

    pub fn may_hold(&self, blob: BlobId) -> bool {
        self.copies.get(&blob).is_none_or(|copy| !copy.is_empty())
            || self.fetches.contains(blob)
            || self.window.in_flight().any(|key| key.0 == blob)
    }

    /// Whether it has yet to answer for a piece or a probe that was sent by then.
    pub fn owes(&self, stamp: u64) -> bool {
        let oldest = self.window.oldest_stamp().into_iter().chain(self.probed).min();
        self.latest_stamp < stamp && oldest.is_some_and(|oldest| oldest <= stamp)
    }

    pub fn lag(&self, now: Duration) -> Duration {
        self.behind.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// Returns whether its health has changed.
    pub fn judge(&mut self, is_up: bool, now: Duration) -> bool {
        let lag = self.lag(now);
        if !std::mem::replace(&mut self.is_down, self.absent || !is_up) {
            self.went_down_at = now;
        }
        let by_lag = LAGS.iter().rev().find(|it| lag >= it.1).map_or(Health::Well, |it| it.0);
        let health = match by_lag {
            _ if self.is_down => by_lag.max(Health::Failing),
            Health::Slow if self.has_slack() => Health::Well,
            health => health,
        };
        std::mem::replace(&mut self.health, health) != health
    }

    /// Whether another mirror may be told to fetch from it.
    pub fn is_source(&self, now: Duration) -> bool {
        self.health < Health::Failing || self.is_down && now < self.went_down_at + SOURCE_GRACE
    }

    /// When its health may next get worse, if nothing arrives.
    pub fn judge_at(&self) -> Option<Duration> {
        let is_next =
            |health| health > self.health && (health != Health::Slow || !self.has_slack());
        Some(self.behind?.1 + LAGS.iter().find(|it| is_next(it.0))?.1)
    }

    /// Whether it may share in a run that another sets the pace for. After a reset, nothing is
    /// really in flight.
    pub fn has_slack(&self) -> bool {
        self.window.size() == 0 || self.window.in_flight().len() < self.window.size() + LAG_PIECES
    }

    /// Whether others wait for it.
    pub fn counts(&self) -> bool {
        self.window.size() > 0 && self.health < Health::Failing
    }

    pub fn wants_answer(&self) -> bool {
        !self.questions.is_empty()
            || self.listing.is_some()
            || self.wants_digest
            || self.reread.is_some()
            || self.need.is_some()
            || (self.window.size() == 0 && !self.unsent.is_empty())
    }
}
