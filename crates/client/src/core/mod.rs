//! The client's decisions, with no I/O.
//!
//! A caller does these in turn:
//! 1. [`Core::apply`] every saved [`Record`], in order.
//! 2. To submit: [`Core::plan`], make the plan's records durable, apply them, [`Core::track`] its
//!    jobs. To cancel: the same with a [`Fact::Cancel`]. After a restart: track the open jobs.
//!    To ask about a job without sending it: [`Core::observe`]. Once the user has its result:
//!    [`Core::plan_collection`], commit that record likewise, and [`Core::report`].
//! 3. Pass on [`Core::handle_link`] and [`Core::handle_timeout`].
//! 4. After any of these, drain [`Core::poll_command`] and [`Core::poll_event`], and wake at
//!    [`Core::poll_timeout`]. If it [awaits news](Core::awaits_news), read the outbox.
//!
//! A request needs the worker's card. To get one, apply a [`Record::Worker`] and follow
//! [`Core::choose_card`].

mod abridged;
mod announced;
mod attachments;
mod backlog;
mod book;
mod cancels;
mod cards;
mod clock;
mod custody;
mod entry;
mod guesses;
mod held;
mod incoming;
mod inquiry;
mod key_cancels;
mod keys;
mod left;
mod loans;
mod locate;
mod mailbox;
mod merge;
mod moves;
mod news;
mod objections;
mod overtaken;
mod path;
mod peer;
mod plan;
mod record;
mod releases;
mod repeats;
mod replacement;
mod rows;
mod seen;
mod sender;
mod sources;
mod uploads;

pub use abridged::Abridged;
pub use announced::Announced;
pub use book::{Book, Pinned};
pub use cards::{CardChoice, CardNeed};
pub use clock::{Boot, BootClock};
pub use custody::{Handed, InputUse};
pub use entry::{Delay, Entry, Hint, Said};
pub use guesses::Guess;
pub use held::{Held, MAX_HELD_BYTES, Stored};
pub use inquiry::Inquiry;
pub use key_cancels::CancelPlan;
pub use keys::{KeyJobs, KeyWord};
pub use left::NotLeft;
pub use moves::Spread;
pub use objections::Objection;
pub use plan::{Draft, Plan, PlanError};
pub use record::{Fact, Record, day_tag, key_tag, key_tags, stem_tag, work_tag};
pub use releases::{LARGE_INPUTS, OTHER_WORKERS_FILES};
pub use repeats::Reach;
pub use rows::{RowBook, RowJob};
pub use seen::Given;
pub use sender::{OpenSpool, Sender};

