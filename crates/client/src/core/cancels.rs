//! What has been asked of one job's cancel, and the set that a worker must have before it hears that.
//!
//! A set is not saved as such. It is whichever open jobs of a worker were cancelled as members of any,
//! so every process of a home can form it, and finish what another began.

use super::{Core, Entry, Fact, QueryId};
use sealrun_protocol::{
    Address, JobId,
    cancel_set::{Member, Part, PartId, Reach},
    coordinator::Family,
    message::ClientMessage,
};
use std::{collections::BTreeMap, mem};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cancels {
    /// One that waits for no set.
    pub alone: bool,
    pub in_set: Option<Reach>,
    /// The most that a majority of the worker's mirrors has.
    pub left: Option<Reach>,
}

/// On its way to one worker.
#[derive(Default)]
pub(super) struct CancelSet {
    /// The members of sets that the worker has committed.
    confirmed: BTreeMap<JobId, Reach>,
    members: BTreeMap<JobId, Reach>,
    /// The parts that it has yet to confirm, and those of them that its mirrors lack too.
    queries: BTreeMap<PartId, QueryId>,
    pub unleft: BTreeMap<PartId, Part>,
    lacks_members: bool,
}

impl Cancels {
    /// Of the job's own cancel. Only its set can abandon it.
    pub fn reach(self) -> Option<Reach> {
        self.alone.then_some(Reach::Running).or(self.in_set.min(Some(Reach::Running)))
    }

    /// A job is cancelled by whatever cancels its alias.
    pub fn inherit(&mut self, alias: Self) {
        (self.alone, self.in_set) = (self.alone || alias.alone, self.in_set.max(alias.in_set));
    }

    pub fn facts(self) -> impl Iterator<Item = Fact> {
        let left = self.left.map(|reach| match reach {
            Reach::Queued => Fact::QueuedCancelLeft,
            Reach::Running | Reach::Abandon => Fact::CancelLeft,
        });
        [self.alone.then_some(Fact::Cancel), self.in_set.map(Fact::CancelInSet), left]
            .into_iter()
            .flatten()
    }
}

impl Entry {
    /// Whether its only cancel is for queued jobs, and has come too late.
    pub fn is_spared(&self) -> bool {
        self.running && self.cancels.reach() == Some(Reach::Queued)
    }

    pub fn is_abandoned(&self) -> bool {
        self.cancels.in_set == Some(Reach::Abandon)
    }

    /// A power cut may keep a cancel by key without the record of its reach. It then has the least.
    pub(super) fn imply_cancel(&mut self) {
        if self.is_key_cancel() && self.cancels.reach().is_none() {
            self.cancels.in_set = Some(Reach::Queued);
            self.update_cancel();
        }
    }

    pub(super) fn cancel_alone(&mut self) {
        let is_implied = self.is_key_cancel() && self.cancels.in_set == Some(Reach::Queued);
        self.cancels.in_set.take_if(|_| is_implied);
        self.cancels.alone = true;
    }

    /// Call it after any change of [`Self::cancels`] or [`Self::running`].
    pub(super) fn update_cancel(&mut self) {
        let reach = self.cancels.reach().filter(|_| !self.is_spared());
        self.cancel = reach.is_some();
        self.cancel_left = self.cancel && self.cancels.left >= reach;
    }
}

impl CancelSet {
    /// Whether the job's own cancel must wait, since the worker may not have its set.
    pub fn holds_back(&self, job: JobId, entry: &Entry) -> bool {
        !entry.cancels.alone && self.unconfirmed(job, entry).is_some()
    }

    /// The job is about to be sent.
    pub fn note_due(&mut self, job: JobId, entry: &Entry) {
        self.lacks_members |= self.unconfirmed(job, entry) > self.members.get(&job).copied();
    }

    pub fn note_ended(&mut self, job: JobId) {
        self.confirmed.remove(&job);
        self.members.remove(&job);
    }

    fn unconfirmed(&self, job: JobId, entry: &Entry) -> Option<Reach> {
        let reach = entry.cancels.in_set.filter(|_| entry.cancel && entry.is_open());
        reach.filter(|reach| Some(reach) > self.confirmed.get(&job))
    }
}

impl Core {
    /// Begins to send a new set, if a cancel that is due belongs to none.
    pub(super) fn form_cancel_set(&mut self, worker: Address) -> Option<()> {
        let set = &mut self.peers.get_mut(&worker)?.cancel_set;
        mem::take(&mut set.lacks_members).then_some(())?;
        let member = |(job, entry): (JobId, &Entry)| {
            let reach = set.unconfirmed(job, entry).filter(|_| entry.worker == worker)?;
            let key = entry.key.as_deref().filter(|_| entry.may_be_alias()).map(Family::of);
            let deadline_ms = entry.request.as_ref().map(|(request, _)| request.deadline_ms);
            Some(Member { job, reach, key: key.zip(deadline_ms) })
        };
        let members = Vec::from_iter(self.book.jobs().into_iter().filter_map(member));
        set.members = members.iter().map(|it| (it.job, it.reach)).collect();
        set.unleft = Part::split(&members).map(|part| (part.id, part)).collect();
        let parts = set.unleft.clone();
        mem::take(&mut set.queries).into_values().for_each(|query| self.abandon(query));
        let ask = |(id, part)| (id, self.query(worker, ClientMessage::CancelSet(part)));
        let queries = parts.into_iter().map(ask).collect();
        self.peers.get_mut(&worker)?.cancel_set.queries = queries;
        Some(())
    }

    pub(super) fn handle_cancel_set(&mut self, worker: Address, part: PartId) {
        let Some(peer) = self.peers.get_mut(&worker) else { return };
        let set = &mut peer.cancel_set;
        set.unleft.remove(&part);
        if set.queries.remove(&part).is_some() && set.queries.is_empty() {
            let members = mem::take(&mut set.members);
            set.confirmed.extend(&members);
            peer.ask_again(members.into_keys(), &self.book);
        }
    }
}
