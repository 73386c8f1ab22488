//! Changes that wait on the mirrors for a coordinator that is off.

use crate::net::{Net, terms};
use sealrun_protocol::{
    fleet::{Grant, Outcome, Refusal, Registers, Terms},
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
