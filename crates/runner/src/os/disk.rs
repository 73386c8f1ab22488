//! Asking a whole disk whether it has dropped a write.
//!
//! Linux tells of a file's failed write only once, and forgets it with its inode. But it also counts
//! the failures of each file system, and tells any open file of those since its opening: see syncfs(2).

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FsWord, Mode, OFlags, StatFs, fstatfs};
use rustix::io::Errno;
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};

use super::{mounts, remove_tree};
use crate::folders;

const OVERLAY: FsWord = 0x794c_7630;
const FUSE: FsWord = 0x6573_5546;
/// A busy disk's free room can change between two looks at it.
const COMPARISONS: usize = 100;

/// An open file on the disk that really holds a folder.
pub struct Disk(File);

/// Shows whether any write to a disk has failed since it was set, and waits for none.
///
/// It is a volatile overlay, which answers a sync with just that: see "Volatile mount" in Linux's
/// overlayfs.rst. It is attached to no path, and nothing is ever written through it.
pub struct DiskProbe(OwnedFd);

impl Disk {
    /// Fails with advice where no answer can be had.
    pub fn of(folder: &Path) -> io::Result<Self> {
        if !counts_failed_writes() {
            return Err(io::Error::other(
                "Linux before 5.8 does not say whether a disk has dropped a write, so a job could \
                 succeed with zeros in its files; upgrade the kernel",
            ));
        }
        let file = File::open(folder)?;
        if !is_layer(&file)? {
            return Ok(Self(file));
        }
        let mut others = mounts::disks()?.into_iter().filter_map(|point| open_plain(&point));
        others.find(|other| lies_under(other, &file)).map(Self).ok_or_else(|| {
            io::Error::other(
                "the worker's folder is on FUSE or an overlay, as in a container without a volume, \
                 which does not say whether its disk has dropped a write, so a job could succeed \
                 with zeros in its files; move the folder and its run folder into a volume, or \
                 onto a plain disk",
            )
        })
    }

    /// A handle whose syncs tell of the failures from now on.
    pub fn reopen(&self) -> io::Result<Self> {
        File::open(format!("/proc/self/fd/{}", self.0.as_raw_fd())).map(Self)
    }

    /// False if it lies under that folder. A probe there would answer only for the layer.
    pub fn shows(&self, folder: &Path) -> bool {
        let kind = |it: StatFs| it.f_type;
        rustix::fs::statfs(folder).is_ok_and(|it| Ok(kind(it)) == fstatfs(&self.0).map(kind))
    }

    /// Waits for everybody's writes. It also reports an earlier failure, unless some such sync has.
    pub fn sync(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.0)?)
    }
}

impl DiskProbe {
    /// It needs the right to mount, and for a moment the folder `scratch` on that disk. It fails
    /// with EIO while the disk has a failure that no sync has reported.
    pub fn set(scratch: &Path) -> io::Result<Self> {
        // Linux 5.10 has such overlays, but at first they always answered that all was well.
        if linux() < (5, 11) {
            return Err(Errno::NOSYS.into());
        }
        let overlay = mount::fsopen("overlay", FsOpenFlags::FSOPEN_CLOEXEC)?;
        remove_tree(scratch)?;
        let set = Self::mount(&overlay, scratch);
        let _ = remove_tree(scratch);
        set
    }

    pub fn check(&self) -> io::Result<()> {
        Ok(rustix::fs::fsync(&self.0)?)
    }

    fn mount(overlay: &OwnedFd, scratch: &Path) -> io::Result<Self> {
        for layer in ["lowerdir", "upperdir", "workdir"] {
            folders::make_dir(&scratch.join(layer))?;
            mount::fsconfig_set_string(overlay, layer, scratch.join(layer))?;
        }
        for flag in ["volatile", "userxattr"] {
            mount::fsconfig_set_flag(overlay, flag)?;
        }
        mount::fsconfig_create(overlay)?;
        let root = mount::fsmount(overlay, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(Self(rustix::fs::openat(root, ".", flags, Mode::empty())?))
    }
}

/// Whether it keeps its files on another disk, and passes no sync of the whole on to that. Of FUSE's
/// kinds only virtiofs does: see `sync_fs` in Linux's fs/fuse.
fn is_layer(folder: &File) -> io::Result<bool> {
    Ok(match fstatfs(folder)?.f_type {
        FUSE => {
            let device = folder.metadata()?.dev();
            let is_here = |point: &PathBuf| point.metadata().is_ok_and(|it| it.dev() == device);
            !mounts::of_host()?.iter().any(is_here)
        }
        kind => kind == OVERLAY,
    })
}

/// Vendors add the count to older kernels, whose table of types then names its field.
fn counts_failed_writes() -> bool {
    let has_field = |types: Vec<u8>| types.split(|&byte| byte == 0).any(|it| it == b"s_wb_err");
    linux() >= (5, 8) || fs::read("/sys/kernel/btf/vmlinux").is_ok_and(has_field)
}

fn linux() -> (u32, u32) {
    let system = rustix::system::uname();
    let release = system.release().to_string_lossy();
    let mut numbers = release.split(['.', '-']).map(|it| it.parse().unwrap_or(0));
    (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0))
}

/// Opening a device or a FIFO may do things, or wait.
fn open_plain(path: &Path) -> Option<File> {
    path.metadata()
        .ok()
        .filter(|it| it.is_dir() || it.is_file())
        .and_then(|_| File::open(path).ok())
}

/// A layer gives the counts of the disk that takes its writes. A container often has some other
/// file of that disk, as Docker's `/etc/hosts` is.
fn lies_under(disk: &File, overlay: &File) -> bool {
    let counts = |it: StatFs| (it.f_blocks, it.f_bfree, it.f_files, it.f_ffree);
    let of = |file| fstatfs(file).ok().filter(|it| it.f_blocks > 0).map(counts);
    (0..COMPARISONS).any(|_| of(overlay).is_some_and(|it| Some(it) == of(disk)))
}
