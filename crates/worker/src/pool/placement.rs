//! Which member gets a job.

use super::{
    Dispatcher,
    catalogue::Version,
    health::{Peer, Standing},
    member::{Held, Member, Recall, Stage},
};
use crate::resources::Host;
use sealrun_protocol::{
    Address, Amount, Epoch, Hash, JobId, backoff,
    fleet::Grant,
    job::{Priority, State},
    pool::SetAside,
};
use std::{collections::BTreeMap, iter, time::Duration};

const MEMBERS_NAMED: usize = 4;
const FIRST_SHUN: Duration = Duration::from_millis(250);
const LONGEST_SHUN: Duration = Duration::from_secs(600);

/// A job that is to be placed.
#[derive(Clone, Copy)]
pub struct Job<'a> {
    pub id: JobId,
    pub user: &'a str,
    pub task: &'a str,
    pub priority: Priority,
    pub has_key: bool,
    /// It has failed once, so it is not used to try out a member.
    pub is_retry: bool,
    /// The definition under which its sheet began.
    pub pin: Option<Hash>,
    /// The bytes that its own inputs take on a member.
    pub disk: u64,
}

/// Why a job stays in the pool's queue. Its text completes "waiting for …".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unplaced {
    #[error("a member of the pool that has this task, and lets its user run it")]
    NoMember,
    #[error("a member of the pool that can run it: all are off, paused or short of room")]
    AllAway,
    #[error(
        "a member that can run it and has the definition of the task under which its sheet began; \
         to use another, cancel the rest of the sheet, and run that with --retry-failed"
    )]
    Pinned,
    #[error(
        "a member that can run it and has the task's most common definition; `fleet status` names \
         those that have another"
    )]
    Outvoted,
    #[error(
        "a member other than {0}, which is set aside since it fails this task; the others are off or paused"
    )]
    SetAside(String),
    #[error("a free slot on a member of the pool")]
    AllBusy,
}

/// The members that a job should go to, and those that it should not.
#[derive(Default)]
pub struct Leanings {
    /// It has the job's largest source.
    preferred: Option<Address>,
    pub refusers: Vec<Address>,
    /// The most bytes for which it has waited on a member's disk.
    disk: u64,
    hand_backs: u32,
    /// Each is passed over until then, so that no job goes to and fro.
    shunned: BTreeMap<Address, Duration>,
}

/// One member, as a place for one job.
struct Choice<'a> {
    job: Job<'a>,
    leanings: Option<&'a Leanings>,
    /// See [`Dispatcher::least_disk`].
    least_disk: u64,
    address: Address,
    member: &'a Member,
    standing: Standing,
    tick: Duration,
}

impl Choice<'_> {
    fn is_open(&self) -> bool {
        let shunned_until = self.leanings.and_then(|it| it.shunned.get(&self.address));
        self.member.takes(self.job)
            && self.member.has_room(self.job.task, self.tick)
            && self.member.disk() >= self.least_disk
            && shunned_until <= Some(&self.tick)
            && self.is_trusted()
    }

    fn is_trusted(&self) -> bool {
        let Self { job, member, tick, .. } = *self;
        match self.standing {
            Standing::Sound => true,
            Standing::Doubted => member.held_of(job.task) < member.slots_for(job.task, tick),
            Standing::Aside(until) => {
                tick >= until && !job.is_retry && member.held_of(job.task) == 0
            }
        }
    }

    fn load(&self) -> f64 {
        let Self { job, leanings, address, member, tick, .. } = *self;
        let is_preferred = leanings.is_some_and(|it| it.preferred == Some(address));
        match is_preferred && member.free_slots(job.task, tick) > 0 {
            // It is tried out only with a job that would otherwise wait.
            _ if self.standing.is_aside() => f64::INFINITY,
            true => 0.0,
            false => (member.jobs() as f64 + 0.5) / member.slots(tick) as f64,
        }
    }
}

impl Dispatcher {
    /// The least busy of the members that have room. One whose slots are taken by other work goes last,
    /// but is not left out: only in its queue does the job get a turn among that work.
    pub fn choose(&self, job: Job, tick: Duration) -> Result<Address, Unplaced> {
        let (leanings, least_disk) = (self.leanings.get(&job.id), self.least_disk(job, tick));
        let (mut why, mut best) = (Unplaced::NoMember, None::<(f64, Address)>);
        let (standing_of, mut aside) = (self.standings(job, tick), None);
        for (address, member) in self.candidates(job) {
            let standing = standing_of(address);
            let option = Choice { job, leanings, least_disk, address, member, standing, tick };
            let is_on = member.slots_for(job.task, tick) > 0 && member.takes(job);
            if is_on && standing.is_aside() {
                aside = Some(&member.name);
            } else if is_on {
                why = Unplaced::AllBusy;
            } else if why == Unplaced::NoMember {
                why = Unplaced::AllAway;
            }
            let load = option.load();
            if best.is_none_or(|(least, _)| load < least) && option.is_open() {
                best = Some((load, address));
            }
        }
        let (versions, own) =
            (self.catalogue.versions(job.task), self.catalogue.version(job.task, job.pin));
        if let Some(name) = aside.filter(|_| why != Unplaced::AllBusy) {
            why = Unplaced::SetAside(name.clone());
        } else if why != Unplaced::AllBusy && versions.len() > usize::from(own.is_some()) {
            why = if job.pin.is_some() { Unplaced::Pinned } else { Unplaced::Outvoted };
        }
        best.map(|it| it.1).ok_or(why)
    }

