//! Clients' messages wait here, so that the rest of their link's events can pass them.
//!
//! A worker's link and a mirror's also carry what commits wait for. After an outage, seconds of
//! clients' work would lie ahead of that. Senders take turns, as in the relay's queues, so that a
//! newcomer does not wait for all of it either.

use sealrun_protocol::{
    Envelope,
    route::{Delivery, LinkEvent, Route},
};
use std::{
    collections::{HashMap, VecDeque},
    task::Poll,
};

/// Beyond this, they wait in the link and then in the relay, and so does all that is behind them. It holds
/// the requests that a relay lets into a rush, with their repeats.
const MAX_BYTES: usize = 32 << 20;

pub struct Siding {
    can_wait: fn(&Envelope) -> bool,
    waiting: HashMap<Route, VecDeque<Delivery>>,
    turns: VecDeque<Route>,
    bytes: usize,
    /// The link was not read to its end, so it will wake nobody.
    was_full: bool,
}

impl Siding {
    pub fn new(can_wait: fn(&Envelope) -> bool) -> Self {
        let (waiting, turns) = Default::default();
        Self { can_wait, waiting, turns, bytes: 0, was_full: false }
    }

    /// The link's next event that cannot wait.
    pub fn read_past(&mut self, mut next: impl FnMut() -> Poll<LinkEvent>) -> Option<LinkEvent> {
        loop {
            self.was_full = self.bytes >= MAX_BYTES;
            match (!self.was_full).then(&mut next)? {
                Poll::Ready(LinkEvent::Delivery(delivery))
                    if Envelope::decode(&delivery.head).is_ok_and(|it| (self.can_wait)(&it)) =>
                {
                    self.bytes += size(&delivery);
                    let queue = self.waiting.entry(delivery.from).or_default();
                    self.turns.extend(queue.is_empty().then_some(delivery.from));
                    queue.push_back(delivery);
                }
                Poll::Ready(event) => return Some(event),
                Poll::Pending => return None,
            }
        }
    }

    pub fn pop(&mut self) -> Option<Delivery> {
        let sender = self.turns.pop_front()?;
        let queue = self.waiting.get_mut(&sender).expect("it has a turn");
        let delivery = queue.pop_front().inspect(|it| self.bytes -= size(it));
        if queue.is_empty() {
            self.waiting.remove(&sender);
        } else {
            self.turns.push_back(sender);
        }
        if self.waiting.is_empty() {
            self.waiting.shrink_to(16);
            self.turns.shrink_to(16);
        }
        delivery
    }

    pub fn has_more(&self) -> bool {
        self.was_full || !self.waiting.is_empty()
    }
}

fn size(delivery: &Delivery) -> usize {
    size_of::<Delivery>() + delivery.head.len() + delivery.data.len()
}

#[test]
fn a_reply_passes_the_calls_that_there_is_room_for_and_they_keep_their_order() {
    use sealrun_protocol::{Identity, Rng, route::Route, session};

    let rng = &mut Rng::seeded(1);
    let identity = Identity::generate(rng);
    let mut session = session::Initiator::new(&identity, identity.public(), rng).unwrap();
    let call = session.seal(&0, session::DataDigest::NONE, rng);
    let delivery = |connection, head| {
        let (from, data) = (Route::Back { node: 0, connection }, vec![0; MAX_BYTES / 3].into());
        LinkEvent::Delivery(Delivery { from, head, data })
    };
    let (call, reply) = (|at| delivery(at, call.clone()), delivery(9, Envelope::Leave.encode()));
    let mut link = VecDeque::from([call(0), call(1), reply.clone(), call(2), LinkEvent::Up]);
    let mut next = || link.pop_front().map_or(Poll::Pending, Poll::Ready);

    let mut calls = Siding::new(|head| matches!(head, Envelope::Call(..)));
    assert_eq!([(); 2].map(|()| calls.read_past(&mut next)), [Some(reply), None]);
    let popped = std::iter::from_fn(|| calls.pop()).map(LinkEvent::Delivery);
    assert!(popped.eq((0..3).map(call)) && calls.has_more());
    assert_eq!([(); 2].map(|()| calls.read_past(&mut next)), [Some(LinkEvent::Up), None]);
    assert!(!calls.has_more());
}

#[test]
fn a_newcomer_passes_a_backlog() {
    let delivery = |(connection, data): (_, &'static str)| {
        let (from, head) = (Route::Back { node: 0, connection }, Envelope::Leave.encode());
        Poll::Ready(LinkEvent::Delivery(Delivery { from, head, data: data.into() }))
    };
    let mut link = [(1, "a"), (1, "b"), (1, "c"), (2, "new")].into_iter().map(delivery);
    let mut siding = Siding::new(|_| true);
    assert_eq!(siding.read_past(|| link.next().unwrap_or(Poll::Pending)), None);
    let order = Vec::from_iter(std::iter::from_fn(|| siding.pop()).map(|it| it.data));
    assert_eq!(order, ["a", "new", "b", "c"]);
}
