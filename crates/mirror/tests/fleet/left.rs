//! Changes that wait on the mirrors for a coordinator that is off.

use crate::net::{Net, User, claim, terms};
use sealrun_protocol::{
    fleet::{Aliases, Grant, Outcome, Refusal, Registers, Replica, Terms},
    limits::MAX_LIFETIME_MS,
};

fn hidden() -> Option<Registers> {
    Some(Registers { has_vote: true, ..Registers::default() })
}

#[test]
fn edits_and_uses_that_build_on_each_other_are_ordered_when_the_coordinator_returns() {
    let (mut net, mut ada) = Net::new(1);
    let (mut worker, mut bob) = (net.add_worker(&mut ada, "seq"), net.add_admin(&mut ada, "bob"));
    net.edit(&mut ada, |_| Ok(()));
    let hub = net.switch_off();
    let ticket = net.invite(&mut ada, "cy");
    net.edit(&mut bob, |edit| edit.add_to_group("team", "cy"));
    let cy = net.join(&ticket);
    assert!([&ada, &bob, &cy].iter().all(|it| it.replica.outcome() == Outcome::Left));
    net.read(&mut worker);
    assert!(!worker.knows(&cy));

    net.switch_on(hub);
    net.read(&mut worker);
    assert!(worker.knows(&cy) && worker.replica.roster().groups_of("cy").contains("team"));
}

#[test]
fn a_worker_obeys_a_left_revocation_and_no_left_grant() {
    let (mut net, mut ada) = Net::new(1);
    let (mut worker, bob) = (net.add_worker(&mut ada, "seq"), net.add_admin(&mut ada, "bob"));
    net.switch_off();
    net.edit(&mut ada, |edit| edit.revoke("bob"));
    net.read(&mut worker);
    assert!(!worker.knows(&bob) && worker.replica.has(&ada.replica.mark()));
    net.edit(&mut ada, |edit| edit.allow(Grant::of_all("team")));
    net.read(&mut worker);
    assert!(!worker.grants("team") && !worker.replica.has(&ada.replica.mark()));
}

#[test]
fn the_relay_can_neither_save_nor_reorder_a_left_grant() {
    for is_overtaken in [false, true] {
        let (mut net, mut ada) = Net::new(1);
        let mut bob = net.add_admin(&mut ada, "bob");
        net.read(&mut bob);
        let hub = net.switch_off();
        net.edit(&mut ada, |edit| edit.allow(Grant::of_all("team")));
        net.lie = hidden();
        net.switch_on(hub);
        match is_overtaken {
            true => drop(net.seal(&mut bob, |edit| drop(edit.invite("cy", &terms())))),
            false => net.now.wall_ms += MAX_LIFETIME_MS,
        }
        net.lie = None;
        net.read(&mut ada);
        assert!(ada.replica.is_current() && !ada.grants("team"));
        let why = if is_overtaken { Refusal::Stale } else { Refusal::Expired };
        assert_eq!((ada.replica.outcome(), ada.replica.left_edits()), (Outcome::Refused(why), 0));
    }
}

#[test]
fn a_left_revocation_counts_however_late_it_comes_and_ends_no_later_identity() {
    let (mut net, mut ada) = Net::new(1);
    let [mut bob, cy, _] = ["bob", "cy", "dee"].map(|name| net.add_admin(&mut ada, name));
    net.read(&mut bob);
    let hub = net.switch_off();
    net.edit(&mut ada, |edit| edit.revoke("cy").and(edit.revoke("dee")));
    net.lie = hidden();
    net.switch_on(hub);
    let again = Terms { replace: true, ttl_ms: u64::MAX, ..terms() };
    let (ticket, _) = net.seal(&mut bob, |edit| edit.invite("dee", &again).unwrap());
    (net.lie, net.now.wall_ms) = (None, 2 * MAX_LIFETIME_MS);
    let dee = net.join(&ticket);
    net.read(&mut ada);
    assert!(!ada.knows(&cy) && ada.knows(&dee));
    assert_eq!(
        (ada.replica.outcome(), ada.replica.take_dropped()),
        (Outcome::Refused(Refusal::Stale), 1)
    );
}

#[test]
fn edits_past_the_mirrors_room_are_refused_but_a_revocation_is_not() {
    let (mut net, mut ada) = Net::new(1);
    let bob = net.add_admin(&mut ada, "bob");
    let hub = net.switch_off();
    let mut count = 0;
    for size in [100, 10, 1] {
        loop {
            let names = (count..count + size).map(|it| format!("p{it}"));
            net.edit(&mut ada, |edit| {
                names.map(|it| edit.invite(&it, &terms())).try_for_each(|it| it.map(drop))
            });
            match ada.replica.outcome() {
                Outcome::Left => count += size,
                outcome => break assert_eq!(outcome, Outcome::Refused(Refusal::TooMany)),
            }
        }
    }
    net.edit(&mut ada, |edit| edit.revoke("bob"));
    net.switch_on(hub);
    net.read(&mut ada);
    assert!(!ada.knows(&bob) && ada.replica.roster().unused_tickets().count() == count);
}

