//! Decides which piece to ask of which source.
//!
//! Every source that answers is used at once, each through its own window, so a fast one does
//! most of the work. One source is asked for the first pieces on trust, and the others are left
//! alone if that is all.

use super::{
    window::{Window, stamp},
    wire::MAX_PULL_PIECES,
};
use crate::pieces::{Pieces, pieces, subtract};
use sealrun_protocol::{route::Route, timers::LACK_PATIENCE};
use std::{collections::VecDeque, ops::Range, time::Duration};

/// Beyond this, a new source takes the place of the one that has been quiet for longest.
const MAX_SOURCES: usize = 16;
/// How long a source is not asked for a piece that it got wrong, or asked what it has again.
const SHUN: Duration = Duration::from_millis(500);
/// The same for a source that is being filled and has got nothing wrong.
const GROWTH_PAUSE: Duration = Duration::from_millis(40);
/// A source that gets this many pieces wrong between two reviews is not asked for any.
const MAX_SPOILED: usize = 32;
/// Each choice goes through all the missing ranges, so any beyond these wait. They fill any window.
const MAX_RANGES: usize = 512;
const ALL: Range<u32> = 0..u32::MAX;

#[derive(Default)]
pub struct Puller {
    /// Whether the sources are still being filled, and so should be asked often what they have.
    pub growing: bool,
    sources: Vec<Source>,
    /// Wanted, and not here yet.
    missing: Pieces,
    /// Missing, and in no window.
    unasked: Pieces,
    /// Wanted once fewer ranges are missing.
    later: VecDeque<Range<u32>>,
    turn: usize,
    /// Since when all the sources have said that they lack one of the missing pieces.
    lacked_since: Option<Duration>,
}

/// With no pieces it is a probe.
#[derive(Debug)]
pub struct Request {
    pub source: u32,
    pub route: Route,
    pub stamp: u64,
    pub pieces: Pieces,
}

struct Source {
    route: Route,
    /// Asked only for what no other source can give.
    reserve: bool,
    window: Window<u32>,
    has: Pieces,
    /// When it last said what it has.
    said_at: Option<Duration>,
    /// When to doubt `has`, and to forgive `spoiled`.
    review_at: Duration,
    spoiled: Pieces,
    heard_at: Duration,
    absent: bool,
    /// It has been asked something, or is about to be.
    is_tried: bool,
}

impl Puller {
    pub fn add_source(&mut self, route: Route, reserve: bool, now: Duration) {
        if self.sources.iter().any(|source| source.route == route) {
            return;
        }
        let (window, has, spoiled) = (Window::new(now), Pieces::new(), Pieces::new());
        let (said_at, review_at, heard_at, absent, is_tried) = (None, now, now, false, false);
        let new = Source {
            route,
            reserve,
            window,
            has,
            said_at,
            review_at,
            spoiled,
            heard_at,
            absent,
            is_tried,
        };
        if self.sources.len() < MAX_SOURCES {
            self.sources.push(new);
        } else if let Some(old) = self.sources.iter_mut().min_by_key(|source| source.heard_at) {
            let old = std::mem::replace(old, new);
            old.window.in_flight().for_each(|piece| self.ask_again(piece));
        }
    }

    /// The sources, each with whether it is a reserve.
    pub fn sources(&self) -> impl Iterator<Item = (Route, bool)> {
        self.sources.iter().map(|source| (source.route, source.reserve))
    }

    /// Takes a source that has said nothing yet to have everything, which saves a trip.
    pub fn presume(&mut self, route: Route) {
        for source in self.sources.iter_mut().filter(|s| s.route == route && !s.is_tried) {
            (source.has, source.is_tried) = (pieces(ALL), true);
            source.window.presume_live();
        }
    }

    /// `heard_at` says when a source last answered any transfer on this line.
    pub fn handle_heard(&mut self, heard_at: impl Fn(Route) -> Option<Duration>) {
        for source in &mut self.sources {
            heard_at(source.route).inspect(|&at| source.window.handle_heard(at));
        }
    }

