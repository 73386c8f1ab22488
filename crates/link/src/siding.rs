//! Clients' messages wait here, so that the rest of their link's events can pass them.
//!
//! A worker's link and a mirror's also carry what commits wait for. After an outage, seconds of
//! clients' work would lie ahead of that.

use sealrun_protocol::{
    Envelope,
    route::{Delivery, LinkEvent},
};
use std::{collections::VecDeque, task::Poll};

/// Beyond this, they wait in the link and then in the relay.
const MAX_BYTES: usize = 4 << 20;

pub struct Siding {
    can_wait: fn(&Envelope) -> bool,
    waiting: VecDeque<Delivery>,
    bytes: usize,
    /// The link was not read to its end, so it will wake nobody.
    was_full: bool,
}

impl Siding {
    pub fn new(can_wait: fn(&Envelope) -> bool) -> Self {
        Self { can_wait, waiting: VecDeque::new(), bytes: 0, was_full: false }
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
                    self.waiting.push_back(delivery);
                }
                Poll::Ready(event) => return Some(event),
                Poll::Pending => return None,
            }
        }
    }

    pub fn pop(&mut self) -> Option<Delivery> {
        let call = self.waiting.pop_front().inspect(|call| self.bytes -= size(call));
        if self.waiting.is_empty() {
            self.waiting.shrink_to(16);
        }
        call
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
