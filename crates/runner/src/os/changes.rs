//! The changes to the files of a tree, as inotify(7) reports them. Folders that it cannot watch are polled.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::mem::{self, MaybeUninit};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::polling::Polling;
use crate::verdict::Change;

/// An account's watches are limited, and the newest folders are those that still change.
const MAX_FOLDERS: usize = 1024;
/// Twice what the kernel queues by default. A writer could otherwise keep a reader busy for good.
const MAX_EVENTS: usize = 1 << 15;
const CHANGES: [(ReadFlags, Change); 5] = [
    (ReadFlags::CREATE.union(ReadFlags::MOVED_TO), Change::Added),
    (ReadFlags::MODIFY, Change::Written),
    (ReadFlags::CLOSE_WRITE, Change::Closed),
    (ReadFlags::ATTRIB, Change::Dated),
    (ReadFlags::DELETE.union(ReadFlags::MOVED_FROM), Change::Removed),
];

/// Paths start at the tree's parent, which is watched too, since the tree may be made again.
pub struct TreeWatch {
    events: Option<OwnedFd>,
    polling: Polling,
    parent: PathBuf,
    name: PathBuf,
    /// By their watches, whose numbers rise.
    folders: BTreeMap<i32, PathBuf>,
    changes: Vec<(PathBuf, Change)>,
    /// `None` while it cannot tell, since a folder above is not watched.
    has_moved: Option<bool>,
}

impl TreeWatch {
    /// It sees no moves.
    pub fn polling(parent: &Path, name: &Path) -> Self {
        Self {
            events: None,
            polling: Polling::default(),
            parent: parent.into(),
            name: name.into(),
            folders: BTreeMap::new(),
            changes: Vec::new(),
            has_moved: None,
        }
    }

    /// It watches only the folders `above` until it is told to [begin](Self::begin).
    pub fn new(parent: &Path, name: &Path, above: &[File]) -> io::Result<Self> {
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let mut has_moved = Some(false);
        for folder in above {
            let path = format!("/proc/self/fd/{}", folder.as_raw_fd());
            match inotify::add_watch(&events, path, WatchFlags::MOVE_SELF) {
                Ok(_) => {}
                // Only a folder that may be listed can be watched.
                Err(rustix::io::Errno::ACCESS) => has_moved = None,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Self { events: Some(events), has_moved, ..Self::polling(parent, name) })
    }

    pub fn begin(&mut self) {
        self.add_folder(PathBuf::new());
        self.scan();
    }

    /// Whether a folder above it had been renamed when the changes were last taken.
    pub fn has_moved(&self) -> Option<bool> {
        self.has_moved
    }

    /// Finds every file and folder anew.
    pub fn scan(&mut self) {
        self.add_tree(&self.name.clone());
    }

    /// The next changes include those of polled folders, however long that takes.
    pub fn hurry(&mut self) {
        self.polling.hurry();
    }

    /// Returns those since the last call, or `None` if the kernel had no room for them all.
    pub fn take_changes(&mut self) -> Option<Vec<(PathBuf, Change)>> {
        let mut is_whole = true;
        for (watch, flags, name) in self.read_events() {
            is_whole &= !flags.contains(ReadFlags::QUEUE_OVERFLOW);
            if flags.contains(ReadFlags::MOVE_SELF) {
                self.has_moved = Some(true);
            } else if flags.contains(ReadFlags::IGNORED) {
                self.folders.remove(&watch);
            }
            let path = self.folders.get(&watch).zip(name).map(|(folder, name)| folder.join(name));
            let path = path.filter(|it| it.starts_with(&self.name));
            let change = CHANGES.iter().find(|it| flags.intersects(it.0)).map(|it| it.1);
            match (path.zip(change), flags.contains(ReadFlags::ISDIR)) {
                (Some(change), false) | (Some(change @ (_, Change::Dated)), true) => {
                    self.changes.push(change)
                }
                (Some((path, Change::Added)), true) => self.add_tree(&path),
                (Some((path, Change::Removed)), true) => self.remove_tree(&path),
                _ => {}
            }
        }
        for (path, is_folder) in self.polling.poll(&self.parent) {
            if !path.starts_with(&self.name) {
                continue;
            } else if !is_folder {
                self.changes.push((path, Change::Polled));
            } else if !self.polling.has(&path) && !self.folders.values().any(|it| *it == path) {
                self.add_tree(&path);
            }
        }
        Some(mem::take(&mut self.changes)).filter(|_| is_whole)
    }

    fn read_events(&self) -> Vec<(i32, ReadFlags, Option<PathBuf>)> {
        let Some(events) = &self.events else { return Vec::new() };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut reader, mut all) = (inotify::Reader::new(events, &mut buffer), Vec::new());
        while (all.len() < MAX_EVENTS || !reader.is_buffer_empty())
            && let Ok(event) = reader.next()
        {
            let name = event.file_name().map(|it| OsStr::from_bytes(it.to_bytes()).into());
            all.push((event.wd(), event.events(), name));
        }
        all
    }

    /// A folder may be gone again, or closed to its owner.
    fn add_tree(&mut self, top: &Path) {
        self.add_folder(top.into());
        let _ = super::walk(&self.parent.join(top), |entry| {
            if entry.is_dir() {
                self.add_folder(top.join(entry.path));
            } else if self.changes.len() < MAX_EVENTS
                && let path = top.join(entry.path)
                && path.parent().is_none_or(|it| !self.polling.has(it))
            {
                self.changes.push((path, Change::Added));
            }
            Ok(())
        });
    }

    fn add_folder(&mut self, path: PathBuf) {
        let events = CHANGES.map(|(flags, _)| WatchFlags::from_bits_retain(flags.bits()));
        let options = WatchFlags::ONLYDIR | WatchFlags::DONT_FOLLOW | WatchFlags::EXCL_UNLINK;
        let flags = WatchFlags::from_iter(events) | options;
        let Some(events) = &self.events else { return self.polling.add(path) };
        let Ok(watch) = inotify::add_watch(events, self.parent.join(&path), flags) else {
            return self.polling.add(path);
        };
        self.polling.remove(&path);
        self.folders.insert(watch, path);
        if self.folders.len() > MAX_FOLDERS {
            let below = self.folders.extract_if(.., |_, path| !self.name.starts_with(path));
            for (oldest, path) in below.take(1) {
                let _ = inotify::remove_watch(events, oldest);
                self.polling.add(path);
            }
        }
    }

    fn remove_tree(&mut self, top: &Path) {
        for (watch, _) in self.folders.extract_if(.., |_, path| path.starts_with(top)) {
            self.events.iter().for_each(|events| _ = inotify::remove_watch(events, watch));
        }
    }
}
