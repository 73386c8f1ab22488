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

/// Some are read and sealed while another waits for the disk.
const AT_ONCE: usize = 3;
/// How many chunks may be on a tight disk twice.
const WINDOW: u32 = 8;
pub const SEALING_BYTES: u64 = WINDOW as u64 * CHUNK_BYTES as u64;

/// Proof that these chunks and the listing are synced here and on a quorum of the mirrors, in a blob
/// that a committed record names.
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
    /// For a small blob, a second copy costs less than holes do.
    is_large: bool,
    /// The disk has shown itself too full for a second copy.
    pub is_tight: bool,
    /// No more is sealed or released.
    pub abandoned: bool,
}

impl Sealing {
    pub fn new(blob: &Blob, Opened { missing, listing_chunks, is_tight, .. }: Opened) -> Self {
        let (under_way, released, releasing, abandoned) = Default::default();
        let (chunks, missing) = (blob.chunks.len() as u32, missing.into());
        let is_large = blob.len > LARGE_BYTES;
        Self {
            chunks,
            listing_chunks,
            missing,
            under_way,
            released,
            releasing,
            is_large,
            is_tight: is_tight && is_large,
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

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// A quorum has the first `copied` chunks, and `room` bytes of the disk are promised to nobody.
    pub fn poll_op(&mut self, copied: u32, room: u64) -> Option<DiskOp> {
        if self.abandoned {
            return None;
        }
        let first_unsealed = self.under_way.first().or(self.missing.front());
        let safe = first_unsealed.copied().unwrap_or(self.chunks).min(copied);
        let to_seal = (self.missing.len() + self.under_way.len()) as u64 * CHUNK_BYTES as u64;
        let in_place = self.is_tight || self.is_large && to_seal > room;
        if in_place && !self.releasing && safe > self.released && safe >= self.listing_chunks {
            self.releasing = true;
            return Some(DiskOp::Release(Sealed(self.released..safe)));
        }
        let end = if in_place { self.released.max(self.listing_chunks) + WINDOW } else { u32::MAX };
        let chunk =
            self.missing.pop_front_if(|next| *next < end && self.under_way.len() < AT_ONCE)?;
        self.under_way.insert(chunk);
        Some(DiskOp::Seal(chunk))
    }
}
