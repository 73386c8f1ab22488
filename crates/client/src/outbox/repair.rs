//! Makes a damaged outbox usable again.

use super::{
    Files, HEADER_BYTES, Header, Name, Segment, Writer, copies, index,
    locks::{Locks, Standby},
    manifest, missing, newest,
    segment::is_abridged,
};
use crate::{Error, Result, error::At};
use sealrun_protocol::Hash;
use sealrun_storage::folder::Folder;
use std::sync::Arc;

/// Replaces each damaged segment by its readable records, and keeps the original beside it. Gives up
/// those that are missing. Returns how many bytes are known to be lost.
pub fn repair(dir: Arc<dyn Folder>) -> Result<u64> {
    let (dir, mut all_lost) = (&*Files::new(dir), 0);
    if dir.names().at(dir.path())?.is_empty() {
        return Ok(0);
    }
    let writer = Writer::of(dir)?;
    let (locks, standby) = (Locks::open(dir, writer, false)?, Standby::open(dir, writer)?);
    locks.take(&standby, true)?;
    copies::restore(dir)?;
    dir.segments()?.iter().try_for_each(|name| complete(dir, name, writer))?;
    for (name, lost) in missing::missing(dir, writer)? {
        Segment::create(dir, &repaired(&name, &[]), &[])?;
        all_lost += lost;
    }
    let active = newest(dir, writer)?;
    for (file, name) in Vec::from_iter(dir.segments()?.into_iter().map(|it| (dir.file(&it), it))) {
        let path = &dir.path().join(&file);
        let segment = Segment::new(dir, &file, dir.edit(&file).at(path)?);
        let is_active = active.as_ref() == Some(&name);
        let readable = match segment.header().and_then(|it| segment.scan(HEADER_BYTES, it)) {
            Err(Error::Damaged { .. }) => None,
            // Its index may name records that follow the synced length.
            Ok(scan) if scan.is_torn && !is_active => Some(scan.records.len()),
            other => {
                other?;
                continue;
            }
        };
        let bytes = dir.read(&file).at(path)?;
        let (records, lost) = segment.salvage(&bytes)?;
        // Another machine may have the whole of its last record, and would get the deletion.
        let stays = !name.is_by(writer) && readable == Some(records.len());
        let original = format!("{file}.damaged");
        if !stays || dir.read(&original).ok().is_none_or(|it| it != bytes) {
            all_lost += lost;
            dir.replace(&original, &bytes).at(path)?;
        }
        if is_active {
            // A new number sends the processes that have the old file open to the new one.
            Segment::create(dir, &name.next(), &records)?;
            segment.set_header(Header { synced: HEADER_BYTES, closed: true })?;
        }
        if !stays {
            Segment::create(dir, &repaired(&name, &bytes), if is_active { &[] } else { &records })?;
            dir.remove(&file).at(path)?;
        }
        index::sweep(dir, |segment, _| segment == name.to_string());
    }
    for writer in manifest::writers(&dir.names().at(dir.path())?) {
        if all_lost > 0 || matches!(manifest::parked(dir, writer), Err(Error::Damaged { .. })) {
            manifest::remove(dir, writer)?;
        }
    }
    Ok(all_lost)
}

/// A file that is shorter than its name says may be half copied. If another machine wrote it, a
/// synchroniser would pass its deletion on to the whole one.
fn complete(dir: &Files, name: &Name, writer: Writer) -> Result<()> {
    let segment = Segment::open(dir, name)?;
    let size = segment.file.size().at(&segment.path)?;
    let Some(content) = segment.content.filter(|it| size < it.len) else { return Ok(()) };
    if is_abridged(&segment.bytes(0..size.min(HEADER_BYTES))?)
        && segment.header().ok().is_none_or(|it| it.synced <= size)
    {
        return Ok(());
    }
    // Windows may refuse to replace a file that is open.
    let Segment { path, file, .. } = segment;
    drop(file);
    match copies::records(dir, name, content) {
        Some(records) => Segment::create_from(dir, name, records),
        None if name.is_by(writer) => Ok(()),
        None => Err(Error::HalfCopied(path)),
    }
}

/// Under its old name, it could replace a sound copy on another machine.
fn repaired(name: &Name, damaged: &[u8]) -> Name {
    Name { suffix: format!(".repaired-{:.16}", Hash::of(damaged)), ..name.clone() }
}
