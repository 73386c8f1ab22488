//! One connection: who is on it, what it is owed, and whether it is alive.

use super::{
    Inbound, Outbound, is_service,
    pushes::PushWindow,
    queue::{FairQueue, Item},
};
use crate::{message::Message, router::admission::Login};
use sealrun_link::frame::{Frame, Status};
use sealrun_protocol::{
    Now,
    route::{Lane, Route},
    timers::{ABSENT_GAP, PARTY_SILENCE, PONG_AFTER},
};
use std::time::Duration;

/// Nothing waits for this: a frozen node's services outrank it as soon as they log in elsewhere.
const PEER_SILENCE: Duration = Duration::from_secs(5);
/// A crowded node that is short of CPU takes seconds to get round to a peer link. Closing it would
/// withdraw thousands of services, and the new dial would wait behind all the parties' dials.
const PEER_SILENCE_PER_CONNECTION: Duration = Duration::from_millis(2);
/// A connection that takes nothing for this long gives back its queue.
const STUCK: Duration = Duration::from_secs(60);
/// Less than this delays a ping by under a tenth of a second, even at 500 kbit/s.
const PING_DELAYING_BYTES: usize = 6 << 10;
/// More than this fills packets by itself.
const FULL_PACKET_BYTES: usize = 64 << 10;
/// A peer link gathers as many messages in far less time than a party does.
const PEER_LINGER_SHARE: u32 = 5;
/// Attachments are of no use before their keys, which follow a commit later and can share their packet.
const ATTACHMENT_LINGERS: u32 = 8;
const CONGESTED_BYTES: usize = 512 << 10;

pub struct Connection {
    pub(super) kind: Kind,
    pub(super) lane: Lane,
    pub(super) queue: FairQueue,
    pub(super) pong_due: Option<u64>,
    /// It has been woken, and has not yet taken all its messages.
    pub(super) awake: bool,
    pub(super) last_heard: Duration,
    /// When it last took a message, or had none to take.
    pub(super) last_progress: Duration,
    /// From its queue, since its throughput was last sampled.
    pub(super) taken_bytes: usize,
    /// The end of the handshake, kept in case it is asked for again.
    greeting: Option<Message>,
    greeting_due: bool,
    go_aheads_due: u8,
    /// Its queue has only attachments.
    awaits_keys: bool,
    is_straggler: bool,
    last_word: Duration,
    unanswered_since: Option<Duration>,
    unanswered_bytes: usize,
    /// The last read ended a message.
    read_whole: bool,
    /// What the last pong asked for.
    told_patience: Duration,
}

pub enum Kind {
    Party(PartyState),
    /// Another node dialled this one, and sends.
    Inbound(Inbound),
    Outbound(Box<Outbound>),
}

pub struct PartyState {
    login: Login,
    last_absent: Option<(Route, Duration)>,
    pub(super) pushes: PushWindow,
    /// A recipient of its datagrams is behind.
    pub(super) blocked_until: Duration,
    /// Its institute is over its rate.
    pub(super) throttled_until: Duration,
}

impl PartyState {
    pub fn new(login: Login) -> Self {
        let (never, pushes) = (Duration::ZERO, PushWindow::default());
        Self { login, last_absent: None, pushes, blocked_until: never, throttled_until: never }
    }

    pub fn login(&self) -> &Login {
        &self.login
    }

    pub fn is_own_mirror(&self) -> bool {
        self.login.is_own_mirror
    }

    /// Takes effect at [`super::Connections::review_pause`].
    pub fn throttle(&mut self, until: Duration) {
        self.throttled_until = until;
    }

    pub fn throttle_at_most(&mut self, until: Duration) {
        self.throttled_until = self.throttled_until.min(until);
    }

    /// Returns whether to say that the recipient is absent, which is not repeated for each datagram.
    pub fn note_absent(&mut self, route: Route, now: Now) -> bool {
        let is_news = self.last_absent.is_none_or(|(old, next)| old != route || next <= now.tick);
        if is_news {
            self.last_absent = Some((route, now.tick + ABSENT_GAP));
        }
        is_news
    }
}

