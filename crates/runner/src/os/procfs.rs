//! What `/proc` says that a task's processes are doing. They may end while it is read.

use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags};
use rustix::process::Pid;

use super::tree::FileId;

/// In a process's flags, from its fork until its exec.
const PF_FORKNOEXEC: u64 = 0x40;
/// The daemons of SSH and GnuPG, which only answer other programs and write no result.
const AGENTS: [&str; 5] = ["ssh-agent", "gpg-agent", "dirmngr", "keyboxd", "scdaemon"];

#[derive(Default)]
pub struct Activity {
    /// Of the programs. Their arguments may be private.
    pub names: BTreeSet<String>,
    /// Theirs, and that of the children that they have waited for.
    pub cpu_time: Duration,
    /// To files, pipes or devices, which counts likewise.
    pub written_bytes: u64,
    pub files_being_written: BTreeSet<FileId>,
    pub has_unread_input: bool,
    /// Whether one has paused for a time, and will then go on by itself.
    pub is_pausing: bool,
    /// Whether one is not known to write no result.
    pub may_save: bool,
}

/// `/proc/PID/stat`.
struct Status {
    name: String,
    is_zombie: bool,
    parent: u64,
    flags: u64,
    cpu_ticks: u64,
}

impl Activity {
    pub fn of(pid: Pid) -> Self {
        let mut activity = Self::default();
        activity.add(pid);
        activity
    }

