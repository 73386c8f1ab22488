//! A worker in a fleet, behind a relay that chooses which roster it sees and when.

mod local;
mod model;

use crate::bench::{Bench, DAY, HOUR, OWNER};
use sealrun_protocol::{
    Envelope, Identity, Now, Rng, codec,
    coordinator::{Answer, Call, Question},
    fleet::{
        Action, Change, Edit, FactId, Grant, Offer, Put, Query, Registers, Replica, Succession,
        Terms, Ticket, Value,
    },
    job::{KeyScope, Reason, Request, State, Verdict},
    left::Wish,
    message::{ClientMessage, WorkerMessage},
    route::{Delivery, LinkCommand, LinkEvent, MirrorInfo},
};
use sealrun_worker::Command;
use std::{sync::Arc, time::Duration};

const BOB: usize = 1;
const SECOND: Duration = Duration::from_secs(1);

struct Admin {
    replica: Replica,
}

/// The worker has read a roster that allows Bob.
fn fleet() -> (Bench, Admin) {
    enrol(Bench::new())
}

fn enrol(bench: Bench) -> (Bench, Admin) {
    let (mut bench, admin) = join(bench);
    assert!(bench.card(BOB).grant.is_some());
    (bench, admin)
}

/// The worker hosts the coordinator.
fn join(mut bench: Bench) -> (Bench, Admin) {
    let identity = Arc::new(Identity::from_text(&bench.users[OWNER].to_text()).unwrap());
    let replica = Replica::found("core".into(), "ada".into(), identity, Rng::seeded(2));
    let mut admin = Admin { replica };
    let keys = Some(bench.identity.public().clone());
    let mirrors = vec![MirrorInfo {
        node: "a".into(),
        keys,
        up: true,
        draining: false,
        id: None,
        ..MirrorInfo::default()
    }];
    admin.replica.handle_link(&LinkEvent::Mirrors(mirrors), bench.now);

    let terms = Terms { ttl_ms: DAY_MS, ..Terms::default() };
    let (ticket, invitation) = admin.edit(&mut bench, |edit| {
        (edit.enrol("seq", DAY_MS).unwrap(), edit.invite("bob", &terms).unwrap())
    });
    for (ticket, user) in [(&ticket, &*bench.identity), (&invitation, &bench.users[BOB])] {
        let succession = Succession::new(&Identity::from_seed(ticket.seed), user);
        bench.registers.as_mut().unwrap().successions.push(Value::Succession(0, succession));
    }
    bench.settings.insert_str(0, &format!("fleet = '{}'", ticket.membership));
    bench.restart();
    admin.catch_up(&mut bench, Vec::new());
    (bench, admin)
}

impl Admin {
    /// Leaves the edit on the relay, and does not tell the worker.
    fn edit<T>(&mut self, bench: &mut Bench, change: impl FnOnce(&mut Edit) -> T) -> T {
        let mut edit = self.replica.edit(bench.now).unwrap();
        let value = change(&mut edit);
        self.replica.publish(edit, bench.now);
        self.answer(bench);
        value
    }

    /// Plays a relay that has one mirror, and calls the worker absent.
    fn answer(&mut self, bench: &mut Bench) {
        self.replica.handle_link(&LinkEvent::Absent(bench.address()), bench.now);
        while self.replica.is_busy() {
            let Some(LinkCommand::Send(mut datagram)) = self.replica.poll_command() else {
                let tick = self.replica.poll_timeout().unwrap();
                self.replica.handle_timeout(Now { tick, ..bench.now });
                continue;
            };
            if let Some(Put::Bulletin(bulletin)) =
                codec::decode::<Query>(&datagram.data).unwrap().put
            {
                let (digests, bulletin) = (vec![bulletin.digest()], Some(bulletin));
                bench.registers =
                    Some(Registers { digests, bulletin, successions: Vec::new(), has_vote: true });
            }
            let (from, head) = datagram.to.remove(0);
            let Ok(Envelope::FleetQuery(number)) = Envelope::decode(&head) else { panic!() };
            let head = Envelope::FleetAnswer(number).encode();
            let data = codec::encode(bench.registers.as_ref().unwrap()).into();
            self.replica
                .handle_link(&LinkEvent::Delivery(Delivery { from, head, data }), bench.now);
        }
    }

