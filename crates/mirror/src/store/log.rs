//! One append-only run of records, in numbered segment files.
//!
//! ```text
//! "srmirror" | version u32 | segment u32 | mark [8] | checksum of the mark [4] | zeros [4] | records
//! ```
//! The mark is a place up to which a sync has finished. It is written before any reply that relies
//! on that sync, and tells damage (before it) from a torn write (after it). It shares a file with
//! the records so that it needs no sync of its own.

use super::record::{Location, Place, Record, checksum};
use crate::{Error, Settings};
use sealrun_parcel::{Eraser, Extent, Row, Shrinking};
use sealrun_protocol::mirror::Tombstone;
use sealrun_storage::{Disk, SyncTicket, fitted, frames};
use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
};

const VERSION: u32 = 1;
const HEADER_BYTES: usize = 32;
const MARK_OFFSET: usize = 16;
const MAX_SEGMENT_BYTES: u64 = 128 << 20;
const CACHED_BYTES: u64 = 2 << 20;
const SCAN_BYTES: usize = 2 * Location::MAX_BYTES;
/// Above this, a sync's time goes to its data, and zeroing ahead would only double the writing.
const TRICKLE_BYTES: u64 = 64 * 1024;

pub struct Log<D> {
    pub disk: Shrinking<D>,
    /// The length of each closed segment.
    pub closed: BTreeMap<u32, u32>,
    /// For each segment at the last sweep: the bytes that were needed, and how far it was swept.
    pub swept: BTreeMap<u32, (u64, u64)>,
    /// Still to be punched.
    pub holes: BTreeMap<u32, Vec<Range<u64>>>,
    /// The results in those segments of `holes` that have nothing else left.
    pub cells: BTreeMap<u32, Vec<Range<u64>>>,
    pub eraser: Eraser,
    pub least_hole_bytes: u64,
    segment_bytes: u64,
    preallocate_bytes: u64,
    /// Where the buffer will be written.
    written: Place,
    buffer: Vec<u8>,
    /// The buffer ends its segment.
    closing: bool,
    /// The length of the open segment's file.
    file_bytes: u64,
    syncs: VecDeque<Progress>,
    durable: Progress,
    /// All that was written since the log was opened.
    pub written_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    ticket: SyncTicket,
    place: Place,
    written_bytes: u64,
}

impl<D: Disk> Log<D> {
    /// Where the records of a new store begin.
    pub const START: Place = Place { segment: 0, offset: HEADER_BYTES as u32 };

    /// Makes the first segment, on a disk that holds no records.
    pub fn create(disk: &mut D) -> Result<(), Error> {
        for segment in segments(disk)? {
            if segment > 0 || disk.len(&name(segment))? > HEADER_BYTES as u64 {
                return Err(Error::Damaged("the checkpoint is missing".into()));
            }
        }
        disk.write_at(&name(0), 0, &header(0))?;
        Ok(disk.sync_now()?)
    }

    /// Hands `apply` each record after `from`, and cuts off a torn tail.
    pub fn open(
        disk: D,
        settings: &Settings,
        (from, closed): (Place, BTreeMap<u32, u32>),
        apply: impl FnMut(&Record, Location) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let mut log = Self {
            disk: Shrinking::open(disk)?,
            closed,
            swept: BTreeMap::new(),
            holes: BTreeMap::new(),
            cells: BTreeMap::new(),
            eraser: Eraser::default(),
            least_hole_bytes: settings.least_hole_bytes,
            segment_bytes: settings.segment_bytes.min(MAX_SEGMENT_BYTES),
            preallocate_bytes: settings.preallocate_bytes,
            written: from,
            buffer: Vec::new(),
            closing: false,
            file_bytes: 0,
            syncs: VecDeque::new(),
            durable: Progress { place: from, ..Progress::default() },
            written_bytes: 0,
        };
        let present = segments(&log.disk)?;
        for (&segment, &len) in log.closed.clone().iter().chain([(&from.segment, &from.offset)]) {
            if log.file_len(segment)? < len.into() {
                return Err(Error::Damaged(format!("{} is missing or cut short", name(segment))));
            }
        }
        let mut mark = from;
        for &segment in present.iter().filter(|&&segment| segment >= from.segment) {
            mark = mark.max(log.read_mark(segment)?);
        }
        log.replay(mark, apply)?;
        if log.written < mark {
            return Err(damage_at(log.written));
        }
        log.cut_tail(&present)?;
        Ok(log)
    }

