//! One file of the outbox.
//!
//! ```text
//! header   "sealbox", version (1), synced length (8), state (1), CRC-32 of those (4)
//! record   length (4), CRC-32 of the length and the body (4), body
//! ```
//! Numbers are little-endian. The synced length is written only after the sync that it describes,
//! and is itself synced before anything is sent. So a bad record before it is damage, and one after
//! it is a torn write that nobody acted on.

use super::{Files, Name, name::Content};
use crate::{Error, Result, core::Record, error::At};
use minicbor::{Decode, Encode};
use sealrun_protocol::{codec, limits::MAX_MESSAGE_BYTES};
use sealrun_storage::{
    checksum::{self, crc32, crc32_le},
    folder::{Access::Cached, OpenFile},
    frames,
};
use std::{collections::HashSet, fmt, io, ops::Range, path::PathBuf};

pub const HEADER_BYTES: u64 = 21;
const MAGIC: &[u8; 7] = b"sealbox";
const VERSION: u8 = 1;
const CLOSED: u8 = 1;
/// Closed, and rightly shorter than its name says.
const ABRIDGED: u8 = 2;
const FRAME_BYTES: usize = 8;
/// Enough to get most records with one read.
const USUAL_RECORD_BYTES: usize = 1024;
/// Enough to hold a job's ID or a signature.
const MARK_BYTES: u64 = 128;
/// Room for several of the largest records.
const SCAN_BYTES: u64 = 8 * MAX_MESSAGE_BYTES as u64;

pub struct Segment {
    pub path: PathBuf,
    pub file: Box<dyn OpenFile>,
    /// Earlier versions named none.
    pub content: Option<Content>,
}

#[derive(Clone, Copy, Default)]
pub struct Header {
    pub synced: u64,
    /// A later segment may have taken over, or this header or the file's name may not be synced yet.
    pub closed: bool,
}

/// Tells a file from what it was earlier, and from another that a tool has put in its place.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct Extent {
    #[n(0)]
    pub size: u64,
    /// The CRC-32 of its last bytes.
    #[n(1)]
    mark: u32,
}

/// The records of a segment that is still to be made, which take far less room like this.
#[derive(Default)]
pub struct Framed(pub(super) Vec<u8>);

/// The records from some offset up to the first bad one.
pub struct Scan {
    pub records: Vec<(u64, Record)>,
    pub end: u64,
    pub is_torn: bool,
}

impl Segment {
    pub fn new(dir: &Files, name: &str, file: Box<dyn OpenFile>) -> Self {
        Self { path: dir.path().join(name), file, content: Content::of(name) }
    }

    pub fn open(dir: &Files, name: &Name) -> Result<Self> {
        let opened = dir.with(name, |file| Ok(Self::new(dir, file, dir.open_to_sync(file)?)));
        opened.at(&dir.path().join(dir.file(name)))
    }

    /// Only for its writer.
    pub fn edit(dir: &Files, name: &Name) -> Result<Self> {
        let opened = dir.with(name, |file| Ok(Self::new(dir, file, dir.edit(file)?)));
        opened.at(&dir.path().join(dir.file(name)))
    }