    fn is_confirmed(&self, bench: &mut Bench) -> bool {
        let question = ClientMessage::Fleet(1, self.replica.mark());
        matches!(&bench.ask(OWNER, question)[..], [WorkerMessage::Fleet(1, it)] if it.confirmed)
    }

    /// Lets Bob run these tasks for this long from `given_ms`, by the administrator's clock.
    fn allow_for(&mut self, bench: &mut Bench, given_ms: u64, time: Duration, tasks: &[&str]) {
        let expires_ms = Some(given_ms + time.as_millis() as u64);
        let tasks = tasks.iter().map(|&task| task.into()).collect();
        let grant = Grant { tasks, expires_ms, ..Grant::of_all("bob") };
        let own = std::mem::replace(&mut bench.now.wall_ms, given_ms);
        self.edit(bench, |edit| edit.allow(grant).unwrap());
        bench.now.wall_ms = own;
    }

    /// The user joins, and the worker is told.
    fn invite(&mut self, bench: &mut Bench, name: &str, terms: &Terms, user: usize) {
        let ticket = self.edit(bench, |edit| edit.invite(name, terms).unwrap());
        self.accept(bench, &ticket, user);
    }

    fn accept(&mut self, bench: &mut Bench, ticket: &Ticket, user: usize) {
        let succession = Succession::new(&Identity::from_seed(ticket.seed), &bench.users[user]);
        self.hand_over(bench, ticket.membership.party, succession);
    }

    fn hand_over(&mut self, bench: &mut Bench, party: FactId, succession: Succession) {
        self.tell(bench);
        self.catch_up(bench, vec![Change::Succession(party, succession.into())]);
    }

    /// Has the worker order these, and takes its log.
    fn catch_up(&mut self, bench: &mut Bench, changes: Vec<Change>) {
        let question = Question::Log(Offer { changes, ..Offer::default() });
        let call = Call { number: 1, appointment: 0, question };
        let Some(WorkerMessage::Coordinator(_, answer)) =
            bench.ask(OWNER, ClientMessage::Coordinator(call.into())).pop()
        else {
            panic!()
        };
        let Answer::Log(page) = *answer else { panic!() };
        let offer = Offer { entries: page.entries.unwrap(), ..Offer::default() };
        self.replica.answer(bench.address(), offer, bench.now);
    }

    fn tell(&mut self, bench: &mut Bench) {
        self.is_confirmed(bench);
        bench.pass(SECOND);
        assert!(self.is_confirmed(bench));
        self.catch_up(bench, Vec::new());
    }
}

#[test]
fn after_a_start_no_job_runs_until_a_slow_relay_has_shown_the_revocation_that_waited() {
    let (mut bench, mut admin) = fleet();
    let requests = [(); 3].map(|()| bench.request(BOB, "echo", |_| ()));
    let [_, _, queued] = requests.each_ref().map(|request| bench.submit(BOB, request));
    admin.edit(&mut bench, |edit| edit.revoke("bob").unwrap());
    let registers = bench.registers.take();
    bench.restart();
    bench.pass(SECOND * 3);
    bench.registers = registers;
    bench.pass(SECOND * 20);
    bench.submit(BOB, &requests[2]);
    assert_eq!(bench.outcome(BOB, queued).state, State::Cancelled);
    assert_eq!(bench.runs(queued), 0);
}

#[test]
fn while_the_relay_withholds_the_roster_a_worker_answers_and_starts_nothing() {
    let (mut bench, _) = fleet();
    let [_, _, queued] = [(); 3].map(|()| bench.start(BOB, "echo"));
    let registers = bench.registers.take();
    bench.restart();
    bench.pass(SECOND * 600);
    assert_eq!(bench.runs(queued), 0);
    assert!(bench.card(BOB).waiting.is_some_and(|reason| reason.contains("roster")));
    bench.registers = registers;
    bench.pass(SECOND * 31);
    assert_eq!(bench.runs(queued), 1);
}

#[test]
fn a_revocation_is_confirmed_only_once_it_is_committed() {
    let (mut bench, mut admin) = fleet();
    admin.edit(&mut bench, |edit| edit.revoke("bob").unwrap());
    bench.syncs = false;
    for _ in 0..3 {
        assert!(!admin.is_confirmed(&mut bench));
        bench.pass(SECOND);
    }
    assert!(bench.card(BOB).grant.is_none());
    bench.syncs = true;
    admin.tell(&mut bench);
}

