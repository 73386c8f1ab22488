//! Fetching a large result while its worker is still storing it.

use super::Client;
use crate::core::Hint;
use futures_util::future::OptionFuture;
use sealrun_protocol::{Hash, JobId, job::Blob};
use sealrun_transfer::Task;
use std::path::Path;

/// See [`Client::head_start`]. Dropping it stops it, and leaves what it fetched for a later `fetch`.
#[must_use]
pub struct HeadStart {
    _task: Task,
}

impl Client {
    /// Makes a later [`Client::fetch`] of the job into `dir` shorter, by fetching a large result as
    /// it reaches the mirrors. Call it before waiting, and keep the value until after the fetch.
    ///
    /// It changes only how long that takes: no file gets its name before the outcome vouches for it.
    pub fn head_start(&self, id: JobId, dir: &Path) -> HeadStart {
        let (client, dir, _inside) = (self.clone(), dir.to_owned(), self.0.runtime.enter());
        HeadStart { _task: Task::spawn(async move { client.follow_previews(id, &dir).await }) }
    }

    async fn follow_previews(&self, id: JobId, dir: &Path) {
        let Ok(mut updates) = self.updates(&[id]).await else { return };
        let (mut current, mut early) = (None::<Box<Blob>>, None);
        loop {
            let job = tokio::select! {
                Some(Ok(job)) = updates.next() => job,
                Some(never) = OptionFuture::from(early.as_mut()) => match never {},
                else => return,
            };
            if !job.state.is_over() {
                self.expect_transfer();
            }
            // A worker packs a result again if it changes while it is sealed.
            let (preview, is_over) = (self.preview(id), job.state.is_over());
            let latest = if is_over {
                self.signed_chunks(id)
            } else {
                preview.as_ref().map(|it| it.chunks.clone())
            };
            let is_void = |old: &mut Box<Blob>| {
                (is_over || latest.is_some()) && latest.as_ref() != Some(&old.chunks)
            };
            if let Some(old) = current.take_if(is_void) {
                self.0.transfers.discard_early(&old).await;
            }
            if let Some(blob) =
                preview.filter(|new| current.as_ref().is_none_or(|old| old.id != new.id))
            {
                let (transfers, sources) = (&self.0.transfers, self.sources(&job));
                current = Some(blob.clone());
                early =
                    Some(Box::pin(
                        async move { transfers.download_early(&blob, &sources, dir).await },
                    ));
            }
        }
    }

    fn signed_chunks(&self, id: JobId) -> Option<Vec<Hash>> {
        Some(self.state().core.book().answering(id)?.1.blob()?.chunks.clone())
    }

    fn preview(&self, id: JobId) -> Option<Box<Blob>> {
        let state = self.state();
        match &state.core.book().answering(id).filter(|(_, entry)| entry.is_open())?.1.hint {
            Some(Hint::Storing(preview)) => preview.clone(),
            _ => None,
        }
    }
}
