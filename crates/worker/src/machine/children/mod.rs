//! A member's side of its pools: what it offers them, and how it takes its leave.

mod admission;
mod doubts;
mod leases;

use super::{Mode, Result, Worker, scheduler::Stage, sessions::Caller};
use crate::state::{
    Phase,
    record::{Claim, Record},
};
use sealrun_protocol::{
    Address, Amount, Epoch, Hash, JobId, SessionId,
    fleet::{Membership, Roster},
    message::WorkerMessage,
    pool::{Definition, Offer, Order, Parent, Poll, Report},
    signed::Verifier,
};
use sealrun_storage::Disk;
use std::{collections::BTreeMap, ops::Bound, time::Duration};

/// A stop does not wait for a pool that has been silent for so long.
const POOL_SILENCE: Duration = Duration::from_secs(6);
const CHILDREN_PER_REVIEW: usize = 512;
const CRAMPED_PER_OFFER: usize = 64;
/// The pool puts its own reason in place of this.
pub const CANCELLED: &str = "cancelled in its pool";
pub const HANDED_BACK: &str = "handed back to its pool";

/// The fleet's pools, by their addresses.
#[derive(Default)]
pub struct Parents {
    all: BTreeMap<Address, Contact>,
    /// The digest of this worker's tasks, until they change.
    pub tasks: Option<Hash>,
    /// The key of the last child's user.
    signer: Option<Verifier>,
    pub leases: leases::Leases,
}

#[derive(Default)]
struct Contact {
    is_member: bool,
    /// The session, number and time of its last poll.
    polled: Option<(SessionId, u64, Duration)>,
    /// See [`Poll::open`].
    open: Option<Vec<JobId>>,
    /// The last child in its last review.
    reviewed: JobId,
    /// Likewise, among the leases in its last offer.
    asked: JobId,
}

impl Parents {
    pub fn has(&self, pool: Address) -> bool {
        self.all.contains_key(&pool)
    }
}

impl<D: Disk> Worker<D> {
    /// Whether a pool may have yet to commit the outcome of a child that has ended here.
    pub fn owes_a_pool(&self) -> bool {
        let pools = self.roster().into_iter().flat_map(Roster::pools).map(|(entry, _)| entry);
        pools.filter(|it| it.is_live()).filter_map(|it| it.address()).any(|pool| {
            let open = self.parents.all.get(&pool).and_then(|it| it.open.as_ref());
            self.state.pools.children.iter().any(|(child, parent)| {
                parent.pool == pool
                    && open.is_none_or(|open| open.contains(child))
                    && self.state.jobs[child].is_uncollected()
            })
        })
    }

    /// Whether no pool would be left waiting for a job that does not run here.
    pub fn has_taken_leave(&self) -> bool {
        let runs = |child| self.scheduler.get(child).is_some_and(|it| !it.is_queued());
        self.parents.all.values().all(|pool| {
            pool.polled.is_none_or(|(.., at)| self.now.tick > at + POOL_SILENCE)
                || pool.open.as_ref().is_some_and(|open| open.iter().all(runs))
        })
    }

    pub(super) fn follow_pools(&mut self, own: &Membership, roster: &Roster) {
        let name = roster.party(own.party).filter(|it| it.is_live()).map(|it| &it.name);
        for (entry, pool) in roster.pools() {
            let Some(address) = entry.address() else { continue };
            self.parents.all.entry(address).or_default().is_member =
                entry.is_live() && name.is_some_and(|it| pool.members.contains(it));
        }
    }

