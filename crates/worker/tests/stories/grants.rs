use crate::bench::*;
use sealrun_protocol::{
    Invitation,
    job::{Reason, Request, State, Verdict},
    message::{ClientMessage, Wait, WorkerMessage},
};
use sealrun_worker::{Command, machine::Effect};

#[test]
fn a_revocation_stops_starts_even_when_nothing_commits() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    let (held, starting) = (bench.request(1, "echo", |_| ()), bench.request(1, "echo", |_| ()));
    let [running, queued] = [(); 2].map(|()| bench.request(1, "single", |_| ()));
    let (retry, running) = (ClientMessage::Submit(running.clone()), bench.submit(1, &running));
    bench.submit(1, &queued);
    bench.syncs = false;
    bench.submit(1, &starting);
    assert!(bench.command(Command::Revoke { name: "bob".into() }).is_none());
    bench.syncs = true;
    bench.finish(running);
    assert_eq!(bench.ask(1, retry), [WorkerMessage::NotNow(running, Wait::NoGrant)]);
    assert_eq!(bench.verdict(running), Some(Verdict::Accepted));
    for request in [queued, starting] {
        let job = bench.submit(1, &request);
        let outcome = bench.outcome(1, job);
        assert_eq!((outcome.state, outcome.started), (State::Cancelled, Some(false)));
    }

    // A request from before the revocation does not become valid under a new grant.
    bench.allow("bob", 1);
    assert_eq!(bench.outcome(1, running).state, State::Succeeded);
    let held = bench.submit(1, &held);
    assert!(matches!(bench.verdict(held), Some(Verdict::Refused(Reason::NotAllowed, _))));
    assert_eq!(bench.spawned, [running]);
}

#[test]
fn a_revocation_stops_a_job_whose_program_a_fault_keeps_back() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    let [early, late] = [(); 2].map(|()| bench.start(1, "echo"));
    let cancelled = |bench: &Bench| {
        let job = |it: &Effect| if let Effect::Cancel(job) = it { Some(*job) } else { None };
        Vec::from_iter(bench.effects.iter().filter_map(job))
    };
    bench.worker.handle_delayed(early, Some("the disk is full".into()));
    bench.command(Command::Revoke { name: "bob".into() }).unwrap().unwrap();
    assert_eq!(cancelled(&bench), [early]);
    bench.worker.handle_delayed(late, Some("the disk is full".into()));
    bench.pass(HOUR);
    assert_eq!(cancelled(&bench), [early, late]);
}

#[test]
fn users_see_only_their_own_jobs_and_keys() {
    let (unknown, held) = (
        WorkerMessage::Found("K".into(), None),
        WorkerMessage::KeyHeld("K".into(), "owner".into(), None),
    );
    for (task, of_key) in [("echo", unknown), ("sequence", held)] {
        let mut bench = Bench::new();
        bench.allow("bob", 1);
        let request = bench.keyed(task, "K");
        let job = bench.submit(OWNER, &request);
        for message in [
            ClientMessage::Watch(job, false),
            ClientMessage::CancelId(job),
            ClientMessage::Request(job),
        ] {
            assert_eq!(bench.ask(1, message), [WorkerMessage::Missing(job)]);
        }
        assert_eq!(bench.ask(1, ClientMessage::Find("K".into())), [of_key]);
        assert_eq!(bench.ask(2, ClientMessage::Tasks), [WorkerMessage::Tasks(Vec::new())]);
    }
}

#[test]
fn an_invitation_works_once_and_expires() {
    let mut bench = Bench::new();
    let [bob, late] = ["bob", "late"].map(|name| {
        let answer =
            bench.command(Command::Invite { name: name.into(), tasks: Vec::new(), ttl: HOUR });
        answer.unwrap().unwrap()["invitation"]
            .as_str()
            .unwrap()
            .parse::<Invitation>()
            .unwrap()
            .secret
    });
    for _ in 0..2 {
        assert!(
            matches!(&bench.ask(1, ClientMessage::Join(bob))[..], [WorkerMessage::Card(0, card)] if card.grant.is_some())
        );
        assert!(matches!(bench.ask(2, ClientMessage::Join(bob))[..], [WorkerMessage::Denied(_)]));
        bench.restart();
    }
    bench.pass(2 * HOUR);
    assert!(matches!(bench.ask(2, ClientMessage::Join(late))[..], [WorkerMessage::Denied(_)]));
}

