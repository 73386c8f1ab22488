//! Empty workspaces that wait to be removed until a sweep is over.
//!
//! Some file systems wait for their device for each folder that is removed, as ext4 does if it has
//! `discard` and no journal. A sweep would spend a third of its time on that, and the journal's syncs
//! would queue behind it. No job ever gets such a workspace again. See `journal/spent-workspaces.md`.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use crate::folders::{self, Folders};
use crate::os;

/// For each slot. They take 128 MiB on ext4.
const MOST_WAITING: usize = 8192;
/// A sweep is over once none of its jobs has ended for this long.
const QUIET: Duration = Duration::from_secs(10);
/// Each removal is followed by a rest of so many times its length, since all slots may be at it.
const REST_FACTOR: u32 = 64;
/// Those of a workspace but for `out`, which is freed only once the shim has closed it.
const FOLDERS: u64 = 3;

#[derive(Clone)]
pub struct Spent {
    folders: Folders,
    slot: u16,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    waiting: Vec<PathBuf>,
    added_at: Option<Instant>,
    has_thread: bool,
    /// The last removal waited once for each folder.
    is_removal_slow: bool,
}

impl Spent {
    /// The first slot's takes over what earlier shims have left.
    pub fn new(folders: Folders, slot: u16) -> Self {
        let this = Self { folders, slot, state: Arc::default() };
        if slot == 0 {
            this.folders.spent_workspaces().into_iter().for_each(|path| this.add(path));
        }
        this
    }

    /// Takes a workspace out of its slot if it is empty, and returns whether it was.
    pub fn dispose_if_empty(&self, workspace: &Path, is_of_sweep: bool) -> bool {
        let may_wait = |it: &State| it.is_removal_slow && it.waiting.len() < MOST_WAITING;
        is_of_sweep
            && may_wait(&self.state())
            && self.has_ample_room()
            && folders::is_empty(workspace)
            && self.put_off(workspace).is_ok()
            || self.remove(workspace)
    }

    fn put_off(&self, workspace: &Path) -> io::Result<()> {
        let dir = self.folders.spent(self.slot);
        let to = dir.join(workspace.file_name().unwrap_or_default());
        let rename = || fs::rename(workspace, &to);
        rename().or_else(|_| folders::make_dir(&dir).and_then(|()| rename()))?;
        self.add(to);
        Ok(())
    }

    fn add(&self, path: PathBuf) {
        let mut state = self.state();
        state.waiting.push(path);
        state.added_at = Some(Instant::now());
        if !state.has_thread {
            let this = self.clone();
            state.has_thread = thread::Builder::new().spawn(move || this.remove_all()).is_ok();
        }
    }

    fn remove_all(&self) {
        while let Some(path) = self.wait_for_next() {
            let began = Instant::now();
            // A service that had the folder open may have written there since.
            if !self.remove(&path) {
                let _ = self.folders.set_aside(&path);
            }
            if self.has_ample_room() {
                thread::sleep(QUIET.min(began.elapsed() * REST_FACTOR));
            }
        }
    }

    fn wait_for_next(&self) -> Option<PathBuf> {
        let is_sweeping = || self.state().added_at.is_some_and(|at| at.elapsed() < QUIET);
        while is_sweeping() && self.has_ample_room() {
            thread::sleep(QUIET / 10);
        }
        let mut state = self.state();
        state.has_thread = !state.waiting.is_empty();
        state.waiting.pop()
    }

    fn remove(&self, workspace: &Path) -> bool {
        let waits = os::waits_so_far();
        let was_empty = folders::remove_if_empty(workspace);
        self.state().is_removal_slow = os::waits_so_far() >= waits + FOLDERS;
        was_empty
    }

    fn has_ample_room(&self) -> bool {
        os::has_ample_room(&self.folders.slot(self.slot))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sealrun_protocol::JobId;

    #[test]
    fn only_empty_workspaces_wait_and_the_next_shim_removes_them_but_keeps_a_late_file() {
        let dir = tempfile::tempdir().unwrap();
        let folders = Folders::create(dir.path()).unwrap();
        let workspace = |number| {
            let path = folders.workspace(1, JobId([number; 32]));
            folders::make_workspace(&path).map(|()| path).unwrap()
        };
        for (number, file) in (1..).zip(["out/a", "home/.a", "tmp/a", "a", folders::STAMP]) {
            let used = workspace(number);
            fs::write(used.join(file), "").unwrap();
            assert!(!folders::is_empty(&used), "{file}");
        }

        // As if its shim ended before its thread had done anything.
        let first = Spent::new(folders.clone(), 1);
        first.state().has_thread = true;
        for empty in [10, 11].map(workspace) {
            assert!(folders::is_empty(&empty));
            first.put_off(&empty).unwrap();
            assert!(!empty.exists());
        }
        let held = folders.spent_workspaces().pop().unwrap();
        fs::write(held.join("out/late"), "").unwrap();

        let next = Spent::new(folders.clone(), 0);
        next.state().added_at = None;
        while next.state().has_thread {
            thread::sleep(Duration::from_millis(10));
        }
        assert!(folders.spent_workspaces().is_empty());
        assert!(folders.left().join(held.file_name().unwrap()).join("out/late").exists());
    }
}
