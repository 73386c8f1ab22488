//! Checks a saved result against its signed payload, by packing it again.

use super::{
    folder::Folder,
    manifest::{
        Entry, Found, Header, Kind, MAX_LISTING_BYTES, Manifest, Overlap, STREAM_NAMES, find,
        free_name,
    },
    names::{Placement, System},
    os::{THIS_SYSTEM, native_path},
    staging::{listing_name, stage_name},
};
use crate::{At, Error, Saved, hash_chunk};
use sealrun_protocol::{
    blob::Shape,
    job::{Blob, Payload},
};
use sealrun_storage::direct;
use std::{
    io::{self, Read},
    path::Path,
    sync::Arc,
};

/// Checks, with no network, that `dir` holds what unpacking `payload` saves. Returns its files.
///
/// A blob's listing is not in the signed bytes, so its folder must hold nothing else, unless you
/// have the listing for [`verify_listed`] or it was saved in the folder.
pub fn verify(payload: &Payload, dir: &Path) -> Result<Vec<Entry>, Error> {
    let root = Folder::open(dir).at(dir)?;
    match payload {
        Payload::Inline(bytes) => verify_inline(bytes, &root),
        Payload::Blob(blob) => {
            if let Ok(file) = root.read(listing_name(payload.content()).as_bytes()) {
                let (mut listing, limit) = (Vec::new(), Header::BYTES + MAX_LISTING_BYTES);
                file.take(limit as u64).read_to_end(&mut listing).at(dir)?;
                return verify_listed(blob, &listing, dir);
            }
            // Another process may be fetching the same result into this folder.
            let stage = stage_name(payload.content());
            let found = list(&root, |path| path != stage.as_bytes());
            let as_found = |manifest| Placement::new(Arc::new(manifest), System::Linux);
            verify_blob(blob, &root, readings(&found.at(dir)?).map(as_found))
        }
    }
}

/// Checks the files that [`Saved::listing`](super::Saved::listing) names, and ignores any others.
///
/// The listing needs no trust, since the signed hashes cover it.
pub fn verify_listed(blob: &Blob, listing: &[u8], dir: &Path) -> Result<Vec<Entry>, Error> {
    find_saved(blob, listing, dir)?;
    Ok(Manifest::decode(listing, blob.len)?.into_files())
}

/// Like [`verify_listed`], and gives what saving the blob there gave.
pub fn find_saved(blob: &Blob, listing: &[u8], dir: &Path) -> Result<Saved, Error> {
    let (root, manifest) = (Folder::open(dir).at(dir)?, Manifest::decode(listing, blob.len)?);
    let placed = find_placement(manifest, &root)?;
    let saved = Saved::at(dir, &placed);
    verify_blob(blob, &root, [placed].into_iter()).map(|_| saved)
}

/// Puts the contents of an inline archive, of which the listing is intact, back from where it was saved.
/// The caller must check them.
pub fn refill(bytes: &mut [u8], dir: &Path) -> Result<Saved, Error> {
    let root = Folder::open(dir).at(dir)?;
    let placed = find_placement(Manifest::decode(bytes, bytes.len() as u64)?, &root)?;
    for Overlap { member, part, .. } in placed.manifest.overlaps(0, bytes.len()) {
        let path = placed.path(member);
        let read = root.read(path).and_then(|file| direct::read_at(&file, &mut bytes[part], 0));
        read.map_err(|_| differs(path))?;
    }
    Ok(Saved::at(dir, &placed))
}

fn verify_inline(bytes: &[u8], root: &Folder) -> Result<Vec<Entry>, Error> {
    let placed = find_placement(Manifest::decode(bytes, bytes.len() as u64)?, root)?;
    for Overlap { member, part, .. } in placed.manifest.overlaps(0, bytes.len()) {
        let (path, mut there) = (placed.path(member), vec![0; part.len()]);
        let read = root.read(path).and_then(|file| direct::read_at(&file, &mut there, 0));
        if read.is_err() || there != bytes[part] {
            return Err(differs(path));
        }
    }
    Ok(placed.manifest.files().to_vec())
}

