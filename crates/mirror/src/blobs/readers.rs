//! Who may download a blob, in a file `ID.for.ADDRESS` beside it. The name has the first reader,
//! and the contents are any others. A blob without such a file is served only to its worker.

use super::catalog::Held;
use sealrun_protocol::{Address, BlobId};
use sealrun_storage::folder::Folder;
use sealrun_transfer::wire::Readers;
use std::{collections::BTreeMap, io};

const INFIX: &str = ".for.";

pub fn list(folder: &dyn Folder) -> io::Result<BTreeMap<BlobId, Readers>> {
    let parse = |name: &str| {
        let (blob, first) = name.split_once(INFIX)?;
        blob.parse().ok().zip(first.parse().ok())
    };
    let mut all = BTreeMap::new();
    for file in folder.list()? {
        let Some((blob, first)) = parse(&file.name) else { continue };
        // If they cannot be read, the worker names them again once it learns of this start.
        let others = folder.read(&file.name).unwrap_or_default();
        let others = others.as_chunks().0.iter().copied().map(Address);
        let list = Vec::from_iter([first].into_iter().chain(others));
        all.extend(Readers::new(&list).map(|readers| (blob, readers)));
    }
    Ok(all)
}

/// It is durable once the folder has been synced. A crash before that may leave the old first
/// reader with the new others, but lets in nobody who is in neither list.
pub fn replace(Held { folder, blob, readers, .. }: &Held, new: &Readers) -> io::Result<()> {
    let others = Vec::from_iter(new.list()[1..].iter().flat_map(|it| it.0));
    let Some(old) = readers.as_ref().map(|old| name(*blob, old)) else {
        return match others.is_empty() {
            true => folder.create(&name(*blob, new))?.resize(0),
            false => folder.replace(&name(*blob, new), &others),
        };
    };
    // The file is asked, since an attempt that failed halfway may have changed it.
    if folder.read(&old).ok().as_ref() != Some(&others) {
        folder.replace(&old, &others)?;
    }
    folder.rename(&old, &name(*blob, new))
}

pub fn remove(folder: &dyn Folder, blob: BlobId, readers: &Readers) {
    let _ = folder.remove(&name(blob, readers));
}

fn name(blob: BlobId, readers: &Readers) -> String {
    format!("{blob}{INFIX}{}", readers.list()[0])
}
