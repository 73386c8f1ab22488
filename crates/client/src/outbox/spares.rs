//! A second name for a segment, which shows when a tool has put a shorter copy in its place.
//!
//! A spare is named for the segment's extent at its last sync. It is a hard link if the disk has those,
//! so that the records survive. Otherwise it is an empty file, whose name proves that they are missing.

use super::{
    Extent, HEADER_BYTES, Locked, Name, Outbox, Segment, manifest,
    segment::{self, Header},
};
use crate::{
    Error, Result,
    core::{Fact, Record},
    error::At,
};
use sealrun_protocol::{Hash, codec};
use sealrun_storage::{folder::Folder, os::lacks_descriptors};
use std::{
    collections::HashSet,
    io::{self, ErrorKind},
    sync::Arc,
};

const FOLDER: &str = "spares";

/// A tool brings deleted files back, so a spare that no longer counts has a waiver beside it.
pub struct Spares<'a> {
    dir: &'a dyn Folder,
    folder: Arc<dyn Folder>,
    /// Those that count, in order.
    all: Vec<Spare>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Spare {
    segment: Name,
    extent: Extent,
    file: String,
    is_empty: bool,
}

impl Outbox {
    /// Replaces the spare that was made with the `earlier` header.
    pub(super) fn renew_spare(&self, earlier: Header, synced: u64) -> io::Result<()> {
        let (folder, open) = (self.dir.child(FOLDER), &*self.segment.file);
        let file = |size| Extent::up_to(open, size).map(|it| format!("{}@{it}", self.name));
        let (old, new) = (file(earlier.synced)?, file(synced)?);
        let is_linked = open.is_at(&folder.path().join(&old)).is_ok_and(|it| it);
        if is_linked || folder.link(&self.segment.path, &new).is_err() {
            folder.rename(&old, &new).or_else(|_| folder.create(&new).map(drop))?;
        }
        match folder.sync_names() {
            // The records will be taken back, so no name may promise them.
            Err(error) if !lacks_descriptors(&error) => folder.rename(&new, &old).and(Err(error)),
            _ => Ok(()),
        }
    }

    /// Makes segments of what only spares have, for the survey to find. The lock must be held.
    pub(super) fn restore_from_spares(&mut self) -> Result<()> {
        let stamp = self.dir.stamp().unwrap_or_default();
        if stamp.is_some() && stamp == self.restored_at && self.shortened.is_none() {
            return Ok(());
        }
        let first = |spares: Spares| Ok(spares.restore()?.first().map(|it| it.segment.clone()));
        match Spares::list(&*self.dir).and_then(first) {
            Err(Error::Io { cause, .. }) if lacks_descriptors(&cause) && self.survey.is_alone() => {
                Ok(())
            }
            restored => restored.map(|it| (self.shortened, self.restored_at) = (it, stamp)),
        }
    }
}

impl Locked<'_> {
    /// A request that is missing could not stop its own repeat.
    pub fn check_whole(&self) -> Result<()> {
        let Outbox { shortened, dir, .. } = &*self.outbox;
        shortened.iter().try_for_each(|it| Err(Error::Shortened(dir.path().join(it.to_string()))))
    }
}

impl<'a> Spares<'a> {
    pub fn list(dir: &'a dyn Folder) -> Result<Self> {
        let folder = dir.child(FOLDER);
        let files = folder.list().at(folder.path())?;
        let names = HashSet::<_>::from_iter(files.iter().map(|it| &it.name));
        let mut all = Vec::from_iter(files.iter().filter_map(|it| Spare::parse(&it.name, it.len)));
        all.retain(|it| {
            !names.contains(&waiver(&it.file)) && !names.contains(&waiver(&it.segment))
        });
        all.sort_unstable();
        Ok(Self { dir, folder, all })
    }

    /// For a segment that is about to be shortened on purpose.
    pub fn waive_segment(&self, segment: &Name) -> Result<()> {
        self.make_empty(&waiver(segment)).and_then(|()| self.unlink(segment))
    }

    /// Leaves only the names of the segment's spares.
    pub fn unlink(&self, segment: &Name) -> Result<()> {
        self.of(segment).filter(|it| !it.is_empty).try_for_each(|it| self.make_empty(&it.file))
    }

    /// On the user's word. Returns how many bytes are missing at least.
    pub fn waive_missing(&self) -> Result<u64> {
        let mut lost = 0;
        for missing in self.restore()?.chunk_by(|a, b| a.segment == b.segment) {
            let Spare { segment, extent, .. } = missing[missing.len() - 1];
            lost += extent.size.saturating_sub(Extent::of(self.dir, segment)?.size).max(1);
            missing.iter().try_for_each(|it| self.waive(it))?;
        }
        Ok(lost)
    }

