//! A user's machine: the production core, and an outbox that loses what was not synced.

mod cards;
mod forgery;
mod home;

use super::{Stop, Taken, Who, World};
use crate::{Promise, dice::Dice};
use cards::Submission;
use home::Home;
use sealrun_client::core::{
    Book, CardChoice, Core, Draft, Event, Fact, Handed, Observed, Observer, QueryId, Record,
};
use sealrun_protocol::{
    Identity, JobId, Now, PublicKeys,
    job::{State, Verdict},
    message::{ClientMessage, WorkerMessage},
    route::LinkEvent,
    signed::Signed,
};
use sealrun_storage::fake::FakeDisk;
use std::{
    collections::BTreeSet,
    iter,
    sync::{Arc, mpsc},
    time::Duration,
};

pub struct Client {
    pub user: Arc<Identity>,
    /// Every request that was made here.
    pub requests: Vec<Signed>,
    /// To the query that was answered last.
    pub answer: Option<WorkerMessage>,
    pub disk: FakeDisk,
    home: Home,
    process: Option<Process>,
}

struct Process {
    core: Core,
    seen: mpsc::Receiver<Seen>,
    queries: BTreeSet<QueryId>,
    submission: Option<Submission>,
    /// When the link was last down, or the relay last missed the worker. The end of time while it is down.
    cut_off_at: Option<Duration>,
}

impl Client {
    pub fn new(user: Arc<Identity>, worker: &PublicKeys) -> Self {
        let mut home = Home::default();
        home.append(&[Record::Worker(worker.clone())]);
        home.sync();
        Self {
            user,
            requests: Vec::new(),
            answer: None,
            disk: FakeDisk::new(),
            home,
            process: None,
        }
    }

    pub fn book(&self) -> Option<&Book> {
        self.process.as_ref().map(|process| process.core.book())
    }

