use super::*;
use crate::blobs::{Plan, Writes};
use sealrun_archive::{Entry, Kind, Manifest};
use sealrun_protocol::{Identity, Secret};

const FACTS: Facts = Facts {
    now: Duration::ZERO,
    spare_disk: 1 << 40,
    allowance: Allowance::UNLIMITED,
    other_copies: 0,
    lendable: u64::MAX,
    spare_on_mirrors: 1 << 40,
    promised_on_mirrors: 0,
    are_mirrors_full: false,
    must_yield: false,
    has_two_holders: true,
    will_prune: false,
};

const CHUNK: u32 = sealrun_protocol::limits::CHUNK_BYTES as u32;

struct SoundDisk;

impl Writes for SoundDisk {
    fn failed_write(&self) -> io::Result<Option<io::Error>> {
        Ok(None)
    }
}

fn planned(tree: Tree, tables: Vec<(Arc<Table>, u64)>) -> Worked {
    Worked::Planned(Ok(Some(Plan { tree: ReadWhole::check(tree, &SoundDisk).unwrap(), tables })))
}

/// Its tree of eight segments is planned, and none is sealed.
fn storing() -> Outflow {
    let job = JobId([7; 32]);
    let sealer = Sealer::for_result(&Identity::from_seed(Secret([2; 32])), job);
    let hashes = Vec::from_iter((0..8).map(|chunk| Hash::of(&[chunk])));
    let tables = Vec::from_iter(hashes.iter().map(|&hash| sealer.table(1, [(hash, CHUNK)])));
    let file = Entry { path: "data".into(), kind: Kind::File, len: 8 * u64::from(CHUNK) };
    let manifest = Manifest::new([0, 0], vec![file]).unwrap();
    let tree = sealer.draft(2, &manifest, &hashes, &Vec::from_iter(&tables)).unwrap().tree;
    let mut outflow = Outflow::new(job, sealer, Rng::seeded(1));
    outflow.handle_surveyed(manifest.len());
    outflow.advance(FACTS);
    let tables = tables.into_iter().map(|table| (table.into(), 0)).collect();
    outflow.handle_worked(planned(tree, tables), FACTS.now);
    outflow
}

/// Plays a minute in which the mirrors take every segment. Returns what was no work for the disk.
fn serve(outflow: &mut Outflow, facts: Facts, mut syncs_fail: u32) -> Vec<Flow> {
    let mut others = Vec::new();
    for now in (0..60).map(Duration::from_secs) {
        for flow in outflow.advance(Facts { now, ..facts }) {
            match flow {
                Flow::Work(SegmentOp::SyncOutput) => {
                    let result = if syncs_fail > 0 { Err(io::Error::other("EIO")) } else { Ok(()) };
                    syncs_fail = syncs_fail.saturating_sub(1);
                    outflow.handle_worked(Worked::Synced(result), now);
                }
                Flow::Work(SegmentOp::Seal(table)) => {
                    outflow.handle_worked(Worked::Sealed(table.segment, Ok(true)), now)
                }
                Flow::Work(SegmentOp::Evict(segment)) => {
                    outflow.handle_worked(Worked::Evicted(segment), now)
                }
                Flow::Blobs(Call::KeepSegment { blob, .. }) => {
                    outflow.handle_copies(blob.id, Copies::Kept)
                }
                other => others.push(other),
            }
        }
    }
    others
}

fn is_all_stored(flows: &[Flow]) -> bool {
    flows.iter().any(|flow| matches!(flow, Flow::Blobs(Call::Keep(..))))
}

#[test]
fn after_a_failed_sync_no_segment_is_given_up_for_room() {
    for syncs_fail in [0, 1] {
        let mut outflow = storing();
        assert!(is_all_stored(&serve(&mut outflow, FACTS, 0)));
        let full = Facts { are_mirrors_full: true, must_yield: true, ..FACTS };
        let flows = serve(&mut outflow, full, syncs_fail);
        assert_eq!(flows.iter().any(|flow| matches!(flow, Flow::Drop(_))), syncs_fail == 0);
        assert_eq!(outflow.has_all_in_folder(), syncs_fail == 0, "a cancel would give them up");
    }
}

