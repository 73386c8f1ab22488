//! What a pool costs: on a sweep, on trivial jobs, and on a single job.

mod own;
mod peer;
mod plan;

use super::{Stage, Verdict, positive, round};
use crate::harness::{Cluster, CpuSnapshot, sleep_ms};
use anyhow::{Context, Result, ensure};
use plan::{Action, Plan, Step};
use serde_json::json;
use std::{fs, path::PathBuf, time::Duration};
use tokio::time::{Instant, sleep_until};

/// Between single jobs, so that no commit of the last one is still under way.
const REST_MS: u64 = 300;

#[derive(clap::Subcommand)]
pub enum Scenario {
    /// Times a heavy-tailed sweep on a pool of unequal machines, against a perfect dispatcher.
    Sweep {
        #[command(flatten)]
        plan: plan::Options,
        #[command(flatten)]
        system: System,
    },
    /// Times a pool on jobs that end at once.
    PoolRate {
        #[arg(long, default_value_t = 50, value_parser = positive)]
        machines: usize,
        #[arg(long, default_value_t = 4, value_parser = positive)]
        slots: usize,
        #[arg(long, default_value_t = 50_000, value_parser = positive)]
        jobs: usize,
        #[command(flatten)]
        system: System,
    },
    /// Times single jobs on an idle pool, in turn with single jobs on one of its members.
    PoolIdle {
        #[arg(long, default_value_t = 21, value_parser = positive)]
        pairs: usize,
        #[command(flatten)]
        line: Line,
    },
}

#[derive(clap::Args)]
pub struct System {
    /// Measure another scheduler, through this program of bench/sweep.
    #[arg(long)]
    peer: Option<PathBuf>,
    #[command(flatten)]
    line: Line,
}

#[derive(clap::Args, Clone, Copy)]
pub struct Line {
    /// Between each party and the relay, or a peer's server.
    #[arg(long, default_value_t = 40)]
    rtt_ms: u64,
    /// What each job prints.
    #[arg(long, default_value_t = 64)]
    bytes: u64,
}

impl Scenario {
    pub async fn run(&self, stage: &Stage) -> Result<Verdict> {
        match self {
            Self::Sweep { plan, system } => {
                let plan = Plan::new(plan);
                ensure!(plan.slots.len() > 1, "a sweep needs two machines or more");
                let (mut verdict, seconds) = system.measure(stage, &plan).await?;
                let (perfect_ms, killed) = plan.perfect();
                let perfect = perfect_ms as f64 / 1e3;
                verdict.figure("perfect", json!({ "seconds": perfect, "interrupted": killed }));
                verdict.figure("ratio", round(seconds / perfect));
                Ok(verdict)
            }
            &Self::PoolRate { machines, slots, jobs, ref system } => {
                let plan = Plan {
                    slots: vec![slots; machines],
                    jobs_ms: vec![0; jobs],
                    steps: Vec::new(),
                };
                let (mut verdict, seconds) = system.measure(stage, &plan).await?;
                verdict.figure("jobs_per_s", (jobs as f64 / seconds).round());
                Ok(verdict)
            }
            Self::PoolIdle { pairs, line } => single_jobs(stage, *pairs, *line).await,
        }
    }
}

