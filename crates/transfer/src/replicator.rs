//! Decides what to send to which mirrors, so that a quorum of them holds each blob.
//!
//! A piece goes to all its holders in one datagram, and so crosses the uplink once. The
//! smallest blob goes first. What one mirror has already, another fetches from there.

mod deadlock;
mod dispatch;
mod families;
mod fetches;
mod holders;
mod mirror;
mod pushes;
mod recount;
mod rereads;
mod sessions;
mod supplied;
mod turns;

pub use dispatch::{Outgoing, Prepared, dispatch};
pub use holders::holder_rank;
pub use sessions::{Reply, Sessions};

use crate::{
    pieces::{Pieces, covers},
    window::stamp,
    wire::{self, Item, Order, Readers, Report, Retention},
};
use mirror::Mirror;
use pushes::Pushes;
use sealrun_protocol::{Address, BlobId, blob::RUN_PIECES, quorum, route::Route};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

/// How often a mirror that had no room is asked again.
const FULL_PAUSE: Duration = Duration::from_secs(1);
/// The heads of so many full orders fit in a datagram.
const ORDERS_IN_A_DATAGRAM: usize = 5;

#[derive(Default)]
pub struct Replicator {
    mirrors: Vec<Mirror>,
    blobs: BTreeMap<BlobId, Tracked>,
    pub pushes: Pushes,
    pub families: families::Families,
    /// How many blobs have been tracked.
    arrivals: u64,
    map: holders::Map,
    /// Blobs that a quorum is not known to hold.
    short: BTreeSet<BlobId>,
    /// Blobs whose spare copies wait for the repairs, which may need the room.
    put_off_spares: BTreeSet<BlobId>,
    /// Blobs whose holders are to be chosen afresh.
    to_place: BTreeSet<BlobId>,
    /// Blobs that the mirrors are to drop for now, each with the one that it makes room for.
    withdrawn: BTreeMap<BlobId, BlobId>,
    /// The mirrors that the lab runs. No mirror fetches from another until that is known.
    labs_own: Option<Vec<Address>>,
    queued: Option<turns::Queued>,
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
    is_early: bool,
    count: u32,
    arrival: u64,
    blob: BlobId,
}

/// What the mirrors' latest reports say about a blob.
#[derive(Debug, Default)]
pub struct CopyStatus {
    /// A quorum has all of it.
    pub kept: bool,
    /// So many mirrors have no room that no quorum can take it.
    pub refused: bool,
    /// The mirrors that have answered, and this disk, have each piece between them.
    pub recoverable: bool,
    /// A quorum has answered.
    pub members_answered: bool,
    /// A quorum has answered, and so has every former mirror.
    pub quorum_answered: bool,
    pub all_answered: bool,
}

struct Tracked {
    item: Item,
    readers: Option<Readers>,
    rank: Rank,
    local: Pieces,
    /// A job waits for it.
    is_awaited: bool,
    /// Even a few pieces are fetched between mirrors.
    prefers_fetches: bool,
    /// The mirrors that are being filled, and those that were replaced for their pace.
    chosen: Vec<Address>,
    too_slow: Vec<Address>,
    /// Reports with an earlier stamp say nothing of it.
    reports_from: u64,
}

impl Replicator {
    pub fn mirrors(&self) -> impl Iterator<Item = Address> {
        self.mirrors.iter().map(|mirror| mirror.address)
    }

    fn members(&self) -> impl Iterator<Item = &Mirror> {
        self.mirrors.iter().filter(|mirror| !mirror.former)
    }

