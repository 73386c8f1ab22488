//! The tree that a listing makes with the segments that hold its chunks.

use super::{Sealed, Sealer, Table};
use crate::pieces::Piece;
use sealrun_archive::{
    Error, Manifest,
    pages::{Index, content, paginate},
};
use sealrun_protocol::{
    Hash,
    limits::{MAX_INLINE_ROOT_BYTES, MAX_SEGMENTS, PIECE_BYTES},
    tree::{Chunk, Root, Tree},
};
use std::ops::Range;

/// It makes the manifest's pages once to hash them and again to seal them, and keeps none.
pub struct Draft<'a> {
    /// It names the tables that are used, in their order, and then the pages' segment.
    pub tree: Tree,
    /// The segment of the pages and their index, unless the manifest is inline.
    pub pages: Option<Table>,
    rows: Rows<'a>,
}

struct Rows<'a> {
    sealer: &'a Sealer,
    manifest: &'a Manifest,
    /// Those that are used.
    tables: Vec<&'a Table>,
    /// For each of the manifest's chunks, its table and its number there.
    places: Vec<(u32, u32)>,
}

impl Sealer {
    /// `hashes` has one for each of [`Manifest::chunks`]. Each is taken from the first table that
    /// has it. Fewer than [`MAX_SEGMENTS`] may be used, since the pages need one.
    pub fn draft<'a>(
        &'a self,
        salt: u64,
        manifest: &'a Manifest,
        hashes: &[Hash],
        tables: &[&'a Table],
    ) -> Result<Draft<'a>, Error> {
        let rows = Rows::find(self, manifest, hashes, tables)?;
        let mut segments = Vec::from_iter(rows.tables.iter().map(|table| table.segment));
        if segments.len() >= MAX_SEGMENTS {
            return Err(Error::Malformed("it needs too many segments"));
        }
        let (root, pages) = rows.root(salt);
        segments.extend(pages.as_ref().map(|table| table.segment));
        let tree = Tree {
            maker: self.maker,
            wrap: self.wrap(),
            segments,
            root,
            content: content(manifest, hashes.iter().copied()),
            bytes: manifest.len(),
            entries: manifest.files().len() as u32,
        };
        tree.check(self.maker)?;
        Ok(Draft { tree, pages, rows })
    }
}

impl Draft<'_> {
    /// Seals [`Self::pages`], if there are any.
    pub fn seal_pages(
        &self,
        store: impl FnMut(&[Piece]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Some(table) = &self.pages else { return Ok(()) };
        let mut chunks = self.page_chunks();
        let read = |_, bytes: &mut [u8]| {
            bytes.copy_from_slice(&chunks.next().expect("they are as many as before"));
            Ok(())
        };
        let sealed = self.rows.sealer.seal(table, read, store)?;
        assert_eq!(sealed, Sealed::Whole, "the same rows make the same pages");
        Ok(())
    }

    /// The plaintext of each chunk of [`Self::pages`]: the pages, and then their index.
    pub fn page_chunks(&self) -> impl Iterator<Item = Vec<u8>> {
        self.rows.stored().map(|(bytes, _)| bytes)
    }
}

impl<'a> Rows<'a> {
    fn find(
        sealer: &'a Sealer,
        manifest: &'a Manifest,
        hashes: &[Hash],
        tables: &[&'a Table],
    ) -> Result<Self, Error> {
        assert_eq!(manifest.chunks().count(), hashes.len(), "each chunk has a hash");
        let at = |(table, chunk): (u32, u32)| &tables[table as usize].chunks[chunk as usize];
        let numbered = (0..).zip(tables);
        let all = numbered.flat_map(|(at, it)| (0..it.chunks.len() as u32).map(move |it| (at, it)));
        let mut by_hash = Vec::from_iter(all);
        by_hash.sort_unstable_by_key(|&place| (&at(place).0, place));
        let find = |(hash, span): (&Hash, Range<u64>)| {
            let place = *by_hash.get(by_hash.partition_point(|&place| at(place).0 < *hash))?;
            let (found, bytes) = at(place);
            (found == hash && bytes.len() as u64 == span.end - span.start).then_some(place)
        };
        let places: Option<Vec<_>> = hashes.iter().zip(manifest.chunks()).map(find).collect();
        let mut places = places.ok_or(Error::Malformed("one of its chunks is in no segment"))?;

        let mut is_used = vec![false; tables.len()];
        places.iter().for_each(|&(table, _)| is_used[table as usize] = true);
        let used = Vec::from_iter((0..tables.len()).filter(|&table| is_used[table]));
        for (table, _) in &mut places {
            *table = used.partition_point(|&it| it < *table as usize) as u32;
        }
        Ok(Self { sealer, manifest, tables: used.iter().map(|&it| tables[it]).collect(), places })
    }

    fn root(&self, salt: u64) -> (Root, Option<Table>) {
        if let [only] = &mut Vec::from_iter(self.pages().take(2))[..]
            && only.len() <= MAX_INLINE_ROOT_BYTES
        {
            return (Root::Inline(std::mem::take(only)), None);
        }
        let rows = Vec::from_iter(self.stored().map(|(_, row)| row));
        let chunks = rows.iter().map(|row| (row.hash, row.offset..row.offset + row.len));
        let index = *rows.last().expect("the index comes last");
        (Root::Index(index), Some(self.sealer.named(salt, chunks.collect())))
    }

    fn pages(&self) -> impl Iterator<Item = Vec<u8>> {
        let rows = self.places.iter().map(|&(table, chunk)| {
            let (hash, place) = &self.tables[table as usize].chunks[chunk as usize];
            self.row(*hash, table as usize, place.clone())
        });
        paginate(self.manifest, rows)
    }

    /// Each page and then the index, with its row. Each starts a piece, so that a reader of one
    /// pulls as few as can be.
    fn stored(&self) -> impl Iterator<Item = (Vec<u8>, Chunk)> {
        let (mut index, mut end) = (Index::default(), 0u32);
        self.pages().map(Some).chain([None]).map(move |page| {
            let (is_page, bytes) = (page.is_some(), page.unwrap_or_else(|| index.encode()));
            let start = end.next_multiple_of(PIECE_BYTES as u32);
            end = start + bytes.len() as u32;
            let row = self.row(Hash::of(&bytes), self.tables.len(), start..end);
            if is_page {
                index.push(&bytes, row);
            }
            (bytes, row)
        })
    }

    fn row(&self, hash: Hash, segment: usize, place: Range<u32>) -> Chunk {
        let (key, segment) = (self.sealer.key(hash), segment as u16);
        Chunk { hash, key, segment, offset: place.start, len: place.end - place.start }
    }
}
