//! The messages of handovers between mirrors, which a story may hold back, repeat or forge.

use super::{Input, Who, World};
use sealrun_mirror::wire::{Ask, Body, Message, Signed, Tell};
use sealrun_protocol::{
    Address, Envelope,
    handover::{Chain, Reply, Request, SetId, Tenure},
    route::{Lane, LinkEvent},
};
use std::time::Duration;

#[derive(Default)]
pub struct Mail {
    /// Says which letters to hold back. Without it none is opened, or noted below.
    filter: Option<Filter>,
    pub held: Vec<Letter>,
    pub delivered: Vec<Letter>,
    /// On their way past the filter.
    released: Vec<LinkEvent>,
}

type Filter = Box<dyn FnMut(&Letter) -> bool>;

#[derive(Clone)]
pub struct Letter {
    pub from: usize,
    pub to: usize,
    pub stage: Stage,
    pub message: Message,
    event: LinkEvent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Prepare,
    Read,
    Seal,
    Promise,
    Fill,
    Receipt,
    Sign,
    Consent,
    /// Any news of a later set.
    Learn,
    Other,
}

impl Mail {
    pub fn hold(&mut self, filter: impl FnMut(&Letter) -> bool + 'static) {
        self.filter = Some(Box::new(filter));
    }
}

impl World {
    pub fn deliver(&mut self, letter: &Letter) {
        self.mail.released.push(letter.event.clone());
        let input = Input::event(Lane::Control, letter.event.clone());
        self.schedule(Who::Node(letter.to), Duration::ZERO, input);
    }

    /// In the name of a mirror that lies.
    #[cfg(test)]
    pub fn forge(&mut self, from: usize, to: usize, message: Message) {
        let liar = self.nodes[from].mirror().expect("it is running").identity();
        let datagram = Signed::Handover(message.into()).to(self.nodes[to].address, liar);
        let command = sealrun_protocol::route::LinkCommand::Send(datagram);
        self.send_from_mirror(from, Lane::Control, vec![command]);
    }

    /// `sealrun relay vouch`.
    #[cfg(test)]
    pub fn vouch(&mut self, node: usize) {
        self.step_mirror(node, |mirror, _| mirror.vouch().map(drop));
    }

    /// Delivers what was held, and holds no more.
    pub fn release_mail(&mut self) {
        self.mail.hold(|_| false);
        std::mem::take(&mut self.mail.held).iter().for_each(|letter| self.deliver(letter));
    }

    pub fn tenure(&self, node: usize) -> Option<Tenure> {
        Some(self.nodes[node].mirror()?.acceptor(self.worker.address())?.tenure())
    }

    pub fn chain(&self, node: usize) -> Option<&Chain> {
        Some(self.nodes[node].mirror()?.acceptor(self.worker.address())?.chain())
    }

    /// Of those that running mirrors have.
    pub fn newest_chain(&self) -> Option<&Chain> {
        (0..self.nodes.len()).filter_map(|node| self.chain(node)).max_by_key(|it| it.newest().id)
    }

    pub fn node_of(&self, mirror: Address) -> Option<usize> {
        let is_wiped = self.wiped_mirrors.contains(&mirror);
        self.nodes.iter().position(|node| node.address == mirror && !is_wiped)
    }

    /// Returns whether the event is held back.
    pub(super) fn intercept(&mut self, to: usize, event: &LinkEvent) -> bool {
        if let Some(at) = self.mail.released.iter().position(|it| it == event) {
            self.mail.released.swap_remove(at);
            return false;
        }
        let Some(letter) = self.open_letter(to, event) else { return false };
        let Mail { filter, held, delivered, .. } = &mut self.mail;
        let is_held = filter.as_mut().is_some_and(|holds| holds(&letter));
        tracing::debug!("{:?} from node {}, held: {is_held}", letter.stage, letter.from);
        tracing::trace!("{:?}", letter.message);
        if is_held { held } else { delivered }.push(letter);
        is_held
    }

    pub(super) fn open_letter(&self, to: usize, event: &LinkEvent) -> Option<Letter> {
        let (LinkEvent::Delivery(delivery), Some(_)) = (event, &self.mail.filter) else {
            return None;
        };
        (delivery.head == Envelope::Copies.encode()).then_some(())?;
        let (from, Signed::Handover(message)) =
            Signed::open(&delivery.data, self.nodes[to].address)?
        else {
            return None;
        };
        let (from, stage) = (self.node_of(from)?, Stage::of(&message.body));
        Some(Letter { from, to, stage, message: *message, event: event.clone() })
    }
}

impl Letter {
    /// The set that its sender takes for decided.
    pub fn set(&self) -> Option<SetId> {
        let Body::Ask(ask) = &self.message.body else { return None };
        Some(ask.chain()?.newest().id)
    }
}

impl Stage {
    fn of(body: &Body) -> Self {
        match body {
            Body::Ask(Ask::Prepare(..)) => Self::Prepare,
            Body::Ask(Ask::Read(..)) => Self::Read,
            Body::Ask(Ask::Request(Request::Seal(..), _)) => Self::Seal,
            Body::Ask(Ask::Request(Request::Fill(..), _)) => Self::Fill,
            Body::Ask(Ask::Request(Request::Sign(..), _)) => Self::Sign,
            Body::Ask(Ask::Request(Request::Learn(..), _)) => Self::Learn,
            Body::Tell(Tell::Reply(reply)) => match **reply {
                Reply::Promise(..) => Self::Promise,
                Reply::Receipt(..) => Self::Receipt,
                Reply::Consent(..) => Self::Consent,
                Reply::Chain(_) => Self::Learn,
                _ => Self::Other,
            },
            _ => Self::Other,
        }
    }
}
