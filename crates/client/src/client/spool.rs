//! Sealed inputs on this machine's disk: making them and deleting them.
//!
//! Each request has a folder with a file for each segment. Requests that share a segment share its
//! file by a hard link, so none needs to know of another. A request with one blob has just a file.

use super::store::Transaction;
use crate::{
    Home, Result,
    core::{Book, Draft, Entry, InputUse, SpoolId},
    error::At,
    transfers::packing::{self, Packed},
};
use sealrun_archive::Inputs;
use sealrun_protocol::{
    Address, BlobId, Hash, JobId, Rng,
    blob::{Shape, runs},
    job::Blob,
    limits::MAX_LIFETIME_MS,
};
use sealrun_storage::{folder::RealFolder, os};
use sealrun_transfer::{
    piece_file::{Access, PieceFile},
    segment::Sealer,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::ErrorKind,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

/// The extension of a file that is locked while the spool of its name is being sealed.
const SCRATCH: &str = "part";

/// Sealed inputs, which are deleted unless a saved request claims them.
pub struct Spool {
    pub id: SpoolId,
    /// `None` once it is claimed.
    path: Option<PathBuf>,
}

impl Drop for Spool {
    fn drop(&mut self) {
        self.path.iter().for_each(|path| remove(path));
    }
}

pub fn file_of(home: &Home, spool: SpoolId, blob: BlobId) -> PathBuf {
    let path = home.spool(spool);
    if spool.0 == blob { path } else { path.join(blob.to_string()) }
}

pub fn remove(path: &Path) {
    let _ = fs::remove_file(path).or_else(|_| fs::remove_dir_all(path));
}

pub fn keep_claimed(transaction: &Transaction, jobs: &[JobId], mut spools: Vec<Spool>) {
    let core = &transaction.state().core;
    let claimed = BTreeSet::from_iter(jobs.iter().filter_map(|job| core.book().job(*job)?.spool()));
    spools.iter_mut().filter(|it| claimed.contains(&it.id)).for_each(|it| it.path = None);
}

/// The inputs that requests with the draft's key or intent have yet to send.
pub fn awaited(transaction: &mut Transaction, draft: &Draft) -> Result<Vec<(SpoolId, Blob)>> {
    draft.tags().try_for_each(|tag| transaction.recall_tagged(tag))?;
    let state = transaction.state();
    let book = state.core.book();
    let keyed = draft.key.iter().flat_map(|key| book.keyed(draft.worker, key));
    let jobs = keyed.chain(draft.intent.into_iter().flat_map(|intent| book.tagged(intent)));
    let inputs = jobs.filter_map(|(_, it)| it.spool().zip(it.inputs()));
    let needed = inputs.filter(|(_, (_, fate))| *fate == InputUse::Needed);
    Ok(needed
        .flat_map(|(spool, (all, _))| all.blobs().into_iter().map(move |it| (spool, it)))
        .collect())
}

/// Whether sealed inputs are gone or damaged. It reads them all, so the outbox should not be held.
pub fn is_unusable(home: &Home, spool: SpoolId, blob: &Blob) -> bool {
    let file = match PieceFile::open(&file_of(home, spool, blob.id), blob.id) {
        Ok(file) => file,
        Err(error) => return error.kind() == ErrorKind::NotFound,
    };
    let is_bad = |run: Range<u32>| {
        !file.read(run.clone(), Access::Direct).is_ok_and(|found| found.len() == run.len())
    };
    runs(0..Shape { len: blob.len }.pieces()).any(is_bad)
}

/// Lets the draft take over from requests with its key whose inputs can no longer be sent.
pub fn note_losses(
    transaction: &mut Transaction,
    draft: &Draft,
    unusable: &[SpoolId],
) -> Result<()> {
    let Some(key) = &draft.key else { return Ok(()) };
    transaction.recall_key(draft.worker, key)?;
    let core = &mut transaction.state().core;
    let is_lost = |(_, entry): &(JobId, &Entry)| match entry.inputs().zip(entry.spool()) {
        Some(((_, InputUse::Needed), spool)) => unusable.contains(&spool),
        _ => false,
    };
    let lost = Vec::from_iter(core.book().keyed(draft.worker, key).filter(is_lost).map(|it| it.0));
    lost.into_iter().for_each(|job| core.note_lost_inputs(job));
    Ok(())
}

pub fn pack(home: &Home, worker: Address, inputs: &Inputs) -> Result<(Packed, Option<Spool>)> {
    if let Some(packed) = packing::inline(inputs)? {
        return Ok((packed, None));
    }
    let (dir, id) = (home.spool_dir(), SpoolId(BlobId(Rng::system().bytes())));
    sealrun_storage::create_private_dir(&dir).at(&dir)?;
    let (others, path) = (sweep_scratch(&dir), home.spool(id));
    let scratch = path.with_extension(SCRATCH);
    let _marker = Spool { id, path: Some(scratch.clone()) };
    let lock = File::create_new(&scratch).at(&scratch)?;
    // Where files cannot be locked, none is swept either.
    let _ = os::try_lock(&lock);
    lock.set_len(1).at(&scratch)?;
    let spool = Spool { id, path: Some(path.clone()) };
    fs::create_dir(&path).at(&path)?;
    let sealer = Sealer::for_inputs(&home.identity(), worker);
    let packed = packing::seal(inputs, &sealer, &*RealFolder::at(path), &others)?;
    // If it stayed, the next sweep would delete the inputs of a saved request.
    fs::remove_file(&scratch).at(&scratch)?;
    sealrun_storage::sync_dir(&dir).at(&dir)?;
    Ok((packed, Some(spool)))
}

/// Deletes what was being sealed when its process ended, and returns the spools that are complete.
fn sweep_scratch(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|file| file.path());
    let (scratch, mut spools): (Vec<_>, Vec<_>) =
        paths.partition(|it| it.extension().is_some_and(|end| end == SCRATCH));
    spools.retain(|path| !scratch.contains(&path.with_extension(SCRATCH)));
    // An empty file may not be locked yet.
    for path in scratch.iter().filter(|path| path.metadata().is_ok_and(|file| file.len() > 0)) {
        // File servers lock only what is open for writing. A spool's maker deletes it, and then unlocks it.
        if let Ok(lock) = File::options().write(true).open(path)
            && os::try_lock(&lock).is_ok()
            && path.exists()
        {
            remove(&path.with_extension(""));
            remove(path);
        }
    }
    spools
}

