//! A result of 4 TiB in a million files, through the real looks, cuts, plan, pages and reader.
//!
//! The files' hashes are made up, and only the manifest is sealed. Run it alone, with
//! `--nocapture`, to see what each step takes.

use bytes::Bytes;
use sealrun_archive::{Entry, Error, Filter, Kind, LiveFile, Manifest};
use sealrun_protocol::{
    Hash, Identity, JobId, Secret,
    blob::runs,
    codec,
    job::Payload,
    limits::{MAX_CONTENT_BYTES, MAX_SEGMENT_BYTES, PIECE_BYTES},
    tree::Tree,
};
use sealrun_storage::folder::RealFolder;
use sealrun_transfer::{
    answer::ReadPieces,
    pieces::{Piece, Pieces, count},
    reading::{Load, Loading, Package, Selected},
    segment::{Encrypted, Sealed, Sealer, Table},
    stored::Stored,
};
use sealrun_worker::blobs::{Chunks, JobFiles, JobSegments, Place, SegmentOp, Shelf, Worked};
use std::{
    cell::RefCell,
    fs,
    sync::{Arc, OnceLock},
    time::Instant,
};

const FOLDERS: u64 = 1000;
const FILES: u64 = 1_000_000;
const SMALL_BYTES: u64 = 2000;

/// Each folder has one huge file, and then small ones.
#[derive(Default)]
struct Run(OnceLock<Manifest>);

/// Reads the last segment, and counts the bytes.
struct Pages {
    stored: Arc<Stored>,
    first_piece: u32,
    bytes: usize,
}

fn folder(file: u64) -> String {
    format!("lane-and-cycle-{:04}", file / (FILES / FOLDERS))
}

fn path(file: u64) -> String {
    format!("{}/tile-of-a-surface-{file:07}.cbcl", folder(file))
}

fn len(file: u64) -> u64 {
    let huge = (MAX_CONTENT_BYTES - (FILES - FOLDERS) * SMALL_BYTES) / FOLDERS;
    if file.is_multiple_of(FILES / FOLDERS) { huge } else { SMALL_BYTES }
}

impl Chunks for Run {
    fn list(&self, visit: &mut dyn FnMut(LiveFile)) {
        for inode in 0..FILES {
            let (path, len) = (format!("out/{}", path(inode)).as_bytes().into(), len(inode));
            visit(LiveFile { path, inode, len, allocated: len, modified: 0 });
        }
    }

    fn encrypt(&self, _: &Sealer, hash: Hash, place: &Place) -> Option<Encrypted> {
        (self.hash(place).ok()? == hash).then(Encrypted::default)
    }

    fn piece(&self, _: &Sealer, _: &Table, _: u32, _: &[Encrypted]) -> Bytes {
        Bytes::new()
    }
}

impl sealrun_worker::blobs::Writes for Run {
    fn failed_write(&self) -> std::io::Result<Option<std::io::Error>> {
        Ok(None)
    }
}

impl JobFiles for Run {
    fn live(&self) -> Arc<dyn Chunks> {
        Arc::new(Self::default())
    }

    fn manifest(&self) -> Result<&Manifest, Error> {
        let entries = |file: u64| {
            let above = || Entry { path: folder(file).into(), kind: Kind::Folder, len: 0 };
            let own = Entry {
                path: Vec::from(path(file).as_bytes()).into(),
                kind: Kind::File,
                len: len(file),
            };
            (len(file) > SMALL_BYTES).then(above).into_iter().chain([own])
        };
        let survey =
            || Manifest::new([0, 0], Vec::from_iter((0..FILES).flat_map(entries))).unwrap();
        Ok(self.0.get_or_init(survey))
    }

    fn hash(&self, Place { file, span }: &Place) -> Result<Hash, Error> {
        let (path, offset) = match file {
            Some(file) => (&file.path[b"out/".len()..], span.start),
            None => {
                let manifest = self.manifest()?;
                let member = manifest.member_with(span.start);
                (&manifest.members()[member].path[..], span.start - manifest.span(member).start)
            }
        };
        Ok(Hash::labelled("", &[&offset.to_be_bytes(), path]))
    }

    fn seal(
        &self,
        _: &Sealer,
        _: &Table,
        _: &[Place],
        _: impl FnMut(&[Piece]) -> Result<(), Error>,
    ) -> Result<Sealed, Error> {
        Ok(Sealed::Whole)
    }

    fn sync(&self) -> Result<(), Error> {
        Ok(())
    }

    fn release(&self, _: impl Iterator<Item = Place>) -> Result<(), Error> {
        Ok(())
    }

    fn is_hollow(&self) -> Result<bool, Error> {
        Ok(false)
    }

    fn unmark(&self) -> Result<(), Error> {
        unreachable!("it gets no holes")
    }

    fn take_listing(&mut self, _: Manifest) -> Result<(), Error> {
        unreachable!("it gets no holes")
    }

