//! Shows that a job's folder was deleted, moved or restored while its task ran.
//!
//! The path that the task was given must still lead to the folder that the shim made, and a counter
//! beside it must be where the shim left it. Reading either, or changing its mode, disturbs neither.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use crate::folders::{self, Folders};
use crate::{ShimId, SupervisorId};

/// A longer counter is replaced between jobs.
const MAX_BYTES: u64 = 4096;

/// A file or folder that is kept open, so that no other can get its inode's number.
pub struct Pinned {
    path: PathBuf,
    file: File,
}

/// The length of a file. An append keeps it too short once it has been cut, so nothing that the
/// shim does can erase the evidence.
///
/// A restore may reach the job's files before the job ends, and this one only after the shim has
/// left. So the file names its supervisor, and the shim empties it before its last handover.
pub struct Counter {
    pinned: Pinned,
    len: u64,
}

impl Pinned {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self { file: File::open(&path)?, path })
    }

    pub fn is_replaced(&self) -> bool {
        match (self.path.symlink_metadata(), self.file.metadata()) {
            (Ok(found), Ok(own)) => (found.dev(), found.ino()) != (own.dev(), own.ino()),
            (Err(error), _) | (_, Err(error)) => {
                matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
            }
        }
    }
}

impl Counter {
    /// For a job that is about to start. What happened to the folder between jobs harms none.
    pub fn renew(last: Option<Self>, folders: &Folders, shim: ShimId) -> io::Result<Self> {
        if let Some(last) = last.filter(|it| it.len <= MAX_BYTES && !it.has_gone_back()) {
            return Ok(last);
        }
        let path = folders.counter(shim.slot);
        folders::if_present(fs::remove_file(&path))?;
        let mut file = File::options().append(true).create(true).open(&path)?;
        let name = shim.supervisor.to_string();
        file.write_all(name.as_bytes())?;
        Ok(Self { pinned: Pinned { path, file }, len: name.len() as u64 })
    }

    /// The supervisor that a slot's counter names, unless it was closed.
    pub fn left_open_by(folders: &Folders, slot: u16) -> io::Result<Option<SupervisorId>> {
        let bytes = folders::if_present(fs::read(folders.counter(slot)))?.unwrap_or_default();
        Ok(u64::from_str_radix(String::from_utf8_lossy(&bytes).trim(), 16).ok().map(SupervisorId))
    }

    /// Makes the file differ from every copy so far.
    pub fn advance(&mut self) {
        self.len += self.pinned.file.write(b"\n").unwrap_or(0) as u64;
    }

    pub fn has_gone_back(&self) -> bool {
        self.pinned.is_replaced()
            || self.pinned.file.metadata().is_ok_and(|it| it.len() != self.len)
    }

    /// A restore that came since the job's end must still show.
    pub fn close(self) {
        if !self.has_gone_back() {
            let _ = self.pinned.file.set_len(0).and_then(|()| self.pinned.file.sync_data());
        }
    }
}
