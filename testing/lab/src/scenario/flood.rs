//! F1: an outage ends, and every queued request arrives at once, three times over.

use super::{Stage, USERS_PER_PROXY, Verdict, Waits, positive, round};
use crate::{
    harness::{Cluster, Crowd, Habits, PATIENCE, Shape, journal_status, sleep_ms},
    proxy::Faults,
    record::{Entry, Event, State, now_us},
    workload::{Job, Owners, Script, Weights},
};
use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::{Value, json};
use std::{
    collections::HashMap,
    mem,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::task::JoinSet;

const HOT: usize = 0;
/// The hot worker gets one job in this many.
const HOT_ONE_IN: usize = 10;
const TICK_MS: u64 = 50;
const STALL_POLL_MS: u64 = 200;
const STALL_LIMIT_MS: u64 = 1000;
const ANSWER_LIMIT_MS: f64 = 2000.0;
const WORKER_LIMIT_MIB: u64 = 256;
const NODE_LIMIT_MIB: u64 = 2048;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 300_000, value_parser = positive)]
    jobs: usize,
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u16).range(2..))]
    workers: u16,
    #[arg(long, default_value_t = 9000, value_parser = positive)]
    users: usize,
    /// Processes that host the users. One of them hosts only those who come during the drain.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(2..))]
    drivers: u16,
    /// Finished jobs in the hot worker's journal beforehand: 7 days of its share of the flood.
    #[arg(long, default_value_t = 210_000)]
    history: usize,
    /// How long the relay is down. The full outage is 1200.
    #[arg(long, default_value_t = 20)]
    outage_s: u64,
    /// Report the waits, but do not fail on them. For machines that are busy with other work.
    #[arg(long)]
    untimed: bool,
    /// Also crash the hot worker, a third of the way through. Newcomers then wait for its restart, and their
    /// waits are only reported.
    #[arg(long)]
    crash_hot: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// The worst that the watchers of all workers have seen.
#[derive(Default)]
struct Stalls {
    /// With records waiting and no commit, or with no answer at all.
    longest_ms: AtomicU64,
    /// When that was, and what the journal said.
    longest: Mutex<Option<(u64, Value)>>,
    slowest_status_ms: AtomicU64,
}

/// One worker's. The first commit of each of its lives starts it.
#[derive(Default)]
struct Watch {
    /// The term and the committed entry.
    previous: Option<(Option<u64>, Option<u64>)>,
    is_armed: bool,
    waiting_since: Option<Instant>,
}

