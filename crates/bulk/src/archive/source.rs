//! Files on disk, seen as the archive that they would make.

use super::{
    folder::Folder,
    manifest::{
        ENTRY_BYTES, Entry, Kind, MAX_LISTING_BYTES, MAX_PATH_BYTES, Manifest, STREAM_NAMES,
    },
};
use crate::{Error, direct::BLOCK_BYTES, error::At};
use rustix::fs::FileType;
use sealrun_protocol::limits::MAX_PAYLOAD_BYTES;
use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::File,
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

/// How many skipped entries a note names.
const NAMED_SKIPS: usize = 5;

pub(crate) struct Source {
    pub manifest: Manifest,
    /// Says what was left out, and why.
    pub note: Option<String>,
    origin: Origin,
}

enum Origin {
    /// A job's folder, with `stdout`, `stderr` and `out/`.
    Job(Folder, PathBuf),
    /// Where each name that the user gave really is: a folder, and a name in it.
    Inputs(BTreeMap<Vec<u8>, (PathBuf, Vec<u8>)>),
}

/// Collects the regular files and folders that fit in an archive.
#[derive(Default)]
pub(super) struct Walk {
    files: Vec<Entry>,
    listing_bytes: usize,
    content_bytes: u64,
    skipped: Vec<String>,
    skips: usize,
}

impl Source {
    /// Never fails over what a task left behind: that is skipped, and named in the note.
    pub fn job(path: &Path) -> Result<Self, Error> {
        let folder = Folder::open(path).at(path)?;
        let mut walk = Walk::default();
        let mut streams = [0; 2];
        for (name, len) in STREAM_NAMES.map(str::as_bytes).into_iter().zip(&mut streams) {
            match folder.read(name).and_then(|file| file.metadata()) {
                Ok(metadata) if walk.has_room(name, metadata.len()) => *len = metadata.len(),
                Ok(_) => walk.skip(name, "over the size limit"),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => walk.skip_unreadable(name, error).at(path)?,
            }
        }
        match folder.folder(b"out") {
            Ok(out) => walk.children(&out, b"").at(path)?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => walk.skip_unreadable(b".", error).at(path)?,
        }
        let (files, note) = walk.finish();
        let origin = Origin::Job(folder, path.into());
        Ok(Self { manifest: Manifest::new(streams, files)?, note, origin })
    }

    /// A path that the user gave may be a link. A job must not run on part of its inputs, so
    /// anything inside that cannot be packed is an error.
    pub fn inputs(inputs: &[(String, PathBuf)]) -> Result<Self, Error> {
        let (mut walk, mut places) = (Walk::default(), BTreeMap::new());
        for (name, path) in inputs {
            let real = path.canonicalize().at(path)?;
            let (Some(parent), Some(last)) = (real.parent(), real.file_name()) else {
                return Err(Error::Inputs(format!("{path:?} is the root folder")));
            };
            for (slash, _) in name.match_indices('/') {
                walk.files.push(Entry { path: name[..slash].into(), kind: Kind::Folder, len: 0 });
            }
            let folder = Folder::open(parent).at(parent)?;
            walk.add(&folder, last.as_bytes(), name.as_bytes().into()).at(path)?;
            let place = (parent.to_owned(), last.as_bytes().to_vec());
            if places.insert(name.as_bytes().to_vec(), place).is_some() {
                return Err(Error::Inputs(format!("two are named {name:?}")));
            }
        }
        match walk.finish() {
            (_, Some(note)) => Err(Error::Inputs(note)),
            (files, None) => {
                let manifest = Manifest::new([0, 0], files)?;
                Ok(Self { manifest, note: None, origin: Origin::Inputs(places) })
            }
        }
    }

    pub fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<(), Error> {
        // Fresh output is still in the page cache, so these reads are not direct.
        self.manifest.assemble(bytes, offset, |member, part, offset| {
            let (file, path) = self.open(member);
            file.and_then(|file| file.read_exact_at(part, offset)).at(path)
        })
    }

    /// Also returns the path, for messages.
    fn open(&self, member: usize) -> (io::Result<File>, PathBuf) {
        let path = &self.manifest.members()[member].path;
        match &self.origin {
            Origin::Job(folder, root) => {
                let inner = match STREAM_NAMES.get(member) {
                    Some(name) => name.as_bytes().to_vec(),
                    None => [b"out/", &path[..]].concat(),
                };
                (folder.read(&inner), root.join(OsStr::from_bytes(&inner)))
            }
            Origin::Inputs(places) => {
                let (given, (parent, name)) = (0..=path.len())
                    .rev()
                    .filter(|&end| path.get(end).is_none_or(|&byte| byte == b'/'))
                    .find_map(|end| places.get_key_value(&path[..end]))
                    .expect("every file was found under a given name");
                let inner = [name, &path[given.len()..]].concat();
                let file = Folder::open(parent).and_then(|folder| folder.read(&inner));
                (file, parent.join(OsStr::from_bytes(&inner)))
            }
        }
    }
}