    pub fn want(&mut self, pieces: &Pieces) {
        self.later.extend(pieces.iter().cloned());
        self.take_up_later();
    }

    pub fn is_done(&self) -> bool {
        self.missing.is_empty()
    }

    /// Whether every source has kept saying that it lacks a missing piece. Silence says nothing.
    pub fn is_hopeless(&self) -> bool {
        self.lacked_since.is_some_and(|since| {
            self.sources.iter().all(|source| source.said_at >= Some(since + LACK_PATIENCE))
        })
    }

    /// Leaves out a stalled source, whose pieces must not use up the others' budget.
    pub fn in_flight(&self) -> usize {
        let moving = self.sources.iter().filter(|source| !source.window.is_stalled());
        moving.map(|source| source.window.in_flight().len()).sum()
    }

    /// Returns whether the piece was missing. If it proves bad, call [`Self::handle_bad`].
    pub fn handle_piece(&mut self, source: u32, stamp: u64, piece: u32, now: Duration) -> bool {
        let at = source as usize;
        let Some(source) = self.sources.get_mut(at) else { return false };
        let fresh = self.missing.contains(&piece);
        if !source.window.in_flight().any(|asked| asked == piece) {
            source.window.handle_late();
            // It may be a replay, whose stamp says nothing about the path.
            if !fresh {
                return false;
            }
        }
        source.window.handle_answer(stamp, |asked| asked == piece, now);
        source.heard_at = now;
        if now >= source.review_at {
            source.spoiled.clear();
        }
        self.tell_others(at, stamp, now);
        self.take(piece)
    }

    /// The same for a piece from no source.
    pub fn take(&mut self, piece: u32) -> bool {
        let fresh = self.missing.contains(&piece);
        if fresh {
            self.missing.remove(piece..piece + 1);
            self.unasked.remove(piece..piece + 1);
            self.take_up_later();
        }
        fresh
    }

    pub fn handle_bad(&mut self, source: u32, piece: u32, now: Duration) {
        self.missing.insert(piece..piece + 1);
        self.ask_again(piece);
        if let Some(source) = self.sources.get_mut(source as usize) {
            if source.spoiled.is_empty() {
                source.review_at = now + SHUN;
            }
            source.spoiled.insert(piece..piece + 1);
            if source.spoiled.iter().map(|range| range.len()).sum::<usize>() >= MAX_SPOILED {
                source.spoiled.insert(ALL);
                source.review_at = now + SHUN * 4;
            }
        }
    }

    /// Of the pieces of one `blob`, the source has those that are `held`. It is taken to have each
    /// other blob until it says otherwise.
    pub fn handle_has(
        &mut self,
        source: u32,
        stamp: u64,
        (blob, held): (Range<u32>, Pieces),
        now: Duration,
    ) {
        self.tell_others(source as usize, stamp, now);
        let Some(source) = self.sources.get_mut(source as usize) else { return };
        source.window.handle_answer(stamp, |_| false, now);
        if source.said_at.is_none() {
            source.has = pieces(ALL);
        }
        source.has.remove(blob);
        source.has.extend(held);
        let lacked = source.window.withdraw(stamp, |piece| !source.has.contains(&piece));
        (source.heard_at, source.absent) = (now, false);
        source.said_at = Some(now);
        if now >= source.review_at {
            source.spoiled.clear();
            source.review_at = now + if self.growing { GROWTH_PAUSE } else { SHUN };
        }
        lacked.into_iter().for_each(|piece| self.ask_again(piece));
        let all_said = self.sources.iter().all(|s| s.said_at.is_some() && !s.absent);
        let is_lacked = all_said && !self.nowhere().is_empty();
        self.lacked_since = is_lacked.then(|| self.lacked_since.unwrap_or(now));
    }

    pub fn handle_absent(&mut self, route: Route, now: Duration) {
        for source in self.sources.iter_mut().filter(|source| source.route == route) {
            source.absent = true;
            source.window.handle_absent(now);
        }
    }

