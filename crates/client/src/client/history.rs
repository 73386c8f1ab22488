//! The jobs that a worker has for this user, wherever they were submitted.

use super::Client;
use crate::{Error, Job, JobState, Result, Time, core::Book, job::SUSPENDED};
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_protocol::{
    Address, JobId,
    history::{Filter, Query, Row},
    message::{ClientMessage, WorkerMessage},
};
use std::collections::BTreeMap;

/// By the worker time of their receipts.
type Jobs = BTreeMap<(u64, JobId), Job>;

impl Client {
    /// Asks a worker for the newest `limit` of the jobs that it still has, and gives them oldest
    /// first, without their output. Nothing is saved.
    pub async fn history(&self, worker: &str, filter: Filter, limit: usize) -> Result<Vec<Job>> {
        let (worker, mut jobs) = (self.find_worker(worker).await?, Jobs::new());
        let all = Query { filter, before: None, after_entry: 0 };
        if let Some(after_entry) = self.read_pages(worker, all, limit, &mut jobs).await? {
            self.read_pages(worker, Query { after_entry, ..all }, limit, &mut jobs).await?;
        }
        // The worker tells an identity with no grant that it has no jobs.
        if self.grant(worker).is_none() {
            let why = "this identity has no grant there, so it cannot list its jobs";
            return Err(Error::Denied(self.state().core.book().name_of(worker), why.into()));
        }
        stream::iter(jobs.into_values()).then(|job| self.look_elsewhere(job)).try_collect().await
    }

    /// If that takes several pages, returns the entry past which a job may have moved meanwhile.
    async fn read_pages(
        &self,
        worker: Address,
        mut query: Query,
        limit: usize,
        jobs: &mut Jobs,
    ) -> Result<Option<u64>> {
        let mut began_at = None;
        loop {
            let answer = self.ask(worker, ClientMessage::History(query)).await?;
            let WorkerMessage::History(_, page) = answer else {
                unreachable!("nothing else answers it")
            };
            let state = self.state();
            let keyed =
                |row: Row| ((row.accepted_ms, row.job), view(state.core.book(), worker, row));
            jobs.extend(page.jobs.into_iter().map(keyed));
            while jobs.len() > limit {
                jobs.pop_first();
            }
            let oldest_ms = jobs.first_key_value().map_or(u64::MAX, |((time_ms, _), _)| *time_ms);
            match page.next {
                Some((next, until_ms))
                    if query.before.is_none_or(|last| next < last)
                        && (jobs.len() < limit || until_ms > oldest_ms) =>
                {
                    query.before = Some(next);
                    began_at.get_or_insert(page.last_entry);
                }
                _ => return Ok(began_at),
            }
        }
    }
}

fn view(book: &Book, worker: Address, row: Row) -> Job {
    let local = |time_ms| Some(Time(book.local_ms(worker, time_ms)));
    let mut open = Job {
        job: row.job,
        request: row.job,
        key: row.key,
        state: if row.running { JobState::Running } else { JobState::Accepted },
        started: row.running.then_some(true),
        worker: book.name_of(worker),
        worker_address: worker,
        user: Some(row.user),
        task: row.task,
        params: row.params,
        submitted_at: local(row.accepted_ms),
        suspended: row.suspended,
        waiting: row.suspended.then(|| SUSPENDED.into()),
        ..Job::default()
    };
    let Some(ending) = row.ending else { return open };
    if ending.summary.unknown == Some(true) {
        let (note, ended_at) = (Some(ending.note), local(ending.time_ms));
        return Job { state: JobState::Unknown, note, ended_at, ..open };
    }
    ending.ran.into_iter().for_each(|ran| open.show_run(ran));
    Job {
        state: ending.summary.state.into(),
        started: ending.summary.started,
        exit_code: ending.summary.exit_code,
        outcome_digest: Some(ending.summary.outcome_digest),
        key_scope: ending.summary.key_scope,
        expired: ending.deleted,
        deleted: ending.deleted,
        lost: ending.summary.lost == Some(true),
        note: Some(ending.note).filter(|note| !note.is_empty()),
        ended_at: local(ending.time_ms),
        result_bytes: ending.result_bytes.filter(|_| !ending.deleted),
        ..open
    }
}
