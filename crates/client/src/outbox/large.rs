//! Lets the book leave a large request or outcome in its segment.

use super::{Name, Segment};
use crate::core::{MAX_HELD_BYTES, Record, Stored};
use sealrun_protocol::{JobId, signed::Signed};
use sealrun_storage::folder::Folder;
use std::sync::Arc;

/// Give these to the core once their records are applied.
pub type Large = Vec<(JobId, Stored)>;

/// For the record at this place, if it is large.
pub fn locate(
    dir: &Arc<dyn Folder>,
    name: &Name,
    at: u64,
    record: &Record,
) -> Option<(JobId, Stored)> {
    let signed = record.signed().filter(|signed| signed.body.len() > MAX_HELD_BYTES)?;
    let (dir, name) = (dir.clone(), name.clone());
    let read = move |matches: &dyn Fn(&Signed) -> bool| {
        let segment = Segment::open(&*dir, &name)?;
        segment
            .read(at)?
            .signed()
            .filter(|it| matches(it))
            .cloned()
            .ok_or_else(|| segment.replaced())
    };
    Some((record.job()?, Stored::new(signed, Arc::new(read))))
}
