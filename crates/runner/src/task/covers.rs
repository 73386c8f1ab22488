//! The files whose contents count in a task's definition.

use std::fs::{self, File};
use std::os::unix::{ffi::OsStrExt, fs::MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{io, thread};

use minicbor::{Decode, Encode};
use sealrun_protocol::Hash;
use walkdir::{DirEntry, WalkDir};

/// Every job looks at each of them.
const MAX_FILES: usize = 10_000;
/// Up to this, each job reads them. Beyond it, their times must do, and only the worker reads them.
const SMALL_BYTES: u64 = 256 << 10;
/// Tools write these by themselves, and differently on each machine.
const LEFT_OUT: [&str; 2] = ["__pycache__", ".git"];
/// Some file systems count times in steps this long, so a newer file may change and keep its times.
const COARSEST_TIME: Duration = Duration::from_secs(2);
/// A job gives up its slot if one file takes longer.
const SILENCE: Duration = Duration::from_secs(5);
pub(super) const CHANGED: &str =
    "a file in its `covers` has changed; if that is meant, run `sealrun worker reload`";

#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Covers {
    #[n(0)]
    paths: Vec<PathBuf>,
    /// Only in a launch.
    #[n(1)]
    approved: Option<Seen>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Seen {
    #[n(0)]
    pub contents: Hash,
    /// Of the names, lengths and times. If the files are large, any change of theirs changes this.
    #[n(1)]
    pub stamp: Hash,
}

struct Listing {
    files: Vec<PathBuf>,
    bytes: u64,
    stamp: Hash,
    is_settled: bool,
}

impl Covers {
    pub fn new(paths: Vec<PathBuf>) -> Result<Self, String> {
        match paths.iter().find(|path| path.is_relative()) {
            Some(path) => Err(format!("`covers` must list full paths, and has {path:?}")),
            None => Ok(Self { paths, approved: None }),
        }
    }

    pub(super) fn with(&self, module: Option<&PathBuf>, approved: Option<Seen>) -> Self {
        let module = module.filter(|it| !self.paths.contains(it));
        Self { paths: self.paths.iter().chain(module).cloned().collect(), approved }
    }

    pub fn paths(&self) -> &[PathBuf] {
        &self.paths
    }

    /// `None` if they are large.
    pub(super) fn glance(&self) -> Result<Option<Seen>, String> {
        let listing = self.list(&|| ())?;
        listing.is_small().then(|| listing.read(&|| ())).transpose()
    }

    /// Takes as long as it must. `last` spares a second read of large files.
    pub(super) fn read(&self, last: Option<Seen>) -> Result<Seen, String> {
        // It comes first, so that a change during the reading shows at the next look.
        let listing = self.list(&|| ())?;
        if !listing.is_small() {
            if let Some(seen) = last.filter(|it| it.stamp == listing.stamp) {
                return Ok(seen);
            } else if !listing.is_settled {
                // A share's clock may be ahead of ours for good.
                thread::sleep(COARSEST_TIME);
                if self.list(&|| ())?.stamp != listing.stamp {
                    return Err("a file in its `covers` is still being written".into());
                }
            }
        }
        listing.read(&|| ())
    }

    /// Fails unless the files are surely as they were approved. They may be on a share that hangs.
    pub fn check(&self) -> Result<(), String> {
        let (this, (sender, news)) = (self.clone(), mpsc::channel());
        let compare = move || _ = sender.send(Some(this.compare(&|| _ = sender.send(None))));
        thread::Builder::new().spawn(compare).map_err(unreadable)?;
        loop {
            if let Some(verdict) =
                news.recv_timeout(SILENCE).map_err(|_| unreadable("no answer"))?
            {
                return verdict;
            }
        }
    }

    fn compare(&self, note_progress: &dyn Fn()) -> Result<(), String> {
        let approved = self.approved.ok_or("its `covers` have not been read")?;
        let listing = self.list(note_progress)?;
        let (is_same, otherwise) = match listing.is_small() {
            true => (listing.read(note_progress)?.contents == approved.contents, CHANGED),
            false => (listing.stamp == approved.stamp, "its `covers` must be read again"),
        };
        is_same.then_some(()).ok_or_else(|| otherwise.into())
    }

    fn list(&self, note_progress: &dyn Fn()) -> Result<Listing, String> {
        let settled = SystemTime::now().duration_since(UNIX_EPOCH + COARSEST_TIME);
        let settled = settled.map_or(0, |it| it.as_secs() as i64);
        let (mut files, mut stamp) = (Vec::new(), blake3::Hasher::new());
        let (mut bytes, mut is_settled) = (0u64, true);
        let counts = |it: &DirEntry| LEFT_OUT.iter().all(|name| it.file_name() != *name);
        for root in &self.paths {
            if fs::read_dir(root).is_ok_and(|mut it| it.next().is_none()) {
                return Err(at(root, "it is empty, as a share is until it is mounted"));
            }
            let walk = WalkDir::new(root).follow_links(true).sort_by_file_name();
            for entry in walk.into_iter().filter_entry(counts) {
                let entry = entry.map_err(unreadable)?;
                note_progress();
                if !entry.file_type().is_file() {
                    continue;
                } else if files.len() == MAX_FILES {
                    return Err(unreadable(format!("it has over {MAX_FILES} files")));
                }
                // Only an open makes NFS ask its server: see "Close-to-open" in nfs(5).
                let it = File::open(entry.path()).and_then(|it| it.metadata());
                let it = it.map_err(|error| at(entry.path(), error))?;
                is_settled &= it.ctime() < settled;
                bytes = bytes.saturating_add(it.len());
                let facts = (it.ino(), it.len(), it.mtime(), it.ctime(), it.ctime_nsec());
                stamp.update(format!("{:?} {facts:?}", entry.path()).as_bytes());
                files.push(entry.into_path());
            }
        }
        Ok(Listing { files, bytes, stamp: Hash(stamp.finalize().into()), is_settled })
    }
}

impl Listing {
    fn is_small(&self) -> bool {
        self.bytes <= SMALL_BYTES
    }

    fn read(&self, note_progress: &dyn Fn()) -> Result<Seen, String> {
        let hash = |path| -> io::Result<_> {
            Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize())
        };
        let mut all = blake3::Hasher::new();
        for path in &self.files {
            let one = hash(path).map_err(|error| at(path, error))?;
            all.update(path.as_os_str().as_bytes()).update(&[0]).update(one.as_bytes());
            note_progress();
        }
        Ok(Seen { contents: Hash(all.finalize().into()), stamp: self.stamp })
    }
}

