//! Checks a saved result against its signed payload, by packing it again.

use super::{
    folder::Folder,
    manifest::{
        Entry, Found, Header, Kind, MAX_LISTING_BYTES, Manifest, Overlap, STREAM_NAMES, find,
        free_name, mark_of,
    },
    names::{Placement, System},
    os::{THIS_SYSTEM, native_path},
    pages::Content,
    staging::{listing_name, stage_name},
};
use crate::{At, Error, Saved, hash_chunk};
use sealrun_protocol::{
    Hash,
    blob::Shape,
    job::{Blob, Payload},
    tree::Tree,
};
use sealrun_storage::direct::{self, Scratch};
use std::{
    io::{self, Read},
    path::Path,
    sync::Arc,
};

/// Checks, with no network, that `dir` holds what unpacking `payload` saves. Returns its files.
///
/// A large result's listing is not in the signed bytes, so its folder must hold nothing else,
/// unless you have the listing for [`verify_listed`] or it was saved in the folder.
pub fn verify(payload: &Payload, dir: &Path) -> Result<Vec<Entry>, Error> {
    let root = Folder::open(dir).at(dir)?;
    if let Payload::Inline(bytes) = payload {
        return verify_listed(payload, bytes, dir);
    } else if let Ok(file) = root.read(listing_name(payload.content()).as_bytes()) {
        let (mut listing, limit) = (Vec::new(), Header::BYTES + MAX_LISTING_BYTES);
        file.take(limit as u64).read_to_end(&mut listing).at(dir)?;
        return verify_listed(payload, &listing, dir);
    }
    // Another process may be fetching the same result, or a part of it, into this folder.
    let stage = stage_name(payload.content());
    let found = list(&root, |path| !path.starts_with(stage.as_bytes())).at(dir)?;
    let mut closest = None::<Mismatch>;
    for manifest in readings(&found).filter(|manifest| manifest.len() == payload.size()) {
        let placed = Placement::new(Arc::new(manifest), System::Linux);
        let Some(mismatch) = compare(payload, &placed, &root)? else { return Ok(files(placed)) };
        closest = closest.filter(|it| it.chunk >= mismatch.chunk).or(Some(mismatch));
    }
    let unlike = "files are missing, added, renamed or of another size";
    Err(Error::Differs(closest.map_or(unlike.into(), |it| it.why)))
}

/// Checks the files that [`Saved::listing`](super::Saved::listing) names, and ignores any others.
///
/// The listing needs no trust, since the signed hashes cover it.
pub fn verify_listed(payload: &Payload, listing: &[u8], dir: &Path) -> Result<Vec<Entry>, Error> {
    verified_placement(payload, listing, dir).map(files)
}

/// Like [`verify_listed`], and gives what saving the payload there gave.
pub fn find_saved(payload: &Payload, listing: &[u8], dir: &Path) -> Result<Saved, Error> {
    verified_placement(payload, listing, dir).map(|placed| Saved::at(dir, &placed))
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

/// The first chunk that is known to differ from the signed one, and what to tell a person.
struct Mismatch {
    chunk: u32,
    why: String,
}

fn verified_placement(payload: &Payload, listing: &[u8], dir: &Path) -> Result<Placement, Error> {
    let root = Folder::open(dir).at(dir)?;
    let manifest = match payload {
        Payload::Inline(bytes) => Manifest::decode(bytes, payload.size())?,
        _ => Manifest::decode_marked(listing, payload.size())?,
    };
    let placed = find_placement(manifest, &root)?;
    compare(payload, &placed, &root)?.map_or(Ok(placed), |it| Err(Error::Differs(it.why)))
}

fn files(placed: Placement) -> Vec<Entry> {
    Arc::into_inner(placed.manifest).expect("nothing else has it").into_files()
}

fn compare(
    payload: &Payload,
    placed: &Placement,
    root: &Folder,
) -> Result<Option<Mismatch>, Error> {
    match payload {
        Payload::Inline(bytes) => compare_inline(bytes, placed, root).map(|()| None),
        Payload::Blob(blob) => compare_blob(blob, placed, root),
        Payload::Tree(tree) => compare_tree(tree, placed, root),
    }
}

fn compare_inline(bytes: &[u8], placed: &Placement, root: &Folder) -> Result<(), Error> {
    for Overlap { member, part, .. } in placed.manifest.overlaps(0, bytes.len()) {
        let (path, mut there) = (placed.path(member), vec![0; part.len()]);
        let read = root.read(path).and_then(|file| direct::read_at(&file, &mut there, 0));
        if read.is_err() || there != bytes[part] {
            return Err(differs(path));
        }
    }
    Ok(())
}

fn compare_blob(blob: &Blob, placed: &Placement, root: &Folder) -> Result<Option<Mismatch>, Error> {
    let (shape, manifest) = (Shape::of(blob)?, &placed.manifest);
    for (chunk, signed) in (0..).zip(&blob.chunks) {
        let hash = hash_chunk(shape, chunk, |bytes, offset| {
            manifest.assemble(bytes, offset, |member, part, offset| {
                let path = placed.path(member);
                let file = root.read(path);
                file.and_then(|file| direct::read_at(&file, part, offset)).at(native_path(path))
            })
        })?;
        if hash != *signed {
            let span = shape.span(shape.pieces_of(chunk));
            let suspects = manifest.overlaps(span.start, (span.end - span.start) as usize).take(5);
            let names: Vec<_> = suspects.map(|o| native_path(placed.path(o.member))).collect();
            let why = format!("chunk {chunk} has changed; it holds part of {names:?}");
            return Ok(Some(Mismatch { chunk, why }));
        }
    }
    Ok(None)
}

/// Only the signed content decides. The marks, which nobody vouches for, say which file to suspect.
fn compare_tree(tree: &Tree, placed: &Placement, root: &Folder) -> Result<Option<Mismatch>, Error> {
    let manifest = &placed.manifest;
    let (mut content, mut marks, mut suspect) = (Content::default(), manifest.marks().iter(), None);
    for member in placed.saved().filter(|&member| manifest.members()[member].len > 0) {
        let (path, start) = (placed.path(member), manifest.span(member).start);
        let file = root.read(path).at(native_path(path))?;
        for chunk in manifest.chunks_of(member) {
            let mut bytes = Scratch::new((chunk.end - chunk.start) as usize);
            direct::read_at(&file, &mut bytes, chunk.start - start).at(native_path(path))?;
            let hash = Hash::of(&bytes);
            content.push(hash);
            suspect = suspect.or(marks.next().filter(|&&it| it != mark_of(hash)).map(|_| path));
        }
    }
    match suspect {
        _ if content.finish(manifest) == tree.content => Ok(None),
        Some(path) => Err(differs(path)),
        None => {
            let why = "a file's name, contents or mode has changed, or the files' order in time";
            Ok(Some(Mismatch { chunk: 0, why: why.into() }))
        }
    }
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
