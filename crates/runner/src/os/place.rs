//! Where a folder is.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use sealrun_protocol::Hash;

const AMPLE_BYTES: u64 = 8 << 30;
const AMPLE_INODES: u64 = 500_000;

/// Tells whether a worker can see the processes that an earlier one started in this folder.
///
/// A copy of the files has another inode or time of birth. A clone of the machine can match in
/// all but its boot, so a restart of the machine counts as another place too.
pub fn place_of(dir: &Path) -> io::Result<Hash> {
    let (processes, meta) = (fs::read_link("/proc/self/ns/pid").ok(), dir.metadata()?);
    let facts = (super::boot_id(), processes, meta.dev(), meta.ino(), meta.created().ok());
    Ok(Hash::of(format!("{facts:?}").as_bytes()))
}

/// Linux names bind mounts from 5.8 on. A subvolume shows only by its device.
pub fn is_mount_point(dir: &Path) -> io::Result<bool> {
    let found = statx(CWD, dir, AtFlags::empty(), StatxFlags::empty())?;
    Ok(found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
        || dir.metadata()?.dev() != dir.join("..").metadata()?.dev())
}

/// Whether the disk has so many bytes and inodes free that nobody will miss a few.
pub fn has_ample_room(dir: &Path) -> bool {
    rustix::fs::statvfs(dir).is_ok_and(|disk| {
        // Some file systems have no count of inodes.
        disk.f_bavail.saturating_mul(disk.f_frsize) >= AMPLE_BYTES
            && (disk.f_files == 0 || disk.f_favail >= AMPLE_INODES)
    })
}
