//! The files whose contents count in a task's definition.

use std::fs::File;
use std::io;
use std::os::unix::{ffi::OsStrExt, fs::MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use minicbor::{Decode, Encode};
use sealrun_protocol::Hash;
use walkdir::{DirEntry, WalkDir};

/// Every job looks at each of them.
const MAX_FILES: usize = 10_000;
/// Tools write these by themselves, and differently on each machine.
const LEFT_OUT: [&str; 2] = ["__pycache__", ".git"];
/// Some file systems count times in steps this long, so a newer file may change and keep its times.
const COARSEST_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Covers {
    #[n(0)]
    paths: Vec<PathBuf>,
    /// As the worker found them when it last read its settings.
    #[n(1)]
    approved: Option<Seen>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Seen {
    #[n(0)]
    contents: Hash,
    /// Of the names, lengths and times, if any change of the contents would change that.
    #[n(1)]
    stamp: Option<Hash>,
}

impl Covers {
    pub fn new(paths: Vec<PathBuf>) -> Result<Self, String> {
        match paths.iter().find(|path| path.is_relative()) {
            Some(path) => Err(format!("`covers` must list full paths, and has {path:?}")),
            None => Ok(Self { paths, approved: None }),
        }
    }

    pub fn add(&mut self, path: Option<PathBuf>) {
        self.paths.extend(path.filter(|it| !self.paths.contains(it)));
    }

    pub fn paths(&self) -> &[PathBuf] {
        &self.paths
    }

    pub fn contents(&self) -> Option<Hash> {
        self.approved.map(|it| it.contents)
    }

    /// Takes the files as they are now.
    pub fn approve(&mut self) -> io::Result<()> {
        if !self.paths.is_empty() {
            self.approved = Some(self.look(|_| None)?);
        }
        Ok(())
    }

    /// Fails unless the files are as they were approved. `last` spares a second read after a `touch`.
    pub fn check(&self, last: &mut Option<Seen>) -> Result<(), String> {
        if self.paths.is_empty() {
            return Ok(());
        }
        let known = |stamp| self.approved.into_iter().chain(*last).find(|it| it.stamp == stamp);
        let seen =
            self.look(known).map_err(|error| format!("cannot read its `covers`: {error}"))?;
        *last = Some(seen);
        (self.contents() == Some(seen.contents)).then_some(()).ok_or_else(|| {
            "a file in its `covers` has changed; if that is meant, run `sealrun worker reload`"
                .into()
        })
    }

    fn look(&self, known: impl Fn(Option<Hash>) -> Option<Seen>) -> io::Result<Seen> {
        // It comes first, so that a change during the reading shows at the next look.
        let (files, stamp) = self.list()?;
        if let Some(seen) = stamp.and_then(|_| known(stamp)) {
            return Ok(seen);
        }
        let mut all = blake3::Hasher::new();
        for path in files {
            let mut one = blake3::Hasher::new();
            File::open(&path).and_then(|it| one.update_reader(it)).map_err(|it| at(&path, it))?;
            all.update(path.as_os_str().as_bytes()).update(&[0]).update(one.finalize().as_bytes());
        }
        Ok(Seen { contents: Hash(all.finalize().into()), stamp })
    }

    fn list(&self) -> io::Result<(Vec<PathBuf>, Option<Hash>)> {
        let settled = SystemTime::now().duration_since(UNIX_EPOCH + COARSEST_TIME);
        let settled = settled.map_or(0, |it| it.as_secs() as i64);
        let (mut files, mut stamp, mut is_settled) = (Vec::new(), blake3::Hasher::new(), true);
        let counts = |it: &DirEntry| LEFT_OUT.iter().all(|name| it.file_name() != *name);
        for root in &self.paths {
            let walk = WalkDir::new(root).follow_links(true).sort_by_file_name();
            for entry in walk.into_iter().filter_entry(counts) {
                let entry = entry?;
                if !entry.file_type().is_file() {
                    continue;
                } else if files.len() == MAX_FILES {
                    return Err(io::Error::other(format!("it has over {MAX_FILES} files")));
                }
                let it = entry.metadata()?;
                is_settled &= it.ctime() < settled;
                let facts = (it.ino(), it.len(), it.mtime(), it.ctime(), it.ctime_nsec());
                stamp.update(format!("{:?} {facts:?}", entry.path()).as_bytes());
                files.push(entry.into_path());
            }
        }
        Ok((files, is_settled.then(|| Hash(stamp.finalize().into()))))
    }
}

fn at(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

#[test]
fn only_a_change_of_names_or_contents_counts() {
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, text| std::fs::write(dir.path().join(name), text).unwrap();
    write("seg.py", "one");
    let mut covers = Covers::new(vec![dir.path().into()]).unwrap();
    assert!(covers.check(&mut None).is_err(), "nothing is approved yet");
    covers.approve().unwrap();

    let mut last = None;
    std::fs::create_dir(dir.path().join("__pycache__")).unwrap();
    write("__pycache__/seg.pyc", "compiled");
    for (name, text, is_same) in
        [("seg.py", "two", false), ("seg.py", "one", true), ("model", "", false)]
    {
        write(name, text);
        assert_eq!(covers.check(&mut last).is_ok(), is_same, "{name}: {text}");
    }
    assert!(Covers::new(vec!["seg.py".into()]).unwrap_err().contains("full paths"));
}
