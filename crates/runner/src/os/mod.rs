//! Everything that is particular to Linux, and all of the crate's `unsafe`.

#[cfg(not(target_os = "linux"))]
compile_error!("a sealrun worker needs Linux");

mod channel;
mod claims;
mod core;
mod family;
mod sandbox;
mod spawn;

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags};
use rustix::fs::{Mode, OFlags, RawDir};

pub use channel::{Bell, Channel};
pub use claims::Claims;
pub use core::Core;
pub use family::{Children, Mark, is_parent, resume};
pub use sandbox::Sandbox;
pub use spawn::{Command, Process, check_program, spawn_self, take_channels};

/// Waits until a source can be read or has closed, and says which. None, after the timeout.
pub fn wait_readable(sources: &[BorrowedFd], timeout: Option<Duration>) -> Vec<bool> {
    let mut polled: Vec<_> = sources.iter().map(|fd| PollFd::new(fd, PollFlags::IN)).collect();
    let timeout = timeout.and_then(|timeout| timeout.try_into().ok());
    // Any other error is a lack of memory, which the caller's loop outlasts.
    let _ = rustix::io::retry_on_intr(|| rustix::event::poll(&mut polled, timeout.as_ref()));
    polled.iter().map(|fd| !fd.revents().is_empty()).collect()
}

/// A pipe whose reading end, the first, never blocks.
pub fn pipe() -> io::Result<(OwnedFd, OwnedFd)> {
    let (reader, writer) = rustix::pipe::pipe_with(rustix::pipe::PipeFlags::CLOEXEC)?;
    rustix::fs::fcntl_setfl(&reader, OFlags::NONBLOCK)?;
    Ok((reader, writer))
}

/// Reads into the buffer's spare capacity, which is not zeroed first.
pub fn read_more(source: BorrowedFd, buffer: &mut Vec<u8>) -> io::Result<usize> {
    Ok(rustix::io::read(source, rustix::buffer::spare_capacity(buffer))?)
}

/// Whether this is still a real, private, empty folder.
pub fn is_untouched(dir: &Path) -> bool {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let Ok(dir) = rustix::fs::open(dir, flags, Mode::empty()) else { return false };
    let mut buffer = [MaybeUninit::uninit(); 512];
    let mut entries = RawDir::new(&dir, &mut buffer);
    while let Some(entry) = entries.next() {
        if !entry.is_ok_and(|entry| matches!(entry.file_name().to_bytes(), b"." | b"..")) {
            return false;
        }
    }
    rustix::fs::fstat(&dir).is_ok_and(|stat| stat.st_mode & 0o700 == 0o700)
}

/// Differs after each restart of the machine.
pub fn boot_id() -> &'static str {
    static ID: LazyLock<String> = LazyLock::new(|| {
        std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
    });
    ID.trim()
}

/// For the libc calls that return -1 and set `errno`.
fn check(result: impl Into<i64>) -> io::Result<i64> {
    match result.into() {
        -1 => Err(io::Error::last_os_error()),
        value => Ok(value),
    }
}
