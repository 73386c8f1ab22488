//! Output that leaves while its task runs. Nothing here can fail a job: at worst it waits for the exit.
//!
//! These segments are streamed, so they take no room on this disk.

use super::{Facts, Outflow, PAUSE, Part, Stage};
use crate::blobs::{LARGE_BYTES, Look, SegmentOp};
use sealrun_protocol::limits::{CHUNK_BYTES, MAX_SEGMENT_BYTES, MAX_SEGMENTS};
use sealrun_transfer::segment::Table;
use std::{mem, sync::Arc, time::Duration};

/// A slow look takes only one part in this many of the time.
const LOOKING_ONE_IN: u32 = 10;
/// A segment has at least one part in this many of what went before. So little waits for a cut,
/// and yet the largest result makes under 2,500.
const CUT_ONE_IN: u64 = 64;
/// What a segment may have anyway, if that much is ready.
const BACKLOG_BYTES: u64 = 32 << 20;
/// More would only give the task time to change them before they leave.
const ON_THE_WAY: usize = 4;
/// Nothing is cut while the dead bytes exceed this, and also one part in so many of the output.
const WASTE: (u64, u64) = (64 << 20, 5);

impl Outflow {
    pub fn handle_running(&mut self, now: Duration) {
        if self.stage == Stage::Idle {
            (self.stage, self.wake_at) = (Stage::Running { looked_at: now }, Some(now));
        }
    }

    pub fn handle_exit(&mut self) {
        if let Stage::Running { .. } = self.stage {
            self.stage = Stage::Idle;
        }
    }

    /// The room that a running task's files have taken.
    pub fn allocated(&self) -> u64 {
        self.seen.allocated
    }

    pub(super) fn send_early(&mut self, facts: Facts) {
        let sent = self.bytes_of(|part| !part.is_spent);
        let least = (sent / CUT_ONE_IN).clamp(CHUNK_BYTES as u64, MAX_SEGMENT_BYTES.into());
        // Beyond its promise, likewise half of what is spare on the mirrors.
        let on_mirrors =
            (facts.promised_on_mirrors.saturating_add(facts.spare_on_mirrors)).saturating_sub(sent);
        let most = (2 * least).clamp(BACKLOG_BYTES, MAX_SEGMENT_BYTES.into());
        let most = most.min(on_mirrors / 2);
        let dead: u64 = self.unspent().map(|part| part.dead).sum();
        let wants_cut = self.seen.written > LARGE_BYTES
            && least <= self.seen.ready.min(most)
            && self.wasted + dead <= WASTE.0.max(self.seen.written / WASTE.1)
            && self.unspent().filter(|part| !part.is_announced).count() < ON_THE_WAY
            && self.parts.len() < MAX_SEGMENTS * 3 / 4
            && !facts.must_yield;

        if facts.are_mirrors_full && sent > facts.promised_on_mirrors && facts.now >= self.shed_at {
            self.shed(1, |_| true, facts.now);
        }
        if self.is_busy {
        } else if self.wake_at.take_if(|at| *at <= facts.now).is_some() {
            self.stage = Stage::Running { looked_at: facts.now };
            self.begin(SegmentOp::Look(self.tables()));
        } else if wants_cut {
            let salt = self.rng.u64();
            self.begin(SegmentOp::Cut { salt, bytes: least as u32..=most as u32 });
        }
    }

    /// Gives up the newest of these segments, until that has freed so many bytes.
    pub(super) fn shed(&mut self, mut bytes: u64, is_chosen: fn(&Part) -> bool, now: Duration) {
        for part in self.parts.iter_mut().rev().filter(|part| !part.is_spent && is_chosen(part)) {
            if bytes > 0 {
                (part.is_spent, self.shed_at) = (true, now + PAUSE);
                bytes = bytes.saturating_sub(part.room());
            }
        }
    }

    pub(super) fn looked(&mut self, tables: &[Arc<Table>], mut look: Look, now: Duration) {
        let Stage::Running { looked_at } = self.stage else { return };
        self.wake_at = Some(
            looked_at + PAUSE.max(now.saturating_sub(looked_at) * LOOKING_ONE_IN).min(60 * PAUSE),
        );
        self.note_dead(
            tables.iter().map(|table| table.segment).zip(mem::take(&mut look.dead)).collect(),
        );
        self.seen = look;
        // One look can miss a file that is being moved, and all of them as the task ends.
        for part in self.parts.iter_mut().filter(|_| self.seen.has_files) {
            let is_dead = part.is_all_dead();
            part.is_spent |= mem::replace(&mut part.seems_dead, is_dead) && is_dead;
        }
    }

    pub(super) fn cut(&mut self, table: Option<Arc<Table>>) {
        let Some(table) = table else { return self.seen.ready = 0 };
        let is_running = matches!(self.stage, Stage::Running { .. });
        let part = self.add(table.segment, Some(table));
        part.is_spent = !is_running;
        let flow = if is_running { part.offer() } else { part.evict() };
        self.flows.push(flow);
    }
}
