//! Windows. The other half documents each function's contract.
#![allow(unsafe_code)]

use crate::Capacity;
use std::{
    fs::{self, File, OpenOptions, TryLockError},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io::{self, ErrorKind},
    ops::Range,
    os::windows::{
        ffi::OsStrExt,
        fs::{FileExt as _, OpenOptionsExt},
        io::AsRawHandle,
    },
    path::{self, Component, Path, Prefix},
    ptr::null_mut,
    thread,
    time::{Duration, Instant},
};
use windows_sys::Win32::{
    Foundation::{
        ERROR_ACCESS_DENIED, ERROR_INVALID_FUNCTION, ERROR_INVALID_PARAMETER, ERROR_LOCK_VIOLATION, ERROR_NOT_LOCKED,
        ERROR_NOT_SUPPORTED, ERROR_SHARING_VIOLATION,
    },
    Storage::FileSystem::{
        FILE_FLAG_BACKUP_SEMANTICS, GetDiskFreeSpaceExW, LOCKFILE_EXCLUSIVE_LOCK,
        LOCKFILE_FAIL_IMMEDIATELY, LockFileEx, MOVEFILE_REPLACE_EXISTING, MOVEFILE_WRITE_THROUGH,
        MoveFileExW, UnlockFile,
    },
    System::IO::OVERLAPPED,
};

pub use super::acl::{create_private_dirs, create_private_file, is_private};

/// The high half of the locked byte's offset. A lock here bars reads and writes of its range, even
/// by its own process, so it covers one byte that no file reaches.
const LOCK_OFFSET_HIGH: u32 = 1 << 30;
/// Virus scanners and indexers hold new files open for a moment, which makes renames fail.
const SCANNER_WAIT: Duration = Duration::from_secs(5);

/// Reads and writes at an offset. Unlike on Unix they move the file's cursor.
pub trait FileExt {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize>;
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl FileExt for File {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        self.seek_read(bytes, offset)
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        repeat(bytes.len(), ErrorKind::UnexpectedEof, |done| {
            self.seek_read(&mut bytes[done..], offset + done as u64)
        })
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        repeat(bytes.len(), ErrorKind::WriteZero, |done| {
            self.seek_write(&bytes[done..], offset + done as u64)
        })
    }
}

/// A new file inherits its folder's access list.
pub fn private_options() -> OpenOptions {
    File::options()
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    outlast_scanners(|| match move_file(from, to, MOVEFILE_REPLACE_EXISTING) {
        // Only the standard library's second way replaces a file that a reader has open.
        Err(error) if is_code(&error, ERROR_ACCESS_DENIED) => fs::rename(from, to),
        result => result,
    })
}

/// Fails with [`ErrorKind::AlreadyExists`] rather than replace anything.
pub fn rename_new(from: &Path, to: &Path) -> io::Result<()> {
    outlast_scanners(|| move_file(from, to, 0))
}

/// NTFS flushes a folder that is open for writing, but Windows promises that of no file system. So
/// renames are written through as well, and a refusal here is no error.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    let refusals = [
        ERROR_ACCESS_DENIED,
        ERROR_INVALID_FUNCTION,
        ERROR_INVALID_PARAMETER,
        ERROR_NOT_SUPPORTED,
        ERROR_SHARING_VIOLATION,
    ];
    let dir = File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(dir);
    match dir.and_then(|dir| dir.sync_all()) {
        Err(error) if refusals.into_iter().any(|code| is_code(&error, code)) => Ok(()),
        result => result,
    }
}

pub fn sync_all(file: &File) -> io::Result<()> {
    file.sync_all()
}

pub fn sync_data(file: &File) -> io::Result<()> {
    file.sync_data()
}

/// See [`crate::folder::Folder::instance`]. Tools copy a folder's time of creation, so its path serves.
pub fn instance(dir: &Path) -> io::Result<String> {
    let machine = std::env::var("COMPUTERNAME").unwrap_or_default();
    // A handle hashes as its volume and file ID, which a restored folder does not inherit.
    let id = BuildHasherDefault::<DefaultHasher>::new().hash_one(same_file::Handle::from_path(dir)?);
    Ok(format!("{machine} {id} {}", dir.canonicalize()?.display()))
}

/// Tools can set every time that the standard library reads here.
pub fn stamp(_: &Path) -> io::Result<Option<std::time::SystemTime>> {
    Ok(None)
}

/// Only Linux names its boots, so nothing here could use it.
pub fn uptime() -> Option<std::time::Duration> {
    None
}

/// A folder has no bytes to lock.
pub fn dir_lock_file(dir: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).open(dir.join("lock"))
}

