//! Waiting for jobs to change.

use super::{Client, State, store::is_whole};
use crate::{Error, Given, Job, JobState, Result};
use futures_util::future::try_join_all;
use sealrun_protocol::JobId;
use std::{
    collections::{HashMap, HashSet, VecDeque},
    panic::resume_unwind,
};
use tokio::{
    sync::mpsc::{self, UnboundedReceiver, UnboundedSender, WeakUnboundedSender},
    task::JoinSet,
};

/// Each listing takes a round trip or more, and little of the line.
const LISTINGS_AT_ONCE: usize = 32;
/// A job that is watched stays in memory, and its reader may well go on to its result.
const KEPT_WHEN_FINISHED: usize = 2048;

/// A stream of jobs, which ends when all of them have.
pub struct Updates {
    client: Client,
    goal: Goal,
    /// With the fingerprint of the last view that was passed on.
    remaining: HashMap<JobId, Option<u64>>,
    /// A job gets a few notices in its life, and one each time that it is asked about.
    changed: UnboundedReceiver<JobId>,
    sender: WeakUnboundedSender<JobId>,
    /// The last [`KEPT_WHEN_FINISHED`], which are still watched.
    finished: VecDeque<JobId>,
    /// Jobs that have ended, and wait for the listing of a large result, or a look at the history.
    unlisted: HashSet<JobId>,
    listings: JoinSet<(JobId, Result<Job>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// Every change, up to the end.
    Changes,
    Receipt,
    /// The receipt, or else a majority of the mirrors. For a cancel, the end or that majority.
    HandedOver,
    /// The end, or that a cancel has spared it.
    Cancelled,
    /// The end, if something else sends the request.
    Observed,
    /// Likewise every change.
    ObservedChanges,
    Outcome,
    /// The end, with the text and the file names of a large result.
    Described,
    /// Anything that the worker says when it is asked afresh, with no request sent.
    Reply,
}

impl Goal {
    fn sends(self) -> bool {
        !matches!(self, Self::Reply | Self::Observed | Self::ObservedChanges)
    }
}

impl Client {
    /// Sends the request if need be, and waits until the job has its receipt or is over.
    pub async fn accepted(&self, id: JobId) -> Result<Job> {
        self.reach(id, Goal::Receipt).await
    }

    /// Like [`Client::accepted`], but if the worker is off, leaves the request and its inputs on the
    /// worker's mirrors, and returns once a majority has them: see [`Job::left_until`]. For a job that
    /// is being cancelled, it waits until the job is over or the cancel is left.
    pub async fn leave(&self, id: JobId) -> Result<Job> {
        self.reach(id, Goal::HandedOver).await
    }

    /// Gives each job once, as [`Client::leave`] would. An error is about one job: see [`Error::job`].
    pub async fn leave_many(&self, ids: &[JobId]) -> Result<Updates> {
        self.follow(ids, Goal::HandedOver).await
    }

    /// Sends the request if need be, and waits until the job is over. A failure or a refusal is no
    /// error: see [`Job::state`].
    pub async fn wait(&self, id: JobId) -> Result<Job> {
        self.reach(id, Goal::Described).await
    }

    /// Gives each job once, as it ends.
    pub async fn endings(&self, ids: &[JobId]) -> Result<Updates> {
        self.follow(ids, Goal::Described).await
    }

    /// Like [`Client::wait`], for a caller who goes on to [`Client::fetch`] the result. It spares
    /// the round trip for a large one's text and file names: see [`Job::show_saved`].
    pub async fn outcome(&self, id: JobId) -> Result<Job> {
        self.reach(id, Goal::Outcome).await
    }

    /// Is to [`Client::endings`] what [`Client::outcome`] is to [`Client::wait`].
    pub async fn outcomes(&self, ids: &[JobId]) -> Result<Updates> {
        self.follow(ids, Goal::Outcome).await
    }

    /// Gives each job now, and whenever it has changed. A slow reader skips to the latest view.
    pub async fn updates(&self, ids: &[JobId]) -> Result<Updates> {
        self.follow(ids, Goal::Changes).await
    }

    pub(super) async fn reach(&self, id: JobId, goal: Goal) -> Result<Job> {
        self.follow(&[id], goal).await?.next().await.expect("one job is followed")
    }

