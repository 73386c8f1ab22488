//! The task that runs the core on the link, and passes its events to those who wait.

use super::{Client, Shared, read_ahead::ReadAhead, submit::Submission};
use crate::{
    Job, JobState, Upload,
    core::{Core, Entry, Event, Fact, Handed, Hint, InputUse, QueryId, Record},
};
use sealrun_link::{Alarm, Lane, Link, LinkEvent, LinkSender};
use sealrun_protocol::{
    Address, JobId, Now,
    job::Blob,
    message::{ClientMessage, Wait, WorkerMessage},
};
use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    future::poll_fn,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    mem,
    pin::pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
    time::Duration,
};
use tokio::{
    sync::{Notify, mpsc::UnboundedSender, oneshot},
    task::AbortHandle,
};

/// Link events in one turn, before other tasks get theirs.
const TURN: usize = 64;
/// How soon to try again when another process holds the outbox.
pub(super) const SAVE_RETRY: Duration = Duration::from_millis(5);
/// Inputs are offered before their worker asks for them, while there are fewer uploads than this.
const EARLY_OFFERS: usize = 128;

pub(super) struct State {
    pub core: Core,
    /// Applied, but not yet in the outbox.
    pub unsaved: Vec<Record>,
    /// Whether any such record could not be written, so that the outbox may lack an outcome.
    pub has_lost_news: bool,
    /// Results that the user has been given, and that wait for a turn at the outbox.
    pub handed: Vec<(JobId, Handed)>,
    pub has_collected: bool,
    /// Each belongs to a caller who is waiting for the outbox.
    pub submissions: VecDeque<Submission>,
    pub watchers: HashMap<JobId, Vec<UnboundedSender<JobId>>>,
    /// Workers whose keys are being looked up. No others are taken from the relay.
    pub wanted_keys: HashSet<Address>,
    /// Notified when the worker answers a question that no one caller owns.
    pub card_waiters: HashMap<Address, Arc<Notify>>,
    /// Why the link is down, unless it is up or on its first dial.
    pub down: Option<String>,
    /// How often it has gone down. After a failover it may be up again before anybody has looked.
    pub downs: u64,
    /// How many listings of large results have come.
    pub listings: u64,
    pub read_ahead: ReadAhead,
    answers: BTreeMap<QueryId, oneshot::Sender<WorkerMessage>>,
    uploads: HashMap<JobId, Uploading>,
    /// Changed jobs that have large inputs.
    with_inputs: Vec<JobId>,
    waker: Option<Waker>,
}

struct Uploading {
    task: AbortHandle,
    progress: Upload,
    failure: Option<String>,
}

/// Withdraws a query when its caller stops waiting.
struct OpenQuery<'a>(&'a Client, QueryId);

impl State {
    pub fn new(core: Core) -> Self {
        Self {
            core,
            unsaved: Vec::new(),
            has_lost_news: false,
            handed: Vec::new(),
            has_collected: false,
            submissions: VecDeque::new(),
            watchers: HashMap::new(),
            wanted_keys: HashSet::new(),
            card_waiters: HashMap::new(),
            down: None,
            downs: 0,
            listings: 0,
            read_ahead: ReadAhead::default(),
            answers: BTreeMap::new(),
            uploads: HashMap::new(),
            with_inputs: Vec::new(),
            waker: None,
        }
    }

