//! Shows that the disk dropped writes while a long job ran.
//!
//! Linux forgets a file's failed write once it needs the memory of its inode. It then knows only
//! that some write on that disk has failed.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};

use rustix::fs::syncfs;

use crate::os;

pub struct WriteCheck(JoinHandle<(File, Option<io::Error>)>);

impl WriteCheck {
    /// On a thread, since the task still needs minding.
    pub fn start(workspace: PathBuf) -> io::Result<Self> {
        let disk = File::open(&workspace)?;
        let begin = move || {
            // The first answer may be about any time since the mount, so the job's files decide.
            let earlier =
                syncfs(&disk).err().and_then(|_| os::failed_write(&workspace).unwrap_or_else(Some));
            (disk, earlier)
        };
        thread::Builder::new().spawn(begin).map(Self)
    }

    /// Syncs the whole disk.
    pub fn finish(self) -> io::Result<()> {
        let (disk, earlier) = self.0.join().expect("the thread does not panic");
        earlier.map_or_else(|| Ok(syncfs(disk)?), Err)
    }
}