    pub fn file_name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into()
    }

    /// How much of it no tool can take back.
    pub fn named_len(&self) -> u64 {
        self.content.map_or(0, |it| it.len)
    }

    pub fn note_name(&mut self, file: &str) {
        self.path.set_file_name(file);
        self.content = Content::of(file);
    }

    /// Makes the whole file at once, durably. It begins closed, since others can find it before its
    /// name is synced.
    pub fn create(dir: &Files, name: &Name, records: &[Record]) -> Result<()> {
        Self::create_from(dir, name, frames(records))
    }

    pub fn create_from(dir: &Files, name: &Name, mut body: Vec<u8>) -> Result<()> {
        let content = Content::EMPTY.extended(&body);
        // A suffix says what the file has already.
        let file =
            if name.suffix.is_empty() { format!("{name}{content}") } else { name.to_string() };
        body.splice(..0, encode_header(content.len, CLOSED));
        dir.replace(&file, &body).at(&dir.path().join(file))
    }

    /// Replaces a final segment by one with the same jobs, and under the same name.
    pub fn abridge(dir: &Files, name: &Name, body: Vec<u8>) -> Result<()> {
        let (file, len) = (dir.file(name), HEADER_BYTES + body.len() as u64);
        dir.replace(&file, &[encode_header(len, ABRIDGED), body].concat())
            .at(&dir.path().join(file))
    }

    pub fn bytes(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
        self.file.read(range.start, &mut bytes, Cached).at(&self.path).map(|()| bytes)
    }

    /// The first records of the range, as many as are worth holding in memory.
    pub fn next_records(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = self.bytes(range.start..range.end.min(range.start + SCAN_BYTES))?;
        let end = frames::intact_prefix(&bytes, unframe).last().map(|(place, _)| place.end);
        bytes.truncate(end.ok_or_else(|| self.damaged(range.start))?);
        Ok(bytes)
    }

    pub fn header(&self) -> Result<Header> {
        let mut bytes = [0; HEADER_BYTES as usize];
        match self.file.read(0, &mut bytes, Cached) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(self.cut_short(0)),
            read => read.at(&self.path),
        }?;
        let fields = checksum::verify(&bytes, crc32_le).filter(|fields| fields.starts_with(MAGIC));
        let fields = fields.ok_or_else(|| self.damaged(0))?;
        if fields[7] != VERSION {
            return Err(self.unreadable(format!("version {}", fields[7])));
        }
        let synced = u64::from_le_bytes(fields[8..16].try_into().expect("8 bytes"));
        let named = self.content.filter(|_| fields[16] != ABRIDGED).map_or(0, |it| it.len);
        Ok(Header { synced: synced.max(named), closed: fields[16] != 0 })
    }

    pub fn extent(&self) -> Result<Extent> {
        Extent::whole(&*self.file).at(&self.path)
    }

    pub fn begins_with(&self, earlier: Extent) -> bool {
        Extent::up_to(&*self.file, earlier.size).is_ok_and(|it| it == earlier)
    }

    pub fn set_header(&self, header: Header) -> Result<()> {
        self.file
            .write(0, &encode_header(header.synced, header.closed.into()), Cached)
            .at(&self.path)
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync().at(&self.path)?;
        #[cfg(test)]
        super::tests::note_sync(&self.path);
        Ok(())
    }

    pub fn scan(&self, from: u64, header: Header) -> Result<Scan> {
        let mut records = Vec::new();
        let scan = self.visit(from, header, |at, record| records.push((at, record)))?;
        Ok(Scan { records, ..scan })
    }

    /// A scan that hands each record over, and keeps none.
    pub fn visit(
        &self,
        from: u64,
        header: Header,
        mut take: impl FnMut(u64, Record),
    ) -> Result<Scan> {
        let (len, mut end, mut bytes) = (self.file.size().at(&self.path)?, from, Vec::new());
        loop {
            let (start, rest) = (end, len.checked_sub(end).ok_or_else(|| self.damaged(len))?);
            bytes.resize(rest.min(SCAN_BYTES) as usize, 0);
            self.file.read(start, &mut bytes, Cached).at(&self.path)?;
            for (place, body) in frames::intact_prefix(&bytes, unframe) {
                take(end, self.decode(body)?);
                end = start + place.end as u64;
            }
            if end == start || rest <= SCAN_BYTES {
                break;
            }
        }
        if len < header.synced.min(self.named_len()) {
            return Err(self.cut_short(end));
        } else if end < header.synced {
            return Err(self.damaged(end));
        }
        Ok(Scan { records: Vec::new(), end, is_torn: end < len })
    }

    pub fn read(&self, offset: u64) -> Result<Record> {
        let mut bytes = vec![0; USUAL_RECORD_BYTES];
        if self.file.read(offset, &mut bytes, Cached).is_ok()
            && let Some((body, _)) = unframe(0, &bytes)
        {
            return self.decode(body);
        }
        self.file
            .read(offset, &mut bytes[..FRAME_BYTES], Cached)
            .map_err(|_| self.damaged(offset))?;
        bytes.resize(FRAME_BYTES + body_len(&bytes).ok_or_else(|| self.damaged(offset))?, 0);
        self.file.read(offset, &mut bytes, Cached).map_err(|_| self.damaged(offset))?;
        self.decode(unframe(0, &bytes).ok_or_else(|| self.damaged(offset))?.0)
    }

    /// Every record in its `bytes` that is whole, wherever it lies, and the number of bytes between them.
    pub fn salvage(&self, bytes: &[u8]) -> Result<(Vec<Record>, u64)> {
        let log = bytes.get(HEADER_BYTES as usize..).unwrap_or_default();
        let (mut records, mut lost) = (Vec::new(), log.len() as u64);
        for (place, body) in frames::salvage(log, unframe) {
            records.push(self.decode(body)?);
            lost -= place.len() as u64;
        }
        let promised = self.header().map(|header| header.synced).unwrap_or_else(|_| {
            // Without the header, nothing may say how much more there was.
            lost += HEADER_BYTES;
            self.named_len()
        });
        Ok((records, lost + promised.saturating_sub(HEADER_BYTES + log.len() as u64)))
    }

    /// For a reader whose offsets are those of another file with this name.
    pub fn replaced(&self) -> Error {
        let problem = "it was replaced while in use; try again".into();
        Error::BadFile { path: self.path.clone(), problem }
    }

    fn decode(&self, body: &[u8]) -> Result<Record> {
        codec::decode(body).map_err(|error| self.unreadable(error.to_string()))
    }

    pub fn damaged(&self, offset: u64) -> Error {
        Error::Damaged { path: self.path.clone(), offset }
    }

    /// A copy that broke off is newer than the whole file, and so would be put over it.
    fn cut_short(&self, offset: u64) -> Error {
        self.file.date_back();
        self.damaged(offset)
    }

    fn unreadable(&self, what: String) -> Error {
        Error::BadFile {
            path: self.path.clone(),
            problem: format!("a newer sealrun wrote it ({what})"),
        }
    }
}

