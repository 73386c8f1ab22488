//! Who hosts a fleet's coordinator.

use crate::net::{HOUR_MS, Net, User};
use sealrun_protocol::fleet::{EditError, Origin, Roster};

fn host(roster: &Roster) -> Option<(&str, Origin)> {
    Some((&roster.coordinator()?.name, roster.appointment()?.1.origin))
}

fn enrol(net: &mut Net, admin: &mut User, name: &str) {
    net.edit(admin, |edit| edit.enrol(name, HOUR_MS));
}

#[test]
fn no_ticket_makes_a_coordinator_that_gives_out_keys() {
    let (mut net, mut ada) = Net::new(1);
    enrol(&mut net, &mut ada, "seq");
    enrol(&mut net, &mut ada, "seq2");
    assert_eq!(host(ada.replica.roster()), Some(("seq", Origin::Ticket)));
    enrol(&mut net, &mut ada, "seq");
    assert_eq!(host(ada.replica.roster()), Some(("seq", Origin::Ticket)));
    assert!(ada.replica.roster().coordinator().unwrap().is_live());
}

#[test]
fn another_administrators_ticket_names_no_coordinator() {
    let (mut net, mut ada) = Net::new(1);
    let mut bob = net.add_admin(&mut ada, "bob");
    enrol(&mut net, &mut bob, "seq");
    assert_eq!(host(bob.replica.roster()), None);
    let mut edit = bob.replica.edit(bob.identity.clone(), net.now).unwrap();
    assert_eq!(edit.appoint_coordinator("seq", false), Err(EditError::NeedsFounder));
    net.edit(&mut bob, |edit| edit.appoint_coordinator("seq", true));
    assert_eq!(host(bob.replica.roster()), Some(("seq", Origin::Census)));
}

#[test]
fn a_recovery_outranks_the_moves_that_were_hidden_from_it() {
    for seed in 0..8 {
        let (mut net, mut ada) = Net::new(seed);
        ["a", "b", "c", "d"].into_iter().for_each(|name| enrol(&mut net, &mut ada, name));
        let [mut moves, mut recovery] =
            [(); 2].map(|()| ada.replica.edit(ada.identity.clone(), net.now).unwrap());
        moves.appoint_coordinator("b", false).unwrap();
        moves.appoint_coordinator("c", false).unwrap();
        recovery.appoint_coordinator("d", true).unwrap();
        let mut roster = recovery.roster().clone();
        roster.merge(moves.roster().clone());
        assert_eq!(host(&roster), Some(("d", Origin::Census)));
    }
}
