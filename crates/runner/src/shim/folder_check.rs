//! Shows that a job's folder was deleted, moved or restored while its task ran.
//!
//! The path that the task was given must still lead to the folder that the shim made, and a counter
//! and a stamp must be where the shim left them. Reading them, or changing their modes, disturbs none.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};

use crate::folders::{self, Folders, STAMP, TMP};
use crate::{ShimId, SupervisorId, os};

/// A longer counter is replaced between jobs.
const MAX_BYTES: u64 = 4096;
/// Some disks and backups keep only every other second.
const COARSEST_TIME: Duration = Duration::from_secs(2);

/// A job's `out`, and the workspace around it.
pub struct OutFolder {
    out: Held,
    /// The time that `out` keeps until a file is put there.
    unused_at: Option<SystemTime>,
    /// Whether it still had that time at the last look.
    was_unused: bool,
    made_at: SystemTime,
    /// A link whose time goes back in a restore that leaves the [`Counter`] out. A file would fail
    /// a task's `tar` if it changed while it was read.
    stamp: PathBuf,
    stamped_at: Option<SystemTime>,
}

/// A file or folder that is kept open, so that no other can get its inode's number.
struct Held {
    path: PathBuf,
    file: File,
    id: (u64, u64),
}

/// The length of a file. An append keeps it too short once it has been cut, so nothing that the
/// shim does can erase the evidence.
///
/// A restore may reach the job's files before the job ends, and this one only after the shim has
/// left. So the file names its supervisor, and the shim empties it before its last handover.
pub struct Counter {
    held: Held,
    len: u64,
}

impl OutFolder {
    /// For an `out` that is new and empty.
    pub fn open(out: PathBuf) -> io::Result<Self> {
        let stamp = out.with_file_name(STAMP);
        let out = Held::open(out).map_err(folders::explain_if_gone)?;
        // So that a write in the same tick of the disk's clock shows.
        let made_at = out.file.metadata()?.modified()? - COARSEST_TIME;
        let unused_at = out.file.set_modified(made_at).ok().and_then(|()| modified(&out.path));
        // Some shares have no links.
        let _ = symlink(TMP, &stamp);
        let stamped_at = modified(&stamp);
        Ok(Self { out, unused_at, was_unused: true, made_at, stamp, stamped_at })
    }

    /// Whether files may have gone with the folder.
    pub fn is_replaced(&mut self) -> bool {
        let has_its_time = |it: &Metadata| it.modified().ok() == self.unused_at;
        if !self.out.is_replaced() {
            self.was_unused &= self.out.file.metadata().ok().is_none_or(|it| has_its_time(&it));
            return false;
        }
        // Tasks remove it for tools that insist on making their own. If it never held a file, that
        // loses none, and every later write to it fails.
        let is_unused = match self.out.file.metadata() {
            Ok(found) => found.nlink() == 0 && has_its_time(&found),
            // NFS says nothing more of a folder that has been removed.
            Err(error) => error.kind() == ErrorKind::StaleNetworkFileHandle && self.was_unused,
        };
        if !is_unused {
            return true;
        }
        if let Ok(next) = Held::open(self.out.path.clone()) {
            let at = next.file.metadata().and_then(|it| it.modified()).ok();
            let is_empty = fs::read_dir(&next.path).is_ok_and(|mut it| it.next().is_none());
            (self.out, self.unused_at, self.was_unused) = (next, at.filter(|_| is_empty), is_empty);
        }
        false
    }

    /// Whether no folder has taken the place of one that was removed.
    pub fn is_missing(&self) -> bool {
        self.out.is_replaced()
    }

    /// From the job's start to the latest stamp, by the disk's clock, which on a share is not this
    /// machine's.
    pub fn lifetime(&self) -> Range<SystemTime> {
        self.made_at + COARSEST_TIME..self.stamped_at.unwrap_or_else(SystemTime::now)
    }

    /// Returns whether it had one of its earlier times.
    pub fn advance_stamp(&mut self) -> bool {
        let times = modified(&self.stamp).zip(self.stamped_at);
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let now = Timestamps { last_access: now, last_modification: now };
        let _ = utimensat(CWD, &self.stamp, &now, AtFlags::SYMLINK_NOFOLLOW);
        self.stamped_at = modified(&self.stamp).or(self.stamped_at);
        times.is_some_and(|(found, last)| (self.made_at..last).contains(&found))
    }
}

fn modified(path: &Path) -> Option<SystemTime> {
    path.symlink_metadata().and_then(|it| it.modified()).ok()
}

impl Held {
    fn open(path: PathBuf) -> io::Result<Self> {
        let only_folders = libc::O_DIRECTORY | libc::O_NOFOLLOW;
        Self::new(File::options().read(true).custom_flags(only_folders).open(&path)?, path)
    }

    fn new(file: File, path: PathBuf) -> io::Result<Self> {
        Ok(Self { id: file.metadata().map(|it| (it.dev(), it.ino()))?, path, file })
    }

    fn is_replaced(&self) -> bool {
        use ErrorKind::{NotADirectory, NotFound, StaleNetworkFileHandle};
        match self.path.symlink_metadata() {
            // A file server may give the number to another, although this one is open.
            Ok(found) => (found.dev(), found.ino()) != self.id || os::is_removed(&self.file),
            Err(error) => matches!(error.kind(), NotFound | NotADirectory | StaleNetworkFileHandle),
        }
    }
}

impl Counter {
    /// For a job that is about to start. What happened to the folder between jobs harms none.
    pub fn renew(last: Option<Self>, folders: &Folders, shim: ShimId) -> io::Result<Self> {
        if let Some(last) = last.filter(|it| it.len <= MAX_BYTES && !it.has_gone_back()) {
            return Ok(last);
        }
        let path = folders.counter(shim.slot);
        folders::if_present(fs::remove_file(&path))?;
        let mut file = File::options().append(true).create(true).open(&path)?;
        let name = shim.supervisor.to_string();
        file.write_all(name.as_bytes())?;
        Ok(Self { held: Held::new(file, path)?, len: name.len() as u64 })
    }

    /// The supervisor that a slot's counter names, unless it was closed.
    pub fn left_open_by(folders: &Folders, slot: u16) -> io::Result<Option<SupervisorId>> {
        let bytes = folders::if_present(fs::read(folders.counter(slot)))?.unwrap_or_default();
        Ok(u64::from_str_radix(String::from_utf8_lossy(&bytes).trim(), 16).ok().map(SupervisorId))
    }

    /// Makes the file differ from every copy so far.
    pub fn advance(&mut self) {
        self.len += self.held.file.write(b"\n").unwrap_or(0) as u64;
    }

    pub fn has_gone_back(&self) -> bool {
        self.held.is_replaced() || self.held.file.metadata().is_ok_and(|it| it.len() != self.len)
    }

    /// A restore that came since the job's end must still show.
    pub fn close(self) {
        if !self.has_gone_back() {
            let _ = self.held.file.set_len(0).and_then(|()| self.held.file.sync_data());
        }
    }
}
