//! Which jobs the rows without keys were given, in files that never change.
//!
//! The outbox says that too, but it grows, so a tool that synchronises the home can put a shorter copy
//! back, or bring a run's record first. A row whose request is missing would then pass for an unsent one.
//! Only the rows that their workers do not remember are listed: those sent by, or to, 0.5.0 and earlier.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use sealrun_protocol::{Hash, JobId, codec};
use sealrun_storage::folder::Folder;

use super::Series;
use super::runs::FOLDER;

const EXTENSION: &str = ".sent";

pub struct SentRows<'a> {
    folder: Arc<dyn Folder>,
    intents: &'a [Option<Hash>],
    /// By the row's index. One that was refused may have had several jobs.
    pub jobs: HashSet<(usize, JobId)>,
}

impl<'a> SentRows<'a> {
    pub fn load(home: &dyn Folder, Series { intents, kept, .. }: &'a Series) -> Result<Self> {
        let mut this = Self { folder: home.child(FOLDER), intents, jobs: HashSet::new() };
        if *kept == 0 {
            return Ok(this);
        }
        let rows = intents.iter().enumerate().filter_map(|(row, intent)| Some(((*intent)?, row)));
        let rows = HashMap::<_, _>::from_iter(rows);
        let unreadable = || format!("cannot read {}", this.folder.path().display());
        for name in this.folder.names().with_context(unreadable)? {
            if !name.ends_with(EXTENSION) {
                continue;
            }
            let bytes = this.folder.read(&name).with_context(unreadable)?;
            // A damaged one proves nothing, and the outbox still has its jobs.
            if name == name_of(&bytes) {
                let pairs = minicbor::decode::<Vec<(Hash, JobId)>>(&bytes)?.into_iter();
                this.jobs
                    .extend(pairs.filter_map(|(intent, job)| Some((*rows.get(&intent)?, job))));
            }
        }
        Ok(this)
    }

    /// The outbox has these already, so they go on even if this cannot be written.
    pub fn add(&mut self, sent: impl Iterator<Item = (usize, JobId)>) {
        let is_new = |it: &(usize, JobId)| self.intents[it.0].is_some() && !self.jobs.contains(it);
        let new = Vec::from_iter(sent.filter(is_new));
        let pairs = new.iter().filter_map(|&(row, job)| Some((self.intents[row]?, job)));
        let mut bytes = Vec::new();
        codec::append(&Vec::from_iter(pairs), &mut bytes);
        if !new.is_empty() && self.folder.replace(&name_of(&bytes), &bytes).is_ok() {
            self.jobs.extend(new);
        }
    }
}

fn name_of(bytes: &[u8]) -> String {
    format!("{}{EXTENSION}", Hash::of(bytes))
}