    /// Saves what the segment with this name lacks of `longer`, as one more segment.
    pub fn restore_from(&self, longer: &Segment, name: &Name) -> Result<()> {
        let segment = Segment::open(self.dir, name)?;
        let is_lost = |extent| longer.begins_with(extent) && !segment.begins_with(extent);
        if !Extent::up_to(&*longer.file, longer.header()?.synced).is_ok_and(is_lost) {
            return Ok(());
        }
        let body = segment::frames(&lacking(&segment, longer)?);
        let copy = Name { suffix: format!(".restored-{:.16}", Hash::of(&body)), ..name.clone() };
        if !body.is_empty() && self.dir.open(&copy.to_string()).is_err() {
            Segment::create_from(self.dir, &copy, body)?;
        }
        self.of(name).filter(|it| is_lost(it.extent)).try_for_each(|it| self.waive(it))
    }

    /// Returns the spares whose records are nowhere.
    fn restore(&self) -> Result<Vec<&Spare>> {
        let files = self.dir.names().at(self.dir.path())?;
        let (names, writers) = (Name::among(&files), manifest::writers(&files));
        let mut missing = Vec::new();
        for spares in self.all.chunk_by(|a, b| a.segment == b.segment) {
            let name = &spares[0].segment;
            let Some(segment) = unless_arriving(Segment::open(self.dir, name))? else { continue };
            // A copy of the home would otherwise have every segment twice.
            let is_live = names.binary_search(&name.next().next()).is_err()
                && name.writer.is_some_and(|it| writers.contains(&it));
            for spare in spares.iter().filter(|it| !it.is_empty) {
                let longer = Segment::open(&*self.folder, &spare.file);
                let restored = unless_arriving(longer.and_then(|it| self.restore_from(&it, name)))?;
                if restored.is_some() && !(is_live && Some(spare) == spares.last()) {
                    let _ = self.make_empty(&spare.file);
                }
            }
            let lacking = spares.iter().filter(|it| !segment.begins_with(it.extent));
            missing.extend(lacking.filter(|it| self.folder.open(&waiver(&it.file)).is_err()));
        }
        Ok(missing)
    }

    fn of(&self, segment: &Name) -> impl Iterator<Item = &Spare> {
        self.all.iter().filter(move |it| it.segment == *segment)
    }

    fn waive(&self, spare: &Spare) -> Result<()> {
        self.make_empty(&waiver(&spare.file)).and_then(|()| self.make_empty(&spare.file))
    }

    fn make_empty(&self, file: &str) -> Result<()> {
        self.folder.replace(file, &[]).at(self.folder.path())
    }
}

impl Spare {
    fn parse(file: &str, len: u64) -> Option<Self> {
        let (segment, extent) = file.rsplit_once('@')?;
        let (segment, extent) = (Name::parse(segment)?, Extent::parse(extent)?);
        Some(Self { segment, extent, file: file.into(), is_empty: len == 0 })
    }
}

/// A file may still be on its way. A segment's damage is reported by its readers.
pub fn unless_arriving<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Damaged { .. }) => Ok(None),
        Err(Error::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn waiver(of: &impl std::fmt::Display) -> String {
    format!("{of}.waived")
}

/// All that `longer` says of each job of which the segment lacks a vital record.
fn lacking(segment: &Segment, longer: &Segment) -> Result<Vec<Record>> {
    let (mut known, header) = (HashSet::new(), longer.header()?);
    segment.visit(HEADER_BYTES, segment.header()?, |_, it| known.extend(vital_id(&it)))?;
    let records = longer.scan(HEADER_BYTES, header)?.records.into_iter();
    let records = records.take_while(|(at, it)| *at < header.synced || !it.is_vital());
    let mut records = Vec::from_iter(records.map(|(_, record)| record));
    let lost = records.iter().filter(|it| vital_id(it).is_some_and(|id| !known.contains(&id)));
    let jobs = HashSet::<_>::from_iter(lost.map(Record::job));
    records.retain(|record| jobs.contains(&record.job()));
    Ok(records)
}

/// A request's stays the same if it is abridged.
fn vital_id(record: &Record) -> Option<Hash> {
    record.is_vital().then(|| match record {
        Record::Job(job, Fact::Request { .. }) => Hash(job.0),
        other => Hash::of(&codec::encode(other)),
    })
}
