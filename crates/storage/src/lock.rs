//! Keeps a second process out of a folder, also on another machine that mounts it.

use crate::os;
use std::{
    fs::{File, TryLockError},
    io,
    path::Path,
};

/// Holds a folder until it is dropped.
#[derive(Debug)]
pub struct DirLock {
    /// File servers lock only what is open for writing.
    _file: Option<File>,
    /// A restore that replaces that file leaves this lock standing. It is given up last.
    _folder: File,
}

impl DirLock {
    /// `None` means that another process has the folder.
    pub fn take(dir: &Path) -> io::Result<Option<Self>> {
        let take_both = || {
            let _folder = os::dir_lock_file(dir).map_err(TryLockError::Error)?;
            os::try_lock(&_folder)?;
            let _file = open_lock_file(dir).map_err(TryLockError::Error)?;
            _file.iter().try_for_each(os::try_lock).map(|()| Self { _file, _folder })
        };
        match take_both() {
            Err(TryLockError::WouldBlock) => Ok(None),
            taken => Ok(Some(taken?)),
        }
    }
}

#[cfg(unix)]
fn open_lock_file(dir: &Path) -> io::Result<Option<File>> {
    use std::os::unix::fs::{MetadataExt, fchown};
    let (path, folder) = (dir.join("lock"), dir.metadata()?);
    let opened = match os::create_private_file(&path) {
        // One command as root must not shut the folder's own account out.
        Ok(file) => Ok(file).inspect(|it| _ = fchown(it, Some(folder.uid()), None)),
        // A full disk must not prevent a start, and nobody holds a file that is not there.
        Err(error) if crate::is_full(&error) && !path.exists() => return Ok(None),
        Err(error) if !path.exists() => Err(error),
        Err(_) => File::options().write(true).open(&path),
    };
    // A disk that has failed must not keep its owner from stopping what runs there.
    if opened.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::ReadOnlyFilesystem)
        && let Ok(file) = File::open(&path)
    {
        return Ok(Some(file));
    }
    let explain =
        |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
    opened.map(Some).map_err(explain)
}

/// Here the folder's lock is that of a file already.
#[cfg(windows)]
fn open_lock_file(_: &Path) -> io::Result<Option<File>> {
    Ok(None)
}
