//! Turns a stored payload back into files.

use super::{Pick, Unpack};
use futures_util::FutureExt;
use sealrun_archive::{Entry, Error, Filter, Kind, Manifest, Source, Staging};
use sealrun_protocol::{blob::runs, job::Payload, limits::MAX_INLINE_BYTES};
use sealrun_transfer::{
    pack,
    pieces::{Piece, Pieces},
    reading::{Load, Loading, Package, Reading, Saving, Selected},
    server::ReadPieces,
    stored::Stored,
};
use std::{ops::Range, path::Path, sync::Arc};

/// A payload's pieces on this disk.
pub(super) struct Local<'a> {
    package: Arc<Package>,
    /// One file for each blob, or one for all, or none.
    stored: &'a [Arc<Stored>],
    /// Any reader of a result could have sealed its pieces, so a wrong hash proves nothing.
    is_result: bool,
    /// What the listing needed when it could not go on.
    lacking: Option<Pieces>,
}

/// Unpacks a result from a store's folder, which it only reads. Returns false if pieces are missing.
pub fn save_stored(store_dir: &Path, payload: &Payload, dest: &Path) -> Result<bool, Error> {
    let borrow = |id| Arc::new(Stored::borrowed(store_dir.into(), id));
    let stored = Vec::from_iter(payload.blob_ids().into_iter().map(borrow));
    let mut local = Local::new(Package::new(payload.clone(), None)?, &stored, false);
    local.unpack(&Filter::All, dest, |_| true)
}

/// Returns false if a piece is missing or damaged, or unless the listing `is_welcome`. After an
/// error, nothing of them is left.
pub fn unpack_inputs(
    Unpack { payload, pick, dest, .. }: &Unpack,
    stored: &[Arc<Stored>],
    mut is_welcome: impl FnMut(&Manifest) -> bool,
) -> Result<bool, Error> {
    let (listing, filter) = (
        pick.as_ref().and_then(|it| it.listing.clone()),
        pick.as_deref().map_or(Filter::All, Pick::filter),
    );
    let mut attempt = || {
        let package = Package::new(payload.clone(), listing.clone())?;
        Local::new(package, stored, pick.is_some()).unpack(&filter, dest, &mut is_welcome)
    };
    let result = match (attempt(), &filter) {
        // A crash may have spoilt what an earlier try left.
        (Err(Error::Exists(_)), Filter::Inputs(folder, files)) => {
            files.keys().chain([folder]).for_each(|it| _ = std::fs::remove_dir_all(dest.join(it)));
            attempt()
        }
        (result, _) => result,
    };
    result.inspect_err(|_| drop(std::fs::remove_dir_all(dest)))
}

impl<'a> Local<'a> {
    pub fn new(package: Arc<Package>, stored: &'a [Arc<Stored>], is_result: bool) -> Self {
        Self { package, stored, is_result, lacking: None }
    }

    /// Or else the pieces that it must be able to read first.
    pub fn select(&mut self, filter: &Filter) -> Result<Result<Selected, Pieces>, Error> {
        let selected = Selected::read(&self.package.clone(), filter, self).now_or_never();
        match self.lacking.take() {
            Some(pieces) => Ok(Err(pieces)),
            None => selected.expect("it never waits").map(Ok),
        }
    }

    fn unpack(
        &mut self,
        filter: &Filter,
        dest: &Path,
        is_welcome: impl FnOnce(&Manifest) -> bool,
    ) -> Result<bool, Error> {
        let selected = self.select(filter)?.ok().filter(|it| is_welcome(&it.selection.manifest));
        let Some(selected) = selected else { return Ok(false) };
        let mut staging = loop {
            match selected.selection.stage(dest, self.package.payload.content()) {
                Err(Error::Busy(_)) => std::thread::sleep(Staging::BUSY_PAUSE),
                result => break result?,
            }
        };
        // Two syncs for each source would take a large join minutes.
        staging.is_scratch = matches!(filter, Filter::Inputs(..));
        let saving = Saving::new(self.package.clone(), selected, staging)?;
        let wanted = saving.reading.restart();
        Ok(self.feed(&saving.reading, wanted, |pieces| saving.store(pieces))?
            && saving.finish().map(|_| true)?)
    }

