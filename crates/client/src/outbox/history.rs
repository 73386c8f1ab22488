//! All segments but the one that this writer appends to. They are read only to find a job.
//!
//! None is ever removed. A finished job still says that a sheet's row has run and where a key went,
//! and may be the only copy of a result or a proof.

use super::{
    Files, Name,
    index::{self, Index, Row, offset, row, tag},
    large::{Large, locate},
    segment::{HEADER_BYTES, Segment},
};
use crate::{
    Result,
    core::{Fact, Record},
};
use itertools::Itertools;
use sealrun_protocol::{Hash, JobId};
use std::{
    cell::{Cell, OnceCell, RefCell},
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    ops::RangeInclusive,
    sync::{Arc, Weak},
    time::SystemTime,
};

/// Merging this many rows costs about as much as one search of an index.
const ROWS_PER_SEARCH: usize = 16;
/// A row of a long sheet was carried through many segments. There can be too many to keep all open.
const MAX_OPEN: usize = 16;

/// A segment's place in the history, and a record's offset in it.
type Place = (usize, u64);

pub struct History {
    dir: Arc<Files>,
    indexes: Vec<(Name, Index)>,
    /// The folder's, from before the indexes were read.
    stamp: Option<SystemTime>,
    /// Whether a segment was found to differ from its index, or another has become history.
    is_outdated: Cell<bool>,
    /// How many more searches of single indexes are cheaper than merging them all.
    searches_left: Cell<usize>,
    /// Each row's tag and place, in order. A sheet looks up thousands of tags while other processes
    /// wait for the outbox, and must not search every index for each.
    merged: OnceCell<Vec<(u64, Place)>>,
    /// The segments that this turn has read last, by their places.
    open: RefCell<VecDeque<(usize, Segment)>>,
}

impl History {
    /// It takes over the indexes of an `earlier` one that still serve.
    pub fn open(dir: &Arc<Files>, active: &Name, earlier: Option<Self>) -> Result<Self> {
        let stamp = dir.stamp().unwrap_or_default();
        let mut earlier = BTreeMap::from_iter(earlier.into_iter().flat_map(|it| it.indexes));
        let (mut indexes, mut made) = (Vec::new(), BTreeMap::new());
        for name in dir.segments()?.into_iter().filter(|name| name.is_history(active)) {
            let is_new = !earlier.contains_key(&name);
            let index = Index::of(dir, &name, earlier.remove(&name))?;
            if is_new && index.read_to.is_some() {
                made.insert(name.to_string(), index.extent.to_string());
            }
            indexes.push((name, index));
        }
        if !made.is_empty() {
            index::sweep(dir, |name, extent| made.get(name).is_some_and(|it| it != extent));
        }
        let rows: usize = indexes.iter().map(|(_, index)| index.rows.len()).sum();
        let searches_left = (rows / ROWS_PER_SEARCH).into();
        Ok(Self {
            dir: dir.clone(),
            indexes,
            stamp,
            is_outdated: false.into(),
            searches_left,
            merged: OnceCell::new(),
            open: RefCell::default(),
        })
    }

    /// Whether a segment may have been replaced since it was opened.
    pub fn is_stale(&self) -> bool {
        self.is_outdated.get() || self.dir.stamp().is_ok_and(|it| it.is_none() || it != self.stamp)
    }

    /// The writer has moved to another segment.
    pub fn note_move(&self) {
        self.is_outdated.set(true);
    }

    /// NFS shows other machines' appends only to a file that is opened anew.
    pub fn end_turn(&self) {
        self.open.take();
    }

    pub fn segments_with(&self, jobs: impl Iterator<Item = JobId>) -> BTreeSet<Name> {
        let places = jobs.flat_map(|job| self.places(&(Hash(job.0)..=Hash(job.0))));
        places.map(|(number, _)| self.indexes[number].0.clone()).collect()
    }

    /// Whether the job began here, as far as the indexes can tell.
    pub fn has(&self, job: JobId) -> bool {
        !self.places(&(Hash(job.0)..=Hash(job.0))).is_empty()
    }

    /// The jobs with a record that has a tag in the range.
    pub fn find(&self, tags: &RangeInclusive<Hash>) -> Result<BTreeSet<JobId>> {
        Ok(self.records(tags)?.iter().filter_map(Record::job).collect())
    }

