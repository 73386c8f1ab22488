//! Each institute's traffic, as last saved.
//!
//! A scrape shows only what is on disk. Prometheus takes a counter that falls, as an unsaved one
//! would at a crash, to have started again from zero, and would count all of it a second time.

use super::lock;
use crate::{Error, router::Usage, store::Store};
use std::{sync::Mutex, time::Duration};
use tokio::sync::oneshot;

/// A scrape waits this long for the disk, and then makes do with the last figures.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct SavedUsage {
    usage: Mutex<Usage>,
    scrapes: Mutex<Vec<oneshot::Sender<()>>>,
}

impl SavedUsage {
    pub fn new(usage: Usage) -> Self {
        Self { usage: usage.into(), scrapes: Mutex::default() }
    }

    /// Waits for the next save.
    pub async fn fresh(&self) -> Usage {
        let (scrape, saved) = oneshot::channel();
        lock(&self.scrapes).retain(|earlier| !earlier.is_closed());
        lock(&self.scrapes).push(scrape);
        let _ = tokio::time::timeout(PATIENCE, saved).await;
        lock(&self.usage).clone()
    }

    pub fn is_wanted(&self) -> bool {
        !lock(&self.scrapes).is_empty()
    }

    /// `merge` is given the file's figures, since the host may have restored it.
    pub fn save(&self, store: &Store, merge: impl FnOnce(Usage) -> Usage) -> Result<(), Error> {
        // Dropping these lets the scrapes go on, whether or not the save has worked.
        let _scrapes = std::mem::take(&mut *lock(&self.scrapes));
        let saved = match store.usage() {
            Err(Error::Damaged(..)) => Usage::new(),
            read => read?,
        };
        let usage = merge(saved.clone());
        if usage != saved {
            store.save_usage(&usage)?;
        }
        *lock(&self.usage) = usage;
        Ok(())
    }
}
