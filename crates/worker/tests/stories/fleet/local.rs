//! The word of the worker's own administrator, beside the roster's.

use super::{Admin, BOB, DAY_MS, fleet, join};
use crate::bench::{Bench, OWNER};
use sealrun_protocol::{
    Identity, Rng,
    fleet::{Change, Edit, EditError, Fact, Grant, Kind, Party, Replica, Saved, Succession, Terms},
    message::{ClientMessage, WorkerMessage},
    route::{LinkEvent, MirrorInfo},
};
use sealrun_worker::Command;

const OTHER: usize = 2;

pub fn tasks(bench: &mut Bench, user: usize) -> Vec<String> {
    match bench.ask(user, ClientMessage::Tasks).pop() {
        Some(WorkerMessage::Tasks(tasks)) => tasks.into_iter().map(|task| task.name).collect(),
        other => panic!("{other:?}"),
    }
}

fn allow(bench: &Bench, name: &str, user: usize, tasks: &[&str]) -> Command {
    let tasks = tasks.iter().map(|&task| task.into()).collect();
    Command::Allow { name: name.into(), address: bench.users[user].address(), tasks }
}

fn say(bench: &mut Bench, command: impl FnOnce(&Bench) -> Command) {
    bench.command(command(bench)).unwrap().unwrap();
}

fn publish(bench: &mut Bench, admin: &mut Admin, change: fn(&mut Edit) -> Result<(), EditError>) {
    admin.edit(bench, |edit| change(edit).unwrap());
    admin.tell(bench);
}

fn terms(replace: bool) -> Terms {
    Terms { ttl_ms: DAY_MS, replace, ..Terms::default() }
}

#[test]
fn each_revocation_by_the_fleet_ends_a_local_grant() {
    let (mut bench, mut admin) = fleet();
    for name in ["bob", "bob", "guest"] {
        say(&mut bench, |it| allow(it, name, BOB, &["echo"]));
        bench.restart();
        assert_eq!(tasks(&mut bench, BOB), ["echo"]);
        publish(&mut bench, &mut admin, |edit| edit.revoke("bob"));
        assert_eq!(bench.card(BOB).grant, None);
    }
}

#[test]
fn a_local_limit_holds_if_it_came_first_or_said_what_the_roster_did() {
    let (mut bench, mut admin) = fleet();
    publish(&mut bench, &mut admin, |edit| {
        edit.allow(Grant { tasks: vec!["echo".into()], ..Grant::of_all("bob") })
    });
    say(&mut bench, |it| allow(it, "bob", BOB, &["echo"]));
    say(&mut bench, |it| allow(it, "cy", OTHER, &["echo"]));
    bench.restart();
    publish(&mut bench, &mut admin, |edit| edit.allow(Grant::of_all("bob")));
    admin.invite(&mut bench, "cy", &terms(false), OTHER);
    assert_eq!([BOB, OTHER].map(|user| tasks(&mut bench, user)), [["echo"]; 2]);
}

#[test]
fn a_local_revocation_holds_for_somebody_who_had_no_grant_then() {
    let (mut bench, mut admin) = fleet();
    publish(&mut bench, &mut admin, |edit| edit.disallow("bob", None));
    say(&mut bench, |_| Command::Revoke { name: "bob".into() });
    publish(&mut bench, &mut admin, |edit| edit.allow(Grant::of_all("bob")));
    assert_eq!(bench.card(BOB).grant, None);
    admin.invite(&mut bench, "bob", &terms(true), OTHER);
    assert!(bench.card(OTHER).grant.is_some());
}

#[test]
fn a_local_revocation_holds_against_an_invitation_that_came_before_it() {
    let (mut bench, mut admin) = fleet();
    let ticket = admin.edit(&mut bench, |edit| edit.invite("bob", &terms(true)).unwrap());
    admin.tell(&mut bench);
    say(&mut bench, |_| Command::Revoke { name: "bob".into() });
    admin.accept(&mut bench, &ticket, OTHER);
    assert_eq!(bench.card(OTHER).grant, None);
}

#[test]
fn only_an_invitation_that_follows_a_local_users_revocation_undoes_it() {
    for (name, is_later) in [("cy", false), ("cyril", false), ("cy", true)] {
        let (mut bench, mut admin) = fleet();
        say(&mut bench, |it| allow(it, name, OTHER, &[]));
        let mut invite =
            |bench: &mut Bench| admin.edit(bench, |edit| edit.invite("cy", &terms(false)).unwrap());
        let mut ticket = invite(&mut bench);
        say(&mut bench, |_| Command::Revoke { name: name.into() });
        if is_later {
            ticket = invite(&mut bench);
        }
        bench.restart();
        admin.accept(&mut bench, &ticket, OTHER);
        assert_eq!(bench.card(OTHER).grant.is_some(), is_later, "{name}");
    }
}

