//! Tells a client which mirrors a worker has, while the worker cannot.

use super::Mirror;
use crate::{Error, policy};
use sealrun_protocol::{
    Address, Envelope, Now,
    mailbox::Message,
    route::{Datagram, LinkCommand, Route},
};
use sealrun_storage::Disk;

impl<D: Disk> Mirror<D> {
    /// The answer is a hint, so it awaits no sync.
    pub(super) fn handle_locate(
        &mut self,
        (worker, nonce): (Address, u64),
        user: Option<Address>,
        from: Route,
        now: Now,
    ) -> Result<(), Error> {
        let members = match self.store.worker(&worker).and_then(|log| log.moved_to().cloned()) {
            Some(successors) => successors,
            None => policy::members(&mut self.store, worker)?,
        };
        let items = user.map(|user| self.left.ids(worker, user));
        let (own, knows_rows) =
            (self.identity.address(), policy::knows_rows(&mut self.store, worker)?);
        let answer =
            Message::Located(worker, nonce, own, members, items, Some(now.wall_ms), knows_rows);
        let datagram = Datagram::new(from, Envelope::Mailbox(answer).encode());
        self.commands.push_back(LinkCommand::Send(datagram));
        Ok(())
    }
}
