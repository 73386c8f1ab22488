//! Lets the book leave a large request or outcome in its segment.

use super::{Files, HEADER_BYTES, Name, Segment};
use crate::core::{MAX_HELD_BYTES, Record, Stored};
use sealrun_protocol::{JobId, signed::Signed};
use std::sync::{Arc, Weak};

/// Give these to the core once their records are applied.
pub type Large = Vec<(JobId, Stored)>;

/// For the record at this place, if it is large. While it is `kept` in memory, the disk is not read.
pub fn locate(
    (dir, name, at): (&Arc<Files>, &Name, u64),
    record: &Record,
    kept: Weak<Record>,
) -> Option<(JobId, Stored)> {
    let signed = record.signed().filter(|signed| signed.body.len() > MAX_HELD_BYTES)?;
    let (dir, name) = (dir.clone(), name.clone());
    let read = move |matches: &dyn Fn(&Signed) -> bool| {
        if let Some(signed) = kept.upgrade().as_deref().and_then(Record::signed) {
            return Ok(signed.clone());
        }
        // A tool may have brought back the name that was last listed.
        dir.segments()?;
        let segment = Segment::open(&dir, &name)?;
        let wanted = |record: Record| record.signed().filter(|it| matches(it)).cloned();
        let mut found = segment.read(at).ok().and_then(wanted);
        if found.is_none() {
            // Records before it may have been abridged.
            let look = |_, record| found = found.take().or_else(|| wanted(record));
            segment.visit(HEADER_BYTES, segment.header()?, look)?;
        }
        found.ok_or_else(|| segment.replaced())
    };
    Some((record.job()?, Stored::new(signed, Box::new(read))))
}
