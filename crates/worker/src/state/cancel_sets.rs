//! The [sets of cancels](sealrun_protocol::cancel_set) that a worker has yet to carry out.
//!
//! A job waits from the moment that any part names it. Once all the parts are committed, the set is
//! *in force*, and its jobs are cancelled together. A member stays here until its job is over, since
//! its request may arrive later, or its start may be taken back.
//!
//! A set can also arrive after a member's answer, and no request then follows it. An answer that
//! needs no record of its own is therefore noted here, or that member's key would be held for a week.
//!
//! Compaction carries none of these records, because a set lasts no longer than retention.

use super::record;
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, Hash, JobId,
    cancel_set::{Member, Part},
    coordinator::Family,
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

/// For one user. Beyond either, their oldest set ends early.
const MAX_SETS: usize = 64;
const MAX_MEMBERS: usize = 1 << 22;
/// Beyond this, the oldest is forgotten.
const MAX_ANSWERED: usize = 1 << 17;

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    /// Its user, and the time by which every request that it names has expired.
    #[n(0)]
    Part(#[n(0)] Address, #[n(1)] u64, #[n(2)] Part),
    /// This request has been dealt with, and will have no outcome of its own.
    #[n(1)]
    Answered(#[n(0)] JobId),
}

#[derive(Default)]
pub struct CancelSets {
    sets: BTreeMap<(Address, Hash), Set>,
    /// The requests that were given a final answer which needs no record, and their order.
    answered: BTreeSet<JobId>,
    order: VecDeque<JobId>,
}

#[derive(Default)]
struct Set {
    count: u32,
    parts: BTreeSet<u32>,
    /// The entry with the newest of them.
    seq: u64,
    until_ms: u64,
    is_in_force: bool,
    members: BTreeMap<JobId, Member>,
    keys: BTreeSet<(Family, JobId)>,
    /// The members to look at, once it is in force.
    due: Vec<JobId>,
}

/// A member whose job is to be cancelled now, if the worker has it.
pub struct Due {
    pub user: Address,
    pub member: Member,
    pub is_declared: bool,
}

impl CancelSets {
    pub fn apply(&mut self, record: &record::Record, seq: u64) {
        use record::Record::{Accepted, CancelSet, Requeued, Settled};
        match record {
            CancelSet(Record::Part(user, until_ms, part)) => self.add(*user, *until_ms, part, seq),
            CancelSet(Record::Answered(job)) => {
                self.remember(*job);
                self.remove(*job);
            }
            _ if self.sets.is_empty() => {}
            Accepted(record::Accepted { head, .. }) | Settled(head, _) => self.wake(head.job),
            Requeued(job) => self.wake(*job),
            record => record.ended().into_iter().for_each(|job| self.remove(job)),
        }
    }

    pub fn note_declared(&mut self, job: JobId) {
        let is_member = |set: &Set| set.members.contains_key(&job);
        if self.sets.values().any(is_member) && self.remember(job) {
            self.sets.values_mut().filter(|set| is_member(set)).for_each(|set| set.due.push(job));
        }
    }

    pub fn is_answered(&self, job: JobId) -> bool {
        self.answered.contains(&job)
    }

    pub fn is_empty(&self) -> bool {
        self.sets.is_empty()
    }

    pub fn has(&self, user: Address, part: &Part) -> bool {
        self.sets.get(&(user, part.id.set)).is_some_and(|set| set.parts.contains(&part.id.index))
    }

    /// Whether this user's job must not start.
    pub fn holds(&self, user: Address, job: JobId, key: Option<&str>) -> bool {
        self.of(user).any(|(_, set)| set.members.contains_key(&job) || set.may_mean(key))
    }

    /// A set that is still not whole at its end is carried out as far as it came.
    pub fn poll_due(&mut self, committed: u64, time_ms: u64) -> Vec<Due> {
        let mut all = Vec::new();
        self.sets.retain(|&(user, _), set| {
            let has_ended = set.until_ms <= time_ms;
            set.is_in_force |= set.is_whole() && set.seq <= committed || has_ended;
            let due = if set.is_in_force { mem::take(&mut set.due) } else { Vec::new() };
            for &member in due.iter().filter_map(|job| set.members.get(job)) {
                all.push(Due { user, member, is_declared: self.answered.contains(&member.job) });
            }
            !(has_ended || set.is_done())
        });
        all
    }

    fn of(&self, user: Address) -> impl Iterator<Item = (&(Address, Hash), &Set)> + Clone {
        self.sets.range((user, Hash([0; 32]))..=(user, Hash([!0; 32])))
    }

    fn add(&mut self, user: Address, until_ms: u64, part: &Part, seq: u64) {
        let new = || Set { count: part.count, until_ms, ..Set::default() };
        let set = self.sets.entry((user, part.id.set)).or_insert_with(new);
        set.seq = seq;
        if !set.parts.insert(part.id.index) {
            return;
        }
        for &member in &part.members {
            if *set.members.entry(member.job).or_insert(member) == member {
                set.keys.extend(member.key.map(|(key, _)| (key, member.job)));
                set.due.push(member.job);
            }
        }
        self.limit(user);
    }

    fn limit(&mut self, user: Address) {
        let sets = self.of(user).filter(|(_, set)| set.until_ms > 0);
        let members: usize = sets.clone().map(|(_, set)| set.members.len() + set.parts.len()).sum();
        let is_over = sets.clone().count() > MAX_SETS || members > MAX_MEMBERS;
        if let Some((&oldest, _)) = sets.min_by_key(|(_, set)| set.until_ms).filter(|_| is_over) {
            self.sets.entry(oldest).and_modify(|set| set.until_ms = 0);
        }
    }

    /// Returns whether that is news.
    fn remember(&mut self, job: JobId) -> bool {
        let is_news = self.answered.insert(job);
        self.order.extend(is_news.then_some(job));
        if self.order.len() > MAX_ANSWERED {
            self.order.pop_front().map(|oldest| self.answered.remove(&oldest));
        }
        is_news
    }

    fn wake(&mut self, job: JobId) {
        for set in self.sets.values_mut().filter(|set| set.is_in_force) {
            set.due.extend(set.members.contains_key(&job).then_some(job));
        }
    }

    fn remove(&mut self, job: JobId) {
        self.sets.retain(|_, set| {
            if let Some((key, _)) = set.members.remove(&job).and_then(|member| member.key) {
                set.keys.remove(&(key, job));
            }
            !set.is_done()
        });
    }
}

impl Set {
    fn is_whole(&self) -> bool {
        self.parts.len() >= self.count as usize
    }

    fn is_done(&self) -> bool {
        self.is_whole() && self.members.is_empty()
    }

    /// Whether a request that is still to come may stand for the job with this key. None follows a
    /// set that is not whole.
    fn may_mean(&self, key: Option<&str>) -> bool {
        let key = key.filter(|_| self.is_whole() && !self.keys.is_empty()).map(Family::of);
        key.is_some_and(|key| {
            self.keys.range((key, JobId([0; 32]))..=(key, JobId([!0; 32]))).next().is_some()
        })
    }
}
