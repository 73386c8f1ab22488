//! Noticing that single files of a job were put back from a backup that was taken while it ran.
//!
//! Such a file has been written since the backup, yet is dated before it. Its change time alone
//! would not show that, since `chmod` and `ln` move it too.

use std::collections::BinaryHeap;
use std::fs::{self, Metadata};
use std::ops::RangeInclusive;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::inotify::{self, WatchFlags};

/// An account's watches are limited, and the newest files are those that may still change.
const MAX_FILES: usize = 128;

#[derive(Default)]
pub struct Rewinds(Vec<Saved>);

/// A file that the job had written by the time of the backup.
struct Saved {
    path: PathBuf,
    watch: Option<i32>,
    /// The times that a backup's copy can have.
    old: RangeInclusive<SystemTime>,
    bytes: u64,
    seen_at: SystemTime,
    is_written: bool,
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
            let found = fs::symlink_metadata(&path).ok()?;
            let (old, bytes) = (began..=found.modified().ok()?, found.len());
            let watch = inotify::add_watch(events, &path, flags).ok();
            Some(Saved { path, watch, old, bytes, seen_at: SystemTime::now(), is_written: false })
        };
        Self(newest.into_iter().filter_map(save).collect())
    }

    pub fn handle_write(&mut self, watch: i32) {
        self.0.iter_mut().for_each(|file| file.is_written |= file.watch == Some(watch));
    }

    pub fn is_any_put_back(&self) -> bool {
        self.0.iter().any(|it| fs::symlink_metadata(&it.path).is_ok_and(|now| it.is_put_back(&now)))
    }

    pub fn forget(&mut self, events: BorrowedFd) {
        let watches = self.0.drain(..).filter_map(|file| file.watch);
        watches.for_each(|watch| _ = inotify::remove_watch(events, watch));
    }
}

impl Saved {
    fn is_put_back(&self, now: &Metadata) -> bool {
        let is_replaced = now.created().is_ok_and(|born| born > self.seen_at);
        // A write that was under way at the backup leaves the two times equal.
        let is_dated = (now.ctime(), now.ctime_nsec()) != (now.mtime(), now.mtime_nsec());
        // On a disk with coarse times, the task's next write may leave the time as it was.
        let has_grown =
            now.len() > self.bytes && now.modified().is_ok_and(|at| at == *self.old.end());
        (self.is_written && !has_grown || is_replaced)
            && is_dated
            && now.modified().is_ok_and(|at| self.old.contains(&at))
    }
}