impl Walk {
    /// Adds all that is under `folder`, with `prefix` before each path.
    pub fn children(&mut self, folder: &Folder, prefix: &[u8]) -> io::Result<()> {
        // A list rather than recursion: depth then costs neither stack nor descriptors.
        let mut pending = vec![Vec::new()];
        while let Some(inner) = pending.pop() {
            let opened = match inner.strip_suffix(b"/").map(|path| folder.folder(path)) {
                Some(Err(error)) => {
                    self.skip_unreadable(&[prefix, &inner].concat(), error)?;
                    continue;
                }
                opened => opened.transpose()?,
            };
            let parent = opened.as_ref().unwrap_or(folder);
            for name in parent.names()? {
                let name = name?;
                if self.add_one(parent, &name, [prefix, &inner, &name].concat())? {
                    pending.push([&inner[..], &name, b"/"].concat());
                }
            }
        }
        Ok(())
    }

    /// The entries in order, and a note on what was skipped.
    pub fn finish(mut self) -> (Vec<Entry>, Option<String>) {
        self.files.sort_by(|a, b| a.path.cmp(&b.path));
        self.files.dedup_by(|a, b| a == b && a.kind == Kind::Folder);
        if self.skips > NAMED_SKIPS {
            self.skipped.push(format!("and {} more", self.skips - NAMED_SKIPS));
        }
        (self.files, (self.skips > 0).then(|| format!("left out {}", self.skipped.join(", "))))
    }

    fn add(&mut self, parent: &Folder, name: &[u8], path: Vec<u8>) -> io::Result<()> {
        let prefix = [&path[..], b"/"].concat();
        if self.add_one(parent, name, path)? {
            self.children(&parent.folder(name)?, &prefix)?;
        }
        Ok(())
    }

    /// Returns whether it added a folder.
    fn add_one(&mut self, parent: &Folder, name: &[u8], path: Vec<u8>) -> io::Result<bool> {
        let why_not = match examine(parent, name) {
            Ok(Ok(_)) if path.len() > MAX_PATH_BYTES => "its path is too long",
            Ok(Ok((kind, len))) if self.has_room(&path, len) => {
                self.files.push(Entry { path, kind, len });
                return Ok(kind == Kind::Folder);
            }
            Ok(Ok(_)) => "over the size limit",
            Ok(Err(FileType::Symlink)) => "a symbolic link",
            Ok(Err(_)) => "not a regular file",
            Err(error) => return self.skip_unreadable(&path, error).map(|()| false),
        };
        self.skip(&path, why_not);
        Ok(false)
    }

    /// Takes the room if there is any, allowing for padding and the longest listing.
    fn has_room(&mut self, path: &[u8], len: u64) -> bool {
        let listing = self.listing_bytes + ENTRY_BYTES + path.len();
        let content = self.content_bytes.saturating_add(len).saturating_add(BLOCK_BYTES as u64);
        let fits =
            listing <= MAX_LISTING_BYTES && content <= MAX_PAYLOAD_BYTES - MAX_LISTING_BYTES as u64;
        if fits {
            (self.listing_bytes, self.content_bytes) = (listing, content);
        }
        fits
    }

    /// Skips an entry for a lasting reason. One that may pass, such as a lack of descriptors, is
    /// an error, so that packing is tried again and no file is lost to it.
    fn skip_unreadable(&mut self, path: &[u8], error: io::Error) -> io::Result<()> {
        use rustix::io::Errno;
        match Errno::from_io_error(&error) {
            Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::INTR) => return Err(error),
            _ => self.skip(path, &error.to_string()),
        }
        Ok(())
    }

    fn skip(&mut self, path: &[u8], why: &str) {
        self.skips += 1;
        if self.skips <= NAMED_SKIPS {
            let shown = OsStr::from_bytes(&path[..path.len().min(200)]);
            self.skipped.push(format!("{shown:?} ({why})"));
        }
    }
}

/// The kind and length of what can be packed, or else its type.
fn examine(parent: &Folder, name: &[u8]) -> io::Result<Result<(Kind, u64), FileType>> {
    Ok(match parent.stat(name)?.0 {
        FileType::Directory => Ok((Kind::Folder, 0)),
        FileType::RegularFile => {
            let metadata = parent.read(name)?.metadata()?;
            let is_program = metadata.permissions().mode() & 0o100 != 0;
            Ok((if is_program { Kind::Program } else { Kind::File }, metadata.len()))
        }
        other => Err(other),
    })
}
