//! Keeps each command that stops work in a file until it is confirmed. A worker that lacks its
//! mirrors cannot journal it, and a restart would otherwise run what it forbade.
//!
//! A disk that has no room even for that can still delete a file. So a missing file says that some
//! command is unsaved, and the next start pauses the worker.

use crate::Command;
use anyhow::{Context, Result};
use sealrun_storage::{create_private_dir, replace_file};
use serde_json::json;
use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

/// So many commands can be saved on a full disk, each in a file that was written beforehand.
const SPARES: usize = 8;
const SPARE_BYTES: usize = 1024;

/// Both are empty. A command is unsaved if only the second is there.
const ALL_SAVED: &str = "all-saved";
const WATCHED: &str = "watched";

/// The lock counts the unsaved commands, and keeps two commands from one spare file.
pub struct Saved(PathBuf, Mutex<usize>);

/// Where a command is until it is confirmed.
pub enum Place {
    File(PathBuf),
    Memory,
}

impl Saved {
    pub fn open(dir: &Path) -> Self {
        Self(dir.join("unconfirmed"), Mutex::default())
    }

    /// What a start must obey. Call it before anything else.
    pub fn inherit(&self) -> Result<Vec<(Place, Command)>> {
        let saved = self.list()?.into_iter().map(|(path, it)| (Place::File(path), it));
        let stand_in = self.has_unsaved().then_some((Place::Memory, Command::PauseForUnsaved));
        *self.turn() = usize::from(stand_in.is_some());
        self.make_spares();
        // Last, so that no other pause replaces it.
        Ok(saved.chain(stand_in).collect())
    }

    pub fn has_unsaved(&self) -> bool {
        self.0.join(WATCHED).exists() && !self.0.join(ALL_SAVED).exists()
    }

    fn list(&self) -> Result<Vec<(PathBuf, Command)>> {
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

    /// Takes room for later commands, as far as there is any.
    fn make_spares(&self) {
        let is_whole =
            |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() == SPARE_BYTES as u64);
        let write = |path: PathBuf| replace_file(&path, &[b' '; SPARE_BYTES]);
        let unsaved = self.turn();
        let marks = [ALL_SAVED, WATCHED].map(|name| self.0.join(name));
        let mut marks = marks.iter().filter(|it| *unsaved == 0 && !it.exists());
        let made = create_private_dir(&self.0)
            .and_then(|()| marks.try_for_each(|it| replace_file(it, &[])))
            .and_then(|()| self.spares().filter(|it| !is_whole(it)).try_for_each(write));
        if let Err(error) = made {
            tracing::warn!(%error, "cannot reserve room in {}", self.0.display());
        }
    }

    pub fn has(&self, command: &Command) -> bool {
        let is_same = |it: &Command| json!(it) == json!(command);
        let saved = self.list().unwrap_or_default();
        saved.iter().any(|(_, it)| matches!(it, Command::Once(_, it) if is_same(it)))
    }

    /// These commands commute, so they need no order. A full disk must not keep one from being obeyed.
    /// Returns the command to obey, and its place.
    pub fn save(&self, command: Command) -> (Command, Option<Place>) {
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
            let bytes = serde_json::to_vec(&command)?;
            self.make_spares();
            replace_file(&path, &bytes)
                .or_else(|error| self.use_spare(&path, bytes).ok_or(error)?)
        };
        let Err(error) = write() else { return (command, Some(Place::File(path))) };
        tracing::warn!(%error, "cannot write {}", path.display());
        let mut unsaved = self.turn();
        *unsaved += 1;
        if self.0.join(ALL_SAVED).exists() {
            remove(&self.0.join(ALL_SAVED));
        }
        (command, Some(Place::Memory))
    }

    pub fn confirm(&self, place: Place) {
        match place {
            Place::File(path) => remove(&path),
            Place::Memory => {
                *self.turn() -= 1;
                self.make_spares();
            }
        }
    }

    /// `None` if none is left. Overwriting takes no new block, unless the file system copies on write.
    fn use_spare(&self, path: &Path, mut bytes: Vec<u8>) -> Option<io::Result<()>> {
        let _turn = self.turn();
        bytes.resize(bytes.len().max(SPARE_BYTES), b' ');
        self.spares().find(|spare| spare.exists()).map(|spare| {
            let mut file = File::options().write(true).open(&spare)?;
            file.write_all(&bytes)?;
            file.sync_data()?;
            fs::rename(spare, path)?;
            File::open(&self.0)?.sync_all()
        })
    }

    fn turn(&self) -> MutexGuard<'_, usize> {
        self.1.lock().expect("no panic under this lock")
    }

    fn spares(&self) -> impl Iterator<Item = PathBuf> {
        (0..SPARES).map(|number| self.0.join(format!("{number}.spare")))
    }
}

/// Synced, since the worker remembers only so many commands.
fn remove(path: &Path) {
    let sync = |()| File::open(path.parent().unwrap_or(path))?.sync_all();
    if let Err(error) = fs::remove_file(path).and_then(sync) {
        tracing::warn!(%error, "cannot remove {}", path.display());
    }
}
