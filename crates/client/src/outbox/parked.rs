//! The list of live jobs that were left in closed segments, so that a start need not read them.
//!
//! ```text
//! file   version (1), rows, CRC-32 of those (4)
//! row    job (32), unused (8), work (8), expiry (8), open (1)
//! ```
//! Numbers are little-endian. It may name jobs that have since ended in the newest segment.

use super::{
    numbers,
    segment::{HEADER_BYTES, Segment},
};
use crate::{
    Error, Result,
    core::{Book, work_tag},
    error::At,
};
use sealrun_protocol::{Hash, JobId};
use sealrun_storage::{
    checksum::{self, crc32_le},
    folder::{Folder, unless_missing},
};

const NAME: &str = "parked";
const VERSION: u8 = 1;
const ROW_BYTES: usize = 57;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parked {
    pub job: JobId,
    /// See [`Parked::work`].
    pub work: u64,
    /// See [`Book::expiry_ms`]. Zero if it has none.
    pub expiry_ms: u64,
    pub is_open: bool,
}

impl Parked {
    pub fn of(book: &Book, job: JobId) -> Self {
        let request = book.job(job).and_then(|entry| entry.request.as_ref());
        Self {
            job,
            work: request.map_or(0, |(request, _)| Self::work(work_tag(request))),
            expiry_ms: book.expiry_ms(job).unwrap_or(0),
            is_open: book.is_open(job),
        }
    }

    /// Enough of a work's tag to find the jobs that may have it.
    pub fn work(tag: Hash) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|index| tag.0[index]))
    }

    fn decode(row: &[u8; ROW_BYTES]) -> Self {
        let number = |at: usize| u64::from_le_bytes(std::array::from_fn(|index| row[at + index]));
        let job = JobId(*row.first_chunk().expect("a row is longer"));
        Self { job, work: number(40), expiry_ms: number(48), is_open: row[56] != 0 }
    }
}

/// Oldest first.
pub fn load(dir: &dyn Folder) -> Result<Vec<Parked>> {
    let path = dir.path().join(NAME);
    let Some(bytes) = unless_missing(dir.read(NAME)).at(&path)? else { return Ok(Vec::new()) };
    match checksum::verify(&bytes, crc32_le) {
        Some([VERSION, rows @ ..]) => Ok(rows.as_chunks().0.iter().map(Parked::decode).collect()),
        _ => Err(Error::Damaged { path, offset: 0 }),
    }
}

pub fn save(dir: &dyn Folder, rows: &[Parked]) -> Result<()> {
    let mut bytes = vec![VERSION];
    for row in rows {
        bytes.extend(row.job.0);
        bytes.extend([0, row.work, row.expiry_ms].map(u64::to_le_bytes).as_flattened());
        bytes.push(row.is_open.into());
    }
    dir.replace(NAME, &checksum::append(bytes, crc32_le)).at(&dir.path().join(NAME))
}

/// Makes a damaged list again, from segments that are sound.
pub fn repair(dir: &dyn Folder, wall_ms: u64) -> Result<()> {
    if !matches!(load(dir), Err(Error::Damaged { .. })) {
        return Ok(());
    }
    let mut rows = Vec::<Parked>::new();
    for number in numbers(dir)? {
        let (segment, mut book) = (Segment::open(dir, number)?, Book::default());
        let records = segment.scan(HEADER_BYTES, segment.header()?)?.records;
        records.into_iter().for_each(|(_, record)| book.apply(record));
        rows.retain(|row| book.job(row.job).is_none());
        let live = book.live(wall_ms);
        rows.extend(live.into_iter().map(|job| Parked::of(&book, job)));
    }
    save(dir, &rows)
}
