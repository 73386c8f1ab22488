//! Keeps the worker's folder closed to other accounts, and says what to hide from tasks.
//!
//! The folder may have been made by hand, and without mount namespaces a task's `chmod -R` reaches
//! it. Whoever can enter it may read the key, or plant a `worker.toml`.

use crate::setup;
use anyhow::{Context, Result, ensure};
use sealrun_runner::Siblings;
use std::{
    fs::{File, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

const CHECK_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Guard {
    folder: File,
    key: File,
    run_folder: OnceLock<File>,
}

impl Guard {
    /// Closes the folder now.
    pub(super) fn new(dir: &Path) -> Result<Arc<Self>> {
        let (folder, key) = (File::open(dir)?, File::open(dir.join(setup::IDENTITY))?);
        close(&folder).with_context(|| format!("cannot run `chmod 700` on {}", dir.display()))?;
        Ok(Self { folder, key, run_folder: OnceLock::new() }.into())
    }

    pub(super) fn add_run_folder(&self, dir: &Path) {
        let _ = File::open(dir).map(|folder| self.run_folder.set(folder));
    }

    /// Closes the folders and the key if they are found open.
    pub(super) fn check(&self) {
        if let Err(error) = close(&self.folder).and(self.run_folder.get().map_or(Ok(()), close)) {
            tracing::warn!(%error, "cannot close the worker's folder to other accounts");
        }
        // It may be a read-only mount, which no task can change either.
        let _ = close(&self.key);
    }

    pub(super) async fn keep_checking(self: Arc<Self>) {
        loop {
            self.check();
            tokio::time::sleep(CHECK_EVERY).await;
        }
    }
}

/// Root would leave files that the worker's own account cannot open. Some containers give the
/// folder itself to another account, so the key says whose the worker is.
pub(super) fn refuse_root_if_not_owner(dir: &Path) -> Result<()> {
    let owner = dir.join(setup::IDENTITY).metadata().map_or(0, |key| key.uid());
    ensure!(
        owner == 0 || !rustix::process::geteuid().is_root(),
        "{} belongs to another account; run this as that one, with `sudo -u '#{owner}'`",
        dir.display()
    );
    Ok(())
}

/// The settings outlive the machine, so a recovered worker may name folders that are not here.
pub(super) fn hidden(dir: &Path, others: &[PathBuf]) -> Vec<PathBuf> {
    let absent = Vec::from_iter(others.iter().filter(|it| !it.exists()));
    if !absent.is_empty() {
        tracing::warn!(?absent, "these are not there, and will be hidden from tasks once they are");
    }
    [&[dir.to_owned()], others].concat()
}

/// Workers of one account can read each other's keys, and are usually kept side by side.
pub(super) fn other_workers(dir: &Path) -> Option<Siblings> {
    let files = [setup::IDENTITY, setup::SETTINGS].map(String::from).into();
    Some(Siblings { parent: dir.parent()?.into(), files })
}

fn close(file: &File) -> io::Result<()> {
    let mode = file.metadata()?.permissions().mode();
    if mode & 0o077 != 0 {
        file.set_permissions(Permissions::from_mode(mode & !0o077))?;
        tracing::warn!("other accounts could look into the worker's folder; it is private now");
    }
    Ok(())
}
