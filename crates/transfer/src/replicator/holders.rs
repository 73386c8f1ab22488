//! Chooses the mirrors that hold a blob: a quorum and no more, which is two of three.
//!
//! The bytes reach the worker's own node anyway, and that of a client to which they are pushed. So
//! the mirrors there come first. A holder that fails is replaced, and so is a copy that is lost.

use super::{
    Replicator,
    fetches::Offer,
    mirror::{Health, Mirror},
};
use crate::{
    pieces::{Pieces, count, subtract},
    wire::Urgency,
};
use sealrun_protocol::{Address, BlobId, Hash, quorum, route::MirrorInfo};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

/// To replace a holder is to copy again all that it has, so the more that is, the longer it may lag.
const WAIT_PER_PIECE: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// A holder that is down is seldom back before so few pieces, 8 MiB, could be sent again.
pub(super) const FEW_PIECES: usize = 64;
/// For one fetch, so that an order stays small.
const MAX_SOURCES: usize = 4;

/// What the relay says of where everybody is. It is only a hint.
#[derive(Default)]
pub struct Map {
    own_node: Option<u64>,
    /// Each mirror's node, and whether that is up.
    pub(super) mirrors: BTreeMap<Address, (Option<u64>, bool)>,
}

/// Spreads blobs evenly. Workers and mirrors both go by it, and so repair a blob on the same member.
pub fn holder_rank(blob: BlobId, mirror: Address) -> Hash {
    Hash::labelled("holder", &[&blob.0, &mirror.0])
}

impl Replicator {
    /// Lets mirrors fetch from each other. These do so only from one another, since a mirror cannot
    /// check a piece, and the relay's could give them false ones.
    pub fn set_labs_own(&mut self, mirrors: Vec<Address>) {
        self.labs_own = Some(mirrors);
    }

    pub fn set_own_node(&mut self, node: u64) {
        self.map.own_node = Some(node);
        self.reconsider();
    }

    pub fn set_nodes(&mut self, nodes: &[MirrorInfo]) {
        let place = |it: &MirrorInfo| Some((it.keys.as_ref()?.address(), (it.id, it.up)));
        self.map.mirrors = nodes.iter().filter_map(place).collect();
    }

    /// The members that have all of it.
    pub fn holders(&self, blob: BlobId) -> Vec<Address> {
        let count = self.blobs.get(&blob).map(|tracked| tracked.item.count);
        let whole = self.members().filter(|it| count.is_some_and(|count| it.has_all(blob, count)));
        whole.map(|mirror| mirror.address).collect()
    }

    /// How many of its first pieces a quorum of the members has reported.
    pub fn pieces_on_quorum(&self, blob: BlobId) -> u32 {
        let from_start = |it: &Mirror| Some(it.copies.get(&blob)?.get(&0)?.end);
        let mut ends = Vec::from_iter(self.members().map(|it| from_start(it).unwrap_or(0)));
        ends.sort_by_key(|&end| Reverse(end));
        ends.get(quorum::size(ends.len()) - 1).copied().unwrap_or(0)
    }

    /// What the mirrors that still answer have of it between them.
    pub fn pieces_within_reach(&self, blob: BlobId, now: Duration) -> Pieces {
        let sources = self.mirrors.iter().filter(|it| it.is_source(now));
        sources.filter_map(|it| it.copies.get(&blob)).flat_map(Pieces::iter).cloned().collect()
    }

    /// The blobs that lacked a holder at the last [`Self::place_blobs`].
    pub fn short(&self) -> &BTreeSet<BlobId> {
        &self.short
    }

    /// Whether each member that is up has confirmed the readers of every blob that it may hold.
    pub fn are_readers_stored(&self) -> bool {
        self.members().filter(|mirror| mirror.health < Health::Failing).all(|mirror| {
            // It may never answer for a blob that it has failed to store.
            let mut open = mirror.questions.difference(&mirror.refused);
            !open.any(|blob| self.blobs.contains_key(blob) && mirror.may_hold(*blob))
        })
    }

    pub(super) fn reconsider(&mut self) {
        self.to_place.extend(&self.short);
    }

