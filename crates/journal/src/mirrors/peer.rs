//! One mirror's session, its latest word, and how long to wait for the next.

use super::has_gone_back;
use sealrun_link::timing::{Rtt, RttEstimator, backoff};
use sealrun_protocol::{
    mirror::{MirrorReply, MirrorState, ToMirror},
    session::Initiator,
};
use std::{collections::VecDeque, time::Duration};

const FIRST_TIMEOUT: Duration = Duration::from_millis(250);
/// A reply waits for a sync, whose time varies more than the network's.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(25);
const LONGEST_MARGIN: Duration = Duration::from_millis(150);
/// After an outage everybody calls at once, so a mirror's first reply is waited for this long.
const FIRST_IN_A_RUSH: Duration = Duration::from_millis(700);
/// It is then given this long before it is silent, but is probed as soon as ever, since a loss would
/// otherwise stall commits.
const SILENCE_IN_A_RUSH: Duration = Duration::from_secs(1);
const RUSH: Duration = Duration::from_secs(10);
const MAX_TIMED_CALLS: usize = 512;
/// Timeouts in a row that make a mirror silent. One is just a lost message.
pub(super) const SILENT_STRIKES: u32 = 2;

#[derive(Default)]
pub(crate) struct Peer {
    pub state: Option<MirrorState>,
    /// Timeouts on this link since its last reply.
    pub strikes: u32,
    /// When its first timeout since then was, leaving out any time without a link.
    pub silent_since: Option<Duration>,
    pub heard_at: Duration,
    /// How far its wall clock was ahead of this process's tick, at its last answer to a probe.
    pub ahead_ms: Option<i128>,
    /// The newest call that it has answered.
    pub answered: u64,
    pub(super) session: Option<Initiator>,
    /// The session's counter on the reply that gave `state`.
    pub(super) state_counter: Option<u64>,
    /// Set while a reply is awaited.
    pub(super) deadline: Option<Duration>,
    /// Nothing has happened since its last reply to suggest asking again.
    pub(super) current: bool,
    request: Option<Request>,
    /// A handover's requests neither wait for the others nor displace them.
    handover: Option<Request>,
    unanswered: VecDeque<(u64, Duration)>,
    round_trip: RttEstimator,
    rush_ends_at: Duration,
    /// Its timeouts are put down to a rush.
    pub is_excused: bool,
    /// By the relay's word.
    is_down: bool,
}

/// The last call other than a probe or an append, which is repeated until it has its effect.
pub(super) struct Request {
    pub message: ToMirror,
    /// Its latest copies.
    pub calls: VecDeque<u64>,
    pub answered_at: Option<Duration>,
    pub answers: u32,
}

impl Peer {
    pub fn is_waiting(&self) -> bool {
        self.deadline.is_some()
    }

    pub fn is_silent(&self) -> bool {
        self.is_overdue() && !self.is_excused
    }

    pub fn is_overdue(&self) -> bool {
        self.strikes >= SILENT_STRIKES
    }

    pub fn round_trip(&self) -> Option<Duration> {
        Some(self.round_trip.get()?.mean)
    }

    pub(super) fn expect_rush(&mut self, now: Duration) {
        (self.rush_ends_at, self.silent_since) = (now + RUSH, None);
    }

