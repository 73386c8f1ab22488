//! A worker, as its administrator sees it.

use super::{Daemon, PATIENCE, until};
use anyhow::{Context, Result, ensure};
use sealrun_protocol::Address;
use sealrun_worker::Command;
use serde_json::Value;
use std::path::Path;

pub struct Worker {
    pub daemon: Daemon,
    pub address: Address,
}

impl Worker {
    pub async fn admin(&self, command: Command) -> Result<Value> {
        admin(&self.daemon.dir, command).await
    }

    pub async fn journal(&self) -> Result<Value> {
        journal_status(&self.daemon.dir).await
    }

    /// An owner who knows that the worker has no copy, and ends each gap's pause until aborted.
    pub fn resume_after_gaps(&self) -> tokio::task::JoinHandle<()> {
        let dir = self.daemon.dir.clone();
        tokio::spawn(async move {
            loop {
                // The worker may be down just now.
                let status = admin(&dir, Command::Status).await.unwrap_or_default();
                let pauses = status["pauses"].as_array().into_iter().flatten();
                for gap in pauses.filter(|it| it["waiting_for"].is_string()) {
                    let pause = gap["id"].as_str().map(String::from);
                    admin(&dir, Command::Resume { pause, task: None }).await.ok();
                }
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        })
    }

    /// An owner who declares silent mirrors dead when the worker's new or old disk waits for them.
    pub fn give_up_silent_mirrors(&self) -> tokio::task::JoinHandle<()> {
        let dir = self.daemon.dir.clone();
        tokio::spawn(async move {
            loop {
                let journal = journal_status(&dir).await.unwrap_or_default();
                let why = journal["waiting_for"].as_str().filter(|it| it.contains("disk is new"));
                for mirror in why.unwrap_or_default().split(['(', ')']).flat_map(str::parse) {
                    admin(&dir, Command::DeclareDead { mirror }).await.ok();
                }
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        })
    }

    /// Takes those declarations back, which needs a restart.
    pub async fn take_back_mirrors(&mut self) -> Result<()> {
        self.daemon.terminate().await?;
        sealrun_worker::release(&self.daemon.dir)?;
        self.daemon.start()
    }

    /// Waits until it leads and `count` members of its mirror set hold all that it had committed.
    pub async fn until_mirrored(&self, count: usize) -> Result<()> {
        let mut target = None;
        let what = format!("{} has {count} mirrors", self.daemon.dir.display());
        until(&what, async || {
            let journal = self.journal().await?;
            ensure!(journal["phase"] == "leading", "{journal}");
            let last = journal["last_seq"].as_u64().context("no last_seq")?;
            let target = *target.get_or_insert(last);
            let holds = |mirror: &&Value| {
                let held = last.saturating_sub(mirror["lag"].as_u64().unwrap_or(last));
                mirror["role"] == "member" && mirror["state"] == "answering" && held >= target
            };
            let mirrors = journal["mirrors"].as_array().into_iter().flatten();
            ensure!(mirrors.filter(holds).count() >= count, "{journal}");
            Ok(true)
        })
        .await
    }
}

/// The journal's part of `sealrun worker status`.
pub async fn journal_status(dir: &Path) -> Result<Value> {
    Ok(admin(dir, Command::Status).await?["journal"].take())
}

pub(super) async fn admin(dir: &Path, command: Command) -> Result<Value> {
    let answer = tokio::time::timeout(PATIENCE, sealrun_worker::admin(dir, command));
    answer.await.context("a worker does not answer its owner")?
}
