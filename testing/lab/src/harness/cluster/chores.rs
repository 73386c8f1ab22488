//! What a host does to nodes, by the commands of the hosting guide.

use super::Cluster;
use crate::harness::{remove, sleep_ms, until};
use anyhow::{Context, Result, ensure};
use serde_json::Value;

/// Each question is a process.
const ASK_EVERY_MS: u64 = 100;
/// Within a mirror's folder.
const MEMORY: &str = "runtime";

impl Cluster {
    /// Those that are not retired.
    pub fn present_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| !self.nodes[index].is_retired).collect()
    }

    /// Waits until each node in turn has given the all-clear.
    pub async fn until_all_clear(&mut self) -> Result<()> {
        for index in self.present_nodes().into_iter().rev() {
            self.until_clear(index).await?;
        }
        self.check_alive()
    }

    /// Waits until the node says that its disk can go.
    pub async fn eject(&self, index: usize) -> Result<()> {
        let wait = format!("--wait={}s", super::PATIENCE.as_secs());
        self.command(&["relay", "eject", &wait], &self.nodes[index].daemon.dir).await.map(drop)
    }

    pub async fn replace_disk(&mut self, index: usize) -> Result<()> {
        self.nodes[index].daemon.wipe().await?;
        self.nodes[index].daemon.start()?;
        self.nodes[index].until_listening().await
    }

    /// The node loses its memo, by which it knows that its disk was not restored.
    pub async fn reboot(&mut self, index: usize) -> Result<()> {
        let daemon = &mut self.nodes[index].daemon;
        daemon.kill().await?;
        daemon.env = vec![("SEALRUN_RUNTIME_DIR".into(), MEMORY.into())];
        let memory = daemon.dir.join("mirror").join(MEMORY);
        if memory.exists() {
            remove(&memory).await?;
        }
        daemon.start()?;
        self.nodes[index].until_listening().await
    }

    /// Drains the node, and takes it away as soon as it says that it can go.
    pub async fn retire(&mut self, index: usize) -> Result<()> {
        let wait = format!("--wait={}s", super::PATIENCE.as_secs());
        self.command(&["relay", "drain", &wait], &self.nodes[index].daemon.dir).await?;
        self.nodes[index].daemon.wipe().await?;
        self.nodes[index].is_retired = true;
        let other = *self.present_nodes().first().context("no node is left")?;
        let url = format!("ws://{}", self.nodes[index].address);
        self.command(&["relay", "forget", &url], &self.nodes[other].daemon.dir).await.map(drop)
    }

    async fn until_clear(&self, index: usize) -> Result<()> {
        let is_clear = async || {
            sleep_ms(ASK_EVERY_MS).await;
            let said = self.command(&["relay", "status", "--json"], &self.nodes[index].daemon.dir);
            let said: Value = serde_json::from_slice(&said.await?)?;
            ensure!(said["all_clear"] == true, "{said}");
            Ok(true)
        };
        until(&format!("node {index} gives the all-clear"), is_clear).await
    }
}
