//! Jobs that take other jobs' files as inputs.
//!
//! Such a job is out of the queue until each source has succeeded and its bytes are on this disk.
//! None of that is recorded, so a restart asks again. Only the start names the outcomes.
//!
//! | For each source | Needs |
//! |---|---|
//! | its signed outcome | nothing |
//! | the listing, and so the files' extent | every source to have succeeded, and a turn |
//! | the chunks of that extent | room for them, for the files and for the job's result |

mod asker;
mod files;
mod outcomes;
mod relayed;
mod seeker;
mod spares;
mod stages;
mod state;
mod turns;

use super::{
    admission::clip,
    gate::Obstacle,
    space::{Room, sealed},
};
use asker::{Asker, Slot};
use sealrun_protocol::{
    Address, BlobId, Hash, JobId,
    route::LinkCommand,
    source::{self, Permit, Source},
};
use state::{Held, Reach, Wanted};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};
use turns::{Line, Turns};

/// Outcomes, of up to 200 KiB, that wait in memory for their jobs' turns. Any more come twice.
const MAX_SPARE: usize = 512;
/// How a job's note begins when it fails for a source.
pub const BLAMES_A_SOURCE: &str = "it cannot take files from job";

#[derive(Default)]
pub struct Sources {
    pub asker: Asker,
    pub spares: spares::Spares,
    jobs: BTreeMap<JobId, Borrower>,
    turns: Turns,
    spare: BTreeSet<Slot>,
    /// Pairs of an unfinished job of this worker, and a job that waits for it.
    local: BTreeSet<(JobId, JobId)>,
    /// Jobs that may be able to go on, now and at the next recheck.
    due: BTreeSet<JobId>,
    stuck: BTreeMap<JobId, Obstacle>,
    /// Jobs that wait for a left request to reach this worker, or for its deadline.
    await_left: BTreeSet<JobId>,
    /// In a pool: those that wait for the source's worker.
    questions: BTreeMap<Slot, relayed::Question>,
}

struct Borrower {
    wanted: Vec<Wanted>,
    line: Option<Line>,
    /// Promised for the files and the result, while pieces are fetched and kept for it.
    room: Option<Room>,
    /// What its pieces and files need, if it has given up its turn for lack of that.
    oversize: Option<u64>,
    /// How many sources have been unpacked for this start.
    unpacked: usize,
    /// In a pool: the size and the holder of its largest source, and whether all have succeeded.
    largest: Option<(u64, Address)>,
    is_relayed: bool,
}

impl Sources {
    pub fn add(&mut self, job: JobId, sources: Vec<Source>) {
        let mut wanted = Vec::with_capacity(sources.len());
        for group in source::groups(&sources) {
            let (_, paths) = source::tree(group.iter().map(|it| Hash(it.job.0)));
            let indexes = wanted.len()..wanted.len() + group.len();
            let new = |(source, path)| Wanted::new(source, indexes.clone(), path);
            wanted.extend(group.iter().cloned().zip(paths).map(new));
        }
        let borrower = Borrower {
            wanted,
            line: None,
            room: None,
            oversize: None,
            unpacked: 0,
            largest: None,
            is_relayed: false,
        };
        self.jobs.insert(job, borrower);
    }

    /// One for each group of sources on another worker, in order.
    pub fn set_permits(&mut self, job: JobId, permits: &[Permit]) {
        let Some(Borrower { wanted, .. }) = self.jobs.get_mut(&job) else { return };
        let groups = wanted.chunk_by_mut(|a, b| a.group == b.group);
        for (group, new) in groups.filter(|it| it[0].source.permit.is_some()).zip(permits) {
            // A voucher is of no use without the key that made it.
            for it in group {
                (it.source.permit, it.source.voucher, it.clue) = (Some(*new), None, None);
            }
        }
    }

    pub fn has(&self, job: &JobId) -> bool {
        self.jobs.contains_key(job)
    }

    pub fn are_ready(&self, job: &JobId) -> bool {
        self.jobs.get(job).is_none_or(|it| it.is_relayed || it.wanted.iter().all(Wanted::is_ready))
    }

    pub fn digests(&self, job: &JobId) -> Option<Vec<Hash>> {
        let mut named = self.groups(job).filter(|it| !it[0].is_inputs()).peekable();
        named.peek()?;
        let digests = |group: &[Wanted]| {
            Option::<Vec<_>>::from_iter(group.iter().map(|it| Some(it.held()?.digest)))
        };
        named.map(|group| Some(source::tree(digests(group)?.into_iter()).0)).collect()
    }

    /// What the job's files take once they are unpacked.
    pub fn file_room(&self, job: &JobId) -> Room {
        let extents = self.wanted(job).filter_map(Wanted::extent);
        Room::on_disk(extents.map(|it| sealed(it.file_bytes)).sum())
    }

    /// The most that it may have to fetch back of this worker's own results.
    pub fn own_room(&self, job: &JobId) -> Room {
        Room::on_disk(self.wanted(job).map(Wanted::own_bytes).sum())
    }

    /// What a job that has fetched pieces is promised for its inputs as files, and for its result.
    pub fn room_to_start(&self, job: &JobId) -> Room {
        self.jobs.get(job).and_then(|it| it.room).unwrap_or_default()
    }

