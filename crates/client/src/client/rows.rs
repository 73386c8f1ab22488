//! What the workers and the home know of sheets' rows.

use super::{Client, cancels::LOOKUPS_AT_ONCE, store::Transaction};
use crate::{Error, JobState, Result, core::RowBook};
use futures_util::{StreamExt, future::join_all, stream};
use sealrun_protocol::{
    Address, Hash, JobId, Now, Rng,
    job_key::{Case, fold},
    message::{ClientMessage, WorkerMessage},
    row::{MAX_ASKED, Names, Past},
};
use std::collections::{BTreeMap, HashMap};

/// The worker reads its journal for each row, while its other users wait.
const ASKED_AT_ONCE: usize = 4;

impl Client {
    /// Whether a request that has just been submitted tells its worker which row it is.
    pub fn is_remembered(&self, job: JobId) -> bool {
        let state = self.state();
        let request = state.core.book().job(job).and_then(|it| it.request.as_ref());
        request.is_some_and(|(request, _)| request.row.is_some())
    }

    /// The jobs that these rows have had, by each row's index. A worker that does not answer soon is
    /// passed over, since it judges each request by the same table.
    pub async fn ask_about_rows(
        &self,
        rows: impl Iterator<Item = (usize, Address, Names)>,
    ) -> HashMap<usize, Past> {
        let mut by_worker = BTreeMap::<_, Vec<_>>::new();
        rows.for_each(|(index, worker, names)| {
            by_worker.entry(worker).or_default().push((index, names))
        });
        let asked =
            by_worker.iter().map(|(worker, rows)| self.ask_worker_about_rows(*worker, rows));
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// For each worker's name and key, whether a request with it would only meet an earlier job.
    pub async fn are_spent(&self, keys: Vec<(String, String)>) -> Vec<Result<bool>> {
        let look_up = |(worker, key): (String, String)| async move {
            // `40.000` also leads to the job of `40`.
            let is_same = |own: &String| fold(own, Case::Folded) == fold(&key, Case::Folded);
            let job = async { self.job(self.resolve(&format!("{worker}/{key}")).await?).await };
            match job.await {
                Ok(job) => {
                    Ok(job.state != JobState::Refused && job.key.as_ref().is_none_or(is_same))
                }
                Err(Error::KeyHeld { .. }) => Ok(true),
                Err(Error::NoSuchKey(_)) => Ok(false),
                Err(error) => Err(error),
            }
        };
        stream::iter(keys).map(look_up).buffered(LOOKUPS_AT_ONCE).collect().await
    }

    /// See [`Transaction::row_book`].
    pub async fn row_book(&self, intents: Vec<Hash>, jobs: Vec<JobId>) -> Result<RowBook> {
        self.look(move |transaction| transaction.row_book(&intents, &jobs)).await
    }

    async fn ask_worker_about_rows(
        &self,
        worker: Address,
        rows: &[(usize, Names)],
    ) -> Vec<(usize, Past)> {
        let (knows_rows, has_answered, is_silent) = {
            let (core, now) = (&self.state().core, Now::system());
            let has_answered = core.card_age(worker, now).is_some();
            (core.book().knows_rows(worker), has_answered, core.is_silent(worker, now))
        };
        if !knows_rows && !has_answered {
            // The saved card may be from before an upgrade, and the requests must then name their rows.
            self.locate_mirrors(worker).await;
        }
        if !knows_rows || !has_answered || is_silent {
            return Vec::new();
        }
        let (mut rng, mut pasts) = (Rng::system(), Vec::new());
        let mut questions = Vec::new();
        for some in rows.chunks(MAX_ASKED) {
            let names = some.iter().map(|it| it.1).collect();
            let question = ClientMessage::Rows(u64::from_le_bytes(rng.bytes()), names);
            questions.push(self.briefly(worker, self.query(worker, question)));
        }
        let mut answers = stream::iter(questions).buffered(ASKED_AT_ONCE);
        while let Some(Some(WorkerMessage::Rows(_, Some(more)))) = answers.next().await {
            pasts.extend(more);
        }
        rows.iter().zip(pasts).filter_map(|(row, past)| Some((row.0, past?))).collect()
    }
}

impl Transaction<'_> {
    /// The jobs of these intents, and the intents of these jobs.
    pub fn row_book(&mut self, intents: &[Hash], jobs: &[JobId]) -> Result<RowBook> {
        intents.iter().try_for_each(|intent| self.recall_tagged(*intent))?;
        for &job in jobs {
            match self.recall(job) {
                Ok(()) | Err(Error::NoSuchJob(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self.state().core.book().rows(intents, jobs))
    }
}
