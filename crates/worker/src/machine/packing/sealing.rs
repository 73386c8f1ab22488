//! The order in which a blob's chunks are sealed, and their source is given back.
//!
//! The files stay whole while the disk has room for the sealed copy too. Otherwise they give back
//! what a quorum of the mirrors has, and sealing keeps pace with that.

use super::DiskOp;
use crate::blobs::{LARGE_BYTES, Opened};
use sealrun_protocol::{job::Blob, limits::CHUNK_BYTES};
use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

const CHUNK: u64 = CHUNK_BYTES as u64;
/// Some are read and sealed while another waits for the disk.
const AT_ONCE: usize = 3;
/// The room that is kept for sealing on a tight disk, of all results together.
pub const SEALING_BYTES: u64 = 8 * CHUNK;
/// The part of that for small results, so that they never wait for a large one.
const SMALL_SHARE: u64 = CHUNK;
/// How much of large results may be there twice. The rest is for their pieces' padding.
pub const LARGE_SHARE: u64 = 4 * CHUNK;

/// Proof that these chunks and the listing are synced here and on a quorum of the mirrors, in a blob
/// that a committed record names.
#[derive(Clone, Debug)]
pub struct Sealed(pub(super) Range<u32>);

/// What a sealing must know of the rest of the worker.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// How many of the blob's first chunks a quorum has.
    pub copied: u32,
    /// Bytes of the disk that are promised to nobody.
    pub room: u64,
    /// What other results of its sort have taken of [`SEALING_BYTES`].
    pub borrowed: u64,
    /// A chunk waits to be tried again, and no later one may take its room.
    pub has_failed: bool,
}

#[derive(Default)]
pub struct Sealing {
    len: u64,
    /// Without these first chunks, nobody could tell where the others belong.
    listing_chunks: u32,
    missing: VecDeque<u32>,
    under_way: BTreeSet<u32>,
    released: u32,
    releasing: bool,
    /// The disk has shown itself too full for a second copy.
    is_tight: bool,
    was_full: bool,
    /// No more is sealed or released.
    pub abandoned: bool,
}

impl Sealing {
    pub fn new(blob: &Blob, Opened { missing, listing_chunks, is_tight, .. }: Opened) -> Self {
        let is_tight = is_tight && blob.len > LARGE_BYTES;
        Self { len: blob.len, listing_chunks, missing: missing.into(), is_tight, ..Self::default() }
    }

    pub fn handle_sealed(&mut self, chunk: u32) {
        self.under_way.remove(&chunk);
    }

    pub fn handle_changed(&mut self, chunk: u32) {
        self.under_way.remove(&chunk);
        self.abandoned = true;
    }

    pub fn handle_full_disk(&mut self) {
        (self.is_tight, self.was_full) = (true, true);
    }

    pub fn handle_released(&mut self, end: u32) {
        (self.released, self.releasing) = (end, false);
    }

    pub fn under_way(&self) -> usize {
        self.under_way.len() + usize::from(self.releasing)
    }

    pub fn bytes_under_way(&self) -> u64 {
        self.len.min(self.under_way.len() as u64 * CHUNK)
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// What is on the disk twice, or soon will be.
    pub fn doubled_bytes(&self) -> u64 {
        self.offset(self.missing.front().copied().unwrap_or(u32::MAX)) - self.offset(self.released)
    }

    pub fn is_in_place(&self, room: u64) -> bool {
        self.is_tight || self.offset((self.missing.len() + self.under_way.len()) as u32) > room
    }

    pub fn poll_op(
        &mut self,
        Bounds { copied, room, borrowed, has_failed }: Bounds,
    ) -> Option<DiskOp> {
        if self.abandoned {
            return None;
        }
        let first_unsealed = self.under_way.first().or(self.missing.front());
        let safe = first_unsealed.copied().unwrap_or(self.len.div_ceil(CHUNK) as u32).min(copied);
        let in_place = self.is_in_place(room);
        if in_place && !self.releasing && safe > self.released && safe >= self.listing_chunks {
            self.releasing = true;
            return Some(DiskOp::Release(Sealed(self.released..safe)));
        }
        let next = *self.missing.front()?;
        let share = if self.len > LARGE_BYTES { LARGE_SHARE } else { SMALL_SHARE };
        let fits = borrowed + self.offset(next + 1) - self.offset(self.released) <= share;
        // Nothing comes back until the listing is whole.
        let may_seal = !in_place || fits || (1..self.listing_chunks).contains(&next);
        let at_once = if self.was_full { 1 } else { AT_ONCE };
        if !may_seal || has_failed || self.under_way.len() >= at_once {
            return None;
        }
        self.under_way.extend(self.missing.pop_front());
        Some(DiskOp::Seal(next))
    }

    fn offset(&self, chunk: u32) -> u64 {
        self.len.min(u64::from(chunk) * CHUNK)
    }
}
