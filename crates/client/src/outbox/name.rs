//! What the files of an outbox are called, so that no two machines write the same one.

use super::{Files, HEADER_BYTES};
use crate::{Result, error::At};
use minicbor::{Decode, Encode};
use sealrun_protocol::Hash;
use sealrun_storage::checksum::crc32_after;
use std::fmt;

/// In the names of files that begin like a segment's and are none: those of earlier releases, of
/// `repair`, and of tools that are still copying.
const NO_SEGMENT: [&str; 5] = [".index", ".damaged", ".part", ".filepart", ".tmp"];

/// One copy of a home, on one running machine. It is stored nowhere, so no copy can inherit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Writer(#[n(0)] u64);

/// A segment. They sort roughly by age, and exactly so for one writer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Name {
    #[n(0)]
    pub number: u64,
    /// Releases up to 0.4.0 named none.
    #[n(1)]
    pub writer: Option<Writer>,
    /// What `repair`, or a tool that saw a conflict, has added. Nobody appends to such a copy.
    #[n(2)]
    pub suffix: String,
}

/// What a file has for certain. Its name ends with this, as `@LENGTH-SUM`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Content {
    pub len: u64,
    /// The CRC-32 of the records within that length.
    pub sum: u32,
}

impl Writer {
    /// Earlier versions took the digest's first bytes. Their files keep their names, so this must
    /// never be one of their writers.
    pub fn of(dir: &Files) -> Result<Self> {
        let digest = Hash::of(dir.instance().at(dir.path())?.as_bytes());
        Ok(Self(u64::from_be_bytes(*digest.0.last_chunk().expect("a hash is longer"))))
    }

    /// The writer with which the text begins, and the rest.
    pub fn parse(text: &str) -> Option<(Self, &str)> {
        let (digits, rest) = text.split_at_checked(16)?;
        Some((Self(u64::from_str_radix(digits, 16).ok()?), rest))
    }
}

impl Name {
    pub fn new(number: u64, writer: Writer) -> Self {
        Self { number, writer: Some(writer), suffix: String::new() }
    }

    pub fn plain(&self) -> Self {
        Self { suffix: String::new(), ..*self }
    }

    pub fn next(&self) -> Self {
        Self { number: self.number + 1, ..self.clone() }
    }

    pub fn is_by(&self, writer: Writer) -> bool {
        self.writer == Some(writer) && self.suffix.is_empty()
    }

    /// For a process that writes `active`.
    pub fn is_history(&self, active: &Self) -> bool {
        self.number < active.number
            || (self.writer, &self.suffix) != (active.writer, &active.suffix)
    }

    pub fn parse(file: &str) -> Option<Self> {
        let (digits, rest) = file.split_at_checked(8)?;
        let named = rest.strip_prefix('-').and_then(Writer::parse);
        let suffix = named.map_or(rest, |(_, suffix)| suffix);
        let is_other = suffix.starts_with(|it: char| it.is_ascii_alphanumeric())
            || NO_SEGMENT.iter().any(|it| suffix.contains(it));
        let number = digits.parse().ok().filter(|_| !is_other)?;
        Some(Self { number, writer: named.map(|it| it.0), suffix: suffix.into() })
    }
}

impl Content {
    pub const EMPTY: Self = Self { len: HEADER_BYTES, sum: 0 };

    pub fn of(file: &str) -> Option<Self> {
        Self::parse(&file[file.find('@')?..])
    }

    pub fn parse(suffix: &str) -> Option<Self> {
        let (len, sum) = suffix.strip_prefix('@')?.split_once('-')?;
        let this = Self { len: len.parse().ok()?, sum: u32::from_str_radix(sum, 16).ok()? };
        (this.len >= HEADER_BYTES && sum.len() == 8).then_some(this)
    }

    pub fn extended(self, records: &[u8]) -> Self {
        Self { len: self.len + records.len() as u64, sum: crc32_after(self.sum, records) }
    }
}

impl fmt::Display for Content {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "@{}-{:08x}", self.len, self.sum)
    }
}

impl fmt::Display for Writer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:08}", self.number)?;
        self.writer.iter().try_for_each(|writer| write!(f, "-{writer}"))?;
        f.write_str(&self.suffix)
    }
}
