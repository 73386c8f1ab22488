use crate::world::{MS, SECOND, World};
use sealrun_journal::{MirrorHealth, MirrorRole, Phase};
use sealrun_protocol::mirror::ToMirror;
use sealrun_storage::fake::FakeDisk;

fn is_settled(world: &mut World) -> bool {
    let mut active = world.journal(0).status().mirrors;
    active.retain(|mirror| mirror.role != MirrorRole::Former);
    active
        .iter()
        .all(|m| (m.role, m.state, m.lag) == (MirrorRole::Member, MirrorHealth::Answering, 0))
}

fn settle_on(world: &mut World, nodes: &[usize]) {
    world.run_until("the new members", |world| world.members(0) == nodes && is_settled(world));
}

fn report_results_copied(world: &mut World) {
    let members: Vec<_> = world.members(0).iter().map(|&node| world.address(node)).collect();
    world.journal(0).blobs_mirrored(&members);
}

/// The log can be rebuilt from the present members, in the same epoch.
fn assert_recoverable(world: &mut World) {
    let (payloads, epoch) = (world.payloads(0), world.journal(0).epoch());
    world.restore(0, &FakeDisk::new());
    world.lead(0);
    assert_eq!((world.payloads(0), world.journal(0).epoch()), (payloads, epoch));
}

#[test]
fn a_live_worker_replaces_any_number_of_wiped_mirrors_in_its_epoch() {
    for (nodes, wiped) in [(1, 1), (3, 1), (3, 2), (3, 3)] {
        let mut world = World::running(nodes);
        world.commit(0, b"before");
        let (epoch, began) = (world.journal(0).epoch(), world.now);
        (0..wiped).for_each(|node| world.wipe_node(node));
        world.commit(0, b"after");
        settle_on(&mut world, &Vec::from_iter(0..nodes));
        assert!(world.now - began < 3 * SECOND, "{:?}", world.now - began);
        assert_eq!(world.journal(0).epoch(), epoch);
        assert_recoverable(&mut world);
    }
}

#[test]
fn nothing_is_committed_on_survivors_alone() {
    let mut world = World::running(3);
    world.confine(0, &[2]);
    let seq = world.write(0, b"waits");
    for node in [0, 1] {
        world.wipe_node(node);
    }
    world.run_for(100 * SECOND);
    assert!(world.journal(0).committed() < seq);
    assert_eq!(world.journal(0).status().waiting_for.unwrap(), "a majority of its mirrors");
}

#[test]
fn a_rolled_back_mirror_is_refilled_while_the_worker_is_idle() {
    let mut world = World::new(1, 3);
    let before_the_worker = world.nodes[0].disk.copy();
    world.lead(0);
    let early = world.nodes[0].disk.copy();
    world.commit(0, b"entry");
    for backup in [early, before_the_worker] {
        world.restore_node(0, &backup);
        world.run_for(12 * SECOND);
        assert_eq!(world.entries_on(0), world.journal(0).last_seq());
    }
}

#[test]
fn one_member_grows_to_three_but_not_to_two() {
    let mut world = World::running(1);
    world.commit(0, b"entry");
    world.add_node();
    world.nodes[1].draining = true;
    world.run_for(100 * SECOND);
    world.nodes[1].draining = false;
    world.run_for(200 * SECOND);
    assert_eq!(world.members(0).len(), 1);
    world.add_node();
    settle_on(&mut world, &[0, 1, 2]);
    assert_recoverable(&mut world);
}

#[test]
fn an_unreachable_member_is_replaced_after_some_minutes() {
    let mut world = World::running(4);
    let before = world.members(0);
    world.nodes[before[0]].up = false;
    world.run_for(290 * SECOND);
    assert_eq!(world.members(0), before);
    settle_on(&mut world, &Vec::from_iter((0..4).filter(|&node| node != before[0])));
}

#[test]
fn a_drained_mirror_keeps_its_data_until_results_are_copied() {
    let mut world = World::running(4);
    let leaver = world.members(0)[0];
    world.nodes[leaver].draining = true;
    settle_on(&mut world, &Vec::from_iter((0..4).filter(|&node| node != leaver)));
    world.run_for(13 * 3600 * SECOND);
    assert!(world.entries_on(leaver) > 0 && world.journal(0).former_mirrors().count() == 1);
    report_results_copied(&mut world);
    world.run_for(SECOND);
    assert!(world.entries_on(leaver) == 0 && world.journal(0).former_mirrors().count() == 0);
}

