//! The `sealrun relay` command.

use crate::{
    Error, admin,
    node::{Config, Node},
};
use rustix::process::{getpriority_process, setpriority_process};
use std::{io, num::NonZero};
use tokio::signal::unix::{SignalKind, signal};

/// One lock guards the router, and the kernel does most of the rest, so more would mostly idle.
const USUAL_THREADS: usize = 4;
/// Every commit waits for a node's few threads, which must not queue behind its machine's other work.
const NICE: i32 = -10;

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, arg_required_else_help = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<admin::Command>,
    #[command(flatten)]
    node: Option<Config>,
    /// Threads for connections [default: one for each core, up to 4]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
}

/// Runs a node until SIGTERM or SIGINT, or carries out one of its host's commands.
///
/// The node has threads of its own, so the caller's runtime may be of any kind.
pub async fn run(args: Args) -> Result<(), Error> {
    let config = match (args.command, args.node) {
        (Some(command), _) => return sealrun_storage::on_thread(|| admin::run(command)).await,
        (None, Some(config)) => config,
        (None, None) => return Err(io::Error::other("give --listen HOST:PORT and --dir D").into()),
    };
    raise_priority();
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let threads = args.threads.map_or(cores.min(USUAL_THREADS), NonZero::get);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(threads).thread_name("relay").enable_all().build()?;
    let result = runtime.spawn(serve(config)).await;
    runtime.shutdown_background();
    result.map_err(io::Error::from)?
}

/// The threads that are started later inherit it. A value that the host has chosen stays.
fn raise_priority() {
    if getpriority_process(None) == Ok(0)
        && let Err(error) = setpriority_process(None, NICE)
    {
        tracing::debug!(%error, "keeping the usual priority");
    }
}

async fn serve(config: Config) -> Result<(), Error> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let mut node = Node::start(config).await?;
    loop {
        tokio::select! {
            error = node.failed() => return Err(error),
            _ = hangup.recv() => match node.reload() {
                Ok(()) => tracing::info!("reloaded"),
                Err(error) => tracing::error!(%error, "keeping the old certificate and secrets"),
            },
            _ = terminate.recv() => break,
            _ = interrupt.recv() => break,
        }
    }
    node.stop().await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        args: Args,
    }

    fn parse(line: &str) -> Result<Args, clap::Error> {
        Line::try_parse_from(line.split(' ')).map(|line| line.args)
    }

    #[test]
    fn a_node_needs_two_flags_and_a_command_needs_neither() {
        let args = parse("relay --listen 127.0.0.1:7 --dir d --peer ws://127.0.0.1:8").unwrap();
        assert_eq!(args.node.unwrap().peers[0].port, 8);
        let args = parse("relay token create --dir d ebi --rate 5MiB").unwrap();
        assert!(args.command.is_some() && args.node.is_none());
        assert!(parse("relay --dir d").unwrap_err().to_string().contains("--listen"));
        let error = parse("relay --listen 127.0.0.1:7 --dir d --peer http://a").unwrap_err();
        assert!(error.to_string().contains("wss://HOST:PORT"));
    }

    #[test]
    fn a_zone_has_one_spelling() {
        let zone = |name| parse(&format!("relay --listen 127.0.0.1:7 --dir d --zone={name}"));
        assert_eq!(zone("EU-west.1").unwrap().node.unwrap().zone.unwrap(), "eu-west.1");
        for name in ["", "a\tb", &"a".repeat(65)] {
            assert!(zone(name).unwrap_err().to_string().contains("1 to 64 letters"));
        }
    }
}
