//! Whole systems on one machine, as real processes: `cluster up` and `demo`.

mod cluster;
mod demo;
mod process;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Subcommand, value_parser};
use serde_json::json;

use crate::output::{self, Format};
use crate::stop::Stop;
use crate::text;
use cluster::{Cluster, Shape};

pub use demo::demo;
pub use process::follow_parent;

const SAMPLE_TASKS: &str = include_str!("sample_tasks.toml");

#[derive(Subcommand)]
pub enum Command {
    /// Start a local cluster, and keep it up until Ctrl-C
    ///
    /// DIR/client is a home that owns every worker, as w1, w2 and so on. Run again on the same
    /// folder, it brings back the same cluster with its jobs. Stopping it interrupts jobs that
    /// run on for more than a second.
    #[command(after_help = "\
Example:
  sealrun cluster up --dir playground --relays 3 --workers 2
  SEALRUN_HOME=playground/client sealrun run w1 echo text=hello")]
    Up {
        /// Where everything is kept
        #[arg(long)]
        dir: PathBuf,
        /// How many relay nodes [default: as before, or 3]
        #[arg(long, value_parser = value_parser!(u16).range(1..=64))]
        relays: Option<u16>,
        /// How many workers [default: as before, or 1]
        #[arg(long)]
        workers: Option<u16>,
        /// Also admit whoever comes through a tunnel or a proxy
        #[arg(long)]
        open: bool,
    },
}

pub async fn run(
    Command::Up { dir, relays, workers, open }: Command,
    format: Format,
) -> Result<()> {
    let stop = Stop::after(None)?;
    let mut cluster = Cluster::create(&dir, Shape { relays, workers, open }, SAMPLE_TASKS).await?;
    let ended = stop.unless_interrupted(keep_up(&mut cluster, format)).await;
    cluster.stop().await;
    ended.unwrap_or(Ok(()))
}

async fn keep_up(cluster: &mut Cluster, format: Format) -> Result<()> {
    cluster.start().await?;
    announce(cluster, format)?;
    loop {
        tokio::time::sleep(Duration::from_secs(2)).await;
        for daemon in cluster.relays.iter_mut().chain(&mut cluster.workers) {
            if let Some(status) = daemon.ended() {
                let (name, log) = (&daemon.name, daemon.log.display());
                output::note(format_args!("{name} stopped ({status}; see {log}); restarting it"));
                daemon.start()?;
            }
        }
    }
}

fn announce(cluster: &Cluster, format: Format) -> Result<()> {
    let home = cluster.home();
    let relays = cluster.relays.iter().zip(cluster.urls());
    let relays =
        relays.map(|(node, url)| json!({ "name": node.name, "url": url, "pid": node.pid() }));
    let workers = cluster.workers.iter().map(|worker| {
        json!({ "name": worker.name, "dir": cluster.dir.join(&worker.name).to_string_lossy(), "pid": worker.pid() })
    });
    let ready = json!({
        "home": home.to_string_lossy(),
        "relays": relays.collect::<Vec<_>>(),
        "workers": workers.collect::<Vec<_>>(),
    });
    format.print(&ready, || {
        if cluster.workers.is_empty() {
            return format!("The relay is ready at {}. Ctrl-C stops it.", cluster.urls().join(", "));
        }
        let workers = match cluster.workers.len() {
            1 => "worker is w1".into(),
            last => format!("workers are w1 to w{last}"),
        };
        format!(
            "The cluster is ready: its {workers}, and its relay is at {}.\n\
             Ctrl-C stops it. In another terminal:\n\n  \
             export SEALRUN_HOME={}\n  \
             sealrun tasks w1\n  \
             sealrun run w1 echo text=hello\n\n\
             To add tasks, edit {worker}/worker.toml and run `sealrun worker reload --dir {worker}`.",
            cluster.urls().join(", "),
            text::word(&home.to_string_lossy()),
            worker = text::word(&cluster.dir.join("w1").to_string_lossy()),
        )
    })
}
