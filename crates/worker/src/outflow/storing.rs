//! From a task's exit until a quorum has every segment of its tree.

use super::{Facts, Flow, Local, Outflow, PAUSE, Part, SEALS_AT_ONCE, Stage, Synced};
use crate::blobs::{Call, LARGE_BYTES, Plan, Purpose, SegmentOp};
use sealrun_protocol::limits::{CHUNK_BYTES, MAX_BLOB_BYTES, MAX_SEGMENT_BYTES};
use std::{collections::BTreeSet, io, time::Duration};

/// A waiting client begins a segment once a quorum has it, so each is a small part of the rest.
const SEGMENTS: u64 = 64;
const LEAST_SEGMENT_BYTES: u64 = 2 * CHUNK_BYTES as u64;

impl Outflow {
    /// The output has been surveyed, has this many bytes, and is to be a tree.
    pub fn handle_surveyed(&mut self, bytes: u64) {
        (self.stage, self.seen.written) = (Stage::Planning, bytes);
        self.is_verified = false;
        if self.folder == Synced::Yes {
            self.folder = Synced::NotYet;
        }
        let sealed = self.unspent().filter(|it| {
            !it.awaits_sealing() && !matches!(it.local, Local::Offering | Local::Sealing)
        });
        Vec::from_iter(sealed.map(|it| it.segment)).into_iter().for_each(|it| self.keep(it));
    }

    /// The answer to the call with this [`Purpose::Tree`].
    pub fn handle_confirmed(&mut self, round: u32) {
        if self.stage == (Stage::Storing { is_asked: true })
            && round == self.round
            && !self.lacks_a_segment()
        {
            self.stage = Stage::Stored;
            self.flows.push(Flow::Stored);
        }
    }

    pub(super) fn store(&mut self, facts: Facts) {
        self.wake_at =
            Some(if facts.now < self.retry_at { self.retry_at } else { facts.now + PAUSE });
        let is_unsynced = self.folder == Synced::NotYet;
        if facts.are_mirrors_full && self.is_verified && facts.now >= self.shed_at {
            match self.is_folder_safe() {
                true => self.make_room_on_mirrors(facts),
                false => self.sync(),
            }
        }
        if self.lacks_a_segment() {
            self.stage = Stage::Planning;
        }
        if facts.now < self.retry_at || facts.must_yield && self.is_folder_safe() {
        } else if self.content.is_some()
            && is_unsynced
            && (self.stage == Stage::Planning || facts.must_yield)
        {
            self.sync();
        } else if self.stage != Stage::Planning {
            self.seal(facts);
            // Only the folder has what a stream has yet to send. Most end too soon to be worth a sync.
            let is_streaming = self.unspent().any(|part| part.local == Local::Streaming);
            if is_streaming && facts.now >= self.sync_at {
                self.sync();
            }
        } else if !self.is_working() {
            let wanted = (self.undelivered() / SEGMENTS).max(LEAST_SEGMENT_BYTES);
            let fitting = self.budget(facts) / (SEALS_AT_ONCE as u64 + 1);
            let segment_bytes = wanted.min(fitting).min(MAX_SEGMENT_BYTES.into()) as u32;
            let (salt, known) = (self.rng.u64(), self.tables());
            self.begin(SegmentOp::Plan { salt, known, segment_bytes, is_fresh: !self.is_verified });
        }
    }

    pub(super) fn planned(&mut self, plan: Option<Plan>, now: Duration) {
        if self.stage != Stage::Planning {
            return;
        }
        let is_same = |plan: &Plan| self.content.is_none_or(|content| content == plan.tree.content);
        let Some(Plan { tree, tables }) = plan.filter(is_same) else { return self.changed() };
        let mut named = BTreeSet::from_iter(&tree.segments);
        for part in &mut self.parts {
            part.is_named = named.remove(&part.segment);
            // It may have the only sound copy of a chunk, until the new tree is stored.
            part.is_spent |= !part.is_named && self.folder != Synced::Failed;
        }
        for (table, _) in tables.iter().filter(|(table, _)| named.contains(&table.segment)) {
            self.add(table.segment, Some(table.clone())).is_named = true;
        }
        self.note_dead(tables.iter().map(|(table, dead)| (table.segment, *dead)).collect());
        (self.content, self.is_verified) = (Some(tree.content), true);
        (self.stage, self.sync_at) = (Stage::Storing { is_asked: false }, now + PAUSE);
        self.flows.extend([Flow::Fault(None), Flow::Planned(tree.map(Box::new))]);
    }

    pub(super) fn changed(&mut self) {
        self.stage = Stage::Idle;
        self.flows.push(Flow::Changed);
    }

    pub(super) fn fail(&mut self, error: io::Error, now: Duration) {
        self.retry_at = now + PAUSE;
        self.flows.push(Flow::Fault(Some(error)));
    }

    /// What it has yet to seal on this disk, if no copy can make way for that.
    pub fn needed_disk(&self, has_two_holders: bool) -> u64 {
        match self.stage {
            _ if self.may_evict(has_two_holders) => 0,
            Stage::Planning => self.seen.written.saturating_sub(self.local_bytes()),
            _ => self.bytes_of(|it| it.is_named && !it.is_here && it.local != Local::Sealed),
        }
    }

