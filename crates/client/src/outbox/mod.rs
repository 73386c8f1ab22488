//! The durable log of a client's records, shared by all processes that use one home.
//!
//! Only the newest segment is written, or read at start. Whoever holds its file lock first reads
//! what others have added. Once it is mostly finished jobs, a new one begins with a copy of what is
//! still live, and the old one becomes [`History`]. Many live jobs are [`Parked`] there instead.

mod contention;
mod history;
mod look;
mod parked;
mod replaced;
mod segment;
mod settled;
#[cfg(test)]
mod tests;

pub use contention::Contention;
pub use history::History;
pub use parked::Parked;

use crate::{Error, Result, core::Record, error::At};
use sealrun_protocol::JobId;
use sealrun_storage::folder::{Access, Folder, OpenFile, RealFolder};
use segment::{HEADER_BYTES, Header, Segment};
use std::{collections::HashSet, path::Path, sync::Arc};

pub struct Outbox {
    dir: Arc<dyn Folder>,
    number: u64,
    segment: Segment,
    /// The segment, opened anew for each lock. A forked child shares the files that were open at the
    /// fork, and would keep a lock on one of those after this process had been killed.
    lock_file: Option<Box<dyn OpenFile>>,
    /// From the first try at a lock until it is given up. All tries must use one file.
    is_locking: bool,
    /// How far this process has read or written the segment.
    len: u64,
    jobs: HashSet<JobId>,
    history: Option<History>,
    parked: Option<Arc<[Parked]>>,
    /// From leaving a segment until its last records are handed over, which a failed lock never does.
    has_gap: bool,
    /// The records of a segment that was [`replaced`], until the present one has them too.
    orphans: Vec<Record>,
    contention: Arc<Contention>,
}

/// The outbox, while no other process can touch it, or as [`Outbox::look`] found it.
pub struct Locked<'a> {
    outbox: &'a mut Outbox,
    /// What others have saved since the last lock.
    pub news: Vec<Record>,
    /// Whether a new segment has begun since then. Whatever it lacks is history.
    pub moved: bool,
    /// Whether `news` lacks some records, which are history now.
    pub has_gap: bool,
    /// Without the lock, nothing may be written.
    pub is_held: bool,
    /// Without the lock: what follows `news` and is not synced. It will come again, or be undone.
    pub tail: Vec<Record>,
}

impl Outbox {
    /// Reads no records: the first lock brings them.
    pub fn open(dir: &Path, contention: Arc<Contention>) -> Result<Self> {
        sealrun_storage::create_private_dir(dir).at(dir)?;
        Self::open_in(RealFolder::at(dir), contention)
    }

    pub fn open_in(dir: Arc<dyn Folder>, contention: Arc<Contention>) -> Result<Self> {
        let mut number = newest(&*dir)?;
        if number == 0 {
            let _lock = contention.during(|| dir.lock()).locking(dir.path())?;
            if newest(&*dir)? == 0 {
                Segment::create(&*dir, 1, &[])?;
            }
            number = newest(&*dir)?;
        }
        let (segment, jobs) = (Segment::open(&*dir, number)?, HashSet::new());
        Ok(Self {
            dir,
            number,
            segment,
            lock_file: None,
            is_locking: false,
            len: HEADER_BYTES,
            jobs,
            history: None,
            parked: None,
            has_gap: false,
            orphans: Vec::new(),
            contention,
        })
    }

    /// Returns `None` only if `wait` is false and another process has the lock.
    pub fn lock(&mut self, wait: bool) -> Result<Option<Locked<'_>>> {
        let mut locked = Locked::new(self);
        Ok(locked.hold(wait)?.then_some(locked))
    }

    /// The file that is open already serves if a repair has removed its name, or descriptors are short.
    fn lock_segment(&mut self, wait: bool) -> Result<bool> {
        if !std::mem::replace(&mut self.is_locking, true) {
            self.lock_file = self.dir.edit(&segment::name(self.number)).ok();
        }
        self.lock_file.as_ref().unwrap_or(&self.segment.file).lock(wait).locking(&self.segment.path)
    }

    /// Closing the file would not give up its lock while a forked child has it open too.
    fn unlock_segment(&mut self) -> Result<()> {
        self.is_locking = false;
        self.lock_file.take().as_ref().unwrap_or(&self.segment.file).unlock().at(&self.segment.path)
    }

    fn move_to(&mut self, number: u64) -> Result<()> {
        self.unlock_segment()?;
        self.segment = Segment::open(&*self.dir, number)?;
        (self.number, self.len, self.history) = (number, HEADER_BYTES, None);
        (self.parked, self.has_gap) = (None, true);
        self.jobs.clear();
        Ok(())
    }

    fn note(&mut self, records: &[Record]) {
        self.jobs.extend(records.iter().filter_map(Record::job));
    }
}

