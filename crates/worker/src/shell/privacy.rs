//! Keeps the worker's folder closed to other accounts, and says what to hide from tasks.
//!
//! The folder may have been made by hand, and without mount namespaces a task's `chmod -R` reaches
//! it. Whoever can enter it may read the key, or plant a `worker.toml`.

use crate::setup;
use anyhow::{Context, Result};
use sealrun_runner::Siblings;
use std::{
    fs::{File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

const CHECK_EVERY: Duration = Duration::from_secs(2);

/// Closes the folder now. The future closes it again whenever it is found open.
pub(super) fn guard(dir: &Path) -> Result<impl Future<Output = ()> + use<>> {
    let folder = File::open(dir)?;
    close(&folder).with_context(|| format!("cannot run `chmod 700` on {}", dir.display()))?;
    Ok(async move {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            if let Err(error) = close(&folder) {
                tracing::warn!(%error, "cannot close the worker's folder to other accounts");
            }
        }
    })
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

fn close(folder: &File) -> io::Result<()> {
    let mode = folder.metadata()?.permissions().mode();
    if mode & 0o077 != 0 {
        folder.set_permissions(Permissions::from_mode(mode & !0o077))?;
        tracing::warn!("other accounts could look into the worker's folder; it is private now");
    }
    Ok(())
}
