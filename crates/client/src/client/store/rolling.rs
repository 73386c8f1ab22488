//! When the outbox begins a new segment, and which jobs go into it.

use super::{Transaction, is_whole};
use crate::{
    Result,
    core::{Book, Entry, InputUse, MAX_HELD_BYTES, Record},
    outbox::{Framed, Parked},
};
use sealrun_protocol::JobId;
use std::collections::HashSet;

/// A segment is left alone below this size. Every command reads the newest one whole.
pub const ROLL_BYTES: u64 = 256 << 10;
/// A roll passes over every job that is followed. So the segment may grow by [`ROLL_BYTES`] for each
/// so many, or a long sheet would cost the square of its rows.
const JOBS_PER_ROLL: usize = 1024;
const WORKER_BYTES: u64 = 2048;
/// A roll reads the large bodies that it carries, so it waits while there are more.
const CARRIED_BYTES: u64 = 4 << 20;

impl Transaction<'_> {
    /// Leaves little for the next process to read. Parking any sooner would cost a copy of each job
    /// at its next statement.
    pub fn prepare_next_start(&mut self) {
        // A process that has filled a segment can afford one more roll, wherever its last one fell.
        if *self.has_rolled {
            self.roll_bytes /= 4;
        }
        (*self.next_count_bytes, self.is_last) = (0, true);
    }

    /// Whether this is the process's first turn at the newest segment.
    pub fn is_in_new_segment(&self) -> bool {
        self.outbox.moved
    }

    /// Ends the turn. `sweep` is called before a roll, while the book has every job that is live.
    pub fn roll_if_due(mut self, sweep: impl FnOnce(&Book)) -> Result<()> {
        if self.is_last
            && self.outbox.is_held
            && let Err(error) = self.abridge_saved_results()
        {
            tracing::warn!(%error, "cannot drop the results that were saved long ago");
        }
        let bytes = self.outbox.bytes();
        let followed = if self.is_last { 0 } else { self.state().watchers.len() };
        let least = self.roll_bytes.saturating_mul((followed / JOBS_PER_ROLL).max(1) as u64);
        if !self.outbox.is_held || bytes < least.max(*self.next_count_bytes) {
            return Ok(());
        }
        *self.next_count_bytes = bytes + bytes / 4;
        self.recall_firsts()?;
        let (earlier, state, now_ms) = (self.outbox.parked()?, self.state(), self.now().wall_ms);
        let book = state.core.book();
        // An outcome that is not saved goes along, or history would hold its job as open.
        let mut ahead = state.lost_news.clone();
        ahead.extend(state.unsaved.iter().filter_map(Record::job));
        let mut carried = book.live(now_ms);
        let mut over = ahead.clone();
        carried.iter().for_each(|job| _ = over.remove(job));
        carried.extend(over.into_iter().filter(|job| book.job(*job).is_some()));
        let live = HashSet::<_>::from_iter(&carried);
        // A job that is over, or whole in the newest segment, needs its row no longer.
        let stays = |row: &&Parked| {
            (row.is_open || row.expiry_ms > now_ms)
                && !(is_whole(book, row.job)
                    && (self.outbox.has(row.job) || !live.contains(&row.job)))
        };
        let mut parked = Vec::from_iter(earlier.iter().filter(stays).copied());
        let still_parked = HashSet::<_>::from_iter(parked.iter().map(|row| row.job));
        carried.retain(|job| self.outbox.has(*job) || !still_parked.contains(job));
        let may_park = |job: &JobId| {
            let is_saved = self.outbox.has(*job) && !ahead.contains(job);
            is_saved && !still_parked.contains(job) && !needs_next_start(book, *job)
        };
        // Fewer live jobs are cheaper to read at every start than to look up.
        if self.is_last
            && saved_bytes(book, carried.iter().copied().filter(may_park)) > self.roll_bytes / 2
        {
            let leaving = carried.extract_if(.., |job| may_park(job));
            parked.extend(leaving.map(|job| Parked::of(book, job)));
        }
        let worker_bytes = WORKER_BYTES * book.workers().count() as u64;
        let carried_bytes = saved_bytes(book, carried.iter().copied());
        let room = CARRIED_BYTES + (carried.len() * MAX_HELD_BYTES) as u64;
        if carried_bytes + worker_bytes > bytes / 2 || (carried_bytes > room && !self.is_last) {
            return Ok(());
        }
        // The sizes are rough.
        let mut records = Framed::with_capacity((carried_bytes + worker_bytes) * 5 / 4);
        records.add(&book.worker_records());
        for job in &carried {
            records.add(&book.records_of(*job)?);
        }
        sweep(book);
        drop(state);
        self.outbox.roll(records, &parked)?;
        *self.has_rolled = true;
        let mut state = self.process.state();
        carried.iter().for_each(|job| _ = state.lost_news.remove(job));
        Ok(())
    }
}

/// Whether a process must know of the job without being asked about it: it owes the worker a cancel
/// or a report, or has inputs in the spool.
pub(super) fn needs_next_start(book: &Book, job: JobId) -> bool {
    let is_uploading = |entry: &Entry| matches!(entry.inputs(), Some((_, InputUse::Needed)));
    let owes = |entry: &Entry| (entry.cancel && entry.is_open()) || entry.is_unreported();
    book.answering(job).is_some_and(|(_, entry)| owes(entry) || is_uploading(entry))
}

fn saved_bytes(book: &Book, jobs: impl Iterator<Item = JobId>) -> u64 {
    jobs.filter_map(|job| book.job(job)).map(|entry| entry.saved_bytes() as u64).sum()
}
