//! Node processes, and what Linux says that they use.

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use sealrun_link::{LinkCommand, LinkEvent};
use std::{
    fs,
    net::TcpListener,
    process::{Child, Command},
    time::Duration,
};
use tempfile::TempDir;

pub struct Nodes {
    pub urls: Vec<String>,
    children: Vec<Child>,
    _dir: TempDir,
}

impl Nodes {
    pub async fn start(count: usize) -> Self {
        let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
        let dir = TempDir::new().unwrap();
        let free: Vec<_> = (0..count).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
        let addresses: Vec<_> = free.into_iter().map(|port| port.local_addr().unwrap()).collect();
        let urls: Vec<_> = addresses.iter().map(|address| format!("ws://{address}")).collect();
        let children = addresses.iter().map(|address| {
            Command::new(std::env::current_exe().unwrap())
                .args(["relay", "--listen", &address.to_string(), "--dir"])
                .arg(dir.path().join(address.port().to_string()))
                .args(urls.iter().flat_map(|url| ["--peer", url]))
                .spawn()
                .unwrap()
        });
        let nodes = Self { children: children.collect(), urls, _dir: dir };
        for url in nodes.urls.chunks(1) {
            let (link, _) = crate::connect(url, None).await;
            while link.send(LinkCommand::ListMirrors)
                && !matches!(link.recv().await, LinkEvent::Mirrors(all) if all.iter().all(|m| m.up))
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        nodes
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.children[node]), signal).unwrap();
    }

    /// User and system time, which `/proc` counts in hundredths of a second.
    pub fn cpu(&self) -> Duration {
        let ticks = self.read("stat").map(|stat| {
            let fields = stat.rsplit_once(") ").unwrap().1.split(' ');
            fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>()
        });
        Duration::from_millis(10 * ticks.sum::<u64>())
    }

    pub fn resident_kib(&self) -> i64 {
        let sizes = self.read("status").map(|status| {
            let rest = status.split_once("VmRSS:").unwrap().1;
            rest.split_whitespace().next().unwrap().parse::<i64>().unwrap()
        });
        sizes.sum()
    }

    fn read(&self, name: &str) -> impl Iterator<Item = String> {
        let paths = self.children.iter().map(move |child| format!("/proc/{}/{name}", child.id()));
        paths.map(|path| fs::read_to_string(path).unwrap())
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        for child in &mut self.children {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
