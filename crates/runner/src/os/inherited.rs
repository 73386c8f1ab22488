//! Settings that the worker changes for its own sake, and that a task must not inherit.

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::{io, ptr};

use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sealrun_protocol::limits::MAX_BLOB_BYTES;

const SPARE_FILES: usize = 256;
/// The largest blob, with room to spare for its sealing.
const LARGEST_FILE_BYTES: u64 = MAX_BLOB_BYTES / 4 * 5;

/// Raises this process's soft limit on open files to the hard one, and returns what it was at
/// first. Tasks get that back, since a program that uses `select` breaks above 1,024.
pub fn raise_open_files() -> Option<u64> {
    static AT_FIRST: LazyLock<Option<u64>> = LazyLock::new(|| {
        let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
        if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        current
    });
    *AT_FIRST
}

/// How many slots the limit on open files allows. Each takes one of the worker's descriptors, and
/// its journal and results need others.
pub fn most_slots() -> usize {
    let limit = getrlimit(Resource::Nofile).maximum.map_or(usize::MAX, |limit| limit as usize);
    limit - SPARE_FILES.min(limit / 4 * 3)
}

/// Raises this process's soft limit on a file's size to the hard one, and returns what it was at
/// first, which tasks get back. A whole result is stored as one file, and so is each log.
pub fn raise_file_size() -> io::Result<Option<u64>> {
    static AT_FIRST: LazyLock<Rlimit> = LazyLock::new(|| getrlimit(Resource::Fsize));
    let Rlimit { current, maximum } = *AT_FIRST;
    if let Some(bytes) = maximum.filter(|&bytes| bytes < LARGEST_FILE_BYTES) {
        return Err(io::Error::other(format!(
            "the hard limit on a file's size is {bytes} bytes, so some results could never be \
             stored; limit tasks with the soft one alone, as `LimitFSIZE={bytes}:infinity` does"
        )));
    }
    setrlimit(Resource::Fsize, Rlimit { current: maximum, maximum })?;
    Ok(current)
}

/// In a shim, once, so that it costs a spawn nothing.
pub fn restore_defaults(open_files: Option<u64>) -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = open_files.into_iter().chain(maximum).min();
    setrlimit(Resource::Nofile, Rlimit { current, maximum })?;
    allow_huge_pages();
    leave_terminal();
    Ok(())
}

/// The allocator switches them off for the process and all that it starts, to save memory.
fn allow_huge_pages() {
    // The shim's own mappings, which all lie below its stack, stay without them. That advice
    // ends at exec. The call reports the gaps between mappings, and applies to the rest.
    let stack = 0u8;
    // SAFETY: the advice changes no content.
    unsafe { libc::madvise(ptr::null_mut(), ptr::from_ref(&stack).addr(), libc::MADV_NOHUGEPAGE) };
    let _ = rustix::thread::disable_transparent_huge_pages(false);
}

/// A task that asked for a password on the worker's terminal would be stopped, and never go on.
fn leave_terminal() {
    let flags = OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    if let Ok(terminal) = rustix::fs::open("/dev/tty", flags, Mode::empty()) {
        // SAFETY: this request takes no argument.
        unsafe { libc::ioctl(terminal.as_raw_fd(), libc::TIOCNOTTY) };
    }
}
