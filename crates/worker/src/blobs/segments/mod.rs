//! Turns one job's output into segments. Its [`Outflow`](crate::outflow::Outflow) decides what is to
//! be done. The work on single chunks is here, on other threads, since there may be millions.

mod files;
mod holes;
mod plan;
mod scout;
mod stream;
mod tables;
mod window;

pub use files::{Chunks, JobFiles, Place, RealFiles};
pub use scout::Look;
pub use stream::Stream;
pub use tables::{remove_tables, saved_tables};

use super::{Allowance, ReadWhole, Shelf};
use plan::Hashed;
use scout::Scout;
use sealrun_archive::{At, Error, Source};
use sealrun_protocol::{
    Hash, JobId,
    blob::{PIECES_PER_CHUNK, Shape},
    tree::{Segment, Tree},
};
use sealrun_transfer::{
    piece_file::SLOT_BYTES,
    pieces::Piece,
    segment::{Draft, Sealed, Sealer, Table},
    stored::Stored,
};
use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard},
};
use window::Window;

/// Any of them may block, and fail part-way.
#[derive(Clone, Debug)]
pub enum SegmentOp {
    /// Lists a running task's files, and compares them with these segments.
    Look(Vec<Arc<Table>>),
    /// Lays out a segment of what the last look found ready, and shelves it as a stream.
    Cut {
        salt: u64,
        bytes: RangeInclusive<u32>,
    },
    /// Lets the blob store send a segment that is cut.
    Offer(Segment),
    /// Makes the tree of the surveyed output. Unless `is_fresh`, the last plan's hashes serve.
    Plan {
        salt: u64,
        known: Vec<Arc<Table>>,
        segment_bytes: u32,
        is_fresh: bool,
    },
    Seal(Arc<Table>),
    /// Seals the pieces that this disk lacks and the output has, unless the result has been deleted.
    /// If it `may_release`, a tight disk gets each chunk's blocks back at once.
    Refill {
        table: Arc<Table>,
        allowance: Allowance,
        may_release: bool,
    },
    /// Refills the segments of a signed tree by its saved plan, from a folder that may have holes.
    Resume(Rest),
    /// Deletes this disk's copy, or ends the stream.
    Evict(Segment),
    /// Gives back the blocks of output that these segments hold.
    Release(Vec<Arc<Table>>),
    SyncOutput,
}

#[derive(Clone, Debug)]
pub struct Rest {
    pub segments: Vec<Segment>,
    pub allowance: Allowance,
}

/// What came of a [`SegmentOp`].
#[derive(Debug)]
pub enum Worked {
    Looked(Vec<Arc<Table>>, Look),
    Cut(Option<Arc<Table>>),
    Offered(Segment),
    /// `None` if the output is not as it was surveyed, or the disk has dropped a write to it.
    Planned(io::Result<Option<Plan>>),
    /// False if the output lacks one of its chunks.
    Sealed(Segment, io::Result<bool>),
    Evicted(Segment),
    Released,
    /// Whether this disk now has all of them. After an error, the folder may have more to give.
    Resumed(io::Result<bool>),
    Synced(io::Result<()>),
}

#[derive(Debug)]
pub struct Plan {
    pub tree: ReadWhole<Tree>,
    /// Those that the tree may name, each with the bytes that no file has.
    pub tables: Vec<(Arc<Table>, u64)>,
}

pub struct JobSegments {
    shelf: Shelf,
    job: JobId,
    sealer: Sealer,
    scout: Mutex<Scout>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    planned: Option<ReadWhole<Arc<Planned>>>,
    saved: BTreeSet<Segment>,
}

/// A segment's copy, and the bytes that a write to it must leave free.
type Target<'a> = (&'a Stored, u64);

/// All that it takes to make the last plan's manifest again.
struct Planned {
    hashed: Arc<Hashed>,
    salt: u64,
    tables: Vec<Arc<Table>>,
    pages: Option<Segment>,
}

impl JobSegments {
    pub fn new(shelf: Shelf, job: JobId, sealer: Sealer) -> Self {
        Self { shelf, job, sealer, scout: Mutex::default(), state: Mutex::default() }
    }

