//! Keeps each command that stops work in a file until it is confirmed. A worker that lacks its
//! mirrors cannot journal it, and a restart would otherwise run what it forbade.

use crate::Command;
use anyhow::{Context, Result};
use sealrun_storage::{create_private_dir, replace_file};
use serde_json::json;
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

    pub fn has(&self, command: &Command) -> bool {
        let is_same = |it: &Command| json!(it) == json!(command);
        let saved = self.list().unwrap_or_default();
        saved.iter().any(|(_, it)| matches!(it, Command::Once(_, it) if is_same(it)))
    }

    /// These commands commute, so they need no order. A full disk must not keep one from being obeyed.
    /// Returns the command to obey, and its file.
    pub fn save(&self, command: Command) -> (Command, Option<PathBuf>) {
        if !matches!(
            command,
            Command::Revoke { .. } | Command::Pause { .. } | Command::Cancel { .. }
        ) {
            return (command, None);
        }
        let id = sealrun_protocol::Rng::system().u64();
        let (command, path) =
            (Command::Once(id, command.into()), self.0.join(format!("{id:016x}.json")));
        let write = || {
            create_private_dir(&self.0)?;
            replace_file(&path, &serde_json::to_vec(&command)?)
        };
        let written =
            write().inspect_err(|error| tracing::warn!(%error, "cannot write {}", path.display()));
        (command, written.is_ok().then_some(path))
    }
}

/// Synced, since the worker remembers only so many commands.
pub fn remove(path: &Path) {
    let sync = |()| File::open(path.parent().unwrap_or(path))?.sync_all();
    if let Err(error) = fs::remove_file(path).and_then(sync) {
        tracing::warn!(%error, "cannot remove {}", path.display());
    }
}
