//! A worker's side of its fleet's keys: what it has yet to ask the coordinator, and what it was told.
//!
//! One batch is under way at a time, and whatever comes meanwhile gathers for the next. A key is
//! journalled as *in doubt* before it is asked for, and again when its job ends unstarted. A key in
//! doubt that no job has is freed, which also cleans up after a crash.

mod forms;
mod lineage;
mod wait;

pub use forms::families;
pub use lineage::Lineage;
pub use wait::Wait;

use crate::coordinator::View;
use forms::Forms;
use sealrun_protocol::{
    Address, Identity, JobId, Rng, backoff,
    coordinator::{
        Answer, Batch, Call, Claim, Delay, Done, Family, Line, MAX_NAMES, Question, Round, Ruling,
        TaskTag, Upload,
    },
    fleet::FactId,
    route::{LinkCommand, LinkEvent},
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

/// From the sending of a spend to the launch. A worker that has stood still for longer asks again,
/// since an administrator may have freed the key.
const RULING_LIFETIME: Duration = Duration::from_secs(10);
/// After this, jobs give up their slots and say what they wait for.
const SILENCE: Duration = Duration::from_secs(5);
/// An idle worker must learn that the coordinator wants its keys, since the others wait for that.
const IDLE_INTERVAL: Duration = Duration::from_secs(30);
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

pub struct Claimant {
    identity: Arc<Identity>,
    /// The appointment that it follows, and its host.
    coordinator: Option<(FactId, Address)>,
    /// `None` if this worker is the host.
    line: Option<Line>,
    turn: u64,
    /// The turn was not got by a batch of its own, so this may be a copy that another has replaced.
    is_turn_unproven: bool,
    /// `None` until this coordinator has done a batch.
    round: Option<Round>,
    /// See [`Done::reads_checks`].
    reads_checks: bool,
    /// See [`Done::reads_tasks`].
    reads_tasks: bool,
    delay: Option<Delay>,
    delays: u32,
    ask_at: Duration,
    flight: Option<Flight>,

    doubts: BTreeSet<Family>,
    holds: VecDeque<String>,
    /// Those of them, or of those that were asked for, that no request waits for any longer.
    withdrawn: BTreeSet<Family>,
    spends: BTreeMap<JobId, String>,
    /// The spends that only look for a rival, and let nothing start.
    looks: BTreeSet<JobId>,
    /// The `require_key` tasks whose keys are to be uploaded, if any upload is due.
    upload_for: Option<Vec<String>>,
    /// The keys that are left, the next one last.
    upload: Option<(Round, Vec<Family>)>,
    /// The coordinator has all that the ledger has, and waits for the owner's word on its gap.
    is_upload_doubted: bool,
    emptiness: Emptiness,
    /// The worker's, in order. `None` for a fleet that it has left.
    tasks: Option<Vec<TaskTag>>,
    /// This coordinator has yet to answer about them.
    owes_tasks: bool,
    /// Each with a worker that differs.
    disputes: BTreeMap<TaskTag, Address>,
    /// Each with the end of its lifetime.
    rulings: BTreeMap<JobId, (Ruling, Duration)>,
    events: VecDeque<Event>,
    rng: Rng,
}

/// The owner's question of whether the coordinator has any claim. Only a later batch can answer it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Emptiness {
    Unasked,
    Due,
    Asked,
    Known(bool),
}

struct Flight {
    number: u64,
    batch: Batch,
    holds: Forms,
    spends: Forms,
    /// Of its spends.
    jobs: Vec<JobId>,
    /// `None` while it waits for the commit.
    sent_at: Option<Duration>,
    /// When to look whether the coordinator has moved, since a host that is off cannot say so.
    read_at: Option<Duration>,
}

pub enum Event {
    /// For this worker's own coordinator.
    Call(Box<Call>),
    /// The coordinator's claim to the key agrees with the ledger.
    Settled(Family),
    Hold(Family, Ruling),
    Spend(JobId, Ruling),
    /// For these tasks.
    Uploaded(Vec<String>),
    /// No other worker differs on these tasks.
    Agreed(BTreeSet<TaskTag>),
    UploadWanted,
    RosterWanted,
}

/// Journal these keys as in doubt, and call [`Claimant::handle_committed`] after the commit.
pub struct Draft {
    pub number: u64,
    pub doubts: Vec<Family>,
    /// That must be the commit of a new entry.
    pub needs_entry: bool,
}

