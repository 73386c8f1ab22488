//! `relay` and `mirror`, and the log that every daemon writes.

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use sealrun_mirror::{Config, Host};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use super::identity::{self, Relays};
use crate::log::{self, Log};
use crate::output::Format;
use crate::stop::Stop;

#[derive(Args)]
pub struct Mirror {
    /// Where it keeps its key and the sealed copies
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    relays: Relays,
}

pub async fn relay(args: sealrun_relay::Args, format: Format) -> Result<()> {
    start_log(format)?;
    Ok(sealrun_relay::run(args).await?)
}

pub async fn mirror(args: Mirror, format: Format) -> Result<()> {
    start_log(format)?;
    let config = Config::new(args.dir);
    let opened = Host::open(config.clone());
    let address = opened
        .with_context(|| format!("cannot open {}", config.dir.display()))?
        .identity()
        .address();
    identity::print(address, format)?;
    let stop = Stop::after(None)?;
    let ended = stop.unless_interrupted(sealrun_mirror::run(config, args.relays.into())).await;
    Ok(ended.unwrap_or(Ok(()))?)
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