impl<'a> Locked<'a> {
    fn new(outbox: &'a mut Outbox) -> Self {
        let (news, tail, has_gap) = (Vec::new(), Vec::new(), outbox.has_gap);
        Self { outbox, news, moved: false, has_gap, is_held: true, tail }
    }

    /// Takes the lock of the newest segment, and reads to its end.
    fn hold(&mut self, wait: bool) -> Result<bool> {
        loop {
            if !self.outbox.lock_segment(false)? {
                if !wait {
                    return Ok(false);
                }
                self.outbox.contention.clone().during(|| self.outbox.lock_segment(true))?;
            }
            let header = self.outbox.segment.header();
            if !self.follow_roll(&header)? {
                return self.read_to_end(header?).map(|()| true);
            }
        }
    }

    /// With the lock held.
    fn read_to_end(&mut self, header: Header) -> Result<()> {
        self.moved = self.outbox.len == HEADER_BYTES;
        self.catch_up(header)?;
        self.adopt_orphans()?;
        self.outbox.has_gap = false;
        Ok(())
    }

    /// Moves to another segment, if one has taken over.
    fn follow_roll(&mut self, header: &Result<Header>) -> Result<bool> {
        // A segment that was repaired has been replaced too, whatever its header says.
        if header.as_ref().is_ok_and(|header| !header.closed) {
            return self.follow_replacement();
        }
        let number = newest(&*self.outbox.dir)?;
        if number <= self.outbox.number {
            return self.follow_replacement();
        }
        let is_next = number == self.outbox.number + 1;
        self.finish_segment(header.as_ref().ok().copied().filter(|_| is_next));
        self.outbox.move_to(number).map(|()| true)
    }

    /// Whether the newest segment has the job. A job's first record there must say what it is.
    pub fn has(&self, job: JobId) -> bool {
        self.outbox.jobs.contains(&job)
    }

    pub fn bytes(&self) -> u64 {
        self.outbox.len
    }

    /// Syncs if any record is vital. After an error, none of them is in the outbox.
    pub fn append(&mut self, records: &[Record]) -> Result<()> {
        assert!(self.is_held, "only the lock's holder writes");
        let (bytes, start) = (segment::frames(records), self.outbox.len);
        let end = start + bytes.len() as u64;
        let Segment { file, path } = &self.outbox.segment;
        let mut saved = file.write(start, &bytes, Access::Cached).at(path);
        if records.iter().any(Record::is_vital) {
            saved = saved.and_then(|()| self.sync(end));
        }
        if saved.is_err() {
            let segment = &self.outbox.segment;
            if segment.header().is_ok_and(|header| header.synced > start) {
                let _ = segment.set_header(Header { synced: start, closed: true });
            }
            let _ = file.resize(start);
            return saved;
        }
        self.outbox.len = end;
        self.outbox.note(records);
        Ok(())
    }

    /// Begins a new segment with the `carried` records, and gives up the lock.
    pub fn roll(mut self, carried: &[Record], parked: &[Parked]) -> Result<()> {
        let is_changed = *self.parked()? != *parked;
        self.outbox.parked = None;
        let Outbox { dir, number, segment, .. } = &*self.outbox;
        // Closed first: after a crash in between, the next holder finds no successor and reopens it.
        let header = segment.header()?;
        self.outbox.note_settled(header, header.synced);
        segment.set_header(Header { closed: true, ..header })?;
        // What is parked, and what is not carried, rests on what this segment says of each job.
        segment.sync()?;
        if is_changed {
            parked::save(&**dir, parked)?;
        }
        Segment::create(&**dir, number + 1, carried)?;
        history::index(&**dir, *number).map(drop)
    }

