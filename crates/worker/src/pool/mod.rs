//! Gives a pool's jobs to its members, as their client, and hears what becomes of them.
//!
//! It takes the place of a worker's runner, and records nothing. A job has one child at a time, which
//! leaves only under a [`StartPermit`]. Only the member's last statement about that very child ends
//! it, however long the member is silent, unless its user abandons it.

mod catalogue;
mod health;
mod line;
mod member;
mod placement;

pub use catalogue::Catalogue;
pub use member::says_unstarted;
pub use placement::{Job, Unplaced};

use crate::machine::StartPermit;
use health::Health;
use line::Line;
use member::{Member, Recall};
use placement::Leanings;
use sealrun_protocol::{
    Address, Amount, Envelope, Epoch, Hash, Identity, JobId, Rng,
    fleet::{Grant, Kind, Roster},
    job::Verdict,
    limits::MAX_LIFETIME_MS,
    message::{ClientMessage, Stream, WorkerMessage},
    pool::{Child, Definition, Order, Parent, RanOn, Report, Work},
    route::{LinkCommand, LinkEvent},
    source::Access,
};
use serde::Serialize;
use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

/// Long, since a member that first sees a child well after this cannot say that it never ran.
const CHILD_LIFETIME_MS: u64 = MAX_LIFETIME_MS / 7 * 6;

pub struct Dispatcher {
    identity: Arc<Identity>,
    members: BTreeMap<Address, Member>,
    catalogue: Catalogue,
    /// By the user's name.
    grants: HashMap<String, Vec<Grant>>,
    /// Each job's member and child.
    placed: HashMap<JobId, (Address, JobId)>,
    leanings: HashMap<JobId, Leanings>,
    health: Health,
    events: VecDeque<Event>,
    rng: Rng,
}

/// Jobs go by their own IDs, and not their children's.
pub enum Event {
    /// Call [`Dispatcher::send`] again, or [`Dispatcher::watch`].
    Unanswered(JobId),
    Running(JobId),
    /// In the member's words.
    Waiting(JobId, String),
    Log((JobId, Stream, u64), Vec<u8>),
    /// The last statement about the job's present child, and its digest. If that says that it never
    /// started, the member has vouched for it.
    Ended(JobId, Box<Verdict>, Hash),
    /// Its user will not wait for it, and its member has been silent for a whole lease.
    Abandoned(JobId),
    /// Its member has it unfinished, and it is not its job's present child.
    Stray(Child),
    Tasks(Address, Vec<Definition>),
    /// See [`Report::Keeping`].
    Keeping(Address, Vec<(JobId, bool)>),
    /// [`Dispatcher::note_committed`] must follow a new commit.
    Stopping(Address),
    /// Of this child.
    Lent(JobId, Box<Access>),
}

#[derive(Clone, Debug, Serialize)]
pub struct MemberStatus {
    name: String,
    answers: bool,
    slots: usize,
    jobs: usize,
    /// It gets no new sheets of these, since most members define them in another way.
    differing_tasks: Vec<String>,
    /// It gets no jobs of these, since it fails them and others do not.
    set_aside_for: Vec<String>,
}

impl Dispatcher {
    pub fn new(identity: Arc<Identity>, rng: Rng) -> Self {
        let (members, catalogue, grants, placed, leanings, health, events) = Default::default();
        Self { identity, members, catalogue, grants, placed, leanings, health, events, rng }
    }

    pub fn has_member(&self, worker: Address) -> bool {
        self.members.contains_key(&worker)
    }

    /// [`Self::set_tasks`] must follow.
    pub fn set_roster(
        &mut self,
        listed: Vec<(Address, &str)>,
        grants: HashMap<String, Vec<Grant>>,
    ) {
        self.members.values_mut().for_each(|member| member.is_listed = false);
        listed.into_iter().for_each(|(address, name)| self.know(address, name).is_listed = true);
        let unlisted = self.members.iter().filter(|(_, it)| !it.is_listed);
        unlisted.for_each(|(address, _)| self.health.forget(*address));
        self.grants = grants;
    }

