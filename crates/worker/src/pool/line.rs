//! A pool's session with one member. It repeats nothing, and only says when something may be lost.

use sealrun_protocol::{
    Envelope, Identity, PublicKeys, Rng, SessionId, codec,
    compat::List,
    limits::BATCH_BYTES,
    message::{ClientMessage, WorkerMessage},
    pool::Order,
    route::{Datagram, LinkCommand, Route},
    session::{DataDigest, Initiator, SessionError},
    signed::Verifier,
};
use std::{collections::VecDeque, mem};

pub struct Line {
    keys: PublicKeys,
    route: Route,
    pub verifier: Verifier,
    session: Option<Initiator>,
    /// Of the next reply, if none is lost.
    expected: u64,
    unsent: VecDeque<ClientMessage>,
    may_have_lost: bool,
}

impl Line {
    pub fn new(keys: PublicKeys) -> Self {
        let (route, verifier) = (Route::control(keys.address()), Verifier::new(keys.proof()));
        let (session, expected, unsent) = Default::default();
        Self { keys, route, verifier, session, expected, unsent, may_have_lost: true }
    }

    pub fn has(&self, session: SessionId) -> bool {
        self.session.as_ref().is_some_and(|it| it.id() == session)
    }

    pub fn send(&mut self, message: ClientMessage) {
        self.unsent.push_back(message);
    }

    pub fn order(&mut self, order: Order) {
        if let (Some(ClientMessage::Pool(last)), Order::Collected(more)) =
            (self.unsent.back_mut(), &order)
            && let Order::Collected(children) = &mut **last
            && children.len() < BATCH_BYTES / 128
        {
            return children.extend(more);
        }
        self.send(ClientMessage::Pool(order.into()));
    }

    pub fn receive(&mut self, envelope: Envelope) -> Vec<WorkerMessage> {
        let Some((session, (_, counter))) = self.session.as_mut().zip(envelope.reply_in()) else {
            return Vec::new();
        };
        match session.receive(envelope, DataDigest::NONE) {
            Ok(List(messages)) => {
                self.may_have_lost |=
                    counter > self.expected || messages.contains(&WorkerMessage::Resync);
                self.expected = self.expected.max(counter + 1);
                messages
            }
            Err(SessionError::Restarted) => {
                (self.session, self.expected, self.may_have_lost) = (None, 0, true);
                Vec::new()
            }
            Err(_) => Vec::new(),
        }
    }

    pub fn take_loss(&mut self) -> bool {
        mem::take(&mut self.may_have_lost)
    }

    pub fn poll_command(&mut self, pool: &Identity, rng: &mut Rng) -> Option<LinkCommand> {
        let mut bytes = 0;
        let fits = |message: &&ClientMessage| {
            let is_first = bytes == 0;
            bytes += codec::encoded_len(message);
            is_first || bytes <= BATCH_BYTES
        };
        let count = Some(self.unsent.iter().take_while(fits).count()).filter(|&it| it > 0)?;
        let messages = Vec::from_iter(self.unsent.drain(..count));
        if self.session.is_none() {
            self.session = Initiator::new(pool, &self.keys, rng).ok();
        }
        let head = self.session.as_mut()?.seal(&messages, DataDigest::NONE, rng);
        Some(LinkCommand::Send(Datagram::new(self.route, head)))
    }
}
