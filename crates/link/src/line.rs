//! The party's side of one connection: logging in, and noticing that the node has gone quiet.
//!
//! Any frame may be lost, repeated, reordered or replayed from another connection. The party
//! repeats its last step until it is answered, and the node answers every repeat.

use crate::frame::{Frame, Login, Mark, Older, Side, Status, VERSION};
use sealrun_protocol::{
    Identity, Now,
    route::{Lane, LinkEvent, Route},
    timers::{GIVE_UP, IDLE_PING, LONGEST_PATIENCE, PROBE_STEP},
};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// Probes are counted rather than timed, so that a stall of this process accuses nobody.
const PROBES_TO_SUSPECT: u32 = 3;
/// Other nodes notice a frozen node, but not a broken path to it, behind which requests pile up. So
/// a worker checks this long after its last one, and then ever less often.
const FIRST_CHECK: Duration = Duration::from_millis(200);
const IN_DEMAND_FOR: Duration = Duration::from_secs(600);
/// Events that overtook the welcome.
const MAX_EARLY_EVENTS: usize = 16;

/// Who logs in, and as what.
#[derive(Clone)]
pub struct Credentials {
    pub identity: Arc<Identity>,
    pub tokens: Vec<String>,
    pub serve: Option<Lane>,
    pub lane: Lane,
}

/// After each `handle_*`, drain [`Self::poll_event`] and [`Self::poll_frame`], and call
/// [`Self::handle_timeout`] at [`Self::poll_timeout`].
pub struct Line {
    credentials: Arc<Credentials>,
    attempt: u64,
    host: Option<String>,
    phase: Phase,
    /// Commands follow the login without waiting for its answer.
    is_early: bool,
    was_announced: bool,
    draining: bool,
    status: Option<Status>,
    doubt: Option<u64>,
    token_expiry: Option<u64>,
    beyond: Option<(Route, Side)>,
    /// The last two, since the node judges the line by the time between its answers.
    marks: VecDeque<Mark>,
    delivered_bytes: usize,
    opened: Duration,
    last_heard: Duration,
    last_sent: Duration,
    last_work: Duration,
    silence: Option<Silence>,
    round_trip: Duration,
    /// The ID and time of the ping that measures the round trip.
    timed_ping: Option<(u64, Duration)>,
    pings: u64,
    frame: Option<Frame>,
    events: VecDeque<LinkEvent>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LineError {
    #[error("the relay refused the login: {}", .0.replace(char::is_control, " "))]
    Refused(String),
    #[error("the relay did not answer for {} s", GIVE_UP.as_secs())]
    Silent,
    #[error("{}", .0.advice())]
    Version(Older),
}

enum Phase {
    ExpectChallenge,
    ExpectWelcome { login: Box<Login>, since: Duration },
    Open,
}

/// Something was sent, and nothing has been heard since.
struct Silence {
    since: Duration,
    probes: u32,
    next_probe: Duration,
}

impl Line {
    /// `attempt` is random.
    pub fn new(credentials: Arc<Credentials>, attempt: u64, now: Now) -> Self {
        let mut line = Self {
            credentials,
            attempt,
            phase: Phase::ExpectChallenge,
            is_early: false,
            was_announced: false,
            draining: false,
            status: None,
            doubt: None,
            token_expiry: None,
            host: None,
            beyond: None,
            marks: VecDeque::new(),
            delivered_bytes: 0,
            opened: now.tick,
            last_heard: now.tick,
            last_sent: now.tick,
            last_work: now.tick,
            silence: None,
            round_trip: Duration::ZERO,
            timed_ping: None,
            pings: 0,
            frame: None,
            events: VecDeque::new(),
        };
        line.expect_answer(now);
        line
    }

    /// Has `Up` reported as soon as the login is signed, and again with the welcome if the node has
    /// dropped anything meanwhile.
    pub fn set_early(&mut self) {
        self.is_early = true;
    }

    /// A first guess, so that a distant node's welcome is waited for.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    /// The login then counts only at a node of that name.
    pub fn set_host(&mut self, host: &str) {
        self.host = Some(host.into());
    }