#[test]
fn with_no_spare_one_draining_member_stays_and_two_leave() {
    let mut world = World::running(3);
    world.nodes[0].draining = true;
    world.run_for(100 * SECOND);
    assert_eq!(world.members(0), [0, 1, 2]);
    world.nodes[1].draining = true;
    settle_on(&mut world, &[2]);
}

#[test]
fn added_nodes_end_up_with_the_share_that_a_new_worker_would_give_them() {
    let mut world = World::running(3);
    (0..9).for_each(|_| _ = world.add_node());
    let expected = World::running(12).members(0);
    assert_ne!(expected, [0, 1, 2]);
    world.run_for(1500 * SECOND);
    settle_on(&mut world, &expected);
}

#[test]
fn an_old_disk_finds_the_log_after_every_member_has_left() {
    for retired in [false, true] {
        let mut world = World::running(3);
        let (backup, epoch) = (world.copies[0].disk.copy(), world.journal(0).epoch());
        (0..3).for_each(|_| _ = world.add_node());
        (0..3).for_each(|node| world.nodes[node].draining = true);
        world.run_for(1300 * SECOND);
        settle_on(&mut world, &[3, 4, 5]);
        world.commit(0, b"started");
        if retired {
            report_results_copied(&mut world);
            world.run_until("retirement", |world| (0..3).all(|node| world.entries_on(node) == 0));
        }
        world.restore(0, &backup);
        world.confine(0, &[0, 1, 2]);
        world.start(0);
        world.run_for(600 * SECOND);
        assert_eq!(world.phase(0), Some(Phase::Starting));
        world.cuts.clear();
        world.run_until("leading", |world| world.phase(0) == Some(Phase::Leading));
        assert_eq!((world.payloads(0), world.journal(0).epoch()), (vec!["started".into()], epoch));
    }
}

#[test]
fn a_crash_at_any_moment_of_a_change_keeps_the_epoch() {
    for millis in 0..24 {
        let mut world = World::running(1);
        let epoch = world.journal(0).epoch();
        (0..2).for_each(|_| _ = world.add_node());
        world.run_until("the change", |world| world.journal(0).last_seq() > 1);
        world.run_for(millis * MS);
        world.cut_power(0, millis.into());
        world.lead(0);
        settle_on(&mut world, &[0, 1, 2]);
        assert_eq!(world.journal(0).epoch(), epoch);
    }
}

#[test]
fn a_newcomer_that_dies_while_it_is_filled_delays_no_commit() {
    let mut world = World::running(1);
    (0..2).for_each(|_| _ = world.add_node());
    world.run_until("the change", |world| world.journal(0).last_seq() > 1);
    world.confine(0, &[0]);
    for _ in 0..20 {
        let began = world.now;
        world.commit(0, b"entry");
        assert!(world.now - began <= 2 * MS);
        world.run_for(SECOND);
    }
    assert_eq!(world.journal(0).status().mirrors.len(), 1, "the change is called off");
}

#[test]
fn an_old_list_of_own_mirrors_drops_no_member_before_the_log_is_read() {
    let mut world = World::new(1, 3);
    let own = [0, 1, 2].map(|node| world.address(node));
    world.settings.own_mirrors = own.to_vec();
    world.lead(0);
    world.commit(0, b"newer settings");
    world.restore(0, &FakeDisk::new());
    (world.settings.own_mirrors, world.settings.own_may_be_old) = (own[..1].to_vec(), true);
    world.lead(0);
    world.journal(0).set_own_mirrors(own[..2].to_vec());
    world.run_for(10 * SECOND);
    assert_eq!(world.members(0), [0, 1, 2]);
    world.journal(0).confirm_own_mirrors();
    settle_on(&mut world, &[0, 1]);
}

