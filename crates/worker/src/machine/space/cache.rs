//! Which inputs the worker keeps, on its disk and on its mirrors.
//!
//! | A blob that | is | and goes |
//! |---|---|---|
//! | a running upload or an unfinished job names | pinned | never |
//! | only finished jobs name | cached | for room, or once each is deleted, revoked or 7 days old |
//! | nobody names | parked, for a broken upload to go on from | for room, with its grant, or after 7 days |
//!
//! After any number of calls, carry out [`Cache::poll`].

use super::Room;
use sealrun_protocol::{
    BlobId, GrantId, JobId,
    blob::Shape,
    job::{Payload, Request},
    limits::RETENTION_MS,
};
use sealrun_transfer::piece_file::SLOT_BYTES;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

/// A task can write faster than the cache gives way, and other workers share the mirrors' disks. So
/// cached blobs take only one part in so many of the room that is free.
const ONE_IN: u64 = 8;
const MAX_IDLE_BLOBS: usize = 16_384;
/// Summed over the finished jobs. Each takes 24 bytes.
const MAX_NAMES: usize = 1 << 19;
const MAX_FINISHED_JOBS: usize = 1 << 15;

#[derive(Default)]
pub struct Cache {
    blobs: BTreeMap<BlobId, Held>,
    /// Each with the bytes that it added on the mirrors.
    pinned: BTreeMap<JobId, (Names, u64)>,
    /// Each with when it last used them.
    finished: BTreeMap<JobId, (Names, u64)>,
    by_age: BTreeSet<(u64, JobId)>,
    finished_names: usize,
    /// The blobs that are not pinned, and since when.
    idle: BTreeMap<BlobId, u64>,
    /// Blobs that have become idle, or have gone, since the last poll.
    changed: BTreeSet<BlobId>,
    is_untrimmed: bool,
}

/// The blobs of one request, with the room that each takes.
#[derive(Clone)]
pub struct Names {
    blobs: Arc<[(BlobId, u64)]>,
    grant: GrantId,
    /// A later request can name them too.
    is_reusable: bool,
}

#[derive(Default)]
pub struct Changes {
    /// They stay where they are, and nothing repairs them.
    pub unpinned: Vec<BlobId>,
    pub evicted: Vec<BlobId>,
}

#[derive(Clone, Copy, Default)]
struct Held {
    /// What has reached this disk, and what the mirrors promise at its first piece.
    room: Room,
    pins: u32,
    /// Of finished jobs.
    names: u32,
    is_gone: bool,
    /// Mirrors that the worker is leaving may have it.
    is_left_behind: bool,
    /// Of the last request that named it, since this process began.
    grant: Option<GrantId>,
}

impl Names {
    /// `None` if its inputs are in the request itself, or are malformed.
    pub fn of(request: &Request) -> Option<Self> {
        let inputs = request
            .inputs
            .as_ref()
            .filter(|it| it.stored_bytes() > 0 && it.check(request.user).is_ok())?;
        let room = |len| u64::from(Shape { len }.pieces()) * SLOT_BYTES as u64;
        let blobs = inputs.blobs().iter().map(|blob| (blob.id, room(blob.len))).collect();
        Some(Self { blobs, grant: request.grant, is_reusable: matches!(inputs, Payload::Tree(_)) })
    }

    pub fn ids(&self) -> impl Iterator<Item = BlobId> {
        self.blobs.iter().map(|&(id, _)| id)
    }

    pub fn is_reusable(&self) -> bool {
        self.is_reusable
    }
}

impl Cache {
    pub fn contains(&self, blob: BlobId) -> bool {
        self.blobs.contains_key(&blob)
    }

    pub fn has_idle(&self) -> bool {
        !self.idle.is_empty()
    }

    /// Whether it has grown since the last [`Self::trim`].
    pub fn is_untrimmed(&self) -> bool {
        self.is_untrimmed
    }

    /// The jobs that pin blobs, with the bytes that each added on the mirrors.
    pub fn pinners(&self) -> impl Iterator<Item = (JobId, u64)> {
        self.pinned.iter().map(|(&job, &(_, added))| (job, added))
    }

    pub fn is_pinned(&self, job: JobId) -> bool {
        self.pinned.contains_key(&job)
    }

