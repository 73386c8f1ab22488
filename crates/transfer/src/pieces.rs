//! Sealed pieces, and sets of their indexes.

use bytes::Bytes;
use sealrun_protocol::blob::RUN_PIECES;
use std::ops::Range;

/// Indexes of pieces.
pub type Pieces = rangemap::RangeSet<u32>;

/// A sealed piece and its index.
pub type Piece = (u32, Bytes);

/// Cuts pieces into runs of neighbours.
pub fn runs_of(pieces: &[Piece]) -> impl Iterator<Item = &[Piece]> {
    pieces.chunk_by(|a, b| a.0 + 1 == b.0).flat_map(|run| run.chunks(RUN_PIECES as usize))
}

/// A set of one range, which may be empty.
pub fn pieces(range: Range<u32>) -> Pieces {
    Some(range).into_iter().filter(|range| !range.is_empty()).collect()
}

pub fn count(pieces: &Pieces) -> usize {
    pieces.iter().map(|range| range.len()).sum()
}

pub fn subtract(from: &mut Pieces, these: &Pieces) {
    these.iter().for_each(|range| from.remove(range.clone()));
}

/// Whether `held` has all of `range`.
pub fn covers(held: &Pieces, range: Range<u32>) -> bool {
    held.gaps(&range).next().is_none()
}
