//! Following all of a home's jobs, or all that are shared with it, for a program that must miss none.

use super::{Client, updates::Goal};
use crate::{Cursor, Error, Job, Result, Time, event_log::EventLog};
use futures_util::{
    StreamExt,
    stream::{self, BoxStream, SelectAll},
};
use sealrun_protocol::{JobId, Now, history::Filter};
use sealrun_storage::on_thread;
use serde_json::Value;
use std::{
    collections::HashSet,
    convert::Infallible,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};

/// The pauses between two looks for new jobs, and what each listed job adds to one.
const HOME_PAUSE: Duration = Duration::from_millis(500);
const WORKERS_PAUSE: Duration = Duration::from_secs(2);
const PAUSE_PER_JOB: Duration = Duration::from_micros(500);
/// Other looks take only the newest, but a synchronised home can gain older jobs.
const WHOLE_LOOK_EVERY: Duration = Duration::from_secs(3600);
const NEWEST: usize = 64;
/// How long a single look waits for the workers.
const ANSWERS_TAKE: Duration = Duration::from_secs(3);
const CHANGES_AT_ONCE: usize = 1000;

/// The changes of jobs' states. It sends no request and collects no result.
#[derive(Clone)]
pub struct Events {
    client: Client,
    is_shared: bool,
    log: Arc<Mutex<EventLog>>,
    end: watch::Sender<Cursor>,
}

impl Client {
    pub fn events(&self, is_shared: bool) -> Events {
        let path = self.home().dir().join("events").join(if is_shared { "shared" } else { "own" });
        let log = Arc::new(EventLog::at(path).into());
        Events { client: self.clone(), is_shared, log, end: watch::Sender::default() }
    }
}

impl Events {
    /// Notes all that has changed. Returns the workers whose shared jobs could not be listed.
    pub async fn catch_up(&self) -> Result<Vec<String>> {
        if self.is_shared {
            return Ok(self.ask_workers().await?.1);
        }
        let open = self.look_at_home(usize::MAX).await?;
        let mut replies = self.client.follow(&open, Goal::Reply).await?;
        let _ = timeout(ANSWERS_TAKE, async { while replies.next().await.is_some() {} }).await;
        self.look_at_home(NEWEST).await.map(|_| Vec::new())
    }

    /// After [`Self::catch_up`], notes each further change.
    pub async fn keep_up(&self) -> Result<Infallible> {
        let (mut changes, mut followed) = (SelectAll::new(), HashSet::new());
        let mut whole_at = Instant::now() + WHOLE_LOOK_EVERY;
        loop {
            self.client.home().check_identity()?;
            let pause = if self.is_shared {
                WORKERS_PAUSE + PAUSE_PER_JOB * self.ask_workers().await?.0 as u32
            } else {
                let is_whole = Instant::now() >= whole_at;
                whole_at += WHOLE_LOOK_EVERY * is_whole.into();
                let open = self.look_at_home(if is_whole { usize::MAX } else { NEWEST }).await?;
                let new = Vec::from_iter(open.iter().copied().filter(|it| !followed.contains(it)));
                changes.push(self.changes_of(&new).await?);
                followed = HashSet::from_iter(open);
                HOME_PAUSE + PAUSE_PER_JOB * followed.len() as u32
            };
            let (until, mut ready) =
                (Instant::now() + pause, changes.by_ref().ready_chunks(CHANGES_AT_ONCE));
            loop {
                tokio::select! {
                    Some(jobs) = ready.next() => self.note(jobs).await?,
                    () = sleep_until(until) => break,
                }
            }
        }
    }

    /// Notes these views, if they are news.
    pub async fn note(&self, jobs: Vec<Job>) -> Result<()> {
        let end = self.end.clone();
        self.with_log(move |log| {
            log.add(jobs)?;
            end.send_if_modified(|it| std::mem::replace(it, log.end()) != log.end());
            Ok(())
        })
        .await
    }

    /// The next few events, which moves the cursor. There are none at the end, unless it `waits`.
    pub async fn next(&self, cursor: &mut Cursor, waits: bool) -> Result<Vec<Value>> {
        if waits {
            let _ = self.end.subscribe().wait_for(|end| end != cursor).await;
        }
        let from = *cursor;
        let (events, last) = self.with_log(move |log| log.after(from)).await?;
        *cursor = last;
        Ok(events)
    }

    /// Also returns how many jobs they listed.
    async fn ask_workers(&self) -> Result<(usize, Vec<String>)> {
        let filter = Filter { shared: true, open: false };
        let (jobs, silent) = self.client.history_everywhere(filter, usize::MAX).await?;
        let count = jobs.len();
        self.note(jobs).await.map(|()| (count, silent))
    }

    /// Returns the open jobs.
    async fn look_at_home(&self, mut newest: usize) -> Result<Vec<JobId>> {
        let (mut jobs, was_open) = loop {
            let jobs = self.client.listed(newest).await?;
            let (jobs, new, open) = self
                .with_log(move |log| {
                    log.add(Vec::new())?;
                    // After the clock has gone back, new jobs come before those that it dated ahead.
                    let now = Some(Time(Now::system().wall_ms));
                    let is_new = |job: &&Job| !log.has(job.request) || job.submitted_at > now;
                    let new = jobs.iter().filter(is_new).count();
                    Ok((jobs, new, log.open_requests()))
                })
                .await?;
            if new < newest / 2 {
                break (jobs, open);
            }
            newest = new * 4;
        };
        let listed = HashSet::<_>::from_iter(jobs.iter().map(|job| job.request));
        for request in was_open.into_iter().filter(|it| !listed.contains(it)) {
            match self.client.job(request).await {
                Err(Error::NoSuchJob(_)) => {}
                job => jobs.push(job?),
            }
        }
        let open = jobs.iter().filter(|job| !job.state.is_over()).map(|job| job.request).collect();
        self.note(jobs).await.map(|()| open)
    }

    /// One that fails, as with a contradiction, is left for the next look.
    async fn changes_of(&self, jobs: &[JobId]) -> Result<BoxStream<'static, Job>> {
        let updates = self.client.follow(jobs, Goal::ObservedChanges).await?;
        let all = stream::unfold(updates, |mut it| async { Some((it.next().await?, it)) });
        Ok(all.filter_map(|job| async { job.ok() }).boxed())
    }

    async fn with_log<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut EventLog) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let log = self.log.clone();
        on_thread(move || work(&mut log.lock().expect("no panic under this lock"))).await
    }
}
