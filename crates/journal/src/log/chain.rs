//! An unbroken run of entries in segment files.

use super::{frame::Frame, unsigned::Unsigned};
use crate::{Error, Result, manifest::Manifest};
use sealrun_parcel::{Extent, Row, Shrinking, gaps};
use sealrun_protocol::{
    Hash,
    mirror::{Entry, Position, Release},
};
use sealrun_storage::{Disk, Reserve, frames};
use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
};

/// More than a mirror's window of calls, so that a reply is checked without reading the disk.
const RECENT_ENTRIES: usize = 256;

/// Copying this much costs more than two further reads.
const LONG_FRAME_BYTES: usize = 32 * 1024;

#[derive(Default)]
pub(super) struct Chain {
    pub segments: VecDeque<Segment>,
    pub last: Position,
    /// The links of the last entries, newest first.
    pub recent: VecDeque<Hash>,
    /// The last manifest, and its sequence number.
    pub manifest: Option<(u64, Arc<Manifest>)>,
    /// The cells that entries share with earlier ones, by entry. They outlive the earlier ones.
    kept: VecDeque<(u64, Extent)>,
    /// The last entry with a result that no mirror could give.
    pub last_lacking: u64,
    /// Still to be carried out.
    pub releases: Vec<Release>,
    pub unsigned: Unsigned,
}

/// A frame, and where it lies.
#[derive(Clone, Copy)]
pub(super) struct Placed<'a> {
    pub frame: Frame<'a>,
    pub file: u64,
    pub end: usize,
}

pub(super) struct Segment {
    pub number: u64,
    pub first_seq: u64,
    /// Where the first frame begins. All before it has been trimmed.
    pub start: u32,
    /// Where each frame ends.
    pub ends: Vec<u32>,
    /// The last frames, which the disk has not been given or has had no room for.
    pub unwritten: Vec<u8>,
}

impl Chain {
    pub fn first_seq(&self) -> u64 {
        self.segments.front().map_or(1, |segment| segment.first_seq)
    }

    pub fn bytes(&self) -> u64 {
        let first = self.segments.front().map_or((0, 0), |first| (first.number, first.start));
        let alone = self.kept.iter().filter(|(_, at)| (at.file, at.offset) < first);
        let frames = self.segments.iter().map(|segment| segment.len() as u32 - segment.start);
        frames.chain(alone.map(|(_, at)| at.len)).map(u64::from).sum()
    }

    /// Whether it holds everything that its last entry relies on.
    pub fn is_complete(&self) -> bool {
        self.manifest.as_ref().is_some_and(|(_, manifest)| self.first_seq() <= manifest.first_seq)
    }

    /// Adds a frame in memory, in a new segment if one is named.
    pub fn push(&mut self, frame: Frame, new_segment: Option<u64>) {
        if let Some(number) = new_segment {
            self.segments.push_back(Segment::new(number, frame.entry.seq, 0));
        }
        let segment = self.segments.back_mut().expect("the first frame names a segment");
        frame.write(&mut segment.unwritten);
        let (file, end) = (segment.number, segment.len() + frame.len());
        self.note(Placed { frame, file, end });
        self.recent.truncate(RECENT_ENTRIES - 1);
        self.recent.push_front(self.last.link);
    }

    /// Takes note of the next frame of the last segment.
    pub fn note(&mut self, placed: Placed) {
        let entry = placed.frame.entry;
        self.segments.back_mut().expect("it lies in one").ends.push(placed.end as u32);
        self.last = entry.position();
        self.unsigned.note(&entry);
        self.kept.extend(placed.rows().filter_map(|row| Some((entry.seq, row.shared()?))));
        if placed.rows().any(|row| row.is_withheld()) {
            self.last_lacking = entry.seq;
        }
        self.releases.extend(entry.releases());
    }

