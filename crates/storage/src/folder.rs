//! Large files that many threads write and sync one by one, behind an interface that can be faked.

use crate::{Capacity, FileExt, create_private_dir, direct, os, replace_file};
use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

/// Every call may block. A change of names may be lost until [`Folder::sync_names`].
pub trait Folder: Send + Sync {
    fn path(&self) -> &Path;

    /// A folder in this one. It is made with its first file.
    fn child(&self, name: &str) -> Arc<dyn Folder>;

    /// Files and folders, sorted. A folder that does not exist is empty.
    fn list(&self) -> io::Result<Vec<Listed>>;

    /// The names in [`Folder::list`], in any order.
    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.list()?.into_iter().map(|listed| listed.name).collect())
    }

    /// Differs for any copy of this folder, and for each machine that uses it, even a clone. It may
    /// also differ after a reboot.
    fn instance(&self) -> io::Result<String>;

    /// A short note of release 0.5.0's that is in none of this folder's files, and that no copy of it has.
    fn memo(&self) -> Option<Vec<u8>> {
        None
    }

    /// Differs after any change of its names. `None` if that cannot be promised.
    fn stamp(&self) -> io::Result<Option<SystemTime>>;

    /// For reading.
    fn open(&self, name: &str) -> io::Result<Box<dyn OpenFile>>;

    /// For writing too.
    fn edit(&self, name: &str) -> io::Result<Box<dyn OpenFile>>;

    /// Like [`Folder::edit`], but makes the file if it is missing.
    fn create(&self, name: &str) -> io::Result<Box<dyn OpenFile>>;

    /// Replaces a small file as a whole. It is durable on return.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()>;

    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Gives a file a second name, in this folder. Not every disk can. It is for mirrors only: a
    /// home has no hard links, since tools that copy or sync it do not keep them.
    fn link(&self, original: &Path, name: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    /// Removes this folder, with all that is in it.
    fn remove_all(&self) -> io::Result<()>;

    fn sync_names(&self) -> io::Result<()>;

    fn capacity(&self) -> io::Result<Capacity>;

    /// Waits until no other process holds the folder, and holds it until the result is dropped.
    fn lock(&self) -> io::Result<Box<dyn Send>>;

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = self.open(name)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes, Access::Cached).map(|()| bytes)
    }
}

/// For one thread at a time. Changes may be lost, in any part and order, until [`OpenFile::sync`].
pub trait OpenFile: Send {
    fn size(&self) -> io::Result<u64>;

    /// What it adds is a hole, which takes no room.
    fn resize(&self, len: u64) -> io::Result<()>;

    /// Fills the whole buffer, or fails.
    fn read(&self, offset: u64, buffer: &mut [u8], access: Access) -> io::Result<()>;

    fn write(&self, offset: u64, bytes: &[u8], access: Access) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;

    /// Takes the file's lock. False means that another process has it, and `wait` is false.
    fn lock(&self, wait: bool) -> io::Result<bool>;

    fn unlock(&self) -> io::Result<()>;

    /// A hint to start writing the file out, and then to drop it from the cache.
    fn evict(&self) {}

    /// Tries to date the file so that any other passes for newer.
    fn date_back(&self) {}
}

/// How a call reaches the disk.
#[derive(Clone, Copy)]
pub enum Access {
    /// For bytes that are about to be read again. The caller must sync writes at once.
    Cached,
    /// For a read that must see the disk itself, or a write that is not synced soon.
    Direct,
}

pub struct Listed {
    pub name: String,
    pub len: u64,
    /// The room that it takes, which holes do not.
    pub allocated: u64,
}

pub struct RealFolder(PathBuf);

impl RealFolder {
    pub fn at(path: impl Into<PathBuf>) -> Arc<dyn Folder> {
        Arc::new(Self(path.into()))
    }
}

impl Folder for RealFolder {
    fn path(&self) -> &Path {
        &self.0
    }

