//! Noticing that single files of a job were put back from a backup that was taken while it ran.
//!
//! Such a file has been written since the backup, yet is dated before it. Its change time alone
//! would not show that, since `chmod` and `ln` move it too. It must also have lost something, since
//! a task that repeats a `cp -a` writes the same bytes with the same time.

use std::collections::BinaryHeap;
use std::fs::{self, Metadata};
use std::ops::RangeInclusive;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::inotify::{self, WatchFlags};

/// An account's watches are limited, and the newest files are those that may still change.
const MAX_FILES: usize = 128;
/// A copy that is under way has a later time too, but it grows or ends within this.
const SETTLES_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Rewinds(Vec<Saved>);

/// A file that the job had written by the time of the backup.
struct Saved {
    path: PathBuf,
    watch: Option<i32>,
    /// The times that a backup's copy can have.
    old: RangeInclusive<SystemTime>,
    seen_at: SystemTime,
    is_written: bool,
    most_bytes: u64,
    /// While it has a later time: its length, and since when it has not grown.
    later: Option<(u64, Instant)>,
    /// Whether it has held something newer than the backup's copy, other than by growing.
    was_revised: bool,
}

impl Rewinds {
    /// A backup is reading the workspace of a job that `began` then.
    pub fn new(events: BorrowedFd, workspace: &Path, began: SystemTime) -> Self {
        let mut newest = BinaryHeap::new();
        let _ = super::walk(workspace, |entry| {
            if entry.bytes() > 0 {
                newest.push((std::cmp::Reverse(entry.modified_ns()), workspace.join(entry.path)));
            }
            if newest.len() > MAX_FILES {
                newest.pop();
            }
            Ok(())
        });
        let save = |(_, path): (_, PathBuf)| {
            let flags = WatchFlags::MODIFY | WatchFlags::ONESHOT | WatchFlags::DONT_FOLLOW;
            let watch = inotify::add_watch(events, &path, flags).ok();
            let found = fs::symlink_metadata(&path).ok()?;
            Some(Saved {
                path,
                watch,
                old: began..=found.modified().ok()?,
                seen_at: SystemTime::now(),
                is_written: false,
                most_bytes: found.len(),
                later: None,
                was_revised: false,
            })
        };
        Self(newest.into_iter().filter_map(save).collect())
    }

    pub fn handle_write(&mut self, watch: i32) {
        self.0.iter_mut().for_each(|file| file.is_written |= file.watch == Some(watch));
    }

    pub fn is_any_put_back(&mut self) -> bool {
        self.0
            .iter_mut()
            .any(|it| fs::symlink_metadata(&it.path).is_ok_and(|now| it.is_put_back(&now)))
    }

    pub fn forget(&mut self, events: BorrowedFd) {
        let watches = self.0.drain(..).filter_map(|file| file.watch);
        watches.for_each(|watch| _ = inotify::remove_watch(events, watch));
    }
}

impl Saved {
    fn is_put_back(&mut self, now: &Metadata) -> bool {
        let Ok(modified) = now.modified() else { return false };
        self.observe(modified, now.len());
        let has_lost =
            modified < *self.old.end() || now.len() < self.most_bytes || self.was_revised;
        let is_replaced = now.created().is_ok_and(|born| born > self.seen_at);
        // A write that was under way at the backup leaves the two times equal.
        let is_dated = (now.ctime(), now.ctime_nsec()) != (now.mtime(), now.mtime_nsec());
        (self.is_written || is_replaced) && is_dated && has_lost && self.old.contains(&modified)
    }

    fn observe(&mut self, modified: SystemTime, bytes: u64) {
        self.most_bytes = self.most_bytes.max(bytes);
        let since = self
            .later
            .filter(|(last, _)| bytes <= *last)
            .map_or_else(Instant::now, |(_, since)| since);
        self.later = (modified > *self.old.end()).then_some((bytes, since));
        self.was_revised |= self.later.is_some() && since.elapsed() > SETTLES_AFTER;
    }
}