    pub fn perform(&self, op: SegmentOp, files: &mut impl JobFiles) -> Worked {
        match op {
            SegmentOp::Look(tables) => {
                let look = lock(&self.scout).look(
                    |visit| files.list(visit),
                    &tables,
                    |it| files.hash(it).ok(),
                );
                Worked::Looked(tables, look)
            }
            SegmentOp::Cut { salt, bytes } => {
                let chunks = lock(&self.scout).cut(bytes, |place| files.hash(place).ok());
                Worked::Cut(self.stream(salt, chunks, files))
            }
            SegmentOp::Plan { salt, known, segment_bytes, is_fresh } => {
                self.forget_looks();
                lock(&self.state).planned.take_if(|_| is_fresh);
                let plan = unless_changed(self.plan(salt, known, segment_bytes, files));
                Worked::Planned(plan.and_then(Option::transpose))
            }
            SegmentOp::Offer(segment) => {
                let blob = self.sealer.blob(segment);
                self.shelf.offer_stream(blob.id, Shape { len: blob.len }.pieces());
                Worked::Offered(segment)
            }
            SegmentOp::Seal(table) => {
                let blob = self.sealer.blob(table.segment);
                let stored = self.shelf.to_seal(blob.id, Shape { len: blob.len }.pieces());
                self.save_once(&table);
                let sealed = self.planned().map(|it| self.seal(&it, &table, (&stored, 0), files));
                Worked::Sealed(table.segment, sealed.unwrap_or(Ok(false)))
            }
            SegmentOp::Refill { table, allowance, may_release } => {
                Worked::Sealed(table.segment, self.refill(&table, allowance, may_release, files))
            }
            SegmentOp::Resume(Rest { segments, allowance }) => {
                Worked::Resumed(self.resume(&segments, allowance, files))
            }
            SegmentOp::Evict(segment) => {
                self.shelf.end_stream(self.sealer.blob(segment).id);
                self.stored(segment).inspect(|stored| stored.evict());
                Worked::Evicted(segment)
            }
            SegmentOp::Release(tables) => {
                if let Some(planned) = self.planned() {
                    self.release(
                        &planned,
                        tables.iter().map(|it| (&**it, 0..it.chunks.len())),
                        files,
                    );
                }
                Worked::Released
            }
            SegmentOp::SyncOutput => Worked::Synced(files.sync().map_err(Into::into)),
        }
    }

    /// Call it before a survey, which takes as much memory as the looks have.
    pub fn forget_looks(&self) {
        *lock(&self.scout) = Scout::default();
    }

    /// The inner error is the store's, which must not pass for a change of the output.
    fn plan(
        &self,
        salt: u64,
        known: Vec<Arc<Table>>,
        segment_bytes: u32,
        files: &impl JobFiles,
    ) -> Result<io::Result<Plan>, Error> {
        let last = lock(&self.state).planned.clone();
        let hashed = match last {
            Some(last) => last.map(|it| it.hashed.clone()),
            None => {
                let hashed = Arc::new(Hashed::of(files.manifest()?, files)?);
                ReadWhole::check(hashed, files).at("out")?
            }
        };
        let mut all = hashed.tables(&self.sealer, salt, known, segment_bytes);
        let tables = all.iter().map(|(table, _)| table.clone()).collect();
        let mut planned = Planned { hashed: Arc::clone(&hashed), salt, tables, pages: None };
        let Draft { tree, pages, .. } = self.draft(&planned, files)?;
        planned.pages = pages.as_ref().map(|table| table.segment);
        all.extend(pages.map(|table| (table.into(), 0)));
        let tree = hashed.clone().map(|_| tree);
        let saved = tables::save_plan(&self.shelf, self.job, &planned, files.manifest()?);
        lock(&self.state).planned = Some(hashed.map(|_| planned.into()));
        Ok(saved.map(|()| Plan { tree, tables: all }))
    }

