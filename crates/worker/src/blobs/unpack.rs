//! Turns a stored blob back into files.

use super::Unpack;
use sealrun_archive::{Entry, Error, Header, Inline, Kind, Manifest, Source, Staging};
use sealrun_protocol::{
    blob::{Shape, runs},
    job::Payload,
    limits::MAX_INLINE_BYTES,
};
use sealrun_transfer::{seal::Opener, server::ReadPieces, stored::Stored};
use std::{ops::Range, path::Path, sync::Arc};

/// Unpacks a result from a store's folder, which it only reads. Returns false if pieces are missing.
pub fn save_stored(store_dir: &Path, payload: &Payload, dest: &Path) -> Result<bool, Error> {
    let stored = payload.blob().map(|blob| Stored::borrowed(store_dir.into(), blob.id));
    unpack(payload, stored.as_ref(), dest)
}

/// What a file system rounds each file and folder up to, as a rule.
const BLOCK_BYTES: u64 = 4096;
/// An empty file or a link has no block, but its name takes room, and on some file systems its inode.
const NAME_BYTES: u64 = 512;

/// What an archive's files take on a disk.
pub(super) fn bytes_as_files(manifest: &Manifest) -> u64 {
    manifest.files().iter().map(bytes_as_file).fold(0, u64::saturating_add)
}

/// What a task's output takes, where several names may share one file's blocks.
pub(super) fn bytes_as_output(source: &Source) -> Result<u64, Error> {
    let bytes = bytes_as_files(&source.manifest);
    // The archive needs about as much anyway.
    if bytes / 2 <= source.manifest.len().max(MAX_INLINE_BYTES as u64) {
        return Ok(bytes);
    }
    let saved = |entry| bytes_as_file(entry) - NAME_BYTES;
    Ok(source.further_names()?.map(saved).fold(bytes, u64::saturating_sub))
}

fn bytes_as_file(entry: &Entry) -> u64 {
    match (entry.kind, entry.len) {
        (Kind::File | Kind::Program, 0) | (Kind::Link, _) => NAME_BYTES,
        (_, len) => len.div_ceil(BLOCK_BYTES).max(1).saturating_mul(BLOCK_BYTES),
    }
}

/// Whether so many new files leave running jobs an inode for each block that they are `owed`. Few
/// disks have as many, so a small share of the `free` ones may be taken anyway.
pub(super) fn leaves_inodes(files: u64, free: u64, owed: u64) -> bool {
    owed == 0 || files <= free.saturating_sub(owed / BLOCK_BYTES).max(free / 16)
}

/// The listing of what is to be unpacked, if it can be read.
pub(super) fn listing(inputs: &Unpack, stored: Option<&Stored>) -> Option<Arc<Manifest>> {
    let Unpack { payload, pick, .. } = inputs;
    if let Some(pick) = pick {
        return Some(pick.select(payload, stored).ok()??.manifest);
    }
    let manifest = match payload {
        Payload::Inline(bytes) => Manifest::decode(bytes, payload.size()),
        Payload::Blob(blob) => {
            let opener = Opener::new(blob).ok()?;
            let read = |len: usize| {
                let (mut head, len) = (Vec::new(), blob.len.min(len as u64));
                let append = |plain: &[u8], _| {
                    head.extend_from_slice(plain);
                    Ok(())
                };
                let range = 0..Shape { len }.pieces();
                open_in_order(&opener, stored?, range, append).ok()?.then_some(head)
            };
            let header = Header::decode(&read(Header::BYTES)?).ok()?;
            Manifest::decode(&read(header.manifest_len())?, blob.len)
        }
    };
    manifest.ok().map(Arc::new)
}

/// After an error, nothing of them is left.
pub fn unpack_inputs(inputs: &Unpack, stored: Option<&Stored>) -> Result<bool, Error> {
    let Unpack { payload, pick, dest, .. } = inputs;
    let result = match pick {
        Some(pick) => pick.unpack(payload, stored, dest),
        None => unpack(payload, stored, dest),
    };
    result.inspect_err(|_| drop(std::fs::remove_dir_all(dest)))
}

/// Returns false if a piece is missing or damaged.
fn unpack(payload: &Payload, stored: Option<&Stored>, dest: &Path) -> Result<bool, Error> {
    let (blob, stored) = match (payload, stored) {
        (Payload::Inline(bytes), _) => return Inline::read(bytes)?.unpack(dest).map(|_| true),
        (Payload::Blob(blob), Some(stored)) => (blob, stored),
        (Payload::Blob(_), None) => return Ok(false),
    };
    let opener = Opener::new(blob)?;
    let (mut head, mut staging) = (Vec::new(), None::<Staging>);
    let take = |plain: &[u8], offset| {
        if let Some(staging) = &staging {
            return staging.write_at(plain, offset);
        }
        head.extend_from_slice(plain);
        if head.len() >= Header::decode(&head)?.manifest_len() {
            let manifest = Manifest::decode(&head, blob.len)?.into();
            let opened = Staging::open_when_free(dest, payload.content(), manifest)?;
            staging.insert(opened).write_at(&head, 0)?;
        }
        Ok(())
    };
    if !open_in_order(&opener, stored, 0..opener.shape.pieces(), take)? {
        return Ok(false);
    }
    staging.ok_or(Error::Malformed("the listing is cut short"))?.finish().map(|_| true)
}

/// Passes the plaintext of these pieces to `take`. Returns false if one is missing or damaged.
pub(super) fn open_in_order(
    opener: &Opener,
    stored: &Stored,
    range: Range<u32>,
    mut take: impl FnMut(&[u8], u64) -> Result<(), Error>,
) -> Result<bool, Error> {
    for run in runs(range) {
        let pieces = stored.read(run.clone());
        if pieces.len() < run.len() {
            return Ok(false);
        }
        let mut next = opener.shape.span(run).start;
        let bad = opener.open(&pieces, |_, plain, offset| {
            // Nothing after a bad piece is used.
            if offset == next {
                next += plain.len() as u64;
                take(plain, offset)?;
            }
            Ok(())
        })?;
        if !bad.is_empty() {
            stored.discard(bad);
            return Ok(false);
        }
    }
    Ok(true)
}