    /// What an upload has yet to bring to this disk, and all that it adds on the mirrors.
    pub fn needs(&self, job: JobId, names: &Names) -> Room {
        let mut needs = Room::default();
        for &(id, whole) in &*names.blobs {
            let Held { room, pins, .. } = self.blobs.get(&id).copied().unwrap_or_default();
            needs.disk += whole.saturating_sub(room.disk);
            needs.mirrors += if pins == 0 && room.disk < whole { whole } else { 0 };
        }
        Room { mirrors: self.pinned.get(&job).map_or(needs.mirrors, |it| it.1), ..needs }
    }

    /// By how much an upload that pins nothing would be better off if every idle blob went.
    pub fn reclaimable_for(&self, all_idle: Room, names: &Names) -> Room {
        let own =
            names.ids().filter(|id| self.idle.contains_key(id)).map(|id| self.blobs[&id].room);
        let is_whole = |room: Room| room.disk >= room.mirrors;
        own.fold(all_idle, |sum, it| sum - if is_whole(it) { it } else { Room::on_disk(it.disk) })
    }

    pub fn idle_room(&self) -> Room {
        self.idle.keys().fold(Room::default(), |sum, id| sum + self.blobs[id].room)
    }

    pub fn pin(&mut self, job: JobId, names: Names) {
        if self.is_pinned(job) {
            return;
        }
        let added = self.needs(job, &names).mirrors;
        for &(id, whole) in &*names.blobs {
            let held = self.blobs.entry(id).or_default();
            (held.pins, held.room.mirrors) = (held.pins + 1, whole);
            held.grant = Some(names.grant);
            self.idle.remove(&id);
        }
        self.pinned.insert(job, (names, added));
    }

    pub fn note_received(&mut self, blob: BlobId, bytes: u64) {
        self.blobs.entry(blob).and_modify(|held| held.room.disk = bytes);
    }

    pub fn set_gone(&mut self, blob: BlobId, is_gone: bool) {
        self.blobs.entry(blob).and_modify(|held| held.is_gone = is_gone);
    }

    /// Whether a pool's mirrors have lost any of the job's inputs.
    pub fn has_lost(&self, job: JobId) -> bool {
        self.pinned.get(&job).is_some_and(|it| it.0.ids().any(|id| self.blobs[&id].is_gone))
    }

    /// An earlier run of the worker left these bytes.
    pub fn note_found(&mut self, blob: BlobId, bytes: u64, time_ms: u64) {
        if !self.contains(blob) {
            self.blobs.insert(blob, Held { room: Room::both(bytes), ..Held::default() });
            self.idle.insert(blob, time_ms);
        }
        self.note_received(blob, bytes);
    }

    /// The upload has stopped. What it has brought stays.
    pub fn park(&mut self, job: JobId, time_ms: u64) -> Option<Names> {
        let (names, _) = self.pinned.remove(&job)?;
        for id in names.ids() {
            let held = self.blobs.get_mut(&id).expect("it is pinned");
            held.pins -= 1;
            if held.pins == 0 {
                self.idle.insert(id, time_ms);
                self.changed.insert(id);
            }
        }
        self.is_untrimmed = true;
        Some(names)
    }

    /// The job's inputs could not be unpacked, so no other job may be given them from here.
    pub fn distrust(&mut self, job: JobId) {
        self.pinned.entry(job).and_modify(|(names, _)| names.is_reusable = false);
    }

    /// It is committed that the job will not start again.
    pub fn finish(&mut self, job: JobId, time_ms: u64) {
        let Some(names) = self.park(job, time_ms) else { return };
        names.ids().for_each(|id| _ = self.blobs.entry(id).and_modify(|held| held.names += 1));
        self.finished_names += names.blobs.len();
        self.by_age.insert((time_ms, job));
        let is_reusable = names.is_reusable;
        self.finished.insert(job, (names, time_ms));
        if !is_reusable {
            self.remove(job);
        }
    }

    /// Evicts what only this finished job names. Returns the room that this frees on the mirrors.
    pub fn remove(&mut self, job: JobId) -> u64 {
        let Some((names, time_ms)) = self.finished.remove(&job) else { return 0 };
        self.by_age.remove(&(time_ms, job));
        self.finished_names -= names.blobs.len();
        let mut freed = 0;
        for id in names.ids() {
            let held = self.blobs.get_mut(&id).expect("it is named");
            held.names -= 1;
            if held.names == 0 && held.pins == 0 {
                freed += held.room.mirrors;
                self.evict(id);
            }
        }
        freed
    }

