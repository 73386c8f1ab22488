//! The users, spread over driver processes, and the plan of their jobs.

use super::{Cluster, CpuSnapshot, Process, Programs, in_parallel, sleep_ms};
use crate::{
    check::{self, Findings},
    driver::{self, Order, Report},
    record::{self, Entry},
    workload::Job,
};
use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use sealrun_client::Home;
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{ChildStdin, ChildStdout},
};

#[derive(Clone)]
pub struct Habits {
    pub users: usize,
    /// User `u` lives in driver `u % drivers`.
    pub drivers: usize,
    /// See [`driver::Settings`].
    pub copies: u32,
    pub audit: bool,
    /// Extra environment for each driver, repeated if there are more drivers.
    pub env: Vec<Vec<(String, String)>>,
}

pub struct Crowd {
    /// Applies to drivers from their next start.
    pub habits: Habits,
    /// Every job so far, by its number.
    pub jobs: Vec<Job>,
    programs: Programs,
    dir: PathBuf,
    drivers: Vec<Driver>,
    /// Jobs before this one are no longer followed or retried.
    first_followed: usize,
}

struct Driver {
    process: Process,
    orders: ChildStdin,
    reports: Lines<BufReader<ChildStdout>>,
    unanswered: usize,
    log: PathBuf,
}

impl Habits {
    pub fn new(users: usize, drivers: usize) -> Self {
        Self { users, drivers: drivers.min(users), copies: 1, audit: true, env: vec![Vec::new()] }
    }
}

impl Crowd {
    /// Makes the users, has each `(user, worker)` granted and added, and leaves every client
    /// closed, so that no connection or session is left over from the set-up.
    pub async fn enrol(
        cluster: &Cluster,
        habits: Habits,
        grants: &[(usize, usize)],
    ) -> Result<Self> {
        let dir = cluster.dir.join("users");
        let make = |user| {
            let (home, relays) = (driver::home(&dir, user), cluster.relay_settings());
            tokio::task::spawn_blocking(move || {
                fs::create_dir_all(home.parent().context("a home has a parent")?)?;
                anyhow::Ok(Home::create(&home, relays)?.address())
            })
        };
        let made = stream::iter(0..habits.users).map(make).buffered(64);
        let addresses: Vec<_> = made.map(|joined| joined?).try_collect().await?;
        let mut by_user = grants.to_vec();
        // This order spreads the grants that are in flight over all the workers.
        by_user.sort();
        cluster
            .grant(by_user.iter().map(|&(user, worker)| (user, addresses[user], worker)))
            .await?;

        let programs = cluster.programs.clone();
        let mut crowd = Self {
            habits,
            jobs: Vec::new(),
            programs,
            dir,
            drivers: Vec::new(),
            first_followed: 0,
        };
        crowd.start_drivers()?;
        let mut additions = vec![BTreeMap::<_, Vec<_>>::new(); crowd.habits.drivers];
        for &(user, worker) in grants {
            let addition = (worker, cluster.workers[worker].address.to_string());
            additions[user % crowd.habits.drivers].entry(user).or_default().push(addition);
        }
        crowd.order(additions.into_iter().map(Order::Add)).await?;
        crowd.start_afresh().await?;
        Ok(crowd)
    }

    /// Closes every client in good order. The new drivers know nothing of earlier jobs.
    pub async fn start_afresh(&mut self) -> Result<()> {
        try_join_all(self.drivers.drain(..).map(Driver::close)).await?;
        self.first_followed = self.jobs.len();
        self.start_drivers()
    }

    /// Has every user dial the relay.
    pub async fn connect(&mut self) -> Result<()> {
        let Habits { users, drivers, .. } = self.habits;
        let order = |driver| Order::Connect((driver..users).step_by(drivers).collect());
        self.order((0..drivers).map(order)).await.map(drop)
    }

    /// Numbers the jobs and hands them out. Returns once those that are due are in the outboxes.
    pub async fn submit(&mut self, jobs: impl IntoIterator<Item = Job>) -> Result<()> {
        let first = self.jobs.len();
        self.jobs.extend((first..).zip(jobs).map(|(number, job)| Job { number, ..job }));
        self.follow(first..self.jobs.len()).await
    }

    /// Hands out jobs that were submitted before [`Self::start_afresh`].
    pub async fn follow(&mut self, numbers: impl Iterator<Item = usize>) -> Result<()> {
        let mut shares = vec![Vec::new(); self.habits.drivers];
        for job in numbers.map(|number| &self.jobs[number]) {
            shares[job.user % self.habits.drivers].push(job.clone());
        }
        self.order(shares.into_iter().map(Order::Submit)).await.map(drop)
    }

    /// Kills a driver and starts another, whose users submit all their jobs again.
    pub async fn crash(&mut self, index: usize) -> Result<()> {
        self.drivers[index].process.child.kill().await?;
        self.drivers[index] = self.start_driver(index)?;
        let jobs = self.jobs[self.first_followed..].iter();
        let jobs = jobs.filter(|job| job.user % self.habits.drivers == index).cloned().collect();
        // Not waiting for its answer lets the next kill find it in the middle of that.
        self.drivers[index].send(Order::Submit(jobs)).await
    }

