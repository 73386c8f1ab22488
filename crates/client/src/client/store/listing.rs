//! Finding the jobs of a home, whether they are live, parked or history.

use super::Transaction;
use crate::{
    Error, Job, Result,
    core::{Book, Entry, Record},
    outbox::History,
};
use sealrun_protocol::{Hash, JobId};
use std::collections::{HashMap, HashSet};

/// A listing reads this many at a time, since their records take far more room than their views.
const JOBS_PER_BOOK: usize = 256;

impl Transaction<'_> {
    /// See [`crate::Client::resume`].
    pub fn resume(&mut self) -> Result<Vec<JobId>> {
        self.recall_open()?;
        let mut jobs: Vec<_> = listed(self.state().core.book()).collect();
        // Waiting for one of these gives the reason.
        let held = HashSet::<_>::from_iter(
            jobs.iter().copied().filter(|job| self.check_pending(*job).is_err()),
        );
        let core = &mut self.state().core;
        jobs.retain(|job| core.book().is_open(*job));
        // Parked jobs became known last. Those made elsewhere have no time, and stay in order.
        jobs.sort_by_cached_key(|job| core.book().job(*job).and_then(|entry| entry.made_ms));
        jobs.iter().filter(|job| !held.contains(job)).for_each(|job| core.track(*job));
        Ok(jobs)
    }

    /// See [`crate::Client::jobs`].
    pub fn list(&mut self, limit: usize) -> Result<Vec<Job>> {
        self.recall_open()?;
        let (state, now_ms) = (self.state(), self.now().wall_ms);
        let mut jobs: Vec<_> =
            listed(state.core.book()).filter_map(|job| state.view_at(job, now_ms)).collect();
        let workers = state.core.book().worker_records();
        // History may have one of these as it was before its answer, or without the job that it cancels.
        let is_alias = |it: &Entry| it.alias().or_else(|| state.core.book().aim_of(it)).is_some();
        let aliases = state.core.book().jobs().into_iter().filter(|(_, it)| is_alias(it));
        let aliases = Vec::from_iter(aliases.map(|(job, _)| job));
        drop(state);
        let mut seen = HashSet::new();
        jobs.retain(|job| seen.insert(job.job));
        seen.extend(aliases);
        if limit > 0 {
            let history = self.history()?;
            let older = newest_of(history, &workers, limit, now_ms)?;
            let places = older.iter().enumerate().rev().map(|(place, job)| (job.job, place));
            let places = HashMap::<_, _>::from_iter(places);
            jobs.extend(older.into_iter().filter(|job| seen.insert(job.job)));
            // A batch shares one time, so a job that was carried forward must keep its first place.
            jobs.sort_by_cached_key(|job| {
                let place = places.get(&job.job);
                (place.is_none() && !history.has(job.request), place)
            });
        }
        jobs.sort_by_cached_key(|job| job.submitted_at.or(job.ended_at));
        let mut left = jobs.len();
        jobs.retain(|job| {
            left -= 1;
            left < limit || !job.state.is_over()
        });
        jobs.iter_mut().try_for_each(|job| self.look_elsewhere(job))?;
        Ok(jobs)
    }

    pub fn find_prefix(&mut self, prefix: String) -> Result<JobId> {
        let (first, last) = (format!("{prefix:0<64}").parse(), format!("{prefix:f<64}").parse());
        let (Ok(first), Ok(last), false) = (first, last, prefix.is_empty()) else {
            return Err(Error::NoSuchJob(prefix));
        };
        let range = first..=last;
        let mut jobs = self.history()?.find(&range)?;
        jobs.extend(self.state().core.book().jobs().iter().map(|(job, _)| *job));
        jobs.retain(|job| range.contains(&Hash(job.0)));
        match (jobs.pop_first(), jobs.is_empty()) {
            (Some(job), true) => Ok(job),
            (Some(_), false) => Err(Error::Ambiguous(prefix)),
            (None, _) => Err(Error::NoSuchJob(prefix)),
        }
    }
}

/// Every job once: by the request that was made here, if there is one.
pub fn listed(book: &Book) -> impl Iterator<Item = JobId> {
    book.jobs().into_iter().filter_map(|(job, entry)| {
        let is_repeat = match entry.alias().and_then(|first| book.job(first)) {
            Some(first) => first.made_ms.is_some(),
            None => entry.made_ms.is_none() && book.aliases_of(job).next().is_some(),
        };
        (!is_repeat && !entry.replaced).then_some(job)
    })
}

/// At least the newest `limit` jobs of the history, oldest first. One with aliases may be repeated.
fn newest_of(history: &History, workers: &[Record], limit: usize, now_ms: u64) -> Result<Vec<Job>> {
    let (mut views, mut found, mut newest) = (Vec::new(), HashSet::new(), history.newest_jobs());
    // An alias and its job are listed as one, so it may take more than `limit` requests.
    while found.len() < limit {
        let part = newest.by_ref().take(JOBS_PER_BOOK.min(limit - found.len()));
        let part = part.collect::<Result<Vec<_>>>()?;
        if part.is_empty() {
            break;
        }
        let book = book_of(history, workers, &part)?;
        let start = views.len();
        views.extend(listed(&book).filter_map(|job| Job::of(&book, job, now_ms)));
        views[start..].reverse();
        found.extend(views[start..].iter().map(|view| view.job));
    }
    // A job that was made elsewhere may have been in another book than its alias.
    let is_alias = |view: &Job| view.request != view.job;
    let aliased = HashSet::<_>::from_iter(views.iter().filter(|it| is_alias(it)).map(|it| it.job));
    views.retain(|view| is_alias(view) || !aliased.contains(&view.job));
    views.reverse();
    Ok(views)
}

fn book_of(history: &History, workers: &[Record], newest_first: &[JobId]) -> Result<Book> {
    let mut book = Book::default();
    book.set_boot_clock(crate::client::boot::read);
    workers.iter().cloned().for_each(|record| book.apply(record));
    let records = |job: JobId| history.records(&(Hash(job.0)..=Hash(job.0)));
    for &job in newest_first.iter().rev() {
        records(job)?.into_iter().for_each(|record| book.apply(record));
        if let Some(first) = book.job(job).and_then(|entry| entry.alias()) {
            records(first)?.into_iter().for_each(|record| book.apply(record));
        }
    }
    Ok(book)
}
