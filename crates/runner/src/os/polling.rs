//! Finding what has changed in folders that nothing watches.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, mem};

/// After a pass, it rests for this many times as long.
const REST: u32 = 10;

#[derive(Default)]
pub struct Polling {
    /// With the time from which their changes have yet to be found. All times are the disk's, since 1970.
    folders: BTreeMap<PathBuf, Duration>,
    rests_until: Option<Instant>,
}

impl Polling {
    pub fn add(&mut self, folder: PathBuf) {
        self.add_since(folder, Duration::ZERO);
    }

    pub fn add_since(&mut self, folder: PathBuf, since: Duration) {
        self.folders.entry(folder).or_insert(since);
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

    pub fn is_due(&self) -> bool {
        self.rests_until <= Some(Instant::now())
    }

    /// The entries that are new or have changed, and whether each is a folder. Paths start at `root`.
    /// `now` is from before the call, so the next pass finds whatever changes during this one.
    pub fn poll(&mut self, root: &Path, now: Duration) -> Vec<(PathBuf, bool)> {
        let (began, mut found) = (Instant::now(), Vec::new());
        self.folders.retain(|folder, since| {
            let path = root.join(folder);
            // A link may lead to a share that hangs.
            if !path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
                return false;
            }
            // A later one shows that the clock was set back.
            let since = Some(mem::replace(since, now)).filter(|it| *it <= now).unwrap_or_default();
            for entry in fs::read_dir(path).into_iter().flatten().flatten() {
                let Ok(state) = entry.metadata() else { continue };
                if Duration::new(state.ctime() as u64, state.ctime_nsec() as u32) >= since {
                    found.push((folder.join(entry.file_name()), state.is_dir()));
                }
            }
            true
        });
        self.rests_until = Some(Instant::now() + began.elapsed() * REST);
        found
    }
}
