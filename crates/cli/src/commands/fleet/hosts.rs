//! `fleet coordinator A B C`: three workers that share the coordinator and the pools.

use super::{Admin, coordinator::PAUSE};
use crate::{output, text};
use anyhow::{Context, Result, ensure};
use sealrun_protocol::{
    Address,
    coordinator::{Answer, Question},
    fleet::{Edit, Kind, Outcome, Pool},
};
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

impl Admin<'_> {
    /// Makes a coordinator on these workers, and returns its name once they are all ready.
    pub async fn prepare_hosts(
        &mut self,
        workers: &[String],
        patience: Duration,
    ) -> Result<Option<String>> {
        let first = self.find(&workers[0]).await?;
        let first = self.client.keys_of(first).await?;
        let name = self.edit(|edit| edit.set_hosts(workers, &first)).await?;
        ensure!(
            self.fleet.outcome() == Outcome::Ordered,
            "repeat this once the coordinator answers"
        );
        self.tell_every_worker().await?;
        if self.await_hosts(&name, patience).await? {
            return Ok(Some(name));
        }
        output::note("the three are not ready, so the coordinator has not moved; repeat this");
        Ok(None)
    }

    /// Returns whether this pool or coordinator has settled on its three hosts in time.
    pub async fn await_hosts(&mut self, name: &str, patience: Duration) -> Result<bool> {
        let began = Instant::now();
        loop {
            self.settle_hosts().await?;
            let made = self.fleet.roster().pool_named(name);
            if !made.context("another administrator has named other hosts")?.is_moving() {
                return Ok(true);
            } else if began.elapsed() >= patience {
                return Ok(false);
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Lets former hosts go wherever the present ones are ready. Returns whether no move is left.
    pub async fn settle_hosts(&mut self) -> Result<bool> {
        let (moving, mut ready) = (self.shared(Pool::is_moving), Vec::new());
        for pool in &moving {
            ready.extend(self.unready_hosts(pool).await.is_empty().then_some(pool));
        }
        if !ready.is_empty() {
            self.tidy(|edit| ready.iter().for_each(|pool| edit.settle_hosts(pool))).await?;
        }
        Ok(ready.len() == moving.len())
    }

    /// Call it when the coordinator has just been found open.
    pub async fn retire_replaced_coordinators(&mut self) -> Result<()> {
        let roster = self.fleet.roster();
        let (open, replaced) = (roster.appointment(), roster.replaced_coordinators());
        if replaced.is_empty() {
            return Ok(());
        }
        self.tidy(|edit| {
            if edit.roster().appointment() == open {
                replaced.iter().for_each(|&party| edit.retire_coordinator(party));
            }
        })
        .await
    }

    pub async fn are_hosts_ready(&self) -> bool {
        self.hosts().await.into_values().all(|is_ready| is_ready)
    }

    /// Each worker that shares the coordinator or a pool, and whether it is ready for all of those.
    async fn hosts(&self) -> BTreeMap<&str, bool> {
        let (roster, mut hosts) = (self.fleet.roster(), BTreeMap::new());
        for pool in self.shared(|pool| pool.hosts.is_some()) {
            let unready = self.unready_hosts(&pool).await;
            for host in pool.hosts.iter().flat_map(|it| &it.present) {
                let name = roster.name_of(Kind::Worker, *host).unwrap_or_default();
                *hosts.entry(name).or_insert(true) &= !unready.contains(host);
            }
        }
        hosts
    }

    /// Also warns of those that are not ready.
    pub async fn describe_hosts(&self) -> Vec<Value> {
        let hosts = self.hosts().await;
        let unready = Vec::from_iter(hosts.iter().filter(|it| !it.1).map(|it| *it.0));
        if !unready.is_empty() {
            output::note(text::line(&format!(
                "not known to be ready: {}. The coordinator and the pools need two of their three hosts, \
                 and all three after one has rebooted. If one stays off, run `sealrun mirror vouch --dir \
                 WORKER_DIR/pools/mirror` on each that has rebooted since, unless its disk was restored or \
                 copied. `sealrun fleet coordinator A B C` replaces a host",
                unready.join(", ")
            )));
        }
        hosts.into_iter().map(|(name, ready)| json!({ "name": name, "ready": ready })).collect()
    }

    /// The machine on which a new pool begins.
    pub async fn first_host(&mut self) -> Result<Option<Address>> {
        let Some(hosts) = self.fleet.roster().coordinators_hosts() else {
            return Ok(self.fleet.roster().coordinators_address());
        };
        let hosts =
            Vec::from_iter(self.fleet.workers().map(|it| it.1).filter(|it| hosts.contains(it)));
        let reports = self.client.confirm_roster(&mut self.fleet, &hosts, None).await?;
        Ok(hosts.into_iter().zip(reports).max_by_key(|it| it.1.is_some()).map(|it| it.0))
    }

    async fn tidy(&mut self, change: impl Fn(&mut Edit)) -> Result<()> {
        self.edit(|edit| {
            change(edit);
            Ok(())
        })
        .await?;
        self.tell_every_worker().await
    }

    fn shared(&self, is_wanted: impl Fn(&Pool) -> bool) -> Vec<Pool> {
        let live =
            self.fleet.roster().pools().filter(|(party, it)| party.is_live() && is_wanted(it));
        live.map(|(_, pool)| pool.clone()).collect()
    }

    async fn unready_hosts(&self, pool: &Pool) -> BTreeSet<Address> {
        let mut hosts = pool.hosts.clone().unwrap_or_default().present;
        if let Some(address) = self.fleet.roster().party(pool.party).and_then(|it| it.address())
            && let Some(Answer::Readiness(ready)) =
                self.client.ask_worker(&self.fleet, address, Question::Readiness).await
        {
            hosts.retain(|host| !ready.hosts.contains(host));
        }
        hosts
    }
}
