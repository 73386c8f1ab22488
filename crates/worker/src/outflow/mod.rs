//! One job's segments, from its task's first bytes to its committed outcome, with no I/O.
//!
//! ```text
//! running ─► idle ─► planning ─► storing ─► stored ─► closing
//!             ▲         │ ▲ a segment │
//!             └─changed─┘ └── is gone ┘
//! ```
//!
//! The job's folder is the truth, and is not touched until the outcome is committed. A segment is
//! only a copy, so any may be given up, and its chunks sealed anew. That has one exception: a power
//! cut can damage a folder that is not synced. So a segment that the journal names goes only once the
//! folder is synced, and has been found to have the recorded content. After a failed sync, that is never.
//!
//! Each segment has a random salt. No ID ever comes back, so no late order to drop one can do harm.
//!
//! After any `handle_*`, and at [`Outflow::poll_timeout`], call [`Outflow::advance`].

mod closing;
mod early;
mod part;
mod storing;
#[cfg(test)]
mod tests;

use crate::blobs::{Allowance, Call, Copies, Look, ReadWhole, SegmentOp, Worked};
use part::{Local, Part};
use sealrun_protocol::{
    BlobId, Hash, JobId, Rng,
    job::Blob,
    message::Early,
    tree::{Segment, Tree},
};
use sealrun_transfer::segment::{Sealer, Table};
use std::{collections::BTreeMap, io, mem, sync::Arc, time::Duration};

/// Between looks, and before a failed operation is tried again.
const PAUSE: Duration = Duration::from_secs(1);
/// Some are read and sealed while another waits for the disk.
const SEALS_AT_ONCE: usize = 3;
const ANNOUNCED_AT_ONCE: usize = 1024;
/// Copies share one part in this many of the spare room. A run that outgrows its promise needs the rest.
const COPIES_ONE_IN: u64 = 64;

pub struct Outflow {
    job: JobId,
    sealer: Sealer,
    stage: Stage,
    /// Oldest first.
    parts: Vec<Part>,
    /// An operation on the folder as a whole is under way.
    is_busy: bool,
    /// That of the tree in the journal.
    content: Option<Hash>,
    /// The folder has been hashed since its survey, and has that content.
    is_verified: bool,
    folder: Synced,
    /// What its copies have taken of the room that is kept for sealing on a tight disk.
    borrowed: u64,
    /// Counts the trees that the mirrors were asked to confirm.
    round: u32,
    /// The sizes of the output, as last seen.
    seen: Look,
    /// The bytes of the segments that were dropped.
    wasted: u64,
    /// The segments that a quorum has had, in that order.
    announced: Vec<Segment>,
    /// The next look, or the next try of what had to wait.
    wake_at: Option<Duration>,
    /// Nothing that has failed is tried before this.
    retry_at: Duration,
    /// No further segment is given up for room before this, since the room takes time to show.
    shed_at: Duration,
    /// From then on, a tree that still rests on streams has its folder synced.
    sync_at: Duration,
    flows: Vec<Flow>,
    rng: Rng,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Running {
        looked_at: Duration,
    },
    /// Until the worker says what becomes of the output.
    Idle,
    Planning,
    /// The journal names a tree. `is_asked` says that a quorum has had each segment, and is being asked afresh.
    Storing {
        is_asked: bool,
    },
    Stored,
    /// The outcome is committed.
    Closing {
        may_release: bool,
        /// This disk lacked a segment then.
        had_gaps: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Synced {
    NotYet,
    Yes,
    /// Linux counts the pages that it could not write as clean, so a later sync proves nothing.
    Failed,
}

/// What the worker is to do.
#[derive(Debug)]
pub enum Flow {
    Work(SegmentOp),
    Blobs(Call),
    /// Name the readers of this new segment.
    Began(BlobId),
    /// Have it deleted, once a commit shows that no other copy of the worker has taken over.
    Drop(BlobId),
    /// Tell the job's watchers of the segments from this one on.
    Announce(u32),
    /// Record this tree.
    Planned(ReadWhole<Box<Tree>>),
    /// A quorum has each segment of the recorded tree, so the outcome may be signed.
    Stored,
    /// The folder does not have what was surveyed or recorded.
    Changed,
    /// Why the result cannot be stored for now, or that it can again.
    Fault(Option<io::Error>),
    /// Nothing more will be asked. These are the segments that stay.
    Closed {
        segments: Vec<Segment>,
        /// The job's folder was signed for as their second copy.
        rests_on_folder: bool,
    },
}

/// What the worker knows just now. Sizes are in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    pub now: Duration,
    /// Free, and not owed to anybody. What a running task is still to write is owed to it.
    pub spare_disk: u64,
    /// For this disk's copies of the segments that are on the mirrors already.
    pub allowance: Allowance,
    /// What other finished results have sealed beside their files, or are bound to.
    pub other_copies: u64,
    /// What they leave of the room that is kept for sealing on a tight disk.
    pub lendable: u64,
    pub spare_on_mirrors: u64,
    /// What this job's result was promised there.
    pub promised_on_mirrors: u64,
    /// A finished result is waiting for room there.
    pub are_mirrors_full: bool,
    /// Another job's result is to have that room first.
    pub must_yield: bool,
    /// Otherwise a segment that this disk lacks is on one disk only.
    pub has_two_holders: bool,
    /// The folder is to be set aside before the outcome, without the files that the tree has.
    pub will_prune: bool,
}

impl Facts {
    /// What a result's copies may take beside its files, when they have `own` bytes already.
    pub fn room_for_copies(&self, own: u64) -> u64 {
        let for_all = (self.spare_disk + own + self.other_copies) / COPIES_ONE_IN;
        for_all.saturating_sub(self.other_copies)
    }
}

impl Outflow {
    pub fn new(job: JobId, sealer: Sealer, rng: Rng) -> Self {
        Self {
            job,
            sealer,
            stage: Stage::Idle,
            parts: Vec::new(),
            is_busy: false,
            content: None,
            is_verified: false,
            folder: Synced::NotYet,
            borrowed: 0,
            round: 0,
            seen: Look::default(),
            wasted: 0,
            announced: Vec::new(),
            wake_at: None,
            retry_at: Duration::ZERO,
            shed_at: Duration::ZERO,
            sync_at: Duration::ZERO,
            flows: Vec::new(),
            rng,
        }
    }

