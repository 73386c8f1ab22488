//! Relay nodes, a proxy in front of each if faults are wanted, and workers, all on loopback.

mod chores;
mod pool;
mod proxies;
mod workers;

use super::{
    CpuSnapshot, Daemon, Hosting, Node, PATIENCE, Process, Programs, Worker, in_parallel,
    reserve_port, until,
};
use crate::{proxy::Faults, task};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_client::Home;
use sealrun_link::LinkConfig;
use serde_json::json;
use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

/// Asking thousands of workers how they are would slow the start that is being waited for.
const WATCHED_AT_ONCE: usize = 64;

#[derive(Clone)]
pub struct Shape {
    pub nodes: usize,
    /// Parties know where so many later nodes will be, as they would through a stable name.
    pub spare_nodes: usize,
    /// The nodes are dealt out to so many zones, unless this is 0.
    pub zones: usize,
    /// The URLs of further nodes, which somebody else runs.
    pub outside: Vec<String>,
    /// The authority that signed their certificates.
    pub ca: Option<PathBuf>,
    pub workers: usize,
    /// With `None`, each worker has a process of its own.
    pub hosting: Option<Hosting>,
    pub slots: usize,
    /// Whether workers also offer the script with `require_key`.
    pub reagent_task: bool,
    /// With `None`, there are no proxies.
    pub faults: Option<Faults>,
    /// Each takes two open files for a connection, and all parties may choose one node.
    pub proxies_per_node: usize,
    pub seed: u64,
    /// Whether the proxies capture what clients send, for [`Cluster::replay`].
    pub tape: bool,
    pub worker_env: Vec<(String, String)>,
    pub node_env: Vec<(String, String)>,
}

pub struct Cluster {
    pub programs: Programs,
    pub dir: PathBuf,
    pub nodes: Vec<Node>,
    pub workers: Vec<Worker>,
    hosts: Vec<Daemon>,
    proxies: Vec<Process>,
    shape: Shape,
    /// What clients and workers are given.
    urls: Vec<String>,
    /// For each spare node that is yet to be added, its address and its proxy's.
    spare_ports: Vec<[SocketAddr; 2]>,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            nodes: 3,
            spare_nodes: 0,
            zones: 0,
            outside: Vec::new(),
            ca: None,
            workers: 4,
            hosting: None,
            slots: 4,
            reagent_task: false,
            faults: None,
            proxies_per_node: 1,
            seed: 1,
            tape: false,
            worker_env: Vec::new(),
            node_env: Vec::new(),
        }
    }
}

impl Cluster {
    /// Returns once every worker serves.
    pub async fn start(programs: &Programs, dir: &Path, shape: Shape) -> Result<Self> {
        let (programs, dir) = (programs.clone(), dir.to_owned());
        let mut cluster = Self {
            programs,
            dir,
            nodes: Vec::new(),
            workers: Vec::new(),
            hosts: Vec::new(),
            proxies: Vec::new(),
            shape,
            urls: Vec::new(),
            spare_ports: Vec::new(),
        };
        fs::create_dir(cluster.dir.join("servers"))?;
        fs::write(cluster.counter(), "")?;
        task::install(task::BENCH_PROGRAM, &cluster.bench_task())?;
        task::install(task::SCRIPT_PROGRAM, &cluster.script_task())?;

        cluster.add_nodes(cluster.shape.nodes).await?;
        cluster.urls = cluster.nodes.iter().map(Node::url).collect();
        cluster.urls.extend(cluster.shape.outside.clone());
        for _ in 0..cluster.shape.spare_nodes {
            let ports = reserve_pair()?;
            cluster
                .urls
                .push(format!("ws://{}", ports[usize::from(cluster.shape.faults.is_some())]));
            cluster.spare_ports.push(ports);
        }
        let owner = Home::create(&cluster.owner_home(), cluster.relay_settings())?;
        cluster.workers = in_parallel(cluster.shape.workers, |it| cluster.make_worker(it, &owner))?;
        if let Some(hosting) = cluster.shape.hosting {
            let guests = &cluster.workers[cluster.own_processes()..];
            cluster.hosts = hosting.hosts(&cluster.programs, &cluster.dir.join("servers"), guests);
        }
        cluster.start_all()?;
        cluster.until_serving().await?;
        Ok(cluster)
    }

    /// Starts more nodes. Each is told of all the others, but the old ones are told nothing.
    pub async fn add_nodes(&mut self, count: usize) -> Result<()> {
        let first = self.nodes.len();
        let ports = (0..count).map(|_| self.spare_ports.pop().map_or_else(reserve_pair, Ok));
        let ports = ports.collect::<Result<Vec<_>>>()?;
        let old = self.nodes.iter().filter(|node| !node.is_retired).map(|node| node.address);
        let all: Vec<_> = old.chain(ports.iter().map(|pair| pair[0])).collect();
        for (index, [address, proxy_port]) in (first..).zip(ports) {
            let mut arguments = vec!["relay".into(), format!("--listen={address}").into()];
            let peers = all.iter().filter(|&&peer| peer != address);
            arguments.extend(peers.map(|peer| format!("--peer=ws://{peer}").into()));
            let zone = index.checked_rem(self.shape.zones);
            arguments.extend(zone.map(|zone| format!("--zone=zone{zone}").into()));
            let dir = self.dir.join(format!("servers/node{index}"));
            let mut daemon = Daemon::new(&self.relay_programs(), dir, arguments);
            daemon.env = self.shape.node_env.clone();
            daemon.start()?;
            let front = self.start_proxies(proxy_port, address)?;
            self.nodes.push(Node { daemon, address, front, is_retired: false });
        }
        for node in &mut self.nodes[first..] {
            node.until_listening().await?;
        }
        Ok(())
    }

