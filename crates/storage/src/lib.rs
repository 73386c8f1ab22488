//! What sealrun's parties need of a disk.
//!
//! [`Disk`] is one folder of files, behind an interface that a simulator can fake. [`folder`] is
//! the same for large files. [`frames`] scans a log, [`checksum`] guards a small file, and [`os`]
//! holds what each system does its own way.

pub mod checksum;
pub mod direct;
#[cfg(any(test, feature = "fake"))]
pub mod fake;
mod files;
pub mod folder;
pub mod frames;
mod lock;
mod memo;
pub mod os;
mod per_process;
mod priority;
mod queue_depth;
mod real;
mod reserve;
mod salvage;
mod syncs;
mod threads;

pub use files::{
    create_private_dir, fitted, is_failed_sync, is_full, is_unfinished, replace_file, sync_name,
};
pub use lock::DirLock;
pub use memo::Memo;
#[cfg(unix)]
pub use os::sync_file_system;
pub use os::{FileExt, capacity, free_bytes, sync_dir};
pub use per_process::PerProcess;
pub use priority::{favour_commits, join_commit_path};
pub use real::RealDisk;
pub use reserve::Reserve;
pub use syncs::{Executor, dedicated_thread};
pub use threads::{never_wait_for_threads, on_disk, on_thread};

use std::{io, ops::Range};

/// Names one call of [`Disk::start_sync`]. They count up from 1 and finish in order.
pub type SyncTicket = u64;

/// Of a file system, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Capacity {
    pub size: u64,
    pub free: u64,
}

/// Writes return at once and may be lost, in any part and order, until a later sync has finished.
pub trait Disk {
    /// File names, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    fn len(&mut self, name: &str) -> io::Result<u64>;

    /// Fills the whole buffer, or fails.
    fn read_at(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// For a file that cannot be read. If some blocks keep failing while others do not, it makes
    /// zeros of those and returns true. The originals of this file and of the others of its kind
    /// are kept beside the folder, in case no other copy turns up.
    fn salvage(&mut self, name: &str) -> io::Result<bool>;

    /// Creates the file if need be. After an error, any part of the bytes may have been written.
    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()>;

    /// Makes these bytes zeros, and frees the blocks that they span. The file keeps its length.
    /// False means that the file system cannot, and that nothing has changed.
    fn punch(&mut self, name: &str, bytes: Range<u64>) -> io::Result<bool>;

    fn remove(&mut self, name: &str) -> io::Result<()>;

    /// Replaces a small file as a whole. It is durable on return.
    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// Begins to make every change so far durable, without waiting.
    fn start_sync(&mut self) -> SyncTicket;

    /// The newest sync that has finished. Once one has failed, this fails for good, since the
    /// kernel may report later ones as successful after dropping the data.
    fn synced(&mut self) -> io::Result<SyncTicket>;

    /// Makes every change so far durable, and waits.
    fn sync_now(&mut self) -> io::Result<()>;

    /// It may be a moment old.
    fn free_bytes(&self) -> io::Result<u64>;

    /// Measured afresh.
    fn capacity(&self) -> io::Result<Capacity>;

    /// Whether a quota that [`Self::capacity`] cannot see refuses this many more bytes. To find
    /// out, it may take all that is left for a moment.
    fn is_over_quota(&self, _bytes: u64) -> bool {
        false
    }

    /// A hint that these synced bytes will not be read soon, so that their memory can be reused.
    fn evict(&mut self, _name: &str, _bytes: Range<u64>) {}

    fn exists(&self, name: &str) -> io::Result<bool> {
        Ok(self.list()?.iter().any(|found| found == name))
    }

    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.len(name)? as usize];
        self.read_at(name, 0, &mut bytes).map(|()| bytes)
    }
}
