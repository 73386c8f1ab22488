//! A worker whose disk went back is no witness, so one mirror that went back unseen could hide a commit.

use crate::world::{MS, SECOND, World};
use sealrun_journal::Phase;
use sealrun_protocol::mirror::ToMirror;
use sealrun_storage::fake::FakeDisk;

/// Nodes 0 and 1 commit an entry. Node 0 forgets it, and node 1 is silent as the worker starts on this disk.
fn hide_a_commit(backup: impl FnOnce(&World) -> FakeDisk) -> World {
    let mut world = World::running(3);
    let backup = backup(&world);
    world.cut_power(0, 0);
    world.lead(0);
    world.run_for(SECOND);
    let node = world.nodes[0].disk.copy();
    world.confine(0, &[0, 1]);
    world.commit(0, b"started");
    world.restore_node(0, &node);
    world.restore(0, &backup);
    world.confine(0, &[0, 2]);
    world.start(0);
    world.run_for(600 * SECOND);
    world
}

#[test]
fn a_new_or_old_disk_hears_every_member() {
    let backups: [fn(&World) -> FakeDisk; 2] =
        [|_| FakeDisk::new(), |world| world.copies[0].disk.copy()];
    for backup in backups {
        let mut world = hide_a_commit(backup);
        assert_eq!(world.phase(0), Some(Phase::Starting));
        let reason = world.journal(0).status().waiting_for.unwrap();
        for part in ["this worker's disk", "node1", "--declare-dead"] {
            assert!(reason.contains(part), "{reason}");
        }
        world.cuts.clear();
        world.run_until("the lead", |world| world.phase(0) == Some(Phase::Leading));
        assert_eq!(world.payloads(0), ["started"]);
    }
}

#[test]
fn a_backup_of_the_present_term_hears_every_member() {
    let mut world = World::running(3);
    world.run_for(SECOND);
    let (backup, node) = (world.copies[0].disk.copy(), world.nodes[0].disk.copy());
    world.confine(0, &[0, 1]);
    world.commit(0, b"started");
    world.restore_node(0, &node);
    world.restore(0, &backup);
    world.confine(0, &[0, 2]);
    world.start(0);
    world.journal(0).note_restore();
    world.run_for(600 * SECOND);
    assert_eq!(world.phase(0), Some(Phase::Starting));
    world.cuts.clear();
    world.run_until("the lead", |world| world.phase(0) == Some(Phase::Leading));
    assert_eq!(world.payloads(0), ["started"]);
}

#[test]
fn the_owners_word_ends_that_wait() {
    let mut world = hide_a_commit(|_| FakeDisk::new());
    let silent = world.address(1);
    world.journal(0).declare_dead(silent);
    world.run_until("the lead", |world| world.phase(0) == Some(Phase::Leading));
}

/// Its worker may need to remember for days that it was behind, as while an adopted run lasts.
#[test]
fn a_disk_that_has_caught_up_waits_for_no_member_until_it_goes_back_again() {
    let mut world = World::running(3);
    world.restore(0, &FakeDisk::new());
    world.lead(0);
    world.run_for(SECOND);
    let caught_up = world.copies[0].disk.copy();
    world.cut_power(0, 0);
    world.confine(0, &[0, 1]);
    world.lead(0);
    assert!(world.journal(0).went_back());
    world.restore(0, &caught_up);
    world.lead_without(0, 2);
}

/// The lost members may have decided on the newcomers, which could then elect an old disk.
#[test]
fn every_mirror_with_a_copy_learns_of_a_new_root_before_it_commits() {
    let mut outsiders = 0;
    for seed in 0..12 {
        let mut world = World::new(seed, 3);
        world.lead(0);
        world.run_for(SECOND);
        (0..2).for_each(|_| _ = world.add_node());
        (0..2).for_each(|node| world.nodes[node].draining = true);
        world.run_until("a newcomer", |world| world.entries_on(3) + world.entries_on(4) > 0);
        world.cut_power(0, 0);
        world.run_for(10 * MS);
        for node in 0..2 {
            world.wipe_node(node);
            world.nodes[node].draining = false;
        }
        world.lead(0);
        let members = world.members(0);
        let set = |world: &mut World, node| {
            world.call(node, ToMirror::Probe).0.state.tenure.map(|it| it.set)
        };
        let root = members.iter().filter_map(|&node| set(&mut world, node)).max();
        for node in (0..5).filter(|node| !members.contains(node)) {
            if world.entries_on(node) > 0 {
                outsiders += 1;
                assert_eq!(set(&mut world, node), root, "seed {seed}, node {node}");
            }
        }
    }
    assert!(outsiders > 0);
}
