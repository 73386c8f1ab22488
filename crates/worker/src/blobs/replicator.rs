//! Decides what to send to which mirrors, so that each holds every blob.
//!
//! A piece goes to all the mirrors that want it in one datagram, and so crosses the uplink once.
//! The smallest blob goes first, at the pace of the faster half. A mirror that falls well behind
//! the quorum is skipped, and gets what it missed as soon as it has caught up.

use super::pushes::Pushes;
use sealrun_protocol::{Address, BlobId, blob::RUN_PIECES, quorum, route::Route};
use sealrun_transfer::{
    pieces::{Pieces, covers, pieces, subtract},
    window::{Window, stamp},
    wire::{
        Item, MAX_ORDER_ITEMS, MAX_PUSHED_PIECES, MAX_READERS, Order, Readers, Report, Retention,
    },
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

/// How often a mirror that had no room is asked again.
const FULL_PAUSE: Duration = Duration::from_secs(1);
/// How far beyond its window a mirror may lag and still share in what the others get.
const LAG_PIECES: usize = 192;
/// And how long after a quorum it may answer.
const LAG: Duration = Duration::from_secs(1);
/// The heads of so many full orders fit in a datagram.
const ORDERS_IN_A_DATAGRAM: usize = 5;

#[derive(Default)]
pub struct Replicator {
    mirrors: Vec<Mirror>,
    blobs: BTreeMap<BlobId, Tracked>,
    pub pushes: Pushes,
    /// How many blobs have been tracked.
    arrivals: u64,
    /// Small blobs that the mirrors do not yet know to be delivered.
    newly_delivered: Vec<BlobId>,
}

/// Steps must leave in the order that they were polled.
#[derive(Debug)]
pub enum Step {
    Write {
        to: Vec<Address>,
        client: Option<Route>,
        stamp: u64,
        item: Item,
        readers: Option<Readers>,
        run: Range<u32>,
    },
    Probe(Vec<(Address, Order)>),
}

/// A blob's place in the order of sending.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    count: u32,
    arrival: u64,
    blob: BlobId,
}

/// What the mirrors' latest reports say about a blob.
#[derive(Debug, Default)]
pub struct CopyStatus {
    /// A quorum has all of it.
    pub kept: bool,
    /// Every mirror has all of it, or has no room for it and need not keep it.
    pub everywhere: bool,
    /// It is not delivered, and so many mirrors have no room that no quorum can take it.
    pub refused: bool,
    /// The mirrors that have answered, and this disk, have each piece between them.
    pub recoverable: bool,
    /// A quorum has answered, and so has every former mirror.
    pub quorum_answered: bool,
    pub all_answered: bool,
}

struct Tracked {
    item: Item,
    readers: Option<Readers>,
    rank: Rank,
    local: Pieces,
}

struct Mirror {
    address: Address,
    /// It has left the set, and is only asked what it has.
    former: bool,
    /// A former mirror that is no longer needed. Its questions are the blobs that it may drop.
    retired: bool,
    window: Window<(BlobId, u32)>,
    /// As last reported.
    copies: BTreeMap<BlobId, Pieces>,
    latest_stamp: u64,
    /// A stamp that a quorum has answered while this mirror has not, and since when.
    behind: Option<(u64, Duration)>,
    /// What it lacks and is not in flight. No set is empty.
    unsent: BTreeMap<Rank, Pieces>,
    /// Blobs to name in each probe until a report does. One that is not tracked is to be dropped.
    questions: BTreeSet<BlobId>,
    /// Blobs for which it had no room.
    refused: BTreeSet<BlobId>,
    retry_at: Duration,
}

impl Replicator {
    pub fn mirrors(&self) -> impl Iterator<Item = Address> {
        self.mirrors.iter().map(|mirror| mirror.address)
    }

    /// The blobs of which a mirror has yet to report, with their present readers.
    pub fn questions(&self, mirror: Address) -> Option<&BTreeSet<BlobId>> {
        self.mirrors.iter().find(|it| it.address == mirror).map(|it| &it.questions)
    }

    pub fn set_mirrors(&mut self, members: &[Address], former: &[Address], now: Duration) {
        let list = |is_former| if is_former { former } else { members };
        let is_listed =
            |mirror: &Mirror| members.contains(&mirror.address) || former.contains(&mirror.address);
        let kept: BTreeSet<_> =
            self.blobs.keys().copied().filter(|&blob| self.status(blob).kept).collect();
        for mirror in self.mirrors.iter_mut().filter(|m| m.former && !m.retired && !is_listed(m)) {
            *mirror =
                Mirror { retired: true, ..Mirror::new(mirror.address, true, kept.clone(), now) };
        }
        self.mirrors.retain(|mirror| match mirror.retired {
            true => !is_listed(mirror),
            false => list(mirror.former).contains(&mirror.address),
        });
        for (former, &address) in
            [false, true].into_iter().flat_map(|is| list(is).iter().map(move |a| (is, a)))
        {
            if !self.mirrors().any(|known| known == address) {
                let questions = self.blobs.keys().copied().collect();
                self.mirrors.push(Mirror::new(address, former, questions, now));
            }
        }
    }

