//! Which shim has a slot, told by a record lock on the slot's file.
//!
//! The lock's length is the ID of the shim's supervisor. So it needs no room on the disk, no copy
//! of the folder has it, and it ends with the shim. A read lock says that the shim has no task, and
//! stays only to save output.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use rustix::process::{self, Pid, Signal};

use super::{Mark, check, procfs};
use crate::{ShimId, SupervisorId, folders};

/// The shim's side. Closing any handle of the file in its process gives the slot up.
pub struct SlotLock {
    path: PathBuf,
    supervisor: SupervisorId,
    file: RefCell<File>,
}

#[derive(Clone, Copy)]
pub struct SlotHolder {
    pub supervisor: SupervisorId,
    pub is_only_saving: bool,
    /// `None` from another PID namespace.
    pid: Option<Pid>,
}

impl SlotLock {
    /// Waits for the slot.
    pub fn acquire(path: PathBuf, supervisor: SupervisorId) -> io::Result<Self> {
        let file = folders::open_private(&path)?;
        lock(&file, libc::F_SETLKW, libc::F_WRLCK, supervisor.0 as i64)?;
        Ok(Self { path, supervisor, file: file.into() })
    }

    /// Takes the lock again if the file has been replaced, as by the restore of a backup.
    pub fn renew(&self) {
        let is_replaced = super::is_removed(&self.file.borrow());
        if is_replaced
            && let Ok(file) = File::options().read(true).write(true).open(&self.path)
            && lock(&file, libc::F_SETLK, libc::F_WRLCK, self.supervisor.0 as i64).is_ok()
        {
            self.file.replace(file);
        }
    }

    /// Asks the next worker to spare this shim, which has run its last task.
    pub fn mark_only_saving(&self) {
        let _ = lock(&self.file.borrow(), libc::F_SETLK, libc::F_RDLCK, self.supervisor.0 as i64);
    }

    /// Whether the worker's folder has been deleted.
    pub fn is_deleted(&self) -> bool {
        super::is_removed(&self.file.borrow()) && fs::exists(&self.path).is_ok_and(|exists| !exists)
    }
}

impl SlotHolder {
    pub fn of(file: &File) -> io::Result<Option<Self>> {
        let held = lock(file, libc::F_GETLK, libc::F_WRLCK, 1)?;
        let (supervisor, pid) = (SupervisorId(held.l_len as u64), Pid::from_raw(held.l_pid.max(0)));
        let kind = i32::from(held.l_type);
        let is_only_saving = kind == libc::F_RDLCK;
        Ok((kind != libc::F_UNLCK).then_some(Self { supervisor, is_only_saving, pid }))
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

fn lock(
    file: &File,
    command: libc::c_int,
    kind: libc::c_int,
    length: i64,
) -> io::Result<libc::flock> {
    // SAFETY: all zeros is a range from the file's start, and the call touches only that struct.
    unsafe {
        let mut range: libc::flock = std::mem::zeroed();
        (range.l_type, range.l_len) = (kind as _, length);
        check(libc::fcntl(file.as_raw_fd(), command, &mut range)).map(|_| range)
    }
}
