//! Keeps a memo in a file that goes with the machine's memory.

use super::{Kept, Memo, Numbers};
use std::{
    env,
    fs::{self, File},
    io::{self, Read},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    path::{self, Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

/// `TMPFS_MAGIC` in statfs(2).
const TMPFS: rustix::fs::FsWord = 0x0102_1994;
/// While the numbers stay the same.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct MemoFile {
    path: PathBuf,
    file: File,
    /// The numbers that it was last given, and when.
    last: Option<(Numbers, Instant)>,
}

impl Memo {
    /// Where memos are kept. A relative path starts at the party's own folder.
    pub fn place() -> PathBuf {
        let set = env::var_os("SEALRUN_RUNTIME_DIR").filter(|it| !it.is_empty());
        set.map_or("/dev/shm".into(), PathBuf::from)
    }

    /// If it cannot be kept in `place`, every start finds it blank.
    pub fn open(place: &Path, name: &str) -> Self {
        Self::or_blank(place, load(place, name))
    }

    /// Likewise, but the same name gives another memo with another folder.
    pub fn open_for_folder(place: &Path, name: &str, dir: &Path) -> Self {
        let loaded = path::absolute(dir).and_then(|dir| {
            let folder = crc32fast::hash(dir.components().as_path().as_os_str().as_bytes());
            load(place, &format!("{name}-{folder:08x}"))
        });
        Self::or_blank(place, loaded)
    }

    fn or_blank(place: &Path, loaded: io::Result<Kept>) -> Self {
        let kept = loaded.unwrap_or_else(|error| {
            tracing::warn!(
                "cannot keep a memo in {} ({error}), so every restart counts as a reboot. Set \
                 SEALRUN_RUNTIME_DIR to a writable folder in memory",
                place.display()
            );
            Kept::default()
        });
        Self(Arc::new(kept.into()))
    }
}

impl MemoFile {
    pub fn keep(&mut self, numbers: Numbers) {
        if self.last.is_some_and(|(last, at)| last == numbers && at.elapsed() < LOOK_EVERY) {
            return;
        }
        self.last = Some((numbers, Instant::now()));
        // Older numbers would vouch for an older disk.
        if self.write(numbers).is_err() {
            let _ = self.file.set_len(0);
        }
    }

    fn write(&mut self, numbers: Numbers) -> io::Result<()> {
        if self.file.metadata()?.nlink() == 0 {
            self.file = open(&self.path)?;
        }
        self.file.write_all_at(numbers.map(u64::to_be_bytes).as_flattened(), 0)
    }
}

fn load(place: &Path, name: &str) -> io::Result<Kept> {
    let own = path::absolute(place)?.join(format!("sealrun-{}", account()));
    crate::os::create_private_dirs(&own)?;
    // Memory is blank after a reboot by itself. The boot's ID would mislead there, since a container
    // may have one of its own, or none.
    let path = if rustix::fs::statfs(&own)?.f_type == TMPFS {
        own.join(name)
    } else {
        let boot = crc32fast::hash(&fs::read("/proc/sys/kernel/random/boot_id")?);
        own.join(format!("{name}-{boot:08x}"))
    };
    let (mut file, mut bytes) = (open(&path)?, [[0; 8]; 3]);
    let numbers = match file.read_exact(bytes.as_flattened_mut()) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
        read => read.map(|()| Some(bytes.map(u64::from_be_bytes)))?,
    };
    Ok(Kept { numbers, file: Some(MemoFile { path, file, last: None }) })
}

fn open(path: &Path) -> io::Result<File> {
    let own = path.parent().expect("it is in the account's folder");
    crate::os::create_private_dirs(own)?;
    let found = fs::symlink_metadata(own)?;
    if !found.is_dir() || found.uid() != account() || found.mode() & 0o022 != 0 {
        return Err(io::Error::other(format!("{} is not this account's alone", own.display())));
    }
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn account() -> u32 {
    rustix::process::geteuid().as_raw()
}