    /// From a challenge, or from the [shortcut](crate::shortcut).
    pub fn handle_nonce(&mut self, nonce: [u8; 32], now: Now) {
        let Credentials { identity, tokens, serve, lane } = &*self.credentials;
        let (attempt, host) = (self.attempt, self.host.clone());
        let login = Box::new(Login::sign(identity, nonce, attempt, *lane, *serve, tokens, host));
        self.frame = Some(Frame::Login(login.clone()));
        self.phase = Phase::ExpectWelcome { login, since: now.tick };
        self.silence = None;
        self.expect_answer(now);
        if self.is_early {
            self.events.push_front(LinkEvent::Up);
        }
    }

    pub fn handle_frame(&mut self, frame: Frame, now: Now) -> Result<(), LineError> {
        match (frame, &self.phase) {
            (Frame::Challenge { .. } | Frame::Welcome { .. }, Phase::Open) => {}
            (Frame::Challenge { nonce, draining, version, status }, phase) => {
                if let Some(older) = Older::of(VERSION, version) {
                    return Err(LineError::Version(older));
                }
                let is_new =
                    !matches!(phase, Phase::ExpectWelcome { login, .. } if login.nonce == nonce);
                // A node challenges again when it drops a frame for want of a login.
                if self.is_challenged() && (is_new || self.status.is_some()) {
                    self.is_early = false;
                }
                (self.draining, self.status) = (draining, status);
                if is_new {
                    self.handle_nonce(nonce, now);
                }
            }
            (Frame::Welcome { attempt }, Phase::ExpectWelcome { since, .. })
                if attempt == self.attempt =>
            {
                self.round_trip = now.tick - *since;
                self.phase = Phase::Open;
                self.events.extend(self.node().map(LinkEvent::Node));
                if !self.is_early {
                    self.events.push_front(LinkEvent::Up);
                }
            }
            (Frame::Welcome { .. }, _) => {}
            (Frame::Refused { attempt, reason }, _) if attempt == self.attempt => {
                return Err(LineError::Refused(reason));
            }
            (Frame::Pong { id, draining, status }, _) => {
                (self.draining, self.status) = (draining, status.or(self.status));
                if let Some((_, sent)) = self.timed_ping.take_if(|(timed, _)| *timed == id) {
                    self.round_trip = (self.round_trip + (now.tick - sent)) / 2;
                }
            }
            (Frame::Unknown(unread), Phase::Open) => {
                self.frame.get_or_insert(Frame::Unsupported(unread));
            }
            (Frame::Doubt(node), _) => self.doubt = Some(node),
            (Frame::TokenExpires(wall_ms), _) => self.token_expiry = Some(wall_ms),
            (Frame::Beyond(to, side), _) => self.beyond = Some((to, side)),
            (Frame::Mark(mark), _) => {
                self.marks.drain(..self.marks.len().saturating_sub(1));
                self.marks.push_back(mark);
            }
            (frame, _) => {
                self.delivered_bytes = self.delivered_bytes.saturating_add(frame.size_hint());
                self.last_work = now.tick;
                if self.is_open() || self.events.len() < MAX_EARLY_EVENTS {
                    self.events.extend(frame.into_event());
                }
            }
        }
        self.handle_activity(now);
        Ok(())
    }

    /// Set each time that the node says when the token expires.
    pub fn poll_token_expiry(&mut self) -> Option<u64> {
        self.token_expiry.take()
    }

    /// Bytes arrived, if only part of a frame, or the caller chose not to read any.
    pub fn handle_activity(&mut self, now: Now) {
        if self.is_open() {
            self.last_heard = now.tick;
            self.silence = None;
        }
    }

    /// The caller sent a command.
    pub fn handle_sent(&mut self, now: Now) {
        self.last_work = now.tick;
        self.expect_answer(now);
    }

    /// Another node, or another link to this one, has found `node` silent. That is as good as all
    /// the probes but the last.
    pub fn handle_doubt(&mut self, node: u64, now: Now) {
        let probes = self.silence.as_ref().map_or(0, |silence| silence.probes);
        if self.is_open() && self.node() == Some(node) && probes < PROBES_TO_SUSPECT {
            let next_probe = now.tick + self.first_step();
            self.silence = Some(Silence { since: now.tick, probes: PROBES_TO_SUSPECT, next_probe });
            self.probe(probes == 0, now);
        }
    }

