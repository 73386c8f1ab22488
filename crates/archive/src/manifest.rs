//! The head of an archive, and where it puts each member's contents.

use super::link::stays_inside;
use crate::Error;
use sealrun_protocol::limits::MAX_PAYLOAD_BYTES;
use sealrun_storage::direct::BLOCK_BYTES;
use std::{borrow::Cow, ops::Range, path::Path, time::SystemTime};

const PLAIN_VERSION: u8 = 1;
/// Adds a [`Detail`] to each entry. It is used only where one is needed.
const DETAILED_VERSION: u8 = 2;
/// Bounds the memory of a reader. It is enough for some 300,000 files.
pub(super) const MAX_LISTING_BYTES: usize = 16 << 20;
pub(super) const MAX_PATH_BYTES: usize = 4095;
pub(super) const MAX_NAME_BYTES: usize = 255;
/// A member of this size starts on a block boundary, which direct I/O needs.
const ALIGNED_FROM_BYTES: u64 = 1 << 20;
pub(super) const STREAM_NAMES: [&str; 2] = ["stdout", "stderr"];

/// A file, folder or link in an archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Relative, with `/` between names. It need not be UTF-8, or safe to print.
    pub path: Vec<u8>,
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

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Detail {
    /// How many files come before this one in time. It is 0 for a folder or link.
    pub rank: u32,
    pub target: Vec<u8>,
}

pub struct Header {
    pub listing_len: u32,
    pub streams: [u64; 2],
}

/// A checked listing. Its *members* are the two streams and then the entries.
#[derive(Debug)]
pub struct Manifest {
    /// The header and the listing, encoded.
    head: Vec<u8>,
    members: Vec<Entry>,
    /// Of the entries.
    details: Vec<Detail>,
    spans: Vec<Range<u64>>,
}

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

    fn decode(listing: &mut &[u8]) -> Option<Self> {
        let kinds = [Kind::Folder, Kind::File, Kind::Program, Kind::Link];
        let kind = *kinds.get(take::<1>(listing)?[0] as usize)?;
        let len = u64::from_be_bytes(take(listing)?);
        Some(Self { path: take_path(listing)?, kind, len })
    }
}

impl Kind {
    pub fn is_file(self) -> bool {
        matches!(self, Self::File | Self::Program)
    }
}

impl Found {
    pub fn link(path: Vec<u8>, target: Vec<u8>) -> Self {
        Self { target, ..Entry { path, kind: Kind::Link, len: 0 }.into() }
    }
}

impl From<Entry> for Found {
    fn from(entry: Entry) -> Self {
        Self { entry, target: Vec::new(), modified: None }
    }
}

impl Detail {
    fn decode(listing: &mut &[u8]) -> Option<Self> {
        Some(Self { rank: u32::from_be_bytes(take(listing)?), target: take_path(listing)? })
    }

    /// Ranks the files by `time`, and then by path.
    fn ranked<T: Ord>(files: &[Entry], time: impl Fn(usize) -> T) -> Vec<Self> {
        let mut order = Vec::from_iter((0..files.len()).filter(|&at| files[at].kind.is_file()));
        order.sort_by_key(|&at| time(at));
        let mut details = vec![Self::default(); files.len()];
        (0..).zip(order).for_each(|(rank, at)| details[at].rank = rank);
        details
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
            return Err(Error::Malformed("the listing is too long"));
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
        let manifest = Self::local(streams, found)?;
        Header::decode(manifest.head()).map(|_| manifest)
    }

    /// Likewise for one that is never sent, whose listing may be longer than a reader allows.
    pub(crate) fn local(streams: [u64; 2], found: Vec<impl Into<Found>>) -> Result<Self, Error> {
        let (files, rest): (Vec<_>, Vec<_>) = found
            .into_iter()
            .map(Into::into)
            .map(|it| (it.entry, (it.modified, it.target)))
            .unzip();
        let mut details = Detail::ranked(&files, |at| rest[at].0);
        details.iter_mut().zip(rest).for_each(|(detail, (_, target))| detail.target = target);
        Self::checked(streams, files, details)
    }