    /// Hands the disk what it has room for, in order. Returns the last entry that it now has.
    pub fn write(&mut self, disk: &mut impl Disk, reserve: &mut Reserve) -> Result<u64> {
        let waiting = self.segments.iter().rev().take_while(|s| !s.unwritten.is_empty()).count();
        for segment in self.segments.range_mut(self.segments.len() - waiting..) {
            let (name, offset) = (file_name(segment.number), segment.written());
            let bytes = &segment.unwritten;
            if !reserve
                .spend(disk, bytes.len(), |disk| disk.write_at(&name, offset as u64, bytes))?
            {
                let frames = segment.ends.partition_point(|&end| end as usize <= offset);
                return Ok(segment.first_seq + frames as u64 - 1);
            }
            segment.unwritten = Vec::new();
        }
        Ok(self.last.seq)
    }

    /// One frame, and as many after it as fit in `max_bytes` and its segment.
    pub fn read<'a>(
        &self,
        disk: &mut impl Disk,
        from: u64,
        max_bytes: usize,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Vec<Placed<'a>>> {
        self.read_frames(disk, (from, max_bytes), true, buffer)
    }

    /// As [`Self::read`], but it skips a long frame's results, which are most of a busy log.
    pub fn read_entries<'a>(
        &self,
        disk: &mut impl Disk,
        from: u64,
        max_bytes: usize,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Vec<Entry<'a>>> {
        let frames = self.read_frames(disk, (from, max_bytes), false, buffer)?;
        Ok(frames.into_iter().map(|placed| placed.frame.entry).collect())
    }

    fn read_frames<'a>(
        &self,
        disk: &mut impl Disk,
        (from, max_bytes): (u64, usize),
        needs_cells: bool,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Vec<Placed<'a>>> {
        if from < self.first_seq() || from > self.last.seq {
            return Err(Error::NotHeld(from));
        }
        let segment = &self.segments[self.segments.partition_point(|s| s.first_seq <= from) - 1];
        let index = (from - segment.first_seq) as usize;
        let start =
            index.checked_sub(1).map_or(segment.start, |before| segment.ends[before]) as usize;
        let ends = &segment.ends[index..];
        let skips = !needs_cells && ends[0] as usize - start >= LONG_FRAME_BYTES;
        let count = ends.partition_point(|&end| !skips && end as usize - start <= max_bytes).max(1);
        let bytes = room_in(buffer, ends[count - 1] as usize - start);
        match skips {
            true => {
                Frame::fill_up_to_cells(bytes, |at, part| segment.read(disk, start + at, part))?
            }
            false => segment.read(disk, start, bytes)?,
        }
        let mut frames = frames::intact_prefix(bytes, Frame::parse);
        let next = |seq| {
            let frame = frames.next().filter(|(_, frame)| frame.entry.seq == seq);
            let (place, frame) = frame.ok_or(Error::Damaged(seq))?;
            Ok(Placed { frame, file: segment.number, end: start + place.end })
        };
        (from..from + count as u64).map(next).collect()
    }

    /// A file that is missing or short gives an empty cell, which is a damaged one.
    pub fn read_cell(&self, disk: &mut impl Disk, at: Extent) -> Result<Vec<u8>> {
        let mut cell = vec![0; at.len as usize];
        let read = match self.segment(at.file).filter(|it| !it.unwritten.is_empty()) {
            Some(segment) => {
                return segment.read(disk, at.offset as usize, &mut cell).map(|()| cell);
            }
            None => disk.read_at(&file_name(at.file), at.offset.into(), &mut cell),
        };
        match read.as_ref().map_err(io::Error::kind) {
            Err(io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => Ok(Vec::new()),
            _ => Ok(read.map(|()| cell)?),
        }
    }

    /// Frees the entries before `seq`, but for the results that later ones name.
    pub fn drop_before(&mut self, disk: &mut Shrinking<impl Disk>, seq: u64) -> Result<()> {
        let mut touched = Vec::new();
        while self.segments.get(1).is_some_and(|next| next.first_seq <= seq) {
            touched.extend(self.segments.pop_front().map(|segment| segment.number));
        }
        if let Some(first) = self.segments.front_mut().filter(|first| first.first_seq < seq) {
            let mut dropped = first.ends.drain(..(seq - first.first_seq) as usize);
            (first.first_seq, first.start) = (seq, dropped.next_back().expect("at least one"));
            touched.push(first.number);
        }
        while let Some((_, at)) = self.kept.pop_front_if(|(named_in, _)| *named_in < seq) {
            touched.push(at.file);
        }
        self.sweep(disk, touched)
    }

    /// After a failed sync, Linux may go on showing bytes that it will never write.
    pub fn write_again_after(&self, disk: &mut impl Disk, seq: u64) -> Result<()> {
        for segment in &self.segments {
            let proven =
                segment.ends.iter().take((seq + 1).saturating_sub(segment.first_seq) as usize);
            let start = proven.copied().next_back().unwrap_or(segment.start);
            let mut bytes = vec![0; segment.len() - start as usize];
            if !bytes.is_empty() {
                segment.read(disk, start as usize, &mut bytes)?;
                // A copy-on-write disk that is full must not keep the worker from starting.
                sealrun_storage::fitted(disk.write_at(
                    &file_name(segment.number),
                    start.into(),
                    &bytes,
                ))?;
            }
        }
        Ok(())
    }

    /// Frees all that this chain does not need, in every segment file.
    pub fn remove_others(&self, disk: &mut Shrinking<impl Disk>) -> Result<()> {
        let files = segment_files(disk)?.into_iter().map(|(number, _)| number);
        self.sweep(disk, files.collect())
    }

    fn sweep(&self, disk: &mut Shrinking<impl Disk>, files: Vec<u64>) -> Result<()> {
        let frames = |file| self.segment(file).map(|segment| segment.start.into()..u64::MAX);
        let mut live: BTreeMap<_, _> =
            files.into_iter().map(|file| (file, Vec::from_iter(frames(file)))).collect();
        for (_, at) in &self.kept {
            live.entry(at.file).and_modify(|live| live.push(at.range()));
        }
        for (file, live) in live {
            let name = file_name(file);
            let needs_holes = match self.segment(file) {
                Some(segment) => segment.start > 0,
                None if live.is_empty() => disk.remove(&name).map(|()| false)?,
                None => !disk.shrink(&name, &live)?,
            };
            if needs_holes {
                for hole in gaps(live, 0..disk.len(&name)?) {
                    disk.punch(&name, hole)?;
                }
            }
        }
        Ok(())
    }

    fn segment(&self, number: u64) -> Option<&Segment> {
        let index = self.segments.binary_search_by_key(&number, |segment| segment.number);
        Some(&self.segments[index.ok()?])
    }
}