    /// Mirrors that have not answered for so long that their session may be to blame.
    pub fn unresponsive_mirrors(&self) -> Vec<Address> {
        self.mirrors
            .iter()
            .filter(|mirror| mirror.window.is_unresponsive())
            .map(|m| m.address)
            .collect()
    }

    /// Starts to replicate a blob. If it is `new`, no mirror needs asking what it has.
    pub fn track(&mut self, blob: BlobId, count: u32, new: bool, now: Duration) {
        let item = Item { blob, count, retention: Retention::Keep, readers: None };
        self.arrivals += 1;
        let known = self.blobs.get(&blob).map(|tracked| tracked.rank);
        let rank = known.unwrap_or(Rank { count, arrival: self.arrivals, blob });
        self.blobs.insert(blob, Tracked { item, readers: None, rank, local: Pieces::new() });
        if new {
            self.mirrors.iter_mut().for_each(|mirror| mirror.set_unsent(rank, pieces(0..count)));
        } else {
            self.survey(blob, now);
        }
    }

    /// What this disk has to send.
    pub fn set_local(&mut self, blob: BlobId, local: Pieces) {
        if let Some(tracked) = self.blobs.get_mut(&blob) {
            tracked.local = local;
        }
    }

    /// Each mirror that may have any of the blob is told until it confirms.
    pub fn set_readers(&mut self, blob: BlobId, new: Readers, now: Duration) {
        let Some(Tracked { item, readers, rank, .. }) = self.blobs.get_mut(&blob) else { return };
        if readers.as_ref() != Some(&new) {
            (item.readers, *readers) = (Some(new.digest()), Some(new));
            let all = 0..item.count;
            let told = self.mirrors.iter_mut().filter(|mirror| !mirror.wants(*rank, &all));
            told.for_each(|mirror| mirror.ask([blob], now));
        }
    }

    /// Small blobs are many and free little room, so the news waits for [`Self::report_delivered`].
    pub fn delivered(&mut self, blob: BlobId, now: Duration) {
        self.pushes.remove(blob);
        if let Some(tracked) =
            self.blobs.get_mut(&blob).filter(|t| t.item.retention == Retention::Keep)
        {
            tracked.item.retention = Retention::Delivered;
            let is_short = self.mirrors.iter().any(|mirror| !mirror.refused.is_empty());
            match tracked.item.count > MAX_PUSHED_PIECES || is_short {
                true => self.survey(blob, now),
                false => self.newly_delivered.push(blob),
            }
        }
    }

    pub fn report_delivered(&mut self, now: Duration) {
        std::mem::take(&mut self.newly_delivered)
            .into_iter()
            .for_each(|blob| self.survey(blob, now));
    }

    /// Has the mirrors drop a blob, tracked or not.
    pub fn forget(&mut self, blob: BlobId, now: Duration) {
        self.pushes.remove(blob);
        let tracked = self.blobs.remove(&blob);
        for mirror in &mut self.mirrors {
            mirror.copies.remove(&blob);
            mirror.refused.remove(&blob);
            tracked.as_ref().map(|tracked| mirror.unsent.remove(&tracked.rank));
        }
        self.survey(blob, now);
    }

    /// Asks every mirror afresh what it has.
    pub fn survey(&mut self, blob: BlobId, now: Duration) {
        self.mirrors.iter_mut().for_each(|mirror| mirror.ask([blob], now));
    }

    /// What is under way to this mirror, or to all, is lost. If the mirror `restarted`, it may
    /// also have lost what it had.
    pub fn handle_reset(&mut self, restarted: Option<Address>, now: Duration) {
        for mirror in &mut self.mirrors {
            if restarted == Some(mirror.address) {
                mirror.copies.clear();
                mirror.ask(self.blobs.keys().copied(), now);
            }
            if restarted.is_none_or(|address| address == mirror.address) {
                mirror.window.handle_reset(now);
            }
        }
    }

