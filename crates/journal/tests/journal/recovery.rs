//! The rows of the recovery table that concern a start among mirrors.

use crate::world::{MS, SECOND, World};
use sealrun_journal::{Error, Finder, Phase, release};
use sealrun_protocol::{
    Identity,
    mirror::{Ballot, ToMirror},
    policy::{Backup, Rules},
    route::{Datagram, Delivery, LinkCommand, LinkEvent, Route},
};
use sealrun_storage::fake::FakeDisk;
use std::sync::Arc;

#[test]
fn a_new_worker_takes_three_nodes_or_one() {
    for (nodes, members) in [(1, 1), (2, 1), (3, 3), (7, 3)] {
        let mut world = World::new(nodes as u64, nodes);
        world.lead(0);
        assert!(world.now < 20 * MS, "{:?}", world.now);
        world.run_for(200 * SECOND);
        assert_eq!((world.members(0).len(), world.journal(0).last_seq()), (members, 1));
    }
}

#[test]
fn a_new_worker_waits_for_every_node_and_names_the_way_out() {
    let mut world = World::new(1, 3);
    world.confine(0, &[0]);
    world.start(0);
    world.run_for(600 * SECOND);
    assert!(matches!(world.journal(0).append(b"too early"), Err(Error::NotLeading)));
    assert!(world.journal(0).status().waiting_for.unwrap().contains(&world.address(2).to_string()));
    world.confine(0, &[0, 1]);
    world.run_for(600 * SECOND);
    assert_eq!((world.phase(0), world.entries_on(0)), (Some(Phase::Starting), 0));
    let reason = world.journal(0).status().waiting_for.unwrap();
    assert_eq!(reason.matches("node \"").count(), 1, "{reason}");
    assert!(reason.contains(&world.address(2).to_string()) && reason.contains("relay forget"));
    world.cuts.clear();
    world.run_until("the third copy", |world| world.entries_on(2) > 0);
}

#[test]
fn a_disk_from_before_the_first_start_waits_for_a_sole_mirror_after_the_cluster_grew() {
    let mut world = World::running(1);
    world.commit(0, b"spent key");
    let epoch = world.journal(0).epoch();
    world.restore(0, &FakeDisk::new());
    (0..2).for_each(|_| _ = world.add_node());
    world.nodes[0].up = false;
    world.start(0);
    world.run_for(600 * SECOND);
    assert_eq!(world.phase(0), Some(Phase::Starting));
    world.nodes[0].up = true;
    world.run_until("the lead", |world| world.phase(0) == Some(Phase::Leading));
    assert_eq!((world.payloads(0), world.journal(0).epoch()), (vec!["spent key".into()], epoch));
}

#[test]
fn a_new_worker_starts_once_a_silent_mirror_is_declared_dead() {
    let mut world = World::new(1, 4);
    world.nodes[3].up = false;
    world.start(0);
    world.run_for(600 * SECOND);
    assert_eq!(world.phase(0), Some(Phase::Starting));
    let dead = world.address(3);
    world.journal(0).declare_dead(dead);
    world.run_until("the lead", |world| world.phase(0) == Some(Phase::Leading));
    assert_eq!(world.members(0), [0, 1, 2]);
}

#[test]
fn an_empty_disk_is_rebuilt_from_a_trimmed_log() {
    let mut world = World::running(5);
    world.commit(0, b"expired");
    let kept = world.commit(0, b"kept");
    (0..30).for_each(|_| _ = world.commit(0, &[b'x'; 30_000]));
    world.journal(0).trim(kept).unwrap();
    world.run_for(SECOND);
    let (payloads, epoch) = (world.payloads(0), world.journal(0).epoch());
    world.restore(0, &FakeDisk::new());
    world.lead(0);
    assert_eq!((world.payloads(0), world.journal(0).epoch()), (payloads, epoch));
}

#[test]
fn a_recovering_worker_never_founds_a_log() {
    let mut world = World::new(1, 3);
    world.settings.recovering = true;
    world.start(0);
    world.run_for(600 * SECOND);
    assert_eq!((world.phase(0), world.entries_on(0)), (Some(Phase::Starting), 0));
}

#[test]
fn an_entry_that_only_mirrors_synced_is_adopted() {
    let mut world = World::running(3);
    world.write(0, b"in flight");
    world.cut_power(0, 0);
    world.run_for(SECOND);
    world.lead(0);
    assert_eq!(world.payloads(0), ["in flight"]);
}

#[test]
fn an_entry_that_only_the_worker_synced_is_committed_by_the_next_term() {
    let mut world = World::running(3);
    world.confine(0, &[]);
    world.write(0, b"local");
    world.run_for(SECOND);
    world.cut_power(0, 0);
    world.cuts.clear();
    world.lead(0);
    world.restore(0, &FakeDisk::new());
    world.lead(0);
    assert_eq!(world.payloads(0), ["local"]);
}

