//! Jobs with real files, in a scratch folder that no power cut touches. The production code packs,
//! seals and unpacks them, and their blobs lie on the fake disks.

use super::{Who, World};
use crate::{Promise, tree::Tree};
use sealrun_archive::{LiveFolder, Source, hash_chunk, pages};
use sealrun_protocol::{
    BlobId, Hash, JobId, Secret,
    blob::{Shape, id_of},
    job::{Blob, Payload},
    message::Stream,
};
use sealrun_transfer::{answer::ReadPieces, pack, pieces::Piece};
use sealrun_worker::{
    blobs::{self, Call, JobOutput, LARGE_BYTES, Shelf, Trust, opened_blobs},
    machine::{DiskOp, OutputDisk, Tried},
};
use std::{
    collections::{BTreeMap, HashSet},
    fs,
    ops::Range,
    path::PathBuf,
    sync::Arc,
};
use tempfile::TempDir;

pub struct RealFiles {
    scratch: TempDir,
    pub plans: BTreeMap<JobId, Plan>,
    pub spools: BTreeMap<BlobId, Arc<dyn ReadPieces>>,
    /// What clients have downloaded, as it came.
    pub downloaded: BTreeMap<BlobId, Vec<Piece>>,
    /// By the worker's process and the job.
    open: BTreeMap<(u64, JobId), JobOutput>,
}

/// What a task must find, and what it leaves.
#[derive(Clone)]
pub struct Plan {
    pub inputs: Tree,
    pub stdout: Vec<u8>,
    pub outputs: Tree,
}

impl RealFiles {
    /// In memory if it can be, since the product syncs whole file systems.
    pub fn new() -> Self {
        let scratch = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new());
        let (plans, spools, downloaded, open) = Default::default();
        Self { scratch: scratch.expect("a scratch folder"), plans, spools, downloaded, open }
    }

    pub fn path(&self, kind: &str, name: impl ToString) -> PathBuf {
        self.scratch.path().join(kind).join(name.to_string())
    }

    /// What an untouched folder makes.
    pub(super) fn payload(&self, job: JobId) -> Option<Payload> {
        let source = Source::survey(&self.path("jobs", job), u64::MAX).ok()?;
        let (len, key) = (source.manifest.len(), Secret([0; 32]));
        let read = |bytes: &mut [u8], at| source.read_at(bytes, at);
        pack::inline(len, &read).ok()?.or_else(|| {
            let hash = |chunk| hash_chunk(Shape { len }, chunk, read).ok();
            let chunks = (0..Shape { len }.chunks()).map(hash).collect::<Option<_>>()?;
            Some(Payload::Blob(Blob { id: id_of(&key), key, len, chunks }))
        })
    }

    /// The same as a tree, if it is large enough for one.
    pub(super) fn tree_content(&self, job: JobId) -> Option<Hash> {
        let source = Source::survey(&self.path("jobs", job), u64::MAX).ok();
        let source = source.filter(|it| it.manifest.len() > LARGE_BYTES)?;
        let hash = |span: Range<u64>| {
            let mut bytes = vec![0; (span.end - span.start) as usize];
            source.read_at(&mut bytes, span.start).expect("nothing changes them");
            Hash::of(&bytes)
        };
        Some(pages::content(&source.manifest, source.manifest.chunks().map(hash)))
    }

    /// As this process of the worker sees them.
    pub(super) fn of(&self, process: u64, job: JobId) -> blobs::RealFiles {
        let folder = self.path("jobs", job);
        let surveyed = self.open.get(&(process, job)).and_then(JobOutput::last_survey);
        blobs::RealFiles::new(LiveFolder::open(&folder, &folder).ok().map(Arc::new), surveyed)
    }

    fn output(&self, job: JobId, shelf: &Shelf) -> JobOutput {
        JobOutput::new(shelf.clone(), job, Some(self.path("jobs", job)), self.path("kept", job))
    }
}

impl World {
    /// Returns whether the job is one of these.
    pub(super) fn run_real_task(&mut self, job: JobId) -> bool {
        let Some((files, plan)) =
            self.files.as_ref().and_then(|it| Some((it, it.plans.get(&job)?)))
        else {
            return false;
        };
        if Tree::read(&files.path("inputs", job).join("reads/sample")).ok().as_ref()
            != Some(&plan.inputs)
        {
            self.checker.fail(Promise::P5, format!("job {job:?} ran with other inputs"));
        }
        let folder = files.path("jobs", job);
        let written = plan.outputs.write(&folder.join("out"));
        written
            .and_then(|()| fs::write(folder.join("stdout"), &plan.stdout))
            .expect("room for files");
        true
    }

    pub(super) fn perform_on_real_files(
        &mut self,
        copy: usize,
        job: JobId,
        op: DiskOp,
    ) -> Result<Tried, Box<DiskOp>> {
        let (process, shelf) = (self[Who::Copy(copy)].process, self.shelf(copy));
        let Some(files) = self.files.as_mut().filter(|it| it.plans.contains_key(&job)) else {
            return Err(op.into());
        };
        let new = files.output(job, &shelf);
        Ok(op.perform(files.open.entry((process, job)).or_insert(new)))
    }

    pub(super) fn discard_real_files(&mut self, copy: usize, job: JobId) {
        let process = self[Who::Copy(copy)].process;
        let Some(files) = &mut self.files else { return };
        files.open.remove(&(process, job)).inspect(JobOutput::close);
        let _ = fs::remove_dir_all(files.path("jobs", job));
    }

    pub(super) fn rescue_real_files(&mut self, copy: usize, job: JobId) {
        let shelf = self.shelf(copy);
        let _ = self.files.as_ref().map(|files| files.output(job, &shelf).set_aside());
    }

    pub(super) fn restore_real_strays(&mut self, copy: usize, live: &HashSet<BlobId>) {
        let shelf = self.shelf(copy);
        let Some(files) = &self.files else { return };
        let mut strays = opened_blobs(&shelf).unwrap_or_default();
        strays.retain(|(job, blob)| {
            !live.contains(&blob.id)
                && files
                    .output(*job, &shelf)
                    .restore(blob, Trust::Blob)
                    .is_ok_and(|is_spent| is_spent)
        });
        strays.into_iter().for_each(|(_, blob)| self.call_store(copy, Call::Forget(blob.id)));
    }

    /// A log that is read from a blob that is still being sealed must be the task's own bytes.
    pub(super) fn check_real_log(&mut self, copy: usize, job: JobId, blob: &Blob) {
        let (shelf, offset) = (self.shelf(copy), self.dice.below(3000));
        let Some((files, plan)) =
            self.files.as_ref().and_then(|it| Some((it, it.plans.get(&job)?)))
        else {
            return;
        };
        let read = files.output(job, &shelf).read_log(
            blob,
            Stream::Stdout,
            offset as u64,
            u64::from(u32::MAX),
        );
        if read.is_some_and(|read| read != plan.stdout.get(offset..).unwrap_or_default()) {
            self.checker.fail(Promise::Truth, format!("job {job:?} has a log that it never wrote"));
        }
    }

    fn shelf(&mut self, copy: usize) -> Shelf {
        self.process(copy).expect("only a running worker acts").store.shelf.clone()
    }
}
