//! Writes that a disk has failed to make in the background.
//!
//! Linux tells of one only when it is asked, and only once. It counts those bytes as written, so
//! they read well until it needs their memory, and then as zeros.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use super::{check, walk};
use crate::folders::is_lasting;

/// The error of such a write to a file of this tree, if nobody has been told of it. Nothing is
/// written for this, so it vouches only for what has been read so far.
pub fn failed_write(root: &Path) -> io::Result<Option<io::Error>> {
    let mut failure = None;
    let walked = walk(root, |entry| {
        if entry.bytes() == 0 {
            return Ok(());
        }
        let file = match entry.open() {
            Err(error) if is_lasting(&error) => return Ok(()),
            file => file?,
        };
        let answer = sync(&file, libc::SYNC_FILE_RANGE_WAIT_BEFORE);
        // Some sandboxes lack the call.
        let is_real =
            |it: &io::Error| !matches!(it.raw_os_error(), Some(libc::ENOSYS | libc::EPERM));
        failure = failure.take().or(answer.err().filter(is_real));
        Ok(())
    });
    match walked {
        Err(error) if failure.is_none() && !is_lasting(&error) => Err(error),
        _ => Ok(failure),
    }
}

/// Has the disk take the files of this tree, and no others. They are not yet durable.
pub fn write_out(root: &Path) -> io::Result<()> {
    use libc::{SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WAIT_BEFORE, SYNC_FILE_RANGE_WRITE};
    let to_the_end =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    // All are started first, so that the disk takes them together.
    [SYNC_FILE_RANGE_WRITE, to_the_end].into_iter().try_for_each(|flags| {
        walk(root, |entry| if entry.bytes() > 0 { sync(&entry.open()?, flags) } else { Ok(()) })
    })
}

fn sync(file: &OwnedFd, flags: libc::c_uint) -> io::Result<()> {
    // SAFETY: the descriptor is open, and the call takes no memory.
    check(unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) }).map(drop)
}
