use super::*;
use crate::blobs::Plan;
use sealrun_archive::{Entry, Kind, Manifest};
use sealrun_protocol::{Identity, Secret};

const FACTS: Facts = Facts {
    now: Duration::ZERO,
    spare_disk: 1 << 40,
    other_copies: 0,
    spare_on_mirrors: 1 << 40,
    promised_on_mirrors: 0,
    are_mirrors_full: false,
    must_yield: false,
    has_two_holders: true,
};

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
    outflow.handle_worked(Worked::Planned(Ok(Some(Plan { tree: draft.tree, tables }))), FACTS.now);
    flows.extend(outflow.advance(FACTS));
    outflow.handle_worked(Worked::Synced(Ok(())), FACTS.now);
    flows.extend(outflow.advance(FACTS));

    assert!(!flows.iter().any(|flow| matches!(flow, Flow::Began(it) if *it == id)));
    let is_plan_without_it =
        |flow| matches!(flow, Flow::Work(SegmentOp::Plan { known, .. }) if known.is_empty());
    assert!(flows.into_iter().any(is_plan_without_it));
}