#[test]
fn a_new_identity_keeps_its_keys_and_results() {
    let mut bench = Bench::new();
    let request = bench.keyed("sequence", "K");
    let job = bench.submit(OWNER, &request);
    bench.finish(job);
    let grant = bench.card(OWNER).grant.unwrap();
    let rotate = ClientMessage::rotate(bench.address(), grant, &bench.users[1], Vec::new());
    assert_eq!(bench.ask(OWNER, rotate), [WorkerMessage::Rotated(bench.users[1].address())]);
    bench.restart();
    assert_eq!(bench.card(OWNER).grant, None);
    let again = bench.request(1, "sequence", |request| request.key = Some("K".into()));
    let again = bench.submit(1, &again);
    assert_eq!(bench.verdict(again), Some(Verdict::Alias(job)));
    assert_eq!(bench.outcome(1, job).state, State::Succeeded);
}

pub fn replace(bench: &mut Bench, name: &str, user: usize) {
    let (name, address) = (name.into(), bench.users[user].address());
    let allow = Command::Allow { name, address, tasks: Vec::new() };
    assert!(bench.command(allow.clone()).unwrap().unwrap_err().contains("--replace"));
    bench.command(Command::Replacing(allow.into())).unwrap().unwrap();
}

#[test]
fn an_invitation_takes_a_name_only_from_the_address_that_it_was_meant_to() {
    let mut bench = Bench::new();
    let invite = || Command::Invite { name: "bob".into(), tasks: Vec::new(), ttl: HOUR };
    let join = |bench: &mut Bench, command| {
        let answer = bench.command(command).unwrap().unwrap();
        ClientMessage::Join(
            answer["invitation"].as_str().unwrap().parse::<Invitation>().unwrap().secret,
        )
    };
    let early = join(&mut bench, invite());
    bench.allow("bob", 1);
    assert!(matches!(bench.ask(2, early)[..], [WorkerMessage::Denied(_)]));
    assert!(bench.command(invite()).unwrap().unwrap_err().contains("--replace"));
    let [first, second] = [(); 2].map(|()| join(&mut bench, Command::Replacing(invite().into())));
    assert!(matches!(bench.ask(2, first.clone())[..], [WorkerMessage::Denied(_)]));
    assert!(matches!(bench.ask(2, second)[..], [WorkerMessage::Card(0, _)]));
    assert!(matches!(bench.ask(1, first)[..], [WorkerMessage::Denied(_)]));
    assert_eq!([1, 2].map(|user| bench.card(user).grant.is_some()), [false, true]);
}

#[test]
fn a_narrower_grant_says_what_it_takes_away() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    let [_, queued] = [(); 2].map(|()| bench.start(1, "single"));
    let (name, address, tasks) = ("bob".into(), bench.users[1].address(), vec!["echo".into()]);
    let answer = bench.command(Command::Allow { name, address, tasks }).unwrap().unwrap();
    assert_eq!(answer["tasks_lost"], serde_json::json!(["sequence", "single"]));
    assert_eq!(answer["jobs_cancelled"], 1);
    assert_eq!(bench.outcome(1, queued).state, State::Cancelled);
}

#[test]
fn a_changed_grant_refuses_only_what_it_no_longer_allows() {
    let mut bench = Bench::new();
    let allow = |bench: &mut Bench, tasks: &[&str]| {
        let (name, address) = ("bob".into(), bench.users[1].address());
        let tasks = tasks.iter().map(|&task| task.into()).collect();
        bench.command(Command::Allow { name, address, tasks }).unwrap().unwrap();
    };
    allow(&mut bench, &["echo", "single"]);
    let [kept, lost] = ["echo", "single"].map(|task| bench.request(1, task, |_| ()));
    allow(&mut bench, &["echo", "sequence"]);
    let kept = bench.submit(1, &kept);
    bench.submit(1, &lost);

    // The refusal is journalled, so a held copy does not run once its task is allowed again.
    allow(&mut bench, &[]);
    bench.restart();
    let lost = bench.submit(1, &lost);
    assert!(matches!(bench.verdict(lost), Some(Verdict::Refused(Reason::NotAllowed, _))));
    assert_eq!(bench.spawned, [kept]);
}

