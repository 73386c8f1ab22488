//! Frees a sweep's folders while the slot's next task runs.
//!
//! Linux takes a folder's name away at once, but frees the folder only at its last close, which
//! may wait for the disk. So a thread holds each workspace's folders open until the next comes.
//! Nothing depends on it: if it is late, the shim's own removal does the waiting. See
//! `journal/what-a-start-costs.md`.

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::Duration;

use rustix::fs::{CWD, Mode, OFlags, openat};

use crate::folders::{HOME, OUT, TMP};

/// For a sweep's last workspace.
const LONGEST_HOLD: Duration = Duration::from_millis(500);

pub struct Releaser(SyncSender<PathBuf>);

impl Releaser {
    /// If no thread can start, it holds nothing.
    pub fn start() -> Self {
        let (sender, workspaces) = mpsc::sync_channel(1);
        let _ = thread::Builder::new().name("releaser".into()).spawn(|| serve(workspaces));
        Self(sender)
    }

    /// Never blocks. It also lets go of the last one.
    pub fn hold(&self, workspace: &Path) {
        let _ = self.0.try_send(workspace.into());
    }
}

fn serve(workspaces: Receiver<PathBuf>) {
    // With a table of descriptors in common, a task would get copies, and its exec the last close.
    // SAFETY: this thread gets an empty table of its own, and uses only what it opens itself.
    if unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } != 0
    {
        return;
    }
    let mut held = None;
    loop {
        let patience = if held.is_some() { LONGEST_HOLD } else { Duration::MAX };
        held = match workspaces.recv_timeout(patience) {
            Ok(workspace) => open_folders(&workspace),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

fn open_folders(workspace: &Path) -> Option<([Option<OwnedFd>; 3], OwnedFd)> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let top = openat(CWD, workspace, flags, Mode::empty()).ok()?;
    Some(([OUT, HOME, TMP].map(|part| openat(&top, part, flags, Mode::empty()).ok()), top))
}

#[test]
fn a_held_workspace_is_gone_at_once_and_is_freed_without_a_successor() {
    use crate::folders::{make_workspace, remove_if_empty};
    use std::fs::{read_dir, read_link};

    let dir = tempfile::tempdir().unwrap();
    let workspace = dir.path().canonicalize().unwrap().join("job");
    let held_in = |table: PathBuf| {
        let links = read_dir(table).into_iter().flatten().flat_map(|it| read_link(it?.path()));
        links.filter(|it| it.starts_with(workspace.parent().unwrap())).count()
    };
    let held = || -> usize {
        read_dir("/proc/self/task").unwrap().flatten().map(|it| held_in(it.path().join("fd"))).sum()
    };
    let (releaser, began) = (Releaser::start(), std::time::Instant::now());
    let pause = || {
        assert!(began.elapsed() < Duration::from_secs(60), "{} are held", held());
        thread::sleep(Duration::from_millis(10));
    };
    make_workspace(&workspace).unwrap();
    while held() != 4 {
        releaser.hold(&workspace);
        pause();
    }
    assert_eq!(held_in("/proc/thread-self/fd".into()), 0, "a task would inherit them");
    assert!(remove_if_empty(&workspace) && !workspace.exists());
    while held() != 0 {
        pause();
    }
}
