//! F3: a large result arrives whole through loss, damage and kills, and does not start again.
//! Then many downloads of it run at once, beside small jobs.

use super::{Stage, Verdict, Waits, positive, round};
use crate::{
    driver,
    harness::{Cluster, Crowd, Habits, PATIENCE, Shape, sleep_ms},
    proxy::Faults,
    record::{State, now_us},
    task,
    workload::{Job, Script},
};
use anyhow::{Context, Result, ensure};
use sealrun_client::Client;
use serde_json::json;
use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    time::Instant,
};
use tokio::task::JoinSet;

const MOST_RECEIVED_PER_BYTE: f64 = 1.05;
const MOST_RSS_MIB: u64 = 256;
const MOST_SLOWDOWN: f64 = 2.0;
const SMALL_JOBS_PER_SECOND: u64 = 100;
const QUIET_SECONDS: u64 = 10;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 2048, value_parser = positive)]
    mib: usize,
    #[arg(long, default_value_t = 3, value_parser = positive)]
    nodes: usize,
    /// How many downloads then run at once, in one process. Each needs room for the result.
    #[arg(long, default_value_t = 10)]
    downloads: usize,
    /// Where they are saved, such as a disk other than the servers'. By default, under --dir.
    #[arg(long)]
    downloads_dir: Option<PathBuf>,
    /// Lose and damage no messages, so that small jobs' slowest times are not those of retries.
    #[arg(long)]
    no_loss: bool,
    /// Round-trip time added between each party and the relay.
    #[arg(long, default_value_t = 0)]
    rtt_ms: u64,
    /// Do not judge how long small jobs take, as on a busy machine.
    #[arg(long)]
    untimed: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Debug)]
enum Victim {
    Relay,
    Worker,
    Client,
}

pub async fn run(stage: &Stage, options: &Options) -> Result<Verdict> {
    let &Options { mib, nodes, rtt_ms, seed, .. } = options;
    let harm = Faults { corrupt: 0.001, splice: 0.001, truncate: 0.001, ..Faults::unreliable() };
    let faults = Some(Faults { rtt_ms, ..if options.no_loss { Faults::default() } else { harm } });
    let shape = Shape { nodes, workers: 1, faults, seed, ..Shape::default() };
    let mut cluster = Cluster::start(&stage.programs, &stage.dir, shape).await?;
    let mut crowd = Crowd::enrol(&cluster, Habits::new(2, 2), &[(0, 0), (1, 0)]).await?;
    let (mut verdict, bytes) = (Verdict::default(), (mib as u64) << 20);

    let mut client_rss_mib =
        through_kills(stage, &mut cluster, &mut crowd, bytes, &mut verdict).await?;
    if options.downloads > 0 {
        beside_small_jobs(stage, &mut cluster, &mut crowd, options, &mut verdict).await?;
        client_rss_mib = client_rss_mib.max(own_peak_rss_mib()?);
    }

    let record = crowd.record()?;
    let findings = verdict.judge(&mut cluster, &crowd, &record).await?;
    verdict.require(findings.count(State::Succeeded) == findings.jobs, "a job did not succeed");
    let most = cluster.peak_rss_mib().into_iter().fold(client_rss_mib, u64::max);
    verdict.require(most <= MOST_RSS_MIB, format!("a process held {most} MiB"));
    verdict.figure("client_peak_rss_mib", client_rss_mib);
    Ok(verdict)
}

/// Returns the most memory that the client held.
async fn through_kills(
    stage: &Stage,
    cluster: &mut Cluster,
    crowd: &mut Crowd,
    bytes: u64,
    verdict: &mut Verdict,
) -> Result<u64> {
    let script = Some(Script { sleep_ms: 0, file_bytes: bytes });
    let (start, mut received, mut rss_mib, mut kills) = (Instant::now(), 0, 0, Vec::new());
    crowd.submit([Job { script, ..Job::default() }]).await?;
    let final_name = cluster.dir.join("users/result-0").join(task::RESULT_FILE);
    for (fifths, victim) in (1..).zip([Victim::Relay, Victim::Worker, Victim::Client]) {
        let mut report = crowd.report().await?;
        while report.fetched_bytes < bytes * fifths / 5 && report.open > 0 {
            ensure!(start.elapsed() < 5 * PATIENCE, "the download is stuck");
            cluster.check_alive()?;
            sleep_ms(1).await;
            report = crowd.report().await?;
        }
        verdict.require(!final_name.exists(), "a partial file has the final name");
        verdict
            .require(report.fetched_bytes < bytes, format!("it ended before the {victim:?} died"));
        match victim {
            Victim::Relay => {
                for node in &mut cluster.nodes {
                    node.daemon.kill().await?;
                }
                sleep_ms(1000).await;
                cluster.start_all()?;
            }
            Victim::Worker => cluster.workers[0].daemon.restart().await?,
            Victim::Client => {
                (received, rss_mib) = (report.received_bytes, crowd.peak_rss_mib());
                crowd.crash(0).await?;
            }
        }
        stage.say(format!("killed the {victim:?} at {} MiB", report.fetched_bytes >> 20));
        kills.push(report.fetched_bytes >> 20);
    }
    received += crowd.settle(cluster, PATIENCE).await?.received_bytes;
    let ratio = received as f64 / bytes as f64;
    verdict
        .require(ratio <= MOST_RECEIVED_PER_BYTE, format!("it received {ratio:.3} times the size"));
    verdict.figure("mib_at_kills", kills);
    verdict.figure("received_per_byte", round(ratio));
    verdict.figure("seconds", round(start.elapsed().as_secs_f64()));
    Ok(rss_mib.max(crowd.peak_rss_mib()))
}

