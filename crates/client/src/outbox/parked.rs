//! A live job that was left in history, so that a start need not read it.
//!
//! ```text
//! row   job (32), work (8), expiry (8), open (1)
//! ```
//! Numbers are little-endian. A row may name a job that has since ended.

use crate::core::{Book, work_tag};
use sealrun_protocol::{Hash, JobId};

const ROW_BYTES: usize = 49;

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

    pub(super) fn decode(row: &[u8; ROW_BYTES]) -> Self {
        let number = |at: usize| u64::from_le_bytes(std::array::from_fn(|index| row[at + index]));
        let job = JobId(*row.first_chunk().expect("a row is longer"));
        Self { job, work: number(32), expiry_ms: number(40), is_open: row[48] != 0 }
    }

    pub(super) fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.job.0);
        bytes.extend([self.work, self.expiry_ms].map(u64::to_le_bytes).as_flattened());
        bytes.push(self.is_open.into());
    }
}
