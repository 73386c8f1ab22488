//! Which shim has a slot, told by a record lock on the slot's file.
//!
//! The lock's length is the ID of the shim's supervisor. So it needs no room on the disk, no copy
//! of the folder has it, and it ends with the shim. A read lock says that the shim has no task, and
//! stays only to save output. A second lock says that it holds output which its disk has refused,
//! and is a read lock once the shim has been told to stop.

use std::cell::{Cell, RefCell};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use rustix::process::{self, Pid, Signal};

use super::{Mark, check, procfs};
use crate::{ShimId, SupervisorId, folders};

/// Beyond the longest lock of a supervisor, so that Linux never merges the two.
const UNSAVED: Range<i64> = 3 << 61..(3 << 61) + 1;

/// The shim's side. Closing any handle of the file in its process gives the slot up.
pub struct SlotLock {
    path: PathBuf,
    supervisor: SupervisorId,
    file: RefCell<File>,
    has_unsaved: Cell<bool>,
}

#[derive(Clone, Copy)]
pub struct SlotHolder {
    pub supervisor: SupervisorId,
    pub is_only_saving: bool,
    pub has_unsaved: bool,
    /// It was told to stop, and stays only for that output.
    pub is_spared: bool,
    /// `None` from another PID namespace.
    pid: Option<Pid>,
}

impl SlotLock {
    /// Waits for the slot.
    pub fn acquire(path: PathBuf, supervisor: SupervisorId) -> io::Result<Self> {
        let file = folders::open_private(&path)?;
        lock(&file, libc::F_SETLKW, libc::F_WRLCK, 0..supervisor.0 as i64)?;
        Ok(Self { path, supervisor, file: file.into(), has_unsaved: false.into() })
    }

    /// Takes the lock again if the file has been replaced, as by the restore of a backup.
    pub fn renew(&self) {
        let is_replaced = super::is_removed(&self.file.borrow());
        if is_replaced
            && let Ok(file) = File::options().read(true).write(true).open(&self.path)
            && lock(&file, libc::F_SETLK, libc::F_WRLCK, 0..self.supervisor.0 as i64).is_ok()
        {
            self.file.replace(file);
            self.mark_unsaved(self.has_unsaved.take());
        }
    }

    /// Asks the next worker to spare this shim, which has run its last task.
    pub fn mark_only_saving(&self) {
        let _ =
            lock(&self.file.borrow(), libc::F_SETLK, libc::F_RDLCK, 0..self.supervisor.0 as i64);
    }

    /// Asks `worker stop --kill` to spare this shim, or no longer to.
    pub fn mark_unsaved(&self, has_unsaved: bool) {
        if self.has_unsaved.replace(has_unsaved) != has_unsaved {
            let kind = if has_unsaved { libc::F_WRLCK } else { libc::F_UNLCK };
            let _ = lock(&self.file.borrow(), libc::F_SETLK, kind, UNSAVED);
        }
    }

    /// For a shim that has unsaved output.
    pub fn mark_spared(&self) {
        let _ = lock(&self.file.borrow(), libc::F_SETLK, libc::F_RDLCK, UNSAVED);
    }

    /// Whether the worker's folder has been deleted.
    pub fn is_deleted(&self) -> bool {
        super::is_removed(&self.file.borrow()) && fs::exists(&self.path).is_ok_and(|exists| !exists)
    }
}

impl SlotHolder {
    pub fn of(file: &File) -> io::Result<Option<Self>> {
        let held = lock(file, libc::F_GETLK, libc::F_WRLCK, 0..1)?;
        let (supervisor, pid) = (SupervisorId(held.l_len as u64), Pid::from_raw(held.l_pid.max(0)));
        let kind = i32::from(held.l_type);
        let is_only_saving = kind == libc::F_RDLCK;
        let second = lock(file, libc::F_GETLK, libc::F_WRLCK, UNSAVED);
        let second = second.map_or(libc::F_UNLCK, |it| it.l_type.into());
        let (has_unsaved, is_spared) =
            (is_only_saving || second != libc::F_UNLCK, second == libc::F_RDLCK);
        Ok((kind != libc::F_UNLCK).then_some(Self {
            supervisor,
            is_only_saving,
            has_unsaved,
            is_spared,
            pid,
        }))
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

    /// Its job then ends as interrupted, however its task does.
    pub fn interrupt(&self) {
        self.signal(Signal::TERM);
    }

    /// The live processes of its job.
    pub fn tasks(&self) -> io::Result<Vec<Pid>> {
        let own = self.mark().ok_or_else(|| io::Error::other("a shim is out of sight"))?;
        let marked = super::marked()?.into_iter().filter(|it| it.1 == own).map(|it| it.0);
        Ok(marked.filter(|&pid| !self.is(pid) && procfs::is_alive(pid)).collect())
    }

    /// The shim hears first, so that a task which then exits with 0 is no success.
    pub fn terminate_tasks(&self) -> io::Result<()> {
        let tasks = self.tasks()?;
        if !tasks.is_empty() {
            self.interrupt();
            tasks.into_iter().for_each(|pid| _ = process::kill_process(pid, Signal::TERM));
        }
        Ok(())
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
    bytes: Range<i64>,
) -> io::Result<libc::flock> {
    // SAFETY: all zeros is a range from the file's start, and the call touches only that struct.
    unsafe {
        let mut range: libc::flock = std::mem::zeroed();
        (range.l_type, range.l_start, range.l_len) =
            (kind as _, bytes.start, bytes.end - bytes.start);
        check(libc::fcntl(file.as_raw_fd(), command, &mut range)).map(|_| range)
    }
}
