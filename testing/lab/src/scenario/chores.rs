//! Every worker is off, with results and a queue, while the host does one chore after another.
//!
//! Each result must stay fetchable. In the end a zone is dark, and the workers return with their
//! own disks, old ones or none. Each must run its queue, with no pause but the one that it left with.
//! The owners of those whose disks went back must first give the dark zone's mirror up.

use super::{Mix, Stage, Verdict, positive, round};
use crate::{
    harness::{Cluster, Crowd, Habits, PATIENCE, Shape, until},
    proxy::Faults,
    record::{Event, State, now_us},
    workload::{Job, Script},
};
use anyhow::{Result, ensure};
use sealrun_worker::Command;
use std::{collections::BTreeSet, path::PathBuf, time::Instant};

const ZONES: usize = 3;
const USERS: usize = 20;
const QUEUED_PER_WORKER: usize = 3;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 30, value_parser = positive)]
    workers: usize,
    /// How many they run before they are switched off.
    #[arg(long, default_value_t = 1500, value_parser = positive)]
    jobs: usize,
    /// The cluster grows from three nodes to so many, and shrinks to the three newest.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u8).range(3..))]
    most_nodes: u8,
}

struct Site<'a> {
    stage: &'a Stage,
    cluster: Cluster,
    crowd: Crowd,
    verdict: Verdict,
}

pub async fn run(stage: &Stage, options: &Options) -> Result<Verdict> {
    let (workers, spare_nodes) = (options.workers, usize::from(options.most_nodes) - 3);
    let shape = Shape {
        workers,
        spare_nodes,
        zones: ZONES,
        reagent_task: true,
        faults: Some(Faults::default()),
        tape: true,
        ..Shape::default()
    };
    let cluster = Cluster::start(&stage.programs, &stage.dir, shape).await?;
    let mix = Mix::new(USERS, workers);
    let crowd = Crowd::enrol(&cluster, Habits::new(USERS, 2), &mix.owners.grants()).await?;
    let mut site = Site { stage, cluster, crowd, verdict: Verdict::default() };
    site.work_and_switch_off(&mix, options.jobs).await?;

    let replace = async |it: &mut Cluster, node| {
        it.eject(node).await?;
        it.replace_disk(node).await
    };
    site.time("every_disk_replaced", 0..3, replace).await?;
    site.time("grown", 0..1, async |it, _| it.add_nodes(spare_nodes).await).await?;
    for zone in 0..ZONES {
        site.darken(zone).await?;
        site.cluster.start_all()?;
        site.cluster.until_all_clear().await?;
    }
    site.time("shrunk", 0..spare_nodes, async |it, node| it.retire(node).await).await?;
    let nodes = spare_nodes..spare_nodes + 3;
    site.time("every_node_rebooted", nodes, async |it, node| it.reboot(node).await).await?;
    site.darken(0).await?;
    site.bring_workers_back().await?;

    let Site { mut cluster, mut crowd, mut verdict, .. } = site;
    crowd.settle(&mut cluster, PATIENCE).await?;
    for (_, worker) in cluster.workers.iter_mut().enumerate().filter(|(index, _)| index % 3 != 0) {
        worker.take_back_mirrors().await?;
    }
    cluster.start_all()?;
    cluster.until_all_clear().await?;
    let findings = stage.conclude(&mut cluster, &mut crowd, &mut verdict).await?;
    let interrupted = findings.count(State::Interrupted);
    verdict.require(interrupted == 0, format!("{interrupted} jobs were interrupted"));
    Ok(verdict)
}