    /// Returns false if a piece is missing or damaged.
    fn feed(
        &self,
        reading: &Reading,
        wanted: Pieces,
        store: impl Fn(&[Piece]) -> Result<Vec<u32>, Error> + Sync,
    ) -> Result<bool, Error> {
        let runs = Vec::from_iter(wanted.into_iter().flat_map(runs));
        let threads = (runs.len() / LEAST_RUNS_FOR_A_THREAD).min(THREADS) as u32;
        let fed = pack::each(runs.len(), threads, |at| {
            let run = &runs[at];
            let read = |(stored, first, own): (&Arc<Stored>, u32, _)| {
                stored.read(own).into_iter().map(move |(index, sealed)| (first + index, sealed))
            };
            let pieces = Vec::from_iter(self.locate(run.clone()).flat_map(read));
            if pieces.len() < run.len() {
                return Err(Error::Nowhere);
            }
            match store(&pieces).inspect_err(|_| self.discard(reading.mismatched())) {
                Ok(bad) if bad.is_empty() => return Ok(()),
                Ok(bad) => self.discard(bad.into_iter().map(|index| index..index + 1).collect()),
                Err(Error::Mismatch(_)) if self.is_result => {}
                Err(error) => return Err(error),
            }
            Err(Error::Nowhere)
        });
        match fed {
            Err(Error::Nowhere) => Ok(false),
            fed => fed.map(|_| true),
        }
    }

    fn discard(&self, pieces: Pieces) {
        let found = pieces.into_iter().flat_map(|range| self.locate(range));
        found.for_each(|(stored, _, own)| stored.discard(own));
    }

    /// Each file with some of these pieces, the number of its first piece, and its own numbers.
    fn locate(&self, pieces: Range<u32>) -> impl Iterator<Item = (&Arc<Stored>, u32, Range<u32>)> {
        let sequence = &self.package.sequence;
        sequence.split(pieces).filter_map(move |(blob, own)| {
            let first = sequence.pieces_of(blob).start;
            Some(match self.stored {
                [all] => (all, 0, first + own.start..first + own.end),
                each => (each.get(blob)?, first, own),
            })
        })
    }
}

impl Load for Local<'_> {
    async fn fill(&mut self, loading: &Arc<Loading>, wanted: Pieces) -> Result<(), Error> {
        if self.feed(&loading.reading, wanted.clone(), |pieces| loading.store(pieces))? {
            return Ok(());
        }
        self.lacking = Some(wanted);
        Err(Error::Nowhere)
    }
}

/// Some open pieces while another waits for the disk.
const THREADS: usize = 4;
const LEAST_RUNS_FOR_A_THREAD: usize = 8;
/// What a file system rounds each file and folder up to, as a rule.
const BLOCK_BYTES: u64 = 4096;
/// An empty file or a link has no block, but its name takes room, and on some file systems its inode.
const NAME_BYTES: u64 = 512;

/// What an archive's files take on a disk.
pub(super) fn bytes_as_files(manifest: &Manifest) -> u64 {
    manifest.files().iter().map(bytes_as_file).fold(0, u64::saturating_add)
}

/// What a task's output takes, where several names may share one file's blocks.
pub(super) fn bytes_as_output(source: &Source) -> Result<u64, Error> {
    let bytes = bytes_as_files(&source.manifest);
    // The archive needs about as much anyway.
    if bytes / 2 <= source.manifest.len().max(MAX_INLINE_BYTES as u64) {
        return Ok(bytes);
    }
    let saved = |entry| bytes_as_file(entry) - NAME_BYTES;
    Ok(source.further_names()?.map(saved).fold(bytes, u64::saturating_sub))
}

fn bytes_as_file(entry: &Entry) -> u64 {
    match (entry.kind, entry.len) {
        (Kind::File | Kind::Program, 0) | (Kind::Link, _) => NAME_BYTES,
        (_, len) => len.div_ceil(BLOCK_BYTES).max(1).saturating_mul(BLOCK_BYTES),
    }
}

/// Whether so many new files leave running jobs an inode for each block that they are `owed`. Few
/// disks have as many, so a small share of the `free` ones may be taken anyway.
pub(super) fn leaves_inodes(files: u64, free: u64, owed: u64) -> bool {
    owed == 0 || files <= free.saturating_sub(owed / BLOCK_BYTES).max(free / 16)
}
