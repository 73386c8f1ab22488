//! Finding jobs, and asking how they are.

use super::{Client, cancels::LOOKUPS_AT_ONCE, updates::Goal};
use crate::{
    Error, Job, JobState, Proof, Result,
    core::{Core, Entry, Fact, Given, Hint, Record},
};
use futures_util::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use sealrun_protocol::{
    Address, JobId, codec,
    job::{Request, Statement},
    message::{ClientMessage, WorkerMessage},
    signed::Signed,
};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::timeout;

/// How long a last look may keep a caller whose time has run out.
const LAST_LOOK: Duration = Duration::from_secs(2);
/// Enough for a worker to restart.
const SEARCH_FOR_ID: Duration = Duration::from_secs(30);

impl Client {
    /// Sends and follows every open job in the outbox, and returns them, oldest first.
    pub async fn resume(&self) -> Result<Vec<JobId>> {
        self.link();
        self.transact(|transaction| transaction.resume()).await
    }

    /// Takes a job's ID or `WORKER/KEY`, which may come from any machine, or a unique prefix of the
    /// ID of a job that is known here.
    pub async fn resolve(&self, reference: &str) -> Result<JobId> {
        if let Some((worker, key)) = reference.split_once('/') {
            let found = self.find_key(self.find_worker(worker).await?, key).await?;
            return found.ok_or_else(|| Error::NoSuchKey(reference.into()));
        } else if let Ok(job) = reference.parse() {
            return self.find_id(job, None).await;
        }
        let prefix = reference.to_string();
        self.look(move |transaction| transaction.find_prefix(prefix)).await
    }

    /// Like [`Client::resolve`], for a caller who wants the result. While no relay can be reached, a
    /// key does not lead to an ended job, since the lab may have freed it for another.
    pub async fn resolve_afresh(&self, reference: &str) -> Result<JobId> {
        let id = self.resolve(reference).await?;
        let is_cut_off = self.state().core.is_cut_off();
        let Some((_, key)) = reference.split_once('/').filter(|_| is_cut_off) else {
            return Ok(id);
        };
        let job = self.job(id).await?;
        if !job.state.is_over() {
            return Ok(id);
        }
        let mut answer = self.ask(job.worker_address, ClientMessage::Find(key.into())).await;
        if let Err(Error::Unreachable { why, .. }) = &mut answer {
            *why +=
                &format!(". The key last led to job {id:.12}, which its ID finds with no relay");
        }
        answer?;
        self.resolve(reference).await
    }

    /// Like [`Client::resolve_afresh`], but asks a silent worker for as long as [`Client::within`] allows.
    ///
    /// With no such limit, a search among several workers still ends: the ID may be mistyped, and
    /// the silent worker retired.
    pub async fn resolve_through_outage(&self, reference: &str) -> Result<JobId> {
        let is_search = !reference.contains('/') && self.workers_in_use().len() > 1;
        let (must_end, began) =
            (is_search && self.time_left().is_none(), tokio::time::Instant::now());
        loop {
            let is_over = || self.is_late() || (must_end && began.elapsed() >= SEARCH_FOR_ID);
            match self.resolve_afresh(reference).await {
                Err(Error::Unreachable { .. }) if !is_over() => {}
                answer => return answer,
            }
        }
    }

    /// Like [`Client::resolve_through_outage`] for each, side by side.
    pub async fn resolve_all(&self, references: Vec<String>) -> Result<Vec<JobId>> {
        let resolve = |it: String| async move { self.resolve_through_outage(&it).await };
        stream::iter(references).map(resolve).buffered(LOOKUPS_AT_ONCE).try_collect().await
    }

    pub(super) fn workers_in_use(&self) -> BTreeSet<Address> {
        self.state().core.book().workers_in_use()
    }

    /// What is saved about a job. Asks nobody.
    pub async fn job(&self, id: JobId) -> Result<Job> {
        let job = self.with_jobs(vec![id], move |state| state.view(id)).await?;
        self.look_elsewhere(job.ok_or_else(|| Error::NoSuchJob(id.to_string()))?).await
    }

    /// What is saved about each of these jobs, for a caller who passes it on to the user.
    pub async fn views(&self, ids: &[JobId]) -> Result<Vec<Job>> {
        let ids = ids.to_vec();
        let jobs = self.look(move |transaction| {
            let view = |id| {
                transaction.recall(id)?;
                let view = transaction.state().view(id);
                let mut job = view.ok_or_else(|| Error::NoSuchJob(id.to_string()))?;
                transaction.look_elsewhere(&mut job).map(|()| job)
            };
            ids.into_iter().map(view).collect::<Result<Vec<_>>>()
        });
        jobs.await.inspect(|jobs| jobs.iter().for_each(|job| self.note_returned(job, Given::End)))
    }

