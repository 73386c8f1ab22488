//! Finds the outcome that a job is to replace. Whether it may is the worker's to say.

use super::{Client, Spec, cancels::LOOKUPS_AT_ONCE};
use crate::{
    Error, Job, JobState, Result,
    core::{Draft, Entry, PlanError},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_protocol::{
    Address, Hash, JobId, coordinator::Family, job::Replaces, message::WorkerMessage,
};
use std::collections::BTreeMap;

/// Which job is to give up its key. Repeating any of these leads to the same replacement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Replace {
    /// The key's first, if that has ended with no success. Otherwise as for [`Self::Step`].
    First,
    /// The one with this ID, or this unique prefix of an ID.
    Job(String),
    /// This one, if the new job [retries](crate::core::Book::is_retried_by) it.
    Failure(JobId),
    /// Any that has ended with no success, if one of its sources has been replaced since.
    Step,
}

/// What is known before the new job's sources are.
pub(super) enum Choice {
    Made(Option<Replaces>),
    /// The job with this outcome is kept unless the new one retries it.
    IfRetried(JobId, Hash),
    /// The key's job did not succeed, and is kept unless this step has a new source.
    IfStale {
        holder: Box<Job>,
        otherwise: Option<Replaces>,
    },
}

impl From<String> for Replace {
    /// Empty text names no job.
    fn from(job: String) -> Self {
        if job.is_empty() { Self::First } else { Self::Job(job) }
    }
}

impl Client {
    /// For each spec that asks to replace a job, by its index.
    pub(super) async fn choose_replaced(
        &self,
        specs: &[Spec],
        workers: &BTreeMap<String, Address>,
    ) -> Result<BTreeMap<usize, Choice>> {
        let choose = |index: usize| async move {
            let choice = self.choose_one(workers[&specs[index].worker], &specs[index]).await;
            choice.map(|it| (index, it)).map_err(Error::at_index(index))
        };
        let asking =
            Vec::from_iter((0..specs.len()).filter(|&index| specs[index].replace.is_some()));
        stream::iter(asking).map(choose).buffered(LOOKUPS_AT_ONCE).try_collect().await
    }

    pub(super) async fn replaced_by(
        &self,
        draft: &Draft,
        choice: Choice,
    ) -> Result<Option<Replaces>> {
        let (holder, otherwise) = match choice {
            Choice::Made(replaces) => return Ok(replaces),
            Choice::IfRetried(job, digest) => {
                let is_retry = self.is_retried_by(job, draft.clone()).await?;
                return Ok(is_retry.then_some(Replaces::Any(job, digest)));
            }
            Choice::IfStale { holder, otherwise } => (holder, otherwise),
        };
        let old =
            std::collections::BTreeSet::from_iter(holder.sources.iter().map(|it| it.job.short()));
        let is_new = |job: &JobId| !old.contains(&job.short());
        let new = Vec::from_iter(draft.sources.iter().flatten().map(|it| it.job).filter(is_new));
        let is_stale = self.with_jobs(new.clone(), move |state| {
            new.into_iter()
                .any(|job| state.core.book().job(job).and_then(Entry::replaces).is_some())
        });
        // The sources of a job that the worker has dropped may be unknown here.
        let is_stale = is_stale.await?
            && !holder.sources.is_empty()
            && self.is_retried_by(holder.job, draft.clone()).await?;
        let digest = holder.outcome_digest.filter(|_| is_stale);
        Ok(digest.map(|digest| Replaces::Any(holder.job, digest)).or(otherwise))
    }

    /// The job that [`Replace::Job`] names, which must be over.
    pub async fn job_to_replace(&self, id: &str) -> Result<Job> {
        if id.contains('/') {
            let why =
                "name the job by its ID, or a repeat of this command would replace the next one";
            return Err(Error::BadReplace(why.into()));
        }
        self.over(self.resolve(id).await?).await
    }

    /// Fails if the worker, by its last card, knows neither replacements nor sets of cancels.
    pub(super) fn refuse_old(&self, worker: Address, what: &'static str) -> Result<()> {
        let state = self.state();
        let book = state.core.book();
        let old = || PlanError::Outdated { worker: book.name_of(worker), what }.into();
        book.takes_replacements(worker).then_some(()).ok_or_else(old)
    }