    fn draft<'a>(
        &'a self,
        plan: &'a Planned,
        files: &'a impl JobFiles,
    ) -> Result<Draft<'a>, Error> {
        let tables = Vec::from_iter(plan.tables.iter().map(|table| &**table));
        self.sealer.draft(plan.salt, files.manifest()?, &plan.hashed.hashes, &tables)
    }

    fn stream(
        &self,
        salt: u64,
        chunks: Vec<(Hash, Place)>,
        files: &impl JobFiles,
    ) -> Option<Arc<Table>> {
        chunks.first()?;
        let table = Arc::new(self.sealer.table(salt, chunks.iter().map(|it| (it.0, it.1.len()))));
        let places = chunks.into_iter().map(|(_, place)| place).collect();
        let memory = self.shelf.memory_for_stream();
        let stream =
            Stream::open(self.sealer.clone(), table.clone(), places, files.live(), memory)?;
        let blob = self.sealer.blob(table.segment);
        self.save_once(&table);
        self.shelf.add_stream(blob.id, stream);
        Some(table)
    }

    fn seal(
        &self,
        planned: &Planned,
        table: &Table,
        target: Target,
        files: &impl JobFiles,
    ) -> io::Result<bool> {
        let mut fault = None;
        let store = |pieces: &[Piece]| {
            let written = self.store(table, target, pieces);
            written.map_err(|error| fault.insert(error).kind()).at(self.shelf.folder.path())
        };
        let sealed = if planned.pages == Some(table.segment) {
            self.draft(planned, files).and_then(|it| it.seal_pages(store)).map(|()| Sealed::Whole)
        } else {
            let place = |chunk: &(_, _)| planned.hashed.places(chunk.0).next();
            let places: Option<Vec<_>> = table.chunks.iter().map(place).collect();
            let Some(places) = places else { return Ok(false) };
            files.seal(&self.sealer, table, &places, store)
        };
        // No fault of the store's may pass for a change of the output.
        fault.map_or_else(|| Ok(unless_changed(sealed)? == Some(Sealed::Whole)), Err)
    }

    /// A piece with bytes that no file has any longer is left to the mirrors.
    fn refill(
        &self,
        table: &Table,
        allowance: Allowance,
        may_release: bool,
        files: &impl JobFiles,
    ) -> io::Result<bool> {
        let Some((planned, stored)) = self.planned().zip(self.stored(table.segment)) else {
            return Ok(false);
        };
        let target = (&*stored, allowance.keep_free);
        let releases = may_release && allowance.bytes / 2 < table.segment.len.into();
        match planned.pages == Some(table.segment) {
            true => self.seal(&planned, table, target, files),
            false => self.seal_lacking(&planned, table, target, files, releases).map(|()| true),
        }
    }

    /// Each chunk is checked against its hash, so a hole cannot pass for one. If it `releases`, each
    /// write is followed by the blocks of the chunks that it has completed.
    fn seal_lacking(
        &self,
        planned: &Planned,
        table: &Table,
        target @ (stored, _): Target,
        files: &impl JobFiles,
        releases: bool,
    ) -> io::Result<()> {
        let read = |chunk: usize| {
            let hash = table.chunks[chunk].0;
            files.encrypt(&self.sealer, hash, &planned.hashed.places(hash).next()?)
        };
        let mut window = Window::default();
        let mut seal = |&at: &u32| {
            Some((at, files.piece(&self.sealer, table, at, &window.on(table, at, read)?)))
        };
        let all = 0..Shape { len: table.segment.len.into() }.pieces();
        let lacking = Vec::from_iter(stored.try_held()?.gaps(&all).flatten());
        for batch in lacking.chunks(PIECES_PER_CHUNK as usize) {
            self.store(table, target, &Vec::from_iter(batch.iter().filter_map(&mut seal)))?;
            if releases {
                let [first, last] = [0, batch.len() - 1].map(|at| table.chunks_in(batch[at]));
                self.release(planned, [(table, first.start..last.end)], files);
            }
        }
        Ok(())
    }

    fn store(
        &self,
        table: &Table,
        (stored, keep_free): Target,
        pieces: &[Piece],
    ) -> io::Result<()> {
        // Filling the disk, only to fail, would starve the journal each time.
        match self.shelf.folder.capacity() {
            Ok(disk)
                if disk.free.saturating_sub(keep_free) < (pieces.len() * SLOT_BYTES) as u64 =>
            {
                Err(ErrorKind::StorageFull.into())
            }
            _ => stored.write(Shape { len: table.segment.len.into() }.pieces(), pieces).map(drop),
        }
    }

    fn save_once(&self, table: &Table) {
        let mut state = lock(&self.state);
        if state.saved.insert(table.segment)
            && let Err(error) = tables::save(&self.shelf, self.job, table)
        {
            tracing::debug!(job = %self.job, %error, "cannot save a segment's table");
        }
    }

    fn planned(&self) -> Option<Arc<Planned>> {
        lock(&self.state).planned.clone().map(ReadWhole::into_inner)
    }

    fn stored(&self, segment: Segment) -> Option<Arc<Stored>> {
        self.shelf.get(self.sealer.blob(segment).id)
    }
}

/// `None` for an error that is about the task's files, and so will not pass.
fn unless_changed<T>(result: Result<T, Error>) -> io::Result<Option<T>> {
    match result {
        Err(Error::Io { cause, .. }) if Source::is_lasting(&cause) => Ok(None),
        result => Ok(Some(result?)),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no panic under this lock")
}
