//! A host is a child process that runs many workers, each with the production shell, a folder and
//! connections of its own. They share what would take process IDs: one runner, and sync threads.

use anyhow::{Context, Result};
use sealrun_protocol::JobId;
use sealrun_runner::{End, Finished, Output, Runner, SupervisorId};
use sealrun_storage::{Executor, RealDisk};
use sealrun_worker::machine::{StartPermit, Unspent};
use sealrun_worker::{Launcher, OnFinished};
use std::{
    collections::{HashMap, HashSet, VecDeque},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    time::Duration,
};
use tokio::{runtime::Builder, task::JoinSet};

/// A worker's usual reserve is for a disk of its own. 35,000 of those would take 35 GB.
const RESERVE_BYTES: u64 = 32 << 10;
const SYNC_THREADS: usize = 16;

#[derive(clap::Args)]
pub struct Settings {
    /// Tasks that may run at once, over all its workers.
    #[arg(long)]
    slots: u32,
    /// The workers' folders.
    workers: Vec<PathBuf>,
}

struct Host {
    runner: Runner,
    /// Whose each job in the runner is.
    owners: Arc<Mutex<HashMap<JobId, Arc<Share>>>>,
    sync_threads: Executor,
}

/// One worker's use of the runner, which never exceeds the worker's own slots.
struct Share {
    this: Weak<Self>,
    runner: Runner,
    owners: Arc<Mutex<HashMap<JobId, Arc<Share>>>>,
    slots: usize,
    jobs: Mutex<Jobs>,
    on_finished: OnFinished,
}

#[derive(Default)]
struct Jobs {
    waiting: VecDeque<StartPermit>,
    running: HashSet<JobId>,
}

/// Ends as soon as one of its workers does.
pub async fn run(dir: &Path, Settings { slots, workers }: Settings) -> Result<()> {
    let owners = Arc::<Mutex<HashMap<JobId, Arc<Share>>>>::default();
    let private = Vec::from_iter(dir.parent().map(Path::to_owned));
    let config =
        sealrun_runner::Config { dir: dir.into(), slots, private, siblings: None, sandbox: true };
    let known = owners.clone();
    let runner = Runner::start(config, move |finished| {
        let owner = lock(&known).remove(&finished.job);
        owner.expect("every launch has an owner").finish(finished);
    })?;
    // A runtime cannot be dropped inside another, and this one is needed until the process ends.
    let pool = Builder::new_current_thread().max_blocking_threads(SYNC_THREADS).build()?;
    let pool = &*Box::leak(Box::new(pool));
    let sync_threads: Executor = Arc::new(|work| drop(pool.spawn_blocking(work)));
    let host = Arc::new(Host { runner, owners, sync_threads });
    let mut running = JoinSet::new();
    for dir in workers {
        let (config, host) = (sealrun_worker::check(&dir)?, host.clone());
        running.spawn(async move {
            let _lock = sealrun_worker::lock(&dir)?;
            let journal =
                sealrun_journal::Settings { reserve_bytes: RESERVE_BYTES, ..Default::default() };
            let disk = |dir: &Path, wake| RealDisk::open_on(host.sync_threads.clone(), dir, wake);
            let runner = |tasks, on_finished| Ok(host.share(tasks, on_finished));
            let ended = sealrun_worker::serve(&dir, config, journal, disk, runner).await;
            ended.with_context(|| dir.display().to_string())
        });
        // Opening a journal blocks, and must not keep those that are open from their connections.
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    running.join_next().await.context("no workers")??
}

impl Host {
    fn share(&self, config: sealrun_runner::Config, on_finished: OnFinished) -> Arc<Share> {
        Arc::new_cyclic(|this| Share {
            this: this.clone(),
            runner: self.runner.clone(),
            owners: self.owners.clone(),
            slots: config.slots as usize,
            jobs: Mutex::default(),
            on_finished,
        })
    }
}

impl Share {
    fn finish(&self, finished: Finished) {
        // A host is never restarted, so nobody would take the end over.
        self.runner.acknowledge(finished.job);
        let mut jobs = lock(&self.jobs);
        jobs.running.remove(&finished.job);
        self.fill_slots(&mut jobs);
        drop(jobs);
        (self.on_finished)(finished);
    }

    fn fill_slots(&self, jobs: &mut Jobs) {
        while jobs.running.len() < self.slots
            && let Some(permit) = jobs.waiting.pop_front()
        {
            jobs.running.insert(permit.job());
            lock(&self.owners).insert(permit.job(), self.this.upgrade().expect("it is in use"));
            permit.spend(&self.runner);
        }
    }
}

impl Launcher for Share {
    fn supervisor(&self) -> Option<SupervisorId> {
        None
    }

    fn launch(&self, permit: StartPermit) {
        let mut jobs = lock(&self.jobs);
        jobs.waiting.push_back(permit);
        self.fill_slots(&mut jobs);
    }

    fn recall(&self) -> Vec<Unspent> {
        lock(&self.jobs).waiting.drain(..).map(StartPermit::withdraw).collect()
    }

    fn cancel(&self, job: JobId) {
        let mut jobs = lock(&self.jobs);
        let Some(index) = jobs.waiting.iter().position(|permit| permit.job() == job) else {
            return self.runner.cancel(job);
        };
        jobs.waiting.remove(index);
        let (end, (ran_for, cpu_time)) = (End::Cancelled { started: false }, Default::default());
        (self.on_finished)(Finished {
            job,
            end,
            ran_for,
            cpu_time,
            output: Output::default(),
            remarks: Default::default(),
            ran: None,
        });
    }

    /// A worker that ends takes its host with it.
    fn kill_all(&self) {
        self.runner.kill_all();
    }

    /// The runner's folder does not say whose they are, and a host is never restarted.
    fn leftovers(&self) -> Vec<JobId> {
        Vec::new()
    }

    fn files(&self) -> &Runner {
        &self.runner
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
