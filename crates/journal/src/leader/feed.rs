//! Sends entries to mirrors. Those that are level with each other share one datagram.

use super::witness;
use crate::{
    Result,
    log::Log,
    manifest::Member,
    mirrors::{Mirrors, Peers, Reply},
};
use sealrun_link::timing::backoff;
use sealrun_parcel::Wanted;
use sealrun_protocol::{
    Address,
    mirror::{Answer, Ballot, ToMirror},
};
use sealrun_storage::Disk;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    time::Duration,
};

/// A single larger entry travels alone.
const DATA_BYTES: usize = 192 * 1024;
/// What may be unacknowledged by one mirror. A busy worker writes 25 MB/s, and a busy relay's round
/// trip can take 300 ms.
const WINDOW_BYTES: usize = 8 << 20;
/// For one that is sent committed entries. On a thin uplink, more would delay the new ones.
const CATCH_UP_BYTES: usize = 2 << 20;
const WINDOW_CALLS: usize = 100;
/// Replies never come together, so a mirror may go this far past its window to share another's
/// datagram. Otherwise each would get a copy of its own just when the uplink is full.
const SHARING_PERCENT: usize = 125;
/// After a change of link, this much is sent again at once. For more, the mirror is asked what it lacks.
const BLIND_RESEND_BYTES: usize = 32 * 1024;
/// A timeout may be only a delay, so the limit then is one packet, which the question would take too.
const PACKET_BYTES: usize = 1200;
/// Setbacks in a row after which a mirror is sent entries ever less often.
const FREE_SETBACKS: u32 = 3;
const FIRST_REST: Duration = Duration::from_millis(10);
const ROLLBACK_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(2);
/// How long a holder may lag behind the other, and its own round trip, before the witness stands in.
const LEAST_GRACE: Duration = Duration::from_millis(25);
const LONGEST_GRACE: Duration = Duration::from_millis(200);
/// A witness is sent what it lacks this long after the commit, so that many entries share a datagram.
const WITNESS_LAG: Duration = Duration::from_secs(1);
/// The same in a rush, while it lacks so few entries that it could stand in just as soon.
const WITNESS_LAG_IN_A_RUSH: Duration = Duration::from_secs(5);
const FEW_ENTRIES: u64 = 8;

#[derive(Default)]
pub(super) struct Feed {
    followers: BTreeMap<Address, Follower>,
    witness: Option<Address>,
    /// Entries up to this one keep their results. Only later ones were committed by two of the
    /// present three members, which are not known to have lost anything since.
    pub whole_through: u64,
}

/// Holds no entries: whatever must be sent again is read from the log.
#[derive(Default)]
struct Follower {
    next: u64,
    acknowledged: u64,
    flights: VecDeque<Flight>,
    bytes: usize,
    resent_blindly: bool,
    /// The last entry that it has ever been sent.
    highest_sent: u64,
    /// The last that it has ever claimed to hold. No later one was committed with its help.
    highest_held: u64,
    setbacks: u32,
    rest_until: Duration,
    /// Since when it has lacked committed entries that it never held.
    owed_since: Option<Duration>,
    /// The last entry that [`Feed::complete`] began with, and when to try that again.
    completing: (u64, Duration),
    /// The entries whose results it needs before it can take the next one.
    lacks: Vec<u64>,
    /// The entry that it last refused for that, and the first of them.
    last_refusal: (u64, u64),
}

struct Flight {
    call: u64,
    first: u64,
    last: u64,
    bytes: usize,
    sent_at: Duration,
    /// When a mirror first answered this call, or a later one.
    overtaken_at: Option<Duration>,
}

