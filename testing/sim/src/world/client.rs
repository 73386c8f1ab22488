//! A user's machine: the production core, store and outbox, on a fake disk.

mod cards;
mod commands;
mod forgery;
mod home;

use super::{Stop, Taken, Who, World};
use crate::{Promise, checker::Checker};
use cards::Submission;
use home::Home;
use sealrun_client::{
    Result,
    core::{Book, CardChoice, Core, Draft, Event, Handed, Observed, Observer, QueryId, Record},
    store::{self, Store, Transaction},
};
use sealrun_protocol::{
    Identity, JobId, Now, PublicKeys,
    job::{Payload, Request, State, Verdict},
    message::{ClientMessage, WorkerMessage},
    route::LinkEvent,
    signed::Signed,
};
use sealrun_storage::fake::FakeDisk;
use std::{
    collections::BTreeSet,
    iter,
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

pub struct Client {
    pub user: Arc<Identity>,
    /// Every request that was made here.
    pub requests: Vec<Signed>,
    /// To the query that was answered last.
    pub answer: Option<WorkerMessage>,
    pub disk: FakeDisk,
    worker: PublicKeys,
    roll_bytes: u64,
    /// The IDs of `requests`.
    made: BTreeSet<JobId>,
    home: Home,
    process: Option<Process>,
}

struct Process {
    state: store::State,
    store: Store,
    /// It waits for every job of its home.
    watcher: (UnboundedSender<JobId>, UnboundedReceiver<JobId>),
    seen: mpsc::Receiver<Seen>,
    queries: BTreeSet<QueryId>,
    submission: Option<Submission>,
    /// When the link was last down, or the relay last missed the worker. The end of time while it is down.
    cut_off_at: Option<Duration>,
}

impl Client {
    pub fn new(user: Arc<Identity>, worker: &PublicKeys) -> Self {
        // Small enough for a few jobs to fill a segment.
        let roll_bytes = 4096 << (user.address().0[0] % 4);
        let (requests, answer, disk, made, home, process) = Default::default();
        Self {
            user,
            requests,
            answer,
            disk,
            worker: worker.clone(),
            roll_bytes,
            made,
            home,
            process,
        }
    }

    pub fn awaits_a_card(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.submission.is_some())
    }

    pub fn book(&self) -> Option<&Book> {
        self.core().map(Core::book)
    }

    pub fn core(&self) -> Option<&Core> {
        self.process.as_ref().map(|process| &process.state.core)
    }

    pub fn has_queries(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.queries.is_empty())
    }

    pub(super) fn stop(&mut self, _: Stop, _: &mut crate::dice::Dice) {
        self.process = None;
    }

    /// A book has a request only once that is saved.
    fn note_requests(&mut self, book: &Book, checker: &mut Checker, now: Duration) {
        for (job, entry) in book.jobs().into_iter().filter(|(_, it)| it.made_ms.is_some()) {
            if let Some((request, signed)) =
                entry.request.as_ref().filter(|_| self.made.insert(job))
            {
                tracing::debug!("a client asks for {job:?}: {request:?}");
                let signed = &*signed.get().expect("a sound disk");
                checker.note_request(signed, None, now);
                self.requests.push(signed.clone());
            }
        }
    }
}

enum Seen {
    /// A request, and whether it was cancelled.
    Sent(JobId, bool),
    /// A statement that the client has believed.
    Received(Signed),
}

struct Witness(mpsc::Sender<Seen>);

impl Observer for Witness {
    fn observe(&self, observed: Observed<'_>) {
        let seen = match observed {
            Observed::Sent { job, cancel, .. } => Seen::Sent(job, cancel),
            Observed::Received { signed, .. } => Seen::Received(signed.clone()),
        };
        self.0.send(seen).expect("the receiver outlives the core");
    }
}