/// What a worker's jobs have done with the thing that a key names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Usage {
    /// The ledger has no such job, perhaps because the journal has gone back.
    Unknown,
    /// Every one ended without starting.
    Unstarted,
    /// One has consumed it, or may yet.
    Consumed,
}

pub trait Ledger {
    type Error;

    /// Every key, the oldest last.
    fn keys(&self) -> Vec<Family>;
    /// That of a bare form covers the padded keys that come to it.
    fn usage(&mut self, key: Family) -> Result<Usage, Self::Error>;
    /// Of the job that has the key for all users, and of each whose key has this bare form.
    fn lineages(&mut self, key: Family) -> Result<Vec<Lineage>, Self::Error>;
    /// Whether a spent key that it lacks must be one that its owner has had forgotten.
    fn has_forgotten(&self) -> bool;
    /// Whether its disk may have gone back, and its owner has yet to look into that.
    fn may_lack_own_keys(&self) -> bool;
    fn has_orphans(&self) -> bool;
    fn is_unfinished(&self, job: JobId) -> bool;
}

impl Claimant {
    pub fn new(identity: Arc<Identity>, doubts: BTreeSet<Family>, rng: Rng) -> Self {
        Self {
            identity,
            coordinator: None,
            line: None,
            turn: 0,
            is_turn_unproven: false,
            round: None,
            reads_checks: false,
            reads_tasks: false,
            delay: None,
            delays: 0,
            ask_at: Duration::ZERO,
            flight: None,
            doubts,
            holds: VecDeque::new(),
            withdrawn: BTreeSet::new(),
            spends: BTreeMap::new(),
            looks: BTreeSet::new(),
            upload_for: None,
            upload: None,
            is_upload_doubted: false,
            emptiness: Emptiness::Unasked,
            tasks: None,
            owes_tasks: false,
            disputes: BTreeMap::new(),
            rulings: BTreeMap::new(),
            events: VecDeque::new(),
            rng,
        }
    }

    /// Nothing that an earlier coordinator said, or has yet to say, starts a job after this.
    pub fn follow(&mut self, next: Option<(FactId, Address)>) {
        self.ask_soon();
        if mem::replace(&mut self.coordinator, next) == next {
            return;
        }
        if let Some(flight) = self.flight.take() {
            self.put_back(flight);
        }
        self.rulings.clear();
        (self.is_upload_doubted, self.reads_checks, self.reads_tasks) = (false, false, false);
        self.owes_tasks = self.tasks.is_some();
        (self.round, self.upload, self.delay) = (None, None, None);
        let remote = next.filter(|(_, host)| *host != self.identity.address());
        self.line = remote.map(|(_, host)| Line::new(self.identity.clone(), host, self.rng.fork()));
    }

    /// While an upload is due, nothing is held or spent.
    pub fn set_upload_due(&mut self, tasks: Option<&Vec<String>>) {
        if self.upload_for.as_ref() != tasks {
            (self.upload_for, self.upload) = (tasks.cloned(), None);
            self.ask_soon();
        }
    }

    pub fn set_tasks(&mut self, tasks: BTreeSet<TaskTag>) {
        (self.tasks, self.owes_tasks) = (Some(Vec::from_iter(tasks)), true);
    }

    pub fn disputed_by(&self, task: TaskTag) -> Option<Address> {
        self.disputes.get(&task).copied()
    }

    /// By the coordinator's last answer. One that does not would free a key whose replacement has run,
    /// on the word of a disk that has gone back.
    pub fn records_replacements(&self) -> bool {
        self.reads_tasks
    }

    pub fn ask_soon(&mut self) {
        (self.ask_at, self.delays) = (Duration::ZERO, 0);
    }

    pub fn ask_if_book_is_empty(&mut self) {
        self.emptiness = Emptiness::Due;
        self.ask_soon();
    }

    /// `None` until the coordinator has answered that question.
    pub fn is_book_empty(&self) -> Option<bool> {
        if let Emptiness::Known(is_empty) = self.emptiness { Some(is_empty) } else { None }
    }

    /// It ends in one [`Event::Hold`], unless it is withdrawn in time.
    pub fn hold(&mut self, key: String) {
        if !self.withdrawn.remove(&Family::of(&key)) {
            self.holds.push_back(key);
        }
    }

    pub fn withdraw(&mut self, key: Family) {
        self.withdrawn.insert(key);
    }

    /// For the batch that was just drafted.
    pub fn set_deadline(&mut self, deadline_ms: Option<u64>) {
        let deadline_ms = deadline_ms.filter(|_| self.reads_checks);
        self.flight.iter_mut().for_each(|flight| flight.batch.deadline_ms = deadline_ms);
    }

