//! Shows that single files of a job's output were put back while its task ran.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use super::move_check::Parents;
use crate::folders::OUT;
use crate::os::TreeWatch;
use crate::verdict::{FileState, Rewinds};

/// Linux's default for `fs.inotify.max_user_instances`.
const USUAL_INSTANCES: u32 = 128;

pub struct FileCheck {
    workspace: PathBuf,
    watch: TreeWatch,
    rewinds: Rewinds,
}

impl FileCheck {
    /// Half of the account's inotify instances are left for its tasks and other programs.
    pub fn new(
        workspace: PathBuf,
        parents: &Parents,
        slot: u16,
        began: SystemTime,
    ) -> io::Result<Self> {
        let most = fs::read_to_string("/proc/sys/fs/inotify/max_user_instances");
        let most = most.ok().and_then(|it| it.trim().parse().ok()).unwrap_or(USUAL_INSTANCES);
        if u32::from(slot) >= most / 2 {
            return Err(io::Error::other("too many jobs run at once"));
        }
        let watch = TreeWatch::new(&workspace, OUT.as_ref(), &parents.folders)?;
        Ok(Self::with(watch, workspace, began))
    }

    /// For a job that gets no inotify instance.
    pub fn polling(workspace: PathBuf, began: SystemTime) -> Self {
        Self::with(TreeWatch::polling(&workspace, OUT.as_ref()), workspace, began)
    }

    fn with(watch: TreeWatch, workspace: PathBuf, began: SystemTime) -> Self {
        Self { workspace, watch, rewinds: Rewinds::new(since_1970(began)) }
    }

    /// Until then it sees only moves.
    pub fn watch_files(&mut self) {
        self.watch.begin();
    }

    pub fn prepare_last_look(&mut self) {
        self.watch.hurry();
    }

    /// As of the last look.
    pub fn has_moved(&self) -> Option<bool> {
        self.watch.has_moved()
    }

    /// Returns a file that has gone back. `now` is by the disk's clock.
    pub fn look(&mut self, now: SystemTime) -> Option<PathBuf> {
        let (changes, is_whole) = self.watch.take_changes(since_1970(now));
        if !is_whole {
            self.rewinds.handle_gap();
        }
        let state_of = |path: &Path| state_of(&self.workspace.join(path));
        self.rewinds.handle_look(changes, since_1970(now), state_of)
    }
}

fn state_of(path: &Path) -> Option<FileState> {
    let found = path.symlink_metadata().ok().filter(|it| it.is_file() || it.is_dir())?;
    Some(FileState {
        is_folder: found.is_dir(),
        inode: found.ino(),
        bytes: found.len(),
        born: found.created().ok().map(since_1970),
        modified: since_1970(found.modified().ok()?),
        changed: Duration::new(found.ctime().try_into().ok()?, found.ctime_nsec() as u32),
    })
}

fn since_1970(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}
