//! Asking a worker which job a key names.

use super::{Client, sharing::Owner};
use crate::{
    Error, Result, Spec,
    core::{KeyJobs, KeyWord, Spread},
};
use futures_util::future::join_all;
use sealrun_protocol::{
    Address, JobId, Now,
    message::{ClientMessage, WorkerMessage},
};

const KEYS_AT_ONCE: usize = 256;

impl Client {
    pub(super) async fn find_key(&self, worker: Address, key: &str) -> Result<Option<JobId>> {
        let (was_spent, has_requests) =
            self.with_key(worker, key, |jobs| (jobs.was_spent(), jobs.has_requests())).await?;
        let answer = match (was_spent, has_requests) {
            (true, _) => self.ask_for_spent_key(worker, key).await,
            (false, true) => self.ask_briefly_for_key(worker, key).await,
            (false, false) => Some(self.ask(worker, ClientMessage::Find(key.into())).await?),
        };
        let word = match answer {
            Some(WorkerMessage::Found(_, Some(job))) => {
                self.learn_request(job).await?;
                match if has_requests { self.owner(job).await? } else { Owner::User } {
                    Owner::User => KeyWord::Spent(job),
                    Owner::Colleague(_) => KeyWord::Shared(job),
                    Owner::Unknown => KeyWord::Unanswered,
                }
            }
            Some(WorkerMessage::KeyHeld(..)) => KeyWord::Held,
            // The worker tells an identity with no grant that every key is unused.
            Some(_) if self.grant(worker).is_some() => KeyWord::Unused,
            _ => KeyWord::Unanswered,
        };
        let chosen = self.with_key(worker, key, move |jobs| jobs.choose(word)).await?;
        let name = self.state().core.book().name_of(worker);
        match (chosen, answer) {
            (Err(jobs), _) => Err(Error::AmbiguousKey(format!("{name}/{key}"), jobs)),
            (Ok(None), Some(WorkerMessage::KeyHeld(key, name, _))) => {
                Err(Error::KeyHeld { key, name })
            }
            (Ok(None), _) if word == KeyWord::Unanswered => {
                let why = "this identity has no grant there, so it cannot look up keys";
                Err(Error::Denied(name, why.into()))
            }
            (Ok(job), _) => Ok(job),
        }
    }

    /// Fails if one of these keyed jobs is open on a worker to which the set no longer gives it.
    /// Submitting checks that too, but only for the part that it is given. A key that is cancelled
    /// after this call is given to no replacement of the set.
    pub async fn check_moves(&self, specs: impl Iterator<Item = Spec>) -> Result<Spread> {
        let (mut drafts, mut workers) = (Vec::new(), Default::default());
        for (index, spec) in specs.enumerate() {
            let worker = self
                .find_worker_once(&spec.worker, &mut workers)
                .await
                .map_err(Error::at_index(index))?;
            drafts.push(self.outline(worker, spec).map_err(Error::at_index(index))?.draft);
        }
        self.look(move |transaction| {
            transaction.check_moves(&drafts)?;
            Ok(transaction.state().core.note_cancels(Spread::of_drafts(&drafts)))
        })
        .await
    }

    /// A key that its own worker has spent starts nothing, whoever else was given it. So if `attempt`
    /// is stopped for such a key, it is repeated with all of those let through.
    pub(super) async fn allowing_spent_keys<T, F: Future<Output = Result<T>>>(
        &self,
        mut specs: Vec<Spec>,
        attempt: impl Fn(Vec<Spec>) -> F,
    ) -> Result<T> {
        self.note_cancels(&mut specs).await?;
        if specs.iter().all(|it| it.key.is_none() || it.again) {
            return attempt(specs).await;
        }
        self.learn_heirs_elsewhere(&specs).await?;
        self.learn_retries(&specs).await?;
        match attempt(specs.clone()).await {
            Err(Error::Spec { index, source })
                if source.is_for_other_worker() && self.is_spent(&specs[index]).await => {}
            done => return done,
        }
        for some in specs.chunks_mut(KEYS_AT_ONCE) {
            let answers = join_all(some.iter().map(|spec| self.is_spent(spec))).await;
            some.iter_mut().zip(answers).for_each(|(spec, is_spent)| spec.again |= is_spent);
        }
        attempt(specs).await
    }

    async fn is_spent(&self, Spec { worker, key, replace, .. }: &Spec) -> bool {
        // A replacement would start although its key is spent.
        let (Some(key), None) = (key, replace) else { return false };
        let Ok(worker) = self.find_worker(worker).await else { return false };
        let answer = self.ask_briefly_for_key(worker, key).await;
        matches!(answer, Some(WorkerMessage::Found(_, Some(_))))
    }

    /// Whether this is `WORKER/KEY`, and the home has a job that spent that key. Asks nobody.
    pub async fn has_led_to_a_job(&self, reference: &str) -> bool {
        let Some((name, key)) = reference.split_once('/') else { return false };
        let named = self.state().core.book().names().get(name).copied();
        let Some(worker) = named.or(name.parse().ok()) else { return false };
        self.with_key(worker, key, |jobs| jobs.was_spent()).await.unwrap_or(false)
    }

    /// Fails if the worker says that the key leads to a colleague's job.
    pub(super) async fn refuse_colleagues_key(&self, worker: Address, key: &str) -> Result<()> {
        if let Some(WorkerMessage::Found(_, Some(job))) =
            self.ask_briefly_for_key(worker, key).await
        {
            self.learn_request(job).await?;
            self.refuse_colleagues(job).await?;
        }
        Ok(())
    }

    /// It may have been freed for a later job, which a silent worker's mirrors can name.
    async fn ask_for_spent_key(&self, worker: Address, key: &str) -> Option<WorkerMessage> {
        let answer = self.ask_briefly_for_key(worker, key).await;
        if answer.is_some() || self.state().core.is_absent(worker) {
            return answer;
        }
        let is_over = self.state().core.seek_now(worker, vec![key.into()], Now::system())?;
        self.patiently_unless(self.query(worker, ClientMessage::Find(key.into())), is_over).await
    }

    /// A sheet may name many keys, and must not wait out the same silence for each.
    pub(super) async fn ask_briefly_for_key(
        &self,
        worker: Address,
        key: &str,
    ) -> Option<WorkerMessage> {
        if self.state().core.is_silent(worker, Now::system()) {
            return None;
        }
        self.briefly(worker, self.query(worker, ClientMessage::Find(key.into()))).await
    }

    pub(super) async fn with_key<T: Send + 'static>(
        &self,
        worker: Address,
        key: &str,
        read: impl FnOnce(KeyJobs) -> T + Send + 'static,
    ) -> Result<T> {
        let key = key.to_owned();
        self.look(move |transaction| {
            transaction.recall_key(worker, &key)?;
            Ok(read(transaction.state().core.key_jobs(worker, &key)))
        })
        .await
    }
}
