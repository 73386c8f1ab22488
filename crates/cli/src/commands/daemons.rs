//! `relay` and `mirror`, and the log that every daemon writes.

use std::io::{self, IsTerminal};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use sealrun_mirror::{Config, Host};
use sealrun_relay::{node, reclaim, vouch};
use tokio::sync::watch;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use super::identity::{self, Relays};
use crate::log::{self, Log};
use crate::output::Format;
use crate::stop::Stop;

/// `EX_IOERR` of sysexits.h. The relay's unit does not start a node again after it.
const FAILED_SYNC: u8 = 74;
/// As for a wait that has timed out.
const UNCONFIRMED: u8 = 14;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Mirror {
    #[command(subcommand)]
    command: Option<MirrorCommand>,
    /// Where it keeps its key and the sealed copies
    #[arg(long, required = true)]
    dir: Option<PathBuf>,
    /// Another of the lab's mirrors that is gone for good. Reads and `worker recover` stop waiting for it
    #[arg(long, value_name = "ADDRESS")]
    lost: Vec<sealrun_protocol::Address>,
    /// The large inputs that one user may leave here for a worker that is off [default: 5TiB]
    #[arg(long, value_name = "SIZE")]
    left_quota: Option<bytesize::ByteSize>,
    #[command(flatten)]
    relays: Relays,
    /// Serve /metrics for Prometheus here
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<SocketAddr>,
}

#[derive(Subcommand)]
enum MirrorCommand {
    /// Show what the mirror keeps for workers that have vanished, and delete it once confirmed
    Reclaim(reclaim::Args),
    /// Give your word that the mirror's disk was not restored, if it rebooted while another is down
    Vouch {
        /// The mirror's folder
        #[arg(long, value_name = "D")]
        dir: PathBuf,
    },
}

pub async fn relay(args: sealrun_relay::Args, format: Format) -> Result<()> {
    start_log(format)?;
    crate::os::survive_file_limit();
    Ok(sealrun_relay::run(args).await?)
}

pub async fn mirror(args: Mirror, format: Format) -> Result<()> {
    start_log(format)?;
    match args.command {
        Some(MirrorCommand::Reclaim(args)) => return Ok(reclaim::run(&args, &args.dir)?),
        Some(MirrorCommand::Vouch { dir }) => return Ok(vouch::run(&dir)?),
        None => {}
    }
    node::raise_file_limit();
    crate::os::survive_file_limit();
    let mut config = Config::new(args.dir.context("give --dir D")?);
    config.settings.lost_mirrors = args.lost;
    if let Some(quota) = args.left_quota {
        config.settings.left.input_bytes = quota.as_u64();
    }
    let host = Host::open(config.clone())
        .with_context(|| format!("cannot open {}", config.dir.display()))?;
    let (address, (opened, handle)) = (host.identity().address(), watch::channel(host.handle()));
    if let Some(metrics) = args.metrics {
        let render = move || std::future::ready(Ok(node::render_mirror(&handle.borrow())));
        let serving = sealrun_worker::serve_metrics(metrics, render).await;
        tokio::spawn(serving.with_context(|| format!("cannot serve metrics on {metrics}"))?);
    }
    identity::print(address, format)?;
    let running =
        sealrun_mirror::run(host, config, args.relays.into(), |it| _ = opened.send_replace(it));
    Ok(Stop::after(None)?.unless_interrupted(running).await.unwrap_or(Ok(()))?)
}

/// For an error after which a service manager must not start the daemon again, and for a change
/// that the other nodes have yet to confirm.
pub fn exit_code(error: &anyhow::Error) -> Option<ExitCode> {
    use sealrun_mirror::Error::FailedSync;
    let is_failed_sync = error.chain().any(|cause| {
        matches!(cause.downcast_ref(), Some(FailedSync(_)))
            || matches!(cause.downcast_ref(), Some(sealrun_relay::Error::Mirror(FailedSync(_))))
    });
    let is_unconfirmed = error.chain().any(|cause| {
        cause.is::<super::admin::OwesKeys>()
            || matches!(
                cause.downcast_ref(),
                Some(
                    sealrun_relay::Error::Unconfirmed(_)
                        | sealrun_relay::Error::NotTaken
                        | sealrun_relay::Error::NotDrained(_)
                        | sealrun_relay::Error::NotEjected(_)
                        | sealrun_relay::Error::NewestUnknown
                )
            )
    });
    is_failed_sync.then_some(FAILED_SYNC).or(is_unconfirmed.then_some(UNCONFIRMED)).map(Into::into)
}

/// Logs to standard error, at the level in `SEALRUN_LOG`.
pub fn start_log(format: Format) -> Result<()> {
    log::start().context("cannot start a thread for the log")?;
    let wanted = std::env::var("SEALRUN_LOG").ok().filter(|text| !text.is_empty());
    let levels = wanted.and_then(|text| text.parse().ok());
    let levels = levels.unwrap_or(Targets::new().with_default(LevelFilter::INFO));
    let lines = fmt::layer().with_writer(|| Log).log_internal_errors(false);
    let lines = match format {
        Format::Json => lines.json().flatten_event(true).boxed(),
        Format::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(levels).init();
    Ok(())
}
