//! A file for each unfinished job, with the table of each segment that it has begun.
//!
//! It is never synced. A table that is lost only has its chunks sent again.
//!
//! ```text
//! JOB.tables: (length u32 | hash of the table | table)…
//! ```

use crate::blobs::Shelf;
use sealrun_protocol::{Hash, JobId, codec};
use sealrun_storage::{folder::Access, frames::intact_prefix};
use sealrun_transfer::segment::Table;
use std::io;

const SUFFIX: &str = ".tables";

/// Call it once, before any is saved.
pub fn saved_tables(Shelf { folder, .. }: &Shelf) -> Vec<(JobId, Vec<Table>)> {
    let read = |name: String| {
        let job = name.strip_suffix(SUFFIX)?.parse().ok()?;
        let bytes = folder.read(&name).unwrap_or_default();
        let (places, tables): (Vec<_>, _) =
            intact_prefix(&bytes, |_, rest| parse(job, rest)).unzip();
        // A torn end would hide the tables that follow it.
        let end = places.last().map_or(0, |place| place.end as u64);
        let _ = folder.edit(&name).and_then(|file| file.resize(end));
        Some((job, tables))
    };
    let mut names = folder.names().unwrap_or_default();
    names.sort_unstable();
    names.into_iter().filter_map(read).collect()
}

pub fn remove_tables(shelf: &Shelf, job: JobId) {
    let _ = shelf.folder.remove(&format!("{job}{SUFFIX}"));
}

/// For one thread at a time.
pub(super) fn save(shelf: &Shelf, job: JobId, table: &Table) -> io::Result<()> {
    let (body, file) = (codec::encode(table), shelf.folder.create(&format!("{job}{SUFFIX}"))?);
    let frame = [&(body.len() as u32).to_be_bytes()[..], &checksum(job, &body).0, &body].concat();
    let end = file.size()?;
    file.write(end, &frame, Access::Cached).inspect_err(|_| _ = file.resize(end))
}

fn parse(job: JobId, bytes: &[u8]) -> Option<(Table, usize)> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk()?;
    let body =
        rest.get(..u32::from_be_bytes(*len) as usize).filter(|it| checksum(job, it).0 == *sum)?;
    Some((codec::decode(body).ok()?, len.len() + sum.len() + body.len()))
}

fn checksum(job: JobId, body: &[u8]) -> Hash {
    Hash::labelled("sealrun/1/table", &[&job.0, body])
}