impl Feed {
    /// `lacks` is an entry that the mirror is known not to have, however long its log is.
    pub fn handle_reply(&mut self, reply: &Reply, (matched, lacks): (u64, u64), peers: &Peers) {
        let (Some(follower), Some(state)) =
            (self.followers.get_mut(&reply.from), peers.state(reply.from))
        else {
            return;
        };
        let held = match reply.body.answer {
            Answer::Appended(position) => position.seq.min(state.last.seq).max(matched),
            _ => matched,
        };
        let now = peers.clock.now();
        while let Some(flight) = follower.flights.pop_front_if(|flight| flight.last <= held) {
            follower.bytes -= flight.bytes;
            (follower.acknowledged, follower.setbacks) = (flight.last, 0);
        }
        if matched >= follower.next {
            // What was given up for lost was only late.
            (follower.acknowledged, follower.next) = (matched, matched + 1);
        }
        follower.resent_blindly = false;
        follower.highest_held = follower.highest_held.max(state.last.seq);
        let (wanted, mut lost) = (state.last.seq.saturating_add(1), None);
        match follower.flights.front() {
            // It was rolled back.
            None => follower.next = follower.next.min(wanted).min(lacks),
            Some(oldest)
                if oldest.call == reply.body.call
                    && let Answer::Lacks(seqs) = &reply.body.answer =>
            {
                let refusal = (oldest.first, seqs.first().copied().unwrap_or_default());
                follower.rewind(oldest.first);
                follower.lacks.clone_from(seqs);
                if std::mem::replace(&mut follower.last_refusal, refusal) >= refusal {
                    follower.set_back(now);
                }
            }
            // Replies come in order, so the oldest flight was lost or turned away.
            Some(oldest) if oldest.call <= reply.body.call => {
                let gap = oldest.call == reply.body.call && reply.body.answer == Answer::Gap;
                let diverged = gap && oldest.first <= reply.body.state.last.seq.saturating_add(1);
                let back = if diverged { 8u64.saturating_pow(follower.setbacks) } else { 0 };
                lost = Some(oldest.call).filter(|_| !diverged && follower.setbacks == 0);
                follower.rewind(oldest.first.saturating_sub(back).min(wanted));
                follower.set_back(now);
            }
            Some(_) => {}
        }
        if follower.next <= follower.acknowledged {
            // Else a mirror could have the log sent again and again by denying what it confirmed.
            follower.acknowledged = follower.next.saturating_sub(1);
            follower.rest_until = follower.rest_until.max(now + ROLLBACK_REST);
        }
        // It was one datagram, so those that have yet to confirm it have most likely lost it too.
        if let Some(call) = lost {
            self.followers.values_mut().for_each(|follower| follower.take_back(call));
        }
        let flights = self.followers.values_mut().flat_map(|follower| &mut follower.flights);
        for flight in flights.filter(|flight| flight.call <= reply.body.call) {
            flight.overtaken_at.get_or_insert(now);
        }
    }