impl System {
    /// Also returns the seconds from the submission until the user knows of the last end.
    async fn measure(&self, stage: &Stage, plan: &Plan) -> Result<(Verdict, f64)> {
        let (mut verdict, jobs) = (Verdict::default(), plan.jobs_ms.len());
        let (seconds, interrupted) = if let Some(program) = &self.peer {
            let (mut peer, mut answers) = peer::start(stage, program, plan, self.line).await?;
            peer.tell("go").await?;
            let played = play(plan, answers.unsuccessful(), async |it| peer.tell(it).await).await?;
            peer.finish().await?;
            played
        } else {
            let (mut machines, user) = own::start(stage, &plan.slots, self.line).await?;
            let before = cpu_seconds(&machines.cluster)?;
            let work = user.run(Cluster::POOL, 0..jobs, |job| plan.jobs_ms[job]);
            let played = play(plan, work, async |step| machines.take(step).await).await?;
            if plan.steps.is_empty() {
                let after = cpu_seconds(&machines.cluster)?;
                let [nodes, members, host] = [0, 1, 2].map(|it| round(after[it] - before[it]));
                verdict
                    .figure("cpu_s", json!({ "nodes": nodes, "members": members, "host": host }));
            }
            machines.await_stops().await?;
            played
        };
        let starts = starts(stage, jobs)?;
        let repeated = starts.iter().filter(|&&it| it > 1).count();
        let unstarted = Vec::from_iter((0..jobs).filter(|&job| starts[job] == 0));
        let has_cuts = plan.steps.iter().any(|it| it.action == Action::CutPower);
        // The peers do not promise this.
        verdict.require(repeated == 0 || self.peer.is_some(), "jobs started twice");
        verdict.require(has_cuts || interrupted.is_empty(), "jobs were lost without a power cut");
        verdict.require(
            unstarted.iter().all(|job| interrupted.contains(job)),
            "jobs succeeded without running",
        );
        verdict.figure("seconds", round(seconds));
        verdict.figure("started_twice", repeated);
        verdict.figure("interrupted", interrupted.len());
        verdict.figure("interrupted_without_running", unstarted.len());
        Ok((verdict, seconds))
    }
}

/// Times `work`, and takes the plan's steps meanwhile.
async fn play<T>(
    plan: &Plan,
    work: impl Future<Output = Result<T>>,
    mut take: impl AsyncFnMut(Step) -> Result<()>,
) -> Result<(f64, T)> {
    let began = Instant::now();
    let timed = async { work.await.map(|it| (began.elapsed().as_secs_f64(), it)) };
    let steps = async {
        for &step in &plan.steps {
            sleep_until(began + Duration::from_millis(step.at_ms)).await;
            take(step).await?;
        }
        Ok(())
    };
    Ok(tokio::try_join!(timed, steps)?.0)
}

async fn single_jobs(stage: &Stage, pairs: usize, line: Line) -> Result<Verdict> {
    let (_machines, user) = own::start(stage, &[4; 3], line).await?;
    let (workers, mut waits) = ([&Cluster::member_name(0), Cluster::POOL], [vec![], vec![]]);
    for job in 0..2 * pairs {
        sleep_ms(REST_MS).await;
        let began = Instant::now();
        let interrupted = user.run(workers[job % 2], job..job + 1, |_| 0).await?;
        waits[job % 2].push(began.elapsed());
        ensure!(interrupted.is_empty(), "job {job} was interrupted");
    }
    let [named, pool] = waits.map(|mut all| {
        all.sort();
        round(all[pairs / 2].as_secs_f64() * 1e3)
    });
    let mut verdict = Verdict::default();
    let is_once = starts(stage, 2 * pairs)?.iter().all(|&it| it == 1);
    verdict.require(is_once, "a job did not start exactly once");
    verdict.figure("median_ms", json!({ "named": named, "pool": pool }));
    verdict.figure("added_round_trips", round((pool - named) / line.rtt_ms as f64));
    Ok(verdict)
}

/// How often each job has started, by the tasks' own count.
fn starts(stage: &Stage, jobs: usize) -> Result<Vec<u32>> {
    let mut starts = vec![0; jobs];
    for label in fs::read_to_string(stage.dir.join("counter"))?.lines() {
        *starts.get_mut(label.parse::<usize>()?).context("a job ran that nobody submitted")? += 1;
    }
    Ok(starts)
}

/// Of the nodes, of the members with their tasks, and of the pool's host.
fn cpu_seconds(cluster: &Cluster) -> Result<[f64; 3]> {
    let snapshot = CpuSnapshot::take()?;
    let [nodes, workers] = cluster.cpu_seconds(&snapshot);
    let host = cluster.workers.last().context("no host")?.daemon.cpu_seconds(&snapshot);
    Ok([nodes, workers - host, host])
}
