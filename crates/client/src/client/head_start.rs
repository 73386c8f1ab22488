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
            let preview = self.preview(id);
            let signed = job.state.is_over().then(|| self.signed_chunks(id));
            let is_void = |old: &mut Box<Blob>| is_void(old, preview.as_deref(), signed.as_ref());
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

    fn signed_chunks(&self, id: JobId) -> Vec<Hash> {
        let state = self.state();
        let blob = state.core.book().answering(id).and_then(|(_, entry)| entry.blob());
        blob.map(|it| it.chunks.clone()).unwrap_or_default()
    }

    fn preview(&self, id: JobId) -> Option<Box<Blob>> {
        let state = self.state();
        match &state.core.book().answering(id).filter(|(_, entry)| entry.is_open())?.1.hint {
            Some(Hint::Storing(preview)) => preview.clone(),
            _ => None,
        }
    }
}

/// Whether what was fetched of `old` is of no use. A worker packs a result again if it changes while
/// it is sealed. `signed` is there once the job is over, and is empty if it has no blob.
fn is_void(old: &Blob, preview: Option<&Blob>, signed: Option<&Vec<Hash>>) -> bool {
    signed.or(preview.map(|it| &it.chunks)).is_some_and(|latest| *latest != old.chunks)
}

#[cfg(test)]
mod tests {
    use super::{Blob, Hash, is_void};
    use sealrun_protocol::{BlobId, Secret};

    #[test]
    fn a_head_start_is_kept_only_while_it_may_be_the_result() {
        let blob = |id, content| Blob {
            id: BlobId([id; _]),
            key: Secret([id; _]),
            len: 1,
            chunks: vec![Hash([content; _])],
        };
        let (old, resealed, changed) = (blob(1, 1), blob(2, 1), blob(3, 2));
        for (case, preview, signed, expected) in [
            ("the worker is silent", None, None, false),
            ("sealed again", Some(&resealed), None, false),
            ("packed again", Some(&changed), None, true),
            ("signed", None, Some(&resealed.chunks), false),
            ("another result is signed", None, Some(&changed.chunks), true),
            ("ended without a result", None, Some(&Vec::new()), true),
        ] {
            assert_eq!(is_void(&old, preview, signed), expected, "{case}");
        }
    }
}