impl Framed {
    pub fn with_capacity(bytes: u64) -> Self {
        Self(Vec::with_capacity(bytes as usize))
    }

    pub fn add(&mut self, records: &[Record]) {
        records.iter().for_each(|record| frame(record, &mut self.0));
    }
}

impl Extent {
    pub fn of(dir: &Files, name: &Name) -> Result<Self> {
        dir.with(name, |file| Self::whole(&*dir.open(file)?)).at(&dir.path().join(dir.file(name)))
    }

    fn whole(file: &dyn OpenFile) -> io::Result<Self> {
        Self::up_to(file, file.size()?)
    }

    pub fn up_to(file: &dyn OpenFile, size: u64) -> io::Result<Self> {
        let len = size.saturating_sub(HEADER_BYTES).min(MARK_BYTES);
        let bytes = &mut [0; MARK_BYTES as usize][..len as usize];
        file.read(size - len, bytes, Cached).map(|()| Self { size, mark: crc32(&[bytes]) })
    }
}

impl fmt::Display for Extent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{:08x}", self.size, self.mark)
    }
}

fn encode_header(synced: u64, state: u8) -> Vec<u8> {
    checksum::append([MAGIC, &[VERSION][..], &synced.to_le_bytes(), &[state]].concat(), crc32_le)
}

pub fn is_abridged(file: &[u8]) -> bool {
    file.get(16) == Some(&ABRIDGED)
}

/// Those that abridging leaves as they are.
pub fn vital_records(file: &[u8]) -> HashSet<&[u8]> {
    let records =
        frames::intact_prefix(file.get(HEADER_BYTES as usize..).unwrap_or_default(), unframe);
    let is_vital = |body: &&[u8]| codec::decode(body).ok().as_ref().is_none_or(Record::is_vital);
    records.map(|(_, body)| body).filter(is_vital).collect()
}

pub fn frames(records: &[Record]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(8192);
    records.iter().for_each(|record| frame(record, &mut bytes));
    bytes
}

pub fn frame(record: &Record, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.extend([0; FRAME_BYTES]);
    bytes.push(codec::VERSION);
    codec::append(record, bytes);
    let (frame, body) = bytes[start..].split_at_mut(FRAME_BYTES);
    frame[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    frame[4..].copy_from_slice(&checksum(body));
}

fn unframe(_offset: usize, bytes: &[u8]) -> Option<(&[u8], usize)> {
    let body = bytes.get(FRAME_BYTES..FRAME_BYTES + body_len(bytes)?)?;
    (bytes[4..FRAME_BYTES] == checksum(body)).then_some((body, FRAME_BYTES + body.len()))
}

/// No record is larger than the message that it travels in.
fn body_len(bytes: &[u8]) -> Option<usize> {
    let len = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    (1..=MAX_MESSAGE_BYTES).contains(&len).then_some(len)
}

fn checksum(body: &[u8]) -> [u8; 4] {
    crc32(&[&(body.len() as u32).to_le_bytes(), body]).to_le_bytes()
}