    /// Everything that is packed or read passes these checks.
    fn checked(streams: [u64; 2], files: Vec<Entry>, details: Vec<Detail>) -> Result<Self, Error> {
        check(&files, &details)?;
        let is_detailed = details != Detail::ranked(&files, |_| ());
        let mut head = vec![0; Header::BYTES];
        for (entry, detail) in files.iter().zip(&details) {
            head.push(entry.kind as u8);
            head.extend(entry.len.to_be_bytes());
            put_path(&mut head, &entry.path);
            if is_detailed {
                head.extend(detail.rank.to_be_bytes());
                put_path(&mut head, &detail.target);
            }
        }
        let listing_len = head.len() - Header::BYTES;
        let header = Header { listing_len: listing_len.try_into().unwrap_or(u32::MAX), streams };
        head[..Header::BYTES].copy_from_slice(&header.encode());
        head[0] = if is_detailed { DETAILED_VERSION } else { PLAIN_VERSION };
        let streams = [0, 1].map(|stream| Entry {
            path: free_name(STREAM_NAMES[stream], &files),
            kind: Kind::File,
            len: streams[stream],
        });
        let members: Vec<Entry> = streams.into_iter().chain(files).collect();
        let mut end = head.len() as u64;
        let mut spans = Vec::with_capacity(members.len());
        for member in &members {
            let align = if member.len >= ALIGNED_FROM_BYTES { BLOCK_BYTES as u64 } else { 1 };
            let start = end.next_multiple_of(align);
            end = start.saturating_add(member.len);
            if end > MAX_PAYLOAD_BYTES {
                return Err(Error::Malformed("the contents are too large"));
            }
            spans.push(start..end);
        }
        Ok(Self { head, members, details, spans })
    }

    /// `bytes` begins an archive of `len` bytes, and reaches at least the end of its listing.
    pub fn decode(bytes: &[u8], len: u64) -> Result<Self, Error> {
        let header = Header::decode(bytes)?;
        let mut listing = bytes
            .get(Header::BYTES..header.manifest_len())
            .ok_or(Error::Malformed("the listing is cut short"))?;
        let (mut files, mut details, bad) = (Vec::new(), Vec::new(), "a bad entry");
        while !listing.is_empty() {
            files.push(Entry::decode(&mut listing).ok_or(Error::Malformed(bad))?);
            if bytes[0] == DETAILED_VERSION {
                details.push(Detail::decode(&mut listing).ok_or(Error::Malformed(bad))?);
            }
        }
        if bytes[0] == PLAIN_VERSION {
            details = Detail::ranked(&files, |_| ());
        }
        let manifest = Self::checked(header.streams, files, details)?;
        if !bytes.starts_with(&manifest.head) {
            return Err(Error::Malformed("its version is higher than it needs"));
        } else if manifest.len() != len {
            return Err(Error::Malformed("the lengths do not add up"));
        }
        Ok(manifest)
    }

    /// The header and the listing, as [`Self::decode`] takes them.
    pub fn head(&self) -> &[u8] {
        &self.head
    }

    /// Of the whole archive.
    #[expect(clippy::len_without_is_empty, reason = "an archive always has a header")]
    pub fn len(&self) -> u64 {
        self.spans.last().map_or(0, |span| span.end)
    }

    pub fn streams(&self) -> [Range<u64>; 2] {
        [self.spans[0].clone(), self.spans[1].clone()]
    }

    pub fn files(&self) -> &[Entry] {
        &self.members[STREAM_NAMES.len()..]
    }

    pub fn into_files(mut self) -> Vec<Entry> {
        self.members.split_off(STREAM_NAMES.len())
    }

    /// The streams, under the names that they are saved as, and then the entries.
    pub(super) fn members(&self) -> &[Entry] {
        &self.members
    }

    pub(super) fn span(&self, member: usize) -> Range<u64> {
        self.spans[member].clone()
    }

