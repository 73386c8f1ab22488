//! The folders in which a task runs. Their path names the job, so no two jobs have the same one.
//!
//! Making and removing them can cost more than a trivial job. So they are renamed for the task's
//! next job if they are untouched, and the slot's door shows that no service can be holding them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use sealrun_protocol::Hash;

use crate::folders::{self, HOME, OUT, TMP};

/// File times advance in ticks, of up to two seconds. From this far back, any change shows.
const BACKDATE: Duration = Duration::from_secs(3);

pub struct Workspace {
    pub path: PathBuf,
    /// The task whose next job may have it.
    pub sweep: Option<Hash>,
    /// The workspace and its parts, as they were made.
    dirs: Vec<(File, Stamp)>,
}

#[derive(PartialEq)]
struct Stamp {
    mode: u32,
    modified: (i64, i64),
    /// Shows a change whose time was set back. The workspace's own moves with each rename.
    changed: Option<(i64, i64)>,
}

impl Workspace {
    pub fn create(path: PathBuf, sweep: Option<Hash>) -> io::Result<Self> {
        let parts = [OUT, HOME, TMP].map(|part| path.join(part));
        parts.iter().try_for_each(|part| folders::make_dir(part))?;
        let mut dirs = Vec::new();
        for dir in [&path].into_iter().chain(&parts) {
            let dir = File::open(dir)?;
            dir.set_modified(SystemTime::now() - BACKDATE)?;
            let stamp = Stamp::of(&dir, !dirs.is_empty())?;
            dirs.push((dir, stamp));
        }
        Ok(Self { path, sweep, dirs })
    }

    pub fn rename(&mut self, to: &Path) -> io::Result<()> {
        fs::rename(&self.path, to)?;
        self.path = to.into();
        Ok(())
    }

    /// False also if that cannot be told.
    pub fn is_untouched(&self) -> bool {
        let is_same = |(dir, stamp): &(File, Stamp)| {
            Stamp::of(dir, stamp.changed.is_some()).is_ok_and(|now| now == *stamp)
        };
        self.dirs.iter().all(is_same)
    }
}

impl Stamp {
    fn of(dir: &File, is_part: bool) -> io::Result<Self> {
        let meta = dir.metadata()?;
        Ok(Self {
            mode: meta.mode(),
            modified: (meta.mtime(), meta.mtime_nsec()),
            changed: is_part.then(|| (meta.ctime(), meta.ctime_nsec())),
        })
    }
}
