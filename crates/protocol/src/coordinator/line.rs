//! One call at a time to a worker's coordinator, repeated until it is answered.

use crate::{
    Address, Envelope, Identity, PublicKeys, Rng, backoff,
    compat::List,
    coordinator::{Answer, Call},
    message::{ClientMessage, WorkerMessage},
    route::{Datagram, LinkCommand, LinkEvent, Route},
    session::{DataDigest, Initiator, SessionError},
};
use std::{sync::Arc, time::Duration};

const FIRST_TIMEOUT: Duration = Duration::from_millis(250);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(4);

pub struct Line {
    identity: Arc<Identity>,
    host: Address,
    keys: Option<PublicKeys>,
    session: Option<Initiator>,
    call: Option<Call>,
    due_at: Duration,
    timeouts: u32,
    rng: Rng,
}

impl Line {
    pub fn new(identity: Arc<Identity>, host: Address, rng: Rng) -> Self {
        let (keys, session, call, due_at, timeouts) = Default::default();
        Self { identity, host, keys, session, call, due_at, timeouts, rng }
    }

    pub fn call(&mut self, call: Call) {
        self.call = Some(call);
        self.hurry();
    }

    /// Returns the call's number and its answer.
    pub fn handle_link(&mut self, event: &LinkEvent) -> Option<(u64, Answer)> {
        match event {
            LinkEvent::Up => self.hurry(),
            LinkEvent::Keys(keys) if self.keys.is_none() && keys.address() == self.host => {
                self.keys = Some(keys.clone());
                self.hurry();
            }
            LinkEvent::Delivery(delivery) => return self.handle_reply(&delivery.head),
            _ => {}
        }
        None
    }

    pub fn poll_command(&mut self, now: Duration) -> Option<LinkCommand> {
        let call = self.call.as_ref().filter(|_| self.due_at <= now)?;
        self.due_at = now + backoff(FIRST_TIMEOUT, self.timeouts, LONGEST_TIMEOUT);
        self.timeouts = self.timeouts.saturating_add(1);
        let Some(keys) = &self.keys else { return Some(LinkCommand::Lookup(self.host)) };
        if self.session.is_none() {
            self.session = Initiator::new(&self.identity, keys, &mut self.rng).ok();
        }
        let messages = vec![ClientMessage::Coordinator(call.clone().into())];
        let head = self.session.as_mut()?.seal(&messages, DataDigest::NONE, &mut self.rng);
        Some(LinkCommand::Send(Datagram::new(Route::control(self.host), head)))
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.call.as_ref().map(|_| self.due_at)
    }

    fn hurry(&mut self) {
        (self.due_at, self.timeouts) = (Duration::ZERO, 0);
    }

    fn handle_reply(&mut self, head: &[u8]) -> Option<(u64, Answer)> {
        let (asked, session) = (self.call.as_ref()?.number, self.session.as_mut()?);
        let List(messages) = match session.receive(Envelope::decode(head).ok()?, DataDigest::NONE) {
            Err(SessionError::Restarted) => {
                self.session = None;
                self.hurry();
                return None;
            }
            messages => messages.ok()?,
        };
        let answer = messages.into_iter().find_map(|message| match message {
            WorkerMessage::Coordinator(number, answer) if number == asked => Some(*answer),
            _ => None,
        })?;
        self.call = None;
        Some((asked, answer))
    }
}
