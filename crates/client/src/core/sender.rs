//! Stores large inputs on a quorum of a worker's mirrors, as that worker would store a result.

use sealrun_protocol::{
    Address, BlobId, Envelope, JobId, PublicKeys,
    blob::Shape,
    job::Blob,
    limits::PIECE_BYTES,
    quorum,
    route::{LinkEvent, Route},
};
use sealrun_transfer::{
    answer::ReadPieces,
    pieces::pieces,
    replicator::{Outgoing, Replicator, Reply, Sessions},
    wire::MAX_PUSHED_PIECES,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

/// Beyond 4 MiB, it is worth a round trip to ask what an earlier try has stored.
const RESUMED_PIECES: u32 = 32;
/// The others' answers then show that a holder is silent, and not the line.
const SURVEY_EVERY: Duration = Duration::from_secs(2);
/// The blobs that one survey asks about.
const SURVEYED: usize = 32;

pub struct Sender {
    replicator: Replicator,
    sessions: Sessions,
    jobs: BTreeMap<JobId, BTreeSet<BlobId>>,
    blobs: BTreeMap<BlobId, Sending>,
    /// Those that were last given to the replicator, and how many had keys.
    members: (Vec<Address>, usize),
    survey_at: Duration,
}

struct Sending {
    blob: Blob,
    jobs: Vec<JobId>,
    /// It never falls, although mirrors say nothing more of a blob once its worker has it.
    done_bytes: u64,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unknown,
    /// The worker could begin to pull it.
    Growing,
    Kept,
    Refused,
}

/// What a report has changed.
#[derive(Default)]
pub struct News {
    pub blobs: Vec<BlobId>,
    pub jobs: BTreeSet<JobId>,
}

/// Finds a sealed blob of a job.
pub trait OpenSpool: Fn(JobId, &Blob) -> Arc<dyn ReadPieces> {}

impl<F: Fn(JobId, &Blob) -> Arc<dyn ReadPieces>> OpenSpool for F {}

impl Sender {
    /// The sessions say under whose name the mirrors are to store the blobs.
    pub fn new(sessions: Sessions) -> Self {
        let (replicator, jobs, blobs, members, survey_at) = Default::default();
        Self { replicator, sessions, jobs, blobs, members, survey_at }
    }

    pub fn set_members(&mut self, members: Vec<Address>, known: Vec<PublicKeys>, now: Duration) {
        if (&members, known.len()) == (&self.members.0, self.members.1) {
            return;
        }
        self.members = (members.clone(), known.len());
        self.replicator.set_mirrors(&members, &[], now);
        let unheard = members.iter().filter(|&&it| known.iter().all(|keys| keys.address() != it));
        unheard.for_each(|&mirror| self.replicator.handle_absent(mirror));
        self.sessions.set_mirrors(known, &members);
    }

    /// From now on the job needs just these blobs stored. A repeat has the mirrors asked afresh.
    pub fn set(&mut self, job: JobId, blobs: Vec<Blob>, now: Duration) {
        let count = |blob: &Blob| Shape { len: blob.len }.pieces();
        let is_small = blobs.iter().map(count).sum::<u32>() <= RESUMED_PIECES;
        let ids = BTreeSet::from_iter(blobs.iter().map(|blob| blob.id));
        let before = self.jobs.remove(&job).unwrap_or_default();
        before.difference(&ids).for_each(|&id| self.leave(job, id));
        if self.blobs.is_empty() {
            self.survey_at = now + SURVEY_EVERY;
        }
        for (at, blob) in blobs.into_iter().enumerate() {
            let (id, worker) = (blob.id, self.sessions.supplies);
            if let Some(sending) = self.blobs.get_mut(&id) {
                sending.jobs.extend((!before.contains(&id)).then_some(job));
                if at < SURVEYED {
                    sending.stage = Stage::Unknown;
                    self.replicator.survey(id, now);
                }
                continue;
            }
            // Unless the worker has asked for a segment, it may have it cached.
            let is_new = is_small && (worker.is_some() || !blob.chunks.is_empty());
            self.replicator.track(id, count(&blob), is_new, now);
            self.replicator.set_awaited(id, true);
            self.replicator.set_local(id, pieces(0..count(&blob)));
            if let Some(worker) = worker.filter(|_| is_small) {
                self.replicator.pushes.add(id, Route::bulk(worker), now);
            }
            let jobs = vec![job];
            self.blobs.insert(id, Sending { blob, jobs, done_bytes: 0, stage: Stage::Unknown });
        }
        self.jobs.extend((!ids.is_empty()).then_some((job, ids)));
    }

    pub fn is_uploading(&self) -> bool {
        !self.blobs.is_empty()
    }

    /// `None` unless the job has blobs to store.
    pub fn unsent_bytes(&self, job: JobId) -> Option<u64> {
        let blobs = self.jobs.get(&job)?.iter().map(|id| &self.blobs[id]);
        Some(blobs.map(|it| it.blob.len - it.done_bytes).sum())
    }

    /// The mirrors keep what they have of it.
    pub fn stop(&mut self, job: JobId) {
        self.jobs.remove(&job).into_iter().flatten().for_each(|id| self.leave(job, id));
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) -> News {
        let mut news = News::default();
        match event {
            LinkEvent::Up => self.replicator.handle_reset(None, now),
            LinkEvent::Absent(mirror) => self.replicator.handle_absent(*mirror),
            LinkEvent::Delivery(delivery) => {
                match Envelope::decode(&delivery.head).ok().and_then(|it| self.sessions.open(it)) {
                    Some(Reply::Report(mirror, report)) => {
                        self.replicator.handle_report(mirror, &report, now);
                        report.holdings.iter().for_each(|it| self.note(it.blob, &mut news));
                    }
                    Some(Reply::Restarted(it)) => self.replicator.handle_reset(Some(it), now),
                    None => {}
                }
            }
            _ => {}
        }
        news
    }

    /// The jobs whose blobs a quorum has, with true, and those for which there is no room.
    pub fn ended(&self) -> impl Iterator<Item = (JobId, bool)> {
        self.jobs.iter().filter_map(|(&job, ids)| {
            let mut short = ids.iter().map(|&id| self.replicator.status(id)).filter(|it| !it.kept);
            short.next().map_or(Some((job, true)), |first| first.refused.then_some((job, false)))
        })
    }

    pub fn poll(&mut self, open: impl OpenSpool, now: Duration) -> Option<Outgoing> {
        if self.survey_at <= now {
            self.survey_at = now + SURVEY_EVERY;
            for mirror in self.replicator.unresponsive_mirrors() {
                self.sessions.close(mirror);
                self.replicator.handle_reset(Some(mirror), now);
            }
            self.blobs.keys().take(SURVEYED).for_each(|&id| self.replicator.survey(id, now));
        }
        let step = self.is_uploading().then(|| self.replicator.poll_step(now))??;
        let find = |id| {
            let Sending { blob, jobs, .. } = self.blobs.get(&id)?;
            jobs.last().map(|&job| open(job, blob))
        };
        Some(Outgoing::new(step, find, self.sessions.clone()))
    }

    pub fn timeout(&self) -> Option<Duration> {
        let first = self.replicator.poll_timeout().into_iter().chain([self.survey_at]).min();
        first.filter(|_| self.is_uploading())
    }

    fn note(&mut self, id: BlobId, news: &mut News) {
        let Some(Sending { blob, jobs, done_bytes, stage }) = self.blobs.get_mut(&id) else {
            return;
        };
        let (status, copied) = (self.replicator.status(id), self.replicator.copied_pieces(id));
        let bytes =
            blob.len.min((copied / quorum::size(self.members.0.len())) as u64 * PIECE_BYTES as u64);
        if bytes > *done_bytes {
            *done_bytes = bytes;
            news.jobs.extend(jobs.iter());
        }
        let new = if status.kept {
            Stage::Kept
        } else if status.refused {
            Stage::Refused
        } else if copied > 0 && (Shape { len: blob.len }).pieces() > MAX_PUSHED_PIECES {
            Stage::Growing
        } else {
            Stage::Unknown
        };
        news.blobs.extend((mem::replace(stage, new) != new && new != Stage::Unknown).then_some(id));
    }

    fn leave(&mut self, job: JobId, id: BlobId) {
        let jobs = &mut self.blobs.get_mut(&id).expect("a job needs it").jobs;
        jobs.retain(|&it| it != job);
        if jobs.is_empty() {
            self.blobs.remove(&id);
            self.replicator.untrack(id);
        }
    }
}
