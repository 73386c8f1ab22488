//! The head of an archive, and where it puts each member's contents.

use super::link::stays_inside;
use crate::Error;
use bytes::Bytes;
use sealrun_protocol::{
    Hash,
    limits::{CHUNK_BYTES, MAX_TREE_BYTES},
};
use sealrun_storage::direct::BLOCK_BYTES;
use std::{borrow::Cow, collections::BTreeMap, ops::Range, path::Path, time::SystemTime};

const PLAIN_VERSION: u8 = 1;
/// Adds a rank and a target to each entry. It is used only where one is needed.
const DETAILED_VERSION: u8 = 2;
/// The most that an entry takes in a listing, apart from its path and its target.
pub(super) const ENTRY_BYTES: usize = 17;
const DETAIL_BYTES: usize = 6;
/// These two bound the memory of a reader. They are enough for a million files and their folders.
pub(super) const MAX_LISTING_BYTES: usize = 128 << 20;
pub(super) const MAX_ENTRIES: usize = 1_250_000;
pub(super) const MAX_PATH_BYTES: usize = 4095;
pub(super) const MAX_NAME_BYTES: usize = 255;
/// A member of this size starts on a block boundary, which direct I/O needs.
const ALIGNED_FROM_BYTES: u64 = 1 << 20;
pub(super) const STREAM_NAMES: [&str; 2] = ["stdout", "stderr"];
const TOO_LONG: &str = "the listing is too long";
const BAD_ORDER: &str = "the files' order in time has gaps or repeats";

/// A file, folder or link in an archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Relative, with `/` between names. It need not be UTF-8, or safe to print.
    pub path: Bytes,
    pub kind: Kind,
    pub len: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Folder = 0,
    File = 1,
    /// A file that its owner may execute.
    Program = 2,
    /// A symbolic link to a place inside the archive.
    Link = 3,
}

/// An entry as it is found on a disk.
#[derive(Clone, Debug)]
pub struct Found {
    pub entry: Entry,
    /// Of a link.
    pub target: Vec<u8>,
    /// Of a file. Only the order of these times is kept.
    pub modified: Option<SystemTime>,
}

/// An entry as it is written in a listing or a page.
#[derive(Clone, Copy)]
pub(super) struct Line<'a> {
    pub kind: Kind,
    pub len: u64,
    pub path: &'a [u8],
    /// How many files come before this one in time. It is 0 for a folder or link.
    pub rank: u32,
    pub target: &'a [u8],
}

pub struct Header {
    pub listing_len: u32,
    pub streams: [u64; 2],
}

/// A checked listing. Its *members* are the two streams and then the entries.
#[derive(Debug)]
pub struct Manifest {
    /// The head, and then the marks of a tree's chunks if they are known. Paths are slices of it.
    pub(super) bytes: Bytes,
    head_len: usize,
    members: Vec<Entry>,
    /// Of the entries.
    ranks: Vec<u32>,
    /// Of the members that are links.
    targets: BTreeMap<usize, Bytes>,
    /// Of each member's contents.
    starts: Vec<u64>,
}

/// Writes a head one entry at a time.
pub(super) struct HeadWriter {
    /// In the detailed version, after room for the header.
    bytes: Vec<u8>,
    files: u32,
    needs_details: bool,
    /// It keeps to the limits of a reader.
    is_bounded: bool,
}

/// The start of a chunk's hash, by which to tell a person which file has changed.
pub(super) type Mark = [u8; 4];

/// Where a stretch of the archive meets a member.
pub(super) struct Overlap {
    pub member: usize,
    /// In the member.
    pub offset: u64,
    /// In the stretch.
    pub part: Range<usize>,
}

impl Entry {
    /// For showing. Only Linux can hold every path: see [`Saved`](crate::Saved).
    pub fn as_path(&self) -> Cow<'_, Path> {
        crate::os::native_path(&self.path)
    }

    pub(super) fn line<'a>(&'a self, rank: u32, target: &'a [u8]) -> Line<'a> {
        Line { kind: self.kind, len: self.len, path: &self.path, rank, target }
    }
}

impl Kind {
    pub fn is_file(self) -> bool {
        matches!(self, Self::File | Self::Program)
    }
}

impl Found {
    pub fn link(path: Vec<u8>, target: Vec<u8>) -> Self {
        Self { target, ..Entry { path: path.into(), kind: Kind::Link, len: 0 }.into() }
    }
}

impl From<Entry> for Found {
    fn from(entry: Entry) -> Self {
        Self { entry, target: Vec::new(), modified: None }
    }
}

