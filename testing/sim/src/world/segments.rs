//! Instruments whose files change while they are sent. The production code looks at them, plans
//! their trees and keeps their tables. Only the bytes are fake: a chunk is its hash.

use super::{Input, Trap, Who, World, bulk, output::HOLE, worker::Copy};
use crate::dice::Dice;
use bytes::Bytes;
use sealrun_archive::{At, Entry, Error, Kind, LiveFile, Manifest};
use sealrun_protocol::{
    BlobId, Hash, JobId,
    blob::Shape,
    limits::{CHUNK_BYTES, PIECE_BYTES},
};
use sealrun_storage::fake::FakeDisk;
use sealrun_transfer::{
    pieces::Piece,
    segment::{Encrypted, Sealed, Sealer, Table},
};
use sealrun_worker::{
    blobs::{
        Chunks, JobFiles, JobSegments, Place, RealFiles, SegmentOp, Worked, Writes, remove_tables,
    },
    machine::Tried,
};
use std::{
    io::{self, ErrorKind},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

const CHUNK: u64 = CHUNK_BYTES as u64;
const EIO: i32 = 5;

/// What a running task's one file holds for now.
#[derive(Clone, Default)]
pub struct Live {
    chunks: Vec<Hash>,
    name: u8,
    modified: u64,
}

/// One job's view of the disk, for one operation.
pub(super) struct FakeFiles {
    /// Streams share it, and so see what the task does later.
    pub live: Arc<Mutex<Live>>,
    pub manifest: Option<Manifest>,
    /// The finished output, and whether that is synced.
    pub folder: Mutex<(Vec<Hash>, bool)>,
    pub is_hollow: AtomicBool,
    pub fails: bool,
    /// If a hole frees room: the disk, and what all tasks' files take of it.
    pub charge: Option<(FakeDisk, AtomicU64)>,
}

/// Of an output with this many bytes.
pub fn manifest(len: u64) -> Manifest {
    let file = Entry { path: "data".into(), kind: Kind::File, len };
    Manifest::new([0, 0], vec![file]).expect("it is well formed")
}

impl Live {
    pub(super) fn bytes(&self) -> u64 {
        self.chunks.len() as u64 * CHUNK
    }

    /// Once the task has exited, its file has the `last` chunks.
    pub(super) fn follow(&mut self, running: Option<Self>, last: &[Hash]) {
        *self = running.unwrap_or_else(|| Self { chunks: last.to_vec(), ..*self });
    }

    /// A step on the way to `last`. A restless task also writes what will not stay.
    pub(super) fn work(&mut self, last: &[Hash], is_restless: bool, dice: &mut Dice) {
        let scratch = Hash::of(&dice.u64().to_be_bytes());
        let at = dice.below(self.chunks.len().max(1));
        match dice.below(if is_restless { 10 } else { 1 }) {
            0..4 => self.chunks.extend(
                last.iter()
                    .skip(self.chunks.len())
                    .take(if is_restless { 5 } else { 2 })
                    .filter(|it| **it != HOLE),
            ),
            4 => self.chunks.push(scratch),
            5 => self.chunks.truncate(self.chunks.len().saturating_sub(2)),
            6 => return self.name = self.name.wrapping_add(1),
            // Through a mapping, which changes no time.
            7 if at < self.chunks.len() => return self.chunks[at] = scratch,
            _ => return self.chunks.iter_mut().zip(last).for_each(|(it, last)| *it = *last),
        }
        self.modified += 1;
    }
}

impl FakeFiles {
    fn file(&self) -> Live {
        self.live.lock().expect("no panic").clone()
    }

    fn number(&self, place: &Place) -> usize {
        // A listing is shorter than a chunk.
        (place.span.start / CHUNK) as usize
    }

    fn check(&self) -> Result<(), Error> {
        if self.fails { Err(io::Error::from_raw_os_error(EIO)).at("out") } else { Ok(()) }
    }
}

impl Chunks for FakeFiles {
    fn list(&self, visit: &mut dyn FnMut(LiveFile)) {
        let Live { chunks, name, modified } = self.file();
        let len = chunks.len() as u64 * CHUNK;
        if len > 0 && !self.fails {
            visit(LiveFile {
                path: [b'o', b'u', b't', b'/', name].into(),
                inode: 1,
                len,
                allocated: len,
                modified,
            });
        }
    }

    fn encrypt(&self, _: &Sealer, hash: Hash, place: &Place) -> Option<Encrypted> {
        (self.hash(place).ok()? == hash).then(Encrypted::default)
    }

    fn piece(&self, sealer: &Sealer, table: &Table, index: u32, _: &[Encrypted]) -> Bytes {
        bulk::piece(&sealer.blob(table.segment), index)
    }
}

impl Writes for FakeFiles {
    fn failed_write(&self) -> io::Result<Option<io::Error>> {
        Ok(None)
    }
}

impl JobFiles for FakeFiles {
    fn live(&self) -> Arc<dyn Chunks> {
        Arc::new(Self {
            live: self.live.clone(),
            manifest: None,
            folder: Mutex::default(),
            is_hollow: false.into(),
            fails: false,
            charge: None,
        })
    }

    fn manifest(&self) -> Result<&Manifest, Error> {
        self.manifest.as_ref().ok_or(ErrorKind::NotFound).at("out")
    }

    fn hash(&self, place: &Place) -> Result<Hash, Error> {
        self.check()?;
        let found = match &place.file {
            Some(LiveFile { path, .. }) => {
                let Live { chunks, name, .. } = self.file();
                chunks.get(self.number(place)).copied().filter(|_| path.ends_with(&[name]))
            }
            None => self.folder.lock().expect("no panic").0.get(self.number(place)).copied(),
        };
        let zeros = || Hash::of(&place.len().to_be_bytes());
        found.map(|it| if it == HOLE { zeros() } else { it }).ok_or(ErrorKind::NotFound).at("out")
    }

    fn seal(
        &self,
        sealer: &Sealer,
        table: &Table,
        places: &[Place],
        mut store: impl FnMut(&[Piece]) -> Result<(), Error>,
    ) -> Result<Sealed, Error> {
        let blob = sealer.blob(table.segment);
        for (chunk, ((hash, span), place)) in table.chunks.iter().zip(places).enumerate() {
            if self.hash(place)? != *hash {
                return Ok(Sealed::Changed(chunk));
            }
            let pieces = span.start / PIECE_BYTES as u32..Shape { len: span.end.into() }.pieces();
            store(&Vec::from_iter(pieces.map(|at| (at, bulk::piece(&blob, at)))))?;
        }
        Ok(Sealed::Whole)
    }

    fn sync(&self) -> Result<(), Error> {
        self.check().map(|()| self.folder.lock().expect("no panic").1 = true)
    }

    fn release(&self, places: impl Iterator<Item = Place>) -> Result<(), Error> {
        self.check()?;
        self.is_hollow.store(true, SeqCst);
        let chunks = &mut self.folder.lock().expect("no panic").0;
        for place in places {
            let Some(chunk) = chunks.get_mut(self.number(&place)) else { continue };
            if std::mem::replace(chunk, HOLE) != HOLE
                && let Some((disk, bytes)) = &self.charge
            {
                let freed = u64::from(place.len());
                disk.charge(bytes.fetch_sub(freed, SeqCst) - freed);
            }
        }
        Ok(())
    }

    fn is_hollow(&self) -> Result<bool, Error> {
        self.check().map(|()| self.is_hollow.load(SeqCst))
    }

    fn unmark(&self) -> Result<(), Error> {
        self.check().map(|()| self.is_hollow.store(false, SeqCst))
    }

    fn take_listing(&mut self, manifest: Manifest) -> Result<(), Error> {
        self.manifest = Some(manifest);
        Ok(())
    }

    fn restore(
        &self,
        sealer: &Sealer,
        (table, chunk): (&Table, usize),
        pieces: &[Piece],
        place: &Place,
    ) -> Result<(), Error> {
        self.check()?;
        let piece = |at| (at, self.piece(sealer, table, at, &[]));
        let (chunks, is_synced) = &mut *self.folder.lock().expect("no panic");
        if let Some(found) = chunks.get_mut(self.number(place))
            && table.pieces_of(chunk).map(piece).eq(pieces.iter().cloned())
        {
            (*found, *is_synced) = (table.chunks[chunk].0, false);
        }
        Ok(())
    }
}

impl World {
    /// A result may be sealed in place if the disk is tight just when it has been surveyed.
    pub(super) fn answer_disk_op(&mut self, copy: usize, job: JobId, tried: Tried) {
        let disk = self.copy(copy).site.disk.clone();
        let is_tight = usize::from(job.0[2]) % 100 < self.in_place_percent;
        self.step_worker(copy, |worker, now| {
            disk.crowd(is_tight.then_some(1 << 24));
            let result = worker.handle_tried(job, tried, now);
            disk.crowd(None);
            result
        });
    }

    /// Sets a folder aside as the shell does. After an error it stays, for the next start.
    pub(super) fn rescue(&mut self, copy: usize, job: JobId, is_needed: impl Fn(BlobId) -> bool) {
        let Some(Copy { site, process: Some(process), .. }) = &mut self.copies[copy] else {
            return;
        };
        process.store.segments.remove(&job);
        let shelf = process.store.shelf.clone();
        let segments = JobSegments::new(shelf.clone(), job, process.worker.sealer(job));
        let written = match self.files.as_ref().filter(|it| it.plans.contains_key(&job)) {
            Some(real) => {
                segments.write_back(&mut RealFiles::unlisted(real.path("jobs", job)), is_needed)
            }
            None => {
                let mut files = site.outputs.files(job, Arc::default(), false);
                let written = segments.write_back(&mut files, is_needed);
                site.outputs.put_back(job, files);
                written
            }
        };
        if written.is_ok() {
            site.outputs.set_aside(job);
            remove_tables(&shelf, job);
            self.rescue_real_files(copy, job);
        }
    }

    /// The answer takes a while too, so a crash can come on either side of the work.
    pub(super) fn work_on_segments(&mut self, copy: usize, job: JobId, op: SegmentOp) {
        let is_faulty = self[Who::Copy(copy)].io_errors_until > self.now;
        let Some(Copy { site, process: Some(process), .. }) = &mut self.copies[copy] else {
            return;
        };
        if self.dice.percent(self.squeeze_percent) {
            let room = self.dice.pick(&[None, Some(2), Some(36), Some(60), Some(290)]);
            site.disk
                .set_capacity(room.map(|mebibytes| site.disk.used_bytes() + (mebibytes << 20)));
        }
        let (shelf, sealer) = (process.store.shelf.clone(), process.worker.sealer(job));
        let new = || (JobSegments::new(shelf, job, sealer), Arc::default());
        let (segments, live) = process.store.segments.entry(job).or_insert_with(new);
        let is_refill = matches!(op, SegmentOp::Refill { .. });
        let worked = match self.files.as_ref().filter(|it| it.plans.contains_key(&job)) {
            Some(real) => {
                let process = self.machines[Who::Copy(copy).index()].process;
                let mut files = match op {
                    SegmentOp::Resume(_) => RealFiles::unlisted(real.path("jobs", job)),
                    _ => real.of(process, job),
                };
                segments.perform(op, &mut files)
            }
            None => {
                let is_due = matches!(op, SegmentOp::Look(_)) && !self.are_instruments_stalled;
                if self.are_instruments_restless || is_due {
                    site.outputs.let_task_work(job, self.are_instruments_restless, &mut self.dice);
                }
                let mut files =
                    site.outputs.files(job, live.clone(), is_faulty && self.dice.percent(30));
                let worked = segments.perform(op, &mut files);
                site.outputs.put_back(job, files);
                if matches!(worked, Worked::Planned(Ok(_)))
                    && self.dice.percent(self.tampering_percent)
                {
                    site.outputs.tamper(job, Hash::of(&self.dice.u64().to_be_bytes()));
                }
                worked
            }
        };
        self.report.count(match &worked {
            Worked::Cut(Some(_)) => "segments: cut early",
            Worked::Planned(Ok(Some(_))) => "segments: a tree planned",
            Worked::Sealed(_, Ok(true)) if is_refill => "segments: refilled",
            Worked::Sealed(_, Ok(false)) => "segments: spoilt",
            Worked::Sealed(_, Err(_)) => "segments: a fault",
            Worked::Evicted(_) => "segments: evicted",
            Worked::Released => "segments: blocks given back",
            Worked::Synced(_) => "segments: output synced",
            _ => "segments: other work",
        });
        tracing::debug!("{job:?}: {:.200}", format!("{worked:?}"));
        self.wake_store(copy);
        self.spring(copy, Trap::DiskOp);
        let delay = self.dice.millis(1, 30);
        self.schedule(Who::Copy(copy), delay, Input::Worked(job, worked.into()));
    }
}
