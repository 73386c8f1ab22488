//! A table that settles, for each offer, whether a shim took it or the runner took it back.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::time::Duration;

use sealrun_protocol::JobId;

use crate::wire::Ticket;

/// A ticket's cell is `ticket % MAX_CELLS`. Tickets never repeat, so a stale offer claims nothing.
pub const MAX_CELLS: u64 = 1 << 16;
const FREE: u64 = 0;
const CLAIMED: u64 = 1 << 63;

/// The table's first words.
const IS_SEALED: usize = 0;
const EXPECTS_STARTS: usize = 1;
const CELLS_USED: usize = 2;
const PATIENCE_MS: usize = 3;
const HEADER_WORDS: usize = 4;

/// The ticket while the offer is open, and then [`claim_of`] it or `FREE`. The job's ID follows.
type Cell = [AtomicU64; 5];

/// Zeros at first.
pub type Words = Arc<dyn AsRef<[AtomicU64]> + Send + Sync>;

/// The runner's or a shim's view of the table.
pub struct Claims {
    words: Words,
    /// These two are the runner's alone.
    issued: u64,
    free: Vec<u16>,
}

impl Claims {
    /// The size of a table with this many cells, which are 65,536 at most.
    pub const fn words_for(cells: u64) -> usize {
        HEADER_WORDS + cells as usize * (size_of::<Cell>() / size_of::<u64>())
    }

    pub fn new(words: Words) -> Self {
        Self { words, issued: 0, free: Vec::new() }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.free.is_empty() && self.cells_used() == self.cells().len()
    }

    /// Opens an offer. The table must not be full.
    pub(crate) fn issue(&mut self, job: JobId) -> Ticket {
        let reused = self.free.pop().map(u64::from);
        let index = reused.unwrap_or_else(|| self.words()[CELLS_USED].fetch_add(1, SeqCst));
        self.issued += 1;
        let ticket = self.issued * MAX_CELLS + index;
        let [state, id @ ..] = &self.cells()[index as usize];
        for (word, bytes) in id.iter().zip(job.0.as_chunks().0) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
        state.store(ticket, SeqCst);
        ticket
    }

    pub(crate) fn is_open(&self, ticket: Ticket) -> bool {
        self.state(ticket).load(SeqCst) == ticket
    }

    /// Of this and [`Self::withdraw`], at most one call succeeds for a ticket. The winner may spawn
    /// only if it then finds the table unsealed.
    pub(crate) fn claim(&self, ticket: Ticket, slot: u16) -> bool {
        self.state(ticket).compare_exchange(ticket, claim_of(ticket, slot), SeqCst, SeqCst).is_ok()
    }

    pub(crate) fn withdraw(&mut self, ticket: Ticket) -> bool {
        let won = self.state(ticket).compare_exchange(ticket, FREE, SeqCst, SeqCst).is_ok();
        self.free.extend(won.then_some(ticket as u16));
        won
    }

    /// The slot that claimed a ticket which has been neither withdrawn nor released.
    pub(crate) fn holder(&self, ticket: Ticket) -> Option<u16> {
        let state = self.state(ticket).load(SeqCst);
        Some(state as u16).filter(|&slot| state == claim_of(ticket, slot))
    }

    /// Frees the cell of a claimed ticket. A handover will then say that its job never ran.
    pub(crate) fn release(&mut self, ticket: Ticket) {
        self.state(ticket).store(FREE, SeqCst);
        self.free.push(ticket as u16);
    }

    /// Ends all spawning for good, and lists the claims. One that it misses comes after the seal,
    /// so its shim will see that.
    pub(crate) fn seal(&self) -> Vec<(JobId, u16)> {
        self.words()[IS_SEALED].store(1, SeqCst);
        let claim = |[state, id @ ..]: &Cell| {
            let state = state.load(SeqCst);
            let words = id.each_ref().map(|word| word.load(Relaxed).to_ne_bytes());
            let job = JobId(std::array::from_fn(|index| words.as_flattened()[index]));
            (state & CLAIMED != 0).then_some((job, state as u16))
        };
        self.cells()[..self.cells_used()].iter().filter_map(claim).collect()
    }

    pub(crate) fn is_sealed(&self) -> bool {
        self.words()[IS_SEALED].load(SeqCst) != 0
    }

    pub(crate) fn expect_starts(&self, expects: bool) {
        // Read first, since shims read this cache line for each job.
        if self.expects_starts() != expects {
            self.words()[EXPECTS_STARTS].store(expects.into(), SeqCst);
        }
    }

    pub(crate) fn expects_starts(&self) -> bool {
        self.words()[EXPECTS_STARTS].load(SeqCst) != 0
    }

    pub(crate) fn set_patience(&self, patience: Duration) {
        self.words()[PATIENCE_MS].store(patience.as_millis() as u64, Relaxed);
    }

    pub(crate) fn patience(&self) -> Duration {
        Duration::from_millis(self.words()[PATIENCE_MS].load(Relaxed))
    }

    fn state(&self, ticket: Ticket) -> &AtomicU64 {
        &self.cells()[usize::from(ticket as u16)][0]
    }

    fn cells_used(&self) -> usize {
        self.words()[CELLS_USED].load(SeqCst) as usize
    }

    fn cells(&self) -> &[Cell] {
        self.words()[HEADER_WORDS..].as_chunks().0
    }

    fn words(&self) -> &[AtomicU64] {
        (*self.words).as_ref()
    }
}

/// The slot takes the place of the cell's number.
fn claim_of(ticket: Ticket, slot: u16) -> u64 {
    CLAIMED | (ticket - ticket % MAX_CELLS) | u64::from(slot)
}
