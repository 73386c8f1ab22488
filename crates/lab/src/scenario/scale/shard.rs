//! One machine's share of a flood: its own workers and users, on a relay that others use too.

use super::{
    Rendezvous,
    histogram::Histogram,
    plan::{Flood, ideal_ends_us},
};
use crate::{
    harness::{Cluster, CpuSnapshot, Crowd, Habits, PATIENCE, Shape, sleep_ms},
    proxy::{self, Faults, Proxy},
    record::{Entry, Event, State, now_us},
    scenario::{Stage, Verdict},
    workload::Job,
};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::{collections::BTreeMap, fs, net::SocketAddr, process::Command};

/// As in the benchmark: each request and two retries.
pub(super) const COPIES: u32 = 3;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rendezvous: Rendezvous,
    #[command(flatten)]
    flood: Flood,
    /// Keep the workers and users connected until this many seconds after the start, so that a
    /// shard that ends early does not relieve the relay.
    #[arg(long, default_value_t = 0)]
    stay_s: u64,
    /// Use no proxies, for more connections than one process can carry. There is then no outage:
    /// the workers stay connected, and the users sign, save and send their jobs from the start on.
    #[arg(long, conflicts_with = "Faults")]
    direct: bool,
    /// What happens, from the start on, between this machine's parties and the relay.
    #[command(flatten)]
    faults: Faults,
}

/// A proxy for each node. Closing them is an outage, as far as this machine can tell.
struct Gates(Vec<proxy::Settings>);

pub async fn run(stage: &Stage, options: &Options) -> Result<Verdict> {
    let Options { rendezvous, flood, .. } = options;
    ensure!(flood.shard < flood.shards, "--shard must be less than --shards");
    ensure!(flood.shards <= flood.workers.min(flood.users), "a shard needs a worker and a user");
    let share = flood.share();
    let gated = if options.direct { &[] } else { &rendezvous.relays[..] };
    let gates = Gates::to(gated, flood.shard).await?;
    let open = gates.open(&Faults::default())?;
    let outside = match options.direct {
        true => rendezvous.relays.clone(),
        false => open.iter().map(Proxy::url).collect(),
    };
    let shape = Shape { nodes: 0, outside, workers: share.workers, ..Shape::default() };
    let slots = shape.slots;
    let mut cluster = Cluster::start(&stage.programs, &stage.dir, shape).await?;
    stage.say("the workers are up");
    let spawn_us = spawn_us(&cluster)?;
    let drivers = std::thread::available_parallelism()?.get().max(8);
    let habits = Habits { copies: COPIES, audit: false, ..Habits::new(share.users, drivers) };
    let mut crowd = Crowd::enrol(&cluster, habits, &share.grants).await?;

    stage.say("the users are enrolled");
    drop(open);
    let (saved, fresh) =
        if options.direct { (Vec::new(), share.jobs) } else { (share.jobs, Vec::new()) };
    crowd.submit(saved).await?;
    let mut verdict = Verdict::default();
    rendezvous.meet(stage, &mut verdict).await?;
    let (before, start_us) = (CpuSnapshot::take()?.machine, now_us());
    let open = gates.open(&options.faults)?;
    crowd.submit(fresh).await?;
    stage.say("all jobs are submitted");
    crowd.settle(&mut cluster, PATIENCE).await?;
    let cpu_s = CpuSnapshot::take()?.machine - before;
    stage.say("all jobs have ended");
    sleep_ms((options.stay_s * 1000).saturating_sub((now_us() - start_us) / 1000)).await;

    let record = crowd.record()?;
    let findings = crowd.check(&cluster, &record)?;
    verdict.apply(&findings);
    let succeeded = findings.count(State::Succeeded);
    verdict.require(succeeded == findings.jobs, format!("jobs ended as {:?}", findings.states));
    cluster.check_alive()?;
    let sums = json!({
        "workers": share.workers,
        "users": share.users,
        "jobs": findings.jobs,
        "runs": findings.runs,
        "succeeded": succeeded,
        "dropped_messages": open.iter().map(|proxy| proxy.tally().dropped).sum::<u64>(),
        "machines_cpu_ms": (cpu_s * 1000.0) as u64,
    });
    verdict.figure("shards", flood.shards);
    verdict.figure("sums", sums);
    verdict.figure(
        "peaks",
        json!({ "worker_rss_mib": cluster.peak_rss_mib()[1], "spawn_us": spawn_us }),
    );
    verdict.figure(
        "histograms",
        histograms(&cluster, &crowd.jobs, &record, start_us, slots, spawn_us)?,
    );
    Ok(verdict)
}

impl Gates {
    async fn to(relays: &[String], shard: usize) -> Result<Self> {
        let mut gates = Vec::new();
        for (index, url) in relays.iter().enumerate() {
            let host = url.strip_prefix("ws://").with_context(|| format!("{url} is not ws://"))?;
            let mut found = tokio::net::lookup_host(host).await.with_context(|| url.clone())?;
            gates.push(proxy::Settings {
                listen: crate::harness::reserve_port()?.local_addr()?,
                shared_port: false,
                upstream: found.find(SocketAddr::is_ipv4).context("no IPv4 address")?,
                faults: Faults::default(),
                seed: (shard * relays.len() + index) as u64,
                tape: None,
            });
        }
        Ok(Self(gates))
    }

    /// They close when the proxies are dropped.
    fn open(&self, faults: &Faults) -> Result<Vec<Proxy>> {
        let open = |gate: &proxy::Settings| {
            Proxy::start(proxy::Settings { faults: faults.clone(), ..gate.clone() })
        };
        self.0.iter().map(open).collect()
    }
}

/// What the scripted task takes beside its sleep, with no sealrun, before the flood.
pub(super) fn spawn_us(cluster: &Cluster) -> Result<u64> {
    let mut task = Command::new(cluster.script_task());
    task.args(["/dev/null", "0", "1", "0"]);
    let mut least = u64::MAX;
    for _ in 0..50 {
        let start_us = now_us();
        ensure!(task.output()?.status.success(), "the scripted task fails");
        least = least.min(now_us() - start_us - 1000);
    }
    Ok(least)
}

/// `added_ms` is each job's wait for its result, less its own wait under a perfect broker.
/// `added_with_spawn_ms` charges sealrun for the tasks' own starts too.
pub(super) fn histograms(
    cluster: &Cluster,
    jobs: &[Job],
    record: &[Entry],
    start_us: u64,
    slots: usize,
    spawn_us: u64,
) -> Result<BTreeMap<&'static str, Histogram>> {
    let counter = fs::read_to_string(cluster.counter())?;
    let [ideal_us, sleeps_us] = [spawn_us, 0]
        .map(|spawn_us| ideal_ends_us(jobs, counter.lines().flat_map(str::parse), slots, spawn_us));
    let mut all = BTreeMap::<_, Histogram>::new();
    let mut answered = vec![false; jobs.len()];
    for Entry { at_us, job, event } in record {
        let mut add = |name, wait_us| all.entry(name).or_default().add_us(wait_us);
        let wait_us = at_us.saturating_sub(start_us);
        let is_answer = matches!(event, Event::Receipt { .. } | Event::End(_));
        if is_answer && !std::mem::replace(&mut answered[*job], true) {
            add("receipt_ms", wait_us);
        }
        if matches!(event, Event::End(end) if end.output.is_some()) {
            add("result_ms", wait_us);
            add("ideal_ms", ideal_us[*job]);
            add("added_ms", wait_us.saturating_sub(ideal_us[*job]));
            add("added_with_spawn_ms", wait_us.saturating_sub(sleeps_us[*job]));
        }
    }
    Ok(all)
}
