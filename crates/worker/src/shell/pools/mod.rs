//! Runs the pools and coordinators that this worker hosts. Each is a worker of its own, in a folder
//! below the host's.

mod commands;
mod guest;
mod mirror;
mod settings;
mod standby;

use super::{RunningTasks, stop};
use crate::{
    Command, Config,
    machine::Answer,
    setup,
    standby::{Duty, Hosting},
};
use anyhow::{Context, Result};
use commands::Hosted;
use futures_util::future::join_all;
use guest::Guest;
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};
use tokio::sync::{oneshot, watch};
use tracing::{Instrument, Span};

/// After a fault, such as a full disk.
const RETRY: Duration = Duration::from_secs(5);
/// Marks the folder of a pool that was given up.
const REMOVED: &str = "removed";

/// What is to run, by its folder.
type Orders = BTreeMap<PathBuf, Hosting>;

#[derive(Default)]
pub struct Pools {
    orders: watch::Sender<Orders>,
    /// Each has a thread, which lasts as long as this does.
    started: Vec<PathBuf>,
    mirror: watch::Sender<Option<sealrun_protocol::Address>>,
    has_mirror: bool,
    settings: settings::Inheritance,
}

impl Pools {
    pub fn follow(&mut self, host: &Path, in_force: &Config, hosting: Hosting) -> Result<()> {
        let (id, duty) = (format!("{:016x}", hosting.party), hosting.duty);
        let dir = host.join(setup::POOLS).join(&id);
        self.settings.set(in_force)?;
        mark_removal(&dir, hosting.is_removed);
        if duty == Duty::None {
            self.orders.send_modify(|all| drop(all.remove(&dir)));
            let may_be_running = self.started.contains(&dir);
            return standby::forget_key(&dir, may_be_running).context("cannot remove a pool's key");
        }
        self.orders.send_modify(|all| drop(all.insert(dir.clone(), hosting)));
        if duty == Duty::Shared && !std::mem::replace(&mut self.has_mirror, true) {
            let (host, orders, at) = (host.into(), self.orders.subscribe(), self.mirror.clone());
            spawn(tracing::info_span!("mirror"), || mirror::keep(host, orders, at))?;
        }
        if !self.started.contains(&dir) {
            self.started.push(dir.clone());
            let (orders, mirror) = (self.orders.subscribe(), self.mirror.subscribe());
            let guest =
                Guest { host: host.into(), dir, orders, mirror, settings: self.settings.clone() };
            spawn(tracing::info_span!("pool", %id), || guest.keep())?;
        }
        Ok(())
    }

    /// Returns where to send the host's own answer to a command. The pools get it after that.
    pub fn pass_on(
        &self,
        command: &Command,
        in_force: &Config,
        asker: oneshot::Sender<Answer>,
    ) -> Result<oneshot::Sender<Answer>> {
        if !commands::concerns_pools(command) {
            return Ok(asker);
        }
        self.settings.set(in_force)?;
        let (pools, command) = (self.hosted(), command.clone());
        let (sender, answer) = oneshot::channel::<Answer>();
        tokio::spawn(async move {
            let _ = match answer.await {
                Ok(Ok(own)) => asker.send(commands::pass_on(command, own, pools).await),
                Ok(refusal) => asker.send(refusal),
                Err(_) => return,
            };
        });
        Ok(sender)
    }

    /// Fails if a proof was asked for, and a pool has none. One that is shared goes on elsewhere.
    pub async fn stop(&mut self, tasks: RunningTasks) -> Result<()> {
        let mut owing = self.hosted();
        owing.retain(|it| it.is_own && tasks == RunningTasks::Await);
        // It may have only just been started, and its proof must be about its host's present mirrors.
        let readied = join_all(owing.iter().map(|it| it.obey(&Command::Reread))).await;
        let orders = std::mem::take(&mut self.orders).borrow().clone();
        let own = orders.iter().filter(|(dir, it)| is_own(dir, it));
        // One that was given up owes no proof, and may never have been set up here.
        let stops = own.map(async |(dir, it)| match it.is_removed {
            true => stop(dir, RunningTasks::Leave).await.or(Ok(())),
            false => stop(dir, tasks).await,
        });
        let stopped = join_all(stops).await;
        readied.into_iter().map(|it| it.map(drop)).chain(stopped).collect()
    }

    fn hosted(&self) -> Vec<Hosted> {
        let hosted = |(dir, it): (&PathBuf, &Hosting)| Hosted {
            dir: dir.clone(),
            name: it.name.clone(),
            is_own: is_own(dir, it),
            settings: self.settings.clone(),
        };
        self.orders.borrow().iter().filter(|(_, it)| !it.is_removed).map(hosted).collect()
    }
}

/// Whether no other machine can run it.
fn is_own(dir: &Path, hosting: &Hosting) -> bool {
    hosting.ticket.is_some() && standby::saved_key(dir).is_none()
}

/// Whether the worker in this folder was one of three hosts when it last ran.
pub fn is_shared_host(host: &Path) -> bool {
    let mut folders = fs::read_dir(host.join(setup::POOLS)).into_iter().flatten().flatten();
    folders.any(|it| it.path().join(standby::KEY).exists() && !it.path().join(REMOVED).exists())
}

/// Without the mark, `retire` only refuses, and the next start tries again.
fn mark_removal(dir: &Path, is_removed: bool) {
    let path = dir.join(REMOVED);
    let marked = if is_removed { fs::write(path, "") } else { fs::remove_file(path) };
    if let Some(error) = marked.err().filter(|it| it.kind() != std::io::ErrorKind::NotFound) {
        tracing::warn!("cannot note whether the pool in {} is removed: {error}", dir.display());
    }
}

/// On a thread of its own, so that a sweep delays none of the host's commits.
fn spawn<F: Future>(span: Span, work: impl FnOnce() -> F + Send + 'static) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let run = move || {
        sealrun_storage::join_commit_path();
        drop(runtime.block_on(work().instrument(span)))
    };
    thread::Builder::new().name("pool".into()).spawn(run).context("cannot start a pool")?;
    Ok(())
}
