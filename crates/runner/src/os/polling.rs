//! Finding what has changed in folders that nothing watches.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, mem};

/// After a pass, it rests for this many times as long.
const REST: u32 = 10;

/// A time of change, in seconds and nanoseconds.
type Time = (i64, i64);

#[derive(Default)]
pub struct Polling {
    /// With the latest time that an entry had at the last pass.
    folders: BTreeMap<PathBuf, Time>,
    rests_until: Option<Instant>,
}

impl Polling {
    pub fn add(&mut self, folder: PathBuf) {
        self.folders.entry(folder).or_default();
    }

    pub fn remove(&mut self, folder: &Path) {
        self.folders.remove(folder);
    }

    pub fn has(&self, folder: &Path) -> bool {
        self.folders.contains_key(folder)
    }

    pub fn hurry(&mut self) {
        self.rests_until = None;
    }

    /// The entries that are new or have changed, and whether each is a folder. Paths start at `root`.
    pub fn poll(&mut self, root: &Path) -> Vec<(PathBuf, bool)> {
        let (began, mut found) = (Instant::now(), Vec::new());
        if self.rests_until > Some(began) {
            return found;
        }
        self.folders.retain(|folder, latest| {
            let path = root.join(folder);
            // A link may lead to a share that hangs.
            if !path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
                return false;
            }
            let since = mem::take(latest);
            for entry in fs::read_dir(path).into_iter().flatten().flatten() {
                let Ok(state) = entry.metadata() else { continue };
                let changed = (state.ctime(), state.ctime_nsec());
                *latest = changed.max(*latest);
                if changed > since {
                    found.push((folder.join(entry.file_name()), state.is_dir()));
                }
            }
            true
        });
        self.rests_until = Some(Instant::now() + began.elapsed() * REST);
        found
    }
}
