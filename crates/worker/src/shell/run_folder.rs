//! A run folder that was deleted, or that only the journal knows of. A new start sees to either.

use super::{Event, Restart, Shell};
use crate::setup;
use anyhow::{Context, Result, ensure};
use sealrun_runner::learn_of_run_folder;
use sealrun_storage::on_thread;
use std::{
    fs::File,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::sync::mpsc::UnboundedSender;

const CHECK_EVERY: Duration = Duration::from_secs(1);

/// For [`setup::try_lock`] to see. A worker that is being recovered may have no run folder yet.
pub(super) fn hold(run_folder: &Path) -> Option<File> {
    File::open(run_folder).ok().filter(|it| it.lock_shared().is_ok())
}

/// Tells of a deletion for as long as the worker in `dir` could start again. A folder that was only
/// renamed may hold output, so that is left to the owner.
pub(super) async fn watch(dir: PathBuf, run_folder: PathBuf, events: UnboundedSender<Event>) {
    let Ok(run_folder) = File::open(run_folder) else { return };
    let held = Arc::new((dir, run_folder));
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let held = held.clone();
        let is_due = move || {
            let (dir, run_folder) = &*held;
            run_folder.metadata().is_ok_and(|it| it.nlink() == 0) && setup::check(dir).is_ok()
        };
        if on_thread(is_due).await {
            let _ = events.send(Event::RunFolderDeleted);
        }
    }
}

impl Shell {
    /// Call it before any effect of the recovery, which gives up on output that it does not find.
    pub(super) fn settle_run_folder(&mut self) -> Result<()> {
        if !self.worker.is_serving()
            || std::mem::replace(&mut self.has_settled_run_folder, true)
            || self.launcher.supervisor().is_none()
        {
            return Ok(());
        }
        let present = self.launcher.files().folder();
        if let Some(former) = self.worker.run_folder().filter(|it| present != *it) {
            let is_news = learn_of_run_folder(&self.dir, setup::address(&self.dir)?, former.as_ref(), present)
                .with_context(|| format!("cannot take over {former}, which may hold jobs' output; move it away to go without it"))?;
            ensure!(!is_news, Restart);
        }
        // The former folder still has its output, and may belong to the account that makes the first start.
        if self.is_recovery {
            return Ok(());
        }
        self.launcher.files().note_serving();
        Ok(self.worker.set_run_folder(&present.to_string_lossy())?)
    }

    /// Without their worker, shims would kill the tasks that still run there.
    pub(super) fn handle_deleted_run_folder(&self) -> Result<()> {
        if self.stopping.is_none()
            && self.launcher.supervisor().is_some()
            && self.worker.is_serving()
            && self.worker.is_all_committed()
            && !self.worker.has_running_jobs()
        {
            tracing::warn!("the run folder was deleted, and will be made again");
            return Err(Restart.into());
        }
        Ok(())
    }
}
