//! Makes a damaged outbox usable again.

use super::{
    HEADER_BYTES, Header, Name, Segment, Spares, Writer, index, locks::Locks, manifest, newest,
};
use crate::{Error, Result, error::At};
use sealrun_protocol::Hash;
use sealrun_storage::folder::Folder;

/// Replaces each damaged segment by its readable records, and keeps the original beside it. Gives up
/// on what a shorter copy has taken back.
pub fn repair(dir: &dyn Folder) -> Result<u64> {
    let (names, mut all_lost) = (Name::all(dir)?, 0);
    let active = if names.is_empty() { None } else { newest(dir, Writer::of(dir)?)? };
    for name in names {
        let (segment, file) = (Segment::open(dir, &name)?, name.to_string());
        let (path, is_active) = (&segment.path, active.as_ref() == Some(&name));
        let locks = Locks::open(dir, &name, false)?;
        locks.take(&segment, true)?;
        match segment.header().and_then(|header| segment.scan(HEADER_BYTES, header)) {
            Err(Error::Damaged { .. }) => {}
            // Its index may name records that follow the synced length.
            Ok(scan) if scan.is_torn && !is_active => {}
            other => {
                other?;
                continue;
            }
        }
        let bytes = dir.read(&file).at(path)?;
        let (records, lost) = segment.salvage(&bytes)?;
        all_lost += lost;
        dir.replace(&format!("{name}.damaged"), &bytes).at(path)?;
        if is_active {
            // A new number sends the processes that have the old file open to the new one.
            Segment::create(dir, &name.next(), &records)?;
            segment.set_header(Header { synced: HEADER_BYTES, closed: true })?;
        } else {
            // Under its old name, it could replace a sound copy on another machine.
            let suffix = format!(".repaired-{:.16}", Hash::of(&bytes));
            Segment::create(dir, &Name { suffix, ..name.clone() }, &records)?;
        }
        Spares::list(dir)?.unlink(&name)?;
        dir.remove(&file).at(path)?;
        index::sweep(dir, |segment, _| segment == file);
    }
    all_lost += Spares::list(dir)?.waive_missing()?;
    for writer in manifest::writers(&dir.names().at(dir.path())?) {
        if all_lost > 0 || matches!(manifest::parked(dir, writer), Err(Error::Damaged { .. })) {
            manifest::remove(dir, writer)?;
        }
    }
    Ok(all_lost)
}
