//! Numbers by which a runner's processes can be found when their worker and their shim are dead.
//!
//! They are kept in `RLIMIT_LOCKS`, which Linux has not enforced since 2.4.25. Unlike a process
//! group, a variable or a descriptor, a limit survives all that a daemon does to detach itself,
//! and it costs nothing for each spawn. The hard limit names the folder and, in its low 16 bits,
//! the slot. The soft one names the supervisor, which the journal knows wherever the folder goes.

use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, io, ptr};

use rustix::io::Errno;
use rustix::process::{self, Pid, PidfdFlags, Resource, Rlimit, Signal};
use sealrun_protocol::Address;

use super::{descendants::parse_pid, procfs, wait_readable};
use crate::{ShimId, SupervisorId};

const SLOT_BITS: u64 = 0xffff;

#[derive(Clone, Copy)]
pub struct FolderMark(u64);

/// What a shim and all its descendants carry.
#[derive(Clone, Copy, PartialEq)]
pub struct Mark {
    soft: u64,
    hard: u64,
}

impl FolderMark {
    /// Depends on the folder's name, not its content: a copy elsewhere has other tasks, and a
    /// wiped folder the same ones. Containers may use one name for different workers' folders.
    /// Earlier releases left the worker out.
    pub fn of(dir: &Path, worker: Option<Address>) -> Self {
        let container = fs::read_link("/proc/self/ns/pid").unwrap_or_default();
        let mut hasher = blake3::Hasher::new();
        hasher.update(container.as_os_str().as_bytes()).update(dir.as_os_str().as_bytes());
        worker.inspect(|it| _ = hasher.update(&it.0));
        let mut bytes = [0; 8];
        hasher.finalize_xof().fill(&mut bytes);
        Self((u64::from_le_bytes(bytes) >> 2 | 1 << 62) & !SLOT_BITS)
    }

    /// Marks this process and all that it starts from now on.
    pub fn apply(self, shim: ShimId) -> io::Result<()> {
        let (current, maximum) = (Some(shim.supervisor.0), Some(self.0 | u64::from(shim.slot)));
        process::setrlimit(Resource::Locks, Rlimit { current, maximum }).map_err(|error| {
            io::Error::other(format!("cannot mark tasks; unset `ulimit -x`: {error}"))
        })
    }
}

impl Mark {
    pub(super) fn of(pid: Pid) -> Option<Self> {
        let mut limit = libc::rlimit64 { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: with no new limit, the call only fills in `limit`.
        let result = unsafe {
            libc::prlimit64(pid.as_raw_pid(), libc::RLIMIT_LOCKS, ptr::null(), &mut limit)
        };
        let asked = (result == 0).then_some(Self { soft: limit.rlim_cur, hard: limit.rlim_max });
        asked.or_else(|| Self::listed(pid)).filter(|mark| mark.hard >> 62 == 1)
    }

    /// `prlimit` refuses a process of another user or group, which may yet be killed. One that may
    /// not does not count, or any account could copy a mark and be waited for.
    fn listed(pid: Pid) -> Option<Self> {
        process::test_kill_process(pid).ok()?;
        let table = fs::read_to_string(procfs::folder_of(pid).join("limits")).ok()?;
        let row = table.lines().find_map(|line| line.strip_prefix("Max file locks"))?;
        let mut numbers = row.split_whitespace().map(|it| it.parse().ok());
        Some(Self { soft: numbers.next()??, hard: numbers.next()?? })
    }

    pub fn is_of(self, folder: FolderMark) -> bool {
        self.hard & !SLOT_BITS == folder.0
    }

    pub fn slot(self) -> u16 {
        self.hard as u16
    }

    pub fn supervisor(self) -> SupervisorId {
        SupervisorId(self.soft)
    }
}

/// This account's shims and tasks, and some that have just ended.
pub fn marked() -> io::Result<Vec<(Pid, Mark)>> {
    let mut all = Vec::new();
    for entry in fs::read_dir(procfs::processes())? {
        let pid = entry?.file_name().to_str().and_then(parse_pid);
        all.extend(pid.and_then(|pid| Some((pid, Mark::of(pid)?))));
    }
    Ok(all)
}

/// Kills the processes that `pick` wants, and waits until none is alive.
pub fn kill_marked(pick: impl Fn(Pid, Mark) -> bool) -> io::Result<()> {
    loop {
        let mut killed = None;
        for (pid, _) in marked()?.into_iter().filter(|&(pid, mark)| pick(pid, mark)) {
            let handle = match process::pidfd_open(pid, PidfdFlags::empty()) {
                Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => continue,
                handle => handle?,
            };
            // Checked again now that the handle pins the process: its number may be reused.
            if Mark::of(pid).is_some_and(|it| pick(pid, it))
                && !wait_readable(&[handle.as_fd()], Some(Duration::ZERO))[0]
            {
                let _ = process::pidfd_send_signal(&handle, Signal::KILL);
                killed = Some((pid, handle));
            }
        }
        let Some((pid, handle)) = killed else { return Ok(()) };
        if !wait_readable(&[handle.as_fd()], Some(Duration::from_secs(5)))[0] {
            tracing::warn!(%pid, "waiting for a killed task to end; it may be stuck in a driver");
        }
    }
}
