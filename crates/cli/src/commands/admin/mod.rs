//! `worker …`: what a lab's administrator does, on the worker's own machine.

mod args;
mod kept;

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use sealrun_client::Home;
use sealrun_link::LinkConfig;
use sealrun_protocol::Address;
use sealrun_worker::{Command as Admin, Config, InitOptions, Restart, RunningTasks};
use serde_json::{Value, json};

use super::identity::{self, Relays};
use super::{daemons, doctor, workers};
use crate::output::{self, Format};
use crate::text;
use args::{Folder, Mirrors};

pub use args::Command;

/// A reload that is in force, but only on this worker.
#[derive(Debug)]
pub struct OwesKeys;

impl std::error::Error for OwesKeys {}

impl std::fmt::Display for OwesKeys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(
            "worker.toml is in force here, but the fleet's coordinator has yet to take this worker's \
             spent keys. Any that a task spent before it had require_key can still run on other \
             workers. Keep the worker running, and run this again once the coordinator answers",
        )
    }
}

pub async fn run(command: Command, format: Format) -> Result<()> {
    let order = async |at: Folder, command, done: &str| {
        format.confirm(&ask(&at.dir, command).await?, text::line(done))
    };
    match command {
        Command::Init { at, relays, fleet: Some(ticket), leave_fleet, .. } => identity::print(
            super::fleet::enrol(&at.dir, ticket, relays, leave_fleet).await?,
            format,
        ),
        Command::Init { at, relays, owner, .. } => {
            let owner = owner.expect("required without --fleet");
            identity::print(init(&at.dir, relays, owner)?, format)
        }
        Command::Run(at) => {
            daemons::start_log(format)?;
            tokio::spawn(crate::memory::give_back());
            // Whoever's it is: an administrator's, or that of the person who recovered the worker.
            let home = Home::default_dir().ok();
            match sealrun_worker::run(&at.dir, home).await {
                Err(error) if error.is::<Restart>() => Err(error.context(start_again())),
                ended => ended,
            }
        }
        Command::Stop { at, wait, kill } => {
            let (tasks, done) = match (wait, kill) {
                (true, _) => (RunningTasks::Await, "stopped, and no job is running"),
                (_, true) => (RunningTasks::Kill, "stopped, and any running job is killed"),
                _ => (RunningTasks::Leave, "stopped; any running job carries on"),
            };
            sealrun_worker::stop(&at.dir, tasks).await?;
            format.confirm(&json!({ "stopped": true }), done)
        }
        Command::Retire(at) => {
            kept::ensure_none_stranded(&at.dir).await?;
            let status = sealrun_worker::admin(&at.dir, Admin::Status).await.unwrap_or_default();
            sealrun_worker::retire(&at.dir).await?;
            for pool in own_pools(&status) {
                output::note(format_args!(
                    "only this worker can run the pool {}, whose jobs wait until `sealrun worker recover` \
                     has rebuilt it",
                    text::scalar(&pool["name"])
                ));
            }
            let done = "retired: the mirrors have everything, so the worker's folder can go";
            format.confirm(&json!({ "retired": true }), done)
        }
        Command::Status(at) => {
            let status = ask(&at.dir, Admin::Status).await?;
            format.print(&status, || text::outline(&status))
        }
        Command::Metrics(at) => {
            let metrics = ask(&at.dir, Admin::Metrics).await?;
            format.print(&metrics, || text::scalar(&metrics).trim_end().into())
        }
        Command::Address(at) => identity::print(sealrun_worker::address(&at.dir)?, format),
        Command::Users(at) => {
            let users = ask(&at.dir, Admin::Users).await?;
            output::note("a user with no tasks listed may run them all");
            format.print(&users, || text::outline(&users))
        }
        Command::Allow { at, name, address, tasks, replace } => {
            let done = format!("allowed {name}");
            let answer = grant(&at.dir, Admin::Allow { name, address, tasks }, replace).await?;
            format.confirm(&answer, text::line(&done))
        }
        Command::Invite { at, name, tasks, ttl, replace } => {
            let answer = grant(&at.dir, Admin::Invite { name, tasks, ttl }, replace).await?;
            output::note(format_args!(
                "send this privately: the first to give it to `sealrun join` within {} gets in",
                humantime::format_duration(ttl)
            ));
            format.print(&answer, || text::scalar(&answer["invitation"]))
        }
        Command::Revoke { at, name } => {
            let done =
                format!("revoked {name}, and the mirrors have confirmed it; running jobs carry on");
            order(at, Admin::Revoke { name }, &done).await
        }
        Command::Check(at) => {
            let config = sealrun_worker::check(&at.dir)?;
            let too_large = config.too_large(sealrun_worker::machine_size()).into_iter();
            let refused = |(task, it)| format!("task {task} needs {it}, so its jobs are refused");
            let (mut tasks, too_large) = (config.tasks, too_large.map(refused).collect());
            let unread = tasks.approve_covers();
            let warnings =
                [tasks.missing_programs(), tasks.missing_daemons(), unread, too_large].concat();
            warnings.iter().for_each(|why| output::note(format!("warning: {why}")));
            // Only a running worker knows its queue.
            if let Ok(Value::String(warning)) = ask(&at.dir, Admin::Misfits).await {
                output::note(format!("warning: a reload needs --force: {warning}"));
            }
            let tasks = tasks.describe();
            output::note(format_args!("worker.toml is valid, with {} tasks", tasks.len()));
            format.print(&tasks, || workers::describe_tasks(&tasks))
        }
        Command::Reload { at, force } => {
            let status = reload(&at.dir, Admin::Reload { force }).await?;
            ensure!(status["owes_keys"] != true, OwesKeys);
            format.confirm(&status, "reloaded worker.toml")
        }
        Command::Drain(at) => {
            order(at, Admin::Drain, "draining; `sealrun worker status` shows what is left").await
        }
        Command::ConfirmTime(at) => {
            let answer = ask(&at.dir, Admin::ConfirmTime).await?;
            let done = match answer["counted_ms"] == 0 {
                true => "the clocks agree, so nothing has changed",
                false => "counted the disputed time; repeat any request that is refused as expired",
            };
            format.confirm(&answer, done)
        }
        Command::Pause { at, task } => {
            let done =
                "paused; running jobs carry on, and the rest wait for `sealrun worker resume`";
            order(at, Admin::Pause { task }, done).await
        }
        Command::Resume { at, pause, task } => {
            let answer = ask(&at.dir, Admin::Resume { pause, task }).await?;
            if answer["pauses"][0].is_object() {
                output::note(format_args!("still paused:\n{}", text::outline(&answer["pauses"])));
            }
            format.confirm(&answer, "resumed")
        }
        Command::Cancel { at, job } => {
            let done = "told the job to stop; one whose task has exited keeps its result";
            order(at, Admin::Cancel { job }, done).await
        }
        Command::Export(at) => {
            let jobs = ask(&at.dir, Admin::Export).await?;
            match format {
                Format::Json => output::json(&jobs),
                Format::Text => {
                    output::data(csv(jobs.as_array().context("not a list of jobs")?)?)
                }
            }
        }
        Command::Kept(args) => kept::run(args, format).await,
        Command::Mirrors(args) => mirrors(args, format).await,
        Command::Recover { at, worker, mirrors } => recover(&at.dir, worker, mirrors, format).await,
        Command::Release(at) => {
            ensure_own(&at.dir)?;
            let revived = sealrun_worker::release(&at.dir)?;
            // A declaration also takes a mirror out of this list. It may have been one of the relay's.
            let own = sealrun_worker::check(&at.dir).map(|it| it.mirrors).unwrap_or_default();
            let unlisted = Vec::from_iter(revived.into_iter().filter(|it| !own.contains(it)));
            if !own.is_empty() && !unlisted.is_empty() {
                let flags =
                    String::from_iter(own.iter().chain(&unlisted).map(|it| format!(" --use {it}")));
                output::note(format!(
                    "the worker stays without the mirrors that were declared dead. If all of those are the \
                     lab's own, start it, and run `sealrun worker mirrors{flags}`"
                ));
            }
            format.confirm(&json!({ "released": true }), "released; `sealrun worker run` starts it")
        }
        Command::ForgetKeys { at, name, keys, .. } => {
            let answer = ask(&at.dir, Admin::ForgetKeys { name, keys }).await?;
            format.confirm(&answer, format_args!("keys forgotten: {}", answer["forgotten"]))
        }
    }
}

