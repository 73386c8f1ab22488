//! A worker and one mirror on fake disks. The test plays the clients, the runner and the blob store.

use bytes::Bytes;
use sealrun_mirror::Mirror;
use sealrun_protocol::{
    Envelope, Identity, JobId, Label, Now, Rng, attachment, codec,
    job::{Action, Outcome, Request, State, Statement, Verdict},
    left::{Cover, Item, Wish},
    mailbox::{Letter, MailboxKey, Message, Name, Search},
    message::{Card, ClientMessage, WorkerMessage},
    route::{Delivery, LinkCommand, LinkEvent, MirrorInfo, Route},
    session::{DataDigest, Initiator},
    signed::{Signed, Verifier},
};
use sealrun_runner::{End, Finished, Output, SupervisorId};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::{
    Applied, Command, Config,
    machine::{Answer, Effect, Error, SaveSettings, StartPermit, Worker},
};
use std::{sync::Arc, time::Duration};

pub const HOUR: Duration = Duration::from_secs(3600);
pub const DAY: Duration = Duration::from_secs(24 * 3600);
pub const OWNER: usize = 0;
pub const SETTINGS: &str = r#"
relays = ["ws://127.0.0.1:1"]
slots = 2
max_keys = 3
[tasks.echo]
command = ["/bin/echo", "{n}"]
params.n = { type = "int", min = 1, max = 9, default = 1 }
[tasks.sequence]
command = ["/bin/true"]
require_key = true
[tasks.single]
command = ["/bin/true"]
slots = 1
"#;

pub struct Bench {
    pub worker: Worker<FakeDisk>,
    pub disk: FakeDisk,
    pub users: Vec<Identity>,
    pub now: Now,
    /// While false, nothing can be committed.
    pub syncs: bool,
    /// While true, nothing that the worker sends arrives.
    pub relay_swallows: bool,
    /// While true, a worker that serves can neither sync nor send.
    pub is_cut_off_once_serving: bool,
    /// Every launch that got a slot: the side-effect counter.
    pub spawned: Vec<JobId>,
    pub running: Vec<JobId>,
    /// Launches that wait for a slot.
    pub waiting: Vec<StartPermit>,
    pub effects: Vec<Effect>,
    pub told: Vec<WorkerMessage>,
    /// Outcomes that have come ahead of their keys.
    pub attachments: std::collections::HashMap<attachment::Tag, Bytes>,
    pub settings: String,
    pub applied: Option<Applied>,
    /// Whether those two can be written.
    pub saves_settings: bool,
    /// What the worker is told at its next restart.
    pub supervisor: Option<SupervisorId>,
    /// What is found of a job that an earlier run left.
    pub salvaged: fn() -> Output,
    /// What the relay answers when it is asked for a fleet's roster, if anything.
    pub registers: Option<sealrun_protocol::fleet::Registers>,
    pub identity: Arc<Identity>,
    mirror: Mirror<FakeDisk>,
    pub mirror_disk: FakeDisk,
    /// How far the mirror's clock is from the worker's.
    pub mirror_ahead_ms: i64,
    sessions: Vec<Initiator>,
    rng: Rng,
}

impl Bench {
    pub fn new() -> Self {
        let mut rng = Rng::seeded(1);
        let now = Now { tick: Duration::ZERO, wall_ms: 1_800_000_000_000 };
        let users: Vec<_> = (0..3).map(|_| Identity::generate(&mut rng)).collect();
        let identity = Arc::new(Identity::generate(&mut rng));
        let (disk, mirror_disk) = (FakeDisk::new(), FakeDisk::new());
        let mut bench = Self {
            worker: open(
                &disk,
                &identity,
                &users[OWNER],
                Config::parse(SETTINGS).unwrap(),
                &mut rng,
                now,
            ),
            mirror: Mirror::open(mirror_disk.clone(), Default::default(), rng.fork(), now).unwrap(),
            disk,
            users,
            now,
            syncs: true,
            relay_swallows: false,
            is_cut_off_once_serving: false,
            spawned: Vec::new(),
            running: Vec::new(),
            waiting: Vec::new(),
            effects: Vec::new(),
            told: Vec::new(),
            attachments: Default::default(),
            settings: SETTINGS.into(),
            applied: None,
            saves_settings: true,
            supervisor: None,
            salvaged: || Output::Memory { stdout: b"so far".into(), stderr: Vec::new() },
            registers: None,
            identity,
            mirror_disk,
            mirror_ahead_ms: 0,
            sessions: Vec::new(),
            rng,
        };
        bench.connect();
        bench
    }

