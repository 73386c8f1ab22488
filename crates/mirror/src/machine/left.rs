//! Takes what users leave for a worker, and hands it to that worker.
//!
//! The mirror's own policy decides. A user needs a majority, and every majority has a mirror that
//! knows of each confirmed revocation and change of members.

use super::{MAX_PENDING_BYTES, Mirror};
use crate::{Error, left::Left};
use sealrun_protocol::{
    Address, Envelope, Hash, Now, codec,
    left::{Answer, Item, Limit, MAX_BLOBS, Mark, Word},
    limits::MAX_ENTRY_PAYLOAD_BYTES,
    mirror::{self, Ballot},
    policy::Policy,
    route::{Datagram, Delivery},
};
use sealrun_storage::Disk;

impl<D: Disk> Mirror<D> {
    pub(super) fn handle_leave(&mut self, delivery: &Delivery, now: Now) -> Result<(), Error> {
        let is_sound = |item: &Item| {
            delivery.data.len() <= MAX_ENTRY_PAYLOAD_BYTES
                && item.cover.blobs.len() <= MAX_BLOBS
                && item.is_genuine()
        };
        let Some(item) = codec::decode(&delivery.data).ok().filter(is_sound) else {
            return self.reject();
        };
        if self.held_bytes > 2 * MAX_PENDING_BYTES {
            return Ok(());
        }
        let (worker, id) = (item.cover.worker, item.id());
        let successors = self.store.worker(&worker).and_then(|log| log.successors.clone());
        let policy = self.held_policy(worker)?.filter(|_| successors.is_none());
        let set = policy.as_ref().and_then(|(policy, _)| policy.set);
        let proposed = policy.as_ref().and_then(|(policy, _)| self.proposed_in(worker, policy));
        let (mut answer, version, members) = match policy {
            // It cannot say who may leave what, and the other members may.
            Some((policy, _)) if policy.rules.are_unknown => return self.reject(),
            Some((policy, _)) => {
                (self.take(item, &policy, now)?, policy.version, members_in(&policy))
            }
            None => (Answer::Elsewhere, Default::default(), Vec::from_iter(successors)),
        };
        let kept_for = proposed.filter(|_| answer == Answer::Kept);
        if kept_for.is_some() {
            // A client of an earlier release would overlook the condition.
            answer = Answer::Elsewhere;
            self.warn_newcomers(worker, now);
        }
        let lacks_account = (answer == Answer::Full(Limit::Account)).then_some(true);
        let answer = lacks_account.map_or(answer, |_| Answer::Full(Limit::Room));
        let word =
            Word { worker, item: id, answer, version, members, set, kept_for, lacks_account };
        let word = word.sign(&self.identity);
        let head = Envelope::Left(word.into()).encode();
        self.reply(Left::log_of(worker), Datagram::new(delivery.from, head));
        self.store.spill()
    }

    /// A copy of the worker that has been fenced may have misjudged an item, and so drops none.
    pub(super) fn serve_left(
        &mut self,
        worker: Address,
        (ballot, from, mut done): (Ballot, Option<Mark>, Vec<Hash>),
    ) -> Result<(mirror::Answer, Vec<u8>), Error> {
        if self.store.worker(&worker).is_some_and(|log| log.ballot.term > ballot.term) {
            return Ok((mirror::Answer::Stale, Vec::new()));
        }
        if self.store.is_blocked() {
            done.clear();
        }
        self.left.drop(&mut self.store, worker, |id| done.contains(&id))?;
        self.name_left_inputs();
        let (mark, items) = self.left.read(&mut self.store, worker, from)?;
        Ok((mirror::Answer::Left(mark, done), codec::encode(&items)))
    }

    pub(super) fn name_left_inputs(&mut self) {
        while let Some(blobs) = &self.blobs
            && let Some((worker, user)) = self.left.poll_change()
        {
            blobs.set_left(worker, user, self.left.inputs(worker, user));
        }
    }

