//! Every command, its help, and where it is carried out.

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use sealrun_client::{Filter, Home};
use sealrun_protocol::Address;
use tokio::runtime::{Builder, Runtime};

use crate::commands::jobs::{self, Delivery, Reference, Request, TimeLimit};
use crate::commands::{
    batch, doctor, events, explain_fleet_lock, fleet, history, identity, proof, serve, sets,
    with_client, with_client_for, with_relay_for, workers,
};
use crate::failure;
use crate::os::ServerCommand;
use crate::output::{self, Format};

const OVERVIEW: &str = "\
Examples:
  sealrun demo                            See a job survive faults on this machine
  sealrun join sealrun-invite-... seq     Accept a lab's invitation, and call its worker `seq`
  sealrun tasks seq                       See what you may run
  sealrun run seq sequence cycles=151 sample=S1 --key FC8812 --out FC8812

Exit codes of commands that report on a job:
  0 succeeded   10 failed    11 cancelled   12 interrupted   13 refused
  14 not over   15 unknown   16 conflict    1 other error    2 wrong usage

Your identity and jobs are kept in $SEALRUN_HOME, or else in ~/.sealrun.";

/// Runs sealed jobs on your own workers, at most once, through a relay that you need not trust
#[derive(Parser)]
#[command(name = "sealrun", version, after_help = OVERVIEW)]
pub struct Cli {
    /// Print data, errors and a daemon's log as JSON
    #[arg(long, global = true)]
    pub json: bool,
    #[command(subcommand)]
    command: Command,
    /// The command's `--wait`, if it has one.
    #[arg(skip)]
    wait: Option<Duration>,
}

#[derive(Subcommand)]
enum Command {
    /// Submit a job, wait for it, verify its result and print its output
    ///
    /// Ctrl-C, or the end of --wait, detaches and leaves the job alone.
    #[command(after_help = "\
Examples:
  sealrun run seq sequence cycles=151 sample=S1 --key FC8812 --out FC8812
  sealrun run lab trim reads=./S1.fastq --wait 10m --json")]
    Run {
        #[command(flatten)]
        request: Request,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Submit a job, and print its ID once the worker has signed a receipt
    #[command(after_help = "\
Example:
  sealrun submit seq sequence cycles=151 sample=S1 --key FC8812
  sealrun wait seq/FC8812 --out FC8812")]
    Submit {
        #[command(flatten)]
        request: Request,
        #[command(flatten)]
        limit: TimeLimit,
    },
    /// Run the jobs of a sample sheet, and print a line of JSON as each ends
    ///
    /// The whole sheet is checked before any job is sent. Run again on the same sheet, it resumes
    /// and repeats nothing, with or without keys.
    #[command(after_help = "\
Examples:
  sealrun batch plate.csv --check
  sealrun batch plate.csv --out results > outcomes.jsonl

A sheet is CSV or TSV with a column for each parameter, or JSON lines:
  worker,task,key,sample
  seq,sequence,FC8812,S1

  {\"worker\": \"seq\", \"task\": \"sequence\", \"key\": \"FC8812\", \"params\": {\"sample\": \"S1\"}}")]
    Batch(batch::Batch),
    /// Show where a job stands, and whether it may have started. It sends no request
    #[command(after_help = "Examples:\n  sealrun status seq/FC8812\n  sealrun status 3fa9 --json")]
    Status(Reference),
    /// Send a job if it is pending, wait for it, verify its result and print its output
    #[command(after_help = "Example:\n  sealrun wait seq/FC8812 --wait 2h --out FC8812")]
    Wait {
        #[command(flatten)]
        job: Reference,
        #[command(flatten)]
        delivery: Delivery,
    },
    /// Send a job if it is pending, and save its files once it has ended. A broken download resumes
    #[command(
        after_help = "Examples:\n  sealrun fetch seq/FC8812 --out FC8812\n  sealrun fetch seq/FC8812 --out qc --only 'Reports/*.html'"
    )]
    Fetch {
        #[command(flatten)]
        job: Reference,
        /// Save the job's files, and its standard output and error, in this folder
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Save only these files or folders, which may have *, ?, […] and **. That does not collect
        /// the result
        #[arg(long, value_name = "GLOB", num_args = 1..)]
        only: Vec<sealrun_client::Glob>,
        #[command(flatten)]
        limit: TimeLimit,
    },
    /// Stop jobs, or keep them from starting, and wait for the workers' signed answers
    ///
    /// Each worker cancels its jobs at once, so none starts in the place of another.
    #[command(after_help = "\