    pub fn relay_settings(&self) -> LinkConfig {
        LinkConfig { ca: self.shape.ca.clone(), ..LinkConfig::new(&self.urls) }
    }

    /// How many workers, counting from the first, do not share a process.
    pub fn own_processes(&self) -> usize {
        self.shape.hosting.map_or(usize::MAX, |it| it.own_processes).min(self.workers.len())
    }

    /// How many tasks can have been running at the moments when workers died.
    pub fn slots_lost(&self) -> usize {
        self.workers.iter().map(|worker| worker.daemon.deaths).sum::<usize>() * self.shape.slots
    }

    /// The file to which every task appends its job's number.
    pub fn counter(&self) -> PathBuf {
        self.dir.join("counter")
    }

    /// Where [`task::SCRIPT_PROGRAM`] is.
    pub fn script_task(&self) -> PathBuf {
        self.dir.join("script")
    }

    /// Waits until every running worker leads, with all its mirrors caught up.
    pub async fn until_serving(&mut self) -> Result<()> {
        let (own, guests) = self.workers.split_at(self.own_processes());
        let running = own.iter().filter(|worker| worker.daemon.process().is_some()).chain(guests);
        let mirrors = self.nodes.iter().filter(|node| node.daemon.process().is_some()).count();
        let mirrors = mirrors + self.shape.outside.len();
        let mirrored = async |worker: &Worker| worker.until_mirrored(mirrors.min(3)).await;
        let served =
            stream::iter(running).map(Ok).try_for_each_concurrent(WATCHED_AT_ONCE, mirrored).await;
        self.check_alive()?;
        served
    }

    /// Starts every node and worker that is down.
    pub fn start_all(&mut self) -> Result<()> {
        self.daemons().try_for_each(Daemon::start)
    }

    /// Freezes every node and worker that is up.
    pub fn pause(&mut self) -> Result<()> {
        self.daemons().filter_map(|daemon| daemon.process()).try_for_each(Process::pause)
    }

    pub fn resume(&mut self) -> Result<()> {
        self.daemons().filter_map(|daemon| daemon.process()).try_for_each(Process::resume)
    }

    /// Fails if a node or a worker has ended by itself.
    pub fn check_alive(&mut self) -> Result<()> {
        self.daemons().try_for_each(Daemon::check_alive)
    }

    /// Tells a node that it is leaving for good, and waits until no worker relies on it.
    pub async fn drain(&self, index: usize) -> Result<()> {
        let node = &self.nodes[index];
        self.command(&["relay", "drain"], &node.daemon.dir).await?;
        let seat = json!(format!("ws://{}", node.address));
        for worker in &self.workers {
            let has_left = async || {
                let journal = worker.journal().await?;
                let mut mirrors = journal["mirrors"].as_array().context("no mirrors")?.iter();
                ensure!(mirrors.all(|mirror| mirror["seat"] != seat), "{journal}");
                Ok(true)
            };
            until("the workers have left a drained node", has_left).await?;
        }
        Ok(())
    }

    /// CPU seconds so far of the running nodes, and of the running workers with their tasks.
    pub fn cpu_seconds(&self, snapshot: &CpuSnapshot) -> [f64; 2] {
        let workers = self.workers.iter().map(|worker| &worker.daemon).chain(&self.hosts);
        [
            self.nodes.iter().map(|node| node.daemon.cpu_seconds(snapshot)).sum(),
            workers.map(|daemon| daemon.cpu_seconds(snapshot)).sum(),
        ]
    }

    /// The most memory that any node, and any worker, ever held.
    pub fn peak_rss_mib(&self) -> [u64; 2] {
        [
            self.nodes.iter().map(|node| node.daemon.peak_rss_bytes()).max(),
            self.workers.iter().map(|worker| worker.daemon.peak_rss_bytes()).max(),
        ]
        .map(|bytes| bytes.unwrap_or(0) >> 20)
    }

    /// Runs `sealrun ARGUMENTS --dir DIR` as the workers' owner, and returns what it prints.
    async fn command(&self, arguments: &[&str], dir: &Path) -> Result<Vec<u8>> {
        let dir = dir.to_str().context("the folder's name is not UTF-8")?;
        self.as_owner(&[arguments, &["--dir", dir]].concat()).await
    }

    async fn as_owner(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        let mut command = self.programs.tied(&self.programs.sealrun, &[]);
        command.args(arguments).env("SEALRUN_HOME", self.owner_home());
        let output = tokio::time::timeout(PATIENCE, command.output()).await;
        let output = output.with_context(|| format!("{arguments:?} hangs"))??;
        ensure!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(output.stdout)
    }

    fn daemons(&mut self) -> impl Iterator<Item = &mut Daemon> {
        let own = self.own_processes();
        let nodes = self.nodes.iter_mut().filter(|it| !it.is_retired).map(|it| &mut it.daemon);
        let workers = self.workers[..own].iter_mut().map(|worker| &mut worker.daemon);
        nodes.chain(workers).chain(&mut self.hosts)
    }

    /// Nodes and proxies keep the usual priority.
    fn relay_programs(&self) -> Programs {
        Programs { nice: false, ..self.programs.clone() }
    }

    fn bench_task(&self) -> PathBuf {
        self.dir.join("task")
    }

    pub fn owner_home(&self) -> PathBuf {
        self.dir.join("owner")
    }
}

fn reserve_pair() -> Result<[SocketAddr; 2]> {
    Ok([reserve_port()?, reserve_port()?])
}
