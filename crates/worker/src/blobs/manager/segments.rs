//! The segments of unfinished jobs.
//!
//! The job's folder has all that matters of them. So this disk may lack one, and is not repaired unasked.
//! The job hears how each fares on the mirrors, and seals anew what is lost.

use super::{BlobEvent, Entry, Manager};
use crate::blobs::Copies;
use sealrun_protocol::{BlobId, JobId, job::Blob, timers::REVIEW_EVERY};
use sealrun_transfer::replicator::CopyStatus;
use std::time::Duration;

pub struct Segment {
    job: JobId,
    /// Its task is still running.
    pub is_early: bool,
    /// See [`Call::Complete`](super::Call::Complete).
    is_completing: bool,
    said: Option<Copies>,
    /// Since when the mirrors that answer cannot complete it among themselves.
    lacking_since: Option<Duration>,
}

impl Entry {
    pub(super) fn is_completing(&self) -> bool {
        self.segment.as_ref().is_some_and(|segment| segment.is_completing)
    }
}

impl Manager {
    pub(super) fn keep_segment(&mut self, job: JobId, blob: Blob, is_early: bool) {
        let id = blob.id;
        if self.adopt(blob, false).is_none() {
            return self.emit(BlobEvent::Segment(job, id, Copies::Lost));
        }
        self.returning.remove(&id);
        self.stop_filling(id);
        self.replicator.set_early(id, is_early);
        if !is_early && self.entries[&id].segment.as_ref().is_some_and(|it| it.is_early) {
            // It may have lain there for days, and only now can the folder still replace it.
            let of_job = u64::from_be_bytes(*job.0.first_chunk().expect("an ID is longer"));
            let run = *self.run.get_or_insert_with(|| self.rng.u64());
            self.replicator.set_reread(id, Some(run ^ of_job), self.now);
        }
        let is_completing = self.entries[&id].is_completing();
        let segment = Segment { job, is_early, is_completing, said: None, lacking_since: None };
        self.update(id, |entry| (entry.segment, entry.is_new_result) = (Some(segment), false));
    }

    pub(super) fn complete_segment(&mut self, id: BlobId) {
        self.update(id, |entry| entry.segment.iter_mut().for_each(|it| it.is_completing = true));
    }

    /// From now on it is a blob like any other.
    pub(super) fn end_segment(&mut self, id: BlobId) {
        if self.entries.get(&id).is_some_and(|entry| entry.segment.is_some()) {
            self.replicator.set_early(id, false);
            self.replicator.set_reread(id, None, self.now);
            self.replicator.families.leave(id);
            self.update(id, |entry| (entry.segment, entry.missed_at) = (None, None));
        }
    }

    pub(super) fn watch_segment(&mut self, id: BlobId, status: CopyStatus) {
        let entry = self.entries.get_mut(&id).expect("it is a segment");
        let (is_whole, now) = (entry.is_whole(), self.now);
        let segment = entry.segment.as_mut().expect("it is a segment");
        segment.is_completing &= !is_whole;
        if segment.is_completing && status.recoverable {
            self.to_repair.insert(id);
        }
        if status.kept || !is_whole {
            self.replicator.prefer_fetches(id);
        }
        let is_lacking =
            !is_whole && !status.kept && (!status.recoverable || self.replicator.needs_sending(id));
        if !is_lacking {
            segment.lacking_since = None;
        }
        // Silence shows nothing: a broken line must not cost a day's upload.
        let is_lost = is_lacking
            && (status.all_answered && !status.recoverable
                || status.members_answered
                    && now >= *segment.lacking_since.get_or_insert(now) + REVIEW_EVERY);
        let copies = match (status.kept, is_lost) {
            (true, _) => Copies::Kept,
            (false, true) => Copies::Lost,
            (false, false) => Copies::Short,
        };
        if segment.said.replace(copies) != Some(copies) {
            let event = BlobEvent::Segment(segment.job, id, copies);
            self.emit(event);
        }
        if is_lost {
            self.settle(id);
        }
    }
}