    /// Cuts the power, and starts the worker again.
    pub fn restart(&mut self) {
        self.disk.power_loss(0);
        (self.running, self.waiting, self.syncs) = (Vec::new(), Vec::new(), true);
        let (owner, config) = (&self.users[OWNER], self.config());
        self.worker = open(&self.disk, &self.identity, owner, config, &mut self.rng, self.now);
        self.supervisor.into_iter().for_each(|id| self.worker.set_supervisor(id));
        self.connect();
    }

    /// What the worker's files say.
    pub fn config(&self) -> Config {
        Config { applied: self.applied.clone(), ..Config::parse(&self.settings).unwrap() }
    }

    /// Adds to `worker.toml`, and reloads it.
    pub fn add_tasks(&mut self, toml: &str) {
        self.settings += toml;
        self.worker.handle_config(self.config()).unwrap();
        self.pass(Duration::from_secs(1));
    }

    pub fn wipe_mirror(&mut self) {
        self.mirror_disk = FakeDisk::new();
        let disk = self.mirror_disk.clone();
        self.mirror = Mirror::open(disk, Default::default(), self.rng.fork(), self.now).unwrap();
    }

    pub fn pass(&mut self, time: Duration) {
        let step = if time > HOUR { HOUR } else { time / 10 };
        for _ in 0..time.div_duration_f64(step).round() as u32 {
            self.now.tick += step;
            self.now.wall_ms += step.as_millis() as u64;
            self.settle();
        }
    }

    pub fn card(&mut self, user: usize) -> Card {
        match self
            .ask(user, ClientMessage::Card(7))
            .into_iter()
            .find(|message| matches!(message, WorkerMessage::Card(..)))
        {
            Some(WorkerMessage::Card(7, card)) => card,
            other => panic!("no card: {other:?}"),
        }
    }

    pub fn request(
        &mut self,
        user: usize,
        task: &str,
        change: impl FnOnce(&mut Request),
    ) -> Signed {
        let card = self.card(user);
        let mut request = Request {
            sources: None,
            user: self.users[user].address(),
            worker: self.identity.address(),
            epoch: card.epoch,
            grant: card.grant.unwrap_or_default(),
            deadline_ms: card.time_ms + 3_600_000,
            nonce: self.rng.bytes(),
            action: if task.is_empty() { Action::CancelKey } else { Action::Run(task.into()) },
            params: Default::default(),
            key: None,
            inputs: None,
            plain_inputs: None,
            key_status: None,
            takes_trees: None,
            cancelled_task: None,
            sheet: None,
            row: None,
            priority: None,
            replaces: None,
            readers: None,
            files: None,
        };
        change(&mut request);
        Signed::batch(&self.users[user], Label::Request, vec![codec::encode(&request)]).remove(0)
    }

    pub fn keyed(&mut self, task: &str, key: &str) -> Signed {
        self.request(OWNER, task, |request| request.key = Some(key.into()))
    }

    /// Returns what the worker said in answer.
    pub fn ask(&mut self, user: usize, message: ClientMessage) -> Vec<WorkerMessage> {
        self.ask_all(user, vec![message])
    }

    pub fn ask_all(&mut self, user: usize, messages: Vec<ClientMessage>) -> Vec<WorkerMessage> {
        let before = self.told.len();
        let head = self.sessions[user].seal(&messages, DataDigest::NONE, &mut self.rng);
        let from = Route::Back { node: 0, connection: user as u64 };
        let delivery = Delivery { from, head, data: Default::default() };
        self.worker.handle_link(LinkEvent::Delivery(delivery), self.now).unwrap();
        self.pass(Duration::from_millis(30));
        self.told[before..].to_vec()
    }

