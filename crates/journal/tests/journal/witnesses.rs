//! Small results go to two of the three members.

use crate::{
    results::{
        BYTES, COUNT, all, carry, commit, copies_of, rebuild, result, results, with_results,
    },
    world::{MS, SECOND, World},
};
use sealrun_journal::{Attached, Attachments, Phase};
use sealrun_protocol::route::LinkEvent;
use sealrun_storage::fake::FakeDisk;
use std::time::Duration;

pub fn by_size(world: &World) -> Vec<usize> {
    let mut nodes = world.members(0);
    nodes.sort_by_key(|&node| world.nodes[node].disk.used_bytes());
    nodes
}

fn has_copies(world: &World, count: usize) -> bool {
    (0..COUNT).all(|number| copies_of(world, number) == count)
}

#[test]
fn the_witness_gets_every_entry_and_no_result() {
    let (mut world, _) = with_results(3);
    assert!(has_copies(&world, 3));
    assert!(world.uplink_bytes < (COUNT as usize + 1) * BYTES, "each left the worker once");
    assert!(world.journal(0).status().mirrors.iter().all(|mirror| mirror.lag == 0));
}

#[test]
fn the_witness_stands_in_for_a_silent_holder_with_the_bytes() {
    let (mut world, mut seqs) = with_results(3);
    let [_, silent, holder] = by_size(&world)[..] else { panic!() };
    world.confine(0, &Vec::from_iter((0..3).filter(|&node| node != silent)));
    let began = world.now;
    seqs.push(commit(&mut world, vec![Attached::New(result(COUNT))]));
    assert!(world.now - began < 200 * MS, "{:?}", world.now - began);

    // The worker's disk dies while the other holder is away.
    world.confine(0, &Vec::from_iter((0..3).filter(|&node| node != holder)));
    world.restore(0, &FakeDisk::new());
    world.lead_without(0, holder);
    assert_eq!(results(&mut world, &seqs), [all(), vec![Some(result(COUNT))]].concat());
}

#[test]
fn changes_of_link_do_not_keep_the_witness_from_standing_in() {
    let (mut world, _) = with_results(3);
    let silent = by_size(&world)[1];
    world.nodes[silent].queueing = 10 * SECOND;
    let attachments =
        Attachments { results: vec![Attached::New(result(COUNT))], ..Default::default() };
    let seq = world.journal(0).append_with(b"payload", attachments).unwrap();
    // Each new link gives the silent holder a new hearing.
    for _ in 0..10 {
        world.run_for(10 * MS);
        world.tell(0, LinkEvent::Up);
    }
    assert!(world.journal(0).status().committed >= seq);
}

#[test]
fn a_timeout_that_both_holders_share_sends_no_third_copy() {
    let (mut world, _) = with_results(3);
    world.nodes.iter_mut().for_each(|node| node.queueing = 40 * MS);
    let before = world.uplink_bytes;
    commit(&mut world, vec![Attached::New(result(COUNT))]);
    world.run_for(10 * SECOND);
    assert!(world.uplink_bytes - before < BYTES * 3 / 2);
}

#[test]
fn a_holder_that_missed_an_entry_gets_it_without_results_once_it_is_committed() {
    let (mut world, _) = with_results(3);
    let away = by_size(&world)[1];
    world.confine(0, &Vec::from_iter((0..3).filter(|&node| node != away)));
    commit(&mut world, vec![Attached::New(result(COUNT))]);
    let before = world.uplink_bytes;
    world.confine(0, &[0, 1, 2]);
    world.run_for(10 * SECOND);
    assert!(world.journal(0).status().mirrors.iter().all(|mirror| mirror.lag == 0));
    assert!(world.uplink_bytes - before < BYTES / 2 && copies_of(&world, COUNT) == 3);
}

#[test]
fn a_slow_member_becomes_the_witness() {
    for slow in 0..3 {
        let mut world = World::running(3);
        world.nodes[slow].queueing = 300 * MS;
        world.run_for(100 * SECOND);
        let began = world.now;
        (0..COUNT).for_each(|it| _ = commit(&mut world, vec![Attached::New(result(it))]));
        assert!(world.now - began < SECOND, "{:?}", world.now - began);
        world.run_for(10 * SECOND);
        assert!(has_copies(&world, 3) && by_size(&world)[0] == slow);
        assert!(world.journal(0).status().mirrors.iter().all(|mirror| mirror.lag == 0));
    }
}

