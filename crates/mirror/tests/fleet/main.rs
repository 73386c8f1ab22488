//! A fleet's roster and successions, between real replicas and real mirrors.

mod appointments;
mod disks;
mod net;
mod old_claims;

use net::{HOUR_MS, Net, claim, terms};
use sealrun_protocol::{
    Identity, codec,
    fleet::{
        Action, EditError, Fact, Grant, Kind, Put, Query, Registers, Replica, SealedRoster,
        Succession, Terms,
    },
    mirror::{Ballot, MirrorCall, ToMirror},
    route::{Delivery, LinkCommand, Route},
    session::{DataDigest, Initiator},
};

fn serving(roster: SealedRoster) -> Option<Registers> {
    Some(Registers { digest: Some(roster.digest()), roster: Some(roster), ..Registers::default() })
}

#[test]
fn a_worker_that_was_off_learns_who_joined_after_a_power_cut_and_with_a_mirror_away() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    let ticket = net.invite(&mut ada, "bob");
    net.join(&ticket);
    net.cut_power();
    net.up[0] = false;
    net.read(&mut worker);
    assert_eq!(worker.people(), ["ada", "bob"]);
}

#[test]
fn no_concurrent_edit_is_lost_whatever_the_order_and_the_losses() {
    for seed in 0..40 {
        let (mut net, mut ada) = Net::new(seed);
        let mut worker = net.add_worker(&mut ada);
        let [mut bob, mut cy, _] = ["bob", "cy", "dee"].map(|it| net.add_admin(&mut ada, it));
        let ticket = net.invite(&mut ada, "eve");
        let eve = net.join(&ticket);

        net.begin(&mut ada, |edit| edit.revoke("eve"));
        net.begin(&mut cy, |edit| edit.appoint("eve").and(edit.revoke("dee")));
        let replacing = Terms { replace: true, ..terms() };
        let again = net.begin(&mut bob, |edit| edit.invite("eve", &replacing));
        (net.loss_percent, net.up[seed as usize % 3]) = (20, seed % 2 == 0);
        net.settle(&mut [&mut ada, &mut bob, &mut cy]);

        (net.loss_percent, net.up) = (0, [seed % 4 != 0, true, seed % 4 == 0]);
        net.join(&again);
        net.read(&mut worker);
        assert_eq!(worker.people(), ["ada", "bob", "cy"], "seed {seed}");
        let roster = worker.replica.roster();
        assert!(!roster.is_admin(eve.identity.address()), "seed {seed}");
        assert!(
            roster.party(again.membership.party).is_some_and(|it| !it.is_live()),
            "seed {seed}"
        );
    }
}

#[test]
fn an_old_roster_changes_neither_a_mirror_nor_a_reader() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    let ticket = net.invite(&mut ada, "bob");
    net.join(&ticket);
    net.edit(&mut ada, |_| Ok(()));
    let old = net.ask(0, &ada, None).roster.unwrap();
    net.edit(&mut ada, |edit| edit.revoke("bob"));
    net.read(&mut worker);
    let before = worker.replica.roster().clone();

    assert_ne!(net.ask(0, &ada, Some(Put::Roster(old.clone()))).digest, Some(old.digest()));
    net.lie = serving(old);
    net.read(&mut worker);
    assert_eq!((worker.replica.roster(), worker.people()), (&before, vec!["ada"]));
}

#[test]
fn a_roster_with_any_byte_changed_or_of_another_fleet_is_refused() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    net.read(&mut ada);
    let held = net.ask(0, &ada, None).digest;
    let next = codec::encode(&net.seal(&mut ada, |edit| drop(edit.invite("bob", &terms()))));
    let altered = (0..next.len()).filter_map(|at| {
        let mut bytes = next.clone();
        bytes[at] ^= 1;
        codec::decode(&bytes).ok().filter(|it| codec::encode::<SealedRoster>(it) != next)
    });
    let (mut other_net, other) = Net::new(2);
    let before = worker.replica.roster().clone();
    for forged in altered.chain(other_net.ask(0, &other, None).roster) {
        assert_eq!(net.ask(0, &ada, Some(Put::Roster(forged.clone()))).digest, held);
        net.lie = serving(forged);
        net.read(&mut worker);
        assert_eq!(*worker.replica.roster(), before);
    }
    net.lie = serving(codec::decode(&next).unwrap());
    net.read(&mut worker);
    assert_ne!(*worker.replica.roster(), before);
}