    pub(super) fn add(&mut self, pid: Pid) {
        let Some(status) = Status::of(pid) else { return };
        let ticks_per_s = rustix::param::clock_ticks_per_second();
        self.cpu_time += Duration::from_millis(status.cpu_ticks * 1000 / ticks_per_s);
        let counts = ["wchar", "write_bytes"].map(|name| field(pid, "io", name)?.parse().ok());
        self.written_bytes += counts.into_iter().flatten().max().unwrap_or(0u64);
        let Some(thread) = live_thread(pid) else { return };
        // Nothing follows a `sleep` that no script waits for.
        let is_last_step = status.name == "sleep" && status.parent == u64::from(std::process::id());
        // A server that waits for input may have a thread that sleeps between chores for ever.
        let awaits_threads = system_call(&thread).0 == Some(libc::SYS_futex);
        self.is_pausing |= !is_last_step && is_pausing(&thread)
            || awaits_threads && threads(pid).any(|it| is_pausing(&it));
        self.may_save |= !is_last_step && !is_agent(&status.name, &thread);
        self.names.insert(status.name);
        for link in fs::read_dir(thread.join("fd")).into_iter().flatten().flatten() {
            // The link's own mode says how the file was opened.
            if link.metadata().is_ok_and(|meta| meta.mode() & 0o200 != 0)
                && let Ok(file) = fs::metadata(link.path())
                && file.is_file()
            {
                self.files_being_written.insert((file.dev(), file.ino()));
            }
        }
        let input = thread.join("fd/0");
        if fs::metadata(&input).is_ok_and(|meta| meta.file_type().is_fifo()) {
            let pipe = rustix::fs::open(input, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
            self.has_unread_input |= pipe.and_then(rustix::io::ioctl_fionread).is_ok_and(|n| n > 0);
        }
    }
}

/// The `ssh` that keeps a shared connection open differs from a client only by its title.
fn is_agent(name: &str, thread: &Path) -> bool {
    let is_master = |title: String| {
        title.starts_with("ssh: ") && title.split('\0').any(|it| it.trim_end().ends_with(" [mux]"))
    };
    AGENTS.contains(&name)
        || name == "ssh" && fs::read_to_string(thread.join("cmdline")).is_ok_and(is_master)
}

fn is_pausing(thread: &Path) -> bool {
    match system_call(thread) {
        (Some(libc::SYS_nanosleep | libc::SYS_clock_nanosleep), _) => true,
        // A wait for no descriptor, as in the `sleep` of Python before 3.11.
        (Some(libc::SYS_pselect6), descriptors) => descriptors == "0x0",
        _ => false,
    }
}

/// The one that it is blocked in, and the first argument.
fn system_call(thread: &Path) -> (Option<libc::c_long>, String) {
    let call = fs::read_to_string(thread.join("syscall")).unwrap_or_default();
    let mut words = call.split(' ');
    (words.next().and_then(|it| it.parse().ok()), words.next().unwrap_or_default().into())
}

pub(super) fn open_folders(pid: Pid) -> impl Iterator<Item = FileId> {
    let links = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    links.filter_map(|link| {
        // The file may lie on a share that does not answer.
        let file = rustix::fs::statx(CWD, link.path(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO);
        let folder = file.ok().filter(|it| FileType::from_raw_mode(it.stx_mode.into()).is_dir())?;
        Some((rustix::fs::makedev(folder.stx_dev_major, folder.stx_dev_minor), folder.stx_ino))
    })
}

/// Numbers from another namespace's `/proc` would describe other processes, so a task that had run
/// could pass for one that never began.
pub fn check_numbers() -> io::Result<()> {
    if fs::read_link("/proc/self")? == Path::new(&std::process::id().to_string()) {
        return Ok(());
    }
    Err(io::Error::other(
        "/proc belongs to another PID namespace; mount this one's, as `unshare --mount-proc` does",
    ))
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
    has_signal(pid, "ShdPnd", libc::SIGKILL) == Some(true)
}

/// Whether it is alive, and SIGTERM would end it at once.
pub(super) fn would_die_of_term(pid: Pid) -> bool {
    let lacks = |set| has_signal(pid, set, libc::SIGTERM) == Some(false);
    ["SigCgt", "SigIgn", "SigBlk", "ShdPnd"].into_iter().all(lacks) && is_alive(pid)
}

/// Whether it may have been sent SIGTERM or SIGINT, and not have ended yet. A handler often begins
/// by ignoring its signal, but a shell's `&` ignores SIGINT too.
pub fn may_be_terminating(pid: Pid) -> bool {
    let has = |set, signal| has_signal(pid, set, signal) != Some(false);
    has("SigCgt", libc::SIGINT)
        || ["SigCgt", "SigIgn", "ShdPnd"].into_iter().any(|set| has(set, libc::SIGTERM))
}

/// Whether it is the first process of a PID namespace below that of `/proc`.
pub(super) fn is_init(pid: Pid) -> bool {
    field(pid, "status", "NSpid").is_some_and(|numbers| numbers.ends_with("\t1"))
}

fn has_signal(pid: Pid, set: &str, signal: i32) -> Option<bool> {
    let mask = u64::from_str_radix(&field(pid, "status", set)?, 16).ok()?;
    Some(mask >> (signal - 1) & 1 == 1)
}

/// From a file whose lines are `NAME: value`.
fn field(pid: Pid, file: &str, name: &str) -> Option<String> {
    let text = fs::read(format!("/proc/{pid}/{file}")).ok()?;
    let text = String::from_utf8_lossy(&text);
    text.lines().find_map(|line| Some(line.strip_prefix(name)?.strip_prefix(':')?.trim().into()))
}

pub fn is_alive(pid: Pid) -> bool {
    live_thread(pid).is_some()
}

/// The folder of one. A process's own describes its main thread, which may end before the others.
fn live_thread(pid: Pid) -> Option<PathBuf> {
    threads(pid).find(|it| Status::at(it).is_some_and(|status| !status.is_zombie))
}

fn threads(pid: Pid) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().map(|it| it.path())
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
        Self::at(format!("/proc/{pid}").as_ref())
    }

    fn at(folder: &Path) -> Option<Self> {
        let text = fs::read(folder.join("stat")).ok()?;
        let text = String::from_utf8_lossy(&text);
        let (name, rest) = text.split_once('(')?.1.rsplit_once(") ")?;
        // proc_pid_stat(5) numbers these from 3.
        let fields: Vec<_> = rest.split(' ').collect();
        let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
        Some(Self {
            name: name.escape_debug().collect(),
            is_zombie: rest.starts_with('Z'),
            parent: number(4)?,
            flags: number(9)?,
            cpu_ticks: (14..=17).filter_map(number).sum(),
        })
    }
}
