//! Tells a client which mirrors a worker has, while the worker cannot.

use super::Mirror;
use crate::{Error, policy};
use sealrun_protocol::{
    Address, Envelope,
    mailbox::Message,
    route::{Datagram, LinkCommand, Route},
};
use sealrun_storage::Disk;

impl<D: Disk> Mirror<D> {
    /// The answer is a hint, so it awaits no sync.
    pub(super) fn handle_locate(
        &mut self,
        worker: Address,
        nonce: u64,
        user: Option<Address>,
        from: Route,
    ) -> Result<(), Error> {
        let members = match self.store.worker(&worker).and_then(|log| log.moved_to().cloned()) {
            Some(successors) => successors,
            None => policy::members(&mut self.store, worker)?,
        };
        let items = user.map(|user| self.left.ids(worker, user));
        let answer = Message::Located(worker, nonce, self.identity.address(), members, items);
        let datagram = Datagram::new(from, Envelope::Mailbox(answer).encode());
        self.commands.push_back(LinkCommand::Send(datagram));
        Ok(())
    }
}
