//! A payload's blobs, with their pieces numbered from one blob on through the next.
//!
//! One download then spans them all, so its windows stay open from blob to blob. So does one pass,
//! which signs the root of a hash tree over their IDs.

use crate::pieces::{Piece, Pieces, pieces};
use sealrun_protocol::{BlobId, Hash, blob::Shape, job::Blob};
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sequence {
    /// The blobs' IDs, and then each level of the tree above them.
    levels: Vec<Vec<BlobId>>,
    /// The number of each blob's first piece, and then the number of pieces.
    starts: Vec<u32>,
}

/// The root that a path from [`Sequence::path`] leads to.
pub fn root_of(blob: BlobId, path: &[BlobId]) -> BlobId {
    path.iter().copied().fold(blob, parent)
}

impl Sequence {
    pub fn of(blobs: &[Blob]) -> Self {
        Self::new(blobs.iter().map(|blob| (blob.id, blob.len)))
    }

    /// From each blob's ID and length.
    pub fn new(blobs: impl IntoIterator<Item = (BlobId, u64)>) -> Self {
        let (mut ids, mut starts) = (Vec::new(), vec![0]);
        for (id, len) in blobs {
            starts.push(starts[ids.len()] + Shape { len }.pieces());
            ids.push(id);
        }
        let above = |level: &Vec<BlobId>| {
            let pairs = level.chunks(2).map(|pair| root_of(pair[0], &pair[1..]));
            (level.len() > 1).then(|| pairs.collect())
        };
        Self { levels: std::iter::successors(Some(ids), above).collect(), starts }
    }

    /// Of a single blob, it is that blob's ID.
    pub fn root(&self) -> BlobId {
        self.levels.last().and_then(|top| top.first().copied()).unwrap_or_default()
    }

    pub fn path(&self, blob: usize) -> Vec<BlobId> {
        let levels = self.levels.iter().enumerate();
        levels.filter_map(|(height, level)| level.get((blob >> height) ^ 1).copied()).collect()
    }

    pub fn ids(&self) -> &[BlobId] {
        &self.levels[0]
    }

    pub fn pieces(&self) -> u32 {
        self.starts[self.ids().len()]
    }

    pub fn pieces_of(&self, blob: usize) -> Range<u32> {
        self.starts[blob]..self.starts[blob + 1]
    }

    /// The numbers here of a blob's own pieces. Any beyond its end are left out.
    pub fn join(&self, blob: usize, own: &Pieces) -> Pieces {
        let Range { start, end } = self.pieces_of(blob);
        own.intersection(&pieces(0..end - start))
            .map(|it| start + it.start..start + it.end)
            .collect()
    }

    /// As [`Self::split`], for sealed pieces, which must all be its own.
    pub fn sort(&self, mut pieces: &[Piece]) -> impl Iterator<Item = (usize, Vec<Piece>)> {
        std::iter::from_fn(move || {
            let first = pieces.first()?.0;
            let (blob, _) = self.split(first..first + 1).next()?;
            let range = self.pieces_of(blob);
            let own = pieces.iter().take_while(|piece| range.contains(&piece.0));
            let own =
                Vec::from_iter(own.map(|(index, sealed)| (index - range.start, sealed.clone())));
            pieces = &pieces[own.len()..];
            Some((blob, own))
        })
    }

    /// Each blob that has some of these pieces, with its own numbers for them.
    pub fn split(&self, pieces: Range<u32>) -> impl Iterator<Item = (usize, Range<u32>)> {
        let first = self.starts.partition_point(|&start| start <= pieces.start) - 1;
        (first..self.ids().len()).map_while(move |blob| {
            let Range { start, end } = self.pieces_of(blob);
            let shared = pieces.start.max(start)..pieces.end.min(end);
            (!shared.is_empty()).then(|| (blob, shared.start - start..shared.end - start))
        })
    }
}

fn parent(one: BlobId, other: BlobId) -> BlobId {
    let hash = Hash::labelled("sealrun/1/blob-pair", &[&one.min(other).0, &one.max(other).0]);
    BlobId(*hash.0.first_chunk().expect("a digest is longer"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use sealrun_protocol::limits::PIECE_BYTES;

    #[test]
    fn only_its_own_blobs_lead_to_the_root() {
        for count in 1..=33 {
            let sequence = Sequence::new((0..count).map(|id| (BlobId([id; _]), 1)));
            for (blob, &id) in sequence.ids().iter().enumerate() {
                assert_eq!(root_of(id, &sequence.path(blob)), sequence.root());
                assert_ne!(root_of(BlobId([99; _]), &sequence.path(blob)), sequence.root());
            }
            assert_eq!(sequence.root() == BlobId([0; _]), count == 1);
        }
    }

    #[test]
    fn a_range_is_split_where_blobs_end() {
        let lens = [3 * PIECE_BYTES, 1, PIECE_BYTES + 1];
        let sequence = Sequence::new(lens.map(|len| (BlobId::default(), len as u64)));
        let split = |range| Vec::from_iter(sequence.split(range));
        assert_eq!(split(2..5), [(0, 2..3), (1, 0..1), (2, 0..1)]);
        assert_eq!(split(4..9), [(2, 0..2)]);
        assert!(split(3..3).is_empty() && split(6..9).is_empty());
    }
}
