//! Telling a job's inputs from what its task wrote among them, such as the index of a BAM file.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use minicbor::{Decode, Encode};
use sealrun_protocol::Hash;

use crate::folders::{self, if_present};
use crate::{os, wire};

/// File times advance in ticks, of up to this many seconds.
const TICK_S: i64 = 2;
/// Hashing can be given up after each stretch of this many bytes.
const STRETCH_BYTES: u64 = 16 << 20;

/// What a job's inputs held before its task began, encoded.
pub struct List(Vec<u8>);

#[derive(Encode, Decode)]
struct Item {
    #[cbor(n(0), with = "minicbor::bytes")]
    path: Vec<u8>,
    #[n(1)]
    version: Version,
    /// Of a regular file. A task can edit one and set its time back.
    #[n(2)]
    content: Option<Hash>,
    /// The time of its inode's last change, which no task can set, if any later one would show.
    #[n(3)]
    changed: Option<(i64, i64)>,
}

#[derive(PartialEq, Encode, Decode)]
enum Version {
    #[n(0)]
    Folder,
    /// The inode, the length, and the time of the last write in seconds and nanoseconds.
    #[n(1)]
    File(#[n(0)] (u64, u64, i64, i64)),
}

impl From<Metadata> for Version {
    fn from(meta: Metadata) -> Self {
        if meta.is_dir() {
            return Self::Folder;
        }
        Self::File((meta.ino(), meta.len(), meta.mtime(), meta.mtime_nsec()))
    }
}

impl List {
    /// It is not synced: without it, nothing is deleted.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        fs::write(path, &self.0)
    }
}

/// Reads all that `dir` holds, for as long as the answer `is_wanted`.
pub fn list(dir: &Path, required: &[String], is_wanted: &dyn Fn() -> bool) -> io::Result<List> {
    for name in required {
        match dir.join(name).try_exists() {
            Ok(true) => {}
            Err(error) if os::is_shortage(&error) => return Err(error),
            _ => {
                let why = format!("{name:?} is not among the job's inputs");
                return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
            }
        }
    }
    let mut items = Vec::new();
    os::walk(dir, |entry| {
        // A name too long to look up is not listed, and so comes back with the result.
        if let Ok(meta) = fs::symlink_metadata(dir.join(entry.path)) {
            let content =
                if meta.is_file() { hash(&dir.join(entry.path), is_wanted)? } else { None };
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
            let changed = Some(changed(&meta)).filter(|(at, _)| at + TICK_S < now as i64);
            let path = entry.path.as_os_str().as_bytes().into();
            items.push(Item { path, version: meta.into(), content, changed });
        }
        Ok(())
    })?;
    // They are unpacked again for the next try.
    os::failed_write(dir)?.map_or_else(|| wire::encode(&items).map(List), Err)
}

/// The bytes in the files that `list` names.
pub fn recorded_bytes(list: &Path) -> io::Result<u64> {
    let len = |item: Item| match item.version {
        Version::File((_, len, ..)) => len,
        Version::Folder => 0,
    };
    Ok(wire::decode::<Vec<Item>>(&fs::read(list)?)?.into_iter().map(len).sum())
}

/// Deletes the inputs that are as they came, and `dir` too if that leaves nothing in it.
pub fn remove_unchanged(dir: &Path, list: &Path) -> io::Result<()> {
    if !if_present(fs::symlink_metadata(dir))?.is_some_and(|meta| meta.is_dir()) {
        return Ok(());
    }
    let list = if_present(fs::read(list))?.unwrap_or_default();
    os::unlock(dir);
    // Only what lies under real folders counts: a link in a folder's place may lead to output.
    let mut folders = BTreeSet::<PathBuf>::from([dir.into()]);
    for item in wire::decode::<Vec<Item>>(&list).unwrap_or_default() {
        let path = dir.join(OsStr::from_bytes(&item.path));
        if !path.parent().is_some_and(|parent| folders.contains(parent)) || !item.is_at(&path)? {
            continue;
        }
        if item.version == Version::Folder {
            os::unlock(&path);
            folders.insert(path);
        } else {
            fs::remove_file(path)?;
        }
    }
    folders.iter().rev().for_each(|folder| _ = fs::remove_dir(folder));
    Ok(())
}

impl Item {
    fn is_at(&self, path: &Path) -> io::Result<bool> {
        let Some(meta) = if_present(fs::symlink_metadata(path))? else { return Ok(false) };
        // A new mode or a hard link changes the inode too, and is no reason to return a large file.
        let is_untouched = !meta.is_file() || self.changed == Some(changed(&meta));
        Ok(Version::from(meta) == self.version
            && (is_untouched || self.content.is_some() && hash(path, &|| true)? == self.content))
    }
}

fn changed(meta: &Metadata) -> (i64, i64) {
    (meta.ctime(), meta.ctime_nsec())
}

/// `None` if the file can never be read.
fn hash(path: &Path, is_wanted: &dyn Fn() -> bool) -> io::Result<Option<Hash>> {
    let mut hasher = blake3::Hasher::new();
    let read = |file: File| {
        while is_wanted() {
            let before = hasher.count();
            if hasher.update_reader((&file).take(STRETCH_BYTES))?.count() < before + STRETCH_BYTES {
                return Ok(Hash(hasher.finalize().into()));
            }
        }
        Err(io::ErrorKind::Interrupted.into())
    };
    match File::open(path).and_then(read) {
        Ok(hash) => Ok(Some(hash)),
        Err(error) if folders::is_lasting(&error) => Ok(None),
        Err(error) => Err(error),
    }
}
