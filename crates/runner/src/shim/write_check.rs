//! Shows that the disk dropped writes while a job ran.

use std::io;
use std::path::{Path, PathBuf};

use crate::folders::{self, HOME, OUT, TMP};
use crate::os::{self, Disk, DiskProbe};

/// A sync of the whole disk waits for every other job's data, so a probe is used where it can be.
pub struct WriteCheck {
    /// Without a probe, it is opened anew for each job.
    disk: Disk,
    probe: Option<DiskProbe>,
    /// Where a probe is set, unless this system has refused one.
    scratch: Option<PathBuf>,
}

impl WriteCheck {
    pub fn new(disk: Disk, scratch: PathBuf) -> Self {
        let scratch = Some(scratch).filter(|it| it.parent().is_some_and(|up| disk.shows(up)));
        Self { disk, probe: None, scratch }
    }

    /// Keeps earlier failures from spoiling the next job. Without a probe that takes a sync, so
    /// it is done only for one that `is_dear`.
    pub fn clear(&mut self, is_dear: bool) {
        if self.probe.as_ref().is_some_and(|it| it.check().is_ok()) {
            return;
        }
        self.probe = None;
        if let Some(scratch) = &self.scratch {
            let set = DiskProbe::set(scratch).or_else(|error| match error.raw_os_error() {
                Some(libc::EIO) => {
                    let _ = self.disk.sync();
                    DiskProbe::set(scratch)
                }
                _ => Err(error),
            });
            self.scratch.take_if(|_| set.as_ref().is_err_and(|error| !os::is_shortage(error)));
            self.probe = set.ok();
        }
        if is_dear && self.probe.is_none() {
            let _ = self.disk.sync();
        }
    }

    pub fn start(&mut self) -> io::Result<()> {
        if self.probe.is_none() {
            self.disk = self.disk.reopen()?;
        }
        Ok(())
    }

    /// Whether a write has failed since the start, if that can be told at once.
    pub fn has_failed(&self) -> Option<bool> {
        self.probe.as_ref().map(|it| it.check().is_err())
    }

    /// Succeeds only if no write has failed since the start, and none to `result` still can.
    pub fn finish(&self, result: &Path, is_durable: bool) -> io::Result<()> {
        let Some(probe) = &self.probe else { return self.disk.sync() };
        if is_durable || os::write_out(result).is_err() {
            // The shim's own handle may be older than the job.
            self.disk.reopen().as_ref().unwrap_or(&self.disk).sync()?;
        }
        probe.check()
    }
}

/// Whether a task has files, or had some that it may have read back. In doubt it has.
pub fn has_had_files(workspace: &Path) -> bool {
    let is_unused = |dir: PathBuf| {
        let meta = dir.symlink_metadata()?;
        // Shares keep no birth times, but making it has dated the folder above.
        let made = meta.created().or_else(|_| workspace.metadata()?.modified())?;
        let is_as_made = meta.modified()? <= made;
        io::Result::Ok(is_as_made && folders::names_in(&dir)?.is_empty())
    };
    ![OUT, HOME, TMP].iter().all(|part| is_unused(workspace.join(part)).unwrap_or(false))
}
