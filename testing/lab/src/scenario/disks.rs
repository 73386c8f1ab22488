//! One machine or disk fails, under load, while all that clients ever sent is replayed in a loop.

use super::{Mix, Stage, Verdict, Waits, positive};
use crate::{
    harness::{Cluster, Crowd, Habits, Shape, journal_status, remove, sleep_ms, until},
    proxy::{Faults, Forger},
    record::{State, now_us},
};
use anyhow::{Context, Result};
use clap::ValueEnum;
use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

const USERS: usize = 40;
/// The busiest worker, whose disk is the one that fails.
const VICTIM: usize = 0;
/// A node stays dead or frozen for this many beats.
const ABSENCE_BEATS: u64 = 5;

#[derive(clap::Args)]
pub struct Options {
    /// Which cases to run [default: all].
    #[arg(value_enum)]
    cases: Vec<Case>,
    #[arg(long, default_value_t = 20, value_parser = positive)]
    workers: usize,
    /// Jobs a second.
    #[arg(long, default_value_t = 250, value_parser = positive)]
    rate: usize,
    /// The time between the steps of a case.
    #[arg(long, default_value_t = 2000)]
    beat_ms: u64,
    /// Lose, replay and reorder no message, so that waits show the cost of the failure alone.
    #[arg(long)]
    calm: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Case {
    /// A worker comes back with an old copy of its disk.
    WorkerRolledBack,
    /// A worker comes back with zeros in the middle of its journal.
    WorkerDamaged,
    /// A worker's disk is lost, and its owner rebuilds it.
    WorkerWiped,
    /// A copy of a running worker is started beside it.
    WorkerCloned,
    /// A node comes back empty. Later a worker is rebuilt with its help.
    MirrorWiped,
    /// A node comes back with an old disk. Later a worker is rebuilt with its help.
    MirrorRolledBack,
    /// One of three nodes dies.
    NodeKilled,
    /// One of three nodes freezes.
    NodeFrozen,
    /// A relay of one node comes back empty. Later a worker is rebuilt from it.
    OnlyRelayWiped,
    /// Two nodes join, and two are drained and wiped. Later a worker is rebuilt.
    NodesReplaced,
    /// Each node in turn is stopped politely and started again.
    RollingRestart,
    /// All mirrors deny what they confirmed and grant old terms again, as the workers restart.
    MirrorsLie,
    /// All mirrors forge and replay replies, and claim that each worker has a rival.
    MirrorsForge,
}

struct Trial<'a> {
    options: &'a Options,
    cluster: Cluster,
    crowd: Crowd,
    mix: Mix,
    verdict: Verdict,
    /// Jobs have been planned up to this time.
    loaded_until_us: u64,
    /// Whether a worker was killed or fenced, which alone may interrupt a job.
    worker_harmed: bool,
    /// When the node was away, in the cases that time that.
    absence_us: std::ops::Range<u64>,
}

pub async fn run(stage: &Stage, options: &Options) -> Result<Verdict> {
    let cases = if options.cases.is_empty() { Case::value_variants() } else { &options.cases };
    let mut overall = Verdict::default();
    for &case in cases {
        let name = case.to_possible_value().context("every case has a name")?.get_name().to_owned();
        stage.say(&name);
        let dir = stage.dir.join(&name);
        fs::create_dir(&dir)?;
        let verdict = try_case(stage, &dir, options, case).await.unwrap_or_else(Verdict::of_error);
        stage.say(verdict.to_json());
        if verdict.failures().is_empty() && !stage.keep {
            remove(&dir).await?;
        }
        overall.require(
            verdict.failures().is_empty(),
            format!("{name}: {}", verdict.failures().join("; ")),
        );
        overall.figure(&name, verdict.to_json());
    }
    Ok(overall)
}