    pub(super) fn obey_pool(&mut self, caller: Caller, order: Order) -> Result {
        if !self.parents.has(caller.user) {
            self.read_roster_soon();
            return Ok(());
        }
        match order {
            Order::Poll(poll) => self.answer_poll(caller, poll),
            Order::Run(child, work) => self.admit_child(caller, child, Some(*work))?,
            Order::HandBack(child) => {
                self.admit_child(caller, child, None)?;
                if self.state.pools.is_child_of(caller.user, &child.id()) {
                    self.hand_back(child.id())?;
                }
            }
            Order::Cancel(child) => {
                self.admit_child(caller, child, None)?;
                if self.state.pools.is_child_of(caller.user, &child.id()) {
                    self.cancel(child.id(), CANCELLED)?;
                }
            }
            Order::Keep(children, time_ms) => {
                self.parents.leases.renew(caller.user, &children, time_ms)
            }
            Order::Vouch(child, has_key) => self.vouch(caller, child, has_key)?,
            Order::Collected(mut children) => {
                children.retain(|child| self.state.pools.is_child_of(caller.user, child));
                for child in children {
                    if self.state.jobs[&child].is_uncollected() {
                        self.record(Record::Claim(child, Claim::Lapsing))?;
                    }
                    self.collected(caller, child)?;
                }
            }
            Order::Delete(child) if self.state.pools.is_child_of(caller.user, &child) => {
                self.give_up(child)?;
            }
            Order::Lend(child, user)
                if self.state.pools.is_child_of(caller.user, &child)
                    && self.has_ended(self.state.jobs[&child]) =>
            {
                if let Some(access) = self.loan_of(child, user)?.and_then(|it| it.access) {
                    self.report(caller.session, Report::Lent(child, access));
                }
                self.answer(caller.session, child, false);
            }
            Order::Delivered(child) if self.state.pools.is_child_of(caller.user, &child) => {
                let known = self.state.jobs[&child];
                if known.is_uncollected() && known.claim != Claim::Delivered {
                    self.record(Record::Claim(child, Claim::Delivered))?;
                }
                self.mark_blobs_delivered(child)
            }
            Order::Delete(_) | Order::Lend(..) | Order::Delivered(_) => {}
        }
        Ok(())
    }

    pub(super) fn announce_stop(&mut self) {
        let polled = self.parents.all.iter().filter_map(|(pool, it)| Some((*pool, it.polled?)));
        for (pool, (session, number, _)) in Vec::from_iter(polled) {
            let offer = self.offer(pool, number);
            self.report(session, Report::Offer(offer, None));
        }
    }

    /// A worker that is stopping keeps no child that another could start.
    pub(super) fn hand_back_if_stopping(&mut self) -> Result {
        if self.mode != Mode::Stopping || self.state.pools.children.is_empty() {
            return Ok(());
        }
        let jobs = self.scheduler.jobs().filter(|(_, it)| self.can_vouch_for(it)).map(|it| it.0);
        let children = Vec::from_iter(jobs.filter(|job| self.state.pools.is_child(job)));
        children.into_iter().try_for_each(|child| self.hand_back(child))
    }

    /// Why a child may not start here, although it was accepted.
    pub(super) fn child_veto(&self, job: JobId) -> Option<String> {
        let task = self.scheduler[&job].task();
        (self.state.pools.is_child(&job) && self.requires_key(task)).then(|| not_in_pools(task))
    }

    /// Whether the job is a child that its user may have abandoned, or is of a pool that this worker has
    /// left. Waiting for the pool would hold up other jobs, so it is handed back.
    pub(super) fn is_lapsed_child(&self, job: JobId) -> bool {
        let pool =
            self.state.pools.children.get(&job).and_then(|it| self.parents.all.get(&it.pool));
        (pool.is_some_and(|it| !it.is_member)
            || self.parents.leases.has_lapsed(&job, self.state.clock.time_ms()))
            && self.can_vouch_for(&self.scheduler[&job])
    }

    fn hand_back(&mut self, child: JobId) -> Result {
        match self.scheduler.get(&child).map(|it| it.stage()) {
            Some(Stage::Queued | Stage::Awaiting | Stage::Suspended | Stage::Staging) => {
                self.cancel(child, HANDED_BACK)
            }
            _ => Ok(()),
        }
    }

