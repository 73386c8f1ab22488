//! The home's record of the sheets that it has run.
//!
//! Each file holds a list of runs in CBOR, and a CRC-32. Its name is a number, above all that were there,
//! and a digest of its contents. So none ever changes, and the copies of a home can be merged.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result};
use minicbor::{Decode, Encode};
use sealrun_client::Work;
use sealrun_protocol::job_key::{Case, form};
use sealrun_protocol::row::Row;
use sealrun_protocol::{Address, Hash, RowName, codec};
use sealrun_storage::checksum::{self, crc32_le};
use sealrun_storage::folder::{Folder, unless_missing};

/// The number of the runs that were worked out from the home's requests. Any other file has one run.
pub const IMPORTED: u64 = 0;

pub const FOLDER: &str = "sheets-2";
const IMPORT_MARK: &str = ".imported";

pub struct Runs(Arc<dyn Folder>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct File {
    pub number: u64,
    digest: Hash,
}

#[derive(Default, PartialEq, Encode, Decode)]
pub struct Run {
    #[n(0)]
    pub path: String,
    #[n(1)]
    pub wall_ms: u64,
    /// The [names](key_name) of its rows with keys.
    #[n(2)]
    pub keys: BTreeSet<Hash>,
    /// The others, in order.
    #[n(3)]
    pub rows: Vec<Ran>,
    /// The intents of the jobs that it was meant to take the place of.
    #[n(4)]
    pub replaced: BTreeSet<Hash>,
    /// `--again` began it, and its end has not been seen. Repeating that command after a crash must
    /// not begin one more.
    #[n(5)]
    pub is_open: bool,
    /// Its jobs that had been replaced when it took them. Only another machine can have replaced others
    /// before it.
    #[n(6)]
    pub revived: BTreeSet<Hash>,
    /// Whether no `--again` has made any of its jobs. Earlier releases did not say.
    #[n(7)]
    pub is_first: Option<bool>,
    /// What the workers know its sheet by.
    #[n(8)]
    pub sheet: Option<RowName>,
}

/// A row without a key.
#[derive(Clone, PartialEq, Encode, Decode)]
pub struct Ran {
    #[n(0)]
    pub intent: Hash,
    /// Each way in which it has been written, latest first, and then what it meant when it got its
    /// job. The lab may have changed the task's defaults since.
    #[n(1)]
    pub names: Vec<Hash>,
    /// For an imported row, its [`Work::meaning`], which the plates of one template share.
    #[n(2)]
    pub values: Option<Hash>,
    /// For an intent that makes or collects a rerun, and may be sent only when the sheet is resumed.
    /// The sheet may have been edited by then, and the worker knows the rerun only by these names.
    #[n(3)]
    pub rerun: Option<Row>,
}

impl Runs {
    pub fn of(home: &dyn Folder) -> Self {
        Self(home.child(FOLDER))
    }

    /// What is read under the lock is durable, even if its writer died before the last sync.
    pub fn lock(&self) -> Result<Box<dyn Send>> {
        let lock = || {
            // This makes the folder.
            self.0.create(".made")?;
            let lock = self.0.lock()?;
            self.0.sync_names().map(|()| lock)
        };
        lock().with_context(|| format!("cannot write in {}", self.0.path().display()))
    }

    pub fn files(&self) -> Result<BTreeSet<File>> {
        let names = self.0.names();
        let names = names.with_context(|| format!("cannot read {}", self.0.path().display()))?;
        Ok(names.iter().filter_map(|name| File::parse(name)).collect())
    }

    pub fn load(&self, file: File) -> Result<Vec<Run>> {
        let read = || -> Result<_> {
            let bytes = self.0.read(&file.to_string())?;
            let bytes = checksum::verify(&bytes, crc32_le).context("it is damaged")?;
            let mut runs: Vec<Run> = minicbor::decode(bytes)?;
            for run in runs.iter_mut().filter(|run| run.is_open) {
                run.is_open = !self.has_mark(&file.end_mark())?;
            }
            Ok(runs)
        };
        read().with_context(|| {
            format!(
                "cannot tell from {} whether this sheet has been run before. If it stays \
                 unreadable, remove its whole folder, which is then made again from the home's jobs",
                self.shown(&file.to_string())
            )
        })
    }

    pub fn save(&self, number: u64, runs: &[Run]) -> Result<File> {
        let mut bytes = Vec::new();
        codec::append(runs, &mut bytes);
        let file = File { number, digest: Hash::of(&bytes) };
        self.write(&file.to_string(), &checksum::append(bytes, crc32_le)).map(|()| file)
    }

    /// For a run that a later one contains, so that it does no harm if it stays or comes back.
    pub fn remove(&self, file: File) {
        let _ = self.0.remove(&file.to_string());
    }

    pub fn close(&self, file: File) -> Result<()> {
        self.write(&file.end_mark(), &[])
    }

    /// Whether the requests with this digest have all been imported.
    pub fn has_imported(&self, requests: Hash) -> Result<bool> {
        self.has_mark(&import_mark(requests))
    }

    pub fn note_import(&self, requests: Hash) -> Result<()> {
        let older =
            self.0.names().unwrap_or_default().into_iter().filter(|it| it.ends_with(IMPORT_MARK));
        older.for_each(|mark| _ = self.0.remove(&mark));
        self.write(&import_mark(requests), &[])
    }

    fn has_mark(&self, name: &str) -> Result<bool> {
        let file = unless_missing(self.0.open(name));
        Ok(file.with_context(|| format!("cannot read {}", self.shown(name)))?.is_some())
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.0.replace(name, bytes).with_context(|| format!("cannot write {}", self.shown(name)))
    }

    fn shown(&self, name: &str) -> String {
        self.0.path().join(name).display().to_string()
    }
}

impl File {
    fn parse(name: &str) -> Option<Self> {
        let (number, digest) = name.split_once('-')?;
        Some(Self { number: number.parse().ok()?, digest: digest.parse().ok()? })
    }

    fn end_mark(self) -> String {
        format!("{self}.ended")
    }
}

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.number, self.digest)
    }
}

fn import_mark(requests: Hash) -> String {
    format!("{requests}{IMPORT_MARK}")
}

impl Run {
    pub fn count(&self) -> usize {
        self.keys.len() + self.rows.len()
    }
}

impl Ran {
    pub fn new(intent: Hash, work: &Work) -> Self {
        Self { intent, names: vec![names(work.meaning, work)[0]], values: None, rerun: None }
    }

    /// Adds the work's spellings, and those in `more`.
    pub fn spelt(mut self, work: &Work, more: Option<Hash>) -> Self {
        for way in work.spellings.into_iter().chain(more) {
            let [name, _] = names(way, work);
            self.names.retain(|it| *it != name);
            self.names.insert(0, name);
        }
        self
    }
}

/// One way to put a row's values, together with its inputs. New records get the first of the two.
pub fn names(way: Hash, work: &Work) -> [Hash; 2] {
    work.contents
        .map(|it| Hash::labelled("sealrun/1/sheet/name", &[&way.0, &it.0, &work.sources.0]))
}

pub fn key_name(worker: Address, key: &str) -> Hash {
    Hash::labelled("sealrun/1/sheet/keyed", &[&worker.0, form(key, Case::Kept).as_bytes()])
}
