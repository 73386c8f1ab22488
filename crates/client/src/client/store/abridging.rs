//! When the home lets go of the contents of a result.

use super::Transaction;
use crate::{
    Result,
    core::{Abridged, Fact, MAX_HELD_BYTES, Record, day_tag},
};
use std::collections::HashSet;

/// Counted from when the user saved it.
const KEPT_DAYS: u64 = 30;

impl Transaction<'_> {
    pub(super) fn today(&self) -> u64 {
        self.now().wall_ms / (24 * 3600 * 1000)
    }

    /// Does one day's at most, so that no command takes long.
    pub(super) fn abridge_saved_results(&mut self) -> Result<()> {
        let is_due = |day: &u64| day.saturating_add(KEPT_DAYS) < self.today();
        let Some(day) = self.outbox.first_day().filter(is_due) else { return Ok(()) };
        let mut saved = HashSet::new();
        for (job, entry) in self.state().core.book().jobs() {
            saved.extend(entry.saved_on.filter(|it| it.0 == day).map(|(_, digest)| (job, digest)));
        }
        // Their segment is about to become final.
        if self.outbox.bytes() >= self.roll_bytes && saved.iter().any(|it| self.outbox.has(it.0)) {
            return Ok(());
        }
        for record in self.history()?.records(&(day_tag(day)..=day_tag(day)))? {
            if let Record::Job(job, Fact::SavedOn(_, digest)) = record {
                saved.insert((job, digest));
            }
        }
        self.outbox.abridge(day, saved.iter().map(|(job, _)| *job), |record| {
            let Record::Job(job, Fact::Statement(signed)) = record else { return None };
            let goes =
                signed.body.len() > MAX_HELD_BYTES && saved.contains(&(*job, signed.digest()));
            Some(Record::Job(*job, Fact::Abridged(goes.then(|| Abridged::of(signed))??.into())))
        })
    }
}
