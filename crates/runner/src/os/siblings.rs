//! Other workers' folders and run folders, beside this one's.

use std::path::{Path, PathBuf};
use std::{fs, io};

use minicbor::{Decode, Encode};

use super::mounts::{self, Probes};
use crate::run_folder::MARKER;

/// Fewer cost little to cover one by one, and may share their folder with a lab's data later.
const MANY: usize = 16;

/// The folders in `parent` that hold all of `files`, and the run folders there.
#[derive(Debug, Clone, Encode, Decode)]
pub struct Siblings {
    #[n(0)]
    pub parent: PathBuf,
    #[n(1)]
    pub files: Vec<String>,
}

impl Siblings {
    /// Whether `parent` holds many workers and nothing else, so that one cover will do for all.
    pub(crate) fn fill_parent(&self) -> bool {
        let found = self.find(&mut Probes::new()).unwrap_or_default();
        let workers = found.iter().filter(|dir| !dir.join(MARKER).exists()).count();
        workers >= MANY && fs::read_dir(&self.parent).is_ok_and(|all| all.count() == found.len())
    }

    /// Those that this process can see into.
    pub(super) fn find(&self, probes: &mut Probes<bool>) -> io::Result<Vec<PathBuf>> {
        let (shares, mut found) = (mounts::shares()?, Vec::new());
        let entries = fs::read_dir(&self.parent).into_iter().flatten().flatten();
        for entry in entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir())) {
            let (dir, files) = (entry.path(), self.files.clone());
            let is_one = move |dir: &Path| {
                files.iter().all(|file| dir.join(file).exists()) || dir.join(MARKER).exists()
            };
            let is_one = match shares.contains(&dir) {
                true => probes.ask(&dir, is_one)? == Some(true),
                false => is_one(&dir),
            };
            found.extend(is_one.then_some(dir));
        }
        Ok(found)
    }
}
