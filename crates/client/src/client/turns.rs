//! Gives callers their turns at the outbox, on a thread that may wait for the disk.

use super::{
    Client, Shared, State,
    deadline::{Decision, unless_locked_out},
    store::{Process, Store, Transaction, is_whole},
};
use crate::{Error, Result};
use sealrun_protocol::{JobId, Now};
use sealrun_storage::on_thread;
use std::{future::pending, panic::resume_unwind};
use tokio::task::JoinSet;

impl Client {
    pub(super) async fn transact<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Transaction) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.take_turn(Store::lock, work).await
    }

    /// For work that commits nothing. It does not wait for other processes to finish theirs.
    pub(super) async fn look<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Transaction) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.take_turn(Store::look, work).await
    }

    async fn take_turn<T: Send + 'static>(
        &self,
        enter: for<'a> fn(&'a mut Store, Process<'a>) -> Result<Transaction<'a>>,
        work: impl FnOnce(&mut Transaction) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (shared, decision) = (self.0.clone(), Decision::default());
        let callers = decision.clone();
        // The lock is handed on in order, so a caller who is not being polled must not be in its queue.
        let mut task = JoinSet::new();
        task.spawn(async move {
            let mut store = shared.store.clone().lock_owned().await;
            on_thread(move || {
                let mut transaction = enter(&mut store, shared.process())?;
                if !decision.claim() {
                    return Err(Error::Locked(shared.home.dir().into()));
                }
                let value = work(&mut transaction);
                if transaction.is_in_new_segment() {
                    shared.find_returned_inputs(&mut transaction);
                }
                if let Err(error) = transaction.roll_if_due(|_| shared.find_old_inputs()) {
                    tracing::warn!(%error, "cannot tidy the outbox");
                }
                shared.state().wake();
                value
            })
            .await
        });
        let turn = async {
            match task.join_next().await.expect("one was spawned") {
                Ok(result) => result,
                Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                // The runtime is stopping.
                Err(_) => pending().await,
            }
        };
        unless_locked_out((self.home(), &self.0.contention, self.1), callers, turn).await
    }

    /// Runs `work` at a moment when all these jobs are in the book.
    pub(super) async fn with_jobs<T: Send + 'static>(
        &self,
        jobs: Vec<JobId>,
        work: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> Result<T> {
        {
            let mut state = self.state();
            if jobs.iter().all(|job| is_whole(state.core.book(), *job)) {
                return Ok(work(&mut state));
            }
        }
        self.look(move |transaction| {
            jobs.into_iter().try_for_each(|job| transaction.recall(job))?;
            Ok(work(&mut transaction.state()))
        })
        .await
    }
}

impl Shared {
    /// Returns false if the outbox was busy.
    pub(super) fn save_news(&self) -> bool {
        let has_none = self.state().unsaved.is_empty();
        has_none || self.store.try_lock().is_ok_and(|mut store| store.save_news(self.process()))
    }

    fn process(&self) -> Process<'_> {
        Process { state: &self.state, clock: &Now::system }
    }
}