#[test]
fn a_worker_that_nobody_tells_finds_a_revocation_by_itself() {
    let (mut bench, mut admin) = fleet();
    admin.edit(&mut bench, |edit| edit.revoke("bob").unwrap());
    bench.pass(SECOND * 310);
    assert!(bench.card(BOB).grant.is_none());
}

#[test]
fn old_rosters_and_orders_change_nothing_after_the_journal_has_been_compacted() {
    let (mut bench, mut admin) = fleet();
    let worker = bench.address();
    admin.edit(&mut bench, |edit| edit.order(worker, Action::Pause(None)));
    admin.tell(&mut bench);
    let (old, pause) = (bench.registers.clone(), bench.worker.status().pauses[0].id.clone());
    admin.edit(&mut bench, |edit| {
        edit.order(worker, Action::Resume(pause));
        edit.revoke("bob").unwrap();
    });
    admin.tell(&mut bench);

    bench.registers = old;
    bench.pass(DAY * 20);
    let journal = bench.worker.status().journal;
    assert!(journal.entries < journal.last_seq / 2, "{journal:?}");
    bench.restart();
    assert!(admin.is_confirmed(&mut bench) && !bench.worker.status().paused);
    assert!(bench.card(BOB).grant.is_none());
}

#[test]
fn only_an_administrator_sees_the_status_and_leaving_ends_the_fleets_grants() {
    let (mut bench, _) = fleet();
    let mut sees = |user| match &bench.ask(user, ClientMessage::Fleet(1, Default::default()))[..] {
        [WorkerMessage::Fleet(_, report)] => report.status.is_some(),
        other => panic!("{other:?}"),
    };
    assert_eq!([OWNER, BOB, 2].map(&mut sees), [true, false, false]);
    bench.settings = crate::bench::SETTINGS.into();
    bench.restart();
    let users = bench.command(Command::Users).unwrap().unwrap();
    assert_eq!(users.as_array().unwrap().len(), 2, "only a reload leaves the fleet");
    bench.settings = crate::bench::SETTINGS.into();
    bench.add_tasks("");
    let users = bench.command(Command::Users).unwrap().unwrap();
    assert_eq!(users.as_array().unwrap().len(), 1, "{users}");
}

#[test]
fn a_job_that_was_cancelled_from_afar_before_it_arrived_does_not_run() {
    let (mut bench, mut admin) = fleet();
    let (worker, request) = (bench.address(), bench.request(BOB, "echo", |_| ()));
    let job = Request::id(&request);
    admin.edit(&mut bench, |edit| edit.order(worker, Action::Cancel(job)));
    admin.tell(&mut bench);
    bench.submit(BOB, &request);
    bench.pass(SECOND);
    assert_eq!(bench.runs(job), 0);
}

#[test]
fn a_cancel_from_afar_reaches_an_accepted_extension_but_no_job_of_another_user() {
    for (says_so, runs) in [(BOB, 0), (OWNER, 1)] {
        let (mut bench, mut admin) = fleet();
        let worker = bench.address();
        assert!(bench.card(OWNER).grant.is_some());
        bench.command(Command::Pause { task: None }).unwrap().unwrap();
        let [first, second] = [(); 2].map(|()| bench.request(BOB, "echo", |_| ()));
        let (first, job) = (Request::id(&first), Request::id(&second));
        bench.leave(says_so, vec![Wish::Extends(job, first)]);
        bench.leave(BOB, vec![Wish::Submit(second)]);
        bench.restart();
        bench.pass(20 * SECOND);
        assert_eq!(bench.worker.status().jobs, 1);
        // The mirror drops both items, and the journal is compacted.
        bench.pass(9 * DAY);
        bench.restart();
        admin.edit(&mut bench, |edit| edit.order(worker, Action::Cancel(first)));
        admin.tell(&mut bench);
        bench.command(Command::Resume { pause: None, task: None }).unwrap().unwrap();
        bench.pass(20 * SECOND);
        assert_eq!(bench.runs(job), runs);
    }
}

