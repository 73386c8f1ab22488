//! How an archive is cut into chunks and pieces, and how pieces are sealed and checked.

use crate::{Error, direct::Scratch};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use bytes::Bytes;
use sealrun_protocol::{
    BlobId, Hash, Secret,
    job::Blob,
    limits::{CHUNK_BYTES, MAX_PAYLOAD_BYTES, PIECE_BYTES},
    message::Preview,
};
use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Mutex, OnceLock},
};

pub const TAG_BYTES: usize = 16;
pub const PIECES_PER_CHUNK: u32 = (CHUNK_BYTES / PIECE_BYTES) as u32;
pub const MAX_PIECES: u32 = (MAX_PAYLOAD_BYTES / PIECE_BYTES as u64) as u32;
/// Neighbouring pieces that share one disk operation, and so the size of a thread's buffers.
pub const RUN_PIECES: u32 = 8;

// A piece must be a whole subtree of its chunk's BLAKE3 tree.
const _: () = assert!(PIECE_BYTES.is_power_of_two() && PIECE_BYTES >= blake3::CHUNK_LEN);

/// Indexes of pieces.
pub type Pieces = rangemap::RangeSet<u32>;

/// A sealed piece and its index.
pub type Piece = (u32, Bytes);

/// The arithmetic of a blob of some length.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub len: u64,
}

/// Seals each piece under its index. A key seals one archive, once, so no nonce comes twice.
pub struct PieceKey {
    key: LessSafeKey,
    id: BlobId,
}

/// Opens pieces in any order, and checks each chunk's hash once its last piece has been seen.
///
/// It keeps 32 bytes of a piece rather than the piece, so a lost one holds up no memory.
pub struct Opener {
    pub shape: Shape,
    key: PieceKey,
    /// As signed or, before anything is signed, as found.
    hashes: Vec<OnceLock<Hash>>,
    open_chunks: Mutex<BTreeMap<u32, Vec<Option<ChainingValue>>>>,
}

/// A blob's ID comes from its key, so that nobody can name a blob of theirs after another's.
pub fn id_of(key: &Secret) -> BlobId {
    let hash = Hash::labelled("sealrun/1/blob-id", &[&key.0]);
    BlobId(*hash.0.first_chunk().expect("a digest is longer"))
}

/// Cuts a range into runs.
pub fn runs(pieces: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let end = pieces.end;
    pieces.step_by(RUN_PIECES as usize).map(move |at| at..end.min(at.saturating_add(RUN_PIECES)))
}

/// Cuts pieces into runs of neighbours.
pub fn runs_of(pieces: &[Piece]) -> impl Iterator<Item = &[Piece]> {
    pieces.chunk_by(|a, b| a.0 + 1 == b.0).flat_map(|run| run.chunks(RUN_PIECES as usize))
}

/// A set of one range, which may be empty.
pub fn pieces(range: Range<u32>) -> Pieces {
    Some(range).into_iter().filter(|range| !range.is_empty()).collect()
}

pub fn subtract(from: &mut Pieces, these: &Pieces) {
    these.iter().for_each(|range| from.remove(range.clone()));
}

/// Whether `held` has all of `range`.
pub fn covers(held: &Pieces, range: Range<u32>) -> bool {
    held.gaps(&range).next().is_none()
}

impl Shape {
    /// Refuses a blob whose fields disagree.
    pub fn of(blob: &Blob) -> Result<Self, Error> {
        let shape = Self { len: blob.len };
        let sized = (1..=MAX_PAYLOAD_BYTES).contains(&blob.len);
        if sized && shape.chunks() as usize == blob.chunks.len() && blob.id == id_of(&blob.key) {
            Ok(shape)
        } else {
            Err(Error::Malformed("the blob's ID, length and hashes disagree"))
        }
    }

    pub fn pieces(self) -> u32 {
        self.len.div_ceil(PIECE_BYTES as u64) as u32
    }

    pub fn chunks(self) -> u32 {
        self.len.div_ceil(CHUNK_BYTES as u64) as u32
    }

    pub fn pieces_of(self, chunk: u32) -> Range<u32> {
        chunk * PIECES_PER_CHUNK..self.pieces().min((chunk + 1) * PIECES_PER_CHUNK)
    }

    /// The bytes of the archive that these pieces hold.
    pub fn span(self, pieces: Range<u32>) -> Range<u64> {
        let offset = |piece| self.len.min(u64::from(piece) * PIECE_BYTES as u64);
        offset(pieces.start)..offset(pieces.end)
    }

    pub fn bytes_in(self, pieces: Range<u32>) -> usize {
        let span = self.span(pieces);
        (span.end - span.start) as usize
    }

