//! Requests that wait for their input files, and the cache that keeps those.

use super::{
    Effect, Result, Worker,
    admission::Inputs,
    commits::Step,
    sessions::Caller,
    space::{Changes, Room, Spare, Storage, Upload, behind_inputs},
    waiting::unpacked,
};
use crate::{blobs::Call, state::record::Claim};
use sealrun_protocol::{
    Address, BlobId, JobId, PublicKeys,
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

    pub(super) fn say_lacking(&mut self, job: JobId, indexes: Vec<u16>) {
        if let Some(upload) = self.uploads.get(job).filter(|_| self.uploads.cache.is_pinned(job)) {
            self.sessions.send(upload.caller.session, WorkerMessage::Lacking(job, indexes));
        }
    }

    pub(super) fn name_members(&mut self, caller: Caller, known: &[Address]) {
        let is_news = self.journal.mirrors().map(PublicKeys::address).ne(known.iter().copied());
        if is_news && self.state.grant_of(caller.user).is_some() {
            let members = self.journal.mirrors().cloned().collect();
            self.sessions.send(caller.session, WorkerMessage::Members(members));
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
        if inputs == Inputs::Bad {
            // Their IDs recur, so false copies on the mirrors would stop every retry.
            self.drop_copies(request.inputs.iter().flat_map(|it| it.blob_ids()).collect())?;
        }
        self.admit(caller, request, false, inputs)
    }

    /// Otherwise one user could have another's result deleted by naming it as an input.
    pub(super) fn is_result(&self, blob: BlobId) -> bool {
        self.state.blobs.values().flatten().any(|&id| id == blob)
            || self.scheduler.jobs().any(|(_, active)| active.result_blobs().contains(&blob))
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
            _ => self.state.blobs.values().map(Vec::len).sum(),
        };
        // A result that is being stored may be one of those blobs already.
        blobs.max(self.scheduler.storing())
            + usize::from(self.commits.has_outcome() || self.journal.needs_this_disk())
    }

    /// The mirrors may have these, which the blob store does not keep there.
    pub(super) fn drop_strays(&mut self, strays: &[BlobId]) -> Result {
        self.drop_copies(
            strays.iter().copied().filter(|&it| !self.uploads.cache.contains(it)).collect(),
        )
    }

    /// They may belong to a copy that has taken over from this one, unless a later commit shows that
    /// none has. What the blob store keeps by then is spared.
    fn drop_copies(&mut self, mut strays: BTreeSet<BlobId>) -> Result {
        let open = self.scheduler.jobs().flat_map(|(_, it)| it.result_blobs());
        self.state
            .blobs
            .values()
            .flatten()
            .copied()
            .chain(open)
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
            self.uploads.park(job, self.state.clock.time_ms());
        }
        if self.uploads.cache.has_idle() || self.uploads.cache.is_untrimmed() {
            // An upload stops only some time after its grant has ended.
            self.uploads.cache.remove_revoked_uploads(|grant| self.state.is_live(grant));
            let left = self.room_left();
            let left = self.room_for_inputs(left);
            self.uploads.cache.trim(left, self.state.clock.time_ms());
        }
        self.uploads.note_change();
        Ok(())
    }

    /// The job will never start again, so its inputs are only cached once that is committed.
    pub(super) fn release_inputs(&mut self, job: JobId) {
        if self.uploads.cache.is_pinned(job) {
            self.after_commit(Step::Unpin(job));
        }
    }

    pub(super) fn unpin(&mut self, job: JobId, time_ms: u64) {
        self.uploads.cache.finish(job, time_ms);
        self.uploads.note_change();
        let known = self.state.jobs.get(&job).filter(|it| it.claim != Claim::GivenUp);
        if !known.is_some_and(|it| self.state.is_live(it.grant)) {
            self.uploads.cache.remove(job);
        }
    }

    pub(super) fn advance_uploads(&mut self) -> Result {
        self.schedule_uploads();
        if self.journal.is_moving_off_the_relay() {
            self.uploads.follow_move(self.journal.mirrors().map(PublicKeys::address).collect());
        }
        let Changes { unpinned, evicted } = self.uploads.cache.poll();
        self.effects.extend(unpinned.into_iter().map(Call::Park).map(Effect::Blobs));
        // The disk's room is freed at once, since no commit may be had while a task needs it.
        self.effects.extend(evicted.iter().copied().map(Call::Evict).map(Effect::Blobs));
        if evicted.is_empty() { Ok(()) } else { self.drop_strays(&evicted) }
    }

    /// A pool's take none of its disk, unless it has only one mirror.
    fn room_for_inputs(&self, left: Room) -> Room {
        let is_passing = !self.executor.keeps_files() && self.journal.mirrors().count() > 1;
        Room { disk: if is_passing { u64::MAX / 2 } else { left.disk }, ..left }
    }

    /// Gives uploads the room that accepted jobs leave.
    fn schedule_uploads(&mut self) {
        if !self.uploads.take_change() {
            return;
        }
        let left = self.room_left();
        let mut left = self.room_for_inputs(self.space.left_for_uploads(left));
        let for_result = |task: &str| self.space.need(task, &self.config.tasks).least.room;
        // Accepted inputs cannot give way, so each of their jobs must be sure of its result's room.
        let mut next_start =
            self.scheduler.unstarted_tasks().map(for_result).fold(Room::default(), Room::max);
        let mut is_alone = true;
        for (id, added) in self.uploads.cache.pinners() {
            let Some(job) = self.scheduler.get(&id) else { continue };
            let promised = self.space.promise_to(&id).room;
            left = left - (behind_inputs(for_result(job.task()), added) - promised);
            // The mirrors say what is left with each commit, and their last word may predate it.
            if self.state.jobs[&id].first_seq > self.journal.committed() {
                left = left - Room { disk: 0, mirrors: added };
            }
            next_start =
                next_start.max(if job.is_queued() { unpacked(job) } else { Room::default() });
            is_alone = false;
        }
        let jobs_lack_mirrors =
            self.space.are_mirrors_full() || self.space.is_short_on(Storage::Mirrors);
        let spare = Spare { left, next_start, is_alone, jobs_lack_mirrors };
        let time_ms = self.state.clock.time_ms();
        for (job, caller) in self.uploads.schedule(spare, for_result, time_ms, &mut self.effects) {
            self.sessions.send(caller.session, WorkerMessage::Lacking(job, Vec::new()));
        }
    }
}
