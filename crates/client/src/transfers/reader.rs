//! Reads parts of a remote archive into memory, a few verified chunks at a time.

use sealrun_archive::{Error, Header, Manifest};
use sealrun_protocol::{
    Hash,
    blob::{PIECES_PER_CHUNK, Shape},
    job::{Blob, Part},
    limits::{CHUNK_BYTES, PIECE_BYTES},
};
use sealrun_transfer::{
    fetch::{Fetch, Sink},
    pieces::{Piece, pieces},
    seal::Opener,
};
use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

const CHUNKS_AT_ONCE: u32 = 4;
/// Enough for any listing.
const LONGEST_PART: u64 = 5 * CHUNK_BYTES as u64;

pub struct Reader {
    fetch: Fetch,
    opener: Arc<Opener>,
    /// The stretch that was fetched last, and its offset.
    loaded: Vec<u8>,
    start: u64,
}

/// Fetches the pieces that hold the manifest, and returns their plaintext too. As with [`load`],
/// no hash has vouched for them yet. A blob of one chunk comes whole, which saves a trip.
/// `progress` gets [`Fetch::received`].
pub async fn manifest(
    fetch: &mut Fetch,
    opener: &Arc<Opener>,
    mut progress: impl FnMut(u64),
) -> Result<(Arc<Manifest>, Vec<u8>), Error> {
    let first = if opener.shape.chunks() == 1 { opener.shape.pieces() } else { 1 };
    let (len, mut head) = (opener.shape.len, load(fetch, opener, 0..first, &mut progress).await?);
    let extent = Shape { len: len.min(Header::decode(&head)?.manifest_len() as u64) };
    head.extend(load(fetch, opener, first..extent.pieces().max(first), progress).await?);
    Ok((Manifest::decode(&head, len)?.into(), head))
}

/// Fetches a range of pieces and returns their plaintext. Each is authentic, but a chunk's hash
/// is checked only once `opener` has seen all of it.
async fn load(
    fetch: &mut Fetch,
    opener: &Arc<Opener>,
    range: Range<u32>,
    mut progress: impl FnMut(u64),
) -> Result<Vec<u8>, Error> {
    let start = opener.shape.span(range.clone()).start;
    let bytes = Arc::new(Mutex::new(vec![0; opener.shape.bytes_in(range.clone())]));
    let (opener, into) = (opener.clone(), bytes.clone());
    let sink: Sink = Arc::new(move |batch: &[Piece]| {
        opener.open(batch, |_, plain, offset| {
            let mut bytes = into.lock().expect("no panic under this lock");
            bytes[(offset - start) as usize..][..plain.len()].copy_from_slice(plain);
            Ok(())
        })
    });
    fetch.run(&pieces(range), sink, |_, received| progress(received)).await?;
    Ok(std::mem::take(&mut bytes.lock().expect("no panic under this lock")))
}

impl Reader {
    pub fn new(fetch: Fetch, blob: &Blob) -> Result<Self, Error> {
        Ok(Self { fetch, opener: Opener::new(blob)?.into(), loaded: Vec::new(), start: 0 })
    }

    pub async fn manifest(&mut self) -> Result<Manifest, Error> {
        let len = self.opener.shape.len;
        let header = Header::decode(&self.bytes(0..len.min(Header::BYTES as u64)).await?)?;
        Manifest::decode(&self.bytes(0..len.min(header.manifest_len() as u64)).await?, len)
    }

    /// What an excerpt vouches for at `start`. It fetches no more than the pieces that hold it.
    pub async fn part(&mut self, start: u64, part: &Part) -> Result<Vec<u8>, Error> {
        let (len, hash) = match *part {
            Part::Bytes(ref bytes) => return Ok(bytes.clone()),
            Part::Hashed(len, hash) => (len, hash),
        };
        let end = start.saturating_add(len);
        if end > self.opener.shape.len || len > LONGEST_PART {
            return Err(Error::Malformed("the outcome's excerpt is too long"));
        }
        let range = (start / PIECE_BYTES as u64) as u32..Shape { len: end }.pieces();
        let pieces = load(&mut self.fetch, &self.opener, range, drop).await?;
        let bytes = &pieces[start as usize % PIECE_BYTES..][..len as usize];
        let wrong = Error::Mismatch((start / CHUNK_BYTES as u64) as u32);
        (Hash::of(bytes) == hash).then(|| bytes.into()).ok_or(wrong)
    }

    pub async fn bytes(&mut self, span: Range<u64>) -> Result<Vec<u8>, Error> {
        let mut all = Vec::new();
        let append = |bytes: &[u8]| {
            all.extend_from_slice(bytes);
            Ok(())
        };
        self.read(span, append).await?;
        Ok(all)
    }

    /// Passes `span`, which must lie inside the archive, to `take` in order.
    pub async fn read(
        &mut self,
        mut span: Range<u64>,
        mut take: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        while !span.is_empty() {
            if !(self.start..self.start + self.loaded.len() as u64).contains(&span.start) {
                let first = (span.start / CHUNK_BYTES as u64) as u32;
                let end = Shape { len: span.end }.chunks().min(first + CHUNKS_AT_ONCE);
                let range = first * PIECES_PER_CHUNK..self.opener.shape.pieces_of(end - 1).end;
                self.loaded = Vec::new();
                self.start = self.opener.shape.span(range.clone()).start;
                self.loaded = load(&mut self.fetch, &self.opener, range, drop).await?;
            }
            let rest = &self.loaded[(span.start - self.start) as usize..];
            let part = &rest[..(rest.len() as u64).min(span.end - span.start) as usize];
            take(part)?;
            span.start += part.len() as u64;
        }
        Ok(())
    }
}