    /// `read` fills a buffer from an offset in the archive. It is called for each run, in order.
    pub fn hash_chunk(
        self,
        chunk: u32,
        mut read: impl FnMut(&mut [u8], u64) -> Result<(), Error>,
    ) -> Result<Hash, Error> {
        let mut hasher = blake3::Hasher::new();
        for run in runs(self.pieces_of(chunk)) {
            let mut bytes = Scratch::new(self.bytes_in(run.clone()));
            read(&mut bytes, self.span(run).start)?;
            hasher.update(&bytes);
        }
        Ok(Hash(hasher.finalize().into()))
    }
}

impl PieceKey {
    pub fn new(key: &Secret) -> Self {
        let unbound = UnboundKey::new(&AES_256_GCM, &key.0).expect("the key has the right length");
        Self { key: LessSafeKey::new(unbound), id: id_of(key) }
    }

    pub fn seal(&self, index: u32, plain: &[u8]) -> Bytes {
        let mut sealed = Vec::with_capacity(plain.len() + TAG_BYTES);
        self.key
            .seal_out_of_place_append(nonce(index), Aad::from(self.id.0), plain, &[], &mut sealed)
            .expect("a piece is far below the cipher's limit");
        sealed.into()
    }

    /// Returns whether this is the genuine piece for `index`. `plain` has the length it must have.
    pub fn open(&self, index: u32, sealed: &[u8], plain: &mut [u8]) -> bool {
        sealed.len() == plain.len() + TAG_BYTES && {
            let (text, tag) = sealed.split_at(plain.len());
            let aad = Aad::from(self.id.0);
            self.key.open_separate_gather(nonce(index), aad, text, tag, plain).is_ok()
        }
    }
}

impl Opener {
    pub fn new(blob: &Blob) -> Result<Self, Error> {
        let (shape, key) = (Shape::of(blob)?, PieceKey::new(&blob.key));
        let hashes = blob.chunks.iter().map(|&hash| hash.into()).collect();
        Ok(Self { shape, key, hashes, open_chunks: Mutex::default() })
    }

    /// Notes the chunks' hashes, for [`Self::hash_of`], and has nothing to check them against.
    pub fn unsigned(Preview { key, len }: Preview) -> Result<Self, Error> {
        if !(1..=MAX_PAYLOAD_BYTES).contains(&len) {
            return Err(Error::Malformed("the blob's length is out of range"));
        }
        let (shape, key) = (Shape { len }, PieceKey::new(&key));
        let hashes = vec![OnceLock::new(); shape.chunks() as usize];
        Ok(Self { shape, key, hashes, open_chunks: Mutex::default() })
    }

    pub fn id(&self) -> BlobId {
        self.key.id
    }

    pub fn hash_of(&self, chunk: u32) -> Option<Hash> {
        self.hashes.get(chunk as usize)?.get().copied()
    }

    /// Passes each stretch of genuine pieces to `take`, with its plaintext and offset. Returns
    /// the indexes of the others.
    ///
    /// Only the holder of the key can cause [`Error::Mismatch`], so asking again cannot help.
    pub fn open(
        &self,
        pieces: &[Piece],
        mut take: impl FnMut(&[Piece], &[u8], u64) -> Result<(), Error>,
    ) -> Result<Vec<u32>, Error> {
        let mut bad = Vec::new();
        for mut run in runs_of(pieces) {
            while let Some(&(first, _)) = run.first() {
                let mut plain = Scratch::new(self.shape.bytes_in(first..first + run.len() as u32));
                let mut good = 0;
                for ((index, sealed), plain) in run.iter().zip(plain.chunks_mut(PIECE_BYTES)) {
                    if !self.key.open(*index, sealed, plain) {
                        break;
                    }
                    self.hash(*index, plain)?;
                    good += 1;
                }
                if good > 0 {
                    let opened = first..first + good as u32;
                    let len = self.shape.bytes_in(opened.clone());
                    take(&run[..good], &plain[..len], self.shape.span(opened).start)?;
                }
                bad.extend(run.get(good).map(|piece| piece.0));
                run = run.get(good + 1..).unwrap_or_default();
            }
        }
        Ok(bad)
    }

