//! Closes the holes of a file that only a few results still lie in.
//!
//! Holes give blocks back, but the file stays as long as it was. A restart would read all of that,
//! a backup would copy it, and a file system without holes would keep it.
//!
//! ```text
//! shrunk file  "SRK1" | former length u32 | runs u32 | (offset u32 | length u32)... | CRC-32 | bytes
//! ```

use sealrun_storage::{
    Capacity, Disk, SyncTicket,
    checksum::{self, crc32_be},
    fitted,
};
use std::{collections::BTreeMap, io, ops::Range};

const MAGIC: &[u8; 4] = b"SRK1";
const HEADER_BYTES: usize = 12;
const ROW_BYTES: usize = 8;
/// A file shrinks to a quarter or less, so all its copies together take a third of one writing.
const LEAST_SHRINKING: u64 = 4;

/// A disk on which a shrunk file reads as it did before, so every cell keeps its [`crate::Extent`].
pub struct Shrinking<D> {
    disk: D,
    shrunk: BTreeMap<String, Table>,
}

struct Table {
    former_len: u64,
    /// In order, and back to back in the file.
    runs: Vec<Run>,
    len: u64,
}

#[derive(Clone, Copy)]
struct Run {
    former_offset: u32,
    offset: u32,
    len: u32,
}

impl<D: Disk> Shrinking<D> {
    /// A file whose table is damaged is read as it lies, so its cells are found to be damaged.
    pub fn open(disk: D) -> io::Result<Self> {
        let mut this = Self { disk, shrunk: BTreeMap::new() };
        for name in this.disk.list()? {
            if name.ends_with(".log") {
                this.load(&name)?;
            } else if sealrun_storage::is_unfinished(&name) {
                this.disk.remove(&name)?;
            }
        }
        Ok(this)
    }

    pub fn is_shrunk(&self, name: &str) -> bool {
        self.shrunk.contains_key(name)
    }

    /// Replaces a file by these cells of it, if they are few and the disk has room to spare.
    /// Otherwise it returns false, and the caller punches holes, which takes no room.
    pub fn shrink(&mut self, name: &str, cells: &[Range<u64>]) -> io::Result<bool> {
        let mut cells = cells.to_vec();
        cells.sort_unstable_by_key(|cell| cell.start);
        cells.dedup();
        let (len, former_len) = (self.disk.len(name)?, self.len(name)?);
        let needed: u64 = cells.iter().map(|cell| ROW_BYTES as u64 + cell.end - cell.start).sum();
        // A file that was cut short stays as it is, to be found damaged.
        let is_whole = cells.last().is_some_and(|last| last.end <= former_len);
        if !is_whole || needed * LEAST_SHRINKING > len || self.disk.free_bytes()? < len {
            return Ok(false);
        }
        let numbers = |numbers: [usize; 2]| numbers.map(|it| (it as u32).to_be_bytes());
        let mut table = MAGIC.to_vec();
        table.extend(numbers([former_len as usize, cells.len()]).as_flattened());
        let mut bytes = Vec::with_capacity(needed as usize);
        for cell in cells {
            let start = bytes.len();
            bytes.resize(start + (cell.end - cell.start) as usize, 0);
            self.read_at(name, cell.start, &mut bytes[start..])?;
            // An erased result must not take its room again.
            let len = bytes[start..].iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            bytes.truncate(start + len);
            table.extend(numbers([cell.start as usize, len]).as_flattened());
        }
        let file = [checksum::append(table, crc32_be), bytes].concat();
        let is_replaced = fitted(self.disk.replace(name, &file))?;
        // Room can also run out after the rename.
        self.load(name).map(|()| is_replaced)
    }

    fn load(&mut self, name: &str) -> io::Result<()> {
        let table = Table::read(&mut self.disk, name)?;
        self.shrunk.extend(table.map(|table| (name.into(), table)));
        Ok(())
    }
}