#[test]
fn a_new_identity_gets_the_old_ones_tasks_unless_others_are_named() {
    let mut bench = Bench::new();
    let allow = |bench: &Bench, user: usize, tasks: &[&str]| Command::Allow {
        name: "bob".into(),
        address: bench.users[user].address(),
        tasks: tasks.iter().map(|&task| task.into()).collect(),
    };
    let after = |bench: &mut Bench, command: Command| {
        bench.command(command).unwrap().unwrap();
        bench.command(Command::Users).unwrap().unwrap()[0]["tasks"].to_string()
    };
    let first = allow(&bench, 1, &["echo", "single"]);
    after(&mut bench, first);
    for _ in 0..2 {
        let same = Command::Replacing(allow(&bench, 2, &[]).into());
        assert_eq!(after(&mut bench, same), r#"["echo","single"]"#);
    }

    // An invitation gives what the name has when it is used, even after a revocation.
    let invite = Command::Invite { name: "bob".into(), tasks: Vec::new(), ttl: HOUR };
    let answer = bench.command(Command::Replacing(invite.into())).unwrap().unwrap();
    let invitation: Invitation = answer["invitation"].as_str().unwrap().parse().unwrap();
    let narrower = allow(&bench, 2, &["echo"]);
    after(&mut bench, narrower);
    bench.ask(1, ClientMessage::Join(invitation.secret));
    assert_eq!(after(&mut bench, Command::Status), r#"["echo"]"#);
    after(&mut bench, Command::Revoke { name: "bob".into() });
    for (tasks, given) in [(&[][..], r#"["echo"]"#), (&["single"], r#"["single"]"#)] {
        let command = Command::Replacing(allow(&bench, 2, tasks).into());
        assert_eq!(after(&mut bench, command), given);
    }
}

#[test]
fn a_pause_outlasts_restarts_and_the_owner_can_cancel_any_job() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    bench.command(Command::Pause { task: None }).unwrap().unwrap();
    let [kept, cancelled] = [(); 2].map(|()| bench.start(1, "echo"));
    bench.pass(9 * DAY);
    bench.restart();
    bench.command(Command::Cancel { job: format!("{cancelled:.8}") }).unwrap().unwrap();
    assert_eq!((bench.verdict(kept), bench.spawned.len()), (Some(Verdict::Accepted), 0));
    bench.command(Command::Resume { pause: None, task: None }).unwrap().unwrap();
    assert_eq!(bench.spawned, [kept]);
    assert_eq!(bench.outcome(1, cancelled).state, State::Cancelled);
}

fn rotate(bench: &mut Bench, to: usize) {
    let grant = bench.card(OWNER).grant.unwrap();
    let rotate = ClientMessage::rotate(bench.address(), grant, &bench.users[to], Vec::new());
    assert_eq!(
        bench.ask(OWNER, rotate).pop(),
        Some(WorkerMessage::Rotated(bench.users[to].address()))
    );
}

#[test]
fn a_replaced_key_reads_nothing_more_and_is_never_told_refused() {
    let mut bench = Bench::new();
    let request = bench.request(OWNER, "echo", |_| ());
    let job = bench.submit(OWNER, &request);
    rotate(&mut bench, 1);
    bench.finish(job);
    assert_eq!(bench.ask(OWNER, ClientMessage::Watch(job, false)), [WorkerMessage::Missing(job)]);
    assert_eq!(
        bench.ask(OWNER, ClientMessage::Submit(request)),
        [WorkerMessage::NotNow(job, Wait::NoGrant)]
    );
    assert_eq!(bench.verdict(job), Some(Verdict::Accepted));
    assert_eq!(bench.outcome(1, job).state, State::Succeeded);
}

#[test]
fn a_revoked_key_hears_nothing_more_once_its_name_has_moved() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    let request = bench.request(1, "echo", |_| ());
    let job = bench.submit(1, &request);
    bench.command(Command::Revoke { name: "bob".into() }).unwrap().unwrap();
    replace(&mut bench, "bob", 2);
    bench.finish(job);
    assert_eq!(bench.verdict(job), Some(Verdict::Accepted));
    assert_eq!(bench.outcome(2, job).state, State::Succeeded);
}

#[test]
fn revoking_a_name_gives_nothing_back_to_its_earlier_keys() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    let request = bench.request(1, "echo", |_| ());
    let earlier = bench.submit(1, &request);
    replace(&mut bench, "bob", 2);
    bench.pass(3 * DAY);
    let later = bench.start(2, "echo");
    bench.command(Command::Revoke { name: "bob".into() }).unwrap().unwrap();
    bench.pass(2 * DAY);
    [earlier, later].into_iter().for_each(|job| bench.finish(job));
    // On the way, compaction carries the first grant's record past the second's.
    for _ in 0..4 {
        assert_eq!(
            bench.ask(1, ClientMessage::Watch(earlier, false)),
            [WorkerMessage::Missing(earlier)]
        );
        let retry = bench.ask(1, ClientMessage::Submit(request.clone()));
        assert_eq!(retry, [WorkerMessage::NotNow(earlier, Wait::NoGrant)]);
        let watch = ClientMessage::Watch(later, false);
        assert_eq!(bench.ask(2, watch), [WorkerMessage::Missing(later)]);
        // The owner can still get the result.
        assert!(bench.command(Command::Result { job: later }).unwrap().unwrap().is_array());
        bench.pass(2 * DAY);
        bench.restart();
    }
}