#[test]
fn after_a_failed_sync_a_tight_disk_still_stores_its_result() {
    let tight = Facts { spare_disk: 0, ..FACTS };
    assert!(is_all_stored(&serve(&mut storing(), tight, u32::MAX)));
}

#[test]
fn beside_one_holder_a_tree_whose_copies_made_way_rests_on_its_folder() {
    for (spare_disk, has_two_holders) in [(0, false), (0, true), (FACTS.spare_disk, false)] {
        let mut outflow = storing();
        assert!(is_all_stored(&serve(&mut outflow, Facts { spare_disk, ..FACTS }, 0)));
        outflow.handle_committed(&Vec::from_iter(outflow.blobs()), true);
        let facts = Facts { spare_disk, has_two_holders, ..FACTS };
        let rests = (0..3).find_map(|_| match outflow.advance(facts).pop()? {
            Flow::Closed { rests_on_folder, .. } => Some(rests_on_folder),
            Flow::Work(SegmentOp::Refill { table, .. }) => {
                let full = Err(io::ErrorKind::StorageFull.into());
                outflow.handle_worked(Worked::Sealed(table.segment, full), facts.now);
                None
            }
            _ => {
                outflow.handle_worked(Worked::Released, facts.now);
                None
            }
        });
        assert_eq!(rests, Some(spare_disk == 0 && !has_two_holders));
    }
}

#[test]
fn a_tree_waits_while_other_results_have_the_room_that_is_kept_for_sealing() {
    let (mut outflow, tight) = (storing(), Facts { spare_disk: 0, ..FACTS });
    let flows = serve(&mut outflow, Facts { lendable: 0, ..tight }, 0);
    assert_eq!(outflow.local_bytes(), 0);
    assert!(flows.iter().any(|flow| matches!(flow, Flow::Fault(Some(_)))));

    outflow.retry_at = Duration::ZERO;
    assert!(is_all_stored(&serve(
        &mut outflow,
        Facts { lendable: 2 * u64::from(CHUNK), ..tight },
        0
    )));
    assert_eq!(outflow.borrowed(), outflow.local_bytes());
    assert!(outflow.borrowed() > 0);
}

#[test]
fn a_segment_that_is_lost_during_a_plan_does_not_return() {
    let (job, hash) = (JobId([7; 32]), Hash::of(b"data"));
    let sealer = Sealer::for_result(&Identity::from_seed(Secret([2; 32])), job);
    let table = sealer.table(1, [(hash, 4)]);
    let id = sealer.blob(table.segment).id;
    let file = Entry { path: "data".into(), kind: Kind::File, len: 4 };
    let manifest = Manifest::new([0, 0], vec![file]).unwrap();
    let draft = sealer.draft(2, &manifest, &[hash], &[&table]).unwrap();
    let tables = [table.clone()].into_iter().chain(draft.pages).map(|it| (it.into(), 0)).collect();

    let mut outflow = Outflow::new(job, sealer.clone(), Rng::seeded(1));
    outflow.handle_tables(vec![table.clone()]);
    outflow.handle_worked(Worked::Evicted(table.segment), FACTS.now);
    outflow.handle_surveyed(4);
    outflow.advance(FACTS);
    outflow.handle_copies(id, Copies::Lost);
    let mut flows = outflow.advance(FACTS);
    outflow.handle_worked(planned(draft.tree, tables), FACTS.now);
    flows.extend(outflow.advance(FACTS));
    outflow.handle_worked(Worked::Synced(Ok(())), FACTS.now);
    flows.extend(outflow.advance(FACTS));

    assert!(!flows.iter().any(|flow| matches!(flow, Flow::Began(it) if *it == id)));
    let is_plan_without_it =
        |flow| matches!(flow, Flow::Work(SegmentOp::Plan { known, .. }) if known.is_empty());
    assert!(flows.into_iter().any(is_plan_without_it));
}