    /// Acts on all that has changed since the last call.
    pub fn place_blobs(&mut self, now: Duration) {
        self.resume_withdrawn(now);
        let mut has_changed = false;
        for mirror in &mut self.mirrors {
            let is_up = self.map.mirrors.get(&mirror.address).is_none_or(|&(_, is_up)| is_up);
            has_changed |= mirror.judge(is_up, now);
        }
        if has_changed {
            self.reconsider();
        }
        // These come last, once it is known whether any other needs a repair.
        let (mut spares, others): (BTreeSet<_>, _) =
            mem::take(&mut self.to_place).into_iter().partition(|&blob| self.is_due_a_spare(blob));
        others.into_iter().for_each(|blob| self.place(blob, false, now));
        if spares.is_empty() && self.put_off_spares.is_empty() {
            return;
        }
        let is_repair = |blob: &BlobId| {
            self.blobs.get(blob).is_some_and(|it| !it.is_awaited) && self.status(*blob).recoverable
        };
        let may_spare = !self.short.difference(&spares).any(is_repair);
        match may_spare {
            true => spares.append(&mut self.put_off_spares),
            false => self.put_off_spares.extend(&spares),
        }
        spares.into_iter().for_each(|blob| self.place(blob, may_spare, now));
    }

    fn lacking(&self, blob: BlobId) -> usize {
        quorum::size(self.members().count()).saturating_sub(self.holders(blob).len())
    }

    fn is_due_a_spare(&self, blob: BlobId) -> bool {
        self.blobs.get(&blob).is_some_and(|it| it.item.wants_spare.is_some())
            && self.lacking(blob) == 0
    }

    fn place(&mut self, blob: BlobId, may_spare: bool, now: Duration) {
        let lacking = self.lacking(blob);
        let is_due = lacking > 0;
        let is_due = is_due && self.supplier(blob).is_none();
        let chosen = if is_due { self.candidates(blob, lacking, now) } else { Vec::new() };
        let offers = Vec::from_iter(self.mirrors.iter().map(|mirror| {
            let urgency = self.urgency(blob, mirror, &chosen, may_spare && !is_due)?;
            self.offer(blob, mirror, urgency, |it| it.is_source(now))
        }));
        let Some(tracked) = self.blobs.get_mut(&blob) else { return };
        match lacking {
            0 => self.short.remove(&blob),
            _ => self.short.insert(blob),
        };
        for (mirror, offer) in self.mirrors.iter_mut().zip(offers) {
            let is_chosen = chosen.contains(&mirror.address);
            let was_chosen = tracked.chosen.contains(&mirror.address);
            if was_chosen && !is_chosen && mirror.health == Health::Slow {
                tracked.too_slow.push(mirror.address);
            }
            mirror.assign(tracked, is_chosen, offer, self.families.has(blob));
            if is_due && chosen.is_empty() && mirror.absent {
                mirror.ask([blob], now);
            }
            if lacking == 0 {
                mirror.refused.remove(&blob);
            }
        }
        tracked.chosen = chosen;
    }

    /// `None` if the mirror is to fetch none of the blob.
    fn urgency(
        &self,
        blob: BlobId,
        mirror: &Mirror,
        chosen: &[Address],
        may_spare: bool,
    ) -> Option<Urgency> {
        let tracked = self.blobs.get(&blob)?;
        if !chosen.contains(&mirror.address) {
            let wants_spare = tracked.item.wants_spare.is_some();
            (wants_spare && may_spare && !mirror.former).then_some(Urgency::Spare)
        } else if tracked.is_awaited && !(tracked.prefers_fetches && tracked.rank.is_early) {
            (tracked.item.count as usize > FEW_PIECES
                || tracked.prefers_fetches
                || self.families.has(blob))
            .then_some(Urgency::Awaited)
        } else {
            Some(Urgency::Repair)
        }
    }

    /// What the other mirrors that count as well could give this one.
    fn offer(
        &self,
        blob: BlobId,
        to: &Mirror,
        urgency: Urgency,
        is_well: impl Fn(&Mirror) -> bool,
    ) -> Option<Offer> {
        let labs_own = self.labs_own.as_ref()?;
        let is_trusted =
            |it: &Mirror| labs_own.contains(&it.address) || !labs_own.contains(&to.address);
        let others = self.mirrors.iter().filter(|it| it.address != to.address && is_trusted(it));
        let well = others.filter(|it| is_well(it) && it.pieces_of(blob) > 0);
        let mut sources = Vec::from_iter(well);
        sources.sort_by_key(|it| Reverse(it.pieces_of(blob)));
        sources.truncate(MAX_SOURCES);
        let pieces = sources.iter().flat_map(|it| it.will_have(blob)).collect();
        Some(Offer { sources: sources.iter().map(|it| it.address).collect(), pieces, urgency })
    }

