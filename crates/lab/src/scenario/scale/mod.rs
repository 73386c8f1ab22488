//! Measurements of size and of failover: see `docs/scale.md`.
//!
//! [`shard`] and [`echo`] use a relay that is already running, so that many machines can load the
//! same one. [`merge`] adds up what they print.

pub mod echo;
pub mod failover;
pub mod footprint;
mod histogram;
pub mod merge;
mod plan;
pub mod shard;
pub mod site;

use super::{Stage, Verdict};
use crate::harness::sleep_ms;
use anyhow::{Context, Result};
use std::{
    io::ErrorKind,
    path::PathBuf,
    time::{Duration, SystemTime},
};

#[derive(clap::Subcommand)]
pub enum Scenario {
    /// Times receipts under a steady load while one of three nodes dies or freezes.
    Failover(failover::Options),
    /// Measures an idle worker's memory, and its restart with a long journal.
    Footprint(footprint::Options),
    /// Runs a whole flood and its relay on this machine, with workers that share processes.
    Site(site::Options),
    /// Runs one machine's share of a flood against a relay that is already running.
    Shard(shard::Options),
    /// Runs one machine's share of a load of bare messages on a relay that is already running.
    Echo(echo::Options),
    /// Adds up what `shard` or `echo` printed on each machine.
    Merge(merge::Options),
}

/// What the machines of one run are all told.
#[derive(clap::Args)]
struct Rendezvous {
    /// A node of the relay, as ws://HOST:PORT. Repeat it for each. They must ask for no token.
    #[arg(long = "relay", value_name = "URL", required = true)]
    relays: Vec<String>,
    /// Once ready, wait for this file, and start at the Unix time that it holds [default: at once].
    #[arg(long, value_name = "FILE")]
    start_file: Option<PathBuf>,
}

impl Scenario {
    pub async fn run(&self, stage: &Stage) -> Result<Verdict> {
        match self {
            Self::Failover(options) => failover::run(stage, options).await,
            Self::Footprint(options) => footprint::run(stage, options).await,
            Self::Site(options) => site::run(stage, options).await,
            Self::Shard(options) => shard::run(stage, options).await,
            Self::Echo(options) => echo::run(stage, options).await,
            Self::Merge(options) => merge::run(options),
        }
    }
}

impl Rendezvous {
    /// Returns at the start. Being late fails the run, as the machines would not load the relay
    /// together.
    async fn meet(&self, stage: &Stage, verdict: &mut Verdict) -> Result<()> {
        stage.say("ready");
        let Some(path) = &self.start_file else { return Ok(()) };
        let text = loop {
            match std::fs::read_to_string(path) {
                Ok(text) if !text.is_empty() => break text,
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => sleep_ms(100).await,
            }
        };
        let start = Duration::from_secs(text.trim().parse().context("bad start time")?);
        match start.checked_sub(SystemTime::UNIX_EPOCH.elapsed()?) {
            Some(left) => tokio::time::sleep(left).await,
            None => verdict.require(false, "the start time had passed before this was ready"),
        }
        Ok(())
    }
}