    pub fn handle_report(&mut self, from: Address, report: &Report, now: Duration) {
        let Some(mirror) = self.mirrors.iter_mut().find(|m| m.address == from) else { return };
        // A report that was overtaken can add to what is known, but not take from it.
        let is_latest = report.stamp > mirror.latest_stamp;
        mirror.latest_stamp = mirror.latest_stamp.max(report.stamp);
        let mut answered = false;
        for holding in &report.holdings {
            let (blob, held) = (holding.blob, holding.pieces.pieces());
            let Some(Tracked { item, rank, .. }) = self.blobs.get(&blob) else {
                answered |= held.is_empty() && mirror.questions.remove(&blob);
                continue;
            };
            answered |= holding.readers == item.readers && mirror.questions.remove(&blob);
            let copy = mirror.copies.entry(blob).or_default();
            if is_latest {
                copy.clear();
            }
            copy.extend(held);
            let mut unsent = pieces(0..if holding.full { 0 } else { item.count });
            subtract(&mut unsent, copy);
            for (_, piece) in mirror.window.in_flight().filter(|key| key.0 == blob) {
                unsent.remove(piece..piece + 1);
            }
            mirror.set_unsent(*rank, unsent);
            if !holding.full || mirror.former {
                mirror.refused.remove(&blob);
            } else if mirror.refused.insert(blob) && item.retention == Retention::Keep {
                tracing::warn!(mirror = %from, %blob, "a mirror has no room for a blob");
                mirror.retry_at = now + FULL_PAUSE;
            }
        }
        let (copies, blobs) = (&mirror.copies, &self.blobs);
        let settled = |(blob, piece): (BlobId, u32)| {
            let is_refused = || report.holdings.iter().any(|held| held.blob == blob && held.full);
            copies.get(&blob).is_some_and(|copy| copy.contains(&piece))
                || !blobs.contains_key(&blob)
                || is_refused()
        };
        mirror.window.handle_answer(report.stamp, settled, now);
        if answered && !mirror.questions.is_empty() {
            mirror.window.probe_soon(now);
        }
        if !mirror.refused.is_empty() {
            self.report_delivered(now);
        }
        self.note_stragglers(now);
    }

    pub fn status(&self, blob: BlobId) -> CopyStatus {
        let Some(Tracked { item, local, .. }) = self.blobs.get(&blob) else {
            return CopyStatus::default();
        };
        let members = |test: &dyn Fn(&Mirror) -> bool| {
            self.mirrors.iter().filter(|m| !m.former && test(m)).count()
        };
        let is_whole =
            |m: &Mirror| m.copies.get(&blob).is_some_and(|copy| covers(copy, 0..item.count));
        let is_excused =
            |m: &Mirror| item.retention == Retention::Delivered && m.refused.contains(&blob);
        let has_answered = |m: &Mirror| !m.questions.contains(&blob);
        let former_answered = self.mirrors.iter().filter(|m| m.former).all(has_answered);
        let (all, answered) = (members(&|_| true), members(&has_answered));
        let copies = self.mirrors.iter().filter_map(|mirror| mirror.copies.get(&blob));
        let anywhere = copies.chain([local]).flat_map(|copy| copy.iter().cloned()).collect();
        let quorum = quorum::size(all);
        CopyStatus {
            kept: members(&is_whole) >= quorum,
            everywhere: members(&|m| is_whole(m) || is_excused(m)) == all,
            refused: item.retention == Retention::Keep
                && all > 0
                && members(&|m| !m.refused.contains(&blob)) < quorum,
            recoverable: covers(&anywhere, 0..item.count),
            quorum_answered: former_answered && answered >= quorum,
            all_answered: former_answered && answered > 0 && answered == all,
        }
    }

