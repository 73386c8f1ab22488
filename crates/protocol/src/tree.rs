//! A large result or input as a signed manifest over immutable, sealed segments.
//!
//! Each file is cut into chunks, and each chunk is encrypted under a key of its own. A segment is a
//! blob of such chunks, so whoever can check its pieces still cannot read them. The manifest has
//! the key and the place of each chunk. `docs/spec/trees.md` has the formats.

use crate::{
    Address, Hash, Secret,
    blob::{MalformedBlob, segment_id_of},
    job::Blob,
    limits::{
        CHUNK_BYTES, MAX_INLINE_ROOT_BYTES, MAX_SEGMENT_BYTES, MAX_SEGMENTS, MAX_TREE_BYTES,
        PIECE_BYTES,
    },
};
use minicbor::{Decode, Encode};
use std::{collections::HashSet, ops::Range};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Tree {
    /// Who sealed the segments. It is part of their IDs, so nobody else can name one.
    #[n(0)]
    pub maker: Address,
    /// With a seed, it gives the key that checks a segment's pieces. It opens no chunk.
    #[n(1)]
    pub wrap: Secret,
    /// No two have the same seed.
    #[n(2)]
    pub segments: Vec<Segment>,
    #[n(3)]
    pub root: Root,
    /// The digest of the listing and the chunks' hashes, so equal folders have equal contents.
    #[n(4)]
    pub content: Hash,
    /// The length that the same files have as an archive.
    #[n(5)]
    pub bytes: u64,
    /// How many files, folders and links it has.
    #[n(6)]
    pub entries: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Segment {
    /// A keyed hash of all that it holds.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub seed: [u8; 16],
    #[n(1)]
    pub len: u32,
}

/// Where a tree's manifest begins.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Root {
    /// Its only page.
    #[n(0)]
    Inline(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>),
    /// The index of its pages.
    #[n(1)]
    Index(#[n(0)] Chunk),
}

/// All that it takes to find, open and check one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Chunk {
    /// Of the plaintext.
    #[n(0)]
    pub hash: Hash,
    #[n(1)]
    pub key: Secret,
    /// An index into [`Tree::segments`].
    #[n(2)]
    pub segment: u16,
    #[n(3)]
    pub offset: u32,
    #[n(4)]
    pub len: u32,
}

impl Tree {
    /// Refuses a tree that is past a limit, or that `signer` did not make.
    pub fn check(&self, signer: Address) -> Result<(), MalformedBlob> {
        let mut seeds = HashSet::new();
        let is_sound =
            |it: &Segment| (1..=MAX_SEGMENT_BYTES).contains(&it.len) && seeds.insert(it.seed);
        let has_root = match &self.root {
            Root::Inline(page) => page.len() <= MAX_INLINE_ROOT_BYTES,
            Root::Index(index) => self.holds(index),
        };
        let fits = self.segments.len() <= MAX_SEGMENTS && self.bytes <= MAX_TREE_BYTES;
        (self.maker == signer && fits && has_root && self.segments.iter().all(is_sound))
            .then_some(())
            .ok_or(MalformedBlob)
    }

    /// Whether a chunk has a possible length, and lies inside one of its segments.
    pub fn holds(&self, chunk: &Chunk) -> bool {
        let segment = self.segments.get(usize::from(chunk.segment));
        (1..=CHUNK_BYTES).contains(&(chunk.len as usize))
            && segment.is_some_and(|segment| chunk.span().end <= segment.len.into())
    }

    pub fn blobs(&self) -> impl ExactSizeIterator<Item = Blob> {
        self.segments.iter().map(|segment| segment.blob(&self.wrap, self.maker))
    }

    /// The segment of a chunk that it [holds](Self::holds).
    pub fn blob_of(&self, chunk: &Chunk) -> Blob {
        self.segments[usize::from(chunk.segment)].blob(&self.wrap, self.maker)
    }
}

impl Segment {
    /// It has no hashes, since the manifest has those of its chunks.
    pub fn blob(self, wrap: &Secret, maker: Address) -> Blob {
        let parts = [&wrap.0[..], &maker.0, &self.seed, &self.len.to_be_bytes()];
        let key = Secret(Hash::labelled("sealrun/1/segment", &parts).0);
        Blob { id: segment_id_of(&key), key, len: self.len.into(), chunks: Vec::new() }
    }
}

impl Chunk {
    /// Its bytes in its segment.
    pub fn span(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.len)
    }

    /// The pieces of its segment that hold any of it.
    pub fn pieces(&self) -> Range<u32> {
        self.offset / PIECE_BYTES as u32..self.span().end.div_ceil(PIECE_BYTES as u64) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{blob::Shape, codec, job::Payload, limits::MAX_REQUEST_BYTES};

    const MAKER: Address = Address([1; 32]);

    fn largest() -> Tree {
        let segment = |at: usize| Segment { seed: (at as u128).to_be_bytes(), len: 2 << 30 };
        Tree {
            maker: MAKER,
            wrap: Secret([2; 32]),
            segments: (0..MAX_SEGMENTS).map(segment).collect(),
            root: Root::Inline(vec![0; MAX_INLINE_ROOT_BYTES]),
            content: Hash::default(),
            bytes: MAX_TREE_BYTES,
            entries: u32::MAX,
        }
    }

    fn index(segment: u16, offset: u32, len: u32) -> Root {
        Root::Index(Chunk { hash: Hash::default(), key: Secret([0; 32]), segment, offset, len })
    }

    #[test]
    fn the_largest_tree_leaves_room_for_parameters() {
        largest().check(MAKER).unwrap();
        assert!(codec::encoded_len(&largest()) + (80 << 10) < MAX_REQUEST_BYTES);
    }

    #[test]
    fn a_tree_past_any_limit_is_refused() {
        let flaws: [fn(&mut Tree); 10] = [
            |it| it.maker.0[0] ^= 1,
            |it| it.bytes += 1,
            |it| it.segments.push(Segment { seed: [9; 16], len: 1 }),
            |it| it.segments[7].len += 1,
            |it| it.segments[7].len = 0,
            |it| it.segments[7].seed = it.segments[8].seed,
            |it| it.root = Root::Inline(vec![0; MAX_INLINE_ROOT_BYTES + 1]),
            |it| it.root = index(MAX_SEGMENTS as u16, 0, 1),
            |it| it.root = index(0, u32::MAX, 2),
            |it| it.root = index(0, 0, CHUNK_BYTES as u32 + 1),
        ];
        for (number, flaw) in flaws.into_iter().enumerate() {
            let mut tree = largest();
            flaw(&mut tree);
            assert!(tree.check(MAKER).is_err(), "{number}");
        }
    }

    #[test]
    fn nobody_else_can_name_a_segment() {
        let mut blob = largest().blobs().next().unwrap();
        let other = Tree { maker: Address([3; 32]), ..largest() };
        assert_ne!(other.blobs().next().unwrap().id, blob.id);
        Shape::of_any(&blob).unwrap();
        assert!(Payload::Blob(blob.clone()).check(MAKER).is_err());
        blob.chunks = vec![Hash::default(); 512];
        assert!(Shape::of_any(&blob).is_err());
    }
}
