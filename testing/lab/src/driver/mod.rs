//! A driver is a child process that hosts many users, each with a real client of their own.
//!
//! It takes one JSON [`Order`] a line, answers each with a [`Report`], and writes the record.

mod user;

use crate::{
    record::{Recorder, now_us},
    workload::Job,
};
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_protocol::Address;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, HashMap},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::io::{AsyncBufReadExt, BufReader};
use user::User;

const USERS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Settings {
    /// Holds the users' homes.
    pub dir: PathBuf,
    pub record: PathBuf,
    /// How often each request is sent.
    #[arg(long, default_value_t = 1)]
    pub copies: u32,
    /// Also record every repeat of a statement, not only what the library hands to its caller.
    /// Without it, entries are written at the next report at the latest, so do not kill the driver.
    #[arg(long)]
    pub audit: bool,
}

#[derive(Deserialize, Serialize)]
pub enum Order {
    /// Each user adds these workers.
    Add(BTreeMap<usize, Vec<(usize, String)>>),
    /// These users open their clients and dial.
    Connect(Vec<usize>),
    /// Submits each job at its time, and follows it to its end. Answered once those that are due
    /// are saved. Submitting a job again only follows it again.
    Submit(Vec<Job>),
    /// Sends every job that has been submitted to this process again, and collects its result anew.
    Retry,
    /// Downloads again the large results of those up to this number, which needs no worker.
    FetchBefore(usize),
    Report,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Report {
    /// Jobs and retries that are not over.
    pub open: u64,
    /// Copies of requests that the clients sent.
    pub sent: u64,
    /// Bytes of large results that are verified and on disk.
    pub fetched_bytes: u64,
    /// Bytes of large results that arrived, repeats included.
    pub received_bytes: u64,
}

/// What the users of one driver share: the lab's instruments, and nothing of sealrun's.
struct Instruments {
    settings: Settings,
    recorder: Recorder,
    open: AtomicU64,
    sent: AtomicU64,
    fetched_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

struct Driver {
    instruments: Arc<Instruments>,
    users: HashMap<usize, Arc<User>>,
}

pub fn home(dir: &Path, user: usize) -> PathBuf {
    // Folders made under one parent contend for its lock.
    dir.join(format!("{}/{user}", user % 64))
}

pub async fn run(settings: Settings) -> Result<()> {
    let instruments = Arc::new(Instruments {
        recorder: Recorder::open(&settings.record, settings.audit)?,
        settings,
        open: 0.into(),
        sent: 0.into(),
        fetched_bytes: 0.into(),
        received_bytes: 0.into(),
    });
    let mut driver = Driver { instruments, users: HashMap::new() };
    let mut orders = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = orders.next_line().await? {
        driver.obey(serde_json::from_str(&line)?).await?;
        let report = driver.instruments.report();
        driver.instruments.recorder.flush()?;
        println!("{}", serde_json::to_string(&report)?);
    }
    each(driver.users.values(), async |user| user.client.close().await.map_err(Into::into)).await
}

impl Instruments {
    fn report(&self) -> Report {
        Report {
            open: self.open.load(Relaxed),
            sent: self.sent.load(Relaxed),
            fetched_bytes: self.fetched_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
        }
    }
}

impl Driver {
    async fn obey(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Add(workers) => {
                self.open(workers.keys().copied()).await?;
                let users = &self.users;
                each(workers, async |(user, workers)| {
                    for (worker, address) in workers {
                        users[&user].add(worker, address.parse::<Address>()?).await?;
                    }
                    Ok(())
                })
                .await?;
            }
            Order::Connect(users) => {
                self.open(users.iter().copied()).await?;
                users.iter().for_each(|user| self.users[user].client.reconnect());
            }
            Order::Submit(jobs) => self.submit(jobs).await?,
            Order::Retry => self.users.values().for_each(User::retry_all),
            Order::FetchBefore(end) => self.users.values().for_each(|user| user.fetch_before(end)),
            Order::Report => {}
        }
        Ok(())
    }

    async fn open(&mut self, users: impl Iterator<Item = usize>) -> Result<()> {
        for number in users {
            if !self.users.contains_key(&number) {
                self.users.insert(number, User::open(number, self.instruments.clone()).await?);
            }
        }
        Ok(())
    }

    async fn submit(&mut self, jobs: Vec<Job>) -> Result<()> {
        self.open(jobs.iter().map(|job| job.user)).await?;
        self.instruments.open.fetch_add(jobs.len() as u64, Relaxed);
        let (now, mut due, mut later) = (now_us(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for job in jobs {
            if job.at_us <= now {
                due.entry(job.user).or_default().push(job);
            } else {
                later.push((self.users[&job.user].clone(), job));
            }
        }
        pace(later);
        each(due, async |(user, jobs)| {
            self.users[&user].clone().submit(jobs).await;
            Ok(())
        })
        .await
    }
}

/// Uses a thread, because tokio's timers would add up to a millisecond to every wait.
fn pace(mut jobs: Vec<(Arc<User>, Job)>) {
    jobs.sort_by_key(|(_, job)| job.at_us);
    let runtime = tokio::runtime::Handle::current();
    std::thread::spawn(move || {
        for (user, job) in jobs {
            std::thread::sleep(Duration::from_micros(job.at_us.saturating_sub(now_us())));
            runtime.spawn(user.submit(vec![job]));
        }
    });
}

async fn each<T>(
    items: impl IntoIterator<Item = T>,
    act: impl AsyncFn(T) -> Result<()>,
) -> Result<()> {
    stream::iter(items).map(Ok).try_for_each_concurrent(USERS_AT_ONCE, |item| act(item)).await
}
