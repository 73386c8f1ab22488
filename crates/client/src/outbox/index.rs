//! Where in a segment each tag's records lie.
//!
//! A saved index has a version byte, sorted pairs of a tag's first 8 bytes and a record's offset, and
//! a CRC-32. It is a cache, and is made again if it is missing or bad. It is named for its segment's
//! extent, so it never serves other contents, and two machines that write one write the same bytes.

use super::{
    Files, Name,
    segment::{Extent, HEADER_BYTES, Segment},
};
use crate::Result;
use sealrun_protocol::{Hash, JobId};
use sealrun_storage::{
    checksum::{self, crc32_le},
    folder::Access,
};
use std::{cell::RefCell, collections::BTreeMap};

const FOLDER: &str = "indexes";
const VERSION: u8 = 5;

/// Both halves are big-endian, so that rows sort as bytes.
pub type Row = [u8; 16];

pub struct Index {
    pub rows: Vec<Row>,
    pub extent: Extent,
    /// Where the last record ends, if the segment was read to make this.
    pub read_to: Option<u64>,
    /// The jobs of the records that have been looked up, by offset.
    pub owners: RefCell<BTreeMap<u64, Option<JobId>>>,
}

impl Index {
    /// Of a segment that has only grown since an `earlier` index, just the rest is read.
    pub fn of(dir: &Files, name: &Name, earlier: Option<Self>) -> Result<Self> {
        let extent = Extent::of(dir, name)?;
        let earlier = match earlier {
            Some(index) if index.extent == extent => return Ok(index),
            other => other,
        };
        let (folder, file) = (dir.child(FOLDER), format!("{name}@{extent}"));
        if let Ok(bytes) = folder.read(&file)
            && let Some([VERSION, rows @ ..]) = checksum::verify(&bytes, crc32_le)
        {
            let rows = rows.as_chunks().0.to_vec();
            return Ok(Self { rows, extent, read_to: None, owners: RefCell::default() });
        }
        let segment = Segment::open(dir, name)?;
        let earlier = earlier.filter(|it| segment.begins_with(it.extent));
        let earlier = earlier.and_then(|it| Some((it.read_to?, it.rows)));
        let (from, mut rows) = earlier.unwrap_or((HEADER_BYTES, Vec::new()));
        let scan = segment.visit(from, segment.header()?, |offset, record| {
            rows.extend(record.tags().iter().map(|tag| row(tag, offset)));
        })?;
        // This sort makes use of the part that is in order already.
        rows.sort();
        if from == HEADER_BYTES && segment.extent()? == extent {
            let bytes = checksum::append([&[VERSION], rows.as_flattened()].concat(), crc32_le);
            // An index must not outlast the records that it points to. On a full disk, do without.
            let _ = segment.file.sync().and_then(|()| {
                let file = folder.create(&file)?;
                file.resize(0).and_then(|()| file.write(0, &bytes, Access::Cached))
            });
        }
        Ok(Self { rows, extent, read_to: Some(scan.end), owners: RefCell::default() })
    }
}

/// Removes the saved indexes that `is_stale` picks by their segment and extent.
pub fn sweep(dir: &Files, is_stale: impl Fn(&str, &str) -> bool) {
    let folder = dir.child(FOLDER);
    for file in folder.names().unwrap_or_default() {
        if file.rsplit_once('@').is_some_and(|(segment, extent)| is_stale(segment, extent)) {
            let _ = folder.remove(&file);
        }
    }
}

pub fn row(tag: &Hash, offset: u64) -> Row {
    let mut row = [0; 16];
    row[..8].copy_from_slice(&tag.0[..8]);
    row[8..].copy_from_slice(&offset.to_be_bytes());
    row
}

pub fn tag(row: &Row) -> u64 {
    (u128::from_be_bytes(*row) >> 64) as u64
}

pub fn offset(row: &Row) -> u64 {
    u128::from_be_bytes(*row) as u64
}
