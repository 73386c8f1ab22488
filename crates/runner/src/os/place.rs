//! Where a folder is.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use rustix::fs::{
    AtFlags, CWD, IFlags, StatxAttributes, StatxFlags, ioctl_getflags, ioctl_setflags, statx,
};
use sealrun_protocol::Hash;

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

/// Has ext4 give each new folder in this one a part of the disk to itself, as `chattr +T` does.
/// Other file systems refuse.
pub fn spread_subfolders(dir: &Path) -> io::Result<()> {
    let dir = fs::File::open(dir)?;
    Ok(ioctl_setflags(&dir, ioctl_getflags(&dir)? | IFlags::TOPDIR)?)
}
