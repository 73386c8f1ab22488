//! `sealrun-lab`: see `docs/testing.md`.

use anyhow::{Context, Result, anyhow};
use clap::{Parser, Subcommand};
use sealrun_lab::{
    driver,
    harness::{self, Programs},
    host,
    proxy::{self, Proxy},
    scenario::{self, Stage, Verdict},
    task::Script,
};
use std::{ffi::OsString, path::PathBuf, process::ExitCode, time::Duration};
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
};
use tracing_subscriber::filter::LevelFilter;

/// A driver hosts hundreds of clients, whose small allocations fragment glibc's heap.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Benchmarks and fault tests for the `sealrun` program that is beside this one.
///
/// A scenario starts real processes on loopback, prints one JSON line with its verdict, and exits
/// with 1 if that is "fail".
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    place: Place,
}

#[derive(clap::Args)]
struct Place {
    /// Where to make the temporary data folder. It must be on a real disk.
    #[arg(long, global = true, default_value = ".")]
    dir: PathBuf,
    /// Keep that folder, with the logs, the record and the counter. A failure keeps it anyway.
    #[arg(long, global = true)]
    keep: bool,
    /// Give up after this many seconds.
    #[arg(long, global = true, default_value_t = 3600)]
    timeout: u64,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Scenario(Scenario),
    /// Runs the fault proxy alone, until Ctrl-C, and then prints what it did.
    Proxy(proxy::Settings),
    /// A task for a worker.toml, which counts its runs in a file.
    Task(Script),
    #[command(hide = true)]
    Driver(driver::Settings),
    #[command(hide = true)]
    Host(host::Settings),
    #[command(hide = true)]
    Tied {
        parent: i32,
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        command: Vec<OsString>,
    },
}

#[derive(Subcommand)]
enum Scenario {
    /// Times the workload of the NATS harness: a flood, or with --rate a steady load.
    Bench(scenario::bench::Options),
    /// Kills nodes, workers and clients under load, behind an unreliable relay.
    Chaos(scenario::chaos::Options),
    /// With every worker off, replaces every disk and node, grows, shrinks and loses a zone.
    Chores(scenario::chores::Options),
    /// Times the filling of a new disk with absent workers' results, and live jobs meanwhile.
    Repair(scenario::repair::Options),
    /// Rolls back, wipes, clones, kills and freezes disks and machines, one at a time.
    Disks(scenario::disks::Options),
    /// F1: ends an outage with every queued request at once, amid crashes.
    Flood(scenario::flood::Options),
    /// F2: replays everything through 90 days of jobs and wrong clocks. Needs libfaketime.
    Replay(scenario::replay::Options),
    /// F3: kills the relay, the worker and the client during a large download, then runs ten.
    Transfer(scenario::transfer::Options),
    /// Times a large result from the task's exit to the client's file, and its download under loss.
    Object(scenario::object::Options),
    #[command(flatten)]
    Pool(scenario::pool::Scenario),
    #[command(flatten)]
    Scale(scenario::scale::Scenario),
}

fn main() -> Result<ExitCode> {
    sealrun_runner::helper_main();
    let Cli { command, place } = Cli::parse();
    match command {
        Command::Scenario(scenario) => return Runtime::new()?.block_on(perform(&scenario, &place)),
        Command::Task(script) => return Ok(script.run()?.into()),
        Command::Proxy(settings) => Runtime::new()?.block_on(serve(settings))?,
        Command::Driver(settings) => {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let result = runtime.block_on(driver::run(settings));
            // A read of standard input cannot be cancelled, and would be waited for.
            runtime.shutdown_background();
            result?
        }
        Command::Host(settings) => {
            let log = tracing_subscriber::fmt().with_max_level(LevelFilter::WARN).with_ansi(false);
            log.with_writer(std::io::stderr).init();
            let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
            runtime.block_on(host::run(&place.dir, settings))?
        }
        Command::Tied { parent, command } => harness::exec_tied(parent, &command)?,
    }
    Ok(ExitCode::SUCCESS)
}

impl Scenario {
    async fn run(&self, stage: &Stage) -> Result<Verdict> {
        match self {
            Self::Bench(options) => scenario::bench::run(stage, options).await,
            Self::Chaos(options) => scenario::chaos::run(stage, options).await,
            Self::Chores(options) => scenario::chores::run(stage, options).await,
            Self::Repair(options) => scenario::repair::run(stage, options).await,
            Self::Disks(options) => scenario::disks::run(stage, options).await,
            Self::Flood(options) => scenario::flood::run(stage, options).await,
            Self::Replay(options) => scenario::replay::run(stage, options).await,
            Self::Object(options) => scenario::object::run(stage, options).await,
            Self::Pool(scenario) => scenario.run(stage).await,
            Self::Scale(scenario) => scenario.run(stage).await,
            Self::Transfer(options) => scenario::transfer::run(stage, options).await,
        }
    }
}

async fn perform(scenario: &Scenario, place: &Place) -> Result<ExitCode> {
    harness::raise_file_limit()?;
    let programs = Programs::beside(&std::env::current_exe()?)?;
    let parent = place.dir.canonicalize().context("bad --dir")?;
    let dir = tempfile::Builder::new().prefix("lab-").tempdir_in(parent)?.keep();
    let stage = Stage::new(programs, dir, place.keep);
    let mut interrupted = false;
    let result = tokio::select! {
        result = scenario.run(&stage) => result,
        () = tokio::time::sleep(Duration::from_secs(place.timeout)) => Err(anyhow!("timed out")),
        result = stop_signal() => {
            interrupted = true;
            result.and(Err(anyhow!("interrupted")))
        }
    };
    let verdict = result.unwrap_or_else(Verdict::of_error);
    let passed = verdict.failures().is_empty();
    if place.keep || !(passed || interrupted) {
        stage.say(format!("the data is kept in {}", stage.dir.display()));
    } else {
        harness::remove(&stage.dir).await?;
    }
    println!("{}", verdict.to_json());
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn serve(settings: proxy::Settings) -> Result<()> {
    harness::raise_file_limit()?;
    let proxy = Proxy::start(settings)?;
    eprintln!("listening on {}", proxy.url());
    stop_signal().await?;
    println!("{}", serde_json::to_string(&proxy.tally())?);
    Ok(())
}

async fn stop_signal() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = tokio::signal::ctrl_c() => Ok(result?),
        _ = terminate.recv() => Ok(()),
    }
}