    pub fn wake(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// Sends the job's request, and offers its large inputs along with it.
    pub fn send(&mut self, job: JobId) {
        self.core.track(job);
        self.with_inputs.extend(self.inputs(job).map(|_| job));
    }

    /// The book's view, with what only this process knows.
    pub fn view(&self, id: JobId) -> Option<Job> {
        let mut job = Job::of(self.core.book(), id, Now::system().wall_ms)?;
        if !job.state.is_over() {
            let upload = self.uploads.get(&id).filter(|_| job.state == JobState::Pending);
            let failure = upload.and_then(|upload| upload.failure.clone());
            job.upload = upload.map(|upload| upload.progress);
            let general = self
                .core
                .waiting(job.worker_address)
                .map(|why| format!("the worker is waiting for {why}"));
            let own = match (job.state, job.waiting.take(), general) {
                (JobState::Accepted, None, general) => general,
                // Another process may be sending it, and only that one hears why it must wait.
                (JobState::Pending, Some(own), Some(general)) if self.is_missing(id) => {
                    Some(format!("{own}; {general}"))
                }
                (_, own, _) => own,
            };
            job.waiting = failure.or(self.obstacle(job.worker_address)).or(own);
        }
        Some(job)
    }

    /// Differs whenever an open job's view would, and is far cheaper to make and to keep.
    pub fn fingerprint(&self, id: JobId, entry: &Entry) -> u64 {
        let upload = self.uploads.get(&id).map(|it| (it.progress.done, &it.failure));
        let link = (&self.down, self.core.is_absent(entry.worker));
        let known = (entry.receipt.is_some(), entry.running, entry.cancel, &entry.hint);
        let waiting = (&entry.waiting, self.core.waiting(entry.worker));
        BuildHasherDefault::<DefaultHasher>::new().hash_one((upload, link, known, waiting))
    }

    /// Why the worker cannot be reached, if the relay has said so.
    pub fn obstacle(&self, worker: Address) -> Option<String> {
        let absent = || "the worker is not connected to the relay".to_string();
        self.down.clone().or_else(|| self.core.is_absent(worker).then(absent))
    }

    pub fn take_events(&mut self) {
        while let Some(event) = self.core.poll_event() {
            match event {
                Event::Save(record) => self.unsaved.push(record),
                Event::Changed(job) => {
                    self.notify(job);
                    self.with_inputs.extend(self.inputs(job).map(|_| job));
                }
                Event::Answer(query, answer) => match self.answers.remove(&query) {
                    Some(caller) => drop(caller.send(answer)),
                    None => {
                        let waiters = self.card_waiters.get(&query.worker());
                        waiters.into_iter().for_each(|it| it.notify_waiters());
                    }
                },
            }
        }
    }

    fn is_missing(&self, job: JobId) -> bool {
        self.core.book().job(job).is_some_and(|entry| entry.hint == Some(Hint::Missing))
    }

    fn notify(&self, job: JobId) {
        for job in self.core.book().aliases_of(job).chain([job]) {
            for watcher in self.watchers.get(&job).into_iter().flatten() {
                let _ = watcher.send(job);
            }
        }
    }

    fn inputs(&self, job: JobId) -> Option<&Blob> {
        Some(self.core.book().job(job)?.inputs()?.0)
    }

    fn handle_link(&mut self, event: LinkEvent, now: Now) {
        self.core.handle_link(&event, now);
        match event {
            LinkEvent::Up => self.down = None,
            LinkEvent::Down(why) => (self.down, self.downs) = (Some(why), self.downs + 1),
            LinkEvent::Keys(keys) if self.wanted_keys.remove(&keys.address()) => {
                self.unsaved.push(Record::Worker(keys.clone()));
                self.core.apply(Record::Worker(keys));
            }
            _ => {}
        }
    }
}

impl Drop for Uploading {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Drop for OpenQuery<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state();
        state.core.abandon(self.1);
        state.answers.remove(&self.1);
    }
}

impl Client {
    /// Dials if nothing has yet. The state must not be locked.
    pub(super) fn link(&self) -> &LinkSender {
        self.0.link.get_or_init(|| {
            let (home, _inside) = (self.home(), self.0.runtime.enter());
            let link = Link::connect_early(home.relays().clone(), home.identity(), Lane::Control);
            let sender = link.sender();
            tokio::spawn(drive(Arc::downgrade(&self.0), link));
            sender
        })
    }

    /// Has the driver send whatever the core now wants sent.
    pub(super) fn send(&self) {
        self.link();
        self.state().wake();
    }

    /// Asks until the worker answers, however long that takes.
    pub(super) async fn query(&self, worker: Address, message: ClientMessage) -> WorkerMessage {
        let (sender, answer) = oneshot::channel();
        let _open = {
            let mut state = self.state();
            let query = state.core.query(worker, message);
            state.answers.insert(query, sender);
            OpenQuery(self, query)
        };
        self.send();
        answer.await.expect("the sender is kept until it is used")
    }