    pub(super) fn note_call(&mut self, call: u64, now: Duration, heartbeat: Duration) {
        if self.unanswered.len() == MAX_TIMED_CALLS {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back((call, now));
        self.deadline = self.deadline.or(Some(now + self.timeout(now, heartbeat)));
    }

    /// Returns whether it is the first answer to the request.
    pub(super) fn note_reply(&mut self, reply: &MirrorReply, counter: u64, now: Duration) -> bool {
        while let Some((call, sent)) = self.unanswered.pop_front_if(|(call, _)| *call <= reply.call)
        {
            if call == reply.call {
                self.round_trip.update(now - sent);
                let ahead = |wall_ms| i128::from(wall_ms) - now.as_millis() as i128;
                // A slow reply shows an old time, and not a clock that has gone back.
                let delay_ms = (now - sent).as_millis() as i128;
                let is_news = |new: &i128| {
                    self.ahead_ms.is_none_or(|old| !(old - delay_ms..old).contains(new))
                };
                self.ahead_ms = reply.state.wall_ms.map(ahead).filter(is_news).or(self.ahead_ms);
            }
        }
        self.answered = self.answered.max(reply.call);
        if self.state_counter < Some(counter) {
            let mut state = reply.state.clone();
            state.is_unproven.take_if(|_| self.has_forgotten(&reply.state));
            (self.state_counter, self.state) = (Some(counter), Some(state));
        }
        (self.strikes, self.silent_since, self.heard_at, self.current) = (0, None, now, true);
        self.deadline =
            (!self.unanswered.is_empty()).then(|| now + self.timeout(now, Duration::MAX));
        let note = |slot: &mut Option<Request>| {
            slot.as_mut().is_some_and(|request| request.note_reply(reply.call, now))
        };
        note(&mut self.handover);
        note(&mut self.request)
    }

    pub(super) fn slot(&mut self, message: &ToMirror) -> &mut Option<Request> {
        if matches!(message, ToMirror::Handover(_)) {
            &mut self.handover
        } else {
            &mut self.request
        }
    }

    /// The oldest call that may still be answered.
    pub(super) fn oldest_call(&self) -> Option<u64> {
        self.unanswered.front().map(|&(call, _)| call)
    }

    /// Whether it has come back from its reboot with less than it had confirmed, as it cannot know.
    fn has_forgotten(&self, new: &MirrorState) -> bool {
        self.state.as_ref().is_some_and(|old| match old.restored == new.restored {
            true => has_gone_back(old),
            false => (new.last.term, new.last.seq) < (old.last.term, old.last.seq),
        })
    }

    pub(super) fn strike(&mut self, now: Duration, is_rush: bool) {
        self.strikes = self.strikes.saturating_add(1);
        let since = *self.silent_since.get_or_insert(now);
        self.is_excused = (is_rush || now < self.rush_ends_at) && now < since + SILENCE_IN_A_RUSH;
        (self.deadline, self.current) = (None, false);
    }

    pub(super) fn set_down(&mut self, is_down: bool) {
        if std::mem::replace(&mut self.is_down, is_down) && !is_down && self.is_silent() {
            self.abandon_calls();
        }
    }

    /// Whatever is unanswered never will be, through no fault of the mirror's.
    pub(super) fn abandon_calls(&mut self) {
        self.unanswered.clear();
        (self.deadline, self.current) = (None, false);
    }

    fn timeout(&self, now: Duration, heartbeat: Duration) -> Duration {
        // The relay says when it is back. Thousands of workers that each asked would be a flood.
        if self.is_down && self.is_silent() {
            return heartbeat / 2;
        }
        // One slow reply inflates the spread, and a loss just after it would stall commits.
        let margin = |spread: Duration| (spread * 4).clamp(TIMEOUT_MARGIN, LONGEST_MARGIN);
        let expected = |rtt: Rtt| rtt.mean + margin(rtt.deviation);
        let first =
            self.round_trip.get().map_or(FIRST_TIMEOUT, expected).min(Duration::from_secs(2));
        let is_first_in_rush = now < self.rush_ends_at && self.heard_at + RUSH < self.rush_ends_at;
        let first = if is_first_in_rush { first.max(FIRST_IN_A_RUSH) } else { first };
        // Its return is noticed within a small part of the time that it was away.
        let away = self.silent_since.map_or(Duration::ZERO, |since| now - since);
        backoff(first, self.strikes, (away / 8).min(heartbeat).max(first).max(FIRST_TIMEOUT * 2))
    }
}

impl Request {
    fn note_reply(&mut self, call: u64, now: Duration) -> bool {
        let is_first_answer = self.calls.contains(&call);
        if is_first_answer {
            self.calls.clear();
            (self.answered_at, self.answers) = (Some(now), self.answers + 1);
        }
        is_first_answer
    }
}