#[test]
fn a_change_of_key_moves_a_local_grant_of_another_name() {
    let (mut bench, mut admin) = fleet();
    publish(&mut bench, &mut admin, |edit| edit.disallow("bob", None));
    say(&mut bench, |it| allow(it, "guest", BOB, &["echo"]));
    let (bob, _) =
        admin.replica.roster().parties(Kind::Person).find(|it| it.1.name == "bob").unwrap();
    let succession = Succession::new(&bench.users[BOB], &bench.users[OTHER]);
    admin.hand_over(&mut bench, bob, succession);
    assert_eq!((bench.card(BOB).grant, tasks(&mut bench, OTHER)), (None, vec!["echo".into()]));
}

#[test]
fn a_new_laptop_gets_a_local_grant_unless_a_revocation_came_between() {
    for is_revoked in [false, true] {
        let (mut bench, mut admin) = fleet();
        publish(&mut bench, &mut admin, |edit| edit.disallow("bob", None));
        say(&mut bench, |it| allow(it, "bob", BOB, &["echo"]));
        if is_revoked {
            admin.edit(&mut bench, |edit| edit.revoke("bob").unwrap());
        }
        admin.invite(&mut bench, "bob", &terms(true), OTHER);
        assert_eq!(tasks(&mut bench, OTHER), if is_revoked { &[][..] } else { &["echo"] });
        assert_eq!(bench.card(BOB).grant, None);
    }
}

#[test]
fn a_former_owners_revocation_spares_the_present_one() {
    let (mut bench, mut admin) = fleet();
    publish(&mut bench, &mut admin, |edit| edit.disallow("bob", None));
    for user in [BOB, OTHER] {
        say(&mut bench, |it| Command::Replacing(allow(it, "owner", user, &[]).into()));
    }
    let address = bench.users[BOB].address().to_string();
    for who in ["bob", &address, "bob"] {
        admin.edit(&mut bench, |edit| edit.revoke(who).unwrap());
        admin.tell(&mut bench);
        assert!(bench.card(OTHER).grant.is_some());
    }
}

#[test]
fn a_local_change_of_identity_leaves_the_tasks_to_the_roster() {
    let (mut bench, mut admin) = fleet();
    say(&mut bench, |it| Command::Replacing(allow(it, "bob", OTHER, &[]).into()));
    publish(&mut bench, &mut admin, |edit| edit.disallow("bob", None));
    assert_eq!([BOB, OTHER].map(|user| bench.card(user).grant), [None; 2]);
}

#[test]
fn a_local_revocation_holds_when_the_worker_joins_a_fleet() {
    let mut bench = Bench::new();
    bench.allow("bob", BOB);
    say(&mut bench, |_| Command::Revoke { name: "bob".into() });
    let (mut bench, mut admin) = join(bench);
    admin.tell(&mut bench);
    bench.restart();
    assert_eq!(bench.card(BOB).grant, None);
    admin.invite(&mut bench, "bob", &terms(true), OTHER);
    assert!(bench.card(OTHER).grant.is_some());
}

#[test]
fn no_local_grant_passes_on_from_an_entry_that_an_earlier_release_ended() {
    let (mut bench, mut admin) = fleet();
    publish(&mut bench, &mut admin, |edit| edit.disallow("bob", None));
    say(&mut bench, |it| allow(it, "bob", BOB, &["echo"]));
    let before = bench.registers.clone();
    let ticket = admin.edit(&mut bench, |edit| {
        edit.revoke("bob").and_then(|()| edit.invite("bob", &terms(true))).unwrap()
    });
    // That release wrote the same, but no count.
    let mut roster = admin.replica.expected(bench.now);
    let (id, bob) = roster.parties(Kind::Person).find(|it| !it.1.is_live()).unwrap();
    roster.insert(id, Fact::Party(Party { revocations: None, ..bob.clone() }));
    bench.registers = before;
    let ada = Identity::from_text(&bench.users[OWNER].to_text()).unwrap();
    admin.replica = Replica::new(
        admin.replica.membership().clone(),
        ada.into(),
        Saved { roster, ..Saved::default() },
        Rng::seeded(3),
    );
    let keys = Some(bench.identity.public().clone());
    let mirror = MirrorInfo {
        node: "a".into(),
        keys,
        up: true,
        draining: false,
        id: None,
        ..MirrorInfo::default()
    };
    admin.replica.handle_link(&LinkEvent::Mirrors(vec![mirror]), bench.now);
    admin.replica.read(bench.now);
    admin.answer(&mut bench);
    let orphans = admin.replica.orphans().values().cloned().map(Change::Orphan).collect();
    admin.catch_up(&mut bench, orphans);
    admin.accept(&mut bench, &ticket, OTHER);
    assert_eq!([BOB, OTHER].map(|user| bench.card(user).grant), [None; 2]);
}

fn newcomer(bench: &mut Bench) -> usize {
    bench.users.push(Identity::generate(&mut Rng::seeded(bench.users.len() as u64 + 100)));
    bench.users.len() - 1
}

fn replace(bench: &mut Bench, name: &str, user: usize) {
    say(bench, |it| Command::Replacing(allow(it, name, user, &[]).into()));
}