impl<'a> Line<'a> {
    pub fn encode(&self, is_detailed: bool, bytes: &mut Vec<u8>) {
        bytes.push(self.kind as u8);
        bytes.extend(self.len.to_be_bytes());
        put_path(bytes, self.path);
        if is_detailed {
            bytes.extend(self.rank.to_be_bytes());
            put_path(bytes, self.target);
        }
    }

    pub fn decode(is_detailed: bool, bytes: &mut &'a [u8]) -> Option<Self> {
        let kinds = [Kind::Folder, Kind::File, Kind::Program, Kind::Link];
        let kind = *kinds.get(take::<1>(bytes)?[0] as usize)?;
        let (len, path) = (u64::from_be_bytes(take(bytes)?), take_path(bytes)?);
        let (rank, target) = match is_detailed {
            true => (u32::from_be_bytes(take(bytes)?), take_path(bytes)?),
            false => Default::default(),
        };
        Some(Self { kind, len, path, rank, target })
    }

    /// Its last name is plain and its parent is a listed folder, so no path can leave the root.
    fn check(&self, earlier: &[Entry]) -> Result<(), Error> {
        let Self { kind, len, path, target, .. } = *self;
        let is_folder =
            |path| find(earlier, path).is_some_and(|at| earlier[at].kind == Kind::Folder);
        let (parent, name) = split(path);
        Err(Error::Malformed(if earlier.last().is_some_and(|last| *last.path >= *path) {
            "paths are repeated or out of order"
        } else if matches!(name, b"" | b"." | b"..") || name.contains(&0) {
            "a path is not a plain relative path"
        } else if name.len() > MAX_NAME_BYTES || path.len().max(target.len()) > MAX_PATH_BYTES {
            "a path is too long"
        } else if !parent.is_none_or(is_folder) {
            "a path's folder is not listed"
        } else if !kind.is_file() && len != 0 {
            "a folder or link has contents"
        } else if kind != Kind::Link && !target.is_empty() {
            "a file or folder has a target"
        } else if kind == Kind::Link && !stays_inside(path, target) {
            "a link may lead outside"
        } else {
            return Ok(());
        }))
    }
}

impl Default for HeadWriter {
    fn default() -> Self {
        Self { bytes: vec![0; Header::BYTES], files: 0, needs_details: false, is_bounded: true }
    }
}

impl HeadWriter {
    pub fn push(&mut self, line: Line) -> Result<(), Error> {
        if line.path.len().max(line.target.len()) > MAX_PATH_BYTES {
            return Err(Error::Malformed("a path is too long"));
        } else if self.is_bounded
            && self.bytes.len() > MAX_LISTING_BYTES + MAX_ENTRIES * DETAIL_BYTES
        {
            return Err(Error::Malformed(TOO_LONG));
        }
        let plain_rank = if line.kind.is_file() { self.files } else { 0 };
        self.needs_details |= line.rank != plain_rank || !line.target.is_empty();
        self.files += u32::from(line.kind.is_file());
        line.encode(true, &mut self.bytes);
        Ok(())
    }

    pub fn lines(&self) -> impl Iterator<Item = Line<'_>> {
        let mut rest = &self.bytes[Header::BYTES..];
        std::iter::from_fn(move || Line::decode(true, &mut rest))
    }

    pub fn finish(mut self, streams: [u64; 2], marks: &[Mark]) -> Result<Manifest, Error> {
        if !self.needs_details {
            self.drop_details();
        }
        let header = Header { listing_len: (self.bytes.len() - Header::BYTES) as u32, streams };
        self.bytes[..Header::BYTES].copy_from_slice(&header.encode());
        self.bytes[0] = if self.needs_details { DETAILED_VERSION } else { PLAIN_VERSION };
        self.bytes.extend(marks.as_flattened());
        if self.is_bounded {
            return Manifest::parse(self.bytes.into());
        }
        Manifest::checked(self.bytes.into(), header, usize::MAX)
    }

    fn drop_details(&mut self) {
        let (mut from, mut to) = (Header::BYTES, Header::BYTES);
        while let Some(line) = Line::decode(true, &mut &self.bytes[from..]) {
            let len = ENTRY_BYTES - DETAIL_BYTES + line.path.len();
            self.bytes.copy_within(from..from + len, to);
            (from, to) = (from + len + DETAIL_BYTES, to + len);
        }
        self.bytes.truncate(to);
    }
}

impl Header {
    pub const BYTES: usize = 21;

