//! Calls to mirrors: sessions, repeats and heartbeats.
//!
//! Callers say on every pass what they want, and this sends only what is due.

use super::knows;
use super::peer::{Peer, Request, SILENT_STRIKES};
use crate::{attachments::Unsent, clock::Clock, manifest::Member};
use bytes::Bytes;
use sealrun_link::timing::backoff;
use sealrun_protocol::{
    Address, Envelope, Identity, Rng,
    mirror::{MirrorCall, MirrorReply, MirrorState, ToMirror},
    route::{Datagram, Delivery, LinkCommand, LinkEvent, Route},
    session::{DataDigest, Initiator, SessionError},
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

/// The wait before a request that was answered, but had no effect, is put again.
const FIRST_BACKOFF: Duration = Duration::from_millis(500);
/// Commits wait while a new member says that it is still copying.
const HANDOVER_BACKOFF: Duration = Duration::from_millis(25);
const MAX_REQUEST_COPIES: usize = 8;

pub(crate) struct Peers {
    pub clock: Clock,
    pub rng: Rng,
    pub heartbeat: Duration,
    pub commands: VecDeque<LinkCommand>,
    pub unsent: Unsent,
    /// When the link came up, or why it is down.
    pub link: Result<Duration, String>,
    /// By the relay's word.
    pub is_rush: bool,
    /// The worker is about to stop, so the witness is not left to lag.
    pub is_stopping: bool,
    /// A mirror has lost its session, and the journal's user has yet to hear of it.
    pub saw_restart: bool,
    /// Likewise those that knew the log, and no longer do.
    pub forgetful: BTreeSet<Address>,
    lost_at: Option<Duration>,
    had_outage: bool,
    pub identity: Arc<Identity>,
    peers: BTreeMap<Address, Peer>,
    /// One series for all sessions, so that a mirror can tell a delayed call from a newer one.
    calls: u64,
}

/// An authenticated reply to a call of this process.
pub(crate) struct Reply {
    pub from: Address,
    pub body: MirrorReply,
    pub data: Bytes,
    /// Whether it answers the last [`Peers::request`].
    pub to_request: bool,
}

impl Peers {
    pub fn new(identity: Arc<Identity>, heartbeat: Duration, rng: Rng) -> Self {
        Self {
            clock: Clock::default(),
            rng,
            heartbeat,
            commands: VecDeque::new(),
            unsent: Unsent::default(),
            link: Err("not connected yet".into()),
            is_rush: false,
            is_stopping: false,
            saw_restart: false,
            forgetful: BTreeSet::new(),
            lost_at: None,
            had_outage: false,
            identity,
            peers: BTreeMap::new(),
            calls: 0,
        }
    }

    pub fn get(&self, address: Address) -> Option<&Peer> {
        self.peers.get(&address)
    }

    pub fn state(&self, address: Address) -> Option<&MirrorState> {
        self.get(address)?.state.as_ref()
    }

    /// Every mirror that has ever answered.
    pub fn states(&self) -> impl Iterator<Item = (Address, &MirrorState)> {
        self.peers.iter().filter_map(|(&address, peer)| Some((address, peer.state.as_ref()?)))
    }

    pub fn is_silent(&self, address: Address) -> bool {
        self.get(address).is_some_and(Peer::is_silent)
    }

    /// Whether it has answered lately, and has not fallen silent since.
    pub fn is_answering(&self, address: Address) -> bool {
        self.heard_lately(address, self.clock.now()).is_some()
    }

    /// Like [`Self::is_answering`], but only an answer over the present link counts.
    pub fn is_reachable(&self, address: Address, now: Duration) -> bool {
        let heard_at = self.heard_lately(address, now);
        self.link.as_ref().is_ok_and(|&up_since| heard_at >= Some(up_since))
    }

    fn heard_lately(&self, address: Address, now: Duration) -> Option<Duration> {
        let peer = self.get(address).filter(|peer| peer.state.is_some() && !peer.is_silent())?;
        let recent = now.saturating_sub(peer.heard_at) <= self.heartbeat.saturating_mul(2);
        (self.link.is_ok() && recent).then_some(peer.heard_at)
    }

    pub fn retain(&mut self, keep: impl Fn(Address) -> bool) {
        self.peers.retain(|&address, _| keep(address));
    }

    pub fn handle_link(&mut self, event: &LinkEvent) -> Option<Reply> {
        match event {
            LinkEvent::Up => {
                self.link = Ok(self.clock.now());
                let away = self.lost_at.take().map_or(Duration::ZERO, |at| self.clock.now() - at);
                // Time without a link says nothing about a mirror, but the silence before it counts.
                let now = self.clock.now();
                let silences = self.peers.values_mut().filter_map(|it| it.silent_since.as_mut());
                silences.for_each(|since| *since = now.min(*since + away));
                if std::mem::take(&mut self.had_outage) {
                    self.peers.values_mut().for_each(|peer| peer.expect_rush(now));
                }
                self.reset_timeouts();
            }
            LinkEvent::Down(reason) => {
                self.lost_at.get_or_insert(self.clock.now());
                (self.link, self.is_rush) = (Err(reason.clone()), false);
                self.reset_timeouts();
            }
            LinkEvent::Outage => self.had_outage = true,
            LinkEvent::Rush(is_on) => self.is_rush = *is_on,
            LinkEvent::Absent(address) => {
                if let Some(peer) = self.peers.get_mut(address).filter(|peer| peer.is_waiting()) {
                    peer.strikes = peer.strikes.max(SILENT_STRIKES);
                    peer.is_excused = false;
                    peer.silent_since.get_or_insert(self.clock.now());
                }
            }
            LinkEvent::Mirrors(list) => {
                for info in list {
                    let address = info.keys.as_ref().map(|keys| keys.address());
                    if let Some(peer) = address.and_then(|it| self.peers.get_mut(&it)) {
                        peer.set_down(!info.up);
                    }
                }
            }
            LinkEvent::Delivery(delivery) => return self.open(delivery),
            _ => {}
        }
        None
    }

    /// Notes which replies are overdue. Call it on every pass, before deciding what to send.
    pub fn expire(&mut self) {
        for peer in self.peers.values_mut() {
            if peer.deadline.is_some_and(|deadline| self.clock.reached(deadline)) {
                peer.strike(self.clock.now(), self.is_rush);
            }
        }
    }

    /// Has every watched mirror probed at once.
    pub fn probe_all(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.current = false);
    }

    /// Has every watched mirror probed that has answered nothing after this call.
    pub fn probe_if_stale(&mut self, call: u64) {
        self.peers.values_mut().for_each(|peer| peer.current &= peer.answered > call);
    }

    /// What it last said counts no longer, and it is asked again.
    pub fn forget_state(&mut self, address: Address) {
        self.peers.entry(address).and_modify(|peer| (peer.state, peer.current) = (None, false));
    }

    /// Has every watched mirror that is silent probed at once, however long it has been away.
    pub fn retry_silent(&mut self) {
        self.peers.values_mut().filter(|peer| peer.is_silent()).for_each(Peer::abandon_calls);
    }

    pub fn last_call(&self) -> u64 {
        self.calls
    }

    /// Once one of these idle mirrors is due a heartbeat, they all get it in one datagram.
    pub fn send_heartbeats<'a>(&mut self, mirrors: impl Iterator<Item = &'a Member> + Clone) {
        let idle_since = |mirror: &Member| {
            self.get(mirror.address)
                .filter(|peer| peer.current && !peer.is_waiting())
                .map(|peer| peer.heard_at)
        };
        let earliest = mirrors.clone().filter_map(idle_since).min();
        if self.link.is_ok() && earliest.is_some_and(|at| self.clock.reached(at + self.heartbeat)) {
            let idle: Vec<_> = mirrors.filter(|mirror| idle_since(mirror).is_some()).collect();
            self.send(&idle, &ToMirror::Probe, Bytes::new());
        }
    }

    /// Keeps a mirror's state fresh.
    pub fn watch(&mut self, mirror: &Member) {
        let due = self.link.is_ok()
            && self.get(mirror.address).is_none_or(|peer| {
                !peer.is_waiting()
                    && (!peer.current || self.clock.reached(peer.heard_at + self.heartbeat))
            });
        if due {
            self.send(&[mirror], &ToMirror::Probe, Bytes::new());
        }
    }

    /// Sends a message, or repeats it, if that is due. A mirror has one open request at a time.
    pub fn request(&mut self, mirror: &Member, message: ToMirror) {
        if self.link.is_err() {
            return;
        }
        let peer = self.peers.entry(mirror.address).or_default();
        let (is_waiting, oldest_call) = (peer.is_waiting(), peer.oldest_call());
        let due = match &*peer.slot(&message) {
            // Under steady appends the mirror is never idle, so a lost copy shows by later replies.
            Some(open @ Request { answered_at: None, .. }) => {
                !is_waiting || oldest_call > open.calls.back().copied()
            }
            Some(Request { message: last, answered_at: Some(at), answers, .. })
                if *last == message =>
            {
                let is_handover = matches!(message, ToMirror::Handover(_));
                let first = if is_handover { HANDOVER_BACKOFF } else { FIRST_BACKOFF };
                self.clock.reached(*at + backoff(first, answers - 1, self.heartbeat))
            }
            _ => true,
        };
        if !due {
            return;
        }
        let call = self.send(&[mirror], &message, Bytes::new());
        let slot = self.peers.entry(mirror.address).or_default().slot(&message);
        slot.take_if(|request| request.message != message);
        let calls = VecDeque::new();
        let request = slot.get_or_insert(Request { message, calls, answered_at: None, answers: 0 });
        if request.calls.len() == MAX_REQUEST_COPIES {
            request.calls.pop_front();
        }
        request.calls.push_back(call);
        request.answered_at = None;
    }

    /// Sends one datagram to all these mirrors, and returns the call's number.
    pub fn send(&mut self, mirrors: &[&Member], message: &ToMirror, data: Bytes) -> u64 {
        self.calls += 1;
        let (call, digest) = (MirrorCall(self.calls, message.clone()), DataDigest::of(&data));
        let mut to = Vec::with_capacity(mirrors.len());
        for mirror in mirrors {
            let peer = self.peers.entry(mirror.address).or_default();
            if peer.session.is_none() {
                // Unknown or malformed keys leave the call unsent, so the mirror counts as silent.
                let open = |keys| Initiator::new(&self.identity, keys, &mut self.rng).ok();
                peer.session = mirror.keys.as_ref().and_then(open);
                peer.state_counter = None;
            }
            if let Some(session) = &mut peer.session {
                to.push((
                    Route::control(mirror.address),
                    session.seal(&call, digest, &mut self.rng),
                ));
            }
            peer.note_call(self.calls, self.clock.now(), self.heartbeat);
            self.clock.wake_at(peer.deadline.expect("a call was just noted"));
        }
        if !to.is_empty() {
            to.extend(self.unsent.take(&data));
            self.commands.push_back(LinkCommand::Send(Datagram { to, data }));
        }
        self.calls
    }

    /// Each mirror gets a new hearing, since the fault may have been the node's.
    fn reset_timeouts(&mut self) {
        for peer in self.peers.values_mut() {
            peer.abandon_calls();
            peer.strikes = 0;
        }
    }

    fn open(&mut self, delivery: &Delivery) -> Option<Reply> {
        let envelope = Envelope::decode(&delivery.head).ok()?;
        let (id, counter) = envelope.reply_in()?;
        let has_session = |peer: &Peer| peer.session.as_ref().is_some_and(|s| s.id() == id);
        let (&from, peer) = self.peers.iter_mut().find(|(_, peer)| has_session(peer))?;
        let session = peer.session.as_mut()?;
        let opened = session.receive::<MirrorReply>(envelope, DataDigest::of(&delivery.data));
        if opened == Err(SessionError::Restarted) {
            peer.session = None;
            peer.abandon_calls();
            self.saw_restart = true;
        }
        let body = opened.ok()?;
        let knew = peer.state.as_ref().is_some_and(knows);
        let reclaims = peer.state.as_ref().map(|it| it.reclaims);
        let to_request = peer.note_reply(&body, counter, self.clock.now());
        self.forgetful.extend((knew && !peer.state.as_ref().is_some_and(knows)).then_some(from));
        self.forgetful.extend(reclaims.filter(|&it| it < body.state.reclaims).map(|_| from));
        Some(Reply { from, body, data: delivery.data.clone(), to_request })
    }
}
