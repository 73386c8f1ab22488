//! What `/proc` says that a task's processes are doing. They may end while it is read.

use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use rustix::fs::{Mode, OFlags};
use rustix::process::Pid;

use super::tree::FileId;

/// In a process's flags, from its fork until its exec.
const PF_FORKNOEXEC: u64 = 0x40;

#[derive(Default)]
pub struct Activity {
    /// Of the programs. Their arguments may be private.
    pub names: BTreeSet<String>,
    /// Theirs, and that of the children that they have waited for.
    pub cpu_time: Duration,
    pub files_being_written: BTreeSet<FileId>,
    pub has_unread_input: bool,
    pub working_folders: BTreeSet<FileId>,
    /// Whether one is still in its task's session, which a daemon leaves.
    pub shares_session: bool,
}

/// `/proc/PID/stat`.
struct Status {
    name: String,
    is_zombie: bool,
    parent: u64,
    session: u64,
    flags: u64,
    cpu_ticks: u64,
}

impl Activity {
    pub(super) fn add(&mut self, pid: Pid) {
        let Some(status) = Status::of(pid) else { return };
        let ticks_per_s = rustix::param::clock_ticks_per_second();
        self.cpu_time += Duration::from_millis(status.cpu_ticks * 1000 / ticks_per_s);
        let own = Status::of(rustix::process::getpid());
        self.shares_session |=
            !status.is_zombie && own.is_none_or(|it| it.session == status.session);
        let folder = fs::metadata(format!("/proc/{pid}/cwd"));
        self.working_folders.extend(folder.map(|it| (it.dev(), it.ino())));
        self.names.extend((!status.is_zombie).then_some(status.name));
        for link in fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
            // The link's own mode says how the file was opened.
            if link.metadata().is_ok_and(|meta| meta.mode() & 0o200 != 0)
                && let Ok(file) = fs::metadata(link.path())
                && file.is_file()
            {
                self.files_being_written.insert((file.dev(), file.ino()));
            }
        }
        let input = format!("/proc/{pid}/fd/0");
        if fs::metadata(&input).is_ok_and(|meta| meta.file_type().is_fifo()) {
            let pipe = rustix::fs::open(input, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
            self.has_unread_input |= pipe.and_then(rustix::io::ioctl_fionread).is_ok_and(|n| n > 0);
        }
    }
}

/// `None` if that cannot be told.
pub(super) fn has_called_exec(pid: Pid) -> Option<bool> {
    Status::of(pid).map(|status| status.flags & PF_FORKNOEXEC == 0)
}

pub(super) fn name(pid: Pid) -> String {
    Status::of(pid).map_or_else(|| "a process".into(), |status| status.name)
}

/// A signal that was sent to a whole process and kills it stays pending until it is reaped.
pub(super) fn is_killed(pid: Pid) -> bool {
    let text = fs::read(format!("/proc/{pid}/status")).unwrap_or_default();
    let text = String::from_utf8_lossy(&text);
    let pending = text.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    pending.is_some_and(|mask| mask >> (libc::SIGKILL - 1) & 1 == 1)
}

/// Whether it and its parent run the same file, as a shim and its worker do.
pub(super) fn is_like_parent(pid: Pid) -> bool {
    let program =
        |pid| fs::metadata(format!("/proc/{pid}/exe")).map(|it| (it.dev(), it.ino())).ok();
    let parent = Status::of(pid).and_then(|status| program(status.parent));
    parent.is_some() && parent == program(pid.as_raw_pid() as u64)
}

/// A process's working folder, and a path that leads there for as long as the handle is open,
/// whatever covers it and whatever becomes of the process.
pub fn working_folder(pid: Pid) -> io::Result<(OwnedFd, PathBuf)> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let handle = rustix::fs::open(format!("/proc/{pid}/cwd"), flags, Mode::empty())?;
    let path = format!("/proc/self/fd/{}", handle.as_raw_fd());
    Ok((handle, path.into()))
}

impl Status {
    fn of(pid: Pid) -> Option<Self> {
        let text = fs::read(format!("/proc/{pid}/stat")).ok()?;
        let text = String::from_utf8_lossy(&text);
        let (name, rest) = text.split_once('(')?.1.rsplit_once(") ")?;
        // proc_pid_stat(5) numbers these from 3.
        let fields: Vec<_> = rest.split(' ').collect();
        let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
        Some(Self {
            name: name.escape_debug().collect(),
            is_zombie: rest.starts_with('Z'),
            parent: number(4)?,
            session: number(6)?,
            flags: number(9)?,
            cpu_ticks: (14..=17).filter_map(number).sum(),
        })
    }
}
