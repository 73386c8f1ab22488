//! Tells whether a folder, a mirror's store or a worker's, was copied or restored.
//!
//! The file `origin` names its own inode and birth time, which no copy shares. It is made anew
//! whenever the folder has moved on, so a backup that is written over it in place does not fit either.
//! The device is left out, because its number can change with a reboot. So is the change time, which
//! `chown` and relabelling alter.

use minicbor::{Decode, Encode};
use sealrun_protocol::codec;
use sealrun_storage::{fitted, sync_dir};
use std::{
    fs::{self, File, Metadata},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

const FILE: &str = "origin";
const DRAFT: &str = "origin.new";

#[derive(Clone)]
pub struct Origin {
    dir: PathBuf,
    /// Its owner's latest doubt of the folder.
    pub restore: Option<u64>,
}

#[derive(Encode, Decode)]
struct Stamp {
    #[n(0)]
    inode: u64,
    /// Not every file system keeps one.
    #[n(1)]
    born: Option<Duration>,
    #[n(2)]
    restore: Option<u64>,
}

impl Origin {
    /// `judge` is told the saved doubt and whether the folder is a copy, and gives the present doubt.
    pub fn open(
        dir: &Path,
        judge: impl FnOnce(Option<u64>, bool) -> Option<u64>,
    ) -> io::Result<Self> {
        let path = dir.join(FILE);
        let restore = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => judge(None, false),
            bytes => {
                match (codec::decode::<Stamp>(&bytes?), Stamp::of(&fs::metadata(&path)?, None)) {
                    (Ok(stamp), found) if stamp.is_same_file(&found) => judge(stamp.restore, false),
                    _ => judge(None, true),
                }
            }
        };
        let origin = Self { dir: dir.into(), restore };
        // On a full disk the old file stays, and leads the next start to doubt the store again.
        fitted(origin.renew()).map(|_| origin)
    }

    pub fn renew(&self) -> io::Result<()> {
        let draft = self.dir.join(DRAFT);
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&codec::encode(&Stamp::of(&file.metadata()?, self.restore)))?;
        file.sync_all()?;
        fs::rename(draft, self.dir.join(FILE))?;
        sync_dir(&self.dir)
    }
}

impl Stamp {
    fn of(file: &Metadata, restore: Option<u64>) -> Self {
        let born = file.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        Self { inode: file.ino(), born, restore }
    }

    /// Whether a birth time can be read also depends on the kernel and the sandbox.
    fn is_same_file(&self, other: &Self) -> bool {
        self.inode == other.inode && self.born.zip(other.born).is_none_or(|(a, b)| a == b)
    }
}
