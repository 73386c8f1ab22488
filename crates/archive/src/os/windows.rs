//! Windows. The other half documents each function's contract.

use super::Version;
use crate::{manifest::Kind, names::System};
use sealrun_storage::os::{rename_new, sync_dir};
use std::{
    borrow::Cow,
    fs::{self, File, Metadata, TryLockError},
    io::{self, ErrorKind},
    os::windows::{fs::OpenOptionsExt, io::AsRawHandle},
    path::{self, Path, PathBuf},
    time::{Duration, SystemTime},
};
use windows_sys::Win32::{
    Foundation::ERROR_SHARING_VIOLATION,
    Storage::FileSystem::{
        FILE_BASIC_INFO, FILE_FLAG_BACKUP_SEMANTICS, FILE_SHARE_DELETE, FILE_SHARE_READ,
        FileBasicInfo, GetFileInformationByHandleEx,
    },
};

/// File times count tenths of a microsecond since 1601.
const TICKS_PER_SECOND: i64 = 10_000_000;
const SECONDS_TO_1970: i64 = 11_644_473_600;

/// No link is ever made here, and one that is there already is never followed. Every name is
/// checked, so that none can mean a drive, a device, a stream or another folder.
pub struct Folder {
    path: PathBuf,
    lock: Option<File>,
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::checked(path::absolute(path)?, &path.metadata()?)
    }

    /// It is known only by its path.
    pub fn is_at(&self, _: &Path) -> io::Result<bool> {
        Ok(true)
    }

    pub fn folder(&self, path: &[u8]) -> io::Result<Self> {
        let path = self.resolve(path)?;
        let found = path.symlink_metadata()?;
        Self::checked(path, &found)
    }

    pub fn read(&self, path: &[u8]) -> io::Result<File> {
        File::open(self.resolve_file(path)?)
    }

    pub fn write(&self, path: &[u8], _: Kind) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(self.resolve_file(path)?)
    }

    pub fn reopen(&self, path: &[u8]) -> io::Result<File> {
        File::options().write(true).open(self.resolve_file(path)?)
    }

    pub fn stat(&self, path: &[u8]) -> io::Result<Option<(Kind, u64)>> {
        Ok(match self.resolve(path)?.symlink_metadata()? {
            found if found.is_dir() => Some((Kind::Folder, 0)),
            found if found.is_file() => Some((Kind::File, found.len())),
            _ => None,
        })
    }

    pub fn target(&self, _: &[u8]) -> io::Result<Vec<u8>> {
        Err(ErrorKind::Unsupported.into())
    }

    pub fn names(&self) -> io::Result<impl Iterator<Item = io::Result<Vec<u8>>> + use<>> {
        Ok(fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().into_encoded_bytes())))
    }

    /// A file keeps its access list when it moves. So even a staging folder inherits its parent's.
    pub fn make_folder(&self, path: &[u8], _is_private: bool) -> io::Result<()> {
        let path = self.resolve(path)?;
        outlast_removal(|| fs::create_dir(&path))
    }

    pub fn make_link(&self, _: &[u8], _: &[u8]) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    pub fn move_in(&self, from: &Self, from_name: &[u8], path: &[u8]) -> io::Result<()> {
        rename_new(&from.resolve(from_name)?, &self.resolve(path)?)
    }

    pub fn remove_file(&self, path: &[u8]) -> io::Result<()> {
        fs::remove_file(self.resolve(path)?)
    }

    pub fn remove_folder(&self, path: &[u8]) -> io::Result<()> {
        fs::remove_dir(self.resolve(path)?)
    }

    /// A folder has no bytes to lock, but only one handle can have it open for writing unshared.
    pub fn try_lock(&mut self) -> Result<(), TryLockError> {
        let mut options = File::options();
        options.write(true).share_mode(FILE_SHARE_READ | FILE_SHARE_DELETE);
        options.custom_flags(FILE_FLAG_BACKUP_SEMANTICS);
        let handle = outlast_removal(|| options.open(&self.path)).map_err(|error| {
            let is_taken = error.raw_os_error() == Some(ERROR_SHARING_VIOLATION as i32)
                || error.kind() == ErrorKind::NotFound;
            if is_taken { TryLockError::WouldBlock } else { TryLockError::Error(error) }
        })?;
        self.lock = Some(handle);
        Ok(())
    }

    pub fn unlock(&mut self) {
        self.lock = None;
    }

    pub fn sync_files(
        &self,
        _members: usize,
        mut files: impl Iterator<Item = io::Result<File>>,
    ) -> io::Result<()> {
        files.try_for_each(|file| file?.sync_all())
    }

    /// Only a handle that may write can flush, so a read-only file is left as it is.
    pub fn sync_found(&self, path: &[u8]) -> io::Result<()> {
        match File::options().write(true).open(self.resolve_file(path)?) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            file => file?.sync_all(),
        }
    }

    pub fn sync_folders<'a>(
        &self,
        _members: usize,
        mut paths: impl Iterator<Item = Option<&'a [u8]>>,
    ) -> io::Result<()> {
        paths.try_for_each(|path| sync_dir(&self.resolve(path.unwrap_or(b"."))?))
    }

    fn checked(path: PathBuf, found: &Metadata) -> io::Result<Self> {
        if found.is_dir() { Ok(Self { path, lock: None }) } else { Err(not_a_folder()) }
    }

    fn resolve(&self, path: &[u8]) -> io::Result<PathBuf> {
        let mut resolved = self.path.clone();
        for (depth, name) in path.split(|&byte| byte == b'/').filter(|_| path != b".").enumerate() {
            // Neither a link nor a junction counts as a folder.
            if depth > 0 && !resolved.symlink_metadata()?.is_dir() {
                return Err(not_a_folder());
            }
            let name = str::from_utf8(name).ok().filter(|name| System::Windows.holds(name));
            resolved.push(name.ok_or(ErrorKind::InvalidFilename)?);
        }
        Ok(resolved)
    }

    fn resolve_file(&self, path: &[u8]) -> io::Result<PathBuf> {
        let path = self.resolve(path)?;
        let is_other = path.symlink_metadata().is_ok_and(|found| !found.is_file());
        if is_other { Err(io::Error::other("not a file")) } else { Ok(path) }
    }
}

