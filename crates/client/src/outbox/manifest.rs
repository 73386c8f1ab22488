//! What one writer has merged, so that a start need not read other segments than its newest.
//!
//! ```text
//! file   length of the head (4), head in CBOR, CRC-32 of it (4), parked rows, CRC-32 of them (4)
//! ```
//! It says that every live job of the segments that it covers is parked, or in the writer's newest
//! segment. That is as true on any other machine, so a new writer can begin from it. It is a cache:
//! without one, all segments are merged again.

use super::{
    Files, Parked,
    missing::{Lengths, keep_longest},
    name::{Name, Writer},
    segment::{Extent, Segment},
    written,
};
use crate::{Error, Result, error::At};
use minicbor::{Decode, Encode};
use sealrun_protocol::codec;
use sealrun_storage::{
    checksum::{self, crc32_le},
    folder::Access::Cached,
};
use std::collections::BTreeMap;

const EXTENSION: &str = ".manifest";

pub type Covered = BTreeMap<Name, Cover>;

#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct Cover {
    #[n(0)]
    pub extent: Extent,
    #[n(1)]
    pub end: End,
}

/// How a segment ended when it was merged.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum End {
    /// Within a record.
    #[n(0)]
    Torn,
    #[n(1)]
    Open,
    /// Its writer has gone on to the next.
    #[n(2)]
    Final,
}

#[derive(Encode, Decode)]
pub struct Manifest {
    /// The segment that the writer had then. It is among the covered, and final if it was being left.
    #[n(0)]
    pub own: Name,
    #[n(1)]
    pub covered: Covered,
    /// Every segment that was ever here. Earlier versions noted none.
    #[n(2)]
    pub seen: Option<Lengths>,
}

/// The writers that have a manifest among these files.
pub fn writers(files: &[String]) -> Vec<Writer> {
    let parsed = files.iter().filter_map(|file| Writer::parse(file));
    parsed.filter(|(_, rest)| *rest == EXTENSION).map(|(writer, _)| writer).collect()
}

/// The segments that this writer has seen. A new one cannot tell which of the others were this
/// machine's earlier boots, and so goes by them all.
pub fn seen(dir: &Files, writer: Writer) -> Lengths {
    let mut seen =
        Manifest::read(dir, writer).map_or_else(|| seen_by_all(dir), |own| seen_in([own]));
    written::read(dir).into_iter().for_each(|it| keep_longest(&mut seen, it));
    seen
}

pub fn seen_by_all(dir: &Files) -> Lengths {
    let writers = writers(&dir.names().unwrap_or_default());
    seen_in(writers.into_iter().filter_map(|writer| Manifest::read(dir, writer)))
}

fn seen_in(manifests: impl IntoIterator<Item = Manifest>) -> Lengths {
    let mut lengths = Lengths::new();
    for Manifest { covered, seen, .. } in manifests {
        let covered = covered.into_keys().filter(|it| it.suffix.is_empty()).map(|it| (it, 0));
        covered.chain(seen.into_iter().flatten()).for_each(|it| keep_longest(&mut lengths, it));
    }
    lengths
}

/// Oldest first.
pub fn parked(dir: &Files, writer: Writer) -> Result<Vec<Parked>> {
    let path = dir.path().join(file(writer));
    let bytes = dir.read(&file(writer)).at(&path)?;
    let rows = || {
        let (len, rest) = bytes.split_first_chunk()?;
        let rows = checksum::verify(rest.get(u32::from_le_bytes(*len) as usize..)?, crc32_le)?;
        Some(rows.as_chunks().0.iter().map(Parked::decode).collect())
    };
    rows().ok_or(Error::Damaged { path, offset: 0 })
}

pub fn remove(dir: &Files, writer: Writer) -> Result<()> {
    dir.remove(&file(writer)).at(&dir.path().join(file(writer)))
}

impl Manifest {
    /// `None` if it is missing or damaged, or rests on more of its writer's segment than is here.
    pub fn load(dir: &Files, writer: Writer) -> Option<Self> {
        let this = Self::read(dir, writer)?;
        let extent = this.covered.get(&this.own)?.extent;
        Segment::open(dir, &this.own).ok()?.begins_with(extent).then_some(this)
    }

    fn read(dir: &Files, writer: Writer) -> Option<Self> {
        let (file, mut len) = (dir.open(&file(writer)).ok()?, [0; 4]);
        file.read(0, &mut len, Cached).ok()?;
        let mut head = vec![0; file.size().ok()?.min(u32::from_le_bytes(len).into()) as usize];
        file.read(4, &mut head, Cached).ok()?;
        minicbor::decode(checksum::verify(&head, crc32_le)?).ok()
    }

    /// The writer's segment must be synced.
    pub fn save(&self, dir: &Files, writer: Writer, parked: &[Parked]) -> Result<()> {
        let (mut head, mut rows) = (Vec::new(), Vec::new());
        codec::append(self, &mut head);
        parked.iter().for_each(|row| row.encode(&mut rows));
        let [head, rows] = [head, rows].map(|part| checksum::append(part, crc32_le));
        let bytes = [&(head.len() as u32).to_le_bytes()[..], &head, &rows].concat();
        dir.replace(&file(writer), &bytes).at(&dir.path().join(file(writer)))
    }

    /// A later manifest covers more.
    pub fn bytes(&self) -> u64 {
        self.covered.values().map(|it| it.extent.size).sum()
    }

    /// What need not be read, where these segments are present. The writer's own must be, until the
    /// one to which its live jobs were carried is here.
    pub fn merged(mut self, present: &[Name]) -> Covered {
        if self.covered[&self.own].end != End::Final || !present.contains(&self.own.next()) {
            self.covered.remove(&self.own);
        }
        self.covered
    }
}

fn file(writer: Writer) -> String {
    format!("{writer}{EXTENSION}")
}