    pub fn submit(&mut self, user: usize, request: &Signed) -> JobId {
        self.ask(user, ClientMessage::Submit(request.clone()));
        Request::id(request)
    }

    pub fn start(&mut self, user: usize, task: &str) -> JobId {
        let request = self.request(user, task, |_| ());
        self.submit(user, &request)
    }

    pub fn command(&mut self, command: Command) -> Option<Answer> {
        self.worker.handle_command(0, command, self.now).unwrap();
        self.pass(Duration::from_millis(30));
        let mut answers =
            self.effects.extract_if(.., |effect| matches!(effect, Effect::Answer(..)));
        answers.next().and_then(|effect| {
            if let Effect::Answer(_, answer) = effect { Some(answer) } else { None }
        })
    }

    pub fn allow(&mut self, name: &str, user: usize) {
        let (name, address) = (name.into(), self.users[user].address());
        self.command(Command::Allow { name, address, tasks: Vec::new() }).unwrap().unwrap();
    }

    pub fn waiting_jobs(&self) -> Vec<JobId> {
        self.waiting.iter().map(StartPermit::job).collect()
    }

    pub fn finish(&mut self, job: JobId) {
        self.finish_with(job, End::Exited(0), Output::default());
    }

    pub fn finish_with(&mut self, job: JobId, end: End, output: Output) {
        assert!(self.running.contains(&job));
        self.running.retain(|&running| running != job);
        let ran_for = Duration::from_millis(1);
        let finished = Finished {
            job,
            end,
            ran_for,
            cpu_time: Duration::ZERO,
            output,
            remarks: Default::default(),
            ran: None,
        };
        self.worker.handle_finished(finished, self.now).unwrap();
        self.pass(Duration::from_millis(30));
    }

    /// Every verified statement that any client has had about a job.
    pub fn statements(&self, job: JobId) -> Vec<(Verdict, Signed)> {
        let mut verifier = Verifier::new(self.identity.proof());
        let all = self.told.iter().filter_map(|message| match message {
            WorkerMessage::Statement(signed) => {
                Some((Statement::verify(signed, &mut verifier).unwrap(), signed))
            }
            _ => None,
        });
        all.filter(|(s, _)| s.job == job).map(|(s, signed)| (s.verdict, signed.clone())).collect()
    }

    pub fn verdict(&self, job: JobId) -> Option<Verdict> {
        self.statements(job).pop().map(|(verdict, _)| verdict)
    }

    /// Asks again, and checks that all the outcomes ever sent are the same bytes.
    pub fn outcome(&mut self, user: usize, job: JobId) -> Outcome {
        self.ask(user, ClientMessage::Watch(job, true));
        let mut all = self.statements(job);
        all.retain(|(verdict, _)| *verdict != Verdict::Accepted);
        all.dedup();
        match &all[..] {
            [(Verdict::Ended(outcome), _)] => outcome.clone(),
            other => panic!("expected one outcome: {other:?}"),
        }
    }

    pub fn ending(&mut self, job: JobId) -> (State, Option<bool>) {
        let outcome = self.outcome(OWNER, job);
        (outcome.state, outcome.started)
    }

    pub fn runs(&self, job: JobId) -> usize {
        self.spawned.iter().filter(|&&spawned| spawned == job).count()
    }

    pub fn address(&self) -> sealrun_protocol::Address {
        self.identity.address()
    }

    /// Asks the mirror alone.
    pub fn search(&mut self, user: usize, key: MailboxKey, name: &Name) -> Option<Letter> {
        self.found(user, key, name).map(|(data, len)| key.open(&data, len).unwrap())
    }