pub async fn run(stage: &Stage, options: &Options) -> Result<Verdict> {
    let &Options { jobs, users, history, seed, .. } = options;
    let (workers, drivers) = (usize::from(options.workers), usize::from(options.drivers));
    let faults = Some(Faults { drop: 0.01, ..Faults::default() });
    let shape = Shape {
        workers,
        faults,
        seed,
        proxies_per_node: users.div_ceil(USERS_PER_PROXY),
        ..Shape::default()
    };
    let mut cluster = Cluster::start(&stage.programs, &stage.dir, shape).await?;

    // Multiples of `drivers` are the newcomers, so that no flooding user shares their process.
    let place = |user: usize| user + user / (drivers - 1) + 1;
    let newcomers: Vec<_> = (0..place(users)).step_by(drivers).collect();
    let owners = Owners::new(users, workers, &Weights::zipf(workers, 0.9));
    let grants = owners.grants().into_iter().map(|(user, worker)| (place(user), worker));
    let grants: Vec<_> = grants.chain(newcomers.iter().map(|&user| (user, HOT))).collect();
    let habits = Habits { audit: false, ..Habits::new(place(users), drivers) };
    let mut crowd = Crowd::enrol(&cluster, habits, &grants).await?;
    let job = |number, worker| {
        let job = owners.job(number, worker);
        Job { user: place(job.user), ..job }
    };

    stage.say(format!("running {history} jobs to fill the hot worker's journal"));
    crowd.submit((0..history).map(|number| job(number, HOT))).await?;
    ensure!(crowd.settle(&mut cluster, PATIENCE).await?.open == 0, "the history did not finish");
    let mut verdict = Verdict::default();
    verdict.figure(
        "hot_journal_mib",
        cluster.workers[HOT].journal().await?["bytes"].as_u64().map(|it| it >> 20),
    );
    crowd.habits.copies = 3;
    crowd.start_afresh().await?;

    stage.say(format!("the relay is down for {} s", options.outage_s));
    for node in &mut cluster.nodes {
        node.daemon.kill().await?;
    }
    let others = Weights::zipf(workers - 1, 0.7);
    let worker_of =
        |number| if number % HOT_ONE_IN == 0 { HOT } else { 1 + others.worker_of(number) };
    let flood = history..history + jobs;
    crowd.submit(flood.clone().map(|number| job(number, worker_of(number)))).await?;
    sleep_ms(options.outage_s * 1000).await;

    stage.say("the relay is back");
    let (stalls, mut watchers) = (Arc::new(Stalls::default()), JoinSet::new());
    for worker in &cluster.workers {
        watchers.spawn(watch(worker.daemon.dir.clone(), stalls.clone()));
    }
    let start_us = now_us();
    cluster.start_all()?;
    let crashes = harass(&mut cluster, &mut crowd, &newcomers, options).await?;
    let report = crowd.settle(&mut cluster, PATIENCE).await?;
    drop(watchers);

    stage.say("checking");
    let record = crowd.record()?;
    let findings = verdict.judge(&mut cluster, &crowd, &record).await?;
    verdict.require(findings.count(State::Refused) == 0, "a job was refused");
    let [node_mib, worker_mib] = cluster.peak_rss_mib();
    verdict.require(worker_mib < WORKER_LIMIT_MIB, format!("a worker held {worker_mib} MiB"));
    verdict.require(node_mib < NODE_LIMIT_MIB, format!("a node held {node_mib} MiB"));

    let stall_ms = stalls.longest_ms.load(Relaxed);
    let [submit, cancel] = newcomers_waits(&record, flood.end..crowd.jobs.len());
    if !options.untimed {
        verdict.require(stall_ms < STALL_LIMIT_MS, format!("a journal stalled for {stall_ms} ms"));
    }
    if !options.untimed && !options.crash_hot {
        verdict.require(submit.p99 <= ANSWER_LIMIT_MS, "newcomers waited too long for receipts");
        verdict.require(cancel.p99 <= ANSWER_LIMIT_MS, "newcomers waited too long to cancel");
    }
    verdict.figure("outage_s", options.outage_s);
    verdict.figure("worker_crashes", crashes);
    verdict
        .figure("sends_per_job", round(report.sent as f64 / (crowd.jobs.len() - history) as f64));
    verdict
        .figure("end_ms", Waits::to_end(&record, |job| flood.contains(&job).then_some(start_us)));
    verdict.figure("longest_stall_ms", stall_ms);
    if let Some((at_us, journal)) = stalls.longest.lock().expect("no watcher panics").take() {
        let at_ms = at_us.saturating_sub(start_us) / 1000;
        verdict.figure("longest_stall", json!({ "at_ms": at_ms, "journal": journal }));
    }
    verdict.figure("slowest_status_ms", stalls.slowest_status_ms.load(Relaxed));
    verdict.figure(
        "newcomers",
        json!({ "jobs": crowd.jobs.len() - flood.end, "receipt_ms": submit, "cancel_ms": cancel }),
    );
    Ok(verdict)
}

/// Until 99% of the flood is over: newcomers submit to the hot worker, other workers crash, and
/// each node in turn is killed and started again. Returns the number of crashes.
async fn harass(
    cluster: &mut Cluster,
    crowd: &mut Crowd,
    newcomers: &[usize],
    options: &Options,
) -> Result<u64> {
    let mut rng = SmallRng::seed_from_u64(options.seed);
    let (jobs, mut crash_hot) = (options.jobs as u64, options.crash_hot);
    let (mut crashes, mut restarted) = (0, 0);
    let (mut fewest, mut changed) = (jobs, Instant::now());
    // Before the first result, the workers are still finding the relay: that is the outage.
    while crowd.report().await?.open >= jobs && changed.elapsed() < PATIENCE {
        sleep_ms(TICK_MS).await;
    }
    for tick in 0.. {
        let cancels = tick % 2 == 1;
        let job = Job {
            user: newcomers[tick % newcomers.len()],
            worker: HOT,
            script: cancels.then_some(Script { sleep_ms: 60_000, file_bytes: 0 }),
            cancel_after_ms: cancels.then(|| rng.random_range(0..500)),
            // The driver then submits it in the background, and this loop keeps its pace.
            at_us: now_us() + 1000 * TICK_MS,
            ..Job::default()
        };
        crowd.submit([job]).await?;
        if tick % 4 == 0 {
            let victim = rng.random_range(HOT + 1..cluster.workers.len());
            cluster.workers[victim].daemon.restart().await?;
            crashes += 1;
        }
        let open = crowd.report().await?.open;
        if open < fewest {
            (fewest, changed) = (open, Instant::now());
        }
        if open < jobs * 2 / 3 && mem::take(&mut crash_hot) {
            cluster.workers[HOT].daemon.restart().await?;
            crashes += 1;
        }
        let nodes = cluster.nodes.len();
        if restarted < nodes && open * (nodes as u64 + 1) < jobs * (nodes - restarted) as u64 {
            cluster.nodes[restarted].daemon.restart().await?;
            restarted += 1;
        }
        let drained = open <= jobs / 100 + 20 && restarted == nodes && tick > 1;
        if drained || changed.elapsed() > PATIENCE {
            break;
        }
        sleep_ms(TICK_MS).await;
    }
    Ok(crashes)
}

