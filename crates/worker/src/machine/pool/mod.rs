//! A pool is a worker whose [`Dispatcher`] stands in for the runner. This joins the two.

mod executor;
mod passes;
mod pins;
mod results;

pub use executor::Executor;

use pins::to_place;

use super::{
    Error, Result, Unspent, Worker, admission::clip, children::CANCELLED, commits::Step,
    ending::unstarted, gate::Obstacle, scheduler::Stage, sources::BLAMES_A_SOURCE,
};
use crate::{
    pool::{Dispatcher, Event},
    state::record::Record,
};
use lru::LruCache;
use sealrun_protocol::{
    Address, Hash, JobId, RowName, SessionId,
    fleet::{Access, Kind, Membership, Roster},
    job::{Outcome, Reason, State, Verdict},
    message::{Stream, WorkerMessage},
    pool::{Child, Order, Work},
    source,
};
use sealrun_runner::Tasks;
use sealrun_storage::Disk;
use std::{
    collections::{HashSet, VecDeque},
    num::NonZero,
};

/// Clients repeat their questions, so the oldest can be forgotten.
const MAX_LOG_READS: usize = 1024;
const MAX_PASSES: NonZero<usize> = NonZero::new(1024).unwrap();
const MAY_HAVE_MOVED: &str =
    "the pool's journal has a gap, so it cannot tell whether another member ran the job";
/// Begins the note of a cancel by a member's owner, the fleet's administrator or the job's user.
const BY_A_PERSON: &str = "cancelled by ";
const MEMBER_REVOKED: &str = "it was sent to a member that the fleet has since revoked";

pub struct Pool {
    dispatcher: Dispatcher,
    /// Who waits for which part of a log.
    log_reads: VecDeque<(SessionId, (JobId, Stream, u64))>,
    /// By child and user.
    passes: LruCache<(JobId, Address), source::Access>,
    /// The workers that the fleet has revoked, until none of them has a job.
    revoked: Vec<Address>,
    has_roster: bool,
    /// The sheets that this process has pinned, until one of their jobs ends.
    untried_pins: HashSet<RowName>,
}

impl Pool {
    fn new(dispatcher: Dispatcher) -> Self {
        let (log_reads, revoked, untried_pins) = Default::default();
        Self {
            dispatcher,
            log_reads,
            passes: LruCache::new(MAX_PASSES),
            revoked,
            has_roster: false,
            untried_pins,
        }
    }

    fn read_log(&mut self, session: SessionId, at: (JobId, Stream, u64)) {
        if !self.log_reads.contains(&(session, at)) {
            self.log_reads.truncate(MAX_LOG_READS);
            self.log_reads.push_front((session, at));
        }
        self.dispatcher.read_log(at);
    }
}

fn may_have_run(note: &str) -> Outcome {
    Outcome { note: note.into(), ..Outcome::new(State::Interrupted, None) }
}

impl<D: Disk> Worker<D> {
    fn dispatcher(&self) -> Option<&Dispatcher> {
        Some(&self.executor.pool()?.dispatcher)
    }

    fn dispatcher_mut(&mut self) -> Option<&mut Dispatcher> {
        Some(&mut self.executor.pool_mut()?.dispatcher)
    }

    /// `roster` lacks the grants that have expired.
    pub(super) fn follow_members(&mut self, own: &Membership, roster: &Roster) {
        let Some(Pool { dispatcher, revoked, has_roster, .. }) = self.executor.pool_mut() else {
            return;
        };
        *has_roster = true;
        let is_out = |at: &Address| roster.present(Kind::Worker).all(|(_, it)| it != *at);
        let ended = roster.parties(Kind::Worker).filter(|(_, it)| !it.is_live());
        *revoked = ended.filter_map(|(_, it)| it.address()).filter(is_out).collect();
        let pool = roster.pools().find(|(entry, pool)| pool.party == own.party && entry.is_live());
        let names = pool.map_or(&[][..], |(_, pool)| &pool.members);
        let mut listed = Vec::new();
        for (_, worker) in roster.parties(Kind::Worker) {
            match worker.address() {
                Some(address) if worker.is_live() && names.contains(&worker.name) => {
                    listed.push((address, &*worker.name))
                }
                Some(address) if self.state.pools.tasks.contains_key(&address) => {
                    dispatcher.add_former(address, &worker.name)
                }
                _ => {}
            }
        }
        let access = Access::of(roster);
        let people = roster.parties(Kind::Person).filter(|(_, person)| person.is_live());
        let grants = people.filter_map(|(id, person)| {
            let name = self.state.fleet.account(own.fleet, id)?.name.clone();
            Some((name, access.held_by(&person.name).cloned().collect()))
        });
        dispatcher.set_roster(listed, grants.collect());
        self.use_members_tasks();
    }