    pub fn encode(&self) -> [u8; Self::BYTES] {
        let mut bytes = [PLAIN_VERSION; Self::BYTES];
        bytes[1..5].copy_from_slice(&self.listing_len.to_be_bytes());
        bytes[5..13].copy_from_slice(&self.streams[0].to_be_bytes());
        bytes[13..].copy_from_slice(&self.streams[1].to_be_bytes());
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, Error> {
        let bytes = &mut bytes;
        let is_known = |version| matches!(version, PLAIN_VERSION | DETAILED_VERSION);
        if let Some([version]) = take(bytes).filter(|&[version]| !is_known(version)) {
            return Err(Error::Version(version));
        }
        let (Some(listing), Some(stdout), Some(stderr)) = (take(bytes), take(bytes), take(bytes))
        else {
            return Err(Error::Malformed("the header is cut short"));
        };
        let listing_len = u32::from_be_bytes(listing);
        if listing_len as usize > MAX_LISTING_BYTES {
            return Err(Error::Malformed(TOO_LONG));
        }
        Ok(Self { listing_len, streams: [stdout, stderr].map(u64::from_be_bytes) })
    }

    pub fn manifest_len(&self) -> usize {
        Self::BYTES + self.listing_len as usize
    }
}

impl Manifest {
    /// `found` must be sorted by path.
    pub fn new(streams: [u64; 2], found: Vec<impl Into<Found>>) -> Result<Self, Error> {
        Self::written(HeadWriter::default(), streams, found)
    }

    /// Likewise for one that is never sent, whose listing may be longer than a reader allows.
    pub(crate) fn local(found: Vec<Found>) -> Result<Self, Error> {
        Self::written(HeadWriter { is_bounded: false, ..Default::default() }, [0, 0], found)
    }

    fn written(
        mut writer: HeadWriter,
        streams: [u64; 2],
        found: Vec<impl Into<Found>>,
    ) -> Result<Self, Error> {
        let found: Vec<Found> = found.into_iter().map(Into::into).collect();
        let mut order =
            Vec::from_iter((0..found.len()).filter(|&at| found[at].entry.kind.is_file()));
        order.sort_by_key(|&at| found[at].modified);
        let mut ranks = vec![0; found.len()];
        (0..).zip(order).for_each(|(rank, at)| ranks[at] = rank);
        // Growing would hold a million names twice.
        let lens = found.iter().map(|it| ENTRY_BYTES + it.entry.path.len() + it.target.len());
        writer.bytes.reserve_exact(lens.sum());
        for (Found { entry, target, .. }, rank) in found.into_iter().zip(ranks) {
            writer.push(entry.line(rank, &target))?;
        }
        writer.finish(streams, &[])
    }

    pub(super) fn parse(bytes: Bytes) -> Result<Self, Error> {
        let header = Header::decode(&bytes)?;
        Self::checked(bytes, header, MAX_ENTRIES)
    }

    /// Everything that is packed or read passes these checks.
    fn checked(bytes: Bytes, header: Header, max_entries: usize) -> Result<Self, Error> {
        let (head_len, is_detailed) = (header.manifest_len(), bytes[0] == DETAILED_VERSION);
        let cut = Error::Malformed("the listing is cut short");
        let mut listing = bytes.get(Header::BYTES..head_len).ok_or(cut)?;
        let stream = |len| Entry { path: Bytes::new(), kind: Kind::File, len };
        let mut members = Vec::from(header.streams.map(stream));
        let (mut ranks, mut targets, mut file_ranks) = (Vec::new(), BTreeMap::new(), Vec::new());
        while !listing.is_empty() {
            let line = Line::decode(is_detailed, &mut listing);
            let mut line = line.ok_or(Error::Malformed("a bad entry"))?;
            line.check(&members[STREAM_NAMES.len()..])?;
            if ranks.len() == max_entries {
                return Err(Error::Malformed(TOO_LONG));
            }
            if line.kind.is_file() {
                line.rank = if is_detailed { line.rank } else { file_ranks.len() as u32 };
                file_ranks.push(line.rank);
            } else if line.rank != 0 {
                return Err(Error::Malformed(BAD_ORDER));
            } else if line.kind == Kind::Link {
                targets.insert(members.len(), bytes.slice_ref(line.target));
            }
            ranks.push(line.rank);
            members.push(Entry {
                path: bytes.slice_ref(line.path),
                kind: line.kind,
                len: line.len,
            });
        }
        let needs_details = !targets.is_empty() || !file_ranks.is_sorted();
        file_ranks.sort_unstable();
        if (0..).zip(file_ranks).any(|(place, rank)| place != rank) {
            return Err(Error::Malformed(BAD_ORDER));
        } else if is_detailed && !needs_details {
            return Err(Error::Malformed("its version is higher than it needs"));
        }
        for (stream, name) in STREAM_NAMES.into_iter().enumerate() {
            members[stream].path = free_name(name, &members[STREAM_NAMES.len()..]).into();
        }
        let starts = starts(head_len as u64, &members)?;
        Ok(Self { bytes, head_len, members, ranks, targets, starts })
    }

