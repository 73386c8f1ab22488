//! Shows that the disk dropped writes while a job ran.
//!
//! Linux tells of a file's failed write only once, and forgets it with its inode. But each open file
//! can learn whether any write on its disk has failed since it was opened: see syncfs(2).

use std::fs::File;
use std::io;
use std::path::Path;

pub struct WriteCheck(File);

impl WriteCheck {
    pub fn start(folder: &Path) -> io::Result<Self> {
        File::open(folder).map(Self)
    }

    /// Syncs the whole disk. It also reports an earlier failure, unless some such sync has.
    pub fn finish(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.0)?)
    }
}
