//! A fleet's log and bulletins, between real replicas and real mirrors.

mod appointments;
mod disks;
mod left;
mod net;
mod old_claims;

use net::{HOUR_MS, Net, claim, terms};
use sealrun_protocol::{
    Identity, Rng, codec,
    fleet::{
        Access, Action, Bulletin, Change, Entry, Fact, Grant, Kind, Offer, Outcome, Put, Refusal,
        Registers, Replica, Succession, Terms, Value,
    },
    mirror::{Ballot, MirrorCall, ToMirror},
    route::{Delivery, Route},
    session::{DataDigest, Initiator},
};

fn serving(bulletin: Bulletin) -> Option<Registers> {
    let (digests, bulletin) = (vec![bulletin.digest()], Some(bulletin));
    Some(Registers { digests, bulletin, successions: Vec::new(), has_vote: true })
}

#[test]
fn a_worker_that_was_off_learns_who_joined_after_a_power_cut_and_with_a_mirror_away() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada, "seq");
    let ticket = net.invite(&mut ada, "bob");
    net.join(&ticket);
    net.cut_power();
    net.up[0] = false;
    net.read(&mut worker);
    assert_eq!(worker.people(), ["ada", "bob"]);
}

#[test]
fn no_concurrent_revocation_is_lost_whatever_the_order_and_the_losses() {
    for seed in 0..40 {
        let (mut net, mut ada) = Net::new(seed);
        let mut worker = net.add_worker(&mut ada, "seq");
        let [mut bob, mut cy, _] = ["bob", "cy", "dee"].map(|it| net.add_admin(&mut ada, it));
        let ticket = net.invite(&mut ada, "eve");
        let eve = net.join(&ticket);

        net.begin(&mut ada, |edit| edit.revoke("eve"));
        net.begin(&mut bob, |edit| edit.appoint("eve"));
        net.begin(&mut cy, |edit| edit.revoke("dee"));
        (net.loss_percent, net.up[seed as usize % 3]) = (20, seed % 2 == 0);
        let mut admins = [&mut ada, &mut bob, &mut cy];
        admins.rotate_left(seed as usize % 3);
        net.settle(&mut admins);

        (net.loss_percent, net.up) = (0, [seed % 4 != 0, true, seed % 4 == 0]);
        net.read(&mut worker);
        assert_eq!(worker.people(), ["ada", "bob", "cy"], "seed {seed}");
        assert!(!worker.replica.roster().is_admin(eve.identity.address()), "seed {seed}");
        assert_eq!(bob.replica.outcome() == Outcome::Refused(Refusal::Stale), seed % 3 != 1);
    }
}

#[test]
fn an_entry_with_any_byte_changed_is_refused() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada, "seq");
    net.edit(&mut ada, |edit| edit.allow(Grant::of_all("team")));
    let genuine = ada.replica.entries().last().unwrap();
    let (bytes, before) = (codec::encode(genuine), worker.replica.mark());
    let mut takes = |entry| {
        let offer = Offer { entries: vec![entry], ..Offer::default() };
        worker.replica.answer(ada.identity.address(), offer, net.now);
        worker.replica.mark() != before
    };
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 1;
        assert!(
            !codec::decode::<Entry>(&altered).is_ok_and(|it| it != *genuine && takes(it)),
            "byte {at}"
        );
    }
    assert!(takes(genuine.clone()));
}

#[test]
fn an_old_bulletin_changes_neither_a_mirror_nor_a_reader() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada, "seq");
    let ticket = net.invite(&mut ada, "bob");
    net.join(&ticket);
    net.edit(&mut ada, |_| Ok(()));
    let old = net.ask(0, &ada, None).bulletin.unwrap();
    net.edit(&mut ada, |edit| edit.revoke("bob"));
    net.read(&mut worker);
    let before = worker.replica.roster().clone();

    assert!(!net.ask(0, &ada, Some(Put::Bulletin(old.clone()))).digests.contains(&old.digest()));
    net.switch_off();
    net.lie = serving(old);
    net.read(&mut worker);
    assert_eq!((worker.replica.roster(), worker.people()), (&before, vec!["ada"]));
}

