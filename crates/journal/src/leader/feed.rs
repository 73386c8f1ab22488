//! Sends entries to mirrors. Those that are level with each other share one datagram.

use crate::{
    Result,
    log::Log,
    manifest::Member,
    mirrors::{Peers, Reply},
};
use sealrun_link::timing::backoff;
use sealrun_protocol::{
    Address,
    mirror::{Answer, Ballot, ToMirror},
};
use sealrun_storage::Disk;
use std::{
    collections::{BTreeMap, VecDeque},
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
/// After a timeout or a change of link, this much is sent again at once. For more, the mirror is
/// asked what it lacks.
const BLIND_RESEND_BYTES: usize = 32 * 1024;
/// Setbacks in a row after which a mirror is sent entries ever less often.
const FREE_SETBACKS: u32 = 3;
const FIRST_REST: Duration = Duration::from_millis(10);
const ROLLBACK_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(2);
/// A mirror that confirms an entry this long after its commit is a straggler. What it is sent would
/// only lengthen its queue, be dropped, and be sent again.
const STRAGGLING: Duration = Duration::from_secs(2);
/// For this long, a straggler is sent nothing unless a commit needs it.
const LEFT_OUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Feed(BTreeMap<Address, Follower>);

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
    setbacks: u32,
    rest_until: Duration,
    left_out_until: Duration,
}

struct Flight {
    call: u64,
    first: u64,
    last: u64,
    bytes: usize,
    sent_at: Duration,
    /// When the others had committed all of it.
    committed_at: Option<Duration>,
}

impl Feed {
    /// `lacks` is an entry that the mirror is known not to have, however long its log is.
    pub fn handle_reply(&mut self, reply: &Reply, (matched, lacks): (u64, u64), peers: &Peers) {
        let (Some(follower), Some(state)) = (self.0.get_mut(&reply.from), peers.state(reply.from))
        else {
            return;
        };
        let held = match reply.body.answer {
            Answer::Appended(position) => position.seq.min(state.last.seq).max(matched),
            _ => matched,
        };
        let now = peers.clock.now();
        while let Some(flight) = follower.flights.pop_front_if(|flight| flight.last <= held) {
            if flight.committed_at.is_some_and(|at| now >= at + STRAGGLING) {
                follower.left_out_until = now + LEFT_OUT;
            }
            follower.bytes -= flight.bytes;
            (follower.acknowledged, follower.setbacks) = (flight.last, 0);
        }
        follower.resent_blindly = false;
        let (wanted, mut lost) = (state.last.seq.saturating_add(1), None);
        match follower.flights.front() {
            // It was rolled back.
            None => follower.next = follower.next.min(wanted).min(lacks),
            // Replies come in order, so the oldest flight was lost or turned away.
            Some(oldest) if oldest.call <= reply.body.call => {
                let gap = oldest.call == reply.body.call && reply.body.answer == Answer::Gap;
                let diverged = gap && oldest.first <= reply.body.state.last.seq.saturating_add(1);
                let back = if diverged { 8u64.saturating_pow(follower.setbacks) } else { 0 };
                lost = Some(oldest.call).filter(|_| !diverged && follower.setbacks == 0);
                follower.rewind(oldest.first.saturating_sub(back).min(wanted));
                follower.setbacks = follower.setbacks.saturating_add(1);
                if let Some(excess) = follower.setbacks.checked_sub(FREE_SETBACKS) {
                    follower.rest_until = now + backoff(FIRST_REST, excess, LONGEST_REST);
                }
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
            self.0.values_mut().for_each(|follower| follower.take_back(call));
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
        peers: &mut Peers,
    ) -> Result<()> {
        // One that is not fed just now keeps its window, or it could get a new one at will.
        self.0.retain(|&address, _| peers.get(address).is_some());
        let Ok(up_since) = peers.link else { return Ok(()) };
        let end = log.last().seq;
        for member in to {
            let Some(peer) = peers.get(member.address) else { continue };
            let held = peer.state.as_ref().map_or(0, |state| state.last.seq);
            let new = || Follower { next: held.min(end - 1) + 1, ..Follower::default() };
            let follower = self.0.entry(member.address).or_insert_with(new);
            let small = follower.bytes <= BLIND_RESEND_BYTES && !follower.resent_blindly;
            let seems_lost = |oldest: &&Flight| peer.strikes == 1 || oldest.sent_at < up_since;
            if let Some(oldest) = follower.flights.front().filter(|it| small && seems_lost(it)) {
                follower.rewind(oldest.first);
                follower.resent_blindly = true;
            }
            follower.next = follower.next.max(first_seq);
            for flight in follower.flights.iter_mut().take_while(|it| it.last <= committed) {
                flight.committed_at.get_or_insert(peers.clock.now());
            }
        }
        let to = self.without_stragglers(to, quorum, peers);
        let (now, mut resent_to) = (peers.clock.now(), BTreeMap::new());
        while let Some((first, group)) = self.next_group(&to, (committed, end), quorum, peers) {
            let restart = first == first_seq;
            // One whose log ends before `first_seq` is about to drop it.
            let held_from = |member: &&Member| match peers.state(member.address) {
                Some(state) if state.last.seq >= first_seq && !restart => state.first_seq,
                _ => first_seq,
            };
            let held_from = group.iter().map(held_from).max().unwrap_or(first_seq);
            let seqs = first..=peers.unsent.last_that_fits().max(first);
            let (data, last) = log.data(seqs, held_from, DATA_BYTES)?;
            let bytes = data.len();
            let frees = log.is_needed_for_room(first, committed);
            let call =
                peers.send(&group, &ToMirror::Append { ballot, restart, frees }, data.into());
            for member in group {
                let follower = self.0.entry(member.address).or_default();
                if first <= follower.highest_sent && last > committed {
                    resent_to.insert(member.address, member);
                }
                follower.highest_sent = follower.highest_sent.max(last);
                let committed_at = (last <= committed).then_some(now);
                follower.flights.push_back(Flight {
                    call,
                    first,
                    last,
                    bytes,
                    sent_at: now,
                    committed_at,
                });
                (follower.next, follower.bytes) = (last + 1, follower.bytes + bytes);
            }
        }
        // A commit has waited for one loss already. Replies come in order, so the probe's shows a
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

    /// Leaves them out only while a quorum of the others answers on time.
    fn without_stragglers<'a>(
        &self,
        to: &[&'a Member],
        quorum: usize,
        peers: &Peers,
    ) -> Vec<&'a Member> {
        let keeps_up = |member: &&Member| {
            self.0.get(&member.address).is_none_or(|it| peers.clock.reached(it.left_out_until))
        };
        let others: Vec<_> = to.iter().copied().filter(keeps_up).collect();
        let answering = others.iter().filter(|member| !peers.is_silent(member.address));
        if answering.count() >= quorum { others } else { to.to_vec() }
    }

    /// The entry to send next, and the mirrors that share its datagram.
    fn next_group<'a>(
        &self,
        to: &[&'a Member],
        (committed, end): (u64, u64),
        quorum: usize,
        peers: &Peers,
    ) -> Option<(u64, Vec<&'a Member>)> {
        let next = |member: &Member| self.0.get(&member.address).map(|it| it.next);
        let ready = |member: &Member, percent| {
            let follower = self.0.get(&member.address)?;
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
}
