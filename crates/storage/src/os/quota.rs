//! Linux's disk quotas, of which `statvfs` knows only those of projects and of ZFS's datasets.
#![allow(unsafe_code)]

use crate::Capacity;
use rustix::fs::{FallocateFlags, fallocate, fstatfs};
use rustix::process::geteuid;
use std::{
    fs::File,
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::Path,
    time::SystemTime,
};

const LIMIT_UNIT_BYTES: u64 = 1024;
const USER: i32 = 0;
const GROUP: i32 = 1;
/// ext4, XFS, Btrfs, NFS, Lustre and GPFS have quotas, and can set room aside without filling it.
const WORTH_A_TRY: [u32; 6] = [0xEF53, 0x5846_5342, 0x9123_683E, 0x6969, 0x0BD0_0BD0, 0x4750_4653];

/// What this account's and the folder's group's quotas leave of a disk, if Linux can say.
pub fn narrow(dir: &Path, disk: Capacity, min_inodes: u64) -> Capacity {
    let Ok(folder) = File::open(dir) else { return disk };
    let ids = [(USER, geteuid().as_raw()), (GROUP, folder.metadata().map_or(0, |it| it.gid()))];
    // On XFS, root's limits are only the defaults for the others.
    let quotas =
        ids.into_iter().filter(|it| it.1 != 0).flat_map(|(kind, id)| ask(&folder, kind, id));
    quotas.fold(disk, |disk, quota| {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        within(&quota, disk, min_inodes, now)
    })
}

/// Whether a quota that cannot be asked for, as on Btrfs or NFS, refuses this many more bytes.
/// It takes them for a moment.
pub fn refuses(dir: &Path, bytes: u64) -> bool {
    let try_it = || {
        let folder = File::open(dir)?;
        let is_off = |error: io::Error| error.raw_os_error() == Some(libc::ESRCH);
        if ask(&folder, USER, geteuid().as_raw()).err().is_none_or(is_off)
            || !WORTH_A_TRY.contains(&(fstatfs(&folder)?.f_type as u32))
        {
            return Ok(());
        }
        let file = tempfile::tempfile_in(dir)?;
        let taken = fallocate(&file, FallocateFlags::empty(), 0, bytes);
        // Closing it may free the room only later.
        let freed = file.set_len(0);
        taken.map_err(io::Error::from).and(freed)
    };
    try_it().is_err_and(|error| crate::is_full(&error))
}

fn within(quota: &libc::dqblk, disk: Capacity, min_inodes: u64, now: u64) -> Capacity {
    // Zero means no limit. A soft one binds once its grace has run out.
    let limit = |hard: u64, soft: u64, grace_ends: u64| {
        let soft = if (1..=now).contains(&grace_ends) { soft } else { 0 };
        [hard, soft].into_iter().filter(|&it| it > 0).min().unwrap_or(u64::MAX)
    };
    let bytes = limit(quota.dqb_bhardlimit, quota.dqb_bsoftlimit, quota.dqb_btime)
        .saturating_mul(LIMIT_UNIT_BYTES);
    let inodes = limit(quota.dqb_ihardlimit, quota.dqb_isoftlimit, quota.dqb_itime);
    let has_inodes = inodes.saturating_sub(quota.dqb_curinodes) >= min_inodes;
    let free = if has_inodes { bytes.saturating_sub(quota.dqb_curspace) } else { 0 };
    Capacity { size: disk.size.min(bytes), free: disk.free.min(free) }
}

fn ask(folder: &File, kind: i32, id: u32) -> io::Result<libc::dqblk> {
    let command = libc::QCMD(libc::Q_GETQUOTA, kind);
    // SAFETY: all zeros is a valid `dqblk`, and the call only fills it in.
    unsafe {
        let mut quota: libc::dqblk = std::mem::zeroed();
        match libc::syscall(libc::SYS_quotactl_fd, folder.as_raw_fd(), command, id, &raw mut quota)
        {
            0 => Ok(quota),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
