//! Linux and macOS.

use super::Version;
use crate::manifest::{Kind, split};
use rustix::{
    fs::{self, AtFlags, FileType, Mode, OFlags, RenameFlags, Stat, Timespec, Timestamps},
    io::Errno,
};
use std::{
    borrow::Cow,
    ffi::OsStr,
    fs::{File, Metadata, TryLockError},
    io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
};

/// `NONBLOCK` keeps a FIFO from holding up the call, and means nothing to a regular file.
const NO_WAIT: OFlags = OFlags::CLOEXEC.union(OFlags::NONBLOCK).union(OFlags::NOCTTY);
const CAREFUL: OFlags = NO_WAIT.union(OFlags::NOFOLLOW);

/// Resolves the paths inside a folder one name at a time, so that no link is ever followed.
pub struct Folder(File);

impl Folder {
    /// The path itself is the caller's choice, and may go through links.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into()))
    }

    /// Whether the path still leads to this folder.
    pub fn is_at(&self, path: &Path) -> io::Result<bool> {
        let (own, there) = (self.0.metadata()?, path.metadata()?);
        Ok((own.dev(), own.ino()) == (there.dev(), there.ino()))
    }

    pub fn folder(&self, path: &[u8]) -> io::Result<Self> {
        let step = |from: &Self, name: &[u8]| -> io::Result<Self> {
            Ok(Self(fs::openat(&from.0, name, CAREFUL | OFlags::DIRECTORY, Mode::empty())?.into()))
        };
        let mut names = path.split(|&byte| byte == b'/');
        let first = step(self, names.next().unwrap_or_default())?;
        names.try_fold(first, |folder, name| step(&folder, name))
    }

    /// Opens a regular file.
    pub fn read(&self, path: &[u8]) -> io::Result<File> {
        self.file(path, OFlags::RDONLY, Mode::empty())
    }

    /// Opens a regular file for writing, and creates it if need be.
    pub fn write(&self, path: &[u8], kind: Kind) -> io::Result<File> {
        let mode = Mode::from_raw_mode(if kind == Kind::Program { 0o777 } else { 0o666 });
        self.file(path, OFlags::WRONLY | OFlags::CREATE, mode)
    }

    /// Opens a regular file that is there already for writing.
    pub fn reopen(&self, path: &[u8]) -> io::Result<File> {
        self.file(path, OFlags::WRONLY, Mode::empty())
    }

    /// The kind and length of whatever has this path. No file counts as a program here. `None` is
    /// for what no archive holds, such as a FIFO.
    pub fn stat(&self, path: &[u8]) -> io::Result<Option<(Kind, u64)>> {
        let stat = self.status(path)?;
        Ok(match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => Some((Kind::Folder, 0)),
            FileType::Symlink => Some((Kind::Link, 0)),
            FileType::RegularFile => Some((Kind::File, stat.st_size as u64)),
            _ => None,
        })
    }

    pub fn status(&self, path: &[u8]) -> io::Result<Stat> {
        self.within(path, |dir, name| fs::statat(dir, name, AtFlags::SYMLINK_NOFOLLOW))
    }

    /// A link's target, as it was written.
    pub fn target(&self, path: &[u8]) -> io::Result<Vec<u8>> {
        Ok(self.within(path, |dir, name| fs::readlinkat(dir, name, Vec::new()))?.into_bytes())
    }

    pub fn names(&self) -> io::Result<impl Iterator<Item = io::Result<Vec<u8>>> + use<>> {
        let names = fs::Dir::read_from(&self.0)?.map(|e| Ok(e?.file_name().to_bytes().to_vec()));
        Ok(names.filter(|name| !matches!(name.as_deref(), Ok(b"." | b".."))))
    }

    pub fn make_folder(&self, path: &[u8], is_private: bool) -> io::Result<()> {
        let mode = Mode::from_raw_mode(if is_private { 0o700 } else { 0o777 });
        self.within(path, |dir, name| fs::mkdirat(dir, name, mode))
    }

    pub fn make_link(&self, path: &[u8], target: &[u8]) -> io::Result<()> {
        self.within(path, |dir, name| fs::symlinkat(target, dir, name))
    }

    /// Moves the file `from_name` to a path that nothing has yet, in the best way that its file
    /// system knows. It may keep its old name too.
    pub fn move_in(&self, from: &Self, from_name: &[u8], path: &[u8]) -> io::Result<()> {
        let is_unsupported = |result| {
            let causes = [Errno::INVAL, Errno::NOSYS, Errno::NOTSUP, Errno::OPNOTSUPP, Errno::PERM];
            causes.map(Err).contains(&result)
        };
        self.within(path, |dir, name| {
            let mut result =
                fs::renameat_with(&from.0, from_name, dir, name, RenameFlags::NOREPLACE);
            // NFS, for one, has no such rename. A hard link is as careful.
            if is_unsupported(result) {
                result = fs::linkat(&from.0, from_name, dir, name, AtFlags::empty());
            }
            // exFAT over FUSE has neither. Only a file made between these two calls could be replaced.
            if is_unsupported(result) {
                result = match fs::statat(dir, name, AtFlags::SYMLINK_NOFOLLOW) {
                    Err(Errno::NOENT) => fs::renameat(&from.0, from_name, dir, name),
                    found => found.and(Err(Errno::EXIST)),
                };
            }
            result
        })
    }

    pub fn remove_file(&self, path: &[u8]) -> io::Result<()> {
        self.within(path, |dir, name| fs::unlinkat(dir, name, AtFlags::empty()))
    }

    /// Fails unless it is empty.
    pub fn remove_folder(&self, path: &[u8]) -> io::Result<()> {
        self.within(path, |dir, name| fs::unlinkat(dir, name, AtFlags::REMOVEDIR))
    }

    /// Holds the folder until it is dropped. One that has been removed counts as taken.
    pub fn try_lock(&mut self) -> Result<(), TryLockError> {
        let locked = self.0.try_lock();
        let is_removed = self.0.metadata().is_ok_and(|it| it.nlink() == 0);
        if is_removed { Err(TryLockError::WouldBlock) } else { locked }
    }

    /// A forked child would otherwise keep its lock after this process had been killed.
    pub fn unforked(&self) -> sealrun_storage::os::Unforked {
        sealrun_storage::os::Unforked::new(&self.0)
    }

    /// Dropping it would not do while a forked child has it open too.
    pub fn unlock(&mut self) {
        let _ = self.0.unlock();
    }

    /// Makes files on this folder's file system durable. `members` is the size of their archive.
    pub fn sync_files(
        &self,
        members: usize,
        mut files: impl Iterator<Item = io::Result<File>> + Clone,
    ) -> io::Result<()> {
        cfg_select! {
            target_os = "linux" => {
                // With this many, one sync of the whole file system beats a sync for each.
                if members > 256 {
                    return Ok(fs::syncfs(&self.0)?);
                }
                // This starts to write them all, so the syncs do not wait for each in turn.
                files.clone().flatten().for_each(|file| sealrun_storage::os::evict(&file, 0..0));
                files.try_for_each(|file| file?.sync_all())
            }
            _ => {
                // Each goes to the drive, and one flush of the drive's cache then covers them all.
                let _ = members;
                files.try_for_each(|file| Ok::<_, io::Error>(fs::fsync(file?)?))?;
                sealrun_storage::os::sync_all(&self.0)
            }
        }
    }

    /// Syncs a file that was there already, unless its file system takes no writes.
    pub fn sync_found(&self, path: &[u8]) -> io::Result<()> {
        sealrun_storage::os::sync_all(&self.read(path)?).or_else(|error| match error.kind() {
            io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::InvalidInput => Ok(()),
            _ => Err(error),
        })
    }

    /// Makes the names in these folders durable. `None` is this one.
    pub fn sync_folders<'a>(
        &self,
        members: usize,
        paths: impl Iterator<Item = Option<&'a [u8]>> + Clone,
    ) -> io::Result<()> {
        self.sync_files(members, paths.map(|path| Ok(self.folder(path.unwrap_or(b"."))?.0)))
    }

    /// Opens a regular file. `mode` applies only if `flags` create it.
    pub fn file(&self, path: &[u8], flags: OFlags, mode: Mode) -> io::Result<File> {
        let file: File =
            self.within(path, |dir, name| fs::openat(dir, name, CAREFUL | flags, mode))?.into();
        if file.metadata()?.is_file() { Ok(file) } else { Err(io::Error::other("not a file")) }
    }

    /// Calls `act` with the folder that holds `path`, and its last name.
    fn within<T>(
        &self,
        path: &[u8],
        act: impl FnOnce(&File, &[u8]) -> rustix::io::Result<T>,
    ) -> io::Result<T> {
        Ok(match split(path) {
            (Some(parent), name) => act(&self.folder(parent)?.0, name)?,
            (None, name) => act(&self.0, name)?,
        })
    }
}

pub fn native_path(path: &[u8]) -> Cow<'_, Path> {
    Path::new(OsStr::from_bytes(path)).into()
}

pub fn file_kind(file: &Metadata) -> Kind {
    if file.mode() & 0o100 == 0 { Kind::File } else { Kind::Program }
}

/// Gives a file the present time, by its file system's clock.
pub fn touch(file: &File) -> io::Result<()> {
    let now = Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW };
    Ok(fs::futimens(file, &Timestamps { last_access: now, last_modification: now })?)
}

/// Follows links. Does not wait, should the path have become a FIFO.
pub fn open_input(path: &Path) -> io::Result<File> {
    Ok(fs::open(path, OFlags::RDONLY | NO_WAIT, Mode::empty())?.into())
}

pub fn version(file: &File) -> io::Result<Version> {
    let file = file.metadata()?;
    Ok(Version {
        identity: (file.dev(), file.ino()),
        len: file.len(),
        changed: (file.ctime(), file.ctime_nsec()),
        modified: (file.mtime(), file.mtime_nsec()),
    })
}