/// Gives a worker that has only just been started a moment to open its socket.
pub async fn ask(dir: &Path, command: Admin) -> Result<Value> {
    sealrun_worker::address(dir)?;
    let give_up_at = Instant::now() + Duration::from_secs(3);
    loop {
        let error = match sealrun_worker::admin(dir, command.clone()).await {
            Ok(answer) => return Ok(answer),
            Err(error) => error,
        };
        match error.downcast_ref().map(io::Error::kind) {
            Some(ErrorKind::NotFound | ErrorKind::ConnectionRefused) => {}
            _ => return Err(error),
        }
        if Instant::now() > give_up_at {
            // The system's words for an absent socket would only mislead.
            return Err(anyhow!(error.to_string()));
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

async fn reload(dir: &Path, command: Admin) -> Result<Value> {
    let status = ask(dir, command).await?;
    status["settings_warning"].as_str().inspect(|why| output::note(format_args!("warning: {why}")));
    Ok(status)
}

/// Replaces this process with a new run of its command. Returns only if it cannot.
fn start_again() -> io::Error {
    tracing::info!("starting again");
    crate::log::finish();
    // The link outlasts an upgrade of the program, but changes the name of the process.
    let program = std::env::current_exe().ok().filter(|it| it.exists());
    let mut args = std::env::args_os();
    std::process::Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()))
        .arg0(args.next().unwrap_or_default())
        .args(args)
        .exec()
}

/// Allows or invites, and says what that takes away.
async fn grant(dir: &Path, command: Admin, replace: bool) -> Result<Value> {
    let is_now = matches!(command, Admin::Allow { .. });
    let answer = ask(dir, if replace { Admin::Replacing(command.into()) } else { command }).await?;
    let when = if is_now { "from now on" } else { "once the invitation is used" };
    let name = text::line(answer["name"].as_str().unwrap_or_default());
    if let Some(old) = answer["replaces"].as_str() {
        output::note(format_args!("{when}, {old} can no longer run or read {name}'s jobs"));
        output::note(format_args!("{when}, {}", super::fleet::suspension(&name)));
        if let Some(tasks) = answer["tasks"].as_array().filter(|tasks| !tasks.is_empty()) {
            let tasks = Vec::from_iter(tasks.iter().map(text::scalar)).join(", ");
            output::note(format_args!("the new identity may run only {}", text::line(&tasks)));
        }
    }
    let lost =
        Vec::from_iter(answer["tasks_lost"].as_array().into_iter().flatten().map(text::scalar));
    if !lost.is_empty() {
        output::note(format_args!(
            "{when}, {name} may no longer run {}; waiting jobs that this cancels: {}",
            text::line(&lost.join(", ")),
            answer["jobs_cancelled"]
        ));
    }
    Ok(answer)
}

/// A private file that root wrote in the folder would keep the worker from starting.
pub fn ensure_own(dir: &Path) -> Result<()> {
    let owner = dir.metadata().with_context(|| format!("cannot open {}", dir.display()))?.uid();
    ensure!(
        owner == rustix::process::geteuid().as_raw(),
        "{} belongs to another account; run this as that one, with `sudo -u '#{owner}'`",
        dir.display()
    );
    Ok(())
}

pub fn init(dir: &Path, Relays { relays, token, ca }: Relays, owner: Address) -> Result<Address> {
    // With the owner's keys at hand, the worker can be recovered from its first moment.
    let home = Home::default_dir().and_then(|dir| Home::open(&dir)).ok();
    let home = home.filter(|home| home.address() == owner);
    let owner_keys = home.as_ref().map(|home| home.identity().public().clone());
    let address = sealrun_worker::init(dir, InitOptions { relays, owner, owner_keys, token, ca })?;
    // That identity opens the worker's backup, so tasks must not read it either.
    if let Some(home) = home {
        set_list(dir, "hide", &[home.dir().display()])?;
    }
    Ok(address)
}

async fn recover(dir: &Path, worker: String, mirrors: Vec<Address>, format: Format) -> Result<()> {
    daemons::start_log(format)?;
    let address = super::with_client(async |client| {
        client.discover_workers().await?;
        let known = client.workers().into_iter().find(|known| known.name == worker);
        let address = known.map_or_else(|| worker.parse(), |known| Ok(known.address));
        let address =
            address.context("give the worker's address, or a name from `sealrun workers`")?;
        sealrun_worker::recover(dir, client, address, mirrors).await?;
        check_connection(dir, client.home()).await?;
        Ok(address)
    });
    let address = address.await?;
    output::note("recovered, and any old copy is fenced; start it with `sealrun worker run`");
    identity::print(address, format)
}

/// The journal's token may have expired since. The home's is not always right, as it may be another institute's.
async fn check_connection(dir: &Path, home: &Home) -> Result<()> {
    let saved = Config::parse(&std::fs::read_to_string(dir.join("worker.toml"))?)?.link();
    let LinkConfig { relays, token, ca, proxy, .. } = home.relays();
    let is_same =
        (relays, token, ca, proxy) == (&saved.relays, &saved.token, &saved.ca, &saved.proxy);
    let gets_in = |link| doctor::gets_in(link, home.identity());
    if is_same {
        return Ok(());
    }
    let Err(why) = gets_in(saved.clone()).await else { return Ok(()) };
    match token.clone().filter(|_| *token != saved.token) {
        Some(new) if gets_in(LinkConfig { token: token.clone(), ..saved }).await.is_ok() => {
            output::note("the relay refuses the worker's token, so it now has this home's");
            set(dir, "token", new.into())
        }
        _ => {
            output::note(format_args!(
                "warning: correct worker.toml before the start, since {why}"
            ));
            Ok(())
        }
    }
}

async fn mirrors(args: Mirrors, format: Format) -> Result<()> {
    let dir = &args.at.dir;
    if let Some(mirror) = args.declare_dead {
        let (status, name) = (ask(dir, Admin::Status).await?, mirror.to_string());
        let is_known = |row: &Value| row["address"] == name;
        // A start may wait for a mirror that its own disk does not name.
        let has_it = |journal: &Value| {
            journal["unheard"].as_array().is_some_and(|all| all.contains(&json!(name)))
                || journal["mirrors"].as_array().is_some_and(|rows| rows.iter().any(is_known))
        };
        ensure!(
            own_pools(&status).chain([&status["journal"]]).any(has_it),
            "{mirror} is not one of this worker's mirrors; `sealrun worker mirrors` lists them"
        );
        ask(dir, Admin::DeclareDead { mirror }).await?;
        // Or the next start would wait for it again. An empty list would mean the relay's mirrors.
        // A recovery has yet to write the file.
        let has_file = dir.join("worker.toml").try_exists()?;
        let mut own = if has_file { sealrun_worker::check(dir)?.mirrors } else { Vec::new() };
        if own.len() > 1 && own.contains(&mirror) {
            own.retain(|other| *other != mirror);
            set_list(dir, "mirrors", &own)?;
        }
    } else if args.use_relay || !args.own.is_empty() {
        set_list(dir, "mirrors", &args.own)?;
        let reloaded = reload(dir, Admin::Reread).await;
        reloaded.context("worker.toml is changed, but the worker has not read it")?;
        output::note("the mirrors change one at a time; run this without options to follow it");
    }
    let mut status = ask(dir, Admin::Status).await?;
    let mut rows: Vec<Value> = serde_json::from_value(status["journal"]["mirrors"].take())?;
    // A move is over only once its pools have left the old mirrors too.
    for pool in own_pools(&status) {
        let Some(theirs) = pool["mirrors"].as_array() else {
            let [name, state] = ["name", "state"].map(|it| text::scalar(&pool[it]));
            output::note(format_args!("warning: the mirrors of the pool {name} are {state}"));
            continue;
        };
        rows.extend(theirs.iter().cloned().map(|mut row| {
            row["pool"] = pool["name"].clone();
            row
        }));
    }
    let rows = &rows.into();
    format.print(rows, || text::outline(rows))
}

/// Those in a worker's status that no other machine can run.
fn own_pools(status: &Value) -> impl Iterator<Item = &Value> {
    status["pools"].as_array().into_iter().flatten().filter(|it| it["is_shared"] == false)
}

fn set_list(dir: &Path, name: &str, items: &[impl ToString]) -> Result<()> {
    sealrun_worker::check(dir)?;
    set(dir, name, items.iter().map(ToString::to_string).collect())
}

/// Keeps the administrator's comments and layout.
pub fn set(dir: &Path, name: &str, value: toml_edit::Value) -> Result<()> {
    ensure_own(dir)?;
    let path = dir.join("worker.toml");
    let edit = || {
        let mut settings: toml_edit::DocumentMut = std::fs::read_to_string(&path)?.parse()?;
        settings[name] = toml_edit::value(value);
        let text = settings.to_string();
        Config::parse(&text)?;
        anyhow::Ok(sealrun_storage::replace_file(&path, text.as_bytes())?)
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