#[test]
fn a_bulletin_with_any_byte_changed_or_of_another_fleet_is_refused() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada, "seq");
    [&mut ada, &mut worker].into_iter().for_each(|user| net.read(user));
    net.switch_off();
    let held = net.ask(0, &ada, None).digests;
    let next = codec::encode(&net.forge(&mut ada, |edit| edit.remove_worker("seq").unwrap()));
    let altered = (0..next.len()).filter_map(|at| {
        let mut bytes = next.clone();
        bytes[at] ^= 1;
        codec::decode(&bytes).ok().filter(|it| codec::encode::<Bulletin>(it) != next)
    });
    let (mut other_net, other) = Net::new(2);
    let before = worker.replica.roster().clone();
    for forged in altered.chain(other_net.ask(0, &other, None).bulletin) {
        assert_eq!(net.ask(0, &ada, Some(Put::Bulletin(forged.clone()))).digests, held);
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
    let mut worker = net.add_worker(&mut ada, "seq");
    let ticket = net.invite(&mut ada, "bob");
    let mut bob = net.join(&ticket);
    assert!(bob.replica.secret().is_none());

    // Even with the fleet's own key, which every past administrator has. The same seed gives it here.
    bob.replica =
        Replica::found("core".into(), "bob".into(), bob.identity.clone(), Rng::seeded(!1));
    assert_eq!(bob.replica.secret(), ada.replica.secret());
    net.forget();
    net.add_worker(&mut bob, "his");
    let forged = net.ask(0, &bob, None).bulletin.unwrap();
    let mut intact = Net::new(1).0;
    assert!(
        !intact
            .ask(0, &ada, Some(Put::Bulletin(forged.clone())))
            .digests
            .contains(&forged.digest())
    );
    net.edit(&mut bob, |edit| edit.appoint_coordinator("his", true));
    net.read(&mut worker);
    let offer = Offer { entries: bob.replica.entries().into(), ..Offer::default() };
    worker.replica.answer(bob.identity.address(), offer, net.now);
    assert!(!worker.replica.roster().is_admin(bob.identity.address()));
    assert_eq!(worker.replica.roster().coordinator().unwrap().name, "hub");
}

#[test]
fn a_lost_laptop_cannot_strike_back_through_a_mirror_that_missed_its_revocation() {
    for seed in 0..10 {
        let (mut net, mut ada) = Net::new(seed);
        let mut worker = net.add_worker(&mut ada, "seq");
        let mut bob = net.add_admin(&mut ada, "bob");
        net.up[2] = false;
        net.edit(&mut bob, |edit| edit.revoke("ada"));
        net.up[2] = true;

        let revenge = net.forge(&mut ada, |edit| edit.revoke("bob").unwrap());
        let mut takes = |at| net.ask(at, &ada, Some(Put::Bulletin(revenge.clone()))).digests;
        assert_eq!([0, 1].map(|at| takes(at).contains(&revenge.digest())), [false, false]);
        assert_eq!(net.plant(2, &ada, Put::Bulletin(revenge.clone())).digests, [revenge.digest()]);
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
    let mut revenge = ada.replica.edit(net.now).unwrap();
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
        let mut worker = net.add_worker(&mut ada, "seq");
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
fn an_invitation_counts_only_in_time() {
    let (mut net, mut ada) = Net::new(1);
    let [bob, cy, dee] = ["bob", "cy", "dee"].map(|name| net.invite(&mut ada, name));
    net.join(&bob);
    let hub = net.switch_off();
    net.join(&cy);
    net.now.wall_ms += HOUR_MS;
    net.switch_on(hub);
    assert_eq!(net.join(&dee).replica.outcome(), Outcome::Refused(Refusal::Expired));
    net.read(&mut ada);
    assert_eq!(ada.people(), ["ada", "bob"]);
}

#[test]
fn a_succession_that_is_ordered_outlives_an_earlier_rival_its_expiry_and_every_disk() {
    let (mut net, mut ada) = Net::new(1);
    let (mut worker, ticket) = (net.add_worker(&mut ada, "seq"), net.invite(&mut ada, "bob"));
    let thief = net.holder(&ticket);
    net.ask(2, &ada, Some(Put::Succession(claim(&ticket, &thief))));
    let (mut bob, next) = (net.join(&ticket), net.identity());
    for (to, outcome) in
        [(&next, Outcome::Ordered), (&thief.identity, Outcome::Refused(Refusal::Used))]
    {
        bob.replica.hand_over(Succession::new(&bob.identity, to), net.now);
        net.settle(&mut [&mut bob]);
        assert_eq!(bob.replica.outcome(), outcome);
    }
    (bob.identity, net.now.wall_ms) = (next, 3 * HOUR_MS);
    net.forget();
    net.read(&mut worker);
    assert!(worker.knows(&bob) && !worker.knows(&thief));
}

#[test]
fn the_relay_cannot_claim_an_invitation_or_name_a_successor() {
    let (mut net, mut ada) = Net::new(1);
    let (relay, ticket) = (net.identity(), net.invite(&mut ada, "bob"));
    let mut hub = net.switch_off();
    let before = hub.replica.mark();
    let victims = [
        (ada.replica.membership().party, ada.identity.proof()),
        (ticket.membership.party, Identity::from_seed(ticket.seed).proof()),
    ];
    for (party, victim) in victims {
        let mut forged = codec::encode(&Succession::new(&relay, &relay));
        let (own, victims) = (codec::encode(&relay.proof()), codec::encode(&victim));
        let at = forged.windows(own.len() - 1).position(|it| it == &own[1..]).unwrap();
        forged[at..][..own.len() - 1].copy_from_slice(&victims[1..]);
        let forged: Succession = codec::decode(&forged).unwrap();
        assert_eq!(forged.from(), victim.address());

        let successions = vec![Value::Succession(0, forged.clone())];
        net.lie = Some(Registers { successions, ..Registers::default() });
        net.read(&mut hub);
        let offer =
            Offer { changes: vec![Change::Succession(party, forged.into())], ..Offer::default() };
        hub.replica.answer(relay.address(), offer, net.now);
        assert_eq!(hub.replica.mark(), before);
    }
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
fn a_roster_of_many_bulletins_size_takes_left_uses_changes_of_key_a_revocation_and_a_pause() {
    let (mut net, mut ada) = Net::new(1);
    let (mut worker, mut tickets) = (net.add_worker(&mut ada, "seq"), Vec::new());
    for batch in 0..3 {
        net.edit(&mut ada, |edit| {
            tickets.extend(
                (0..400).map(|it| edit.invite(&format!("{batch}-{it:060}"), &terms()).unwrap()),
            );
            Ok(())
        });
    }
    let (mut hub, mut keys) = (net.switch_off(), Vec::new());
    for ticket in &tickets[..300] {
        let holder = net.holder(ticket);
        (0..2)
            .for_each(|at| drop(net.ask(at, &ada, Some(Put::Succession(claim(ticket, &holder))))));
        keys.push(holder.identity);
    }
    net.read(&mut hub);
    for (ticket, key) in tickets.iter().zip(&mut keys).take(130) {
        let step = |_| {
            let last = std::mem::replace(key, net.identity());
            Change::Succession(ticket.membership.party, Succession::new(&last, key).into())
        };
        let offer = Offer { changes: (0..14).map(step).collect(), ..Offer::default() };
        hub.replica.answer(key.address(), offer, net.now);
    }
    net.switch_on(hub);
    net.edit(&mut ada, |edit| {
        edit.order(worker.identity.address(), Action::Pause(None));
        edit.revoke(&keys[0].address().to_string())
    });
    net.read(&mut worker);
    let present = Vec::from_iter(worker.replica.roster().present(Kind::Person).map(|it| it.1));
    assert!(
        present.len() == keys.len() && keys[1..].iter().all(|it| present.contains(&it.address()))
    );
}

#[test]
fn an_edit_that_the_relay_only_claims_to_hold_is_not_confirmed_by_a_worker_that_lacks_it() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada, "seq");
    let ticket = net.invite(&mut ada, "bob");
    net.join(&ticket);
    net.edit(&mut ada, |_| Ok(()));
    net.read(&mut worker);

    net.switch_off();
    net.lie = serving(net.forge(&mut ada, |edit| edit.revoke("bob").unwrap()));
    net.settle(&mut [&mut ada]);
    assert_eq!(worker.people(), ["ada", "bob"]);
    assert!(!worker.replica.has(&ada.replica.mark()));
}

#[test]
fn a_used_invitation_does_not_put_its_user_under_another_name() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada, "seq");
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
    let bob = net.add_admin(&mut ada, "bob");
    let id = net.invite(&mut ada, "eve").membership.party;
    // While in office, he writes his key into her entry.
    let mut entry = ada.replica.roster().party(id).unwrap().clone();
    entry.keys.push(bob.identity.address());
    net.dictate(&bob, [(id, Fact::Party(entry))].into_iter().collect());
    net.edit(&mut ada, |edit| edit.revoke("bob"));
    assert!(ada.knows(&bob) && !ada.replica.roster().is_admin(bob.identity.address()));
}

