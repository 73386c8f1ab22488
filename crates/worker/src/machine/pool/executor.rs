//! Who runs a worker's jobs.
//!
//! Every step that differs between a worker and a pool is here, or asks [`Executor::keeps_files`].
//! Nothing outside this folder can reach the dispatcher.

use super::{Pool, pins::to_place};
use crate::{
    Config,
    blobs::Call,
    machine::{
        Effect, Result, Room, StartPermit, Worker,
        gate::Obstacle,
        scheduler::{Scheduler, Stage},
    },
    pool::{Dispatcher, MemberStatus},
    resources::Host,
};
use sealrun_protocol::{
    Address, Amount, Identity, JobId, KeyProof, Rng, RowName, SessionId,
    job::VerifiedRequest,
    message::{Stream, TaskInfo},
    pool::{Child, Order, PoolCard},
    route::{LinkCommand, LinkEvent},
};
use sealrun_storage::Disk;
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// A card goes with every session's first answer.
const SET_ASIDE_PER_CARD: usize = 16;

pub enum Executor {
    /// The runner on this machine.
    Runner,
    Members(Box<Pool>),
}

impl Executor {
    /// Also returns the scheduler that suits it, and what must be done first.
    pub fn new(
        config: &Config,
        identity: &Arc<Identity>,
        rng: &mut Rng,
    ) -> (Self, Scheduler, Option<Effect>) {
        if !config.is_pool() {
            return (Self::Runner, Scheduler::new(config), None);
        }
        let pool = Pool::new(Dispatcher::new(identity.clone(), rng.fork()));
        let first = Effect::Blobs(Call::LeaveInputsOnMirrors);
        (Self::Members(pool.into()), Scheduler::without_slots(), Some(first))
    }

    /// Whether jobs' inputs, sources and large results are on this disk. A pool only passes them on.
    pub fn keeps_files(&self) -> bool {
        matches!(self, Self::Runner)
    }

    pub fn handle_link(&mut self, event: &LinkEvent, tick: Duration) {
        self.tell(|it| it.handle_link(event, tick));
    }

    pub fn flush(&mut self, commands: &mut VecDeque<LinkCommand>) {
        self.tell(|it| it.flush(commands));
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.dispatcher()?.poll_timeout()
    }

    pub fn has_member(&self, worker: Address) -> bool {
        self.dispatcher().is_some_and(|it| it.has_member(worker))
    }

    pub fn members(&self, tick: Duration) -> Option<Vec<MemberStatus>> {
        Some(self.dispatcher()?.status(tick))
    }

    /// The members' tasks that a pool cannot run, since they need a key.
    pub fn refused_tasks(&self) -> impl Iterator<Item = &TaskInfo> {
        self.dispatcher().into_iter().flat_map(|it| it.catalogue().reagents())
    }

    /// A new pool has yet to hear which tasks it has.
    pub fn awaits_members(&self, tick: Duration) -> bool {
        self.dispatcher().is_some_and(|it| !it.knows_its_tasks(tick))
    }

    /// As [`Self::awaits_members`], unless it has none that could tell it.
    pub fn expects_tasks(&self, tick: Duration) -> bool {
        self.awaits_members(tick) && self.dispatcher().is_some_and(|it| !it.is_empty())
    }

    /// What members need to check the request again.
    pub fn signer_of(&self, request: &VerifiedRequest) -> Option<Box<KeyProof>> {
        self.dispatcher().map(|_| request.signer().into())
    }

    /// The runner's slots are the scheduler's to count.
    pub fn has_room_for(&self, task: &str, tick: Duration) -> bool {
        self.dispatcher().is_none_or(|it| it.has_room_for(task, tick))
    }

    /// This member has the job's largest source.
    pub fn prefer(&mut self, job: JobId, member: Option<Address>) {
        self.tell(|it| it.prefer(job, member));
    }

    pub fn child_of(&self, job: &JobId) -> Option<Child> {
        self.dispatcher()?.child_of(job)
    }

    pub fn note_stage(&mut self, job: &JobId, stage: &Stage) {
        if let Stage::Queued | Stage::Awaiting | Stage::Suspended = stage {
            self.tell(|it| it.unplace(job));
        }
    }

    pub fn note_end(&mut self, job: &JobId, sheet: Option<RowName>) {
        if let Self::Members(pool) = self {
            pool.dispatcher.forget(job);
            sheet.inspect(|it| _ = pool.untried_pins.remove(it));
        }
    }

    pub fn order(&mut self, member: Address, order: Order) {
        self.tell(|it| it.order(member, order));
    }

    pub fn note_committed(&mut self, member: Address) {
        self.tell(|it| it.note_committed(member));
    }

    pub(super) fn pool(&self) -> Option<&Pool> {
        if let Self::Members(pool) = self { Some(pool) } else { None }
    }

    pub(super) fn pool_mut(&mut self) -> Option<&mut Pool> {
        if let Self::Members(pool) = self { Some(pool) } else { None }
    }

    fn dispatcher(&self) -> Option<&Dispatcher> {
        Some(&self.pool()?.dispatcher)
    }

    pub(super) fn tell(&mut self, news: impl FnOnce(&mut Dispatcher)) {
        if let Self::Members(pool) = self {
            news(&mut pool.dispatcher);
        }
    }
}

impl<D: Disk> Worker<D> {
    /// Completes "it needs …", for a task that no machine here could ever fit.
    pub(in crate::machine) fn excess_of(&self, task: &str) -> Option<String> {
        match &self.executor {
            Executor::Runner => self.scheduler.stock.excess_of(task).cloned(),
            Executor::Members(pool) => pool.dispatcher.excess_of(task),
        }
    }

