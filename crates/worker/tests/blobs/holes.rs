//! A signed tree's folder turns into segments and back, on a real file system.

use crate::world::{JOB, MIB, noise};
use sealrun_protocol::{Identity, Secret, job::Payload, tree::Tree};
use sealrun_storage::folder::RealFolder;
use sealrun_transfer::segment::{Sealer, Table};
use sealrun_worker::{
    blobs::{
        Allowance, JobOutput, JobSegments, RealFiles, Rest, SegmentOp, Shelf, Worked, is_hollow,
        save_stored,
    },
    machine::OutputDisk,
};
use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};
use tempfile::TempDir;

const LEN: usize = 22 * MIB + 5;
/// So many that the manifest needs a segment of its own.
const SMALL_FILES: usize = 300;

/// A process was killed when it had sealed the first two segments, and given their blocks back.
struct Killed {
    dir: TempDir,
    tree: Tree,
    tables: Vec<Arc<Table>>,
}

fn sealer() -> Sealer {
    Sealer::for_result(&Identity::from_seed(Secret([2; 32])), JOB)
}

fn files() -> impl Iterator<Item = (String, Vec<u8>)> {
    let small = (1..=SMALL_FILES).map(|number| (format!("a-{number:0>60}"), noise(number * 31)));
    small.chain([("data".into(), noise(LEN))])
}

fn has_all_files(folder: &Path) -> bool {
    files().all(|(name, bytes)| fs::read(folder.join(name)).unwrap() == bytes)
}

impl Killed {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        fs::create_dir_all(dir.path().join("job/out")).unwrap();
        files()
            .for_each(|(name, it)| fs::write(dir.path().join("job/out").join(name), it).unwrap());
        let shelf = Shelf::new(RealFolder::at(dir.path().join("store")), drop);
        let output = JobOutput::new(shelf.clone(), JOB, Some(dir.path().join("job")), "".into());
        assert!(output.survey(u64::MAX).unwrap().unwrap().is_whole);
        let mut files = RealFiles::new(None, output.last_survey());
        let segments = JobSegments::new(shelf, JOB, sealer());
        let plan =
            SegmentOp::Plan { salt: 0, known: vec![], segment_bytes: 8 << 20, is_fresh: true };
        let Worked::Planned(Ok(Some(plan))) = segments.perform(plan, &mut files) else { panic!() };
        let tables = Vec::from_iter(plan.tables.into_iter().map(|it| it.0));
        for table in &tables[..2] {
            let sealed = segments.perform(SegmentOp::Seal(table.clone()), &mut files);
            assert!(matches!(sealed, Worked::Sealed(_, Ok(true))));
        }
        // The others are not on this disk, so they must keep their blocks.
        segments.perform(SegmentOp::Release(tables.clone()), &mut files);
        let used = fs::metadata(dir.path().join("job/out/data")).unwrap().blocks() as usize * 512;
        assert!((MIB..LEN - MIB).contains(&used));
        Self { dir, tree: plan.tree.into_inner(), tables }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn restart(&self) -> (Shelf, JobSegments, RealFiles) {
        let shelf = Shelf::new(RealFolder::at(self.path("store")), drop);
        (
            shelf.clone(),
            JobSegments::new(shelf, JOB, sealer()),
            RealFiles::unlisted(self.path("job")),
        )
    }

    fn copy(&self, table: usize) -> PathBuf {
        self.path(&format!("store/{}", sealer().blob(self.tables[table].segment).id))
    }
}

/// A restore of the journal can make a later start take that folder for output.
#[test]
fn the_holes_that_a_tree_leaves_never_pass_for_output() {
    let killed = Killed::new();
    let output = JobOutput::new(killed.restart().0, JOB, Some(killed.path("job")), "".into());
    let again = output.survey(u64::MAX).unwrap().unwrap();
    assert!(!again.is_whole && again.note.is_some_and(|note| note.contains("not delivered")));
}

#[test]
fn a_restart_seals_the_rest_and_the_list_of_files_with_no_mirror() {
    let killed = Killed::new();
    assert!(matches!(killed.tree.root, sealrun_protocol::tree::Root::Index(_)));
    // A power cut takes these.
    fs::remove_file(killed.path(&format!("store/{JOB}.tables"))).unwrap();
    let (shelf, segments, mut files) = killed.restart();
    killed.tree.blobs().for_each(|blob| _ = shelf.to_seal(blob.id, 0));
    let rest = Rest { segments: killed.tree.segments.clone(), allowance: Allowance::UNLIMITED };
    let resumed = segments.perform(SegmentOp::Resume(rest), &mut files);
    assert!(matches!(resumed, Worked::Resumed(Ok(true))), "{resumed:?}");
    let payload = Payload::Tree(killed.tree.clone().into());
    assert!(save_stored(&killed.path("store"), &payload, &killed.path("got")).unwrap());
    assert!(has_all_files(&killed.path("got")));
}

#[test]
fn holes_are_filled_from_the_segments_of_which_only_needed_ones_stay() {
    let killed = Killed::new();
    let (_, segments, mut files) = killed.restart();
    let needed = sealer().blob(killed.tables[1].segment).id;
    segments.write_back(&mut files, |blob| blob == needed).unwrap();
    assert!(has_all_files(&killed.path("job/out")) && !is_hollow(&killed.path("job")).unwrap());
    assert_eq!([0, 1].map(|table| killed.copy(table).exists()), [false, true]);
}

#[test]
fn a_folder_keeps_its_mark_while_a_hole_cannot_be_filled() {
    let killed = Killed::new();
    fs::remove_file(killed.copy(1)).unwrap();
    let (_, segments, mut files) = killed.restart();
    segments.write_back(&mut files, |_| false).unwrap();
    assert!(is_hollow(&killed.path("job")).unwrap());
    let (name, bytes) = self::files().next().unwrap();
    assert_eq!(fs::read(killed.path("job/out").join(name)).unwrap(), bytes);
}