    /// Sends each of `to` what it lacks and has a window for. A commit needs `quorum` of them.
    /// Nothing before `first_seq` is sent.
    pub fn pump<D: Disk>(
        &mut self,
        to: &[&Member],
        (ballot, first_seq, committed): (Ballot, u64, u64),
        quorum: usize,
        log: &mut Log<D>,
        mirrors: &mut Mirrors,
    ) -> Result<()> {
        let peers = &mirrors.peers;
        // One that is not fed just now keeps its window, or it could get a new one at will.
        self.followers.retain(|&address, _| peers.get(address).is_some());
        let Ok(up_since) = peers.link else { return Ok(()) };
        let (end, sendable) = (log.last().seq, log.sendable());
        for member in to {
            let Some(peer) = peers.get(member.address) else { continue };
            let held = peer.state.as_ref().map_or(0, |state| state.last.seq);
            let new = || Follower { next: held.min(end - 1) + 1, ..Follower::default() };
            let follower = self.followers.entry(member.address).or_insert_with(new);
            let small = follower.bytes <= BLIND_RESEND_BYTES && !follower.resent_blindly;
            let is_late = peer.strikes == 1 && follower.bytes <= PACKET_BYTES;
            let seems_lost = |oldest: &&Flight| is_late || oldest.sent_at < up_since;
            if let Some(oldest) = follower.flights.front().filter(|it| small && seems_lost(it)) {
                follower.rewind(oldest.first);
                follower.resent_blindly = true;
            }
            follower.next = follower.next.max(first_seq);
        }
        let resting = self.resting_witness(to, (committed, log.last_bulky), mirrors);
        let peers = &mut mirrors.peers;
        let mut send = |feed: &mut Self, group: &[&Member], seqs, is_witness, peers: &mut Peers| {
            feed.send(group, (seqs, is_witness), (ballot, first_seq, committed), log, peers)
        };
        for member in to {
            let is_resting = resting == Some(member.address);
            while let Some(first) = self.next_to_witness(member, is_resting, committed, peers) {
                send(self, &[member], first..=committed, true, peers)?;
            }
        }
        let to = Vec::from_iter(to.iter().copied().filter(|member| {
            let follower = self.followers.get(&member.address);
            resting != Some(member.address) || follower.is_some_and(|it| it.next <= it.highest_held)
        }));
        let mut resent_to = BTreeMap::new();
        while let Some((first, group)) = self.next_group(&to, (committed, sendable), quorum, peers)
        {
            let has_left = self.followers.values().any(|it| first <= it.highest_sent);
            let seqs = first..=peers.unsent.last_that_fits().clamp(first, sendable);
            if send(self, &group, seqs, false, peers)? > committed && has_left {
                resent_to.extend(group.into_iter().map(|member| (member.address, member)));
            }
        }
        // A commit has waited once already. Replies come in order, so the probe's shows a
        // second loss after one round trip, and not after a longer timeout.
        if !resent_to.is_empty() {
            peers.send(
                &Vec::from_iter(resent_to.into_values()),
                &ToMirror::Probe,
                Default::default(),
            );
        }
        Ok(())
    }

    /// Sends again the entries whose results a mirror was not given, one datagram at a time.
    pub fn complete<D: Disk>(
        &mut self,
        to: &[&Member],
        (ballot, first_seq): (Ballot, u64),
        log: &mut Log<D>,
        peers: &mut Peers,
    ) -> Result<()> {
        for member in to {
            let Some(peer) = peers.get(member.address).filter(|it| !it.is_silent()) else {
                continue;
            };
            let Some(follower) = self.followers.get_mut(&member.address) else { continue };
            let held = first_seq.max(log.whole_from())..=follower.acknowledged;
            let lacks = peer.state.as_ref().and_then(|state| state.lacks_from);
            let Some(first) = lacks.filter(|first| held.contains(first)) else { continue };
            let (last_first, retry_at) = follower.completing;
            if peers.link.is_ok() && (first > last_first || peers.clock.reached(retry_at)) {
                supply(member, first..=*held.end(), ballot, log, peers)?;
                follower.completing = (first, peers.clock.now() + LONGEST_REST);
            }
        }
        Ok(())
    }

    /// The witness, if it is to be left out of commits just now.
    fn resting_witness(
        &mut self,
        to: &[&Member],
        (committed, last_bulky): (u64, u64),
        mirrors: &Mirrors,
    ) -> Option<Address> {
        if last_bulky <= self.whole_through {
            return None;
        }
        let can_hold = |member: &Member| {
            let follower = self.followers.get(&member.address);
            follower.is_some_and(|follower| follower.can_hold(member.address, &mirrors.peers))
        };
        let holds =
            |witness| to.iter().filter(|it| Some(it.address) != witness).all(|it| can_hold(it));
        // A new choice in the middle of a commit would have its entries sent to all three.
        let is_between_commits = self.followers.values().all(|it| it.highest_sent <= committed);
        if is_between_commits || !holds(self.witness) {
            self.witness = witness::choose(to, self.witness, can_hold, mirrors);
        }
        let next = self.followers.get(&self.witness?)?.next;
        // Only later entries can go to it without results. Until then it is fed like any other.
        let may_lag = self.whole_through + 1..=last_bulky;
        self.witness.filter(|_| may_lag.contains(&next) && holds(self.witness))
    }

