//! A job's folder, with `stdout`, `stderr` and `out/`, seen as the archive that it would make.
//!
//! No link in it is ever followed.

mod links;

use super::{
    folder::Folder,
    manifest::{
        ENTRY_BYTES, Entry, Found, Header, Kind, MAX_ENTRIES, MAX_LISTING_BYTES, MAX_PATH_BYTES,
        Manifest, Overlap, STREAM_NAMES,
    },
};
use crate::{At, Error};
use links::inner_target;
use rustix::{
    fs::{Mode, OFlags, SeekFrom, seek},
    io::Errno,
};
use sealrun_protocol::limits::MAX_TREE_BYTES;
use sealrun_storage::direct::BLOCK_BYTES;
use std::{
    collections::HashMap,
    ffi::OsStr,
    fs::{File, Permissions},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt, PermissionsExt},
    },
    path::{Path, PathBuf},
    sync::OnceLock,
};

/// How many entries of one sort a note names.
const NAMED: usize = 5;
const BLOCK: u64 = BLOCK_BYTES as u64;

pub struct Source {
    pub manifest: Manifest,
    /// Says what is not in the archive, and why.
    pub note: Option<String>,
    /// The folder has no byte that the archive lacks.
    pub is_whole: bool,
    root: PathBuf,
    /// The members that are each file with several names, by its inode. Found when first needed.
    shared: OnceLock<HashMap<u64, Vec<usize>>>,
}

/// Collects what fits in an archive.
struct Walk {
    found: Vec<Found>,
    listing_room: usize,
    content_room: u64,
    /// For the listing, the contents and their padding together.
    archive_room: u64,
    /// A block of zeros may be a hole that [`Source::release`] has made.
    is_hollow: bool,
    left_out: Names,
    outer_links: Names,
    /// FIFOs, sockets and devices, which hold no bytes.
    specials: Names,
}

#[derive(Default)]
struct Names {
    first: Vec<String>,
    count: usize,
}

impl Source {
    /// Takes at most `limit` bytes of contents. What can never be packed is named in the note. A
    /// fault that may pass is an error, so that nothing is left out for it.
    pub fn survey(root: &Path, limit: u64) -> Result<Self, Error> {
        Self::walk(root, limit, false, None)
    }

    /// Likewise, for a folder that has not got back all that it released. Copies fill holes in, so
    /// each file with a block of zeros is left out.
    pub fn survey_without_holes(root: &Path, limit: u64) -> Result<Self, Error> {
        Self::walk(root, limit, true, None)
    }

    /// The archive that the folder would make with these as its `stdout` and `stderr`. `None` if that
    /// would be longer than `most`, or would leave anything out.
    pub fn pack_small(
        root: &Path,
        streams: [&[u8]; 2],
        most: u64,
    ) -> Result<Option<Vec<u8>>, Error> {
        let source = Self::walk(root, most, false, Some(streams.map(|it| it.len() as u64)))?;
        if source.note.is_some() || source.manifest.len() > most {
            return Ok(None);
        }
        let mut bytes = vec![0; source.manifest.len() as usize];
        source.read_beside(&streams, &mut bytes, 0).map(|()| Some(bytes))
    }