    pub fn spend(&mut self, job: JobId, key: String) {
        self.spends.insert(job, key);
    }

    /// For a queued job whose key has been uploaded. A rival may still come before its start.
    pub fn look_for_rival(&mut self, job: JobId, key: String) {
        self.looks.insert(job);
        self.spend(job, key);
    }

    /// Frees a key that is in doubt, unless the ledger has it.
    pub fn settle(&mut self, key: Family) {
        self.doubts.insert(key);
    }

    pub fn is_unsettled(&self, key: Family) -> bool {
        self.doubts.contains(&key)
    }

    pub fn is_spending(&self, job: JobId) -> bool {
        self.flight.as_ref().is_some_and(|flight| flight.jobs.contains(&job))
            || self.spends.contains_key(&job)
    }

    /// The answer to the job's spend, if that is fresh.
    pub fn ruling(&self, job: JobId, now: Duration) -> Option<Ruling> {
        self.rulings.get(&job).filter(|(_, until)| now < *until).map(|(ruling, _)| *ruling)
    }

    /// What holds up every key, if that may last.
    pub fn wait(&self, view: &View, now: Duration) -> Option<Wait> {
        let name = || view.host.name.clone();
        let sent_at = self.flight.as_ref().and_then(|flight| flight.sent_at);
        if self.coordinator.is_none() {
            Some(Wait::NotJoined(name()))
        } else if sent_at.is_some_and(|at| at + SILENCE <= now) {
            Some(Wait::Silent(name()))
        } else if let Some(delay) = &self.delay {
            Some(Wait::Delayed(name(), delay.clone()))
        } else {
            self.upload_for.as_ref().map(|_| Wait::Upload(name()))
        }
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        // Whatever befell the relay may have left a gap in the coordinator's journal.
        if *event == LinkEvent::Up {
            self.ask_soon();
        }
        if let Some((number, answer)) = self.line.as_mut().and_then(|it| it.handle_link(event)) {
            self.handle_answer(number, answer, now);
        }
    }

    pub fn handle_committed(&mut self, number: u64, now: Duration) {
        let flight = self.flight.as_mut().filter(|flight| flight.number == number);
        let Some((flight, (appointment, _))) = flight.zip(self.coordinator) else { return };
        (flight.sent_at, flight.read_at) = (Some(now), Some(now + SILENCE));
        let call = Call { number, appointment, question: Question::Keys(flight.batch.clone()) };
        match &mut self.line {
            Some(line) => line.call(call),
            None => self.events.push_back(Event::Call(call.into())),
        }
    }

    pub fn handle_answer(&mut self, number: u64, answer: Answer, now: Duration) {
        let Some(flight) = self.flight.take_if(|flight| flight.number == number) else { return };
        self.delay = match answer {
            Answer::Done(done) => self.handle_done(flight, done, now),
            Answer::NotNow(delay) => {
                self.put_back(flight);
                Some(delay)
            }
            Answer::Turn(turn) => {
                self.put_back(flight);
                (self.turn, self.is_turn_unproven, self.ask_at) = (turn, true, now);
                return;
            }
            Answer::Page(..)
            | Answer::Status(_)
            | Answer::Holders(_)
            | Answer::Log(_)
            | Answer::StandbyKey(_)
            | Answer::Readiness(_) => {
                return self.put_back(flight);
            }
        };
        self.events.extend((self.delay == Some(Delay::Roster)).then_some(Event::RosterWanted));
        (self.ask_at, self.delays) = match self.delay {
            Some(_) => (now + backoff(FIRST_PAUSE, self.delays, LONGEST_PAUSE), self.delays + 1),
            None if self.disputes.is_empty() => (now + IDLE_INTERVAL, 0),
            // Nobody tells it when the other worker has been put right.
            None => (now + LONGEST_PAUSE, 0),
        };
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        let event = self.events.pop_front()?;
        if let Event::Hold(key, _) = &event {
            self.withdrawn.remove(key);
        }
        Some(event)
    }