impl Table {
    fn read(disk: &mut impl Disk, name: &str) -> io::Result<Option<Self>> {
        let number = |bytes: &[u8]| u32::from_be_bytes(*bytes.first_chunk().expect("4 bytes"));
        let (file_len, mut bytes) = (disk.len(name)?, vec![0; HEADER_BYTES]);
        if file_len >= HEADER_BYTES as u64 {
            disk.read_at(name, 0, &mut bytes)?;
        }
        let mut len = (HEADER_BYTES + 4) as u64 + u64::from(number(&bytes[8..])) * ROW_BYTES as u64;
        if !bytes.starts_with(MAGIC) || len > file_len {
            return Ok(None);
        }
        bytes.resize(len as usize, 0);
        disk.read_at(name, 0, &mut bytes)?;
        let Some(table) = checksum::verify(&bytes, crc32_be) else { return Ok(None) };
        let (mut runs, mut former_end) = (Vec::new(), 0);
        for row in table[HEADER_BYTES..].chunks(ROW_BYTES) {
            let run =
                Run { former_offset: number(row), offset: len as u32, len: number(&row[4..]) };
            len += u64::from(run.len);
            if run.former().start < former_end || len > file_len.min(u32::MAX.into()) {
                return Ok(None);
            }
            former_end = run.former().end;
            runs.push(run);
        }
        Ok(Some(Self { former_len: number(&table[4..]).into(), runs, len }))
    }

    /// Where the first stored byte from this former offset on lies.
    fn offset_of(&self, former: u64) -> u64 {
        let run = self.runs.get(self.runs.partition_point(|run| run.former().end <= former));
        run.map_or(self.len, |it| u64::from(it.offset) + former.saturating_sub(it.former().start))
    }

    /// The stored parts of `len` bytes at a former offset: where each lies, and which of them it is.
    fn parts(&self, start: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
        let end = start + len as u64;
        let runs = &self.runs[self.runs.partition_point(|run| run.former().end <= start)..];
        runs.iter().take_while(move |run| run.former().start < end).map(move |run| {
            let (from, to) = (run.former().start.max(start), run.former().end.min(end));
            let offset = u64::from(run.offset) + from - run.former().start;
            (offset, (from - start) as usize..(to - start) as usize)
        })
    }
}

impl Run {
    fn former(self) -> Range<u64> {
        self.former_offset.into()..u64::from(self.former_offset) + u64::from(self.len)
    }
}

impl<D: Disk> Disk for Shrinking<D> {
    fn len(&mut self, name: &str) -> io::Result<u64> {
        self.shrunk.get(name).map_or_else(|| self.disk.len(name), |table| Ok(table.former_len))
    }

    fn read_at(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Some(table) = self.shrunk.get(name) else {
            return self.disk.read_at(name, offset, buffer);
        };
        buffer.fill(0);
        let mut parts = table.parts(offset, buffer.len());
        parts.try_for_each(|(offset, part)| self.disk.read_at(name, offset, &mut buffer[part]))
    }

    /// In a shrunk file, only the cells that were kept take the bytes.
    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Some(table) = self.shrunk.get(name) else {
            return self.disk.write_at(name, offset, bytes);
        };
        let mut parts = table.parts(offset, bytes.len());
        parts.try_for_each(|(offset, part)| self.disk.write_at(name, offset, &bytes[part]))
    }

    fn punch(&mut self, name: &str, bytes: Range<u64>) -> io::Result<bool> {
        let stored = |table: &Table| table.offset_of(bytes.start)..table.offset_of(bytes.end);
        self.disk.punch(name, self.shrunk.get(name).map_or(bytes.clone(), stored))
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()> {
        assert!(!self.is_shrunk(name), "a log never ends in a shrunk file");
        self.disk.truncate(name, len)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.disk.remove(name).map(|()| drop(self.shrunk.remove(name)))
    }

    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.disk.replace(name, bytes).map(|()| drop(self.shrunk.remove(name)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn start_sync(&mut self) -> SyncTicket {
        self.disk.start_sync()
    }

    fn synced(&mut self) -> io::Result<SyncTicket> {
        self.disk.synced()
    }

    fn sync_now(&mut self) -> io::Result<()> {
        self.disk.sync_now()
    }

    fn salvage(&mut self, name: &str) -> io::Result<bool> {
        self.disk.salvage(name)
    }

    fn is_over_quota(&self, bytes: u64) -> bool {
        self.disk.is_over_quota(bytes)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn capacity(&self) -> io::Result<Capacity> {
        self.disk.capacity()
    }

    fn evict(&mut self, name: &str, bytes: Range<u64>) {
        self.disk.evict(name, bytes);
    }
}

#[cfg(test)]
mod tests;