impl World {
    /// Returns no job if the client would not make the requests.
    pub fn submit(&mut self, client: usize, mut drafts: Vec<Draft>) -> Vec<JobId> {
        for draft in &mut drafts {
            if let Some(Payload::Tree(tree)) = &mut draft.inputs {
                tree.maker = self.clients[client].user.address();
            }
        }
        let leaves = drafts.iter().all(|draft| draft.leave);
        let jobs = self.transact(client, |it| it.save(drafts)).unwrap_or_default();
        if leaves {
            self.leave(client, &jobs);
        }
        jobs
    }

    /// The request takes no trees, like those of 0.5.0.
    #[cfg(test)]
    pub fn submit_for_one_blob(&mut self, client: usize, draft: Draft) -> JobId {
        let worker = self.worker.address();
        let pinned = self.clients[client].book().and_then(|it| it.worker(worker)).expect("joined");
        let (card, seen_ms) = (pinned.card.clone().expect("it has a card"), pinned.seen_ms);
        let old = sealrun_protocol::message::Card { knows_trees: None, ..card.clone() };
        let job = self.transact(client, |it| {
            it.commit(vec![Record::Card(worker, old, seen_ms, None)])?;
            let job = it.save(vec![draft])?[0];
            it.commit(vec![Record::Card(worker, card, seen_ms, None)]).map(|_| job)
        });
        job.expect("no fault")
    }

    /// Until its process ends, the client's machine tells its boot, and shows no step of its clock.
    #[cfg(test)]
    pub fn keep_in_one_boot(&mut self, client: usize) {
        let boot = || Some(sealrun_client::core::Boot { id: Default::default(), began_ms: 0 });
        self.step_client(client, |core, _| core.set_boot_clock(boot));
    }

    /// Like [`World::submit`], but only once the core has chosen a card, as a command does.
    pub fn submit_under_card(&mut self, client: usize, draft: Draft) {
        let now = self.clock(Who::Client(client));
        if let Some(process) = &mut self.clients[client].process {
            process.submission = Some(Submission::new(draft, now));
            self.step_client(client, |_, _| ());
        }
    }

    pub fn cancel(&mut self, client: usize, job: JobId) {
        tracing::debug!("client {client} cancels {job:?}");
        self.transact(client, |it| it.cancel(job));
    }

    /// The user is given the job's result, if the client has its outcome.
    pub fn collect(&mut self, client: usize, job: JobId, how: Handed) {
        let Client { home, process: Some(Process { state, .. }), .. } = &mut self.clients[client]
        else {
            return;
        };
        if state.core.plan_collection(job, how).is_some() {
            state.handed.push((job, how));
            home.files.extend((how == Handed::Saved).then_some(job));
            self.report.count(if how == Handed::Saved { "job: saved" } else { "job: shown" });
            self.transact(client, |it| it.collect());
        }
    }

    /// Asks the worker until it answers, or [`World::abandon_queries`].
    pub fn query(&mut self, client: usize, message: ClientMessage) {
        if let Some(Process { state, queries, .. }) = &mut self.clients[client].process {
            queries.insert(state.core.query(self.worker.address(), message));
            self.step_client(client, |_, _| ());
        }
    }

    pub fn abandon_queries(&mut self, client: usize) {
        if let Some(Process { state, queries, .. }) = &mut self.clients[client].process {
            std::mem::take(queries).into_iter().for_each(|query| state.core.abandon(query));
        }
    }

    /// Shows the checker what the client would show its user.
    pub fn inspect(&mut self, client: usize) {
        for (job, entry) in self.clients[client].book().map(Book::jobs).unwrap_or_default() {
            self.checker.check_result(job, entry.result().expect("a sound disk"));
            if entry.contradiction.is_some() {
                self.checker
                    .fail(Promise::P2, format!("a client saw a contradiction about job {job:?}"));
            }
        }
        self.check_listing(client);
    }

