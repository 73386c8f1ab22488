//! Input files on their way to the worker.
//!
//! An upload runs only while it fits in the room that accepted jobs leave, and pins its blobs in
//! the [`Cache`] only while it runs. Its bytes outlive its request, until their room is needed.

use super::{Cache, Names, Room, sealed};
use crate::blobs::{Call, Purpose};
use crate::machine::{Effect, gate::Obstacle, sessions::Caller};
use sealrun_protocol::{
    Address, BlobId, JobId,
    job::{Payload, VerifiedRequest},
    timers::ABANDONED_AFTER,
};
use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    time::Duration,
};

const MAX_UPLOADS: usize = 512;
/// An upload takes several round trips however small it is, so a far user needs many at once.
const MAX_UPLOADS_PER_USER: usize = 128;

type Effects = VecDeque<Effect>;

/// A request that waits for its input files. Nothing is recorded of it yet.
#[derive(Clone)]
pub struct Upload {
    pub caller: Caller,
    pub request: VerifiedRequest,
    pub names: Names,
}

#[derive(Default)]
pub struct Uploads {
    /// Oldest first.
    open: Vec<Open>,
    pub cache: Cache,
    /// Something has happened that may let another upload run.
    changed: bool,
    /// How often any has begun to run.
    runs: u32,
    members_in_move: Vec<Address>,
}

struct Open {
    job: JobId,
    upload: Upload,
    running: bool,
    /// The number of its last run. What an earlier one stored may have been dropped since.
    run: u32,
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

impl Upload {
    fn inputs(&self) -> &Payload {
        self.request.inputs.as_ref().expect("it names blobs")
    }

    fn expect(&self, run: u32) -> Effect {
        let purpose = Purpose::Inputs(self.request.job(), run);
        Effect::Blobs(Call::Expect(purpose, self.request.user, self.inputs().blobs()))
    }
}

impl Open {
    fn is_bringing(&self, blob: BlobId) -> bool {
        self.running && self.upload.names.ids().any(|id| id == blob)
    }
}

impl Uploads {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn first_reason(&self) -> Option<&Obstacle> {
        self.open.iter().find_map(|open| open.reason.as_ref())
    }

    /// The request has been decided, and its job takes over the pins.
    pub fn take(&mut self, job: JobId) {
        self.changed = true;
        self.open.retain(|open| open.job != job);
    }

    pub fn note_received(&mut self, blob: BlobId, bytes: u64, tick: Duration) {
        self.cache.note_received(blob, bytes);
        self.open.iter_mut().filter(|it| it.is_bringing(blob)).for_each(|it| it.heard_at = tick);
    }

    pub fn is_last_run(&self, job: JobId, run: u32) -> bool {
        self.open.iter().any(|open| open.job == job && open.run == run)
    }

    pub fn note_stored(&mut self, job: JobId) {
        self.open.iter_mut().filter(|it| it.job == job).for_each(|it| it.is_stored = it.running);
    }

    pub fn is_stored(&self, job: JobId) -> bool {
        self.open.iter().any(|open| open.job == job && open.is_stored)
    }

