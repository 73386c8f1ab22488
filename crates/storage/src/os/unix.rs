//! Linux and macOS.

use crate::{Capacity, files::failed_sync};
use rustix::io::Errno;
use std::{time::{Duration, SystemTime},
    fs::{self, DirBuilder, File, OpenOptions, TryLockError},
    io,
    ops::Range,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::Path,
};

pub use std::os::unix::fs::FileExt;

const MIN_FREE_INODES: u64 = 64;

/// Creates a folder and its parents, for this account alone. Does not sync.
pub fn create_private_dirs(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)
}

/// Creates a new file for this account alone, in any folder.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    private_options().write(true).create_new(true).open(path)
}

/// For a file that is to be as private as the private folder that holds it.
pub fn private_options() -> OpenOptions {
    let mut options = File::options();
    options.mode(0o600);
    options
}

/// Whether no other ordinary account has access.
pub fn is_private(path: &Path) -> io::Result<bool> {
    Ok(path.metadata()?.mode() & 0o077 == 0)
}

/// Replaces `to` in one step. Follow it with [`sync_dir`].
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)
}

/// Makes the names in a folder durable.
pub fn lacks_descriptors(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    sync_all(&File::open(dir)?)
}

/// Like [`File::sync_all`], on any file system. The file must be open for writing, or be a folder.
pub fn sync_all(file: &File) -> io::Result<()> {
    file.sync_all().or_else(|error| sync_share(file, error))
}

/// Like [`File::sync_data`], on any file system. The file must be open for writing.
pub fn sync_data(file: &File) -> io::Result<()> {
    file.sync_data().or_else(|error| sync_share(file, error))
}

/// On macOS the standard library uses `F_FULLFSYNC`, since `fsync` leaves data in the drive's cache.
/// Network shares lack that call. A real failure is never tried again: the data may be gone.
fn sync_share(file: &File, error: io::Error) -> io::Result<()> {
    match Errno::from_io_error(&error) {
        Some(Errno::NOTSUP | Errno::NOTTY | Errno::INVAL) if cfg!(target_os = "macos") => {
            Ok(rustix::fs::fsync(file)?)
        }
        _ => Err(failed_sync(error)),
    }
}

/// Makes everything on a folder's file system durable.
pub fn sync_file_system(dir: &Path) -> io::Result<()> {
    let dir = File::open(dir)?;
    cfg_select! {
        target_os = "linux" => rustix::fs::syncfs(&dir)?,
        _ => rustix::fs::sync(),
    }
    sync_all(&dir)
}

/// See [`crate::folder::Folder::instance`]. Clones of a disk share its machine ID, and each container
/// has a host name of its own, so the boot names a machine best.
pub fn instance(dir: &Path) -> io::Result<String> {
    let machine = fs::read_to_string("/proc/sys/kernel/random/boot_id")
        .unwrap_or_else(|_| rustix::system::uname().nodename().to_string_lossy().into());
    let (inode, born_ns) = birth(dir)?;
    Ok(format!("{machine} {inode} {born_ns}"))
}

/// See [`crate::folder::Folder::memo`].
pub(crate) fn memo(dir: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = [0; 512];
    let len = rustix::fs::getxattr(dir, memo_name(dir)?, &mut bytes)?;
    Ok(bytes[..len].into())
}

/// `cp -a` copies attributes, so each folder's has a name of its own.
fn memo_name(dir: &Path) -> io::Result<String> {
    birth(dir).map(|(inode, born_ns)| format!("user.sealrun.{inode:x}.{born_ns:x}"))
}

fn birth(dir: &Path) -> io::Result<(u64, u128)> {
    let facts = dir.metadata()?;
    let born = facts.created().ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
    Ok((facts.ino(), born.unwrap_or_default().as_nanos()))
}

/// See [`crate::folder::Folder::stamp`]. Tools set a folder's time of modification, but cannot set
/// its time of change.
pub fn stamp(dir: &Path) -> io::Result<Option<SystemTime>> {
    // Opening it makes NFS ask the server.
    let (now, facts) = (SystemTime::now(), File::open(dir)?.metadata()?);
    let since_epoch = Duration::new(facts.ctime().max(0) as u64, facts.ctime_nsec() as u32);
    // Another change within one tick of the file system's clock would get the same time.
    let tick = Duration::from_millis(if facts.ctime_nsec() == 0 { 2000 } else { 20 });
    Ok(Some(SystemTime::UNIX_EPOCH + since_epoch).filter(|changed| *changed + tick < now))
}

/// The time since Linux booted, with any sleep. It is what `/proc/uptime` shows, with no system call.
pub fn uptime() -> Option<Duration> {
    cfg_select! {
        target_os = "linux" => {
            rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().ok()
        }
        _ => None,
    }
}

/// Opens what is locked in order to hold a folder.
pub fn dir_lock_file(dir: &Path) -> io::Result<File> {
    File::open(dir)
}

/// Takes an exclusive lock that stops other locks, but no reads or writes. It ends with its process.
pub fn lock(file: &File) -> io::Result<()> {
    file.lock()
}

pub fn try_lock(file: &File) -> Result<(), TryLockError> {
    file.try_lock()
}

pub fn unlock(file: &File) -> io::Result<()> {
    file.unlock()
}

/// The room that this account may still use on a folder's file system.
pub fn free_bytes(dir: &Path) -> io::Result<u64> {
    measure(dir, 0).map(|it| it.free)
}

/// Blocks are of no use to a new job without inodes.
pub fn capacity(dir: &Path) -> io::Result<Capacity> {
    measure(dir, MIN_FREE_INODES)
}

fn measure(dir: &Path, min_inodes: u64) -> io::Result<Capacity> {
    let stats = rustix::fs::statvfs(dir)?;
    let [size, free] = [stats.f_blocks, stats.f_bavail].map(|it| it.saturating_mul(stats.f_frsize));
    // Some file systems count none.
    let lacks_inodes = stats.f_files > 0 && stats.f_favail < min_inodes;
    let disk = Capacity { size, free: if lacks_inodes { 0 } else { free } };
    #[cfg(target_os = "linux")]
    let disk = super::quota::narrow(dir, disk, min_inodes);
    Ok(disk)
}

/// `None` if the file system counts none, or cannot be asked.
pub fn free_inodes(dir: &Path) -> Option<u64> {
    rustix::fs::statvfs(dir).ok().filter(|stats| stats.f_files > 0).map(|stats| stats.f_favail)
}

/// Tells one disk from another.
pub fn device(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.dev())
}

/// Frees these bytes of a file. False if its file system cannot, or lacks the room to note it.
pub fn punch(file: &File, bytes: Range<u64>) -> io::Result<bool> {
    cfg_select! {
        target_os = "linux" => {
            use rustix::fs::{FallocateFlags as Flags, fallocate};
            let hole = Flags::PUNCH_HOLE | Flags::KEEP_SIZE;
            match fallocate(file, hole, bytes.start, bytes.end - bytes.start) {
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => Ok(false),
                punched => crate::fitted(punched.map_err(Into::into)),
            }
        }
        _ => {
            let _ = (file, bytes);
            Ok(false)
        }
    }
}

/// A hint to write these bytes out and drop them from the cache. An empty range means all the rest.
pub fn evict(file: &File, bytes: Range<u64>) {
    let len = std::num::NonZero::new(bytes.end.saturating_sub(bytes.start));
    cfg_select! {
        target_os = "linux" => {
            let _ = rustix::fs::fadvise(file, bytes.start, len, rustix::fs::Advice::DontNeed);
        }
        _ => {
            let _ = (file, len);
        }
    }
}