#[test]
fn a_member_who_appoints_themselves_is_refused() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    let ticket = net.invite(&mut ada, "bob");
    let mut bob = net.join(&ticket);
    assert!(bob.replica.secret().is_none());

    // Even with the fleet's own key, which whoever reads an administrator's old invitation has.
    let mut membership = ticket.membership.clone();
    membership.admins[0].address = bob.identity.address();
    let replica = Replica::new(membership, bob.replica.roster().clone(), net.rng.fork());
    bob.replica = replica.with_secret(ada.replica.secret());
    net.read(&mut bob);
    let forged = net.seal(&mut bob, |edit| edit.revoke("ada").unwrap());
    assert_ne!(net.ask(0, &ada, Some(Put::Roster(forged.clone()))).digest, Some(forged.digest()));
    net.lie = serving(forged);
    net.read(&mut worker);
    assert_eq!(worker.people(), ["ada"]);
}

#[test]
fn a_lost_laptop_cannot_strike_back_through_a_mirror_that_missed_its_revocation() {
    for seed in 0..10 {
        let (mut net, mut ada) = Net::new(seed);
        let mut worker = net.add_worker(&mut ada);
        let mut bob = net.add_admin(&mut ada, "bob");
        net.up[2] = false;
        net.edit(&mut bob, |edit| edit.revoke("ada"));
        net.up[2] = true;

        let revenge = net.seal(&mut ada, |edit| edit.revoke("bob").unwrap());
        let mut takes = |at| net.ask(at, &ada, Some(Put::Roster(revenge.clone()))).digest;
        assert_eq!([0, 1].map(|at| takes(at) == Some(revenge.digest())), [false, false]);
        assert_eq!(net.plant(2, &ada, Put::Roster(revenge.clone())).digest, Some(revenge.digest()));
        // It has never heard of the administrator who revoked.
        net.read(&mut worker);
        assert_eq!(worker.people(), ["bob"]);
        net.lie = serving(revenge);
        net.read(&mut worker);
        assert_eq!(worker.people(), ["bob"]);
    }
}

#[test]
fn a_removed_administrators_roster_is_refused_though_it_names_the_one_that_removed_them() {
    let (mut net, mut ada) = Net::new(1);
    let mut bob = net.add_admin(&mut ada, "bob");
    let mut revenge = ada.replica.edit(ada.identity.clone(), net.now).unwrap();
    revenge.revoke("bob").unwrap();
    net.edit(&mut bob, |edit| edit.revoke("ada"));
    let before = net.ask(0, &bob, None);
    net.read(&mut ada);
    ada.replica.publish(revenge, net.now);
    net.settle(&mut [&mut ada]);
    assert!((0..3).all(|mirror| net.ask(mirror, &bob, None) == before));
}

#[test]
fn an_invitation_goes_to_one_identity_however_two_race_for_it() {
    for seed in 0..40 {
        let (mut net, mut ada) = Net::new(seed);
        let mut worker = net.add_worker(&mut ada);
        let ticket = net.invite(&mut ada, "bob");
        let [mut first, mut second] = [(); 2].map(|()| net.holder(&ticket));
        for user in [&mut first, &mut second] {
            net.read(user);
            user.replica.hand_over(claim(&ticket, user), net.now);
        }
        net.settle(&mut [&mut first, &mut second]);
        let late = net.join(&ticket);
        net.read(&mut worker);
        assert!(worker.knows(&first) != worker.knows(&second) && !worker.knows(&late));
        for user in [&first, &second, &late] {
            assert!(!user.knows(user) || worker.knows(user), "seed {seed}");
        }
    }
}

