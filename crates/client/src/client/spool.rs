//! Which sealed inputs the home's requests need, and the deletion of the others.
//!
//! A segment's name follows from its contents, so requests that share one share its file. It goes
//! once no saved request and no [claim](crate::transfers::spool) needs it.

use super::{Client, Shared, State, store::Transaction};
use crate::{
    Home, Result,
    core::{Book, Draft, Entry, InputUse, LARGE_INPUTS},
    transfers::{
        packing::{self, Packed},
        spool::Claim,
    },
};
use sealrun_archive::Inputs;
use sealrun_protocol::{
    BlobId, Hash, JobId,
    job::{Blob, Payload},
    limits::MAX_LIFETIME_MS,
};
use sealrun_storage::on_thread;
use sealrun_transfer::segment::Sealer;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs, mem,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

/// A tidying looks at every pending request, so it takes only one part in so many of the time.
const TIDIES_ONE_IN: u32 = 10;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A request is dated by its worker's clock, and its files by the disk's.
const CLOCK_SLACK: Duration = Duration::from_secs(60);

impl Client {
    /// Seals inputs that are too large for their request.
    pub(super) async fn seal(
        &self,
        draft: &Draft,
        inputs: Inputs,
        claim: Arc<Claim>,
    ) -> Result<Packed> {
        self.state().core.book().check_release(draft.worker, LARGE_INPUTS)?;
        self.expect_transfer();
        let spool = self.0.spool.clone();
        on_thread(move || spool.sweep_claims()).await;
        self.tidy_spool().await?;
        self.finish_deletions().await;
        let sealer = Sealer::for_inputs(&self.home().identity(), draft.worker);
        let packed = on_thread(move || packing::seal(&inputs, &sealer, &claim)).await?;
        self.note_losses(draft, &packed.payload).await.map(|()| packed)
    }

    /// Lets the draft take over from requests with its key whose inputs can no longer be sent.
    async fn note_losses(&self, draft: &Draft, sealed: &Payload) -> Result<()> {
        let Some(key) = draft.key.clone() else { return Ok(()) };
        let (worker, sealed) = (draft.worker, BTreeSet::from_iter(sealed.blob_ids()));
        let awaited = self.look(move |transaction| {
            transaction.recall_key(worker, &key)?;
            let state = transaction.state();
            let others = |(job, entry)| {
                let blobs = needed_by(entry)?.blobs().into_iter();
                Some((job, Vec::from_iter(blobs.filter(|it| !sealed.contains(&it.id)))))
            };
            Ok(Vec::from_iter(state.core.book().keyed(worker, &key).filter_map(others)))
        });
        let (mut lost, spool) = (awaited.await?, self.0.spool.clone());
        let read = move || {
            let is_lost = |blob: &Blob| matches!(spool.has_whole(blob), Ok(false));
            lost.retain(|(_, blobs)| blobs.iter().any(is_lost));
            lost
        };
        let lost = Vec::from_iter(on_thread(read).await.into_iter().map(|it| it.0));
        self.with_jobs(lost.clone(), |state| {
            lost.into_iter().for_each(|job| state.core.note_lost_inputs(job));
        })
        .await
    }

    /// Begins to delete the spent segments that nobody needs.
    pub(super) async fn tidy_spool(&self) -> Result<()> {
        let (spent, shared) = (self.0.spool.spent().clone(), self.0.clone());
        if spent.is_empty() {
            return Ok(());
        }
        // Most were deleted at their job's receipt, and are not worth a turn at the outbox.
        let drop_absent = move || {
            let absent = spent.into_iter().filter(|&id| !shared.home.spool(id).exists());
            absent.for_each(|id| _ = shared.spool.spent().remove(&id));
            shared.spool.spent().is_empty()
        };
        if on_thread(drop_absent).await {
            return Ok(());
        }
        let shared = self.0.clone();
        self.transact(move |transaction| {
            shared.spool.sweep_claims();
            let mut ids = mem::take(&mut *shared.spool.spent());
            let state = transaction.state();
            needed(state.core.book()).for_each(|id| _ = ids.remove(&id));
            let deleting = state.deletions.clone().try_read_owned();
            drop(state);
            let (names, spool) = (shared.spool.set_aside(ids), shared.spool.clone());
            let _inside = shared.runtime.enter();
            drop(on_thread(move || {
                spool.delete(&names);
                drop(deleting);
            }));
            Ok(())
        })
        .await
    }