    pub fn note_refused(&mut self, blob: BlobId) {
        for open in self.open.iter_mut().filter(|it| it.is_bringing(blob)) {
            self.changed |= !mem::replace(&mut open.refused, true);
        }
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

    /// Returns false if there are too many.
    pub fn expect(
        &mut self,
        job: JobId,
        upload: Upload,
        tick: Duration,
        effects: &mut Effects,
    ) -> bool {
        let user = upload.caller.user;
        if let Some(known) = self.open.iter_mut().find(|open| open.job == job) {
            effects.extend(known.running.then(|| upload.expect(known.run)));
            (known.upload, known.heard_at) = (upload, tick);
            return true;
        }
        let mine = self.open.iter().filter(|other| other.upload.caller.user == user).count();
        if mine >= MAX_UPLOADS_PER_USER || self.open.len() >= MAX_UPLOADS {
            return false;
        }
        self.open.push(Open {
            job,
            upload,
            running: false,
            run: 0,
            is_stored: false,
            refused: false,
            reason: None,
            heard_at: tick,
        });
        self.changed = true;
        true
    }

    /// The request will not be accepted, or not now. What it has uploaded stays.
    pub fn park(&mut self, job: JobId, time_ms: u64) {
        if self.get(job).is_some() {
            self.take(job);
            self.cache.park(job, time_ms);
        }
    }

    /// The requests whose clients have gone or whose deadlines have passed, and true for the latter.
    pub fn overdue(&self, has_passed: impl Fn(u64) -> bool, tick: Duration) -> Vec<(JobId, bool)> {
        let is_late = |open: &Open| has_passed(open.upload.request.deadline_ms);
        let over =
            self.open.iter().filter(|it| is_late(it) || tick >= it.heard_at + ABANDONED_AFTER);
        over.map(|open| (open.job, is_late(open))).collect()
    }

    /// Whoever lacks room gets that of idle blobs, and last of all that of uploads which are waiting.
    pub fn give_way(&mut self) {
        let wanted = self.open.iter().flat_map(|open| open.upload.names.ids()).collect();
        self.changed |= self.cache.clear(&wanted) || self.cache.clear(&BTreeSet::new());
    }

    /// Call it throughout a move. Nothing carries an idle input to the new `members`, so the old ones
    /// would keep it for them. What comes after their change is on the new ones, and stays.
    pub fn follow_move(&mut self, members: Vec<Address>) {
        if mem::replace(&mut self.members_in_move, members) != self.members_in_move {
            self.cache.leave_behind();
        }
        self.cache.evict_left_behind();
    }

    /// Runs the uploads that fit in `left`, oldest first, and pauses the others. They leave room for
    /// the largest `next_start`, and for their own jobs' results. Returns those that it has paused.
    pub fn schedule(
        &mut self,
        spare: Spare,
        for_result: impl Fn(&str) -> Room,
        time_ms: u64,
        effects: &mut Effects,
    ) -> Vec<(JobId, Caller)> {
        let Spare { mut left, mut next_start, mut is_alone, jobs_lack_mirrors } = spare;
        let (mut reclaim, mut idle, mut paused) = (false, None, Vec::new());
        let cache = &mut self.cache;
        for Open { job, upload, running, run, is_stored, refused, reason, .. } in &mut self.open {
            let with_it = next_start.max(Room::on_disk(sealed(upload.inputs().size())));
            let rest = cache.needs(*job, &upload.names);
            let result = upload.request.task().map(&for_result).unwrap_or_default();
            let own = rest + behind_inputs(result, rest.mirrors);
            // A lone upload may take more than half, or it would never run.
            let mut needed = with_it + if is_alone { rest + result } else { own };
            // Mirrors promise a blob all its room at its first piece, so this one may have had it.
            if *running && !*refused && !jobs_lack_mirrors {
                needed.mirrors = 0;
            }
            *reason = { left }.take(needed).err().map(Obstacle::Room);
            match (mem::replace(running, reason.is_none()), &reason) {
                (false, None) => {
                    cache.pin(*job, upload.names.clone());
                    self.runs = self.runs.wrapping_add(1);
                    *run = self.runs;
                    effects.push_back(upload.expect(*run));
                    idle = None;
                }
                (true, Some(_)) => {
                    cache.park(*job, time_ms);
                    paused.push((*job, upload.caller));
                    idle = None;
                }
                _ => {}
            }
            if *running {
                (left, next_start, is_alone) = (left - own, with_it, false);
            } else {
                let idle = *idle.get_or_insert_with(|| cache.idle_room());
                reclaim |= (left + cache.reclaimable_for(idle, &upload.names)).holds(needed);
            }
            *is_stored &= *running;
            *refused &= *running;
            if *refused {
                (*reason, reclaim) = (Some(Obstacle::MirrorsForInputs), true);
            }
        }
        if reclaim {
            self.give_way();
        }
        paused
    }
}