    /// An earlier process began these. The blob store finds out which are whole.
    pub fn handle_tables(&mut self, tables: Vec<Table>) {
        for table in tables {
            let segment = table.segment;
            self.inherit(segment).table = Some(table.into());
        }
    }

    /// An earlier process recorded this, perhaps from the folder of another copy of the worker.
    pub fn handle_recorded(&mut self, tree: &Tree) {
        self.content = Some(tree.content);
        tree.segments.iter().for_each(|&segment| self.inherit(segment).is_named = true);
    }

    /// The journal no longer names a tree.
    pub fn handle_withdrawn(&mut self) {
        (self.stage, self.content, self.is_verified) = (Stage::Idle, None, false);
        self.parts.iter_mut().for_each(|part| part.is_named = false);
    }

    /// The output is to be no tree after all.
    pub fn handle_unwanted(&mut self) {
        self.parts.iter_mut().for_each(|part| part.is_spent = true);
    }

    pub fn handle_copies(&mut self, id: BlobId, copies: Copies) {
        let Some(part) = self.parts.iter_mut().find(|part| part.id == id) else { return };
        part.is_kept = copies == Copies::Kept;
        part.is_spent |= copies == Copies::Lost;
        if part.is_kept && !part.is_spent && !mem::replace(&mut part.is_announced, true) {
            self.flows.push(Flow::Announce(self.announced.len() as u32));
            self.announced.push(part.segment);
        }
    }

    pub fn handle_worked(&mut self, worked: Worked, now: Duration) {
        self.is_busy &=
            matches!(worked, Worked::Offered(_) | Worked::Sealed(..) | Worked::Evicted(_));
        match worked {
            Worked::Looked(tables, look) => self.looked(&tables, look, now),
            Worked::Cut(table) => self.cut(table),
            Worked::Offered(segment) => {
                self.part(segment).local = Local::Streaming;
                self.keep(segment);
            }
            Worked::Planned(Ok(plan)) => self.planned(plan, now),
            Worked::Sealed(segment, result) => self.sealed(segment, result, now),
            Worked::Evicted(segment) => {
                let part = self.part(segment);
                (part.local, part.is_here) = (Local::Evicted, false);
            }
            Worked::Released | Worked::Resumed(_) => {}
            Worked::Synced(Ok(())) => self.folder = Synced::Yes,
            Worked::Synced(Err(error)) => {
                tracing::warn!(job = %self.job, %error, "cannot sync its output, so no segment makes way");
                self.folder = Synced::Failed;
            }
            Worked::Planned(Err(error)) => self.fail(error, now),
        }
    }

