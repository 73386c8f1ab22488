//! Durable and private files, for keys and settings.

use crate::os::{self, sync_dir};
use std::{
    fmt,
    io::{self, Write},
    path::Path,
};

const UNFINISHED: &str = ".tmp";

#[derive(Debug)]
struct FailedSync(io::Error);

impl fmt::Display for FailedSync {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for FailedSync {}

/// Creates a folder and its parents, for this account alone.
pub fn create_private_dir(dir: &Path) -> io::Result<()> {
    if !dir.is_dir() {
        os::create_private_dirs(dir)?;
        sync_name(dir)?;
    }
    Ok(())
}

/// Writes a file that only this account can read. A crash leaves the old one or the new one.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = tempfile::Builder::new()
        .prefix(UNFINISHED)
        .make_in(parent(path), os::create_private_file)?;
    file.write_all(bytes)?;
    os::sync_all(file.as_file())?;
    let mut temporary = file.into_temp_path();
    os::rename(&temporary, path)?;
    temporary.disable_cleanup(true);
    sync_name(path)
}

/// Whether a file of this name is one that [`replace_file`] was writing.
pub fn is_unfinished(name: &str) -> bool {
    name.starts_with(UNFINISHED)
}

/// Makes the name of a file or folder durable.
pub fn sync_name(path: &Path) -> io::Result<()> {
    sync_dir(parent(path))
}

/// Whether a write failed for lack of room, and so may succeed later.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether the system failed to make something durable. It may then show bytes that it has lost.
pub fn is_failed_sync(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<FailedSync>())
}

/// Marks an error for [`is_failed_sync`]. It keeps its kind and its text.
pub(crate) fn failed_sync(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), FailedSync(error))
}

/// Turns a write's lack of room into `false`, and leaves any other error.
pub fn fitted(write: io::Result<()>) -> io::Result<bool> {
    match write {
        Err(error) if is_full(&error) => Ok(false),
        other => other.map(|()| true),
    }
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