async fn beside_small_jobs(
    stage: &Stage,
    cluster: &mut Cluster,
    crowd: &mut Crowd,
    options: &Options,
    verdict: &mut Verdict,
) -> Result<()> {
    cluster.until_serving().await?;
    small_jobs(crowd, 1).await?;
    let quiet_from = now_us();
    small_jobs(crowd, if options.untimed { 1 } else { QUIET_SECONDS }).await?;
    let quiet = quiet_from..now_us();

    let client = Client::open(&driver::home(&cluster.dir.join("users"), 0)).await?;
    let id = client.jobs(1).await?.first().context("the large job is not in its outbox")?.job;
    let parent = tempfile::tempdir_in(options.downloads_dir.as_ref().unwrap_or(&stage.dir))?;
    let dirs: Vec<_> = (0..options.downloads).map(|n| parent.path().join(n.to_string())).collect();
    let (mut downloads, busy_from) = (JoinSet::new(), now_us());
    for dir in dirs.clone() {
        let client = client.clone();
        downloads.spawn(async move { client.fetch(id, &dir, |_| {}).await.map(|_| now_us()) });
    }
    let mut ends = Vec::new();
    while !downloads.is_empty() {
        ensure!(now_us() - busy_from < 10 * PATIENCE.as_micros() as u64, "the downloads are stuck");
        small_jobs(crowd, 1).await?;
        while let Some(end) = downloads.try_join_next() {
            ends.push(end??);
        }
    }
    crowd.settle(cluster, PATIENCE).await?;
    ends.sort();
    stage.say("the downloads are over; checking them");
    let bytes = (options.mib as u64) << 20;
    verdict.require(are_right(dirs, task::label(0), bytes).await?, "a download is wrong");

    let record = crowd.record()?;
    let waits = |during: Range<u64>| {
        Waits::to_result(&record, |job| {
            Some(crowd.jobs[job].at_us).filter(|at| during.contains(at))
        })
    };
    // Only while all of them were running.
    let (quiet, busy) = (waits(quiet), waits(busy_from..ends[0]));
    for (name, slowdown) in [("median", busy.p50 / quiet.p50), ("p99", busy.p99 / quiet.p99)] {
        let failure = format!("small jobs' {name} was {slowdown:.2} times as long");
        verdict.require(options.untimed || slowdown <= MOST_SLOWDOWN, failure);
    }
    verdict.figure("small_job_ms", json!({ "quiet": quiet, "beside_downloads": busy }));
    let micros = ends[ends.len() - 1] - busy_from;
    verdict.figure("downloads_mb_s", (bytes * ends.len() as u64) / micros);
    Ok(())
}

/// Has the second user submit at a steady rate, and returns when the time is up.
async fn small_jobs(crowd: &mut Crowd, seconds: u64) -> Result<()> {
    let start = now_us();
    let at_us = |n| start + (n + 1) * 1_000_000 / SMALL_JOBS_PER_SECOND;
    let job = |n| Job { user: 1, at_us: at_us(n), ..Job::default() };
    crowd.submit((0..seconds * SMALL_JOBS_PER_SECOND).map(job)).await?;
    sleep_ms((start + seconds * 1_000_000).saturating_sub(now_us()) / 1000).await;
    Ok(())
}

/// Whether each folder has the file that a script with this label and size leaves.
pub(super) async fn are_right(dirs: Vec<PathBuf>, label: String, bytes: u64) -> Result<bool> {
    fn hash(dir: &Path) -> Result<String> {
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(fs::File::open(dir.join(task::RESULT_FILE))?)?;
        fs::remove_dir_all(dir)?;
        Ok(hasher.finalize().to_hex().to_string())
    }
    let mut hashes = JoinSet::new();
    hashes.spawn_blocking(move || Ok(task::noise_hash(&label, bytes)));
    for dir in dirs {
        hashes.spawn_blocking(move || hash(&dir));
    }
    let hashes = hashes.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    Ok(hashes.iter().all(|hash| *hash == hashes[0]))
}

fn own_peak_rss_mib() -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let kib =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    Ok(kib.context("no peak memory in /proc")?.parse::<u64>()? >> 10)
}
