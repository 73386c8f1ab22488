//! Makes final segments smaller, and remembers the days on which results were saved elsewhere.
//!
//! A segment keeps its name and all its jobs. So it does not matter which version a tool keeps, or in
//! what order it copies files. For the same reason a day is an empty file.

use super::{HEADER_BYTES, Locked, Outbox, Segment, copies, index, segment};
use crate::{Result, core::Record, error::At};
use sealrun_protocol::JobId;

const DAYS: &str = "saved";

impl Locked<'_> {
    /// If that fails, that day's results only stay.
    pub fn note_day(&self, day: u64) {
        let (days, name) = (self.outbox.dir.child(DAYS), day.to_string());
        if days.open(&name).is_err() {
            let _ = days.replace(&name, &[]);
        }
    }

    pub fn first_day(&self) -> Option<u64> {
        let names = self.outbox.dir.child(DAYS).names().ok()?;
        names.iter().filter_map(|name| name.parse().ok()).min()
    }

    /// Passes the records of the final segments with these jobs through `shorten`, and forgets the day.
    pub fn abridge(
        &mut self,
        day: u64,
        jobs: impl Iterator<Item = JobId>,
        shorten: impl Fn(&Record) -> Option<Record>,
    ) -> Result<()> {
        assert!(self.is_held, "only the lock's holder writes");
        let (names, parked) = (self.history()?.segments_with(jobs), self.parked()?);
        let Outbox { dir, survey, history, segment: own, name: own_name, .. } = &mut *self.outbox;
        *history = None;
        for name in names {
            let (old, mut body, mut is_shorter) = (Segment::open(dir, &name)?, Vec::new(), false);
            // Any other may be part of a longer file on another machine, and must not replace that.
            if !survey.is_final(&name, old.extent()?) {
                continue;
            }
            let scan = old.visit(HEADER_BYTES, old.header()?, |_, record| {
                let short = shorten(&record);
                is_shorter |= short.is_some();
                segment::frame(&short.unwrap_or(record), &mut body);
            })?;
            // Not every file system on Windows can replace a file that is open.
            drop(old);
            if is_shorter && !scan.is_torn {
                copies::remove(dir, &name);
                Segment::abridge(dir, &name, body)?;
                survey.note_final(&name, segment::Extent::of(dir, &name)?);
                index::sweep(dir, |segment, _| segment == name.to_string());
            }
        }
        own.sync()?;
        survey.save_again((own_name, own.extent()?), &parked)?;
        dir.child(DAYS).remove(&day.to_string()).at(dir.path())
    }
}