    pub fn set_mirrors(&mut self, members: &[Address], former: &[Address], now: Duration) {
        let list = |is_former| if is_former { former } else { members };
        let is_listed =
            |mirror: &Mirror| members.contains(&mirror.address) || former.contains(&mirror.address);
        let kept: BTreeSet<_> =
            self.blobs.keys().copied().filter(|&blob| self.status(blob).kept).collect();
        // Nothing else remembers these, so they must outlast a change of the mirror's role.
        let drops = BTreeMap::from_iter(self.mirrors.iter().map(|mirror| {
            let untracked = mirror.questions.iter().filter(|blob| !self.blobs.contains_key(blob));
            (mirror.address, Vec::from_iter(untracked.copied()))
        }));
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
        let is_lost = |blob: &&BlobId| !self.status(**blob).kept;
        let lost = Vec::from_iter(kept.iter().filter(is_lost).copied());
        for mirror in &mut self.mirrors {
            // It may have made the lost copy again by itself.
            for blob in lost.iter().chain(&self.short).filter(|it| !self.blobs[it].is_awaited) {
                if !mirror.may_hold(*blob) {
                    mirror.copies.remove(blob);
                    mirror.ask([*blob], now);
                }
            }
            mirror.questions.extend(drops.get(&mirror.address).into_iter().flatten());
        }
        self.to_place.extend(self.blobs.keys());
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
        let item = Item::new(blob, count, Retention::Keep);
        self.arrivals += 1;
        let known = self.blobs.get(&blob).map(|tracked| tracked.rank);
        let rank = known.unwrap_or(Rank { is_early: false, count, arrival: self.arrivals, blob });
        let (readers, local, chosen, too_slow) = Default::default();
        // An input's ID recurs, and an earlier report may name a copy that has been dropped.
        let reports_from = stamp(now);
        let tracked = Tracked {
            item,
            readers,
            rank,
            local,
            is_awaited: new,
            prefers_fetches: false,
            chosen,
            too_slow,
            reports_from,
        };
        self.blobs.insert(blob, tracked);
        self.to_place.insert(blob);
        if new {
            self.mirrors.iter_mut().for_each(|it| _ = it.copies.insert(blob, Pieces::new()));
        } else {
            self.survey(blob, now);
        }
    }

    pub fn set_awaited(&mut self, blob: BlobId, is_awaited: bool) {
        if let Some(tracked) = self.blobs.get_mut(&blob).filter(|it| it.is_awaited != is_awaited) {
            tracked.is_awaited = is_awaited;
            self.to_place.insert(blob);
        }
    }

    /// An early blob is sent only when no other can be.
    pub fn set_early(&mut self, blob: BlobId, is_early: bool) {
        if let Some(Tracked { rank, .. }) =
            self.blobs.get_mut(&blob).filter(|it| it.rank.is_early != is_early)
        {
            self.mirrors.iter_mut().for_each(|mirror| _ = mirror.unsent.remove(rank));
            rank.is_early = is_early;
            self.to_place.insert(blob);
        }
    }

    /// For one of many small blobs, which together are too much to send again.
    pub fn prefer_fetches(&mut self, blob: BlobId) {
        if let Some(tracked) = self.blobs.get_mut(&blob).filter(|it| !it.prefers_fetches) {
            tracked.prefers_fetches = true;
            self.to_place.insert(blob);
        }
    }

    /// Whether a holder lacks pieces that it cannot fetch from another mirror.
    pub fn needs_sending(&self, blob: BlobId) -> bool {
        let is_unsent =
            |it: &Tracked| self.members().any(|mirror| mirror.unsent.contains_key(&it.rank));
        self.blobs.get(&blob).is_some_and(is_unsent)
    }

    /// The members beyond a quorum fetch it too, if they can. They are never sent it.
    pub fn set_spare(&mut self, blob: BlobId, wants_spare: bool, now: Duration) {
        let Some(Tracked { item, .. }) = self.blobs.get_mut(&blob) else { return };
        if item.wants_spare.is_some() != wants_spare {
            item.wants_spare = wants_spare.then_some(true);
            self.to_place.insert(blob);
            // The holders must know, to make it again while the worker is off.
            let told = self.mirrors.iter_mut().filter(|it| wants_spare && it.may_hold(blob));
            told.for_each(|mirror| mirror.ask([blob], now));
        }
    }

    /// Asks each mirror for a digest of its blobs, and about all of them only if that is a surprise.
    pub fn audit(&mut self, now: Duration) {
        for mirror in self.mirrors.iter_mut().filter(|it| !it.retired && !self.blobs.is_empty()) {
            mirror.wants_digest = true;
            // The digest leaves out inputs, since those that are only cached are not tracked.
            let inputs = self.blobs.iter().filter(|(_, tracked)| tracked.readers.is_none());
            mirror.ask(inputs.map(|(&blob, _)| blob), now);
            mirror.window.probe_soon(now);
        }
        self.retry_fetches();
    }

