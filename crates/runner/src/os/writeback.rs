//! Writes that a disk has failed to make in the background.
//!
//! Linux tells of one only when it is asked, and only once. It counts those bytes as written, so
//! they read well until it needs their memory, and then as zeros.

use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::fs::{SeekFrom, seek};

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
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE;
        // SAFETY: the descriptor is open, and the call takes no memory.
        let answer = check(unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) });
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

/// Whether a file of this tree has bytes that are neither on the disk nor in memory. A sparse file
/// has, and so has one whose dropped write now reads as zeros, whoever was told of the error.
/// What cannot be looked at may have them too.
pub fn has_holes(root: &Path) -> bool {
    // ZFS would sync its whole pool to answer: see `zfs_dmu_offset_next_sync` in zfs(4).
    const ZFS: rustix::fs::FsWord = 0x2fc1_2fc1;
    if rustix::fs::statfs(root).is_ok_and(|it| it.f_type == ZFS) {
        return false;
    }
    let mut is_found = false;
    let walked = walk(root, |entry| {
        if !is_found && entry.bytes() > 0 {
            is_found = seek(entry.open()?, SeekFrom::Hole(0))? < entry.bytes();
        }
        Ok(())
    });
    is_found || walked.is_err()
}

#[test]
fn a_tree_that_cannot_be_looked_at_may_have_holes() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("reads"), "ACGT").unwrap();
    assert!(!has_holes(dir.path()) && !has_holes(&dir.path().join("absent")));
    assert!(has_holes(&dir.path().join("x".repeat(300))));
}
