//! What the manager does unasked: it tries failed work again, and checks what the mirrors have.

use super::{Manager, Operation, Output, Purpose};
use sealrun_link::timing::backoff;
use sealrun_protocol::{BlobId, timers::REVIEW_EVERY};
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const REMOVAL_PAUSE: Duration = Duration::from_secs(60);
/// Each mirror is asked about one blob now and then, which shows whether it has restarted.
const FIRST_PING_GAP: Duration = Duration::from_secs(15);
const LONGEST_PING_GAP: Duration = Duration::from_secs(120);
/// How often every mirror is asked what it has, since its scrub may have found rot.
const AUDIT_EVERY: Duration = Duration::from_secs(600);
/// How often the mirrors list their blobs: at least, and at most.
const LIST_EVERY: Duration = Duration::from_secs(24 * 3600);
const LEAST_LIST_GAP: Duration = Duration::from_secs(30);
/// A user who is waiting collects a result in this time, and so much more for each piece, at 10 MB/s.
const COLLECTED_WITHIN: Duration = Duration::from_secs(5);
const PIECE_COLLECTED_WITHIN: Duration = Duration::from_millis(13);

pub struct Upkeep {
    /// The keyed results that get a spare copy unless they are collected, and when.
    pub uncollected: BTreeMap<BlobId, Duration>,
    /// Blobs whose files could not be deleted, each with when to try again.
    unremoved: VecDeque<(Duration, BlobId)>,
    retry_at: Option<Duration>,
    review_at: Duration,
    audit_at: Duration,
    pinged_at: Duration,
    pings: u32,
    list_at: Duration,
    listed_at: Option<Duration>,
}

impl Upkeep {
    pub fn new(now: Duration) -> Self {
        Self {
            uncollected: BTreeMap::new(),
            unremoved: VecDeque::new(),
            retry_at: None,
            review_at: now,
            audit_at: now + AUDIT_EVERY,
            pinged_at: now,
            pings: 0,
            list_at: now + LIST_EVERY,
            listed_at: None,
        }
    }

    pub fn note_new_blob(&mut self, now: Duration) {
        (self.pinged_at, self.pings) = (now, 0);
    }

    pub fn retry_soon(&mut self, now: Duration) {
        self.retry_at.get_or_insert(now + RETRY_PAUSE);
    }

    pub fn remove_later(&mut self, id: BlobId, now: Duration) {
        self.unremoved.push_back((now + REMOVAL_PAUSE, id));
    }

    pub fn list_soon(&mut self) {
        self.list_at = self.listed_at.map_or(Duration::ZERO, |at| at + LEAST_LIST_GAP);
    }
}

impl Manager {
    pub(super) fn retry_later(&mut self, id: BlobId) {
        self.entries.entry(id).and_modify(|entry| entry.is_faulty = true);
        self.upkeep.retry_soon(self.now);
    }

    pub(super) fn await_collection(&mut self, blobs: Vec<BlobId>) {
        let count: u32 = blobs.iter().filter_map(|id| Some(self.entries.get(id)?.count)).sum();
        let due = self.now + COLLECTED_WITHIN + PIECE_COLLECTED_WITHIN * count;
        blobs.into_iter().for_each(|id| _ = self.upkeep.uncollected.entry(id).or_insert(due));
    }

    pub(super) fn upkeep_at(&self) -> Duration {
        let Upkeep { retry_at, review_at, list_at, .. } = self.upkeep;
        let timers =
            [retry_at, self.needs_link().then_some(review_at), self.swept.then_some(list_at)];
        let remove_at = self.upkeep.unremoved.front().map(|&(at, _)| at);
        timers.into_iter().flatten().chain(remove_at).min().unwrap_or(self.now + LIST_EVERY)
    }

    pub(super) fn keep_up(&mut self) {
        let now = self.now;
        if self.upkeep.retry_at.take_if(|at| now >= *at).is_some() {
            self.ids().into_iter().for_each(|id| self.retry(id));
        }
        while let Some((_, id)) = self.upkeep.unremoved.pop_front_if(|(at, _)| now >= *at) {
            if self.shelf.get(id).is_none() && !self.entries.contains_key(&id) {
                self.remove(id);
            }
        }
        // A worker that has no other use for the link does not open it at each start.
        let is_first = self.was_up && self.upkeep.listed_at.is_none();
        if self.swept && (is_first || now >= self.upkeep.list_at) {
            (self.upkeep.listed_at, self.upkeep.list_at) = (Some(now), now + LIST_EVERY);
            self.replicator.list(now);
        }
        if now >= self.upkeep.review_at {
            self.upkeep.review_at = now + REVIEW_EVERY;
            self.review();
        }
    }

    fn retry(&mut self, id: BlobId) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        if entry.has_unread {
            self.upkeep.retry_soon(self.now);
            if !mem::replace(&mut entry.is_loading, true) {
                self.outputs.push_back(Output::Disk(Operation::Load(id, entry.stored.clone())));
            }
        }
        if mem::take(&mut entry.is_faulty) {
            self.go_on(id);
        }
    }

    pub(super) fn ping(&mut self) {
        if let Some((&any, _)) = self.entries.iter().find(|(_, entry)| !entry.parked) {
            (self.upkeep.pinged_at, self.upkeep.pings) = (self.now, self.upkeep.pings + 1);
            self.replicator.survey(any, self.now);
        }
    }

    fn review(&mut self) {
        let (now, upkeep) = (self.now, &mut self.upkeep);
        let audit = now >= upkeep.audit_at;
        if audit {
            upkeep.audit_at = now + AUDIT_EVERY;
            self.replicator.audit(now);
        }
        for (id, _) in upkeep.uncollected.extract_if(.., |_, due| now >= *due) {
            self.replicator.set_spare(id, true, now);
        }
        let is_due =
            now >= upkeep.pinged_at + backoff(FIRST_PING_GAP, upkeep.pings, LONGEST_PING_GAP);
        if is_due {
            self.ping();
        }
        // A machine restored with its memory still has the session, but at counters already used.
        for mirror in self.replicator.unresponsive_mirrors() {
            self.sessions.close(mirror);
            self.handle_restart(mirror);
        }
        self.review_supplies();
        self.review_passing();
        let is_result = |id: &BlobId| {
            self.entries[id]
                .waiting
                .iter()
                .all(|purpose| matches!(purpose, Purpose::Result(_) | Purpose::Tree(..)))
        };
        let mut results = Vec::from_iter(self.refused.iter().copied().filter(is_result));
        if !results.is_empty() {
            let inputs = self
                .entries
                .values()
                .filter(|it| it.feeds_job && !it.parked && it.waiting.is_empty());
            self.replicator
                .overdraw(&results, inputs.map(|it| it.count).fold(0, u32::saturating_add));
        }
        // Their own jobs make room among segments.
        results.retain(|id| self.entries[id].segment.is_none());
        self.replicator.make_room_among(&results, now);
        // The others' answers show that a holder is silent, and not the line.
        let troubled = self.entries.iter().filter(|(id, entry)| {
            let is_short = entry.segment.is_some() && self.replicator.short().contains(id);
            let is_awaited = is_short || !entry.waiting.is_empty() || !entry.unpacks.is_empty();
            !entry.upload && (is_awaited || self.fills.contains(**id))
        });
        for id in Vec::from_iter(troubled.map(|(&id, _)| id)) {
            self.go_on(id);
            self.replicator.survey(id, now);
        }
        if audit {
            self.ids().into_iter().for_each(|id| self.go_on(id));
        }
    }
}
