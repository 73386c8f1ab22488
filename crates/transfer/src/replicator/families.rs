//! The segments of a result that is being stored. They choose their holders as one blob would.
//!
//! Alone, each is too small to be worth waiting for, and a holder's short stall would move them all.

use sealrun_protocol::{BlobId, JobId};
use std::collections::BTreeMap;

/// Only so many are weighed, which bounds the work of placing one.
const WEIGHED: usize = 64;

#[derive(Default)]
pub struct Families {
    job_of: BTreeMap<BlobId, JobId>,
    /// Oldest first.
    members: BTreeMap<JobId, Vec<BlobId>>,
}

impl Families {
    /// It need not be tracked yet.
    pub fn join(&mut self, blob: BlobId, job: JobId) {
        if self.job_of.insert(blob, job).is_none() {
            self.members.entry(job).or_default().push(blob);
        }
    }

    pub fn leave(&mut self, blob: BlobId) {
        let Some(job) = self.job_of.remove(&blob) else { return };
        let members = self.members.entry(job).or_default();
        members.retain(|&member| member != blob);
        if members.is_empty() {
            self.members.remove(&job);
        }
    }

    pub(super) fn has(&self, blob: BlobId) -> bool {
        self.job_of.contains_key(&blob)
    }

    /// The blob and those just before it, which are sent first. It is alone if it has no family.
    pub(super) fn kin<'a>(&'a self, blob: &'a BlobId) -> &'a [BlobId] {
        let Some(all) = self.job_of.get(blob).map(|job| &self.members[job]) else {
            return std::slice::from_ref(blob);
        };
        let end = all
            .iter()
            .rposition(|it| it == blob)
            .map_or(0, |at| at + 1)
            .max(WEIGHED)
            .min(all.len());
        &all[end.saturating_sub(WEIGHED)..end]
    }

    /// What stands for the blob when holders are drawn.
    pub(super) fn name(&self, blob: BlobId) -> BlobId {
        self.job_of
            .get(&blob)
            .map_or(blob, |job| BlobId(*job.0.first_chunk().expect("it is longer")))
    }
}
