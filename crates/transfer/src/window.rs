//! How many pieces to have under way with one peer, and which of them were lost.
//!
//! Every request carries a stamp, its time of sending, which the answer repeats. A peer answers in
//! order, so a piece is lost once a later request has been answered. Silence alone never repeats
//! a piece: it brings a small probe, whose answer settles the matter. A silent peer's pieces go to
//! others only once one of those has shown that the line itself is moving.

use sealrun_link::timing::{RttEstimator, SendWindow, WindowLimits, backoff};
use sealrun_protocol::{limits::PIECE_BYTES, timers::LONGEST_PROBE_GAP};
use std::{collections::VecDeque, time::Duration};

/// 32 MiB: enough for 800 MB/s at a 40 ms round trip.
pub const MAX_WINDOW: usize = 256;
const MIN_WINDOW: usize = 4;
const LIMITS: WindowLimits = WindowLimits {
    least_bytes: MIN_WINDOW * PIECE_BYTES,
    // Most blobs then take one trip.
    first_bytes: 16 * PIECE_BYTES,
    most_bytes: MAX_WINDOW * PIECE_BYTES,
    allowance: Duration::from_millis(25),
    busy_share: 2,
};
/// If this many pieces in a row are slow though the window is at its least, the path has changed.
const SLOW_PIECES_TO_ADAPT: usize = 8;
/// A path that has been unused for this long is measured afresh.
const IDLE: Duration = Duration::from_secs(1);
const LEAST_PROBE_GAP: Duration = Duration::from_millis(10);
const FIRST_PROBE_GAP: Duration = Duration::from_millis(250);
/// The least silence after which a peer's pieces are given to others.
const SILENCE: Duration = Duration::from_secs(1);
/// One answer counts as no more than so many usual trips.
const MOST_SLOWING: u32 = 8;
/// How long an overtaken piece may still arrive: at first, and after many have come late.
const LEAST_PATIENCE: Duration = Duration::from_millis(30);
const MOST_PATIENCE: Duration = Duration::from_secs(1);

/// `K` names a piece. Call the `handle_*` methods, then the `poll_*` methods until they are done.
pub struct Window<K> {
    /// In the order of sending.
    flights: VecDeque<Flight<K>>,
    size: SendWindow,
    /// Whether the peer is presumed to be there, or has answered since it last fell silent.
    live: bool,
    /// Another peer has answered a request from after `quiet_since`. This one's answer was due then.
    overtaken: Option<Duration>,
    shortest_trip: Duration,
    /// Pieces in a row that were slow at the least size.
    slow_pieces: usize,
    rtt: RttEstimator,
    /// When an answer last took too long to be believed.
    slowed_at: Duration,
    /// The last answer, or the first request after a pause.
    quiet_since: Duration,
    probe_at: Duration,
    unanswered_probes: u32,
    patience: Duration,
}

struct Flight<K> {
    key: K,
    stamp: u64,
    lost_at: Option<Duration>,
}

pub fn stamp(now: Duration) -> u64 {
    now.as_micros() as u64
}

impl<K: Copy + PartialEq> Window<K> {
    pub fn new(now: Duration) -> Self {
        Self {
            flights: VecDeque::new(),
            size: SendWindow::new(&LIMITS),
            live: false,
            overtaken: None,
            slow_pieces: 0,
            shortest_trip: Duration::MAX,
            rtt: RttEstimator::default(),
            quiet_since: now,
            slowed_at: Duration::ZERO,
            probe_at: now,
            unanswered_probes: 0,
            patience: LEAST_PATIENCE,
        }
    }

    /// For a peer that is presumed to be there.
    pub fn patient(now: Duration) -> Self {
        Self { live: true, ..Self::new(now) }
    }

    /// Lets pieces go without a probe.
    pub fn presume_live(&mut self) {
        self.live = true;
    }

