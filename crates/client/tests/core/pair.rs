//! A client's core and a scripted worker, joined by a network that tests control.

use sealrun_client::core::{Core, Draft, Event, Observer, Record};
use sealrun_client::{Job, PlanError};
use sealrun_protocol::{
    Address, Envelope, Epoch, GrantId, Identity, JobId, Label, Now, Rng, SessionId, attachment,
    codec,
    job::{Action, Outcome, Request, State, Statement, Verdict},
    message::{Card, ClientMessage, TaskInfo, Wait, WorkerMessage},
    route::{Delivery, LinkCommand, LinkEvent, Route},
    session::{DataDigest, Responder},
    signed::Signed,
};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

pub struct Pair {
    pub core: Core,
    pub now: Now,
    pub user: Arc<Identity>,
    pub saved: Vec<Record>,
    /// Every message that has reached the worker.
    pub received: Vec<ClientMessage>,
    /// Every size that has been named to the relay, which gives no answer.
    pub backlogs: Vec<u32>,
    /// Each way.
    pub delay: Duration,
    pub loss_percent: u64,
    pub busy: bool,
    pub ends_at_once: bool,
    pub clock_ahead_ms: u64,
    pub epoch: Epoch,
    pub mirrors: Vec<Address>,
    /// How many calls have reached the worker.
    pub calls: usize,
    worker: Arc<Identity>,
    /// Each session remembers the statements in each of its replies.
    sessions: Responder<Vec<Vec<WorkerMessage>>>,
    session: SessionId,
    statements: BTreeMap<JobId, Vec<Signed>>,
    /// When each head arrives.
    wire: VecDeque<(Duration, Vec<u8>)>,
    rng: Rng,
}

impl Pair {
    pub fn new(seed: u64) -> Self {
        Self::with(seed, None)
    }

    /// The worker is pinned, and its card is known.
    pub fn with(seed: u64, observer: Option<Arc<dyn Observer>>) -> Self {
        let mut rng = Rng::seeded(seed);
        let [user, worker] = [(); 2].map(|()| Arc::new(Identity::generate(&mut rng)));
        let mut pair = Self {
            core: Core::new(user.clone(), observer, rng.fork()),
            now: Now { tick: Duration::ZERO, wall_ms: 1_800_000_000_000 },
            user,
            saved: Vec::new(),
            received: Vec::new(),
            backlogs: Vec::new(),
            delay: Duration::from_millis(10),
            loss_percent: 0,
            busy: false,
            ends_at_once: false,
            clock_ahead_ms: 17 * 60_000,
            epoch: Epoch::default(),
            mirrors: Vec::new(),
            calls: 0,
            sessions: Responder::new(worker.clone(), 8),
            worker,
            session: SessionId::default(),
            statements: BTreeMap::new(),
            wire: VecDeque::new(),
            rng,
        };
        pair.commit(vec![Record::Worker(pair.worker.public().clone())]);
        pair.core.handle_link(&LinkEvent::Up, pair.now);
        pair.core.query(pair.worker.address(), ClientMessage::Tasks);
        pair.run(1);
        pair
    }

    pub fn draft(&self, number: usize) -> Draft {
        let params = [("n".into(), number.to_string())].into();
        Draft { params, ..Draft::new(self.worker.address(), Action::Run("t".into())) }
    }

    pub fn submit(&mut self, drafts: Vec<Draft>) -> Result<Vec<JobId>, PlanError> {
        let plan = self.core.plan(drafts, self.now).map_err(|(_, error)| error)?;
        self.commit(plan.records);
        plan.jobs.iter().for_each(|job| self.core.track(*job));
        Ok(plan.jobs)
    }

    pub fn submit_many(&mut self, count: usize) -> Vec<JobId> {
        self.submit((0..count).map(|number| self.draft(number)).collect()).unwrap()
    }

    pub fn commit(&mut self, records: Vec<Record>) {
        self.saved.extend(records.clone());
        records.into_iter().for_each(|record| self.core.apply(record));
    }

    pub fn view(&self, job: JobId) -> Job {
        Job::of(self.core.book(), job, self.now.wall_ms).unwrap()
    }

    pub fn submits(&self) -> usize {
        self.received.iter().filter(|message| matches!(message, ClientMessage::Submit(_))).count()
    }

    pub fn sign(&self, job: JobId, verdict: Verdict) -> Signed {
        sign(&self.worker, job, self.now.wall_ms + self.clock_ahead_ms, verdict)
    }

    /// The worker records a statement, and pushes it.
    pub fn say(&mut self, job: JobId, verdict: Verdict) {
        let signed = self.record(job, verdict);
        self.reply(vec![WorkerMessage::Statement(signed)]);
    }

    pub fn record(&mut self, job: JobId, verdict: Verdict) -> Signed {
        let signed = self.sign(job, verdict);
        self.statements.entry(job).or_default().push(signed.clone());
        signed
    }

    /// The worker records an outcome, and sends its key. Its attachment comes first, or never.
    pub fn attach(&mut self, job: JobId, verdict: Verdict, is_lost: bool) {
        let (outcome, key) =
            (self.record(job, verdict), sealrun_protocol::Secret(self.rng.bytes()));
        let data = attachment::seal(&key, &outcome, &mut self.rng);
        if !is_lost {
            let (from, head) =
                (Route::control(self.worker.address()), Envelope::Attachments.encode());
            let delivery = Delivery { from, head, data: data.into() };
            self.core.handle_link(&LinkEvent::Delivery(delivery), self.now);
        }
        self.reply(vec![WorkerMessage::Attached(job, key)]);
    }

