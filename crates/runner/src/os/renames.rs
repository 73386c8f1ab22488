//! Proof that folders have not been renamed, from one fanotify(7) group that a runner's shims share.
//!
//! Nobody reads its events, so it vouches for its folders until the first one is renamed. An inotify
//! instance serves only where fanotify is refused, since jobs need those.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::path::Path;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use super::check;

pub struct Renames(pub OwnedFd);

impl Renames {
    /// For the file system of this folder, which it begins to watch.
    pub fn new(folder: &Path) -> io::Result<Self> {
        Self::of(&File::open(folder)?)
    }

    pub fn of(folder: &File) -> io::Result<Self> {
        let watching = |it: Self| it.add(folder).map(|()| it);
        match Self::group().and_then(watching) {
            // An account that has used up its groups has so many workers that they would take every instance.
            Err(error) if error.raw_os_error() != Some(libc::EMFILE) => {
                watching(Self(inotify::init(CreateFlags::CLOEXEC)?))
            }
            group => group,
        }
    }

    /// An ordinary account may have one from Linux 5.13 on, and not every file system works with it.
    fn group() -> io::Result<Self> {
        let flags = libc::FAN_CLASS_NOTIF | libc::FAN_REPORT_FID | libc::FAN_CLOEXEC;
        // SAFETY: the call takes no memory, and the descriptor is new.
        unsafe {
            let fd = check(libc::fanotify_init(flags, libc::O_RDONLY as u32))?;
            Ok(Self(OwnedFd::from_raw_fd(fd as i32)))
        }
    }

    /// It fails for a folder that may not be listed.
    pub fn add(&self, folder: &File) -> io::Result<()> {
        let path = format!("/proc/self/fd/{}", folder.as_raw_fd());
        // Each call refuses a descriptor of the other kind.
        inotify::add_watch(self, path, WatchFlags::MOVE_SELF)
            .map(drop)
            .or_else(|_| self.mark(folder))
    }

    fn mark(&self, folder: &File) -> io::Result<()> {
        let (group, folder) = (self.0.as_raw_fd(), folder.as_raw_fd());
        let events = libc::FAN_MOVE_SELF | libc::FAN_ONDIR;
        // SAFETY: both descriptors are open, and the path ends in a null.
        let result = unsafe {
            libc::fanotify_mark(group, libc::FAN_MARK_ADD, events, folder, c".".as_ptr())
        };
        check(result).map(drop)
    }

    pub fn has_seen_none(&self) -> bool {
        rustix::io::ioctl_fionread(self) == Ok(0)
    }
}

impl AsFd for Renames {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