    /// Waits until `check` has a value, looking whenever the relay says something.
    pub(super) async fn on_link_news<T>(&self, check: impl Fn(&State) -> Option<T>) -> T {
        loop {
            let news = pin!(self.0.link_news.notified());
            if let Some(value) = check(&self.state()) {
                return value;
            }
            news.await;
        }
    }
}

async fn drive(shared: Weak<Shared>, link: Link) {
    let mut alarm = Alarm::default();
    poll_fn(|cx| match shared.upgrade() {
        Some(shared) => {
            shared.turn(cx, &link, &mut alarm);
            Poll::Pending
        }
        None => Poll::Ready(()),
    })
    .await;
}

impl Shared {
    fn turn(self: &Arc<Self>, cx: &mut Context<'_>, link: &Link, alarm: &mut Alarm) {
        let (now, mut state) = (Now::system(), self.state());
        state.waker = Some(cx.waker().clone());
        let searches_ended = state.core.searches_ended();
        for turn in 1..=TURN {
            let Poll::Ready(event) = link.poll_recv(cx) else { break };
            if !matches!(event, LinkEvent::Delivery(_)) {
                self.link_news.notify_waiters();
            }
            if !matches!(&event, LinkEvent::Delivery(pushed) if self.transfers.accept(pushed)) {
                state.handle_link(event, now);
            }
            if turn == TURN {
                cx.waker().wake_by_ref();
            }
        }
        state.core.handle_timeout(now);
        while let Some(command) = state.core.poll_command(now) {
            link.send(command);
        }
        state.take_events();
        for job in mem::take(&mut state.with_inputs) {
            self.update_upload(&mut state, job);
        }
        if state.unsaved.iter().any(|record| matches!(record, Record::Job(_, Fact::Reported)))
            || state.core.searches_ended() != searches_ended
        {
            self.link_news.notify_waiters();
        }
        let timeout = state.core.poll_timeout();
        let has_news = !state.unsaved.is_empty();
        drop(state);
        let retry = (has_news && !self.save_news()).then_some(now.tick + SAVE_RETRY);
        if let Some(tick) = timeout.into_iter().chain(retry).min() {
            alarm.set(cx, tick);
        }
    }

    /// Uploads while the worker waits for the inputs, and deletes them once it has no use for them.
    fn update_upload(self: &Arc<Self>, state: &mut State, job: JobId) {
        let Some(entry) = state.core.book().job(job) else { return };
        let Some((blob, fate)) = entry.inputs() else { return };
        let (worker, spool) = (entry.worker, self.home.spool(blob.id));
        let is_wanted = match entry.hint {
            Some(Hint::NotNow(Wait::Inputs)) => true,
            None => state.core.is_sent(job) && !entry.cancel && state.uploads.len() < EARLY_OFFERS,
            Some(_) => false,
        };
        if fate != InputUse::Needed {
            state.uploads.remove(&job);
            if fate == InputUse::Done {
                let _runtime = self.runtime.enter();
                drop(sealrun_storage::on_thread(|| std::fs::remove_file(spool)));
            }
        } else if is_wanted && state.uploads.get(&job).is_none_or(|it| it.task.is_finished()) {
            let (transfers, blob, shared) =
                (self.transfers.clone(), blob.clone(), Arc::downgrade(self));
            let earlier =
                state.uploads.get(&job).map(|upload| (upload.progress, upload.failure.clone()));
            let (progress, failure) =
                earlier.unwrap_or((Upload { done: 0, total: blob.len }, None));
            let report = move |change: &dyn Fn(&mut Uploading)| {
                let Some(shared) = shared.upgrade() else { return };
                let mut state = shared.state();
                state.uploads.get_mut(&job).map(change);
                state.notify(job);
            };
            let task = self.runtime.spawn(async move {
                let progress = |now: crate::Progress| {
                    report(&|upload| upload.progress = Upload { done: now.done, total: now.total });
                };
                let failure = transfers.upload(&blob, &spool, worker, progress).await.err();
                report(&|upload| upload.failure = failure.as_ref().map(ToString::to_string));
            });
            state.uploads.insert(job, Uploading { task: task.abort_handle(), progress, failure });
        }
    }
}
