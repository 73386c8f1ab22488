//! Who hosts a fleet's coordinator, and what becomes of a log that forks when it is recovered.

use crate::net::{HOUR_MS, Net, User, terms};
use sealrun_protocol::fleet::{
    Grant, Kind, Offer, Origin, Outcome, Refusal, Replica, Saved, Succession, Ticket,
};

fn host(user: &User) -> Option<(&str, Origin)> {
    let roster = user.replica.roster();
    Some((&roster.coordinator()?.name, roster.appointment()?.1.origin))
}

fn awaited(user: &User) -> Vec<&str> {
    let roster = user.replica.roster();
    let names = roster.awaited().map(|id| &*roster.party(id).unwrap().name);
    std::collections::BTreeSet::from_iter(names).into_iter().collect()
}

fn enrol(net: &mut Net, admin: &mut User, name: &str) -> Ticket {
    net.edit(admin, |edit| edit.enrol(name, HOUR_MS))
}

/// Ada, the other administrator Bob, and the worker `seq`, who all know the same.
fn lab(seed: u64) -> (Net, [User; 3]) {
    let (mut net, mut ada) = Net::new(seed);
    let (mut seq, mut bob) = (net.add_worker(&mut ada, "seq"), net.add_admin(&mut ada, "bob"));
    [&mut bob, &mut seq].into_iter().for_each(|user| net.read(user));
    (net, [ada, bob, seq])
}

/// The hub goes for good, the relay forgets everything, and this administrator recovers at `seq`.
fn recover_blindly(net: &mut Net, admin: &mut User, seq: User) {
    net.switch_off();
    net.forget();
    net.switch_on(seq);
    net.edit(admin, |edit| edit.appoint_coordinator("seq", true));
}

#[test]
fn no_ticket_makes_a_coordinator_that_gives_out_keys() {
    let (mut net, mut ada) = Net::without_a_hub(1);
    for name in ["seq", "seq2", "seq"] {
        enrol(&mut net, &mut ada, name);
        assert_eq!(host(&ada), Some(("seq", Origin::Ticket)));
    }
    assert!(ada.replica.roster().coordinator().unwrap().is_live());
}

#[test]
fn another_administrators_first_coordinator_waits_for_the_founder() {
    let (mut net, mut ada) = Net::without_a_hub(1);
    let mut bob = net.add_admin(&mut ada, "bob");
    net.add_worker(&mut bob, "seq");
    assert_eq!(host(&bob), None);
    net.edit(&mut bob, |edit| edit.appoint_coordinator("seq", false));
    assert_eq!((host(&bob), awaited(&bob)), (Some(("seq", Origin::Census)), vec!["ada"]));
}

#[test]
fn a_recovery_outranks_the_moves_that_were_hidden_from_it_and_takes_in_their_entries() {
    for seed in 0..8 {
        let (mut net, [mut ada, mut bob, seq]) = lab(seed);
        let [cy, dee] = ["cy", "dee"].map(|name| net.add_admin(&mut ada, name));
        net.edit(&mut ada, |edit| edit.revoke("dee"));
        net.add_worker(&mut ada, "hidden");
        net.edit(&mut ada, |edit| edit.appoint_coordinator("hidden", false));
        recover_blindly(&mut net, &mut bob, seq);
        assert_eq!(awaited(&bob), ["ada"]);

        net.edit(&mut ada, |_| Ok(()));
        net.read(&mut bob);
        assert_eq!([host(&ada), host(&bob)], [Some(("seq", Origin::Census)); 2]);
        assert!(bob.knows(&cy) && !bob.knows(&dee) && awaited(&bob).contains(&"cy"));
        assert!(!awaited(&bob).contains(&"ada") && ada.replica.orphans().is_empty());
        assert!(bob.replica.roster().present(Kind::Worker).any(|it| it.0.name == "hidden"));
    }
}

