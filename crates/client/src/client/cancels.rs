//! Cancelling a job or a set of jobs, and waiting for the workers' answers.

use super::{
    Client, Spec,
    store::{Target, Transaction},
    submit::Outline,
    updates::Goal,
};
use crate::{Error, Job, Result};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use sealrun_protocol::{Address, JobId, cancel_set::Reach, job::Payload};
use std::collections::{HashMap, HashSet};

/// A job from another machine takes a round trip or two to find.
pub(super) const LOOKUPS_AT_ONCE: usize = 256;

impl Client {
    /// Cancels a job, given as for [`Client::resolve`]. Returns once the cancel is durable.
    ///
    /// Wait for the returned job to learn whether it had started. Cancelling `WORKER/KEY` before any
    /// request has that key spends it, so that none ever runs.
    pub async fn cancel(&self, reference: &str) -> Result<JobId> {
        let Some((worker, key)) = reference.split_once('/') else {
            let job = self.own_job(reference).await?;
            self.link();
            return self.transact(move |transaction| transaction.cancel(job)).await;
        };
        let (worker, key) = (self.find_worker(worker).await?, key.to_string());
        self.freshen(worker, &[]).await?;
        if self.with_key(worker, &key, |jobs| jobs.is_only_shared()).await? {
            self.refuse_colleagues_key(worker, &key).await?;
        }
        self.link();
        self.transact(move |transaction| transaction.cancel_key(worker, key)).await
    }

    /// Like [`Client::cancel`], for all of these jobs or none. Each worker cancels its share at once,
    /// so that none starts in a slot that another has freed.
    pub async fn cancel_many(&self, references: Vec<String>, reach: Reach) -> Result<Vec<JobId>> {
        let names = references.iter().filter_map(|it| Some(it.split_once('/')?.0.into()));
        let workers = &self.fresh_workers(names.collect()).await?;
        let target = |reference: String| async move {
            match reference.split_once('/') {
                Some((worker, key)) => Ok(Target::Key(workers[worker], key.into())),
                None => self.own_job(&reference).await.map(Target::Job),
            }
        };
        let targets = stream::iter(references).map(target).buffered(LOOKUPS_AT_ONCE);
        self.cancel_targets(targets.try_collect().await?, reach).await
    }

    /// Like [`Client::cancel_many`], for the jobs that these specs have led to, or would. Each needs a
    /// key, an [intent](Spec::intent), or the job that its worker has named for it.
    pub async fn cancel_specs(
        &self,
        specs: Vec<(Spec, Option<JobId>)>,
        reach: Reach,
    ) -> Result<Vec<JobId>> {
        let workers =
            &self.fresh_workers(specs.iter().map(|it| it.0.worker.clone()).collect()).await?;
        let target = |(index, (spec, job)): (usize, (Spec, _))| async move {
            let worker = workers[&spec.worker];
            match job {
                Some(job) => Ok(Target::Found(worker, job)),
                None => self.spec_target(worker, spec).await.map_err(Error::at_index(index)),
            }
        };
        let targets = stream::iter(specs).enumerate().map(target).buffered(LOOKUPS_AT_ONCE);
        self.cancel_targets(targets.try_collect().await?, reach).await
    }

    /// Waits after a [`Client::cancel`]: until the job is over or, with `leave` or for a job that was
    /// left, until the mirrors of a worker that is off have the cancel.
    pub async fn cancelled(&self, id: JobId, leave: bool) -> Result<Job> {
        if self.leave_cancels(&[id], leave).await? {
            let job = self.leave(id).await?;
            if !job.state.is_over() {
                return Ok(job);
            }
        } else {
            self.await_answers(&[id]).await?;
        }
        self.wait(id).await
    }

    /// Likewise for a set. It does not wait for a running job that [`Reach::Queued`] has spared.
    pub async fn all_cancelled(&self, ids: &[JobId], leave: bool) -> Result<()> {
        if !self.leave_cancels(ids, leave).await? {
            self.await_answers(ids).await?;
        }
        Ok(())
    }

    /// A replacement answers for a cancel of its key, which the worker must have as well.
    async fn await_answers(&self, ids: &[JobId]) -> Result<()> {
        let mut all = ids.to_vec();
        let all = self.with_jobs(ids.to_vec(), move |state| {
            let book = state.core.book();
            let heirs =
                all.iter().filter_map(|id| book.job(*id)).filter(|it| it.replaces().is_some());
            let keys = heirs.filter_map(|it| Some((it.worker, it.key.as_ref()?)));
            let cancels = keys.flat_map(|(worker, key)| book.key_cancels(worker, key));
            all.extend(Vec::from_iter(cancels.filter(|it| it.1.is_open()).map(|it| it.0)));
            all
        });
        let (mut answers, mut unread) =
            (self.follow(&all.await?, Goal::Cancelled).await?, Vec::new());
        while let Some(job) = answers.next().await.transpose()? {
            unread.extend(job.user.is_none().then_some(job.job));
        }
        // A key may have led to another machine's job.
        let learn = |job| self.learn_request(job);
        stream::iter(unread).map(learn).buffered(LOOKUPS_AT_ONCE).try_collect().await
    }