/// More entries than a bulletin has room for.
fn invite_a_class(net: &mut Net, admin: &mut User, class: &str) {
    for row in 0..16 {
        let mut names = (0..64).map(|seat| format!("{class}-{row}-{seat}"));
        net.edit(admin, |edit| names.try_for_each(|it| edit.invite(&it, &terms()).map(drop)));
    }
}

#[test]
fn an_administrator_who_is_far_behind_replaces_no_bulletin_until_he_has_caught_up() {
    let (mut net, mut ada) = Net::new(1);
    let [mut bob, _] = ["bob", "eve"].map(|name| net.add_admin(&mut ada, name));
    net.read(&mut bob);
    invite_a_class(&mut net, &mut ada, "a");
    net.edit(&mut ada, |edit| edit.revoke("eve"));
    let (hub, adas) = (net.switch_off(), net.ask(0, &ada, None).digests[0]);
    (0..3).for_each(|it| net.edit(&mut bob, |edit| edit.allow(Grant::of_all(&format!("g{it}")))));
    let held = net.ask(0, &ada, None).digests;
    assert!(held.len() == 2 && held.contains(&adas));
    net.switch_on(hub);
    net.edit(&mut bob, |_| Ok(()));
    assert_eq!(net.ask(0, &ada, None).digests.len(), 1);
}

#[test]
fn a_worker_that_is_far_behind_obeys_what_it_can_and_fetches_the_rest_from_any_worker() {
    let (mut net, mut ada) = Net::new(1);
    let [mut worker, mut spare] = ["seq", "spare"].map(|name| net.add_worker(&mut ada, name));
    let [bob, cy, dee] = ["bob", "cy", "dee"].map(|name| net.add_admin(&mut ada, name));
    net.read(&mut worker);
    net.edit(&mut ada, |edit| edit.revoke("bob"));
    invite_a_class(&mut net, &mut ada, "a");
    net.edit(&mut ada, |edit| edit.revoke("cy"));
    net.read(&mut spare);
    net.switch_off();
    net.edit(&mut ada, |edit| edit.revoke("dee"));
    net.read(&mut worker);
    assert!(!worker.knows(&cy) && !worker.knows(&dee));
    // What it lacks may also cancel a job of Ada's.
    let [ada, bob] = [&ada, &bob].map(|it| it.identity.address());
    assert!([ada, bob].iter().all(|&it| worker.replica.is_doubted_beyond_log(it)));
    net.switch_on(spare);
    net.read(&mut worker);
    assert_eq!(worker.people(), ["ada"]);
    assert!(!worker.replica.is_doubted_beyond_log(ada));
}

#[test]
fn a_left_revocation_of_an_address_that_proves_to_be_a_members_is_not_done() {
    let (mut net, mut ada) = Net::new(1);
    let ticket = net.invite(&mut ada, "bob");
    let address = net.join(&ticket).identity.address().to_string();
    let hub = net.switch_off();
    net.seal(&mut ada, |edit| edit.revoke(&address).unwrap());
    net.switch_on(hub);
    net.read(&mut ada);
    assert_eq!(ada.replica.outcome(), Outcome::Refused(Refusal::Stale));
}

#[test]
fn a_revoked_identity_joins_again_only_under_its_own_name() {
    let (mut net, mut ada) = Net::new(1);
    let mut bob = net.add_admin(&mut ada, "bob");
    net.edit(&mut ada, |edit| edit.revoke("bob"));
    for (name, outcome) in [("cy", Outcome::Refused(Refusal::Taken)), ("bob", Outcome::Ordered)] {
        let terms = Terms { replace: name == "bob", ..terms() };
        let ticket = net.edit(&mut ada, |edit| edit.invite(name, &terms));
        bob.replica =
            Replica::for_joining(ticket.membership.clone(), bob.identity.clone(), net.rng.fork());
        net.read(&mut bob);
        bob.replica.hand_over(claim(&ticket, &bob), net.now);
        net.settle(&mut [&mut bob]);
        assert_eq!(bob.replica.outcome(), outcome);
    }
}

#[test]
fn a_bulletin_lists_each_revocation_even_of_somebody_whom_only_the_workers_know() {
    let (mut net, mut ada) = Net::new(1);
    let guest = net.identity().address();
    for _ in 0..2 {
        net.edit(&mut ada, |edit| edit.revoke(&guest.to_string()));
        let listed =
            net.ask(0, &ada, None).bulletin.unwrap().revocation_of(Aliases::new(guest, guest));
        assert_eq!(listed, Some(ada.replica.roster().version()));
    }
}