    /// The data that the mirror answers with, and the length of the letter in it.
    pub fn found(&mut self, user: usize, key: MailboxKey, name: &Name) -> Option<(Bytes, u32)> {
        let search =
            Search::new(&self.users[user], self.identity.address(), 0, vec![key.tag(name)]);
        let head = Envelope::Mailbox(Message::Search(search)).encode();
        let from = Route::Back { node: 0, connection: user as u64 };
        let delivery = LinkEvent::Delivery(Delivery { from, head, data: Bytes::new() });
        self.mirror.handle_link(&delivery, self.mirror_now()).unwrap();
        let answers = Vec::from_iter(std::iter::from_fn(|| self.mirror.poll_command()));
        let LinkCommand::Send(datagram) = &answers[0] else { panic!("no answer") };
        match Envelope::decode(&datagram.to[0].1) {
            Ok(Envelope::Mailbox(Message::Found(_, len))) => Some((datagram.data.clone(), len)),
            _ => None,
        }
    }

    /// Hands these to the mirror alone.
    pub fn leave(&mut self, user: usize, wishes: Vec<Wish>) {
        let (worker, (blobs, cancels, epoch, grant)) = (self.address(), Default::default());
        let cover =
            Cover { worker, lifetime_ms: 3_600_000, blobs, cancels, epoch, grant, keys: None };
        let item =
            Item::new(&self.users[user], self.identity.public(), cover, wishes, &mut self.rng);
        let (head, data) = (Envelope::Leave.encode(), codec::encode(&item.unwrap()).into());
        let from = Route::Back { node: 0, connection: user as u64 };
        let delivery = LinkEvent::Delivery(Delivery { from, head, data });
        self.mirror.handle_link(&delivery, self.mirror_now()).unwrap();
        // The answer is not the worker's.
        self.mirror.flush(self.mirror_now()).unwrap();
        self.mirror_disk.finish_syncs();
        self.mirror.handle_synced(self.mirror_now()).unwrap();
        while self.mirror.poll_command().is_some() {}
    }

    fn connect(&mut self) {
        let open = |user| Initiator::new(user, self.identity.public(), &mut self.rng).unwrap();
        self.sessions = self.users.iter().map(open).collect();
        self.worker.handle_link(LinkEvent::Up, self.now).unwrap();
        for _ in 0..60 {
            self.pass(Duration::from_secs(1));
            if self.worker.status().recoverable && self.worker.is_serving() {
                return;
            }
        }
        panic!("the worker did not start: {:?}", self.worker.status());
    }

    fn settle(&mut self) {
        loop {
            match self.worker.advance(self.now) {
                Err(Error::Restart(files)) => {
                    self.save_settings(files);
                    return self.restart();
                }
                advanced => advanced.unwrap(),
            }
            if self.is_cut_off_once_serving && self.worker.is_serving() {
                (self.syncs, self.relay_swallows) = (false, true);
            }
            let mut busy = self.run_effects() | self.run_mirror();
            if self.syncs && self.disk.finish_syncs() {
                self.worker.handle_synced(self.now).unwrap();
                busy = true;
            }
            while let Some(command) =
                self.worker.poll_command().or_else(|| self.worker.poll_reply().unwrap())
            {
                self.route(command);
                busy = true;
            }
            if !busy && self.worker.poll_timeout().is_none_or(|at| at > self.now.tick) {
                return;
            }
        }
    }

    fn run_effects(&mut self) -> bool {
        let mut any = false;
        loop {
            while self.running.len() < 2 && !self.waiting.is_empty() {
                self.running.push(self.waiting[0].job());
                self.spawned.push(self.waiting.remove(0).job());
            }
            match self.worker.poll_effect() {
                None => return any,
                Some(Effect::Launch(permit)) => self.waiting.push(permit),
                Some(Effect::Recall) => self
                    .worker
                    .handle_recalled(self.waiting.drain(..).map(StartPermit::withdraw).collect())
                    .unwrap(),
                Some(Effect::Salvage(job)) => {
                    let output = (self.salvaged)();
                    self.worker
                        .handle_salvaged(job, Ok((output, self.spawned.contains(&job))))
                        .unwrap();
                }
                Some(Effect::SaveSettings(files)) => {
                    let error = (!self.saves_settings).then(|| "no space".into());
                    self.worker.handle_saved_settings(&files, error).unwrap();
                    if self.saves_settings {
                        self.save_settings(files);
                    }
                }
                Some(other) => self.effects.push(other),
            }
            any = true;
        }
    }