    pub fn advance(&mut self, facts: Facts) -> Vec<Flow> {
        self.end_streams();
        match self.stage {
            Stage::Running { .. } => self.send_early(facts),
            Stage::Planning | Stage::Storing { .. } => self.store(facts),
            Stage::Closing { may_release, .. } => self.refill(may_release, facts),
            Stage::Idle | Stage::Stored => {}
        }
        self.drop_spent();
        self.borrowed = self.borrowed.min(self.bytes_of(Part::takes_room));
        if let Stage::Closing { had_gaps, .. } = self.stage
            && !self.is_working()
        {
            let segments =
                self.parts.iter().filter(|it| it.is_named).map(|it| it.segment).collect();
            self.flows.push(Flow::Closed {
                segments,
                rests_on_folder: had_gaps && !facts.has_two_holders,
            });
        }
        mem::take(&mut self.flows)
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let is_active =
            matches!(self.stage, Stage::Running { .. } | Stage::Planning | Stage::Storing { .. });
        self.wake_at.filter(|_| is_active && !self.is_busy)
    }

    /// The announced segments from `first` on.
    pub fn announcement(&self, first: u32) -> Option<Early> {
        let first = self.announced.len().min(first as usize);
        (!self.announced.is_empty()).then(|| Early {
            wrap: self.sealer.wrap(),
            first: first as u32,
            segments: self.announced[first..].iter().take(ANNOUNCED_AT_ONCE).copied().collect(),
            delivered: self.delivered().min(self.seen.written),
            written: self.seen.written,
        })
    }

    pub fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.parts.iter().map(|part| part.id)
    }

    /// The bytes of output that a quorum has.
    pub fn delivered(&self) -> u64 {
        self.unspent().filter(|part| part.is_kept).map(|part| part.len() - part.dead).sum()
    }

    pub fn undelivered(&self) -> u64 {
        self.seen.written.saturating_sub(self.delivered())
    }

    /// What its sealed copies take of this disk.
    pub fn local_bytes(&self) -> u64 {
        self.bytes_of(|part| part.is_here)
    }

    pub fn bytes_under_way(&self) -> u64 {
        self.bytes_of(|part| matches!(part.local, Local::Sealing | Local::Refilling))
    }

    pub fn borrowed(&self) -> u64 {
        self.borrowed
    }

    /// Whether this process has sealed each segment, and evicted none.
    pub fn is_all_here(&self) -> bool {
        self.unspent().all(|part| part.local == Local::Sealed && part.is_here)
    }

