//! For how long a worker keeps a result: collecting it, giving it up, and asking if it is there.

use super::{Client, State, cancels::LOOKUPS_AT_ONCE, store::listed};
use crate::{
    Error, Given, Job, Result,
    core::{Book, Entry, Handed},
};
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use sealrun_protocol::{
    Address, JobId, Now,
    message::{ClientMessage, WorkerMessage},
};
use std::{ops::RangeInclusive, time::Duration};
use tokio::time::timeout;

/// A worker that spoke this recently has a session, so a report reaches it in one message.
const JUST_HEARD: Duration = Duration::from_secs(30);
/// Time for that message to leave. A far worker's answer is not worth a round trip of every
/// command, since the next one repeats a report that was not acknowledged.
const LEAVE: Duration = Duration::from_millis(5);
/// Until it is acknowledged, a report keeps its job where every command reads it. Several jobs of
/// this size together are worth the round trip.
const MAX_UNREPORTED_BYTES: usize = 64 << 10;

impl Client {
    /// Says that the user has been given the whole result of the job with this [`Job::job`], as
    /// text. A small result is then collected, and this home keeps it until it is saved.
    /// A large one is not.
    ///
    /// The worker is told in the background, or by [`Client::close`], or else by a later client.
    pub fn collected(&self, job: JobId) {
        self.hand_over(job, Handed::Shown);
    }

    pub(super) fn saved(&self, job: JobId) {
        self.hand_over(job, Handed::Saved);
    }

    fn hand_over(&self, job: JobId, how: Handed) {
        let mut state = self.state();
        state.has_collected = true;
        let is_done = |entry: &Entry| {
            !entry.is_unreported()
                && state.core.plan_collection(job, how).is_none()
                && entry.newly_saved(how).is_none()
        };
        if state.core.book().job(job).is_some_and(is_done) {
            return;
        }
        state.handed.push((job, how));
        // Those that come during one turn at the outbox share the next, and its sync.
        if state.handed.len() == 1 {
            let client = self.within(None);
            self.0.runtime.spawn(async move { client.collect_handed().await });
        }
    }

    /// The outbox has rolled since the job ended, and nothing was following it.
    pub(super) fn seen_in_history(&self, job: JobId, given: Given) {
        let mut state = self.state();
        state.has_collected = true;
        state.seen.push((job, given));
        if state.seen.len() == 1 {
            let client = self.within(None);
            self.0.runtime.spawn(async move { client.collect_handed().await });
        }
    }

    /// After a failure, the worker only keeps the results for longer.
    pub(super) async fn collect_handed(&self) {
        match self.transact(|transaction| transaction.collect()).await {
            Ok(true) => self.send(),
            Ok(false) | Err(Error::Locked(_)) => {}
            Err(error) => tracing::warn!(%error, "the result does not count as collected"),
        }
    }

    /// Gives up an ended job's result, at the worker and its mirrors. Its key stays spent.
    pub async fn delete(&self, id: JobId) -> Result<Job> {
        let job = self.over(id).await?;
        self.given(&job, Given::Files);
        if job.outcome_digest.is_none() {
            return Err(Error::NoResult(job.job));
        } else if job.deleted {
            return Ok(job);
        }
        let still = "the result may still be served";
        match self.ask_to_confirm(job.worker_address, ClientMessage::Delete(job.job), still).await?
        {
            WorkerMessage::Denied(why) => Err(Error::Denied(job.worker, why)),
            WorkerMessage::Deleted(_) => self.job(id).await,
            _ => match self.patiently(job.worker_address, self.ask_if_kept(&job)).await?? {
                job if job.expired => Ok(job),
                job => Err(Error::Denied(job.worker, "it has no such job for this user".into())),
            },
        }
    }

    /// Like [`Client::delete`], for jobs that are given as for [`Client::resolve`]. It gives up none
    /// unless all have outcomes. After any other error, repeat it.
    pub async fn delete_many(&self, references: Vec<String>) -> Result<Vec<Job>> {
        let ended = |reference: String| async move {
            let job = self.over(self.resolve(&reference).await?).await?;
            job.outcome_digest.map(|_| job.request).ok_or(Error::NoResult(job.job))
        };
        let ids = stream::iter(references).map(ended).buffered(LOOKUPS_AT_ONCE);
        let ids: Vec<_> = ids.try_collect().await?;
        stream::iter(ids).map(|id| self.delete(id)).buffered(LOOKUPS_AT_ONCE).try_collect().await
    }

