//! Gives callers their turns at the outbox, on a thread that may wait for the disk.

use super::{
    Client, Shared, State,
    deadline::{Decision, unless_locked_out},
    store::{Process, Store, Transaction, is_whole},
};
use crate::{Error, Result};
use sealrun_protocol::{JobId, Now};
use sealrun_storage::on_thread;
use std::{
    collections::VecDeque,
    future::pending,
    iter::once,
    panic::resume_unwind,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    time::{Duration, Instant},
};
use tokio::{sync::oneshot, task::JoinSet};

/// A turn with the lock takes on no further call after this long, since other processes may be waiting.
const SHARED_FOR: Duration = Duration::from_millis(10);

type Work<T> = Box<dyn FnOnce(&mut Transaction) -> T + Send>;
/// A caller's work, until some turn takes it. It returns what answers the caller.
type Call = Mutex<Option<Work<Answer>>>;
type Answer = Box<dyn FnOnce() + Send>;

/// The calls that are waiting. A turn costs far more than most of them, so any turn that begins later
/// may serve them too.
#[derive(Default)]
pub(super) struct Line(Mutex<VecDeque<(Need, Weak<Call>)>>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    Lock,
    Look,
}

impl Client {
    pub(super) fn transact<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Transaction) -> Result<T> + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        Box::pin(self.take_turn(Need::Lock, Box::new(work)))
    }

    /// For work that commits nothing. It does not wait for other processes to finish theirs.
    pub(super) fn look<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Transaction) -> Result<T> + Send + 'static,
    ) -> impl Future<Output = Result<T>> {
        Box::pin(self.take_turn(Need::Look, Box::new(work)))
    }

    /// Takes in what others have saved. A client that has been idle should begin each call with this.
    pub async fn read_home(&self) -> Result<()> {
        self.look(|_| Ok(())).await
    }

    /// Callers box it, since nearly every future of the client would hold room for it several times.
    async fn take_turn<T: Send + 'static>(&self, need: Need, work: Work<Result<T>>) -> Result<T> {
        let (shared, decision) = (self.0.clone(), Decision::default());
        let (callers, (reply, mut answer)) = (decision.clone(), oneshot::channel());
        let call = Arc::new(Call::new(Some(Box::new(move |transaction| {
            let value = decision.claim().then(|| work(transaction));
            Box::new(|| drop(reply.send(value)))
        }))));
        lock(&shared.line.0).push_back((need, Arc::downgrade(&call)));
        // The lock is handed on in order, so a caller who is not being polled must not be in its queue.
        let mut task = JoinSet::new();
        task.spawn(async move {
            let mut store = shared.store.clone().lock_owned().await;
            if lock(&call).is_none() {
                return Ok(());
            }
            on_thread(move || {
                let answers = shared.serve(&mut store, need, call)?;
                // A caller may end the process, or be the last to hold the client.
                drop((store, shared));
                answers.into_iter().for_each(|answer| answer());
                Ok(())
            })
            .await
        });
        let turn = async {
            let value = tokio::select! {
                biased;
                Ok(value) = &mut answer => value,
                ended = task.join_next() => match ended.expect("one was spawned") {
                    Ok(Ok(())) => answer.await.expect("a turn answers all the calls that it takes"),
                    Ok(Err(error)) => return Err(error),
                    Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                    // The runtime is stopping.
                    Err(_) => pending().await,
                },
            };
            value.ok_or_else(|| Error::Locked(self.home().dir().into()))?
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
    /// A call that this does not serve has a turn of its own.
    fn serve(&self, store: &mut Store, need: Need, own: Arc<Call>) -> Result<Vec<Answer>> {
        // Counted first, since a call must see all that was saved before it was made.
        let waiting = {
            let mut line = lock(&self.line.0);
            while line.pop_front_if(|(_, call)| call.strong_count() == 0).is_some() {}
            line.len()
        };
        let mut transaction = match need {
            Need::Lock => store.lock(self.process()),
            Need::Look => store.look(self.process()),
        }?;
        let (began, has_lock) = (Instant::now(), transaction.has_lock());
        let others = (0..waiting)
            .take_while(|_| !has_lock || began.elapsed() < SHARED_FOR)
            .filter_map(|_| lock(&self.line.0).pop_front())
            .filter_map(|(need, call)| call.upgrade().filter(|_| has_lock || need == Need::Look));
        let works = once(own).chain(others).filter_map(|call| lock(&call).take());
        let answers = works.map(|work| work(&mut transaction)).collect();
        if transaction.is_in_new_segment() {
            self.find_returned_inputs(&mut transaction);
        }
        if let Err(error) = transaction.roll_if_due(|_| self.find_old_inputs()) {
            tracing::warn!(%error, "cannot tidy the outbox");
        }
        self.state().wake();
        Ok(answers)
    }

    /// Returns false if the outbox was busy.
    pub(super) fn save_news(&self) -> bool {
        let has_none = self.state().unsaved.is_empty();
        has_none || self.store.try_lock().is_ok_and(|mut store| store.save_news(self.process()))
    }

    fn process(&self) -> Process<'_> {
        Process { state: &self.state, clock: &Now::system }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
