//! Closed segments, which are read only to find a job that is over or parked.
//!
//! None is ever removed. A finished job still says that a sheet's row has run and where a key went,
//! and may be the only copy of a result or a proof.
//!
//! Beside each lies an index: a version byte, the segment's length, sorted pairs of a tag's first 8
//! bytes and a record's offset, and a CRC-32. It is a cache, and is made again if it is missing or
//! bad, or if the segment has changed, as when a backup is copied over it.

use super::{
    numbers,
    segment::{self, HEADER_BYTES, Segment},
};
use crate::{Result, core::Record, error::At};
use sealrun_protocol::{Hash, JobId};
use sealrun_storage::{
    checksum::{self, crc32_le},
    folder::{Access, Folder},
};
use std::{
    cell::{Cell, OnceCell},
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

const INDEX_VERSION: u8 = 5;
/// Merging this many rows costs about as much as one search of an index.
const ROWS_PER_SEARCH: usize = 16;

/// Both halves are big-endian, so that rows sort as bytes.
pub type Row = [u8; 16];

/// A segment's number, and a record's offset in it.
type Place = (u64, u64);

pub struct History {
    dir: Arc<dyn Folder>,
    indexes: BTreeMap<u64, Vec<Row>>,
    /// How many more searches of single indexes are cheaper than merging them all.
    searches_left: Cell<usize>,
    /// Each row's tag and place, in order. A sheet looks up thousands of tags while other processes
    /// wait for the outbox, and must not search every index for each.
    merged: OnceCell<Vec<(u64, Place)>>,
    /// The segment that was read last, by its number. There can be too many to keep all open.
    open: Cell<Option<(u64, Segment)>>,
}

impl History {
    /// The segments before number `active`.
    pub fn open(dir: &Arc<dyn Folder>, active: u64) -> Result<Self> {
        let closed = numbers(&**dir)?.into_iter().filter(|&number| number < active);
        let indexes = closed.map(|number| Ok((number, index(&**dir, number)?)));
        let indexes: BTreeMap<_, _> = indexes.collect::<Result<_>>()?;
        let searches_left =
            (indexes.values().map(Vec::len).sum::<usize>() / ROWS_PER_SEARCH).into();
        Ok(Self {
            dir: dir.clone(),
            indexes,
            searches_left,
            merged: OnceCell::new(),
            open: None.into(),
        })
    }

    /// Whether the job began here, as far as the indexes can tell.
    pub fn has(&self, job: JobId) -> bool {
        !self.places(&(Hash(job.0)..=Hash(job.0))).is_empty()
    }

    /// The jobs with a record that has a tag in the range.
    pub fn find(&self, tags: &RangeInclusive<Hash>) -> Result<BTreeSet<JobId>> {
        Ok(self.records(tags)?.iter().filter_map(Record::job).collect())
    }

    /// The job of the newest record with this tag.
    pub fn last_job(&self, tag: Hash) -> Result<Option<JobId>> {
        for (number, at) in self.places(&(tag..=tag)).into_iter().rev() {
            let record = self.read(number, at)?;
            if record.tags().contains(&tag) {
                return Ok(record.job());
            }
        }
        Ok(None)
    }

    /// The records with a tag in the range, oldest first. A job's ID is a tag of all its records.
    pub fn records(&self, tags: &RangeInclusive<Hash>) -> Result<Vec<Record>> {
        let records = self.places(tags).into_iter().map(|(number, at)| self.read(number, at));
        let mut records = records.collect::<Result<Vec<_>>>()?;
        records.retain(|record| record.tags().iter().any(|tag| tags.contains(tag)));
        Ok(records)
    }

    /// All the records of each segment, oldest first.
    pub fn segments(&self) -> impl Iterator<Item = Result<Vec<Record>>> {
        self.indexes.keys().map(|&number| {
            let segment = Segment::open(&*self.dir, number)?;
            let records = segment.scan(HEADER_BYTES, segment.header()?)?.records;
            Ok(records.into_iter().map(|(_, record)| record).collect())
        })
    }

    /// The jobs by when they became known, newest first. It reads one record for each.
    pub fn newest_jobs(&self) -> impl Iterator<Item = Result<JobId>> {
        let firsts = self.indexes.iter().rev().flat_map(move |(&number, rows)| {
            // A job that was carried forward belongs to the segment where it began.
            let is_new = move |row: &&Row| {
                let mut older = self.indexes.range(..number);
                older.all(|(_, rows)| rows.binary_search_by_key(&tag(row), tag).is_err())
            };
            let firsts = rows.chunk_by(|a, b| tag(a) == tag(b)).map(|rows| &rows[0]);
            let mut firsts: Vec<_> = firsts.collect();
            firsts.sort_unstable_by_key(|row| Reverse(offset(row)));
            // A request has rows for its key too.
            let mut last = None;
            let offsets = firsts.into_iter().filter(is_new).map(offset);
            offsets.filter(move |&at| last.replace(at) != Some(at)).map(move |at| (number, at))
        });
        firsts.filter_map(|(number, offset)| match self.read(number, offset) {
            Ok(Record::Job(job, _)) => Some(Ok(job)),
            other => other.err().map(Err),
        })
    }

    /// Where the indexes have a tag in the range, oldest first.
    fn places(&self, tags: &RangeInclusive<Hash>) -> Vec<Place> {
        let [first, last] = [tags.start(), tags.end()].map(|end| tag(&row(end, 0)));
        let left = self.searches_left.get().checked_sub(self.indexes.len());
        let mut places: Vec<_> = if let Some(left) = left {
            self.searches_left.set(left);
            let found = self.indexes.iter().flat_map(|(&number, rows)| {
                between(rows, first, last, tag).iter().map(move |row| (number, offset(row)))
            });
            found.collect()
        } else {
            let merged = self.merged.get_or_init(|| self.merge());
            between(merged, first, last, |row| row.0).iter().map(|row| row.1).collect()
        };
        places.sort_unstable();
        places
    }

    fn merge(&self) -> Vec<(u64, Place)> {
        let rows = self.indexes.iter().flat_map(|(&number, rows)| {
            rows.iter().map(move |row| (tag(row), (number, offset(row))))
        });
        let mut merged: Vec<_> = rows.collect();
        // This sort makes use of runs that are in order already.
        merged.sort_by_key(|row| row.0);
        merged
    }

    fn read(&self, number: u64, offset: u64) -> Result<Record> {
        let segment = match self.open.take() {
            Some((open, segment)) if open == number => segment,
            _ => Segment::open(&*self.dir, number)?,
        };
        let record = segment.read(offset);
        self.open.set(Some((number, segment)));
        record
    }
}

pub fn forget_index(dir: &dyn Folder, number: u64) {
    let _ = dir.remove(&index_name(number));
}

pub fn index(dir: &dyn Folder, number: u64) -> Result<Vec<Row>> {
    let segment = Segment::open(dir, number)?;
    let len = segment.file.size().at(&segment.path)?;
    let head = [&[INDEX_VERSION][..], &len.to_le_bytes()].concat();
    if let Ok(bytes) = dir.read(&index_name(number))
        && let Some(rows) =
            checksum::verify(&bytes, crc32_le).and_then(|it| it.strip_prefix(&*head))
    {
        return Ok(rows.as_chunks().0.to_vec());
    }
    let mut rows = Vec::new();
    for (offset, record) in segment.scan(HEADER_BYTES, segment.header()?)?.records {
        rows.extend(record.tags().iter().map(|tag| row(tag, offset)));
    }
    rows.sort_unstable();
    let bytes = checksum::append([&head, rows.as_flattened()].concat(), crc32_le);
    // An index must not outlast the records that it points to. On a full disk, do without.
    let _ = segment.file.sync().and_then(|()| {
        let file = dir.create(&index_name(number))?;
        file.resize(0).and_then(|()| file.write(0, &bytes, Access::Cached))
    });
    Ok(rows)
}

fn index_name(number: u64) -> String {
    segment::name(number) + ".index"
}

/// The part of `sorted` with tags from `first` to `last`.
fn between<T>(sorted: &[T], first: u64, last: u64, tag: impl Fn(&T) -> u64) -> &[T] {
    let rest = &sorted[sorted.partition_point(|row| tag(row) < first)..];
    &rest[..rest.iter().take_while(|row| tag(row) <= last).count()]
}

fn row(tag: &Hash, offset: u64) -> Row {
    let mut row = [0; 16];
    row[..8].copy_from_slice(&tag.0[..8]);
    row[8..].copy_from_slice(&offset.to_be_bytes());
    row
}

fn tag(row: &Row) -> u64 {
    (u128::from_be_bytes(*row) >> 64) as u64
}

fn offset(row: &Row) -> u64 {
    u128::from_be_bytes(*row) as u64
}
