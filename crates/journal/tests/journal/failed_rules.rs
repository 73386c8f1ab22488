//! Traces that break simpler rules. Each test fails if its rule is taken out.

use crate::world::{SECOND, World};
use sealrun_journal::Phase;
use sealrun_protocol::mirror::{Ballot, ToMirror};
use sealrun_storage::fake::FakeDisk;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

#[test]
fn without_mirrors_a_lost_rolled_back_or_cloned_disk_would_start_a_job_again() {
    let mut world = World::running(3);
    let backup = world.copies[0].disk.copy();
    world.commit(0, b"started");
    for disk in [FakeDisk::new(), backup.copy()] {
        world.restore(0, &disk);
        world.lead(0);
        assert_eq!(world.payloads(0), ["started"]);
    }
    let clone = world.add_copy(backup);
    world.lead(clone);
    assert_eq!(world.payloads(clone), ["started"]);
    let seq = world.write(0, b"another start");
    world.run_until("fenced", |world| world.phase(0) == Some(Phase::Fenced));
    assert!(world.journal(0).committed() < seq);
}

#[test]
fn without_a_term_record_a_refused_job_would_run() {
    let mut world = World::running(3);
    let backup = world.copies[0].disk.copy();
    world.confine(0, &[C]);
    world.write(0, b"refused");
    world.run_for(SECOND);

    // Term 2 wins A and B, and then reaches only B.
    world.restore(0, &backup);
    world.confine(0, &[A, B]);
    world.start(0);
    world.run_until("the win", |world| world.journal(0).last_seq() == 2);
    world.confine(0, &[B]);
    world.run_for(SECOND);
    assert_eq!(world.call(B, ToMirror::Probe).0.state.last.term, 2);
    assert_eq!(world.phase(0), Some(Phase::Starting), "so it cannot accept the job");

    world.restore(0, &backup);
    world.confine(0, &[A, C]);
    world.lead(0);
    assert_eq!(world.payloads(0), ["refused"]);

    world.restore(0, &backup);
    world.confine(0, &[A, B]);
    world.lead_without(0, C);
    assert_eq!(world.payloads(0), ["refused"]);
}

#[test]
fn without_the_term_on_disk_lying_mirrors_could_offer_an_old_branch() {
    let mut world = World::running(3);
    world.commit(0, b"accepted");
    world.run_for(SECOND);
    let save = |world: &World| [A, B, C].map(|node| world.nodes[node].disk.copy());
    let restart_on = |world: &mut World, disks: &[FakeDisk; 3]| {
        world.cut_power(0, 0);
        (0..3).for_each(|node| world.restore_node(node, &disks[node]));
        world.lead(0);
    };
    let old = save(&world);

    // The mirrors lure it to a high term, whose record reaches them but never its disk.
    world.cut_power(0, 0);
    (0..3).for_each(|node| _ = world.call(node, ToMirror::Vote(Ballot { term: 9, candidate: 0 })));
    world.start(0);
    world.run_until("the win", |world| world.journal(0).last_seq() == 3);
    world.cut_power(0, 0);
    world.run_for(SECOND);
    assert_eq!(world.call(A, ToMirror::Probe).0.state.last.term, 10);
    let branch = save(&world);

    restart_on(&mut world, &old);
    world.commit(0, b"started");
    restart_on(&mut world, &branch);
    assert_eq!(world.payloads(0), ["accepted", "started"]);
}

#[test]
fn compared_by_stored_length_a_trimmed_log_would_lose_to_a_lagging_one() {
    let mut world = World::running(3);
    (0..10).for_each(|_| _ = world.commit(0, b"accepted"));
    world.run_for(SECOND);
    world.confine(0, &[A, B]);
    let kept = world.commit(0, b"started");
    world.journal(0).trim(kept).unwrap();
    world.run_for(SECOND);
    assert!(world.entries_on(C) > world.entries_on(B));
    world.restore(0, &FakeDisk::new());
    world.confine(0, &[B, C]);
    world.lead_without(0, A);
    assert_eq!(world.payloads(0), ["started"]);
}

#[test]
fn refilled_without_a_change_of_members_a_wiped_mirror_would_revive_a_fenced_copy() {
    // Wiped with a new address, and rolled back to before it knew the worker.
    for keeps_address in [false, true] {
        let mut world = World::new(1, 3);
        let blank = if keeps_address { world.nodes[B].disk.copy() } else { FakeDisk::new() };
        world.lead(0);
        world.run_for(SECOND);
        let clone = world.add_copy(world.copies[0].disk.copy());
        world.confine(0, &[A]);
        world.confine(clone, &[B, C]);
        world.lead(clone);
        world.commit(clone, b"started by the clone");
        world.cut_power(clone, 0);
        world.restore_node(B, &blank);

        world.confine(0, &[A, B]);
        let seq = world.write(0, b"started by the original");
        world.run_for(1000 * SECOND);
        assert!(world.journal(0).committed() < seq);
        assert_eq!(world.entries_on(B), 0);
        world.cuts.clear();
        world.run_until("fenced", |world| world.phase(0) == Some(Phase::Fenced));
    }
}
