//! What a blob's state calls for: answering jobs, and filling the disk.

use super::{BlobEvent, Call, Manager, Operation, Output, Purpose, Unpack, not_unpacked};
use sealrun_archive::Error;
use sealrun_protocol::{BlobId, blob::Shape, timers::REVIEW_EVERY};
use sealrun_transfer::{
    download::{Batch, Download},
    pieces::{Pieces, covers},
    wire::MAX_PUSHED_PIECES,
};
use std::{io::ErrorKind, mem};

/// Repairs at once, apart from those that a job is waiting for.
const REPAIRS: usize = 4;
/// After so many failures in a row, a repair may need a new file.
const FAILED_STORES: u32 = 5;

impl Manager {
    /// Does whatever a blob's state now allows.
    pub(super) fn go_on(&mut self, id: BlobId) {
        if self.is_passing(id) {
            return self.watch_passing(id);
        }
        self.end_passing(id);
        self.resume_supply(id);
        self.follow_result(id);
        let can_regain = !self.chunks_to_regain(id).is_empty();
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| !entry.parked) else { return };
        if entry.blob.is_none() || entry.local.is_none() {
            return;
        }
        let (is_whole, now) = (entry.is_whole(), self.now);
        entry.was_incomplete |= !is_whole;
        if is_whole {
            (entry.upload, entry.was_kept, entry.missed_at) = (false, true, None);
            self.returning.remove(&id);
        } else if !entry.upload && entry.missed_at.is_none() {
            entry.missed_at = Some(now);
            self.replicator.survey(id, now);
        }
        let status = self.replicator.status(id);
        self.update_groups(id);
        let entry = self.entries.get_mut(&id).expect("it was there just now");
        self.replicator.set_awaited(
            id,
            entry.is_awaited() || entry.segment.is_some() || self.recounting.is_some(),
        );
        if status.refused && entry.is_input && !entry.waiting.is_empty() {
            self.outputs.push_back(Output::Worker(BlobEvent::Refused(id)));
        }
        if let Some(unsettled) = self.unsettled.as_mut().filter(|_| status.kept) {
            unsettled.remove(&id);
        }
        if entry.segment.is_some() {
            return self.watch_segment(id, status);
        }
        let patience_over = entry.missed_at.is_some_and(|at| now >= at + REVIEW_EVERY);
        if is_whole {
            entry.take_unpacks().into_iter().for_each(|unpack| self.unpack(unpack));
            self.stop_filling(id);
            self.note_whole(id, status.kept);
        } else if entry.upload {
            self.await_supply(id);
        } else if !entry.picked.is_empty() && entry.has(&entry.picked) {
            entry.take_unpacks().into_iter().for_each(|unpack| self.unpack(unpack));
            self.go_on(id);
        } else if status.recoverable && entry.unpacks.iter().any(|it| it.pick.is_none()) {
            self.fill(id);
        } else if status.recoverable {
            self.returning.insert(id, entry.missing_bytes());
            self.to_repair.insert(id);
            // Its copy here may have to wait, and none can be sent until then.
            if !entry.is_new_result {
                self.replicator.prefer_fetches(id);
            }
            if !entry.picked.is_empty() || !entry.unpacks.is_empty() && self.may_repair(id) {
                self.fill(id);
            }
        } else if !entry.has_unread
            && !can_regain
            && (status.all_answered || (status.quorum_answered && patience_over))
        {
            self.give_up(id);
        } else {
            self.to_repair.extend(can_regain.then_some(id));
            for purpose in entry.waiting.iter().filter(|_| patience_over) {
                if let &Purpose::Result(job) = purpose {
                    self.outputs.push_back(Output::Worker(BlobEvent::Missing(job)));
                }
            }
        }
    }

    pub(super) fn start_repairs(&mut self) {
        while !self.to_repair.is_empty()
            && self.repairs().count() < REPAIRS
            && let Some(&id) = self.to_repair.iter().find(|&&id| self.may_repair(id))
        {
            self.to_repair.remove(&id);
            self.fill(id);
        }
    }

    pub(super) fn repairs(&self) -> impl Iterator<Item = BlobId> {
        self.fills.repairs().filter(|id| !self.loans.contains_key(id))
    }

    pub(super) fn fill(&mut self, id: BlobId) {
        self.open_fill(id);
        self.fills.pull_from(id, self.replicator.mirrors(), self.now);
    }

    /// It takes only pushed pieces, until it is given sources.
    pub(super) fn open_fill(&mut self, id: BlobId) {
        let Some(entry) = self.entries.get(&id).filter(|it| !it.is_faulty) else { return };
        let (Some(blob), Some(held), false) = (&entry.blob, &entry.local, self.fills.contains(id))
        else {
            return;
        };
        let (worker, shape) = (self.identity.address(), Shape { len: blob.len });
        let mut download = Download::new(&self.identity, worker, id, blob.len, self.rng.u64());
        if entry.upload && entry.count > MAX_PUSHED_PIECES {
            download.expect_growth();
        }
        // Whole chunks, if their hashes are checked as they pass.
        let chunks = (0..shape.chunks()).map(|chunk| shape.pieces_of(chunk));
        let mut wanted = self.chunks_to_regain(id);
        if blob.chunks.is_empty() {
            wanted.extend(held.gaps(&(0..entry.count)));
        } else if wanted.is_empty() {
            wanted.extend(chunks.filter(|chunk| !covers(held, chunk.clone())));
        }
        if !entry.picked.is_empty() && !self.may_repair(id) {
            let lacking = Pieces::from_iter(wanted);
            wanted = lacking.intersection(&entry.picked).collect();
        }
        download.want(wanted.into_iter().collect(), Vec::new());
        self.fills.start(id, download, shape, (self.checker)(blob), entry.stored.clone(), self.now);
        self.fills.set_lane(id, self.lane_of(id));
    }

    pub(super) fn handle_stored(&mut self, id: BlobId, batch: Batch, bad: Result<Vec<u32>, Error>) {
        let is_false = match &bad {
            Ok(bad) => self.intake.note_batch(id, bad.len() == batch.pieces.len()),
            Err(error) => matches!(error, Error::Mismatch(_)),
        };
        match bad {
            _ if is_false && self.entries[&id].upload && !self.entries[&id].was_kept => {
                tracing::warn!(blob = %id, "an input does not match its request");
                self.give_up(id);
                self.evict(id);
            }
            Ok(bad) => {
                self.entries.entry(id).and_modify(|entry| entry.failed_stores = 0);
                if self.fills.handle_stored(id, batch, &bad, self.now) {
                    self.stop_filling(id);
                    self.go_on(id);
                }
            }
            Err(error) => {
                tracing::warn!(blob = %id, %error, "cannot store a blob yet");
                self.stop_filling(id);
                self.retry_later(id);
                self.note_failed_store(id);
            }
        }
    }

    fn note_failed_store(&mut self, id: BlobId) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.failed_stores += 1;
        let is_hidden = entry.has_unread && entry.local.as_ref().is_some_and(|it| it.is_empty());
        if entry.failed_stores >= FAILED_STORES
            && is_hidden
            && self.replicator.status(id).recoverable
        {
            entry.failed_stores = 0;
            self.outputs.push_back(Output::Disk(Operation::Replace(entry.stored.clone())));
        }
    }

    pub(super) fn handle_unpacked(&mut self, mut unpack: Unpack, result: Result<bool, Error>) {
        let job = unpack.job;
        let may_pass = |error: &Error| {
            matches!(error, Error::Io { cause, .. }
                if !matches!(cause.kind(), ErrorKind::InvalidFilename | ErrorKind::AlreadyExists))
        };
        match result {
            Ok(true) => self.emit(BlobEvent::Unpacked { job, result: Ok(()) }),
            // Reading it has shown damage, so this waits for the repair.
            Ok(false) if unpack.copy().is_none() && self.has_lacked(&unpack.payload) => {
                // It may be in the listing, which is in no extent.
                unpack.pick.iter_mut().for_each(|pick| pick.pieces = None);
                self.handle_call(Call::Unpack(unpack));
            }
            Ok(false) => self.emit(BlobEvent::UnpackLater(job, "they cannot be read".into())),
            Err(error) if may_pass(&error) => {
                self.emit(BlobEvent::UnpackLater(job, error.to_string()));
            }
            Err(error) => self.emit(BlobEvent::Unpacked { job, result: Err(error.to_string()) }),
        }
    }

    pub(super) fn stop_filling(&mut self, id: BlobId) {
        self.to_repair.remove(&id);
        self.fills.stop(id);
    }

    /// The entry stays, so that a mirror which comes back with the blob can still repair it.
    fn give_up(&mut self, id: BlobId) {
        tracing::debug!(blob = %id, "no copy of a blob can be found");
        self.returning.remove(&id);
        self.settle(id);
        self.stop_filling(id);
        if let Some(entry) = self.entries.get_mut(&id) {
            let waiting = mem::take(&mut entry.waiting);
            let lost = waiting.iter().copied().map(BlobEvent::Lost);
            let unpacks = entry.take_unpacks().into_iter().map(|unpack| not_unpacked(unpack.job));
            self.outputs.extend(lost.chain(unpacks).map(Output::Worker));
            waiting.into_iter().for_each(|purpose| self.dissolve(purpose));
        }
    }

    /// Blobs that are still being packed or uploaded will be kept by the present mirrors anyway.
    pub(super) fn await_settling(&mut self) {
        let kept = self
            .entries
            .iter()
            .filter(|(_, entry)| entry.blob.is_some() && !entry.upload && !entry.parked);
        self.unsettled = self.swept.then(|| kept.map(|(&id, _)| id).collect());
        self.ids().into_iter().for_each(|id| self.go_on(id));
    }

    pub(super) fn settle(&mut self, id: BlobId) {
        self.unsettled.iter_mut().for_each(|unsettled| _ = unsettled.remove(&id));
        self.refused.remove(&id);
    }

    /// Whether a blob that is short of copies holds up a recount. Only one that is nowhere does not:
    /// former members may be discarded next, and a segment is of use without its dead bytes.
    fn is_owed(&self, id: BlobId) -> bool {
        let Some(entry) = self.entries.get(&id).filter(|it| !it.upload && !it.parked) else {
            return false;
        };
        entry.has_unread
            || entry.local.as_ref().is_none_or(|held| !held.is_empty())
            || !self.replicator.status(id).quorum_answered
            || self.replicator.has_more(id)
    }

    pub(super) fn announce(&mut self) {
        if self.unsettled.take_if(|unsettled| unsettled.is_empty()).is_some() {
            self.emit(BlobEvent::Mirrored(self.members.clone()));
        }
        if let Some(number) = self.confirming.take_if(|_| self.replicator.are_readers_stored()) {
            self.emit(BlobEvent::ReadersStored(number));
        }
        let on_mirrors = self.replicator.short();
        let only_here = self.returning.keys().filter(|id| !on_mirrors.contains(id));
        let short = on_mirrors.len() + only_here.count();
        let is_counted = self.recounting.is_some()
            && self.swept
            && !on_mirrors.iter().any(|&id| self.is_owed(id))
            && self.replicator.is_reread();
        if let Some(number) = self.recounting.take_if(|_| is_counted) {
            self.emit(BlobEvent::Recounted(number));
        }
        if self.swept && self.said_short.replace(short) != Some(short) {
            self.emit(BlobEvent::Short(self.members.clone(), short));
        }
        self.announce_returning();
        if self.said_give_way != self.replicator.must_give_way() {
            self.said_give_way ^= true;
            self.emit(BlobEvent::GiveWay(self.said_give_way));
        }
        if self.said_full == self.refused.is_empty() {
            self.said_full ^= true;
            if self.said_full {
                tracing::warn!("the mirrors have no room for a result");
            }
            self.emit(BlobEvent::Full(self.said_full));
        }
    }
}
