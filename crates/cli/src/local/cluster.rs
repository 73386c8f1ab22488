//! Relay nodes, workers and their owner's home, under one folder.

use std::ffi::OsString;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_client::{Client, Home};
use sealrun_link::{Lane, Link, LinkCommand, LinkConfig, LinkEvent};
use sealrun_protocol::Rng;
use sealrun_storage::{DirLock, create_private_dir, replace_file};
use sealrun_worker::InitOptions;
use serde::{Deserialize, Serialize};

use sealrun_worker::RunningTasks;

use super::process::{self, Daemon};

const START_TIME: Duration = Duration::from_secs(120);
const STOP_TIME: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(25);

/// How many of each. `None` keeps what the folder has.
pub struct Shape {
    pub relays: Option<u16>,
    pub workers: Option<u16>,
    pub open: bool,
}

pub struct Cluster {
    pub dir: PathBuf,
    pub relays: Vec<Daemon>,
    pub workers: Vec<Daemon>,
    layout: Layout,
    _lock: DirLock,
}

/// Saved as `cluster.json`.
#[derive(Serialize, Deserialize)]
struct Layout {
    version: u32,
    ports: Vec<u16>,
    workers: u16,
}

impl Cluster {
    /// Makes whatever the folder lacks. New workers get `tasks`.
    pub async fn create(dir: &Path, shape: Shape, tasks: &str) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        let logs = dir.join("logs");
        create_private_dir(&logs).with_context(|| format!("cannot create {}", logs.display()))?;
        let lock = DirLock::take(&dir)?.context("a cluster is already running in this folder")?;
        let mut layout = Layout::load(&dir, shape.relays)?;
        layout.workers = shape.workers.unwrap_or(layout.workers);
        let mut cluster = Self { dir, relays: vec![], workers: vec![], layout, _lock: lock };
        cluster.layout.save(&cluster.dir)?;

        let urls = cluster.urls();
        let owner = Home::create(&cluster.home(), LinkConfig::new(&urls))?;
        for (number, url) in (1..).zip(&urls) {
            let listen = ["relay", "--listen", url.trim_start_matches("ws://")];
            let peers = urls.iter().filter(|&peer| peer != url).flat_map(|peer| ["--peer", peer]);
            let words = listen.into_iter().chain(peers).chain(shape.open.then_some("--open"));
            let node = cluster.daemon(format!("relay{number}"), words);
            cluster.relays.push(node);
        }
        for name in (1..=cluster.layout.workers).map(|number| format!("w{number}")) {
            if !cluster.dir.join(&name).exists() {
                cluster.make_worker(&name, &owner, tasks)?;
            }
            cluster.workers.push(cluster.daemon(name, ["worker", "run"]));
        }
        Ok(cluster)
    }

    pub fn home(&self) -> PathBuf {
        self.dir.join("client")
    }

    pub fn urls(&self) -> Vec<String> {
        self.layout.ports.iter().map(|port| format!("ws://127.0.0.1:{port}")).collect()
    }

    /// Returns once every worker has answered its owner.
    pub async fn start(&mut self) -> Result<()> {
        let client = Client::open(&self.home()).await?;
        self.relays.iter_mut().try_for_each(Daemon::start)?;
        // A worker that came first would begin with fewer mirrors than it should have.
        let urls = self.urls();
        while_alive(&mut self.relays, async {
            for url in &urls {
                until_mirrors_are_up(&client, url, urls.len()).await;
            }
            Ok(())
        })
        .await?;

        self.workers.iter_mut().try_for_each(Daemon::start)?;
        let names: Vec<_> = self.workers.iter().map(|worker| worker.name.clone()).collect();
        let add = async |name: &String| {
            let address = sealrun_worker::address(&self.dir.join(name))?;
            loop {
                match client.add(name, address).await {
                    Err(sealrun_client::Error::Unreachable { .. }) => {
                        tokio::time::sleep(POLL).await
                    }
                    added => return added.map(drop).map_err(anyhow::Error::from),
                }
            }
        };
        let adds = stream::iter(&names).map(add);
        while_alive(&mut self.workers, adds.buffer_unordered(64).try_collect()).await?;
        Ok(client.close().await?)
    }

    /// Workers first, since they need the relay to commit their last outcomes.
    pub async fn stop(&mut self) {
        process::stop(&mut self.workers, STOP_TIME).await;
        for worker in &self.workers {
            // Nothing of a playground is left running. This fails for one that was never made.
            let _ = sealrun_worker::stop(&self.dir.join(&worker.name), RunningTasks::Kill).await;
        }
        process::stop(&mut self.relays, STOP_TIME).await;
    }

    fn daemon<'a>(&self, name: String, args: impl IntoIterator<Item = &'a str>) -> Daemon {
        let dir = ["--dir".into(), self.dir.join(&name).into()];
        let args = args.into_iter().map(OsString::from).chain(dir).collect();
        let log = self.dir.join(format!("logs/{name}.log"));
        Daemon::new(name, log, args)
    }

    fn make_worker(&self, name: &str, owner: &Home, tasks: &str) -> Result<()> {
        let dir = self.dir.join(name);
        let options = InitOptions {
            relays: self.urls(),
            owner: owner.address(),
            owner_keys: Some(owner.identity().public().clone()),
            token: None,
            ca: None,
        };
        sealrun_worker::init(&dir, options)?;
        File::options().append(true).open(dir.join("worker.toml"))?.write_all(tasks.as_bytes())?;
        Ok(())
    }
}