#[test]
fn a_branch_of_many_pages_is_found_and_taken_in() {
    let (mut net, [mut ada, mut bob, seq]) = lab(1);
    let fill = |net: &mut Net, admin: &mut User, prefix| {
        for group in (0..40).map(|it| format!("{prefix}{it}")) {
            let grant = Grant { tasks: vec!["x".repeat(10_000)], ..Grant::of_all(&group) };
            net.edit(admin, |edit| edit.allow(grant));
        }
    };
    fill(&mut net, &mut ada, "a");
    recover_blindly(&mut net, &mut bob, seq);
    fill(&mut net, &mut bob, "b");
    [&mut ada, &mut bob].into_iter().for_each(|user| net.read(user));
    assert!(ada.replica.mark() == bob.replica.mark() && ada.grants("b39") && bob.grants("a39"));
}

#[test]
fn a_ticket_whose_use_a_recovery_missed_lets_no_second_machine_in_and_stays_awaited() {
    let (mut net, [mut ada, _, seq]) = lab(1);
    let ticket = enrol(&mut net, &mut ada, "pcr");
    net.join(&ticket);
    recover_blindly(&mut net, &mut ada, seq);
    assert_eq!(net.join(&ticket).replica.outcome(), Outcome::Refused(Refusal::Doubtful));
    net.add_worker(&mut ada, "pcr");
    assert!(ada.replica.roster().awaited().any(|id| id == ticket.membership.party));
}

#[test]
fn a_recovery_waits_for_a_ticket_that_was_left_for_the_last_coordinator() {
    let (mut net, [mut ada, mut bob, seq]) = lab(1);
    let hub = net.switch_off();
    let ticket = enrol(&mut net, &mut ada, "pcr");
    net.switch_on(hub);
    assert_eq!(net.join(&ticket).replica.outcome(), Outcome::Ordered);
    recover_blindly(&mut net, &mut bob, seq);
    net.edit(&mut bob, |edit| edit.allow(Grant::of_all("team")));
    net.edit(&mut ada, |_| Ok(()));
    assert_eq!(awaited(&ada), ["pcr"]);
    assert_eq!(net.join(&ticket).replica.outcome(), Outcome::Refused(Refusal::Doubtful));
}

#[test]
fn a_recovery_waits_for_its_own_author_until_it_has_her_left_edits() {
    let (mut net, [mut ada, mut bob, mut seq]) = lab(1);
    net.switch_off();
    enrol(&mut net, &mut ada, "pcr");
    net.edit(&mut ada, |edit| edit.appoint_coordinator("seq", true));
    let offer = Offer { entries: ada.replica.entries().into(), ..Offer::default() };
    seq.replica.answer(ada.identity.address(), offer, net.now);
    net.forget();
    let offer = Offer { entries: seq.replica.entries().into(), ..Offer::default() };
    bob.replica.answer(seq.identity.address(), offer, net.now);
    net.switch_on(seq);
    net.edit(&mut bob, |_| Ok(()));
    assert_eq!(awaited(&bob), ["ada"]);
    net.edit(&mut ada, |_| Ok(()));
    assert_eq!(awaited(&ada), ["pcr"]);
}

/// Only its answers wait for its commit. If it lost the move in a crash, both would go on as the coordinator.
#[test]
fn a_host_shows_a_move_only_to_those_who_ask() {
    let (mut net, [mut ada, _, seq]) = lab(1);
    let mut hub = net.switch_off();
    net.switch_on(seq);
    net.edit(&mut ada, |edit| edit.appoint_coordinator("seq", false));
    net.read(&mut hub);
    let mut seq = net.switch_off();
    assert_eq!([&hub, &seq].map(|it| host(it).unwrap().0), ["seq", "hub"]);
    net.switch_on(hub);
    net.read(&mut seq);
    assert!(seq.replica.is_orderer());
}

