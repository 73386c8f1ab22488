//! The holder of a term: it decides what is committed, and notices when it has been replaced.

mod feed;
mod handover;
mod losses;
mod membership;
mod placement;
mod restored;
mod witness;

use crate::{
    Result,
    election::ask_for_proof,
    log::Log,
    manifest::{Manifest, Member, contains},
    mirrors::{Mirrors, REPLICATION_FACTOR, Reply, has_majority, is_believable, is_open, knows},
};
use feed::Feed;
use losses::Loss;
use membership::Membership;
use restored::Doubt;
use sealrun_protocol::{
    Address,
    mirror::{Ballot, MirrorState, Position, ToMirror},
    quorum,
    timers::RIVAL_PATIENCE,
};
use sealrun_storage::Disk;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) struct Leader {
    ballot: Ballot,
    /// The record of this term. Nothing is committed by counting copies until it is.
    first_entry: u64,
    /// The last entry that it has taken for committed, or else the record of its term.
    relied_on: u64,
    /// Mirrors with no knowledge that may be filled. Any other must join through a change.
    admitted: BTreeSet<Address>,
    feed: Feed,
    membership: Membership,
    loss: Option<Loss>,
    has_noted_gap: bool,
    is_gap_due: bool,
    pub has_warned_of_strangers: bool,
    doubts: BTreeMap<Address, Doubt>,
    /// The oldest entry that mirrors must keep, once that is committed, and an entry by which all
    /// the older results that are still needed have been named again.
    head: Option<(Position, u64)>,

    /// Since when a minority has shown a higher term, and whether the rest were asked again.
    outbid: Option<(Duration, bool)>,
    rival_proven: bool,
    /// Where mirrors end in an entry of this term that this log lacks. A machine that was restored
    /// with its memory meets its own future so.
    strays: BTreeMap<Address, Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Secure,
    /// An entry shows that another copy has won a term.
    Deposed,
    /// Enough mirrors claim a higher term to stop every commit.
    Blocked,
    /// A rival got only a minority and gave up. Those mirrors need a higher term to follow again.
    Outbid,
}

impl Leader {
    pub fn new(ballot: Ballot, first_entry: u64, founders: Vec<Address>, now: Duration) -> Self {
        Self {
            ballot,
            first_entry,
            relied_on: first_entry,
            admitted: founders.into_iter().collect(),
            feed: Feed::default(),
            membership: Membership::new(now),
            loss: None,
            has_noted_gap: false,
            is_gap_due: false,
            has_warned_of_strangers: false,
            doubts: BTreeMap::new(),
            head: None,

            outbid: None,
            rival_proven: false,
            strays: BTreeMap::new(),
        }
    }

    pub fn term(&self) -> u64 {
        self.ballot.term
    }

    /// Whether a member is lost, as opposed to empty because it is only now being filled.
    pub fn is_lost(&self, member: &Member, mirrors: &Mirrors) -> bool {
        match self.admitted.contains(&member.address) {
            true => mirrors.is_gone(member),
            false => mirrors.is_lost(member),
        }
    }

    /// The last entry that is on this disk and on a majority of the members, or 0.
    pub fn committed<D: Disk>(&self, manifest: &Manifest, log: &Log<D>, mirrors: &Mirrors) -> u64 {
        let committed = self.on_majority(manifest, mirrors).min(log.synced());
        if mirrors.untold(manifest).next().is_some() {
            return 0;
        }
        if committed >= self.first_entry && manifest.joint().is_none() { committed } else { 0 }
    }

    /// The last entry that every member has, or 0.
    pub fn held_by_all(&self, manifest: &Manifest, mirrors: &Mirrors) -> u64 {
        manifest.members.iter().map(|member| self.counted(member, mirrors)).min().unwrap_or(0)
    }