    /// Sends every followed job again, and has its result collected again.
    pub async fn retry(&mut self) -> Result<()> {
        self.order(std::iter::repeat_with(|| Order::Retry)).await.map(drop)
    }

    /// Has the large results of the jobs before this one downloaded again.
    pub async fn fetch_before(&mut self, end: usize) -> Result<()> {
        self.order(std::iter::repeat_with(|| Order::FetchBefore(end))).await.map(drop)
    }

    pub async fn report(&mut self) -> Result<Report> {
        self.order(std::iter::repeat_with(|| Order::Report)).await
    }

    /// Waits until no job is open. Gives up, leaving the rest to the checker, once none has ended
    /// and nothing was downloaded for `patience`.
    pub async fn settle(&mut self, cluster: &mut Cluster, patience: Duration) -> Result<Report> {
        let (mut last, mut changed) = (Report::default(), Instant::now());
        loop {
            let report = self.report().await?;
            cluster.check_alive()?;
            if (report.open, report.fetched_bytes) != (last.open, last.fetched_bytes) {
                (last, changed) = (report, Instant::now());
            }
            if report.open == 0 || changed.elapsed() > patience {
                return Ok(report);
            }
            sleep_ms(if report.open < 2000 { 20 } else { 100 }).await;
        }
    }

    /// Freezes every driver.
    pub fn pause(&self) -> Result<()> {
        self.drivers.iter().try_for_each(|driver| driver.process.pause())
    }

    pub fn record(&self) -> Result<Vec<Entry>> {
        let parts = in_parallel(self.habits.drivers, |it| record::read(&self.record_path(it)))?;
        Ok(parts.into_iter().flatten().collect())
    }

    pub fn check(&self, cluster: &Cluster, record: &[Entry]) -> Result<Findings> {
        let expected: Vec<_> = self.jobs.iter().map(Job::expect).collect();
        let mut findings =
            check::check(&expected, record, &fs::read_to_string(cluster.counter())?)?;
        findings.check_starts(cluster.slots_lost());
        Ok(findings)
    }

    pub fn cpu_seconds(&self, snapshot: &CpuSnapshot) -> f64 {
        self.drivers.iter().map(|driver| snapshot.tree_seconds(driver.process.pid())).sum()
    }

    /// The most memory that any of the present drivers has held.
    pub fn peak_rss_mib(&self) -> u64 {
        self.drivers.iter().map(|driver| driver.process.peak_rss_bytes()).max().unwrap_or(0) >> 20
    }

    /// Gives one order to each driver, and adds up their reports.
    async fn order(&mut self, orders: impl Iterator<Item = Order>) -> Result<Report> {
        let pairs = self.drivers.iter_mut().zip(orders);
        let reports = try_join_all(pairs.map(|(driver, order)| driver.obey(order))).await?;
        let sum = |field: fn(&Report) -> u64| reports.iter().map(field).sum();
        Ok(Report {
            open: sum(|it| it.open),
            sent: sum(|it| it.sent),
            fetched_bytes: sum(|it| it.fetched_bytes),
            received_bytes: sum(|it| it.received_bytes),
        })
    }

    fn start_drivers(&mut self) -> Result<()> {
        self.drivers = (0..self.habits.drivers)
            .map(|index| self.start_driver(index))
            .collect::<Result<_>>()?;
        Ok(())
    }

    fn start_driver(&self, index: usize) -> Result<Driver> {
        let env = &self.habits.env[index % self.habits.env.len()];
        let mut command = self.programs.tied(&self.programs.lab, env);
        command.arg("driver").arg(&self.dir).arg(self.record_path(index));
        command
            .arg(format!("--copies={}", self.habits.copies))
            .args(self.habits.audit.then_some("--audit"));
        let log = self.dir.join(format!("driver{index}.log"));
        let mut process =
            Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()), &log)?;
        let orders = process.child.stdin.take().context("no pipe")?;
        let reports = BufReader::new(process.child.stdout.take().context("no pipe")?).lines();
        Ok(Driver { process, orders, reports, unanswered: 0, log })
    }

    fn record_path(&self, index: usize) -> PathBuf {
        self.dir.join(format!("record{index}.jsonl"))
    }
}

impl Driver {
    async fn obey(&mut self, order: Order) -> Result<Report> {
        self.send(order).await?;
        loop {
            let report = self.reports.next_line().await?.ok_or_else(|| failure(&self.log))?;
            self.unanswered -= 1;
            if self.unanswered == 0 {
                return Ok(serde_json::from_str(&report)?);
            }
        }
    }

    async fn send(&mut self, order: Order) -> Result<()> {
        let mut line = serde_json::to_vec(&order)?;
        line.push(b'\n');
        self.unanswered += 1;
        self.orders.write_all(&line).await.map_err(|_| failure(&self.log))
    }

    async fn close(mut self) -> Result<()> {
        drop(self.orders);
        let status = self.process.child.wait().await?;
        if status.success() { Ok(()) } else { Err(failure(&self.log)) }
    }
}

fn failure(log: &Path) -> anyhow::Error {
    anyhow!("a driver failed: {}", fs::read_to_string(log).unwrap_or_default().trim())
}