    /// Returns false if their outcomes are still to be awaited.
    async fn leave_cancels(&self, ids: &[JobId], leave: bool) -> Result<bool> {
        let asked = ids.to_vec();
        let cancelled = self.with_jobs(ids.to_vec(), move |state| {
            let (book, mut jobs) = (state.core.book(), Vec::new());
            // A cancel by key is a request of its own, and one by ID may have taken twins along.
            for (job, entry) in asked.into_iter().filter_map(|id| book.answering(id)) {
                jobs.extend(entry.key.iter().flat_map(|key| book.keyed(entry.worker, key)));
                jobs.extend(entry.key.is_none().then_some((job, entry)));
            }
            jobs.retain(|(_, entry)| entry.is_open());
            let was_left = jobs.iter().any(|(_, entry)| entry.left);
            let abandons = jobs.iter().any(|(_, entry)| entry.is_abandoned());
            (
                was_left,
                abandons,
                Vec::from_iter(jobs.into_iter().filter(|it| it.1.cancel).map(|it| it.0)),
            )
        });
        let (was_left, abandons, jobs) = cancelled.await?;
        if leave || was_left {
            let mut left = self.leave_many(&jobs).await?;
            while left.next().await.transpose()?.is_some() {}
        }
        Ok(leave || was_left && !abandons)
    }

    async fn cancel_targets(&self, targets: Vec<Target>, reach: Reach) -> Result<Vec<JobId>> {
        // In one turn at the outbox, since the set's jobs go on starting meanwhile.
        let narrow = |transaction: &mut Transaction| {
            let workers = targets.iter().map(|it| transaction.worker_of(it));
            let workers: HashSet<_> = workers.collect::<Result<_>>()?;
            let narrowed = targets.into_iter().map(|it| transaction.narrow(it));
            Ok((narrowed.collect::<Result<Vec<_>>>()?, workers))
        };
        let (narrowed, workers) = self.look(narrow).await?;
        for worker in workers {
            let what = "cancel several jobs at once, or with --queued";
            // It may have been upgraded since its card was saved.
            if self.refuse_old(worker, what).is_err() {
                self.freshen(worker, &[]).await?;
                self.refuse_old(worker, what)?;
            }
            if reach == Reach::Abandon && !self.is_pool(worker) {
                self.freshen(worker, &[]).await?;
                let name = self.state().core.book().name_of(worker);
                self.is_pool(worker).then_some(()).ok_or(Error::NoPool(name))?;
            }
        }
        let ask = |(target, is_shared)| async move {
            if let (Target::Key(worker, key) | Target::RowKey(worker, key, _), true) =
                (&target, is_shared)
            {
                self.refuse_colleagues_key(*worker, key).await?;
            }
            Ok::<_, Error>(target)
        };
        let targets =
            stream::iter(narrowed).map(ask).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        self.link();
        self.transact(move |transaction| transaction.cancel_set(targets, reach)).await
    }

    fn is_pool(&self, worker: Address) -> bool {
        self.state()
            .core
            .book()
            .worker(worker)
            .and_then(|it| it.card.as_ref()?.pool.as_ref())
            .is_some()
    }

    async fn own_job(&self, reference: &str) -> Result<JobId> {
        let job = self.resolve(reference).await?;
        self.refuse_colleagues(job).await.map(|_| job)
    }

    async fn fresh_workers(&self, names: HashSet<String>) -> Result<HashMap<String, Address>> {
        let find = |name: String| async move {
            let worker = self.find_worker(&name).await?;
            self.freshen(worker, &[]).await.map(|_| (name, worker))
        };
        try_join_all(names.into_iter().map(find)).await.map(HashMap::from_iter)
    }

    async fn spec_target(&self, worker: Address, spec: Spec) -> Result<Target> {
        let contents = spec.contents;
        let Outline { mut draft, files, urls, .. } =
            self.outline(worker, Spec { leave: false, ..spec })?;
        // The worker finds a row's job only for the same work, so the cancel has the digest of its files.
        if let Some(contents) = contents.filter(|_| !files.is_empty()) {
            draft.inputs = Some(Payload::Inline(Vec::new()));
            draft.plain_inputs = Some([contents; 2]);
        }
        if let Some(intent) = draft.intent {
            match self.named_sources((worker, None), urls).await {
                Ok(sources) => {
                    draft.sources = sources;
                    self.keep_earlier_names(&mut draft).await?;
                    draft.intent = Some(self.intent_for_sources(intent, &draft).await?);
                }
                // A row whose sources are neither accepted nor left was never sent.
                Err(_) => draft.row = None,
            }
        }
        Ok(Target::Row(draft.into()))
    }
}