/// Deletes inputs that their worker has no more use for, which a synchroniser may have brought back.
pub fn sweep_done(home: &Home, transaction: &mut Transaction) {
    let files = fs::read_dir(home.spool_dir()).into_iter().flatten().flatten();
    let files = Vec::from_iter(files.filter_map(|it| it.file_name().to_str()?.parse().ok()));
    let recall = |blob: &BlobId| transaction.recall_tagged(Hash::of(&blob.0));
    if files.is_empty() || files.iter().try_for_each(recall).is_err() {
        return;
    }
    let mut is_done = BTreeMap::new();
    for (_, entry) in transaction.state().core.book().jobs() {
        let Some((spool, (_, fate))) = entry.spool().zip(entry.inputs()) else { continue };
        *is_done.entry(spool.0).or_insert(true) &= fate == InputUse::Done;
    }
    for blob in files.into_iter().filter(|blob| is_done.get(blob) == Some(&true)) {
        remove(&home.spool(SpoolId(blob)));
    }
}

/// Deletes inputs that were left by a crash, once no request can still want them.
pub fn sweep(home: &Home, book: &Book) {
    let is_needed = |entry: &&Entry| matches!(entry.inputs(), Some((_, InputUse::Needed)));
    let needed = book.jobs().into_iter().map(|(_, entry)| entry).filter(is_needed);
    let needed = BTreeSet::from_iter(needed.filter_map(|entry| Some(home.spool(entry.spool()?))));
    let too_old = Duration::from_millis(2 * MAX_LIFETIME_MS);
    for file in fs::read_dir(home.spool_dir()).into_iter().flatten().flatten() {
        let age = file.metadata().and_then(|facts| facts.modified()).map(|at| at.elapsed());
        if matches!(age, Ok(Ok(age)) if age > too_old) && !needed.contains(&file.path()) {
            remove(&file.path());
        }
    }
}
