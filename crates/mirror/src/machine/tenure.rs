//! Keeps each log's [`Acceptor`] in the store, and puts the requests of a handover to it.

use super::{Mirror, has_gone_back};
use crate::{
    Error,
    handover::Progress,
    store::{Change, Record, Worker},
};
use sealrun_handover::{Acceptor, Asked};
use sealrun_protocol::{
    Address, Now,
    handover::{Chain, Holding, Reply, Request},
    mirror::Answer,
    policy::{Policy, Seat},
};
use sealrun_storage::Disk;
use std::time::Duration;

/// Whoever has sealed a set gets this long to finish, before this mirror asks how things stand.
const SEAL_PATIENCE: Duration = Duration::from_secs(2);

impl<D: Disk> Mirror<D> {
    pub fn acceptor(&self, worker: Address) -> Option<&Acceptor> {
        self.store.acceptor(&worker)
    }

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
        let reply = match self.fill_for_worker(worker, request, now) {
            Progress::Busy => Reply::Busy,
            Progress::Outbid(lower, higher) => Reply::Outbid(lower, higher),
            Progress::Failed => Reply::Refused,
            Progress::Done => self.accept(worker, (worker, None), request, now)?,
        };
        Ok(Answer::Handover(reply.into()))
    }

    /// The store must not be blocked.
    pub(super) fn learn(&mut self, worker: Address, chain: &Chain, now: Now) -> Result<(), Error> {
        let Some(acceptor) = Acceptor::learn(self.store.acceptor(&worker), worker, chain) else {
            return Ok(());
        };
        let is_named =
            |&boot: &u64| chain.newest().boots.contains(&(self.identity.address(), boot));
        let change = Change::Acceptor(acceptor.into(), self.restore.filter(is_named));
        let before = self.store.acceptor(&worker).map(|it| it.chain().newest().clone());
        self.store.add(&Record::Change(worker, change))?;
        if before.as_ref().is_some_and(|it| it.id == chain.newest().id) {
            return Ok(());
        }
        self.fills.cancel(worker);
        self.steward.overtake(worker);
        self.checks.handle_chain(chain);
        if before.is_some_and(|it| it.seats == chain.newest().seats) {
            self.steward.watch(worker, now.tick + SEAL_PATIENCE);
        } else {
            self.blobs.iter().for_each(|blobs| blobs.keep(worker));
            self.steward.handle_news(worker, now.tick + SEAL_PATIENCE);
        }
        self.survey_by_policy(worker, now)?;
        self.review(worker, now).map(drop)
    }

    /// Whether this mirror's word no longer counts in the policy's set.
    pub(super) fn is_sealed_in(&self, worker: Address, policy: &Policy) -> bool {
        let tenure = self.store.acceptor(&worker).map(|it| it.tenure());
        tenure.is_some_and(|it| it.sealed.is_some() && Some(it.set) == policy.set)
    }

    /// The request's chain must have been learnt. Nothing may report the reply until it is synced.
    pub(super) fn accept(
        &mut self,
        worker: Address,
        (sender, target): (Address, Option<&[Address]>),
        request: &Request,
        now: Now,
    ) -> Result<Reply, Error> {
        let Some(before) = self.store.acceptor(&worker) else { return Ok(Reply::Refused) };
        let (mut acceptor, holding) = (before.clone(), self.holding(worker));
        let is_in_pool = &|seat: &Seat| {
            self.pool.lists(seat.0) || !self.pool.is_labs_own && self.store.index.was_listed(seat.0)
        };
        let asked = Asked { mirror: &self.identity, sender, target, holding, is_in_pool };
        let reply = acceptor.handle(request, &asked);
        if acceptor != *before {
            if before.tenure().sealed.is_none() {
                self.steward.hasten(worker, now.tick + SEAL_PATIENCE);
            }
            self.save_pool()?;
            self.store.add(&Record::Change(worker, Change::Acceptor(acceptor.into(), None)))?;
            self.review(worker, now)?;
        }
        Ok(reply)
    }

    pub fn holding(&self, worker: Address) -> Holding {
        let log = self.store.worker(&worker);
        Holding {
            boot: self.restore.unwrap_or(0),
            last: log.filter(|it| it.successors.is_none()).map(|it| it.last).unwrap_or_default(),
            term: log.map_or(0, |it| it.ballot.term),
            is_restored: has_gone_back(self.restore, log.and_then(|it| it.level_since)),
        }
    }

    /// A newcomer may be lost, and so unlisted, by the time that this mirror is asked to sign for it.
    fn save_pool(&mut self) -> Result<(), Error> {
        for mirror in self.pool.mirrors() {
            if !self.store.index.was_listed(mirror) {
                self.store.add(&Record::Change(mirror, Change::Listed))?;
            }
        }
        Ok(())
    }
}
