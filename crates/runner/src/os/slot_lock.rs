//! Which shim has a slot, told by a record lock on the slot's file.
//!
//! The lock's length is the ID of the shim's supervisor. So it needs no room on the disk, no copy
//! of the folder has it, and it ends with the shim.
//!
//! The file also shows the shim that a backup was restored over it. It has a block reserved past
//! its end, which no copy carries, and which writing a copy over it frees. And while a job runs the
//! shim keeps changing its time, so that `rsync` cannot pass it over.

use std::cell::{Cell, RefCell};
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::FallocateFlags;
use rustix::process::{self, Pid, Signal};
use sealrun_protocol::Rng;

use super::{Mark, check, procfs};
use crate::{ShimId, SupervisorId, folders};

/// Between short jobs, the time is changed only this often.
const RENEW_EVERY: Duration = Duration::from_millis(100);
/// The times are drawn from this many past seconds: too many to meet a backup's again, and too
/// few for a cleaner of old files.
const STAMP_SECONDS: u64 = 1 << 15;

/// The shim's side. Closing any handle of the file in its process gives the slot up.
pub struct SlotLock {
    path: PathBuf,
    supervisor: SupervisorId,
    file: RefCell<File>,
    /// The file's time, in the whole seconds that backups keep, and its blocks, as the shim left them.
    stamp: Cell<(i64, u64)>,
    renewed_at: Cell<Instant>,
}

#[derive(Clone, Copy)]
pub struct SlotHolder {
    pub supervisor: SupervisorId,
    /// `None` from another PID namespace.
    pid: Option<Pid>,
}

impl SlotLock {
    /// Waits for the slot.
    pub fn acquire(path: PathBuf, supervisor: SupervisorId) -> io::Result<Self> {
        let file = folders::open_private(&path)?;
        lock(&file, libc::F_SETLKW, supervisor.0 as i64)?;
        let (stamp, renewed_at) = (Cell::default(), Instant::now().into());
        let this = Self { path, supervisor, file: file.into(), stamp, renewed_at };
        this.renew();
        Ok(this)
    }

    /// Whether something has overwritten or replaced the file since the last call. Cheap.
    pub fn check(&self) -> bool {
        let was_overwritten = self.is_overwritten();
        if was_overwritten || self.renewed_at.get().elapsed() >= RENEW_EVERY {
            self.set_stamp();
        }
        was_overwritten
    }

    /// As [`Self::check`], and always makes the file differ from its earlier copies.
    pub fn renew(&self) -> bool {
        let was_overwritten = self.is_overwritten();
        self.set_stamp();
        was_overwritten
    }

    fn is_overwritten(&self) -> bool {
        let Ok(found) = self.file.borrow().metadata() else { return false };
        if found.nlink() == 0
            && let Ok(file) = File::options().write(true).open(&self.path)
            && lock(&file, libc::F_SETLK, self.supervisor.0 as i64).is_ok()
        {
            self.file.replace(file);
        }
        let (time, blocks) = self.stamp.get();
        found.nlink() == 0 || found.mtime() != time || found.blocks() < blocks
    }

    /// On a full disk, or one that reserves nothing, the time alone must do.
    fn set_stamp(&self) {
        let file = self.file.borrow();
        if file.metadata().is_ok_and(|meta| meta.blocks() == 0) {
            let _ = rustix::fs::fallocate(&*file, FallocateFlags::KEEP_SIZE, 0, 1);
        }
        let age = Duration::from_secs(Rng::system().below(STAMP_SECONDS));
        let _ = file.set_modified(SystemTime::now() - age);
        if let Ok(meta) = file.metadata() {
            self.stamp.set((meta.mtime(), meta.blocks()));
        }
        self.renewed_at.set(Instant::now());
    }

    /// Whether the worker's folder has been deleted.
    pub fn is_deleted(&self) -> bool {
        self.file.borrow().metadata().is_ok_and(|meta| meta.nlink() == 0)
            && fs::exists(&self.path).is_ok_and(|exists| !exists)
    }
}

impl SlotHolder {
    pub fn of(file: &File) -> io::Result<Option<Self>> {
        let held = lock(file, libc::F_GETLK, 1)?;
        let (supervisor, pid) = (SupervisorId(held.l_len as u64), Pid::from_raw(held.l_pid.max(0)));
        Ok((i32::from(held.l_type) != libc::F_UNLCK).then_some(Self { supervisor, pid }))
    }

    pub fn id(&self, slot: u16) -> ShimId {
        ShimId { supervisor: self.supervisor, slot }
    }

    pub fn is(&self, pid: Pid) -> bool {
        self.pid == Some(pid)
    }

    pub fn mark(&self) -> Option<Mark> {
        Mark::of(self.pid?)
    }

    pub fn has_worker(&self) -> bool {
        self.pid.is_some_and(procfs::is_like_parent)
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    pub fn kill(&self) {
        self.signal(Signal::KILL);
    }

    fn signal(&self, signal: Signal) {
        self.pid.into_iter().for_each(|pid| _ = process::kill_process(pid, signal));
    }
}

fn lock(file: &File, command: libc::c_int, length: i64) -> io::Result<libc::flock> {
    // SAFETY: all zeros is a range from the file's start, and the call touches only that struct.
    unsafe {
        let mut range: libc::flock = std::mem::zeroed();
        (range.l_type, range.l_len) = (libc::F_WRLCK as _, length);
        check(libc::fcntl(file.as_raw_fd(), command, &mut range)).map(|_| range)
    }
}
