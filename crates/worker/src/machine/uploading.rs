//! Requests that wait for their input files.

use super::{
    Effect, Result, Worker,
    admission::Inputs,
    commits::Step,
    space::{Room, Spare, Storage, Upload, behind_inputs},
    waiting::unpacked,
};
use crate::blobs::Call;
use sealrun_protocol::{
    BlobId, JobId, PublicKeys,
    job::Blob,
    message::{Wait, WorkerMessage},
};
use sealrun_storage::Disk;
use std::collections::BTreeSet;

impl<D: Disk> Worker<D> {
    pub(super) fn expect_upload(&mut self, job: JobId, upload: Upload) {
        let session = upload.caller.session;
        let is_taken = self.uploads.expect(job, upload, self.now.tick, &mut self.effects);
        let why = if is_taken { Wait::Inputs } else { Wait::Busy };
        self.sessions.send(session, WorkerMessage::NotNow(job, why));
        if let Some(reason) = self.uploads.reason_of(job) {
            self.sessions.send(session, WorkerMessage::Waiting(job, reason.to_string()));
        }
    }

    /// Judges a request again, now that its inputs are stored, rejected or too late.
    pub(super) fn upload_ended(&mut self, job: JobId, inputs: Inputs) -> Result {
        let Some(Upload { caller, request, .. }) = self.uploads.get(job).cloned() else {
            return Ok(());
        };
        if inputs == Inputs::Stored {
            self.uploads.note_stored(job);
            // It was paused just then, so the mirrors may drop it. It is stored anew when it goes on.
            if !self.uploads.is_stored(job) {
                return Ok(());
            }
        }
        self.admit(caller, request, false, inputs)
    }

    /// Otherwise one user could have another's blob deleted by naming it as an input.
    pub(super) fn blob_is_taken(&self, job: JobId, blob: &Blob) -> bool {
        self.uploads.has_rival(job, blob.id, |ms| self.state.has_passed(ms))
            || self.state.blobs.values().any(|&id| id == blob.id)
            || self.scheduler.jobs().any(|(_, active)| active.holds(blob.id))
    }

    /// What is not known to have all its copies. After a start or a change of members,
    /// that is every large result until the mirrors have reported.
    pub(super) fn short_of_copies(&self) -> usize {
        // Before it has read its journal, 0 would say that a disk can go.
        if !self.serving {
            return 1;
        }
        let members = self.journal.mirrors().map(PublicKeys::address);
        let blobs = match &self.space.short_of_copies {
            Some((counted, count)) if members.eq(counted.iter().copied()) => *count,
            _ => self.state.blobs.len(),
        };
        // A result that is being stored may be one of those blobs already.
        blobs.max(self.scheduler.storing())
            + usize::from(self.commits.has_outcome() || self.journal.needs_this_disk())
    }

    /// The mirrors may have these, which the blob store does not keep there. They may belong to a
    /// copy that has taken over from this one, unless a later commit shows that none has.
    pub(super) fn drop_strays(&mut self, strays: &[BlobId]) -> Result {
        let mut strays = BTreeSet::from_iter(strays.iter().copied());
        let open = self.scheduler.jobs().flat_map(|(_, it)| [it.upload, it.result_blob()]);
        self.state
            .blobs
            .values()
            .copied()
            .chain(open.flatten())
            .for_each(|it| _ = strays.remove(&it));
        if !strays.is_empty() {
            self.reserve(0)?;
            let drop = Call::DropStrays(strays.into_iter().collect());
            self.after_commit(Step::Effect(Effect::Blobs(drop)));
        }
        Ok(())
    }

    pub(super) fn expire_uploads(&mut self) -> Result {
        for (job, is_late) in self.uploads.overdue(|ms| self.state.has_passed(ms), self.now.tick) {
            if is_late {
                self.upload_ended(job, Inputs::Unseen)?;
            }
            self.uploads.park(job, self.now.tick, &mut self.effects);
        }
        self.uploads.expire_parked(self.now.tick, &mut self.effects);
        Ok(())
    }

    /// Gives uploads the room that accepted jobs leave.
    pub(super) fn schedule_uploads(&mut self) {
        if !self.uploads.take_change() {
            return;
        }
        let left = self.room_left();
        let mut left = self.space.left_for_uploads(left);
        let for_result = |task: &str| self.space.need(task, &self.config.tasks).least.room;
        // Accepted inputs cannot give way, so each of their jobs must be sure of its result's room.
        let mut next_start =
            self.scheduler.unstarted_tasks().map(for_result).fold(Room::default(), Room::max);
        let mut is_alone = true;
        for (id, job) in self.scheduler.jobs_with_uploads() {
            let promised = self.space.promise_to(&id).room;
            left = left - (behind_inputs(for_result(job.task()), unpacked(job).disk) - promised);
            // The mirrors say what is left with each commit, and their last word may predate it.
            if self.state.jobs[&id].first_seq > self.journal.committed() {
                left = left - Room { disk: 0, mirrors: unpacked(job).disk };
            }
            next_start =
                next_start.max(if job.is_queued() { unpacked(job) } else { Room::default() });
            is_alone = false;
        }
        let jobs_lack_mirrors =
            self.space.are_mirrors_full() || self.space.is_short_on(Storage::Mirrors);
        let spare = Spare { left, next_start, is_alone, jobs_lack_mirrors };
        self.uploads.schedule(spare, for_result, &mut self.effects);
    }
}