    pub fn handle_timeout(&mut self, now: Now) -> Result<(), LineError> {
        if now.tick < self.poll_timeout() {
            return Ok(());
        }
        self.expect_answer(now);
        let (second, step, open) =
            (self.first_step() - self.patience(), PROBE_STEP + self.patience() / 2, self.is_open());
        let Some(silence) = &mut self.silence else { return Ok(()) };
        let since = if open { silence.since } else { self.opened };
        if now.tick - since >= GIVE_UP && silence.probes > PROBES_TO_SUSPECT {
            return Err(LineError::Silent);
        }
        silence.probes += 1;
        // Once the node is suspected, more probes would only add to its load.
        let steps = silence.probes.saturating_sub(PROBES_TO_SUSPECT).clamp(1, 10);
        silence.next_probe = now.tick + if silence.probes == 1 { second } else { step * steps };
        let is_first = silence.probes == 1;
        self.probe(is_first, now);
        Ok(())
    }

    /// Another node that this one has found silent.
    pub fn poll_doubt(&mut self) -> Option<u64> {
        self.doubt.take()
    }

    /// Ask after each frame.
    pub fn poll_beyond(&mut self) -> Option<(Route, Side)> {
        self.beyond.take()
    }

    /// The bytes that have been delivered since the last call, and when any last came.
    pub fn poll_progress(&mut self) -> (usize, Duration) {
        (std::mem::take(&mut self.delivered_bytes), self.last_heard)
    }

    pub fn poll_frame(&mut self) -> Option<Frame> {
        self.frame.take().or_else(|| self.marks.pop_front().map(Frame::Mark))
    }

    pub fn poll_event(&mut self) -> Option<LinkEvent> {
        let event = self.may_send().then(|| self.events.pop_front())?;
        self.was_announced |= event.is_some();
        event
    }

    pub fn poll_timeout(&self) -> Duration {
        if let Some(silence) = &self.silence {
            return silence.next_probe;
        }
        let idle = match self.serves_requests() && self.has_peers() && self.patience().is_zero() {
            true => {
                (2 * self.last_heard.saturating_sub(self.last_work)).clamp(FIRST_CHECK, IDLE_PING)
            }
            false => IDLE_PING,
        };
        (self.last_heard + idle).min(self.last_sent + IDLE_PING)
    }

    /// The node has spoken, so it is alive.
    pub fn is_challenged(&self) -> bool {
        !matches!(self.phase, Phase::ExpectChallenge)
    }

    pub fn may_send(&self) -> bool {
        self.is_open() || (self.is_early && self.is_challenged())
    }

    /// Whether `Up` has been reported.
    pub fn was_announced(&self) -> bool {
        self.was_announced
    }

    /// Logged in.
    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    /// The node may be frozen or only busy. Look for another, but keep this one until then.
    pub fn is_suspect(&self) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.probes > PROBES_TO_SUSPECT)
    }

    /// Others count on this party: it serves their requests, and has had some lately.
    pub fn is_in_demand(&self) -> bool {
        self.is_open() && self.serves_requests() && self.last_heard < self.last_work + IN_DEMAND_FOR
    }

    pub fn is_draining(&self) -> bool {
        self.draining
    }

    pub fn node(&self) -> Option<u64> {
        self.status.map(|status| status.node)
    }

    pub fn has_peers(&self) -> bool {
        self.status.is_some_and(|status| status.has_peers)
    }

    /// When anything but a ping or a pong last passed.
    pub fn last_work(&self) -> Duration {
        self.last_work
    }

    fn serves_requests(&self) -> bool {
        self.credentials.serve == Some(Lane::Control)
    }

    fn probe(&mut self, is_timed: bool, now: Now) {
        self.frame = Some(match &self.phase {
            Phase::ExpectWelcome { login, .. } => Frame::Login(login.clone()),
            Phase::ExpectChallenge | Phase::Open => {
                self.pings += 1;
                let id = (self.attempt << 32) + self.pings;
                if is_timed {
                    self.timed_ping = Some((id, now.tick));
                }
                Frame::Ping { id }
            }
        });
    }

    fn expect_answer(&mut self, now: Now) {
        self.last_sent = now.tick;
        let next_probe = now.tick + self.first_step();
        self.silence.get_or_insert(Silence { since: now.tick, probes: 0, next_probe });
    }

    /// An answer that is on time never causes a probe.
    fn first_step(&self) -> Duration {
        PROBE_STEP + self.round_trip.min(Duration::from_secs(4)) + self.patience()
    }

    /// How much longer than usual a busy node asks to be waited for.
    pub fn patience(&self) -> Duration {
        let asked = self.status.map_or(0, |status| status.patience_ms);
        Duration::from_millis(asked.into()).min(LONGEST_PATIENCE)
    }
}
