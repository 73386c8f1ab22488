//! How the chunks of a [tree](sealrun_protocol::tree) are encrypted, and sealed into segments.
//!
//! Every key comes from a secret and the hashes of what it covers, and only bytes with those hashes
//! are sealed. So no restart, clone or racing writer can make two plaintexts meet one key.

mod draft;
mod piecewise;

pub use draft::Draft;
pub use piecewise::Encrypted;

use crate::{pieces::Piece, seal::PieceKey};
use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use minicbor::{Decode, Encode};
use sealrun_archive::{Error, alignment_of};
use sealrun_protocol::{
    Address, Hash, Identity, JobId, Secret,
    blob::RUN_PIECES,
    job::Blob,
    limits::{CHUNK_BYTES, MAX_SEGMENT_BYTES, PIECE_BYTES},
    tree::{Chunk, Segment},
};
use sealrun_storage::direct::Scratch;
use std::ops::Range;

const AES_BLOCK_BYTES: usize = 16;

/// Holds the secret of one job's result, or of one user's inputs for one worker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sealer {
    maker: Address,
    secret: Secret,
}

/// What a segment holds.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Table {
    #[n(0)]
    pub segment: Segment,
    /// The hash and the place of each chunk, in order.
    #[n(1)]
    pub chunks: Vec<(Hash, Range<u32>)>,
}

#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sealed {
    Whole,
    /// This chunk no longer has its hash. Nothing of it was sealed.
    Changed(usize),
}

/// Seals one segment, a chunk at a time.
pub struct Sealing {
    sealer: Sealer,
    key: PieceKey,
    chunks: Vec<(Hash, Range<u32>)>,
    next_chunk: usize,
    next_piece: u32,
    /// The start of that piece.
    pending: Vec<u8>,
}

impl Sealer {
    pub fn for_result(worker: &Identity, job: JobId) -> Self {
        Self::new(worker, "result", &job.0)
    }

    pub fn for_inputs(user: &Identity, worker: Address) -> Self {
        Self::new(user, "inputs", &worker.0)
    }

    fn new(maker: &Identity, label: &str, scope: &[u8]) -> Self {
        let secret = keyed(&maker.derive("sealrun/1/segments"), label).update(scope).finalize();
        Self { maker: maker.address(), secret: Secret(secret.into()) }
    }

    pub fn wrap(&self) -> Secret {
        Secret(keyed(&self.secret, "wrap").finalize().into())
    }

    /// Of the chunk with this hash.
    pub fn key(&self, hash: Hash) -> Secret {
        Secret(keyed(&self.secret, "chunk").update(&hash.0).finalize().into())
    }

    pub fn blob(&self, segment: Segment) -> Blob {
        segment.blob(&self.wrap(), self.maker)
    }

    /// Lays out chunks with these hashes and lengths. Another salt gives them another ID.
    ///
    /// There must be at least one, and they must fit in a segment: see [`Table::len_with`].
    pub fn table(&self, salt: u64, chunks: impl IntoIterator<Item = (Hash, u32)>) -> Table {
        let mut end = 0;
        let place = |(hash, len)| {
            end = Table::len_with(end, len).expect("the chunks fit in a segment");
            (hash, end - len..end)
        };
        self.named(salt, chunks.into_iter().map(place).collect())
    }

    fn named(&self, salt: u64, mut chunks: Vec<(Hash, Range<u32>)>) -> Table {
        let mut hasher = keyed(&self.secret, "seed");
        hasher.update(&salt.to_be_bytes());
        for (hash, place) in &chunks {
            assert!((1..=CHUNK_BYTES).contains(&place.len()), "no chunk has this length");
            let len = place.end - place.start;
            hasher.update(&hash.0).update(&place.start.to_be_bytes()).update(&len.to_be_bytes());
        }
        let seed = *hasher.finalize().as_bytes().first_chunk().expect("a digest is longer");
        let len = chunks.last().expect("a segment has a chunk").1.end;
        chunks.shrink_to_fit();
        Table { segment: Segment { seed, len }, chunks }
    }

    /// `read` fills a buffer with the table's chunk of that number, and is called for each in
    /// order. `store` gets the pieces in order. The same table always gives the same pieces.
    pub fn seal(
        &self,
        table: &Table,
        mut read: impl FnMut(usize, &mut [u8]) -> Result<(), Error>,
        mut store: impl FnMut(&[Piece]) -> Result<(), Error>,
    ) -> Result<Sealed, Error> {
        let (mut sealing, mut pieces) = (self.sealing(table), Vec::new());
        while let Some((chunk, len)) = sealing.wanted() {
            let mut bytes = Scratch::new(len);
            read(chunk, &mut bytes)?;
            let Some(sealed) = sealing.push(&mut bytes) else { return Ok(Sealed::Changed(chunk)) };
            pieces.extend(sealed);
            if pieces.len() >= RUN_PIECES as usize || sealing.wanted().is_none() {
                store(&std::mem::take(&mut pieces))?;
            }
        }
        Ok(Sealed::Whole)
    }

