//! A tree's manifest as it is stored: its members in order, each with a row for each of its chunks.
//!
//! Every page can be read alone, so a reader of a few files needs only the [`Index`] and their
//! pages. `docs/spec/trees.md` has the layout.

mod index;
mod listing;

pub use index::Index;
pub use listing::Listing;

use crate::{
    Entry, Error, Manifest,
    manifest::{Line, STREAM_NAMES, take},
};
use sealrun_protocol::{
    Hash, Secret,
    limits::{CHUNK_BYTES, PIECE_BYTES},
    tree::{Chunk, Tree},
};

pub const MAX_PAGE_BYTES: usize = 2 * PIECE_BYTES;
const ROW_BYTES: usize = 74;
/// The numbers of a page's first member, and of that one's first chunk on it.
const HEADER_BYTES: usize = 8;

/// What one page says about a member. If its rows go on, the next page has another item for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// 0 and 1 are the streams, whose entries have the names that they are saved as.
    pub member: usize,
    pub entry: Entry,
    /// How many files come before this one in time.
    pub rank: u32,
    /// Of a link.
    pub target: Vec<u8>,
    /// How many of its chunks are on earlier pages.
    pub first_chunk: u32,
    pub chunks: Vec<Chunk>,
}

/// Makes a tree's [`content`](Tree::content) from the hash of each of [`Manifest::chunks`].
#[derive(Default)]
pub struct Content(blake3::Hasher);

pub fn content(manifest: &Manifest, hashes: impl IntoIterator<Item = Hash>) -> Hash {
    let mut content = Content::default();
    hashes.into_iter().for_each(|hash| content.push(hash));
    content.finish(manifest)
}

/// `rows` must have one for each of [`Manifest::chunks`]. There is at least one page.
pub fn paginate(
    manifest: &Manifest,
    mut rows: impl Iterator<Item = Chunk>,
) -> impl Iterator<Item = Vec<u8>> {
    let (members, mut member, mut written) = (manifest.members(), 0, 0);
    std::iter::from_fn(move || {
        members.get(member)?;
        let mut page = [member as u32, written as u32].map(u32::to_be_bytes).concat();
        while let Some(entry) = members.get(member) {
            let (start, left) = (page.len(), chunks_in(entry) as usize - written);
            let (rank, target) = (manifest.rank(member).unwrap_or(0), manifest.target(member));
            entry.line(rank, target).encode(true, &mut page);
            if start > HEADER_BYTES && page.len() + left * ROW_BYTES > MAX_PAGE_BYTES {
                page.truncate(start);
                break;
            }
            let taken = left.min((MAX_PAGE_BYTES - page.len()) / ROW_BYTES);
            for _ in 0..taken {
                put_row(&mut page, &rows.next().expect("each chunk has a row"));
            }
            if taken < left {
                written += taken;
                break;
            }
            (member, written) = (member + 1, 0);
        }
        Some(page)
    })
}

/// Each chunk has the length that its file needs, and lies in one of the tree's segments. The
/// entries are checked only by a [`Listing`], so use no path before that.
pub fn items(mut page: &[u8], tree: &Tree) -> Result<Vec<Item>, Error> {
    let bad = || Error::Malformed("a page of its manifest is not valid");
    let (first, mut first_chunk) = take_header(&mut page).ok_or_else(bad)?;
    if page.is_empty() || HEADER_BYTES + page.len() > MAX_PAGE_BYTES {
        return Err(bad());
    }
    let mut items = Vec::new();
    while !page.is_empty() {
        let item = Item::decode(&mut page, first + items.len(), first_chunk);
        items.push(item.filter(|it| it.chunks.iter().all(|it| tree.holds(it))).ok_or_else(bad)?);
        first_chunk = 0;
    }
    Ok(items)
}

impl Item {
    pub fn is_stream(&self) -> bool {
        self.member < STREAM_NAMES.len()
    }

    /// Each chunk with its offset in the member.
    pub fn placed_chunks(&self) -> impl Iterator<Item = (u64, &Chunk)> {
        (u64::from(self.first_chunk)..).map(|number| number * CHUNK_BYTES as u64).zip(&self.chunks)
    }

    fn decode(page: &mut &[u8], member: usize, first_chunk: u32) -> Option<Self> {
        let Line { kind, len, path, rank, target } = Line::decode(true, page)?;
        let (entry, target) = (Entry { path: path.to_vec().into(), kind, len }, target.into());
        let mut left = entry.len.checked_sub(u64::from(first_chunk) * CHUNK_BYTES as u64)?;
        let mut chunks = Vec::new();
        while left > 0 && !page.is_empty() {
            let len = left.min(CHUNK_BYTES as u64);
            chunks.push(take_row(page).filter(|chunk| u64::from(chunk.len) == len)?);
            left -= len;
        }
        (chunks.is_empty() == (entry.len == 0)).then_some(Self {
            member,
            entry,
            rank,
            target,
            first_chunk,
            chunks,
        })
    }
}

impl Content {
    pub fn push(&mut self, chunk: Hash) {
        self.0.update(&chunk.0);
    }

    pub fn finish(&self, manifest: &Manifest) -> Hash {
        let (listing, chunks) = (Hash::of(manifest.head()), self.0.finalize());
        Hash::labelled("sealrun/1/tree", &[&listing.0, chunks.as_bytes()])
    }
}

fn chunks_in(entry: &Entry) -> u64 {
    entry.len.div_ceil(CHUNK_BYTES as u64)
}

fn take_header(page: &mut &[u8]) -> Option<(usize, u32)> {
    Some((u32::from_be_bytes(take(page)?) as usize, u32::from_be_bytes(take(page)?)))
}

fn put_row(bytes: &mut Vec<u8>, chunk: &Chunk) {
    bytes.extend(chunk.hash.0);
    bytes.extend(chunk.key.0);
    bytes.extend(chunk.segment.to_be_bytes());
    bytes.extend(chunk.offset.to_be_bytes());
    bytes.extend(chunk.len.to_be_bytes());
}

fn take_row(bytes: &mut &[u8]) -> Option<Chunk> {
    Some(Chunk {
        hash: Hash(take(bytes)?),
        key: Secret(take(bytes)?),
        segment: u16::from_be_bytes(take(bytes)?),
        offset: u32::from_be_bytes(take(bytes)?),
        len: u32::from_be_bytes(take(bytes)?),
    })
}

#[cfg(test)]
mod tests;