    async fn choose_one(&self, worker: Address, spec: &Spec) -> Result<Choice> {
        let key = spec.key.as_ref().ok_or_else(|| Error::BadReplace("give its key".into()))?;
        self.refuse_old(worker, "replace a job")?;
        if let Some(Replace::Failure(id)) = spec.replace {
            let old = self.job(id).await?;
            return Ok(old
                .outcome_digest
                .map_or(Choice::Made(None), |it| Choice::IfRetried(old.job, it)));
        } else if let Some(Replace::Job(id)) = &spec.replace {
            let old = self.job_to_replace(id).await?;
            if old.worker_address != worker
                || old.key.as_deref().map(Family::of) != Some(Family::of(key))
            {
                return Err(Error::BadReplace(format!(
                    "job {:.12} has another worker or key",
                    old.job
                )));
            }
            let unspent = || {
                Error::BadReplace(format!(
                    "job {:.12} has no outcome: it is {}",
                    old.job, old.state
                ))
            };
            return Ok(Choice::Made(Some(Replaces::Any(
                old.job,
                old.outcome_digest.ok_or_else(unspent)?,
            ))));
        }
        let wants_first = spec.replace == Some(Replace::First);
        let Some(id) = self.holder_of(worker, key).await? else {
            return Ok(Choice::Made(wants_first.then_some(Replaces::Nothing)));
        };
        let holder = self.catch_up(id).await?;
        let (key, is_open) = (key.clone(), !holder.state.is_over());
        let own = self.look(move |transaction| {
            transaction.recall(id)?;
            transaction.recall_key(worker, &key)?;
            let state = transaction.state();
            let book = state.core.book();
            let is_kept = wants_first && (is_open || book.was_kept(id, worker, &key));
            let own = book.job(id).and_then(|it| it.request.as_ref()?.0.replaces);
            Ok(own.or(is_kept.then_some(Replaces::Nothing)))
        });
        let failure = holder.outcome_digest.filter(|_| holder.state != JobState::Succeeded);
        Ok(match (failure, own.await?) {
            (None, own) => Choice::Made(own),
            (Some(digest), None) if wants_first => Choice::Made(Some(Replaces::First(id, digest))),
            (Some(_), otherwise) => Choice::IfStale { holder: holder.into(), otherwise },
        })
    }

    /// "It never will" holds only until the job is replaced, which another machine may have done.
    pub(super) async fn look_for_heir(&self, job: Job) -> Result<Job> {
        if let Some(key) = job.key.as_ref().filter(|_| job.frees_key()) {
            self.learn_heir(job.job, job.worker_address, key).await?;
        }
        self.look_elsewhere(job).await
    }

    /// Likewise for each job on whose word one of these keys would go to another worker.
    pub(super) async fn learn_heirs_elsewhere(&self, specs: &[Spec]) -> Result<()> {
        let (mut keys, mut workers) = (Vec::new(), Default::default());
        for (index, spec) in specs.iter().enumerate() {
            if let Some(key) = spec.key.clone().filter(|_| !spec.again) {
                let worker = self.find_worker_once(&spec.worker, &mut workers).await;
                keys.push((worker.map_err(Error::at_index(index))?, key));
            }
        }
        let unstarted = self.look(move |transaction| {
            let mut jobs = Vec::new();
            for (worker, key) in keys {
                transaction.recall_elsewhere(&key)?;
                jobs.extend(transaction.state().core.book().unstarted_elsewhere(worker, &key));
            }
            Ok(jobs)
        });
        let learn = |(job, worker, key): (_, _, String)| async move {
            self.learn_heir(job, worker, &key).await
        };
        stream::iter(unstarted.await?).map(learn).buffered(LOOKUPS_AT_ONCE).try_collect().await
    }

    async fn learn_heir(&self, old: JobId, worker: Address, key: &str) -> Result<()> {
        match self.ask_briefly_for_key(worker, key).await {
            Some(WorkerMessage::Found(_, Some(job))) if job != old => self.learn_request(job).await,
            _ => Ok(()),
        }
    }

    /// What the home has saved may be out of date, and then the worker answers with a conflict.
    pub(super) async fn holder_of(&self, worker: Address, key: &str) -> Result<Option<JobId>> {
        match self.ask_briefly_for_key(worker, key).await {
            Some(WorkerMessage::Found(_, job)) => Ok(job),
            Some(_) => Ok(None),
            None => self.with_key(worker, key, |jobs| jobs.newest_own()).await,
        }
    }
}
