//! Selected files, from their pieces straight into a folder.

use super::{Package, Part, Reading, Selected};
use crate::pieces::{Piece, Pieces};
use sealrun_archive::{Error, Saved, Selection, Staging};
use sealrun_protocol::{blob::runs, job::Payload, limits::PIECE_BYTES};
use sealrun_storage::direct::{BLOCK_BYTES, Scratch};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

/// A part is verified in one of two ways: all its pieces pass through [`Saving::store`], or it is
/// read back from the disk. Every call may block.
pub struct Saving {
    pub reading: Reading,
    selection: Selection,
    staging: Staging,
    written: AtomicU64,
}

impl Saving {
    /// `staging` is from [`Selection::stage`].
    pub fn new(package: Arc<Package>, selected: Selected, staging: Staging) -> Result<Self, Error> {
        let Selected { selection, parts } = selected;
        if let Payload::Inline(bytes) = &package.payload {
            selection.write_at(&staging, bytes, 0)?;
        }
        Ok(Self { reading: Reading::new(package, parts)?, selection, staging, written: 0.into() })
    }

    /// Whether some of it may be on the disk already.
    pub fn is_resumed(&self) -> bool {
        self.staging.resumed
    }

    pub fn parts(&self) -> usize {
        self.reading.parts.len()
    }

    /// What storing these pieces adds to [`Self::written`].
    pub fn bytes_in(&self, pieces: &Pieces) -> u64 {
        let share = |part: &Part| {
            let spans = pieces.overlapping(part.pieces()).map(|it| within(part, it.clone()));
            spans.map(|span| span.len() as u64).sum::<u64>()
        };
        self.reading.unverified().map(share).sum()
    }

    pub fn written(&self) -> u64 {
        self.written.load(SeqCst)
    }

    /// Returns the pieces that are not genuine.
    pub fn store(&self, pieces: &[Piece]) -> Result<Vec<u32>, Error> {
        self.reading.open(pieces, |bytes, offset| {
            self.selection.write_at(&self.staging, bytes, offset)?;
            self.written.fetch_add(bytes.len() as u64, SeqCst);
            Ok(())
        })
    }

    /// Verifies those of these parts that are right on the disk. Of the others it guesses which
    /// pieces are missing: those that cannot be read, or have a block of zeros.
    pub fn read_back(&self, parts: Range<usize>) -> Pieces {
        let mut blank = Pieces::new();
        for at in parts.filter(|&at| !self.reading.verified[at].load(SeqCst)) {
            match self.blanks(&self.reading.parts[at]) {
                Some(pieces) => blank.extend(pieces),
                None => self.reading.verified[at].store(true, SeqCst),
            }
        }
        blank
    }

    /// Gives the files their names, if all is verified.
    pub fn finish(self) -> Result<Saved, Error> {
        self.reading.check()?;
        drop(self.reading);
        self.staging.finish()
    }

    /// `None` if the part is right.
    fn blanks(&self, part: &Part) -> Option<Pieces> {
        let (mut blank, mut hasher) = (Pieces::new(), blake3::Hasher::new());
        for run in runs(part.pieces()) {
            let span = within(part, run.clone());
            let mut bytes = Scratch::new(span.len());
            if !self.selection.read_at(&self.staging, &mut bytes, part.offset + span.start as u64) {
                blank.insert(run);
                continue;
            }
            hasher.update(&bytes);
            let has_hole = |piece: &Range<u32>| {
                let Range { start, end } = within(part, piece.clone());
                let mut blocks = bytes[start - span.start..end - span.start].chunks(BLOCK_BYTES);
                blocks.any(|block| block == &[0; BLOCK_BYTES][..block.len()])
            };
            blank.extend(run.map(|piece| piece..piece + 1).filter(has_hole));
        }
        (hasher.count() != u64::from(part.len) || hasher.finalize() != part.hash.0).then_some(blank)
    }
}

/// The bytes of a part that these pieces hold. There must be some.
fn within(part: &Part, pieces: Range<u32>) -> Range<usize> {
    let offset = |piece| {
        let place = u64::from(piece) * PIECE_BYTES as u64;
        (place.clamp(part.place, part.end()) - part.place) as usize
    };
    offset(pieces.start)..offset(pieces.end)
}