    /// `bytes` begins an archive of `len` bytes, and reaches at least the end of its listing.
    pub fn decode(bytes: &[u8], len: u64) -> Result<Self, Error> {
        let head_len = Header::decode(bytes)?.manifest_len().min(bytes.len());
        Self::decode_marked(&bytes[..head_len], len)
    }

    /// Takes what follows the listing for marks.
    pub(super) fn decode_marked(bytes: &[u8], len: u64) -> Result<Self, Error> {
        let manifest = Self::parse(Bytes::copy_from_slice(bytes))?;
        let adds_up = manifest.len() == len;
        adds_up.then_some(manifest).ok_or(Error::Malformed("the lengths do not add up"))
    }

    /// The header and the listing, as [`Self::decode`] takes them.
    pub fn head(&self) -> &[u8] {
        &self.bytes[..self.head_len]
    }

    /// Of the whole archive.
    #[expect(clippy::len_without_is_empty, reason = "an archive always has a header")]
    pub fn len(&self) -> u64 {
        self.span(self.members.len() - 1).end
    }

    pub fn streams(&self) -> [Range<u64>; 2] {
        [self.span(0), self.span(1)]
    }

    pub fn files(&self) -> &[Entry] {
        &self.members[STREAM_NAMES.len()..]
    }

    pub fn into_files(mut self) -> Vec<Entry> {
        self.members.split_off(STREAM_NAMES.len())
    }

    /// The streams, under the names that they are saved as, and then the entries.
    pub fn members(&self) -> &[Entry] {
        &self.members
    }

    /// The streams count as files, under the names that they are saved as.
    pub fn member_at(&self, path: &[u8]) -> Option<usize> {
        let (streams, files) = self.members.split_at(STREAM_NAMES.len());
        let stream = || streams.iter().position(|it| it.path == path);
        find(files, path).map(|at| at + streams.len()).or_else(stream)
    }

    /// The last member whose contents begin no later than this byte of the archive.
    pub fn member_with(&self, offset: u64) -> usize {
        self.starts.partition_point(|&start| start <= offset).saturating_sub(1)
    }

    /// Where a member's contents are in the archive.
    pub fn span(&self, member: usize) -> Range<u64> {
        self.starts[member]..self.starts[member] + self.members[member].len
    }

    /// Where each chunk of a tree with this listing is in the archive.
    pub fn chunks(&self) -> impl Iterator<Item = Range<u64>> {
        (0..self.members.len()).flat_map(|member| self.chunks_of(member))
    }

    pub fn chunks_of(&self, member: usize) -> impl Iterator<Item = Range<u64>> + use<> {
        let Range { start, end } = self.span(member);
        (start..end).step_by(CHUNK_BYTES).map(move |at| at..end.min(at + CHUNK_BYTES as u64))
    }

    /// How many files come before this member in time. `None` for a stream.
    pub(super) fn rank(&self, member: usize) -> Option<u32> {
        self.ranks.get(member.checked_sub(STREAM_NAMES.len())?).copied()
    }

    /// Empty unless the member is a link.
    pub(super) fn target(&self, member: usize) -> &[u8] {
        self.targets.get(&member).map_or(&[], |target| target)
    }

    pub(super) fn marks(&self) -> &[Mark] {
        self.bytes[self.head_len..].as_chunks().0
    }

    /// Rebuilds a stretch of the archive. `read` fills a buffer from an offset in a member.
    pub(super) fn assemble(
        &self,
        bytes: &mut [u8],
        offset: u64,
        mut read: impl FnMut(usize, &mut [u8], u64) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let head = self.head().get(offset as usize..).unwrap_or_default();
        let mut filled = head.len().min(bytes.len());
        bytes[..filled].copy_from_slice(&head[..filled]);
        for Overlap { member, offset, part } in self.overlaps(offset, bytes.len()) {
            bytes[filled..part.start].fill(0);
            filled = part.end;
            read(member, &mut bytes[part], offset)?;
        }
        bytes[filled..].fill(0);
        Ok(())
    }