    /// Asks the sources again what they have.
    pub fn review(&mut self, now: Duration) {
        for source in self.sources.iter_mut().filter(|source| source.spoiled.is_empty()) {
            source.review_at = now;
            source.window.probe_soon(now);
        }
    }

    /// The link has a new connection.
    pub fn handle_up(&mut self, now: Duration) {
        self.sources.iter_mut().for_each(|source| source.window.handle_reset(now));
    }

    /// `budget` is how many pieces may be in flight in all.
    pub fn poll_request(&mut self, budget: usize, now: Duration) -> Option<Request> {
        for index in 0..self.sources.len() {
            while let Some(piece) = self.sources[index].window.poll_lost(now) {
                self.ask_again(piece);
            }
        }
        let spare = budget.saturating_sub(self.in_flight());
        // As in a window, wait until there is room for a few.
        let spare = if spare >= (budget / 4).min(8) { spare.min(MAX_PULL_PIECES) } else { 0 };
        // Equal turns would give a busy node as much as an idle one whenever the windows are not full.
        let count = self.sources.len();
        let mut order = Vec::from_iter((1..=count).map(|step| (self.turn + step) % count));
        order.sort_by_key(|&at| self.sources[at].window.usual_trip());
        // Pieces go first, since what is left decides whether to probe.
        for may_probe in [false, true] {
            for &at in &order {
                self.turn = at;
                let pieces = self.choose(&self.sources[self.turn], spare, now);
                let wants_answer = may_probe && self.wants_answer(&self.sources[self.turn], now);
                let source = &mut self.sources[self.turn];
                if !pieces.is_empty() || (may_probe && source.window.poll_probe(wants_answer, now))
                {
                    let each = pieces.iter().cloned().flatten();
                    each.for_each(|piece| source.window.handle_sent(piece, now));
                    subtract(&mut self.unasked, &pieces);
                    source.is_tried = true;
                    let (source, route) = (self.turn as u32, source.route);
                    return Some(Request { source, route, stamp: stamp(now), pieces });
                }
            }
        }
        None
    }

    /// The piece whose blob a probe of this source should ask about.
    pub fn in_doubt(&self, source: u32) -> u32 {
        let mut lacked = self.unasked.clone();
        subtract(&mut lacked, &self.sources[source as usize].has);
        let first = |pieces: &Pieces| Some(pieces.first()?.start);
        [&self.nowhere(), &lacked, &self.missing].into_iter().find_map(first).unwrap_or_default()
    }

    pub fn poll_timeout(&self, now: Duration) -> Option<Duration> {
        let review = |source: &Source| Some(source.review_at).filter(|&at| at > now);
        let window = |source: &Source| source.window.poll_timeout(self.wants_answer(source, now));
        self.sources.iter().flat_map(|source| [review(source), window(source)]).flatten().min()
    }

    fn choose(&self, source: &Source, spare: usize, now: Duration) -> Pieces {
        let room = source.window.room().min(spare);
        if room == 0 {
            return Pieces::new();
        }
        let mut choice = source.can_give(&self.unasked);
        for other in self.sources.iter().filter(|other| source.reserve && !other.reserve) {
            if other.window.size() > 0 {
                let theirs = other.can_give(&choice);
                subtract(&mut choice, &theirs);
            } else if !other.absent && !other.window.is_silent(now) {
                choice.clear();
            }
        }
        choice.into_iter().flatten().take(room).map(|piece| piece..piece + 1).collect()
    }

    /// Whether to ask a source that has nothing in flight what it has.
    fn wants_answer(&self, source: &Source, now: Duration) -> bool {
        let may_have_more =
            || now >= source.review_at && source.can_give(&self.unasked) != self.unasked;
        let is_needed = || {
            source.is_tried
                || !self.unasked.is_empty()
                || self.sources.iter().any(|other| other.window.is_stalled())
        };
        let is_witness = || self.sources.iter().any(|other| other.window.needs_witness());
        !self.is_done()
            && ((source.window.size() == 0 && is_needed()) || may_have_more() || is_witness())
    }

