//! An entry that points at a result is no copy of it, and a result is given up only by all.

use crate::{
    results::{all, carry, commit, copies_of, rebuild, result, results, with_results},
    witnesses::by_size,
    world::{MS, SECOND, World},
};
use sealrun_journal::{Attached, Attachments, Phase};
use sealrun_parcel::{Parcel, Part};
use sealrun_protocol::{
    mailbox::{Deposit, Slip},
    mirror::{Answer, ToMirror},
};
use sealrun_storage::fake::FakeDisk;

/// The witness, and then the holders.
fn roles(world: &World) -> [usize; 3] {
    by_size(world).try_into().unwrap()
}

#[test]
fn a_witness_that_stands_in_for_a_carry_is_given_the_results() {
    let (mut world, seqs) = with_results(3);
    let [witness, away, holder] = roles(&world);
    world.nodes[away].up = false;
    let seqs = carry(&mut world, &seqs);
    world.cut_power(0, 0);
    [away, holder].into_iter().for_each(|node| world.wipe_node(node));
    world.nodes[away].up = true;
    let disk = world.nodes[witness].disk.clone();
    disk.power_loss(0);
    world.restore_node(witness, &disk);
    rebuild(&mut world);
    assert!(results(&mut world, &seqs) == all());
}

#[test]
fn a_former_witness_is_sent_no_carried_result_while_both_holders_answer() {
    let (mut world, seqs) = with_results(3);
    let [_, slow, _] = roles(&world);
    world.nodes[slow].queueing = 100 * MS;
    world.run_for(600 * SECOND);
    let sent = world.uplink_results;
    carry(&mut world, &seqs);
    assert_eq!(world.uplink_results, sent);
}

#[test]
fn a_witness_that_stands_in_for_a_deposit_is_given_the_result() {
    let (mut world, seqs) = with_results(3);
    let [_, away, _] = roles(&world);
    world.nodes[away].up = false;
    let (reader, needs) = (world.address(0), seqs[3]);
    let deposit = Deposit { reader, needs, letter: vec![1], attached: Some((seqs[3], 0)) };
    let bytes = Slip::attach(&[Slip(Vec::new(), Some(deposit))]);
    world.journal(0).append_with(b"", Attachments { bytes, ..Default::default() }).unwrap();
    world.commit(0, b"");
    assert_eq!([3, 4].map(|number| copies_of(&world, number)), [4, 3]);
}

/// Release 0.3.0 counted a witness that had only the pointers.
#[test]
fn a_holder_that_missed_the_carry_is_searched_for_the_results() {
    let (mut world, seqs) = with_results(3);
    let [witness, away, holder] = roles(&world);
    let missed_the_carry = world.nodes[away].disk.copy();
    let seqs = carry(&mut world, &seqs);
    world.cut_power(0, 0);
    world.restore_node(away, &missed_the_carry);
    world.wipe_node(holder);
    assert_eq!(copies_of(&world, 0), 2);

    world.confine(0, &[witness, holder]);
    world.restore(0, &FakeDisk::new());
    world.start(0);
    world.run_for(60 * SECOND);
    let waiting_for = world.journal(0).status().waiting_for.unwrap();
    assert!(waiting_for.contains(&world.address(away).to_string()), "{waiting_for}");
    world.confine(0, &[0, 1, 2]);
    world.run_until("leading", |world| world.phase(0) == Some(Phase::Leading));
    assert!(results(&mut world, &seqs) == all());
}

#[test]
fn a_witness_that_missed_only_the_trim_does_not_hide_the_carried_results() {
    let (mut world, seqs) = with_results(3);
    let [witness, ..] = roles(&world);
    let again = commit(&mut world, vec![Attached::Kept(seqs[19], 0)]);
    world.run_for(5 * SECOND);
    world.nodes[witness].up = false;
    world.journal(0).trim(again).unwrap();
    world.run_for(5 * SECOND);
    world.nodes.iter_mut().for_each(|node| node.queueing = 50 * MS);
    (world.nodes[witness].up, world.nodes[witness].queueing) = (true, MS);
    // The last result's entry shares a datagram with the one that carries it.
    rebuild(&mut world);
    assert!(results(&mut world, &[again]) == all()[19..]);
}

#[test]
fn a_worker_that_knows_only_the_witness_asks_the_members_that_the_log_ends_with() {
    let mut world = World::new(1, 3);
    world.nodes.iter_mut().for_each(|node| node.listed = false);
    world.settings.own_mirrors = (0..3).map(|node| world.address(node)).collect();
    world.lead(0);
    let seqs = Vec::from_iter((0..3).map(|it| commit(&mut world, vec![Attached::New(result(it))])));
    world.journal(0).trim(seqs[0]).unwrap();
    world.run_for(60 * SECOND);
    let [witness, ..] = roles(&world);
    let (reply, data) = world.call(witness, ToMirror::Read(seqs[0], None));
    assert_eq!((reply.answer, reply.state.first_seq), (Answer::Done, seqs[0]));
    assert_eq!(Parcel::parse(&data).unwrap().0.parts, [Part::Withheld]);

    (world.settings.own_mirrors, world.settings.own_may_be_old) =
        (vec![world.address(witness)], true);
    rebuild(&mut world);
    assert!(results(&mut world, &seqs) == all()[..3]);
}

#[test]
fn a_full_witness_takes_bare_pointers_and_the_holder_that_missed_them_keeps_its_copy() {
    let (mut world, seqs) = with_results(3);
    let [witness, away, _] = roles(&world);
    let disk = world.nodes[witness].disk.clone();
    disk.set_capacity(Some(disk.used_bytes() + 110_000));
    world.run_for(100 * SECOND);
    let now = world.time();
    world.nodes[witness].mirror.handle_timeout(now).unwrap();
    world.nodes[away].up = false;
    let seqs = carry(&mut world, &seqs);
    world.nodes[away].up = true;
    world.run_for(60 * SECOND);
    world.cut_power(0, 0);
    (0..3).filter(|&node| node != away).for_each(|node| world.wipe_node(node));
    rebuild(&mut world);
    assert!(results(&mut world, &seqs) == all());
}
