//! Stores large inputs on a quorum of a worker's mirrors, as that worker would store a result.

use super::{Members, NotLeft, Step};
use sealrun_protocol::{
    Address, Envelope, Identity, JobId, Rng, blob::Shape, job::Blob, left::Limit, route::LinkEvent,
};
use sealrun_transfer::{
    answer::ReadPieces,
    pieces::pieces,
    replicator::{Outgoing, Replicator, Reply, Sessions},
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Beyond 4 MiB, it is worth a round trip to ask what an earlier try has stored.
const RESUMED_PIECES: u32 = 32;
/// The others' answers then show that a holder is silent, and not the line.
const SURVEY_EVERY: Duration = Duration::from_secs(2);

pub struct Inputs {
    replicator: Replicator,
    sessions: Sessions,
    blobs: BTreeMap<JobId, Blob>,
    /// Those that were last given to the replicator, and how many had keys.
    members: (Vec<Address>, usize),
    survey_at: Duration,
    now: Duration,
}

impl Inputs {
    pub fn new(user: Arc<Identity>, worker: Address, rng: Rng) -> Self {
        let mut sessions = Sessions::new(user, rng);
        sessions.left_for = Some(worker);
        let (replicator, blobs, members, survey_at, now) = Default::default();
        Self { replicator, sessions, blobs, members, survey_at, now }
    }

    pub fn set_members(&mut self, Members { sets, keys, .. }: &Members, now: Duration) {
        let members = sets.last().cloned().unwrap_or_default();
        let known = Vec::from_iter(members.iter().filter_map(|it| keys.get(it).cloned()));
        if (&members, known.len()) == (&self.members.0, self.members.1) {
            return;
        }
        self.members = (members.clone(), known.len());
        self.replicator.set_mirrors(&members, &[], now);
        self.sessions.set_mirrors(known, &members);
        let unheard = members.into_iter().filter(|mirror| !keys.contains_key(mirror));
        unheard.for_each(|mirror| self.replicator.handle_absent(mirror));
    }

    pub fn start(&mut self, job: JobId, blob: &Blob, now: Duration) {
        let count = Shape { len: blob.len }.pieces();
        self.replicator.track(blob.id, count, count <= RESUMED_PIECES, now);
        self.replicator.set_awaited(blob.id, true);
        self.replicator.set_local(blob.id, pieces(0..count));
        if self.blobs.is_empty() {
            self.survey_at = now + SURVEY_EVERY;
        }
        self.blobs.insert(job, blob.clone());
    }

    pub fn is_uploading(&self) -> bool {
        !self.blobs.is_empty()
    }

    /// The mirrors keep what they have of it.
    pub fn stop(&mut self, job: JobId) {
        if let Some(blob) = self.blobs.remove(&job) {
            self.replicator.forget(blob.id, self.now);
        }
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        self.now = now;
        match event {
            LinkEvent::Up => self.replicator.handle_reset(None, now),
            LinkEvent::Absent(mirror) => self.replicator.handle_absent(*mirror),
            LinkEvent::Delivery(delivery) => {
                match Envelope::decode(&delivery.head).ok().and_then(|it| self.sessions.open(it)) {
                    Some(Reply::Report(mirror, report)) => {
                        self.replicator.handle_report(mirror, &report, now);
                    }
                    Some(Reply::Restarted(it)) => self.replicator.handle_reset(Some(it), now),
                    None => {}
                }
            }
            _ => {}
        }
    }

    pub fn ended(&self) -> impl Iterator<Item = (JobId, Step, Result<(), NotLeft>)> {
        self.blobs.iter().filter_map(|(&job, blob)| {
            let status = self.replicator.status(blob.id);
            let result = if status.kept { Ok(()) } else { Err(NotLeft::Full(Limit::Room)) };
            (status.kept || status.refused).then_some((job, Step::Upload, result))
        })
    }

    pub fn poll(
        &mut self,
        open: impl Fn(&Blob) -> Option<Arc<dyn ReadPieces>>,
        now: Duration,
    ) -> Option<Outgoing> {
        self.now = now;
        if self.survey_at <= now {
            self.survey_at = now + SURVEY_EVERY;
            for mirror in self.replicator.unresponsive_mirrors() {
                self.sessions.close(mirror);
                self.replicator.handle_reset(Some(mirror), now);
            }
            self.blobs.values().for_each(|blob| self.replicator.survey(blob.id, now));
        }
        let step = self.replicator.poll_step(now)?;
        let find = |id| open(self.blobs.values().find(|blob| blob.id == id)?);
        Some(Outgoing::new(step, find, self.sessions.clone()))
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.replicator.poll_timeout().into_iter().chain([self.survey_at]).min()
    }
}
