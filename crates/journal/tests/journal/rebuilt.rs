//! A relay that comes back with two nodes empty, and without the third.

use crate::world::{SECOND, World};
use sealrun_journal::Phase;
use sealrun_protocol::route::LinkEvent;
use sealrun_storage::fake::FakeDisk;

fn rebuild(world: &mut World) {
    world.nodes[2].up = false;
    (0..2).for_each(|node| world.wipe_node(node));
}

fn commits_within(world: &mut World, seconds: u32) -> bool {
    let seq = world.write(0, b"after");
    world.reaches(seconds * SECOND, |world| world.journal(0).committed() >= seq)
}

/// A stopped process, a suspended machine, and a restored one whose own clocks show nothing.
const PAUSES: [fn(&mut World); 3] = [
    |world| world.now += 5 * SECOND,
    |world| world.copies_ahead += 5 * SECOND,
    |world| world.nodes_ahead += 60 * SECOND,
];

#[test]
fn a_worker_that_never_paused_waits_ten_seconds_and_keeps_its_epoch() {
    let mut world = World::running(3);
    world.commit(0, b"before");
    let epoch = world.journal(0).epoch();
    world.confine(0, &[]);
    world.run_for(3600 * SECOND);
    rebuild(&mut world);
    world.cuts.clear();
    assert!(!commits_within(&mut world, 10));
    assert!(commits_within(&mut world, 25));
    assert!(world.reaches(SECOND, |world| world.can_commit(0)));

    world.restore(0, &FakeDisk::new());
    world.nodes[2].up = true;
    world.lead(0);
    assert_eq!(world.payloads(0), ["before", "after", "after"]);
    assert_eq!(world.journal(0).epoch(), epoch);
}

#[test]
fn a_change_of_node_does_not_begin_the_wait_again() {
    let mut world = World::running(3);
    rebuild(&mut world);
    let seq = world.write(0, b"after");
    for _ in 0..2 {
        world.run_for(4 * SECOND);
        world.tell(0, LinkEvent::Down("the node hangs".into()));
        world.tell(0, LinkEvent::Up);
    }
    assert!(world.journal(0).committed() < seq);
    assert!(world.reaches(5 * SECOND, |world| world.journal(0).committed() >= seq));
}

#[test]
fn a_paused_worker_waits_for_the_silent_member_and_says_why() {
    for pause in PAUSES {
        let mut world = World::running(3);
        pause(&mut world);
        rebuild(&mut world);
        assert!(!commits_within(&mut world, 600));
        let reason = world.journal(0).status().waiting_for.unwrap();
        assert!(reason.contains("paused") && reason.contains("relay forget"), "{reason}");
        world.nodes[2].up = true;
        assert!(commits_within(&mut world, 15));
    }
}

#[test]
fn a_pause_is_over_once_a_majority_has_answered() {
    for pause in PAUSES {
        let mut world = World::running(3);
        pause(&mut world);
        world.run_for(12 * SECOND);
        rebuild(&mut world);
        assert!(commits_within(&mut world, 15));
    }
}

#[test]
fn replies_from_before_a_pause_do_not_end_it() {
    let mut world = World::running(3);
    world.write(0, b"answered into a socket");
    world.run_for(world.latency);
    world.now += 60 * SECOND;
    rebuild(&mut world);
    assert!(!commits_within(&mut world, 600));
}

#[test]
fn a_survivor_that_answers_in_time_fences_a_stale_clone() {
    let mut world = World::running(3);
    world.confine(0, &[]);
    let clone = world.add_copy(world.copies[0].disk.copy());
    world.lead(clone);
    world.commit(clone, b"started");
    world.cut_power(clone, 0);
    rebuild(&mut world);
    world.cuts.clear();
    let committed = world.journal(0).committed();
    assert!(!commits_within(&mut world, 8));
    world.nodes[2].up = true;
    world.run_until("the fence", |world| world.phase(0) == Some(Phase::Fenced));
    assert_eq!(world.journal(0).committed(), committed);
}

#[test]
fn a_rivals_entry_on_any_listed_mirror_stops_a_worker_whose_members_are_all_lost() {
    let mut world = World::running(3);
    world.confine(0, &[]);
    let clone = world.add_copy(world.copies[0].disk.copy());
    world.lead(clone);
    let refuge = world.add_node();
    world.confine(0, &[]);
    (0..3).for_each(|node| world.nodes[node].draining = true);
    world.run_until("the move", |world| world.members(clone) == [refuge]);
    world.commit(clone, b"started");
    world.cut_power(clone, 0);
    (0..3).for_each(|node| world.nodes[node].draining = false);
    world.nodes[refuge].draining = true;
    (0..3).for_each(|node| world.wipe_node(node));
    world.cuts.clear();
    assert!(!commits_within(&mut world, 600));
    assert_eq!(world.phase(0), Some(Phase::Fenced));
}

#[test]
fn one_lost_member_and_a_silent_one_are_not_a_lost_majority() {
    let mut world = World::running(3);
    world.wipe_node(0);
    world.nodes[2].up = false;
    assert!(!commits_within(&mut world, 3600));
}

#[test]
fn members_that_are_merely_missing_from_the_list_are_waited_for() {
    let mut world = World::running(3);
    world.add_node();
    (0..3).for_each(|node| (world.nodes[node].up, world.nodes[node].listed) = (false, false));
    assert!(!commits_within(&mut world, 600));
    world.cut_power(0, 0);
    world.start(0);
    assert!(!world.reaches(600 * SECOND, |world| world.phase(0) == Some(Phase::Leading)));
}

fn forget(world: &mut World, nodes: &[usize]) {
    nodes
        .iter()
        .for_each(|&node| (world.nodes[node].up, world.nodes[node].listed) = (false, false));
    nodes.iter().for_each(|&node| world.nodes[node].forgotten = true);
    world.tell(0, LinkEvent::Forgotten(nodes.iter().map(|node| format!("node{node}")).collect()));
}

#[test]
fn the_hosts_word_is_enough_for_a_paused_worker() {
    for pause in PAUSES {
        let mut world = World::running(3);
        pause(&mut world);
        rebuild(&mut world);
        assert!(!commits_within(&mut world, 60));
        forget(&mut world, &[2]);
        assert!(commits_within(&mut world, 15));
    }
}

#[test]
fn the_hosts_word_is_enough_for_a_start() {
    let mut world = World::running(3);
    world.commit(0, b"before");
    world.cut_power(0, 0);
    rebuild(&mut world);
    world.start(0);
    assert!(!world.reaches(600 * SECOND, |world| world.phase(0) == Some(Phase::Leading)));
    forget(&mut world, &[2]);
    assert!(world.reaches(15 * SECOND, |world| world.phase(0) == Some(Phase::Leading)));
    assert_eq!(world.payloads(0), ["before"]);
}

#[test]
fn two_forgotten_nodes_leave_a_worker_with_the_third() {
    let mut world = World::running(3);
    forget(&mut world, &[1, 2]);
    assert!(commits_within(&mut world, 15));
    world.run_until("the change", |world| world.members(0) == [0]);
}

#[test]
fn a_forgotten_node_that_still_answers_stays_a_member() {
    let mut world = World::running(3);
    forget(&mut world, &[2]);
    world.nodes[2].up = true;
    world.run_for(600 * SECOND);
    assert_eq!(world.members(0), [0, 1, 2]);
}
