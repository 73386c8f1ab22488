//! `fleet pool`.

use super::{
    Admin, UNCONFIRMED,
    args::{Members, Patience},
    coordinator::SETTING_UP,
};
use crate::{commands::workers::describe_set_aside, output, text};
use anyhow::{Context, Result, ensure};
use sealrun_protocol::fleet::{Kind, Outcome, Pool};
use serde_json::Value;
use std::{process::ExitCode, time::Instant};

impl Admin<'_> {
    pub async fn set_pool(
        &mut self,
        name: &str,
        Members { all, add, remove }: &Members,
        patience: Patience,
    ) -> Result<ExitCode> {
        ensure!(
            !add.iter().any(|it| remove.contains(it)),
            "no worker can be both added and removed"
        );
        self.fleet.repair().await?;
        if all.is_empty() {
            let done = format!("changed the members of {name}");
            return self.change(|edit| edit.change_pool(name, add, remove), patience, &done).await;
        }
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
        let code = self.change(|edit| edit.set_pool(name, all, &keys), patience, &done).await?;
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

/// Whether any of these workers is a pool that has set this one aside.
pub fn is_set_aside(worker: &Value, all: &[Value]) -> bool {
    let mut members = all.iter().filter_map(|it| it["members"].as_array()).flatten();
    members.any(|it| it["name"] == worker["name"] && !it["set_aside_for"][0].is_null())
}

/// For the status of any worker.
pub fn note_unused_members(pool: &Value) {
    for member in pool["members"].as_array().into_iter().flatten() {
        for task in member["set_aside_for"].as_array().into_iter().flatten() {
            let [pool, member, task] = [&pool["name"], &member["name"], task].map(text::scalar);
            output::note(describe_set_aside(&pool, &member, &task));
        }
        for task in member["differing_tasks"].as_array().into_iter().flatten() {
            let [pool, member, task] = [&pool["name"], &member["name"], task].map(text::scalar);
            output::note(text::line(&format!(
                "{pool} gives {member} no jobs of {task}, since other members define it in another way"
            )));
        }
    }
}
