//! What a commit costs in virtual time and in bytes.

use crate::world::{MS, SECOND, World};
use sealrun_protocol::route::{LinkCommand, LinkEvent};
use std::time::Duration;

/// Writes an entry every `gap`, and returns each one's wait for its commit, sorted.
fn waits(world: &mut World, count: usize, gap: Duration, bytes: usize) -> Vec<Duration> {
    let (mut open, mut waits) = (std::collections::VecDeque::new(), Vec::new());
    while waits.len() < count {
        if waits.len() + open.len() < count {
            open.push_back((world.write(0, &vec![0; bytes]), world.now));
        }
        world.reaches(gap, |world| {
            let committed = world.journal(0).committed();
            while let Some((_, at)) = open.pop_front_if(|(seq, _)| *seq <= committed) {
                waits.push(world.now - at);
            }
            false
        });
    }
    waits.sort();
    waits
}

fn distant() -> World {
    let mut world = World::new(1, 3);
    world.latency = 20 * MS;
    world.lead(0);
    world.run_for(SECOND);
    world.uplink_bytes = 0;
    world
}

#[test]
fn a_commit_takes_one_round_trip_and_one_datagram_even_with_a_mirror_frozen() {
    for frozen in [false, true] {
        let mut world = distant();
        world.nodes[0].up = !frozen;
        assert_eq!(waits(&mut world, 500, MS, 4000)[499], 40 * MS);
        assert!(world.uplink_bytes < 500 * 4000 * 105 / 100, "{}", world.uplink_bytes);
        world.nodes[0].up = true;
        // A relay that has said that a node is down also says when it is back.
        world.tell(0, world.answer(&LinkCommand::ListMirrors).unwrap());
        world.run_for(2 * SECOND);
        assert_eq!(world.entries_on(0), 501);
    }
}

#[test]
fn an_entry_that_was_lost_with_its_link_commits_one_round_trip_after_the_next_is_up() {
    let mut world = distant();
    world.confine(0, &[]);
    let seq = world.write(0, b"lost");
    world.run_for(30 * MS);
    world.cuts.clear();
    world.tell(0, LinkEvent::Up);
    assert!(world.reaches(40 * MS, |world| world.journal(0).committed() >= seq));
}

/// Mirror 0 has just confirmed an entry three seconds after its commit, and is quick again.
fn with_a_straggler() -> World {
    let mut world = distant();
    world.nodes[0].queueing = 3 * SECOND;
    world.commit(0, b"late");
    world.run_for(4 * SECOND);
    world.nodes[0].queueing = Duration::ZERO;
    world.run_for(4 * SECOND);
    assert_eq!(world.entries_on(0), 2);
    world
}

#[test]
fn a_straggler_is_fed_as_soon_as_a_commit_needs_it() {
    let mut world = with_a_straggler();
    world.commit(0, b"without it");
    world.nodes[1].up = false;
    let seq = world.write(0, b"needs it");
    assert!(world.reaches(500 * MS, |world| world.journal(0).committed() >= seq));
}

#[test]
fn an_entry_that_is_only_late_is_sent_once() {
    let mut world = distant();
    world.nodes.iter_mut().for_each(|node| node.queueing = 2 * SECOND);
    let before = world.uplink_bytes;
    world.commit(0, &[7; 10_000]);
    world.run_for(10 * SECOND);
    assert!(world.uplink_bytes - before < 11_000, "{}", world.uplink_bytes - before);
}

#[test]
fn one_percent_loss_costs_little() {
    for gap in [5 * MS, 500 * MS] {
        let mut world = distant();
        world.loss_percent = 1;
        let waits = waits(&mut world, 2000, gap, 1000);
        let sent = world.uplink_bytes as f64 / (2000.0 * 1082.0);
        println!(
            "every {gap:?}: p50 {:?}, p99 {:?}, max {:?}, {sent:.2}x",
            waits[1000], waits[1980], waits[1999]
        );
        assert!(waits[1000] == 40 * MS && waits[1980] < 130 * MS && sent < 1.5);
    }
}

