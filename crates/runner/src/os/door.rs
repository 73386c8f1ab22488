//! Shows whether anything outside a slot's sandbox has gone into it.
//!
//! Tasks know their slot by a path that is a mount in their own namespace, and a symbolic link to
//! everyone else. Linux sets a link's access time whenever a path leads through it.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, utimensat};

pub struct Door {
    link: PathBuf,
    target: PathBuf,
    /// The link's change time when it was last shut. Another means that it has been replaced.
    shut_at: Option<(i64, i64)>,
}

impl Door {
    /// `link` is beside `slot`. `None` where no access would show, as under `noatime`.
    pub fn new(link: PathBuf, slot: &Path) -> Option<Self> {
        let mut door = Self { link, target: slot.file_name()?.into(), shut_at: None };
        door.shut().and_then(|()| fs::metadata(&door.link)).ok()?;
        (door.shut_at.is_some() && !door.is_shut()).then_some(door)
    }

    pub fn path(&self) -> &Path {
        &self.link
    }

    pub fn shut(&mut self) -> io::Result<()> {
        match symlink(&self.target, &self.link) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        // Under `relatime`, only an access time that is old gets updated.
        let times = Timestamps {
            last_access: Timespec { tv_sec: 0, tv_nsec: 0 },
            last_modification: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
        };
        utimensat(CWD, &self.link, &times, AtFlags::SYMLINK_NOFOLLOW)?;
        let meta = fs::symlink_metadata(&self.link)?;
        self.shut_at = Some((meta.ctime(), meta.ctime_nsec())).filter(|_| meta.atime() == 0);
        Ok(())
    }

    /// Whether nothing has passed since [`Self::shut`].
    pub fn is_shut(&self) -> bool {
        fs::symlink_metadata(&self.link).is_ok_and(|meta| {
            meta.atime() == 0 && self.shut_at == Some((meta.ctime(), meta.ctime_nsec()))
        })
    }
}
