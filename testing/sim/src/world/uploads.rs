//! Jobs' input files, and their sealed pieces.

use super::bulk;
use sealrun_protocol::{
    Address, Hash, Secret,
    blob::{Shape, id_of},
    codec,
    job::{Blob, Payload},
    limits::PIECE_BYTES,
    tree::{Root, Segment, Tree},
};
use sealrun_transfer::{
    answer::ReadPieces,
    pieces::{Piece, Pieces, pieces},
};
use std::ops::Range;

pub struct Spool(pub Blob);

/// Input files that take so many pieces, as earlier releases packed them.
pub fn blob_of(key: Secret, pieces: u32) -> Payload {
    let len = u64::from(pieces) * PIECE_BYTES as u64;
    let chunks = vec![Hash::default(); Shape { len }.chunks() as usize];
    Payload::Blob(Blob { id: id_of(&key), key, len, chunks })
}

/// Input files, each with a number that stands for its contents, and its pieces. Whoever submits
/// them becomes their maker.
pub fn inputs_of(files: &[(u64, u32)]) -> Payload {
    let segment = |&(contents, pieces): &(u64, u32)| Segment {
        seed: u128::from(contents).to_be_bytes(),
        len: pieces * PIECE_BYTES as u32,
    };
    let segments = Vec::from_iter(files.iter().map(segment));
    Payload::Tree(Box::new(Tree {
        maker: Address::default(),
        wrap: Secret([0; 32]),
        root: Root::Inline(Vec::new()),
        content: Hash::of(&codec::encode(&segments)),
        bytes: segments.iter().map(|it| u64::from(it.len)).sum(),
        entries: files.len() as u32,
        segments,
    }))
}

impl ReadPieces for Spool {
    fn held(&self) -> Pieces {
        pieces(0..Shape { len: self.0.len }.pieces())
    }

    fn read(&self, run: Range<u32>) -> Vec<Piece> {
        let held = self.held();
        run.filter(|index| held.contains(index)).map(|at| (at, bulk::piece(&self.0, at))).collect()
    }
}
