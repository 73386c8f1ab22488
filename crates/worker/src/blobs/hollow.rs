//! The mark of a job's folder whose files have given blocks back.
//!
//! It lies in that folder, so it goes wherever the holes go, whatever becomes of the journal. Its
//! length counts the chunks that may be holes, which takes no block of a full disk.

use sealrun_protocol::BlobId;
use sealrun_runner::HOLLOW_MARK;
use sealrun_storage::folder::unless_missing;
use std::{
    fs, io,
    path::{Path, PathBuf},
};

pub struct HollowMark(PathBuf);

/// Whether the folder has the mark of any blob, or of a tree.
pub fn is_hollow(folder: &Path) -> io::Result<bool> {
    for entry in fs::read_dir(folder)? {
        if entry?.file_name().to_string_lossy().starts_with(HOLLOW_MARK) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A folder gets these only once a committed outcome holds all of it.
pub fn has_holes_of_tree(folder: &Path) -> io::Result<bool> {
    Ok(HollowMark::of_tree(folder).chunks()?.is_some())
}

impl HollowMark {
    pub fn of(folder: &Path, blob: BlobId) -> Self {
        Self(folder.join(format!("{HOLLOW_MARK}{blob}")))
    }

    /// A tree's holes are found by their hashes, so this one counts no chunks.
    pub fn of_tree(folder: &Path) -> Self {
        Self(folder.join(format!("{HOLLOW_MARK}tree")))
    }

    pub fn chunks(&self) -> io::Result<Option<u32>> {
        Ok(unless_missing(self.0.metadata())?.map(|it| it.len() as u32))
    }

    pub fn extend_to(&self, chunks: u32) -> io::Result<()> {
        let had = self.chunks()?;
        let mut options = sealrun_storage::os::private_options();
        let file = options.write(true).create(true).truncate(false).open(&self.0)?;
        file.set_len(chunks.max(had.unwrap_or(0)).into())?;
        file.sync_all()?;
        sealrun_storage::sync_name(&self.0)
    }

    pub fn remove(&self) -> io::Result<()> {
        unless_missing(fs::remove_file(&self.0)).map(drop)
    }
}
