//! Takes in what other writers have saved, so that the book and the parked jobs are the whole home's.
//!
//! Their records stay where they are, as history. Only what this writer's segment lacks and needs is
//! copied, so two writers that merge each other's copies come to rest.

use super::{Transaction, rolling::needs_next_start};
use crate::{
    Result,
    core::Book,
    outbox::{Gains, Parked},
};
use sealrun_protocol::{Hash, JobId};
use std::collections::HashSet;

/// Bounds the memory of a merge.
const JOBS_PER_BOOK: usize = 256;

impl Transaction<'_> {
    pub(super) fn merge(&mut self) -> Result<()> {
        let Some(Gains { jobs, unsynced, workers }) = self.outbox.gains()? else { return Ok(()) };
        for records in workers {
            let news = self.state().core.book().worker_news(records);
            self.save_and_apply(news)?;
        }
        let (earlier, now_ms) = (self.outbox.parked()?, self.now().wall_ms);
        let (mut merged, mut parked) = (HashSet::new(), Vec::new());
        for jobs in jobs.chunks(JOBS_PER_BOOK) {
            let (book, mut carried) = (self.whole_book(jobs)?, Vec::new());
            let live = HashSet::<_>::from_iter(book.live(now_ms));
            for (job, _) in book.jobs().into_iter().filter(|(job, _)| merged.insert(*job)) {
                let core = &mut self.state().core;
                let (known, all) = (core.book().records_of(job)?, book.records_of(job)?);
                let news = || all.iter().filter(|record| !known.contains(record)).cloned();
                if self.outbox.has(job) {
                    carried.extend(news());
                } else if unsynced.contains(&job) || needs_next_start(&book, job) {
                    carried.extend(all);
                } else {
                    parked.extend(live.contains(&job).then(|| Parked::of(&book, job)));
                    if !known.is_empty() {
                        news().for_each(|record| core.apply(record));
                    }
                }
            }
            self.save_and_apply(carried)?;
        }
        self.state().take_events();
        parked.splice(..0, earlier.iter().filter(|row| !merged.contains(&row.job)).copied());
        self.outbox.note_merge(parked)
    }

    /// All that the home knows of these jobs, and of those that answer for them.
    fn whole_book(&mut self, jobs: &[JobId]) -> Result<Book> {
        let mut book = self.state().core.book().without_jobs();
        for &job in jobs {
            self.copy_job(job, &mut book)?;
            let first = book.job(job).and_then(|entry| entry.alias());
            first.into_iter().try_for_each(|first| self.copy_job(first, &mut book))?;
        }
        Ok(book)
    }

    /// Of some facts the first counts, and of others the last. This writer's stand either way.
    fn copy_job(&mut self, job: JobId, book: &mut Book) -> Result<()> {
        let own = self.state().core.book().records_of(job)?;
        let others = self.history()?.records(&(Hash(job.0)..=Hash(job.0)))?;
        [own.clone(), others, own].into_iter().flatten().for_each(|record| book.apply(record));
        Ok(())
    }
}
