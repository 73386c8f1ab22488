//! The task that runs the core on the link, and passes its events to those who wait.

use super::{
    Client, Shared,
    left::BulkLane,
    state::{State, Uploading},
    store::Transaction,
};
use crate::{
    Upload,
    core::{Fact, Hint, InputUse, QueryId, Record},
};
use sealrun_link::{Alarm, Lane, Link, LinkEvent, LinkSender};
use sealrun_protocol::{
    Address, JobId, Now,
    message::{ClientMessage, Wait, WorkerMessage},
};
use sealrun_transfer::Task;
use std::{
    future::poll_fn,
    mem,
    pin::pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
    time::Duration,
};
use tokio::sync::oneshot;

/// Link events in one turn, before other tasks get theirs.
const TURN: usize = 64;
/// How soon to try again when another process holds the outbox.
pub(super) const SAVE_RETRY: Duration = Duration::from_millis(5);
const READ_RETRY: Duration = Duration::from_secs(1);
/// Inputs are offered before their worker asks for them, while there are fewer uploads than this.
const EARLY_OFFERS: usize = 128;

/// Withdraws a query when its caller stops waiting.
struct OpenQuery<'a>(&'a Client, QueryId);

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
            tokio::spawn(super::watch::during_waits(Arc::downgrade(&self.0)));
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
    let (mut alarm, mut bulk) = (Alarm::default(), BulkLane::default());
    poll_fn(|cx| match shared.upgrade() {
        Some(shared) => {
            shared.turn(cx, (&link, &mut bulk), &mut alarm);
            Poll::Pending
        }
        None => Poll::Ready(()),
    })
    .await;
}

/// Lets requests go, unless the home speaks against them. That takes a thread, since it may wait.
async fn read_news(shared: Weak<Shared>) {
    let read = |transaction: &mut Transaction| {
        transaction.let_requests_pass()?;
        let mut state = transaction.state();
        state.is_reading = false;
        state.wake();
        Ok(())
    };
    while let Some(shared) = shared.upgrade() {
        let Err(error) = Client(shared, None).look(read).await else { return };
        tracing::warn!(%error, "no request is sent until the outbox can be read");
        tokio::time::sleep(READ_RETRY).await;
    }
}

impl Shared {
    fn turn(
        self: &Arc<Self>,
        cx: &mut Context<'_>,
        (link, bulk): (&Link, &mut BulkLane),
        alarm: &mut Alarm,
    ) {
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
        bulk.receive(cx, &mut state.core, now);
        state.core.handle_timeout(now);
        while let Some(command) = state.core.poll_command(now) {
            link.send(command);
        }
        let bulk_timeout = bulk.send(cx, self, &mut state.core, now);
        state.take_events();
        for job in mem::take(&mut state.with_inputs) {
            self.update_upload(&mut state, job);
        }
        if state.unsaved.iter().any(|record| matches!(record, Record::Job(_, Fact::Reported)))
            || state.core.searches_ended() != searches_ended
        {
            self.link_news.notify_waiters();
        }
        if state.core.awaits_news() && !mem::replace(&mut state.is_reading, true) {
            tokio::spawn(read_news(Arc::downgrade(self)));
        }
        let timeout = state.core.poll_timeout();
        let has_news = !state.unsaved.is_empty();
        drop(state);
        let retry = (has_news && !self.save_news()).then_some(now.tick + SAVE_RETRY);
        if let Some(tick) = timeout.into_iter().chain(retry).chain(bulk_timeout).min() {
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
        let is_withheld = entry.objection.is_some() && entry.receipt.is_none();
        if fate != InputUse::Needed || is_withheld || entry.left && entry.hint.is_none() {
            state.uploads.remove(&job);
            if fate == InputUse::Done {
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
            let task = Task::spawn(async move {
                let progress = |now: crate::Progress| {
                    report(&|upload| upload.progress = Upload { done: now.done, total: now.total });
                };
                let failure = transfers.upload(&blob, &spool, worker, progress).await.err();
                report(&|upload| upload.failure = failure.as_ref().map(ToString::to_string));
            });
            state.uploads.insert(job, Uploading { task, progress, failure });
        }
    }
}