Examples:
  sealrun cancel seq/FC8812 --wait 1m
  sealrun cancel seq/FC8812 seq/FC8813 seq/FC8814 --queued")]
    Cancel(sets::Cancel),
    /// Send every request of this home that has no receipt, and wait for the receipts
    ///
    /// `sealrun jobs --open` lists them as pending. Cancel those that you no longer want first.
    Resume(TimeLimit),
    /// Let jobs start that were suspended when your lost identity was replaced
    ///
    /// `sealrun jobs --worker W --open` lists them. Cancel any that you did not send.
    #[command(after_help = "Example:\n  sealrun release seq/FC8812")]
    Release(sets::References),
    /// Give up jobs' results, on the worker and its mirrors. Their keys stay spent
    #[command(after_help = "Example:\n  sealrun delete seq/FC8812 seq/FC8813")]
    Delete(sets::References),
    /// Print what a job has written so far
    #[command(after_help = "Example:\n  sealrun logs seq/FC8812 -f")]
    Logs {
        #[command(flatten)]
        job: Reference,
        /// Keep printing until the job ends
        #[arg(short, long)]
        follow: bool,
        /// Begin with the last N lines of each stream, and leave the rest where it is
        #[arg(long, value_name = "N")]
        tail: Option<u64>,
    },
    /// List the jobs that this machine knows of, or that a worker has for you
    #[command(
        after_help = "Examples:\n  sealrun jobs --open\n  sealrun jobs --everywhere\n  sealrun jobs --worker seq --shared"
    )]
    Jobs {
        /// Ask this worker for your jobs, from whichever machine they came
        #[arg(long, group = "asked")]
        worker: Option<String>,
        /// Ask all your workers, those of your fleets included. Exits with 14 if some do not answer
        #[arg(long, group = "asked")]
        everywhere: bool,
        /// List the jobs that colleagues have shared with you, in place of your own
        #[arg(long, requires = "asked")]
        shared: bool,
        /// How many of the newest to list, besides all that are open
        #[arg(long, default_value_t = 50)]
        limit: usize,
        /// List every one
        #[arg(long, conflicts_with_all = ["limit", "open"])]
        all: bool,
        /// List only those that are not over
        #[arg(long, conflicts_with = "limit")]
        open: bool,
    },
    /// Print a line for each change of a job's state, and miss none across restarts
    #[command(after_help = "Example:\n  sealrun events --follow --since CURSOR --json")]
    Events(events::Follow),
    /// Offer this home's jobs over HTTP, to programs on this machine that have its token
    #[command(after_help = "Example:\n  sealrun serve --listen 127.0.0.1:7380")]
    Serve(serve::Serve),
    /// List your workers, and when each was last seen
    Workers,
    /// List the tasks that you may run on a worker, with their parameters
    Tasks {
        /// A name from `sealrun workers`
        worker: String,
    },
    /// Print a job's signed request, receipt and outcome, to keep
    #[command(after_help = "Example:\n  sealrun proof seq/FC8812 > FC8812.proof.json")]
    Proof(Reference),
    /// Check a proof, and the files that it vouches for, with no network and no identity
    #[command(after_help = "Example:\n  sealrun verify FC8812.proof.json FC8812 --worker sr1...")]
    Verify(proof::Verify),
    /// Make your identity, and print its address
    ///
    /// Run again, it keeps the identity, and the settings that are not given. A token is kept only
    /// for the URLs that it was given with.
    #[command(mut_arg("relays", |relays| relays.required(false)))]
    #[command(after_help = "Example:\n  sealrun init --relay wss://relay.example.org")]
    Init(identity::Relays),
    /// Accept an invitation from `sealrun worker invite` or `fleet invite`. Makes an identity if you have none
    #[command(after_help = "Example:\n  sealrun join sealrun-invite-... seq")]
    Join(identity::Join),
    /// Contact a worker, pin its keys and give it a name
    #[command(after_help = "Example:\n  sealrun add seq sr1...")]
    Add {
        /// What you will call it
        name: String,
        /// As its administrator gave it to you
        address: Address,
    },
    /// Forget a worker's name. `rotate-key` then no longer waits for that worker
    Remove {
        /// A name from `sealrun workers`, or the address of a worker that has none
        name: String,
    },
    /// Print your address, which a worker's administrator needs in order to allow you
    Address,
    /// Replace your key, keeping your workers, job keys and results. Run again to resume
    RotateKey,
    /// Keep what is readable of a damaged list of jobs, and refill it from your workers
    Repair,
    /// Check the set-up and the connection, and say how to fix what is wrong
    Doctor {
        /// Check the worker in this folder, in place of your identity
        #[arg(long)]
        dir: Option<PathBuf>,
    },
    /// Administer many workers and their users from one machine
    Fleet(fleet::Args),
    #[command(flatten)]
    Server(ServerCommand),
    /// Print a shell's completion script
    #[command(after_help = "\