    /// Those of [`History::find`], and very seldom another. Each record is read only once for this.
    pub fn candidates(&self, tag: Hash) -> Result<BTreeSet<JobId>> {
        let mut jobs = BTreeSet::new();
        for (number, at) in self.places(&(tag..=tag)) {
            let owners = &self.indexes[number].1.owners;
            jobs.extend(match owners.borrow_mut().entry(at) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => *new.insert(self.read(number, at)?.job()),
            });
        }
        Ok(jobs)
    }

    /// The job of each writer's newest record with this tag.
    pub fn last_jobs(&self, tag: Hash) -> Result<Vec<JobId>> {
        let (mut writers, mut jobs) = (BTreeSet::new(), Vec::new());
        for (number, at) in self.places(&(tag..=tag)).into_iter().rev() {
            let Name { writer, suffix, .. } = &self.indexes[number].0;
            if !writers.contains(&(writer, suffix))
                && let record = self.read(number, at)?
                && record.tags().contains(&tag)
            {
                writers.insert((writer, suffix));
                jobs.extend(record.job());
            }
        }
        jobs.reverse();
        Ok(jobs)
    }

    /// The records with a tag in the range, oldest first. A job's ID is a tag of all its records.
    pub fn records(&self, tags: &RangeInclusive<Hash>) -> Result<Vec<Record>> {
        Ok(self.located(tags)?.0)
    }

    /// The same, and where the large ones are.
    pub fn located(&self, tags: &RangeInclusive<Hash>) -> Result<(Vec<Record>, Large)> {
        let (mut records, mut large) = (Vec::new(), Large::new());
        for (number, at) in self.places(tags) {
            let record = self.read(number, at)?;
            // The other tags take far longer to work out.
            let has_id = record.job().is_some_and(|job| tags.contains(&Hash(job.0)));
            if has_id || record.tags().iter().any(|tag| tags.contains(tag)) {
                large.extend(locate(
                    (&self.dir, &self.indexes[number].0, at),
                    &record,
                    Weak::new(),
                ));
                records.push(record);
            }
        }
        Ok((records, large))
    }

    /// All the records of each segment, oldest first.
    pub fn segments(&self) -> impl Iterator<Item = Result<Vec<Record>>> {
        self.indexes.iter().map(|(name, _)| {
            let segment = Segment::open(&self.dir, name)?;
            let records = segment.scan(HEADER_BYTES, segment.header()?)?.records;
            Ok(records.into_iter().map(|(_, record)| record).collect())
        })
    }

    /// The jobs by when they became known, newest first. It reads one record for each.
    pub fn newest_jobs(&self) -> impl Iterator<Item = Result<JobId>> {
        let mut writers = BTreeMap::<_, Vec<_>>::new();
        for (number, (name, _)) in self.indexes.iter().enumerate().rev() {
            writers.entry(name.writer).or_default().push(number);
        }
        // A job that was made elsewhere has no time, and keeps its place among its writer's.
        let age = |job: &Result<(JobId, Option<u64>)>| job.as_ref().ok()?.1.map(Reverse);
        let each = writers.into_values().map(|segments| self.newest_in(segments));
        each.kmerge_by(move |one, other| age(one) < age(other)).map_ok(|(job, _)| job)
    }

    /// The same for some segments, which are given newest first, with when each request was made.
    fn newest_in(
        &self,
        segments: Vec<usize>,
    ) -> impl Iterator<Item = Result<(JobId, Option<u64>)>> {
        let firsts = segments.into_iter().flat_map(move |number| {
            // A job that was carried forward belongs to the segment where it began.
            let is_new = move |row: &&Row| !self.is_before(number, tag(row));
            let rows = &self.indexes[number].1.rows;
            let firsts = rows.chunk_by(|a, b| tag(a) == tag(b)).map(|rows| &rows[0]);
            let mut firsts: Vec<_> = firsts.collect();
            firsts.sort_by_cached_key(|row| Reverse(offset(row)));
            // A request has rows for its key too.
            let mut last = None;
            let offsets = firsts.into_iter().filter(is_new).map(offset);
            offsets.filter(move |&at| last.replace(at) != Some(at)).map(move |at| (number, at))
        });
        firsts.filter_map(|(number, offset)| match self.read(number, offset) {
            Ok(Record::Job(job, Fact::Request { made_ms, .. })) => Some(Ok((job, Some(made_ms)))),
            Ok(Record::Job(job, _)) => Some(Ok((job, None))),
            other => other.err().map(Err),
        })
    }

    /// Where the indexes have a tag in the range, oldest first.
    fn places(&self, tags: &RangeInclusive<Hash>) -> Vec<Place> {
        let [first, last] = [tags.start(), tags.end()].map(|end| tag(&row(end, 0)));
        let mut places: Vec<_> = if self.may_search(self.indexes.len()) {
            let found =
                self.indexes.iter().enumerate().flat_map(|(number, (_, Index { rows, .. }))| {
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

    /// Whether a segment that is older than this one has the tag.
    fn is_before(&self, number: usize, wanted: u64) -> bool {
        if self.may_search(number) {
            let mut older = self.indexes[..number].iter();
            return older.any(|(_, it)| it.rows.binary_search_by_key(&wanted, tag).is_ok());
        }
        let merged = self.merged.get_or_init(|| self.merge());
        let oldest = merged.get(merged.partition_point(|row| row.0 < wanted));
        oldest.is_some_and(|&(tag, (first, _))| tag == wanted && first < number)
    }

    /// Whether to search this many single indexes, which are then counted.
    fn may_search(&self, count: usize) -> bool {
        let left = self.searches_left.get().checked_sub(count);
        left.inspect(|left| self.searches_left.set(*left)).is_some()
    }

    fn merge(&self) -> Vec<(u64, Place)> {
        let rows = self.indexes.iter().enumerate().flat_map(|(number, (_, Index { rows, .. }))| {
            rows.iter().map(move |row| (tag(row), (number, offset(row))))
        });
        let mut merged: Vec<_> = rows.collect();
        // This sort makes use of runs that are in order already, and keeps a tag's oldest row first.
        merged.sort_by_key(|row| row.0);
        merged
    }

    fn read(&self, number: usize, offset: u64) -> Result<Record> {
        let mut open = self.open.borrow_mut();
        if let Some((_, segment)) = open.iter().find(|it| it.0 == number) {
            return segment.read(offset);
        }
        open.truncate(MAX_OPEN - 1);
        let (name, index) = &self.indexes[number];
        // Descriptors may be short.
        let segment = Segment::open(&self.dir, name).or_else(|_| {
            open.clear();
            Segment::open(&self.dir, name)
        })?;
        if !segment.begins_with(index.extent) {
            self.is_outdated.set(true);
            return Err(segment.replaced());
        }
        open.push_front_mut((number, segment)).1.read(offset)
    }
}

/// The part of `sorted` with tags from `first` to `last`.
fn between<T>(sorted: &[T], first: u64, last: u64, tag: impl Fn(&T) -> u64) -> &[T] {
    let rest = &sorted[sorted.partition_point(|row| tag(row) < first)..];
    &rest[..rest.iter().take_while(|row| tag(row) <= last).count()]
}
