//! `worker …`: what a lab's administrator does, on the worker's own machine.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use sealrun_client::Home;
use sealrun_protocol::Address;
use sealrun_worker::{Command as Admin, InitOptions};
use serde_json::{Value, json};

use super::identity::{self, Relays};
use super::{daemons, workers};
use crate::output::{self, Format};
use crate::text;

#[derive(Args)]
pub struct Folder {
    /// The worker's folder
    #[arg(long, env = "SEALRUN_WORKER_DIR")]
    dir: PathBuf,
}

#[derive(Subcommand)]
pub enum Command {
    /// Make a worker, and print its address. Then add its tasks to DIR/worker.toml
    #[command(after_help = "\
Example:
  sealrun worker init --dir seq --relay wss://relay.example.org --owner $(sealrun address)")]
    Init {
        #[command(flatten)]
        at: Folder,
        #[command(flatten)]
        relays: Relays,
        /// The user who may run all its tasks, and who alone can rebuild it
        #[arg(long, value_name = "ADDRESS")]
        owner: Address,
    },
    /// Run it in the foreground. SIGTERM lets running jobs finish; SIGHUP reloads worker.toml
    Run(Folder),
    /// Show its queue, slots, journal, mirrors and clock offset
    Status(Folder),
    /// Print its address
    Address(Folder),
    /// List who may run what
    Users(Folder),
    /// Let a user run tasks
    #[command(after_help = "Example:\n  sealrun worker allow --dir seq ada sr1... --task sequence")]
    Allow {
        #[command(flatten)]
        at: Folder,
        /// What this worker calls the user. Job keys belong to this name
        name: String,
        /// What `sealrun address` prints for them
        address: Address,
        /// Only this task. May be repeated [default: all]
        #[arg(long = "task", value_name = "TASK")]
        tasks: Vec<String>,
    },
    /// Print an invitation that one user can accept, once, with `sealrun join`
    #[command(after_help = "Example:\n  sealrun worker invite --dir seq ada --task sequence")]
    Invite {
        #[command(flatten)]
        at: Folder,
        /// What this worker will call the user
        name: String,
        /// Only this task. May be repeated [default: all]
        #[arg(long = "task", value_name = "TASK")]
        tasks: Vec<String>,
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
    Reload(Folder),
    /// Finish the jobs that it has, and take no new ones until a reload or a restart
    Drain(Folder),
    /// Print who ran what, as CSV or with --json
    Export(Folder),
    /// Show its mirrors, or change them
    #[command(after_help = "\
Examples:
  sealrun worker mirrors --dir seq
  sealrun worker mirrors --dir seq --use sr1... --use sr1... --use sr1...
  sealrun worker mirrors --dir seq --declare-dead sr1...")]
    Mirrors(Mirrors),
    /// Rebuild a worker, with its tasks, users and results, on an empty disk. Run it as the owner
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
    /// Let a copy that was fenced start again. It will fence any other copy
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
pub struct Mirrors {
    #[command(flatten)]
    at: Folder,
    /// Move to the lab's own mirrors. Repeat it for each
    #[arg(long = "use", value_name = "ADDRESS", group = "change")]
    own: Vec<Address>,
    /// Move back to the relay's mirrors
    #[arg(long, group = "change")]
    use_relay: bool,
    /// Stop waiting for a mirror whose disk is gone for good
    #[arg(long, value_name = "ADDRESS", group = "change")]
    declare_dead: Option<Address>,
}

pub async fn run(command: Command, format: Format) -> Result<()> {
    let order = async |at: Folder, command, done: &str| {
        format.confirm(&sealrun_worker::admin(&at.dir, command).await?, text::line(done))
    };
    match command {
        Command::Init { at, relays, owner } => {
            identity::print(init(&at.dir, relays, owner)?, format)
        }
        Command::Run(at) => {
            daemons::start_log(format);
            sealrun_worker::run(&at.dir).await
        }
        Command::Status(at) => {
            let status = sealrun_worker::admin(&at.dir, Admin::Status).await?;
            format.print(&status, || text::outline(&status))
        }
        Command::Address(at) => identity::print(sealrun_worker::address(&at.dir)?, format),
        Command::Users(at) => {
            let users = sealrun_worker::admin(&at.dir, Admin::Users).await?;
            output::note("a user with no tasks listed may run them all");
            format.print(&users, || text::outline(&users))
        }
        Command::Allow { at, name, address, tasks } => {
            let done = format!("allowed {name}");
            order(at, Admin::Allow { name, address, tasks }, &done).await
        }
        Command::Invite { at, name, tasks, ttl } => {
            let answer = sealrun_worker::admin(&at.dir, Admin::Invite { name, tasks, ttl }).await?;
            output::note(format_args!(
                "send this privately: the first to give it to `sealrun join` within {} gets in",
                humantime::format_duration(ttl)
            ));
            format.print(&answer, || text::scalar(&answer["invitation"]))
        }
        Command::Revoke { at, name } => {
            let done = format!("revoked {name}; jobs that are running carry on");
            order(at, Admin::Revoke { name }, &done).await
        }
        Command::Check(at) => {
            let tasks = sealrun_worker::check(&at.dir)?.tasks.describe();
            output::note(format_args!("worker.toml is valid, with {} tasks", tasks.len()));
            format.print(&tasks, || workers::describe_tasks(&tasks))
        }
        Command::Reload(at) => order(at, Admin::Reload, "reloaded worker.toml").await,
        Command::Drain(at) => {
            order(at, Admin::Drain, "draining; `sealrun worker status` shows what is left").await
        }
        Command::Export(at) => {
            let jobs = sealrun_worker::admin(&at.dir, Admin::Export).await?;
            match format {
                Format::Json => output::json(&jobs),
                Format::Text => {
                    output::data(csv(jobs.as_array().context("not a list of jobs")?)?)
                }
            }
        }
        Command::Mirrors(args) => mirrors(args, format).await,
        Command::Recover { at, worker, mirrors } => recover(&at.dir, worker, mirrors, format).await,
        Command::Release(at) => {
            sealrun_worker::release(&at.dir)?;
            format.confirm(&json!({ "released": true }), "released; `sealrun worker run` starts it")
        }
        Command::ForgetKeys { at, name, keys, .. } => {
            let answer = sealrun_worker::admin(&at.dir, Admin::ForgetKeys { name, keys }).await?;
            format.confirm(&answer, format_args!("keys forgotten: {}", answer["forgotten"]))
        }
    }
}

fn init(dir: &Path, Relays { relays, token, ca }: Relays, owner: Address) -> Result<Address> {
    // With the owner's keys at hand, the worker can be recovered from its first moment.
    let home = Home::default_dir().and_then(|dir| Home::open(&dir)).ok();
    let owner_keys = home.filter(|h| h.address() == owner).map(|h| h.identity().public().clone());
    sealrun_worker::init(dir, InitOptions { relays, owner, owner_keys, token, ca })
}

async fn recover(dir: &Path, worker: String, mirrors: Vec<Address>, format: Format) -> Result<()> {
    let address = super::with_client(async |client| {
        let known = client.workers().into_iter().find(|known| known.name == worker);
        let address = known.map_or_else(|| worker.parse(), |known| Ok(known.address));
        let address =
            address.context("give the worker's address, or a name from `sealrun workers`")?;
        let home = client.home();
        sealrun_worker::recover(dir, home.identity(), home.relays().clone(), address, mirrors)
            .await?;
        Ok(address)
    });
    let address = address.await?;
    output::note("recovered, and any old copy is fenced; start it with `sealrun worker run`");
    identity::print(address, format)
}

async fn mirrors(args: Mirrors, format: Format) -> Result<()> {
    let dir = &args.at.dir;
    if let Some(mirror) = args.declare_dead {
        sealrun_worker::admin(dir, Admin::DeclareDead { mirror }).await?;
    } else if args.use_relay || !args.own.is_empty() {
        set_mirrors(dir, &args.own)?;
        let reloaded = sealrun_worker::admin(dir, Admin::Reload).await;
        reloaded.context("worker.toml is changed, but the worker has not read it")?;
        output::note("the mirrors change one at a time; run this without options to follow it");
    }
    let mirrors = &sealrun_worker::admin(dir, Admin::Status).await?["journal"]["mirrors"];
    format.print(mirrors, || text::outline(mirrors))
}

/// Keeps the administrator's comments and layout.
fn set_mirrors(dir: &Path, mirrors: &[Address]) -> Result<()> {
    sealrun_worker::check(dir)?;
    let path = dir.join("worker.toml");
    let edit = || {
        let mut settings: toml_edit::DocumentMut = std::fs::read_to_string(&path)?.parse()?;
        let list: toml_edit::Array = mirrors.iter().map(Address::to_string).collect();
        settings["mirrors"] = toml_edit::value(list);
        anyhow::Ok(sealrun_disk::replace_file(&path, settings.to_string().as_bytes())?)
    };
    edit().with_context(|| format!("cannot change {}", path.display()))
}

fn csv(jobs: &[Value]) -> Result<String> {
    let columns = text::columns(jobs);
    let mut writer = csv::Writer::from_writer(Vec::new());
    if !jobs.is_empty() {
        writer.write_record(&columns)?;
    }
    for job in jobs {
        writer.write_record(columns.iter().map(|&column| match &job[column] {
            Value::Number(number) => number.to_string(),
            value => text::cell(&text::scalar(value)),
        }))?;
    }
    Ok(String::from_utf8(writer.into_inner()?)?.trim_end_matches('\n').into())
}
