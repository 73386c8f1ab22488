//! The changes to the files of a tree, as inotify(7) reports them. Folders that it cannot watch are polled,
//! and so are the others, once, after it has lost events.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::mem::{self, MaybeUninit};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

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

/// Its watch, what happened, and to which name.
type Event = (i32, ReadFlags, Option<PathBuf>);

/// Paths start at the tree's parent, which is watched too, since the tree may be made again.
pub struct TreeWatch {
    events: Option<OwnedFd>,
    polling: Polling,
    parent: PathBuf,
    name: PathBuf,
    /// By their watches, whose numbers rise.
    folders: BTreeMap<i32, PathBuf>,
    /// Read from the kernel, and yet to be handled.
    unhandled: Vec<Event>,
    changes: Vec<(PathBuf, Change)>,
    /// Every event from before this time has been handled, or made up for by a pass.
    whole_until: Duration,
    /// Until the next pass, which then takes in the watched folders too.
    has_gap: bool,
    /// `None` while it cannot tell, since a folder above is not watched, or events were lost.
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
            unhandled: Vec::new(),
            changes: Vec::new(),
            whole_until: Duration::ZERO,
            has_gap: false,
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
        self.add_tree(&self.name.clone());
    }

    /// Whether a folder above it had been renamed when the changes were last taken.
    pub fn has_moved(&self) -> Option<bool> {
        self.has_moved
    }

    /// The next changes include those of polled folders, however long that takes.
    pub fn hurry(&mut self) {
        self.polling.hurry();
    }

    /// Returns those since the last call, and whether the kernel had room for them all. `now` is the
    /// disk's time, since 1970.
    pub fn take_changes(&mut self, now: Duration) -> (Vec<(PathBuf, Change)>, bool) {
        self.read_events();
        let has_read_all = self.unhandled.len() < MAX_EVENTS;
        self.handle_events();
        let is_whole = !self.has_gap;
        if self.has_gap {
            // Those that are left would mislead, and the next pass finds their files.
            self.changes.clear();
            self.has_moved = self.has_moved.filter(|&it| it);
        }
        if self.polling.is_due() {
            self.poll(now);
        }
        if has_read_all && !self.has_gap {
            self.whole_until = now;
        }
        (mem::take(&mut self.changes), is_whole)
    }

    fn handle_events(&mut self) {
        for (watch, flags, name) in mem::take(&mut self.unhandled) {
            self.has_gap |= flags.contains(ReadFlags::QUEUE_OVERFLOW);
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
    }

    fn poll(&mut self, now: Duration) {
        let mut watched = Vec::new();
        if mem::take(&mut self.has_gap) {
            // Any of them may have been made again.
            mem::take(&mut self.folders).into_values().for_each(|it| self.add_folder(it));
            watched.extend(self.folders.values().cloned());
        }
        watched.iter().for_each(|it| self.polling.add_since(it.clone(), self.whole_until));
        let found = self.polling.poll(&self.parent, now);
        watched.iter().for_each(|it| self.polling.remove(it));
        for (path, is_folder) in found {
            if !path.starts_with(&self.name) {
                continue;
            } else if !is_folder {
                self.changes.push((path, Change::Polled));
            } else if !self.polling.has(&path) && !self.folders.values().any(|it| *it == path) {
                self.add_tree(&path);
            }
        }
    }

    fn read_events(&mut self) {
        let Some(events) = &self.events else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut reader, all) = (inotify::Reader::new(events, &mut buffer), &mut self.unhandled);
        while (all.len() < MAX_EVENTS || !reader.is_buffer_empty())
            && let Ok(event) = reader.next()
        {
            let name = event.file_name().map(|it| OsStr::from_bytes(it.to_bytes()).into());
            if !event.events().contains(ReadFlags::IGNORED)
                || self.folders.contains_key(&event.wd())
            {
                all.push((event.wd(), event.events(), name));
            }
        }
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
            // Each removal is an event, so a large tree would fill the queue by itself.
            self.read_events();
        }
    }

    fn remove_tree(&mut self, top: &Path) {
        for (watch, _) in self.folders.extract_if(.., |_, path| path.starts_with(top)) {
            self.events.iter().for_each(|events| _ = inotify::remove_watch(events, watch));
        }
    }
}
