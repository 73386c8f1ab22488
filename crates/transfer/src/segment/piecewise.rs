//! Seals any one piece of a segment by itself. It comes out as [`Sealer::seal`] makes it.

use super::{Sealer, Table, crypt};
use crate::{pieces::Piece, seal::PieceKey};
use bytes::Bytes;
use sealrun_protocol::{Hash, limits::PIECE_BYTES};
use std::ops::Range;

/// A chunk that had its hash when it was encrypted. The default is no table's.
#[derive(Clone, Default)]
pub struct Encrypted {
    hash: Hash,
    bytes: Bytes,
}

impl Sealer {
    /// `None` if the bytes have another hash.
    pub fn encrypt(&self, hash: Hash, mut bytes: Vec<u8>) -> Option<Encrypted> {
        (Hash::of(&bytes) == hash).then(|| {
            crypt(&self.key(hash), 0, &mut bytes);
            Encrypted { hash, bytes: bytes.into() }
        })
    }

    /// `chunks` are those that [`Table::chunks_in`] names, as this sealer has encrypted them.
    pub fn piece(&self, table: &Table, index: u32, chunks: &[Encrypted]) -> Bytes {
        let (span, rows) = (table.span_of(index), &table.chunks[table.chunks_in(index)]);
        let hashes = chunks.iter().map(|chunk| chunk.hash);
        assert!(hashes.eq(rows.iter().map(|row| row.0)), "other bytes would meet this nonce");
        let mut plain = vec![0; span.len()];
        for ((_, place), chunk) in rows.iter().zip(chunks) {
            let (start, end) = (span.start.max(place.start), span.end.min(place.end));
            let from = |origin: u32| (start - origin) as usize..(end - origin) as usize;
            plain[from(span.start)].copy_from_slice(&chunk.bytes[from(place.start)]);
        }
        PieceKey::new(&self.blob(table.segment).key).seal(index, &plain)
    }

    /// The plaintext of a chunk, from [its pieces](Table::pieces_of). `None` unless it has its hash.
    pub fn open(&self, table: &Table, chunk: usize, pieces: &[Piece]) -> Option<Vec<u8>> {
        let (key, (hash, place)) =
            (PieceKey::new(&self.blob(table.segment).key), &table.chunks[chunk]);
        let mut bytes = Vec::with_capacity(place.len());
        for (index, sealed) in pieces {
            let span = table.span_of(*index);
            let mut plain = vec![0; span.len()];
            key.open(*index, sealed, &mut plain).then_some(())?;
            let within = |at: u32| (at.clamp(span.start, span.end) - span.start) as usize;
            bytes.extend(&plain[within(place.start)..within(place.end)]);
        }
        crypt(&self.key(*hash), 0, &mut bytes);
        (Hash::of(&bytes) == *hash).then_some(bytes)
    }
}

impl Table {
    /// The numbers of the chunks that have bytes in this piece.
    pub fn chunks_in(&self, piece: u32) -> Range<usize> {
        let Range { start, end } = self.span_of(piece);
        let first = self.chunks.partition_point(|(_, place)| place.end <= start);
        first..self.chunks.partition_point(|(_, place)| place.start < end)
    }

    /// The pieces that have bytes of this chunk.
    pub fn pieces_of(&self, chunk: usize) -> Range<u32> {
        let Range { start, end } = self.chunks[chunk].1;
        start / PIECE_BYTES as u32..end.div_ceil(PIECE_BYTES as u32)
    }

    fn span_of(&self, piece: u32) -> Range<u32> {
        let start = piece * PIECE_BYTES as u32;
        start..self.segment.len.min(start + PIECE_BYTES as u32)
    }
}