    pub fn size(&self) -> usize {
        if self.live { self.size.bytes() / PIECE_BYTES } else { 0 }
    }

    pub fn in_flight(&self) -> impl ExactSizeIterator<Item = K> {
        self.flights.iter().map(|flight| flight.key)
    }

    pub fn oldest_stamp(&self) -> Option<u64> {
        self.flights.front().map(|flight| flight.stamp)
    }

    /// How many pieces to send now. It waits for a few, so that they share a disk operation.
    pub fn room(&self) -> usize {
        let room = self.size().saturating_sub(self.flights.len());
        if room >= (self.size() / 4).min(8) { room } else { 0 }
    }

    /// Whether a probe has gone unanswered for as long as an answer should take.
    pub fn is_stalled(&self) -> bool {
        self.unanswered_probes >= 2
    }

    /// Whether some ten seconds of probes have gone unanswered.
    pub fn is_unresponsive(&self) -> bool {
        self.unanswered_probes >= 16
    }

    /// Whether it is time to count on others.
    pub fn is_silent(&self, now: Duration) -> bool {
        !self.live && now >= self.silent_at()
    }

    /// The request has the stamp of `now`.
    pub fn handle_sent(&mut self, key: K, now: Duration) {
        if self.flights.is_empty() {
            if now >= self.quiet_since + IDLE {
                self.shortest_trip = Duration::MAX;
            }
            self.handle_heard(now);
            self.probe_at = self.probe_at.max(now + self.probe_gap());
        }
        self.flights.push_back(Flight { key, stamp: stamp(now), lost_at: None });
    }

    /// The peer answered the request with this stamp, and `arrived` says which pieces are done.
    pub fn handle_answer(&mut self, stamp: u64, arrived: impl Fn(K) -> bool, now: Duration) {
        let Some(trip) = now.checked_sub(Duration::from_micros(stamp)) else { return };

        // Neither a probe that the relay held for an absent peer, nor an answer that waited while
        // this process was paused, may set the pace for long.
        let steady = self.usual_trip().filter(|_| self.live && !self.is_stalled());
        let credible = SILENCE.max(steady.unwrap_or_default() * MOST_SLOWING);
        // All that waited out one pause count once, or each would multiply the last.
        if trip <= credible {
            self.rtt.update(trip);
        } else if Duration::from_micros(stamp) >= self.slowed_at {
            self.rtt.update(credible);
            self.slowed_at = now;
        }
        (self.live, self.unanswered_probes) = (true, 0);
        self.handle_heard(now);
        self.probe_at = now + self.probe_gap();

        let before = self.flights.len();
        self.flights.retain(|flight| !arrived(flight.key));
        let done = before - self.flights.len();
        // A probe's trip has no disk and no piece in it, so no piece could match it.
        if done > 0 {
            self.shortest_trip = self.shortest_trip.min(trip);
        }
        let (acked, in_flight) = (done * PIECE_BYTES, before * PIECE_BYTES);
        if self.size.handle_ack(trip, self.shortest_trip, acked, in_flight) {
            self.slow_pieces += if before <= MIN_WINDOW { done } else { 0 };
            if self.slow_pieces >= SLOW_PIECES_TO_ADAPT {
                (self.shortest_trip, self.slow_pieces) = (trip, 0);
            }
        } else if done > 0 {
            self.slow_pieces = 0;
        }
        let lost_at = now + self.patience.max(self.usual_trip().unwrap_or_default() / 4);
        for flight in self.flights.iter_mut().take_while(|flight| flight.stamp <= stamp) {
            match flight.stamp < stamp {
                true => _ = flight.lost_at.get_or_insert(lost_at),
                // Its request was only overtaken, and is being answered now.
                false => flight.lost_at = flight.lost_at.and(Some(lost_at)),
            }
        }
    }

