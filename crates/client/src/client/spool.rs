//! Sealed inputs on this machine's disk: making them, reusing them and deleting them.

use super::store::Transaction;
use crate::{
    Home, Result,
    core::{Book, Draft, Entry, InputUse, key_tag},
    error::At,
    transfers::packing,
};
use sealrun_archive::Inputs;
use sealrun_protocol::{
    BlobId, Hash, JobId, Rng,
    blob::Shape,
    job::{Blob, Payload},
    limits::{MAX_INLINE_BYTES, MAX_LIFETIME_MS},
};
use sealrun_storage::os;
use sealrun_transfer::piece_file::{Access, PieceFile};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::ErrorKind,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

/// Spares give way to new inputs that would leave less than this of the disk.
const SPARE_MARGIN_BYTES: u64 = 1 << 30;
/// The extension of inputs that are still being sealed.
const SCRATCH: &str = "part";

/// Sealed inputs, which are deleted unless a saved request claims them.
pub struct Spool {
    /// `None` once it is claimed.
    path: Option<PathBuf>,
    /// Keeps other submissions from a file that is being sealed, or from a spare until the request
    /// that reuses it is saved.
    _lock: Option<File>,
}

/// The sealed inputs of a request that expired. The worker may still have part or all of them.
pub struct Spare(Blob, Spool);

impl Spool {
    /// `None` if it is gone, or another submission has it.
    fn take(path: PathBuf) -> Option<Self> {
        // File servers lock only what is open for writing.
        let lock = File::options().write(true).open(&path).ok()?;
        os::try_lock(&lock).ok().map(|()| Self { path: Some(path), _lock: Some(lock) })
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        if let Some(path) = &self.path {
            let _ = fs::remove_file(path);
        }
    }
}

pub fn keep_claimed(transaction: &Transaction, jobs: &[JobId], mut spools: Vec<Spool>) {
    let core = &transaction.state().core;
    let requests = jobs.iter().filter_map(|job| core.book().job(*job)?.request.as_ref());
    let claimed: BTreeSet<_> =
        requests.filter_map(|(request, _)| Some(request.inputs.as_ref()?.blob()?.id)).collect();
    let is_claimed = |path: &mut PathBuf| {
        let id = path.file_name().and_then(|name| name.to_str()?.parse().ok());
        id.is_some_and(|id: BlobId| claimed.contains(&id))
    };
    spools.iter_mut().for_each(|spool| drop(spool.path.take_if(is_claimed)));
}

/// The inputs that requests with the draft's key or intent have yet to send.
pub fn awaited(transaction: &mut Transaction, draft: &Draft) -> Result<Vec<Blob>> {
    draft.tags().try_for_each(|tag| transaction.recall_tagged(tag))?;
    let state = transaction.state();
    let book = state.core.book();
    let keyed = draft.key.iter().flat_map(|key| book.keyed(draft.worker, key));
    let jobs = keyed.chain(draft.intent.into_iter().flat_map(|intent| book.tagged(intent)));
    let inputs = jobs.filter_map(|(_, it)| it.inputs());
    Ok(inputs.filter(|it| it.1 == InputUse::Needed).map(|(blob, _)| blob.clone()).collect())
}

/// Whether sealed inputs are gone or damaged. It reads them all, so the outbox should not be held.
pub fn is_unusable(home: &Home, blob: &Blob) -> bool {
    let file = match PieceFile::open(&home.spool(blob.id), blob.id) {
        Ok(file) => file,
        Err(error) => return error.kind() == ErrorKind::NotFound,
    };
    let is_bad = |run: Range<u32>| {
        !file.read(run.clone(), Access::Direct).is_ok_and(|found| found.len() == run.len())
    };
    Shape::of(blob).is_ok_and(|it| (0..it.chunks()).map(|chunk| it.pieces_of(chunk)).any(is_bad))
}

/// Lets the draft take over from requests with its key whose inputs can no longer be sent.
pub fn note_losses(
    transaction: &mut Transaction,
    draft: &Draft,
    unusable: &[BlobId],
) -> Result<()> {
    let Some(key) = &draft.key else { return Ok(()) };
    transaction.recall_key(draft.worker, key)?;
    let core = &mut transaction.state().core;
    let is_lost = |(_, entry): &(JobId, &Entry)| match entry.inputs() {
        Some((blob, InputUse::Needed)) => unusable.contains(&blob.id),
        _ => false,
    };
    let lost = Vec::from_iter(core.book().keyed(draft.worker, key).filter(is_lost).map(|it| it.0));
    lost.into_iter().for_each(|job| core.note_lost_inputs(job));
    Ok(())
}

