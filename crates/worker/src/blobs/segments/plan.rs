//! The hashes of a finished task's output, and the segments that it still needs.

use super::{JobFiles, Place};
use sealrun_archive::{Error, Manifest};
use sealrun_protocol::{
    Hash,
    blob::Shape,
    limits::{CHUNK_BYTES, MAX_SEGMENT_BYTES, MAX_SEGMENTS},
};
use sealrun_transfer::{
    pack,
    segment::{Sealer, Table},
};
use std::{cmp::Reverse, ops::Range, sync::Arc};

/// Nothing else of the job can go on meanwhile.
const HASHING_THREADS: u32 = 8;
/// A segment is used if one part in this many is live. Otherwise that part is sent again.
const LEAST_LIVE: u64 = 8;

/// Each chunk of a survey.
pub struct Hashed {
    pub hashes: Vec<Hash>,
    spans: Vec<Range<u64>>,
    /// Their numbers, in the order of their hashes.
    by_hash: Vec<u32>,
}

impl Hashed {
    pub fn of(manifest: &Manifest, files: &impl JobFiles) -> Result<Self, Error> {
        let spans = Vec::from_iter(manifest.chunks());
        let shape = Shape { len: spans.len() as u64 * CHUNK_BYTES as u64 };
        let hash =
            |chunk: u32| files.hash(&Place { file: None, span: spans[chunk as usize].clone() });
        Ok(Self::with_spans(pack::each_chunk(shape, HASHING_THREADS, hash)?, spans))
    }

    /// With the hashes that an earlier process found.
    pub fn new(manifest: &Manifest, hashes: Vec<Hash>) -> Self {
        Self::with_spans(hashes, manifest.chunks().collect())
    }

    fn with_spans(hashes: Vec<Hash>, spans: Vec<Range<u64>>) -> Self {
        let mut by_hash = Vec::from_iter(0..hashes.len() as u32);
        by_hash.sort_unstable_by_key(|&chunk| &hashes[chunk as usize]);
        Self { hashes, spans, by_hash }
    }

    /// Everywhere that the output has this chunk.
    pub fn places(&self, hash: Hash) -> impl Iterator<Item = Place> {
        self.numbers(hash).map(|chunk| Place { file: None, span: self.spans[chunk].clone() })
    }

    /// The `known` tables that are worth using, and then new ones for the other chunks. Those have
    /// up to `segment_bytes`, unless they would then be too many. Each comes with its dead bytes.
    pub fn tables(
        &self,
        sealer: &Sealer,
        salt: u64,
        mut known: Vec<Arc<Table>>,
        segment_bytes: u32,
    ) -> Vec<(Arc<Table>, u64)> {
        loop {
            let mut is_held = vec![false; self.hashes.len()];
            let mut used = Vec::from_iter(known.iter().map(|table| {
                let dead = table.chunks.iter().filter(|(hash, _)| !self.take(*hash, &mut is_held));
                (table.clone(), dead.map(|(_, place)| place.len() as u64).sum::<u64>())
            }));
            let live = |(table, dead): &(Arc<Table>, u64)| u64::from(table.segment.len) - dead;
            used.retain(|it| live(it) * LEAST_LIVE >= it.0.segment.len.into());
            let new = Vec::from_iter(
                (0..is_held.len()).filter(|&it| self.take(self.hashes[it], &mut is_held)),
            );
            let len = |chunk: usize| (self.spans[chunk].end - self.spans[chunk].start) as u32;
            // One is for the manifest, and the last may be short. Any other may lack a chunk.
            let slots = (MAX_SEGMENTS - 2).saturating_sub(used.len()).max(1) as u64;
            let share = new.iter().map(|&it| u64::from(len(it))).sum::<u64>() / slots;
            let least = share + share / 128 + CHUNK_BYTES as u64;
            if least > MAX_SEGMENT_BYTES.into() || used.len() >= MAX_SEGMENTS - 2 {
                used.sort_by_key(|it| Reverse(live(it)));
                used.truncate(used.len() * 15 / 16);
            } else if used.len() == known.len() {
                let most = segment_bytes.max(least as u32);
                let mut new =
                    new.into_iter().map(|chunk| (self.hashes[chunk], len(chunk))).peekable();
                while new.peek().is_some() {
                    let mut end = 0;
                    let mut fits = |&(_, len): &(Hash, u32)| {
                        end = Table::len_with(end, len).unwrap_or(u32::MAX);
                        end <= most
                    };
                    let chunks = std::iter::from_fn(|| new.next_if(&mut fits));
                    used.push((sealer.table(salt, chunks).into(), 0));
                }
                return used;
            }
            known = used.into_iter().map(|(table, _)| table).collect();
        }
    }

    /// Returns whether the output has this chunk, and no table had it so far.
    fn take(&self, hash: Hash, is_held: &mut [bool]) -> bool {
        let is_new = self.numbers(hash).next().is_some_and(|first| !is_held[first]);
        self.numbers(hash).take_while(|_| is_new).for_each(|chunk| is_held[chunk] = true);
        is_new
    }

    fn numbers(&self, hash: Hash) -> impl Iterator<Item = usize> {
        let first = self.by_hash.partition_point(|&chunk| self.hashes[chunk as usize] < hash);
        let from_there = self.by_hash[first..].iter().map(|&chunk| chunk as usize);
        from_there.take_while(move |&chunk| self.hashes[chunk] == hash)
    }
}
