//! The order in which a blob's chunks are sealed, and their source is given back.

use super::DiskOp;
use crate::blobs::{LARGE_BYTES, Opened};
use sealrun_protocol::{job::Blob, limits::CHUNK_BYTES};
use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

/// Some are read and sealed while another waits for the disk.
const AT_ONCE: usize = 3;
/// How many chunks may be on the disk twice.
const WINDOW: u32 = 8;
pub const SEALING_BYTES: u64 = WINDOW as u64 * CHUNK_BYTES as u64;

/// Proof that these chunks are synced in a blob that a committed record names, with its listing.
#[derive(Clone, Debug)]
pub struct Sealed(pub(super) Range<u32>);

pub struct Sealing {
    chunks: u32,
    /// Without these first chunks, nobody could tell where the others belong.
    listing_chunks: u32,
    missing: VecDeque<u32>,
    under_way: BTreeSet<u32>,
    released: u32,
    releasing: bool,
    /// Whether to give blocks back. For a small blob, a second copy costs less while it fits.
    pub in_place: bool,
    /// No more is sealed or released.
    pub abandoned: bool,
}

impl Sealing {
    pub fn new(blob: &Blob, Opened { missing, listing_chunks }: Opened) -> Self {
        let (under_way, released, releasing, abandoned) = Default::default();
        let (chunks, missing) = (blob.chunks.len() as u32, missing.into());
        let in_place = blob.len > LARGE_BYTES;
        Self {
            chunks,
            listing_chunks,
            missing,
            under_way,
            released,
            releasing,
            in_place,
            abandoned,
        }
    }

    pub fn handle_sealed(&mut self, chunk: u32) {
        self.under_way.remove(&chunk);
    }

    pub fn handle_changed(&mut self, chunk: u32) {
        self.under_way.remove(&chunk);
        self.abandoned = true;
    }

    pub fn under_way(&self) -> usize {
        self.under_way.len() + usize::from(self.releasing)
    }

    pub fn handle_released(&mut self, end: u32) {
        (self.released, self.releasing) = (end, false);
    }

    pub fn poll_op(&mut self) -> Option<DiskOp> {
        if self.abandoned {
            return None;
        }
        let first_unsealed = self.under_way.first().or(self.missing.front());
        let sealed = first_unsealed.copied().unwrap_or(self.chunks);
        if self.in_place
            && !self.releasing
            && sealed > self.released
            && sealed >= self.listing_chunks
        {
            self.releasing = true;
            return Some(DiskOp::Release(Sealed(self.released..sealed)));
        }
        let end = self.released.max(self.listing_chunks) + WINDOW;
        let chunk =
            self.missing.pop_front_if(|next| *next < end && self.under_way.len() < AT_ONCE)?;
        self.under_way.insert(chunk);
        Some(DiskOp::Seal(chunk))
    }
}