    pub(super) fn boot_client(&mut self, client: usize) {
        let (sender, seen) = mpsc::channel();
        let Client { user, disk, roll_bytes, process, .. } = &mut self.clients[client];
        let Ok(store) = home::open(disk, *roll_bytes) else {
            return self.stop(Who::Client(client), Stop::Kill);
        };
        let core = Core::new(user.clone(), Some(Arc::new(Witness(sender))), self.dice.rng());
        *process = Some(Process {
            state: store::State::new(core),
            store,
            watcher: unbounded_channel(),
            seen,
            queries: BTreeSet::new(),
            submission: None,
            cut_off_at: None,
        });
        self.resume_client(client);
    }

    /// `sealrun resume`, which must find every open job that any process has saved.
    fn resume_client(&mut self, client: usize) {
        let Client { requests, worker, process: Some(_), .. } = &self.clients[client] else {
            return;
        };
        let (jobs, worker) = (Vec::from_iter(requests.iter().map(Request::id)), worker.clone());
        let resumed = self.transact(client, |transaction| {
            if transaction.state().core.book().worker(worker.address()).is_none() {
                transaction.commit(vec![Record::Worker(worker)])?;
            }
            transaction.resume()?;
            jobs.iter().try_for_each(|job| transaction.recall(*job))?;
            let core = &mut transaction.state().core;
            let is_left = |job: &&JobId| {
                let first = core.book().answering(**job);
                first
                    .is_some_and(|(first, it)| it.is_open() && !it.replaced && !core.is_sent(first))
            };
            let left = jobs.iter().find(is_left).copied();
            jobs.iter().for_each(|job| core.track(*job));
            Ok(left)
        });
        match resumed {
            Some(None) => {}
            Some(Some(job)) => self.checker.fail(Promise::P6, format!("{job:?} is not resumed")),
            None => self.stop(Who::Client(client), Stop::Kill),
        }
    }

