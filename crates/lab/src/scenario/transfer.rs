//! One large result must arrive whole although the relay restarts in the middle of its download.

use super::{Stage, Verdict, Waits, positive, round};
use crate::{
    harness::{Cluster, Crowd, Habits, PATIENCE, Shape, sleep_ms},
    proxy::Faults,
    record::{State, now_us},
    workload::{Job, Script},
};
use anyhow::{Result, ensure};
use std::time::Instant;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 2048, value_parser = positive)]
    mib: usize,
    #[arg(long, default_value_t = 1, value_parser = positive)]
    nodes: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub async fn run(stage: &Stage, &Options { mib, nodes, seed }: &Options) -> Result<Verdict> {
    let faults = Some(Faults::unreliable());
    let shape = Shape { nodes, workers: 1, faults, seed, ..Shape::default() };
    let mut cluster = Cluster::start(&stage.programs, &stage.dir, shape).await?;
    let mut crowd = Crowd::enrol(&cluster, Habits::new(1, 1), &[(0, 0)]).await?;
    let (file_bytes, start_us) = ((mib as u64) << 20, now_us());
    crowd
        .submit([Job { script: Some(Script { sleep_ms: 0, file_bytes }), ..Job::default() }])
        .await?;

    let start = Instant::now();
    let mut report = crowd.report().await?;
    while report.fetched_bytes < file_bytes / 3 && report.open > 0 {
        ensure!(start.elapsed() < 5 * PATIENCE, "the download does not get under way");
        cluster.check_alive()?;
        sleep_ms(2).await;
        report = crowd.report().await?;
    }
    for node in &mut cluster.nodes {
        node.daemon.kill().await?;
    }
    sleep_ms(1000).await;
    let at_restart = crowd.report().await?.fetched_bytes;
    stage.say(format!("the relay died with {} MiB downloaded", at_restart >> 20));
    cluster.start_all()?;
    let report = crowd.settle(&mut cluster, PATIENCE).await?;

    let mut verdict = Verdict::default();
    let record = crowd.record()?;
    let findings = verdict.judge(&mut cluster, &crowd, &record).await?;
    let overhead = report.received_bytes as f64 / file_bytes as f64;
    verdict.require(findings.count(State::Succeeded) == 1, "the job did not succeed");
    verdict.require(at_restart < file_bytes, "the download was over before the relay died");
    verdict.require(overhead < 1.25, "the download started again");
    verdict.figure("mib_at_restart", at_restart >> 20);
    verdict.figure("received_per_byte", round(overhead));
    verdict.figure("seconds", round(Waits::to_result(&record, |_| Some(start_us)).max / 1e3));
    Ok(verdict)
}