    fn walk(
        root: &Path,
        limit: u64,
        is_hollow: bool,
        streams: Option<[u64; 2]>,
    ) -> Result<Self, Error> {
        let folder = Folder::open(root).at(root)?;
        let mut walk = Walk {
            found: Vec::new(),
            listing_room: MAX_LISTING_BYTES,
            content_room: limit,
            archive_room: MAX_TREE_BYTES - Header::BYTES as u64 - 2 * BLOCK,
            is_hollow,
            left_out: Names::default(),
            outer_links: Names::default(),
            specials: Names::default(),
        };
        let streams = streams.map_or_else(|| walk.streams(&folder), Ok).at(root)?;
        match folder.folder(b"out") {
            Ok(out) => walk.tree(&out).at(root)?,
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => walk.unreadable(b".", error).at(root)?,
        }
        let Walk { mut found, left_out, outer_links, specials, .. } = walk;
        found.sort_unstable_by(|a, b| a.entry.path.cmp(&b.entry.path));
        let is_whole = left_out.count == 0;
        let notes = [
            left_out.note("not delivered:"),
            outer_links.note("left out links that point outside the result:"),
            specials.note("left out:"),
        ];
        let note = notes.into_iter().flatten().reduce(|a, b| format!("{a}; {b}"));
        Ok(Self {
            manifest: Manifest::new(streams, found)?,
            note,
            is_whole,
            root: root.into(),
            shared: OnceLock::new(),
        })
    }