    /// Those that this process is sending already are checked as they leave.
    async fn check_pending(&self, ids: &[JobId]) -> Result<()> {
        let mut jobs = ids.to_vec();
        {
            let core = &self.state().core;
            let may_be_pending = |job| !is_whole(core.book(), job) || core.book().is_pending(job);
            jobs.retain(|&job| may_be_pending(job) && !core.is_sent(job));
        }
        if jobs.is_empty() {
            return Ok(());
        }
        let check = |jobs: Vec<JobId>| {
            self.look(move |it| {
                jobs.into_iter()
                    .try_for_each(|job| it.recall(job).and_then(|()| it.check_pending(job)))
            })
        };
        match check(jobs.clone()).await {
            Err(Error::Incomplete(_)) => {}
            checked => return checked,
        }
        // A request that its worker has accepted need not be sent.
        try_join_all(jobs.iter().map(|job| self.ask_if_accepted(*job))).await?;
        check(jobs).await
    }

    async fn ask_if_accepted(&self, id: JobId) -> Result<()> {
        let worker = self.job(id).await?.worker_address;
        let mut replies = self.subscribe(&[id], Goal::Reply).await?;
        self.patiently_unless(replies.next(), |core| core.is_beyond_reach(worker)).await;
        Ok(())
    }

    pub(super) async fn follow(&self, ids: &[JobId], goal: Goal) -> Result<Updates> {
        if goal.sends() {
            self.check_pending(ids).await?;
        }
        self.subscribe(ids, goal).await
    }

    async fn subscribe(&self, ids: &[JobId], goal: Goal) -> Result<Updates> {
        let ((sender, changed), jobs) = (mpsc::unbounded_channel(), ids.to_vec());
        let remaining = ids.iter().map(|id| (*id, None)).collect();
        // Made first, so that dropping this call unsubscribes.
        let updates = Updates {
            client: self.clone(),
            goal,
            remaining,
            changed,
            finished: VecDeque::new(),
            sender: sender.downgrade(),
            unlisted: HashSet::new(),
            listings: JoinSet::new(),
        };
        let subscribe = move |state: &mut State| {
            let mut any_open = false;
            for job in jobs {
                let is_open = state.core.book().is_open(job);
                any_open |= is_open;
                state.watchers.entry(job).or_default().push(sender.clone());
                match goal {
                    Goal::Reply | Goal::Observed | Goal::ObservedChanges => state.core.observe(job),
                    Goal::HandedOver if is_open => state.core.leave(job),
                    _ if is_open => state.core.track(job),
                    _ => {}
                }
                if goal != Goal::Reply || !is_open {
                    let _ = sender.send(job);
                }
            }
            any_open
        };
        if self.with_jobs(ids.to_vec(), subscribe).await? {
            self.send();
        }
        // The call may be cut short before the end.
        if goal == Goal::Outcome {
            self.note(|core| {
                ids.iter().filter(|id| core.note_wanted(**id, Given::Files)).count() > 0
            });
        }
        Ok(updates)
    }
}

impl Updates {
    /// Dropping the call loses nothing.
    pub async fn next(&mut self) -> Option<Result<Job>> {
        let next = self.next_view().await?;
        match (&next, self.goal) {
            (Ok(job), Goal::Outcome | Goal::Described) if !self.client.0.options.says_given => {
                self.client.given(job, Given::Output);
            }
            // Until it is passed on, a repeated command is most likely meant to try that again.
            (Ok(job), Goal::Described) if job.has_result() => {
                self.client.note(|core| core.note_wanted(job.job, Given::Output));
            }
            _ => {}
        }
        Some(next)
    }

    async fn next_view(&mut self) -> Option<Result<Job>> {
        while !self.remaining.is_empty() {
            // Someone is watching one job, and wants to know if the link is what holds it up.
            let watches_link = self.remaining.len() == 1 && self.goal == Goal::Changes;
            let id = tokio::select! {
                biased;
                Some(job) = self.listings.join_next() => {
                    // It is cancelled only when the runtime stops.
                    let (id, job) = job.map_err(|error| error.try_into_panic().map(resume_unwind)).ok()?;
                    job.iter().for_each(|job| self.client.expect_fetch(job));
                    self.finish(id);
                    return Some(job);
                }
                id = self.changed.recv(), if self.unlisted.len() < LISTINGS_AT_ONCE => id?,
                () = self.client.0.link_news.notified(), if watches_link => {
                    *self.remaining.keys().next()?
                }
            };
            if let Some(update) = self.look_at(id) {
                return Some(update);
            }
        }
        None
    }

