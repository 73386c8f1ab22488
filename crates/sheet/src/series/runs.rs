//! The home's record of the sheets that it has run.
//!
//! Files are numbered in the order of their runs. Each holds a list of runs in CBOR, and a CRC-32.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use minicbor::{Decode, Encode};
use sealrun_client::Work;
use sealrun_protocol::job_key::{Case, form};
use sealrun_protocol::{Address, Hash, codec};
use sealrun_storage::checksum::{self, crc32_le};
use sealrun_storage::folder::Folder;

/// The file of the runs that were worked out from the home's requests. Any other has one run.
pub const IMPORTED: u64 = 0;

pub struct Runs(Arc<dyn Folder>);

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
}

impl Runs {
    pub fn of(home: &dyn Folder) -> Self {
        Self(home.child("sheets-2"))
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

    pub fn is_empty(&self) -> Result<bool> {
        Ok(self.numbers()?.is_empty())
    }

    pub fn numbers(&self) -> Result<BTreeSet<u64>> {
        let names = self.0.names();
        let names = names.with_context(|| format!("cannot read {}", self.0.path().display()))?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    pub fn load(&self, number: u64) -> Result<Vec<Run>> {
        let read = || -> Result<_> {
            let bytes = self.0.read(&number.to_string())?;
            Ok(minicbor::decode(checksum::verify(&bytes, crc32_le).context("it is damaged")?)?)
        };
        read().with_context(|| {
            format!(
                "cannot tell from {} whether this sheet has been run before. If it stays \
                 unreadable, remove its whole folder, which is then made again from the home's jobs",
                self.shown(number)
            )
        })
    }

    pub fn save(&self, number: u64, runs: &[Run]) -> Result<()> {
        let mut bytes = Vec::new();
        codec::append(runs, &mut bytes);
        let saved = self.0.replace(&number.to_string(), &checksum::append(bytes, crc32_le));
        saved.with_context(|| format!("cannot write {}", self.shown(number)))
    }

    /// For a run that a later one contains, so that it does no harm if it stays.
    pub fn remove(&self, number: u64) {
        let _ = self.0.remove(&number.to_string());
    }

    pub fn close(&self, number: u64) -> Result<()> {
        let _lock = self.lock()?;
        let runs = self.load(number)?.into_iter().map(|run| Run { is_open: false, ..run });
        self.save(number, &Vec::from_iter(runs))
    }

    fn shown(&self, number: u64) -> String {
        self.0.path().join(number.to_string()).display().to_string()
    }
}

impl Run {
    pub fn count(&self) -> usize {
        self.keys.len() + self.rows.len()
    }
}

impl Ran {
    pub fn new(intent: Hash, work: &Work) -> Self {
        Self { intent, names: vec![names(work.meaning, work)[0]] }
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
