//! A restored worker finds its log, wherever that has moved since the backup.

use crate::world::{SECOND, World};
use sealrun_journal::MirrorRole;
use sealrun_storage::fake::FakeDisk;

/// Three new mirrors that the relay does not list.
fn add_own(world: &mut World) -> Vec<usize> {
    let own = Vec::from_iter((0..3).map(|_| world.add_node()));
    own.iter().for_each(|&node| world.nodes[node].listed = false);
    own
}

fn move_to(world: &mut World, own: &[usize]) {
    let addresses = Vec::from_iter(own.iter().map(|&node| world.address(node)));
    world.journal(0).set_own_mirrors(addresses.clone());
    world.run_until("the move", |world| world.members(0) == own);
    world.run_for(SECOND);
    world.journal(0).blobs_mirrored(&addresses);
    world.run_for(5 * SECOND);
}

fn assert_catches_up(world: &mut World, backup: &FakeDisk) {
    world.commit(0, b"spent");
    let epoch = world.journal(0).epoch();
    world.restore(0, backup);
    world.lead(0);
    assert_eq!((world.journal(0).epoch(), world.payloads(0)), (epoch, vec!["spent".into()]));
}

#[test]
fn successors_are_followed_through_any_number_of_moves() {
    let mut world = World::new(1, 0);
    let first = add_own(&mut world);
    world.settings.own_mirrors = first.iter().map(|&node| world.address(node)).collect();
    world.lead(0);
    let backup = world.copies[0].disk.copy();
    for _ in 0..3 {
        let own = add_own(&mut world);
        move_to(&mut world, &own);
        assert!(world.journal(0).status().mirrors.iter().all(|it| it.role == MirrorRole::Member));
    }
    world.settings.own_may_be_old = true;
    assert_catches_up(&mut world, &backup);
}

#[test]
fn new_disks_of_the_relay_are_told_where_the_log_is() {
    let mut world = World::running(3);
    let (backup, own) = (world.copies[0].disk.copy(), add_own(&mut world));
    move_to(&mut world, &own);
    for node in 0..3 {
        world.wipe_node(node);
        world.run_for(100 * SECOND);
        let disk = world.nodes[node].disk.clone();
        disk.power_loss(0);
        world.restore_node(node, &disk);
    }
    world.settings.own_may_be_old = true;
    assert_catches_up(&mut world, &backup);
}

#[test]
fn a_restored_list_of_own_mirrors_gives_way_to_the_log() {
    let mut world = World::running(3);
    let old = add_own(&mut world);
    move_to(&mut world, &old);
    let (backup, new) = (world.copies[0].disk.copy(), add_own(&mut world));
    move_to(&mut world, &[old[2], new[0], new[1]]);
    old[..2].iter().for_each(|&node| world.nodes[node].up = false);
    world.settings.own_mirrors = old.iter().map(|&node| world.address(node)).collect();
    world.settings.own_may_be_old = true;
    assert_catches_up(&mut world, &backup);
}

#[test]
fn a_start_that_lacks_votes_names_the_silent_and_the_way_out() {
    let mut world = World::running(3);
    world.cut_power(0, 0);
    world.confine(0, &[2]);
    world.start(0);
    world.run_for(10 * SECOND);
    let why = world.journal(0).status().waiting_for.unwrap();
    let names = |node| why.contains(&world.address(node).to_string());
    assert!(names(0) && names(1) && !names(2) && why.contains("--declare-dead"), "{why}");
}

#[test]
fn a_return_to_the_relay_leaves_every_own_mirror() {
    for (nodes, own) in [(3, 5), (6, 5), (3, 4), (2, 3)] {
        let mut world = World::running(nodes);
        let own = [add_own(&mut world), add_own(&mut world)].concat()[..own].to_vec();
        move_to(&mut world, &own);
        world.journal(0).set_own_mirrors(Vec::new());
        world.run_for(4000 * SECOND);
        let members = world.members(0);
        assert!(
            members.len() == nodes.min(3) && members.iter().all(|&it| it < nodes),
            "{members:?}"
        );
    }
}

#[test]
fn a_backup_does_not_bring_back_a_released_declaration_of_death() {
    let mut world = World::running(3);
    let dead = [0, 1].map(|node| world.address(node));
    dead.into_iter().for_each(|mirror| world.journal(0).declare_dead(mirror));
    world.run_until("one member", |world| world.members(0) == [2]);
    world.run_for(SECOND);
    let backup = world.copies[0].disk.copy();
    world.cut_power(0, 0);
    sealrun_journal::release(&mut world.copies[0].disk).unwrap();
    world.lead(0);
    world.run_until("three members", |world| world.members(0).len() == 3);
    world.run_for(SECOND);
    assert_catches_up(&mut world, &backup);
    world.cut_power(0, 0);
    world.lead(0);
    world.run_for(60 * SECOND);
    assert_eq!(world.members(0).len(), 3);
}

fn with_two_members() -> World {
    let mut world = World::running(3);
    (world.nodes[2].up, world.nodes[2].listed, world.nodes[2].forgotten) = (false, false, true);
    world.run_until("two members", |world| world.members(0) == [0, 1]);
    world.run_for(SECOND);
    world
}

#[test]
fn one_of_two_members_vouches_for_the_log() {
    let mut world = with_two_members();
    let backup = world.copies[0].disk.copy();
    world.commit(0, b"spent");
    let epoch = world.journal(0).epoch();
    world.restore(0, &backup);
    world.wipe_node(0);
    world.lead(0);
    assert_eq!((world.journal(0).epoch(), world.payloads(0)), (epoch, vec!["spent".into()]));
}

/// The worker's memo shows that it lacks none of its own commits, but not that no copy has run.
#[test]
fn one_of_two_members_does_not_vouch_after_a_reboot() {
    let mut world = with_two_members();
    let (epoch, snapshot) = (world.journal(0).epoch(), world.nodes[1].disk.copy());
    world.cut_power(0, 0);
    let own_memo = std::mem::take(&mut world.settings.memo);
    let clone = world.add_copy(world.copies[0].disk.copy());
    world.lead(clone);
    world.commit(clone, b"started");
    world.cut_power(clone, 0);

    world.wipe_node(0);
    world.restore_node(1, &snapshot);
    world.nodes[1].mirror.judge_store(Default::default(), None, false);
    world.settings.memo = own_memo;
    world.lead(0);
    assert_ne!(world.journal(0).epoch(), epoch, "its queue may have run");
}

#[test]
fn a_leader_does_not_leave_out_a_silent_member_that_could_vouch_for_another_copy() {
    let mut world = with_two_members();
    world.wipe_node(0);
    let spare = world.add_node();
    world.confine(0, &[0, spare]);
    let seq = world.write(0, b"start");
    world.run_for(200 * SECOND);
    assert!(world.journal(0).committed() < seq);
    world.confine(0, &[0, 1, spare]);
    world.run_until("the commit", |world| world.journal(0).committed() >= seq);
}