fn unreadable(why: impl std::fmt::Display) -> String {
    format!("cannot read its `covers`: {why}")
}

fn at(path: &Path, why: impl std::fmt::Display) -> String {
    unreadable(format!("{}: {why}", path.display()))
}

#[test]
fn only_a_change_of_names_or_contents_counts() {
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, text| fs::write(dir.path().join(name), text).unwrap();
    let covers = Covers::new(vec![dir.path().into()]).unwrap();
    assert!(covers.read(None).unwrap_err().contains("it is empty"));
    write("seg.py", "one");
    assert!(covers.check().is_err(), "nothing is approved yet");
    let covers = covers.with(None, covers.glance().unwrap());

    fs::create_dir(dir.path().join("__pycache__")).unwrap();
    write("__pycache__/seg.pyc", "compiled");
    for (name, text, is_same) in
        [("seg.py", "two", false), ("seg.py", "one", true), ("model", "", false)]
    {
        write(name, text);
        assert_eq!(covers.check().is_ok(), is_same, "{name}: {text}");
    }
    assert!(Covers::new(vec!["seg.py".into()]).unwrap_err().contains("full paths"));
}

#[test]
fn a_job_trusts_only_the_times_that_large_files_had_when_they_were_read() {
    let model = tempfile::NamedTempFile::new().unwrap();
    let save = || fs::write(&model, [7; SMALL_BYTES as usize + 1]).unwrap();
    save();
    let covers = Covers::new(vec![model.path().into()]).unwrap();
    assert_eq!(covers.glance(), Ok(None));
    let first = covers.read(None).unwrap();
    assert_eq!(covers.with(None, Some(first)).check(), Ok(()));
    save();
    assert!(covers.with(None, Some(first)).check().is_err());
    let second = covers.read(Some(first)).unwrap();
    assert_eq!(second.contents, first.contents);
    assert_eq!(covers.with(None, Some(second)).check(), Ok(()));
}
