//! Where a payload's bytes lie among its pieces, and how they are opened.

use crate::{pieces::Piece, seal::Opener, segment, sequence::Sequence};
use sealrun_archive::Error;
use sealrun_protocol::{
    Hash, Secret,
    job::{self, Blob, Payload},
    limits::{CHUNK_BYTES, PIECE_BYTES},
    tree::{Chunk, Root},
};
use std::{ops::Range, sync::Arc};

/// Enough for any blob's listing.
const LONGEST_EXCERPT: u64 = 5 * CHUNK_BYTES as u64;

pub struct Package {
    pub payload: Payload,
    pub sequence: Arc<Sequence>,
    /// From the excerpt of a blob's outcome.
    pub(super) listing: Option<job::Part>,
    blobs: Vec<Blob>,
}

/// A stretch of a payload that has a hash of its own. It is never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// In the archive.
    pub offset: u64,
    pub len: u32,
    /// In the plaintext of the pieces, if each were full.
    pub(super) place: u64,
    pub(super) hash: Hash,
    /// Only a tree's chunks are encrypted.
    pub(super) key: Secret,
}

impl Package {
    /// The caller has checked who made a tree.
    pub fn new(payload: Payload, listing: Option<job::Part>) -> Result<Arc<Self>, Error> {
        payload.check(if let Payload::Tree(it) = &payload {
            it.maker
        } else {
            Default::default()
        })?;
        let blobs = payload.blobs();
        Ok(Self { sequence: Sequence::of(&blobs).into(), payload, listing, blobs }.into())
    }

    /// Whether its listing needs no pieces.
    pub fn has_listing(&self) -> bool {
        match &self.payload {
            Payload::Inline(_) => true,
            Payload::Blob(_) => matches!(self.listing, Some(job::Part::Bytes(_))),
            Payload::Tree(tree) => matches!(tree.root, Root::Inline(_)),
        }
    }

    /// Passes each stretch of genuine pieces to `take`, opened, with its place. Returns the others.
    pub fn open(
        &self,
        pieces: &[Piece],
        mut take: impl FnMut(&mut [u8], u64) -> Result<(), Error>,
    ) -> Result<Vec<u32>, Error> {
        let mut bad = Vec::new();
        for (blob, own) in self.sequence.sort(pieces) {
            let found = Opener::unhashed(&self.blobs[blob])
                .open(&own, |_, bytes, offset| take(bytes, self.place_of(blob) + offset))?;
            bad.extend(found.into_iter().map(|index| self.sequence.pieces_of(blob).start + index));
        }
        Ok(bad)
    }

    /// What an excerpt gives the hash of.
    pub fn excerpted(&self, offset: u64, len: u64, hash: Hash) -> Result<Part, Error> {
        let blob = self.payload.blob().filter(|blob| offset.saturating_add(len) <= blob.len);
        match blob.is_some() && (1..=LONGEST_EXCERPT).contains(&len) {
            true => Ok(Part::plain(offset, len as u32, hash)),
            false => Err(Error::Malformed("the outcome's excerpt is too long")),
        }
    }

    /// The tree must hold the chunk.
    pub(super) fn part(&self, chunk: &Chunk, offset: u64) -> Part {
        let place = self.place_of(chunk.segment.into()) + u64::from(chunk.offset);
        Part { offset, len: chunk.len, place, hash: chunk.hash, key: chunk.key }
    }

    pub(super) fn decrypt(&self, part: &Part, offset: u64, bytes: &mut [u8]) {
        if let Payload::Tree(_) = self.payload {
            segment::crypt(&part.key, offset as u32, bytes);
        }
    }

    fn place_of(&self, blob: usize) -> u64 {
        u64::from(self.sequence.pieces_of(blob).start) * PIECE_BYTES as u64
    }
}

impl Part {
    pub(super) fn plain(offset: u64, len: u32, hash: Hash) -> Self {
        Self { offset, len, place: offset, hash, key: Secret([0; _]) }
    }

    /// In the archive.
    pub fn span(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.len)
    }

    pub fn pieces(&self) -> Range<u32> {
        (self.place / PIECE_BYTES as u64) as u32..self.end().div_ceil(PIECE_BYTES as u64) as u32
    }

    pub(super) fn end(&self) -> u64 {
        self.place + u64::from(self.len)
    }
}