    pub fn save_settings(&mut self, files: SaveSettings) {
        self.settings = files.restored.unwrap_or(self.settings.clone());
        self.applied = files.applied.or(self.applied.take());
    }

    fn mirror_now(&self) -> Now {
        Now { wall_ms: self.now.wall_ms.strict_add_signed(self.mirror_ahead_ms), ..self.now }
    }

    fn run_mirror(&mut self) -> bool {
        if self.mirror.poll_timeout().is_some_and(|at| at <= self.now.tick) {
            self.mirror.handle_timeout(self.mirror_now()).unwrap();
        }
        self.mirror.flush(self.mirror_now()).unwrap();
        let mut any = self.mirror_disk.finish_syncs();
        self.mirror.handle_synced(self.mirror_now()).unwrap();
        while let Some(command) = self.mirror.poll_command() {
            if let LinkCommand::Send(mut datagram) = command {
                let from = Route::control(self.mirror.identity().address());
                let delivery =
                    Delivery { from, head: datagram.to.remove(0).1, data: datagram.data };
                self.worker.handle_link(LinkEvent::Delivery(delivery), self.now).unwrap();
            }
            any = true;
        }
        any
    }

    fn route(&mut self, command: LinkCommand) {
        let keys = self.mirror.identity().public().clone();
        let datagram = match command {
            _ if self.relay_swallows => return,
            LinkCommand::Send(datagram) => datagram,
            LinkCommand::ListMirrors => {
                let mirror = MirrorInfo {
                    node: "a".into(),
                    keys: Some(keys),
                    up: true,
                    draining: false,
                    id: None,
                    ..MirrorInfo::default()
                };
                return self
                    .worker
                    .handle_link(LinkEvent::Mirrors(vec![mirror]), self.now)
                    .unwrap();
            }
            _ => return,
        };
        for (route, head) in datagram.to {
            if let Ok(Envelope::FleetQuery(number)) = Envelope::decode(&head) {
                let Some(registers) = &self.registers else { return };
                let (head, data) =
                    (Envelope::FleetAnswer(number).encode(), codec::encode(registers));
                let delivery = Delivery { from: route, head, data: data.into() };
                self.worker.handle_link(LinkEvent::Delivery(delivery), self.now).unwrap();
            } else if route == Route::control(keys.address()) {
                let from = Route::control(self.identity.address());
                let delivery = Delivery { from, head, data: datagram.data.clone() };
                self.mirror.handle_link(&LinkEvent::Delivery(delivery), self.mirror_now()).unwrap();
            } else if let Route::Part { start, end, .. } = route {
                self.attachments
                    .extend(attachment::split(datagram.data.slice(start as usize..end as usize)));
            } else if let Route::Back { connection, .. } = route
                && let Ok(Envelope::Reply(reply)) = Envelope::decode(&head)
            {
                let messages: Vec<WorkerMessage> =
                    self.sessions[connection as usize].open(reply, DataDigest::NONE).unwrap();
                self.told.extend(messages.into_iter().map(|message| match message {
                    WorkerMessage::Attached(_, key) => {
                        let sealed = &self.attachments[&attachment::tag(&key)];
                        WorkerMessage::Statement(attachment::open(&key, sealed).unwrap())
                    }
                    message => message,
                }));
            }
        }
    }
}

fn open(
    disk: &FakeDisk,
    identity: &Arc<Identity>,
    owner: &Identity,
    config: Config,
    rng: &mut Rng,
    now: Now,
) -> Worker<FakeDisk> {
    let owner = (owner.address(), Some(owner.public().clone()));
    Worker::open(disk.clone(), Default::default(), identity.clone(), config, owner, rng.fork(), now)
        .unwrap()
}
