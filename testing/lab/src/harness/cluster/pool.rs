//! A fleet with one pool, made with an administrator's commands.

use super::Cluster;
use crate::{harness::until, proxy::Faults};
use anyhow::Result;
use serde_json::Value;

impl Cluster {
    pub const POOL: &str = "cpu";

    pub fn member_name(index: usize) -> String {
        format!("ws{index}")
    }

    /// For a cluster without workers. The members come first in [`Self::workers`], and their host last.
    /// The proxies take on `faults` while no worker runs, so that only the enrolment is spared them.
    pub async fn found_pool(&mut self, slots: &[usize], faults: Option<Faults>) -> Result<()> {
        self.as_owner(&["fleet", "init", "lab"]).await?;
        // The first to be enrolled is the coordinator, which hosts the pool.
        self.enrol("hub", slots.len(), 1).await?;
        self.start_all()?;
        let names = Vec::from_iter((0..slots.len()).map(Self::member_name));
        for (index, name) in names.iter().enumerate() {
            self.enrol(name, index, slots[index]).await?;
        }
        self.workers.rotate_left(1);
        if let Some(faults) = faults {
            self.workers[slots.len()].daemon.terminate().await?;
            self.stop_proxies().await?;
            self.restart_proxies(faults)?;
        }
        self.start_all()?;
        self.until_serving().await?;
        let mut arguments = vec!["fleet", "pool", "--wait=100s", Self::POOL];
        arguments.extend(names.iter().map(String::as_str));
        self.as_owner(&arguments).await?;
        until("the pool counts on every slot", async || {
            let status = self.as_owner(&["fleet", "status", Self::POOL, "--json"]).await?;
            let status: Value = serde_json::from_slice(&status)?;
            let members = status["members"].as_array().into_iter().flatten();
            let offered: u64 = members.filter_map(|it| it["slots"].as_u64()).sum();
            Ok(offered as usize == slots.iter().sum::<usize>())
        })
        .await
    }

    async fn enrol(&mut self, name: &str, index: usize, slots: usize) -> Result<()> {
        let daemon = self.worker_daemon(index);
        let ticket = String::from_utf8(self.as_owner(&["fleet", "enrol", name]).await?)?;
        let address =
            self.command(&["worker", "init", "--fleet", ticket.trim()], &daemon.dir).await?;
        let worker = self.configure(daemon, str::from_utf8(&address)?.trim().parse()?, slots)?;
        self.workers.push(worker);
        Ok(())
    }
}