    pub(super) fn use_members_tasks(&mut self) {
        if let Some(Pool { dispatcher, .. }) = self.executor.pool_mut() {
            dispatcher.set_tasks(&self.state.pools.tasks);
            dispatcher.count_votes(self.now.tick);
            self.config.tasks = Tasks::elsewhere(dispatcher.catalogue().definitions());
            // The keys that such a task has run are in this ledger alone, and now count for the fleet.
            let reagents = dispatcher.catalogue().reagents();
            self.config.keyed_tasks = reagents.map(|it| it.name.clone()).collect();
            self.claims.iter_mut().for_each(|it| it.doubt_tasks());
        }
    }

    /// A pool that has just started has yet to read which members it has, and so which tasks.
    pub(super) fn awaits_its_tasks(&self) -> bool {
        self.executor.pool().is_some_and(|it| !it.has_roster)
    }

    /// Takes in what the members have said.
    pub(super) fn advance_pool(&mut self) -> Result {
        let (epoch, tick) = (self.journal.epoch(), self.now.tick);
        let Some(Pool { dispatcher, .. }) = self.executor.pool_mut() else { return Ok(()) };
        let (scheduler, saved) = (&self.scheduler, &self.state.pools);
        let fronts = || scheduler.fronts(None).map(|it| to_place(it, &scheduler[&it], saved));
        let lookups = dispatcher.handle_timeout(epoch, || fronts().collect(), tick);
        if dispatcher.count_votes(tick) {
            self.config.tasks = Tasks::elsewhere(dispatcher.catalogue().definitions());
        }
        self.commands.extend(lookups);
        self.give_up_on_revoked_members()?;
        while let Some(event) = self.dispatcher_mut().and_then(Dispatcher::poll_event) {
            self.handle_pool_event(event)?;
        }
        Ok(())
    }

    /// An earlier process has committed this child, and may have sent it.
    pub(super) fn resume_child(&mut self, child: Child) {
        let job = to_place(child.job, &self.scheduler[&child.job], &self.state.pools);
        let roster = self.config.fleet.as_ref().and_then(|it| self.state.fleet.roster(it.fleet));
        self.executor.tell(|it| it.resume(job, child, roster, self.now.tick));
        self.set_stage(child.job, Stage::Launched);
    }

    /// What would hold a job here also stops it while it waits on a member. A mere doubt spares one that
    /// could not come back, since its member has the same doubt.
    pub(super) fn recall_children(&mut self) {
        let (gate, epoch) = (self.gate(), self.journal.epoch());
        let Some(pool) = self.dispatcher() else { return };
        let must_wait = |job: &JobId| {
            gate.of_permission(*job).is_some()
                || gate.of_doubt(*job).is_some() && pool.can_move(job, epoch)
        };
        let jobs = self.scheduler.launched_jobs().map(|(job, _)| job);
        let jobs = Vec::from_iter(jobs.filter(must_wait));
        self.dispatcher_mut().expect("this is a pool").recall(jobs.into_iter());
    }

    /// An earlier process may have recorded the child and never sent it, and a copy of the pool may have
    /// run the job meanwhile. So a job that is held only asks what became of it.
    fn repeat_child(&mut self, job: JobId) -> Result {
        let obstacle = self.gate().before_repeat(job);
        let work = obstacle.is_none().then(|| self.work_of(job)).transpose()?;
        self.scheduler.job_mut(job).waiting = obstacle;
        let pool = self.dispatcher_mut().expect("this is a pool");
        match work {
            Some(work) => pool.send(job, work),
            None => pool.watch(job),
        }
        Ok(())
    }