Example:
  sealrun completions bash > ~/.local/share/bash-completion/completions/sealrun")]
    Completions { shell: clap_complete::Shell },
}

impl Cli {
    pub fn from_arguments() -> Result<Self, clap::Error> {
        let matches = Self::command().try_get_matches()?;
        let mut levels = std::iter::successors(Some(&matches), |it| Some(it.subcommand()?.1));
        let wait = levels.find_map(|it| it.try_get_one("wait").ok()?.copied());
        Ok(Self { wait, ..Self::from_arg_matches(&matches)? })
    }

    /// Starting threads would be much of a short command's time.
    pub fn runtime(&self) -> io::Result<Runtime> {
        match &self.command {
            Command::Server(command) if command.needs_threads() => Builder::new_multi_thread(),
            Command::Serve(_) => return serve::runtime(),
            _ => Builder::new_current_thread(),
        }
        .enable_all()
        .build()
    }

    pub async fn execute(self) -> Result<ExitCode> {
        let format = if self.json { Format::Json } else { Format::Text };
        let wait = self.wait;
        let done = |()| ExitCode::SUCCESS;
        let otherwise = |code| move |error| failure::or_coded(code, error);
        match self.command {
            Command::Run { request, delivery } => {
                with_relay_for(wait, async |c| jobs::run(c, request, delivery, format).await).await
            }
            Command::Submit { request, limit } => {
                with_relay_for(wait, async |c| jobs::submit(c, request, limit, format).await).await
            }
            Command::Batch(args) => with_client_for(wait, async |c| batch::run(c, args).await)
                .await
                .map_err(otherwise("bad_sheet")),
            Command::Status(job) => with_client(async |c| jobs::status(c, job, format).await).await,
            Command::Wait { job, delivery } => {
                with_client_for(wait, async |c| jobs::wait(c, job, delivery, format).await).await
            }
            Command::Fetch { job, out, only, limit } => {
                with_client_for(wait, async |c| {
                    jobs::fetch(c, job, (out, only), limit, format).await
                })
                .await
            }
            Command::Cancel(args) => {
                with_client_for(wait, async |c| sets::cancel(c, args, format).await).await
            }
            Command::Resume(limit) => {
                with_client_for(wait, async |c| jobs::resume(c, limit, format).await).await
            }
            Command::Release(sets::References { jobs }) => {
                with_client(async |c| jobs::release(c, jobs, format).await).await.map(done)
            }
            Command::Delete(set) => {
                with_client(async |c| sets::delete(c, set, format).await).await.map(done)
            }
            Command::Logs { job, follow, tail } => {
                with_client(async |c| jobs::logs(c, job, follow, tail, format).await)
                    .await
                    .map(done)
            }
            Command::Jobs { worker, everywhere, shared, limit, all, open } => {
                let limit = if all { usize::MAX } else { limit };
                with_client(async |c| match worker.as_deref() {
                    None if !everywhere => jobs::list(c, limit, open, format).await.map(done),
                    asked => history::list(c, asked, Filter { shared, open }, limit, format).await,
                })
                .await
            }
            Command::Events(args) => {
                with_client(async |c| events::print(c, args, format).await).await
            }
            Command::Serve(args) => serve::run(args, format).await.map(done),
            Command::Workers => {
                with_client(async |c| workers::list(c, format).await).await.map(done)
            }
            Command::Tasks { worker } => {
                with_client(async |c| workers::tasks(c, &worker, format).await).await.map(done)
            }
            Command::Add { name, address } => {
                with_client(async |c| workers::add(c, &name, address, format).await).await.map(done)
            }
            Command::Remove { name } => {
                with_client(async |c| workers::remove(c, &name, format).await).await.map(done)
            }
            Command::Proof(job) => {
                with_client(async |c| proof::print(c, job).await).await.map(done)
            }
            Command::Verify(args) => {
                proof::verify(args, format).map(done).map_err(otherwise("bad_proof"))
            }
            Command::Init(relays) => identity::init(relays, format).await.map(done),
            Command::Join(args) => identity::join(args, format).await,
            Command::Address => {
                identity::print(Home::open(&Home::default_dir()?)?.address(), format).map(done)
            }
            Command::RotateKey => identity::rotate(format).await.map(done),
            Command::Repair => identity::repair(format).await.map(done),
            Command::Doctor { dir } => doctor::run(dir, format).await,
            Command::Fleet(args) => with_client_for(wait, async |c| {
                fleet::run(c, args, format).await.map_err(explain_fleet_lock)
            })
            .await
            .map_err(otherwise("fleet_command")),
            Command::Server(command) => command.execute(format).await.map(done),
            Command::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "sealrun", &mut script);
                output::data(String::from_utf8(script)?).map(done)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_definition_is_consistent() {
        Cli::command().debug_assert();
    }
}