    pub fn has_queries(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.queries.is_empty())
    }

    pub(super) fn stop(&mut self, how: Stop, dice: &mut Dice) {
        self.process = None;
        if how == Stop::PowerLoss {
            self.home.lose_power(dice);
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
    pub fn submit(&mut self, client: usize, drafts: Vec<Draft>) -> Vec<JobId> {
        let now = self.clock(Who::Client(client));
        let plan =
            self.clients[client].process.as_mut().map(|process| process.core.plan(drafts, now));
        let Some(Ok(plan)) = plan else { return Vec::new() };
        for record in &plan.records {
            if let Record::Job(job, Fact::Request { signed, .. }) = record {
                self.report.count("job: requested");
                self.checker.note_request(signed, None, self.now);
                tracing::debug!(
                    "client {client} asks for {job:?}: {:?}",
                    self.checker.request(*job)
                );
                self.clients[client].requests.push(signed.clone());
            }
        }
        self.commit(client, plan.records, &plan.jobs);
        plan.jobs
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
        self.commit(client, vec![Record::Job(job, Fact::Cancel)], &[job]);
    }

    /// The user is given the job's result, if the client has its outcome.
    pub fn collect(&mut self, client: usize, job: JobId, how: Handed) {
        let Client { home, process: Some(Process { core, .. }), .. } = &mut self.clients[client]
        else {
            return;
        };
        let Some(record) = core.plan_collection(job, how) else { return };
        home.files.extend((how == Handed::Saved).then_some(job));
        self.report.count(if how == Handed::Saved { "job: saved" } else { "job: shown" });
        self.commit(client, vec![record], &[]);
        self.step_client(client, |core, _| core.report(job));
    }

    /// Asks the worker until it answers, or [`World::abandon_queries`].
    pub fn query(&mut self, client: usize, message: ClientMessage) {
        if let Some(Process { core, queries, .. }) = &mut self.clients[client].process {
            queries.insert(core.query(self.worker.address(), message));
            self.step_client(client, |_, _| ());
        }
    }

    pub fn abandon_queries(&mut self, client: usize) {
        if let Some(Process { core, queries, .. }) = &mut self.clients[client].process {
            std::mem::take(queries).into_iter().for_each(|query| core.abandon(query));
        }
    }

    /// Shows the checker what the client would show its user.
    pub fn inspect(&mut self, client: usize) {
        for (job, entry) in self.clients[client].book().map(Book::jobs).unwrap_or_default() {
            self.checker.check_result(job, entry.result());
            if entry.contradiction.is_some() {
                self.checker
                    .fail(Promise::P2, format!("a client saw a contradiction about job {job:?}"));
            }
        }
    }

    pub(super) fn boot_client(&mut self, client: usize) {
        let (sender, seen) = mpsc::channel();
        let Client { user, home, process, .. } = &mut self.clients[client];
        let mut core = Core::new(user.clone(), Some(Arc::new(Witness(sender))), self.dice.rng());
        home.outbox.iter().for_each(|record| core.apply(record.clone()));
        let jobs: Vec<_> = core.book().jobs().into_iter().map(|(job, _)| job).collect();
        jobs.into_iter().for_each(|job| core.track(job));
        *process = Some(Process {
            core,
            seen,
            queries: BTreeSet::new(),
            submission: None,
            cut_off_at: None,
        });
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
        let Client { user, home, process: Some(process), answer: last, .. } =
            &mut self.clients[client]
        else {
            return;
        };
        let Process { core, seen, queries, submission, cut_off_at } = process;
        act(core, now);
        let worker = self.worker.address();
        if core.is_searching(worker)
            && self.dice.percent(20)
            && let Some(letter) = forgery::letter(core.book(), user, worker, &mut self.dice)
        {
            self.report.count("fault: a forged deposit");
            core.handle_link(&letter, now);
        }
        for seen in seen.try_iter() {
            let signed = match seen {
                Seen::Received(signed) => signed,
                Seen::Sent(job, cancel) => {
                    home.check_sent(job, cancel, &mut self.checker);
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
        while let Some(event) = core.poll_event() {
            match event {
                Event::Save(record) => home.append(&[record]),
                Event::Answer(query, answer) => {
                    if queries.remove(&query) {
                        *last = Some(answer.clone());
                    }
                    if let (WorkerMessage::Tasks(_), Some(it)) = (&answer, &mut *submission) {
                        it.is_answered = true;
                    }
                    if let WorkerMessage::Deleted(job) = answer {
                        self.access.confirm(Taken::Result(job));
                    }
                }
                Event::Changed(job) => {
                    home::check_job(core.book(), job, &mut self.checker);
                    // As a wait would, for a job that an answer has opened again.
                    if core.book().job(job).is_some_and(|entry| entry.alias().is_some()) {
                        core.track(job);
                    }
                }
            }
        }
        home.check_reports(core, &mut self.checker);
        let choose = |it: &Submission| it.choose(core, (*cut_off_at, now), &mut self.checker);
        let (ends_at, ready) = match submission.as_ref().map(choose) {
            Some(CardChoice::Wait(ends_at)) => (Some(ends_at), None),
            choice => (None, submission.take().filter(|_| choice != Some(CardChoice::Neither))),
        };
        let (commands, timeout) =
            (iter::from_fn(|| core.poll_command(now)).collect(), core.poll_timeout());
        self.send_all(who, commands);
        self.wake_at(who, timeout.into_iter().chain(ends_at).min());
        if let Some(ready) = ready {
            self.report.count("job: under a chosen card");
            self.submit(client, vec![ready.draft]);
        }
    }

    fn commit(&mut self, client: usize, records: Vec<Record>, jobs: &[JobId]) {
        self.clients[client].home.append(&records);
        self.step_client(client, |core, _| {
            records.into_iter().for_each(|record| core.apply(record));
            jobs.iter().for_each(|job| core.track(*job));
        });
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
        Verdict::Expired(_) => "heard: expired",
    }
}
