//! The `fleet` subcommands and their help.

use std::time::Duration;

use clap::{Args, Subcommand};
use humantime::parse_duration;

#[derive(Args)]
#[command(after_help = "\
Examples:
  sealrun fleet init core
  sealrun fleet enrol seq1             On the workstation: sealrun worker init --dir D --fleet TICKET
  sealrun fleet invite ada             On her machine: sealrun join INVITATION
  sealrun fleet revoke ada --wait 1m

A change waits for the workers that are off, and the command names them. While the coordinator is off,
it is left on the relay, and one that takes access away exits with 14.")]
pub struct Fleet {
    /// Which fleet, if you administer several
    #[arg(long, global = true, env = "SEALRUN_FLEET", value_name = "NAME")]
    pub fleet: Option<String>,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Args, Clone, Copy)]
pub struct Patience {
    /// Wait this long for every worker to confirm, and exit with 14 if one has not
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub wait: Option<Duration>,
}

#[derive(Args)]
pub struct Coordinator {
    /// Move it to one worker, or to three that take over from each other. They should stay on, and need no tasks
    #[arg(value_name = "WORKER")]
    pub workers: Vec<String>,
    /// Rebuild it there from every worker's keys, since its last host is gone for good
    #[arg(long, requires = "workers")]
    pub recover: bool,
    /// Stop waiting for this worker's keys, which may then run again, or for this administrator. WORKER/TASK lets that task lack require_key there. May be repeated
    #[arg(long, value_name = "WORKER")]
    pub without: Vec<String>,
    /// Wait this long for it to give out keys, and exit with 14 if it does not
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub wait: Option<Duration>,
}

#[derive(Subcommand)]
pub enum Command {
    /// Make a fleet, with this identity as its administrator
    Init {
        name: String,
        /// Your own name in it
        #[arg(long = "as", value_name = "PERSON", default_value = "admin")]
        person: String,
    },
    /// Print a ticket that one worker can use, once, with `sealrun worker init --fleet`
    #[command(alias = "enroll")]
    Enrol {
        /// What everybody will call the worker
        name: String,
        /// How long it can be used
        #[arg(long, value_name = "TIME", default_value = "3d", value_parser = parse_duration)]
        ttl: Duration,
    },
    /// Print an invitation that one person can accept, once, with `sealrun join`
    Invite {
        /// What the workers will call them. Results and job keys belong to this name
        person: String,
        /// Only what this group may run. May be repeated [default: what they could run before; for a new person, everything]
        #[arg(long = "group", value_name = "GROUP")]
        groups: Vec<String>,
        /// Let their access end this long from now
        #[arg(long = "for", value_name = "TIME", value_parser = parse_duration, conflicts_with = "groups")]
        lasts: Option<Duration>,
        /// Take a name that is or was in use from its identity, with its results, job keys and limits
        #[arg(long)]
        replace: bool,
        /// How long it can be accepted
        #[arg(long, value_name = "TIME", default_value = "3d", value_parser = parse_duration)]
        ttl: Duration,
    },
    /// Take away a person's access on every worker, and an administrator's office and unused invitations
    Revoke {
        /// Their name, or the address of any user of the workers
        person: String,
        #[command(flatten)]
        patience: Patience,
    },
    /// Let a group or a person run tasks. It replaces their earlier grant for the same workers
    #[command(
        after_help = "Example:\n  sealrun fleet allow students --worker seq1 --task align --for 90d"
    )]
    Allow {
        #[arg(value_name = "GROUP|PERSON")]
        to: String,
        /// Only on this worker. May be repeated [default: all, present and future]
        #[arg(long = "worker", value_name = "WORKER")]
        workers: Vec<String>,
        /// Only this task. May be repeated [default: all]
        #[arg(long = "task", value_name = "TASK")]
        tasks: Vec<String>,
        /// Let it end this long from now
        #[arg(long = "for", value_name = "TIME", value_parser = parse_duration)]
        lasts: Option<Duration>,
        /// Instead, let their urgent jobs go before other people's. What they may run stays the same
        #[arg(long, conflicts_with_all = ["workers", "tasks", "lasts"])]
        urgent: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// Take back the grants of a group or a person
    Disallow {
        #[arg(value_name = "GROUP|PERSON")]
        to: String,
        /// Only the grant that names this worker
        #[arg(long)]
        worker: Option<String>,
        /// Instead, take back what `allow --urgent` gave
        #[arg(long, conflicts_with = "worker")]
        urgent: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// Put people in a group, or take them out
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Group {
        group: String,
        /// May be repeated
        #[arg(long, value_name = "PERSON", group = "change")]
        add: Vec<String>,
        /// May be repeated
        #[arg(long, value_name = "PERSON", group = "change")]
        remove: Vec<String>,
        #[command(flatten)]
        patience: Patience,
    },
    /// Make a person who has joined an administrator too. A second one can revoke a lost laptop
    Admin {
        person: String,
        /// End their office. They keep their access
        #[arg(long)]
        remove: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// Make a pool, or change its members. A job that names it runs on whichever of them is free
    Pool {
        name: String,
        #[command(flatten)]
        members: Members,
        #[command(flatten)]
        patience: Patience,
    },
    /// Take a worker or a pool out of the fleet, which ends the grants that the fleet gave there
    Remove {
        worker: String,
        /// For a pool or its only host: give up the pool's open jobs and the results that nobody has fetched
        #[arg(long)]
        give_up: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// Show each worker's version, queue, room and mirrors, what it waits for, and who has yet to confirm
    Status {
        /// Show all of this one's status, with its pauses and unfinished jobs
        worker: Option<String>,
        #[command(flatten)]
        patience: Patience,
    },
    /// List the people, their groups, and the grants
    People,
    /// Have a worker start no job until `resume`. Jobs are still accepted
    Pause {
        worker: String,
        /// Only jobs of this task
        #[arg(long)]
        task: Option<String>,
        #[command(flatten)]
        patience: Patience,
    },
    /// End one pause of a worker, or every worker's after the relay has lost its disks
    Resume {
        #[arg(required_unless_present = "after_gap")]
        worker: Option<String>,
        /// Its ID, from `sealrun fleet status WORKER` [default: the only one]
        pause: Option<String>,
        /// Let every worker go on that waits because most of the relay's disks were lost. It is your
        /// word that no second copy of any of them has run
        #[arg(long, conflicts_with = "worker")]
        after_gap: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// Show, move or recover the coordinator, which gives each reagent's key to one worker
    Coordinator(Coordinator),
    /// Let other workers take keys that a worker which is gone has claimed, and say which may have run there
    Free {
        #[arg(required = true)]
        keys: Vec<String>,
        /// Only from this worker. A key that has been freed before needs it
        #[arg(long)]
        worker: Option<String>,
    },
    /// Cancel any user's job on a worker
    Cancel {
        worker: String,
        /// Its ID, or the start of it. `sealrun fleet status WORKER` lists the jobs
        job: String,
        #[command(flatten)]
        patience: Patience,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Members {
    /// All its members
    #[arg(value_name = "WORKER", conflicts_with_all = ["add", "remove"])]
    pub all: Vec<String>,
    /// Add these members, and keep the others
    #[arg(long, value_name = "WORKER", num_args = 1..)]
    pub add: Vec<String>,
    /// Take these members out. They finish the jobs that they have
    #[arg(long, value_name = "WORKER", num_args = 1..)]
    pub remove: Vec<String>,
}