    /// The jobs whose last update has not been given yet.
    pub fn remaining(&self) -> Vec<JobId> {
        self.remaining.keys().copied().collect()
    }

    fn look_at(&mut self, id: JobId) -> Option<Result<Job>> {
        let last = self.remaining.get_mut(&id).filter(|_| !self.unlisted.contains(&id))?;
        let state = self.client.state();
        let (_, entry) = state.core.book().answering(id)?;
        if let Some(why) =
            entry.not_left.filter(|_| self.goal == Goal::HandedOver && !entry.is_handed_over())
        {
            let error = if entry.cancel { Error::CancelNotLeft } else { Error::NotLeft };
            drop(state);
            self.finish(id);
            return Some(Err(error(id, why)));
        }
        let is_done = !entry.is_open()
            || match self.goal {
                Goal::Receipt => entry.receipt.is_some(),
                Goal::HandedOver => entry.is_handed_over(),
                Goal::Cancelled => !entry.cancel,
                Goal::Reply => JobState::of(entry) != JobState::Pending || entry.is_held_up(),
                Goal::Changes
                | Goal::ObservedChanges
                | Goal::Observed
                | Goal::Outcome
                | Goal::Described => false,
            };
        if !is_done && state.is_replaced {
            drop(state);
            self.finish(id);
            return Some(Err(Error::ReplacedDuring(id)));
        }
        if let Some(why) = entry.objection.clone()
            && self.goal.sends()
            && !is_done
            && state.core.book().is_pending(id)
        {
            drop(state);
            self.finish(id);
            return Some(Err(Error::Withheld(id, *why)));
        }
        if !is_done && !matches!(self.goal, Goal::Changes | Goal::ObservedChanges) {
            return None;
        }
        if !is_done {
            let fingerprint = state.fingerprint(id, entry);
            if last.replace(fingerprint) == Some(fingerprint) {
                return None;
            }
        }
        let job = state.view(id)?;
        let is_unlisted =
            entry.large_result().is_some() || entry.abridged().is_some() && job.lacks_listing();
        drop(state);
        if !is_done && !job.contradiction {
            return Some(Ok(job));
        } else if job.frees_key()
            || (is_unlisted && self.goal == Goal::Described && !job.contradiction)
        {
            self.list(job);
            return None;
        }
        self.finish(id);
        Some(if job.contradiction { Err(Error::Contradiction(job.job)) } else { Ok(job) })
    }

    /// A task of its own goes on while the reader is busy with other jobs.
    fn list(&mut self, mut job: Job) {
        self.unlisted.insert(job.request);
        let client = self.client.clone();
        let listing = async move {
            client.restore_text(&mut job).await;
            client.describe_result(&mut job).await;
            (job.request, client.confirm_key(job).await)
        };
        self.listings.spawn_on(listing, &self.client.0.runtime);
    }

    fn finish(&mut self, id: JobId) {
        self.unlisted.remove(&id);
        self.remaining.remove(&id);
        self.finished.push_back(id);
        if self.finished.len() > KEPT_WHEN_FINISHED
            && let Some((oldest, own)) = self.finished.pop_front().zip(self.sender.upgrade())
        {
            unwatch(&mut self.client.state(), oldest, |sender| sender.same_channel(&own));
        }
    }
}

impl Drop for Updates {
    fn drop(&mut self) {
        self.changed.close();
        let mut state = self.client.state();
        for &id in self.remaining.keys().chain(&self.finished) {
            unwatch(&mut state, id, UnboundedSender::is_closed);
        }
    }
}

fn unwatch(state: &mut State, job: JobId, is_done: impl Fn(&UnboundedSender<JobId>) -> bool) {
    if let Some(senders) = state.watchers.get_mut(&job) {
        senders.retain(|sender| !is_done(sender));
        if senders.is_empty() {
            state.watchers.remove(&job);
        }
    }
}
