//! The output of a task that is still running. Anything in it may change or vanish during any call.
//!
//! No link is followed, and no file stays open, since that would keep a deleted one's blocks.

use crate::{
    folder::Folder,
    manifest::{MAX_ENTRIES, MAX_LISTING_BYTES, MAX_PATH_BYTES, STREAM_NAMES},
};
use rustix::fs::{FileType, Stat};
use std::{
    io::{self, ErrorKind},
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::Path,
    sync::Arc,
};

const OUT: &[u8] = b"out";

pub struct LiveFolder {
    /// It stays readable when the task's exit moves it.
    out: Option<Folder>,
    /// A task that has printed little may have none.
    logs: Option<Folder>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LiveFile {
    /// A stream's name, or a path that begins with `out/`.
    pub path: Arc<[u8]>,
    pub inode: u64,
    pub len: u64,
    /// The room that it takes, which holes do not.
    pub allocated: u64,
    /// Only for comparing with another.
    pub modified: u64,
}

impl LiveFile {
    pub fn is_stream(&self) -> bool {
        !self.path.starts_with(OUT)
    }
}

impl LiveFolder {
    /// `workspace` holds `out/`, and `logs` holds the streams.
    pub fn open(workspace: &Path, logs: &Path) -> io::Result<Self> {
        let (slot, name) =
            workspace.parent().zip(workspace.file_name()).ok_or(ErrorKind::NotFound)?;
        Ok(Self {
            out: Folder::open(slot)?.folder(name.as_bytes())?.folder(OUT).ok(),
            logs: Folder::open(logs).ok(),
        })
    }

    /// Shows `visit` each file that has bytes and can be seen just now.
    pub fn list(&self, visit: &mut dyn FnMut(LiveFile)) {
        let mut add = |path: &[u8], stat: Stat| {
            if FileType::from_raw_mode(stat.st_mode) == FileType::RegularFile && stat.st_size > 0 {
                visit(LiveFile {
                    path: path.into(),
                    inode: stat.st_ino,
                    len: stat.st_size as u64,
                    allocated: stat.st_blocks as u64 * 512,
                    modified: (stat.st_mtime as u64) << 32 | stat.st_mtime_nsec,
                });
            }
        };
        for name in STREAM_NAMES.map(str::as_bytes) {
            self.logs.iter().flat_map(|logs| logs.status(name)).for_each(|stat| add(name, stat));
        }
        let (mut pending, mut entries, mut name_bytes) = (vec![OUT.to_vec()], 0, 0);
        while let Some(prefix) = pending.pop() {
            let Ok(folder) = self.locate(&prefix).and_then(|(root, path)| root.folder(path)) else {
                continue;
            };
            for name in folder.names().into_iter().flatten().map_while(Result::ok) {
                let path = [&prefix[..], &name].join(&b'/');
                (entries, name_bytes) = (entries + 1, name_bytes + path.len());
                match folder.status(&name) {
                    _ if entries > MAX_ENTRIES || name_bytes > MAX_LISTING_BYTES => return,
                    _ if path.len() > MAX_PATH_BYTES => {}
                    Ok(stat) if FileType::from_raw_mode(stat.st_mode).is_dir() => {
                        pending.push(path)
                    }
                    Ok(stat) => add(&path, stat),
                    Err(_) => {}
                }
            }
        }
    }

    pub fn read_at(&self, path: &[u8], bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let (root, path) = self.locate(path)?;
        root.read(path)?.read_exact_at(bytes, offset)
    }

    /// The open folder that has this path, and the path from there.
    fn locate<'a>(&self, path: &'a [u8]) -> io::Result<(&Folder, &'a [u8])> {
        let (root, path) = match path.strip_prefix(OUT) {
            Some(rest) => (&self.out, rest.strip_prefix(b"/").unwrap_or(b".")),
            None => (&self.logs, path),
        };
        Ok((root.as_ref().ok_or(ErrorKind::NotFound)?, path))
    }
}
