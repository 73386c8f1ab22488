//! Each worker's folder, tasks and users.

use super::Cluster;
use crate::harness::{Daemon, Worker, worker::admin};
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_client::Home;
use sealrun_protocol::Address;
use sealrun_worker::{Command, InitOptions};
use serde_json::json;
use std::fs;

const GRANTS_AT_ONCE: usize = 256;

impl Cluster {
    /// Lets each `(user, address, worker)` run all that worker's tasks.
    pub async fn grant(&self, grants: impl Iterator<Item = (usize, Address, usize)>) -> Result<()> {
        let allow = |(user, address, worker): (usize, Address, usize)| {
            let command =
                Command::Allow { name: format!("user{user}"), address, tasks: Vec::new() };
            let dir = self.workers[worker].daemon.dir.clone();
            tokio::spawn(async move { admin(&dir, command).await.map(drop) })
        };
        let granted = stream::iter(grants).map(allow).buffer_unordered(GRANTS_AT_ONCE);
        granted.map(|joined| joined?).try_collect().await
    }

    /// What each owner does who leaves a wrong clock as it is.
    pub async fn confirm_time(&self) -> Result<()> {
        for worker in &self.workers {
            admin(&worker.daemon.dir, Command::ConfirmTime).await?;
        }
        Ok(())
    }

    /// Rebuilds a wiped worker with its owner's identity, as a user would.
    pub async fn recover(&self, worker: usize) -> Result<()> {
        let Worker { daemon, address } = &self.workers[worker];
        self.command(&["worker", "recover", &address.to_string()], &daemon.dir).await.map(drop)
    }

    pub(super) fn make_worker(&self, index: usize, owner: &Home) -> Result<Worker> {
        let daemon = self.worker_daemon(index);
        let options = InitOptions {
            relays: self.urls.clone(),
            owner: owner.address(),
            owner_keys: Some(owner.identity().public().clone()),
            token: None,
            ca: self.shape.ca.clone(),
        };
        let address = sealrun_worker::init(&daemon.dir, options)?;
        self.configure(daemon, address, self.shape.slots)
    }

    pub(super) fn worker_daemon(&self, index: usize) -> Daemon {
        let dir = self.dir.join(format!("workers/{index}"));
        let mut daemon = Daemon::new(&self.programs, dir, vec!["worker".into(), "run".into()]);
        daemon.log = self.dir.join(format!("servers/worker{index}.log"));
        daemon.env = self.shape.worker_env.clone();
        daemon
    }

    pub(super) fn configure(
        &self,
        daemon: Daemon,
        address: Address,
        slots: usize,
    ) -> Result<Worker> {
        let path = daemon.dir.join("worker.toml");
        let settings = fs::read_to_string(&path)?;
        fs::write(path, format!("slots = {slots}\n{settings}{}", self.tasks()))?;
        Ok(Worker { daemon, address })
    }

    fn tasks(&self) -> String {
        let [bench, script, counter] =
            [self.bench_task(), self.script_task(), self.counter()].map(|path| json!(path));
        let scripted = format!(
            r#"command = [{script}, {counter}, "{{label}}", "{{sleep_ms}}", "{{file_bytes}}"]
params.label = {{ type = "string" }}
params.sleep_ms = {{ type = "int", min = 0 }}
params.file_bytes = {{ type = "int", min = 0 }}
max_output = "16GiB"
"#
        );
        let reagent = match self.shape.reagent_task {
            true => format!("\n[tasks.reagent]\nrequire_key = true\n{scripted}"),
            false => String::new(),
        };
        format!(
            r#"
[tasks.bench]
command = [{bench}, {counter}, "{{label}}"]
params.label = {{ type = "string" }}
params.padding = {{ type = "string" }}

[tasks.print]
command = [{script}, {counter}, "{{label}}", "0", "0", "{{bytes}}"]
params.label = {{ type = "string" }}
params.padding = {{ type = "string" }}
params.bytes = {{ type = "int", min = 0 }}

[tasks.sleep]
command = [{script}, {counter}, "{{label}}", "{{sleep_ms}}", "0", "{{bytes}}"]
params.label = {{ type = "string" }}
params.sleep_ms = {{ type = "int", min = 0 }}
params.bytes = {{ type = "int", min = 0 }}

[tasks.script]
{scripted}{reagent}"#
        )
    }
}
