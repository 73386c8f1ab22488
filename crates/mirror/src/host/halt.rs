//! Keeps a mirror down after a failed sync, whoever starts it.
//!
//! The kernel reports such a failure once, and may go on showing bytes that the disk lacks. So the
//! store is renamed, which needs no room, and no mirror opens while that name is there. Deleting it
//! deletes the key too, so the old identity cannot come back by mistake.

use super::STORE;
use crate::Error;
use sealrun_storage::{is_failed_sync, sync_dir};
use std::{fs, path::Path};

const FAILED: &str = "failed-sync";

pub fn refuse_after_failed_sync(dir: &Path) -> Result<(), Error> {
    let failed = dir.join(FAILED);
    if failed.exists() { Err(Error::FailedSync(failed)) } else { Ok(()) }
}

/// Returns the error to report.
pub(super) fn halt_after_failed_sync(dir: &Path, error: Error) -> Error {
    if !matches!(&error, Error::Io(cause) if is_failed_sync(cause)) {
        return error;
    }
    tracing::error!("{error}");
    let (store, failed) = (dir.join(STORE), dir.join(FAILED));
    // A disk that refuses this has turned read-only, and no mirror opens on one.
    if fs::rename(&store, &failed).is_err() && !failed.exists() {
        return Error::FailedSync(store);
    }
    let _ = sync_dir(dir);
    Error::FailedSync(failed)
}