impl<'a> Placed<'a> {
    pub fn rows(self) -> impl Iterator<Item = Row<'a>> {
        self.frame.cells.rows(self.file, self.end - self.frame.cells.stored_len())
    }
}

impl Segment {
    pub fn new(number: u64, first_seq: u64, start: u32) -> Self {
        Self { number, first_seq, start, ends: Vec::new(), unwritten: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.ends.last().map_or(0, |&end| end as usize)
    }

    fn written(&self) -> usize {
        self.len() - self.unwritten.len()
    }

    fn read(&self, disk: &mut impl Disk, start: usize, bytes: &mut [u8]) -> Result<()> {
        let (written, end) = (self.written(), start + bytes.len());
        let (stored, waiting) = bytes.split_at_mut(written.clamp(start, end) - start);
        if !stored.is_empty() {
            disk.read_at(&file_name(self.number), start as u64, stored)?;
        }
        let rest = start.saturating_sub(written)..end.saturating_sub(written);
        waiting.copy_from_slice(&self.unwritten[rest]);
        Ok(())
    }
}

/// A buffer that is used again costs neither fresh pages nor their zeroing.
pub(super) fn room_in(buffer: &mut Vec<u8>, len: usize) -> &mut [u8] {
    buffer.resize(buffer.len().max(len), 0);
    &mut buffer[..len]
}

pub(super) fn file_name(number: u64) -> String {
    format!("{number:012}.log")
}

/// In the order in which they were made.
pub(super) fn segment_files(disk: &impl Disk) -> Result<Vec<(u64, String)>> {
    let numbered = |name: String| {
        let number = name.strip_suffix(".log")?.parse().ok()?;
        (file_name(number) == name).then_some((number, name))
    };
    Ok(disk.list()?.into_iter().filter_map(numbered).collect())
}