    /// The machines that could take a job that has needs.
    pub(in crate::machine) fn hosts_for(&self, job: JobId) -> Vec<Host<'_>> {
        match &self.executor {
            Executor::Runner => {
                let needs = self.gate().needs(job).unwrap_or_default();
                let (address, ledger) = (self.identity.address(), self.scheduler.stock.ledger());
                vec![Host { address, ledger, needs, load: 0.0 }]
            }
            Executor::Members(pool) => pool
                .dispatcher
                .hosts(to_place(job, &self.scheduler[&job], &self.state.pools), self.now.tick),
        }
    }

    /// Why no member can take a queued job.
    pub(in crate::machine) fn wait_for_a_member(&self, job: JobId) -> Option<Obstacle> {
        let chosen = self
            .dispatcher()?
            .choose(to_place(job, &self.scheduler[&job], &self.state.pools), self.now.tick);
        chosen.err().map(Obstacle::Unplaced)
    }

    /// Whether a job's share of this machine still fits its needs. A member judges that for itself.
    pub(in crate::machine) fn has_its_share(&self, job: JobId) -> bool {
        match self.executor {
            Executor::Runner => self.scheduler.stock.suits(&job, self.gate().needs(job)),
            Executor::Members(_) => true,
        }
    }

    pub(in crate::machine) fn give_slot(
        &mut self,
        job: JobId,
        host: Option<Address>,
        room: &mut Option<Room>,
    ) -> Result {
        self.pin_sheet(job)?;
        let needs = host.and_then(|_| self.gate().needs(job));
        let Executor::Members(pool) = &mut self.executor else {
            return self.stage_here(job, needs, room);
        };
        let to_place = to_place(job, &self.scheduler[&job], &self.state.pools);
        pool.dispatcher.place(to_place, host, self.journal.epoch(), self.now.tick);
        needs.inspect(|&it| self.scheduler.note_holding(job, it, pool.dispatcher.resources()));
        self.scheduler.take_turn(job);
        self.set_stage(job, Stage::Staging);
        Ok(())
    }

    pub(in crate::machine) fn execute(&mut self, permit: StartPermit) -> Result {
        match self.executor {
            Executor::Runner => {
                // A backup from before a reagent's start must show, even if it is written in place.
                let renews = self.consumes(permit.job()).then_some(Effect::RenewOrigin);
                self.effects.extend([Effect::Launch(permit)].into_iter().chain(renews));
            }
            Executor::Members(_) => {
                let (work, tick) = (self.work_of(permit.job())?, self.now.tick);
                self.executor.tell(|it| it.launch(permit, work, tick));
            }
        }
        Ok(())
    }

    /// What a launched job waits for.
    pub(in crate::machine) fn wait_of_launched(&self, job: JobId) -> Option<Obstacle> {
        let lasting = match &self.executor {
            Executor::Runner => self.gate().of_run(job),
            Executor::Members(pool) => {
                let member = pool.dispatcher.member_of(&job, self.now.tick);
                let silent = member.filter(|&(_, is_silent)| is_silent);
                silent.map(|(name, _)| Obstacle::MemberSilent(name.into()))
            }
        };
        lasting.or_else(|| self.scheduler[&job].waiting.clone())
    }

    pub(in crate::machine) fn cancel_launched(&mut self, job: JobId) {
        match &mut self.executor {
            Executor::Runner => self.effects.push_back(Effect::Cancel(job)),
            Executor::Members(pool) => pool.dispatcher.cancel(job),
        }
    }

    /// For a job that has been cancelled. Only a pool has anything to give up on.
    pub(in crate::machine) fn abandon(&mut self, job: JobId) {
        if self.scheduler.get(&job).is_some_and(|it| it.is_launched() && it.cancelled.is_some()) {
            self.executor.tell(|it| it.abandon(job));
        }
    }

    pub(in crate::machine) fn pool_card(&self, user: Address) -> Option<PoolCard> {
        let (pool, grant) = (self.dispatcher()?, self.state.grant_of(user));
        let all = pool.set_aside(self.now.tick).map(|it| it.1);
        let own = all.filter(|it| grant.is_some_and(|grant| grant.allows(&it.task)));
        Some(PoolCard { set_aside: own.take(SET_ASIDE_PER_CARD).collect() })
    }

    /// Returns whether a member has the log, and has been asked for it.
    pub(in crate::machine) fn ask_member_for_log(
        &mut self,
        session: SessionId,
        at: (JobId, Stream, u64),
    ) -> bool {
        let is_launched = self.scheduler.get(&at.0).is_some_and(|it| it.is_launched());
        let pool = self.executor.pool_mut().filter(|_| is_launched);
        pool.map(|it| it.read_log(session, at)).is_some()
    }

    /// How many jobs run, in how many slots, and how much they use of how many resources.
    pub(in crate::machine) fn occupancy(&self) -> (usize, usize, (Amount, Amount)) {
        let (scheduler, tick) = (&self.scheduler, self.now.tick);
        let ledger = scheduler.stock.ledger();
        match self.dispatcher() {
            None => (scheduler.running(), scheduler.slots(), (ledger.used(), ledger.total)),
            Some(pool) => (pool.running(), pool.slots(tick), pool.use_of_resources(tick)),
        }
    }

    pub(in crate::machine) fn configured_slots(&self) -> usize {
        self.dispatcher().map_or(self.config.slots, |it| it.slots(self.now.tick))
    }
}
