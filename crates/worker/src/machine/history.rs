//! Lists a user's jobs, a page at a time, from the journal's newest entry back.

use super::{Result, Worker, sessions::Caller};
use crate::state::{
    Job, Phase,
    record::{Accepted, Record},
};
use sealrun_protocol::{
    Address, codec,
    history::{Cursor, Filter, Page, Query, Row},
    job::Request,
    limits::BATCH_BYTES,
    message::{Progress, WorkerMessage},
};
use sealrun_storage::Disk;
use std::collections::HashSet;

/// A page reads about this many entries at most, since jobs wait meanwhile.
const READS_PER_PAGE: usize = 64;

impl<D: Disk> Worker<D> {
    pub(super) fn list_jobs(&mut self, caller: Caller, query: Query) -> Result {
        if let Some(page) = self.page(caller.user, query)? {
            self.sessions.send(caller.session, WorkerMessage::History(query, page));
        }
        Ok(())
    }

    /// `None` while compaction is moving one of its jobs. The client then asks again.
    fn page(&mut self, user: Address, query: Query) -> Result<Option<Page>> {
        let committed = self.journal.committed();
        let mut page = Page { last_entry: committed, ..Page::default() };
        let before = query.before.unwrap_or(Cursor { entry: u64::MAX, record: 0 });
        let (mut reads, mut bytes, mut last_read) = (0, 0, 0);
        for entry in self.entries_to_list(user, query, before.entry.min(committed)) {
            let (date_ms, accepted) = self.accepted_in(entry)?;
            reads += 1;
            if reads > READS_PER_PAGE {
                page.next = Some((Cursor { entry, record: u32::MAX }, date_ms));
                break;
            }
            for (record, accepted) in accepted.into_iter().rev() {
                let wanted = (Cursor { entry, record } < before)
                    .then(|| self.listed(user, &accepted, query.filter));
                let Some(known) = wanted.flatten() else { continue };
                if known.first_seq > committed {
                    return Ok(None);
                } else if known.first_seq != entry {
                    continue;
                }
                reads +=
                    usize::from(std::mem::replace(&mut last_read, known.last_seq) != last_read);
                let row = self.history_row(&accepted, known)?;
                bytes += codec::encoded_len(&row);
                if (bytes > BATCH_BYTES || reads > READS_PER_PAGE) && !page.jobs.is_empty() {
                    page.next = Some((Cursor { entry, record: record + 1 }, date_ms));
                    return Ok(Some(page));
                }
                page.jobs.push(row);
            }
        }
        Ok(Some(page))
    }

    /// Those that may hold a job for the list, newest first: enough for a page, and the next's start.
    fn entries_to_list(&self, user: Address, query: Query, newest: u64) -> Vec<u64> {
        if !self.state.has_had_grant(user) {
            return Vec::new();
        }
        let grants = self.state.grants.keys().copied();
        let grants = match query.filter.shared {
            true => HashSet::from([None]),
            false => grants.filter(|&it| self.state.heir_of(it) == Some(user)).map(Some).collect(),
        };
        let all = self.state.accepted_in.range(..(newest + 1, None)).rev();
        let mine =
            all.take_while(|it| it.0 > query.after_entry).filter(|it| grants.contains(&it.1));
        let mut last = None;
        let entries = mine.map(|it| it.0).filter(|&entry| last.replace(entry) != Some(entry));
        entries.take(READS_PER_PAGE + 1).collect()
    }

    /// The entry's date, and the jobs that it accepts, each with its place.
    fn accepted_in(&mut self, entry: u64) -> Result<(u64, Vec<(u32, Accepted)>)> {
        let (mut date_ms, mut jobs) = (u64::MAX, Vec::new());
        for (place, record) in (0..).zip(self.entry(entry)?) {
            match record {
                Record::Clock(reading) => date_ms = reading.time_ms,
                Record::Accepted(accepted) => jobs.push((place, accepted.clone())),
                _ => {}
            }
        }
        Ok((self.state.clock.past_skips(date_ms), jobs))
    }

    fn listed(&self, user: Address, accepted: &Accepted, filter: Filter) -> Option<Job> {
        // A pool lists its own jobs.
        let job = accepted.child.is_none().then_some(&accepted.head.job)?;
        let known = match (self.state.job_of(user, job), filter.shared) {
            (own, false) => own?,
            (None, true) if self.state.is_shared_with(user, job) => *self.state.jobs.get(job)?,
            (_, true) => return None,
        };
        (!filter.open || !self.has_ended(known) || self.is_withheld(job)).then_some(known)
    }

    fn history_row(&mut self, accepted: &Accepted, known: Job) -> Result<Row> {
        let (job, request) = (accepted.head.job, codec::decode::<Request>(&accepted.request.body)?);
        let is_told = self.has_ended(known) && !self.is_withheld(&job);
        let mut ending = is_told.then(|| self.ending(job, known)).transpose()?;
        // A client dates these by the present card.
        let clock = &self.state.clock;
        ending.iter_mut().for_each(|it| it.time_ms = clock.past_skips(it.time_ms));
        Ok(Row {
            job,
            user: request.user,
            task: request.task().map(Into::into),
            params: request.params,
            key: request.key,
            accepted_ms: clock.past_skips(accepted.time_ms()?),
            running: matches!(
                self.scheduler.progress(&job),
                Some(Progress::Running | Progress::Storing)
            ),
            ending,
            suspended: self.is_set_aside(&job),
        })
    }

    /// And its outcome is committed.
    pub(super) fn has_ended(&self, known: Job) -> bool {
        known.phase == Phase::Ended && known.phase_seq <= self.journal.committed()
    }
}