    /// The folder that once made an archive with this manifest.
    pub fn listed(root: &Path, manifest: Manifest) -> Self {
        Self { manifest, note: None, is_whole: true, root: root.into(), shared: OnceLock::new() }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// The members that are only another name for an earlier one. It opens every file.
    pub fn further_names(&self) -> Result<impl Iterator<Item = &Entry>, Error> {
        let shared = Folder::open(&self.root).and_then(|folder| self.find_shared(&folder));
        let further = shared.at(&self.root)?.into_values().flat_map(|it| it.into_iter().skip(1));
        Ok(further.map(|member| &self.manifest.members()[member]))
    }

    /// Whether an error of this type's calls is about what the task left, and so will not pass.
    pub fn is_lasting(error: &io::Error) -> bool {
        use Errno as E;
        Errno::from_io_error(error).is_none_or(|errno| {
            [
                E::ACCESS,
                E::PERM,
                E::NOENT,
                E::LOOP,
                E::NOTDIR,
                E::ISDIR,
                E::NXIO,
                E::NAMETOOLONG,
                E::OPNOTSUPP,
            ]
            .contains(&errno)
        })
    }

    pub fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<(), Error> {
        self.read_beside(&[], bytes, offset)
    }

    /// The first members are those `in_memory`.
    fn read_beside(&self, in_memory: &[&[u8]], bytes: &mut [u8], offset: u64) -> Result<(), Error> {
        let folder = Folder::open(&self.root).at(&self.root)?;
        // Fresh output is still in the page cache, so these reads are not direct.
        self.manifest.assemble(bytes, offset, |member, part, offset| {
            if let Some(held) = in_memory.get(member) {
                part.copy_from_slice(&held[offset as usize..][..part.len()]);
                return Ok(());
            }
            let path = self.path(member);
            let read = folder.read(&path).and_then(|file| file.read_exact_at(part, offset));
            read.at(self.root.join(OsStr::from_bytes(&path)))
        })
    }

    /// One call covers any number of files.
    pub fn sync(&self) -> Result<(), Error> {
        sealrun_storage::sync_file_system(&self.root).at(&self.root)
    }

    /// How many bytes from `offset` on have no blocks that [`Self::release`] can give back.
    pub fn pinned_bytes(&self, offset: u64) -> Result<u64, Error> {
        let mut pinned = 0;
        self.each_file(offset..self.manifest.len(), |folder, path, overlap| {
            let file = folder.read(path)?;
            let is_last = self.last_name(folder, &file, overlap.member)? == Some(overlap.member);
            let used = if is_last { file.metadata()?.blocks() * 512 } else { 0 };
            pinned += (overlap.part.len() as u64).saturating_sub(used);
            Ok(())
        })?;
        Ok(pinned)
    }

    /// Makes holes of this stretch of the archive. All before the stretch must be stored too.
    pub fn release(&self, stretch: Range<u64>) -> Result<(), Error> {
        self.each_file(stretch, |folder, path, Overlap { member, offset, part }| {
            let len = self.manifest.members()[member].len;
            if self.last_name(folder, &folder.read(path)?, member)? != Some(member) {
                return Ok(());
            }
            let (start, end) = (offset / BLOCK * BLOCK, offset + part.len() as u64);
            let end = if end == len { end.next_multiple_of(BLOCK) } else { end / BLOCK * BLOCK };
            if start < end { punch(&open_to_write(folder, path)?, start..end) } else { Ok(()) }
        })
    }

    /// Puts back a stretch of the archive, even if a power cut has taken its files. Does not sync.
    pub fn restore(&self, bytes: &[u8], offset: u64) -> Result<(), Error> {
        let stretch = offset..offset + bytes.len() as u64;
        self.each_file(stretch, |folder, path, Overlap { member, offset, part }| {
            for (slash, _) in path.iter().enumerate().filter(|(_, byte)| **byte == b'/') {
                match folder.make_folder(&path[..slash], true) {
                    Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                    _ => {}
                }
            }
            let file = folder.file(path, OFlags::CREATE, Mode::RUSR | Mode::WUSR)?;
            if !self.all_names(folder, &file, member)?.is_empty() {
                open_to_write(folder, path)?.write_all_at(&bytes[part], offset)?;
            }
            Ok(())
        })
    }

    /// Whether [`Self::restore`] would change a file that is there. If the folder `is_hollow`, holes
    /// and missing ends do not count. Otherwise its task made them.
    pub fn has_other_data(
        &self,
        bytes: &[u8],
        offset: u64,
        is_hollow: bool,
    ) -> Result<bool, Error> {
        let (stretch, mut differs) = (offset..offset + bytes.len() as u64, false);
        self.each_file(stretch, |folder, path, Overlap { offset, part, .. }| {
            let file = folder.read(path)?;
            let len = file.metadata()?.len().saturating_sub(offset).min(part.len() as u64);
            let mut found = vec![0; len as usize];
            file.read_exact_at(&mut found, offset)?;
            if !is_hollow {
                differs |= found != bytes[part];
                return Ok(());
            }
            let pairs = (offset..).zip(found.iter().zip(&bytes[part]));
            let mut next_data = 0;
            for (at, _) in pairs.filter(|(_, (own, new))| own != new) {
                if at >= next_data {
                    next_data = match seek(&file, SeekFrom::Data(at)) {
                        Err(Errno::NXIO) => break,
                        found => found?,
                    };
                }
                if at == next_data {
                    differs = true;
                    break;
                }
            }
            Ok(())
        })?;
        Ok(differs)
    }

    /// Deletes every file that [`Self::release`] may have made holes in.
    pub fn prune(&self) -> Result<(), Error> {
        self.each_file(0..self.manifest.len(), |folder, path, overlap| {
            if self.last_name(folder, &folder.read(path)?, overlap.member)?.is_some() {
                folder.remove_file(path)?;
            }
            Ok(())
        })
    }

    /// Skips the files for which `act` meets a lasting error.
    fn each_file(
        &self,
        stretch: Range<u64>,
        mut act: impl FnMut(&Folder, &[u8], Overlap) -> io::Result<()>,
    ) -> Result<(), Error> {
        let folder = match Folder::open(&self.root) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            folder => folder.at(&self.root)?,
        };
        let len = (stretch.end - stretch.start) as usize;
        self.manifest.overlaps(stretch.start, len).try_for_each(|overlap| {
            let path = self.path(overlap.member);
            match act(&folder, &path, overlap) {
                Err(error) if Self::is_lasting(&error) => Ok(()),
                result => result.at(self.root.join(OsStr::from_bytes(&path))),
            }
        })
    }

    /// The last member that is this file, if the archive has all of it under each of its names.
    fn last_name(&self, folder: &Folder, file: &File, member: usize) -> io::Result<Option<usize>> {
        let (names, len) = (self.all_names(folder, file, member)?, file.metadata()?.len());
        let is_whole = names.iter().all(|&name| self.manifest.members()[name].len == len);
        Ok(names.last().copied().filter(|_| is_whole))
    }