#[test]
fn a_worker_that_was_removed_during_a_long_absence_ends_the_fleets_grants() {
    let (mut bench, mut admin) = fleet();
    let before = bench.registers.clone();
    admin.edit(&mut bench, |edit| edit.remove_worker("seq").unwrap());
    let after = std::mem::replace(&mut bench.registers, before.clone());
    bench.pass(DAY * 31);
    bench.registers = after;
    admin.edit(&mut bench, |edit| edit.revoke("bob").unwrap());
    for registers in [bench.registers.clone(), before] {
        bench.registers = registers;
        bench.restart();
        bench.pass(SECOND * 20);
        assert!(bench.card(BOB).grant.is_none());
    }
}

#[test]
fn a_second_use_of_an_invitation_gets_no_grant() {
    let (mut bench, mut admin) = fleet();
    let terms = Terms { ttl_ms: DAY_MS, ..Terms::default() };
    let ticket = admin.edit(&mut bench, |edit| edit.invite("cy", &terms).unwrap());
    let (holder, rightful) =
        (Identity::from_seed(ticket.seed), Identity::generate(&mut Rng::seeded(9)));
    admin.hand_over(&mut bench, ticket.membership.party, Succession::new(&holder, &rightful));
    let second = Value::Succession(0, Succession::new(&holder, &bench.users[2]));
    bench.registers.as_mut().unwrap().successions.push(second);
    bench.restart();
    admin.accept(&mut bench, &ticket, 2);
    assert!(bench.card(2).grant.is_none());
}

const DAY_MS: u64 = DAY.as_millis() as u64;

/// Bob's grant ends in this long.
fn expiring(time: Duration) -> (Bench, Admin) {
    let (mut bench, mut admin) = fleet();
    let now_ms = bench.now.wall_ms;
    admin.allow_for(&mut bench, now_ms, time, &[]);
    admin.tell(&mut bench);
    (bench, admin)
}

#[test]
fn a_grant_that_is_extended_while_the_worker_is_off_keeps_its_requests_and_its_queue() {
    let (mut bench, mut admin) = expiring(HOUR);
    let held = bench.request(BOB, "echo", |request| request.deadline_ms += 3 * DAY_MS);
    let [_, queued] = [(); 2].map(|()| bench.start(BOB, "single"));
    let now_ms = bench.now.wall_ms;
    admin.allow_for(&mut bench, now_ms, 9 * DAY, &["echo", "single"]);
    bench.now.wall_ms += DAY_MS;
    let registers = bench.registers.take();
    bench.restart();
    bench.registers = registers;
    bench.pass(SECOND * 20);
    let held = bench.submit(BOB, &held);
    assert_eq!([held, queued].map(|job| bench.runs(job)), [1, 1]);
}

#[test]
fn an_expiry_holds_the_queue_until_a_later_roster_says_whether_it_was_renewed() {
    for is_renewed in [true, false] {
        let (mut bench, mut admin) = expiring(HOUR);
        let [running, queued] = [(); 2].map(|()| bench.start(BOB, "single"));
        let now_ms = bench.now.wall_ms;
        if is_renewed {
            admin.allow_for(&mut bench, now_ms, 9 * DAY, &[]);
        }
        let registers = bench.registers.take();
        bench.pass(2 * HOUR);
        bench.finish(running);
        bench.pass(SECOND * 20);
        assert_eq!((bench.card(BOB).grant, bench.runs(queued)), (None, 0));
        assert_eq!(bench.worker.status().queued, 1);
        bench.registers = registers;
        bench.pass(SECOND * 40);
        assert_eq!((bench.runs(queued), bench.worker.status().queued), (is_renewed.into(), 0));
    }
}

#[test]
fn a_new_end_for_a_new_laptop_revives_no_grant_that_has_ended() {
    let (mut bench, mut admin) = fleet();
    let now_ms = bench.now.wall_ms;
    admin.allow_for(&mut bench, now_ms, DAY, &["echo"]);
    let (worker, expires_ms) = (Some("seq".into()), Some(now_ms + 1));
    let brief = Grant { worker, expires_ms, ..Grant::of_all("bob") };
    admin.edit(&mut bench, |edit| edit.allow(brief).unwrap());
    let expires_ms = Some(now_ms + 30 * DAY_MS);
    let terms = Terms { ttl_ms: DAY_MS, replace: true, expires_ms, ..Terms::default() };
    admin.invite(&mut bench, "bob", &terms, 2);
    bench.pass(2 * DAY);
    assert_eq!(local::tasks(&mut bench, 2), ["echo"]);
}

