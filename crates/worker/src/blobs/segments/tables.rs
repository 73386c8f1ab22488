//! What a later process needs to know of a job's segments. Both files go after the job's folder.
//!
//! The tables are never synced, since one that is lost only has its chunks sent again. The plan is
//! synced before its tree is recorded. With it, the folder can make any segment again, and the segments
//! can fill the folder's holes.
//!
//! ```text
//! frame:      length u32 | checksum | body
//! JOB.tables: a frame for each segment that the job has begun, with its table
//! JOB.plan:   frames of [salt, archive's length, tables], the listing, the chunks' hashes, and each table
//! ```

use super::{Hashed, Planned};
use crate::blobs::Shelf;
use sealrun_archive::Manifest;
use sealrun_protocol::{Hash, JobId, codec};
use sealrun_storage::{
    folder::{Access, OpenFile, unless_missing},
    frames::intact_prefix,
};
use sealrun_transfer::segment::Table;
use std::{collections::BTreeSet, io, sync::Arc};

const TABLES: &str = ".tables";
const PLAN: &str = ".plan";
/// Frames are gathered into writes of about this size.
const WRITE_BYTES: usize = 1 << 20;

/// The jobs that have either file. Call it once, before any is saved.
pub fn saved_tables(Shelf { folder, .. }: &Shelf) -> Vec<(JobId, Vec<Table>)> {
    let read = |job: JobId| {
        let name = format!("{job}{TABLES}");
        let bytes = folder.read(&name).unwrap_or_default();
        let table =
            |_, rest| parse(job, rest).and_then(|it| Some((codec::decode(it.0).ok()?, it.1)));
        let (places, tables): (Vec<_>, Vec<Table>) = intact_prefix(&bytes, table).unzip();
        // A torn end would hide the tables that follow it.
        let end = places.last().map_or(0, |place| place.end as u64);
        let _ = folder.edit(&name).and_then(|file| file.resize(end));
        (job, tables)
    };
    let job = |name: String| name.strip_suffix(TABLES).or(name.strip_suffix(PLAN))?.parse().ok();
    let jobs = BTreeSet::from_iter(folder.names().unwrap_or_default().into_iter().filter_map(job));
    jobs.into_iter().map(read).collect()
}

/// With the plan.
pub fn remove_tables(shelf: &Shelf, job: JobId) {
    for suffix in [TABLES, PLAN] {
        let _ = shelf.folder.remove(&format!("{job}{suffix}"));
    }
}

/// For one thread at a time.
pub(super) fn save(shelf: &Shelf, job: JobId, table: &Table) -> io::Result<()> {
    let (body, file) = (codec::encode(table), shelf.folder.create(&format!("{job}{TABLES}"))?);
    let (frame, end) = ([&header(job, &body), &body[..]].concat(), file.size()?);
    file.write(end, &frame, Access::Cached).inspect_err(|_| _ = file.resize(end))
}

/// It is written in place, since only a job that has no outcome is planned again.
pub(super) fn save_plan(
    shelf: &Shelf,
    job: JobId,
    plan: &Planned,
    manifest: &Manifest,
) -> io::Result<()> {
    let file = shelf.folder.create(&format!("{job}{PLAN}"))?;
    file.resize(0)?;
    let mut frames = Frames { job, file, end: 0, pending: Vec::new() };
    frames.add(&codec::encode(&(plan.salt, manifest.len(), plan.tables.len())))?;
    frames.add(manifest.head())?;
    frames.add(&codec::encode(&plan.hashed.hashes))?;
    plan.tables.iter().try_for_each(|table| frames.add(&codec::encode(&**table)))?;
    frames.write(&[])?;
    frames.file.sync()?;
    shelf.folder.sync_names()
}

/// `None` if there is none that is whole. Its pages are yet to be drafted.
pub(super) fn load_plan(shelf: &Shelf, job: JobId) -> io::Result<Option<(Planned, Manifest)>> {
    let bytes = unless_missing(shelf.folder.read(&format!("{job}{PLAN}")))?.unwrap_or_default();
    let mut frames = intact_prefix(&bytes, |_, rest| parse(job, rest)).map(|(_, body)| body);
    let mut decode = || {
        let (salt, len, count): (u64, u64, usize) = codec::decode(frames.next()?).ok()?;
        let manifest = Manifest::decode(frames.next()?, len).ok()?;
        let hashed = Hashed::new(&manifest, codec::decode(frames.next()?).ok()?);
        let table = |_| codec::decode(frames.next()?).map(Arc::new).ok();
        let tables = (0..count).map(table).collect::<Option<_>>()?;
        Some((Planned { hashed: hashed.into(), salt, tables, pages: None }, manifest))
    };
    Ok(decode())
}

struct Frames {
    job: JobId,
    file: Box<dyn OpenFile>,
    end: u64,
    pending: Vec<u8>,
}

impl Frames {
    fn add(&mut self, body: &[u8]) -> io::Result<()> {
        self.pending.extend(header(self.job, body));
        if self.pending.len() + body.len() > WRITE_BYTES {
            return self.write(body);
        }
        self.pending.extend(body);
        Ok(())
    }

    fn write(&mut self, body: &[u8]) -> io::Result<()> {
        for bytes in
            [&std::mem::take(&mut self.pending), body].into_iter().filter(|it| !it.is_empty())
        {
            self.file.write(self.end, bytes, Access::Cached)?;
            self.end += bytes.len() as u64;
        }
        Ok(())
    }
}

fn header(job: JobId, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes()[..], &checksum(job, body).0].concat()
}

fn parse(job: JobId, bytes: &[u8]) -> Option<(&[u8], usize)> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk()?;
    let body =
        rest.get(..u32::from_be_bytes(*len) as usize).filter(|it| checksum(job, it).0 == *sum)?;
    Some((body, len.len() + sum.len() + body.len()))
}

fn checksum(job: JobId, body: &[u8]) -> Hash {
    Hash::labelled("sealrun/1/table", &[&job.0, &Hash::of(body).0])
}