#[test]
fn a_worker_confirms_no_fact_that_only_the_asker_can_read() {
    let (mut net, mut ada) = Net::new(1);
    let mut worker = net.add_worker(&mut ada, "seq");
    let novel = Fact::Unknown(minicbor::to_vec((29, "new")).unwrap());
    net.dictate(&ada, [(7, novel)].into_iter().collect());
    [&mut ada, &mut worker].into_iter().for_each(|user| net.read(user));
    // A mark ends with the number of facts that its asker cannot read.
    let mut of_a_later_release = codec::encode(&ada.replica.mark());
    *of_a_later_release.last_mut().unwrap() -= 1;
    assert!(worker.replica.has(&ada.replica.mark()));
    assert!(!worker.replica.has(&codec::decode(&of_a_later_release).unwrap()));
}

#[test]
fn a_lost_laptop_does_not_win_a_tie_while_a_mirror_is_away() {
    for seed in 0..20 {
        let (mut net, mut ada) = Net::new(seed);
        let mut worker = net.add_worker(&mut ada, "seq");
        let mut bob = net.add_admin(&mut ada, "bob");
        net.up[2] = false;
        net.edit(&mut bob, |edit| edit.revoke("ada"));
        let revenge = net.forge(&mut ada, |edit| edit.revoke("bob").unwrap());
        net.plant(2, &ada, Put::Bulletin(revenge));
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
        let mut worker = net.add_worker(&mut ada, "seq");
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
        assert_eq!(Access::of(roster).tasks("bob", "seq"), Some(tasks.clone()));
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
    assert_eq!(bob.replica.roster().present(Kind::Worker).count(), 1, "only the hub");
}