/// A backup whose last entries were never committed, and a later history without them.
fn diverged() -> (World, FakeDisk) {
    let mut world = World::running(3);
    world.commit(0, b"shared");
    let early = world.copies[0].disk.copy();
    world.confine(0, &[]);
    (0..5).for_each(|_| _ = world.write(0, b"abandoned"));
    world.run_for(SECOND);
    let backup = world.copies[0].disk.copy();
    world.restore(0, &early);
    world.cuts.clear();
    world.lead(0);
    (0..9).for_each(|_| _ = world.commit(0, &[b'x'; 40_000]));
    (world, backup)
}

#[test]
fn a_diverged_disk_is_replaced_and_a_crash_at_any_step_loses_nothing() {
    let (mut world, backup) = diverged();
    let payloads = world.payloads(0);
    for operations in 0.. {
        world.restore(0, &backup);
        world.start(0);
        world.copies[0].disk.fail_after(operations);
        world.run_until("the end", |world| world.phase(0) != Some(Phase::Starting));
        let finished = world.phase(0).is_some();
        world.cut_power(0, operations);
        world.start(0);
        assert_eq!(world.payloads(0)[0], "shared");
        world.run_until("leading", |world| world.phase(0) == Some(Phase::Leading));
        assert_eq!(world.payloads(0), payloads);
        if finished {
            return assert!(operations > 8);
        }
    }
}

#[test]
fn unreachable_members_are_waited_for() {
    let mut world = World::running(3);
    let epoch = world.journal(0).epoch();
    world.cut_power(0, 0);
    world.wipe_node(0);
    world.confine(0, &[0, 1]);
    world.start(0);
    world.run_for(3600 * SECOND);
    assert_eq!(world.phase(0), Some(Phase::Starting));
    world.cuts.clear();
    world.run_until("three members", |world| world.members(0) == [0, 1, 2]);
    assert_eq!(world.journal(0).epoch(), epoch);
}

#[test]
fn a_start_with_most_members_lost_begins_an_epoch_and_keeps_the_best_log() {
    let mut world = World::running(3);
    let (backup, epoch) = (world.copies[0].disk.copy(), world.journal(0).epoch());
    world.commit(0, b"outcome");
    world.run_for(SECOND);
    world.restore(0, &backup);
    world.wipe_node(0);
    world.wipe_node(1);
    world.confine(0, &[0, 1]);
    world.start(0);
    world.run_for(600 * SECOND);
    assert_eq!(world.phase(0), Some(Phase::Starting), "the survivor must be heard");
    world.cuts.clear();
    world.run_until("leading", |world| world.phase(0) == Some(Phase::Leading));
    assert_ne!(world.journal(0).epoch(), epoch);
    assert_eq!((world.payloads(0), world.members(0)), (vec!["outcome".into()], vec![0, 1, 2]));
}

#[test]
fn mirrors_declared_dead_let_a_start_begin_an_epoch() {
    let mut world = World::running(3);
    let epoch = world.journal(0).epoch();
    world.cut_power(0, 0);
    world.confine(0, &[2]);
    world.start(0);
    for node in [0, 1] {
        let address = world.address(node);
        world.journal(0).declare_dead(address);
    }
    world.run_until("leading", |world| world.phase(0) == Some(Phase::Leading));
    assert!(world.journal(0).epoch() != epoch && world.members(0) == [2]);
}

#[test]
fn a_clone_fences_an_idle_original_until_it_is_released() {
    let mut world = World::running(3);
    let clone = world.add_copy(world.copies[0].disk.copy());
    world.lead(clone);
    world.commit(clone, b"by the clone");
    assert!(world.reaches(11 * SECOND, |world| world.phase(0) == Some(Phase::Fenced)));
    world.cut_power(0, 0);
    world.start(0);
    world.run_for(60 * SECOND);
    assert_eq!((world.phase(0), world.phase(clone)), (Some(Phase::Fenced), Some(Phase::Leading)));

    world.cut_power(0, 0);
    release(&mut world.copies[0].disk).unwrap();
    world.lead(0);
    assert_eq!(world.payloads(0), ["by the clone"]);
    world.run_until("fenced", |world| world.phase(clone) == Some(Phase::Fenced));
}

#[test]
fn an_original_that_is_outbid_before_the_clone_has_written_is_fenced_soon_after_it_has() {
    for pause in [10 * MS, 3 * SECOND] {
        let mut world = World::running(3);
        let clone = world.add_copy(world.copies[0].disk.copy());
        (0..3).for_each(|node| {
            _ = world.call(node, ToMirror::Vote(Ballot { term: 2, candidate: 7 }))
        });
        world.write(0, b"turned away");
        world.run_for(pause);
        assert_eq!(world.phase(0), Some(Phase::Leading));
        world.lead(clone);
        assert!(world.reaches(SECOND, |world| world.phase(0) == Some(Phase::Fenced)));
    }
}