    fn child(&self, name: &str) -> Arc<dyn Folder> {
        Self::at(self.0.join(name))
    }

    fn list(&self) -> io::Result<Vec<Listed>> {
        let mut all = Vec::new();
        for entry in unless_missing(fs::read_dir(&self.0))?.into_iter().flatten() {
            let entry = entry?;
            let Some(metadata) = unless_missing(entry.metadata())? else { continue };
            let allocated = cfg_select! {
                unix => std::os::unix::fs::MetadataExt::blocks(&metadata) * 512,
                _ => metadata.len(),
            };
            let name = entry.file_name().to_string_lossy().into();
            all.push(Listed { name, len: metadata.len(), allocated });
        }
        all.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(all)
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let entries = unless_missing(fs::read_dir(&self.0))?.into_iter().flatten();
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    fn instance(&self) -> io::Result<String> {
        os::instance(&self.0)
    }

    #[cfg(unix)]
    fn memo(&self) -> Option<Vec<u8>> {
        os::memo(&self.0).ok()
    }

    fn stamp(&self) -> io::Result<Option<SystemTime>> {
        os::stamp(&self.0)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(File::open(self.0.join(name))?))
    }

    fn edit(&self, name: &str) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(File::options().read(true).write(true).open(self.0.join(name))?))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn OpenFile>> {
        let mut options = os::private_options();
        options.read(true).write(true).create(true).truncate(false);
        let open = || options.open(self.0.join(name));
        Ok(Box::new(match unless_missing(open())? {
            Some(file) => file,
            None => create_private_dir(&self.0).and_then(|()| open())?,
        }))
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        create_private_dir(&self.0)?;
        replace_file(&self.0.join(name), bytes)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn link(&self, original: &Path, name: &str) -> io::Result<()> {
        // Not every file system on Windows can remove a name of a file that is open.
        if cfg!(windows) {
            return Err(ErrorKind::Unsupported.into());
        }
        let link = || fs::hard_link(original, self.0.join(name));
        match link() {
            Err(error) if error.kind() == ErrorKind::NotFound && original.exists() => {
                create_private_dir(&self.0).and_then(|()| link())
            }
            linked => linked,
        }
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn remove_all(&self) -> io::Result<()> {
        unless_missing(fs::remove_dir_all(&self.0)).map(drop)
    }

    fn sync_names(&self) -> io::Result<()> {
        os::sync_dir(&self.0)
    }

    fn capacity(&self) -> io::Result<Capacity> {
        os::capacity(&self.0)
    }

    fn lock(&self) -> io::Result<Box<dyn Send>> {
        let handle = os::dir_lock_file(&self.0)?;
        os::lock(&handle)?;
        Ok(Box::new(handle))
    }
}

impl OpenFile for File {
    fn date_back(&self) {
        // 1985, which every file system can store.
        let _ = self.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(500_000_000));
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn resize(&self, len: u64) -> io::Result<()> {
        self.set_len(len)
    }

    fn read(&self, offset: u64, buffer: &mut [u8], access: Access) -> io::Result<()> {
        match access {
            Access::Cached => self.read_exact_at(buffer, offset),
            Access::Direct => direct::read_at(self, buffer, offset),
        }
    }

    fn write(&self, offset: u64, bytes: &[u8], access: Access) -> io::Result<()> {
        match access {
            Access::Cached => self.write_all_at(bytes, offset),
            Access::Direct => direct::write_at(self, bytes, offset),
        }
    }

    fn sync(&self) -> io::Result<()> {
        os::sync_data(self)
    }

    fn lock(&self, wait: bool) -> io::Result<bool> {
        match if wait { os::lock(self).map_err(TryLockError::Error) } else { os::try_lock(self) } {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn unlock(&self) -> io::Result<()> {
        os::unlock(self)
    }

    fn evict(&self) {
        os::evict(self, 0..0);
    }
}

/// Turns the lack of a file into `None`, and leaves any other error.
pub fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