    /// The peer has said that these pieces, if they were asked for by `stamp`, will not come.
    pub fn withdraw(&mut self, stamp: u64, is_lacked: impl Fn(K) -> bool) -> Vec<K> {
        let (lacked, rest): (VecDeque<_>, _) =
            self.flights.drain(..).partition(|it| it.stamp <= stamp && is_lacked(it.key));
        self.flights = rest;
        lacked.into_iter().map(|flight| flight.key).collect()
    }

    /// The peer answered another window on the same line, so its silence here is only a queue.
    pub fn handle_heard(&mut self, at: Duration) {
        if at > self.quiet_since {
            (self.quiet_since, self.overtaken) = (at, None);
        }
    }

    /// Another peer on the same line has answered. If that was slow, the line has stalled, and this
    /// peer's answers get as long again to follow.
    pub fn handle_other(&mut self, stamp: u64, now: Duration) {
        let asked_at = Duration::from_micros(stamp);
        if (self.quiet_since..=now).contains(&asked_at) {
            self.overtaken.get_or_insert(now + (now - asked_at));
        }
    }

    /// Whether only another peer's answer can tell its silence from the line's.
    pub fn needs_witness(&self) -> bool {
        self.live && self.is_stalled() && !self.flights.is_empty() && self.overtaken.is_none()
    }

    /// The relay says that the peer is not there. That is believed only of one that never answered.
    pub fn handle_absent(&mut self, now: Duration) {
        if self.usual_trip().is_none() {
            self.give_up(now);
        }
    }

    /// A piece that was called lost came after all, so this path reorders.
    pub fn handle_late(&mut self) {
        self.patience = (self.patience * 3 / 2).min(MOST_PATIENCE);
    }

    /// The connection or the session is new, so nothing that is under way will arrive.
    pub fn handle_reset(&mut self, now: Duration) {
        self.give_up(now);
        (self.quiet_since, self.shortest_trip, self.unanswered_probes) = (now, Duration::MAX, 0);
        self.probe_at = now;
    }

    /// Brings the next probe forward, unless the peer is not answering them.
    pub fn probe_soon(&mut self, now: Duration) {
        if self.unanswered_probes == 0 {
            self.probe_at = now;
        }
    }

    pub fn poll_lost(&mut self, now: Duration) -> Option<K> {
        if !self.flights.is_empty() && self.give_up_at().is_some_and(|at| at <= now) {
            self.give_up(now);
        }
        let lost =
            self.flights.pop_front_if(|flight| flight.lost_at.is_some_and(|at| at <= now))?;
        self.patience = (self.patience * 63 / 64).max(LEAST_PATIENCE);
        Some(lost.key)
    }

    /// Whether to send a probe now. With `wants_answer`, that may be so with nothing in flight.
    pub fn poll_probe(&mut self, wants_answer: bool, now: Duration) -> bool {
        let due = (wants_answer || !self.flights.is_empty()) && now >= self.probe_at;
        if due {
            if !self.live && self.unanswered_probes == 0 {
                self.quiet_since = now;
            }
            self.unanswered_probes += 1;
            self.probe_at = now + self.probe_gap();
        }
        due
    }

    pub fn poll_timeout(&self, wants_answer: bool) -> Option<Duration> {
        match self.flights.front() {
            Some(first) => {
                [first.lost_at, self.give_up_at(), Some(self.probe_at)].into_iter().flatten().min()
            }
            None => wants_answer.then_some(self.probe_at),
        }
    }

    fn give_up(&mut self, now: Duration) {
        self.live = false;
        self.size.collapse();
        self.flights.iter_mut().for_each(|flight| flight.lost_at = Some(now));
    }

    pub fn usual_trip(&self) -> Option<Duration> {
        self.rtt.get().map(|rtt| rtt.mean)
    }

    fn silent_at(&self) -> Duration {
        self.quiet_since + SILENCE.max(self.usual_trip().unwrap_or_default() * 4)
    }

    fn give_up_at(&self) -> Option<Duration> {
        self.overtaken.filter(|_| self.live).map(|at| at.max(self.silent_at()))
    }