    /// Such a machine is gone for good, or in a thief's hands. Its jobs may have run.
    fn give_up_on_revoked_members(&mut self) -> Result {
        let Pool { dispatcher, revoked, .. } = self.executor.pool_mut().expect("this is a pool");
        let is_lost = |job| dispatcher.child_of(job).is_some_and(|it| revoked.contains(&it.member));
        let jobs = self.scheduler.jobs().take_while(|_| !revoked.is_empty());
        let jobs = Vec::from_iter(jobs.map(|(job, _)| job));
        let mut lost = Vec::from_iter(jobs.iter().filter(|&job| is_lost(job)));
        if lost.is_empty() {
            revoked.clear();
        }
        lost.retain(|job| self.scheduler[job].is_launched());
        lost.into_iter().try_for_each(|&job| self.end(job, may_have_run(MEMBER_REVOKED)))
    }

    fn handle_pool_event(&mut self, event: Event) -> Result {
        match event {
            Event::Unanswered(job) => self.repeat_child(job)?,
            Event::Running(job) => {
                self.scheduler.get_mut(&job).into_iter().for_each(|it| it.waiting = None);
                self.handle_running(job, None);
            }
            Event::Waiting(job, why) => {
                let member = self.dispatcher().and_then(|it| it.member_of(&job, self.now.tick));
                let obstacle = member.map(|(name, _)| Obstacle::OnMember(name.into(), clip(why)));
                if let Some(active) = self.scheduler.get_mut(&job) {
                    active.waiting = obstacle;
                }
            }
            Event::Log(at, bytes) => {
                let reads = &mut self.executor.pool_mut().expect("this is a pool").log_reads;
                for (session, _) in reads.iter().filter(|it| it.1 == at) {
                    self.sessions
                        .send(*session, WorkerMessage::Log(at.0, at.1, at.2, bytes.clone()));
                }
                reads.retain(|it| it.1 != at);
            }
            Event::Ended(job, verdict, digest) => self.end_child(job, *verdict, digest)?,
            Event::Abandoned(job) => self.end_abandoned(job)?,
            Event::Stray(child) => self.cancel_stray(child)?,
            Event::Tasks(member, tasks) => {
                if self.state.pools.tasks.get(&member) != Some(&tasks) && self.can_record() {
                    self.executor.tell(|it| it.forget_failures(member));
                    self.record(Record::MemberTasks(member, tasks))?;
                    self.use_members_tasks();
                    self.join_claims()?;
                }
            }
            Event::Lent(child, access) => {
                self.executor
                    .pool_mut()
                    .expect("this is a pool")
                    .passes
                    .put((child, access.user), *access);
            }
            // A copy that has been replaced must not say that it waits for no child.
            Event::Stopping(member) => {
                self.reserve(0)?;
                self.after_commit(Step::Heard(member));
            }
            Event::Keeping(member, children) => self.review_results(member, children)?,
        }
        Ok(())
    }

    /// This stays the job's one outcome, since the dispatcher then hears no more of its child.
    fn end_abandoned(&mut self, job: JobId) -> Result {
        let member = self.dispatcher().and_then(|it| it.member_of(&job, self.now.tick));
        let (name, _) = member.expect("a job's events go with its child");
        let note =
            format!("its user abandoned it while {name} was silent; it may still be running there");
        self.end(job, may_have_run(&note))
    }

    /// A member has an unfinished child that this process does not wait for.
    fn cancel_stray(&mut self, child: Child) -> Result {
        // After a gap, its output may be all that is left of the job.
        if child.parent.epoch == self.journal.epoch() && self.scheduler.get(&child.job).is_none() {
            // A copy of the pool that has been replaced lacks the newer jobs, and cannot commit.
            self.reserve(0)?;
            self.after_commit(Step::Order(child.member, Order::Cancel(child)));
        }
        Ok(())
    }