    fn nowhere(&self) -> Pieces {
        let mut nowhere = self.missing.clone();
        self.sources.iter().for_each(|source| subtract(&mut nowhere, &source.has));
        nowhere
    }

    fn take_up_later(&mut self) {
        while let Some(range) = self.later.pop_front_if(|_| self.missing.len() < MAX_RANGES) {
            self.missing.insert(range.clone());
            self.unasked.insert(range);
        }
    }

    fn tell_others(&mut self, answered: usize, stamp: u64, now: Duration) {
        let others = self.sources.iter_mut().enumerate().filter(|(at, _)| *at != answered);
        others.for_each(|(_, other)| other.window.handle_other(stamp, now));
    }

    fn ask_again(&mut self, piece: u32) {
        if self.missing.contains(&piece) {
            self.unasked.insert(piece..piece + 1);
        }
    }
}

impl Source {
    fn can_give(&self, pieces: &Pieces) -> Pieces {
        let mut can = pieces.intersection(&self.has).collect();
        subtract(&mut can, &self.spoiled);
        can
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sealrun_protocol::Rng;
    use std::collections::BTreeMap;

    const COUNT: u32 = 16_384;

    #[derive(Clone, Copy, PartialEq)]
    enum Peer {
        Good,
        Empty,
        Garbage,
        FreezesAfter(Duration),
    }

    struct Run {
        time: Duration,
        /// Pieces that reached the puller, by source. The last source is the reserve.
        received: Vec<u32>,
    }

    /// Pulls 2 GiB through one 500 MB/s pipe with a 40 ms round trip, in virtual time.
    fn run(peers: &[Peer], loss_percent: u64) -> Run {
        let (mut puller, mut rng, mut now) = (Puller::default(), Rng::seeded(1), Duration::ZERO);
        for node in 0..peers.len() as u64 {
            let reserve = node as usize + 1 == peers.len();
            puller.add_source(Route::Back { node, connection: 0 }, reserve, now);
        }
        puller.want(&pieces(0..COUNT));
        let (mut pipe, mut pipe_free, mut received) = (BTreeMap::new(), now, vec![0; peers.len()]);
        while !puller.is_done() {
            while let Some(Request { source, stamp, pieces, .. }) = puller.poll_request(256, now) {
                let frozen = matches!(peers[source as usize], Peer::FreezesAfter(at) if now >= at);
                if frozen || rng.below(100) < loss_percent {
                    continue;
                }
                let probe = pieces.is_empty().then_some(None);
                for piece in pieces.into_iter().flatten().map(Some).chain(probe) {
                    let cost = Duration::from_micros(if piece.is_some() { 262 } else { 1 });
                    pipe_free = pipe_free.max(now + Duration::from_millis(40)) + cost;
                    if rng.below(100) >= loss_percent {
                        pipe.insert(pipe_free, (source, stamp, piece));
                    }
                }
            }
            let next =
                pipe.keys().next().copied().into_iter().chain(puller.poll_timeout(now)).min();
            assert!(next > Some(now) && now < Duration::from_secs(60), "stuck at {now:?}");
            now = next.unwrap();
            let Some((source, stamp, piece)) = pipe.remove(&now) else { continue };
            let peer = peers[source as usize];
            let Some(piece) = piece else {
                let has = pieces(0..if peer == Peer::Empty { 0 } else { COUNT });
                puller.handle_has(source, stamp, (ALL, has), now);
                continue;
            };
            received[source as usize] += 1;
            if puller.handle_piece(source, stamp, piece, now) && peer == Peer::Garbage {
                puller.handle_bad(source, piece, now);
            }
        }
        Run { time: now, received }
    }

    #[test]
    fn loss_costs_little_time_and_no_piece_comes_twice() {
        for peers in [&[Peer::Good; 4][..], &[Peer::Good; 2]] {
            let (clean, lossy) = (run(peers, 0), run(peers, 1));
            assert!(clean.time < Duration::from_secs(5), "{:?}", clean.time);
            assert!(lossy.time < clean.time * 11 / 10, "{:?}", lossy.time);
            assert_eq!(lossy.received.iter().sum::<u32>(), COUNT);
            assert_eq!(lossy.received.last(), Some(&0), "the worker's uplink is spared");
        }
    }

    #[test]
    fn a_small_blob_takes_one_request_unless_its_source_lacks_it() {
        let (mut puller, now) = (Puller::default(), Duration::from_secs(1));
        let route = |node| Route::Back { node, connection: 0 };
        (0..4).for_each(|node| puller.add_source(route(node), node == 3, now));
        puller.presume(route(2));
        puller.want(&pieces(0..16));
        let requests = |puller: &mut Puller| {
            let all = std::iter::from_fn(|| puller.poll_request(256, now));
            all.map(|request| (request.source, request.pieces)).collect::<BTreeMap<_, _>>()
        };
        assert_eq!(requests(&mut puller), [(2, pieces(0..16))].into());
        puller.handle_has(2, stamp(now), (ALL, Pieces::new()), now);
        assert_eq!(requests(&mut puller), [0, 1, 3].map(|source| (source, Pieces::new())).into());
        puller.handle_has(1, stamp(now), (ALL, pieces(0..16)), now);
        assert_eq!(requests(&mut puller), [(1, pieces(0..16))].into());
    }

    #[test]
    fn a_frozen_mirror_costs_next_to_nothing() {
        let clean = run(&[Peer::Good; 4], 0).time;
        for at in [0, 1000].map(Duration::from_millis) {
            let time = run(&[Peer::FreezesAfter(at), Peer::Good, Peer::Good, Peer::Good], 0).time;
            assert!(time < clean * 11 / 10, "{time:?} against {clean:?}");
        }
    }

    #[test]
    fn the_worker_serves_when_no_mirror_can() {
        let run = run(&[Peer::Empty, Peer::FreezesAfter(Duration::ZERO), Peer::Good], 1);
        assert_eq!(run.received, [0, 0, COUNT]);
    }

    /// When a puller of four pieces gives up, if it does within a minute. `has` gives each of two
    /// sources' answers by the second, and no piece ever comes.
    fn gives_up_at(has: impl Fn(u32, u64) -> Option<std::ops::Range<u32>>) -> Option<u64> {
        let mut puller = Puller::default();
        for node in 0..2 {
            puller.add_source(Route::Back { node, connection: 0 }, node == 1, Duration::ZERO);
        }
        puller.want(&pieces(0..4));
        (0..60).find(|&second| {
            let now = Duration::from_secs(second);
            for (source, has) in (0..2).filter_map(|at| Some((at, has(at, second)?))) {
                puller.handle_has(source, stamp(now), (ALL, pieces(has)), now);
            }
            puller.is_hopeless()
        })
    }

    #[test]
    fn only_a_lasting_lack_at_every_source_is_hopeless() {
        assert_eq!(gives_up_at(|_, _| Some(0..0)), Some(10));
        assert_eq!(gives_up_at(|_, _| Some(0..3)), Some(10));
        assert_eq!(gives_up_at(|source, _| Some(source * 2..source * 2 + 2)), None);
        assert_eq!(gives_up_at(|source, _| (source == 0).then_some(0..0)), None);
        assert_eq!(gives_up_at(|source, at| (source == 0 || at < 5).then_some(0..0)), None);
        assert_eq!(gives_up_at(|source, at| (source == 0 || at >= 30).then_some(0..0)), Some(40));
        assert_eq!(gives_up_at(|source, at| Some(0..if at < 9 { 0 } else { source * 4 })), None);
    }

    #[test]
    fn a_source_of_garbage_is_mostly_left_alone() {
        for peers in [&[Peer::Garbage, Peer::Good, Peer::Good][..], &[Peer::Garbage, Peer::Good]] {
            let run = run(peers, 0);
            assert!(run.received[0] < COUNT / 20, "{:?}", run.received);
        }
    }
}