    /// For a job that has needs. One where it would wait for other work goes last, as in [`Self::choose`].
    pub fn hosts(&self, job: Job, tick: Duration) -> Vec<Host<'_>> {
        let (leanings, least_disk) = (self.leanings.get(&job.id), self.least_disk(job, tick));
        let standing_of = self.standings(job, tick);
        let open = self.candidates(job).filter_map(|(address, member)| {
            let standing = standing_of(address);
            let option = Choice { job, leanings, least_disk, address, member, standing, tick };
            let load = option.load().max(if member.fitting(job.task) > 0 { 0.0 } else { f64::MAX });
            let (ledger, needs) = (&member.ledger, member.needs_of(job.task));
            option.is_open().then_some(Host { address, ledger, needs, load })
        });
        open.collect()
    }

    pub fn resources(&self) -> Amount {
        self.members.values().filter(|it| it.is_listed).map(|it| it.ledger.total).sum()
    }

    /// Completes "it needs …", if every member that has the task is too small for it.
    pub fn excess_of(&self, task: &str) -> Option<String> {
        let Version { members, too_small, .. } = self.catalogue.version(task, None)?;
        members.is_empty().then(|| {
            let named = too_small.iter().take(MEMBERS_NAMED);
            let each =
                named.flat_map(|(at, needs, all)| needs.excess(&self.members[at].name, *all));
            format!("more than any member of the pool has: {}", Vec::from_iter(each).join("; "))
        })
    }

    pub fn prefer(&mut self, job: JobId, member: Option<Address>) {
        self.leanings.entry(job).or_default().preferred = member;
    }

    /// Asked once for all the jobs of a task.
    pub fn has_room_for(&self, task: &str, tick: Duration) -> bool {
        let mut members = self.catalogue.versions(task).iter().flat_map(|it| &it.members);
        members.any(|it| self.members[it].has_room(task, tick))
    }

    /// The job's member will never run it. Returns whether another may.
    pub fn note_refusal(&mut self, job: Job) -> bool {
        self.leanings.entry(job.id).or_default().refusers.push(self.placed[&job.id].0);
        self.candidates(job).next().is_some()
    }

    pub fn note_hand_back(&mut self, job: JobId, tick: Duration) {
        let leanings = self.leanings.entry(job).or_default();
        let until = tick + backoff(FIRST_SHUN, leanings.hand_backs, LONGEST_SHUN);
        leanings.shunned.insert(self.placed[&job].0, until);
        leanings.hand_backs += 1;
    }

    /// The job's child has run, and ended so. A member that is now set aside gives back the task's others.
    pub fn note_run(&mut self, job: &JobId, state: State, epoch: Epoch, tick: Duration) {
        let (address, child) = self.placed[job];
        let member = &self.members[&address];
        let job = member.child(&child).expect("it was placed").job();
        match state {
            State::Succeeded => return self.health.note_success(job.task, address),
            State::Failed => {
                let peers = Vec::from_iter(
                    self.candidates(job).map(|(at, _)| self.peer(at, job.task, tick)),
                );
                self.health.note_failure(job.task, address, peers.into_iter(), tick);
            }
            _ => return,
        }
        if !self.standings(job, tick)(address).is_aside() {
            return;
        }
        let is_recalled = |(held, it): &(&JobId, &Held)| {
            **held != child
                && it.task == job.task
                && matches!(it.stage, Stage::Sent | Stage::Accepted)
                && it.recall.is_none()
                && member.can_give_back(held, epoch)
        };
        let jobs = Vec::from_iter(member.held().filter(is_recalled).map(|(_, it)| it.child.job));
        self.recall(jobs.into_iter());
    }

    pub fn set_aside(&self, tick: Duration) -> impl Iterator<Item = (Address, SetAside)> {
        self.health.suspects().filter_map(move |(task, address)| {
            let all = self.catalogue.version(task, None).into_iter().flat_map(|it| &it.members);
            let standing =
                self.health.standings(task, all.map(|&at| self.peer(at, task, tick)))(address);
            let entry =
                || SetAside { member: self.members[&address].name.clone(), task: task.into() };
            standing.is_aside().then(|| (address, entry()))
        })
    }

    /// Asks for the children back that wait on one member while another could run them, or on a former one.
    pub(super) fn rebalance(&mut self, from: Address, epoch: Epoch, tick: Duration) {
        let (member, mut recalled) = (&self.members[&from], Vec::new());
        for (id, held) in member.stuck(tick).filter(|(id, _)| member.can_give_back(id, epoch)) {
            let (job, awaited) = (held.job(), member.disk_awaited_by(id));
            let is_closed = member.slots_for(job.task, tick) == 0 || awaited.is_some();
            let disk = awaited.unwrap_or_else(|| self.least_disk(job, tick));
            let slots = if is_closed { Member::slots_for } else { Member::free_slots };
            let others = self.candidates(job).filter(|(at, it)| *at != from && it.takes(job));
            let standing_of = self.standings(job, tick);
            let others =
                others.filter(|(at, it)| it.disk() >= disk && !standing_of(*at).is_aside());
            let others = others.map(|(_, it)| slots(it, job.task, tick));
            if member.is_listed && others.sum::<usize>() <= recalled.len() {
                continue;
            }
            recalled.push((*id, job.id, awaited));
        }
        let member = self.members.get_mut(&from).expect("it was just read");
        for (id, job, awaited) in recalled {
            member.recall(&id, Recall::HandBack);
            let disk = &mut self.leanings.entry(job).or_default().disk;
            *disk = awaited.unwrap_or(0).max(*disk);
        }
    }

    /// Asks for the children back that a member holds too far ahead, so that the pool's queue orders them
    /// again. While all that waits is one user's, and of one priority, that would gain nothing.
    pub(super) fn recall_surplus<'a>(
        &mut self,
        from: Address,
        epoch: Epoch,
        fronts: impl Fn() -> Vec<Job<'a>>,
        tick: Duration,
    ) {
        let member = &self.members[&from];
        let mut surplus = member.surplus(tick);
        surplus.retain(|child| member.can_give_back(child, epoch));
        let Some(first) = surplus.first().and_then(|id| member.child(id)) else { return };
        let differs = |job: Job| job.user != first.user || job.priority != first.priority;
        let held = self.members.values().flat_map(Member::held).map(|it| it.1);
        let waiting = held.filter(|it| it.stage != Stage::Running).map(Held::job);
        if fronts().into_iter().chain(waiting).any(differs) {
            self.members.get_mut(&from).expect("it was just read").recall_surplus(&surplus);
        }
    }

    /// The disk that a member must have free to get the job. That is none unless a member that is on has
    /// enough, so a job that fits nowhere waits on one, which says what it lacks.
    fn least_disk(&self, job: Job, tick: Duration) -> u64 {
        let disk = self.leanings.get(&job.id).map_or(0, |it| it.disk).max(job.disk);
        let has_it =
            |it: &Member| it.disk() >= disk && it.takes(job) && it.slots_for(job.task, tick) > 0;
        let standing_of = self.standings(job, tick);
        let takes_it = |(at, it)| has_it(it) && !standing_of(at).is_aside();
        if disk > 0 && self.candidates(job).any(takes_it) { disk } else { 0 }
    }

    /// Only the members that could have this very job count against one.
    fn standings<'a>(&'a self, job: Job<'a>, tick: Duration) -> impl Fn(Address) -> Standing + 'a {
        let peers = iter::once(job).flat_map(|job| self.candidates(job));
        self.health.standings(job.task, peers.map(move |(at, _)| self.peer(at, job.task, tick)))
    }

    fn peer(&self, address: Address, task: &str, tick: Duration) -> Peer {
        Peer { address, is_on: self.members[&address].slots_for(task, tick) > 0 }
    }

    /// Whether they are on or not. Each judges the user's grant again.
    fn candidates(&self, job: Job) -> impl Iterator<Item = (Address, &Member)> {
        let refusers = self.leanings.get(&job.id).map_or(&[][..], |it| &it.refusers);
        let grants = self.grants.get(job.user);
        let all = self.catalogue.version(job.task, job.pin).into_iter().flat_map(|it| &it.members);
        let all = all.filter(|it| !refusers.contains(it));
        all.map(|address| (*address, &self.members[address])).filter(move |(_, member)| {
            let allows = |grant: &Grant| {
                grant.worker.as_ref().is_none_or(|it| *it == member.name)
                    && (grant.tasks.is_empty() || grant.tasks.iter().any(|it| it == job.task))
            };
            grants.is_none_or(|all| all.iter().any(allows))
        })
    }
}
