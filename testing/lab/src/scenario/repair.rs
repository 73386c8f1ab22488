//! A node gets a new disk, which the others fill with absent workers' results, beside a live load.

use super::{Stage, Verdict, Waits, positive, round};
use crate::{
    harness::{Cluster, Crowd, Habits, PATIENCE, Shape, sleep_ms},
    record::now_us,
    task,
    workload::{Job, Script, Weights},
};
use anyhow::{Context, Result, ensure};
use std::{fs, ops::Range, os::unix::fs::MetadataExt, path::Path, time::Instant};

const MB: usize = 1_000_000;
/// These stay on. Each worker has a user of its own.
const LIVE_WORKERS: usize = 2;
/// Also longer than mirrors wait for a worker that has gone silent.
const CALM_MS: u64 = 17_000;
const STEP_MS: u64 = 50;

#[derive(clap::Args)]
pub struct Options {
    /// Of all the results together. The disk needs three times as much.
    #[arg(long, default_value_t = 1500, value_parser = positive)]
    mb: usize,
    #[arg(long, default_value_t = 25, value_parser = positive)]
    result_mb: usize,
    /// Those that are off.
    #[arg(long, default_value_t = 10, value_parser = positive)]
    workers: usize,
    /// Live jobs a second.
    #[arg(long, default_value_t = 100, value_parser = positive)]
    rate: usize,
    /// Pass however slow it is.
    #[arg(long)]
    untimed: bool,
}

pub async fn run(stage: &Stage, options: &Options) -> Result<Verdict> {
    let workers = LIVE_WORKERS + options.workers;
    let shape = Shape { workers, ..Shape::default() };
    let mut cluster = Cluster::start(&stage.programs, &stage.dir, shape).await?;
    let grants = Vec::from_iter((0..workers).map(|it| (it, it)));
    let mut crowd = Crowd::enrol(&cluster, Habits::new(workers, 2), &grants).await?;
    leave_results(&mut cluster, &mut crowd, options).await?;
    let disk_mb_s = disk_mb_s(&stage.dir.join("probe"), options.mb.div_ceil(3))?;

    stage.say("the workers with the results are off; timing live jobs in a calm");
    let calm_end_us = now_us() + CALM_MS * 1000;
    let calm = load(&mut crowd, options.rate, || now_us() > calm_end_us).await?;
    stage.say("a disk is replaced");
    let (dir, mut sizes) = (cluster.nodes[0].daemon.dir.join("mirror/blobs"), Vec::new());
    let is_over = std::cell::Cell::new(false);
    let chore = async {
        cluster.replace_disk(0).await?;
        cluster.until_all_clear().await.map(|()| is_over.set(true))
    };
    let watch = load(&mut crowd, options.rate, || {
        sizes.push((now_us(), allocated_bytes(&dir)));
        is_over.get()
    });
    let ((), repair) = tokio::try_join!(chore, watch)?;
    crowd.fetch_before(crowd.jobs.len()).await?;
    crowd.settle(&mut cluster, PATIENCE).await?;

    let (mut verdict, record) = (Verdict::default(), crowd.record()?);
    verdict.judge(&mut cluster, &crowd, &record).await?;
    let copied = sizes.last().context("the disk was never measured")?.1;
    let end_us = sizes.iter().rev().take_while(|it| it.1 == copied).last().map_or(0, |it| it.0);
    let start_us = sizes.iter().rfind(|it| it.1 == 0).map_or(repair.start, |it| it.0);
    let mb_s = copied as f64 / end_us.saturating_sub(start_us).max(1) as f64;
    let [before, during, copying] = [calm, repair.clone(), start_us..end_us].map(|span| {
        Waits::to_result(&record, |job| Some(crowd.jobs[job].at_us).filter(|at| span.contains(at)))
    });
    verdict.figure("copied_mb", round(copied as f64 / MB as f64));
    verdict.figure("copy_mb_s", round(mb_s));
    verdict.figure("disk_mb_s", round(disk_mb_s));
    verdict.figure("all_clear_after_s", round((repair.end - repair.start) as f64 / 1e6));
    verdict.figure("result_ms_before", before);
    verdict.figure("result_ms_until_all_clear", during);
    verdict.figure("result_ms_while_copying", copying);
    if !options.untimed {
        verdict.require(2.0 * mb_s >= disk_mb_s, "the copy ran at under half of the disk's rate");
        let added_ms = during.p99.max(copying.p99) - before.p99;
        verdict.require(added_ms < 1000.0, "live jobs took a second longer at p99");
    }
    Ok(verdict)
}

async fn leave_results(cluster: &mut Cluster, crowd: &mut Crowd, options: &Options) -> Result<()> {
    let popularity = Weights::zipf(options.workers, 1.0);
    let script = Some(Script { sleep_ms: 0, file_bytes: (options.result_mb * MB) as u64 });
    let job = |number| {
        let worker = LIVE_WORKERS + popularity.worker_of(number);
        Job { user: worker, worker, script, ..Job::default() }
    };
    crowd.submit((0..options.mb.div_ceil(options.result_mb)).map(job)).await?;
    ensure!(crowd.settle(cluster, PATIENCE).await?.open == 0, "the results do not come");
    for worker in &mut cluster.workers[LIVE_WORKERS..] {
        worker.daemon.wipe().await?;
    }
    cluster.until_all_clear().await
}

/// Submits jobs evenly until `is_over`, and returns from when until when.
async fn load(
    crowd: &mut Crowd,
    rate: usize,
    mut is_over: impl FnMut() -> bool,
) -> Result<Range<u64>> {
    let start_us = now_us();
    let mut times = (0..).map(|index| start_us + index * 1_000_000 / rate as u64).peekable();
    while !is_over() {
        let horizon_us = now_us() + 2000 * STEP_MS;
        let due = std::iter::from_fn(|| times.next_if(|&at_us| at_us < horizon_us));
        let job = |(number, at_us)| {
            let worker = number % LIVE_WORKERS;
            Job { user: worker, worker, at_us, ..Job::default() }
        };
        crowd.submit((crowd.jobs.len()..).zip(due).map(job)).await?;
        sleep_ms(STEP_MS).await;
    }
    Ok(start_us..now_us())
}

/// Of one file that is written in order, and then synced.
fn disk_mb_s(path: &Path, mb: usize) -> Result<f64> {
    let mut block = Vec::new();
    task::write_noise("probe", MB as u64, &mut block)?;
    let (mut file, start) = (fs::File::create(path)?, Instant::now());
    (0..mb).try_for_each(|_| std::io::Write::write_all(&mut file, &block))?;
    file.sync_all()?;
    let seconds = start.elapsed().as_secs_f64();
    fs::remove_file(path)?;
    Ok(mb as f64 / seconds)
}

/// A blob's file has its whole length from the first piece on.
fn allocated_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| allocated_bytes(&entry.path())).sum(),
        Err(_) => fs::symlink_metadata(path).map_or(0, |metadata| metadata.blocks() * 512),
    }
}