#[test]
fn one_mirror_with_a_rivals_entry_is_enough_to_fence() {
    let mut world = World::running(3);
    let clone = world.add_copy(world.copies[0].disk.copy());
    world.confine(0, &[0, 1]);
    world.confine(clone, &[1, 2]);
    world.lead(clone);
    world.run_until("fenced", |world| world.phase(0) == Some(Phase::Fenced));
    assert_eq!(world.phase(clone), Some(Phase::Leading));
}

#[test]
fn two_copies_that_start_together_leave_one_leader() {
    for seed in 0..8 {
        let mut world = World::new(seed, 3);
        world.jitter = 5 * MS;
        let twin = world.add_copy(FakeDisk::new());
        world.start(0);
        world.start(twin);
        world.run_for(120 * SECOND);
        let phases = [world.phase(0), world.phase(twin)];
        assert!(
            phases.contains(&Some(Phase::Leading)) && phases.contains(&Some(Phase::Fenced)),
            "{phases:?}"
        );
    }
}

#[test]
fn a_vote_that_a_dead_rival_got_from_a_minority_is_outbid() {
    let mut world = World::running(3);
    world.call(2, ToMirror::Vote(Ballot { term: 50, candidate: 7 }));
    for _ in 0..300 {
        world.commit(0, b"work goes on");
        world.run_for(100 * MS);
    }
    let status = world.journal(0).status();
    assert!(status.term == 51 && status.mirrors.iter().all(|mirror| mirror.lag == 0), "{status:?}");
}

#[test]
fn a_rival_that_died_with_every_vote_and_no_entry_fences_nobody() {
    let mut world = World::running(3);
    for term in [50, 60] {
        (0..3).for_each(|node| _ = world.call(node, ToMirror::Vote(Ballot { term, candidate: 7 })));
        let seq = world.write(0, b"waits");
        world.run_for(5 * SECOND);
        let status = world.journal(0).status();
        assert!(status.committed < seq && status.waiting_for.unwrap().contains("no proof"));
        assert!(world.reaches(6 * SECOND, |world| world.journal(0).committed() >= seq));
    }
}

#[test]
fn an_original_whose_members_were_all_retired_finds_the_rivals_entry_elsewhere() {
    let mut world = World::running(1);
    let clone = world.add_copy(world.copies[0].disk.copy());
    let second = world.add_node();
    world.nodes[0].draining = true;
    world.confine(0, &[]);
    world.lead(clone);
    world.run_until("the move", |world| world.members(clone) == [second]);
    let address = world.address(second);
    world.journal(clone).blobs_mirrored(&[address]);
    world.run_until("the retirement", |world| world.entries_on(0) == 0);

    let seq = world.write(0, b"never committed");
    world.confine(0, &[0]);
    world.run_for(600 * SECOND);
    assert!(world.journal(0).committed() < seq);
    world.cuts.clear();
    world.run_until("fenced", |world| world.phase(0) == Some(Phase::Fenced));
    world.commit(clone, b"undisturbed");
}

#[test]
fn only_the_owner_finds_the_envelope_and_new_members_get_it_too() {
    let mut world = World::running(3);
    let owner = Arc::new(Identity::generate(&mut world.rng));
    let backup = Backup { holder: owner.address(), fleet: None, envelope: b"sealed keys".to_vec() };
    world.journal(0).set_rules(Rules { backups: vec![backup], ..Rules::default() }, 0).unwrap();
    assert!(!world.journal(0).has_recovery());
    world.run_until("a majority", |world| world.journal(0).has_recovery());
    world.wipe_node(0);
    world.run_for(60 * SECOND);

    let stranger = Arc::new(Identity::generate(&mut world.rng));
    for (who, copies) in [(owner, 3), (stranger, 0)] {
        let mut finder = Finder::new(who, world.identity.address(), Vec::new(), world.rng.fork());
        finder.handle_link(&LinkEvent::Up, world.time());
        while let Some(command) = finder.poll_command() {
            let LinkCommand::Send(datagram) = command else {
                finder.handle_link(&world.answer(&command).unwrap(), world.time());
                continue;
            };
            // The mirrors ask each other before they answer.
            let mut datagrams = vec![datagram];
            while let Some(Datagram { mut to, data }) = datagrams.pop() {
                let (to, head) = to.remove(0);
                let delivery =
                    Delivery { from: Route::Back { node: 0, connection: 0 }, head, data };
                match (0..3).find(|&node| Route::control(world.address(node)) == to) {
                    Some(node) => datagrams.extend(world.serve(node, delivery)),
                    None => finder.handle_link(&LinkEvent::Delivery(delivery), world.time()),
                }
            }
        }
        assert!(finder.is_exhausted());
        let found: Vec<_> = std::iter::from_fn(|| finder.poll_envelope()).collect();
        assert_eq!(found, vec![b"sealed keys"; copies]);
    }
}
