//! A file that shows a shim that a backup was restored over its job.
//!
//! The kernel queues an event whenever another process has opened the file and closed it again. A
//! writer is a restore. A reader is a backup, and the shim then appends a byte, so that `rsync`
//! cannot pass the file over when that backup is restored. An append keeps the file too short if
//! it was cut, so nothing that the shim does can erase the evidence.
//!
//! A restore may reach the job's files before the job ends, and this one only after the shim has
//! left. So the file names its supervisor, and the shim empties it before its last handover.

use std::fs::{self, File};
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::rewinds::Rewinds;
use crate::folders::{self, Folders};
use crate::{ShimId, SupervisorId};

/// A longer file is replaced between jobs.
const MAX_BYTES: u64 = 4096;
/// File times lag the clock by up to a tick.
const TICK: Duration = Duration::from_millis(10);

pub struct Tripwire {
    path: PathBuf,
    file: File,
    len: u64,
    /// `None` if the account has no inotify instance to spare.
    events: Option<OwnedFd>,
    watch: Option<i32>,
    rewinds: Rewinds,
    /// Any event that is queued came after this.
    drained_at: SystemTime,
    is_tripped: bool,
    was_renamed: bool,
}

impl Tripwire {
    /// For a job that is about to start. What happened to the folder between jobs harms none.
    pub fn arm(last: Option<Self>, folders: &Folders, shim: ShimId) -> io::Result<Self> {
        let Some(mut last) = last else { return Self::create(folders, shim) };
        last.forget_files();
        if last.drain().is_some() {
            last.advance();
        }
        last.was_renamed = false;
        if last.is_tripped() || last.len > MAX_BYTES {
            Self::create(folders, shim)
        } else {
            Ok(last)
        }
    }

    fn create(folders: &Folders, ShimId { supervisor, slot }: ShimId) -> io::Result<Self> {
        let path = folders.tripwire(slot);
        folders::if_present(fs::remove_file(&path))?;
        let mut file = File::options().append(true).create(true).mode(0o600).open(&path)?;
        let name = supervisor.to_string();
        file.write_all(name.as_bytes())?;
        let flags = CreateFlags::CLOEXEC | CreateFlags::NONBLOCK;
        let events = may_watch(slot).then(|| inotify::init(flags).ok()).flatten();
        let closed = WatchFlags::CLOSE_WRITE | WatchFlags::CLOSE_NOWRITE;
        let watch = events.as_ref().and_then(|it| inotify::add_watch(it, &path, closed).ok());
        let events = events.filter(|_| watch.is_some());
        // A backup that leaves the file out still lists the slot, which must wake the shim.
        let listed = WatchFlags::CLOSE_NOWRITE;
        events.iter().for_each(|it| _ = inotify::add_watch(it, folders.slot(slot), listed));
        for folder in folders.ancestors() {
            events.iter().for_each(|it| _ = inotify::add_watch(it, &folder, WatchFlags::MOVE_SELF));
        }
        let (len, drained_at) = (name.len() as u64, SystemTime::now());
        let (rewinds, is_tripped, was_renamed) = (Rewinds::default(), false, false);
        Ok(Self { path, file, len, events, watch, rewinds, drained_at, is_tripped, was_renamed })
    }

    /// A restore that came since the job's end must still show.
    pub fn disarm(self) {
        if !self.is_tripped() {
            let _ = self.file.set_len(0).and_then(|()| self.file.sync_data());
        }
    }

    /// The supervisor that a slot's file names, unless it was disarmed.
    pub fn armed_by(folders: &Folders, slot: u16) -> io::Result<Option<SupervisorId>> {
        let bytes = folders::if_present(fs::read(folders.tripwire(slot)))?.unwrap_or_default();
        Ok(u64::from_str_radix(String::from_utf8_lossy(&bytes).trim(), 16).ok().map(SupervisorId))
    }

    /// Readable when [`Self::handle_events`] has work.
    pub fn events(&self) -> Option<BorrowedFd<'_>> {
        self.events.as_ref().map(AsFd::as_fd)
    }

    /// `workspace` is that of a job that has run for `age`.
    pub fn handle_events(&mut self, workspace: &Path, age: Duration) {
        let read_at = self.drain();
        self.is_tripped |= self.rewinds.is_any_put_back();
        let Some(read_at) = read_at else { return };
        self.advance();
        // Until now this file matched the backup, so a restore may have passed it over. That leaves
        // a file that was made since the backup, yet is dated earlier in the job.
        let now = SystemTime::now();
        let began = now - age - Duration::from_secs(1);
        let _ = super::walk(workspace, |entry| {
            self.is_tripped |= entry.born_and_modified().is_some_and(|(born, modified)| {
                (read_at..=now).contains(&born) && (began..born).contains(&modified)
            });
            Ok(())
        });
        self.forget_files();
        if let Some(events) = &self.events {
            self.rewinds = Rewinds::new(events.as_fd(), workspace, began);
        }
    }

    /// The job's processes are gone, and its files are about to be moved.
    pub fn forget_files(&mut self) {
        self.events.iter().for_each(|events| self.rewinds.forget(events.as_fd()));
    }

    /// Makes the file differ from every copy so far, even a snapshot, which opens no file.
    pub fn advance(&mut self) {
        self.len += self.file.write(b"\n").unwrap_or(0) as u64;
    }

    pub fn is_tripped(&self) -> bool {
        let Ok(own) = self.file.metadata() else { return self.is_tripped };
        let is_replaced = match self.path.symlink_metadata() {
            Ok(found) => found.ino() != own.ino(),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        self.is_tripped || is_replaced || own.len() != self.len
    }

    /// Whether a folder above the job was renamed while it ran, even if it has its name back.
    pub fn was_renamed(&self) -> bool {
        self.was_renamed
    }

    /// If the file has been read since the last call, returns the earliest time that may have been.
    fn drain(&mut self) -> Option<SystemTime> {
        let since = std::mem::replace(&mut self.drained_at, SystemTime::now()) - TICK;
        let mut buffer = [MaybeUninit::uninit(); 512];
        let (mut queue, mut was_read) =
            (inotify::Reader::new(self.events.as_ref()?, &mut buffer), false);
        while let Ok(event) = queue.next() {
            if event.events() == ReadFlags::MODIFY {
                self.rewinds.handle_write(event.wd());
            }
            self.was_renamed |= event.events().contains(ReadFlags::MOVE_SELF);
            if Some(event.wd()) != self.watch && event.events() != ReadFlags::QUEUE_OVERFLOW {
                continue;
            }
            let is_read = event.events() == ReadFlags::CLOSE_NOWRITE;
            was_read |= is_read;
            self.is_tripped |= !is_read;
        }
        let accessed = || self.file.metadata().and_then(|meta| meta.accessed());
        was_read.then(|| accessed().map_or(since, |at| at.max(since)))
    }
}

/// Half of the account's inotify instances are left for its tasks and other programs.
fn may_watch(slot: u16) -> bool {
    let most = fs::read_to_string("/proc/sys/fs/inotify/max_user_instances");
    u32::from(slot) < most.ok().and_then(|it| it.trim().parse().ok()).unwrap_or(128) / 2
}
