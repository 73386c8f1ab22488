//! A table in shared memory that settles, for each offer, whether a keeper took it or the
//! runner took it back.

use std::io;
use std::os::fd::OwnedFd;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rustix::fs::MemfdFlags;
use rustix::mm::{MapFlags, ProtFlags};

use crate::wire::Ticket;

/// How many offers may wait, beyond those that are running.
const WAITING: usize = 256;
const FREE: u64 = 0;
const CLAIMED: u64 = 1 << 63;

/// A ticket's cell is `ticket % cells`. It holds the ticket while the offer is open, and then
/// `CLAIMED | slot` or `FREE`. Tickets never repeat, so a stale offer can claim nothing.
pub struct Claims {
    start: NonNull<AtomicU64>,
    cells: usize,
    last_ticket: Ticket,
}

// SAFETY: the mapping belongs to this value and is only ever used through atomics.
unsafe impl Send for Claims {}

impl Claims {
    /// Also returns the file through which keepers share the table.
    pub fn create(slots: u16) -> io::Result<(Self, OwnedFd)> {
        let file = rustix::fs::memfd_create("sealrun-claims", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&file, ((usize::from(slots) + WAITING) * size_of::<u64>()) as u64)?;
        Ok((Self::open(&file)?, file))
    }

    pub fn open(file: &OwnedFd) -> io::Result<Self> {
        let bytes = rustix::fs::fstat(file)?.st_size as usize;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks the address, so no existing mapping is touched.
        let start =
            unsafe { rustix::mm::mmap(ptr::null_mut(), bytes, access, MapFlags::SHARED, file, 0)? };
        let start = NonNull::new(start.cast()).ok_or(io::ErrorKind::OutOfMemory)?;
        Ok(Self { start, cells: bytes / size_of::<u64>(), last_ticket: 0 })
    }

    /// Opens an offer, unless the table is full. Only the runner calls this.
    pub fn issue(&mut self) -> Option<Ticket> {
        let mut next = (self.last_ticket + 1..).take(self.cells);
        self.last_ticket = next.find(|&ticket| self.cell(ticket).load(SeqCst) == FREE)?;
        self.cell(self.last_ticket).store(self.last_ticket, SeqCst);
        Some(self.last_ticket)
    }

    /// Of this and [`Self::withdraw`], at most one call succeeds for a ticket.
    pub fn claim(&self, ticket: Ticket, slot: u16) -> bool {
        let claimed = CLAIMED | u64::from(slot);
        self.cell(ticket).compare_exchange(ticket, claimed, SeqCst, SeqCst).is_ok()
    }

    pub fn withdraw(&self, ticket: Ticket) -> bool {
        self.cell(ticket).compare_exchange(ticket, FREE, SeqCst, SeqCst).is_ok()
    }

    /// The slot that claimed a ticket which has been neither withdrawn nor released.
    pub fn holder(&self, ticket: Ticket) -> Option<u16> {
        let cell = self.cell(ticket).load(SeqCst);
        (cell & CLAIMED != 0).then_some(cell as u16)
    }

    /// Frees the cell of a claimed ticket whose job is over.
    pub fn release(&self, ticket: Ticket) {
        self.cell(ticket).store(FREE, SeqCst);
    }

    fn cell(&self, ticket: Ticket) -> &AtomicU64 {
        // SAFETY: the index is inside the mapping, which is aligned and lives as long as `self`.
        unsafe { self.start.add((ticket % self.cells as u64) as usize).as_ref() }
    }
}

impl Drop for Claims {
    fn drop(&mut self) {
        // SAFETY: this is the mapping made in `open`, and no reference into it outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.start.as_ptr().cast(), self.cells * 8) };
    }
}