#[test]
fn a_claim_counts_only_in_time_and_on_a_majority() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    let [bob, cy, dee] = ["bob", "cy", "dee"].map(|name| net.invite(&mut ada, name));
    net.join(&bob);
    let holder = net.holder(&cy);
    net.ask(0, &ada, Some(Put::Succession(claim(&cy, &holder))));
    net.now.wall_ms += HOUR_MS;
    net.join(&dee);
    net.read(&mut worker);
    assert_eq!(worker.people(), ["ada", "bob"]);
}

#[test]
fn a_claim_that_came_in_time_counts_through_a_mirror_that_learned_of_it_late() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    let ticket = net.invite(&mut ada, "bob");
    net.up[2] = false;
    net.join(&ticket);
    net.now.wall_ms += 2 * HOUR_MS;
    net.up = [false, true, true];
    net.connect();
    net.read(&mut worker);
    assert_eq!(worker.people(), ["ada", "bob"]);
}

#[test]
fn the_relay_cannot_claim_an_invitation_or_name_a_successor() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    let (relay, before) = (net.identity(), worker.replica.roster().clone());
    let mut forged = codec::encode(&Succession::new(&relay, &relay));
    let (own, victims) = (codec::encode(&relay.proof()), codec::encode(&ada.identity.proof()));
    let at = forged.windows(own.len() - 1).position(|it| it == &own[1..]).unwrap();
    forged[at..][..own.len() - 1].copy_from_slice(&victims[1..]);
    let forged: Succession = codec::decode(&forged).unwrap();
    assert_eq!(forged.from(), ada.identity.address());

    net.lie = Some(Registers { successions: vec![(0, forged)], ..Registers::default() });
    net.read(&mut worker);
    assert_eq!(*worker.replica.roster(), before);
}

#[test]
fn neither_the_relay_nor_a_leaver_reads_the_roster() {
    let (mut net, mut ada) = Net::new(1);
    let ticket = net.invite(&mut ada, "bob");
    let mut bob = net.join(&ticket);
    net.edit(&mut ada, |edit| edit.revoke("bob"));
    net.invite(&mut ada, "newcomer");
    net.read(&mut bob);
    assert!(bob.replica.own_entry().is_none());
    assert!(bob.replica.roster().parties(Kind::Person).all(|(_, it)| it.name != "newcomer"));
    let stored = codec::encode(&net.ask(0, &ada, None));
    assert!(stored.windows(8).all(|bytes| bytes != b"newcomer"));
}

#[test]
fn a_register_cannot_be_wiped_as_if_it_were_its_keys_journal() {
    let (mut net, ada) = Net::new(1);
    let (held, key) = (net.ask(0, &ada, None), Identity::from_seed(ada.replica.secret().unwrap()));
    let mut session =
        Initiator::new(&key, net.mirrors[0].1.identity().public(), &mut net.rng).unwrap();
    let call = MirrorCall(1, ToMirror::Retire(Ballot { term: 9, candidate: 1 }, Vec::new(), 1));
    let head = session.seal(&call, DataDigest::NONE, &mut net.rng);
    net.deliver(
        0,
        Delivery { from: Route::control(key.address()), head, data: Default::default() },
    );
    assert_eq!(net.ask(0, &ada, None), held);
}

#[test]
fn a_full_roster_takes_no_more_people_and_still_takes_their_claims_and_revocations() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    let tickets = net.edit(&mut ada, |edit| {
        let tickets = (0..).map_while(|number| edit.invite(&format!("p{number}"), &terms()).ok());
        Ok(Vec::from_iter(tickets))
    });
    assert!(tickets.len() > 550, "{}", tickets.len());
    let mut edit = ada.replica.edit(ada.identity.clone(), net.now).unwrap();
    assert_eq!(edit.invite("more", &terms()), Err(EditError::Full));
    for ticket in &tickets {
        let holder = net.holder(ticket);
        (0..3)
            .for_each(|at| drop(net.ask(at, &ada, Some(Put::Succession(claim(ticket, &holder))))));
    }
    net.read(&mut worker);
    assert_eq!(worker.people().len(), tickets.len() + 1);
    net.edit(&mut ada, |edit| edit.revoke("p0"));
    net.read(&mut worker);
    assert_eq!(worker.people().len(), tickets.len());
}