impl Connection {
    pub fn new(kind: Kind, lane: Lane, greeting: Option<Message>, now: Now) -> Self {
        Self {
            kind,
            lane,
            queue: FairQueue::default(),
            greeting,
            greeting_due: true,
            pong_due: None,
            go_aheads_due: 0,
            awake: false,
            last_heard: now.tick,
            last_progress: now.tick,
            taken_bytes: 0,
            awaits_keys: false,
            is_straggler: false,
            last_word: now.tick,
            unanswered_since: None,
            unanswered_bytes: 0,
            read_whole: false,
            told_patience: Duration::ZERO,
        }
    }

    pub fn kind(&self) -> &Kind {
        &self.kind
    }

    pub fn lane(&self) -> Lane {
        self.lane
    }

    pub fn party(&self) -> Option<&PartyState> {
        if let Kind::Party(party) = &self.kind { Some(party) } else { None }
    }

    pub fn party_mut(&mut self) -> Option<&mut PartyState> {
        if let Kind::Party(party) = &mut self.kind { Some(party) } else { None }
    }

    pub fn inbound(&mut self) -> Option<&mut Inbound> {
        if let Kind::Inbound(link) = &mut self.kind { Some(link) } else { None }
    }

    pub fn outbound(&mut self) -> Option<&mut Outbound> {
        if let Kind::Outbound(link) = &mut self.kind { Some(link) } else { None }
    }

    pub fn last_heard(&self) -> Duration {
        self.last_heard
    }

    /// Until when its messages should wait for others, if a party's wait for `linger`. A welcome never does.
    pub fn lingers_until(&self, linger: Duration) -> Option<Duration> {
        let linger = match &self.kind {
            Kind::Party(party) if party.is_own_mirror() => return None,
            Kind::Party(_) if self.awaits_keys => linger * ATTACHMENT_LINGERS,
            Kind::Party(_) => linger,
            Kind::Inbound(_) | Kind::Outbound(_) => linger / PEER_LINGER_SHARE,
        };
        let is_urgent = self.greeting_due || self.go_aheads_due > 0;
        let may_wait = !is_urgent && (1..FULL_PACKET_BYTES).contains(&self.queue.bytes());
        may_wait.then(|| self.last_progress + linger)
    }

    /// The item is about to be queued. Returns whether it ends a wait for keys.
    pub(super) fn note_queued(&mut self, item: &Item) -> bool {
        let awaited = self.awaits_keys && self.queue.bytes() > 0;
        self.awaits_keys = (awaited || self.queue.bytes() == 0)
            && self.queue.bytes() + item.bytes() < FULL_PACKET_BYTES
            && self.party().is_some()
            && item.is_attachments();
        awaited && !self.awaits_keys
    }

    /// Whether its queue is long enough to delay what joins it.
    pub fn is_congested(&self) -> bool {
        self.queue.bytes() > CONGESTED_BYTES
    }

    pub fn queued_bytes(&self) -> usize {
        self.queue.bytes()
    }

    /// The size of the message whose turn is next.
    pub fn next_bytes(&self) -> usize {
        self.queue.next().map_or(0, Item::bytes)
    }

    /// How many items a recall must search.
    pub fn recallable_items(&self) -> usize {
        let sent = if let Kind::Outbound(link) = &self.kind { link.unconfirmed_items() } else { 0 };
        self.queue.items() + sent
    }

    /// The bytes that it has taken since the last sample, and those that wait for it.
    pub fn sample_throughput(&mut self) -> (usize, usize) {
        (std::mem::take(&mut self.taken_bytes), self.queue.bytes())
    }

    pub fn is_straggler(&self) -> bool {
        self.is_straggler
    }

    pub fn set_straggler(&mut self, is_straggler: bool) {
        self.is_straggler = is_straggler;
    }

    pub fn repeat_greeting(&mut self) {
        self.greeting_due = true;
    }

    /// Answers a party's ping, or a node's beat.
    pub fn answer(&mut self, id: u64) {
        self.pong_due = Some(id);
    }

    /// Said twice, in one packet, since a party that is in line seldom asks again.
    pub fn go_ahead(&mut self) {
        self.go_aheads_due = 2;
    }