impl Site<'_> {
    async fn work_and_switch_off(&mut self, mix: &Mix, jobs: usize) -> Result<()> {
        let Self { cluster, crowd, .. } = self;
        let workers = cluster.workers.len();
        for index in 0..workers {
            cluster.workers[index].daemon.back_up(&backup(cluster, index)).await?;
        }
        let reagent = |number: usize| Job {
            script: Some(Script { sleep_ms: 0, file_bytes: 500_000 }),
            require_key: true,
            ..mix.owners.job(number, number % workers)
        };
        crowd.submit(mix.jobs(0, jobs, now_us(), 1.0)).await?;
        crowd.submit((0..workers).map(reagent)).await?;
        ensure!(crowd.settle(cluster, PATIENCE).await?.open == 0, "the first jobs do not end");
        for worker in &cluster.workers {
            worker.admin(Command::Pause { task: None }).await?;
        }
        let (first, queued) = (crowd.jobs.len(), workers * QUEUED_PER_WORKER);
        crowd.submit((0..queued).map(reagent)).await?;
        until("the queued jobs have their receipts", async || {
            let record = crowd.record()?.into_iter().filter(|entry| entry.job >= first);
            let receipts = record.filter(|entry| matches!(entry.event, Event::Receipt { .. }));
            Ok(BTreeSet::from_iter(receipts.map(|entry| entry.job)).len() == queued)
        })
        .await?;
        for worker in &mut cluster.workers {
            worker.daemon.kill().await?;
        }
        cluster.until_all_clear().await
    }

    /// Does the chore for each node in turn, with the all-clear after each.
    async fn time(
        &mut self,
        name: &str,
        nodes: std::ops::Range<usize>,
        chore: impl AsyncFn(&mut Cluster, usize) -> Result<()>,
    ) -> Result<()> {
        let start = Instant::now();
        for node in nodes {
            chore(&mut self.cluster, node).await?;
            self.cluster.until_all_clear().await?;
        }
        self.verdict.figure(&format!("{name}_s"), round(start.elapsed().as_secs_f64()));
        self.fetch_every_result(&name.replace('_', " ")).await
    }

    async fn darken(&mut self, zone: usize) -> Result<()> {
        for node in self.cluster.nodes.iter_mut().skip(zone).step_by(ZONES) {
            node.daemon.kill().await?;
        }
        self.fetch_every_result(&format!("zone {zone} is dark")).await
    }

    async fn fetch_every_result(&mut self, state: &str) -> Result<()> {
        self.stage.say(format!("{state}; fetching every large result"));
        let queued = self.cluster.workers.len() * QUEUED_PER_WORKER;
        self.crowd.fetch_before(self.crowd.jobs.len() - queued).await?;
        let is_done = async || Ok(self.crowd.report().await?.open == queued as u64);
        until(&format!("every result is fetched ({state})"), is_done).await
    }

    async fn bring_workers_back(&mut self) -> Result<()> {
        self.stage.say("the workers return");
        let cluster = &mut self.cluster;
        let mut owners = Vec::new();
        for index in 0..cluster.workers.len() {
            let backup = backup(cluster, index);
            owners
                .extend((index % 3 != 0).then(|| cluster.workers[index].give_up_silent_mirrors()));
            match index % 3 {
                0 => {}
                1 => cluster.workers[index].daemon.restore(&backup).await?,
                _ => {
                    cluster.workers[index].daemon.wipe().await?;
                    cluster.recover(index).await?;
                }
            }
            cluster.workers[index].daemon.start()?;
        }
        for (index, worker) in cluster.workers.iter().enumerate() {
            let status = async || worker.admin(Command::Status).await;
            until("a worker serves", async || Ok(status().await?["state"] == "serving")).await?;
            let pauses = status().await?["pauses"].take();
            let has_only_its_own = pauses.as_array().is_some_and(|it| it.len() == 1);
            self.verdict.require(has_only_its_own, format!("worker {index} has pauses {pauses}"));
            worker.admin(Command::Resume { pause: None, task: None }).await?;
        }
        owners.iter().for_each(|owner| owner.abort());
        Ok(())
    }
}

fn backup(cluster: &Cluster, worker: usize) -> PathBuf {
    cluster.dir.join(format!("backup{worker}"))
}