    /// For a former member, which may still have results or children.
    pub fn add_former(&mut self, address: Address, name: &str) {
        self.know(address, name);
    }

    pub fn set_tasks(&mut self, tasks: &BTreeMap<Address, Vec<Definition>>) {
        for (address, member) in &mut self.members {
            member.tasks = tasks.get(address).map(|it| Definition::digest_of(it));
            member.set_needs(tasks.get(address).map_or(&[], Vec::as_slice));
        }
        // The members that had yet to be tried may be gone.
        self.leanings.values_mut().for_each(|it| it.refusers.clear());
        let listed = self.members.iter().filter(|(_, it)| it.is_listed);
        self.catalogue = Catalogue::new(listed.filter_map(|(at, _)| Some((*at, tasks.get(at)?))));
    }

    pub fn forget_failures(&mut self, member: Address) {
        self.health.forget(member);
    }

    /// See [`Catalogue::count_votes`].
    pub fn count_votes(&mut self, tick: Duration) -> bool {
        self.catalogue.count_votes(|it| !self.members[it].is_silent(tick))
    }

    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    pub fn is_empty(&self) -> bool {
        !self.members.values().any(|it| it.is_listed)
    }

    /// Whether every member has said what its tasks are, or is known to be off.
    pub fn knows_its_tasks(&self, tick: Duration) -> bool {
        let mut listed = self.members.values().filter(|it| it.is_listed);
        listed.clone().any(|it| it.tasks.is_some())
            && listed.all(|it| it.tasks.is_some() || it.is_given_up(tick))
    }

    /// Takes room for the job on this member, or else the best, and makes its child.
    pub fn place(&mut self, job: Job, host: Option<Address>, epoch: Epoch, tick: Duration) {
        let address =
            host.or_else(|| self.choose(job, tick).ok()).expect("the gate has found a member");
        let member = self.members.get_mut(&address).expect("it was chosen");
        let offer = member.offer.as_ref().expect("it has room");
        let child = Child {
            job: job.id,
            parent: Parent { pool: self.identity.address(), epoch },
            member: address,
            epoch: offer.epoch,
            deadline_ms: offer.time_ms.saturating_add(CHILD_LIFETIME_MS),
            nonce: self.rng.u64(),
        };
        self.placed.insert(job.id, (address, member.hold(child, job, tick)));
    }

    /// For a child that an earlier process committed.
    pub fn resume(&mut self, job: Job, child: Child, roster: Option<&Roster>, tick: Duration) {
        let member = self.members.entry(child.member).or_default();
        // The child's outcome names its member, and can come before the roster has been read again.
        if member.name.is_empty() {
            let name = roster.and_then(|it| it.name_of(Kind::Worker, child.member));
            member.name = name.unwrap_or_default().into();
        }
        let id = member.hold(child, job, tick);
        member.note_sent(&id, tick);
        self.placed.insert(job.id, (child.member, id));
    }

    pub fn child_of(&self, job: &JobId) -> Option<Child> {
        let (member, id) = self.placed.get(job)?;
        Some(self.members[member].child(id)?.child)
    }

    pub fn launch(&mut self, permit: StartPermit, work: Work, tick: Duration) {
        let (member, id) = self.holder(&permit.job()).expect("it was placed");
        member.note_sent(&id, tick);
        self.send(permit.job(), work);
    }

    pub fn send(&mut self, job: JobId, work: Work) {
        if let Some(child) = self.child_of(&job) {
            let offered_ms = self.members[&child.member].offer.as_ref().map_or(0, |it| it.time_ms);
            self.order(child.member, Order::Run(child, Work { offered_ms, ..work }.into()));
        }
    }

    /// Asks what became of the job's child, which cannot start it.
    pub fn watch(&mut self, job: JobId) {
        if let Some((Member { line: Some(line), .. }, id)) = self.holder(&job) {
            line.send(ClientMessage::Watch(id, true));
        }
    }