    /// The first committed entry that a mirror has never held, if it is time to send it.
    fn next_to_witness(
        &mut self,
        member: &Member,
        is_resting: bool,
        committed: u64,
        peers: &Peers,
    ) -> Option<u64> {
        let follower = self.followers.get_mut(&member.address)?;
        let whole_through = self.whole_through.max(follower.highest_held);
        if follower.next <= whole_through || follower.next > committed {
            follower.owed_since = None;
            return None;
        }
        let since = *follower.owed_since.get_or_insert(peers.clock.now());
        let lag = match is_resting && !peers.is_stopping {
            true if peers.is_rush && committed - follower.next < FEW_ENTRIES => {
                WITNESS_LAG_IN_A_RUSH
            }
            true => WITNESS_LAG,
            false => Duration::ZERO,
        };
        let is_due = peers.clock.reached(follower.rest_until.max(since + lag));
        (is_due && !peers.is_silent(member.address) && follower.has_window(committed, 100))
            .then_some(follower.next)
    }

    /// Sends one datagram of these entries. Returns the last that fitted.
    fn send<D: Disk>(
        &mut self,
        group: &[&Member],
        (seqs, is_witness): (RangeInclusive<u64>, bool),
        (ballot, first_seq, committed): (Ballot, u64, u64),
        log: &mut Log<D>,
        peers: &mut Peers,
    ) -> Result<u64> {
        let (first, sent_at) = (*seqs.start(), peers.clock.now());
        let (restart, frees) = (first == first_seq, log.is_needed_for_room(first, committed));
        let mut backed_from = (!is_witness).then(|| log.whole_from());
        for member in group {
            let follower = self.followers.entry(member.address).or_default();
            let (mut lacks, mut bytes) = (std::mem::take(&mut follower.lacks), 0);
            lacks.retain(|seq| !is_witness && (log.whole_from()..first).contains(seq));
            if !lacks.is_empty() && peers.state(member.address).is_some_and(|it| it.short_of_space)
            {
                // The deletions that would make room wait behind these entries. So it takes the
                // bare pointers, and the holders that lag must not go without the results.
                (backed_from, self.whole_through) = (None, log.last().seq);
                continue;
            }
            for seq in lacks {
                if bytes < CATCH_UP_BYTES {
                    bytes += supply(member, seq..=seq, ballot, log, peers)?;
                }
            }
        }
        // One whose log ends before `first_seq` is about to drop it.
        let held_from = |member: &&Member| match peers.state(member.address) {
            Some(state) if state.last.seq >= first_seq && !restart => state.first_seq,
            _ => first_seq,
        };
        let held_from = group.iter().map(held_from).max().unwrap_or(first_seq);
        let (data, last) = log.data(seqs, Wanted { held_from, is_witness }, DATA_BYTES)?;
        let bytes = data.len();
        let append = ToMirror::Append { ballot, restart, frees, backed_from };
        let call = peers.send(group, &append, data.into());
        for member in group {
            let follower = self.followers.entry(member.address).or_default();
            follower.highest_sent = follower.highest_sent.max(last);
            let overtaken_at = None;
            follower.flights.push_back(Flight { call, first, last, bytes, sent_at, overtaken_at });
            (follower.next, follower.bytes) = (last + 1, follower.bytes + bytes);
        }
        Ok(last)
    }