    /// Jobs with no key whose results are not here, and which the worker may drop within this time.
    ///
    /// That includes jobs that were accepted long ago, and have not been asked about since.
    /// Of a home with very many live jobs, it sees only those in memory: see
    /// [`Client::load_expiring`].
    pub fn expiring(&self, within: Duration) -> Vec<Job> {
        let (state, soon) = (self.state(), from_now(within));
        let book = state.core.book();
        let is_expiring = |job: &JobId| {
            book.expiry_ms(*job).is_some_and(|at| is_due(&soon, at, book.is_open(*job)))
        };
        listed(book).filter(is_expiring).filter_map(|job| state.view(job)).collect()
    }

    /// Reads up to `limit` more jobs for [`Client::expiring`], and returns how many are left unread.
    pub async fn load_expiring(&self, within: Duration, limit: usize) -> Result<usize> {
        self.look(move |transaction| {
            let soon = from_now(within);
            let jobs = transaction
                .parked(|row| row.expiry_ms > 0 && is_due(&soon, row.expiry_ms, row.is_open))?;
            jobs.iter().take(limit).try_for_each(|job| transaction.recall(*job))?;
            Ok(jobs.len().saturating_sub(limit))
        })
        .await
    }

    /// An ended job as the worker now sees it. No clock can say that its result is gone.
    pub(super) async fn ask_if_kept(&self, job: &Job) -> Result<Job> {
        let worker = job.worker_address;
        if let WorkerMessage::Missing(_) =
            self.query(worker, ClientMessage::Watch(job.job, true)).await
            && let Some(key) = &job.key
        {
            // Past retention, only the key ledger knows of the job. Its statement may come in a
            // later message than the answer, but is ahead of the next one.
            self.query(worker, ClientMessage::Find(key.clone())).await;
            self.query(worker, ClientMessage::Tasks).await;
        }
        self.job(job.request).await
    }

    /// The home drops a small result some time after it was saved, but its lab may keep it for longer.
    pub(super) async fn restore_text(&self, job: &mut Job) {
        let is_abridged =
            self.state().core.book().job(job.job).is_some_and(|it| it.abridged().is_some());
        if is_abridged
            && let Some(Ok(now)) = self.briefly(job.worker_address, self.ask_if_kept(job)).await
        {
            *job = now;
        }
    }

    /// Tells a result that is gone for good from one that cannot be had at present.
    pub(super) async fn why_unreadable(&self, job: &Job, error: sealrun_archive::Error) -> Error {
        if !matches!(error, sealrun_archive::Error::Nowhere) {
            return error.into();
        }
        match self.briefly(job.worker_address, self.ask_if_kept(job)).await {
            Some(Ok(job)) if job.deleted => Error::Deleted(job.job),
            Some(Ok(job)) if job.expired => Error::Expired(job.job),
            _ => error.into(),
        }
    }

    /// Waits a little for workers to hear what was collected.
    pub(super) async fn finish_reports(&self) {
        // This also waits for a turn that is under way.
        if self.state().has_collected {
            self.collect_handed().await;
        }
        let workers: Vec<_> = self.state().core.unreported().collect();
        let owes_much = owes_much(self.state().core.book());
        let finish = |(worker, heard_at): (Address, Option<Duration>)| async move {
            let is_owed = |state: &State| state.core.unreported().any(|(to, _)| to == worker);
            let heard = self.on_link_news(|state| (!is_owed(state)).then_some(()));
            let is_at_hand = heard_at.is_some_and(|at| Now::system().tick < at + JUST_HEARD);
            // What an earlier process left unreported does not hold up a command that collected nothing.
            let waits = self.state().has_collected && (owes_much || !is_at_hand);
            let limit = if waits { Duration::MAX } else { LEAVE };
            let _ = timeout(limit, self.briefly(worker, heard)).await;
        };
        join_all(workers.into_iter().map(finish)).await;
    }
}

fn owes_much(book: &Book) -> bool {
    let owed = book.jobs().into_iter().filter(|(_, entry)| entry.is_unreported());
    let sizes = Vec::from_iter(owed.map(|(_, entry)| entry.saved_bytes()));
    sizes.len() > 1 && sizes.iter().sum::<usize>() > MAX_UNREPORTED_BYTES
}

/// An open job's expiry is only the earliest, since it may have waited or run for any time.
fn is_due(soon: &RangeInclusive<u64>, expiry_ms: u64, is_open: bool) -> bool {
    soon.contains(&expiry_ms) || is_open && expiry_ms < *soon.start()
}

fn from_now(span: Duration) -> RangeInclusive<u64> {
    let now_ms = Now::system().wall_ms;
    now_ms..=now_ms.saturating_add(span.as_millis().try_into().unwrap_or(!0))
}
