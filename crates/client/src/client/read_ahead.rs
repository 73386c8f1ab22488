//! For a caller who fetches each result in turn as its job ends: pulls the next ones meanwhile.

use super::Client;
use crate::{Job, transfers::Sources};
use sealrun_protocol::{JobId, job::Blob};
use std::collections::VecDeque;
use tokio::task::JoinSet;

/// What may be pulled and not yet fetched. It is wasted if the caller stops.
const WINDOW_BYTES: u64 = 24 << 20;
const WINDOW_JOBS: usize = 32;
/// For a larger result, a round trip is a small part of its download.
const MAX_RESULT_BYTES: u64 = 8 << 20;
const MAX_ENDED: usize = 1024;

#[derive(Default)]
pub(super) struct ReadAhead {
    /// In the order in which the caller gets them. The first ones are being pulled.
    ended: VecDeque<Ended>,
    /// Results that were fetched in a row, with none left out.
    streak: u32,
}

struct Ended {
    job: JobId,
    blob: Blob,
    sources: Sources,
    /// One task, which ends with it.
    pull: Option<JoinSet<()>>,
}

impl Client {
    /// The job is being passed on as ended.
    pub(super) fn expect_fetch(&self, job: &Job) {
        let (sources, mut state) = (self.sources(job), self.state());
        let blob = state.core.book().job(job.job).and_then(|entry| entry.large_result()?.blob());
        let Some(blob) = blob.filter(|blob| blob.len <= MAX_RESULT_BYTES).cloned() else { return };
        let ended = &mut state.read_ahead.ended;
        if ended.len() == MAX_ENDED {
            ended.pop_front();
        }
        ended.push_back(Ended { job: job.job, blob, sources, pull: None });
    }

    /// Call it before a download. It ends once any pull of that result has.
    pub(super) async fn read_ahead(&self, job: JobId) {
        let own = self.move_window(job);
        if let Some(mut pull) = own {
            pull.join_next().await;
        }
    }

    /// The window doubles with each fetch, so a caller who picks a few results wastes little.
    fn move_window(&self, job: JobId) -> Option<JoinSet<()>> {
        let ReadAhead { ended, streak } = &mut self.state().read_ahead;
        let index = ended.iter().position(|it| it.job == job)?;
        *streak = if index == 0 { streak.saturating_add(1) } else { 0 };
        let own = ended.drain(..=index).next_back()?.pull;
        let mut bytes = 0;
        for next in ended.iter_mut().take((2usize.saturating_pow(*streak) - 1).min(WINDOW_JOBS)) {
            bytes += next.blob.len;
            if next.pull.is_none() && bytes <= WINDOW_BYTES {
                let (transfers, blob, from) =
                    (self.0.transfers.clone(), next.blob.clone(), next.sources.clone());
                // The download meets any error again.
                let pull = async move { drop(transfers.prefetch(&blob, &from).await) };
                next.pull.insert(JoinSet::new()).spawn_on(pull, &self.0.runtime);
            }
        }
        own
    }
}
