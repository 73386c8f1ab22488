//! How pieces are sealed and checked.

use crate::{
    hashing::Hashing,
    pieces::{Piece, runs_of},
};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use sealrun_archive::Error;
use sealrun_protocol::{
    BlobId, Hash, Secret,
    blob::{PIECES_PER_CHUNK, Shape, TAG_BYTES, id_of},
    job::Blob,
    limits::PIECE_BYTES,
};
use sealrun_storage::direct::Scratch;
use std::{collections::BTreeMap, sync::Mutex};

/// Seals each piece under its index. A key seals one archive, once, so no nonce comes twice.
pub struct PieceKey {
    key: LessSafeKey,
    id: BlobId,
}

/// Opens pieces in any order, and checks each chunk's hash once its last piece has been seen.
///
/// A segment has no hashes, and its pieces open to chunks that are still encrypted.
pub struct Opener {
    pub shape: Shape,
    key: PieceKey,
    hashes: Vec<Hash>,
    open_chunks: Mutex<BTreeMap<u32, Hashing>>,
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
        Shape::of_any(blob)?;
        Ok(Self { hashes: blob.chunks.clone(), ..Self::unhashed(blob) })
    }

    /// For a caller who checks the hashes, and has checked the blob's shape.
    pub fn unhashed(blob: &Blob) -> Self {
        let (shape, key) = (Shape { len: blob.len }, PieceKey::new(&blob.key));
        Self { shape, key, hashes: Vec::new(), open_chunks: Mutex::default() }
    }

    /// Passes each stretch of genuine pieces to `take`, with its plaintext and offset. Returns
    /// the indexes of the others.
    ///
    /// Only the holder of the key can cause [`Error::Mismatch`], so asking again cannot help.
    pub fn open(
        &self,
        pieces: &[Piece],
        mut take: impl FnMut(&[Piece], &mut [u8], u64) -> Result<(), Error>,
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
                    if !self.hashes.is_empty() {
                        self.hash(*index, plain)?;
                    }
                    good += 1;
                }
                if good > 0 {
                    let opened = first..first + good as u32;
                    let len = self.shape.bytes_in(opened.clone());
                    take(&run[..good], &mut plain[..len], self.shape.span(opened).start)?;
                }
                bad.extend(run.get(good).map(|piece| piece.0));
                run = run.get(good + 1..).unwrap_or_default();
            }
        }
        Ok(bad)
    }

    fn hash(&self, index: u32, plain: &[u8]) -> Result<(), Error> {
        let (chunk, position) = (index / PIECES_PER_CHUNK, (index % PIECES_PER_CHUNK) as usize);
        let len = self.shape.bytes_in(self.shape.pieces_of(chunk));
        let mut open_chunks = self.open_chunks.lock().expect("no panic under this lock");
        let hashing = open_chunks.entry(chunk).or_insert_with(|| Hashing::new(len));
        let Some(hash) = hashing.update(position * PIECE_BYTES, plain) else { return Ok(()) };
        open_chunks.remove(&chunk);
        (hash == self.hashes[chunk as usize]).then_some(()).ok_or(Error::Mismatch(chunk))
    }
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
    use sealrun_protocol::{Rng, limits::CHUNK_BYTES};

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