    pub fn reaches_majority(&self, manifest: &Manifest, mirrors: &Mirrors, now: Duration) -> bool {
        let follows =
            |m: &Member| mirrors.peers.is_reachable(m.address, now) && self.counted(m, mirrors) > 0;
        has_majority(&manifest.members, follows) && manifest.satisfies_pins(mirrors, follows)
    }

    pub fn handle_reply<D: Disk>(
        &mut self,
        reply: &Reply,
        log: &mut Log<D>,
        mirrors: &Mirrors,
    ) -> Result<()> {
        let Some(state) = mirrors.peers.state(reply.from) else { return Ok(()) };
        if state.last.term == self.ballot.term && !log.includes(state.last)? {
            self.strays.insert(reply.from, state.last);
        } else {
            self.strays.remove(&reply.from);
        }
        let matched = self.held_in(state);
        if knows(state) && state.ballot == self.ballot {
            self.admitted.remove(&reply.from);
        }
        let has_term = state.ballot == self.ballot && state.last.term == self.ballot.term;
        let lacks = if has_term { u64::MAX } else { self.first_entry };
        self.feed.handle_reply(reply, (matched, lacks), &mirrors.peers);
        self.rival_proven |= log.is_rival(&reply.data, self.ballot.term)?;
        Ok(())
    }

    /// Judges the mirrors' latest word. Nothing else may be done unless it is secure.
    pub fn standing(&mut self, manifest: &Manifest, mirrors: &mut Mirrors) -> Standing {
        let term = self.ballot.term;
        let ahead =
            |m: &Member| mirrors.peers.state(m.address).is_some_and(|s| s.ballot.term > term);
        let ahead = |m: &Member| ahead(m) && !mirrors.dead.contains(&m.address);
        let usable = |m: &Member| !ahead(m) && !self.is_lost(m, mirrors);
        if self.rival_proven {
            return Standing::Deposed;
        } else if manifest.members.iter().any(ahead) && !has_majority(&manifest.members, usable) {
            return Standing::Blocked;
        }
        let within_reach = |(address, state): (Address, &MirrorState)| {
            let believable = state.ballot.term > term && is_believable(state.ballot.term, term);
            believable && mirrors.peers.is_answering(address) && !mirrors.dead.contains(&address)
        };
        if !mirrors.peers.states().any(within_reach) {
            self.outbid = None;
            return Standing::Secure;
        }
        let now = mirrors.peers.clock.now();
        let (since, asked_again) = self.outbid.unwrap_or_else(|| {
            mirrors.peers.probe_all();
            (now, false)
        });
        let waited = mirrors.peers.clock.reached(since + RIVAL_PATIENCE);
        self.outbid = Some((since, waited));
        if waited && !asked_again {
            mirrors.peers.probe_all();
        }
        // A majority that still follows after the wait shows that the rival has not won.
        let confirms = |m: &Member| {
            let fresh =
                mirrors.peers.get(m.address).is_some_and(|p| p.heard_at >= since + RIVAL_PATIENCE);
            fresh && self.matched(m, mirrors) > 0
        };
        match has_majority(&manifest.members, confirms) {
            true => Standing::Outbid,
            false => Standing::Secure,
        }
    }

