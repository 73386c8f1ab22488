//! The one worker as a pool. Its members are further copies, each with an identity of its own, so
//! they have the same runners, disks and blob stores.

use super::{CLIENTS, COPIES, Client, Site, Stop, Who, World};
use crate::checker::Checker;
use sealrun_protocol::{Identity, fleet::Ticket};
use std::{ops::Range, sync::Arc};

/// Among [`World::copies`].
pub const MEMBERS: Range<usize> = COPIES..COPIES + 3;
/// The machine on which a member is cloned.
pub const SPARE: usize = MEMBERS.end;

impl World {
    pub fn installed(&self) -> impl Iterator<Item = usize> {
        (0..self.copies.len()).filter(|&copy| self.copies[copy].is_some())
    }

    pub fn is_pool(&self) -> bool {
        self.copies.len() > COPIES
    }

    pub fn site(&self, copy: usize) -> &Site {
        &self.copies[copy].as_ref().expect("it is installed").site
    }

    pub fn member_at(&self, copy: usize) -> Option<&Arc<Identity>> {
        self.copies[copy].as_ref()?.site.member.as_ref()
    }

    /// The one worker brings its folder along.
    pub fn install_member(&mut self, copy: usize, identity: Arc<Identity>, settings: String) {
        self.copies.resize_with(SPARE + 1, || None);
        let mut site = Site::new(String::new());
        if Arc::ptr_eq(&identity, &self.worker) {
            site = self.site(0).copy();
            self.remove_copy(0);
        }
        (site.member, site.settings) = (Some(identity), settings);
        self.install(copy, site);
    }

    pub fn take_pool_from(&mut self, host: usize) -> Option<Ticket> {
        self.process(host)?.worker.take_pools_to_host().pop()?.ticket
    }

    /// The pool takes the one worker's place, and users begin afresh with it.
    pub fn run_pool(&mut self, ticket: &Ticket) {
        self.worker = Identity::from_seed(ticket.seed).into();
        self.checker = Checker::new(self.worker.proof());
        for client in 0..CLIENTS {
            self.stop(Who::Client(client), Stop::Kill);
            let user = self.clients[client].user.clone();
            self.clients[client] = Client::new(user, self.worker.public());
        }
        self.settings =
            format!("relays = ['ws://127.0.0.1:1']\nslots = 1\nfleet = '{}'", ticket.membership);
        self.install(0, Site::new(self.settings.clone()));
    }

    /// What their owners do in a calm.
    pub fn tend_members(&mut self) {
        for copy in COPIES..self.copies.len() {
            self.release(copy);
            self.end_a_pause(copy);
        }
    }

    /// Whoever has the pool's key gives a member this order, and hears no answer.
    #[cfg(test)]
    pub fn forge_order(&mut self, copy: usize, order: sealrun_protocol::pool::Order) {
        self.order_as(&self.worker.clone(), copy, order);
    }

    /// Likewise, for any pool.
    #[cfg(test)]
    pub fn order_as(&mut self, pool: &Identity, copy: usize, order: sealrun_protocol::pool::Order) {
        use sealrun_protocol::{
            message::ClientMessage,
            route::{Delivery, LinkEvent, Route},
            session::{DataDigest, Initiator},
        };
        let (member, mut rng) = (self.identity_of(Who::Copy(copy)), self.dice.rng());
        let mut session = Initiator::new(pool, member.public(), &mut rng).expect("sound");
        let messages = vec![ClientMessage::Pool(order.into())];
        let head = session.seal(&messages, DataDigest::NONE, &mut rng);
        let from = Route::Back { node: u64::MAX - 7, connection: 0 };
        let call = Delivery { from, head, data: Default::default() };
        self.handle_event(Who::Copy(copy), LinkEvent::Delivery(call));
    }
}
