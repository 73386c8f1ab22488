//! One mirror that lies, and a relay that lies about a lab's own mirrors.

use super::*;
use sealrun_mirror::wire::{Ask, Body, Message, Tell};
use sealrun_parcel::Parcel;
use sealrun_protocol::{
    Identity,
    handover::{Ballot, Offer, Receipt, Request, Set},
    mirror::Entry,
    policy::Seat,
};

impl Absence {
    /// The members are the lab's own, on three of five nodes.
    fn of_a_lab() -> Told<(Self, [usize; 3])> {
        let (mut it, _) = Self::settled(0, 5)?;
        (it.story.names_mirrors, it.story.own_nodes) = (true, 2..5);
        it.story.calm()?;
        it.run_for(2 * A_WHILE)?;
        assert!(it.world().newest_chain().is_some_and(|chain| chain.newest().is_labs()));
        Ok((it, [2, 3, 4]))
    }
}

#[test]
fn no_member_signs_for_a_liars_puppets() -> Told {
    let (mut it, [a, b, liar]) = Absence::settled(0, 3)?;
    let world = it.world();
    world.switch_off(WORKER);
    let chain = world.chain(liar).expect("it is a member").clone();
    let puppets = [(); 3].map(|()| Identity::generate(&mut world.dice.rng()));
    let seats = puppets.iter().zip(&chain.newest().seats);
    let seats = seats.map(|(puppet, seat)| Seat(puppet.address(), seat.1.clone())).collect();
    let offer = Offer {
        set: Set { id: chain.newest().id.next(0), seats, ..chain.newest().clone() },
        receipts: puppets.iter().map(|puppet| Receipt::new(puppet, &chain, 0)).collect(),
        endorsement: None,
    };
    assert!(chain.admits(&offer));
    let sign = Request::Sign(chain.newest().id, Ballot::above(None, 0), offer);
    let message = Message::ask(chain.worker(), 0, Ask::Request(sign, Default::default()));
    [a, b].into_iter().for_each(|to| world.forge(liar, to, message.clone()));
    world.run_for(SECOND)?;
    assert_eq!(world.mail.delivered.iter().filter(|it| it.stage == Stage::Sign).count(), 2);
    let has_signed = world.mail.delivered.iter().any(|it| it.stage == Stage::Consent);
    require(!has_signed, Promise::Custody, "a member signed the log away to strangers")
}

#[test]
fn a_newcomer_copies_no_entry_that_the_worker_did_not_sign() -> Told {
    let (mut it, [a, ..]) = Absence::settled(0, 3)?;
    it.world().switch_off(WORKER);
    it.replace_disk(a);
    let has_entries = |it: &Letter| matches!(it.message.body, Body::Tell(Tell::Parcels(..)));
    let Letter { from: liar, to, mut message, .. } = it.stall(has_entries)?;
    let Body::Tell(Tell::Parcels(_, data)) = &mut message.body else { unreachable!() };
    let (mut rest, mut last) = (&data[..], None);
    while let Some((parcel, after)) = Parcel::parse(rest) {
        (rest, last) = (after, Some(parcel.entry.position()));
    }
    let (world, last) = (it.world(), last.expect("the log has entries"));
    let header = Entry::header(last.term + 1, last.seq + 1, last.link, 64);
    data.extend(Entry::sign(header, &Identity::generate(&mut world.dice.rng()), |_| vec![0; 64]));
    world.mail.held.clear();
    world.release_mail();
    world.forge(liar, to, message);
    it.await_all_clear()?;
    let world = it.world();
    let copied = world.nodes[to].mirror().map(|it| it.holding(world.worker.address()).last.term);
    require(copied == Some(last.term), Promise::Custody, "a liar's entry was copied")?;
    world.install(0, Site::empty());
    it.finish()
}

#[test]
fn the_relay_moves_no_log_off_a_labs_mirrors() -> Told {
    let (mut it, members @ [a, b, _]) = Absence::of_a_lab()?;
    let first = it.set();
    it.world().switch_off(WORKER);
    it.drain(a);
    it.reboot(b);
    it.run_for(A_WHILE)?;
    let has_stayed = it.members().iter().all(|node| members.contains(node));
    require(has_stayed, Promise::Custody, "a lab's log went to the relay's mirrors")?;
    require(it.set() > first, Promise::Progress, "a lab's mirror doubts its store for ever")
}

#[test]
fn the_relays_word_makes_no_mirror_of_a_lab_lost() -> Told {
    let (mut it, [a, b, c]) = Absence::of_a_lab()?;
    let backup = it.forget_a_commit(&[b], c)?;
    it.reboot(b);
    it.retire(a);
    it.run_for(A_WHILE)?;
    it.tempt(backup)
}
