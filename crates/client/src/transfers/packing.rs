//! Turns inputs into a payload: inline if they are small, and otherwise a tree of sealed segments.

use super::{cuts, spool::Claim};
use sealrun_archive::{At, Error, Inputs, Keep, Layout, hash_chunk};
use sealrun_protocol::{
    Hash, Secret,
    blob::{Shape, id_of},
    job::{Blob, Payload},
    limits::CHUNK_BYTES,
};
use sealrun_transfer::{
    pack,
    piece_file::Access,
    pieces::Piece,
    segment::{Sealed, Sealer},
};
use std::{collections::HashMap, ops::Range};

const THREADS: u32 = 4;

pub struct Packed {
    pub payload: Payload,
    /// For [`Request::plain_inputs`](sealrun_protocol::job::Request::plain_inputs).
    pub plain: Option<[Hash; 2]>,
}

/// `None` if they are too large to travel in their request. Blocks.
pub fn inline(inputs: &Inputs) -> Result<Option<Packed>, Error> {
    let layout = inputs.layout(Keep::All)?;
    let Some(payload) = read_inline(&layout)? else { return Ok(None) };
    let has_metadata = inputs.layout(Keep::Nothing)?.manifest.head() != layout.manifest.head();
    let plain = has_metadata.then(|| contents(inputs)).transpose()?;
    if let Some(path) = inputs.unsettled()
        && content(&layout, &[])? != payload.content()
    {
        return Err(Error::Changed(path));
    }
    inputs.check_unchanged().map(|()| Some(Packed { payload, plain }))
}

/// Claims each segment, and syncs a file for each that the spool lacks. Blocks.
pub fn seal(inputs: &Inputs, sealer: &Sealer, claim: &Claim) -> Result<Packed, Error> {
    let layout = inputs.layout(Keep::All)?;
    let spans = Vec::from_iter(layout.manifest.chunks());
    let threads = THREADS.min(Shape { len: layout.manifest.len() }.chunks());
    let hash_all =
        |layout: &Layout| pack::each(spans.len(), threads, |at| hash_span(layout, &spans[at]));
    let (hashes, head) = (hash_all(&layout)?, Hash::of(layout.manifest.head()));
    // Two listings of a million names would take too much memory.
    drop(layout);
    // Homes and key ledgers know work by its digest as an archive, so a tree's own will not do.
    let plain = Some(contents(inputs)?);
    let layout = inputs.layout(Keep::All)?;
    if Hash::of(layout.manifest.head()) != head {
        return Err(Error::Inputs("their folders were moved while they were being read".into()));
    }
    let tables = cuts::tables(sealer, &layout.manifest, &hashes);
    let draft = sealer.draft(0, &layout.manifest, &hashes, &Vec::from_iter(&tables))?;
    let starts: HashMap<_, _> = hashes.iter().zip(spans.iter().map(|span| span.start)).collect();
    let tables: HashMap<_, _> = tables.iter().map(|table| (table.segment, table)).collect();
    claim.add(draft.tree.blobs().map(|blob| blob.id).collect())?;
    let spool = claim.folder();
    // Each gives the number of chunks that it has read for a second time.
    let reread = pack::each(draft.tree.segments.len(), threads, |at| {
        let segment = draft.tree.segments[at];
        let table = tables.get(&segment);
        let is_new = claim.provide(&sealer.blob(segment), |file| {
            let store = |pieces: &[Piece]| file.write(pieces, Access::Direct).at(spool.path());
            let Some(table) = table else { return draft.seal_pages(store) };
            let start = |chunk: usize| starts[&table.chunks[chunk].0];
            let read = |chunk, bytes: &mut [u8]| layout.read_at(bytes, start(chunk));
            match sealer.seal(table, read, store)? {
                Sealed::Changed(chunk) => Err(Error::Changed(layout.source_at(start(chunk)))),
                Sealed::Whole => Ok(()),
            }
        })?;
        Ok(table.filter(|_| is_new).map_or(0, |table| table.chunks.len()))
    })?;
    spool.sync_names().at(spool.path())?;
    if let Some(path) = inputs.unsettled()
        && reread.into_iter().sum::<usize>().min(starts.len()) < hashes.len()
        && hash_all(&layout)? != hashes
    {
        return Err(Error::Changed(path));
    }
    inputs.check_unchanged()?;
    Ok(Packed { payload: Payload::Tree(draft.tree.into()), plain })
}

/// The digests that they have as one archive: with no metadata, and with the execute bits alone. Blocks.
pub fn contents(inputs: &Inputs) -> Result<[Hash; 2], Error> {
    let layout = inputs.layout(Keep::ExecuteBits)?;
    let known = hashes(&layout, &[])?;
    let with_bits = content(&layout, &known)?;
    // One of a million names is large.
    drop(layout);
    let contents = [content(&inputs.layout(Keep::Nothing)?, &known)?, with_bits];
    inputs.check_unchanged().map(|()| contents)
}

fn hash_span(layout: &Layout, span: &Range<u64>) -> Result<Hash, Error> {
    let shape = Shape { len: span.end - span.start };
    hash_chunk(shape, 0, |bytes, offset| layout.read_at(bytes, span.start + offset))
}

fn read_inline(layout: &Layout) -> Result<Option<Payload>, Error> {
    pack::inline(layout.manifest.len(), &|bytes, offset| layout.read_at(bytes, offset))
}

fn content(layout: &Layout, known: &[Hash]) -> Result<Hash, Error> {
    if let Some(payload) = read_inline(layout)? {
        return Ok(payload.content());
    }
    // A blob's content does not depend on its key.
    let (key, len) = (Secret([0; 32]), layout.manifest.len());
    Ok(Payload::Blob(Blob { id: id_of(&key), key, len, chunks: hashes(layout, known)? }).content())
}

/// Past the listing, hashes are taken from `known` if it has them.
fn hashes(layout: &Layout, known: &[Hash]) -> Result<Vec<Hash>, Error> {
    let shape = Shape { len: layout.manifest.len() };
    let listing_chunks = layout.manifest.head().len().div_ceil(CHUNK_BYTES) as u32;
    pack::each_chunk(shape, THREADS, |chunk| match known.get(chunk as usize) {
        Some(&hash) if chunk >= listing_chunks => Ok(hash),
        _ => hash_chunk(shape, chunk, |bytes, offset| layout.read_at(bytes, offset)),
    })
}
