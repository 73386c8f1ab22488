//! The BLAKE3 hash of bytes that come in any order.
//!
//! It keeps the hashes of subtrees, and only the few bytes beside a gap, so a lost piece holds up
//! no memory.

use blake3::{
    CHUNK_LEN as LEAF_BYTES,
    hazmat::{self, ChainingValue, HasherExt, Mode},
};
use rangemap::RangeSet;
use sealrun_protocol::Hash;
use std::collections::BTreeMap;

pub struct Hashing {
    len: usize,
    seen: RangeSet<usize>,
    /// By offset and length.
    subtrees: BTreeMap<(usize, usize), ChainingValue>,
    /// By offset, those of which only some bytes have come.
    leaves: BTreeMap<usize, Vec<u8>>,
}

impl Hashing {
    pub fn new(len: usize) -> Self {
        Self { len, seen: RangeSet::new(), subtrees: BTreeMap::new(), leaves: BTreeMap::new() }
    }

    /// Returns the hash once all bytes have come. If any come twice, it forgets all earlier ones.
    pub fn update(&mut self, mut offset: usize, mut bytes: &[u8]) -> Option<Hash> {
        let span = offset..offset + bytes.len();
        assert!(!span.is_empty() && span.end <= self.len);
        if bytes.len() == self.len {
            return Some(Hash::of(bytes));
        } else if self.seen.overlaps(&span) {
            *self = Self::new(self.len);
        }
        self.seen.insert(span);
        while !bytes.is_empty() {
            let start = offset - offset % LEAF_BYTES;
            let leaf = start..self.len.min(start + LEAF_BYTES);
            let taken = if offset == start && bytes.len() >= leaf.len() {
                self.add_subtree(offset, bytes)
            } else {
                let taken = bytes.len().min(leaf.end - offset);
                let mut kept = self.leaves.remove(&start).unwrap_or_else(|| vec![0; leaf.len()]);
                kept[offset - start..][..taken].copy_from_slice(&bytes[..taken]);
                if self.seen.gaps(&leaf).next().is_some() {
                    self.leaves.insert(start, kept);
                } else if kept.len() == self.len {
                    return Some(Hash::of(&kept));
                } else {
                    self.add_subtree(start, &kept);
                }
                taken
            };
            (offset, bytes) = (offset + taken, &bytes[taken..]);
        }
        self.seen.gaps(&(0..self.len)).next().is_none().then(|| {
            let (left, right) = self.children(0, self.len);
            Hash(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into())
        })
    }

    /// Takes the largest subtree with which `bytes` begin, and returns its length.
    fn add_subtree(&mut self, offset: usize, bytes: &[u8]) -> usize {
        let is_last = offset + bytes.len() == self.len;
        let len = if is_last { bytes.len() } else { 1 << bytes.len().ilog2() };
        let len = hazmat::max_subtree_len(offset as u64).map_or(len, |most| len.min(most as usize));
        let mut hasher = blake3::Hasher::new();
        hasher.set_input_offset(offset as u64).update(&bytes[..len]);
        self.subtrees.insert((offset, len), hasher.finalize_non_root());
        len
    }

    fn children(&self, offset: usize, len: usize) -> (ChainingValue, ChainingValue) {
        let subtree = |offset, len| {
            self.subtrees.get(&(offset, len)).copied().unwrap_or_else(|| {
                let (left, right) = self.children(offset, len);
                hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
            })
        };
        let left = hazmat::left_subtree_len(len as u64) as usize;
        (subtree(offset, left), subtree(offset + left, len - left))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn any_cuts_in_any_order_give_the_hash(
            lens in prop::collection::vec(prop_oneof![1..9usize, Just(1024), Just(4096), 1..9000usize], 1..12),
            seed: u64,
        ) {
            let (mut rng, mut bytes) = (sealrun_protocol::Rng::seeded(seed), vec![0; lens.iter().sum()]);
            rng.fill(&mut bytes);
            let starts = lens.iter().scan(0, |end, len| Some(std::mem::replace(end, *end + len)));
            let mut spans = Vec::from_iter(starts.zip(&lens).map(|(start, len)| start..start + len));
            spans.sort_by_cached_key(|_| rng.u64());
            let mut hashing = Hashing::new(bytes.len());
            let mut hashes = Vec::from_iter(spans.into_iter().map(|it| hashing.update(it.start, &bytes[it])));
            prop_assert_eq!(hashes.pop(), Some(Some(Hash::of(&bytes))));
            prop_assert!(hashes.iter().all(Option::is_none));
        }
    }

    #[test]
    fn bytes_that_come_again_are_the_ones_that_count() {
        let mut hashing = Hashing::new(4096);
        assert_eq!(hashing.update(0, &[1; 2048]), None);
        assert_eq!(hashing.update(0, &[2; 1024]), None);
        assert_eq!(hashing.update(2048, &[2; 2048]), None);
        assert_eq!(hashing.update(1024, &[2; 1024]), Some(Hash::of(&[2; 4096])));
    }
}