    /// Whether the job would return to the queue if its member gave it back. `epoch` is the pool's.
    pub fn can_move(&self, job: &JobId, epoch: Epoch) -> bool {
        self.placed
            .get(job)
            .is_some_and(|(member, id)| self.members[member].can_give_back(id, epoch))
    }

    pub fn cancel(&mut self, job: JobId) {
        if let Some((member, id)) = self.holder(&job) {
            member.recall(&id, Recall::Cancel);
        }
    }

    pub fn abandon(&mut self, job: JobId) {
        if let Some((member, id)) = self.holder(&job) {
            member.recall(&id, Recall::Abandon);
            member.poll_soon();
        }
    }

    /// Asks for every child back that has not started.
    pub fn recall(&mut self, jobs: impl Iterator<Item = JobId>) {
        for job in jobs {
            if let Some((member, id)) = self.holder(&job) {
                member.recall(&id, Recall::HandBack);
            }
        }
    }

    pub fn read_log(&mut self, (job, stream, offset): (JobId, Stream, u64)) {
        if let Some((Member { line: Some(line), .. }, id)) = self.holder(&job) {
            line.send(ClientMessage::Log(id, stream, offset));
        }
    }

    /// It is not repeated if it is lost.
    pub fn order(&mut self, member: Address, order: Order) {
        if let Some(member) = self.members.get_mut(&member) {
            member.order(order);
        }
    }

    /// The job is back in the queue.
    pub fn unplace(&mut self, job: &JobId) {
        if let Some((member, id)) = self.holder(job) {
            member.release(&id);
        }
        self.placed.remove(job);
        // A statement can come twice, and must not be taken for one about the next child.
        self.events
            .retain(|it| !matches!(it, Event::Ended(of, ..) | Event::Unanswered(of) | Event::Abandoned(of) if of == job));
    }

    /// The job has its outcome.
    pub fn forget(&mut self, job: &JobId) {
        self.unplace(job);
        self.leanings.remove(job);
    }

    /// An outcome from this member is recorded. [`Self::note_committed`] must follow.
    pub fn note_recorded(&mut self, member: Address) {
        self.members.entry(member).and_modify(|it| it.uncommitted += 1);
    }

    pub fn note_committed(&mut self, member: Address) {
        self.members.entry(member).and_modify(|it| it.uncommitted -= 1);
    }

    pub fn ran_on(&self, job: &JobId, digest: Hash) -> RanOn {
        let (member, child) = self.placed[job];
        RanOn { name: self.members[&member].name.clone(), member, child, digest, access: None }
    }

    /// The name of the job's member, and whether that is silent.
    pub fn member_of(&self, job: &JobId, tick: Duration) -> Option<(&str, bool)> {
        let member = &self.members[&self.placed.get(job)?.0];
        Some((&member.name, member.is_silent(tick)))
    }

    pub fn slots(&self, tick: Duration) -> usize {
        self.members.values().map(|it| it.slots(tick)).sum()
    }

    /// Leaves out the children that members hold ahead of their slots.
    pub fn running(&self) -> usize {
        self.members.values().map(Member::running).sum()
    }

    /// What is used, and what there is, on the members that can take jobs now.
    pub fn use_of_resources(&self, tick: Duration) -> (Amount, Amount) {
        let open = || self.members.values().filter(|it| it.slots(tick) > 0);
        (
            open().map(|it| it.wanted().least(it.ledger.total)).sum(),
            open().map(|it| it.ledger.total).sum(),
        )
    }

    pub fn status(&self, tick: Duration) -> Vec<MemberStatus> {
        let aside = Vec::from_iter(self.set_aside(tick));
        let shown = self.members.iter().filter(|(_, it)| it.is_listed || it.held().len() > 0);
        let mut all =
            Vec::from_iter(
                shown.map(|(address, it)| MemberStatus {
                    name: it.name.clone(),
                    answers: it.is_awake(tick),
                    slots: it.slots(tick),
                    jobs: it.held().len(),
                    differing_tasks: self.catalogue.odd_on(*address).cloned().collect(),
                    set_aside_for: aside
                        .iter()
                        .filter(|it| it.0 == *address)
                        .map(|it| it.1.task.clone())
                        .collect(),
                }),
            );
        all.sort_by(|a, b| a.name.cmp(&b.name));
        all
    }

