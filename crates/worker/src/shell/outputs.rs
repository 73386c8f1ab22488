//! Does the state machine's disk operations on jobs' output, each on a thread.

use super::Event;
use crate::{
    blobs::{
        BlobStore, Call, JobOutput, JobSegments, RealFiles, SegmentOp, Survey, Trust, Worked,
        has_holes_of_tree, opened_blobs, remove_tables,
    },
    kept,
    machine::{DiskOp, Disposable, OutputDisk},
};
use anyhow::Context;
use sealrun_archive::{Inline, LiveFolder};
use sealrun_protocol::{
    BlobId, JobId, SessionId,
    job::{Blob, Payload},
    limits::BATCH_BYTES,
    message::Stream,
};
use sealrun_runner::{Output, Runner};
use sealrun_storage::{on_disk, on_thread};
use sealrun_transfer::segment::Sealer;
use std::{
    collections::{HashMap, HashSet},
    io,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinHandle,
    time::{Instant, timeout, timeout_at},
};

/// Of each sort. Small results have their own limit, and never wait for large ones.
const OPS_AT_ONCE: usize = 4;
const SWEEP_AT_ONCE: usize = 64;
/// What could not be swept is tried again after the first, and then ever less often.
const SWEEP_AGAIN: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];

pub(super) struct Outputs {
    folders: Folders,
    open: HashMap<JobId, Arc<JobOutput>>,
    segments: HashMap<JobId, Arc<JobSegments>>,
    /// The committed blobs to which an earlier run gave its folders' blocks.
    inherited: Vec<(JobId, Blob)>,
    /// For small results, large ones, and running tasks.
    permits: [Arc<Semaphore>; 3],
    events: mpsc::UnboundedSender<Event>,
    /// It holds one item for each folder that is still on disk.
    to_sweep: mpsc::UnboundedSender<Sweep>,
    /// Deleting a large result takes long enough to hold up other jobs.
    sweeper: JoinHandle<()>,
}

#[derive(Clone)]
struct Folders {
    dir: PathBuf,
    runner: Runner,
    store: BlobStore,
}

enum Sweep {
    Discard(Disposable, Option<Arc<JobOutput>>),
    Rescue(JobId, Sealer),
    Tables(JobId, Option<Arc<JobSegments>>),
}

impl Outputs {
    pub fn start(
        dir: PathBuf,
        runner: Runner,
        store: BlobStore,
        events: mpsc::UnboundedSender<Event>,
    ) -> Self {
        let folders = Folders { dir, runner, store };
        let (to_sweep, waiting) = mpsc::unbounded_channel();
        let sweeper = tokio::spawn(folders.clone().keep_sweeping(waiting));
        let permits = [(); 3].map(|()| Semaphore::new(OPS_AT_ONCE).into());
        Self {
            folders,
            open: HashMap::new(),
            segments: HashMap::new(),
            inherited: Vec::new(),
            permits,
            events,
            to_sweep,
            sweeper,
        }
    }

    pub fn perform(&mut self, job: JobId, folder: Option<PathBuf>, op: DiskOp) {
        let output =
            self.open.entry(job).or_insert_with(|| self.folders.output(job, folder).into());
        let (output, events) = (output.clone(), self.events.clone());
        let permits = self.permits[usize::from(output.is_large())].clone();
        let segments = self.segments.get(&job).cloned();
        tokio::spawn(async move {
            let _permit = permits.acquire().await;
            let work = move || {
                segments.inspect(|it| it.forget_looks());
                _ = events.send(Event::Tried(job, op.perform(&*output).into()));
            };
            on_thread(work).await;
        });
    }

    pub fn work_on_segments(&mut self, job: JobId, sealer: Sealer, op: SegmentOp) {
        let new = || JobSegments::new(self.folders.store.shelf().clone(), job, sealer).into();
        let segments = self.segments.entry(job).or_insert_with(new).clone();
        let surveyed = self.open.get(&job).and_then(|output| output.last_survey());
        let is_resumed = matches!(op, SegmentOp::Resume(_));
        let permits = self.permits[if surveyed.is_some() || is_resumed { 1 } else { 2 }].clone();
        let (folders, events) = (self.folders.clone(), self.events.clone());
        let work = move || {
            let worked = match is_resumed.then(|| folders.folder(job)) {
                Some(Ok(Some(folder))) => segments.perform(op, &mut RealFiles::unlisted(folder)),
                Some(other) => Worked::Resumed(other.map(|_| false)),
                None => {
                    let live = folders.runner.live_folders(job);
                    let live = live.and_then(|(out, logs)| LiveFolder::open(&out, &logs).ok());
                    segments.perform(op, &mut RealFiles::new(live.map(Arc::new), surveyed))
                }
            };
            _ = events.send(Event::Worked(job, worked.into()));
        };
        tokio::spawn(async move {
            let _permit = permits.acquire().await;
            on_thread(work).await;
        });
    }