pub fn lock(file: &File) -> io::Result<()> {
    lock_with(file, LOCKFILE_EXCLUSIVE_LOCK)
}

pub fn try_lock(file: &File) -> Result<(), TryLockError> {
    lock_with(file, LOCKFILE_EXCLUSIVE_LOCK | LOCKFILE_FAIL_IMMEDIATELY).map_err(|error| {
        let is_taken = is_code(&error, ERROR_LOCK_VIOLATION);
        if is_taken { TryLockError::WouldBlock } else { TryLockError::Error(error) }
    })
}

/// As on Unix, it is no error if the lock is not held.
pub fn unlock(file: &File) -> io::Result<()> {
    // SAFETY: the handle is open.
    match checked(unsafe { UnlockFile(file.as_raw_handle(), 0, LOCK_OFFSET_HIGH, 1, 0) }) {
        Err(error) if is_code(&error, ERROR_NOT_LOCKED) => Ok(()),
        other => other,
    }
}

pub fn free_bytes(dir: &Path) -> io::Result<u64> {
    capacity(dir).map(|capacity| capacity.free)
}

pub fn capacity(dir: &Path) -> io::Result<Capacity> {
    // The name of a share must end with a backslash.
    let (dir, mut free, mut size) = (wide(&dir.join(""))?, 0, 0);
    // SAFETY: the name ends with a zero, and the last result may be left out.
    checked(unsafe { GetDiskFreeSpaceExW(dir.as_ptr(), &mut free, &mut size, null_mut()) })?;
    Ok(Capacity { size, free })
}

/// Its file systems have no fixed number of them.
pub fn free_inodes(_: &Path) -> Option<u64> {
    None
}

/// All disks count as one.
pub fn device(_: &File) -> io::Result<u64> {
    Ok(0)
}

/// Only workers and mirrors make holes, and they do not run here.
pub fn punch(_: &File, _: Range<u64>) -> io::Result<bool> {
    Ok(false)
}

/// Windows has no such hint.
pub fn evict(_: &File, _: Range<u64>) {}

/// A path for a system call: ended by a zero, and in the form that may exceed 260 characters.
pub(super) fn wide(path: &Path) -> io::Result<Vec<u16>> {
    let path = path::absolute(path)?;
    let (start, skipped) = match path.components().next() {
        Some(Component::Prefix(it)) if matches!(it.kind(), Prefix::Disk(_)) => (r"\\?\", 0),
        Some(Component::Prefix(it)) if matches!(it.kind(), Prefix::UNC(..)) => (r"\\?\UNC", 1),
        _ => ("", 0),
    };
    let rest = path.as_os_str().encode_wide().skip(skipped);
    Ok(start.encode_utf16().chain(rest).chain([0]).collect())
}

pub(super) fn checked(succeeded: i32) -> io::Result<()> {
    if succeeded == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn lock_with(file: &File, flags: u32) -> io::Result<()> {
    let mut place = OVERLAPPED::default();
    place.Anonymous.Anonymous.OffsetHigh = LOCK_OFFSET_HIGH;
    // SAFETY: the handle is open and synchronous, so the call is done with `place` when it returns.
    checked(unsafe { LockFileEx(file.as_raw_handle(), flags, 0, 1, 0, &mut place) })
}

fn move_file(from: &Path, to: &Path, flags: u32) -> io::Result<()> {
    let (from, to) = (wide(from)?, wide(to)?);
    // SAFETY: both names end with a zero.
    checked(unsafe { MoveFileExW(from.as_ptr(), to.as_ptr(), flags | MOVEFILE_WRITE_THROUGH) })
}

fn outlast_scanners(mut operation: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let began = Instant::now();
    loop {
        match operation() {
            Err(error)
                if began.elapsed() < SCANNER_WAIT
                    && (is_code(&error, ERROR_ACCESS_DENIED)
                        || is_code(&error, ERROR_SHARING_VIOLATION)) =>
            {
                thread::sleep(Duration::from_millis(20));
            }
            result => return result,
        }
    }
}

/// Calls `step` with the number of bytes done so far, until that is `len`.
fn repeat(
    len: usize,
    if_stuck: ErrorKind,
    mut step: impl FnMut(usize) -> io::Result<usize>,
) -> io::Result<()> {
    let mut done = 0;
    while done < len {
        done += Some(step(done)?).filter(|&count| count > 0).ok_or(if_stuck)?;
    }
    Ok(())
}

fn is_code(error: &io::Error, code: u32) -> bool {
    error.raw_os_error() == Some(code as i32)
}

/// A process may have millions of handles.
pub fn lacks_descriptors(_: &io::Error) -> bool {
    false
}
