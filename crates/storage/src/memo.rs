//! A few numbers that outlive a process, but not its machine's memory.
//!
//! A snapshot takes everything on a disk back with it, so no file there can show that the disk is
//! current. A memo of how far the disk had come can. After a reboot it is blank, and proves nothing.

use crate::FileExt;
use std::{
    fs::File,
    sync::{Arc, Mutex},
};

pub type Numbers = [u64; 3];

/// Clones are the same memo. The default is blank, and lasts as long as they do.
#[derive(Clone, Debug, Default)]
pub struct Memo(Arc<Mutex<Kept>>);

#[derive(Debug, Default)]
struct Kept {
    numbers: Option<Numbers>,
    file: Option<File>,
    #[cfg(unix)]
    path: Option<std::path::PathBuf>,
}

impl Memo {
    pub fn read(&self) -> Option<Numbers> {
        self.0.lock().expect("no holder panics").numbers
    }

    /// Call it before anybody can learn of what the numbers stand for.
    pub fn write(&self, numbers: Numbers) {
        let mut kept = self.0.lock().expect("no holder panics");
        if kept.numbers.replace(numbers) == Some(numbers) {
            return;
        }
        let bytes = numbers.map(u64::to_be_bytes);
        let has_failed = |file: &mut File| file.write_all_at(bytes.as_flattened(), 0).is_err();
        // Older numbers would vouch for an older disk.
        if let Some(file) = kept.file.take_if(has_failed) {
            let _ = file.set_len(0);
        }
    }
}

#[cfg(unix)]
mod files {
    use super::{Kept, Memo};
    use std::{
        env,
        fs::{self, File},
        io::{self, Read},
        os::unix::{
            ffi::OsStrExt,
            fs::{MetadataExt, OpenOptionsExt, symlink},
        },
        path::{self, Path, PathBuf},
        sync::Arc,
    };

    impl Memo {
        /// Where memos are kept. A relative path starts at the party's own folder.
        pub fn place() -> PathBuf {
            let set = env::var_os("SEALRUN_RUNTIME_DIR").filter(|it| !it.is_empty());
            set.map_or("/dev/shm".into(), PathBuf::from)
        }

        /// The memo of the party with this name and folder. If it cannot be kept in `place`,
        /// every start finds it blank.
        pub fn open(place: &Path, dir: &Path, party: impl ToString) -> Self {
            let place = dir.join(place);
            let kept = load(&place, dir, &party.to_string()).unwrap_or_else(|error| {
                tracing::warn!(
                    "cannot keep a memo in {} ({error}), so every restart counts as a reboot. Set \
                     SEALRUN_RUNTIME_DIR to a writable folder in memory",
                    place.display()
                );
                Kept::default()
            });
            Self(Arc::new(kept.into()))
        }

        /// Call it before this party's folder is used. Its earlier folder on this machine, if it
        /// had another, falls behind from now on, so that one's memo is dropped.
        pub fn supersede(&self, party: impl ToString) -> io::Result<()> {
            let Some(own) = self.0.lock().expect("no holder panics").path.clone() else {
                return Ok(());
            };
            let latest = own.with_file_name(format!("latest-{}", party.to_string()));
            match fs::read_link(&latest) {
                Ok(earlier) if earlier == own => return Ok(()),
                Ok(earlier) => [&earlier, &latest].into_iter().try_for_each(|it| remove(it))?,
                Err(_) => {}
            }
            symlink(own, latest)
        }
    }

    fn remove(path: &Path) -> io::Result<()> {
        match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    fn load(place: &Path, dir: &Path, party: &str) -> io::Result<Kept> {
        let account = rustix::process::geteuid().as_raw();
        let own = place.join(format!("sealrun-{account}"));
        crate::os::create_private_dirs(&own)?;
        let found = fs::symlink_metadata(&own)?;
        if !found.is_dir() || found.uid() != account || found.mode() & 0o022 != 0 {
            return Err(io::Error::other(format!("{} is not this account's alone", own.display())));
        }
        // With the boot in its name, it is blank after a reboot even if `place` is on a disk.
        let mut name = crc32fast::Hasher::new();
        name.update(&fs::read("/proc/sys/kernel/random/boot_id")?);
        name.update(path::absolute(dir)?.components().as_path().as_os_str().as_bytes());
        let path = own.join(format!("{party}-{:08x}", name.finalize()));
        let mut file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&path)?;
        let mut bytes = [[0; 8]; 3];
        let numbers = match file.read_exact(bytes.as_flattened_mut()) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
            read => read.map(|()| Some(bytes.map(u64::from_be_bytes)))?,
        };
        Ok(Kept { numbers, file: Some(file), path: Some(path::absolute(path)?) })
    }
}
