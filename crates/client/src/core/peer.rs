//! The conversation with one worker: what to send, when, and what was lost.
//!
//! Every message starts with a numbered [`ClientMessage::Card`], so the card that comes back is its
//! acknowledgement. On silence only such a probe is sent. Requests go again once a later number is
//! acknowledged and theirs is not, so a slow worker never gets more work from being slow.

use super::{
    Book, Entry, Hint, QueryId,
    cancels::CancelSet,
    cards::Refresh,
    clock::Hearing,
    inquiry::{Gate, Passage},
    left::Leaving,
    locate::Locator,
    mailbox::Mailbox,
    overtaken::Overtaken,
    path::PathEstimate,
    uploads::Uploads,
};
use sealrun_protocol::{
    Hash, JobId, Rng,
    cancel_set::{Member, Reach},
    job::Request,
    limits::BATCH_BYTES,
    message::{ClientMessage, Wait},
    session::Initiator,
    signed::{Signed, Verifier},
    source::Permit,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

/// Requests that are sent and not answered. It grows beyond the first only while a sweep waits for it.
const FIRST_WINDOW: usize = 1024;
const MAX_WINDOW: usize = 4096;
const MIN_WINDOW: usize = 4;
/// Opening a session costs a worker about as much as taking in this many requests.
const SESSION_REQUESTS: usize = 4;
const MAX_FLIGHTS: usize = 256;
/// Past this many lost replies, asking about every job again is cheaper.
const MAX_MISSED: u64 = 512;
/// Every open job is asked about this often, in case the worker forgot a subscription.
const SWEEP: Duration = Duration::from_secs(30);
const SWEEP_PER_JOB: Duration = Duration::from_millis(5);
const MAX_SKIPPED_SWEEPS: u32 = 8;
/// The relay is slow to notice a machine that lost power.
const SILENCE: Duration = Duration::from_secs(3);

pub(super) struct Peer {
    pub session: Option<Initiator>,
    pub verifier: Verifier,
    /// When the newest card came, and its number.
    pub card: Option<(Duration, u64)>,
    /// The wall clock when a card was last saved.
    pub card_saved_ms: Option<u64>,
    pub refresh: Refresh,
    pub hearing: Hearing,
    pub absent: bool,
    /// When the relay last said so.
    pub absent_at: Duration,
    /// Whether the user has asked it something since it last spoke.
    pub is_asked: bool,
    /// What its newest card said that its jobs are waiting for.
    pub waiting: Option<String>,
    pub load: Option<Box<crate::Load>>,
    pub set_aside: Vec<crate::SetAside>,
    pub introduced: bool,
    pub queries: BTreeMap<QueryId, Query>,
    /// For each tracked ticket, the job that is being borrowed.
    pub permits: BTreeMap<JobId, (JobId, Permit, Vec<Hash>)>,
    /// Sent once, with the next message.
    pub extras: Vec<ClientMessage>,
    /// Collected jobs that the worker must hear of, and those of them that are to be sent now.
    unreported: BTreeSet<JobId>,
    reports_due: BTreeSet<JobId>,
    /// When it last said anything.
    pub heard_at: Option<Duration>,
    jobs: BTreeMap<JobId, Tracked>,
    /// Jobs to ask about. Submissions (`true`) come last, so they never delay a cancel.
    due: BTreeSet<(bool, u64, JobId)>,
    unanswered: BTreeSet<JobId>,
    window: usize,
    /// Jobs that got a "not now", and wait for `retry_at`.
    parked: BTreeSet<JobId>,
    /// The "not now" holds for any job, so others wait too.
    blocked: bool,
    flights: BTreeMap<u64, Flight>,
    last_number: u64,
    next_reply: u64,
    missed: BTreeSet<u64>,
    pub path: PathEstimate,
    pub mailbox: Mailbox,
    pub locator: Locator,
    pub leaving: Leaving,
    pub uploads: Uploads,
    pub cancel_set: CancelSet,
    pub overtaken: Overtaken,
    probe: bool,
    probe_at: Option<Duration>,
    retry_at: Option<Duration>,
    sweep_at: Option<Duration>,
    /// Since the last sweep was due.
    has_ended_jobs: bool,
    skipped_sweeps: u32,
    probes: u32,
    polls: u32,
    retries: u32,
}

pub(super) struct Query {
    pub message: ClientMessage,
    pub due_at: Option<Duration>,
    pub attempts: u32,
    /// The number of the first message that held it.
    pub first_number: Option<u64>,
}

/// What one datagram carries.
pub(super) struct Batch {
    pub messages: Vec<ClientMessage>,
    /// The jobs whose signed requests it holds, and whether each is a cancel.
    pub requests: Vec<(JobId, bool)>,
    /// Whether any of them goes out for the first time.
    pub has_new: bool,
}

#[derive(Default)]
struct Tracked {
    /// Otherwise it is only watched, which changes nothing at the worker.
    may_send: bool,
    submitted: bool,
    /// Its outcome came ahead of its receipt, and was dropped.
    has_ended: bool,
}

/// A message that has not been acknowledged.
#[derive(Default)]
struct Flight {
    sent: Duration,
    bytes: usize,
    submits: Vec<JobId>,
    others: Vec<JobId>,
    reports: Vec<JobId>,
    missed: Vec<u64>,
}

impl Peer {
    pub fn new(verifier: Verifier) -> Self {
        Self {
            session: None,
            verifier,
            card: None,
            card_saved_ms: None,
            refresh: Refresh::default(),
            hearing: Hearing::default(),
            absent: false,
            absent_at: Duration::ZERO,
            is_asked: false,
            waiting: None,
            load: None,
            set_aside: Vec::new(),
            introduced: false,
            queries: BTreeMap::new(),
            permits: BTreeMap::new(),
            extras: Vec::new(),
            unreported: BTreeSet::new(),
            reports_due: BTreeSet::new(),
            heard_at: None,
            jobs: BTreeMap::new(),
            due: BTreeSet::new(),
            unanswered: BTreeSet::new(),
            window: FIRST_WINDOW,
            parked: BTreeSet::new(),
            blocked: false,
            flights: BTreeMap::new(),
            last_number: 0,
            next_reply: 0,
            missed: BTreeSet::new(),
            path: PathEstimate::default(),
            mailbox: Mailbox::default(),
            locator: Locator::default(),
            leaving: Leaving::default(),
            uploads: Uploads::default(),
            cancel_set: CancelSet::default(),
            overtaken: Overtaken::default(),
            probe: false,
            probe_at: None,
            retry_at: None,
            sweep_at: None,
            has_ended_jobs: false,
            skipped_sweeps: 0,
            probes: 0,
            polls: 0,
            retries: 0,
        }
    }

    pub fn tracks(&self, job: JobId) -> bool {
        self.jobs.contains_key(&job)
    }

    pub fn tracked(&self) -> impl Iterator<Item = JobId> {
        self.jobs.keys().copied()
    }

    /// Since when it has owed an answer and said nothing.
    pub fn silent_since(&self) -> Option<Duration> {
        Some(self.flights.values().next()?.sent.max(self.heard_at.unwrap_or_default()))
    }

    pub fn is_silent(&self, now: Duration) -> bool {
        self.silent_since().is_some_and(|at| now >= at + SILENCE)
    }

    pub fn was_just_asked(&self, now: Duration) -> bool {
        self.flights.values().next_back().is_some_and(|flight| now < flight.sent + SILENCE)
    }

    pub fn sends(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|tracked| tracked.may_send)
    }

    /// Tells the worker that the job's result was collected, until it has heard.
    pub fn report(&mut self, job: JobId) {
        if self.unreported.insert(job) {
            self.reports_due.insert(job);
        }
    }

    pub fn reports(&self) -> impl Iterator<Item = JobId> {
        self.unreported.iter().copied()
    }

    pub fn is_reporting(&self) -> bool {
        !self.unreported.is_empty()
    }

    /// Follows the job until it is settled, and asks about it now. It keeps any leave to send it.
    pub fn ask_about(&mut self, job: JobId, entry: &Entry, may_send: bool) {
        self.mailbox.note_asked(job);
        let tracked = self.jobs.entry(job).or_default();
        tracked.may_send |= may_send;
        if tracked.may_send {
            self.cancel_set.note_due(job, entry);
        }
        let submits =
            tracked.may_send && !entry.cancel && entry.receipt.is_none() && entry.made_ms.is_some();
        self.unanswered.remove(&job);
        self.due.remove(&(!submits, entry.order, job));
        self.due.insert((submits, entry.order, job));
    }

    /// The outcome must now be asked for until it comes, even if the receipt arrives meanwhile.
    pub fn note_dropped_outcome(&mut self, job: JobId) {
        self.jobs.entry(job).and_modify(|tracked| tracked.has_ended = true);
    }

    /// Takes that leave back.
    pub fn withhold(&mut self, job: JobId, entry: &Entry) {
        self.jobs.entry(job).or_default().may_send = false;
        self.ask_about(job, entry, false);
    }

    /// An outage has ended, so what the line carried before says nothing.
    pub fn expect_rush(&mut self, now: Duration) {
        self.window = self.window.min(FIRST_WINDOW);
        self.path.expect_rush();
        self.overtaken.expect_rush(now);
    }

    /// The worker has signed something about the job.
    pub fn answered(&mut self, job: JobId, entry: &Entry) {
        if self.unanswered.remove(&job) | self.parked.remove(&job) {
            let most = if self.due.is_empty() { FIRST_WINDOW } else { MAX_WINDOW };
            self.window = (self.window + 1).min(most);
            self.retries = 0;
        }
        if !entry.is_open() {
            self.jobs.remove(&job);
            self.mailbox.note_ended(job);
            self.cancel_set.note_ended(job);
            self.has_ended_jobs = true;
        }
    }

    pub fn end_borrowing(&mut self, ticket: JobId) {
        self.permits.remove(&ticket);
        self.jobs.remove(&ticket);
    }

    pub fn park(&mut self, job: JobId, why: Option<Wait>, now: Duration, rng: &mut Rng) {
        self.unanswered.remove(&job);
        self.parked.insert(job);
        if let Some(Wait::Busy | Wait::DiskFull | Wait::Draining | Wait::NoRecovery) = why {
            (self.blocked, self.window) = (true, MIN_WINDOW);
        }
        if self.retry_at.is_none() {
            self.retry_at = Some(now + self.path.retry(self.retries, rng));
            self.retries += 1;
        }
    }

    /// Notes an authentic reply, and the gap before it.
    pub fn heard(&mut self, counter: u64, book: &Book) {
        (self.absent, self.is_asked, self.probes, self.probe_at) = (false, false, 0, None);
        self.missed.remove(&counter);
        match counter.checked_sub(self.next_reply) {
            None => return,
            Some(0) => {}
            Some(1..=MAX_MISSED) => self.missed.extend(self.next_reply..counter),
            Some(_) => self.ask_about_all(book),
        }
        self.next_reply = counter.saturating_add(1);
    }

    pub fn probe_if_unacknowledged(&mut self) {
        self.probe |= !self.flights.is_empty();
    }

    /// A large answer has come, so those that were asked for after it are on their way, not lost.
    pub fn expect_queue_behind(
        &mut self,
        is_answered: impl Fn(&Query) -> bool,
        now: Duration,
        rng: &mut Rng,
    ) {
        let due_at = now + self.path.poll(0, rng);
        for query in self.queries.values_mut().skip_while(|query| !is_answered(query)) {
            query.due_at = query.due_at.map(|at| at.max(due_at));
        }
    }

    /// Returns how long ago that message was sent, if that is still known, and the reports in it.
    pub fn acknowledge(
        &mut self,
        number: u64,
        now: Duration,
        book: &Book,
    ) -> (Option<Duration>, Vec<JobId>) {
        let later = self.flights.split_off(&number);
        let overtaken = mem::replace(&mut self.flights, later);
        let flight = self.flights.remove(&number);
        let trip = flight.as_ref().map(|flight| now.saturating_sub(flight.sent));
        if let Some((trip, flight)) = trip.zip(flight.as_ref()) {
            self.path.sample(trip, flight.bytes);
        }
        let mut reports = flight.map(|flight| flight.reports).unwrap_or_default();
        reports.retain(|job| self.unreported.remove(job));
        overtaken.into_values().for_each(|flight| self.lose(flight, book));
        (trip, reports)
    }

    /// The connection is new: what was on its way may be lost, and the worker must learn the route.
    pub fn reconnected(&mut self, book: &Book) {
        mem::take(&mut self.flights).into_values().for_each(|flight| self.lose(flight, book));
        let overtaken = self.overtaken.take_all();
        self.ask_again(overtaken, book);
        self.queries.values_mut().for_each(|query| (query.due_at, query.attempts) = (None, 0));
        (self.probe, self.probe_at, self.probes) = (!self.jobs.is_empty(), None, 0);
        self.absent = false;
    }

    /// About how much work the first messages after an outage bring the worker, in requests.
    /// `None` if they should not wait their turn: a cancel that is late may be of no use.
    pub fn backlog(&self, book: &Book) -> Option<u32> {
        let cancels = self.jobs.keys().any(|job| book.job(*job).is_some_and(|entry| entry.cancel));
        let requests = SESSION_REQUESTS + self.jobs.len().min(self.window);
        (!cancels && !self.jobs.is_empty()).then_some(requests as u32)
    }

    pub fn open_jobs(&self) -> usize {
        self.jobs.len()
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered.len()
    }

    /// The worker has forgotten the session, and with it every subscription.
    pub fn restart(&mut self, book: &Book) {
        self.reconnected(book);
        self.ask_about_all(book);
        self.missed.clear();
        (self.session, self.next_reply, self.introduced) = (None, 0, false);
    }

    pub fn ask_about_all(&mut self, book: &Book) {
        self.ask_again(self.jobs.keys().copied().collect::<Vec<_>>(), book);
    }

    pub fn timeout(&self) -> Option<Duration> {
        let queries = self.queries.values().filter_map(|query| query.due_at);
        [
            self.probe_at,
            self.retry_at,
            self.sweep_at,
            self.mailbox.timeout(),
            self.locator.give_up_at,
            self.leaving.timeout(),
            self.overtaken.timeout(),
        ]
        .into_iter()
        .flatten()
        .chain(queries)
        .min()
    }

    pub fn handle_timeout(&mut self, now: Duration, book: &Book, rng: &mut Rng) {
        let lost = self.overtaken.handle_timeout(&self.path, now, rng);
        self.ask_again(lost, book);
        let has_passed = |at: &mut Duration| *at <= now;
        if self.probe_at.take_if(has_passed).is_some() && !self.is_idle() {
            self.probe = true;
            *(if self.flights.is_empty() { &mut self.polls } else { &mut self.probes }) += 1;
        }
        if self.retry_at.take_if(has_passed).is_some() {
            self.blocked = false;
            let parked = mem::take(&mut self.parked);
            self.ask_again(parked, book);
        }
        // While a message is unacknowledged, probes are finding out what was lost.
        if self.sweep_at.take_if(has_passed).is_some() && self.flights.is_empty() {
            // More outcomes may be queued behind those that came, and would all be sent twice.
            if mem::take(&mut self.has_ended_jobs) && self.skipped_sweeps < MAX_SKIPPED_SWEEPS {
                self.skipped_sweeps += 1;
            } else {
                self.skipped_sweeps = 0;
                self.ask_about_all(book);
            }
        }
        for query in self.queries.values_mut() {
            query.due_at.take_if(has_passed);
        }
    }

    /// Returns `None` once there is nothing that may be sent now, and then sets the timers.
    /// The guards are asked before each request that could start a job.
    pub fn next_batch(
        &mut self,
        book: &Book,
        guards: (&mut impl FnMut() -> bool, &mut Gate),
        now: Duration,
        rng: &mut Rng,
    ) -> Option<Batch> {
        let number = self.last_number + 1;
        let mut batch = Batch {
            messages: vec![ClientMessage::Card(number)],
            requests: Vec::new(),
            has_new: false,
        };
        let mut flight = Flight { sent: now, ..Flight::default() };
        batch.messages.append(&mut self.extras);
        if !self.missed.is_empty() {
            flight.missed = mem::take(&mut self.missed).into_iter().collect();
            batch.messages.push(ClientMessage::Missed(flight.missed.clone()));
        }
        let unacknowledged: usize = self.flights.values().map(|flight| flight.bytes).sum();
        let mut is_put_off = false;
        if unacknowledged < self.path.window_bytes() {
            self.add_queries(&mut batch, &mut flight, now, rng);
            let (may_submit, gate) = guards;
            let mut may_submit = || {
                is_put_off = !may_submit();
                !is_put_off
            };
            self.add_jobs(&mut batch, &mut flight, book, (&mut may_submit, gate));
            self.add_reports(&mut batch, &mut flight);
        }
        // Requests that are about to follow make as good a probe.
        if batch.messages.len() == 1 && (!self.probe || is_put_off) {
            self.set_timers(now, rng);
            // With no card asked for, it needs no answer.
            return Some(Batch {
                messages: vec![self.mailbox.take_received(false, now)?],
                ..batch
            });
        }
        self.probe = false;
        batch.messages.extend(self.mailbox.take_received(true, now));
        if self.flights.is_empty() {
            self.probe_at = None;
        }
        if !flight.submits.is_empty() {
            self.path.expect_commit();
        }
        self.last_number = number;
        self.remember(number, flight);
        Some(batch)
    }

    fn add_queries(&mut self, to: &mut Batch, flight: &mut Flight, now: Duration, rng: &mut Rng) {
        for query in self.queries.values_mut().filter(|query| query.due_at.is_none()) {
            let signed = if let ClientMessage::Submit(signed) = &query.message {
                Some(signed)
            } else {
                None
            };
            let keys =
                if let ClientMessage::Keys(_, keys) = &query.message { &keys[..] } else { &[] };
            if !flight.make_room_with(signed, keys.iter().map(|key| key.len() + 3).sum()) {
                return;
            }
            if let ClientMessage::CancelSet(part) = &query.message {
                flight.bytes += part.members.len() * size_of::<Member>();
            }
            to.requests.extend(signed.map(|s| (Request::id(s), false)));
            to.messages.push(query.message.clone());
            query.due_at = Some(now + self.path.retry(query.attempts, rng));
            query.attempts += 1;
            query.first_number.get_or_insert(self.last_number + 1);
        }
    }

    fn add_jobs(
        &mut self,
        to: &mut Batch,
        flight: &mut Flight,
        book: &Book,
        (may_submit, gate): (&mut impl FnMut() -> bool, &mut Gate),
    ) {
        while let Some(&(last, _, job)) = self.due.first() {
            let (Some(tracked), Some(entry)) = (self.jobs.get_mut(&job), book.job(job)) else {
                self.due.pop_first();
                continue;
            };
            if tracked.may_send && self.cancel_set.holds_back(job, entry) {
                self.due.pop_first();
                continue;
            }
            let spares = entry.cancels.reach() == Some(Reach::Queued);
            let own = entry.request.as_ref().filter(|_| entry.made_ms.is_some());
            let unrecorded = entry.receipt.is_none() || entry.hint == Some(Hint::Missing);
            // A request that has been accepted can only bring a statement of what became of it.
            let may_send = tracked.may_send || (entry.receipt.is_some() && !entry.cancel);
            let signed = own.map(|(_, signed)| signed).filter(|_| unrecorded && may_send);
            let lapsed = book.lapsed_request(entry);
            let must_wait = self.blocked || self.unanswered.len() >= self.window;
            if last && signed.is_some() && (must_wait || !may_submit()) {
                return;
            }
            let passage = signed.map_or(Passage::Watch, |_| gate.passage(job));
            if passage == Passage::Wait {
                self.due.pop_first();
                continue;
            }
            let signed = signed.filter(|_| passage == Passage::Send);
            let [signed, lapsed] = [signed, lapsed].map(|held| held?.if_readable());
            let (signed, lapsed) = (signed.as_deref(), lapsed.as_deref());
            if !flight.make_room(signed.or(lapsed)) {
                return;
            }
            self.due.pop_first();
            match signed {
                Some(signed) if spares => {
                    to.messages.push(ClientMessage::CancelQueued(signed.clone()))
                }
                Some(signed) if entry.cancel => {
                    to.messages.push(ClientMessage::Cancel(signed.clone()))
                }
                Some(signed) => to.messages.push(ClientMessage::Submit(signed.clone())),
                None if let Some(&(source, permit, ref path)) = self.permits.get(&job) => {
                    flight.bytes += size_of::<Permit>() + size_of_val(&path[..]);
                    let path = Some(path.clone()).filter(|it| !it.is_empty());
                    to.messages.push(ClientMessage::Borrow(job, source, permit.into(), path));
                }
                None => {
                    to.messages.extend(
                        (entry.cancel && may_send && !spares)
                            .then_some(ClientMessage::CancelId(job)),
                    );
                    to.messages
                        .extend(entry.request.is_none().then_some(ClientMessage::Request(job)));
                    to.messages.push(ClientMessage::Watch(job, entry.receipt.is_some()));
                    // Past retention, only the key ledger knows of the job. And the key of a
                    // request that is not sent may be another's by now.
                    let is_unsent = own.is_some() && entry.receipt.is_none();
                    let key = entry
                        .key
                        .clone()
                        .filter(|_| is_unsent || entry.hint == Some(Hint::Missing));
                    to.messages.extend(key.map(ClientMessage::Find));
                    to.messages.extend(lapsed.cloned().map(ClientMessage::Submit));
                }
            }
            to.requests.extend(signed.map(|_| (job, entry.cancel)));
            if signed.is_some() && !entry.cancel {
                self.unanswered.insert(job);
                flight.submits.push(job);
                flight.others.extend(tracked.has_ended.then_some(job));
            } else {
                flight.others.push(job);
            }
            if signed.is_some() && !mem::replace(&mut tracked.submitted, true) {
                (to.has_new, self.polls) = (true, 0);
            }
        }
    }

    fn add_reports(&mut self, to: &mut Batch, flight: &mut Flight) {
        while let Some(&job) = self.reports_due.first().filter(|_| flight.make_room(None)) {
            self.reports_due.remove(&job);
            to.messages.push(ClientMessage::Delivered(job));
            flight.reports.push(job);
        }
    }

    fn remember(&mut self, number: u64, flight: Flight) {
        self.flights.insert(number, flight);
        // Probes pile up while a worker is away. Merging the oldest keeps what they must resend.
        if self.flights.len() > MAX_FLIGHTS
            && let Some((_, mut oldest)) = self.flights.pop_first()
            && let Some(next) = self.flights.values_mut().next()
        {
            next.bytes += oldest.bytes;
            next.submits.append(&mut oldest.submits);
            next.others.append(&mut oldest.others);
            next.missed.append(&mut oldest.missed);
            // The next one's acknowledgement would say nothing of these.
            self.reports_due.extend(oldest.reports);
        }
    }

    fn set_timers(&mut self, now: Duration, rng: &mut Rng) {
        if self.is_idle() {
            (self.probe_at, self.sweep_at, self.has_ended_jobs) = (None, None, false);
            return;
        }
        self.probe_at.get_or_insert_with(|| match self.flights.is_empty() {
            true => now + self.path.poll(self.polls, rng),
            false => now + self.path.retry(self.probes, rng),
        });
        let interval = SWEEP + SWEEP_PER_JOB * self.jobs.len() as u32;
        self.sweep_at.get_or_insert_with(|| now + rng.jitter(interval));
    }

    fn is_idle(&self) -> bool {
        self.jobs.is_empty() && self.queries.is_empty() && !self.is_reporting()
    }

    fn lose(&mut self, mut flight: Flight, book: &Book) {
        flight.submits.retain(|job| self.unanswered.contains(job));
        self.ask_again(flight.submits.into_iter().chain(flight.others), book);
        self.missed.extend(flight.missed);
        self.reports_due.extend(flight.reports);
    }

    pub fn ask_again(&mut self, jobs: impl IntoIterator<Item = JobId>, book: &Book) {
        for job in jobs {
            if let Some(entry) = book.job(job).filter(|_| self.tracks(job)) {
                self.ask_about(job, entry, false);
            }
        }
    }
}

impl Flight {
    /// Counts one more item, unless the message is full. A large request travels alone.
    fn make_room(&mut self, request: Option<&Signed>) -> bool {
        self.make_room_with(request, 0)
    }

    fn make_room_with(&mut self, request: Option<&Signed>, more_bytes: usize) -> bool {
        let bytes = 112
            + more_bytes
            + request.map_or(0, |signed| signed.body.len() + 34 * signed.path.len());
        let fits = self.bytes == 0 || self.bytes + bytes <= BATCH_BYTES;
        self.bytes += if fits { bytes } else { 0 };
        fits
    }
}