    fn restore(&self, _: &Sealer, _: (&Table, usize), _: &[Piece], _: &Place) -> Result<(), Error> {
        unreachable!("it gets no holes")
    }
}

impl Load for Pages {
    async fn fill(&mut self, loading: &Arc<Loading>, wanted: Pieces) -> Result<(), Error> {
        for run in wanted.into_iter().flat_map(runs) {
            let mut pieces =
                self.stored.read(run.start - self.first_piece..run.end - self.first_piece);
            for (index, sealed) in &mut pieces {
                *index += self.first_piece;
                self.bytes += sealed.len();
            }
            assert!(loading.store(&pieces)?.is_empty());
        }
        Ok(())
    }
}

/// Prints the time and the process's peak of memory since the last call.
fn report(step: &str, since: &mut Instant) {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
    println!("{step}: {:.1?}, {}", since.elapsed(), peak.trim());
    let _ = fs::write("/proc/self/clear_refs", "5");
    *since = Instant::now();
}

/// All but the last part in a hundred leaves while the task runs.
fn pack(shelf: &Shelf, since: &mut Instant) -> Tree {
    let (worker, job, run) =
        (Identity::from_seed(Secret([1; 32])), JobId([2; 32]), RefCell::new(Run::default()));
    let segments = JobSegments::new(shelf.clone(), job, Sealer::for_result(&worker, job));
    let perform = |op| segments.perform(op, &mut *run.borrow_mut());
    let seal =
        |table| assert!(matches!(perform(SegmentOp::Seal(table)), Worked::Sealed(_, Ok(true))));
    let (mut known, mut sent) = (Vec::new(), 0);
    perform(SegmentOp::Look(Vec::new()));
    perform(SegmentOp::Look(Vec::new()));
    while sent < MAX_CONTENT_BYTES / 100 * 99 {
        let most = (sent / 64).clamp(8 << 20, MAX_SEGMENT_BYTES.into()) as u32;
        let Worked::Cut(Some(table)) = perform(SegmentOp::Cut { salt: 0, bytes: 1..=most }) else {
            panic!("nothing was ready after {sent} bytes");
        };
        sent += u64::from(table.segment.len);
        perform(SegmentOp::Offer(table.segment));
        perform(SegmentOp::Evict(table.segment));
        known.push(table);
    }
    report("two looks and all cuts", since);
    let Worked::Looked(_, look) = perform(SegmentOp::Look(known.clone())) else { panic!() };
    assert!(look.dead.iter().all(|&dead| dead == 0) && look.written + FOLDERS > MAX_CONTENT_BYTES);
    report("the last look", since);

    let plan = SegmentOp::Plan { salt: 0, known, segment_bytes: 8 << 20, is_fresh: true };
    let Worked::Planned(Ok(Some(plan))) = perform(plan) else { panic!("it has no tree") };
    seal(plan.tables.last().unwrap().0.clone());
    report("the plan and its pages", since);
    plan.tree.check(worker.address()).unwrap();
    plan.tree.into_inner()
}

#[tokio::test]
#[ignore = "it takes half a minute, and half a gigabyte"]
async fn the_largest_result_is_listed_and_one_small_file_costs_under_a_megabyte() {
    let (dir, since) = (tempfile::tempdir().unwrap(), &mut Instant::now());
    let shelf = Shelf::new(RealFolder::at(dir.path()), |_| {});
    let tree = pack(&shelf, since);
    let (last, signed) = (tree.segments.len() - 1, codec::encoded_len(&tree));
    let stored = shelf.get(tree.blobs().last().unwrap().id).unwrap();
    let package = Package::new(Payload::Tree(tree.into()), None).unwrap();
    assert!(package.payload.stored_bytes() < MAX_CONTENT_BYTES / 1000 * 1001);
    let mut pages = Pages { stored, first_piece: package.sequence.pieces_of(last).start, bytes: 0 };

    let mut most = 0;
    for file in (1..FILES).step_by(9974) {
        let only = Filter::Only(vec![path(file).parse().unwrap()]);
        let one = Selected::read(&package, &only, &mut pages).await.unwrap();
        assert_eq!(
            one.selection.manifest.files()[1..].iter().map(|it| &it.path).collect::<Vec<_>>(),
            [&path(file)]
        );
        most = most
            .max(signed + std::mem::take(&mut pages.bytes) + count(&one.pieces()) * PIECE_BYTES);
    }
    println!("{} segments, {signed} bytes signed, at most {most} for one file", last + 1);
    assert!(most < 1_000_000);
    report("a hundred single files", since);

    let all = Selected::read(&package, &Filter::All, &mut pages).await.unwrap();
    assert_eq!(all.selection.manifest.files().len() as u64, FILES + FOLDERS);
    assert_eq!(count(&all.pieces()), pages.first_piece as usize);
    report("the whole manifest", since);
}