    pub(super) async fn finish_deletions(&self) {
        let deletions = self.state().deletions.clone();
        drop(deletions.write().await);
    }
}

impl Shared {
    /// Deletes sealed inputs once their workers have no use for them.
    pub(super) fn follow_inputs(self: &Arc<Self>, state: &mut State) {
        for job in mem::take(&mut state.with_inputs) {
            if let Some((inputs, InputUse::Done)) =
                state.core.book().job(job).and_then(Entry::inputs)
            {
                self.spool.spent().extend(inputs.blob_ids());
                state.damaged_spools.remove(&job);
            }
        }
        if self.spool.spent().is_empty() || mem::replace(&mut state.is_tidying, true) {
            return;
        }
        let (client, shared) = (Client(self.clone(), None), Arc::downgrade(self));
        tokio::spawn(async move {
            let began = Instant::now();
            let tidied = client.tidy_spool().await;
            drop(client);
            let pause = tidied.map_or(LONGEST_PAUSE, |()| began.elapsed() * TIDIES_ONE_IN);
            tokio::time::sleep(pause.min(LONGEST_PAUSE)).await;
            if let Some(shared) = shared.upgrade() {
                let mut state = shared.state();
                state.is_tidying = false;
                state.wake();
            }
        });
    }

    /// Finds inputs that their worker has no more use for, which a synchroniser may have brought back.
    pub(super) fn find_returned_inputs(&self, transaction: &mut Transaction) {
        let mut files = sealed_files(&self.home);
        if !files.is_empty() {
            needed(transaction.state().core.book()).for_each(|id| _ = files.remove(&id));
        }
        let recall = |id: &BlobId| transaction.recall_tagged(Hash::of(&id.0));
        if files.is_empty() || files.keys().try_for_each(recall).is_err() {
            return;
        }
        for (_, entry) in transaction.state().core.book().jobs() {
            let Some((inputs, _)) = entry.inputs() else { continue };
            // A segment that was sealed again since then is for a request that is yet to arrive.
            let made = Duration::from_millis(entry.made_ms.unwrap_or_default()) + CLOCK_SLACK;
            let is_own = |id: &BlobId| {
                files.get(id).is_some_and(|&at| inputs.blob().is_some() || at <= made)
            };
            self.spool.spent().extend(inputs.blob_ids().into_iter().filter(is_own));
        }
    }

    /// Finds inputs that were left by a crash, once no request that is yet to arrive can want them.
    pub(super) fn find_old_inputs(&self) {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let is_old = |at: Duration| at + Duration::from_millis(2 * MAX_LIFETIME_MS) < now;
        let old = sealed_files(&self.home).into_iter().filter(|it| is_old(it.1));
        self.spool.spent().extend(old.map(|it| it.0));
    }
}

/// The jobs are saved, so the book now speaks for their inputs.
pub fn settle(claim: &Claim, book: &Book, jobs: &[JobId]) {
    let inputs = jobs.iter().filter_map(|&job| needed_by(book.job(job)?));
    claim.settle(inputs.flat_map(Payload::blob_ids));
}

fn needed_by(entry: &Entry) -> Option<&Payload> {
    entry.inputs().filter(|it| it.1 == InputUse::Needed).map(|it| it.0)
}

fn needed(book: &Book) -> impl Iterator<Item = BlobId> {
    book.jobs().into_iter().filter_map(|(_, entry)| needed_by(entry)).flat_map(Payload::blob_ids)
}

/// Each with when it was written, since 1970.
fn sealed_files(home: &Home) -> BTreeMap<BlobId, Duration> {
    let describe = |file: fs::DirEntry| {
        let id = file.file_name().to_str()?.parse().ok()?;
        Some((id, file.metadata().ok()?.modified().ok()?.duration_since(UNIX_EPOCH).ok()?))
    };
    fs::read_dir(home.spool_dir()).into_iter().flatten().flatten().filter_map(describe).collect()
}