/// What an earlier try at the same job left. If room for `bytes` is short, other spares are deleted.
pub fn take_spare(
    transaction: &mut Transaction,
    home: &Home,
    draft: &Draft,
    bytes: u64,
) -> Result<Option<Spare>> {
    let tag = draft.key.as_ref().map(|key| key_tag(draft.worker, key));
    tag.into_iter().try_for_each(|tag| transaction.recall_tagged(tag))?;
    let state = transaction.state();
    let book = state.core.book();
    let is_same_job = |(_, entry): &(JobId, &Entry)| {
        entry.request.as_ref().is_some_and(|(earlier, _)| {
            (earlier.worker, &earlier.key) == (draft.worker, &draft.key)
                && (tag.is_some()
                    || (&earlier.action, &earlier.params) == (&draft.action, &draft.params))
        })
    };
    let known = tag.map_or_else(|| book.jobs(), |tag| book.tagged(tag).collect());
    let own = spares(home, known.into_iter().filter(is_same_job)).next();
    let is_short = || {
        sealrun_storage::free_bytes(home.dir()).is_ok_and(|free| free < bytes + SPARE_MARGIN_BYTES)
    };
    if own.is_none() && is_short() {
        let mut others = spares(home, book.jobs().into_iter());
        while let Some(spare) = is_short().then(|| others.next()).flatten() {
            drop(spare);
        }
    }
    Ok(own)
}

/// Locks, one at a time, the spools that only expired requests among these jobs name. Requests that
/// share a spool also share their key, or else their work.
fn spares<'a>(
    home: &'a Home,
    jobs: impl Iterator<Item = (JobId, &'a Entry)>,
) -> impl Iterator<Item = Spare> {
    let mut unused = BTreeMap::new();
    for (_, entry) in jobs {
        let Some((blob, fate)) = entry.inputs() else { continue };
        unused.entry(blob.id).or_insert(Some(blob)).take_if(|_| fate != InputUse::Spare);
    }
    let take = |blob: &Blob| Some(Spare(blob.clone(), Spool::take(home.spool(blob.id))?));
    unused.into_values().flatten().filter_map(take)
}

/// A spare is used as it is or deleted, so its key never seals anything else.
pub fn pack(
    home: &Home,
    inputs: &Inputs,
    spare: Option<Spare>,
) -> Result<(Payload, Option<Spool>)> {
    if let Some(Spare(blob, spool)) = spare
        && packing::are_in(inputs, &blob, &home.spool(blob.id))?
    {
        return Ok((Payload::Blob(blob), Some(spool)));
    }
    let dir = home.spool_dir();
    sealrun_storage::create_private_dir(&dir).at(&dir)?;
    let scratch = home.spool(BlobId(Rng::system().bytes())).with_extension(SCRATCH);
    if inputs.bytes()? <= MAX_INLINE_BYTES as u64 {
        return Ok((packing::pack(inputs, &scratch)?, None));
    }
    sweep_scratch(&dir);
    let lock = File::create_new(&scratch).at(&scratch)?;
    // Where files cannot be locked, none is swept either.
    let _ = os::try_lock(&lock);
    let _scratch = Spool { path: Some(scratch.clone()), _lock: Some(lock) };
    let payload = packing::pack(inputs, &scratch)?;
    let path = home.spool(payload.blob().expect("it is too large to be inline").id);
    os::rename(&scratch, &path).at(&path)?;
    let spool = Spool { path: Some(path), _lock: None };
    sealrun_storage::sync_dir(&dir).at(&dir)?;
    Ok((payload, Some(spool)))
}

/// Deletes what was being sealed when its process ended. A new file may not be locked yet.
fn sweep_scratch(dir: &Path) {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|file| file.path());
    for path in paths.filter(|path| path.extension().is_some_and(|end| end == SCRATCH)) {
        if path.metadata().is_ok_and(|file| file.len() > 0) {
            drop(Spool::take(path));
        }
    }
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
    for (blob, fate) in transaction.state().core.book().jobs().iter().filter_map(|it| it.1.inputs())
    {
        *is_done.entry(blob.id).or_insert(true) &= fate == InputUse::Done;
    }
    for blob in files.into_iter().filter(|blob| is_done.get(blob) == Some(&true)) {
        let _ = fs::remove_file(home.spool(blob));
    }
}

/// Deletes inputs that were left by a crash, once no request can still want them.
pub fn sweep(home: &Home, book: &Book) {
    let inputs = book.jobs().into_iter().filter_map(|(_, entry)| entry.inputs());
    let needed = inputs.filter(|(_, fate)| *fate == InputUse::Needed);
    let needed = BTreeSet::from_iter(needed.map(|(blob, _)| home.spool(blob.id)));
    let too_old = Duration::from_millis(2 * MAX_LIFETIME_MS);
    for file in fs::read_dir(home.spool_dir()).into_iter().flatten().flatten() {
        let age = file.metadata().and_then(|facts| facts.modified()).map(|at| at.elapsed());
        if matches!(age, Ok(Ok(age)) if age > too_old) && !needed.contains(&file.path()) {
            let _ = fs::remove_file(file.path());
        }
    }
}
