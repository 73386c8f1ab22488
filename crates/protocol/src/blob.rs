//! How a blob is cut into chunks, whose hashes are signed, and pieces, which are sealed.

use crate::{
    BlobId, Hash, Secret,
    job::Blob,
    limits::{CHUNK_BYTES, MAX_BLOB_BYTES, MAX_SEGMENT_BYTES, PIECE_BYTES},
};
use std::ops::Range;

pub const TAG_BYTES: usize = 16;
pub const PIECES_PER_CHUNK: u32 = (CHUNK_BYTES / PIECE_BYTES) as u32;
pub const MAX_PIECES: u32 = (MAX_BLOB_BYTES / PIECE_BYTES as u64) as u32;
/// Neighbouring pieces that share one disk operation, and so the size of a thread's buffers.
pub const RUN_PIECES: u32 = 8;

/// The arithmetic of a blob of some length.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub len: u64,
}

/// A blob's ID, length and hashes disagree, or a tree is past a limit.
#[derive(Clone, Copy, Debug)]
pub struct MalformedBlob;

/// A blob's ID comes from its key, so that nobody can name a blob of theirs after another's.
pub fn id_of(key: &Secret) -> BlobId {
    labelled_id("sealrun/1/blob-id", key)
}

/// It has a label of its own, or whoever knew a segment's key could give its ID to other bytes.
pub(crate) fn segment_id_of(key: &Secret) -> BlobId {
    labelled_id("sealrun/1/segment-id", key)
}

fn labelled_id(label: &str, key: &Secret) -> BlobId {
    BlobId(*Hash::labelled(label, &[&key.0]).0.first_chunk().expect("a digest is longer"))
}

/// Cuts a range into runs.
pub fn runs(pieces: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let end = pieces.end;
    pieces.step_by(RUN_PIECES as usize).map(move |at| at..end.min(at.saturating_add(RUN_PIECES)))
}

impl Shape {
    /// Refuses a blob whose fields disagree.
    pub fn of(blob: &Blob) -> Result<Self, MalformedBlob> {
        let shape = Self { len: blob.len };
        let sized = (1..=MAX_BLOB_BYTES).contains(&blob.len);
        if sized && shape.chunks() as usize == blob.chunks.len() && blob.id == id_of(&blob.key) {
            Ok(shape)
        } else {
            Err(MalformedBlob)
        }
    }

    /// Like [`Self::of`], and also takes a segment, which has no hashes.
    pub fn of_any(blob: &Blob) -> Result<Self, MalformedBlob> {
        let sized = (1..=MAX_SEGMENT_BYTES.into()).contains(&blob.len);
        match blob.chunks.is_empty() && sized && blob.id == segment_id_of(&blob.key) {
            true => Ok(Self { len: blob.len }),
            false => Self::of(blob),
        }
    }

    pub fn pieces(self) -> u32 {
        self.len.div_ceil(PIECE_BYTES as u64) as u32
    }

    pub fn chunks(self) -> u32 {
        self.len.div_ceil(CHUNK_BYTES as u64) as u32
    }

    pub fn pieces_of(self, chunk: u32) -> Range<u32> {
        chunk * PIECES_PER_CHUNK..self.pieces().min((chunk + 1) * PIECES_PER_CHUNK)
    }

    /// The bytes of the archive that these pieces hold.
    pub fn span(self, pieces: Range<u32>) -> Range<u64> {
        let offset = |piece| self.len.min(u64::from(piece) * PIECE_BYTES as u64);
        offset(pieces.start)..offset(pieces.end)
    }

    pub fn bytes_in(self, pieces: Range<u32>) -> usize {
        let span = self.span(pieces);
        (span.end - span.start) as usize
    }
}
