//! `fleet pool`.

use super::{Admin, UNCONFIRMED, args::Patience, coordinator::SETTING_UP};
use crate::{output, text};
use anyhow::{Context, Result};
use sealrun_protocol::fleet::{Kind, Outcome, Pool};
use serde_json::Value;
use std::{process::ExitCode, time::Instant};

impl Admin<'_> {
    pub async fn set_pool(
        &mut self,
        name: &str,
        members: &[String],
        patience: Patience,
    ) -> Result<ExitCode> {
        self.fleet.repair().await?;
        let pool = self.fleet.roster().pool_named(name).cloned();
        let host = match &pool {
            Some(pool) if pool.hosts.is_none() => Some(pool.host),
            _ => self.first_host().await?,
        };
        let host = host.context("a pool needs a coordinator; see `sealrun fleet coordinator`")?;
        let roster = self.fleet.roster();
        let done = match pool.map_or(roster.coordinators_hosts().is_some(), |it| it.hosts.is_some())
        {
            true => format!("set the members of {name}"),
            false => format!(
                "set the members of {name}. It gives out jobs only while {} is running",
                roster.name_of(Kind::Worker, host).unwrap_or("its host")
            ),
        };
        let keys = self.client.keys_of(host).await?;
        let began = Instant::now();
        let code = self.change(|edit| edit.set_pool(name, members, &keys), patience, &done).await?;
        let left = patience.wait.unwrap_or(SETTING_UP).saturating_sub(began.elapsed());
        // Until it has settled, its first host could begin it again on an empty disk.
        if self.fleet.roster().pool_named(name).is_some_and(Pool::is_moving)
            && !(self.fleet.outcome() == Outcome::Ordered && self.await_hosts(name, left).await?)
        {
            output::note("the pool's three hosts are not all ready; repeat this once they are on");
            return Ok(UNCONFIRMED.into());
        }
        Ok(code)
    }
}

/// For the status of any worker.
pub fn note_differing_tasks(pool: &Value) {
    for member in pool["members"].as_array().into_iter().flatten() {
        for task in member["differing_tasks"].as_array().into_iter().flatten() {
            let [pool, member, task] = [&pool["name"], &member["name"], task].map(text::scalar);
            output::note(text::line(&format!(
                "{pool} gives {member} no jobs of {task}, since other members define it in another way"
            )));
        }
    }
}