async fn try_case(stage: &Stage, dir: &Path, options: &Options, case: Case) -> Result<Verdict> {
    let shape = Shape {
        nodes: if case == Case::OnlyRelayWiped { 1 } else { 3 },
        workers: options.workers,
        faults: Some(if options.calm { Faults::default() } else { Faults::unreliable() }),
        seed: options.seed,
        tape: true,
        ..Shape::default()
    };
    let cluster = Cluster::start(&stage.programs, dir, shape).await?;
    let mix = Mix::new(USERS, options.workers);
    let crowd = Crowd::enrol(&cluster, Habits::new(USERS, 2), &mix.owners.grants()).await?;
    let replayer = cluster.replay_in_a_loop().await?;
    // Jobs with keys wait for the owner once every mirror has lost entries.
    let has_gaps = matches!(case, Case::OnlyRelayWiped | Case::MirrorsLie);
    let owners = cluster.workers.iter().filter(|_| has_gaps).map(|it| it.resume_after_gaps());
    let owners = Vec::from_iter(owners);
    let verdict = Verdict::default();
    let mut trial = Trial {
        options,
        cluster,
        crowd,
        mix,
        verdict,
        loaded_until_us: 0,
        worker_harmed: false,
        absence_us: 0..0,
    };
    trial.beat().await?;
    trial.harm(case).await?;
    trial.beat().await?;
    drop(replayer);

    let Trial { mut cluster, mut crowd, mut verdict, worker_harmed, absence_us, .. } = trial;
    let findings = stage.conclude(&mut cluster, &mut crowd, &mut verdict).await;
    owners.iter().for_each(|owner| owner.abort());
    let findings = findings?;
    let interrupted = findings.count(State::Interrupted);
    verdict
        .require(worker_harmed || interrupted == 0, format!("{interrupted} jobs were interrupted"));
    if !absence_us.is_empty() {
        let arrival = |job: usize| Some(crowd.jobs[job].at_us).filter(|at| absence_us.contains(at));
        verdict.figure("receipt_ms_while_away", Waits::to_answer(&crowd.record()?, arrival));
    }
    Ok(verdict)
}