    pub fn retry_fetches(&mut self) {
        for mirror in &mut self.mirrors {
            self.to_place.extend(mirror.fetches.forget_failures());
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
        let Some(Tracked { item, readers, .. }) = self.blobs.get_mut(&blob) else { return };
        if readers.as_ref() != Some(&new) {
            (item.readers, *readers) = (Some(new.digest()), Some(new));
            let told = self.mirrors.iter_mut().filter(|mirror| mirror.may_hold(blob));
            told.for_each(|mirror| mirror.ask([blob], now));
        }
    }

    /// Has every mirror list the blobs that it has of this worker.
    pub fn list(&mut self, now: Duration) {
        self.mirrors.iter_mut().for_each(|mirror| mirror.list(BlobId::default(), now));
    }

    pub fn drop_strays(&mut self, mut strays: Vec<BlobId>, now: Duration) {
        strays.retain(|blob| !self.blobs.contains_key(blob));
        self.mirrors.iter_mut().for_each(|mirror| mirror.ask(strays.iter().copied(), now));
    }

    /// Has the mirrors drop a blob, tracked or not.
    pub fn forget(&mut self, blob: BlobId, now: Duration) {
        self.untrack(blob);
        self.mirrors.iter_mut().for_each(|mirror| mirror.ask([blob], now));
    }

    /// Leaves what the mirrors have of a blob as it is.
    pub fn untrack(&mut self, blob: BlobId) {
        self.pushes.remove(blob);
        self.families.leave(blob);
        self.short.remove(&blob);
        self.put_off_spares.remove(&blob);
        self.withdrawn.remove(&blob);
        self.to_place.remove(&blob);
        let tracked = self.blobs.remove(&blob);
        for mirror in &mut self.mirrors {
            mirror.copies.remove(&blob);
            mirror.refused.remove(&blob);
            mirror.fetches.end(blob);
            mirror.rereads.set(blob, false);
            if let Some(tracked) = &tracked {
                mirror.unsent.remove(&tracked.rank);
                // It would now be an order to drop it.
                mirror.questions.remove(&blob);
            }
        }
    }

    /// Asks every mirror afresh what it has of a blob, if that is tracked.
    pub fn survey(&mut self, blob: BlobId, now: Duration) {
        if self.blobs.contains_key(&blob) {
            self.mirrors.iter_mut().for_each(|mirror| mirror.ask([blob], now));
        }
    }

    /// What is under way to this mirror, or to all, is lost. If the mirror `restarted`, it may
    /// also have lost what it had.
    pub fn handle_reset(&mut self, restarted: Option<Address>, now: Duration) {
        if restarted.is_none() {
            // A holder that was a little behind when the line broke has only seemed slow since.
            self.blobs.values_mut().for_each(|tracked| tracked.too_slow.clear());
        }
        for mirror in &mut self.mirrors {
            if restarted == Some(mirror.address) {
                mirror.copies.clear();
                self.to_place.extend(self.blobs.keys());
                mirror.ask(self.blobs.keys().copied(), now);
                mirror.list(BlobId::default(), now);
            }
            if restarted.is_none_or(|address| address == mirror.address) {
                mirror.window.handle_reset(now);
            }
        }
    }

    pub fn handle_absent(&mut self, address: Address) {
        self.mirrors.iter_mut().for_each(|mirror| mirror.absent |= mirror.address == address);
    }

    /// Returns the blobs that it lists, and that are not tracked.
    pub fn handle_report(&mut self, from: Address, report: &Report, now: Duration) -> Vec<BlobId> {
        let Some(mirror) = self.mirrors.iter_mut().find(|m| m.address == from) else {
            return Vec::new();
        };
        // A report that was overtaken can add to what is known, but not take from it.
        let is_latest = report.stamp > mirror.latest_stamp;
        mirror.latest_stamp = mirror.latest_stamp.max(report.stamp);
        (mirror.probed, mirror.absent, mirror.moment) = (None, false, Some(report.moment));
        // The relay's list may be seconds old.
        self.map.mirrors.entry(from).and_modify(|(_, is_up)| *is_up = true);
        if report.turn.is_some() && mirror.need.take().is_some() {
            mirror.turn = report.turn;
        }
        let mut answered = false;
        for holding in &report.holdings {
            let (blob, held) = (holding.blob, holding.pieces.pieces());
            let is_wanted = !mirror.retired && !self.withdrawn.contains_key(&blob);
            let tracked = self.blobs.get(&blob).filter(|_| is_wanted);
            let Some(Tracked { item, reports_from, .. }) = tracked else {
                answered |= held.is_empty() && mirror.questions.remove(&blob);
                continue;
            };
            if report.stamp < *reports_from {
                continue;
            }
            answered |= holding.readers == item.readers && mirror.questions.remove(&blob);
            mirror.rereads.set(blob, item.reread.is_some() && holding.reread != item.reread);
            let copy = mirror.copies.entry(blob).or_default();
            let has_failed = report.unfetched.iter().flatten().any(|it| *it == blob);
            if has_failed || *copy == held {
                mirror.fetches.handle_report(blob, has_failed, now);
            }
            if is_latest {
                copy.clear();
            }
            copy.extend(held);
            self.to_place.insert(blob);
            if !holding.full || mirror.former {
                mirror.refused.remove(&blob);
            } else if mirror.refused.insert(blob) {
                tracing::debug!(mirror = %from, %blob, "a mirror has no room for a blob");
                mirror.retry_at = now + FULL_PAUSE;
            }
        }
        // Others take its place. Its question stays open, since it may have more than it can say.
        for &blob in report.failed.iter().filter(|_| !mirror.former) {
            let lacks = |it: &Tracked| !mirror.has_all(blob, it.item.count);
            if self.blobs.get(&blob).is_some_and(lacks) && mirror.refused.insert(blob) {
                tracing::warn!(mirror = %from, %blob, "a mirror cannot store a blob");
                mirror.retry_at = now + FULL_PAUSE;
                self.to_place.insert(blob);
            }
        }
        if report.digest.is_some() && std::mem::take(&mut mirror.wants_digest) {
            let all = self.blobs.iter().filter(|(_, tracked)| tracked.readers.is_some());
            let all = all.map(|(&blob, tracked)| (blob, tracked.item.count));
            let expected = wire::digest(all.filter(|&(blob, count)| mirror.has_all(blob, count)));
            if report.digest != Some(expected) {
                mirror.ask(self.blobs.keys().copied(), now);
            }
        }
        let (copies, blobs) = (&mirror.copies, &self.blobs);
        let settled = |(blob, piece): (BlobId, u32)| {
            let is_refused = || report.holdings.iter().any(|held| held.blob == blob && held.full);
            copies.get(&blob).is_some_and(|copy| copy.contains(&piece))
                || !blobs.contains_key(&blob)
                || self.withdrawn.contains_key(&blob)
                || is_refused()
                || report.failed.contains(&blob)
        };
        mirror.window.handle_answer(report.stamp, settled, now);
        mirror.rereads.handle_report(now);
        let has_questions = !mirror.questions.is_empty() || mirror.need.is_some();
        if (answered || mirror.has_unsent_questions) && has_questions {
            mirror.window.probe_soon(now);
        }
        let strays = mirror.handle_listed(report, &self.blobs, now);
        self.note_reread(from, report, now);
        self.note_stragglers(now);
        strays
    }

    /// Summed over the members.
    pub fn copied_pieces(&self, blob: BlobId) -> usize {
        self.members().map(|mirror| mirror.pieces_of(blob)).sum()
    }

    pub fn status(&self, blob: BlobId) -> CopyStatus {
        let Some(Tracked { item, local, .. }) = self.blobs.get(&blob) else {
            return CopyStatus::default();
        };
        let members = |test: &dyn Fn(&Mirror) -> bool| {
            self.mirrors.iter().filter(|m| !m.former && test(m)).count()
        };
        let is_whole = |m: &Mirror| m.has_all(blob, item.count);
        let has_answered = |m: &Mirror| !m.questions.contains(&blob);
        let former_answered = self.mirrors.iter().filter(|m| m.former).all(has_answered);
        let (all, answered) = (members(&|_| true), members(&has_answered));
        let copies = self.mirrors.iter().filter_map(|mirror| mirror.copies.get(&blob));
        let anywhere = copies.chain([local]).flat_map(|copy| copy.iter().cloned()).collect();
        let quorum = quorum::size(all);
        CopyStatus {
            kept: members(&is_whole) >= quorum,
            refused: all > 0 && members(&|m| !m.refused.contains(&blob)) < quorum,
            recoverable: covers(&anywhere, 0..item.count),
            members_answered: answered >= quorum,
            quorum_answered: former_answered && answered >= quorum,
            all_answered: former_answered && answered > 0 && answered == all,
        }
    }

    pub fn poll_step(&mut self, now: Duration) -> Option<Step> {
        self.mirrors
            .retain(|m| !(m.retired && (m.questions.is_empty() || m.window.is_unresponsive())));
        for mirror in &mut self.mirrors {
            while let Some((blob, _)) = mirror.window.poll_lost(now) {
                self.to_place.extend(self.blobs.contains_key(&blob).then_some(blob));
            }
        }
        self.place_blobs(now);
        self.repeat_needs(now);
        let wanted = |blob| self.blobs.get(&blob).filter(|_| !self.withdrawn.contains_key(&blob));
        let mut orders = Vec::new();
        for mirror in &mut self.mirrors {
            if !mirror.refused.is_empty() && now >= mirror.retry_at {
                mirror.retry_at = now + FULL_PAUSE;
                mirror.ask(mirror.refused.clone(), now);
            }
            if let Some(blobs) = mirror.fetches.poll_due(now) {
                mirror.ask(blobs, now);
            }
            if let Some(blobs) = mirror.rereads.poll_due(now) {
                mirror.ask(blobs, now);
            }
            if orders.len() < ORDERS_IN_A_DATAGRAM
                && mirror.window.poll_probe(mirror.wants_answer(), now)
            {
                mirror.probed.get_or_insert(stamp(now));
                mirror.has_unsent_questions = false;
                orders.push((mirror.address, mirror.probe(wanted, now)));
            }
        }
        if !orders.is_empty() {
            return Some(Step::Probe(orders));
        }
        let choices = self.mirrors.iter().filter_map(|mirror| self.choose(mirror));
        let (rank, run) = choices.min_by_key(|(rank, run)| (*rank, run.start))?;
        let Tracked { item, readers, .. } = &self.blobs[&rank.blob];
        let (item, readers, mut to) = (*item, readers.clone(), Vec::new());
        let can_take = |m: &Mirror| m.window.room() > 0 || m.counts();
        for mirror in self.mirrors.iter_mut().filter(|m| m.wants(rank, &run) && can_take(m)) {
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
        let timeouts = |m: &Mirror| {
            let window = m.window.poll_timeout(m.wants_answer());
            [window, retry(m), m.judge_at(), m.fetches.poll_timeout(), m.rereads.poll_timeout()]
        };
        let repeat_at = self.queued.as_ref().map(|it| it.repeat_at);
        self.mirrors.iter().flat_map(timeouts).flatten().chain(repeat_at).min()
    }

    /// The next run for a mirror with room, unless another holder lags too far to share it.
    fn choose(&self, mirror: &Mirror) -> Option<(Rank, Range<u32>)> {
        let room = RUN_PIECES.min(mirror.window.room() as u32);
        if room == 0 {
            return None;
        }
        mirror.unsent.iter().find_map(|(&rank, unsent)| {
            let first = unsent.intersection(&self.blobs.get(&rank.blob)?.local).next()?;
            let run = first.start..first.end.min(first.start + room);
            let mut sharing = self.mirrors.iter().filter(|m| m.wants(rank, &run) && m.counts());
            sharing.all(Mirror::has_slack).then_some((rank, run))
        })
    }

    /// Slowness is judged against another member, since a thin uplink makes all mirrors slow alike.
    fn note_stragglers(&mut self, now: Duration) {
        let Some(latest) = self.members().map(|mirror| mirror.latest_stamp).max() else { return };
        for mirror in &mut self.mirrors {
            let still = mirror.behind.filter(|&(stamp, _)| mirror.owes(stamp));
            mirror.behind = still.or(mirror.owes(latest).then_some((latest, now)));
        }
    }
}

#[cfg(test)]
mod drop_tests;
#[cfg(test)]
mod tests;
