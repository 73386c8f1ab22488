//! The user's view of workers: `add`, `remove`, `workers`, `tasks`.

use anyhow::Result;
use indicatif::HumanBytes;
use sealrun_client::{Client, Load, Worker};
use sealrun_protocol::Address;
use sealrun_protocol::message::{ParamInfo, TaskInfo};
use serde_json::json;

use crate::output::{self, Format};
use crate::text;

pub async fn add(client: &Client, name: &str, address: Address, format: Format) -> Result<()> {
    let worker = client.add(name, address).await?;
    let name = text::word(name);
    let next = match worker.allowed {
        true => format!("`sealrun tasks {name}` lists its tasks"),
        false => not_allowed(client, address),
    };
    format.confirm(&worker, format_args!("added {name}; {next}"))
}

pub async fn remove(client: &Client, name: &str, format: Format) -> Result<()> {
    client.remove(name).await?;
    let message = format!("removed {}; its jobs are not cancelled", text::word(name));
    format.confirm(&json!({ "removed": name }), message)
}

pub async fn list(client: &Client, format: Format) -> Result<()> {
    client.discover_workers().await?;
    let workers = client.refresh_workers().await;
    if workers.is_empty() {
        output::note("no workers yet: use `sealrun join INVITATION` or `sealrun add NAME ADDRESS`");
    }
    let heading = ["NAME", "STATE", "LAST SEEN", "TASKS", "LOAD", "ADDRESS"].map(Into::into);
    let rows = workers.iter().map(|worker| {
        let tasks = match (worker.allowed, worker.last_seen) {
            (true, _) => worker.tasks.len().to_string(),
            (false, Some(_)) => "not allowed".into(),
            (false, None) => "unknown".into(),
        };
        let state = match (worker.online, &worker.waiting) {
            (false, _) => "no answer",
            (true, Some(_)) => "waiting",
            (true, None) => "online",
        };
        let load = worker.load.map_or("-".into(), describe_load);
        [
            worker.name.clone(),
            state.into(),
            last_seen(worker),
            tasks,
            load,
            worker.address.to_string(),
        ]
    });
    let reasons = workers.iter().filter_map(|worker| {
        Some(
            text::line(&format!("{} is waiting for {}", worker.name, worker.waiting.as_ref()?))
                .into_owned(),
        )
    });
    let aside = workers.iter().flat_map(|pool| {
        pool.set_aside.iter().map(|it| describe_set_aside(&pool.name, &it.member, &it.task))
    });
    format.print(&workers, || {
        let table = text::table([heading].into_iter().chain(rows));
        Vec::from_iter([table].into_iter().chain(reasons).chain(aside)).join("\n")
    })
}

pub async fn tasks(client: &Client, name: &str, format: Format) -> Result<()> {
    let worker = client.worker(name).await?;
    if !worker.online {
        output::note(format_args!("no answer; this list is from {}", last_seen(&worker)));
    }
    if !worker.allowed {
        output::note(not_allowed(client, worker.address));
    } else if worker.tasks.is_empty() {
        output::note("it has no tasks for you; its administrator adds them to worker.toml");
    }
    format.print(&worker.tasks, || describe_tasks(&worker.tasks))
}

/// Asks all the workers at once. One that does not answer is shown as it was last seen.
pub fn last_seen(worker: &Worker) -> String {
    match worker.last_seen {
        _ if worker.online => "now".into(),
        Some(time) => text::relative(time.0),
        None => "never".into(),
    }
}

/// The name of this home's fleet that has the worker.
pub fn fleet_of(client: &Client, worker: Address) -> Option<String> {
    let fleets = sealrun_client::Fleet::all(client.home()).ok()?;
    let fleet = fleets.iter().find(|fleet| fleet.workers().any(|(_, at)| at == worker))?;
    Some(text::word(fleet.name()).to_string())
}

/// A local grant would override a fleet's limits, so its members are not told to ask for one.
pub fn not_allowed(client: &Client, worker: Address) -> String {
    if let Some(fleet) = fleet_of(client, worker) {
        return format!(
            "you may not run anything there until an administrator of the fleet {fleet} gives you \
             access; see `sealrun fleet allow`"
        );
    }
    format!(
        "you may not run anything there until its administrator runs `sealrun worker allow --dir \
         DIR YOUR-NAME {}`",
        client.address()
    )
}

pub fn describe_tasks(tasks: &[TaskInfo]) -> String {
    tasks.iter().map(describe_task).collect::<Vec<_>>().join("\n\n")
}

pub fn describe_set_aside(pool: &str, member: &str, task: &str) -> String {
    let line = format!(
        "{pool} has set {member} aside for {task}, which keeps failing there and not elsewhere"
    );
    text::line(&line).into_owned()
}

fn describe_load(Load { running, queued, slots, used, resources }: Load) -> String {
    let (used, all) = used.zip(resources).unwrap_or_default();
    let memory = format!("{}/{}", HumanBytes(used.memory_bytes), HumanBytes(all.memory_bytes));
    let parts = [
        (true, format!("{running}/{slots} running")),
        (queued > 0, format!("{queued} queued")),
        (all.cpus > 0, format!("{}/{} cores", used.cpus, all.cpus)),
        (used.memory_bytes > 0, memory),
        (all.gpus > 0, format!("{}/{} GPUs", used.gpus, all.gpus)),
    ];
    Vec::from_iter(parts.into_iter().filter_map(|(is_shown, text)| is_shown.then_some(text)))
        .join(", ")
}

fn describe_task(task: &TaskInfo) -> String {
    let key = if task.require_key { " (needs --key)" } else { "" };
    let colon = if task.description.is_empty() { "" } else { ": " };
    let readers = Vec::from_iter(task.readers.iter().map(ToString::to_string)).join(", ");
    let shared = if readers.is_empty() { readers } else { format!(" (shared with {readers})") };
    let needs = task.needs.map(|it| format!(" (takes {it})")).unwrap_or_default();
    let title = format!("{}{key}{needs}{shared}{colon}{}", task.name, task.description);
    let params = task.params.iter().map(|param| {
        let need = param.default.as_ref().map(|value| format!("default {}", text::word(value)));
        let need = need
            .unwrap_or(if param.optional == Some(true) { "optional" } else { "required" }.into());
        [format!("  {}", param.name), describe_type(param), need, param.description.clone()]
    });
    format!("{}\n{}", text::line(&title), text::table(params)).trim_end().into()
}

fn describe_type(param: &ParamInfo) -> String {
    let mut words = vec![param.many.map_or(param.kind.clone(), |_| "many files".into())];
    words.extend(param.min.as_ref().map(|min| format!("from {min}")));
    words.extend(param.max.as_ref().map(|max| format!("up to {max}")));
    words.extend(param.pattern.as_ref().map(|pattern| format!("matching {pattern}")));
    words.extend((!param.choices.is_empty()).then(|| format!("of {}", param.choices.join(", "))));
    words.join(" ")
}
