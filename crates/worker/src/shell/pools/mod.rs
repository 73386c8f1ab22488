//! Runs the pools and coordinators that this worker hosts. Each is a worker of its own, in a folder
//! below the host's.

mod guest;
mod mirror;
mod standby;

use super::{RunningTasks, stop};
use crate::{
    setup,
    standby::{Duty, Hosting},
};
use anyhow::{Context, Result};
use guest::Guest;
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};
use tokio::sync::watch;
use tracing::{Instrument, Span};

/// After a fault, such as a full disk.
const RETRY: Duration = Duration::from_secs(5);

/// What is to run, by its folder.
type Orders = BTreeMap<PathBuf, Hosting>;

#[derive(Default)]
pub struct Pools {
    orders: watch::Sender<Orders>,
    /// Each has a thread, which lasts as long as this does.
    started: Vec<PathBuf>,
    mirror: watch::Sender<Option<sealrun_protocol::Address>>,
    has_mirror: bool,
}

impl Pools {
    pub fn follow(&mut self, host: &Path, hosting: Hosting) -> Result<()> {
        let (id, duty) = (format!("{:016x}", hosting.party), hosting.duty);
        let dir = host.join(setup::POOLS).join(&id);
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
            let guest = Guest { host: host.into(), dir, orders, mirror };
            spawn(tracing::info_span!("pool", %id), || guest.keep())?;
        }
        Ok(())
    }

    /// Fails if a proof was asked for, and a pool has none. One that is shared goes on elsewhere.
    pub async fn stop(&mut self, tasks: RunningTasks) -> Result<()> {
        let orders = std::mem::take(&mut self.orders).borrow().clone();
        let own = orders
            .iter()
            .filter(|(dir, it)| it.ticket.is_some() && standby::saved_key(dir).is_none());
        let all = futures_util::future::join_all(own.map(|(dir, _)| stop(dir, tasks)));
        all.await.into_iter().collect()
    }
}

/// Whether the worker in this folder was one of three hosts when it last ran.
pub fn is_shared_host(host: &Path) -> bool {
    let mut folders = fs::read_dir(host.join(setup::POOLS)).into_iter().flatten().flatten();
    folders.any(|it| it.path().join(standby::KEY).exists())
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
