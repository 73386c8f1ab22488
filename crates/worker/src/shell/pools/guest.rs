//! One pool or coordinator on its thread.

use super::{Orders, RETRY, settings::Inheritance, standby};
use crate::{
    Command, Config, RunningTasks,
    machine::Error,
    setup,
    shell::{Restart, Signals, admin, serve_with, stop},
    standby::Duty,
};
use anyhow::Result;
use sealrun_journal::Settings;
use sealrun_protocol::{Address, Identity, fleet::Ticket, standby::StandbyKey};
use sealrun_runner::Runner;
use sealrun_storage::RealDisk;
use std::{
    future::pending,
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::{sync::watch, time::timeout};

#[derive(Clone)]
pub struct Guest {
    pub host: PathBuf,
    pub dir: PathBuf,
    /// It is closed when the host stops.
    pub orders: watch::Receiver<Orders>,
    pub mirror: watch::Receiver<Option<Address>>,
    pub settings: Inheritance,
}

impl Guest {
    pub async fn keep(self) {
        let key = watch::Sender::new(standby::saved_key(&self.dir));
        tokio::select! {
            () = self.clone().keep_serving(key.subscribe()) => {}
            _ = async {
                tokio::join!(self.clone().keep_reporting(&key), self.clone().obey_dismissals(&key));
                pending::<()>().await
            } => {}
        }
    }

    async fn keep_serving(mut self, mut key: watch::Receiver<Option<StandbyKey>>) {
        while self.orders.has_changed().is_ok() {
            match self.serve(&mut key).await {
                Err(error) if key.borrow().is_some() && is_fenced(&error) => {}
                Err(error) => {
                    if !error.is::<Restart>() {
                        tracing::error!(
                            "the pool in {} has stopped: {error:#}",
                            self.dir.display()
                        );
                    }
                    let _ = timeout(RETRY, self.orders.changed()).await;
                }
                Ok(()) => {}
            }
        }
    }

    /// Returns when it is time to look at the orders and the key again.
    async fn serve(&mut self, key: &mut watch::Receiver<Option<StandbyKey>>) -> Result<()> {
        let hosting = self.orders.borrow_and_update().get(&self.dir).cloned();
        let saved = key.borrow_and_update().clone();
        let (given, foothold) = saved.map(|it| (it.ticket, it.foothold)).unzip();
        let dead = hosting.as_ref().map(|it| it.dead.clone()).unwrap_or_default();
        let Some(ticket) = hosting.and_then(|it| given.or(it.ticket)) else {
            tokio::select! {
                _ = self.orders.changed() => return Ok(()),
                _ = key.changed() => return Ok(()),
            }
        };
        let lock = setup::create(&self.dir)?;
        let (mut config, journal) =
            (self.set_up(&ticket)?, Settings { foothold, ..Settings::default() });
        if journal.foothold.is_some() {
            tokio::select! {
                result = standby::stand_by(&self.dir, &config, journal.clone()) => result?,
                _ = self.orders.wait_for(|all| !all.contains_key(&self.dir)) => return Ok(()),
                _ = key.changed() => return Ok(()),
            }
            config = self.take_settings(&ticket)?;
        }
        let start_runner = |tasks, on_finished| Ok(Arc::new(Runner::start(tasks, on_finished)?));
        let served =
            serve_with(Signals::Ignored, &self.dir, config, journal, RealDisk::open, start_runner);
        // In this order, since the first opens the socket before it waits for anything.
        tokio::select! {
            biased;
            result = served => result?,
            () = declare(&self.dir, dead) => {}
        }
        // Somebody has stopped it.
        drop(lock);
        let _ = self.orders.changed().await;
        Ok(())
    }

    fn set_up(&self, ticket: &Ticket) -> Result<Config> {
        let config = self.take_settings(ticket)?;
        setup::save_identity(&self.dir, &Identity::from_seed(ticket.seed), (ticket.issuer, None))?;
        Ok(config)
    }

    fn take_settings(&self, ticket: &Ticket) -> Result<Config> {
        self.settings.write(&self.dir, &ticket.membership)?;
        Ok(Config { token_from: Some(self.host.clone()), ..setup::check(&self.dir)? })
    }

    async fn keep_reporting(mut self, key: &watch::Sender<Option<StandbyKey>>) {
        let Self { host, dir, orders, mirror, .. } = &mut self;
        let shared =
            |all: &Orders| Some(all.get(dir).filter(|it| it.duty == Duty::Shared)?.address);
        while let Ok(Some(to)) =
            orders.wait_for(|it| shared(it).is_some()).await.map(|it| shared(&it))
        {
            let result = tokio::select! {
                result = standby::report((host, dir), to, mirror, key) => result,
                change = orders.wait_for(|all| shared(all).is_none()) => match change {
                    Ok(_) => Ok(()),
                    Err(_) => return,
                },
            };
            if let Err(error) = result {
                tracing::error!("cannot stand by for the pool in {}: {error:#}", dir.display());
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    /// Stops a running copy once other machines host it, and deletes its key.
    async fn obey_dismissals(mut self, key: &watch::Sender<Option<StandbyKey>>) {
        while self.orders.wait_for(|all| !all.contains_key(&self.dir)).await.is_ok() {
            if let Err(error) = stop(&self.dir, RunningTasks::Leave).await {
                tracing::debug!("cannot stop a pool that has moved: {error:#}");
            }
            if !self.orders.borrow().contains_key(&self.dir) {
                key.send_replace(None);
                if let Err(error) = standby::forget_key(&self.dir, false) {
                    tracing::error!("cannot remove the key in {}: {error}", self.dir.display());
                }
            }
            if self.orders.wait_for(|all| all.contains_key(&self.dir)).await.is_err() {
                return;
            }
        }
    }
}

/// Never returns.
async fn declare(dir: &Path, dead: Vec<Address>) {
    for mirror in dead {
        while admin(dir, Command::DeclareDead { mirror }).await.is_err() {
            tokio::time::sleep(RETRY).await;
        }
    }
    pending().await
}

fn is_fenced(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Fenced))
}