    pub fn handle_link(&mut self, event: &LinkEvent, tick: Duration) {
        match event {
            LinkEvent::Up => self.members.values_mut().for_each(Member::poll_soon),
            LinkEvent::Keys(keys) if let Some(member) = self.members.get_mut(&keys.address()) => {
                member.line.get_or_insert_with(|| Line::new(keys.clone()));
            }
            LinkEvent::Absent(to) if let Some(member) = self.members.get_mut(to) => {
                member.handle_absence()
            }
            LinkEvent::Delivery(it) => _ = self.handle_reply(&it.head, tick),
            _ => {}
        }
    }

    /// `fronts` gives the first jobs in the pool's queue, of each user and task.
    pub fn handle_timeout<'a>(
        &mut self,
        epoch: Epoch,
        fronts: impl Fn() -> Vec<Job<'a>>,
        tick: Duration,
    ) -> Vec<LinkCommand> {
        let all = self.members.iter_mut();
        let polled =
            all.filter_map(|(at, it)| it.poll(epoch, &mut self.events, tick).then_some(*at));
        let mut polled = Vec::from_iter(polled);
        for &address in &polled {
            self.rebalance(address, epoch, tick);
            self.recall_surplus(address, epoch, &fronts, tick);
        }
        polled.retain(|address| self.members[address].line.is_none());
        polled.into_iter().map(LinkCommand::Lookup).collect()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn flush(&mut self, commands: &mut impl Extend<LinkCommand>) {
        for line in self.members.values_mut().flat_map(|it| &mut it.line) {
            commands
                .extend(std::iter::from_fn(|| line.poll_command(&self.identity, &mut self.rng)));
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.members.values().map(Member::poll_at).min()
    }

    fn handle_reply(&mut self, head: &[u8], tick: Duration) -> Option<()> {
        let envelope = Envelope::decode(head).ok()?;
        let (session, _) = envelope.reply_in()?;
        let is_its = |it: &Member| it.line.as_ref().is_some_and(|line| line.has(session));
        let (&from, member) = self.members.iter_mut().find(|(_, it)| is_its(it))?;
        for message in member.line.as_mut()?.receive(envelope) {
            let event = match message {
                WorkerMessage::Pool(report) => match *report {
                    Report::Offer(offer, tasks) => {
                        let was_stopping = member.offer.as_ref().is_some_and(|it| it.is_stopping);
                        if offer.is_stopping && !was_stopping {
                            member.uncommitted += 1;
                            self.events.push_back(Event::Stopping(from));
                        }
                        let strays = member.renew_leases(&offer);
                        let is_its = |it: &Child| it.member == from;
                        self.events.extend(strays.into_iter().filter(is_its).map(Event::Stray));
                        member.handle_offer(offer);
                        tasks.map(|tasks| Event::Tasks(from, tasks))
                    }
                    Report::Lent(child, access) => {
                        (access.holder.address() == from).then(|| Event::Lent(child, access.into()))
                    }
                    Report::Unused(signed) => member.handle_statement(&signed, true, tick),
                    Report::Keeping(children) => Some(Event::Keeping(from, children)),
                },
                message => member.handle_message(message, tick),
            };
            self.events.extend(event);
        }
        Some(())
    }

    fn know(&mut self, address: Address, name: &str) -> &mut Member {
        let member = self.members.entry(address).or_default();
        name.clone_into(&mut member.name);
        member
    }

    fn holder(&mut self, job: &JobId) -> Option<(&mut Member, JobId)> {
        let (member, id) = self.placed.get(job)?;
        Some((self.members.get_mut(member)?, *id))
    }
}
