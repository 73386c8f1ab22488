//! Takes some files out of a job's result, as another job's inputs.

use super::unpack::{bytes_as_files, open_in_order};
use sealrun_archive::{Error, Manifest, Selection, Staging};
use sealrun_protocol::{
    BlobId, Hash,
    blob::{PIECES_PER_CHUNK, Shape},
    job::{Blob, Params, Part, Payload},
    limits::CHUNK_BYTES,
};
use sealrun_transfer::{
    pieces::{Pieces, pieces},
    seal::Opener,
    stored::Stored,
};
use std::path::Path;

/// The longest listing, with its header.
const LISTING_BYTES: u64 = 5 * CHUNK_BYTES as u64;

#[derive(Clone, Debug)]
pub struct Pick {
    /// Among the job's sources.
    pub index: usize,
    pub files: Params,
    /// From the outcome's excerpt. Only the blobs of release 0.1.0 have none.
    pub listing: Option<Part>,
    /// What this disk calls its copy of another worker's blob.
    pub copy: Option<BlobId>,
}

/// What some files take of a result.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    /// Whole chunks, since only those have signed hashes.
    pub pieces: Pieces,
    pub file_bytes: u64,
}

impl Pick {
    /// The pieces that must be read before the extent is known.
    pub fn listing_pieces(&self, payload: &Payload) -> Option<Pieces> {
        let Some(Part::Hashed(len, _)) = self.listing else { return None };
        Some(pieces(0..Shape { len: len.min(payload.blob()?.len) }.pieces()))
    }

    /// `None` if the listing cannot be read just now. It reads only [`Self::listing_pieces`].
    pub fn extent(
        &self,
        payload: &Payload,
        stored: Option<&Stored>,
    ) -> Result<Option<Extent>, Error> {
        let shape = Shape { len: payload.size() };
        if payload.blob().is_some() && self.listing.is_none() {
            return Ok(Some(Extent { pieces: pieces(0..shape.pieces()), file_bytes: shape.len }));
        }
        let extent = |it: Selection| Extent {
            pieces: chunks_of(&it, shape),
            file_bytes: bytes_as_files(&it.manifest),
        };
        Ok(self.select(payload, stored)?.map(extent))
    }

    /// Returns false if a piece is missing or damaged.
    pub fn unpack(
        &self,
        payload: &Payload,
        stored: Option<&Stored>,
        dest: &Path,
    ) -> Result<bool, Error> {
        let Some(selection) = self.select(payload, stored)? else { return Ok(false) };
        let name =
            Hash::labelled("sealrun/1/pick", &[&payload.content().0, selection.manifest.head()]);
        let staging = Staging::open_when_free(dest, name, selection.manifest.clone())?;
        let write = |plain: &[u8], offset| selection.write_at(&staging, plain, offset);
        match (payload, stored) {
            (Payload::Inline(bytes), _) => write(bytes, 0)?,
            (Payload::Blob(blob), Some(stored)) => {
                let opener = Opener::new(blob)?;
                for range in chunks_of(&selection, opener.shape) {
                    match open_in_order(&opener, stored, range, write) {
                        Ok(true) => {}
                        Ok(false) => return Ok(false),
                        // Any reader of the result could have sealed these, so they prove nothing.
                        Err(Error::Mismatch(chunk)) => {
                            stored.discard(opener.shape.pieces_of(chunk));
                            return Ok(false);
                        }
                        Err(error) => return Err(error),
                    }
                }
            }
            (Payload::Blob(_), None) => return Ok(false),
        }
        staging.finish().map(|_| true)
    }

    pub(super) fn select(
        &self,
        payload: &Payload,
        stored: Option<&Stored>,
    ) -> Result<Option<Selection>, Error> {
        let manifest = match (payload, &self.listing, stored) {
            (Payload::Inline(bytes), ..) | (_, Some(Part::Bytes(bytes)), _) => {
                Some(Manifest::decode(bytes, payload.size())?)
            }
            (Payload::Blob(blob), _, Some(stored)) => self.read_listing(blob, stored)?,
            (.., None) => None,
        };
        // No parameter has a dot in its name.
        let folder = format!("source.{}", self.index);
        manifest.map(|manifest| Selection::new(&manifest, &folder, &self.files)).transpose()
    }

    fn read_listing(&self, blob: &Blob, stored: &Stored) -> Result<Option<Manifest>, Error> {
        let (len, hash) = match self.listing {
            Some(Part::Hashed(len, hash)) => (len, Some(hash)),
            _ => (LISTING_BYTES, None),
        };
        let (len, mut head) = (len.min(blob.len).min(LISTING_BYTES), Vec::new());
        let range = 0..Shape { len }.pieces();
        let append = |plain: &[u8], _| {
            head.extend_from_slice(plain);
            Ok(())
        };
        match open_in_order(&Opener::new(blob)?, stored, range.clone(), append) {
            Ok(false) => Ok(None),
            Ok(true) if hash.is_none_or(|hash| hash == Hash::of(&head[..len as usize])) => {
                Manifest::decode(&head, blob.len).map(Some)
            }
            Ok(true) | Err(_) => {
                stored.discard(range);
                Ok(None)
            }
        }
    }
}

fn chunks_of(selection: &Selection, shape: Shape) -> Pieces {
    let whole = |span: std::ops::Range<u64>| {
        let (first, end) = (span.start / CHUNK_BYTES as u64, Shape { len: span.end }.chunks());
        first as u32 * PIECES_PER_CHUNK..shape.pieces_of(end - 1).end
    };
    selection.spans().map(whole).collect()
}