    /// Makes the next batch, if one is due. Every event must have been acted on.
    pub fn poll_draft<L: Ledger>(
        &mut self,
        view: &View,
        ledger: &mut L,
        now: Duration,
    ) -> Result<Option<Draft>, L::Error> {
        if self.due_at().is_none_or(|at| at > now) {
            return Ok(None);
        }
        let (restrictions, has_forgotten) = (view.restrictions, ledger.has_forgotten());
        let mut batch = Batch { turn: self.turn, restrictions, has_forgotten, ..Batch::default() };
        batch.version = self.reads_checks.then_some(view.version);
        let mut evidence = lineage::Evidence::default();
        // Its first answer says whether it reads the evidence, without which a free could undo a replacement.
        let is_met = self.round.is_some();
        let may_hide_replacements = self.may_hide_replacements(ledger);
        for key in self.doubts.extract_if(.., |_| is_met).take(MAX_NAMES) {
            match evidence.usage(key, ledger)? {
                Usage::Consumed => self.events.push_back(Event::Settled(key)),
                Usage::Unstarted if may_hide_replacements => batch.frees.push((key, Claim::Held)),
                Usage::Unknown if !has_forgotten => batch.frees.push((key, Claim::Held)),
                Usage::Unknown | Usage::Unstarted => batch.frees.push((key, Claim::Spent)),
            }
        }
        if self.emptiness == Emptiness::Due && is_met {
            self.emptiness = Emptiness::Asked;
        }
        let (mut holds, mut spends, mut jobs) = (Forms::default(), Forms::default(), Vec::new());
        if self.upload_for.is_some() {
            batch.upload = self.next_upload(view, ledger, &mut evidence)?;
            batch.has_orphans = ledger.has_orphans().then_some(true);
        } else if self.doubts.is_empty() && is_met {
            while Forms::has_room(&batch.holds)
                && let Some(key) = self.holds.pop_front()
            {
                match self.withdrawn.remove(&Family::of(&key)) {
                    // An earlier batch may have got it unheard.
                    true => self.doubts.extend(families(&key)),
                    false => holds.push(key, &mut batch.holds),
                }
            }
            while Forms::has_room(&batch.spends)
                && let Some((job, key)) = self.spends.pop_first()
            {
                // The key of a job that has ended may have been freed, and must stay so.
                if ledger.is_unfinished(job) {
                    evidence.spend(job, &key, ledger)?;
                    spends.push(key, &mut batch.spends);
                    jobs.push(job);
                }
            }
        }
        // A task that has gained `require_key` counts as before, until its earlier keys are in.
        let is_last_part = batch.upload.as_ref().is_some_and(|it| it.workers.is_some());
        if self.reads_tasks && (self.upload_for.is_none() || is_last_part) {
            batch.tasks.clone_from(&self.tasks);
        }
        if self.reads_tasks {
            evidence.attach(&mut batch);
        }
        let (number, doubts) =
            (self.rng.u64(), batch.holds.iter().map(|it| Family::of(it)).collect());
        self.flight =
            Some(Flight { number, batch, holds, spends, jobs, sent_at: None, read_at: None });
        Ok(Some(Draft { number, doubts, needs_entry: mem::take(&mut self.is_turn_unproven) }))
    }

    pub fn poll_command(&mut self, now: Duration) -> Option<LinkCommand> {
        let is_silent = self.flight.as_mut().and_then(|it| it.read_at.take_if(|at| *at <= now));
        self.events.extend(is_silent.map(|_| Event::RosterWanted));
        self.line.as_mut()?.poll_command(now)
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let line = self.line.as_ref().and_then(Line::poll_timeout);
        let line = line.into_iter().chain(self.flight.as_ref().and_then(|it| it.read_at)).min();
        (!self.events.is_empty()).then_some(Duration::ZERO).or(self.due_at()).or(line)
    }

    fn due_at(&self) -> Option<Duration> {
        let is_idle = self.doubts.is_empty()
            && self.holds.is_empty()
            && self.spends.is_empty()
            && self.upload_for.is_none()
            && !self.owes_tasks
            && !matches!(self.emptiness, Emptiness::Due | Emptiness::Asked);
        let at = if is_idle || self.delay.is_some() { self.ask_at } else { Duration::ZERO };
        (self.coordinator.is_some() && self.flight.is_none()).then_some(at)
    }

    /// Neither this worker nor its coordinator can then say that an unstarted job was its key's last.
    fn may_hide_replacements(&self, ledger: &impl Ledger) -> bool {
        ledger.may_lack_own_keys() && !self.records_replacements()
    }

