//! Mirrors that are away, or get new disks.

use crate::net::{Net, User, claim};
use sealrun_protocol::{
    fleet::{Put, Succession},
    mirror::{Redirect, ToMirror},
};

/// A worker that has yet to read the roster, and `eve`, who has joined.
fn lab(seed: u64) -> (Net, [User; 3]) {
    let (mut net, mut ada) = Net::new(seed);
    let worker = net.add_worker(&mut ada);
    let ticket = net.invite(&mut ada, "eve");
    let eve = net.join(&ticket);
    (net, [ada, worker, eve])
}

#[test]
fn a_revocation_and_a_succession_outlive_every_disk() {
    let (mut net, [mut ada, mut worker, _]) = lab(1);
    net.read(&mut worker);
    let ticket = net.invite(&mut ada, "bob");
    net.up[2] = false;
    net.edit(&mut ada, |edit| edit.revoke("eve"));
    net.join(&ticket);
    net.up[2] = true;
    (0..3).for_each(|mirror| net.replace_disk(mirror));
    net.cut_power();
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
        assert_eq!(net.try_ask(0, &ada, None, Vec::new()), None);
        assert!(net.mirrors.iter().all(|(_, mirror)| !mirror.census(net.now).are_registers_copied));
        net.up[1] = true;
        net.connect();
        assert_eq!(net.ask(0, &ada, None), net.ask(1, &ada, None));
        assert!(net.mirrors.iter().all(|(_, mirror)| mirror.census(net.now).are_registers_copied));
    }
}

#[test]
fn a_new_disk_keeps_a_confirmed_roster_beside_one_that_was_given_up() {
    for seed in 0..6 {
        let (mut net, [mut ada, mut worker, _]) = lab(seed);
        let mut bob = net.add_admin(&mut ada, "bob");
        net.read(&mut bob);
        let abandoned = net.seal(&mut bob, |edit| edit.appoint("eve").unwrap());
        // The new disk reads its peers in the order of the list.
        let (away, holder) = if seed % 2 == 0 { (1, 2) } else { (2, 1) };
        net.up[away] = false;
        net.plant(away, &ada, Put::Roster(abandoned));
        net.edit(&mut ada, |edit| edit.revoke("eve"));
        net.up[away] = true;
        [0, holder, away].into_iter().for_each(|mirror| net.replace_disk(mirror));
        net.read(&mut worker);
        assert_eq!(worker.people(), ["ada", "bob"]);

        assert_eq!(net.ask(0, &ada, None).others.len(), 1);
        net.edit(&mut ada, |_| Ok(()));
        assert!((0..3).all(|mirror| net.ask(mirror, &ada, None).others.is_empty()));
    }
}

#[test]
fn a_mirror_that_was_away_takes_nothing_that_a_majority_forbids() {
    let (mut net, [mut ada, _, mut eve]) = lab(1);
    let mut bob = net.add_admin(&mut ada, "bob");
    let (next, thief) = (net.identity(), net.identity());
    net.up[2] = false;
    net.edit(&mut bob, |edit| edit.revoke("ada"));
    eve.replica.hand_over(Succession::new(&eve.identity, &next), net.now);
    net.settle(&mut [&mut eve]);

    let revenge = net.seal(&mut ada, |edit| edit.revoke("bob").unwrap());
    let puts = [Put::Roster(revenge), Put::Succession(Succession::new(&eve.identity, &thief))];
    for put in puts {
        assert_eq!(net.try_ask(2, &ada, Some(put), Vec::new()), None);
    }
    net.up[2] = true;
    net.connect();
    assert_eq!(net.ask(2, &ada, None), net.ask(0, &ada, None));
    net.up[0] = false;
    net.read(&mut bob);
    let present = bob.replica.roster().party(eve.replica.membership().party).unwrap().address();
    assert_eq!(present, Some(next.address()));
}

#[test]
fn a_late_write_cannot_make_a_majority_with_a_disk_that_is_gone() {
    let (mut net, [mut ada, ..]) = lab(1);
    let ticket = net.invite(&mut ada, "bob");
    let put = Put::Succession(claim(&ticket, &net.holder(&ticket)));
    let voters = |net: &Net| Vec::from_iter(net.mirrors.iter().map(|it| it.1.identity().address()));
    let before = voters(&net);
    assert!(net.try_ask(0, &ada, Some(put.clone()), before.clone()).is_some());
    net.replace_disk(0);
    net.cut_power();
    assert_eq!(net.try_ask(1, &ada, Some(put.clone()), before), None);
    assert!(net.try_ask(1, &ada, Some(put), voters(&net)).is_some());
}

#[test]
fn a_change_of_key_is_read_through_a_mirror_that_missed_it() {
    let (mut net, [_, mut worker, mut eve]) = lab(1);
    let next = net.identity();
    net.up = [true, true, false];
    eve.replica.hand_over(Succession::new(&eve.identity, &next), net.now);
    net.settle(&mut [&mut eve]);
    net.up = [false, true, true];
    net.read(&mut worker);
    eve.identity = next;
    assert!(worker.knows(&eve));
}

#[test]
fn a_confirmed_succession_outlives_an_earlier_rival_and_any_disk() {
    for (seed, lost) in (0..6).zip([0, 1, 2, 0, 1, 2]) {
        let (mut net, [mut ada, mut worker, eve]) = lab(seed);
        let ticket = net.invite(&mut ada, "bob");
        let (mut bob, thief) = (net.holder(&ticket), net.holder(&ticket));
        net.read(&mut bob);
        let (mut eve, is_rotation) = (eve, seed >= 3);
        let (winner, own, rival) = if is_rotation {
            let rival = Succession::new(&eve.identity, &thief.identity);
            let old = std::mem::replace(&mut eve.identity, net.identity());
            let own = Succession::new(&old, &eve.identity);
            (&mut eve, own, rival)
        } else {
            let own = claim(&ticket, &bob);
            (&mut bob, own, claim(&ticket, &thief))
        };
        // The rival reaches one mirror, which is cut off before the others have read it.
        assert!(net.try_ask(2, &ada, Some(Put::Succession(rival)), Vec::new()).is_some());
        net.up[2] = false;
        net.now.wall_ms += 1000;
        winner.replica.hand_over(own, net.now);
        net.settle(&mut [winner]);
        assert!(winner.knows(winner), "seed {seed}");

        net.up[2] = true;
        net.replace_disk(lost);
        net.cut_power();
        for down in (0..3).rev() {
            net.up = [0, 1, 2].map(|mirror| mirror != down);
            net.read(&mut worker);
            assert!(worker.knows(winner) && !worker.knows(&thief), "seed {seed}");
        }
    }
}