    pub fn close_segments(&mut self, job: JobId) {
        _ = self.to_sweep.send(Sweep::Tables(job, self.segments.remove(&job)));
    }

    /// Says nothing if the blob lacks that part so far.
    pub fn read_log(&self, to: SessionId, at: (JobId, Stream, u64), blob: Blob) {
        let (output, events) = (self.folders.output(at.0, None), self.events.clone());
        tokio::spawn(on_disk(move || {
            let bytes = output.read_log(&blob, at.1, at.2, BATCH_BYTES as u64)?;
            events.send(Event::Log(to, at, bytes)).ok()
        }));
    }

    /// Leaves out a job whose files cannot be counted.
    pub fn measure(&self, jobs: Vec<JobId>) {
        let (runner, events) = (self.folders.runner.clone(), self.events.clone());
        let measure = move |job| Some((job, runner.written_bytes(job).ok()?));
        tokio::spawn(on_thread(move || {
            _ = events.send(Event::Measured(jobs.into_iter().filter_map(measure).collect()));
        }));
    }

    pub fn discard(&mut self, proof: Disposable) {
        let output = self.open.remove(&proof.job());
        _ = self.to_sweep.send(Sweep::Discard(proof, output));
    }

    /// A blob that cannot be written back stays, since the blob store now has it in hand.
    pub fn restore_strays(&mut self, live: &HashSet<BlobId>) -> anyhow::Result<()> {
        let opened =
            opened_blobs(self.folders.store.shelf()).context("cannot read the folder `blobs`")?;
        let strays: Vec<_>;
        (self.inherited, strays) =
            opened.into_iter().partition(|(_, blob)| live.contains(&blob.id));
        for (job, blob) in strays {
            let folder = self.folders.folder(job)?;
            match self.folders.restore(job, folder, &blob) {
                Ok(()) => self.folders.store.call(Call::Forget(blob.id)),
                Err(error) => {
                    self.folders.store.call(Call::Park(blob.id));
                    tracing::warn!(%job, %error, "cannot restore its output until the next start")
                }
            }
        }
        Ok(())
    }

    pub fn has_holes_of_tree(&self, job: JobId) -> bool {
        matches!(self.folders.folder(job), Ok(Some(it)) if has_holes_of_tree(&it).is_ok_and(|it| it))
    }

    pub fn rescue_later(&mut self, job: JobId, sealer: Sealer) {
        self.segments.remove(&job);
        _ = self.to_sweep.send(Sweep::Rescue(job, sealer));
    }

    /// Its holes are filled first, or they would pass for what its task wrote.
    pub fn rescue_now(&self, job: JobId, sealer: Sealer, live: &HashSet<BlobId>) {
        let restore =
            |(_, blob): &(JobId, Blob)| self.folders.restore(job, self.folders.folder(job)?, blob);
        match self.inherited.iter().filter(|(id, _)| *id == job).try_for_each(restore) {
            // After an error the folder stays where it is, for the next start.
            Ok(()) => _ = self.folders.rescue(job, sealer, |blob| live.contains(&blob)),
            Err(error) => {
                tracing::warn!(%job, %error, "cannot restore its output until the next start")
            }
        }
    }

    /// What is not gone in time, perhaps because no thread can start, goes at the next start.
    pub async fn finish(self, patience: Duration) {
        drop(self.to_sweep);
        let _ = timeout(patience, self.sweeper).await;
    }
}