    /// `table` must be one that this sealer made.
    pub fn sealing(&self, table: &Table) -> Sealing {
        Sealing {
            sealer: self.clone(),
            key: PieceKey::new(&self.blob(table.segment).key),
            chunks: table.chunks.clone(),
            next_chunk: 0,
            next_piece: 0,
            pending: Vec::new(),
        }
    }
}

impl Table {
    /// How long a segment of `len` bytes is with one more chunk, if that fits.
    pub fn len_with(len: u32, chunk_len: u32) -> Option<u32> {
        let start = len.checked_next_multiple_of(alignment_of(chunk_len.into()))?;
        start.checked_add(chunk_len).filter(|&end| end <= MAX_SEGMENT_BYTES)
    }
}

impl Sealing {
    /// The number and the length of the next chunk, unless all are sealed.
    pub fn wanted(&self) -> Option<(usize, usize)> {
        self.chunks.get(self.next_chunk).map(|(_, place)| (self.next_chunk, place.len()))
    }

    /// Overwrites the wanted chunk, and returns the pieces that it completes. Returns `None` if
    /// these are other bytes, and then still wants that chunk.
    pub fn push(&mut self, bytes: &mut [u8]) -> Option<Vec<Piece>> {
        let (hash, place) = self.chunks[self.next_chunk].clone();
        if bytes.len() != place.len() || Hash::of(bytes) != hash {
            return None;
        }
        crypt(&self.sealer.key(hash), 0, bytes);
        let reached = self.next_piece as usize * PIECE_BYTES + self.pending.len();
        let mut pieces = Vec::new();
        self.append(&vec![0; place.start as usize - reached], &mut pieces);
        self.append(bytes, &mut pieces);
        self.next_chunk += 1;
        if self.wanted().is_none() && !self.pending.is_empty() {
            pieces.push((self.next_piece, self.key.seal(self.next_piece, &self.pending)));
        }
        Some(pieces)
    }

    fn append(&mut self, mut bytes: &[u8], pieces: &mut Vec<Piece>) {
        while let Some(mut piece) = bytes.split_off(..PIECE_BYTES - self.pending.len()) {
            if !self.pending.is_empty() {
                self.pending.extend_from_slice(piece);
                piece = &self.pending;
            }
            pieces.push((self.next_piece, self.key.seal(self.next_piece, piece)));
            self.next_piece += 1;
            self.pending.clear();
        }
        self.pending.extend_from_slice(bytes);
    }
}

/// Encrypts or decrypts the bytes from `offset` in a chunk. Only the chunk's hash vouches for them.
pub fn crypt(key: &Secret, offset: u32, bytes: &mut [u8]) {
    let key = UnboundCipherKey::new(&AES_256, &key.0).and_then(EncryptingKey::ctr);
    let key = key.expect("the key has the right length");
    let apply = |block: usize, bytes: &mut [u8]| {
        let counter = EncryptionContext::Iv128((block as u128).to_be_bytes().into());
        key.less_safe_encrypt(bytes, counter).expect("a counter suits any length");
    };
    let (offset, mut block) = (offset as usize, [0; AES_BLOCK_BYTES]);
    let odd_len = bytes.len().min(offset.next_multiple_of(AES_BLOCK_BYTES) - offset);
    let (odd, rest) = bytes.split_at_mut(odd_len);
    if odd_len > 0 {
        let part = offset % AES_BLOCK_BYTES..offset % AES_BLOCK_BYTES + odd_len;
        block[part.clone()].copy_from_slice(odd);
        apply(offset / AES_BLOCK_BYTES, &mut block);
        odd.copy_from_slice(&block[part]);
    }
    apply(offset.div_ceil(AES_BLOCK_BYTES), rest);
}

/// Decrypts a whole chunk in place, and returns whether it has its hash.
#[must_use]
pub fn open_chunk(chunk: &Chunk, bytes: &mut [u8]) -> bool {
    crypt(&chunk.key, 0, bytes);
    Hash::of(bytes) == chunk.hash
}

fn keyed(key: &Secret, label: &str) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new_keyed(&key.0);
    hasher.update(label.as_bytes()).update(&[0]);
    hasher
}

#[cfg(test)]
mod tests;