    /// Takes another mirror's items without judging them, each for the time that it has left.
    pub(super) fn take_copies(
        &mut self,
        worker: Address,
        items: Vec<(Item, u64)>,
        now: Now,
    ) -> Result<(), Error> {
        let Some((policy, _)) = self.held_policy(worker)? else { return Ok(()) };
        let mirrors = policy.seats().chain(policy.former()).count();
        for (item, left_ms) in items {
            let room = self.space.room_for_fill(&self.store, &Left::log_of(worker));
            if self.takes_items(worker, &policy)
                && !self.store.is_blocked()
                && !self.left.has(worker, item.id())
                && self.left.may_copy(worker, &item, self.settings.left, mirrors, room)
            {
                let is_excess =
                    !item.cover.blobs.is_empty() && self.limit_for(&item, now).is_some();
                self.left.keep(&mut self.store, item, left_ms, is_excess)?;
            }
        }
        self.name_left_inputs();
        Ok(())
    }

    /// The next set gets only the items that came before the seal.
    fn takes_items(&self, worker: Address, policy: &Policy) -> bool {
        policy.names(self.identity.address()) && !self.is_sealed_in(worker, policy)
    }

    /// The sets that must get a new item from its user, if that is the way to leave one now.
    fn proposed_in(&self, worker: Address, policy: &Policy) -> Option<Vec<Vec<Address>>> {
        let acceptor = self.store.acceptor(&worker)?;
        acceptor.proposed().filter(|_| Some(acceptor.tenure().set) == policy.set).map(Vec::from)
    }

    fn take(&mut self, item: Item, policy: &Policy, now: Now) -> Result<Answer, Error> {
        let worker = item.cover.worker;
        let own = self.rules_for(worker, &policy.rules, item.user.address())?;
        if !self.takes_items(worker, policy) && self.proposed_in(worker, policy).is_none() {
            return Ok(Answer::Elsewhere);
        } else if own.readers.clearance(item.user.address()).is_none() {
            return Ok(Answer::NotListed);
        } else if item.cover.epoch.zip(policy.rules.epoch).is_some_and(|(its, own)| its != own) {
            return Ok(Answer::OtherEpoch);
        } else if item.cover.grant.is_some_and(|it| own.has_replaced(item.user.address(), it)) {
            return Ok(Answer::OtherGrant);
        } else if self.left.has_admitted(worker, item.id()) {
            return Ok(Answer::Kept);
        } else if let Some(limit) = self.limit_for(&item, now) {
            return Ok(Answer::Full(limit));
        }
        self.left.keep(&mut self.store, item, u64::MAX, false)?;
        self.name_left_inputs();
        Ok(Answer::Kept)
    }

    /// The limit that a user's new item would exceed.
    fn limit_for(&self, item: &Item, now: Now) -> Option<Limit> {
        let worker = item.cover.worker;
        let (quota, room) = (self.settings.left, self.gate.room(worker));
        let has_no_quota = room == u64::MAX;
        let is_short = |log| match item.cover.cancels {
            true => self.space.room_for(&self.store, &log) < Some(codec::encoded_len(item) as u64),
            false if has_no_quota => self.space.is_short_by_own_limits(&self.store, &log),
            false => self.space.is_short(&self.store, &log),
        };
        let spare_bytes = self.blobs.as_ref().map_or(0, |blobs| blobs.spare_bytes(now.tick));
        let short = [worker, Left::log_of(worker)].into_iter().any(is_short).then_some(Limit::Room);
        // A worker that has been off since the first token has no institute, and so may not grow. Its
        // users have logged in, and their requests have a quota of their own, but large inputs need a payer.
        let has_inputs = !item.cover.cancels && !item.cover.blobs.is_empty();
        let unpaid =
            (has_inputs && self.space.is_short(&self.store, &worker)).then_some(Limit::Account);
        self.left.obstacle(item, quota, spare_bytes, room).or(short).or(unpaid)
    }
}

pub(super) fn members_in(policy: &Policy) -> Vec<Vec<Address>> {
    policy.members.iter().map(|set| set.iter().map(|it| it.0).collect()).collect()
}