/// Times one worker's commits from outside.
async fn watch(dir: PathBuf, stalls: Arc<Stalls>) {
    let mut watch = Watch::default();
    loop {
        let asked = Instant::now();
        if let Ok(journal) = journal_status(&dir).await {
            let answered = Instant::now();
            stalls.slowest_status_ms.fetch_max((answered - asked).as_millis() as u64, Relaxed);
            let waited_ms = watch.stall(&journal, asked..answered).as_millis() as u64;
            if stalls.longest_ms.fetch_max(waited_ms, Relaxed) < waited_ms {
                *stalls.longest.lock().expect("no watcher panics") = Some((now_us(), journal));
            }
        }
        sleep_ms(STALL_POLL_MS).await;
    }
}

impl Watch {
    /// How long the journal has stalled, by its status. A worker that does not answer commits
    /// nothing either, so the wait for that status counts too.
    fn stall(&mut self, journal: &Value, call: Range<Instant>) -> Duration {
        let [term, committed, last] =
            ["term", "committed", "last_seq"].map(|it| journal[it].as_u64());
        let was_armed = self.is_armed && self.previous.is_some_and(|it| it.0 == term);
        let silence = was_armed.then(|| call.end - call.start);
        if self.previous != Some((term, committed)) {
            self.is_armed = self.previous.is_some() && journal["phase"] == "leading";
            (self.previous, self.waiting_since) = (Some((term, committed)), None);
        }
        let waited = (self.is_armed && last > committed).then(|| {
            call.start.saturating_duration_since(*self.waiting_since.get_or_insert(call.end))
        });
        waited.max(silence).unwrap_or_default()
    }
}

/// From a submission to its receipt, and from a cancel to its outcome.
fn newcomers_waits(record: &[Entry], jobs: Range<usize>) -> [Waits; 2] {
    let times = |event: Event| -> HashMap<_, _> {
        let entries =
            record.iter().filter(|entry| jobs.contains(&entry.job) && entry.event == event);
        entries.map(|entry| (entry.job, entry.at_us)).collect()
    };
    let (submitted, cancelled) = (times(Event::Submit), times(Event::Cancel));
    [
        Waits::to_answer(record, |job| submitted.get(&job).copied()),
        Waits::to_end(record, |job| cancelled.get(&job).copied()),
    ]
}

#[test]
fn a_blocked_loop_is_a_stall_and_a_restart_is_none() {
    let (mut watch, start) = (Watch::default(), Instant::now());
    let mut stall_ms = |[term, committed, last]: [u64; 3], call: Range<u64>| {
        let journal =
            json!({ "phase": "leading", "term": term, "committed": committed, "last_seq": last });
        let at = |ms| start + Duration::from_millis(ms);
        watch.stall(&journal, at(call.start)..at(call.end)).as_millis()
    };
    assert_eq!(stall_ms([1, 5, 6], 0..900), 0);
    assert_eq!(stall_ms([1, 6, 7], 1000..1010), 0);
    assert_eq!(stall_ms([1, 6, 7], 1310..1320), 300);
    assert_eq!(stall_ms([1, 7, 7], 1500..3000), 1500);
    assert_eq!(stall_ms([2, 8, 8], 3200..5000), 0);
}