    /// A call is returning this much of the job.
    pub(super) fn note_returned(&self, job: &Job, given: Given) {
        if !self.0.options.says_given {
            self.given(job, given);
        }
    }

    /// The user has been given this much of the job. If it shows the end, and is what they asked
    /// for, the same work may be submitted anew. See [`Options::says_given`](super::Options::says_given).
    pub fn given(&self, job: &Job, given: Given) {
        if job.state.is_over() && job.key.is_none() {
            // Nothing more can be given of a result whose time is over.
            self.note_given(job.job, if job.expired { Given::Files } else { given });
        }
    }

    /// The user has been given what a wait returns. See [`Client::given`].
    pub fn seen(&self, job: JobId) {
        self.note_given(job, Given::Output);
    }

    fn note_given(&self, job: JobId, given: Given) {
        let mut is_in_book = true;
        self.note(|core| {
            is_in_book = core.book().job(job).is_some();
            core.note_given(job, given)
        });
        if !is_in_book {
            self.seen_in_history(job, given);
        }
    }

    /// `change` returns whether it has left something to save.
    pub(super) fn note(&self, change: impl FnOnce(&mut Core) -> bool) {
        let mut state = self.state();
        if change(&mut state.core) {
            state.take_events();
            state.wake();
            drop(state);
            // Otherwise the driver saves it.
            if self.0.link.get().is_none() {
                self.0.save_news();
            }
        }
    }

    pub(super) async fn look_elsewhere(&self, mut job: Job) -> Result<Job> {
        if !job.frees_key() {
            return Ok(job);
        }
        self.look(move |transaction| transaction.look_elsewhere(&mut job).map(|()| job)).await
    }

    /// What is saved about the newest `limit` jobs and all open ones, oldest first. Asks nobody.
    pub async fn jobs(&self, limit: usize) -> Result<Vec<Job>> {
        let jobs = self.listed(limit).await?;
        jobs.iter().for_each(|job| self.note_returned(job, Given::End));
        Ok(jobs)
    }

    pub(super) async fn listed(&self, limit: usize) -> Result<Vec<Job>> {
        self.look(move |transaction| transaction.list(limit)).await
    }

    /// Asks the worker about a job, and sends no request. If it does not answer soon, gives what is
    /// saved. See also [`Job::lacks_listing`].
    pub async fn status(&self, id: JobId) -> Result<Job> {
        let was_over = self.job(id).await?.state.is_over();
        let mut job = self.catch_up(id).await?;
        let worker = job.worker_address;
        if was_over && job.outcome_digest.is_some() && !job.expired {
            job = self.briefly(worker, self.ask_if_kept(&job)).await.transpose()?.unwrap_or(job);
        }
        // The mirrors have a large result too, so only a lost link is a reason to stop at once.
        self.briefly_unless(Box::pin(self.describe_result(&mut job)), |_| false).await;
        self.note_returned(&job, Given::End);
        self.confirm_key(job).await
    }

    /// For a wait whose time has run out: asks once more about the jobs that were last heard of as
    /// accepted. A worker's word that one has started may be lost or not yet sent.
    pub async fn last_look(&self, ids: &[JobId]) -> Result<()> {
        let mut accepted = ids.to_vec();
        let accepted = self.with_jobs(ids.to_vec(), move |state| {
            accepted.retain(|id| {
                state.core.book().answering(*id).is_some_and(|(_, entry)| {
                    JobState::of(entry) == JobState::Accepted
                        && state.obstacle(entry.worker).is_none()
                })
            });
            accepted
        });
        let mut replies = self.follow(&accepted.await?, Goal::Reply).await?;
        let _ = timeout(LAST_LOOK, async { while replies.next().await.is_some() {} }).await;
        Ok(())
    }

    /// The signed request, receipt and outcome. Asks the worker for any that are not here, and
    /// fails if it should have the request but does not answer.
    pub async fn proof(&self, id: JobId) -> Result<Proof> {
        let job = match self.catch_up(id).await {
            Err(Error::Contradiction(_)) => self.job(id).await?,
            job => job?,
        };
        let (worker, is_kept) = (job.worker_address, job.outcome_digest.is_some() && !job.expired);
        if is_kept && job.receipt_digest.is_none() {
            self.briefly(worker, self.query(worker, ClientMessage::Watch(job.job, false))).await;
        }
        // A proof is kept unread, and cannot be made whole once the worker has dropped the job.
        let lacks_request = job.user.is_none() && job.receipt_digest.is_some();
        if lacks_request && !job.expired && !job.contradiction {
            self.patiently(worker, self.query(worker, ClientMessage::Request(job.job))).await?;
        }
        let user = self.home().identity().proof();
        let proof = self.with_jobs(vec![id], move |state| Proof::of(state.core.book(), id, user));
        let is_signed = |proof: &Proof| proof.receipt.is_some() || proof.outcome.is_some();
        let proof = Some(proof.await??).filter(is_signed).ok_or(Error::NotOver(id))?;
        let home = self.home().clone();
        Ok(sealrun_storage::on_thread(move || proof.with_listing(&home)).await)
    }

