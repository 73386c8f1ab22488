//! Inputs on their way. Their user stores them on the mirrors, and this disk pulls them from there.

use super::{BlobEvent, Manager, Operation, Output, Purpose};
use bytes::Bytes;
use sealrun_protocol::{Address, BlobId, job::Blob};
use sealrun_transfer::download::Arrival;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

/// The mirrors would send a whole sheet's inputs at once, and overflow the relay's queue. So none is
/// begun while so many pieces of its [`Lane`] are moving. A large blob counts for half of that.
const MOVING_PIECES: u32 = 128;
const LARGE_PIECES: u32 = MOVING_PIECES / 2;
/// The blobs that a repeated request has the mirrors asked about, in case their user's word was lost.
const SURVEYED: usize = 64;
/// After so many batches in a row with no good piece, the mirrors' copies are taken to be false.
const BAD_BATCHES: u32 = 64;
/// While a blob stays pinned, the rows of a sheet and the repeats of a request share one read of it.
const VERIFIED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Intake {
    /// The blobs that this disk was found to lack, until it and a quorum have them.
    supplies: BTreeMap<BlobId, Supply>,
    /// Those that wait for their turn to be pulled.
    queues: BTreeMap<Lane, VecDeque<BlobId>>,
    /// The uploads that are owed a [`BlobEvent::Lacking`].
    unanswered: BTreeSet<Purpose>,
}

/// One user's large blobs, or their small ones. No lane waits for another.
pub type Lane = (Address, bool);

/// A cached blob is read before a receipt relies on it, since its user can send it only until then.
#[derive(Clone, Copy, PartialEq)]
pub enum Verification {
    Due,
    Running,
    EndedAt(Duration),
}

#[derive(Default)]
struct Supply {
    is_queued: bool,
    is_here: bool,
    /// What the members had between them at the last review since it has been here.
    copied: Option<usize>,
    bad_batches: u32,
}

impl Intake {
    pub fn remove(&mut self, id: BlobId) {
        self.supplies.remove(&id);
    }

    /// Returns whether to give the blob up. Its ID recurs, so false copies would stop every retry.
    pub fn note_batch(&mut self, id: BlobId, is_bad: bool) -> bool {
        self.supplies.get_mut(&id).is_some_and(|supply| {
            supply.bad_batches = if is_bad { supply.bad_batches + 1 } else { 0 };
            supply.bad_batches >= BAD_BATCHES
        })
    }
}

impl Manager {
    pub(super) fn expect(&mut self, upload: Purpose, user: Address, blobs: Vec<Blob>) {
        let ids = Vec::from_iter(blobs.iter().map(|blob| blob.id));
        self.intake.unanswered.insert(upload);
        if self.groups.contains_key(&upload) {
            let open = ids.into_iter().filter(|id| self.intake.supplies.contains_key(id));
            return open.take(SURVEYED).for_each(|id| self.replicator.survey(id, self.now));
        }
        self.keep(upload, blobs, Some(user));
    }

    /// Asks the user for what this disk lacks, and verifies what it seems to have.
    pub(super) fn begin_upload(&mut self, ids: &[BlobId], user: Address) {
        let mut doubted = Vec::new();
        for &id in ids {
            let entry = self.entries.get_mut(&id).expect("it was adopted");
            let is_due = match entry.verification {
                Verification::Due => true,
                Verification::Running => false,
                Verification::EndedAt(at) => self.now >= at + VERIFIED_FOR,
            };
            if is_due {
                entry.verification = Verification::Running;
                doubted.push(entry.stored.clone());
            }
            if entry.upload {
                self.ask_of(id, user);
            }
            // Only the mirrors have it, and their last reports may be old.
            if is_due && self.is_passing(id) {
                self.replicator.recount_one(id, self.now);
            }
        }
        if !doubted.is_empty() {
            self.outputs.push_back(Output::Disk(Operation::Verify(doubted)));
        }
    }

    /// A blob that proves damaged while an upload names it is one of that upload's again.
    pub(super) fn resume_supply(&mut self, id: BlobId) {
        let lacking = self.entries.get(&id).filter(|it| !it.upload && !it.is_whole());
        let mut waiting = lacking.into_iter().flat_map(|entry| &entry.waiting);
        let found = waiting.find_map(|it| Some((*it, self.groups.get(it)?.supplier?)));
        if let Some((upload, user)) = found {
            self.intake.unanswered.insert(upload);
            self.ask_of(id, user);
        }
    }