#[test]
fn an_edit_that_the_relay_only_claims_to_hold_is_not_confirmed_by_a_worker_that_lacks_it() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    let ticket = net.invite(&mut ada, "bob");
    net.join(&ticket);
    net.edit(&mut ada, |_| Ok(()));
    net.read(&mut worker);

    let sealed = net.seal(&mut ada, |edit| edit.revoke("bob").unwrap());
    net.lie = Some(Registers { digest: Some(sealed.digest()), ..Registers::default() });
    net.settle(&mut [&mut ada]);
    assert_eq!(worker.people(), ["ada", "bob"]);
    assert!(!worker.replica.roster().has(&ada.replica.roster().marks()));
}

#[test]
fn a_used_invitation_does_not_put_its_user_under_another_name() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    let [used, own] = ["bob", "eve"].map(|name| net.invite(&mut ada, name));
    let (bob, mut eve) = (net.join(&used), net.join(&own));
    net.edit(&mut ada, |edit| edit.appoint("bob"));
    eve.replica.hand_over(Succession::new(&eve.identity, &Identity::from_seed(used.seed)), net.now);
    net.settle(&mut [&mut eve]);

    net.edit(&mut ada, |edit| edit.revoke("bob"));
    net.read(&mut worker);
    assert!(!worker.replica.roster().is_admin(bob.identity.address()));
    assert!(!worker.knows(&bob));
}

#[test]
fn a_revoked_administrator_loses_office_though_another_entry_has_had_their_key() {
    let (mut net, mut ada) = Net::new(1);
    let mut bob = net.add_admin(&mut ada, "bob");
    let ticket = net.invite(&mut ada, "eve");
    // While in office, he writes his key into her entry.
    let (id, mut roster) = (ticket.membership.party, ada.replica.roster().clone());
    let mut entry = roster.party(id).unwrap().clone();
    entry.keys.push(bob.identity.address());
    roster.insert(id, Fact::Party(entry));
    bob.replica = Replica::new(bob.replica.membership().clone(), roster, net.rng.fork());
    net.edit(&mut bob, |_| Ok(()));
    net.edit(&mut ada, |edit| edit.revoke("bob"));
    assert!(!ada.replica.roster().is_admin(bob.identity.address()));
}

#[test]
fn changes_of_key_leave_a_full_roster_room_for_a_revocation() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada);
    let tickets = net.edit(&mut ada, |edit| {
        let tickets = (0..).map_while(|number| edit.invite(&format!("p{number}"), &terms()).ok());
        Ok(Vec::from_iter(tickets))
    });
    let mut members = Vec::new();
    for ticket in &tickets[..130] {
        let mut member = net.holder(ticket);
        let mut steps = vec![claim(ticket, &member)];
        for _ in 0..14 {
            let next = net.holder(ticket);
            steps.push(Succession::new(&member.identity, &next.identity));
            member = next;
        }
        for (at, step) in (0..3).flat_map(|at| steps.iter().map(move |step| (at, step))) {
            net.ask(at, &ada, Some(Put::Succession(step.clone())));
        }
        members.push(member);
    }
    net.read(&mut ada);
    net.edit(&mut ada, |edit| edit.revoke("p0"));
    net.read(&mut worker);
    assert!(!worker.knows(&members[0]) && members[1..].iter().all(|it| worker.knows(it)));
}

#[test]
fn a_full_roster_still_takes_a_pause() {
    let (mut net, mut ada) = Net::new(1);
    let worker = net.add_worker(&mut ada).identity.address();
    net.edit(&mut ada, |edit| {
        let _ = (0..).try_for_each(|it| edit.invite(&format!("p{it}"), &terms()).map(drop));
        Ok(())
    });
    net.edit(&mut ada, |edit| edit.order(worker, Action::Pause(None)));
}

