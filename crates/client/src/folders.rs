//! A synced file is lost all the same if the name of a folder above it is not.

use std::{
    collections::HashSet,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
    time::SystemTime,
};

/// The upper folders whose names this process has synced, since a sheet's results share them. The
/// time of its creation tells a folder from an earlier one of that name.
#[derive(Default)]
pub struct SyncedNames(Mutex<HashSet<(PathBuf, SystemTime)>>);

impl SyncedNames {
    /// Makes the whole path of a file or folder durable, whoever made it, and however lately.
    pub fn sync(&self, path: &Path) -> io::Result<()> {
        let path = path.canonicalize()?;
        let known = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        sync_name(&path)?;
        for folder in path.ancestors().skip(1).filter(|it| it.parent().is_some()) {
            let born = folder.metadata().and_then(|facts| facts.created());
            let name = born.ok().map(|born| (folder.to_owned(), born));
            if name.as_ref().is_none_or(|name| !known().contains(name)) {
                sync_name(folder)?;
                known().extend(name);
            }
        }
        Ok(())
    }
}

/// The folders above a user's may be closed to them, or on a file system that has nothing to sync.
fn sync_name(path: &Path) -> io::Result<()> {
    use ErrorKind::*;
    sealrun_storage::sync_name(path).or_else(|error| match error.kind() {
        PermissionDenied | ReadOnlyFilesystem | InvalidInput | Unsupported => Ok(()),
        _ => Err(error),
    })
}
