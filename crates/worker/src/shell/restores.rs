//! Notices that files from a backup have replaced the worker's, even under the same folder.
//!
//! A recent backup has a journal that a power cut could have left. To tell the two apart, a worker
//! renews an [`Origin`] whenever it starts a reagent, or its book as a coordinator has changed. That lies
//! in the journal's folder, which can be restored by itself.

use sealrun_mirror::Origin;
use sealrun_storage::on_thread;
use std::{io, path::Path, sync::Arc, time::Duration};
use tokio::{sync::Notify, task::JoinSet, time::sleep};

/// Each renewal takes two syncs, and keys can come far more often.
const REST: Duration = Duration::from_millis(100);

pub struct Restores {
    /// Every start says so until the next renewal.
    pub is_restored: bool,
    is_due: Arc<Notify>,
}

impl Restores {
    pub fn watch(dir: &Path, helpers: &mut JoinSet<()>) -> io::Result<Self> {
        let mut origin = Origin::open(dir, |saved, is_copy| saved.or(is_copy.then_some(0)))?;
        let this = Self { is_restored: origin.restore.take().is_some(), is_due: Arc::default() };
        let is_due = this.is_due.clone();
        helpers.spawn(async move {
            loop {
                is_due.notified().await;
                let origin = origin.clone();
                if let Err(error) = on_thread(move || origin.renew()).await {
                    tracing::debug!(%error, "could not renew the folder's origin");
                }
                sleep(REST).await;
            }
        });
        Ok(this)
    }

    /// No answer waits for it.
    pub fn renew(&self) {
        self.is_due.notify_one();
    }
}
