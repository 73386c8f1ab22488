//! Other workers' folders, beside this one's.

use std::fs;
use std::path::PathBuf;

use minicbor::{Decode, Encode};

/// Fewer cost little to cover one by one, and may share their folder with a lab's data later.
const MANY: usize = 16;

/// The folders in `parent` that hold all of `files`.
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
        let workers = self.find().len();
        workers >= MANY && fs::read_dir(&self.parent).is_ok_and(|all| all.count() == workers)
    }

    /// Those that this process can see into.
    pub(super) fn find(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.parent).into_iter().flatten().flatten();
        let folders = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
        let is_one = |dir: &PathBuf| self.files.iter().all(|file| dir.join(file).exists());
        folders.map(|entry| entry.path()).filter(is_one).collect()
    }
}
