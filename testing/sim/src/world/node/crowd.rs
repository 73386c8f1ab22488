//! Other institutes' clients and workers, of which a node sees only their backlogs and their bytes.

use crate::world::{Role, Who, World};
use bytes::Bytes;
use sealrun_link::frame::Frame;
use sealrun_protocol::{
    Address,
    route::{Datagram, Lane, LinkCommand, Route},
};
use sealrun_relay::router::{ConnectionId, Party};
use std::collections::BTreeSet;

/// The head of a datagram that only takes up the line.
pub const JUNK: &[u8] = b"junk";
const BACKLOG_SIZE: u32 = 1000;

/// At one node.
#[derive(Default)]
pub struct Crowd {
    pub waiting: BTreeSet<ConnectionId>,
    /// They have had their go-ahead, and have not said that they were answered.
    pub under_way: BTreeSet<ConnectionId>,
}

impl Crowd {
    pub(super) fn hear(&mut self, id: ConnectionId, frame: &Frame) {
        if *frame == Frame::GoAhead && self.waiting.remove(&id) {
            self.under_way.insert(id);
        }
    }
}

impl World {
    /// So many parties log in, and each asks for a place in the line.
    pub fn gather_crowd(&mut self, node: usize, token: &str, count: usize) {
        for _ in 0..count {
            let Some(id) = self.log_in_stranger(node, token) else { return };
            self.nodes[node].crowd.waiting.insert(id);
            self.send_as(node, id, LinkCommand::Backlog(BACKLOG_SIZE));
        }
    }

    pub fn answer_crowd(&mut self, node: usize) {
        for id in std::mem::take(&mut self.nodes[node].crowd.under_way) {
            self.send_as(node, id, LinkCommand::Backlog(0));
        }
    }

    pub fn disperse_crowd(&mut self, node: usize) {
        let Crowd { waiting, under_way } = std::mem::take(&mut self.nodes[node].crowd);
        for id in waiting.into_iter().chain(under_way) {
            self.step_router(node, |router, _, now| router.handle_closed(id, now));
        }
    }

    pub fn send_junk(&mut self, who: Who, bytes: usize) {
        self.send_on(who, Role::Control, junk(self.worker.address(), bytes));
    }

    fn log_in_stranger(&mut self, node: usize, token: &str) -> Option<ConnectionId> {
        let party = Party::new(Address(self.dice.rng().bytes()), None, Lane::Control);
        let (party, mut id) = (Party { tokens: vec![token.into()], ..party }, None);
        self.step_router(node, |router, _, now| id = router.attach_party(party, now).ok());
        id
    }

    fn send_as(&mut self, node: usize, id: ConnectionId, command: LinkCommand) {
        let message = Frame::from(command).into();
        self.step_router(node, |router, _, now| router.handle_message(id, message, now));
    }
}

fn junk(to: Address, bytes: usize) -> LinkCommand {
    let datagram = Datagram::new(Route::control(to), Bytes::from_static(JUNK));
    LinkCommand::Send(Datagram { data: vec![0; bytes].into(), ..datagram })
}
