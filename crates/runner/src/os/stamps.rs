//! Times on the folders above a job's files, which show a restore that leaves the tripwire out.
//!
//! A restore can skip any file, but not the folders on its way, and it gives those the times that
//! they had in the backup. The shim keeps giving them later ones, from a span so long ago that no
//! clock and no task leads there. So an earlier time from that span has come from a backup.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, utimensat};

use super::tree::FileId;

/// In 1981, since FAT and zip files begin in 1980.
const FIRST: i64 = 350_000_000;
/// Some backups keep only every other second.
const STEP: i64 = 2;

pub struct Stamps {
    /// Two, so that a restore shows even if it comes between a look at one and its next time.
    folders: [(PathBuf, i64); 2],
    have_gone_back: bool,
}

impl Stamps {
    /// For a workspace and its slot.
    pub fn new(workspace: &Path) -> Self {
        let folders = [workspace.parent().unwrap_or(workspace), workspace];
        let folders = folders.map(|it| (it.into(), stamp(it, FIRST).unwrap_or(FIRST)));
        Self { folders, have_gone_back: false }
    }

    /// Makes the folders differ from every copy so far. `tar` fails if a folder changes while it
    /// reads it, so one that the job has `open` keeps its time.
    pub fn advance(&mut self, open: &BTreeSet<FileId>) {
        for (folder, latest) in &mut self.folders {
            self.have_gone_back |= is_before(folder, *latest);
            if !folder.metadata().is_ok_and(|meta| open.contains(&(meta.dev(), meta.ino()))) {
                *latest = stamp(folder, *latest + STEP).unwrap_or(*latest);
            }
        }
    }

    /// The evidence goes when the workspace is emptied, so this must be asked before.
    pub fn have_gone_back(&mut self) -> bool {
        self.have_gone_back |= self.folders.iter().any(|(it, latest)| is_before(it, *latest));
        self.have_gone_back
    }
}

fn is_before(folder: &Path, latest: i64) -> bool {
    fs::symlink_metadata(folder).is_ok_and(|meta| (FIRST..latest).contains(&meta.mtime()))
}

fn stamp(folder: &Path, seconds: i64) -> Option<i64> {
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
        last_modification: Timespec { tv_sec: seconds, tv_nsec: 0 },
    };
    utimensat(CWD, folder, &times, AtFlags::SYMLINK_NOFOLLOW).ok().map(|()| seconds)
}
