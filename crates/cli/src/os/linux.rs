//! The commands that need Linux.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use clap::Subcommand;
use sealrun_protocol::{Identity, Rng};

use crate::commands::doctor::{Finding, finding, folder, relays, warning};
use crate::commands::{admin, daemons};
use crate::output::Format;
use crate::{failure, local, text};

#[derive(Subcommand)]
pub enum ServerCommand {
    /// Set up, run and administer a worker
    #[command(subcommand)]
    Worker(admin::Command),
    /// Run a relay node and its mirror
    #[command(after_help = "Example:\n  sealrun relay --listen 127.0.0.1:7400 --dir relay")]
    Relay(Box<sealrun_relay::Args>),
    /// Run a lab's own mirror, and print its address
    #[command(after_help = "\
Example:
  sealrun mirror --dir /var/lib/sealrun/mirror --relay wss://relay.example.org
  sealrun worker mirrors --dir D --use ADDRESS1 --use ADDRESS2 --use ADDRESS3")]
    Mirror(daemons::Mirror),
    /// Run relay nodes and workers on this machine
    #[command(subcommand)]
    Cluster(local::Command),
    /// Run a job through crashes and a restored disk, and show that it ran once
    Demo,
}

impl ServerCommand {
    /// The relay starts threads of its own.
    pub fn needs_threads(&self) -> bool {
        matches!(self, Self::Mirror(_))
    }

    pub async fn execute(self, format: Format) -> Result<()> {
        let otherwise = |code| move |error| failure::or_coded(code, error);
        match self {
            Self::Worker(command) => {
                admin::run(command, format).await.map_err(otherwise("worker_command"))
            }
            Self::Relay(args) => daemons::relay(*args, format).await.map_err(otherwise("server")),
            Self::Mirror(args) => daemons::mirror(args, format).await.map_err(otherwise("server")),
            Self::Cluster(command) => local::run(command, format).await,
            Self::Demo => local::demo(format).await,
        }
    }
}

/// Runs before anything else. It does not return in a process that supervises a task.
pub fn start_process() {
    sealrun_runner::helper_main();
    local::follow_parent();
}

/// For `doctor --dir`.
pub async fn examine_worker(dir: &Path) -> Vec<Finding> {
    let config = match sealrun_worker::check(dir) {
        Ok(config) => config,
        Err(error) => return vec![finding("worker.toml", Err(error))],
    };
    let tasks = format!("valid, with {} tasks", config.tasks.describe().len());
    let mut findings = vec![finding("worker.toml", Ok(tasks)), finding("folder", folder(dir))];
    let missing = config.tasks.missing_programs().into_iter();
    findings.extend(missing.map(|why| finding("program", Err(anyhow!(why)))));
    findings.extend(relays(config.link(), Arc::new(Identity::generate(&mut Rng::system()))).await);
    let status = admin::ask(dir, sealrun_worker::Command::Status).await;
    let waiting = status.as_ref().ok().and_then(|status| status["waiting_for"].as_str());
    let waiting = waiting.map(|why| warning("worker", format!("waiting for {why}")));
    findings.push(finding("worker", status.and_then(|status| running(&status))));
    findings.extend(waiting);
    findings
}

fn running(status: &serde_json::Value) -> Result<String> {
    let waiting = text::scalar(&status["journal"]["waiting_for"]);
    let state = text::scalar(&status["state"]);
    ensure!(state != "starting", "it is still starting ({waiting}); see `sealrun worker mirrors`");
    let relay = text::scalar(&status["relay"]);
    ensure!(relay == "connected", "it has no connection to the relay ({relay})");
    ensure!(status["journal"]["waiting_for"].is_null(), "its journal waits for {waiting}");
    ensure!(
        status["recoverable"] == true,
        "its keys are not backed up, so it takes no jobs; its owner should run `sealrun add` for it"
    );
    ensure!(status["has_room"] == true, "its disk, or its space on the mirrors, is full");
    Ok(format!("{state}, with {} running and {} queued", status["running"], status["queued"]))
}
