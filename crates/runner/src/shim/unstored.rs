//! The output of a job that was given up on a full or failing disk. It goes to the worker's owner.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::{fs, io};

use sealrun_protocol::JobId;

use super::RETRY_AFTER;
use crate::folders::{self, Folders};
use crate::os;

pub struct Unstored {
    pub folders: Folders,
    pub job: JobId,
    pub workspace: PathBuf,
    /// What is only in memory, by the name that its file will have.
    pub logs: Vec<(String, Vec<u8>)>,
}

impl Unstored {
    /// The job ends at once, so a thread waits for whatever takes room, and the shim for that.
    pub fn keep(self) -> Option<JoinHandle<()>> {
        self.try_to_keep().err()?;
        let keep = move || {
            while self.try_to_keep().is_err_and(|error| !folders::is_lasting(&error)) {
                thread::sleep(RETRY_AFTER);
            }
        };
        thread::Builder::new().spawn(keep).ok()
    }

    fn try_to_keep(&self) -> io::Result<()> {
        let moved = self.move_workspace();
        let dir = self.folders.kept(self.job, "logs");
        for (name, bytes) in &self.logs {
            folders::make_dir(&dir)?;
            folders::open_private(&dir.join(name))?.write_all_at(bytes, 0)?;
            os::sync_tree(&dir)?;
        }
        moved
    }

    fn move_workspace(&self) -> io::Result<()> {
        if folders::remove_if_empty(&self.workspace) {
            return Ok(());
        }
        let to = self.folders.kept(self.job, "unstored");
        folders::make_dir(&self.folders.left())?;
        // The slot's next job may have set it aside.
        let aside = self.folders.left().join(folders::short_name(self.job));
        for from in [&self.workspace, &aside] {
            if folders::if_present(fs::rename(from, &to))?.is_some() {
                return os::sync_tree(&to);
            }
        }
        Ok(())
    }
}