    fn probe_gap(&self) -> Duration {
        let gap = self.usual_trip().map_or(FIRST_PROBE_GAP, |trip| trip * 2 + LEAST_PROBE_GAP);
        backoff(gap, self.unanswered_probes, LONGEST_PROBE_GAP.max(gap))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(n: u64) -> Duration {
        Duration::from_millis(n)
    }

    /// Pieces 0, 1 and 2 were sent at 40, 41 and 42 ms, on a path of 40 ms.
    fn three_in_flight() -> Window<u64> {
        let mut window = Window::new(ms(0));
        assert!(window.room() == 0 && window.poll_probe(true, ms(0)));
        window.handle_answer(0, |_| false, ms(40));
        (0..3).for_each(|piece| window.handle_sent(piece, ms(40 + piece)));
        window
    }

    #[test]
    fn a_gap_is_a_loss_after_a_short_wait() {
        let mut window = three_in_flight();
        window.handle_answer(stamp(ms(41)), |piece| piece == 1, ms(81));
        assert_eq!(window.poll_lost(ms(82)), None);
        assert_eq!(window.poll_timeout(false), Some(ms(111)));
        assert_eq!([(); 2].map(|()| window.poll_lost(ms(111))), [Some(0), None]);
    }

    #[test]
    fn a_pause_of_hours_is_not_taken_for_the_path() {
        let (mut window, later) = (three_in_flight(), Duration::from_secs(7 * 3600));
        window.handle_answer(stamp(ms(41)), |piece| piece == 1, later);
        assert_eq!(window.poll_lost(later + ms(100)), Some(0));
    }

    #[test]
    fn many_answers_that_waited_out_one_pause_count_once() {
        let (mut window, later) = (Window::patient(ms(0)), Duration::from_secs(100_000));
        (0..50).for_each(|piece| window.handle_sent(piece, ms(piece)));
        for piece in (0..48).chain([49]) {
            window.handle_answer(stamp(ms(piece)), |it| it == piece, later);
        }
        assert_eq!(window.poll_lost(later + ms(1000)), Some(48));
    }

    #[test]
    fn a_stall_brings_probes_and_repeats_nothing() {
        let mut window = three_in_flight();
        assert!(window.poll_probe(false, ms(900)));
        assert_eq!(window.poll_lost(ms(900)), None);
        window.handle_answer(stamp(ms(900)), |piece| piece < 2, ms(940));
        assert_eq!(window.poll_lost(ms(970)), Some(2));
    }

    #[test]
    fn a_longer_path_is_filled_again_with_or_without_a_pause() {
        for (pause, most_rounds) in [(ms(0), 16), (IDLE, 0)] {
            let (mut window, mut now) = (Window::patient(ms(0)), ms(0));
            let round = |window: &mut Window<usize>, now: &mut Duration, trip| {
                let (sent, count) = (*now, window.room());
                (0..count).for_each(|piece| window.handle_sent(piece, sent));
                *now += trip;
                window.handle_answer(stamp(sent), |_| true, *now);
            };
            (0..8).for_each(|_| round(&mut window, &mut now, ms(20)));
            now += pause;
            (0..=most_rounds).for_each(|_| round(&mut window, &mut now, ms(100)));
            assert_eq!(window.size(), MAX_WINDOW);
        }
    }

    #[test]
    fn a_silent_peer_loses_its_pieces_to_one_that_answers_and_gets_no_more() {
        let mut window = three_in_flight();
        assert_eq!(window.poll_lost(ms(60_000)), None);
        window.handle_other(stamp(ms(500)), ms(540));
        assert_eq!(window.poll_lost(ms(1039)), None);
        assert_eq!(std::iter::from_fn(|| window.poll_lost(ms(1040))).count(), 3);
        assert!(window.is_silent(ms(1040)) && window.room() == 0);
    }
}
