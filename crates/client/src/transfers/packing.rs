//! Turns inputs into a payload: inline if they are small, and otherwise sealed pieces in a spool.

use sealrun_archive::{Error, Inputs, Keep, Layout, hash_chunk};
use sealrun_protocol::{
    Hash, Secret,
    blob::{Shape, id_of, runs},
    job::{Blob, Payload},
    limits::CHUNK_BYTES,
};
use sealrun_transfer::{
    pack,
    piece_file::{Access, PieceFile},
};
use std::path::Path;

const HASHING_THREADS: u32 = 4;

/// Blocks. If the payload is a blob, its sealed pieces are synced in the one file `spool`, for
/// [`Transfers::upload`](super::Transfers::upload). The caller deletes it, also after an error.
pub fn pack(inputs: &Inputs, spool: &Path) -> Result<Payload, Error> {
    let layout = inputs.layout(Keep::All)?;
    let payload = match inline(&layout)? {
        Some(payload) => payload,
        None => Payload::Blob(pack::seal_into(
            layout.manifest.len(),
            &|bytes, at| layout.read_at(bytes, at),
            spool,
        )?),
    };
    if let Some(path) = inputs.unsettled()
        && content(&layout, &[])? != payload.content()
    {
        return Err(Error::Changed(path.into()));
    }
    inputs.check_unchanged().map(|()| payload)
}

/// Whether `blob` holds just these inputs. Blocks.
pub fn are_all_of(inputs: &Inputs, blob: &Blob) -> Result<bool, Error> {
    let layout = inputs.layout(Keep::All)?;
    let is_same = layout.manifest.len() == blob.len && hashes(&layout, &[])? == blob.chunks;
    inputs.check_unchanged().map(|()| is_same)
}

/// Whether `blob` holds just these inputs, and `spool` still holds all of `blob`. Blocks.
pub fn are_in(inputs: &Inputs, blob: &Blob, spool: &Path) -> Result<bool, Error> {
    let is_same = are_all_of(inputs, blob)?;
    let Some(file) = PieceFile::open(spool, blob.id).ok().filter(|_| is_same) else {
        return Ok(false);
    };
    Ok(runs(0..Shape::of(blob)?.pieces()).all(|run| {
        file.read(run.clone(), Access::Direct).is_ok_and(|found| found.len() == run.len())
    }))
}

/// The contents that `payload`, which holds these inputs, would have with no metadata, and with
/// the execute bits alone. `None` if it has no metadata. Blocks.
pub fn plain(inputs: &Inputs, payload: &Payload) -> Result<Option<[Hash; 2]>, Error> {
    let [bare, with_bits, all] =
        [Keep::Nothing, Keep::ExecuteBits, Keep::All].map(|keep| inputs.layout(keep));
    let (bare, with_bits, all) = (bare?, with_bits?, all?);
    if bare.manifest.head() == all.manifest.head() {
        return Ok(None);
    }
    // Execute bits move no contents, so they change only the chunks that hold the listing.
    let known = match payload {
        Payload::Blob(blob) if with_bits.manifest.head() == all.manifest.head() => &blob.chunks,
        _ => &hashes(&with_bits, &[])?,
    };
    let contents = [content(&bare, known)?, content(&with_bits, known)?];
    inputs.check_unchanged().map(|()| Some(contents))
}

/// What [`plain`] would give once they were packed, or else the payload's own content twice. Blocks.
pub fn contents(inputs: &Inputs) -> Result<[Hash; 2], Error> {
    let (bare, with_bits) = (inputs.layout(Keep::Nothing)?, inputs.layout(Keep::ExecuteBits)?);
    let known = hashes(&with_bits, &[])?;
    let contents = [content(&bare, &known)?, content(&with_bits, &known)?];
    inputs.check_unchanged().map(|()| contents)
}

fn inline(layout: &Layout) -> Result<Option<Payload>, Error> {
    pack::inline(layout.manifest.len(), &|bytes, offset| layout.read_at(bytes, offset))
}

fn content(layout: &Layout, known: &[Hash]) -> Result<Hash, Error> {
    if let Some(payload) = inline(layout)? {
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
    pack::each_chunk(shape, HASHING_THREADS, |chunk| match known.get(chunk as usize) {
        Some(&hash) if chunk >= listing_chunks => Ok(hash),
        _ => hash_chunk(shape, chunk, |bytes, offset| layout.read_at(bytes, offset)),
    })
}
