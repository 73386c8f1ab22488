//! A pool has no settings of its own. Its `worker.toml` is written from those in force on its host.

use crate::{Config, setup};
use anyhow::Result;
use sealrun_protocol::fleet::Membership;
use sealrun_storage::replace_file;
use std::{
    fs,
    path::Path,
    sync::{Arc, Mutex},
};
use tokio::sync::watch;

#[derive(Clone, Default)]
pub struct Inheritance {
    latest: watch::Sender<toml::Table>,
    /// So that older settings are never written over newer ones.
    writing: Arc<Mutex<()>>,
}

impl Inheritance {
    /// A pool reaches the relay as its host does, keeps as much, and has its journal where the host's is.
    pub fn set(&self, of_host: &Config) -> Result<()> {
        let mut settings = toml::Table::try_from(of_host.link())?;
        settings.insert("mirrors".into(), toml::Value::try_from(&of_host.mirrors)?);
        settings.extend(of_host.limits());
        // It runs no task.
        settings.extend([("slots".into(), 1.into()), ("sandbox".into(), false.into())]);
        self.latest.send_replace(settings);
        Ok(())
    }

    pub fn write(&self, dir: &Path, membership: &Membership) -> Result<()> {
        let _turn = self.writing.lock().expect("no writer panics");
        let mut settings = self.latest.borrow().clone();
        settings.insert("fleet".into(), membership.to_string().into());
        let (path, text) = (dir.join(setup::SETTINGS), settings.to_string());
        if fs::read_to_string(&path).ok().as_ref() != Some(&text) {
            replace_file(&path, text.as_bytes())?;
        }
        Ok(())
    }
}