#[test]
fn a_grant_outlasts_a_boot_with_a_flat_clock_battery() {
    let (mut bench, _) = expiring(3 * DAY);
    let grant = bench.card(BOB).grant;
    for step in [-200, 200] {
        let before = bench.card(BOB).time_ms;
        bench.now.wall_ms = bench.now.wall_ms.strict_add_signed(step * DAY_MS as i64);
        bench.restart();
        bench.pass(DAY);
        let card = bench.card(BOB);
        assert!(card.grant == grant && card.time_ms > before);
    }
    bench.pass(DAY + HOUR);
    assert_eq!(bench.card(BOB).grant, None);
}

#[test]
fn a_clock_that_was_once_ahead_does_not_end_later_grants() {
    let (mut bench, mut admin) = expiring(3 * DAY);
    bench.now.wall_ms += 200 * DAY_MS;
    // The worker reads its mirror's clock meanwhile.
    bench.card(BOB);
    assert_eq!(bench.card(BOB).grant, None);
    bench.now.wall_ms -= 200 * DAY_MS;
    let now_ms = bench.now.wall_ms;
    admin.allow_for(&mut bench, now_ms, 3 * DAY, &[]);
    admin.tell(&mut bench);
    bench.pass(2 * DAY);
    assert!(bench.card(BOB).grant.is_some());
}

#[test]
fn a_grant_that_only_one_clock_ends_starts_nothing_and_loses_nothing() {
    let year_ms = 365 * DAY_MS as i64;
    // The worker's clock is ahead, or its mirror's is.
    for (own_ms, mirror_ms) in [(year_ms, -year_ms), (0, year_ms)] {
        let (mut bench, _) = expiring(3 * DAY);
        let grant = bench.card(BOB).grant;
        let [running, queued] = [(); 2].map(|()| bench.start(BOB, "single"));
        bench.now.wall_ms = bench.now.wall_ms.strict_add_signed(own_ms);
        bench.mirror_ahead_ms = mirror_ms;
        bench.pass(SECOND * 60);
        bench.finish(running);
        let new = bench.start(BOB, "echo");
        bench.pass(SECOND * 60);
        assert_eq!((bench.runs(queued), bench.verdict(new)), (0, None));
        assert!(bench.card(BOB).waiting.is_some_and(|reason| reason.contains("clock")));

        bench.now.wall_ms = bench.now.wall_ms.strict_add_signed(-own_ms);
        bench.mirror_ahead_ms = 0;
        bench.pass(SECOND * 60);
        assert_eq!((bench.card(BOB).grant, bench.runs(queued)), (grant, 1));
    }
}

#[test]
fn a_grant_runs_down_under_a_slow_clock() {
    let (mut bench, mut admin) = fleet();
    let right_ms = bench.now.wall_ms + 200 * DAY_MS;
    admin.allow_for(&mut bench, right_ms, 20 * DAY, &[]);
    admin.tell(&mut bench);
    bench.pass(19 * DAY);
    bench.restart();
    assert!(bench.card(BOB).grant.is_some());
    bench.pass(DAY + 2 * HOUR);
    assert_eq!(bench.card(BOB).grant, None);
}

#[test]
fn days_with_the_power_off_still_count_after_the_clock_has_gone_back() {
    let (mut bench, _) = expiring(3 * DAY);
    bench.now.wall_ms += 2 * DAY_MS;
    bench.restart();
    bench.now.wall_ms -= 200 * DAY_MS;
    bench.restart();
    bench.pass(DAY + 2 * HOUR);
    assert_eq!(bench.card(BOB).grant, None);
}

#[test]
fn an_expiry_is_committed_before_it_refuses_and_no_later_clock_undoes_it() {
    let (mut bench, _) = expiring(HOUR);
    let held = bench.request(BOB, "echo", |request| request.deadline_ms += 3 * DAY_MS);
    bench.syncs = false;
    bench.now.wall_ms += DAY_MS;
    // The worker reads its mirror's clock meanwhile.
    bench.card(BOB);
    let job = bench.submit(BOB, &held);
    assert_eq!(bench.verdict(job), None);
    bench.syncs = true;
    bench.pass(SECOND);
    assert!(matches!(bench.verdict(job), Some(Verdict::Refused(Reason::NotAllowed, _))));

    bench.now.wall_ms -= 200 * DAY_MS;
    for _ in 0..2 {
        bench.restart();
        bench.submit(BOB, &held);
        assert_eq!((bench.card(BOB).grant, bench.runs(job)), (None, 0));
        bench.pass(20 * DAY);
    }
}

