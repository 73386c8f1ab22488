//! Storms of replays must write nothing, and must hardly slow real jobs.

use super::{Options, USERS};
use crate::{
    harness::{Cluster, Crowd, PATIENCE, sleep_ms},
    record::now_us,
    scenario::{Verdict, Waits, round},
    workload::Job,
};
use anyhow::Result;
use serde_json::{Value, json};
use std::collections::HashSet;

const REPLAYS_PER_SECOND: usize = 20_000;
const JOBS_PER_SECOND: usize = 250;
/// Calm and stormy spells alternate, so that other load on the machine falls on both alike.
const SPELLS: usize = 25;
const CLOCKS_SETTLE_MS: u64 = 6000;
const SLOWDOWN_LIMIT: f64 = 1.1;

/// The workers have just been restarted, so the first storm opens every old session again.
pub async fn run(
    cluster: &mut Cluster,
    crowd: &mut Crowd,
    options: &Options,
    verdict: &mut Verdict,
) -> Result<()> {
    let (tape, stranger) = (cluster.tape()?, cluster.stranger().await?);
    let mut datagrams = tape.0.iter().cycle();
    let rate = REPLAYS_PER_SECOND as f64;

    // Their clocks have just changed too, which they journal 3 s later with no request at all.
    sleep_ms(CLOCKS_SETTLE_MS).await;
    let before = last_entries(cluster).await?;
    let answers = stranger.play(datagrams.by_ref().take(options.replays), rate).await?;
    verdict.require(last_entries(cluster).await? == before, "replays caused a journal write");
    verdict.require(answers > 0, "no replay reached a worker");

    let per_spell = options.replays.div_ceil(SPELLS);
    let jobs = (per_spell * JOBS_PER_SECOND).div_ceil(REPLAYS_PER_SECOND);
    let (first, mut stormy) = (crowd.jobs.len(), HashSet::new());
    for spell in 0..2 * SPELLS {
        let (start_us, numbers) = (now_us() + 10_000, crowd.jobs.len()..crowd.jobs.len() + jobs);
        let at_us = |index: usize| start_us + (index * 1_000_000 / JOBS_PER_SECOND) as u64;
        let job = |index| Job {
            user: index / 2 % USERS,
            worker: index % 2,
            at_us: at_us(index),
            ..Job::default()
        };
        crowd.submit((0..jobs).map(job)).await?;
        if spell % 2 == 1 {
            stormy.extend(numbers);
            stranger.play(datagrams.by_ref().take(per_spell), rate).await?;
        } else {
            sleep_ms((per_spell * 1000 / REPLAYS_PER_SECOND) as u64).await;
        }
        crowd.settle(cluster, PATIENCE).await?;
    }
    let record = crowd.record()?;
    let [calm, stormy] = [false, true].map(|in_storm| {
        let wanted = |job: usize| job >= first && stormy.contains(&job) == in_storm;
        Waits::to_result(&record, |job| wanted(job).then_some(crowd.jobs[job].at_us))
    });
    let slowdown = round(stormy.p50 / calm.p50);
    verdict.require(
        options.untimed || slowdown <= SLOWDOWN_LIMIT,
        format!("replays slowed jobs {slowdown} times"),
    );
    let figures = json!({
        "captured": tape.0.len(),
        "replays": options.replays,
        "answers": answers,
        "calm_result_ms": calm,
        "stormy_result_ms": stormy,
        "slowdown": slowdown,
    });
    verdict.figure("storm", figures);
    Ok(())
}

async fn last_entries(cluster: &Cluster) -> Result<Vec<Value>> {
    let mut entries = Vec::new();
    for worker in &cluster.workers {
        entries.push(worker.journal().await?["last_seq"].take());
    }
    Ok(entries)
}