    /// What is owed to a job that has not started.
    pub fn promise(&self, job: &JobId) -> Room {
        let Some(room) = self.jobs.get(job).and_then(|it| it.room) else { return Room::default() };
        room + Room::on_disk(self.wanted(job).map(Wanted::bytes_to_fetch).sum())
    }

    /// The pieces that unfinished jobs may have on this disk.
    pub fn copies(&self) -> impl Iterator<Item = BlobId> {
        self.jobs.values().flat_map(|it| &it.wanted).filter_map(Wanted::copy)
    }

    /// The job's outcome is committed.
    pub fn note_ended(&mut self, job: JobId) {
        for id in [job, job.short()] {
            let waiting = (id, JobId([0; 32]))..=(id, JobId([u8::MAX; 32]));
            self.due.extend(self.local.extract_if(waiting, |_| true).map(|(_, job)| job));
        }
    }

    pub fn needs_rechecks(&self) -> bool {
        !self.stuck.is_empty()
            || !self.spares.is_empty()
            || !self.await_left.is_empty()
            || self.asker.lookups().next().is_some()
    }

    pub fn poll_timeout(&self, tick: Duration) -> Option<Duration> {
        if self.due.is_empty() { self.asker.poll_timeout() } else { Some(tick) }
    }

    pub fn recheck(&mut self) -> impl Iterator<Item = LinkCommand> {
        self.due.extend(mem::take(&mut self.stuck).into_keys());
        self.due.append(&mut self.await_left);
        self.asker.lookups()
    }

    /// What any job lacks that its sources cannot give.
    pub fn obstacle(&self) -> Option<&Obstacle> {
        self.stuck.values().next()
    }

    /// The jobs whose files do not fit on the disk, and the bytes that each needs.
    pub fn cramped(&self) -> impl Iterator<Item = (JobId, u64)> {
        self.stuck.iter().filter_map(|(&job, why)| match why {
            Obstacle::Room(shortfall) => Some((job, shortfall.needed)),
            Obstacle::DiskTooSmall(bytes) => Some((job, bytes.as_u64())),
            _ => None,
        })
    }

    pub fn obstacle_of(&self, job: &JobId) -> Option<Obstacle> {
        let unended = self.wanted(job).position(|it| !it.has_succeeded());
        let index = unended.or_else(|| self.wanted(job).position(|it| !it.is_ready()))?;
        let Source { worker, job: source, permit, .. } = self.jobs[job].wanted[index].source;
        if let Some(why) = self.stuck.get(job) {
            return Some(why.clone());
        }
        let late = &self.jobs[job].wanted[index];
        let why = match self.asker.obstacle((*job, index)) {
            _ if permit.is_some() && late.held().is_none() && self.asker.is_absent(worker) => {
                Obstacle::SourceOff(source)
            }
            _ if late.is_inputs() => return Some(Obstacle::InputsFromPool),
            _ if unended.is_none() => Obstacle::SourceFiles(source),
            Some(why) => Obstacle::SourceHeld(clip(why.into())),
            None => Obstacle::SourceUnfinished(source),
        };
        let count = |counts: fn(&Wanted) -> bool| -> usize {
            let named = self.wanted(job).filter(|it| !it.is_inputs() && counts(it));
            named.map(|it| it.source.files.len()).sum()
        };
        let ready = count(if unended.is_some() { Wanted::has_succeeded } else { Wanted::is_ready });
        Some(match (count(|_| true), late.source.files.keys().next()) {
            (all @ 2.., Some(late)) => {
                Obstacle::Sources { why: why.into(), late: late.clone(), ready, all }
            }
            _ => why,
        })
    }

    /// For a job that has no turn yet. Only its own worker's outcomes are cheap to read again.
    fn set_aside(&mut self, slot: Slot) {
        let Some(held) = self.held(slot) else { return };
        let (is_small, is_own) = (held.lender.is_none(), self.at(slot).source.permit.is_none());
        let has_room = self.spare.len() < MAX_SPARE || self.spare.contains(&slot);
        if is_own || !has_room {
            self.at(slot).stage = Reach::Succeeded;
        } else {
            self.spare.insert(slot);
        }
        // A loan of pieces is kept up to date.
        if is_small || !has_room {
            self.asker.stop(slot);
        }
    }

    fn wanted(&self, job: &JobId) -> impl Iterator<Item = &Wanted> {
        self.jobs.get(job).into_iter().flat_map(|it| &it.wanted)
    }

    fn groups(&self, job: &JobId) -> impl Iterator<Item = &[Wanted]> {
        self.jobs.get(job).into_iter().flat_map(|it| it.wanted.chunk_by(|a, b| a.group == b.group))
    }

    fn at(&mut self, (job, index): Slot) -> &mut Wanted {
        &mut self.jobs.get_mut(&job).expect("it has sources").wanted[index]
    }

    fn held(&mut self, (job, index): Slot) -> Option<&mut Held> {
        let Reach::Held(held) = &mut self.jobs.get_mut(&job)?.wanted[index].stage else {
            return None;
        };
        Some(held)
    }
}