    pub(super) fn overlaps(&self, start: u64, len: usize) -> impl Iterator<Item = Overlap> {
        let end = start + len as u64;
        (self.member_with(start)..self.members.len())
            .map(|member| (member, self.span(member)))
            .take_while(move |(_, span)| span.start < end)
            .filter(move |(_, span)| !span.is_empty() && span.end > start)
            .map(move |(member, span)| {
                let (from, to) = (span.start.max(start), span.end.min(end));
                let part = (from - start) as usize..(to - start) as usize;
                Overlap { member, offset: from - span.start, part }
            })
    }
}

/// Contents of this length start at a multiple of this, in an archive and in a segment.
pub fn alignment_of(len: u64) -> u32 {
    if len >= ALIGNED_FROM_BYTES { BLOCK_BYTES as u32 } else { 1 }
}

pub(super) fn mark_of(hash: Hash) -> Mark {
    *hash.0.first_chunk().expect("a digest is longer")
}

pub(super) fn find(files: &[Entry], path: &[u8]) -> Option<usize> {
    files.binary_search_by(|entry| entry.path[..].cmp(path)).ok()
}

/// `name`, with as many underscores added as keep it apart from the task's own files.
pub(super) fn free_name(name: &str, files: &[Entry]) -> Vec<u8> {
    let mut name = name.as_bytes().to_vec();
    while find(files, &name).is_some() {
        name.push(b'_');
    }
    name
}

/// The folder part of a path, if it has one, and its last name.
pub(super) fn split(path: &[u8]) -> (Option<&[u8]>, &[u8]) {
    match path.iter().rposition(|&byte| byte == b'/') {
        Some(slash) => (Some(&path[..slash]), &path[slash + 1..]),
        None => (None, path),
    }
}

/// Where each member's contents begin, after a head of `end` bytes.
fn starts(mut end: u64, members: &[Entry]) -> Result<Vec<u64>, Error> {
    let place = |member: &Entry| {
        let start = end.next_multiple_of(alignment_of(member.len).into());
        end = start.saturating_add(member.len);
        (end <= MAX_TREE_BYTES)
            .then_some(start)
            .ok_or(Error::Malformed("the contents are too large"))
    };
    members.iter().map(place).collect()
}

pub(super) fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

pub(super) fn take_path<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = u16::from_be_bytes(take(bytes)?);
    bytes.split_off(..len as usize)
}

pub(super) fn put_path(bytes: &mut Vec<u8>, path: &[u8]) {
    bytes.extend((path.len() as u16).to_be_bytes());
    bytes.extend(path);
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::path::Component;

    fn entry() -> impl Strategy<Value = Entry> {
        let kind = prop::sample::select(vec![Kind::Folder, Kind::Folder, Kind::File]);
        let len = prop::sample::select(vec![0, 0, 0, 3, 1 << 20, u64::MAX]);
        ("[a./\\x00]{0,3}", kind, len).prop_map(|(path, kind, len)| Entry {
            path: path.into(),
            kind,
            len,
        })
    }

    #[test]
    fn paths_that_could_leave_the_folder_are_refused() {
        let folder = |path: &'static str| Entry { path: path.into(), kind: Kind::Folder, len: 0 };
        for paths in [&[".."][..], &["/etc"], &["", "/etc"], &["a", "a/.."], &["a/b"], &["a", "a"]]
        {
            let result = Manifest::new([0, 0], Vec::from_iter(paths.iter().copied().map(folder)));
            assert!(matches!(result, Err(Error::Malformed(_))), "{paths:?}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn whatever_decodes_is_canonical_and_stays_inside(
            mut files in prop::collection::vec(entry(), 0..3),
            damage in prop::option::of(any::<(prop::sample::Index, u8)>()),
        ) {
            files.sort_by(|a, b| a.path.cmp(&b.path));
            let Ok(packed) = Manifest::new([5, 0], files) else { return Ok(()) };
            let mut head = packed.head().to_vec();
            if let Some((at, byte)) = damage {
                *at.get_mut(&mut head) = byte;
            }
            match Manifest::decode(&head, packed.len()) {
                Ok(read) => {
                    prop_assert!(head.starts_with(read.head()));
                    let paths = Vec::from_iter(read.files().iter().map(Entry::as_path));
                    let mut parts = paths.iter().flat_map(|path| path.components());
                    prop_assert!(parts.all(|part| matches!(part, Component::Normal(_))));
                }
                Err(_) => prop_assert_ne!(head, packed.head()),
            }
        }
    }
}