    pub(super) fn handle_supplied(&mut self, id: BlobId) {
        if self.intake.supplies.contains_key(&id) {
            self.replicator.survey(id, self.now);
            self.fills.handle(Arrival::Grown, |it| it.blob == id, self.now);
            self.queue_pull(id);
        }
    }

    pub(super) fn handle_push(&mut self, id: BlobId, index: u32, sealed: Bytes) {
        if self.intake.supplies.get(&id).is_some_and(|supply| !supply.is_here)
            && !self.is_passing(id)
        {
            self.open_fill(id);
            self.fills.handle(Arrival::Push(index, sealed), |it| it.blob == id, self.now);
        }
    }

    /// This disk lacks some of an upload.
    pub(super) fn await_supply(&mut self, id: BlobId) {
        self.intake.supplies.entry(id).or_default().is_here = false;
        if self.replicator.has_more(id) {
            self.queue_pull(id);
        }
        self.take_offer(id);
    }

    /// This disk has all of a blob.
    pub(super) fn note_whole(&mut self, id: BlobId, is_kept: bool) {
        let is_supplied = !self.close_offer(id) && !is_kept;
        match self.intake.supplies.get_mut(&id).filter(|_| is_supplied) {
            Some(supply) if supply.is_here => {}
            Some(supply) => {
                supply.is_here = true;
                self.replicator.survey(id, self.now);
            }
            None => self.end_supply(id),
        }
    }

    /// The worker makes the copies that a user has stopped short of, as when a tray has only one.
    pub(super) fn review_supplies(&mut self) {
        let mut stalled = Vec::new();
        for (&id, supply) in self.intake.supplies.iter_mut().filter(|(_, it)| it.is_here) {
            let copied = self.replicator.copied_pieces(id);
            stalled.extend((supply.copied.replace(copied) >= Some(copied)).then_some(id));
        }
        stalled.into_iter().for_each(|id| self.end_supply(id));
    }

    pub(super) fn advance_inputs(&mut self) {
        for (lane, mut queue) in mem::take(&mut self.intake.queues) {
            while self.fills.moving_in(lane, self.now).map(|it| it.min(LARGE_PIECES)).sum::<u32>()
                < MOVING_PIECES
                && let Some(id) = queue.pop_front()
            {
                let supply = self.intake.supplies.get_mut(&id);
                if supply.is_some_and(|it| mem::take(&mut it.is_queued) && !it.is_here) {
                    self.fill(id);
                }
            }
            self.intake.queues.extend((!queue.is_empty()).then_some((lane, queue)));
        }
        // The mirrors must hear who the supplier is before that user's pieces reach them.
        if self.was_up {
            let mut unanswered = mem::take(&mut self.intake.unanswered);
            unanswered.retain(|&upload| !self.say_lacking(upload));
            self.intake.unanswered = unanswered;
        }
    }

    /// `None` unless a user is supplying it.
    pub(super) fn lane_of(&self, id: BlobId) -> Option<Lane> {
        Some((self.replicator.supplier(id)?, self.entries.get(&id)?.count >= LARGE_PIECES))
    }

    /// Returns false while the disk is being asked, or the user's pieces would overtake the order.
    fn say_lacking(&mut self, upload: Purpose) -> bool {
        let (Purpose::Inputs(job, _), Some(group)) = (upload, self.groups.get(&upload)) else {
            return true;
        };
        let is_early = |&id| !self.entries[&id].is_known() || self.replicator.may_be_unheard(id);
        if group.all.iter().rev().any(is_early) {
            return false;
        }
        let lacking = (0..).zip(&group.all).filter(|(_, id)| self.intake.supplies.contains_key(id));
        self.emit(BlobEvent::Lacking(job, lacking.map(|(index, _)| index).collect()));
        true
    }

    fn ask_of(&mut self, id: BlobId, user: Address) {
        let entry = self.entries.get_mut(&id).expect("an upload names it");
        entry.upload = true;
        self.outputs.push_back(Output::Disk(Operation::MarkUpload(entry.stored.clone())));
        self.replicator.set_supplier(id, Some(user), self.now);
    }

    fn queue_pull(&mut self, id: BlobId) {
        if let Some(lane) =
            self.lane_of(id).filter(|_| !self.fills.is_pulling(id) && !self.is_passing(id))
            && let Some(supply) = self.intake.supplies.get_mut(&id)
            && !mem::replace(&mut supply.is_queued, true)
        {
            self.intake.queues.entry(lane).or_default().push_back(id);
        }
    }

    pub(super) fn end_supply(&mut self, id: BlobId) {
        self.intake.remove(id);
        self.replicator.set_supplier(id, None, self.now);
    }
}