    fn answer_poll(&mut self, Caller { session, user }: Caller, poll: Poll) {
        let pool = self.parents.all.get_mut(&user).expect("it is known");
        if pool.polled.is_some_and(|(by, number, _)| by == session && number > poll.number) {
            return;
        }
        pool.polled = Some((session, poll.number, self.now.tick));
        pool.open = poll.open.filter(|_| self.mode == Mode::Stopping);
        let all = || self.config.tasks.definitions(self.scheduler.stock.ledger().total);
        let digest = *self.parents.tasks.get_or_insert_with(|| Definition::digest_of(&all()));
        let tasks = (poll.tasks != Some(digest)).then(all);
        let offer = self.offer(user, poll.number);
        self.report(session, Report::Offer(offer, tasks));
        if let Some(kept) =
            poll.review.map(|it| self.kept_for(user, it)).filter(|it| !it.is_empty())
        {
            self.report(session, Report::Keeping(kept));
        }
    }

    fn offer(&mut self, pool: Address, number: u64) -> Offer {
        let disk = self.room_left().disk;
        let asked = &mut self.parents.all.get_mut(&pool).expect("it is known").asked;
        let is_waiting = |job: &JobId| self.scheduler.get(job).is_some_and(|it| it.is_queued());
        let lapsing =
            self.parents.leases.due((pool, asked), self.state.clock.time_ms(), is_waiting);
        let gate = self.gate();
        let is_open = self.mode == Mode::Open
            && gate.of_worker().is_none()
            && !self.state.pauses.after_gap().is_some_and(|it| it.holds_new_work())
            && self.journal.can_commit(self.now);
        let limits = self.config.tasks.iter().filter_map(|(name, task)| {
            Some((name.into(), gate.of_task(name).map(|_| 0).or(task.slots)?))
        });
        let is_its = |job: &JobId| self.state.pools.is_child_of(pool, job);
        let shares = self.scheduler.stock.shares().iter().filter(|(job, _)| !is_its(job));
        let mut others = BTreeMap::new();
        for (_, active) in self.scheduler.started_jobs().filter(|(job, _)| !is_its(job)) {
            *others.entry(active.task().into()).or_default() += 1;
        }
        let cramped = self.sources.cramped().filter(|(job, _)| is_its(job));
        Offer {
            number,
            epoch: self.journal.epoch(),
            time_ms: self.state.clock.time_ms(),
            slots: if is_open { self.scheduler.slots() as u32 } else { 0 },
            limits: limits.collect(),
            is_stopping: self.mode == Mode::Stopping,
            taken: shares.map(|(_, share)| share.amount).reduce(Amount::plus),
            holds_keys: self.holds_keys(),
            others,
            disk,
            cramped: cramped.take(CRAMPED_PER_OFFER).collect(),
            lapsing,
        }
    }

    /// The next page, round and round.
    fn kept_for(&mut self, pool: Address, epoch: Epoch) -> Vec<(JobId, bool)> {
        let reviewed = &mut self.parents.all.get_mut(&pool).expect("it is known").reviewed;
        let rest = self.state.pools.children.range((Bound::Excluded(*reviewed), Bound::Unbounded));
        let page = Vec::from_iter(rest.take(CHILDREN_PER_REVIEW));
        *reviewed = page.get(CHILDREN_PER_REVIEW - 1).map_or(JobId::default(), |it| *it.0);
        let own = page.into_iter().filter(|(_, parent)| **parent == Parent { pool, epoch });
        let own = own.filter_map(|(child, _)| Some((*child, self.state.jobs.get(child)?)));
        let kept = own.filter(|(_, it)| it.phase == Phase::Ended && it.claim != Claim::GivenUp);
        kept.map(|(child, known)| (child, known.is_uncollected())).collect()
    }

    fn report(&mut self, session: SessionId, report: Report) {
        self.sessions.send(session, WorkerMessage::Pool(report.into()));
    }
}

pub fn not_in_pools(task: &str) -> String {
    format!("a pool cannot run {task:?}, which needs a key; name the worker that has the reagent")
}