impl Folders {
    async fn keep_sweeping(self, mut waiting: mpsc::UnboundedReceiver<Sweep>) {
        let (mut failed, mut pause, mut retry_at) = (Vec::new(), SWEEP_AGAIN[0], Instant::now());
        loop {
            let mut batch = Vec::new();
            let more = waiting.recv_many(&mut batch, SWEEP_AT_ONCE);
            let is_closed = match failed.is_empty() {
                true => more.await == 0,
                false => timeout_at(retry_at, more).await == Ok(0),
            };
            let is_due = failed.is_empty() || retry_at <= Instant::now();
            if is_due || is_closed {
                pause =
                    if failed.is_empty() { SWEEP_AGAIN[0] } else { SWEEP_AGAIN[1].min(pause * 2) };
                batch.append(&mut failed);
            }
            let this = self.clone();
            let sweep = move || Vec::from_iter(batch.into_iter().filter(|it| !this.sweep(it)));
            failed.extend(on_thread(sweep).await);
            if is_closed {
                return;
            } else if is_due {
                retry_at = Instant::now() + pause;
            }
        }
    }

    /// Returns false after a fault that may pass.
    fn sweep(&self, item: &Sweep) -> bool {
        match item {
            Sweep::Discard(proof, output) => {
                output.iter().for_each(|output| output.close());
                self.discard(proof.job()).is_ok()
            }
            Sweep::Rescue(job, sealer) => match self.rescue(*job, sealer.clone(), |_| true) {
                Ok(()) => true,
                Err(error) => error
                    .chain()
                    .find_map(|it| it.downcast_ref())
                    .is_none_or(sealrun_runner::is_lasting),
            },
            // Freeing what is known of a million chunks takes a while too.
            Sweep::Tables(job, _segments) => {
                remove_tables(self.store.shelf(), *job);
                true
            }
        }
    }

    fn discard(&self, job: JobId) -> io::Result<()> {
        let warn = |error: &io::Error| tracing::warn!(%job, %error, "cannot yet delete its folder");
        self.runner.discard(job).inspect_err(warn)
    }

    fn output(&self, job: JobId, folder: Option<PathBuf>) -> JobOutput {
        let usual = kept::path(&self.dir, job);
        // An earlier release may have set it aside in the worker's folder.
        let keep_in = self.runner.place_to_keep().filter(|_| folder.is_some() || !usual.exists());
        let aside = keep_in.map_or(usual, |place| place.join(job.to_string()));
        JobOutput::new(self.store.shelf().clone(), job, folder, aside)
    }

    fn restore(&self, job: JobId, folder: Option<PathBuf>, blob: &Blob) -> anyhow::Result<()> {
        let is_spent = self.output(job, folder).restore(blob, Trust::Blob)?;
        anyhow::ensure!(is_spent, "a part of its sealed copy cannot be read");
        Ok(())
    }

    fn folder(&self, job: JobId) -> io::Result<Option<PathBuf>> {
        Ok(match self.runner.try_salvage(job)? {
            Output::Folder(folder) => Some(folder),
            Output::Memory { .. } | Output::Packed(_) => None,
        })
    }

    fn rescue(
        &self,
        job: JobId,
        sealer: Sealer,
        is_needed: impl Fn(BlobId) -> bool,
    ) -> anyhow::Result<()> {
        self.set_any_output_aside(job, sealer, is_needed)
            .inspect_err(|error| tracing::warn!(%job, %error, "cannot set its output aside"))?;
        let discarded = self.discard(job);
        remove_tables(self.store.shelf(), job);
        Ok(discarded?)
    }

    fn set_any_output_aside(
        &self,
        job: JobId,
        sealer: Sealer,
        is_needed: impl Fn(BlobId) -> bool,
    ) -> anyhow::Result<()> {
        let Some(folder) = self.folder(job)? else { return Ok(()) };
        let segments = JobSegments::new(self.store.shelf().clone(), job, sealer);
        segments.write_back(&mut RealFiles::unlisted(folder.clone()), is_needed)?;
        let output = self.output(job, Some(folder));
        let is_empty =
            |it: Inline| it.stdout.is_empty() && it.stderr.is_empty() && it.files.is_empty();
        match output.survey(u64::MAX)? {
            Some(Survey { inline: Some(Payload::Inline(bytes)), note: None, .. })
                if Inline::read(&bytes).is_ok_and(is_empty) => {}
            _ => {
                output.set_aside()?;
                tracing::warn!(%job, "no result is known to hold its output; see `sealrun worker kept`");
            }
        }
        Ok(())
    }
}