    /// A turn of the running client at its outbox. `None` if it is down, or the turn fails.
    pub fn transact<T>(
        &mut self,
        client: usize,
        work: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Option<T> {
        let result = self.with_store(client, |store, process| {
            let mut transaction = store.lock(process)?;
            let value = work(&mut transaction);
            let _ = transaction.roll_if_due(|_| ());
            value
        })?;
        self.check_outbox_error(&result);
        let it = &mut self.clients[client];
        let mut process = it.process.take()?;
        it.note_requests(process.state.core.book(), &mut self.checker, self.now);
        for &job in &it.made {
            process.state.watchers.entry(job).or_insert_with(|| vec![process.watcher.0.clone()]);
        }
        it.process = Some(process);
        self.step_client(client, |_, _| ());
        result.ok()
    }

    /// After a failure, the client's next step tries again.
    fn read_news(&mut self, client: usize) {
        let read =
            self.with_store(client, |store, process| store.look(process)?.let_requests_pass());
        if let Some(Ok(())) = read {
            self.step_client(client, |_, _| ());
        }
    }

    fn with_store<T>(
        &mut self,
        client: usize,
        work: impl FnOnce(&mut Store, store::Process) -> T,
    ) -> Option<T> {
        let now = self.clock(Who::Client(client));
        let mut process = self.clients[client].process.take()?;
        let state = Mutex::new(process.state);
        let value = work(&mut process.store, store::Process { state: &state, clock: &|| now });
        process.state = state.into_inner().expect("no holder panics");
        self.clients[client].process = Some(process);
        Some(value)
    }

    pub(super) fn tell_client(&mut self, client: usize, event: &LinkEvent) {
        let tick = self.clock(Who::Client(client)).tick;
        if let Some(Process { cut_off_at, .. }) = &mut self.clients[client].process {
            match event {
                LinkEvent::Down(_) => *cut_off_at = Some(Duration::MAX),
                LinkEvent::Up => *cut_off_at = cut_off_at.map(|at| at.min(tick)),
                LinkEvent::Absent(_) => *cut_off_at = Some(tick).max(*cut_off_at),
                _ => {}
            }
        }
        self.step_client(client, |core, now| core.handle_link(event, now));
    }

    pub(super) fn step_client(&mut self, client: usize, act: impl FnOnce(&mut Core, Now)) {
        let (who, now) = (Who::Client(client), self.clock(Who::Client(client)));
        let Client { user, home, disk, process: Some(process), answer: last, .. } =
            &mut self.clients[client]
        else {
            return;
        };
        let Process { state, watcher, seen, queries, submission, cut_off_at, .. } = process;
        let core = &mut state.core;
        act(core, now);
        let worker = self.worker.address();
        if core.is_searching(worker)
            && self.dice.percent(20)
            && let Some(letter) = forgery::letter(core.book(), user, worker, &mut self.dice)
        {
            self.report.count("fault: a forged deposit");
            core.handle_link(&letter, now);
        }
        while let Some(event) = state.core.poll_event() {
            if let Event::Answer(query, answer) = &event {
                if queries.remove(query) {
                    *last = Some(answer.clone());
                }
                if let (WorkerMessage::Tasks(_), Some(it)) = (answer, &mut *submission) {
                    it.is_answered = true;
                }
                if let WorkerMessage::Deleted(job) = answer {
                    self.access.confirm(Taken::Result(*job));
                }
            }
            state.handle_event(event);
        }
        let (core, has_news) = (&mut state.core, !state.unsaved.is_empty());
        while let Ok(job) = watcher.1.try_recv() {
            home::check_job(core.book(), job, &mut self.checker);
            // As a wait would, for a job that an answer has opened again.
            if core.book().job(job).is_some_and(|entry| entry.alias().is_some()) {
                core.track(job);
            }
        }
        let choose = |it: &Submission| it.choose(core, (*cut_off_at, now), &mut self.checker);
        let (ends_at, ready) = match submission.as_ref().map(choose) {
            Some(CardChoice::Wait(ends_at)) => (Some(ends_at), None),
            choice => (None, submission.take().filter(|_| choice != Some(CardChoice::Neither))),
        };
        let (commands, timeout) =
            (iter::from_fn(|| core.poll_command(now)).collect(), core.poll_timeout());
        let (bulk, bulk_timeout) = (
            super::left::poll_bulk(core, self.files.as_ref(), &mut self.report, now),
            core.poll_bulk_timeout(),
        );
        let (mut sent, awaits_news) = (Vec::new(), core.awaits_news());
        for seen in seen.try_iter() {
            let signed = match seen {
                Seen::Received(signed) => signed,
                Seen::Sent(job, cancel) => {
                    sent.push((job, cancel));
                    continue;
                }
            };
            if let Some(statement) = self.checker.note_statement(&signed, self.now) {
                tracing::debug!(
                    "hears of {:?}: {}, {:?}",
                    statement.job,
                    name(&statement.verdict),
                    signed.digest()
                );
                self.report.count(name(&statement.verdict));
            }
        }
        home.check_saved((disk, (user, now)), core, sent, &mut self.checker);
        if has_news {
            self.with_store(client, |store, process| store.save_news(process));
        }
        self.send_all(who, commands);
        if let Some(commands) = bulk {
            self.open_bulk(who);
            commands.into_iter().for_each(|command| self.send_bulk(who, command));
        }
        self.wake_at(who, timeout.into_iter().chain(ends_at).chain(bulk_timeout).min());
        if awaits_news {
            self.read_news(client);
        }
        if let Some(ready) = ready {
            self.report.count("job: under a chosen card");
            self.submit(client, vec![ready.draft]);
        }
    }
}

fn name(verdict: &Verdict) -> &'static str {
    match verdict {
        Verdict::Accepted => "heard: accepted",
        Verdict::Ended(outcome) => match outcome.state {
            State::Succeeded => "heard: succeeded",
            State::Failed => "heard: failed",
            State::Cancelled => "heard: cancelled",
            State::Interrupted => "heard: interrupted",
        },
        Verdict::Refused(..) => "heard: refused",
        Verdict::Unknown(_) => "heard: unknown",
        Verdict::Alias(_) => "heard: alias",
        Verdict::Conflict(..) => "heard: conflict",
        Verdict::Held(_) => "heard: held",
        Verdict::Claimed(..) => "heard: claimed",
        Verdict::Expired(_) => "heard: expired",
    }
}
