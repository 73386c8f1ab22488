//! How much room a task's next result will need, judged by its last ones.

use super::{Promise, Room, sealed};
use sealrun_protocol::limits::MAX_INLINE_BYTES;
use sealrun_runner::Task;
use std::collections::VecDeque;

const RECENT_RESULTS: usize = 16;
/// What a task that consumes something must find free: before its first result, and at least.
const FIRST_RUN: Share = Share { one_in: 4, most: 1 << 30 };
const ANY_RUN: Share = Share { one_in: 16, most: 64 << 20 };

/// A task's last results, latest first.
#[derive(Default)]
pub struct Recent {
    /// Of their archives, and whether each job succeeded.
    sizes: VecDeque<(u64, bool)>,
    /// What the successes took as files, each of which is rounded up to whole blocks.
    as_files: VecDeque<u64>,
}

#[derive(Clone, Copy, Default)]
pub struct Need {
    /// For the largest of the recent results. A job waits for this while running jobs may free it.
    pub ample: Promise,
    /// For a usual one. Otherwise one runaway would stop its task for as long as it is retained.
    pub least: Promise,
}

/// A part of the disk's size.
pub struct Share {
    pub one_in: u64,
    pub most: u64,
}

impl Recent {
    pub fn note(&mut self, bytes: u64, succeeded: bool) {
        self.sizes.truncate(RECENT_RESULTS - 1);
        self.sizes.push_front((bytes, succeeded));
    }

    pub fn note_files(&mut self, bytes: u64) -> u64 {
        self.as_files.truncate(RECENT_RESULTS - 1);
        self.as_files.push_front(bytes);
        self.most_as_files()
    }

    fn most_as_files(&self) -> u64 {
        self.as_files.iter().copied().max().unwrap_or(0)
    }

    pub fn largest(&self) -> Option<u64> {
        self.sizes.iter().map(|&(bytes, _)| bytes).max()
    }

    /// The median success. A job that cannot be repeated is not risked on less than the largest.
    fn usual(&self, task: &Task) -> Option<u64> {
        let mut sizes = Vec::from_iter(self.sizes.iter().filter(|it| it.1).map(|it| it.0));
        sizes.sort_unstable();
        let last = sizes.len().checked_sub(1)?;
        Some(sizes[if task.require_key { last } else { last / 2 }])
    }
}

impl Need {
    pub fn of(task: &Task, recent: Option<&Recent>, disk_size: u64) -> Self {
        if let Some(reserve) = task.reserve() {
            let promise = Promise { room: Room::both(reserve), caution: 0 };
            return Self { ample: promise, least: promise };
        }
        let largest = recent.and_then(Recent::largest);
        let as_files = recent.map_or(0, Recent::most_as_files);
        let with_files = |it: Promise| Promise { room: it.room.max(Room::on_disk(as_files)), ..it };
        let ample = with_files(promise(task, largest, disk_size));
        if largest.is_none_or(|bytes| bytes <= MAX_INLINE_BYTES as u64) {
            return Self { ample, least: ample };
        }
        let least = promise(task, recent.and_then(|recent| recent.usual(task)), disk_size);
        let least = if task.require_key { with_files(least) } else { least };
        Self { ample, least: if ample.room.holds(least.room) { least } else { ample } }
    }
}

impl Share {
    pub fn of(&self, disk_size: u64) -> u64 {
        (disk_size / self.one_in).min(self.most)
    }
}

/// For a result of this size, if any is known.
fn promise(task: &Task, bytes: Option<u64>, disk_size: u64) -> Promise {
    let share = |share: Share| share.of(disk_size).min(task.max_output());
    let (mut room, least, most) = match bytes {
        Some(bytes) if bytes <= MAX_INLINE_BYTES as u64 => (Room::default(), ANY_RUN, 0),
        Some(bytes) => (Room::both(sealed(bytes.min(task.max_output()))), ANY_RUN, 0),
        None if task.require_key => (Room::default(), FIRST_RUN, task.expected_output()),
        None => (Room::default(), FIRST_RUN, share(FIRST_RUN)),
    };
    if task.require_key {
        room.disk = room.disk.max(share(least));
    }
    Promise { room, caution: most.saturating_sub(room.disk) }
}