    /// `None` for a stream.
    pub(super) fn detail(&self, member: usize) -> Option<&Detail> {
        self.details.get(member.checked_sub(STREAM_NAMES.len())?)
    }

    /// Empty unless the member is a link.
    pub(super) fn target(&self, member: usize) -> &[u8] {
        self.detail(member).map_or(&[], |detail| &detail.target)
    }

    /// Rebuilds a stretch of the archive. `read` fills a buffer from an offset in a member.
    pub(super) fn assemble(
        &self,
        bytes: &mut [u8],
        offset: u64,
        mut read: impl FnMut(usize, &mut [u8], u64) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let head = self.head.get(offset as usize..).unwrap_or_default();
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
        let first = self.spans.partition_point(|span| span.end <= start);
        (first..)
            .zip(&self.spans[first..])
            .take_while(move |(_, span)| span.start < end)
            .filter(|(_, span)| !span.is_empty())
            .map(move |(member, span)| {
                let (from, to) = (span.start.max(start), span.end.min(end));
                let part = (from - start) as usize..(to - start) as usize;
                Overlap { member, offset: from - span.start, part }
            })
    }
}

pub(super) fn find(files: &[Entry], path: &[u8]) -> Option<usize> {
    files.binary_search_by(|entry| entry.path.as_slice().cmp(path)).ok()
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

/// Each last name is plain and each parent is a listed folder, so no path can leave the root.
fn check(files: &[Entry], details: &[Detail]) -> Result<(), Error> {
    if !files.is_sorted_by(|a, b| a.path < b.path) {
        return Err(Error::Malformed("paths are repeated or out of order"));
    }
    let is_folder = |path| find(files, path).is_some_and(|at| files[at].kind == Kind::Folder);
    let ranked = Detail::ranked(files, |at| details[at].rank);
    if ranked.iter().zip(details).any(|(ranked, detail)| ranked.rank != detail.rank) {
        return Err(Error::Malformed("the files' order in time has gaps or repeats"));
    }
    for (entry, Detail { target, .. }) in files.iter().zip(details) {
        let (parent, name) = split(&entry.path);
        if matches!(name, b"" | b"." | b"..") || name.contains(&0) {
            return Err(Error::Malformed("a path is not a plain relative path"));
        } else if name.len() > MAX_NAME_BYTES || entry.path.len().max(target.len()) > MAX_PATH_BYTES
        {
            return Err(Error::Malformed("a path is too long"));
        } else if !parent.is_none_or(is_folder) {
            return Err(Error::Malformed("a path's folder is not listed"));
        } else if !entry.kind.is_file() && entry.len != 0 {
            return Err(Error::Malformed("a folder or link has contents"));
        } else if entry.kind != Kind::Link && !target.is_empty() {
            return Err(Error::Malformed("a file or folder has a target"));
        } else if entry.kind == Kind::Link && !stays_inside(&entry.path, target) {
            return Err(Error::Malformed("a link may lead outside"));
        }
    }
    Ok(())
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

fn take_path(bytes: &mut &[u8]) -> Option<Vec<u8>> {
    let len = u16::from_be_bytes(take(bytes)?);
    bytes.split_off(..len as usize).map(Vec::from)
}

fn put_path(bytes: &mut Vec<u8>, path: &[u8]) {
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
        let folder = |path: &str| Entry { path: path.into(), kind: Kind::Folder, len: 0 };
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
            let mut head = packed.head.clone();
            if let Some((at, byte)) = damage {
                *at.get_mut(&mut head) = byte;
            }
            match Manifest::decode(&head, packed.len()) {
                Ok(read) => {
                    prop_assert!(head.starts_with(&read.head));
                    let paths = Vec::from_iter(read.files().iter().map(Entry::as_path));
                    let mut parts = paths.iter().flat_map(|path| path.components());
                    prop_assert!(parts.all(|part| matches!(part, Component::Normal(_))));
                }
                Err(_) => prop_assert_ne!(head, packed.head),
            }
        }
    }
}
