//! Other workers' folders and run folders, beside this one's.

use std::path::{Path, PathBuf};
use std::{fs, io};

use minicbor::{Decode, Encode};

use super::mounts::{self, Probes};
use crate::run_folder::{self, MARKER};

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
    /// Workers often start together, so run folders appear while it is read.
    pub(crate) fn fill_parent(&self) -> bool {
        let belongs = |it: &Self, dir: &Path| run_folder::is_being_made(dir) || it.is_one(dir);
        let (found, others) = self.select(&mut Probes::new(), belongs).unwrap_or_default();
        others == 0 && found.iter().filter(|dir| self.is_worker(dir)).count() >= MANY
    }

    /// Those that this process can see into.
    pub(super) fn find(&self, probes: &mut Probes<bool>) -> io::Result<Vec<PathBuf>> {
        Ok(self.select(probes, Self::is_one)?.0)
    }

    /// The folders in `parent` that pass the test, and the number of its other entries.
    fn select(
        &self,
        probes: &mut Probes<bool>,
        test: fn(&Self, &Path) -> bool,
    ) -> io::Result<(Vec<PathBuf>, usize)> {
        let (shares, mut found, mut others) = (mounts::shares()?, Vec::new(), 0);
        for entry in fs::read_dir(&self.parent).into_iter().flatten().flatten() {
            let dir = entry.path();
            let passes = if !entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                false
            } else if shares.contains(&dir) {
                let this = self.clone();
                probes.ask(&dir, move |dir| test(&this, dir))? == Some(true)
            } else {
                test(self, &dir)
            };
            others += usize::from(!passes);
            found.extend(passes.then_some(dir));
        }
        Ok((found, others))
    }

    fn is_one(&self, dir: &Path) -> bool {
        self.is_worker(dir) || dir.join(MARKER).exists()
    }

    fn is_worker(&self, dir: &Path) -> bool {
        self.files.iter().all(|file| dir.join(file).exists())
    }
}

#[test]
fn workers_fill_their_parent_while_their_run_folders_are_being_made() {
    let parent = tempfile::tempdir().unwrap();
    let siblings = Siblings { parent: parent.path().into(), files: vec!["key".into()] };
    for dir in (0..MANY).map(|number| parent.path().join(number.to_string())) {
        fs::create_dir(&dir).and_then(|()| fs::write(dir.join("key"), "")).unwrap();
    }
    let new = parent.path().join("0.jobs");
    fs::create_dir(&new).unwrap();
    assert!(siblings.fill_parent());
    // A lab's own files must stay in reach of tasks, whatever their folder is called.
    fs::write(new.join("work"), "").unwrap();
    assert!(!siblings.fill_parent());
    fs::write(new.join(MARKER), "").unwrap();
    assert!(siblings.fill_parent());
    fs::create_dir(parent.path().join("data")).unwrap();
    assert!(!siblings.fill_parent());
}