/// Fails unless the user has a grant under this name.
fn confirm_name(bench: &mut Bench, name: &str, user: usize) {
    let clash = bench.command(allow(bench, "nobody", user, &[])).unwrap().unwrap_err();
    assert!(clash.ends_with(&format!("{name:?}")), "{clash}");
}

#[test]
fn a_person_keeps_their_name_after_an_identity_that_only_the_worker_knew() {
    let (mut bench, mut admin) = fleet();
    let new = newcomer(&mut bench);
    replace(&mut bench, "bob", OTHER);
    admin.invite(&mut bench, "bob", &terms(true), new);
    confirm_name(&mut bench, "bob", new);
}

#[test]
fn a_local_change_of_identity_outlasts_a_gap_in_the_rosters_grant() {
    let (mut bench, mut admin) = fleet();
    replace(&mut bench, "bob", OTHER);
    publish(&mut bench, &mut admin, |edit| edit.disallow("bob", None));
    bench.restart();
    publish(&mut bench, &mut admin, |edit| edit.allow(Grant::of_all("bob")));
    assert_eq!([BOB, OTHER].map(|user| bench.card(user).grant.is_some()), [false, true]);
}

#[test]
fn a_local_change_of_identity_after_the_fleets_follows_the_roster_too() {
    let (mut bench, mut admin) = fleet();
    publish(&mut bench, &mut admin, |edit| edit.invite("bob", &terms(true)).map(drop));
    replace(&mut bench, "bob", OTHER);
    bench.restart();
    confirm_name(&mut bench, "bob", OTHER);
    publish(&mut bench, &mut admin, |edit| edit.disallow("bob", None));
    assert_eq!(bench.card(OTHER).grant, None);
}

#[test]
fn a_local_limit_outlasts_a_local_revocation() {
    let (mut bench, mut admin) = fleet();
    say(&mut bench, |it| allow(it, "bob", BOB, &["echo"]));
    say(&mut bench, |_| Command::Revoke { name: "bob".into() });
    admin.invite(&mut bench, "bob", &terms(true), OTHER);
    assert_eq!(tasks(&mut bench, OTHER), ["echo"]);
}

#[test]
fn an_owners_next_identity_owns_the_worker_unless_a_revocation_came_between() {
    for (is_revoked, next) in [(false, OTHER), (true, OTHER), (true, BOB)] {
        let mut bench = Bench::new();
        replace(&mut bench, "owner", BOB);
        bench.ask(BOB, ClientMessage::Introduce(bench.users[BOB].public().clone()));
        let (mut bench, mut admin) = join(bench);
        if is_revoked {
            admin.edit(&mut bench, |edit| edit.revoke("bob").unwrap());
        }
        admin.invite(&mut bench, "bob", &terms(true), next);
        confirm_name(&mut bench, "owner", next);
        let is_owner = bench.command(Command::Revoke { name: "owner".into() }).unwrap().is_err();
        assert_eq!(is_owner, !is_revoked);
    }
}

#[test]
fn a_former_owner_who_is_limited_does_not_get_the_worker_with_their_next_identity() {
    let mut bench = Bench::new();
    replace(&mut bench, "owner", BOB);
    bench.ask(BOB, ClientMessage::Introduce(bench.users[BOB].public().clone()));
    let (mut bench, mut admin) = join(bench);
    publish(&mut bench, &mut admin, |edit| edit.revoke("bob").map(drop));
    admin.invite(&mut bench, "bob", &terms(true), BOB);
    say(&mut bench, |it| allow(it, "owner", BOB, &["echo"]));
    admin.invite(&mut bench, "bob", &terms(true), OTHER);
    confirm_name(&mut bench, "owner", OTHER);
    // No owner can be revoked.
    say(&mut bench, |_| Command::Revoke { name: "owner".into() });
}

#[test]
fn a_member_cannot_change_keys_behind_the_rosters_back() {
    let (mut bench, _) = fleet();
    let grant = bench.card(BOB).grant.unwrap();
    let rotate = ClientMessage::rotate(bench.address(), grant, &bench.users[OTHER], Vec::new());
    let answer = bench.ask(BOB, rotate);
    assert!(matches!(&answer[..], [WorkerMessage::Denied(why)] if why.contains("its fleet")));
}

#[test]
fn a_chosen_identity_that_the_fleet_revokes_stays_out_and_so_does_the_one_that_it_replaced() {
    for (is_invited, has_lapsed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut bench, mut admin) = fleet();
        if is_invited {
            publish(&mut bench, &mut admin, |edit| edit.invite("bob", &terms(true)).map(drop));
        }
        replace(&mut bench, "bob", OTHER);
        if has_lapsed {
            publish(&mut bench, &mut admin, |edit| edit.disallow("bob", None));
        }
        let address = bench.users[OTHER].address().to_string();
        admin.edit(&mut bench, |edit| edit.revoke(&address).unwrap());
        publish(&mut bench, &mut admin, |edit| edit.allow(Grant::of_all("bob")));
        assert_eq!([BOB, OTHER].map(|user| bench.card(user).grant), [None; 2]);
        replace(&mut bench, "bob", BOB);
        confirm_name(&mut bench, "bob", BOB);
    }
}
