//! Checks a saved result against its signed payload, by packing it again.

use super::{
    folder::Folder,
    manifest::{Entry, Kind, Manifest, STREAM_NAMES, find, free_name},
    source::Walk,
    staging::{early_name, stage_name},
};
use crate::{Error, blob::Shape, direct, error::At};
use rustix::fs::FileType;
use sealrun_protocol::job::{Blob, Payload};
use std::path::Path;

/// Checks, with no network, that `dir` holds what unpacking `payload` saves. Returns its files.
///
/// A blob's listing is not in the signed bytes, so its folder must hold nothing else, unless you
/// have the listing for [`verify_listed`].
pub fn verify(payload: &Payload, dir: &Path) -> Result<Vec<Entry>, Error> {
    let root = Folder::open(dir).at(dir)?;
    match payload {
        Payload::Inline(bytes) => verify_inline(bytes, &root),
        Payload::Blob(blob) => {
            let mut walk = Walk::default();
            walk.children(&root, b"").at(dir)?;
            // Another process may be fetching the same result into this folder.
            let stages = [stage_name(payload.content()), early_name(blob.id)];
            let mut found = walk.finish().0;
            found.retain(|entry| !stages.iter().any(|stage| entry.as_path().starts_with(stage)));
            verify_blob(blob, &root, readings(&found))
        }
    }
}

/// Checks the files that [`Saved::listing`](super::Saved::listing) names, and ignores any others.
///
/// The listing needs no trust, since the signed hashes cover it.
pub fn verify_listed(blob: &Blob, listing: &[u8], dir: &Path) -> Result<Vec<Entry>, Error> {
    let (root, manifest) = (Folder::open(dir).at(dir)?, Manifest::decode(listing, blob.len)?);
    let streams = manifest.members()[..STREAM_NAMES.len()].iter().filter(|stream| stream.len > 0);
    for entry in streams.chain(manifest.files()) {
        match (root.stat(&entry.path), entry.kind) {
            (Ok((FileType::Directory, _)), Kind::Folder) => {}
            (Ok((FileType::RegularFile, len)), Kind::File | Kind::Program) if len == entry.len => {}
            _ => return Err(differs(entry)),
        }
    }
    verify_blob(blob, &root, [manifest].into_iter())
}

fn verify_inline(bytes: &[u8], root: &Folder) -> Result<Vec<Entry>, Error> {
    let manifest = Manifest::decode(bytes, bytes.len() as u64)?;
    if let Some(entry) = manifest.files().iter().find(|entry| root.stat(&entry.path).is_err()) {
        return Err(differs(entry));
    }
    let mut contents = vec![&bytes[..0]; manifest.members().len()];
    for overlap in manifest.overlaps(0, bytes.len()) {
        contents[overlap.member] = &bytes[overlap.part];
    }
    for (index, (entry, signed)) in manifest.members().iter().zip(contents).enumerate() {
        let same = match entry.kind {
            _ if index < STREAM_NAMES.len() && signed.is_empty() => true,
            Kind::Folder => root.folder(&entry.path).is_ok(),
            _ => root.read(&entry.path).is_ok_and(|file| {
                let mut there = vec![0; signed.len()];
                file.metadata().is_ok_and(|metadata| metadata.len() == entry.len)
                    && direct::read_at(&file, &mut there, 0).is_ok()
                    && there == signed
            }),
        };
        if !same {
            return Err(differs(entry));
        }
    }
    Ok(manifest.into_files())
}

fn verify_blob(
    blob: &Blob,
    root: &Folder,
    readings: impl Iterator<Item = Manifest>,
) -> Result<Vec<Entry>, Error> {
    let shape = Shape::of(blob)?;
    let mut closest = None;
    for manifest in readings.filter(|manifest| manifest.len() == blob.len) {
        let mut bad = None;
        for (chunk, signed) in (0..).zip(&blob.chunks) {
            let hash = shape.hash_chunk(chunk, |bytes, offset| {
                manifest.assemble(bytes, offset, |member, part, offset| {
                    let entry = &manifest.members()[member];
                    let file = root.read(&entry.path);
                    file.and_then(|file| direct::read_at(&file, part, offset)).at(entry.as_path())
                })
            })?;
            if hash != *signed {
                bad = Some(chunk);
                break;
            }
        }
        let Some(chunk) = bad else { return Ok(manifest.into_files()) };
        if closest.as_ref().is_none_or(|(furthest, _)| chunk > *furthest) {
            closest = Some((chunk, manifest));
        }
    }
    let Some((chunk, manifest)) = closest else {
        return Err(Error::Differs("files are missing, added, renamed or of another size".into()));
    };
    let span = shape.span(shape.pieces_of(chunk));
    let suspects = manifest.overlaps(span.start, (span.end - span.start) as usize).take(5);
    let names: Vec<_> = suspects.map(|o| manifest.members()[o.member].as_path()).collect();
    Err(Error::Differs(format!("chunk {chunk} has changed; it holds part of {names:?}")))
}

fn differs(entry: &Entry) -> Error {
    Error::Differs(format!("{:?} is missing or changed", entry.as_path()))
}

/// Each way to read a folder: a file called `stdout` may be the stream, or the task's own.
fn readings(found: &[Entry]) -> impl Iterator<Item = Manifest> {
    let [stdout, stderr] = STREAM_NAMES.map(|name| {
        let mut last = free_name(name, found);
        last.pop();
        find(found, &last).filter(|_| last.len() >= name.len())
    });
    let choices = |stream: Option<usize>| stream.map(Some).into_iter().chain([None]);
    let pairs = choices(stdout).flat_map(move |out| choices(stderr).map(move |err| [out, err]));
    pairs.filter_map(|streams| {
        let others = found.iter().enumerate().filter(|(index, _)| !streams.contains(&Some(*index)));
        let lens = streams.map(|stream| stream.map_or(0, |index| found[index].len));
        Manifest::new(lens, others.map(|(_, entry)| entry.clone()).collect()).ok()
    })
}