    pub fn reply(&mut self, replies: Vec<WorkerMessage>) {
        let Some(session) = self.sessions.get_mut(&self.session) else { return };
        let head = session.seal(&replies, DataDigest::NONE, &mut self.rng);
        session.state.push(
            replies.into_iter().filter(|t| matches!(t, WorkerMessage::Statement(_))).collect(),
        );
        self.send(head.to_vec());
    }

    pub fn restart_worker(&mut self) {
        self.sessions = Responder::new(self.worker.clone(), 8);
    }

    pub fn restart_client(&mut self) {
        self.core = Core::new(self.user.clone(), None, self.rng.fork());
        self.saved.iter().for_each(|record| self.core.apply(record.clone()));
        self.core.handle_link(&LinkEvent::Up, self.now);
    }

    pub fn run(&mut self, seconds: u64) {
        self.run_for(Duration::from_secs(seconds));
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now.tick + time;
        while self.now.tick < end {
            while let Some(command) = self.core.poll_command(self.now) {
                match command {
                    LinkCommand::Send(datagram) => self.send(datagram.to[0].1.to_vec()),
                    LinkCommand::Backlog(requests) => self.backlogs.push(requests),
                    LinkCommand::ListMirrors => {}
                    other => panic!("the core sent {other:?}"),
                }
            }
            let arrival = self.wire.front().map(|(at, _)| *at);
            let next = [arrival, self.core.poll_timeout(), Some(end)].into_iter().flatten().min();
            let next = next.unwrap().max(self.now.tick);
            self.now.wall_ms += (next.as_millis() - self.now.tick.as_millis()) as u64;
            self.now.tick = next;
            if let Some((_, head)) = self.wire.pop_front_if(|(at, _)| *at <= next) {
                self.deliver(head);
            }
            self.core.handle_timeout(self.now);
            while let Some(event) = self.core.poll_event() {
                if let Event::Save(record) = event {
                    self.saved.push(record);
                }
            }
        }
    }

    fn send(&mut self, head: Vec<u8>) {
        if self.rng.below(100) >= self.loss_percent {
            self.wire.push_back((self.now.tick + self.delay, head));
        }
    }

    fn deliver(&mut self, head: Vec<u8>) {
        let Ok(Envelope::Call(call, opening)) = Envelope::decode(&head) else {
            let from = Route::control(self.worker.address());
            let delivery = Delivery { from, head: head.into(), data: Default::default() };
            return self.core.handle_link(&LinkEvent::Delivery(delivery), self.now);
        };
        let id = call.session;
        match self.sessions.open((call, opening), DataDigest::NONE, &mut self.rng, |_| vec![]) {
            Ok((_, messages)) => {
                let messages: Vec<ClientMessage> = messages;
                self.session = id;
                self.calls += 1;
                let replies = messages.iter().flat_map(|message| self.answer(message)).collect();
                self.received.extend(messages);
                self.reply(replies);
            }
            Err(_) => self.send(Envelope::NoSession(id).encode().to_vec()),
        }
    }

    fn answer(&mut self, message: &ClientMessage) -> Vec<WorkerMessage> {
        let job = match message {
            ClientMessage::Card(number) => {
                let (time_ms, grant) =
                    (self.now.wall_ms + self.clock_ahead_ms, Some(GrantId([1; 16])));
                let (epoch, mirrors) = (self.epoch, self.mirrors.clone());
                let card = Card {
                    load: None,
                    epoch,
                    time_ms,
                    grant,
                    mirrors,
                    takes_replacements: None,
                    wants_keys: false,
                    waiting: None,
                    fleet: None,
                    knows_rows: None,
                    knows_trees: None,
                    takes_cancelled_tasks: None,
                    list_key: None,
                    hides_keys: None,
                    pool: None,
                };
                return vec![WorkerMessage::Card(*number, card)];
            }
            ClientMessage::Tasks => {
                return vec![WorkerMessage::Tasks(vec![TaskInfo {
                    name: "t".into(),
                    ..TaskInfo::default()
                }])];
            }
            ClientMessage::Missed(counters) => {
                let sent = &self.sessions.get_mut(&self.session).unwrap().state;
                return counters.iter().flat_map(|&c| sent[c as usize].clone()).collect();
            }
            ClientMessage::Submit(request) if self.busy => {
                return vec![WorkerMessage::NotNow(Request::id(request), Wait::Busy)];
            }
            ClientMessage::Submit(request) | ClientMessage::Cancel(request) => {
                let job = Request::id(request);
                if codec::decode::<Request>(&request.body).unwrap().epoch != self.epoch {
                    let unknown = self.sign(job, Verdict::Unknown("another epoch".into()));
                    self.statements.entry(job).or_insert(vec![unknown]);
                }
                let mut said = vec![self.sign(job, Verdict::Accepted)];
                if matches!(message, ClientMessage::Cancel(_)) {
                    said.push(self.sign(job, ended(State::Cancelled)));
                } else if self.ends_at_once {
                    said.push(self.sign(job, ended(State::Succeeded)));
                }
                self.statements.entry(job).or_insert(said);
                job
            }
            ClientMessage::Watch(job, _) => *job,
            _ => return Vec::new(),
        };
        let said = self.statements.get(&job).cloned();
        said.map_or(vec![WorkerMessage::Missing(job)], |all| {
            all.into_iter().map(WorkerMessage::Statement).collect()
        })
    }

    pub fn forget_jobs(&mut self) {
        self.statements.clear();
    }
}

pub fn ended(state: State) -> Verdict {
    let started = Some(state != State::Cancelled);
    Verdict::Ended(Outcome::new(state, started))
}

pub fn sign(by: &Identity, job: JobId, time_ms: u64, verdict: Verdict) -> Signed {
    let body = codec::encode(&Statement { job, time_ms, verdict });
    Signed::batch(by, Label::Statement, vec![body]).remove(0)
}