    pub fn poll_step(&mut self, now: Duration) -> Option<Step> {
        self.mirrors
            .retain(|m| !(m.retired && (m.questions.is_empty() || m.window.is_unresponsive())));
        let mut orders = Vec::new();
        for mirror in &mut self.mirrors {
            while let Some((blob, piece)) = mirror.window.poll_lost(now) {
                if let Some(tracked) = self.blobs.get(&blob) {
                    mirror.unsent.entry(tracked.rank).or_default().insert(piece..piece + 1);
                }
            }
            if !mirror.refused.is_empty() && now >= mirror.retry_at {
                mirror.retry_at = now + FULL_PAUSE;
                let is_needed = |blob: &BlobId| self.blobs[blob].item.retention == Retention::Keep;
                let needed: Vec<_> = mirror.refused.iter().copied().filter(is_needed).collect();
                mirror.ask(needed, now);
            }
            if orders.len() < ORDERS_IN_A_DATAGRAM
                && mirror.window.poll_probe(mirror.wants_answer(), now)
            {
                orders.push((mirror.address, mirror.probe(&self.blobs, now)));
            }
        }
        if !orders.is_empty() {
            return Some(Step::Probe(orders));
        }
        let choices = self.mirrors.iter().filter_map(|mirror| self.choose(mirror, now));
        let (rank, run) = choices.min_by_key(|(rank, run)| (*rank, run.start))?;
        let Tracked { item, readers, .. } = &self.blobs[&rank.blob];
        let (item, readers, mut to) = (*item, readers.clone(), Vec::new());
        for mirror in self.mirrors.iter_mut().filter(|m| m.wants(rank, &run) && m.keeps_up(now)) {
            let mut unsent = mirror.unsent.remove(&rank).unwrap_or_default();
            unsent.remove(run.clone());
            mirror.set_unsent(rank, unsent);
            run.clone().for_each(|piece| mirror.window.handle_sent((item.blob, piece), now));
            to.push(mirror.address);
        }
        let client = self.pushes.take(item.blob, item.count, run.clone(), now);
        Some(Step::Write { to, client, stamp: stamp(now), item, readers, run })
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let retry = |mirror: &Mirror| (!mirror.refused.is_empty()).then_some(mirror.retry_at);
        let timeouts = |m: &Mirror| [m.window.poll_timeout(m.wants_answer()), retry(m)];
        self.mirrors.iter().flat_map(timeouts).flatten().min()
    }

    /// The next run for a mirror with room, if half of those who want it have room too.
    fn choose(&self, mirror: &Mirror, now: Duration) -> Option<(Rank, Range<u32>)> {
        let room = RUN_PIECES.min(mirror.window.room() as u32);
        if room == 0 || !mirror.keeps_up(now) {
            return None;
        }
        mirror.unsent.iter().find_map(|(&rank, unsent)| {
            let first = unsent.intersection(&self.blobs.get(&rank.blob)?.local).next()?;
            let run = first.start..first.end.min(first.start + room);
            let (mut wanting, mut ready) = (0, 0);
            for other in self.mirrors.iter().filter(|m| m.wants(rank, &run) && m.keeps_up(now)) {
                wanting += 1;
                ready += usize::from(other.window.room() > 0);
            }
            (ready * 2 >= wanting).then_some((rank, run))
        })
    }

    /// Slowness is judged against the quorum, since a thin uplink makes all mirrors slow alike.
    fn note_stragglers(&mut self, now: Duration) {
        let members = self.mirrors.iter().filter(|mirror| !mirror.former);
        let Some(quorum) = quorum::reached(members.map(|mirror| mirror.latest_stamp)) else {
            return;
        };
        for mirror in &mut self.mirrors {
            let still = mirror.behind.filter(|&(stamp, _)| mirror.owes(stamp));
            mirror.behind = still.or(mirror.owes(quorum).then_some((quorum, now)));
        }
    }
}

impl Mirror {
    fn new(address: Address, former: bool, questions: BTreeSet<BlobId>, now: Duration) -> Self {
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
        }
    }

    fn ask(&mut self, blobs: impl IntoIterator<Item = BlobId>, now: Duration) {
        self.questions.extend(blobs.into_iter().filter(|_| !self.retired));
        if !self.questions.is_empty() {
            self.window.probe_soon(now);
        }
    }

    /// Names the open questions. It also names what is in flight, so that a lost report repeats no piece.
    fn probe(&self, blobs: &BTreeMap<BlobId, Tracked>, now: Duration) -> Order {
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
            list: None,
        }
    }

    fn set_unsent(&mut self, rank: Rank, unsent: Pieces) {
        match unsent.is_empty() || self.former {
            true => self.unsent.remove(&rank),
            false => self.unsent.insert(rank, unsent),
        };
    }

    fn wants(&self, rank: Rank, run: &Range<u32>) -> bool {
        self.unsent.get(&rank).is_some_and(|unsent| covers(unsent, run.clone()))
    }

    /// Whether it has yet to answer for a piece that was sent by then.
    fn owes(&self, stamp: u64) -> bool {
        self.latest_stamp < stamp
            && self.window.oldest_stamp().is_some_and(|oldest| oldest <= stamp)
    }

    /// Whether it may share in a run that others set the pace for.
    fn keeps_up(&self, now: Duration) -> bool {
        let is_late =
            self.behind.is_some_and(|(stamp, since)| self.owes(stamp) && now >= since + LAG);
        let (size, in_flight) = (self.window.size(), self.window.in_flight().len());
        size > 0 && in_flight < size + LAG_PIECES && !is_late
    }

    fn wants_answer(&self) -> bool {
        !self.questions.is_empty() || (self.window.size() == 0 && !self.unsent.is_empty())
    }
}

#[cfg(test)]
mod tests;