    /// Changes members if need be, and sends mirrors what they lack. `first_seq` is committed.
    pub fn advance<D: Disk>(
        &mut self,
        (first_seq, committed): (u64, u64),
        log: &mut Log<D>,
        mirrors: &mut Mirrors,
    ) -> Result<()> {
        self.note_gap(committed > self.relied_on, log);
        self.relied_on = self.relied_on.max(committed);
        let manifest = log.manifest().cloned().unwrap_or_default();
        if !mirrors.awaits_left(&manifest) {
            self.advance_membership(&manifest, log, mirrors);
        }
        self.note_awaited(log, mirrors);
        self.hear_late_witnesses(log, mirrors);
        self.repin(committed, log, mirrors);
        let manifest = log.manifest().cloned().unwrap_or_default();
        let followers: Vec<&Member> =
            manifest.active().filter(|m| self.may_feed(m, &manifest, mirrors)).collect();
        let committed = self.committed(&manifest, log, mirrors);
        // A handover needs a majority of two sets, so all are counted on.
        let quorum = if manifest.change.is_some() {
            usize::MAX
        } else {
            quorum::size(manifest.members.len())
        };
        let is_sound =
            |m: &&Member| mirrors.peers.state(m.address).is_some_and(|s| s.restored.is_none());
        // Holders are not made to back a pointer that reaches past a result which this log lacks.
        let is_steady = manifest.change.is_none()
            && log.whole_from() == log.first_seq()
            && manifest.members.len() == REPLICATION_FACTOR
            && manifest.members.iter().all(|m| followers.contains(&m) && is_sound(&m));
        if !is_steady || committed == 0 {
            self.feed.whole_through = log.last().seq;
        }
        self.feed.pump(&followers, (self.ballot, first_seq, committed), quorum, log, mirrors)?;
        let is_whole = |m: &Member| {
            mirrors.peers.is_answering(m.address)
                && mirrors.peers.state(m.address).is_some_and(|it| it.lacks_from.is_none())
        };
        let is_a_copy_going = mirrors.disk_goes_after.is_some() || !manifest.former.is_empty();
        // A smaller set has no copy to spare.
        if manifest.members.len() < REPLICATION_FACTOR
            || is_a_copy_going && !has_majority(&manifest.members, is_whole)
        {
            self.feed.complete(&followers, (self.ballot, first_seq), log, &mut mirrors.peers)?;
        }
        if self.head.is_none_or(|(head, _)| head.seq != first_seq) {
            self.head = Some((log.position(first_seq)?, log.manifest_seq()));
        }

        if committed >= log.manifest_seq() {
            mirrors.sets.recorded = manifest.set;
        }
        self.hand_over(&manifest, log, mirrors)?;
        for member in followers {
            if contains(&manifest.members, member.address) {
                mirrors.announce_set(&manifest, member);
            }
            let level = self.level_call(member, (&manifest, log.manifest_seq()), mirrors);
            let state = mirrors.peers.state(member.address);
            if let Some(call) = level.or_else(|| self.trim_call(state?)) {
                mirrors.peers.request(member, call);
            }
        }
        for old in &manifest.former {
            if mirrors.peers.state(old.address).is_some_and(knows) && !mirrors.is_gone(old) {
                mirrors.announce_set(&manifest, old);
            }
        }
        for mirror in Vec::from_iter(mirrors.untold(&manifest).cloned()) {
            mirrors.announce_set(&manifest, &mirror);
            mirrors.watch(&mirror);
        }
        if manifest.change.is_none() && committed >= log.manifest_seq() {
            self.redirect(&manifest, log.manifest_seq(), mirrors);
        }
        ask_for_proof(log, mirrors, |state| self.claims_rival(state));
        mirrors.fetch_left(&manifest, self.ballot);
        let alive = manifest.active().filter(|member| !mirrors.dead.contains(&member.address));
        mirrors.peers.send_heartbeats(alive);
        manifest.active().for_each(|member| mirrors.watch(member));
        Ok(())
    }

    /// Like [`Self::committed`], but where lost members make a majority impossible, the
    /// survivors do. This is what lets a live worker replace them.
    fn agreed<D: Disk>(&self, manifest: &Manifest, log: &Log<D>, mirrors: &Mirrors) -> u64 {
        let agreed = match has_majority(&manifest.members, |it| !self.is_lost(it, mirrors)) {
            true => self.on_majority(manifest, mirrors),
            false => self.survivors(&manifest.members, mirrors).map_or(0, |all| {
                all.iter().map(|member| self.counted(member, mirrors)).min().unwrap_or(u64::MAX)
            }),
        };
        agreed.min(log.synced())
    }