/// The names under which the folder has every member, with its kind and length.
///
/// A folder may have been copied here from a system with stricter rules. Then nothing else may have
/// a member's usual name, where a reader would take it for the verified file.
fn find_placement(manifest: Manifest, root: &Folder) -> Result<Placement, Error> {
    let first_missing = |placed: &Placement| {
        placed.saved().find(|&member| !placed.resembles(root, member).unwrap_or(false))
    };
    let usual = Placement::new(manifest.into(), THIS_SYSTEM);
    let Some(missing) = first_missing(&usual) else { return Ok(usual) };
    let is_unmistakable = |placed: &Placement| {
        let mut moved = placed.saved().filter(|&member| placed.path(member) != usual.path(member));
        moved.all(|member| root.stat(usual.path(member)).is_err())
    };
    let stricter = System::ALL.into_iter().filter(|&system| system > THIS_SYSTEM);
    stricter
        .map(|system| Placement::new(usual.manifest.clone(), system))
        .find(|placed| first_missing(placed).is_none() && is_unmistakable(placed))
        .ok_or_else(|| differs(usual.path(missing)))
}

/// All that is in a folder and `is_wanted`, sorted by path.
fn list(root: &Folder, is_wanted: impl Fn(&[u8]) -> bool) -> io::Result<Vec<Found>> {
    let (mut all, mut pending) = (Vec::new(), vec![Vec::new()]);
    while let Some(prefix) = pending.pop() {
        let folder = root.folder(prefix.strip_suffix(b"/").unwrap_or(b"."))?;
        for name in folder.names()? {
            let name = name?;
            let found = folder.examine(&name, [&prefix[..], &name].concat())?;
            let Some(found) = found.filter(|found| is_wanted(&found.entry.path)) else { continue };
            if found.entry.kind == Kind::Folder {
                pending.push([&found.entry.path[..], b"/"].concat());
            }
            all.push(found);
        }
    }
    all.sort_by(|a, b| a.entry.path.cmp(&b.entry.path));
    Ok(all)
}

fn verify_blob(
    blob: &Blob,
    root: &Folder,
    readings: impl Iterator<Item = Placement>,
) -> Result<Vec<Entry>, Error> {
    let shape = Shape::of(blob)?;
    let mut closest = None;
    for placed in readings.filter(|placed| placed.manifest.len() == blob.len) {
        let manifest = &placed.manifest;
        let mut bad = None;
        for (chunk, signed) in (0..).zip(&blob.chunks) {
            let hash = hash_chunk(shape, chunk, |bytes, offset| {
                manifest.assemble(bytes, offset, |member, part, offset| {
                    let path = placed.path(member);
                    let file = root.read(path);
                    file.and_then(|file| direct::read_at(&file, part, offset)).at(native_path(path))
                })
            })?;
            if hash != *signed {
                bad = Some(chunk);
                break;
            }
        }
        let Some(chunk) = bad else { return Ok(manifest.files().to_vec()) };
        if closest.as_ref().is_none_or(|(furthest, _)| chunk > *furthest) {
            closest = Some((chunk, placed));
        }
    }
    let Some((chunk, placed)) = closest else {
        return Err(Error::Differs("files are missing, added, renamed or of another size".into()));
    };
    let span = shape.span(shape.pieces_of(chunk));
    let suspects = placed.manifest.overlaps(span.start, (span.end - span.start) as usize).take(5);
    let names: Vec<_> = suspects.map(|o| native_path(placed.path(o.member))).collect();
    Err(Error::Differs(format!("chunk {chunk} has changed; it holds part of {names:?}")))
}

fn differs(path: &[u8]) -> Error {
    Error::Differs(format!("{:?} is missing or changed", native_path(path)))
}

/// Each way to read a folder. A file called `stdout` may be the stream, or the task's own, and an
/// archive may have left out the files' order in time.
fn readings(found: &[Found]) -> impl Iterator<Item = Manifest> {
    let entries = Vec::from_iter(found.iter().map(|found| found.entry.clone()));
    let [stdout, stderr] = STREAM_NAMES.map(|name| {
        let mut last = free_name(name, &entries);
        last.pop();
        find(&entries, &last).filter(|_| last.len() >= name.len())
    });
    let choices = |stream: Option<usize>| stream.map(Some).into_iter().chain([None]);
    let pairs = choices(stdout).flat_map(move |out| choices(stderr).map(move |err| [out, err]));
    pairs.flat_map(|streams| [(streams, true), (streams, false)]).filter_map(|(streams, timed)| {
        let others = found.iter().enumerate().filter(|(index, _)| !streams.contains(&Some(*index)));
        let others =
            others.map(|(_, it)| Found { modified: it.modified.filter(|_| timed), ..it.clone() });
        let lens = streams.map(|stream| stream.map_or(0, |index| found[index].entry.len));
        Manifest::new(lens, others.collect()).ok()
    })
}