    fn hash(&self, index: u32, plain: &[u8]) -> Result<(), Error> {
        let (chunk, position) = (index / PIECES_PER_CHUNK, (index % PIECES_PER_CHUNK) as usize);
        let count = self.shape.pieces_of(chunk).len();
        let hash = if count == 1 {
            blake3::hash(plain)
        } else {
            let mut hasher = blake3::Hasher::new();
            hasher.set_input_offset((position * PIECE_BYTES) as u64).update(plain);
            let mut open_chunks = self.open_chunks.lock().expect("no panic under this lock");
            let seen = open_chunks.entry(chunk).or_insert_with(|| vec![None; count]);
            seen[position] = Some(hasher.finalize_non_root());
            let Some(all) = seen.iter().copied().collect::<Option<Vec<_>>>() else { return Ok(()) };
            open_chunks.remove(&chunk);
            let (left, right) = halves(&all);
            hazmat::merge_subtrees_root(&left, &right, Mode::Hash)
        };
        let expected = self.hashes[chunk as usize].get_or_init(|| Hash(hash.into()));
        (hash == expected.0).then_some(()).ok_or(Error::Mismatch(chunk))
    }
}

/// The two children of the BLAKE3 node over two or more pieces. The left is the largest power of two.
fn halves(pieces: &[ChainingValue]) -> (ChainingValue, ChainingValue) {
    let subtree = |pieces: &[ChainingValue]| match pieces {
        [only] => *only,
        _ => {
            let (left, right) = halves(pieces);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    };
    let (left, right) = pieces.split_at(pieces.len().next_power_of_two() / 2);
    (subtree(left), subtree(right))
}

fn nonce(index: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[8..].copy_from_slice(&index.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use sealrun_protocol::Rng;

    fn sealed(len: usize, seed: u64) -> (Blob, Vec<u8>, Vec<Piece>) {
        let mut rng = Rng::seeded(seed);
        let (key, mut plain) = (Secret(rng.bytes()), vec![0; len]);
        rng.fill(&mut plain);
        let cipher = PieceKey::new(&key);
        let pieces = (0..).zip(plain.chunks(PIECE_BYTES)).map(|(i, p)| (i, cipher.seal(i, p)));
        let pieces = pieces.collect();
        let chunks = plain.chunks(CHUNK_BYTES).map(Hash::of).collect();
        (Blob { id: id_of(&key), key, len: len as u64, chunks }, plain, pieces)
    }

    fn open(blob: &Blob, pieces: &[Piece]) -> Result<(Vec<u32>, Vec<u8>), Error> {
        let mut whole = vec![0; blob.len as usize];
        let bad = Opener::new(blob)?.open(pieces, |_, plain, offset| {
            whole[offset as usize..][..plain.len()].copy_from_slice(plain);
            Ok(())
        })?;
        Ok((bad, whole))
    }

    #[test]
    fn each_bad_piece_is_dropped_alone() {
        let (blob, plain, mut pieces) = sealed(9 * PIECE_BYTES + 5, 1);
        let mut flipped = pieces[0].1.to_vec();
        flipped[70_000] ^= 1;
        pieces[0].1 = flipped.into();
        pieces[2].1.truncate(PIECE_BYTES);
        (pieces[4].1, pieces[5].1) = (pieces[5].1.clone(), pieces[4].1.clone());
        pieces[7].1 = sealed(9 * PIECE_BYTES + 5, 2).2[7].1.clone();
        pieces.push((10, pieces[9].1.clone()));
        let (bad, whole) = open(&blob, &pieces).unwrap();
        assert_eq!(bad, [0, 2, 4, 5, 7, 10]);
        for (index, (got, want)) in
            (0..).zip(whole.chunks(PIECE_BYTES).zip(plain.chunks(PIECE_BYTES)))
        {
            assert!(if bad.contains(&index) { got.iter().all(|&b| b == 0) } else { got == want });
        }
    }

    #[test]
    fn the_key_holder_cannot_depart_from_the_signed_hash() {
        let (blob, _, mut pieces) = sealed(CHUNK_BYTES + 3 * PIECE_BYTES, 1);
        pieces[33].1 = PieceKey::new(&blob.key).seal(33, &[7; PIECE_BYTES]);
        assert!(matches!(open(&blob, &pieces), Err(Error::Mismatch(1))));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(40))]

        #[test]
        fn pieces_in_any_order_give_the_chunk_hashes(
            count in 1..36usize,
            short in prop_oneof![Just(0), Just(PIECE_BYTES - 1), 0..PIECE_BYTES],
            seed: u64,
        ) {
            let (mut blob, plain, mut pieces) = sealed(count * PIECE_BYTES - short, seed);
            let mut rng = Rng::seeded(seed);
            pieces.sort_by_cached_key(|_| rng.u64());
            prop_assert!(open(&blob, &pieces).unwrap() == (vec![], plain));
            blob.chunks.last_mut().unwrap().0[0] ^= 1;
            prop_assert!(matches!(open(&blob, &pieces), Err(Error::Mismatch(_))));
        }
    }
}