impl Trial<'_> {
    async fn harm(&mut self, case: Case) -> Result<()> {
        let backup = self.cluster.dir.join("backup");
        match case {
            Case::WorkerRolledBack => {
                self.cluster.workers[VICTIM].daemon.back_up(&backup).await?;
                for _ in 0..2 {
                    self.beat().await?;
                    self.cluster.workers[VICTIM].daemon.restore(&backup).await?;
                    self.revive_victim().await?;
                }
            }
            Case::WorkerDamaged => {
                let victim = &mut self.cluster.workers[VICTIM].daemon;
                victim.kill().await?;
                damage(&victim.dir.join("journal"))?;
                self.revive_victim().await?;
                let repair = self.cluster.workers[VICTIM].journal().await?["repair"].take();
                self.verdict.require(
                    repair["kind"] == "damage",
                    format!("the damage was reported as {repair}"),
                );
            }
            Case::WorkerWiped => self.rebuild_victim().await?,
            Case::WorkerCloned => self.clone_victim().await?,
            Case::MirrorWiped | Case::OnlyRelayWiped => {
                self.cluster.nodes[0].daemon.wipe().await?;
                self.rely_on_first_node().await?;
            }
            Case::MirrorRolledBack => {
                self.cluster.nodes[0].daemon.back_up(&backup).await?;
                self.beat().await?;
                self.cluster.nodes[0].daemon.restore(&backup).await?;
                self.rely_on_first_node().await?;
            }
            Case::NodeKilled => {
                self.cluster.nodes[0].daemon.kill().await?;
                self.endure_absence().await?;
            }
            Case::NodeFrozen => {
                self.cluster.nodes[0].daemon.pause()?;
                self.endure_absence().await?;
                self.cluster.nodes[0].daemon.resume()?;
            }
            Case::NodesReplaced => self.replace_nodes().await?,
            Case::RollingRestart => {
                for index in 0..self.cluster.nodes.len() {
                    self.cluster.nodes[index].daemon.terminate().await?;
                    self.cluster.start_all()?;
                    self.beat().await?;
                }
            }
            Case::MirrorsLie => self.lie(&backup).await?,
            Case::MirrorsForge => self.forge(&backup).await?,
        }
        Ok(())
    }

    /// Lets one beat pass, and plans jobs for the two after it, so that every step meets traffic.
    async fn beat(&mut self) -> Result<()> {
        let from_us = self.loaded_until_us.max(now_us());
        self.loaded_until_us = now_us() + 3000 * self.options.beat_ms;
        let seconds = self.loaded_until_us.saturating_sub(from_us) as f64 / 1e6;
        let count = (seconds * self.options.rate as f64) as usize;
        self.crowd.submit(self.mix.jobs(self.crowd.jobs.len(), count, from_us, seconds)).await?;
        sleep_ms(self.options.beat_ms).await;
        self.cluster.check_alive()
    }

    async fn endure_absence(&mut self) -> Result<()> {
        let start_us = now_us();
        for _ in 0..ABSENCE_BEATS {
            self.beat().await?;
        }
        self.absence_us = start_us..now_us();
        self.cluster.workers[VICTIM].until_mirrored(2).await
    }

    async fn revive_victim(&mut self) -> Result<()> {
        self.worker_harmed = true;
        self.cluster.workers[VICTIM].daemon.start()?;
        self.cluster.until_serving().await
    }

    async fn rebuild_victim(&mut self) -> Result<()> {
        self.cluster.workers[VICTIM].daemon.wipe().await?;
        self.cluster.recover(VICTIM).await?;
        self.revive_victim().await
    }

    /// Once node 0 has caught up, no majority can be had without it.
    async fn rely_on_first_node(&mut self) -> Result<()> {
        self.cluster.start_all()?;
        self.beat().await?;
        self.beat().await?;
        self.cluster.until_serving().await?;
        self.beat().await?;
        if let Some(node) = self.cluster.nodes.get_mut(1) {
            node.daemon.kill().await?;
        }
        let owner = self.cluster.workers[VICTIM].give_up_silent_mirrors();
        self.rebuild_victim().await?;
        owner.abort();
        self.beat().await?;
        self.cluster.workers[VICTIM].take_back_mirrors().await?;
        self.cluster.start_all()
    }

    async fn clone_victim(&mut self) -> Result<()> {
        let victim = &mut self.cluster.workers[VICTIM].daemon;
        let clone = victim.clone_to(victim.dir.with_file_name("clone")).await?;
        self.beat().await?;
        let mut original = std::mem::replace(&mut self.cluster.workers[VICTIM].daemon, clone);
        self.revive_victim().await?;
        // The second round shows that a restart does not lift the fence.
        for _ in 0..2 {
            self.beat().await?;
            let stopped = async || {
                Ok(original.reap() || journal_status(&original.dir).await?["phase"] == "fenced")
            };
            until("the original is fenced", stopped).await?;
            original.restart().await?;
        }
        self.beat().await?;
        self.cluster.until_serving().await
    }

    async fn replace_nodes(&mut self) -> Result<()> {
        self.cluster.add_nodes(2).await?;
        for index in [0, 1] {
            self.beat().await?;
            self.cluster.drain(index).await?;
            self.cluster.nodes[index].daemon.wipe().await?;
        }
        self.beat().await?;
        self.rebuild_victim().await
    }

    async fn lie(&mut self, backup: &Path) -> Result<()> {
        let backup = |index: usize| backup.with_extension(index.to_string());
        for (index, node) in self.cluster.nodes.iter().enumerate() {
            node.daemon.back_up(&backup(index)).await?;
        }
        self.worker_harmed = true;
        for _ in 0..3 {
            self.beat().await?;
            for worker in &mut self.cluster.workers {
                worker.daemon.kill().await?;
            }
            for (index, node) in self.cluster.nodes.iter_mut().enumerate() {
                node.daemon.restore(&backup(index)).await?;
            }
            self.cluster.start_all()?;
            self.cluster.until_serving().await?;
        }
        Ok(())
    }

    /// No worker is harmed, so none may stop and no job may be interrupted.
    async fn forge(&mut self, backup: &Path) -> Result<()> {
        let (time, mut forgers) = (Duration::from_millis(4 * self.options.beat_ms), Vec::new());
        for (index, node) in self.cluster.nodes.iter().enumerate() {
            let copy = backup.with_extension(index.to_string());
            node.daemon.back_up(&copy).await?;
            let forger = Forger::open(&copy.join("mirror"))?;
            forgers.push(forger.serve(format!("ws://{}", node.address), time));
        }
        let term = |journal: serde_json::Value| journal["term"].as_u64();
        let before = term(self.cluster.workers[VICTIM].journal().await?);
        let forging = tokio::spawn(futures_util::future::join_all(forgers));
        while !forging.is_finished() {
            self.beat().await?;
        }
        self.verdict.figure("forged_replies", forging.await?.iter().sum::<u64>());
        let victim = &self.cluster.workers[VICTIM];
        let has_outbid = async || Ok(term(victim.journal().await?) > before);
        until("the worker bids above its supposed rival", has_outbid).await?;
        self.cluster.until_serving().await
    }
}

/// Zeroes 4 KiB of the largest segment, half-way through the part that holds data.
fn damage(journal: &Path) -> Result<()> {
    let used = |path: &PathBuf| fs::read(path).ok()?.iter().rposition(|&byte| byte != 0);
    let files = fs::read_dir(journal)?.flatten().map(|entry| entry.path());
    let files = files.filter(|path| path.extension().is_some_and(|it| it == "log"));
    let (used, path) =
        files.filter_map(|path| Some((used(&path)?, path))).max().context("no journal")?;
    Ok(fs::File::options().write(true).open(path)?.write_all_at(&[0; 4096], used as u64 / 2)?)
}