#[test]
fn a_member_that_becomes_the_witness_while_it_catches_up_still_gets_every_entry() {
    for behind in 0..3 {
        let mut world = World::running(3);
        world.confine(0, &Vec::from_iter((0..3).filter(|&node| node != behind)));
        // More than one window, and all of an earlier term, so it must be sent with its results.
        (0..100).for_each(|_| _ = commit(&mut world, vec![Attached::New(result(0))]));
        world.cut_power(0, 0);
        world.nodes[behind].queueing = 300 * MS;
        world.confine(0, &[0, 1, 2]);
        world.lead(0);
        for _ in 0..50 {
            commit(&mut world, vec![Attached::New(result(1))]);
            world.run_for(50 * MS);
        }
        world.run_for(10 * SECOND);
        let mirrors = world.journal(0).status().mirrors;
        assert!(mirrors.iter().all(|mirror| mirror.lag == 0), "{mirrors:?}");
    }
}

#[test]
fn a_holder_that_was_last_heard_before_it_got_a_result_is_still_waited_for() {
    let (mut world, _) = with_results(3);
    let [witness, wiped, holder] = by_size(&world)[..] else { panic!() };
    let clone = world.add_copy(world.copies[0].disk.copy());
    world.confine(clone, &[holder]);
    world.start(clone);
    world.run_for(2 * SECOND);
    world.confine(clone, &[]);
    let seq = commit(&mut world, vec![Attached::New(result(COUNT))]);
    world.run_for(2 * SECOND);
    world.cut_power(0, 0);
    world.wipe_node(wiped);

    world.confine(clone, &[witness, wiped]);
    world.run_for(60 * SECOND);
    world.confine(clone, &[0, 1, 2]);
    world.run_until("leading", |world| world.phase(clone) == Some(Phase::Leading));
    assert!(world.journal(clone).result(seq, 0).unwrap() == Some(result(COUNT)));
}

#[test]
fn results_with_different_witnesses_are_all_rebuilt_from_the_one_entry_that_carries_them() {
    let (mut world, mut kept) = (World::running(3), Vec::new());
    for slow in 0..3 {
        world.nodes[slow].queueing = 300 * MS;
        world.run_for(600 * SECOND);
        let seq = commit(&mut world, vec![Attached::New(result(slow as u8))]);
        kept.push(Attached::Kept(seq, 0));
        world.run_for(10 * SECOND);
        world.nodes[slow].queueing = Duration::ZERO;
    }
    let seq = commit(&mut world, kept);
    world.journal(0).trim(seq).unwrap();
    world.commit(0, b"");
    world.run_for(60 * SECOND);
    rebuild(&mut world);
    for number in 0..3 {
        assert!(world.journal(0).result(seq, number.into()).unwrap() == Some(result(number)));
    }
}

#[test]
fn a_lost_copy_is_made_again() {
    let (mut world, seqs) = with_results(3);
    let seqs = carry(&mut world, &seqs);
    world.wipe_node(by_size(&world)[2]);
    world.run_for(60 * SECOND);
    assert!(has_copies(&world, 3));
    rebuild(&mut world);
    assert_eq!(results(&mut world, &seqs), all());
}

#[test]
fn a_witness_that_is_left_alone_is_given_the_results_before_the_holders_are_retired() {
    for is_carried in [false, true] {
        let (mut world, seqs) = with_results(3);
        let seqs = if is_carried { carry(&mut world, &seqs) } else { seqs };
        let nodes = by_size(&world);
        nodes[1..].iter().for_each(|&node| world.nodes[node].draining = true);
        world.run_until("one member", |world| world.members(0) == nodes[..1]);
        let witness = world.address(nodes[0]);
        world.journal(0).blobs_mirrored(&[witness]);
        world.run_until("retirement", |world| {
            world.entries_on(nodes[1]) + world.entries_on(nodes[2]) == 0
        });
        let disk = world.nodes[nodes[0]].disk.clone();
        disk.power_loss(0);
        world.restore_node(nodes[0], &disk);
        rebuild(&mut world);
        assert_eq!(results(&mut world, &seqs), all());
    }
}

