//! Reads as much of a payload's manifest as a filter needs.

use super::{Package, Part, Reading, lock};
use crate::pieces::{Piece, Pieces};
use bytes::Bytes;
use sealrun_archive::{
    Error, Filter, Header, Manifest, Selection,
    pages::{self, Index, Item},
};
use sealrun_protocol::{
    job::{self, Blob, Payload},
    limits::CHUNK_BYTES,
    tree::{Root, Tree},
};
use std::{
    mem,
    ops::Range,
    sync::{Arc, Mutex},
};

/// What is held of a manifest's pages at a time.
const PAGES_BYTES: u64 = 8 << 20;

/// Finds pieces, on a disk or over the network.
pub trait Load: Send {
    /// Gives `loading` each of these pieces once, or fails.
    fn fill(
        &mut self,
        loading: &Arc<Loading>,
        wanted: Pieces,
    ) -> impl Future<Output = Result<(), Error>> + Send;
}

/// Parts that follow each other in the archive, on their way into memory.
pub struct Loading {
    pub reading: Reading,
    start: u64,
    bytes: Mutex<Vec<u8>>,
}

/// Some or all of a payload's files, as an archive of their own.
pub struct Listing {
    pub manifest: Arc<Manifest>,
    /// A tree's listing lacks those that its filter has no need of.
    pub streams: [Range<u64>; 2],
    /// In the order of their offsets.
    parts: Vec<Part>,
    is_whole: bool,
}

/// The files that a filter selects, and the parts that hold them.
pub struct Selected {
    pub selection: Selection,
    pub(super) parts: Vec<Part>,
}

impl Loading {
    /// Returns the parts' bytes, verified.
    pub async fn run(
        package: &Arc<Package>,
        parts: Vec<Part>,
        from: &mut impl Load,
    ) -> Result<Vec<u8>, Error> {
        let start = parts.first().map_or(0, |first| first.offset);
        let bytes = vec![0; parts.iter().map(|part| part.len as usize).sum()].into();
        let loading =
            Arc::new(Self { reading: Reading::new(package.clone(), parts)?, start, bytes });
        from.fill(&loading, loading.reading.restart()).await?;
        loading.reading.check()?;
        Ok(mem::take(&mut lock(&loading.bytes)))
    }

    /// Returns the pieces that are not genuine.
    pub fn store(&self, pieces: &[Piece]) -> Result<Vec<u32>, Error> {
        self.reading.open(pieces, |bytes, offset| {
            lock(&self.bytes)[(offset - self.start) as usize..][..bytes.len()]
                .copy_from_slice(bytes);
            Ok(())
        })
    }
}

impl Selected {
    pub async fn read(
        package: &Arc<Package>,
        filter: &Filter,
        from: &mut impl Load,
    ) -> Result<Self, Error> {
        let mut listing = Listing::read(package, filter, from).await?;
        let mut selection = filter.select(&listing.manifest);
        // A link may lead anywhere, and a path that is not listed may lead through one.
        if !listing.is_whole && !selection.as_ref().is_ok_and(|it| !it.follows_links) {
            listing = Listing::read(package, &Filter::All, from).await?;
            selection = filter.select(&listing.manifest);
        }
        let (selection, mut parts) = (selection?, listing.parts);
        parts.retain(|part| selection.needs(part.span()));
        if parts.len() < parts.capacity() / 4 {
            parts.shrink_to_fit();
        }
        Ok(Self { selection, parts })
    }

    pub fn pieces(&self) -> Pieces {
        self.parts.iter().map(Part::pieces).collect()
    }
}

impl Listing {
    /// It has all that the filter's paths name, and may have more.
    pub async fn read(
        package: &Arc<Package>,
        filter: &Filter,
        from: &mut impl Load,
    ) -> Result<Self, Error> {
        let (manifest, parts) = match &package.payload {
            Payload::Inline(bytes) => (Manifest::decode(bytes, bytes.len() as u64)?, Vec::new()),
            Payload::Blob(blob) => of_blob(package, blob, from).await?,
            Payload::Tree(tree) => return of_tree(package, tree, filter, from).await,
        };
        Ok(Self { streams: manifest.streams(), manifest: manifest.into(), parts, is_whole: true })
    }

    /// Those that hold any of this stretch of the archive.
    pub fn parts(&self, span: Range<u64>) -> &[Part] {
        let first = self.parts.partition_point(|part| part.span().end <= span.start);
        let count = self.parts[first..].partition_point(|part| part.offset < span.end);
        &self.parts[first..][..count]
    }
}