use backlog::Backlog;
use peer::{Peer, Query};
use sealrun_protocol::{
    Address, Envelope, Identity, JobId, Now, Rng, SessionId,
    compat::List,
    job::Statement,
    mailbox::MailboxKey,
    message::{ClientMessage, WorkerMessage},
    route::{Datagram, LinkCommand, LinkEvent, Route},
    session::{DataDigest, Initiator, SessionError},
    signed::{Signed, Verifier},
    source::Loan,
    timers::ABSENT_GAP,
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

pub struct Core {
    identity: Arc<Identity>,
    former_keys: Vec<Arc<Identity>>,
    observer: Option<Arc<dyn Observer>>,
    rng: Rng,
    book: Book,
    peers: BTreeMap<Address, Peer>,
    sessions: BTreeMap<SessionId, Address>,
    /// Workers for which there may be something to send.
    active: BTreeSet<Address>,
    link_is_up: bool,
    /// Nothing is sent on the bulk lane before that, or its first connection would seem to have lost it.
    bulk_was_up: bool,
    has_acted: bool,
    /// Jobs whose cancels have been read since then. Their later records may yet end them.
    cancelled: Vec<JobId>,
    lost_at: Option<Duration>,
    /// Whether a connection has ended, and no try at another has failed yet.
    is_moving: bool,
    had_outage: bool,
    /// When the user last asked for something. `None` from then until the time is next known.
    asked_at: Option<Duration>,
    backlog: Backlog,
    news: news::News,
    inquiries: inquiry::Inquiries,
    attachments: attachments::Attachments,
    /// The wall clock when this core first made a request.
    started_ms: Option<u64>,
    searches_ended: u64,
    last_query: u64,
    commands: VecDeque<LinkCommand>,
    events: VecDeque<Event>,
    announcing: BTreeSet<JobId>,
    loans: VecDeque<(JobId, Statement, Loan)>,
}

/// Sees what is sent and received, as it happens. It must not call the client.
pub trait Observer: Send + Sync {
    fn observe(&self, observed: Observed<'_>);

    /// How many times to send a message with a new request, each sealed afresh.
    fn copies(&self) -> u32 {
        1
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Observed<'a> {
    Sent {
        worker: Address,
        job: JobId,
        request: &'a Signed,
        cancel: bool,
    },
    /// Every verified statement, repeats included.
    Received {
        worker: Address,
        statement: &'a Statement,
        signed: &'a Signed,
    },
}

#[derive(Debug)]
pub enum Event {
    /// Already applied. Save it, with no need to sync.
    Save(Record),
    /// The job's [`Entry`] has changed, or the worker has confirmed it.
    Changed(JobId),
    Answer(QueryId, WorkerMessage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueryId(u64, Address);

impl QueryId {
    pub fn worker(self) -> Address {
        self.1
    }
}

impl Core {
    pub fn new(identity: Arc<Identity>, observer: Option<Arc<dyn Observer>>, rng: Rng) -> Self {
        Self {
            identity,
            former_keys: Vec::new(),
            observer,
            rng,
            book: Book::default(),
            peers: BTreeMap::new(),
            sessions: BTreeMap::new(),
            active: BTreeSet::new(),
            link_is_up: false,
            bulk_was_up: false,
            has_acted: false,
            cancelled: Vec::new(),
            lost_at: None,
            is_moving: false,
            had_outage: false,
            asked_at: None,
            backlog: Backlog::default(),
            news: Default::default(),
            inquiries: Default::default(),
            attachments: Default::default(),
            started_ms: None,
            searches_ended: 0,
            last_query: 0,
            commands: VecDeque::new(),
            events: VecDeque::new(),
            announcing: BTreeSet::new(),
            loans: VecDeque::new(),
        }
    }

    pub fn book(&self) -> &Book {
        &self.book
    }

    /// Whether the user has done more than ask questions.
    pub fn has_acted(&self) -> bool {
        self.has_acted
    }

    /// Takes in a record that is saved, by this process or another.
    pub fn apply(&mut self, record: Record) {
        if self.has_heard_later(&record) {
            return;
        }
        let Record::Job(job, fact) = &record else { return self.learn(record) };
        let (job, cancels) = (*job, fact.cancels());
        self.learn(record);
        if self.is_tracked(job) {
            self.settle(job, false);
            self.events.push_back(Event::Changed(job));
        }
        self.cancelled.extend((cancels && self.has_acted).then_some(job));
        if cancels && self.book.answering(job).is_some_and(|(job, _)| self.is_tracked(job)) {
            self.ask_about(job, false);
        }
    }

    /// Sends the job if need be, and follows it until it is settled. Its records must be durable.
    pub fn track(&mut self, job: JobId) {
        self.act();
        self.follow(job, true);
    }

    /// Asks about the job now, and follows it. That sends no pending request and no cancel.
    pub fn observe(&mut self, job: JobId) {
        let worker = self.book.job(job).filter(|_| self.book.is_open(job)).map(|it| it.worker);
        // The relay says it again if it still holds, and that starts a search of the mirrors.
        if let Some(peer) = worker.and_then(|to| self.peers.get_mut(&to)) {
            (peer.absent, peer.is_asked) = (false, true);
        }
        self.ask_about(job, false);
    }

    /// Tells the worker, until it has heard, that the job's result is collected, if it is.
    pub fn report(&mut self, job: JobId) {
        self.act();
        let worker = self.book.job(job).filter(|it| it.is_unreported()).map(|it| it.worker);
        if let Some(peer) = worker.and_then(|worker| self.activate(worker)) {
            peer.report(job);
        }
    }

    /// The jobs whose workers are being told so.
    pub fn reports(&self) -> impl Iterator<Item = JobId> {
        self.peers.values().flat_map(Peer::reports)
    }

    /// The workers that have yet to hear of a collected result, and when each last said anything.
    pub fn unreported(&self) -> impl Iterator<Item = (Address, Option<Duration>)> {
        let waiting = self.peers.iter().filter(|(_, peer)| peer.is_reporting());
        waiting.map(|(worker, peer)| (*worker, peer.heard_at))
    }

    /// Repeats `message` to a pinned worker until its [`Event::Answer`] or [`Core::abandon`].
    pub fn query(&mut self, worker: Address, message: ClientMessage) -> QueryId {
        self.last_query += 1;
        self.asked_at = None;
        self.backlog.exempt(worker);
        let id = QueryId(self.last_query, worker);
        if let Some(peer) = self.activate(worker) {
            (peer.absent, peer.is_asked) = (false, true);
            peer.queries
                .insert(id, Query { message, due_at: None, attempts: 0, first_number: None });
        }
        id
    }

    pub fn abandon(&mut self, query: QueryId) {
        if let Some(peer) = self.peers.get_mut(&query.1) {
            peer.queries.remove(&query);
        }
    }

    pub fn set_boot_clock(&mut self, clock: BootClock) {
        self.book.set_boot_clock(clock);
    }

    /// How long ago the worker's card came. `None` if none has since this core was made.
    pub fn card_age(&self, worker: Address, now: Now) -> Option<Duration> {
        let (came, _) = self.peers.get(&worker)?.card?;
        // The two clocks part when the machine sleeps, or when its wall clock is set.
        let on_the_wall = now.wall_ms.abs_diff(self.book.worker(worker)?.seen_ms);
        Some(now.tick.saturating_sub(came).max(Duration::from_millis(on_the_wall)))
    }

    /// Whether the relay's last word was that the worker is not connected.
    pub fn is_absent(&self, worker: Address) -> bool {
        self.peers.get(&worker).is_some_and(|peer| peer.absent)
    }

    /// Whether no node can be had. A change of node, as from one that drains, is no such case.
    pub fn is_cut_off(&self) -> bool {
        self.lost_at.is_some() && (self.had_outage || !self.is_moving)
    }

    /// Whether the link has neither come up nor failed yet.
    pub fn is_on_first_dial(&self) -> bool {
        !self.link_is_up && self.lost_at.is_none()
    }

    /// Whether the worker has owed an answer for a while, and was last asked a moment ago.
    pub fn is_silent(&self, worker: Address, now: Now) -> bool {
        let is_silent = |peer: &Peer| peer.is_silent(now.tick) && peer.was_just_asked(now.tick);
        self.peers.get(&worker).is_some_and(|peer| !peer.absent && is_silent(peer))
    }

    /// What the worker last said that its jobs are waiting for, if that is anything but a slot.
    pub fn waiting(&self, worker: Address) -> Option<&str> {
        self.peers.get(&worker)?.waiting.as_deref()
    }

    pub fn load(&self, worker: Address) -> Option<crate::Load> {
        self.peers.get(&worker)?.load.as_deref().copied()
    }

    pub fn set_aside(&self, pool: Address) -> &[crate::SetAside] {
        self.peers.get(&pool).map_or(&[], |it| &it.set_aside)
    }

    /// Drops from memory the jobs that are neither followed nor wanted by `keep`.
    pub fn retain(&mut self, keep: impl Fn(JobId) -> bool) {
        let followed = self.book.jobs().into_iter().map(|(job, _)| job).filter(|job| {
            self.book.answering(*job).is_some_and(|(first, _)| self.is_tracked(first))
        });
        let followed: BTreeSet<_> = followed.collect();
        self.book.retain(|job| followed.contains(&job) || keep(job));
    }

    /// The names are about to be applied afresh.
    pub fn forget_names(&mut self) {
        let names = self.book.names().clone();
        names.into_keys().for_each(|name| self.book.apply(Record::Name(name, None)));
    }

    /// The home has these large objects, so they need not stay in memory.
    pub fn note_stored(&mut self, all: Vec<(JobId, Stored)>) {
        for (job, stored) in all {
            if let Some(entry) = self.book.job_mut(job) {
                entry.note_stored(&stored.into());
            }
        }
    }

    /// All the job's records in history have been applied.
    pub fn note_recalled(&mut self, job: JobId) {
        self.book.job_mut(job).into_iter().for_each(|entry| entry.recalled = true);
    }

    /// While the link is down, the worker with the most open jobs.
    pub fn worker_to_follow(&self) -> Option<Address> {
        self.lost_at?;
        self.peers.iter().max_by_key(|(_, peer)| peer.open_jobs()).map(|(worker, _)| *worker)
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Now) {
        match event {
            LinkEvent::Up => {
                self.link_is_up = true;
                let away = self.lost_at.take().map_or(Duration::ZERO, |at| now.tick - at);
                if std::mem::take(&mut self.had_outage) {
                    let waited = away.min(now.tick - self.asked_at.unwrap_or(now.tick));
                    self.peers.values_mut().for_each(|peer| peer.expect_rush(now.tick));
                    let parts = self
                        .peers
                        .iter()
                        .filter_map(|(to, it)| Some((*to, it.backlog(&self.book)?)));
                    self.backlog.hold(parts, waited, now.tick, &mut self.rng);
                }
                self.backlog.reconnected();
                self.peers.values_mut().for_each(|peer| peer.reconnected(&self.book));
                self.active.extend(self.peers.keys());
            }
            LinkEvent::Down(_) => {
                self.is_moving = std::mem::take(&mut self.link_is_up);
                self.lost_at.get_or_insert(now.tick);
            }
            LinkEvent::Outage => self.had_outage = true,
            LinkEvent::InLine => self.backlog.handle_in_line(now.tick),
            LinkEvent::GoAhead => self.active.extend(self.backlog.release()),
            LinkEvent::Absent(worker) => {
                if let Some(peer) = self.peers.get_mut(worker) {
                    (peer.absent, peer.absent_at) = (true, now.tick);
                    self.active.extend((!peer.leaving.is_idle()).then_some(*worker));
                }
                self.backlog.answered(*worker);
                self.search_without(*worker, now);
            }
            LinkEvent::Delivery(delivery) => match Envelope::decode(&delivery.head) {
                Ok(Envelope::Mailbox(message)) => {
                    self.handle_mailbox(message, &delivery.data, now);
                }
                Ok(Envelope::Left(word)) => self.handle_word(&word, now),
                Ok(Envelope::Attachments) => self.handle_attachments(delivery.data.clone(), now),
                Ok(envelope) => self.handle_reply(envelope, now),
                Err(_) => {}
            },
            LinkEvent::Mirrors(list) => {
                self.locate_on_listed(list, now);
                self.leave_on_listed(list);
            }
            LinkEvent::Node(_)
            | LinkEvent::OtherNode(_)
            | LinkEvent::Rush(_)
            | LinkEvent::Forgotten(_)
            | LinkEvent::Keys(_) => {}
        }
        self.advance_inquiries(now);
    }

    pub fn handle_timeout(&mut self, now: Now) {
        if self.backlog.is_overdue(now.tick) {
            self.active.extend(self.backlog.release());
        }
        let mut due = Vec::new();
        for (worker, peer) in &mut self.peers {
            if !self.backlog.holds(*worker) && peer.timeout().is_some_and(|at| at <= now.tick) {
                peer.handle_timeout(now.tick, &self.book, &mut self.rng);
                self.active.insert(*worker);
                due.push(*worker);
            }
        }
        for worker in due {
            self.advance_locating(worker, now);
            self.advance_search(worker, now);
        }
        self.advance_inquiries(now);
    }

    pub fn poll_command(&mut self, now: Now) -> Option<LinkCommand> {
        // The process that saved such a cancel may have had no link.
        std::mem::take(&mut self.cancelled).into_iter().for_each(|job| self.follow(job, true));
        self.asked_at.get_or_insert(now.tick);
        while self.link_is_up && self.commands.is_empty() {
            let Some(&worker) = self.active.first() else {
                // By now the gate has seen all that is due, so one round serves them all.
                if self.tend_held(now) | self.check_guesses(now) {
                    continue;
                }
                break;
            };
            if self.backlog.holds(worker) || self.send_to(worker, now).is_none() {
                self.active.remove(&worker);
            }
        }
        self.commands.pop_front().or_else(|| {
            self.news.expire();
            self.link_is_up.then(|| self.backlog.poll_command(now.tick, &mut self.rng))?
        })
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// An absolute [`Now::tick`]. Valid once [`Core::poll_command`] has returned `None`.
    pub fn poll_timeout(&self) -> Option<Duration> {
        // Nothing is sent to a worker that is held, so its timers would stay due.
        let free = self.peers.iter().filter(|(worker, _)| !self.backlog.holds(**worker));
        let timeouts = free.filter_map(|(_, peer)| peer.timeout()).chain(self.backlog.timeout());
        timeouts.chain(self.inquiries.timeout()).min().filter(|_| self.link_is_up)
    }

    /// The first thing that is no question also delivers what an earlier process could not: its
    /// cancels, which must not wait to be asked for, and its reports. Neither can start a job.
    fn act(&mut self) {
        if std::mem::replace(&mut self.has_acted, true) {
            return;
        }
        let owed = self.book.jobs().into_iter().filter(|(_, it)| it.cancel || it.is_unreported());
        for job in Vec::from_iter(owed.map(|(job, _)| job)) {
            self.follow(job, true);
            self.report(job);
        }
    }

    /// Asks about the job, unless it is already followed in that way.
    fn follow(&mut self, job: JobId, may_send: bool) {
        let Some((job, _)) = self.book.answering(job) else { return };
        if !self.is_tracked(job) || (may_send && !self.is_sent(job)) {
            self.ask_about(job, may_send);
        }
    }

    fn ask_about(&mut self, job: JobId, may_send: bool) {
        let Some((job, entry)) = self.book.answering(job).filter(|(_, e)| e.is_open()) else {
            return;
        };
        let worker = entry.worker;
        if may_send && !self.is_sent(job) {
            self.book.job_mut(job).into_iter().for_each(|entry| entry.objection = None);
            self.news.unchecked.extend(self.book.guarded_key(job).map(|_| job));
        }
        self.activate(worker);
        if let (Some(peer), Some(entry)) = (self.peers.get_mut(&worker), self.book.job(job)) {
            self.asked_at = None;
            self.backlog.exempt(worker);
            peer.ask_about(job, entry, may_send);
            // Its request may be on the mirrors, or in the queue of a worker that returns first.
            if entry.cancel && !entry.cancel_left && peer.sends(job) {
                self.begin_leaving(job);
            }
        }
    }

    fn is_tracked(&self, job: JobId) -> bool {
        self.peer_of(job).is_some_and(|peer| peer.tracks(job))
    }

    /// Whether the job is followed with leave to send its request.
    pub fn is_sent(&self, job: JobId) -> bool {
        self.peer_of(job).is_some_and(|peer| peer.sends(job))
    }

    fn peer_of(&self, job: JobId) -> Option<&Peer> {
        self.peers.get(&self.book.job(job)?.worker)
    }

    /// Brings the conversation in line with what is signed about a job that was being followed.
    /// Only a receipt that this core `was_told` shows that the outcome will come here too.
    fn settle(&mut self, job: JobId, was_told: bool) {
        let Some(entry) = self.book.job(job) else { return };
        let may_send = self.is_sent(job);
        if let Some(peer) = self.peers.get_mut(&entry.worker)
            && (was_told && entry.receipt.is_some() || !entry.is_open())
        {
            peer.answered(job, entry);
            self.active.insert(entry.worker);
        }
        if let Some(peer) = self.peers.get_mut(&entry.worker).filter(|_| entry.is_handed_over()) {
            peer.leaving.end(job, entry);
        }
        if let Some(sender) =
            self.peers.get_mut(&entry.worker).and_then(|it| it.uploads.sender.as_mut())
            && (entry.cancel || entry.receipt.is_some() || !entry.is_open())
        {
            sender.stop(job);
        }
        match entry.alias() {
            Some(_) if entry.cancel => self.ask_about(job, may_send),
            Some(_) => self.follow(job, may_send),
            None => {}
        }
    }

    /// Makes sure of a session, even before the link is up, so that its cost overlaps the dialling.
    fn activate(&mut self, worker: Address) -> Option<&mut Peer> {
        let keys = &self.book.worker(worker)?.keys;
        let peer =
            self.peers.entry(worker).or_insert_with(|| Peer::new(Verifier::new(keys.proof())));
        if peer.session.is_none() {
            let session = Initiator::new(&self.identity, keys, &mut self.rng).ok()?;
            self.sessions.insert(session.id(), worker);
            peer.session = Some(session);
        }
        self.active.insert(worker);
        Some(peer)
    }

    fn handle_reply(&mut self, reply: Envelope, now: Now) {
        let Some((id, counter)) = reply.reply_in() else { return };
        let Some(&worker) = self.sessions.get(&id) else { return };
        let Some(peer) = self.peers.get_mut(&worker) else { return };
        let Some(session) = &mut peer.session else { return };
        match session.receive::<List<WorkerMessage>>(reply, DataDigest::NONE) {
            Ok(List(messages)) => {
                let before = peer.unanswered();
                peer.heard(counter, &self.book);
                peer.heard_at = Some(now.tick);
                // A worker that has reconnected sends an empty reply.
                if messages.is_empty() {
                    peer.probe_if_unacknowledged();
                }
                self.active.insert(worker);
                messages.into_iter().for_each(|it| self.handle_message(worker, it, now));
                // A receipt takes a commit, so it says more about the queues than a card does.
                if self.peers.get(&worker).is_some_and(|peer| peer.unanswered() < before.max(1)) {
                    self.backlog.answered(worker);
                }
            }
            Err(SessionError::Restarted) => {
                self.sessions.remove(&id);
                peer.restart(&self.book);
                self.activate(worker);
            }
            Err(error) => tracing::trace!(%error, "dropped a reply"),
        }
    }

    fn send_to(&mut self, worker: Address, now: Now) -> Option<()> {
        self.form_cancel_set(worker);
        self.advance_leaving(worker, now);
        let peer = self.peers.get_mut(&worker)?;
        let mut may_submit = || self.news.lets_pass(worker);
        let guards = (&mut may_submit, &mut self.inquiries.gate(&self.book, now));
        let mut batch = peer.next_batch(&self.book, guards, now.tick, &mut self.rng)?;
        if !peer.session.as_ref()?.is_open() {
            batch.messages.push(ClientMessage::Mailbox(MailboxKey::new(&self.identity, worker)));
        }
        if batch.requests.iter().any(|it| self.book.job(it.0).and_then(Entry::inputs).is_some()) {
            batch.messages.push(ClientMessage::Members(peer.uploads.members.clone()));
        }
        let observer = self.observer.as_ref();
        for copy in 0..observer.filter(|_| batch.has_new).map_or(1, |it| it.copies()) {
            // One number needs one acknowledgement.
            let messages = &batch.messages[usize::from(copy > 0)..];
            let head = peer.session.as_mut()?.seal(&messages, DataDigest::NONE, &mut self.rng);
            self.commands.push_back(LinkCommand::Send(Datagram::new(Route::control(worker), head)));
            let Some(observer) = observer else { continue };
            for &(job, cancel) in &batch.requests {
                if let Some(request) =
                    &self.book.job(job).and_then(|it| it.request.as_ref()?.1.if_readable())
                {
                    observer.observe(Observed::Sent { worker, job, request, cancel });
                }
            }
        }
        Some(())
    }
}