#[test]
fn own_mirrors_replace_the_relays_and_are_lost_only_on_the_owners_word() {
    let mut world = World::running(3);
    let backup = world.copies[0].disk.copy();
    let own = [(); 3].map(|()| world.add_node());
    own.iter().for_each(|&node| world.nodes[node].listed = false);
    let addresses = own.map(|node| world.address(node));
    world.settings.own_mirrors = addresses.to_vec();
    let relays: Vec<FakeDisk> = (0..3).map(|node| world.nodes[node].disk.copy()).collect();
    world.journal(0).set_own_mirrors(addresses.to_vec());
    settle_on(&mut world, &own);
    world.commit(0, b"started");

    // The host rolls back all its mirrors, to match a rolled-back disk.
    (0..3).for_each(|node| world.restore_node(node, &relays[node]));
    world.restore(0, &backup);
    world.confine(0, &[0, 1, 2]);
    world.start(0);
    world.run_for(600 * SECOND);
    assert_eq!(world.phase(0), Some(Phase::Starting));
    world.cuts.clear();
    world.run_until("leading", |world| world.phase(0) == Some(Phase::Leading));
    assert_eq!(world.payloads(0), ["started"]);

    world.wipe_node(own[0]);
    world.run_for(1000 * SECOND);
    assert_eq!(world.journal(0).mirrors().count(), 3);
    world.journal(0).declare_dead(addresses[0]);
    settle_on(&mut world, &own[1..]);

    world.journal(0).set_own_mirrors(Vec::new());
    world.run_for(1500 * SECOND);
    settle_on(&mut world, &[0, 1, 2]);
}

#[test]
fn a_move_by_choice_waits_until_the_last_newcomer_has_the_results() {
    let mut world = World::running(3);
    world.wipe_node(0);
    settle_on(&mut world, &[0, 1, 2]);
    world.add_node();
    world.nodes[1].draining = true;
    world.run_for(300 * SECOND);
    assert_eq!(world.members(0), [0, 1, 2]);
    report_results_copied(&mut world);
    assert!(world.reaches(5 * SECOND, |world| world.members(0) == [0, 2, 3]));
}

#[test]
fn a_sole_mirror_that_is_wiped_while_draining_is_replaced() {
    let mut world = World::running(1);
    world.wipe_node(0);
    world.nodes[0].draining = true;
    world.commit(0, b"entry");
}

#[test]
fn an_old_disk_whose_members_are_gone_waits_for_the_one_node_that_is_down() {
    let mut world = World::running(3);
    let backup = world.copies[0].disk.copy();
    let last = world.add_node();
    (0..3).for_each(|node| world.nodes[node].draining = true);
    (0..3).for_each(|node| world.wipe_node(node));
    settle_on(&mut world, &[last]);
    world.commit(0, b"on one mirror");
    for draining in [false, true] {
        world.restore(0, &backup);
        (world.nodes[last].up, world.nodes[last].draining) = (false, draining);
        world.start(0);
        world.run_for(100 * SECOND);
        assert_eq!(world.phase(0), Some(Phase::Starting));
        world.nodes[last].up = true;
        world.run_until("the lead", |world| world.phase(0) == Some(Phase::Leading));
        assert_eq!(world.payloads(0), ["on one mirror"]);
    }
}

#[test]
fn an_earlier_runs_trim_is_in_effect_before_a_start_that_also_changes_members() {
    let mut world = World::running(3);
    world.commit(0, b"dropped");
    let kept = world.commit(0, b"kept");
    world.journal(0).trim(kept).unwrap();
    world.confine(0, &[]);
    world.write(0, b"last");
    world.run_for(SECOND);
    world.cut_power(0, 0);
    world.confine(0, &[0, 1, 2]);
    world.start(0);
    let before = world.journal(0).last_seq();
    world.run_until("the win", |world| world.journal(0).last_seq() > before);
    world.run_for(MS);
    let dead = world.address(0);
    world.journal(0).declare_dead(dead);
    world.run_until("the lead", |world| world.phase(0) == Some(Phase::Leading));
    assert_eq!(world.journal(0).first_seq(), kept);
}

#[test]
fn a_disk_from_before_the_first_start_waits_for_a_sole_mirror_that_went_down_draining() {
    let mut world = World::running(1);
    world.commit(0, b"entry");
    world.restore(0, &FakeDisk::new());
    world.add_node();
    (world.nodes[0].up, world.nodes[0].draining) = (false, true);
    world.start(0);
    world.run_for(100 * SECOND);
    assert_eq!(world.phase(0), Some(Phase::Starting));
}

#[test]
fn a_log_that_moves_while_a_copy_looks_for_it_is_not_taken_for_lost() {
    let mut world = World::running(1);
    let second = world.add_node();
    world.nodes[second].draining = true;
    let clone = world.add_copy(world.copies[0].disk.copy());
    world.confine(clone, &[second]);
    world.start(clone);
    world.run_for(2 * SECOND);

    world.confine(clone, &[]);
    (world.nodes[0].draining, world.nodes[second].draining) = (true, false);
    settle_on(&mut world, &[second]);
    report_results_copied(&mut world);
    world.run_until("the retirement", |world| world.entries_on(0) == 0);
    world.confine(clone, &[0]);
    world.run_for(100 * SECOND);
    assert_eq!(world.phase(clone), Some(Phase::Starting));
}

