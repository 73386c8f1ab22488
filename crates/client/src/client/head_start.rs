//! Fetching a large result while its worker is still making or storing it.

use super::Client;
use crate::{Job, core::Hint};
use futures_util::{Stream, StreamExt, future::OptionFuture, stream};
use sealrun_archive::Error;
use sealrun_protocol::{BlobId, JobId, job::Blob, message::ClientMessage};
use sealrun_transfer::Task;
use std::{
    collections::VecDeque,
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

/// A pull that gets nothing for this long lets the next begin. The worker may have dropped its segments.
const STALL: Duration = Duration::from_millis(1500);
/// Those that have stalled go on until they are so many.
const MAX_PULLS: usize = 4;
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// See [`Client::head_start`]. Dropping it stops it, and leaves what it fetched for a later `fetch`.
#[must_use]
pub struct HeadStart {
    task: Task,
    dir: PathBuf,
}

impl HeadStart {
    pub fn dir(&self) -> &Path {
        &self.dir
    }
}

/// What one head start has begun to pull.
#[derive(Default)]
struct Pulls {
    running: VecDeque<Task>,
    /// When the last one last moved, unless it has ended or stalled.
    moved_at: Option<watch::Receiver<Instant>>,
    segments: usize,
    preview: Option<BlobId>,
}

impl Client {
    /// Makes a later [`Client::fetch`] of the job into `dir` shorter, by fetching a large result as
    /// it reaches the mirrors. Call it before waiting, and keep the value until after the fetch.
    ///
    /// It changes only how long that takes: no file gets its name before the outcome vouches for it.
    pub fn head_start(&self, id: JobId, dir: &Path) -> HeadStart {
        let (client, dir, _inside) = (self.clone(), dir.to_owned(), self.0.runtime.enter());
        HeadStart {
            dir: dir.clone(),
            task: Task::spawn(async move { client.pull_early(id, &dir).await }),
        }
    }

    /// For a job whose result is saved in another folder after all.
    pub async fn discard_head_start(&self, HeadStart { task, dir }: HeadStart, job: JobId) {
        drop(task);
        self.0.transfers.discard_early(job, &dir).await;
    }

    /// Gives each followed job once, when its output has begun to leave its worker. A caller with
    /// many jobs then needs a head start for those alone.
    pub fn delivering(&self) -> impl Stream<Item = JobId> + Unpin {
        let look = async |mut given: Vec<JobId>| {
            sleep(LOOK_EVERY).await;
            let before = std::mem::replace(&mut given, self.state().core.announcing());
            let new = Vec::from_iter(given.iter().copied().filter(|job| !before.contains(job)));
            Some((stream::iter(new), given))
        };
        Box::pin(stream::unfold(Vec::new(), look).flatten())
    }

    async fn pull_early(&self, id: JobId, dir: &Path) {
        let Ok(mut updates) = self.updates(&[id]).await else { return };
        let Some(Ok(mut job)) = updates.next().await else { return };
        let (mut pulls, mut question) = (Pulls::default(), None);
        while !job.state.is_over() {
            self.expect_transfer();
            if pulls.moved_at.is_none() {
                self.pull_news(&job, dir, &mut pulls);
            }
            if let Some(first) = self.gap(job.job).filter(|_| question.is_none()) {
                let message = ClientMessage::EarlyFrom(job.job, first);
                question = Some(Box::pin(self.query(job.worker_address, message)));
            }
            tokio::select! {
                update = updates.next() => {
                    let Some(Ok(update)) = update else { return };
                    job = update;
                }
                Some(_) = OptionFuture::from(question.as_mut()) => question = None,
                Some(()) = OptionFuture::from(pulls.moved_at.as_mut().map(standstill)) => pulls.moved_at = None,
            }
        }
        drop(pulls);
        if self.signed_result(id).await.is_none() {
            self.0.transfers.discard_early(job.job, dir).await;
        }
    }

    /// Pulls all that has been announced since the last call, as one download.
    fn pull_news(&self, job: &Job, dir: &Path, pulls: &mut Pulls) {
        let blobs = self.news(job, pulls);
        if blobs.is_empty() {
            return;
        }
        let (transfers, from, dir) = (self.0.transfers.clone(), self.sources(job), dir.to_owned());
        let (moved, moved_at) = watch::channel(Instant::now());
        pulls.running.retain(|pull| !pull.is_finished());
        if pulls.running.len() == MAX_PULLS {
            pulls.running.pop_front();
        }
        pulls.moved_at = Some(moved_at);
        pulls.running.push_back(Task::spawn(async move {
            let note = move |_| _ = moved.send(Instant::now());
            // The download meets any other error again, if it matters.
            let pulled = transfers.download_early(blobs, &from, &dir, note).await;
            if pulled.as_ref().is_err_and(Error::is_lack_of_room) {
                transfers.discard_early(from.job, &dir).await;
            }
        }));
    }

    fn news(&self, job: &Job, pulls: &mut Pulls) -> Vec<Blob> {
        let state = self.state();
        let Some(entry) = state.core.book().job(job.job) else { return Vec::new() };
        if let Some(Hint::Storing(Some(preview))) = &entry.hint
            && pulls.preview.replace(preview.id) != Some(preview.id)
        {
            return vec![Blob::clone(preview)];
        }
        let blobs = entry.announced.as_ref().map(|it| it.blobs(pulls.segments, entry.worker));
        blobs.inspect(|blobs| pulls.segments += blobs.len()).unwrap_or_default()
    }

    fn gap(&self, job: JobId) -> Option<u32> {
        self.state().core.book().job(job)?.announced.as_ref()?.gap()
    }
}

/// Ends when a pull has ended or stalled.
async fn standstill(moved_at: &mut watch::Receiver<Instant>) {
    loop {
        let stalls_at = *moved_at.borrow_and_update() + STALL;
        tokio::select! {
            biased;
            moved = moved_at.changed() => if moved.is_err() { return },
            () = sleep_until(stalls_at) => return,
        }
    }
}
