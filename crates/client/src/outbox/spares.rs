//! Takes over the hard links that an earlier version kept in `spares`, in case a tool shortened a segment.
//!
//! One may be all that is left of a request. And while it stays, a tool that writes to it in place
//! destroys its segment too.

use super::{Files, HEADER_BYTES, Name, Segment};
use crate::{Error, Result, error::At};
use sealrun_storage::folder::unless_missing;

/// Makes each into a copy of its segment, under a name that no tool can shorten.
pub fn adopt(dir: &Files) -> Result<()> {
    let spares = Files::new(dir.child("spares"));
    for spare in spares.list().at(spares.path())?.into_iter().filter(|it| it.len > 0) {
        let Some(name) = Name::parse(&spare.name) else { continue };
        let path = spares.path().join(&spare.name);
        let Some(file) = unless_missing(spares.open(&spare.name)).at(&path)? else { continue };
        match synced_records(Segment::new(&spares, &spare.name, file)) {
            Ok(body) if body.is_empty() => {}
            Ok(body) => Segment::create_from(dir, &name.plain(), body)?,
            // It may still be arriving. A segment's own damage is reported by its readers.
            Err(Error::Damaged { .. }) => continue,
            Err(error) => return Err(error),
        }
        unless_missing(spares.remove(&spare.name)).at(&path)?;
    }
    Ok(())
}

fn synced_records(spare: Segment) -> Result<Vec<u8>> {
    let header = spare.header()?;
    spare.visit(HEADER_BYTES, header, |_, _| ())?;
    spare.bytes(HEADER_BYTES..header.synced)
}