#[test]
fn a_recovery_at_the_same_host_voids_the_invitations_only_after_a_hidden_move() {
    for has_moved in [false, true] {
        let (mut net, [mut ada, mut bob, _]) = lab(1);
        let ticket = net.invite(&mut ada, "cy");
        if has_moved {
            net.edit(&mut bob, |edit| edit.appoint_coordinator("seq", false));
        }
        let mut recovery = ada.replica.edit(net.now).unwrap();
        recovery.appoint_coordinator("hub", true).unwrap();
        ada.replica.publish(recovery, net.now);
        net.settle(&mut [&mut ada]);
        let outcome =
            if has_moved { Outcome::Refused(Refusal::Doubtful) } else { Outcome::Ordered };
        assert_eq!(net.join(&ticket).replica.outcome(), outcome);
    }
}

#[test]
fn a_removed_administrator_cannot_fork_the_log_before_her_removal() {
    for is_left in [false, true] {
        let (mut net, [mut ada, mut bob, mut seq]) = lab(1);
        let hub = is_left.then(|| net.switch_off());
        net.edit(&mut bob, |edit| edit.revoke("ada"));
        net.read(&mut seq);
        hub.into_iter().for_each(|hub| net.switch_on(hub));
        recover_blindly(&mut net, &mut ada, seq);
        let mut seq = net.switch_off();
        let offer = Offer { entries: ada.replica.entries().into(), ..Offer::default() };
        assert_eq!(host(&ada), Some(("seq", Origin::Census)));
        seq.replica.answer(ada.identity.address(), offer, net.now);
        net.read(&mut seq);
        assert_eq!((host(&seq).unwrap().0, seq.people()), ("hub", vec!["bob"]));
    }
}

#[test]
fn each_administrators_roster_of_an_earlier_release_gets_into_the_log() {
    let (mut net, mut ada) = Net::without_a_hub(1);
    let mut bob = net.add_admin(&mut ada, "bob");
    let (mut seq, ticket) =
        (net.add_worker(&mut bob, "seq"), net.edit(&mut bob, |it| it.invite("eve", &terms())));
    let eve = net.join(&ticket);
    net.edit(&mut bob, |_| Ok(()));
    net.read(&mut seq);
    net.add_worker(&mut ada, "hidden");
    net.edit(&mut ada, |edit| edit.revoke("eve"));
    for User { identity, replica } in [&mut ada, &mut bob, &mut seq] {
        let (mut membership, roster) = (replica.membership().clone(), replica.roster().clone());
        membership.head = None;
        let saved = Saved { roster, ..Saved::default() };
        *replica = Replica::new(membership, identity.clone(), saved, net.rng.fork())
            .with_secret(replica.secret());
    }
    net.forget();
    net.switch_on(seq);
    net.edit(&mut bob, |edit| edit.appoint_coordinator("seq", false));
    assert!(awaited(&bob) == ["ada"] && bob.knows(&eve));

    net.edit(&mut ada, |_| Ok(()));
    net.read(&mut bob);
    assert!(awaited(&bob).is_empty() && !bob.knows(&eve));
    assert!(bob.replica.roster().present(Kind::Worker).any(|it| it.0.name == "hidden"));
}

#[test]
fn a_recovery_has_the_changes_of_key_that_only_the_lost_host_ordered() {
    let (mut net, [mut ada, _, seq]) = lab(1);
    let ticket = net.invite(&mut ada, "cy");
    let mut cy = net.join(&ticket);
    net.read(&mut ada);
    let next = net.identity();
    cy.replica.hand_over(Succession::new(&cy.identity, &next), net.now);
    net.settle(&mut [&mut cy]);
    net.switch_off();
    net.switch_on(seq);
    net.edit(&mut ada, |edit| edit.appoint_coordinator("seq", true));
    let entry = ada.replica.roster().party(ticket.membership.party).unwrap();
    assert_eq!(entry.address(), Some(next.address()));
}

#[test]
fn a_change_of_key_that_no_coordinator_heard_is_not_left() {
    let (mut net, [mut ada, mut bob, _]) = lab(1);
    let (hub, next) = (net.switch_off(), net.identity());
    bob.replica.hand_over(Succession::new(&bob.identity, &next), net.now);
    net.settle(&mut [&mut bob]);
    net.read(&mut ada);
    net.switch_on(hub);
    net.read(&mut ada);
    assert!(ada.replica.is_current() && ada.knows(&bob));
}
