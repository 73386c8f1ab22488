//! Input files on their way to the worker.
//!
//! An upload runs only while it fits in the room that accepted jobs leave. Its bytes outlive its
//! request: they are parked, for a later request to name again, until their room is needed.

use super::{Room, sealed};
use crate::blobs::Call;
use crate::machine::{Effect, gate::Obstacle, sessions::Caller};
use sealrun_protocol::{
    BlobId, JobId,
    job::{Blob, VerifiedRequest},
    limits::RETENTION_MS,
    timers::ABANDONED_AFTER,
};
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

const MAX_UPLOADS: usize = 512;
/// An upload takes several round trips however small it is, so a far user needs many at once.
const MAX_UPLOADS_PER_USER: usize = 128;
const MAX_PARKED: usize = 4096;

type Effects = VecDeque<Effect>;

/// A request that waits for its input files. Nothing is recorded of it yet.
#[derive(Clone)]
pub struct Upload {
    pub caller: Caller,
    pub request: VerifiedRequest,
    pub blob: Blob,
}

#[derive(Default)]
pub struct Uploads {
    /// Oldest first.
    open: Vec<Open>,
    /// Bytes on the disk that no request names, and since when.
    parked: BTreeMap<BlobId, (u64, Duration)>,
    /// Something has happened that may let another upload run.
    changed: bool,
}

struct Open {
    job: JobId,
    upload: Upload,
    received: u64,
    running: bool,
    /// Verified, synced and mirrored, and not set aside since.
    is_stored: bool,
    /// The mirrors have turned it away since it began to run.
    refused: bool,
    /// Why it is not running, or gets no further.
    reason: Option<Obstacle>,
    heard_at: Duration,
}

/// What the accepted jobs leave to uploads.
pub struct Spare {
    pub left: Room,
    /// The most that any of them needs to start.
    pub next_start: Room,
    /// None of them has uploaded inputs.
    pub is_alone: bool,
    pub jobs_lack_mirrors: bool,
}

/// The room that is set aside for the result of a job with uploaded inputs. Those cannot give way
/// once it is accepted, and a result may be larger than any before it. So however small results
/// are thought to be, inputs get only half of the mirrors' room.
pub fn behind_inputs(result: Room, inputs: u64) -> Room {
    result.max(Room { disk: 0, mirrors: inputs })
}

fn evict(blob: BlobId) -> Effect {
    Effect::Blobs(Call::Evict(blob))
}

impl Uploads {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn first_reason(&self) -> Option<&Obstacle> {
        self.open.iter().find_map(|open| open.reason.as_ref())
    }

    /// The request has been decided, and its job takes over the blob.
    pub fn take(&mut self, job: JobId) -> Option<BlobId> {
        self.remove(job).map(|open| open.upload.blob.id)
    }

    pub fn note_received(&mut self, blob: BlobId, bytes: u64, tick: Duration) {
        match self.open.iter_mut().find(|open| open.upload.blob.id == blob) {
            Some(open) => (open.received, open.heard_at) = (bytes, tick),
            None => drop(self.parked.entry(blob).and_modify(|parked| parked.0 = bytes)),
        }
    }

    pub fn note_stored(&mut self, job: JobId) {
        self.open.iter_mut().filter(|it| it.job == job).for_each(|it| it.is_stored = it.running);
    }

    pub fn is_stored(&self, job: JobId) -> bool {
        self.open.iter().any(|open| open.job == job && open.is_stored)
    }

    pub fn note_refused(&mut self, blob: BlobId) {
        for open in self.open.iter_mut().filter(|it| it.running && it.upload.blob.id == blob) {
            self.changed |= !mem::replace(&mut open.refused, true);
        }
    }

    /// An earlier run of the worker left these bytes.
    pub fn note_found(&mut self, blob: BlobId, bytes: u64, tick: Duration) {
        if self.open.iter().all(|open| open.upload.blob.id != blob) {
            self.parked.insert(blob, (bytes, tick));
        }
        self.note_received(blob, bytes, tick);
    }

    pub fn note_change(&mut self) {
        self.changed = true;
    }

    /// Whether it is time to call [`Self::schedule`].
    pub fn take_change(&mut self) -> bool {
        mem::take(&mut self.changed) && !self.open.is_empty()
    }

    pub fn get(&self, job: JobId) -> Option<&Upload> {
        Some(&self.open.iter().find(|open| open.job == job)?.upload)
    }

    pub fn reason_of(&self, job: JobId) -> Option<&Obstacle> {
        self.open.iter().find(|open| open.job == job)?.reason.as_ref()
    }

    /// Whether another request that is still valid names this blob.
    pub fn has_rival(&self, job: JobId, blob: BlobId, has_passed: impl Fn(u64) -> bool) -> bool {
        let is_rival =
            |open: &Open| open.job != job && !has_passed(open.upload.request.deadline_ms);
        self.open.iter().any(|open| open.upload.blob.id == blob && is_rival(open))
    }