pub fn native_path(path: &[u8]) -> Cow<'_, Path> {
    PathBuf::from(String::from_utf8_lossy(path).replace('/', r"\")).into()
}

/// Windows has no execute bit.
pub fn file_kind(_: &Metadata) -> Kind {
    Kind::File
}

pub fn touch(file: &File) -> io::Result<()> {
    file.set_modified(SystemTime::now())
}

/// A file's times need not change until its writer closes it, so one that has a writer is refused.
pub fn open_input(path: &Path) -> io::Result<File> {
    File::options().read(true).share_mode(FILE_SHARE_READ | FILE_SHARE_DELETE).open(path)
}

#[allow(unsafe_code)]
pub fn version(file: &File) -> io::Result<Version> {
    let mut times = FILE_BASIC_INFO::default();
    let (out, size) = ((&raw mut times).cast(), size_of::<FILE_BASIC_INFO>() as u32);
    // SAFETY: the handle is open, and the buffer is of the type and size that this class fills.
    if unsafe { GetFileInformationByHandleEx(file.as_raw_handle(), FileBasicInfo, out, size) } == 0
    {
        return Err(io::Error::last_os_error());
    }
    let time = |ticks| (ticks / TICKS_PER_SECOND - SECONDS_TO_1970, ticks % TICKS_PER_SECOND);
    Ok(Version {
        identity: (0, times.CreationTime as u64),
        len: file.metadata()?.len(),
        // FAT keeps no time of change.
        changed: time(times.ChangeTime.max(times.LastWriteTime)),
        modified: time(times.LastWriteTime),
    })
}

/// A folder that another process has removed refuses all access until that has closed its handle.
fn outlast_removal<T>(operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..50 {
        match operation() {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                std::thread::sleep(Duration::from_millis(20));
            }
            result => return result,
        }
    }
    operation()
}

fn not_a_folder() -> io::Error {
    ErrorKind::NotADirectory.into()
}
