//! Shows that a folder above a job's was renamed while no inotify instance watched it.
//!
//! A rename sets a folder's time of change alone, and the time of modification of the folder above.
//! New entries set both of its times, and a `chmod` leaves the folder above alone. But a backup that
//! puts access times back can leave the same times, so they count only where nothing vouches for a folder.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use crate::os::Renames;

/// Some file systems read the clock anew for each of a rename's times.
const AT_ONCE_NS: i128 = 50_000;
/// So that a sweep of short jobs makes no further call for each.
const CHECK_EVERY: Duration = Duration::from_millis(100);

/// A slot's folder, and each one above it in turn.
pub struct Parents {
    pub folders: Vec<File>,
    watch: RefCell<Watch>,
}

struct Watch {
    renames: Option<Renames>,
    /// For each folder, whether `renames` has it.
    are_watched: Vec<bool>,
    checked_at: Instant,
}

pub struct MoveCheck(Vec<Option<Times>>);

/// In nanoseconds.
#[derive(Clone, Copy)]
struct Times {
    changed: i128,
    modified: i128,
}

impl Parents {
    /// Call it before the sandbox hides them.
    pub fn open(slot: &Path, renames: Option<Renames>) -> io::Result<Self> {
        let open = |path| File::options().read(true).custom_flags(libc::O_PATH).open(path);
        // No rename leaves a file system, and one that is further up may be a share that hangs.
        let device = slot.metadata()?.dev();
        let near =
            slot.ancestors().take_while(|it| it.metadata().is_ok_and(|it| it.dev() == device));
        let folders: Vec<_> = near.map(open).collect::<io::Result<_>>()?;
        Ok(Self { watch: Watch::new(&folders, renames).into(), folders })
    }

    /// A watch that has seen a rename vouches for nothing any more, so the next job gets a new one.
    fn renew_spoilt_watch(&self) {
        let mut watch = self.watch.borrow_mut();
        if watch.checked_at.elapsed() < CHECK_EVERY {
            return;
        }
        watch.checked_at = Instant::now();
        if watch.renames.as_ref().is_some_and(|it| !it.has_seen_none()) {
            *watch =
                Watch::new(&self.folders, self.folders.first().and_then(|it| Renames::of(it).ok()));
        }
    }

    fn has_surely_stayed(&self, index: usize) -> bool {
        let Watch { renames, are_watched, .. } = &*self.watch.borrow();
        are_watched[index] && renames.as_ref().is_some_and(Renames::has_seen_none)
    }
}

impl Watch {
    fn new(folders: &[File], renames: Option<Renames>) -> Self {
        let add = |folder| renames.as_ref().is_some_and(|it| it.add(folder).is_ok());
        Self { are_watched: folders.iter().map(add).collect(), renames, checked_at: Instant::now() }
    }
}

impl MoveCheck {
    /// For a job that is about to start.
    pub fn new(parents: &Parents) -> Self {
        parents.renew_spoilt_watch();
        Self::read(parents)
    }

    fn read(parents: &Parents) -> Self {
        let nanos = |s: i64, ns: i64| i128::from(s) * 1_000_000_000 + i128::from(ns);
        let times = |folder: &File| {
            let it = folder.metadata().ok()?;
            Some(Times {
                changed: nanos(it.ctime(), it.ctime_nsec()),
                modified: nanos(it.mtime(), it.mtime_nsec()),
            })
        };
        Self(parents.folders.iter().map(times).collect())
    }

    /// Since the last call.
    pub fn has_moved(&mut self, parents: &Parents) -> bool {
        let before = std::mem::replace(self, Self::read(parents));
        before.0.windows(2).zip(self.0.windows(2)).enumerate().any(|(index, times)| {
            matches!(times, ([Some(was), Some(above_was)], [Some(is), Some(above_is)])
                if is.changed != was.changed
                    && is.changed != is.modified
                    && above_is.modified != above_was.modified
                    && above_is.modified + AT_ONCE_NS >= is.changed)
                && !parents.has_surely_stayed(index)
        })
    }
}
