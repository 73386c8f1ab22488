//! Keeps each log's [`Acceptor`] in the store, and puts the requests of a handover to it.

use super::{Mirror, has_gone_back};
use crate::{
    Error,
    store::{Change, Record, Worker},
};
use sealrun_handover::{Acceptor, Asked};
use sealrun_protocol::{
    Address, Now,
    handover::{Chain, Holding, Reply, Request},
    mirror::Answer,
};
use sealrun_storage::Disk;

impl<D: Disk> Mirror<D> {
    pub(super) fn serve_workers_request(
        &mut self,
        worker: Address,
        request: &Request,
        now: Now,
    ) -> Result<Answer, Error> {
        let has_place = || {
            self.space.room_for(&self.store, &worker).is_some()
                && (self.store.worker(&worker).is_some_and(Worker::has_place)
                    || self.space.is_repairing(&worker)
                    || self.gate.admits(worker, 0))
        };
        if *request != Request::Ask && !has_place() {
            return Ok(Answer::Full);
        }
        request.chain().map_or(Ok(()), |chain| self.learn(worker, chain, now))?;
        Ok(Answer::Handover(self.accept(worker, worker, request)?.into()))
    }

    /// The store must not be blocked.
    pub(super) fn learn(&mut self, worker: Address, chain: &Chain, _: Now) -> Result<(), Error> {
        let Some(acceptor) = Acceptor::learn(self.store.acceptor(&worker), worker, chain) else {
            return Ok(());
        };
        let is_named =
            |&boot: &u64| chain.newest().boots.contains(&(self.identity.address(), boot));
        let change = Change::Acceptor(acceptor.into(), self.restore.filter(is_named));
        self.store.add(&Record::Change(worker, change))
    }

    /// The request's chain must have been learnt. Nothing may report the reply until it is synced.
    pub(super) fn accept(
        &mut self,
        worker: Address,
        sender: Address,
        request: &Request,
    ) -> Result<Reply, Error> {
        let Some(before) = self.store.acceptor(&worker) else { return Ok(Reply::Refused) };
        let (mut acceptor, holding) = (before.clone(), self.holding(worker));
        let asked = Asked { mirror: &self.identity, sender, holding, is_in_pool: &|_| false };
        let reply = acceptor.handle(request, &asked);
        if acceptor != *before {
            self.store.add(&Record::Change(worker, Change::Acceptor(acceptor.into(), None)))?;
        }
        Ok(reply)
    }

    pub(super) fn holding(&self, worker: Address) -> Holding {
        let log = self.store.worker(&worker);
        Holding {
            boot: self.restore.unwrap_or(0),
            last: log.filter(|it| it.successors.is_none()).map(|it| it.last).unwrap_or_default(),
            term: log.map_or(0, |it| it.ballot.term),
            is_restored: has_gone_back(self.restore, log.and_then(|it| it.level_since)),
        }
    }
}