    /// What goes ahead of its queue.
    pub fn pop_urgent(&mut self, draining: bool, status: Status) -> Option<Message> {
        if std::mem::take(&mut self.greeting_due) && self.greeting.is_some() {
            return self.greeting.clone();
        }
        match &mut self.kind {
            Kind::Party(_) if self.go_aheads_due > 0 => {
                self.go_aheads_due -= 1;
                Some(Frame::GoAhead.into())
            }
            Kind::Party(party) => {
                if let Some(mark) = party.pushes.poll_mark() {
                    return Some(Frame::Mark(mark).into());
                }
                let id = self.pong_due.take()?;
                self.told_patience = Duration::from_millis(status.patience_ms.into());
                Some(Frame::Pong { id, draining, status: Some(status) }.into())
            }
            Kind::Inbound(link) => Some(link.echo(self.pong_due.take()?).into()),
            Kind::Outbound(link) => Some(link.pop_urgent()?.into()),
        }
    }

    pub fn note_message(&mut self, bytes: usize, now: Now) {
        self.last_heard = now.tick;
        self.unanswered_bytes += bytes;
        self.read_whole = true;
    }

    /// Returns whether its pings may be stuck behind its own data, with no word back for a while.
    pub fn note_activity(&mut self, now: Now) -> bool {
        self.last_heard = now.tick;
        let since = *self.unanswered_since.get_or_insert(now.tick);
        let may_be_stuck =
            !std::mem::take(&mut self.read_whole) || self.unanswered_bytes >= PING_DELAYING_BYTES;
        may_be_stuck && now.tick >= since + PONG_AFTER + self.told_patience
    }

    /// It has asked for a message, and `took` one unless there was none.
    pub fn note_poll(&mut self, took: bool, now: Now) {
        (self.awake, self.last_progress) = (took, now.tick);
        if took {
            (self.last_word, self.unanswered_since, self.unanswered_bytes) = (now.tick, None, 0);
        }
    }

    /// For a connection whose pings go unread.
    pub(super) fn is_owed_word(&self, now: Now) -> bool {
        now.tick >= self.last_word + self.told_patience
    }

    /// `crowd` is how many connections this node has.
    pub(super) fn is_dead(&self, crowd: usize, now: Now) -> bool {
        let patience = match &self.kind {
            Kind::Party(party) if party.is_own_mirror() => return false,
            Kind::Party(_) => PARTY_SILENCE,
            Kind::Inbound(_) | Kind::Outbound(_) => peer_silence(crowd),
        };
        now.tick > self.last_heard + patience
            || (self.queue.bytes() > 0 && now.tick > self.last_progress + STUCK)
    }

    /// The window that the next item must pass, if that is a result pushed to a party's control lane.
    pub(super) fn window_of_next(&mut self) -> Option<(&mut PushWindow, usize)> {
        let (Kind::Party(party), Item::Packet(packet)) = (&mut self.kind, self.queue.next()?)
        else {
            return None;
        };
        let is_push = (self.lane, packet.lane) == (Lane::Control, Lane::Bulk)
            && !packet.data.is_empty()
            && !is_service(&packet.to[0].0)
            && !party.is_own_mirror();
        is_push.then_some((&mut party.pushes, packet.data.len()))
    }

    /// Whether this recipient is worth slowing the item's sender down for.
    pub(super) fn may_pause(&self, item: &Item) -> bool {
        let Item::Packet(packet) = item else { return false };
        match &self.kind {
            _ if self.is_straggler => false,
            // A worker commits on a quorum of its mirrors, so one slow mirror must not hold it up.
            Kind::Party(party) if party.is_own_mirror() && self.lane == Lane::Control => false,
            // Nor must one slow client hold up its answers to all the others.
            Kind::Party(_) => is_service(&packet.to[0].0),
            Kind::Inbound(_) | Kind::Outbound(_) => true,
        }
    }
}

/// How long a peer link may be silent at a node with this many connections.
pub fn peer_silence(crowd: usize) -> Duration {
    (PEER_SILENCE_PER_CONNECTION * crowd as u32).clamp(PEER_SILENCE, PARTY_SILENCE)
}