    pub fn has_tree(&self) -> bool {
        self.content.is_some()
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// After a failed sync, the folder may come to read as zeros.
    pub fn has_all_in_folder(&self) -> bool {
        self.is_verified && self.folder != Synced::Failed
    }

    pub fn is_closing(&self) -> bool {
        matches!(self.stage, Stage::Closing { .. })
    }

    fn sealed(&mut self, segment: Segment, result: io::Result<bool>, now: Duration) {
        let (stage, part) = (self.stage, self.part(segment));
        let is_refill = mem::replace(&mut part.local, Local::Sealed) == Local::Refilling;
        part.is_here = result.is_ok();
        match (stage, result) {
            (Stage::Closing { .. }, Ok(true)) => {}
            // The rest is left to the mirrors, since each failure may take more of a full disk.
            (Stage::Closing { .. }, _) if part.is_named => self.is_verified = false,
            (_, Err(error)) if is_refill && part.is_named => self.fail(error, now),
            (_, Ok(true)) => {
                let complete = is_refill.then_some(Flow::Blobs(Call::Complete(part.id)));
                self.keep(segment);
                self.flows.extend(complete);
                self.flows.extend((now >= self.retry_at).then_some(Flow::Fault(None)));
            }
            (Stage::Planning | Stage::Storing { .. }, Ok(false)) if part.is_named => {
                part.is_spent = true;
                self.changed();
            }
            (Stage::Planning | Stage::Storing { .. }, Err(error)) if part.is_named => {
                part.local = Local::Partial;
                self.fail(error, now);
            }
            _ => (part.is_spent, self.seen.ready) = (true, 0),
        }
    }

    /// That frees their memory. A copy that is lost later is made from another mirror's.
    fn end_streams(&mut self) {
        let is_closing = self.is_closing();
        let streams = self.parts.iter_mut().filter(|part| part.local == Local::Streaming);
        self.flows.extend(streams.filter(|part| part.is_kept || is_closing).map(Part::evict));
    }

    fn drop_spent(&mut self) {
        let may_drop_named = self.stage == Stage::Planning && self.is_folder_safe();
        // The plan may name one, and its ID must not return after an order to drop it.
        let may_be_planning = self.is_busy && !matches!(self.stage, Stage::Running { .. });
        self.parts.retain_mut(|part| {
            if !part.is_spent || may_be_planning || part.is_named && !may_drop_named {
                return true;
            }
            match part.local {
                Local::Streaming | Local::Sealed | Local::Partial => self.flows.push(part.evict()),
                Local::Offering | Local::Sealing | Local::Refilling | Local::Evicting => {}
                Local::Unsealed | Local::Evicted => {
                    self.flows.push(Flow::Drop(part.id));
                    self.wasted += part.len();
                    return false;
                }
            }
            true
        });
    }

    /// Whether the folder could make the recorded tree's content again after a power cut.
    fn is_folder_safe(&self) -> bool {
        self.is_verified && self.folder == Synced::Yes
    }

    /// Evicts the oldest copies that `may_go`, of those that a quorum has. Returns how many bytes
    /// are still over `most`.
    fn evict_to(&mut self, most: u64, may_go: impl Fn(&Part) -> bool) -> u64 {
        let mut over = self.bytes_of(Part::takes_room).saturating_sub(most);
        for part in &mut self.parts {
            if over > 0
                && part.local == Local::Sealed
                && part.is_kept
                && !part.is_spent
                && may_go(part)
            {
                over = over.saturating_sub(part.room());
                self.flows.push(part.evict());
            }
        }
        over
    }

    fn inherit(&mut self, segment: Segment) -> &mut Part {
        if self.parts.iter().all(|part| part.segment != segment) {
            self.add(segment, None).local = Local::Sealed;
            self.keep(segment);
        }
        self.part(segment)
    }

    fn add(&mut self, segment: Segment, table: Option<Arc<Table>>) -> &mut Part {
        let id = self.sealer.blob(segment).id;
        self.flows.extend([Flow::Began(id), Flow::Blobs(Call::Join(self.job, id))]);
        self.parts.push(Part::new(id, segment, table));
        self.parts.last_mut().expect("just added")
    }

    fn keep(&mut self, segment: Segment) {
        let is_early = matches!(self.stage, Stage::Running { .. } | Stage::Idle);
        let call = Call::KeepSegment { job: self.job, blob: self.sealer.blob(segment), is_early };
        self.flows.push(Flow::Blobs(call));
    }

    /// Of the segments that have been sealed whole.
    fn tables(&self) -> Vec<Arc<Table>> {
        let sealed = self.unspent().filter(|part| !part.awaits_sealing());
        sealed.filter_map(|part| part.table.clone()).collect()
    }

    fn named_blobs(&self) -> Vec<Blob> {
        self.parts.iter().filter(|it| it.is_named).map(|it| self.sealer.blob(it.segment)).collect()
    }

    fn note_dead(&mut self, dead: BTreeMap<Segment, u64>) {
        self.parts.iter_mut().for_each(|it| it.dead = dead.get(&it.segment).copied().unwrap_or(0));
    }

    fn begin(&mut self, op: SegmentOp) {
        self.is_busy = true;
        self.flows.push(Flow::Work(op));
    }

    fn is_working(&self) -> bool {
        self.is_busy || self.parts.iter().any(Part::is_working)
    }

    fn unspent(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|part| !part.is_spent)
    }

    fn bytes_of(&self, is_counted: impl Fn(&Part) -> bool) -> u64 {
        self.parts.iter().filter(|part| is_counted(part)).map(Part::room).sum()
    }

    fn part(&mut self, segment: Segment) -> &mut Part {
        self.parts
            .iter_mut()
            .rfind(|it| it.segment == segment)
            .expect("none is dropped during its work")
    }
}