#[test]
fn a_replaced_persons_queue_waits_for_their_new_laptop() {
    let (mut bench, mut admin) = fleet();
    let [first, second, third] = [(); 3].map(|()| bench.start(BOB, "single"));
    let terms = Terms { ttl_ms: 3 * DAY_MS, replace: true, ..Terms::default() };
    let ticket = admin.edit(&mut bench, |edit| edit.invite("bob", &terms).unwrap());
    admin.tell(&mut bench);
    bench.finish(first);
    bench.pass(DAY);
    let laptop = Identity::generate(&mut Rng::seeded(9));
    let joining = Succession::new(&Identity::from_seed(ticket.seed), &laptop);
    let both = [joining, Succession::new(&laptop, &bench.users[2])];
    admin.catch_up(
        &mut bench,
        both.map(|it| Change::Succession(ticket.membership.party, it.into())).into(),
    );
    admin.tell(&mut bench);
    assert_eq!((bench.spawned.len(), bench.worker.status().suspended), (1, 2));

    assert_eq!(crate::suspension::release(&mut bench, 2, second), None);
    admin.edit(&mut bench, |edit| edit.revoke("bob").unwrap());
    admin.tell(&mut bench);
    assert_eq!((&bench.spawned[..], bench.worker.status().suspended), (&[first, second][..], 0));
    assert_eq!(bench.runs(third), 0);
}

#[test]
fn a_new_laptop_keeps_the_limits_that_were_set_on_the_worker() {
    let (mut bench, mut admin) = fleet();
    let (address, tasks) = (bench.users[BOB].address(), vec!["echo".into()]);
    bench.command(Command::Allow { name: "bob".into(), address, tasks }).unwrap().unwrap();
    let terms = Terms { ttl_ms: 3 * DAY_MS, replace: true, ..Terms::default() };
    let ticket = admin.edit(&mut bench, |edit| edit.invite("bob", &terms).unwrap());
    admin.accept(&mut bench, &ticket, 2);
    let [allowed, other] = ["echo", "single"].map(|task| bench.start(2, task));
    assert_eq!((bench.runs(allowed), bench.runs(other)), (1, 0));
}

#[test]
fn a_job_that_ends_unstarted_after_its_worker_has_left_sends_nobody_elsewhere() {
    let mut bench = Bench::new();
    bench.command(Command::Pause { task: None }).unwrap().unwrap();
    let submit = |bench: &mut Bench, key| {
        let request = bench.keyed("sequence", key);
        bench.submit(OWNER, &request)
    };
    let before = submit(&mut bench, "FC1");
    let (mut bench, _) = enrol(bench);
    bench.settings = crate::bench::SETTINGS.into();
    bench.add_tasks("");
    bench.restart();
    bench.pass(SECOND);
    let after = submit(&mut bench, "FC2");
    let scopes = [before, after].map(|job| {
        bench.ask(OWNER, ClientMessage::CancelId(job));
        bench.outcome(OWNER, job).key_scope
    });
    assert_eq!(scopes, [Some(KeyScope::User), Some(KeyScope::Worker)]);
    let unsent = bench.keyed("sequence", "FC3");
    bench.ask(OWNER, ClientMessage::Cancel(unsent.clone()));
    assert_eq!(bench.outcome(OWNER, Request::id(&unsent)).key_scope, Some(KeyScope::Worker));
}

#[test]
fn taking_back_an_order_unseen_ends_no_other_pause() {
    for (is_heard, has_own) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut bench, mut admin) = fleet();
        let worker = bench.address();
        if has_own {
            bench.command(Command::Pause { task: None }).unwrap().unwrap();
        }
        let id = admin.edit(&mut bench, |edit| {
            edit.order(worker, Action::Pause(None));
            edit.roster().standing_pauses(worker).next().unwrap().0
        });
        if is_heard {
            admin.tell(&mut bench);
        }
        admin.edit(&mut bench, |edit| edit.order(worker, Action::Resume(id)));
        admin.tell(&mut bench);
        let job = bench.start(BOB, "echo");
        assert_eq!(bench.runs(job), usize::from(!has_own));
    }
}