    pub fn parked(&mut self) -> Result<Arc<[Parked]>> {
        let Outbox { parked, dir, .. } = &mut *self.outbox;
        Ok(match parked {
            Some(rows) => rows.clone(),
            None => parked.insert(parked::load(&**dir)?.into()).clone(),
        })
    }

    pub fn history(&mut self) -> Result<&History> {
        let Outbox { history, dir, number, .. } = &mut *self.outbox;
        Ok(match history {
            Some(history) => history,
            None => history.insert(History::open(dir, *number)?),
        })
    }

    /// Reads the end of a segment that is closed, if that is all that this process has missed.
    fn finish_segment(&mut self, header: Option<Header>) {
        let Outbox { segment, len, dir, number, .. } = &*self.outbox;
        match header.and_then(|header| segment.scan(*len, header).ok()) {
            Some(scan) if !scan.is_torn && dir.open(&segment::name(*number)).is_ok() => {
                self.news.extend(scan.records.into_iter().map(|(_, record)| record));
            }
            _ => self.has_gap = true,
        }
    }

    fn catch_up(&mut self, header: Header) -> Result<()> {
        let segment = &self.outbox.segment;
        let scan = segment.scan(self.outbox.len, header)?;
        if scan.is_torn {
            segment.file.resize(scan.end).at(&segment.path)?;
        }
        if header.closed {
            self.outbox.dir.sync_names().at(&segment.path)?;
        }
        // Its writer died before one of the syncs, and this process may go on to send it.
        let is_unsynced = |(at, record): &(u64, Record)| *at >= header.synced && record.is_vital();
        if header.closed || scan.records.iter().any(is_unsynced) {
            self.sync(scan.end)?;
        }
        self.take_in(scan.records, scan.end);
        Ok(())
    }

    fn take_in(&mut self, records: Vec<(u64, Record)>, end: u64) {
        let earlier = self.news.len();
        self.news.extend(records.into_iter().map(|(_, record)| record));
        self.outbox.len = end;
        self.outbox.note(&self.news[earlier..]);
    }

    /// One sync cannot do: a record that was torn in it and one that was damaged after it would
    /// leave the same bytes.
    fn sync(&self, synced: u64) -> Result<()> {
        let segment = &self.outbox.segment;
        segment.sync()?;
        self.outbox.note_settled(segment.header()?, synced);
        segment.set_header(Header { synced, closed: true })?;
        segment.sync()?;
        self.outbox.clear_settled();
        segment.set_header(Header { synced, closed: false })
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        let _ = self.outbox.unlock_segment();
    }
}

/// Rewrites each damaged segment with its readable records, and keeps the original beside it.
pub fn repair(dir: &dyn Folder, wall_ms: u64) -> Result<u64> {
    let (mut all_lost, active) = (0, newest(dir)?);
    for number in numbers(dir)? {
        let (segment, name) = (Segment::open(dir, number)?, segment::name(number));
        let path = &segment.path.clone();
        segment.file.lock(true).locking(path)?;
        match segment.header().and_then(|header| segment.scan(HEADER_BYTES, header)) {
            Err(Error::Damaged { .. }) => {}
            // Its index may name records that follow the synced length.
            Ok(scan) if scan.is_torn && number < active => {}
            other => {
                other?;
                continue;
            }
        }
        let bytes = dir.read(&name).at(path)?;
        let (records, lost) = segment.salvage(&bytes)?;
        all_lost += lost;
        dir.replace(&format!("{name}.damaged"), &bytes).at(path)?;
        if number == active {
            // A new number sends the processes that have the old file open to the new one.
            Segment::create(dir, number + 1, &records)?;
            segment.set_header(Header { synced: HEADER_BYTES, closed: true })?;
            dir.remove(&name).at(path)?;
        } else {
            // Not every file system on Windows can replace a file that is open.
            drop(segment);
            history::forget_index(dir, number);
            Segment::create(dir, number, &records)?;
        }
    }
    parked::repair(dir, wall_ms).map(|()| all_lost)
}

/// In order.
fn numbers(dir: &dyn Folder) -> Result<Vec<u64>> {
    let names = dir.names().at(dir.path())?;
    let mut numbers = Vec::from_iter(names.iter().filter_map(|name| name.parse::<u64>().ok()));
    numbers.sort_unstable();
    Ok(numbers)
}

fn newest(dir: &dyn Folder) -> Result<u64> {
    Ok(numbers(dir)?.pop().unwrap_or(0))
}
