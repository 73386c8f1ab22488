//! Mirrors that are away, or get new disks.

use crate::net::{Net, User};
use sealrun_protocol::{
    fleet::Put,
    mirror::{Redirect, ToMirror},
};

/// A worker that has yet to read the roster, and `eve`, who has joined.
fn lab(seed: u64) -> (Net, [User; 3]) {
    let (mut net, mut ada) = Net::new(seed);
    let worker = net.add_worker(&mut ada, "seq");
    let ticket = net.invite(&mut ada, "eve");
    let eve = net.join(&ticket);
    (net, [ada, worker, eve])
}

#[test]
fn a_revocation_and_a_succession_outlive_every_disk() {
    let (mut net, [mut ada, mut worker, _]) = lab(1);
    net.read(&mut worker);
    let ticket = net.invite(&mut ada, "bob");
    let hub = net.switch_off();
    net.up[2] = false;
    net.edit(&mut ada, |edit| edit.revoke("eve"));
    net.join(&ticket);
    net.up[2] = true;
    (0..3).for_each(|mirror| net.replace_disk(mirror));
    net.cut_power();
    net.switch_on(hub);
    net.read(&mut worker);
    assert_eq!(worker.people(), ["ada", "bob"]);
}

#[test]
fn the_redirect_of_a_worker_that_is_off_outlives_every_disk() {
    let (mut net, ada) = Net::new(1);
    let worker = net.identity();
    let to = Redirect::new(&worker, vec![ada.identity.address()], (1, 9));
    net.call(2, &worker, ToMirror::Redirect(to.clone()));
    net.replace_disk(0);
    net.cut_power();
    [2, 1, 0].into_iter().for_each(|mirror| net.replace_disk(mirror));
    let mut forged = to.clone();
    forged.at.1 += 1;
    for mirror in 0..3 {
        let state = net.call(mirror, &worker, ToMirror::Redirect(forged.clone()));
        assert_eq!(state.redirect.as_ref(), Some(&to));
    }
}

#[test]
fn a_new_or_restored_disk_has_no_vote_until_it_has_read_every_other() {
    for is_restored in [false, true] {
        let (mut net, [ada, ..]) = lab(1);
        net.up[1] = false;
        if is_restored {
            net.cut_power();
            net.mirrors[0].1.set_restore(Some(7));
        } else {
            net.replace_disk(0);
            net.cut_power();
        }
        assert_eq!(net.try_ask(0, &ada, None).map(|it| it.has_vote), is_restored.then_some(false));
        assert!(net.mirrors.iter().all(|(_, mirror)| !mirror.census(net.now).are_registers_copied));
        net.up[1] = true;
        net.connect();
        assert_eq!(net.ask(0, &ada, None), net.ask(1, &ada, None));
        assert!(net.mirrors.iter().all(|(_, mirror)| mirror.census(net.now).are_registers_copied));
    }
}

#[test]
fn one_new_node_votes_while_another_is_down_but_not_a_second_or_a_new_disk() {
    let (mut net, [mut ada, ..]) = lab(1);
    net.switch_off();
    net.up[2] = false;
    net.edit(&mut ada, |edit| edit.revoke("eve"));
    net.up = [false, false, true];
    net.add_node();
    assert_eq!(net.try_ask(3, &ada, None), None);
    net.up[1] = true;
    net.connect();
    assert_eq!(net.try_ask(3, &ada, None), Some(net.ask(1, &ada, None)));

    net.add_node();
    assert_eq!(net.try_ask(4, &ada, None), None);
    net.mirrors.pop();
    net.replace_disk(3);
    assert_eq!(net.try_ask(3, &ada, None), None);
}

#[test]
fn restarts_hide_neither_that_a_node_is_new_nor_that_it_has_had_a_disk() {
    let (mut net, [ada, ..]) = lab(1);
    net.up = [false, true, false];
    net.add_node();
    assert_eq!(net.try_ask(3, &ada, None), None);
    net.up[2] = true;
    (1..3).for_each(|mirror| net.restart(mirror));
    net.connect();
    assert_eq!(net.try_ask(3, &ada, None), Some(net.ask(1, &ada, None)));

    // The first has never seen that node, so only the second can tell.
    net.up = [true, true, false];
    (0..2).for_each(|mirror| net.restart(mirror));
    net.replace_disk(3);
    assert_eq!(net.try_ask(3, &ada, None), None);
}

#[test]
fn a_new_disk_keeps_a_confirmed_bulletin_beside_one_that_was_given_up() {
    for seed in 0..6 {
        let (mut net, [mut ada, mut worker, _]) = lab(seed);
        let mut bob = net.add_admin(&mut ada, "bob");
        net.read(&mut bob);
        net.switch_off();
        let abandoned = net.forge(&mut bob, |edit| edit.appoint("eve").unwrap());
        // The new disk reads its peers in the order of the list.
        let (away, holder) = if seed % 2 == 0 { (1, 2) } else { (2, 1) };
        net.up[away] = false;
        net.plant(away, &ada, Put::Bulletin(abandoned));
        net.edit(&mut ada, |edit| edit.revoke("eve"));
        net.up[away] = true;
        [0, holder, away].into_iter().for_each(|mirror| net.replace_disk(mirror));
        net.read(&mut worker);
        assert_eq!(worker.people(), ["ada", "bob"]);

        assert_eq!(net.ask(0, &ada, None).digests.len(), 2);
        net.edit(&mut ada, |_| Ok(()));
        assert!((0..3).all(|mirror| net.ask(mirror, &ada, None).digests.len() == 1));
    }
}

#[test]
fn a_mirror_that_was_away_takes_nothing_that_a_majority_forbids() {
    let (mut net, [mut ada, ..]) = lab(1);
    let mut bob = net.add_admin(&mut ada, "bob");
    net.up[2] = false;
    net.edit(&mut bob, |edit| edit.revoke("ada"));
    let revenge = net.forge(&mut ada, |edit| edit.revoke("bob").unwrap());
    assert_eq!(net.try_ask(2, &ada, Some(Put::Bulletin(revenge))), None);
    net.up[2] = true;
    net.connect();
    assert_eq!(net.ask(2, &ada, None), net.ask(0, &ada, None));
}
