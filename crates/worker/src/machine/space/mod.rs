//! The one account of space, on the worker's disk and on its mirrors.
//!
//! Room is promised before it is used. The results of started jobs come first, then the next jobs
//! to start, and uploads get what is left.

mod cache;
mod copies;
mod estimate;
mod quota;
mod room;
mod uploads;
mod written;

pub use cache::{Cache, Changes, Names};
pub use estimate::Need;
pub use room::{Promise, Room, Shortfall, Storage, sealed};
pub use uploads::{Spare, Upload, Uploads, behind_inputs};

use super::{entry_for, gate::Obstacle, packing::SEALING_BYTES};
use estimate::{Recent, Share};
use sealrun_protocol::{Address, JobId, limits::MAX_INLINE_BYTES};
use sealrun_runner::Tasks;
use std::collections::{BTreeMap, HashMap};
use written::Written;

/// Never promised, so that the journal and small results go on.
const MARGIN: Share = Share { one_in: 32, most: 64 << 20 };
/// They take a small part of the room that a mirror keeps for finishing jobs.
const ALIASES_WHILE_SHORT: usize = 1000;

#[derive(Default)]
pub struct Space {
    disk_size: u64,
    /// What the journal keeps for itself.
    journal_reserve: u64,
    recent: HashMap<String, Recent>,
    promises: BTreeMap<JobId, Promise>,
    /// Their sum.
    promised: Promise,
    written: Written,
    refusal: Option<quota::Refusal>,
    /// Retained results and inputs that are still to come back to the disk. They are owed it too.
    pub returning: u64,
    pub copies: copies::Copies,
    /// What the inputs of some jobs have turned out to take as files.
    pub input_bytes: HashMap<JobId, u64>,
    /// What the next job of each task lacks.
    shortages: BTreeMap<String, Obstacle>,
    /// The disk's free bytes, once this round of starts has measured them for a small job.
    pub free_in_round: Option<u64>,
    /// Recorded in a row while the journal was short of space.
    aliases_while_short: usize,
    /// A result is waiting for room on the mirrors.
    mirrors_full: bool,
    /// The blob store's last [`BlobEvent::Short`](crate::blobs::BlobEvent::Short).
    pub short_of_copies: Option<(Vec<Address>, usize)>,
}

impl Space {
    pub fn new(disk_size: u64, journal_reserve: u64) -> Self {
        Self { disk_size, journal_reserve, ..Self::default() }
    }

    /// The smallest disk that could hold an archive of this length.
    pub fn disk_needed_for(&self, len: u64) -> u64 {
        sealed(len) + self.journal_reserve
    }

    pub fn note_result(&mut self, task: &str, bytes: u64, succeeded: bool) {
        entry_for(&mut self.recent, task).note(bytes, succeeded);
    }

    /// A task has succeeded, and left files that take this much of the disk. Returns the recent most.
    pub fn note_files(&mut self, task: &str, bytes: u64) -> u64 {
        entry_for(&mut self.recent, task).note_files(bytes)
    }

    pub fn knows(&self, task: &str) -> bool {
        self.recent.contains_key(task)
    }

    /// What a job of this task needs for its result.
    pub fn need(&self, name: &str, tasks: &Tasks) -> Need {
        let need = |task| Need::of(task, self.recent.get(name), self.disk_size);
        tasks.get(name).map(need).unwrap_or_default()
    }

    pub fn promise_to(&self, job: &JobId) -> Promise {
        self.promises.get(job).copied().unwrap_or_default()
    }

    pub fn jobs_with_promises(&self) -> impl Iterator<Item = JobId> {
        self.promises.keys().copied()
    }

    /// The sum of what these jobs are owed.
    pub fn promised_to(&self, is_chosen: impl Fn(&JobId) -> bool) -> Room {
        let chosen = self.promises.iter().filter(|(job, _)| is_chosen(job));
        chosen.fold(Room::default(), |sum, (_, promise)| sum + promise.room)
    }

    /// Replaces what the job was owed.
    pub fn set_promise(&mut self, job: JobId, new: Promise) {
        self.written.forget(&job);
        let is_nothing = new == Promise::default();
        let old =
            if is_nothing { self.promises.remove(&job) } else { self.promises.insert(job, new) };
        let old = old.unwrap_or_default();
        self.promised.room = self.promised.room + new.room - old.room;
        self.promised.caution = self.promised.caution + new.caution - old.caution;
    }

    /// What may be promised to the next jobs, given the disk's size and what is free.
    pub fn left_for_starts(&mut self, disk_size: u64, free: Room) -> Room {
        self.disk_size = disk_size;
        free - self.promised.room - Room::on_disk(self.margin(1) + self.returning)
    }

    /// Small jobs and requests may use half of the margin too, and need not leave free what runs
    /// have already written.
    pub fn left_for_small_things(&self, free: u64) -> Room {
        let owed = self.owed().saturating_sub(self.written.total());
        Room::on_disk(free.saturating_sub(owed + self.margin(2)))
    }

    /// One part in so many of the margin, or what sealing a large result needs beside its files.
    fn margin(&self, one_in: u64) -> u64 {
        let large = self.promised.room.mirrors.max(self.written.total());
        (MARGIN.of(self.disk_size) / one_in).max(large.min(SEALING_BYTES))
    }

    /// A run may delete what it has written, and nothing announces room for a copy. The disk must then
    /// be measured again and again.
    pub fn relies_on_measures(&self) -> bool {
        self.written.total() > 0 || self.copies.are_waiting()
    }

    /// The bytes of the disk that are spoken for.
    pub fn owed(&self) -> u64 {
        self.promised.room.disk.saturating_add(self.returning)
    }

    /// What a result that is promised nothing else takes in the journal.
    pub fn small_result(&self, task: &str) -> Room {
        let largest = self.recent.get(task).and_then(Recent::largest);
        Room::on_disk(largest.unwrap_or(u64::MAX).min(MAX_INLINE_BYTES as u64))
    }

    pub fn left_for_uploads(&self, left_for_starts: Room) -> Room {
        left_for_starts - Room::on_disk(self.promised.caution)
    }

    pub fn promised(&self) -> Room {
        self.promised.room
    }

    pub fn note_alias(&mut self, had_room: bool) {
        self.aliases_while_short = if had_room { 0 } else { self.aliases_while_short + 1 };
    }

    pub fn has_room_for_an_alias(&self) -> bool {
        self.aliases_while_short < ALIASES_WHILE_SHORT
    }

    pub fn set_mirrors_full(&mut self, full: bool) {
        self.mirrors_full = full;
    }

    pub fn are_mirrors_full(&self) -> bool {
        self.mirrors_full
    }

    pub fn note_shortage(&mut self, task: &str, reason: Obstacle) {
        self.shortages.insert(task.into(), reason);
    }

    /// Each round of starts judges the room anew.
    pub fn begin_round(&mut self) {
        self.shortages.clear();
        self.free_in_round = None;
    }

    pub fn shortage_of(&self, task: &str) -> Option<&Obstacle> {
        self.shortages.get(task)
    }

    pub fn is_short(&self) -> bool {
        !self.shortages.is_empty()
    }

    pub fn is_short_on(&self, storage: Storage) -> bool {
        self.shortages.values().any(|reason| reason.lacks_room_on(storage))
    }
}