    /// Sends a saved request again, and returns the last word that the worker gives for it now.
    pub async fn ask_again(&self, id: JobId) -> Result<(Statement, Signed)> {
        let saved = self.with_jobs(vec![id], move |state| {
            let entry = state.core.book().job(id).filter(|entry| entry.made_ms.is_some())?;
            Some((entry.worker, entry.request.as_ref()?.1.get().map(|it| it.into_owned())))
        });
        let (worker, request) = saved.await?.ok_or(Error::NotOurs(id))?;
        match self.query(worker, ClientMessage::Submit(request?)).await {
            WorkerMessage::Statement(signed) => {
                Ok((codec::decode(&signed.body).expect("verified"), signed))
            }
            _ => Err(Error::NotOurs(id)),
        }
    }

    /// Asks for what is not saved yet, and goes without it if the worker does not answer soon.
    pub(crate) async fn catch_up(&self, id: JobId) -> Result<Job> {
        let mut job = self.job(id).await?;
        if !job.state.is_over() {
            self.briefly(job.worker_address, self.ask_how(&job)).await.transpose()?;
            job = self.job(id).await?;
        }
        let is_missing = |it: &Entry| it.receipt.is_some() && it.hint == Some(Hint::Missing);
        if !job.state.is_over() && self.state().core.book().job(job.job).is_some_and(is_missing) {
            job = self
                .briefly(job.worker_address, self.ask_if_kept(&job))
                .await
                .transpose()?
                .unwrap_or(job);
        }
        if let Some(request) = self.lapsed_request(job.job) {
            let answer = self.query(job.worker_address, ClientMessage::Submit(request));
            self.briefly(job.worker_address, answer).await;
            job = self.job(id).await?;
        }
        if job.user.is_none() && job.outcome_digest.is_some() {
            self.learn_request(id).await?;
            job = self.job(id).await?;
        }
        if job.contradiction { Err(Error::Contradiction(job.job)) } else { Ok(job) }
    }

    /// Waits for the worker's whole answer about an open job.
    pub(super) async fn ask_how(&self, job: &Job) -> Result<Job> {
        let now = self.reach(job.request, Goal::Reply).await?;
        // A receipt says nothing of the present, and the outcome may follow it in another message.
        match now.receipt_digest == job.receipt_digest || now.state.is_over() {
            true => Ok(now),
            false => self.reach(job.request, Goal::Reply).await,
        }
    }

    fn lapsed_request(&self, job: JobId) -> Option<Signed> {
        let state = self.state();
        let book = state.core.book();
        Some(book.lapsed_request(book.job(job)?)?.if_readable()?.into_owned())
    }

    /// A job that was found by its key comes without its request.
    pub(super) async fn learn_request(&self, id: JobId) -> Result<()> {
        let job = self.job(id).await?;
        if job.user.is_none() && !job.expired {
            let request = self.query(job.worker_address, ClientMessage::Request(job.job));
            self.briefly(job.worker_address, request).await;
        }
        Ok(())
    }

    /// For a job that another machine made, asks this worker or else every one in use, or their mirrors.
    /// There is no such job only if all of them say so.
    pub(super) async fn find_id(&self, job: JobId, worker: Option<Address>) -> Result<JobId> {
        match self.with_jobs(vec![job], move |_| job).await {
            Err(Error::NoSuchJob(_)) => {}
            known => return known,
        }
        let may_be_key = worker.is_some();
        let ask = async |worker| {
            let answer = async {
                self.pin(worker).await?;
                Ok(self.query(worker, ClientMessage::Request(job)).await)
            };
            let answer = match may_be_key {
                true => self.briefly(worker, answer).await.ok_or_else(|| self.unreachable(worker)),
                false => self.patiently(worker, answer).await,
            };
            answer.flatten().map(|answer| (worker, answer))
        };
        let workers = worker.map_or_else(|| self.workers_in_use(), |worker| [worker].into());
        let mut answers = FuturesUnordered::from_iter(workers.into_iter().map(ask));
        let mut failure = Error::NoSuchJob(job.to_string());
        while let Some(answer) = answers.next().await {
            match answer {
                Ok((worker, WorkerMessage::Settled(_, Some(first)))) => {
                    return Box::pin(self.find_id(first, Some(worker))).await;
                }
                Ok((worker, WorkerMessage::Request(signed)))
                    if codec::decode::<Request>(&signed.body)
                        .is_ok_and(|it| it.worker == worker) =>
                {
                    let found = vec![Record::Job(job, Fact::Body(signed))];
                    return self.transact(|it| it.commit(found)).await.map(|()| job);
                }
                Ok(_) => {}
                Err(silence) => failure = silence,
            }
        }
        Err(failure)
    }
}