#[test]
fn a_new_key_learns_the_fate_of_the_old_ones_requests() {
    let mut bench = Bench::new();
    bench.allow("bob", 2);
    let ran = bench.request(OWNER, "echo", |_| ());
    let held = bench.request(OWNER, "echo", |_| ());
    let job = bench.submit(OWNER, &ran);
    bench.finish(job);
    rotate(&mut bench, 1);
    assert!(matches!(
        bench.ask(2, ClientMessage::Submit(held.clone()))[..],
        [WorkerMessage::Invalid(..)]
    ));
    bench.submit(1, &held);
    let verdict = bench.verdict(Request::id(&held));
    assert!(matches!(verdict, Some(Verdict::Refused(Reason::NotAllowed, _))));

    bench.pass(9 * DAY);
    assert_eq!(bench.ask(1, ClientMessage::Watch(job, true)), [WorkerMessage::Missing(job)]);
    bench.submit(1, &ran);
    assert!(matches!(bench.verdict(job), Some(Verdict::Unknown(_))));
    assert_eq!(bench.spawned, [job]);
}

#[test]
fn a_strangers_call_gets_only_a_few_answers() {
    let mut bench = Bench::new();
    let cards = || (0..100).map(ClientMessage::Card).collect();
    assert_eq!(bench.ask_all(2, cards()).len(), 8);
    assert_eq!(bench.ask_all(OWNER, cards()).len(), 100);
}

#[test]
fn the_journal_forgets_old_grants_and_still_accepts_no_request_under_one() {
    let size_after = |grants| {
        let mut bench = Bench::new();
        let mut held = Vec::new();
        for _ in 0..grants {
            bench.allow("bob", 1);
            held.push(bench.request(1, "echo", |it| it.deadline_ms += 23 * DAY.as_millis() as u64));
            bench.command(Command::Revoke { name: "bob".into() }).unwrap().unwrap();
        }
        bench.pass(21 * DAY);
        bench.restart();
        bench.allow("bob", 1);
        held.iter().for_each(|request| _ = bench.submit(1, request));
        assert_eq!(bench.spawned, []);
        bench.worker.status().journal.bytes
    };
    assert!(size_after(300) < size_after(20) + 2000);
}