    /// The members that are this file. There are none if a name outside the archive leads to it.
    fn all_names(&self, folder: &Folder, file: &File, member: usize) -> io::Result<Vec<usize>> {
        let metadata = file.metadata()?;
        if metadata.nlink() == 1 {
            return Ok(vec![member]);
        }
        if self.shared.get().is_none() {
            _ = self.shared.set(self.find_shared(folder)?);
        }
        let names = self.shared.get().and_then(|shared| shared.get(&metadata.ino()));
        Ok(names.filter(|it| it.len() as u64 >= metadata.nlink()).cloned().unwrap_or_default())
    }

    fn find_shared(&self, folder: &Folder) -> io::Result<HashMap<u64, Vec<usize>>> {
        let mut shared = HashMap::<_, Vec<_>>::new();
        let members = self.manifest.members().iter().enumerate();
        for (member, _) in members.filter(|(_, entry)| entry.kind.is_file()) {
            match folder.read(&self.path(member)).and_then(|file| file.metadata()) {
                Ok(file) if file.nlink() > 1 => {
                    shared.entry(file.ino()).or_default().push(member);
                }
                Err(error) if !Self::is_lasting(&error) => return Err(error),
                _ => {}
            }
        }
        Ok(shared)
    }

    fn path(&self, member: usize) -> Vec<u8> {
        match STREAM_NAMES.get(member) {
            Some(name) => name.as_bytes().to_vec(),
            None => [b"out/", &self.manifest.members()[member].path[..]].concat(),
        }
    }
}

impl Walk {
    /// Their lengths. If they do not fit, each is cut, and neither crowds out the other.
    fn streams(&mut self, folder: &Folder) -> io::Result<[u64; 2]> {
        let mut lens = [0; 2];
        for (name, len) in STREAM_NAMES.map(str::as_bytes).into_iter().zip(&mut lens) {
            match folder.read(name).and_then(|file| file.metadata()) {
                Ok(_) if self.leaves_out_holes(folder, name, name)? => {}
                Ok(metadata) => *len = metadata.len(),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => self.unreadable(name, error)?,
            }
        }
        let room = self.content_room.min(self.archive_room);
        let stderr = lens[1].min((room / 2).max(room.saturating_sub(lens[0])));
        let taken = [lens[0].min(room - stderr), stderr];
        for (name, (len, taken)) in STREAM_NAMES.into_iter().zip(lens.into_iter().zip(taken)) {
            self.content_room -= taken;
            self.archive_room -= taken;
            if taken < len {
                self.left_out.add(name.as_bytes(), &format!("after its first {taken} bytes"));
            }
        }
        Ok(taken)
    }

    fn tree(&mut self, out: &Folder) -> io::Result<()> {
        // A list rather than recursion: depth then costs neither stack nor descriptors.
        let mut pending = vec![Vec::new()];
        while let Some(prefix) = pending.pop() {
            let opened = match prefix.strip_suffix(b"/").map(|path| out.folder(path)) {
                Some(Err(error)) => {
                    self.unreadable(&prefix, error)?;
                    continue;
                }
                opened => opened.transpose()?,
            };
            let parent = opened.as_ref().unwrap_or(out);
            let names = match parent.names() {
                Ok(names) => names,
                Err(error) => {
                    self.unreadable(&prefix, error)?;
                    continue;
                }
            };
            for name in names {
                let name = name?;
                let path = [&prefix[..], &name].concat();
                match parent.examine(&name, path.clone()) {
                    Ok(Some(found))
                        if found.entry.kind.is_file()
                            && self.leaves_out_holes(parent, &name, &path)? => {}
                    Ok(Some(found)) => {
                        let is_folder = found.entry.kind == Kind::Folder;
                        if self.add(out, found) && is_folder {
                            pending.push([&path[..], b"/"].concat());
                        }
                    }
                    Ok(None) => self.specials.add(&path, "not a regular file"),
                    Err(error) => self.unreadable(&path, error)?,
                }
            }
        }
        Ok(())
    }

