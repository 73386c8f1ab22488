//! The `worker` subcommands and their help.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Subcommand};
use sealrun_protocol::Address;

use crate::commands::identity::Relays;

#[derive(Args)]
pub struct Folder {
    /// The worker's folder
    #[arg(long, env = "SEALRUN_WORKER_DIR")]
    pub dir: PathBuf,
}

#[derive(Subcommand)]
pub enum Command {
    /// Make a worker, and print its address. Then add its tasks to DIR/worker.toml
    #[command(after_help = "\
Example:
  sealrun worker init --dir seq --relay wss://relay.example.org --owner $(sealrun address)")]
    #[command(mut_arg("relays", |it| it.required(false).required_unless_present("fleet")))]
    Init {
        #[command(flatten)]
        at: Folder,
        #[command(flatten)]
        relays: Relays,
        /// The user who may run all its tasks, and who can rebuild it
        #[arg(long, value_name = "ADDRESS", required_unless_present = "fleet")]
        owner: Option<Address>,
        /// From `sealrun fleet enrol`, or - for standard input. A worker already in DIR joins as it is
        #[arg(long, value_name = "TICKET", conflicts_with_all = ["relays", "owner"])]
        fleet: Option<String>,
        /// Move it out of another fleet, although that fleet's keys can then run again and its queue ends
        #[arg(long, requires = "fleet")]
        leave_fleet: bool,
    },
    /// Run it in the foreground. SIGTERM stops it, and running jobs carry on; SIGHUP reloads worker.toml
    Run(Folder),
    /// Stop it. Running jobs carry on, and its next start delivers their results
    Stop {
        #[command(flatten)]
        at: Folder,
        /// Start no more jobs, and return once the running ones have ended and the mirrors have every result
        #[arg(long, conflicts_with = "kill")]
        wait: bool,
        /// Kill the running jobs too, which makes them `interrupted`
        #[arg(long)]
        kill: bool,
    },
    /// Stop it like `stop --wait`, and succeed only if its folder can be thrown away
    Retire(Folder),
    /// Show its queue, slots, journal, mirrors and clock offset
    Status(Folder),
    /// Print its metrics for Prometheus. `metrics = "127.0.0.1:9464"` in worker.toml serves them too
    Metrics(Folder),
    /// Print its address
    Address(Folder),
    /// List who may run what
    Users(Folder),
    /// Let a user run tasks
    #[command(after_help = "Example:\n  sealrun worker allow --dir seq ada sr1... --task sequence")]
    Allow {
        #[command(flatten)]
        at: Folder,
        /// What this worker calls the user. Results and job keys belong to this name
        name: String,
        /// What `sealrun address` prints for them
        address: Address,
        /// Only this task. May be repeated [default: all, or with --replace those that the name has]
        #[arg(long = "task", value_name = "TASK")]
        tasks: Vec<String>,
        /// Take a name that is in use from its address, with its results and job keys
        #[arg(long)]
        replace: bool,
    },
    /// Print an invitation that one user can accept, once, with `sealrun join`
    #[command(after_help = "Example:\n  sealrun worker invite --dir seq ada --task sequence")]
    Invite {
        #[command(flatten)]
        at: Folder,
        /// What this worker will call the user
        name: String,
        /// Only this task. May be repeated [default: all, or with --replace those that the name has]
        #[arg(long = "task", value_name = "TASK")]
        tasks: Vec<String>,
        /// Take a name that is in use from its address, with its results and job keys
        #[arg(long)]
        replace: bool,
        /// How long it can be accepted
        #[arg(long, value_name = "TIME", default_value = "3d", value_parser = humantime::parse_duration)]
        ttl: Duration,
    },
    /// Take away a user's access. None of their jobs starts after this
    Revoke {
        #[command(flatten)]
        at: Folder,
        /// The name that they were allowed under
        name: String,
    },
    /// Check worker.toml, and list its tasks
    Check(Folder),
    /// Read worker.toml again, without a restart. A bad file changes nothing
    Reload {
        #[command(flatten)]
        at: Folder,
        /// Reload even if queued jobs would no longer fit their tasks, or the file may be an old one
        #[arg(long)]
        force: bool,
    },
    /// Finish the jobs that it has, and take no new ones until a reload or a restart
    Drain(Folder),
    /// Count the time on which its clock and its mirrors' disagree as passed
    ///
    /// Requests that wait for the clocks are then refused as expired, and new ones are accepted. If a clock
    /// is wrong, put that right instead: the requests then run.
    ConfirmTime(Folder),
    /// Start no job until `resume`, across restarts too. Jobs are still accepted
    Pause {
        #[command(flatten)]
        at: Folder,
        /// Only this task's jobs [default: all]
        #[arg(long)]
        task: Option<String>,
    },
    /// Start jobs again after `pause`, or after an interrupted run has paused them
    Resume {
        #[command(flatten)]
        at: Folder,
        /// End only the pause with this ID, from `sealrun worker status` [default: all]
        pause: Option<String>,
        /// End only this task's pause
        #[arg(long, conflicts_with = "pause")]
        task: Option<String>,
    },
    /// Cancel any user's job
    Cancel {
        #[command(flatten)]
        at: Folder,
        /// Its ID, or the start of it. `sealrun worker export` lists the jobs
        job: String,
    },
    /// Print who ran what, as CSV or with --json
    Export(Folder),
    /// List output that nobody has collected or that could not be delivered; copy it or give it up
    #[command(after_help = "\
Examples:
  sealrun worker kept --dir seq
  sealrun worker kept --dir seq 3f9a --out rescued --remove")]
    Kept(Kept),
    /// Show its mirrors, or change them
    #[command(after_help = "\
Examples:
  sealrun worker mirrors --dir seq
  sealrun worker mirrors --dir seq --use sr1... --use sr1... --use sr1...
  sealrun worker mirrors --dir seq --declare-dead sr1...")]
    Mirrors(Mirrors),
    /// Rebuild a worker, with its tasks, users and results, on an empty disk. Run it as the owner,
    /// or as an administrator of its fleet
    #[command(after_help = "\
Example:
  sealrun worker recover --dir seq-new seq
  sealrun worker run --dir seq-new")]
    Recover {
        #[command(flatten)]
        at: Folder,
        /// Its address, or your name for it
        worker: String,
        /// One of the lab's own mirrors, if the worker used those. Repeat it for each
        #[arg(long = "mirror", value_name = "ADDRESS")]
        mirrors: Vec<Address>,
    },
    /// Let a copy that was fenced start again, and take back every --declare-dead
    ///
    /// Stop the worker first. At its next start it fences any other copy.
    Release(Folder),
    /// Make job keys usable again. Repeating an old command with such a key runs a second job
    ForgetKeys {
        #[command(flatten)]
        at: Folder,
        /// The user whose keys they are
        name: String,
        #[arg(required_unless_present = "all", value_name = "KEY")]
        keys: Vec<String>,
        /// Every key of that user
        #[arg(long, conflicts_with = "keys")]
        all: bool,
    },
}

#[derive(Args)]
pub struct Kept {
    #[command(flatten)]
    pub at: Folder,
    /// A job's ID, or the start of it [default: all]
    #[arg(value_name = "JOB")]
    pub jobs: Vec<String>,
    /// Copy each job's output to a folder of its own in this one
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Give up these jobs' output for good, after any copy. Their keys stay spent
    #[arg(long, requires = "jobs")]
    pub remove: bool,
}

#[derive(Args)]
pub struct Mirrors {
    #[command(flatten)]
    pub at: Folder,
    /// Move to the lab's own mirrors. Repeat it for each
    #[arg(long = "use", value_name = "ADDRESS", group = "change")]
    pub own: Vec<Address>,
    /// Move back to the relay's mirrors
    #[arg(long, group = "change")]
    pub use_relay: bool,
    /// Stop waiting for a mirror whose disk is gone for good
    #[arg(long, value_name = "ADDRESS", group = "change")]
    pub declare_dead: Option<Address>,
}