    /// The place after the last record.
    pub fn tail(&self) -> Place {
        self.written.plus(self.buffer.len())
    }

    pub fn durable(&self) -> Place {
        self.durable.place
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.written_bytes - self.durable.written_bytes + self.buffer.len() as u64
    }

    pub fn disk_bytes(&self) -> u64 {
        let holes: u64 = self.swept.values().map(|(needed, len)| len.saturating_sub(*needed)).sum();
        self.closed.values().map(|&len| u64::from(len)).sum::<u64>() + self.file_bytes - holes
    }

    /// Must not be called between a [`Log::write`] that failed and one that succeeds.
    pub fn push(&mut self, record: &Record) -> Location {
        assert!(!self.closing);
        record.encode(self.tail(), &mut self.buffer)
    }

    /// Reads a record into `bytes` and checks it.
    pub fn read<'a>(&mut self, at: Location, bytes: &'a mut Vec<u8>) -> Result<Record<'a>, Error> {
        let place = at.place();
        self.fetch(place, at.bytes() as usize, bytes)?;
        Record::parse(place, bytes).map(|(record, _)| record).ok_or_else(|| damage_at(place))
    }

    pub fn read_cell(&mut self, at: Extent) -> Result<Vec<u8>, Error> {
        let (place, mut bytes) = (Place { segment: at.file as u32, offset: at.offset }, Vec::new());
        self.fetch(place, at.len as usize, &mut bytes).map(|()| bytes)
    }

    pub fn erase(&mut self, row: &Row, tombstone: &Tombstone) -> io::Result<()> {
        self.eraser.mark(&mut self.disk, &name(row.at.file as u32), row, tombstone)
    }

    /// Shrinks a segment, or punches up to this many of its holes. Returns whether there were any.
    pub fn punch(&mut self, most: usize) -> io::Result<bool> {
        let Some((segment, mut holes)) = self.holes.pop_first() else { return Ok(false) };
        if let Some(cells) = self.cells.remove(&segment)
            && self.disk.shrink(&name(segment), &cells)?
        {
            return Ok(true);
        }
        for hole in holes.drain(holes.len().saturating_sub(most)..) {
            self.disk.punch(&name(segment), hole)?;
        }
        self.holes.extend(Some((segment, holes)).filter(|(_, rest)| !rest.is_empty()));
        Ok(true)
    }

    fn fetch(&mut self, place: Place, len: usize, bytes: &mut Vec<u8>) -> Result<(), Error> {
        bytes.resize(len, 0);
        if place < self.written {
            return self.read_at(place, bytes);
        }
        let start = (place.offset - self.written.offset) as usize;
        bytes.copy_from_slice(&self.buffer[start..][..len]);
        Ok(())
    }

    /// Hands the buffer to the disk. After an error it may be called again.
    pub fn write(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        if !self.closing
            && self.written.offset > 0
            && u64::from(self.tail().offset) >= self.segment_bytes
        {
            if self.written.segment == Place::MAX_SEGMENT {
                return Err(io::Error::other("its segment numbers are used up; empty its folder"));
            }
            self.push(&Record::End);
            self.closing = true;
        }
        self.disk.write_at(
            &name(self.written.segment),
            self.written.offset.into(),
            &self.buffer,
        )?;
        self.written = self.tail();
        self.written_bytes += self.buffer.len() as u64;
        self.file_bytes = self.file_bytes.max(self.written.offset.into());
        self.buffer.clear();
        if std::mem::take(&mut self.closing) {
            self.close_segment();
            self.buffer.extend_from_slice(&header(self.written.segment));
            return self.write();
        }
        Ok(())
    }

    /// Whether something has been written that no sync covers yet.
    pub fn needs_sync(&self) -> bool {
        // No mark may point at a segment that has no header yet: nothing would miss that file.
        self.written.offset > 0 && self.syncs.back().unwrap_or(&self.durable).place < self.written
    }

    pub fn start_sync(&mut self) {
        assert!(self.written.offset > 0);
        let ticket = self.disk.start_sync();
        self.syncs.push_back(Progress {
            ticket,
            place: self.written,
            written_bytes: self.written_bytes,
        });
    }

    /// Starts a sync that must reach the disk, although nothing has changed.
    pub fn probe(&mut self) -> io::Result<SyncTicket> {
        self.write_mark(self.durable.place.segment)?;
        Ok(self.disk.start_sync())
    }

    /// Takes note of finished syncs. Returns whether the mark moved.
    pub fn handle_synced(&mut self) -> io::Result<bool> {
        self.eraser.advance(&mut self.disk)?;
        let (ticket, before) = (self.disk.synced()?, self.durable);
        while let Some(sync) = self.syncs.pop_front_if(|sync| sync.ticket <= ticket) {
            self.durable = sync;
        }
        if self.durable.place == before.place {
            return Ok(false);
        }
        self.write_mark(before.place.segment)?;
        self.evict_since(before.place);
        if self.syncs.is_empty() && self.written_bytes - before.written_bytes < TRICKLE_BYTES {
            self.preallocate();
        }
        Ok(true)
    }

    /// Deletes a closed segment, which no checkpoint may name any more.
    pub fn remove(&mut self, segment: u32) -> io::Result<()> {
        self.closed.remove(&segment);
        self.swept.remove(&segment);
        self.holes.remove(&segment);
        self.cells.remove(&segment);
        self.disk.remove(&name(segment))
    }

    /// Asks the kernel to take the next reads of it from the disk itself.
    pub fn evict(&mut self, segment: u32) {
        self.disk.evict(&name(segment), 0..2 * MAX_SEGMENT_BYTES);
    }

    fn close_segment(&mut self) {
        self.closed.insert(self.written.segment, self.written.offset);
        (self.written, self.file_bytes) =
            (Place { segment: self.written.segment + 1, offset: 0 }, 0);
    }

    /// Older segments get the mark too, so that the loss of the newest file shows.
    fn write_mark(&mut self, from_segment: u32) -> io::Result<()> {
        let mark = self.durable.place;
        let bytes = [&mark.to_bytes()[..], &checksum(mark, &[])].concat();
        for segment in from_segment..=mark.segment {
            // A copy-on-write file system needs room even for this. The old mark holds.
            fitted(self.disk.write_at(&name(segment), MARK_OFFSET as u64, &bytes))?;
        }
        Ok(())
    }

    /// Entries are seldom read again, and writing into recycled memory is much cheaper than into
    /// fresh memory. The first and last blocks stay, because they are still written to.
    fn evict_since(&mut self, before: Place) {
        let now = self.durable.place;
        (before.segment..now.segment).for_each(|segment| self.evict(segment));
        let block = |place: Place| u64::from(place.offset) / CACHED_BYTES;
        if block(now) != block(before) {
            self.disk.evict(&name(now.segment), CACHED_BYTES..block(now) * CACHED_BYTES);
        }
    }

    /// A sync that must also record new blocks and a new file length takes longer.
    fn preallocate(&mut self) {
        let offset = u64::from(self.written.offset);
        let end = self.segment_bytes.min(offset + self.preallocate_bytes);
        if self.buffer.is_empty()
            && self.file_bytes < end
            && self.file_bytes - offset < self.preallocate_bytes / 8
        {
            let zeros = vec![0; (end - self.file_bytes) as usize];
            if self.disk.write_at(&name(self.written.segment), self.file_bytes, &zeros).is_ok() {
                self.file_bytes = end;
                self.start_sync();
            }
        }
    }

    /// A mark that is torn says nothing.
    fn read_mark(&mut self, segment: u32) -> Result<Place, Error> {
        let Some(header) = self.read_header(segment)? else { return Ok(Place::default()) };
        let (mark, rest) = header[MARK_OFFSET..].split_first_chunk().expect("in the header");
        let mark = Place::from_bytes(*mark);
        Ok(if rest.starts_with(&checksum(mark, &[])) { mark } else { Place::default() })
    }

    fn read_header(&mut self, segment: u32) -> Result<Option<[u8; HEADER_BYTES]>, Error> {
        let mut bytes = [0; HEADER_BYTES];
        if self.file_len(segment)? >= HEADER_BYTES as u64 {
            self.read_at(Place { segment, offset: 0 }, &mut bytes)?;
        }
        Ok(Some(bytes).filter(|bytes| bytes[..MARK_OFFSET] == header(segment)[..MARK_OFFSET]))
    }

    /// Moves `written` past every whole record.
    fn replay(
        &mut self,
        mark: Place,
        mut apply: impl FnMut(&Record, Location) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if self.read_header(self.written.segment)?.is_none() {
            return Err(damage_at(Place { offset: 0, ..self.written }));
        }
        let mut chunk = Vec::new();
        loop {
            let segment = self.written.segment;
            let start = self.written;
            let file_len = self.file_len(segment)?.min(2 * MAX_SEGMENT_BYTES);
            chunk.resize(SCAN_BYTES.min((file_len - u64::from(start.offset)) as usize), 0);
            self.read_at(start, &mut chunk)?;
            let (mut used, mut ended) = (0, false);
            let parse = |offset, bytes| {
                let (record, at) = Record::parse(start.plus(offset), bytes)?;
                Some(((record, at), at.bytes() as usize))
            };
            for (place, (record, at)) in frames::intact_prefix(&chunk, parse) {
                if ended || record == Record::End && self.read_header(segment + 1)?.is_none() {
                    break;
                }
                apply(&record, at)?;
                (used, ended) = (place.end, record == Record::End);
            }
            if used == 0 {
                return Ok(());
            }
            self.written = start.plus(used);
            self.written_bytes += used as u64;
            if self.written > mark {
                // After a failed sync the kernel may show bytes that it will never write.
                let from = if mark.segment == segment { mark.max(start) } else { start };
                let unconfirmed = &chunk[(from.offset - start.offset) as usize..used];
                self.disk.write_at(&name(segment), from.offset.into(), unconfirmed)?;
            }
            if ended {
                self.close_segment();
                if mark.segment <= segment {
                    self.disk.write_at(
                        &name(segment + 1),
                        0,
                        &header(segment + 1)[..MARK_OFFSET],
                    )?;
                }
                self.written.offset = HEADER_BYTES as u32;
            }
        }
    }

    /// Removes all that follows the last record, lest a later crash bring a part of it back.
    fn cut_tail(&mut self, present: &[u32]) -> io::Result<()> {
        let tail = self.written;
        for &segment in present {
            if segment == tail.segment {
                self.disk.truncate(&name(segment), tail.offset.into())?;
            } else if !self.closed.contains_key(&segment) {
                self.disk.remove(&name(segment))?;
            }
        }
        self.disk.sync_now()?;
        let from_segment = self.durable.place.segment;
        self.file_bytes = tail.offset.into();
        self.durable = Progress { ticket: 0, place: tail, written_bytes: self.written_bytes };
        self.write_mark(from_segment)?;
        self.disk.sync_now()
    }

    fn file_len(&mut self, segment: u32) -> io::Result<u64> {
        match self.disk.len(&name(segment)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            other => other,
        }
    }

    fn read_at(&mut self, place: Place, bytes: &mut [u8]) -> Result<(), Error> {
        self.disk.read_at(&name(place.segment), place.offset.into(), bytes).map_err(|error| {
            match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => damage_at(place),
                _ => error.into(),
            }
        })
    }
}

pub fn damage_at(place: Place) -> Error {
    Error::Damaged(format!("{} is unreadable at byte {}", name(place.segment), place.offset))
}

fn name(segment: u32) -> String {
    format!("{segment:08}.log")
}

fn segments(disk: &impl Disk) -> io::Result<Vec<u32>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_suffix(".log")?.parse().ok()).collect())
}

fn header(segment: u32) -> Vec<u8> {
    [&b"srmirror"[..], &VERSION.to_be_bytes(), &segment.to_be_bytes(), &[0; 16]].concat()
}
