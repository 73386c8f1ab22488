//! Keeps each command that stops work in a file until it is confirmed. A worker that lacks its
//! mirrors cannot journal it, and a restart would otherwise run what it forbade.

use crate::Command;
use anyhow::{Context, Result};
use sealrun_storage::{create_private_dir, replace_file};
use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

pub struct Saved(PathBuf);

impl Saved {
    pub fn open(dir: &Path) -> Self {
        Self(dir.join("unconfirmed"))
    }

    pub fn list(&self) -> Result<Vec<(PathBuf, Command)>> {
        let read = |path: PathBuf| {
            let command = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
            let advice =
                || format!("cannot read {}; delete it, and repeat its command", path.display());
            Ok((path.clone(), command().with_context(advice)?))
        };
        let files = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            files => files?.map(|file| Ok(file?.path())).collect::<io::Result<Vec<_>>>()?,
        };
        files
            .into_iter()
            .filter(|path| path.extension() == Some("json".as_ref()))
            .map(read)
            .collect()
    }

    /// These commands commute, so they need no order. A full disk must not keep one from being obeyed.
    pub fn save(&self, command: &Command) -> Option<PathBuf> {
        if !matches!(
            command,
            Command::Revoke { .. } | Command::Pause { .. } | Command::Cancel { .. }
        ) {
            return None;
        }
        let path = self.0.join(format!("{:016x}.json", sealrun_protocol::Rng::system().u64()));
        let write = || {
            create_private_dir(&self.0)?;
            replace_file(&path, &serde_json::to_vec(command)?)
        };
        write()
            .inspect_err(|error| tracing::warn!(%error, "cannot write {}", path.display()))
            .ok()?;
        Some(path)
    }
}

/// Synced, or a power cut could bring it back after a later command has undone it.
pub fn remove(path: &Path) {
    let sync = |()| File::open(path.parent().unwrap_or(path))?.sync_all();
    if let Err(error) = fs::remove_file(path).and_then(sync) {
        tracing::warn!(%error, "cannot remove {}", path.display());
    }
}
