//! The chunks around the piece that is being sealed, so that each is read once for all its pieces.

use sealrun_protocol::blob::{RUN_PIECES, Shape};
use sealrun_transfer::segment::{Encrypted, Table};
use std::collections::BTreeMap;

/// Runs that are read at the same time can overtake each other.
const MARGIN_PIECES: u32 = 3 * RUN_PIECES;

/// By their numbers in one table. `None` for one that could not be read.
#[derive(Default)]
pub struct Window(BTreeMap<usize, Option<Encrypted>>);

impl Window {
    /// Moves to this piece. Returns its chunks, unless one is lacking.
    pub fn on(
        &mut self,
        table: &Table,
        piece: u32,
        mut read: impl FnMut(usize) -> Option<Encrypted>,
    ) -> Option<Vec<Encrypted>> {
        let get = |chunk| self.0.entry(chunk).or_insert_with(|| read(chunk)).clone();
        let chunks = table.chunks_in(piece).map(get).collect();
        let last = Shape { len: table.segment.len.into() }.pieces() - 1;
        let near = table.chunks_in(piece.saturating_sub(MARGIN_PIECES)).start
            ..table.chunks_in(last.min(piece + MARGIN_PIECES)).end;
        self.0.retain(|chunk, _| near.contains(chunk));
        chunks
    }
}