    fn end_child(&mut self, job: JobId, verdict: Verdict, digest: Hash) -> Result {
        let mut ran_on = self.dispatcher().expect("this is a pool").ran_on(&job, digest);
        let name = ran_on.name.clone();
        if let Some(start) = Unspent::given_back(job, &verdict) {
            return self.take_back(start, &name, verdict);
        }
        let lost = |started, why: &str| Outcome {
            note: clip(format!("{name}: {why}")),
            ..Outcome::new(State::Interrupted, started)
        };
        let outcome = match verdict {
            Verdict::Ended(outcome) => match &self.scheduler[&job].cancelled {
                Some(why) => Outcome { note: outcome.note.replacen(CANCELLED, why, 1), ..outcome },
                None => outcome,
            },
            Verdict::Expired(summary) => lost(summary.started, "its result was lost or deleted"),
            Verdict::Unknown(why) => lost(None, &why),
            _ => lost(None, "it took the job for another"),
        };
        let release = results::is_whole(&outcome).then(|| results::release(&ran_on));
        if release.is_none() {
            let Some(access) = self.sealed_access(job, &ran_on)? else { return Ok(()) };
            ran_on.access = Some(access);
            self.mailbox.note_on_member(job);
        }
        let member = ran_on.member;
        let (epoch, tick) = (self.journal.epoch(), self.now.tick);
        let dispatcher = self.dispatcher_mut().expect("this is a pool");
        dispatcher.note_recorded(member);
        dispatcher.note_run(&job, outcome.state, epoch, tick);
        self.end(job, Outcome { ran_on: Some(ran_on.into()), ..outcome })?;
        self.after_commit(Step::Heard(member));
        release.into_iter().for_each(|step| self.after_commit(step));
        Ok(())
    }

    /// The member has signed that it never starts the child, and has vouched for that.
    fn take_back(&mut self, start: Unspent, member: &str, verdict: Verdict) -> Result {
        let (job, tick) = (start.job(), self.now.tick);
        let child = self.dispatcher().and_then(|it| it.child_of(&job));
        if child.is_none_or(|it| self.is_former_name(it.parent.epoch)) {
            return self.end(job, may_have_run(MAY_HAVE_MOVED));
        }
        let dispatcher = &mut self.executor.pool_mut().expect("this is a pool").dispatcher;
        let refusal = match verdict {
            Verdict::Refused(Reason::Expired, _) => None,
            Verdict::Refused(_, why) => Some(why),
            // No other member would fare better.
            Verdict::Ended(Outcome { note, .. }) if note.starts_with(BLAMES_A_SOURCE) => {
                return self.end(job, unstarted(State::Failed, &note));
            }
            Verdict::Ended(Outcome { note, .. }) if note.starts_with(BY_A_PERSON) => {
                return self.end(job, unstarted(State::Cancelled, &format!("{member}: {note}")));
            }
            Verdict::Ended(Outcome { state: State::Failed, note, .. }) => Some(note),
            _ => None,
        };
        let active = self.scheduler.job_mut(job);
        (active.waiting, active.has_begun) = (None, false);
        match refusal {
            Some(why) if !dispatcher.note_refusal(to_place(job, active, &self.state.pools)) => {
                return self.end(job, unstarted(State::Failed, &format!("{member}: {why}")));
            }
            Some(_) => {}
            None => dispatcher.note_hand_back(job, tick),
        }
        // The member's questions have taken the answers that the queue would wait for.
        self.reset_sources(job);
        self.unpin_unused_sheet(job);
        self.requeue(start)
    }

    fn work_of(&mut self, job: JobId) -> Result<Work> {
        let known = self.state.jobs[&job];
        let accepted = self.accepted(job, known)?;
        let user = *accepted.signer.ok_or(Error::MissingRecord(known.first_seq))?;
        Ok(Work {
            request: accepted.request,
            definition: self.definition_for_member(job),
            user,
            // The dispatcher dates it.
            offered_ms: 0,
            roster: self.roster().map_or(0, Roster::version),
            released_by: self
                .state
                .voucher(&job)
                .filter(|it| it.id != known.grant)
                .map(|it| it.address),
        })
    }
}