    /// Whether it is down, and another member could fetch most of what it is known to have.
    fn is_replaceable(&self, blob: BlobId, mirror: &Mirror) -> bool {
        let is_well = |it: &Mirror| it.health < Health::Failing;
        let (mut only_there, mut offered) = (0, 0);
        for &blob in self.families.kin(&blob).iter().filter(|_| mirror.is_down) {
            let Some(offer) = self.offer(blob, mirror, Urgency::Awaited, is_well) else { break };
            let mut alone: Pieces = mirror.copies.get(&blob).cloned().unwrap_or_default();
            subtract(&mut alone, &offer.pieces);
            only_there += count(&alone);
            offered += count(&offer.pieces);
        }
        only_there < offered
    }

    /// The `lacking` best members that lack some of it. None while one may yet say that it has it.
    fn candidates(&self, blob: BlobId, lacking: usize, now: Duration) -> Vec<Address> {
        let Some(tracked) = self.blobs.get(&blob) else { return Vec::new() };
        let kin = self.families.kin(&blob);
        let of_kin = |mirror: &Mirror| kin.iter().map(|&it| mirror.pieces_of(it)).sum::<usize>();
        // No job waits for a retained result, and a node's restart must not move them all.
        let written_off = if tracked.is_awaited { Health::Failing } else { Health::Gone };
        // A mirror that has restarted reads what it has of a partial blob before it answers.
        // Until a quorum has answered, every holder may be among the silent, with nearly all of it.
        // After that, a silent one can only spare the emptiest of the quorum from catching up.
        let answered = self.members().filter(|it| it.copies.contains_key(&blob));
        let mut held = Vec::from_iter(answered.map(of_kin));
        held.sort_by_key(|&pieces| Reverse(pieces));
        let begun = match held.get(quorum::size(self.members().count()) - 1) {
            None => kin.iter().filter_map(|it| Some(self.blobs.get(it)?.item.count as usize)).sum(),
            Some(least) => held[0] - least,
        };
        let is_worth_waiting_for = |mirror: &Mirror, pieces: usize| {
            (!mirror.is_down || pieces > FEW_PIECES)
                && !self.is_replaceable(blob, mirror)
                && mirror.lag(now) < (WAIT_PER_PIECE * pieces as u32).min(LONGEST_WAIT)
        };
        let silent = self
            .members()
            .filter(|it| !it.copies.contains_key(&blob) && !it.refused.contains(&blob));
        let awaited = Vec::from_iter(
            silent.filter(|it| it.health < written_off || is_worth_waiting_for(it, begun)),
        );
        // One that is down may stay so for long, and has one copy at most.
        if awaited.iter().any(|it| tracked.is_awaited || it.is_source(now)) {
            return Vec::new();
        }
        let lacking = lacking.saturating_sub(awaited.len());
        let on_the_way = [self.map.own_node, self.pushes.node_of(blob)];
        // A repair does not come from here.
        let on_the_way = on_the_way.map(|node| node.filter(|_| tracked.is_awaited));
        let mut members = Vec::from_iter(self.members());
        members.retain(|mirror| !mirror.has_all(blob, tracked.item.count));
        members.retain(|mirror| awaited.iter().all(|it| it.address != mirror.address));
        members.sort_by_cached_key(|mirror| {
            let node = self.map.mirrors.get(&mirror.address).and_then(|&(node, _)| node);
            let held = of_kin(mirror);
            let has_begun = |blob: &BlobId| {
                self.blobs.get(blob).is_some_and(|it| it.chosen.contains(&mirror.address))
                    && mirror.may_hold(*blob)
            };
            (
                mirror.refused.contains(&blob),
                mirror.health >= Health::Failing && !is_worth_waiting_for(mirror, held),
                // Two slow ones would otherwise take turns, and each get all of it.
                mirror.health == Health::Slow || tracked.too_slow.contains(&mirror.address),
                !has_begun(&blob),
                Reverse((mirror.pieces_of(blob), held, held > 0 || kin.iter().any(has_begun))),
                on_the_way.map(|it| it.is_none() || it != node),
                holder_rank(self.families.name(blob), mirror.address),
            )
        });
        members.truncate(lacking);
        // What the other holder got meanwhile would cross the uplink twice.
        if members.iter().any(|it| it.absent && is_worth_waiting_for(it, of_kin(it))) {
            return Vec::new();
        }
        members.into_iter().map(|mirror| mirror.address).collect()
    }
}