#[test]
fn successors_named_before_the_logs_last_term_are_not_waited_for() {
    let mut world = World::running(1);
    let second = world.add_node();
    world.nodes[0].draining = true;
    settle_on(&mut world, &[second]);
    report_results_copied(&mut world);
    world.run_until("the retirement", |world| world.entries_on(0) == 0);
    let retired = world.nodes[0].disk.copy();

    world.cut_power(0, 0);
    world.wipe_node(second);
    (world.nodes[0].draining, world.nodes[second].draining) = (false, true);
    world.lead(0);
    settle_on(&mut world, &[0]);
    world.cut_power(0, 0);
    world.restore_node(0, &retired);
    world.lead(0);
}

#[test]
fn a_start_with_one_member_finds_a_later_log_that_a_rolled_back_mirror_hides() {
    let mut world = World::running(1);
    let (old_worker, old_mirror) = (world.copies[0].disk.copy(), world.nodes[0].disk.copy());
    let second = world.add_node();
    world.nodes[0].draining = true;
    settle_on(&mut world, &[second]);
    world.commit(0, b"after the move");
    world.restore_node(0, &old_mirror);
    world.restore(0, &old_worker);
    world.lead(0);
    assert_eq!(world.payloads(0), ["after the move"]);
}

#[test]
fn a_member_that_goes_back_to_another_entry_of_the_same_number_is_corrected_while_idle() {
    let mut world = World::running(3);
    let backup = world.copies[0].disk.copy();
    world.confine(0, &[2]);
    world.write(0, b"on one mirror");
    world.run_for(SECOND);
    let diverged = world.nodes[2].disk.copy();
    world.restore(0, &backup);
    world.confine(0, &[0, 1]);
    world.lead(0);
    world.confine(0, &[0, 1, 2]);
    world.run_for(30 * SECOND);
    world.restore_node(2, &diverged);
    world.run_for(30 * SECOND);
    assert_eq!(world.call(2, ToMirror::Probe).0.state.last.term, 2);
}

#[test]
fn a_wiped_mirror_is_replaced_at_once_although_the_list_still_shows_its_node_as_down() {
    let mut world = World::running(3);
    world.run_for(100 * SECOND);
    let began = world.now;
    world.wipe_node(0);
    world.nodes[0].shown_down = true;
    world.commit(0, b"entry");
    settle_on(&mut world, &[0, 1, 2]);
    assert!(world.now - began < 3 * SECOND, "{:?}", world.now - began);
}

#[test]
fn a_set_that_shrinks_keeps_its_holders_until_results_are_copied_again() {
    let mut world = World::running(3);
    report_results_copied(&mut world);
    (0..2).for_each(|node| world.nodes[node].draining = true);
    settle_on(&mut world, &[2]);
    world.run_for(60 * SECOND);
    assert_eq!(world.journal(0).former_mirrors().count(), 2);
    report_results_copied(&mut world);
    world.run_for(SECOND);
    assert_eq!(world.journal(0).former_mirrors().count(), 0);
}

#[test]
fn a_leaving_member_is_named_as_a_source_at_every_step_of_a_change() {
    let mut world = World::running(3);
    (0..2).for_each(|node| world.nodes[node].draining = true);
    while world.journal(0).mirrors().count() > 1 || world.journal(0).former_mirrors().count() < 2 {
        assert!(world.now < 3600 * SECOND, "it never changes");
        world.run_for(SECOND / 2000);
        let journal = world.journal(0);
        assert_eq!(journal.mirrors().chain(journal.former_mirrors()).count(), 3);
    }
}

#[test]
fn two_slow_votes_do_not_leave_a_new_worker_with_one_mirror() {
    let mut world = World::new(1, 3);
    world.start(0);
    world.run_until("the bid", |world| world.journal(0).status().term > 0);
    world.confine(0, &[0]);
    world.run_for(300 * MS);
    world.cuts.clear();
    world.run_until("leading", |world| world.phase(0) == Some(Phase::Leading));
    assert_eq!(world.members(0), [0, 1, 2]);
}
