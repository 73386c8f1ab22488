//! A second name for a segment, under which it survives when a tool puts a shorter copy in its place.
//!
//! A spare is a hard link that is named for the segment's extent at its last sync. So any copy with
//! that name has all those records too. It is never synced, since it guards against no loss of power.

use super::{
    Extent, HEADER_BYTES, Name, Outbox, Segment, manifest,
    segment::{self, Header},
};
use crate::{
    Error, Result,
    core::{Fact, Record},
    error::At,
};
use sealrun_protocol::{Hash, codec};
use sealrun_storage::{folder::Folder, os::lacks_descriptors};
use std::{collections::HashSet, io::ErrorKind};

const FOLDER: &str = "spares";

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Spare {
    segment: Name,
    synced: u64,
    file: String,
}

impl Outbox {
    /// Replaces the spare that was made with the `earlier` header. Some disks have no hard links.
    pub(super) fn renew_spare(&self, earlier: Header, synced: u64) {
        let (folder, open) = (self.dir.child(FOLDER), &*self.segment.file);
        let file = |size| Extent::up_to(open, size).map(|it| format!("{}@{it}", self.name));
        if let (Ok(old), Ok(new)) = (file(earlier.synced), file(synced))
            && folder.link(&self.segment.path, &new).is_ok()
            // If the segment was replaced during this turn, only the old spare has the new records.
            && open.is_at(&folder.path().join(&new)).is_ok_and(|it| it)
            && old != new
        {
            let _ = folder.remove(&old);
        }
    }

    /// Makes segments of what only spares have, for the survey to find. The lock must be held.
    pub(super) fn restore_from_spares(&mut self) -> Result<()> {
        let stamp = self.dir.stamp().unwrap_or_default();
        if stamp.is_some() && stamp == self.restored_at {
            return Ok(());
        }
        match restore_all(&*self.dir) {
            Err(Error::Io { cause, .. }) if lacks_descriptors(&cause) && self.survey.is_alone() => {
                Ok(())
            }
            restored => restored.map(|()| self.restored_at = stamp),
        }
    }
}

/// For a segment that is rewritten on purpose.
pub fn discard(dir: &dyn Folder, segment: &Name) {
    let all = Spare::all(dir).unwrap_or_default();
    all.iter().filter(|it| it.segment == *segment).for_each(|it| it.discard(dir));
}

/// Keeps only the latest spare of the last two segments of each writer that may still append.
fn restore_all(dir: &dyn Folder) -> Result<()> {
    let (spares, files) = (Spare::all(dir)?, dir.names().at(dir.path())?);
    let (names, writers) = (Name::among(&files), manifest::writers(&files));
    for (place, spare) in spares.iter().enumerate() {
        match spare.restore(dir) {
            // Either file may still be arriving. A segment's damage is reported by its readers.
            Err(Error::Damaged { .. }) => continue,
            Err(Error::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => continue,
            restored => restored?,
        }
        if spares.get(place + 1).is_some_and(|next| next.segment == spare.segment)
            || names.binary_search(&spare.segment.next().next()).is_ok()
            || !spare.segment.writer.is_some_and(|it| writers.contains(&it))
        {
            spare.discard(dir);
        }
    }
    Ok(())
}

impl Spare {
    /// In order.
    fn all(dir: &dyn Folder) -> Result<Vec<Self>> {
        let folder = dir.child(FOLDER);
        let files = folder.list().at(folder.path())?.into_iter().filter(|it| it.len > 0);
        let mut all = Vec::from_iter(files.filter_map(|it| Self::parse(it.name)));
        all.sort_unstable();
        Ok(all)
    }

    fn parse(file: String) -> Option<Self> {
        let (segment, extent) = file.rsplit_once('@')?;
        let synced = extent.split_once('-')?.0.parse().ok()?;
        Some(Self { segment: Name::parse(segment)?, synced, file })
    }

    fn restore(&self, dir: &dyn Folder) -> Result<()> {
        let spare = Segment::open(&*dir.child(FOLDER), &self.file)?;
        let (segment, header) = (Segment::open(dir, &self.segment)?, spare.header()?);
        if Extent::up_to(&*spare.file, header.synced).is_ok_and(|it| segment.begins_with(it)) {
            return Ok(());
        }
        let mut known = HashSet::new();
        segment.visit(HEADER_BYTES, segment.header()?, |_, it| known.extend(vital_id(&it)))?;
        let records = spare.scan(HEADER_BYTES, header)?.records.into_iter();
        let records = records.take_while(|(at, it)| *at < header.synced || !it.is_vital());
        let mut records = Vec::from_iter(records.map(|(_, record)| record));
        let lost = records.iter().filter(|it| vital_id(it).is_some_and(|id| !known.contains(&id)));
        let jobs = HashSet::<_>::from_iter(lost.map(Record::job));
        records.retain(|record| jobs.contains(&record.job()));
        let body = segment::frames(&records);
        let suffix = format!(".restored-{:.16}", Hash::of(&body));
        let name = Name { suffix, ..self.segment.clone() };
        if body.is_empty() || dir.open(&name.to_string()).is_ok() {
            return Ok(());
        }
        Segment::create_from(dir, &name, body)
    }

    /// A tool would bring its copy back, so that is left empty, which also empties the other machine's.
    fn discard(&self, dir: &dyn Folder) {
        let (folder, segment) = (dir.child(FOLDER), dir.path().join(self.segment.to_string()));
        let is_link = folder.open(&self.file).and_then(|it| it.is_at(&segment));
        if folder.remove(&self.file).is_ok() && is_link.is_ok_and(|it| !it) {
            let _ = folder.create(&self.file);
        }
    }
}

/// A request's stays the same if it is abridged.
fn vital_id(record: &Record) -> Option<Hash> {
    record.is_vital().then(|| match record {
        Record::Job(job, Fact::Request { .. }) => Hash(job.0),
        other => Hash::of(&codec::encode(other)),
    })
}