async fn of_blob(
    package: &Arc<Package>,
    blob: &Blob,
    from: &mut impl Load,
) -> Result<(Manifest, Vec<Part>), Error> {
    let chunk = |(offset, &hash)| {
        Part::plain(offset, (blob.len - offset).min(CHUNK_BYTES as u64) as u32, hash)
    };
    let parts = Vec::from_iter((0..).step_by(CHUNK_BYTES).zip(&blob.chunks).map(chunk));
    let head = match package.listing {
        Some(job::Part::Bytes(ref bytes)) => bytes.clone(),
        Some(job::Part::Hashed(len, hash)) => {
            Loading::run(package, vec![package.excerpted(0, len, hash)?], from).await?
        }
        None => {
            let mut head = Loading::run(package, parts[..1].into(), from).await?;
            let count = Header::decode(&head)?.manifest_len().div_ceil(CHUNK_BYTES);
            head.extend(
                Loading::run(package, parts[1..count.min(parts.len())].into(), from).await?,
            );
            head
        }
    };
    Ok((Manifest::decode(&head, blob.len)?, parts))
}

async fn of_tree(
    package: &Arc<Package>,
    tree: &Tree,
    filter: &Filter,
    from: &mut impl Load,
) -> Result<Listing, Error> {
    let (mut listing, is_whole) =
        (pages::Listing::default(), matches!(filter, Filter::All | Filter::Names));
    let has_files = !matches!(filter, Filter::Names);
    let (mut parts, mut stream_names, mut last_path) = (Vec::new(), [None, None], Bytes::new());
    // Growing would hold them twice. What a false total reserves is never touched.
    if let Filter::All = filter {
        let _ = parts.try_reserve_exact(
            tree.entries as usize + (tree.bytes / CHUNK_BYTES as u64) as usize + 2,
        );
    }
    let mut take = |page: &[u8]| {
        let has_file = |item: &Item| !item.is_stream() || item.entry.len > 0;
        let is_needed = |item: &Item| is_whole || (has_file(item) && filter.may_need(item));
        for item in pages::items(page, tree)?.into_iter().filter(is_needed) {
            listing.push(&item)?;
            if has_files || item.is_stream() {
                parts.extend(item.chunks.iter().map(|chunk| package.part(chunk, 0)));
            }
            if item.is_stream() {
                stream_names[item.member] = Some(item.entry.path);
            } else if mem::replace(&mut last_path, item.entry.path) > last_path {
                return Err(Error::Malformed("paths are repeated or out of order"));
            }
        }
        Ok::<_, Error>(())
    };
    match &tree.root {
        Root::Inline(page) => take(page)?,
        Root::Index(index) => {
            let index = Loading::run(package, vec![package.part(index, 0)], from).await?;
            let index = Index::decode(&index, tree)?;
            let mut wanted = filter.pages(&index);
            while !wanted.is_empty() {
                let (mut pages, mut len) = (Vec::new(), 0);
                while let Some(page) = (len < PAGES_BYTES).then(|| wanted.pop_first()).flatten() {
                    pages.push(package.part(&index.pages()[page], len));
                    len += u64::from(index.pages()[page].len);
                }
                let bytes = Loading::run(package, pages.clone(), from).await?;
                for page in pages {
                    take(&bytes[page.offset as usize..][..page.len as usize])?;
                }
            }
        }
    }
    let manifest = if is_whole { listing.whole(tree)? } else { listing.part()? };
    // In a part of a listing, the streams have their places among the files.
    let span = |name: Option<Bytes>| Some(manifest.span(manifest.member_at(&name?)?));
    let streams =
        if is_whole { manifest.streams() } else { stream_names.map(|it| span(it).unwrap_or(0..0)) };
    let of_streams = streams.iter().flat_map(|span| span.clone().step_by(CHUNK_BYTES));
    let starts = manifest.chunks().map(|chunk| chunk.start);
    let of_files = starts.filter(|start| !streams.iter().any(|span| span.contains(start)));
    parts
        .iter_mut()
        .zip(of_streams.chain(of_files))
        .for_each(|(part, offset)| part.offset = offset);
    parts.sort_unstable_by_key(|part| part.offset);
    assert!(
        !has_files || parts.iter().map(Part::span).eq(manifest.chunks()),
        "each chunk has its row"
    );
    Ok(Listing { manifest: manifest.into(), streams, parts, is_whole })
}
