//! One machine's share of a flood: its own workers and users, on a relay that others use too.

use super::{
    Relay, Rendezvous,
    gates::Gates,
    measure::{Ideal, Measures, spawn_us},
    plan::Flood,
    watch,
};
use crate::{
    harness::{Cluster, CpuSnapshot, Crowd, Habits, PATIENCE, Shape},
    proxy::Faults,
    scenario::{Stage, Verdict},
    workload::Job,
};
use anyhow::{Context, Result};
use sealrun_worker::Command;
use serde_json::json;
use std::fs;

/// As in the benchmark: each request and two retries.
pub(super) const COPIES: u32 = 3;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    relay: Relay,
    #[command(flatten)]
    rendezvous: Rendezvous,
    #[command(flatten)]
    flood: Flood,
    /// Further users, over all shards, who each submit one job in the first 20 s. Half cancel it a
    /// second later.
    #[arg(long, default_value_t = 0)]
    newcomers: usize,
    /// Keep the workers and users connected until this many seconds after the start, so that a
    /// shard that ends early does not relieve the relay.
    #[arg(long, default_value_t = 0)]
    stay_s: u64,
    /// Stop this many seconds after the start, for a quick look at the relay under the flood's
    /// peak. The verdict is then a failure, and the waits leave out the jobs that are still open.
    #[arg(long)]
    stop_s: Option<u64>,
    /// Use no proxies, for more connections than one process can carry. There is then no outage:
    /// the workers stay connected, and the users sign, save and send their jobs from the start on.
    #[arg(long, conflicts_with = "Faults")]
    direct: bool,
    /// What happens, from the start on, between this machine's parties and the relay.
    #[command(flatten)]
    faults: Faults,
}

pub async fn run(stage: &Stage, options: &Options) -> Result<Verdict> {
    let Options { relay, flood, faults, .. } = options;
    flood.check()?;
    let mut share = flood.share();
    let (flood_jobs, newcomers) =
        (share.jobs.len(), flood.newcomers(options.newcomers, share.users));
    share.grants.extend(newcomers.iter().map(|job| (job.user, job.worker)));
    let gated = if options.direct { &[] } else { &relay.urls[..] };
    let gates = Gates::to(gated, flood.shard, faults).await?;
    let open = gates.open(&Faults::default())?;
    let shape = Shape {
        nodes: 0,
        outside: if options.direct { relay.urls.clone() } else { gates.urls() },
        ca: relay.ca.clone(),
        workers: share.workers,
        reagent_task: flood.require_key,
        ..Shape::default()
    };
    let slots = shape.slots;
    let mut cluster = Cluster::start(&stage.programs, &stage.dir, shape).await?;
    stage.say("the workers are up");
    let spawn_us = spawn_us(&cluster.script_task())?;
    let drivers = std::thread::available_parallelism()?.get().max(8);
    let users = share.users + newcomers.len();
    let habits = Habits { copies: COPIES, audit: false, ..Habits::new(users, drivers) };
    let mut crowd = Crowd::enrol(&cluster, habits, &share.grants).await?;

    stage.say("the users are enrolled");
    drop(open);
    let (saved, fresh) =
        if options.direct { (Vec::new(), share.jobs) } else { (share.jobs, Vec::new()) };
    crowd.submit(saved).await?;
    let mut verdict = Verdict::default();
    let attendance = options.rendezvous.meet(stage, &mut verdict).await?;
    let start_us = attendance.start_us;
    attendance.start().await;
    let open = gates.open(faults)?;
    let before = cpu_ms(&cluster, &crowd)?;
    let newcomers = newcomers.into_iter().map(|job| Job { at_us: start_us + job.at_us, ..job });
    let drain = async {
        crowd.submit(fresh.into_iter().chain(newcomers)).await?;
        stage.say("all jobs are submitted");
        let Some(stop_s) = options.stop_s else {
            return crowd.settle(&mut cluster, PATIENCE).await;
        };
        attendance.second(stop_s).await;
        crowd.report().await
    };
    let (report, machine) = watch::during(start_us, None, drain).await?;
    let after = cpu_ms(&cluster, &crowd)?;
    stage.say("all jobs have ended");
    attendance.leave(options.stay_s).await?;
    stage.say("all machines are done");

    let (record, counter) = (crowd.record()?, fs::read_to_string(cluster.counter())?);
    let ideal = Ideal::new(&crowd.jobs[..flood_jobs], &counter, slots, spawn_us);
    let mut measures = Measures::new(&crowd.jobs, &ideal, &record, start_us);
    measures.timelines.absorb(machine);
    for worker in &cluster.workers {
        let longest = worker.admin(Command::Status).await?["longest_commit_ms"].as_u64();
        measures.add_wait("longest_commit_ms", longest.context("no longest commit")? * 1000);
    }
    measures.sums.extend([
        ("workers", share.workers as u64),
        ("users", users as u64),
        ("requests_sent", report.sent),
        ("dropped_messages", open.dropped_messages()),
        ("workers_cpu_ms", after[0].saturating_sub(before[0])),
        ("clients_cpu_ms", after[1].saturating_sub(before[1])),
        ("machines_cpu_ms", after[2].saturating_sub(before[2])),
    ]);
    measures.report(&crowd.check(&cluster, &record)?, &crowd.jobs, &mut verdict);
    cluster.check_alive()?;
    verdict.figure("shards", flood.shards);
    verdict.figure(
        "peaks",
        json!({ "worker_rss_mib": cluster.peak_rss_mib()[1], "spawn_us": spawn_us }),
    );
    Ok(verdict)
}

/// Of the workers with their tasks, of the clients, and of the whole machine.
fn cpu_ms(cluster: &Cluster, crowd: &Crowd) -> Result<[u64; 3]> {
    let now = CpuSnapshot::take()?;
    let seconds = [cluster.cpu_seconds(&now)[1], crowd.cpu_seconds(&now), now.machine];
    Ok(seconds.map(|seconds| (seconds * 1000.0) as u64))
}