    /// A crash while the copies are made again leaves only the mirrors', until the repair. One
    /// holder is trusted with that only if nothing else could store the result.
    fn may_evict(&self, has_two_holders: bool) -> bool {
        has_two_holders || self.seen.written > MAX_BLOB_BYTES
    }

    fn lacks_a_segment(&self) -> bool {
        self.parts.iter().any(|part| part.is_named && part.is_spent)
    }

    fn sync(&mut self) {
        if !self.is_busy && self.folder == Synced::NotYet {
            self.begin(SegmentOp::SyncOutput);
        }
    }

    /// What its copies may take of this disk. A few always may, or the line would stand idle.
    fn budget(&self, facts: Facts) -> u64 {
        let own = self.local_bytes();
        let all = facts.spare_disk + own;
        match self.may_evict(facts.has_two_holders) && self.folder != Synced::Failed {
            true => facts.room_for_copies(own).max(LARGE_BYTES).min(all),
            false => all,
        }
    }

    /// Beyond the budget, each segment makes way for the next once a quorum has it.
    fn seal(&mut self, facts: Facts) {
        let budget = self.budget(facts);
        let sealing = |parts: &[Part]| parts.iter().filter(|it| it.local == Local::Sealing).count();
        while let Some(next) = self.parts.iter().position(|it| it.is_named && it.awaits_sealing()) {
            // With one holder, the folder must count as the second copy, and it lacks dead bytes.
            let (is_safe, is_tried) = (self.is_folder_safe(), self.folder != Synced::NotYet);
            let may_evict = self.may_evict(facts.has_two_holders);
            let may_go = |part: &Part| match facts.has_two_holders {
                true => is_tried,
                false => is_safe && may_evict && part.dead == 0,
            };
            let room = self.parts[next].room();
            let over = self.evict_to(budget.saturating_sub(room), may_go);
            // One at a time may use the margin that is kept for this.
            let is_alone =
                !self.is_working() && self.unspent().all(|it| it.is_kept || !it.takes_room());
            let is_evicting =
                self.parts.iter().any(|it| it.local == Local::Evicting && !it.is_spent);
            if over > 0 && !is_tried {
                return self.sync();
            } else if over > 0 && !is_alone || is_evicting || sealing(&self.parts) == SEALS_AT_ONCE
            {
                return;
            }
            let fitting = facts.spare_disk + self.local_bytes().saturating_sub(self.borrowed);
            let borrowed = (self.bytes_of(Part::takes_room) + room).saturating_sub(fitting);
            if borrowed > facts.lendable {
                return self.fail(io::ErrorKind::StorageFull.into(), facts.now);
            }
            self.borrowed = borrowed;
            self.flows.push(self.parts[next].seal());
        }
        let is_kept = self.parts.iter().all(|it| !it.is_named || it.is_kept);
        let has_copies = match facts.has_two_holders {
            true => !facts.will_prune || is_kept && self.copy_before_pruning(facts),
            false => self.copy_early_segments(facts),
        };
        if is_kept && has_copies && self.stage == (Stage::Storing { is_asked: false }) {
            (self.stage, self.round) = (Stage::Storing { is_asked: true }, self.round + 1);
            self.flows.push(Flow::Blobs(Call::Keep(
                Purpose::Tree(self.job, self.round),
                self.named_blobs(),
            )));
        }
    }

    /// A pruned folder can make no copy, so they come first. Returns whether that is seen to.
    /// If they do not fit beside the files, they come back from the mirrors afterwards.
    fn copy_before_pruning(&mut self, facts: Facts) -> bool {
        let lacking = self.bytes_of(|it| it.is_named && it.is_away()) + self.bytes_under_way();
        match lacking <= facts.spare_disk {
            true => self.copy_early_segments(facts),
            false => !self.is_working(),
        }
    }

    /// Beside one holder, this disk must have the second copy. Returns whether that is seen to.
    fn copy_early_segments(&mut self, facts: Facts) -> bool {
        let is_due = |part: &Part| part.is_named && part.is_away();
        let may_rely_on_folder = self.may_evict(false) && self.folder != Synced::Failed;
        if may_rely_on_folder && self.bytes_of(is_due) > facts.spare_disk {
            // The folder must count as that copy, and it lacks dead bytes.
            if !self.is_folder_safe() {
                self.sync();
                return false;
            }
            self.shed(u64::MAX, |part| part.is_away() && part.dead > 0, facts.now);
        } else {
            let busy = self.parts.iter().filter(|part| part.is_working()).count();
            let due = self.parts.iter_mut().filter(|part| is_due(part));
            self.flows.extend(
                due.take(SEALS_AT_ONCE.saturating_sub(busy))
                    .map(|it| it.refill(facts.allowance, false)),
            );
        }
        !self.parts.iter().any(Part::is_working) && !self.lacks_a_segment()
    }

    /// Results that each had half of the room would wait for one another for ever.
    fn make_room_on_mirrors(&mut self, facts: Facts) {
        // Those that still ask for room go first, and all at once.
        let is_short = |part: &Part| !part.awaits_sealing() && !part.is_announced;
        match facts.must_yield {
            true if self.unspent().any(is_short) => self.shed(u64::MAX, is_short, facts.now),
            true => self.shed(1, |part| !part.awaits_sealing(), facts.now),
            false => self.shed(1, |part| part.dead > 0, facts.now),
        }
    }
}