impl Layout {
    fn load(dir: &Path, relays: Option<u16>) -> Result<Self> {
        let path = dir.join("cluster.json");
        let layout: Self = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let ports = free_ports(relays.unwrap_or(3).into())?;
                return Ok(Self { version: 1, ports, workers: 1 });
            }
            read => serde_json::from_slice(&read?)
                .with_context(|| format!("{} is damaged; use a new folder", path.display()))?,
        };
        ensure!(layout.version == 1, "{} is from a newer sealrun", path.display());
        let nodes = layout.ports.len();
        ensure!(
            relays.is_none_or(|wanted| usize::from(wanted) == nodes),
            "this cluster has {nodes} relay nodes; leave out --relays, or use a new folder"
        );
        Ok(layout)
    }

    fn save(&self, dir: &Path) -> Result<()> {
        Ok(replace_file(&dir.join("cluster.json"), &serde_json::to_vec_pretty(self)?)?)
    }
}

/// Below the range that systems hand to outgoing connections, so that they stay free.
fn free_ports(count: usize) -> Result<Vec<u16>> {
    let first = 20_000 + u16::from_le_bytes(Rng::system().bytes()) % 10_000;
    let free =
        (first..32_768).filter(|&port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok());
    let ports: Vec<_> = free.take(count).collect();
    ensure!(ports.len() == count, "cannot find {count} free ports on 127.0.0.1");
    Ok(ports)
}

/// Waits for `ready`, but not for a process that has died.
async fn while_alive(
    daemons: &mut [Daemon],
    ready: impl Future<Output = Result<()>>,
) -> Result<()> {
    let watch = async {
        loop {
            tokio::time::sleep(POLL).await;
            for daemon in daemons.iter_mut() {
                if let Some(status) = daemon.ended() {
                    bail!("{} stopped ({status}):\n{}", daemon.name, daemon.last_words());
                }
            }
        }
    };
    tokio::select! {
        result = ready => result,
        result = watch => result,
        () = tokio::time::sleep(START_TIME) => bail!("the cluster did not come up; see its logs folder"),
    }
}

async fn until_mirrors_are_up(client: &Client, url: &str, count: usize) {
    let link = Link::connect(LinkConfig::new([url]), client.home().identity(), None, Lane::Control);
    loop {
        link.retry_now();
        link.send(LinkCommand::ListMirrors);
        tokio::time::sleep(POLL).await;
        while let Some(event) = link.try_recv() {
            if let LinkEvent::Mirrors(mirrors) = event
                && mirrors.iter().filter(|mirror| mirror.up).count() >= count
            {
                return;
            }
        }
    }
}
