//! What is noted of a blob, each in an empty file beside it.
//!
//! The files are not synced, since one member's is enough.

use sealrun_protocol::BlobId;
use sealrun_storage::folder::Folder;
use std::{collections::BTreeSet, io};

/// Every member should have the blob.
pub const SPARE: Mark = Mark(".spare");
/// A copy of it was whole, and has lost pieces.
pub const WAS_WHOLE: Mark = Mark(".was-whole");

/// The end of the file's name.
#[derive(Clone, Copy)]
pub struct Mark(&'static str);

impl Mark {
    pub fn list(self, folder: &dyn Folder) -> io::Result<BTreeSet<BlobId>> {
        Ok(folder
            .list()?
            .iter()
            .filter_map(|it| it.name.strip_suffix(self.0)?.parse().ok())
            .collect())
    }

    pub fn set(self, folder: &dyn Folder, blob: BlobId) -> io::Result<()> {
        folder.create(&format!("{blob}{}", self.0)).map(drop)
    }

    pub fn remove(self, folder: &dyn Folder, blob: BlobId) {
        let _ = folder.remove(&format!("{blob}{}", self.0));
    }
}