    pub fn remove_revoked(&mut self, is_live: impl Fn(GrantId) -> bool) {
        let revoked = self.finished.iter().filter(|(_, (names, _))| !is_live(names.grant));
        for job in Vec::from_iter(revoked.map(|(&job, _)| job)) {
            self.remove(job);
        }
        self.remove_revoked_uploads(is_live);
    }

    /// Evicts the parked blobs from which nobody may go on.
    pub fn remove_revoked_uploads(&mut self, is_live: impl Fn(GrantId) -> bool) {
        let is_revoked = |it: Held| it.names == 0 && it.grant.is_some_and(|grant| !is_live(grant));
        let revoked = self.idle.keys().copied().filter(|id| is_revoked(self.blobs[id]));
        Vec::from_iter(revoked).into_iter().for_each(|id| self.evict(id));
    }

    /// Evicts what is too old, and then the least recently used. `left` is free and not promised.
    pub fn trim(&mut self, left: Room, time_ms: u64) {
        self.is_untrimmed = false;
        let is_old = |since_ms: u64| time_ms >= since_ms + RETENTION_MS;
        let idle = self.idle.keys().map(|id| &self.blobs[id]);
        let mut cached: u64 = idle.filter(|it| it.names > 0).map(|it| it.room.mirrors).sum();
        while let Some(&(since_ms, job)) = self.by_age.first()
            && (is_old(since_ms)
                || cached > left.disk.min(left.mirrors) / ONE_IN
                || self.idle.len() > MAX_IDLE_BLOBS
                || self.finished.len() > MAX_FINISHED_JOBS
                || self.finished_names > MAX_NAMES)
        {
            cached -= self.remove(job);
        }
        let parked = self.idle.iter().filter(|(id, _)| self.blobs[id].names == 0);
        for (since_ms, id) in BTreeSet::from_iter(parked.map(|(&id, &since_ms)| (since_ms, id))) {
            if is_old(since_ms) || self.idle.len() > MAX_IDLE_BLOBS {
                self.evict(id);
            }
        }
    }

    /// Evicts every idle blob but those that are `spared`. Returns whether there was any.
    pub fn clear(&mut self, spared: &BTreeSet<BlobId>) -> bool {
        let victims = Vec::from_iter(self.idle.keys().copied().filter(|id| !spared.contains(id)));
        if victims.is_empty() {
            return false;
        }
        (self.finished, self.by_age, self.finished_names) = Default::default();
        self.blobs.values_mut().for_each(|held| held.names = 0);
        victims.into_iter().for_each(|id| self.evict(id));
        true
    }

    /// Each blob that it has now goes as soon as it is idle.
    pub fn leave_behind(&mut self) {
        self.blobs.values_mut().for_each(|held| held.is_left_behind = true);
    }

    /// Evicts those, with the finished jobs that name them.
    pub fn evict_left_behind(&mut self) {
        let is_due =
            |it: &Self, id: &BlobId| it.idle.contains_key(id) && it.blobs[id].is_left_behind;
        let due = Vec::from_iter(self.idle.keys().copied().filter(|id| is_due(self, id)));
        if due.is_empty() {
            return;
        }
        let jobs = self.finished.iter().filter(|(_, it)| it.0.ids().any(|id| is_due(self, &id)));
        for job in Vec::from_iter(jobs.map(|(&job, _)| job)) {
            self.remove(job);
        }
        due.into_iter().for_each(|id| self.evict(id));
    }

    /// It leaves out whatever has been pinned again meanwhile.
    pub fn poll(&mut self) -> Changes {
        let mut changes = Changes::default();
        for id in mem::take(&mut self.changed) {
            match self.blobs.get(&id) {
                None => changes.evicted.push(id),
                Some(Held { pins: 0, .. }) => changes.unpinned.push(id),
                Some(_) => {}
            }
        }
        changes
    }

    fn evict(&mut self, id: BlobId) {
        self.blobs.remove(&id);
        self.idle.remove(&id);
        self.changed.insert(id);
    }
}