    fn next_upload<L: Ledger>(
        &mut self,
        view: &View,
        ledger: &mut L,
        evidence: &mut lineage::Evidence,
    ) -> Result<Option<Upload>, L::Error> {
        let (has_gap, may_hide_replacements) =
            (ledger.may_lack_own_keys(), self.may_hide_replacements(ledger));
        self.is_upload_doubted &= has_gap;
        let Some(round) = self.round.filter(|_| !self.is_upload_doubted) else { return Ok(None) };
        self.upload.take_if(|(begun_in, _)| *begun_in != round);
        let (_, left) = self.upload.get_or_insert_with(|| (round, ledger.keys()));
        let (mut keys, mut unstarted) = (Vec::new(), Vec::new());
        for &key in left.iter().rev().take(MAX_NAMES) {
            match evidence.usage(key, ledger)? {
                Usage::Consumed => keys.push(key),
                Usage::Unstarted if !may_hide_replacements => unstarted.push(key),
                Usage::Unstarted | Usage::Unknown => {}
            }
        }
        let workers = (left.len() <= MAX_NAMES).then(|| view.enrolments().collect());
        let has_gap = (has_gap && self.reads_checks).then_some(true);
        Ok(Some(Upload { round, keys, workers, unstarted, has_gap }))
    }

    /// Returns why the next batch should wait.
    fn handle_done(&mut self, mut flight: Flight, done: Done, now: Duration) -> Option<Delay> {
        (self.turn, self.round) = (done.next_turn, Some(done.round));
        self.reads_checks = done.reads_checks.is_some();
        self.handle_disputes(flight.batch.tasks.take(), &done);
        if self.emptiness == Emptiness::Asked && flight.batch.upload.is_none() {
            self.emptiness = Emptiness::Known(done.is_empty.is_some());
        }
        // An administrator may have given up the keys that it has lost.
        self.is_upload_doubted &= done.delay.is_some();
        self.events.extend(flight.batch.frees.drain(..).map(|(key, _)| Event::Settled(key)));
        if let Some((part, (round, left))) = flight.batch.upload.as_ref().zip(self.upload.as_mut())
        {
            left.truncate(left.len().saturating_sub(MAX_NAMES));
            let is_whole = part.workers.is_some() && *round == done.round;
            if is_whole && !done.has_upload {
                (self.upload, self.is_upload_doubted) = (None, true);
                return done.delay;
            }
            self.events.extend(self.upload_for.clone().filter(|_| is_whole).map(Event::Uploaded));
            return None;
        }
        self.events.extend((!done.has_upload).then_some(Event::UploadWanted));
        if done.rulings.len() != flight.batch.holds.len() + flight.batch.spends.len() {
            self.put_back(flight);
            return done.delay;
        }
        let until = flight.sent_at.unwrap_or_default() + RULING_LIFETIME;
        let (of_holds, of_spends) = done.rulings.split_at(flight.batch.holds.len());
        let own = self.identity.address();
        for (key, ruling) in flight.holds.rulings(own, of_holds) {
            self.events.push_back(Event::Hold(Family::of(&key), ruling));
            // The next batch frees it, unless a job has been accepted by then.
            self.doubts.extend(forms::bare(&key).map(|it| Family::of(&it)));
        }
        self.rulings.retain(|_, (_, until)| now < *until);
        for (job, (_, ruling)) in flight.jobs.into_iter().zip(flight.spends.rulings(own, of_spends))
        {
            self.rulings.extend((!self.looks.remove(&job)).then_some((job, (ruling, until))));
            self.events.push_back(Event::Spend(job, ruling));
        }
        done.delay
    }

    fn handle_disputes(&mut self, asked: Option<Vec<TaskTag>>, done: &Done) {
        self.reads_tasks = done.reads_tasks.is_some();
        let (asked, disputes) = match (asked, &done.disputes) {
            (Some(asked), Some(disputes)) => (asked, &disputes[..]),
            // Reagents go on while a fleet is upgraded.
            _ if !self.reads_tasks
                && let Some(all) = &self.tasks =>
            {
                (all.clone(), &[][..])
            }
            _ => return,
        };
        let each = disputes.iter().flat_map(|it| it.tasks.iter().map(|&task| (task, it.worker)));
        let disputes = BTreeMap::from_iter(each);
        if self.owes_tasks || disputes != self.disputes {
            // A spend that was granted during a dispute has not met the other worker's keys.
            self.rulings.clear();
            self.owes_tasks = self.tasks.as_ref() != Some(&asked);
            let agreed = asked.into_iter().filter(|it| !disputes.contains_key(it));
            self.events.push_back(Event::Agreed(agreed.collect()));
            self.disputes = disputes;
        }
    }

    fn put_back(&mut self, Flight { batch, holds, spends, jobs, .. }: Flight) {
        self.doubts.extend(batch.frees.into_iter().map(|(key, _)| key));
        holds.into_keys().rev().for_each(|key| self.holds.push_front(key));
        self.spends.extend(jobs.into_iter().zip(spends.into_keys()));
    }
}