    /// The entry to send next, and the mirrors that share its datagram.
    fn next_group<'a>(
        &self,
        to: &[&'a Member],
        (committed, end): (u64, u64),
        quorum: usize,
        peers: &Peers,
    ) -> Option<(u64, Vec<&'a Member>)> {
        let next = |member: &Member| self.followers.get(&member.address).map(|it| it.next);
        let ready = |member: &Member, percent| {
            let follower = self.followers.get(&member.address)?;
            let has_work = follower.next <= end && follower.has_window(committed, percent);
            (has_work && peers.clock.reached(follower.rest_until)).then_some(follower.next)
        };
        // A silent one may only be slow, so it shares what others are sent, and gets nothing of its own.
        let answering = to.iter().filter(|member| !peers.is_silent(member.address));
        // Too few for a commit would gain nothing by going ahead of the others.
        let is_worthwhile = |&first: &u64| {
            let level = || answering.clone().filter(|m| next(m) == Some(first));
            let takers = level().filter(|m| ready(m, SHARING_PERCENT).is_some()).count();
            let ahead = to.iter().filter(|m| next(m) > Some(first)).count();
            takers == level().count() || takers + ahead >= quorum.min(to.len())
        };
        // The furthest ahead go first, because a commit waits for them.
        let first = answering.clone().filter_map(|m| ready(m, 100)).filter(is_worthwhile).max()?;
        let shares = |member: &&Member| ready(member, SHARING_PERCENT) == Some(first);
        Some((first, to.iter().copied().filter(shares).collect()))
    }
}

impl Follower {
    fn has_window(&self, committed: u64, percent: usize) -> bool {
        let bytes = if self.next > committed { WINDOW_BYTES } else { CATCH_UP_BYTES };
        let calls = if self.setbacks < FREE_SETBACKS { WINDOW_CALLS } else { 1 };
        self.bytes < bytes * percent / 100 && self.flights.len() < calls * percent / 100
    }

    /// Whether commits may wait for it. It is judged against the others, since a delay or a loss
    /// that they share is the line's, and another copy would only add to that.
    fn can_hold(&self, address: Address, peers: &Peers) -> bool {
        let Some(peer) = peers.get(address) else { return false };
        let trip = peer.round_trip().unwrap_or_default();
        let (grace, is_gone) = match peers.is_rush {
            true => {
                ((trip * 2).clamp(LONGEST_GRACE, witness::UNEVENNESS_OF_A_RUSH), peer.is_silent())
            }
            false => ((trip / 2).clamp(LEAST_GRACE, LONGEST_GRACE), peer.is_overdue()),
        };
        let is_late = |oldest: &Flight| {
            let due = oldest.overtaken_at.map(|at| at.max(oldest.sent_at + trip));
            due.is_some_and(|due| peers.clock.reached(due + grace))
        };
        let has_room = peer.state.as_ref().is_some_and(|state| !state.short_of_space);
        // It would first have to be sent results that the other two may have.
        let lacks_results = self.last_refusal.0 > self.acknowledged;
        has_room
            && !lacks_results
            && !is_gone
            && self.setbacks <= 1
            && !self.flights.front().is_some_and(is_late)
    }

    /// Treats this call and all later ones as lost, if it is unconfirmed.
    fn take_back(&mut self, call: u64) {
        let Some(index) = self.flights.iter().position(|flight| flight.call == call) else {
            return;
        };
        self.next = self.flights[index].first;
        self.bytes -= self.flights.drain(index..).map(|flight| flight.bytes).sum::<usize>();
    }

    fn rewind(&mut self, next: u64) {
        self.flights.clear();
        (self.next, self.bytes) = (next, 0);
    }

    fn set_back(&mut self, now: Duration) {
        self.setbacks = self.setbacks.saturating_add(1);
        if let Some(excess) = self.setbacks.checked_sub(FREE_SETBACKS) {
            self.rest_until = now + backoff(FIRST_REST, excess, LONGEST_REST);
        }
    }
}

/// Sends one datagram of entries that a mirror has, with all their results. Returns its length.
fn supply<D: Disk>(
    member: &Member,
    seqs: RangeInclusive<u64>,
    ballot: Ballot,
    log: &mut Log<D>,
    peers: &mut Peers,
) -> Result<usize> {
    let (data, _) = log.data(seqs, Wanted::ALL, DATA_BYTES)?;
    let (call, bytes) =
        (ToMirror::Append { ballot, restart: false, frees: false, backed_from: None }, data.len());
    peers.send(&[member], &call, data.into());
    Ok(bytes)
}
