//! The folder of a signed tree, which a crash left before this disk had its own copy.
//!
//! It may have the last copy of some segments, so those are sealed from it first. It is deleted
//! once a quorum of the mirrors has confirmed each segment to this process, or the result is deleted.
//! If a segment is nowhere, it is set aside.

use super::Disposable;
use crate::{
    blobs::{BlobEvent, Purpose, SegmentOp},
    machine::{Effect, Worker, commits::Step},
};
use sealrun_protocol::{JobId, job::Blob};
use sealrun_storage::Disk;
use sealrun_transfer::segment::Table;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Resuming {
    /// Those of ended jobs, until the folders have been listed.
    pub tables: BTreeMap<JobId, Vec<Table>>,
    jobs: BTreeMap<JobId, (Vec<Blob>, Stage)>,
}

enum Stage {
    /// Until the blob store has taken up the segments.
    Waiting(Vec<Table>),
    Sealing,
    Asked,
}

impl Resuming {
    pub(super) fn add(&mut self, job: JobId, segments: Vec<Blob>) {
        let tables = self.tables.remove(&job).unwrap_or_default();
        self.jobs.insert(job, (segments, Stage::Waiting(tables)));
    }
}

impl<D: Disk> Worker<D> {
    pub(in crate::machine) fn resume_on(&mut self, event: &BlobEvent) {
        let jobs = &mut self.outflows.resuming.jobs;
        match *event {
            // The blob store first says this after the sweep, when it knows every retained blob.
            BlobEvent::Returning(_) => {
                for (&job, (_, stage)) in jobs {
                    if let Stage::Waiting(tables) = stage {
                        let op = SegmentOp::Resume(std::mem::take(tables));
                        self.effects.push_back(Effect::Segments(job, op));
                        *stage = Stage::Sealing;
                    }
                }
            }
            BlobEvent::Kept(Purpose::Result(job)) if jobs.contains_key(&job) => {
                self.end_resuming(job, Effect::Discard(Disposable(job)))
            }
            BlobEvent::Lost(Purpose::Result(job))
                if jobs.contains_key(&job) && self.state.blobs.contains_key(&job) =>
            {
                self.end_resuming(job, Effect::Rescue(job))
            }
            _ => {}
        }
    }

    /// The folder has given all that it can.
    pub(in crate::machine) fn resumed(&mut self, job: JobId) {
        let Some((segments, stage)) = self.outflows.resuming.jobs.get_mut(&job) else { return };
        *stage = Stage::Asked;
        if self.state.blobs.contains_key(&job) {
            self.effects.push_back(Effect::Keep(Purpose::Result(job), segments.clone()));
        }
    }

    pub(in crate::machine) fn drop_folders_of_deleted_trees(&mut self) {
        let jobs = self.outflows.resuming.jobs.iter();
        let deleted = jobs.filter(|(job, (_, stage))| {
            matches!(stage, Stage::Asked) && !self.state.blobs.contains_key(job)
        });
        for job in Vec::from_iter(deleted.map(|(&job, _)| job)) {
            self.end_resuming(job, Effect::Discard(Disposable(job)));
        }
    }

    fn end_resuming(&mut self, job: JobId, fate: Effect) {
        self.outflows.resuming.jobs.remove(&job);
        self.effects.push_back(Effect::CloseSegments(job));
        self.after_commit(Step::Effect(fate));
    }
}