    /// Returns false if there are too many.
    pub fn expect(
        &mut self,
        job: JobId,
        upload: Upload,
        tick: Duration,
        effects: &mut Effects,
    ) -> bool {
        let (user, id) = (upload.caller.user, upload.blob.id);
        // One whose deadline has just passed may still have the blob.
        if let Some(expired) = self.open.iter().find(|it| it.upload.blob.id == id && it.job != job)
        {
            self.park(expired.job, tick, effects);
        }
        if let Some(known) = self.open.iter_mut().find(|open| open.job == job) {
            effects.extend(
                known.running.then(|| Effect::Blobs(Call::Expect(job, upload.blob.clone()))),
            );
            (known.upload, known.heard_at) = (upload, tick);
            return true;
        }
        let mine = self.open.iter().filter(|other| other.upload.caller.user == user).count();
        if mine >= MAX_UPLOADS_PER_USER || self.open.len() >= MAX_UPLOADS {
            return false;
        }
        let received = self.parked.remove(&id).map_or(0, |(bytes, _)| bytes);
        self.open.push(Open {
            job,
            upload,
            received,
            running: false,
            is_stored: false,
            refused: false,
            reason: None,
            heard_at: tick,
        });
        self.changed = true;
        true
    }

    /// The request will not be accepted, or not now. What it has uploaded stays.
    pub fn park(&mut self, job: JobId, tick: Duration, effects: &mut Effects) {
        let Some(open) = self.remove(job) else { return };
        effects.push_back(Effect::Blobs(Call::Park(open.upload.blob.id)));
        self.parked.insert(open.upload.blob.id, (open.received, tick));
    }

    /// The requests whose clients have gone or whose deadlines have passed, and true for the latter.
    pub fn overdue(&self, has_passed: impl Fn(u64) -> bool, tick: Duration) -> Vec<(JobId, bool)> {
        let is_late = |open: &Open| has_passed(open.upload.request.deadline_ms);
        let over =
            self.open.iter().filter(|it| is_late(it) || tick >= it.heard_at + ABANDONED_AFTER);
        over.map(|open| (open.job, is_late(open))).collect()
    }

    pub fn expire_parked(&mut self, tick: Duration, effects: &mut Effects) {
        let mut excess = self.parked.len().saturating_sub(MAX_PARKED);
        let old = self.parked.extract_if(.., |_, (_, since)| {
            let is_excess = excess > 0;
            excess -= usize::from(is_excess);
            is_excess || tick >= *since + Duration::from_millis(RETENTION_MS)
        });
        effects.extend(old.map(|(blob, _)| evict(blob)));
        self.changed = true;
    }

    /// A job that cannot start gets the room of parked uploads, then of those that are waiting.
    pub fn give_way(&mut self, effects: &mut Effects) {
        if self.has_parked() {
            return self.drop_parked(effects);
        }
        for open in self.open.iter_mut().filter(|open| !open.running && open.received > 0) {
            open.received = 0;
            effects.push_back(evict(open.upload.blob.id));
        }
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub fn drop_parked(&mut self, effects: &mut Effects) {
        effects.extend(mem::take(&mut self.parked).into_keys().map(evict));
    }

    /// Runs the uploads that fit in `left`, oldest first, and pauses the others. They leave room for
    /// the largest `next_start`, and for their own jobs' results.
    pub fn schedule(
        &mut self,
        spare: Spare,
        for_result: impl Fn(&str) -> Room,
        effects: &mut Effects,
    ) {
        let Spare { mut left, mut next_start, mut is_alone, jobs_lack_mirrors } = spare;
        let mut reclaim = false;
        for Open { job, upload, received, running, is_stored, refused, reason, .. } in
            &mut self.open
        {
            let (blob, whole) = (&upload.blob, sealed(upload.blob.len));
            let with_it = next_start.max(Room::on_disk(whole));
            let rest = Room { disk: whole.saturating_sub(*received), mirrors: whole };
            let result = upload.request.task().map(&for_result).unwrap_or_default();
            let own = rest + behind_inputs(result, whole);
            // A lone upload may take more than half, or it would never run.
            let mut needed = with_it + if is_alone { rest + result } else { own };
            // Mirrors promise a blob all its room at its first piece, so this one may have had it.
            if *running && !*refused && !jobs_lack_mirrors {
                needed.mirrors = 0;
            }
            *reason = { left }.take(needed).err().map(Obstacle::Room);
            if reason.is_none() {
                (left, next_start, is_alone) = (left - own, with_it, false);
            } else {
                let parked: u64 = self.parked.values().map(|parked| parked.0).sum();
                reclaim |= (left + Room::on_disk(parked)).take(needed).is_ok();
            }
            match (mem::replace(running, reason.is_none()), &reason) {
                (false, None) => effects.push_back(Effect::Blobs(Call::Expect(*job, blob.clone()))),
                (true, Some(_)) => effects.push_back(Effect::Blobs(Call::Park(blob.id))),
                _ => {}
            }
            *is_stored &= *running;
            *refused &= *running;
            if *refused {
                *reason = Some(Obstacle::MirrorsForInputs);
            }
        }
        if reclaim {
            self.give_way(effects);
        }
    }

    fn remove(&mut self, job: JobId) -> Option<Open> {
        self.changed = true;
        Some(self.open.remove(self.open.iter().position(|open| open.job == job)?))
    }
}