    /// Returns whether it is in the archive now.
    fn add(&mut self, out: &Folder, mut found: Found) -> bool {
        let (path, len) = (&found.entry.path, found.entry.len);
        if found.entry.kind == Kind::Link {
            let Some(target) = inner_target(out, &[], path, &found.target) else {
                self.outer_links.add(path, &format!("to {}", shown(&found.target)));
                return false;
            };
            found.target = target;
        }
        let listed = ENTRY_BYTES + path.len() + found.target.len();
        // Only contents of many blocks are padded.
        let taken = len.saturating_add(listed as u64 + BLOCK.min(len / 64));
        let why_not = if path.len().max(found.target.len()) > MAX_PATH_BYTES {
            "its path is too long"
        } else if listed > self.listing_room || self.found.len() == MAX_ENTRIES {
            "too many names"
        } else if len > self.content_room || taken > self.archive_room {
            "over the size limit"
        } else {
            self.listing_room -= listed;
            self.content_room -= len;
            self.archive_room -= taken;
            self.found.push(found);
            return true;
        };
        self.left_out.add(path, why_not);
        false
    }

    fn leaves_out_holes(&mut self, parent: &Folder, name: &[u8], path: &[u8]) -> io::Result<bool> {
        let has_holes = self.is_hollow && has_block_of_zeros(&parent.read(name)?)?;
        if has_holes {
            self.left_out.add(path, "a part of it was lost while it was being stored");
        }
        Ok(has_holes)
    }

    fn unreadable(&mut self, path: &[u8], error: io::Error) -> io::Result<()> {
        if !Source::is_lasting(&error) {
            return Err(error);
        }
        self.left_out.add(path, &error.to_string());
        Ok(())
    }
}

impl Names {
    fn add(&mut self, path: &[u8], why: &str) {
        self.count += 1;
        if self.count <= NAMED {
            self.first.push(format!("{} ({why})", shown(path)));
        }
    }

    fn note(mut self, heading: &str) -> Option<String> {
        if self.count > NAMED {
            self.first.push(format!("and {} more", self.count - NAMED));
        }
        (self.count > 0).then(|| format!("{heading} {}", self.first.join(", ")))
    }
}

/// The end of a long path says more than its start.
fn shown(path: &[u8]) -> String {
    let cut = path.len().saturating_sub(100);
    format!("{}{:?}", if cut > 0 { "…" } else { "" }, OsStr::from_bytes(&path[cut..]))
}

fn has_block_of_zeros(file: &File) -> io::Result<bool> {
    let (len, mut buffer) = (file.metadata()?.len(), vec![0; 64 * BLOCK_BYTES]);
    for at in (0..len).step_by(buffer.len()) {
        let count = (len - at).min(buffer.len() as u64) as usize;
        file.read_exact_at(&mut buffer[..count], at)?;
        if buffer[..count].chunks(BLOCK_BYTES).any(|block| block.iter().all(|&byte| byte == 0)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A task may have made its file read-only. The mode is left as it was.
fn open_to_write(folder: &Folder, path: &[u8]) -> io::Result<File> {
    let open = || folder.file(path, OFlags::WRONLY, Mode::empty());
    match open() {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            let file = folder.read(path)?;
            let mode = file.metadata()?.permissions();
            file.set_permissions(Permissions::from_mode(mode.mode() | 0o200))?;
            let opened = open();
            file.set_permissions(mode).and(opened)
        }
        opened => opened,
    }
}

fn punch(file: &File, bytes: Range<u64>) -> io::Result<()> {
    use rustix::fs::{FallocateFlags as Flags, fallocate};
    Ok(fallocate(file, Flags::PUNCH_HOLE | Flags::KEEP_SIZE, bytes.start, bytes.end - bytes.start)?)
}
