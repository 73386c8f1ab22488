//! Keeps what the home has saved of a key from standing for what has become of that key since.

use super::{Client, Spec, cancels::LOOKUPS_AT_ONCE, updates::Goal, workers::BRIEF_PATIENCE};
use crate::{Error, Job, JobState, Result, core::Spread};
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_protocol::{Address, JobId, Now, key_move::Standing, message::WorkerMessage};
use tokio::time::timeout;

impl Client {
    /// As [`Client::views`], after a cancel. It asks the workers about each job that was spared, and each
    /// of which "it never will" may be said.
    pub async fn confirmed_views(&self, ids: &[JobId]) -> Result<Vec<Job>> {
        let confirm = |mut job: Job| async {
            if job.state == JobState::Running && !job.cancel_requested {
                job = Box::pin(self.catch_up(job.request)).await?;
            }
            if job.frees_key() { self.confirm_key(job).await } else { Ok(job) }
        };
        stream::iter(self.views(ids).await?)
            .map(confirm)
            .buffered(LOOKUPS_AT_ONCE)
            .try_collect()
            .await
    }

    /// Only this lets a job with a key say [`Job::never_will`]. That takes the worker's own word, since
    /// its mirrors know nothing of a replacement that waits for it.
    pub(super) async fn confirm_key(&self, job: Job) -> Result<Job> {
        let (id, worker, key) = (job.job, job.worker_address, job.key.clone());
        let Some(key) = key.filter(|_| job.frees_key()) else {
            return self.look_for_heir(job).await;
        };
        let is_holder = async {
            match self.ask_for_standing(worker, key.clone(), false).await {
                Some(Standing::Unstarted(holder, _)) => holder == id,
                // It is a colleague's, or its key was freed.
                Some(Standing::Unused) => self.named_by_worker(worker, &key).await == Some(id),
                _ => false,
            }
        };
        let (is_holder, job) =
            tokio::join!(self.briefly(worker, is_holder), Box::pin(self.look_for_heir(job)));
        job.map(|job| Job {
            may_be_replaced: job.may_be_replaced && is_holder != Some(true),
            ..job
        })
    }

    /// Another machine may have retried a failure that this home has saved. A repeat then follows that
    /// job. With no answer it keeps its own, which is the last guard if the worker has lost the key.
    pub(super) async fn learn_retries(&self, specs: &[Spec]) -> Result<()> {
        self.update_open_rows(specs).await?;
        let keys = self.keys_of_specs(specs, |it| it.replace.is_none()).await?;
        let failed = self.look(move |transaction| {
            let mut failed = Vec::new();
            for (worker, key) in keys {
                transaction.recall_key(worker, &key)?;
                let job = transaction.state().core.key_jobs(worker, &key).failure();
                failed.extend(job.map(|job| (job, worker, key)));
            }
            Ok(failed)
        });
        let learn = |(old, worker, key): (_, _, String)| async move {
            match self.named_by_worker(worker, &key).await {
                Some(job) if job != old => {
                    self.learn_request(job).await?;
                    Box::pin(self.catch_up(job)).await.map(drop)
                }
                _ => Ok(()),
            }
        };
        stream::iter(failed.await?).map(learn).buffered(LOOKUPS_AT_ONCE).try_collect().await
    }

    /// A row that this home last saw open may have failed and been retried since. The sheet would ask
    /// about these jobs anyway, so this costs only a round trip.
    async fn update_open_rows(&self, specs: &[Spec]) -> Result<()> {
        let keys =
            self.keys_of_specs(specs, |it| it.replace.is_none() && it.sheet.is_some()).await?;
        if keys.is_empty() {
            return Ok(());
        }
        let open = self.look(move |transaction| {
            let (mut open, now) = (Vec::new(), Now::system());
            for (worker, key) in keys {
                transaction.recall_key(worker, &key)?;
                let core = &transaction.state().core;
                let is_on =
                    !core.is_cut_off() && !core.is_absent(worker) && !core.is_silent(worker, now);
                open.extend(core.key_jobs(worker, &key).open_holder(&key).filter(|_| is_on));
            }
            Ok(open)
        });
        let mut replies = self.follow(&open.await?, Goal::Reply).await?;
        while let Ok(Some(_)) = timeout(BRIEF_PATIENCE, replies.next()).await {}
        Ok(())
    }

    /// So that a cancel which is made while this call seals or waits stops its replacements.
    pub(super) async fn note_cancels(&self, specs: &mut [Spec]) -> Result<()> {
        if specs.iter().all(|it| it.replace.is_none() || it.spread.is_some()) {
            return Ok(());
        }
        let keys = self.keys_of_specs(specs, |_| true).await?;
        let spread = self.look(move |transaction| {
            keys.iter().try_for_each(|(worker, key)| transaction.recall_key(*worker, key))?;
            let keys = Vec::from_iter(keys.into_iter().map(|(worker, key)| (worker, Some(key))));
            Ok(transaction
                .state()
                .core
                .note_cancels(Spread::of(keys.iter().map(|it| (it.0, &it.1)))))
        });
        let spread = spread.await?;
        specs.iter_mut().for_each(|it| _ = it.spread.get_or_insert_with(|| spread.clone()));
        Ok(())
    }

    async fn keys_of_specs(
        &self,
        specs: &[Spec],
        is_wanted: fn(&Spec) -> bool,
    ) -> Result<Vec<(Address, String)>> {
        let (mut keys, mut workers) = (Vec::new(), Default::default());
        for (index, spec) in specs.iter().enumerate() {
            let Some(key) = spec.key.clone().filter(|_| is_wanted(spec)) else { continue };
            let worker = self.find_worker_once(&spec.worker, &mut workers).await;
            keys.push((worker.map_err(Error::at_index(index))?, key));
        }
        Ok(keys)
    }

    async fn named_by_worker(&self, worker: Address, key: &str) -> Option<JobId> {
        match self.ask_briefly_for_key(worker, key).await? {
            WorkerMessage::Found(_, job) => job,
            _ => None,
        }
    }
}