#[test]
fn a_lone_member_that_goes_back_to_when_it_was_the_witness_lags_until_it_has_the_results() {
    let (mut world, seqs) = with_results(3);
    let nodes = by_size(&world);
    let backup = world.nodes[nodes[0]].disk.copy();
    nodes[1..].iter().for_each(|&node| world.nodes[node].draining = true);
    world.run_until("one member", |world| world.members(0) == nodes[..1]);
    world.run_for(10 * SECOND);
    nodes[1..].iter().for_each(|&node| world.wipe_node(node));

    world.cut_power(0, 0);
    world.restore_node(nodes[0], &backup);
    world.lead(0);
    world.run_until("no lag", |world| world.journal(0).status().mirrors[0].lag == 0);
    rebuild(&mut world);
    assert!(results(&mut world, &seqs) == all());
}

#[test]
fn a_rebuilt_worker_waits_for_a_holder_and_does_without_only_once_both_are_lost() {
    let (mut world, seqs) = with_results(3);
    let nodes = by_size(&world);
    world.wipe_node(nodes[1]);
    world.nodes[nodes[2]].up = false;
    world.restore(0, &FakeDisk::new());
    world.start(0);
    world.run_for(300 * SECOND);
    assert!(world.journal(0).last_seq() < seqs[0]);

    world.wipe_node(nodes[2]);
    world.nodes[nodes[2]].up = true;
    world.run_until("a new epoch", |world| world.phase(0) == Some(Phase::Leading));
    assert_eq!(world.payloads(0).iter().filter(|it| *it == "payload").count(), seqs.len());
    assert!(results(&mut world, &seqs).iter().all(Option::is_none));
}

#[test]
fn in_a_rush_the_witness_stands_in_for_a_silent_holder_and_not_for_a_longer_queue() {
    for (queueing, stands_in) in [(700 * MS, false), (60 * SECOND, true)] {
        let (mut world, _) = with_results(3);
        world.nodes.iter_mut().for_each(|node| node.queueing = 300 * MS);
        world.tell(0, LinkEvent::Rush(true));
        (0..30).for_each(|_| _ = commit(&mut world, vec![Attached::New(result(0))]));
        let (holder, before, began) = (by_size(&world)[2], world.uplink_results, world.now);
        world.nodes[holder].queueing = queueing;
        commit(&mut world, vec![Attached::New(result(COUNT))]);
        assert_eq!(world.uplink_results - before > 1, stands_in);
        assert!(world.now - began < 1300 * MS, "{:?}", world.now - began);
    }
}

#[test]
fn in_a_rush_the_witness_waits_longer_for_a_few_entries_than_for_many() {
    for (entries, waits) in [(3, true), (20, false)] {
        let (mut world, _) = with_results(3);
        let lags =
            |world: &mut World| world.journal(0).status().mirrors.iter().any(|it| it.lag > 0);
        world.tell(0, LinkEvent::Rush(true));
        (0..entries).for_each(|_| _ = commit(&mut world, vec![Attached::New(result(0))]));
        world.run_for(2 * SECOND);
        assert_eq!(lags(&mut world), waits);
        world.run_for(4 * SECOND);
        assert!(!lags(&mut world));
    }
}

#[test]
fn in_a_rush_late_mirrors_are_no_reason_to_keep_asking_for_the_list() {
    let [usually, in_a_rush] = [false, true].map(|is_rush| {
        let (mut world, _) = with_results(3);
        world.tell(0, LinkEvent::Rush(is_rush));
        world.nodes.iter_mut().for_each(|node| node.queueing = 60 * SECOND);
        world.lists = 0;
        world.write(0, b"late");
        world.run_for(6 * SECOND);
        world.lists
    });
    assert!(usually > 4 && in_a_rush <= 2, "{usually} and {in_a_rush}");
}