    fn on_majority(&self, manifest: &Manifest, mirrors: &Mirrors) -> u64 {
        let held = manifest.members.iter().map(|member| self.counted_in(manifest, member, mirrors));
        let on_majority = quorum::reached(held.clone()).unwrap_or(0);
        if manifest.pins.is_none() {
            return on_majority;
        }
        let is_safe = |&seq: &u64| {
            manifest.satisfies_pins(mirrors, |it| self.counted_in(manifest, it, mirrors) >= seq)
        };
        held.filter(is_safe).max().unwrap_or(0).min(on_majority)
    }

    fn repin<D: Disk>(&self, committed: u64, log: &mut Log<D>, mirrors: &Mirrors) {
        let seq = log.manifest_seq();
        let Some(manifest) = log.manifest() else { return };
        let has_cancels = || !mirrors.left.is_unrecorded && mirrors.has_read_left(manifest, seq);
        let may_pin =
            |member: &Member| committed.min(self.counted(member, mirrors)) >= seq && has_cancels();
        if let Some(next) = manifest.repinned(mirrors, may_pin) {
            log.append_manifest(self.term(), next);
        }
    }

    /// Nothing counts in a set that is being handed over, since the next may begin without it.
    fn counted_in(&self, manifest: &Manifest, member: &Member, mirrors: &Mirrors) -> u64 {
        let (state, set) = (mirrors.peers.state(member.address), manifest.set_id());
        let counts = state.is_some_and(|it| is_open(it, set)) && !mirrors.proposer.has_sealed(set);
        if counts { self.counted(member, mirrors) } else { 0 }
    }

    /// How far a mirror's word is believed.
    fn counted(&self, member: &Member, mirrors: &Mirrors) -> u64 {
        if self.is_doubted(member, mirrors) { 0 } else { self.matched(member, mirrors) }
    }

    /// How far a mirror holds this log, or 0 if that is short of this term.
    fn matched(&self, member: &Member, mirrors: &Mirrors) -> u64 {
        let state = mirrors.peers.state(member.address).filter(|_| !mirrors.is_gone(member));
        state.map_or(0, |state| self.held_in(state))
    }

    /// An entry of this term that this log has too implies all before it.
    fn held_in(&self, state: &MirrorState) -> u64 {
        let ours = state.ballot == self.ballot && state.last.term == self.ballot.term;
        if ours && knows(state) && !self.is_stray(state) { state.last.seq } else { 0 }
    }

    fn may_feed(&self, mirror: &Member, manifest: &Manifest, mirrors: &Mirrors) -> bool {
        let Some(state) = mirrors.peers.state(mirror.address) else { return false };
        let entitled =
            contains(&manifest.members, mirror.address) || self.membership.is_authorised();
        let follows = state.ballot.term <= self.ballot.term && !self.claims_rival(state);
        entitled && follows && !self.is_lost(mirror, mirrors)
    }

    fn trim_call(&self, state: &MirrorState) -> Option<ToMirror> {
        let (head, named) = self.head.filter(|(head, _)| self.held_in(state) >= head.seq)?;
        // An earlier trim would drop results that must then be sent again, but it may make the room.
        let is_time = self.held_in(state) >= named || state.short_of_space;
        (state.first_seq < head.seq && is_time).then_some(ToMirror::Trim(self.ballot, head))
    }

    fn claims_rival(&self, state: &MirrorState) -> bool {
        let same_term = state.last.term == self.ballot.term && !self.owns(state.ballot);
        knows(state) && (state.last.term > self.ballot.term || same_term || self.is_stray(state))
    }

    /// A mirror that was filled by others has the term, and no candidate.
    fn owns(&self, ballot: Ballot) -> bool {
        ballot == self.ballot || ballot == Ballot { candidate: 0, ..self.ballot }
    }

    fn is_stray(&self, state: &MirrorState) -> bool {
        self.strays.values().any(|&stray| stray == state.last)
    }
}
