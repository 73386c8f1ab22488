//! Which blobs every member should have, in an empty file `ID.spare` beside each.
//!
//! The file is not synced, since one member's is enough, and no quorum's copy depends on it.

use sealrun_protocol::BlobId;
use sealrun_storage::folder::Folder;
use std::{collections::BTreeSet, io};

const SUFFIX: &str = ".spare";

pub fn list(folder: &dyn Folder) -> io::Result<BTreeSet<BlobId>> {
    Ok(folder.list()?.iter().filter_map(|it| it.name.strip_suffix(SUFFIX)?.parse().ok()).collect())
}

pub fn mark(folder: &dyn Folder, blob: BlobId) -> io::Result<()> {
    folder.create(&format!("{blob}{SUFFIX}")).map(drop)
}

pub fn remove(folder: &dyn Folder, blob: BlobId) {
    let _ = folder.remove(&format!("{blob}{SUFFIX}"));
}