#[test]
fn a_lost_laptop_does_not_win_a_tie_while_a_mirror_is_away() {
    for seed in 0..20 {
        let (mut net, mut ada) = Net::new(seed);
        let mut worker = net.add_worker(&mut ada);
        let mut bob = net.add_admin(&mut ada, "bob");
        net.up[2] = false;
        net.edit(&mut bob, |edit| edit.revoke("ada"));
        let revenge = net.seal(&mut ada, |edit| edit.revoke("bob").unwrap());
        net.plant(2, &ada, Put::Roster(revenge));
        for up in [[false, true, true], [true; 3]] {
            net.up = up;
            net.read(&mut worker);
        }
        assert_eq!(worker.people(), ["bob"], "seed {seed}");
    }
}

#[test]
fn removing_an_administrator_keeps_the_revocation_that_they_had_just_stored() {
    for seed in 0..10 {
        let (mut net, mut ada) = Net::new(seed);
        let mut worker = net.add_worker(&mut ada);
        let [mut bob, _] = ["bob", "eve"].map(|name| net.add_admin(&mut ada, name));
        net.begin(&mut bob, |edit| edit.revoke("ada"));
        net.up = [false, true, true];
        net.edit(&mut ada, |edit| edit.revoke("eve"));
        net.up = [true, true, false];
        net.settle(&mut [&mut bob]);
        net.read(&mut worker);
        assert_eq!(worker.people(), ["bob"], "seed {seed}");
    }
}

#[test]
fn a_new_identity_gets_no_more_than_the_old_one_had() {
    let (mut net, mut ada) = Net::new(1);
    let ticket = net.invite(&mut ada, "bob");
    net.join(&ticket);
    let tasks = vec!["align".to_owned()];
    let grant = Grant { tasks: tasks.clone(), ..Grant::of_all("bob") };
    net.edit(&mut ada, |edit| edit.allow(grant));
    for (is_revoked, expires_ms) in [(false, None), (true, None), (false, Some(9)), (true, Some(9))]
    {
        if is_revoked {
            net.edit(&mut ada, |edit| edit.revoke("bob"));
        }
        let terms = Terms { replace: true, expires_ms, ..terms() };
        net.edit(&mut ada, |edit| edit.invite("bob", &terms));
        let roster = ada.replica.roster();
        assert_eq!(roster.tasks("bob", "seq"), Some(tasks.clone()));
        assert!(roster.grants().filter(|it| it.to == "bob").all(|it| it.expires_ms == expires_ms));
    }
}

#[test]
fn an_administrators_unused_tickets_end_with_their_office_even_one_made_meanwhile() {
    let (mut net, mut ada) = Net::new(1);
    let mut bob = net.add_admin(&mut ada, "bob");
    let [used, spare] = ["cy", "dee"].map(|name| net.invite(&mut ada, name));
    net.join(&used);
    let kept = net.invite(&mut bob, "eve");
    net.begin(&mut bob, |edit| edit.revoke("ada"));
    let late = net.edit(&mut ada, |edit| edit.enrol("seq", HOUR_MS));
    net.settle(&mut [&mut bob]);
    for ticket in [&spare, &kept, &late] {
        net.join(ticket);
    }
    net.read(&mut bob);
    assert_eq!(bob.people(), ["bob", "cy", "eve"]);
    assert_eq!(bob.replica.roster().present(Kind::Worker).count(), 0);
}

#[test]
fn an_administrator_under_notice_can_only_remove_the_one_who_gave_it() {
    let (mut net, mut ada) = Net::new(1);
    let mut bob = net.add_admin(&mut ada, "bob");
    net.begin(&mut bob, |edit| edit.revoke("ada"));
    let Some(LinkCommand::Send(notice)) = bob.replica.poll_command() else { panic!() };
    let put = codec::decode::<Query>(&notice.data).unwrap().put;
    (0..3).for_each(|mirror| drop(net.ask(mirror, &bob, put.clone())));

    net.invite(&mut ada, "cy");
    assert!(!ada.replica.is_published());
    net.edit(&mut ada, |edit| edit.revoke("bob"));
    net.invite(&mut ada, "cy");
    assert!(ada.replica.is_published());
}
