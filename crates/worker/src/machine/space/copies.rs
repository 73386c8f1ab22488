//! The room for this disk's own copies of results and inputs.
//!
//! A copy can take far more than the files that it replaces: those may be linked, sparse or deleted.
//! So it is written only under an [`Allowance`], which leaves every promise whole.

use super::Room;
use crate::{
    blobs::{Allowance, Call, Returning},
    machine::{Effect, Result, Worker},
};
use sealrun_storage::Disk;

/// They start only if there is room beyond the margin.
const FOR_SMALL_JOBS: u64 = 1 << 20;

#[derive(Default)]
pub struct Copies {
    /// The blob store's last word.
    returning: Option<Returning>,
    /// How many allowances it has been sent, and the bytes of the last.
    sent: (u64, u64),
    /// The room may have changed since it was last measured for them.
    is_due: bool,
    /// Whether only the mirrors have some of them. `None` until the disk has been asked.
    are_sole: Option<bool>,
}

impl Copies {
    pub fn handle_returning(&mut self, returning: Returning) {
        (self.returning, self.is_due) = (Some(returning), true);
        if returning.admitted > 0 || returning.least.is_some() {
            self.are_sole = Some(true);
        } else if returning.needed == 0 {
            self.are_sole = Some(false);
        }
    }

    pub fn recheck(&mut self) {
        self.is_due = true;
    }

    pub fn are_waiting(&self) -> bool {
        self.returning.is_some_and(|it| it.least.is_some())
    }

    /// What the blob store may write without asking again.
    fn allowed(&self) -> u64 {
        let unanswered = |it: Returning| if it.allowances < self.sent.0 { self.sent.1 } else { 0 };
        self.returning.map_or(0, |it| it.admitted + unanswered(it))
    }
}

impl<D: Disk> Worker<D> {
    /// For a copy that is made from a job's folder, if `lent` were not promised. It may borrow some of
    /// the margin, since a chunk is written before its blocks come back.
    pub(in crate::machine) fn allowance(&self, lent: Room) -> Allowance {
        self.allowance_beside(lent, self.space.margin(2))
    }

    /// Lets the blob store fetch the copies that fit. `from_folders` are the bytes of those that are
    /// being made without it, and which come first.
    pub(in crate::machine) fn allow_copies(&mut self, from_folders: u64) {
        let Some(returning) = self.space.copies.returning else { return };
        let Copies { sent, is_due, .. } = &mut self.space.copies;
        if let Some(least) = returning.least
            && returning.allowances == sent.0
            && from_folders == 0
            && std::mem::take(is_due)
        {
            let allowance = self.allowance_beside(Room::default(), self.space.margin(1));
            let bytes = allowance.bytes.min(returning.needed + returning.further);
            if bytes >= least {
                self.space.copies.sent = (returning.allowances + 1, bytes);
                let allow = Call::Allow(Allowance { bytes, ..allowance });
                self.effects.push_back(Effect::Blobs(allow));
            }
        }
        self.count_copies(from_folders);
    }

    /// Sets aside their room. A third copy that has none is not owed it, or it could stop every job.
    pub(in crate::machine) fn count_copies(&mut self, from_folders: u64) {
        let Some(Returning { admitted, needed, further, .. }) = self.space.copies.returning else {
            return;
        };
        let second = if further == 0 || self.has_two_holders() { 0 } else { further };
        let fetched = (admitted + needed + second).max(self.space.copies.allowed());
        self.space.returning = fetched + from_folders;
    }

    /// Tells the mirrors whether this disk could fill them again, since a host may reclaim their room.
    /// A pool's never could. Nor can a new tree's folder be relied on: it is not synced, and cannot make
    /// a piece that has any bytes of a deleted file.
    pub(in crate::machine) fn declare_sole_copies(&mut self, has_new_tree: bool) -> Result {
        let is_sure = has_new_tree || !self.executor.keeps_files();
        if let Some(are_sole) = if is_sure { Some(true) } else { self.space.copies.are_sole }
            && self.journal.set_has_sole_copies(are_sole)?
        {
            // A stop waits only for batches, so there must be one after the policy.
            self.reserve(0)?;
        }
        Ok(())
    }

    /// A second copy matters more than the `margin` that a third one leaves.
    fn allowance_beside(&self, lent: Room, margin: u64) -> Allowance {
        let margin = match self.has_two_holders() {
            true => margin + FOR_SMALL_JOBS,
            false => self.space.margin(1) / 2,
        };
        let others = Room::on_disk(self.space.copies.allowed() + margin);
        let keep_free = (self.space.promised() - lent + others).disk;
        let free = self.journal.capacity().unwrap_or_default().free;
        Allowance { bytes: free.saturating_sub(keep_free), keep_free }
    }
}