#[test]
fn a_lost_datagram_is_sent_again_once_for_all_mirrors() {
    let mut world = distant();
    world.loss_percent = 100;
    world.write(0, &vec![0; 100_000]);
    world.run_for(MS);
    world.loss_percent = 0;
    world.write(0, b"shows the gap");
    world.run_for(SECOND);
    assert!((0..3).all(|node| world.entries_on(node) == 3));
    assert!(world.uplink_bytes < 210_000, "{}", world.uplink_bytes);
}

#[test]
fn a_burst_of_six_megabytes_commits_in_one_round_trip() {
    let mut world = distant();
    let last = (0..60).map(|_| world.write(0, &vec![0; 100_000])).last().unwrap();
    assert!(world.reaches(3 * world.latency, |world| world.journal(0).committed() >= last));
}

#[test]
fn mirrors_share_data_while_their_windows_are_full() {
    let mut world = distant();
    let last = (0..300).map(|_| world.write(0, &vec![0; 100_000])).last().unwrap();
    assert!(world.reaches(SECOND, |world| world.journal(0).committed() >= last));
    assert!(world.uplink_bytes < 300 * 101_000, "{}", world.uplink_bytes);
}

#[test]
fn a_mirror_far_behind_catches_up_a_window_at_a_time_from_the_trimmed_head() {
    let mut world = distant();
    world.nodes[0].up = false;
    world.commit(0, b"expired");
    let kept = world.commit(0, b"kept");
    waits(&mut world, 300, 10 * MS, 30_000);
    world.journal(0).trim(kept).unwrap();
    world.run_for(SECOND);
    (world.nodes[0].up, world.uplink_bytes) = (true, 0);
    world.run_until("the first window", |world| world.uplink_bytes > 0);
    assert!(world.uplink_bytes < 2300 * 1024);
    assert!(world.reaches(SECOND, |world| world.entries_on(0) == 302));
    assert!(world.uplink_bytes < 300 * 31_000);
}

#[test]
fn a_mirror_with_a_long_abandoned_suffix_is_brought_back() {
    let mut world = World::running(3);
    (0..50).for_each(|_| _ = world.commit(0, b"shared"));
    let backup = world.copies[0].disk.copy();
    world.confine(0, &[0]);
    (0..200).for_each(|_| _ = world.write(0, b"abandoned"));
    world.run_for(SECOND);
    world.restore(0, &backup);
    world.confine(0, &[1, 2]);
    world.lead(0);
    (0..150).for_each(|_| _ = world.commit(0, b"later"));
    world.confine(0, &[0, 1]);
    world.commit(0, b"needs the diverged mirror");
    assert_eq!(world.entries_on(0), world.journal(0).last_seq());
}

#[test]
fn full_mirrors_stop_new_work_and_are_not_flooded() {
    let mut world = World::running(1);
    let disk = world.nodes[0].disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    let now = world.time();
    world.nodes[0]
        .mirror
        .handle_timeout(sealrun_protocol::Now { tick: now.tick + 20 * SECOND, ..now })
        .unwrap();
    let seq = world.write(0, &[0; 10_000]);
    world.run_for(60 * SECOND);
    assert!(!world.journal(0).has_room() && world.journal(0).committed() < seq);
    assert_eq!(world.journal(0).status().waiting_for.unwrap(), "space on its mirrors");
    assert!(world.uplink_bytes < 60 * 10_000, "{}", world.uplink_bytes);
}

#[test]
fn can_commit_follows_the_majority_and_returns_by_itself() {
    let mut world = World::running(3);
    world.confine(0, &[0, 1]);
    assert!(!world.reaches(60 * SECOND, |world| !world.can_commit(0)));
    world.confine(0, &[0]);
    assert!(world.reaches(11 * SECOND, |world| !world.can_commit(0)));
    assert!(!world.reaches(60 * SECOND, |world| world.can_commit(0)));
    world.confine(0, &[0, 2]);
    assert!(world.reaches(11 * SECOND, |world| world.can_commit(0)));
}

#[test]
fn can_commit_needs_answers_over_the_present_link() {
    let mut world = World::running(3);
    world.tell(0, LinkEvent::Down("reset".into()));
    assert!(!world.can_commit(0));
    world.run_for(MS);
    world.tell(0, LinkEvent::Up);
    assert!(!world.can_commit(0));
    assert!(world.reaches(10 * MS, |world| world.can_commit(0)));
}
