//! Several users, tasks and spellings on one key.

use crate::bench::*;
use sealrun_protocol::{
    Hash, JobId, codec,
    job::{KeyScope, KeyStatus, Payload, Reason, Request, State, Statement, Verdict},
    message::{ClientMessage, WorkerMessage},
};
use sealrun_worker::{Command, Config};

const BOB: usize = 1;
/// May run only `echo`.
const GUEST: usize = 2;

fn lab() -> Bench {
    let mut bench = Bench::new();
    edit(&mut bench, "max_keys = 3", "");
    bench.allow("bob", BOB);
    let (name, address) = ("guest".into(), bench.users[GUEST].address());
    bench.command(Command::Allow { name, address, tasks: vec!["echo".into()] }).unwrap().unwrap();
    bench
}

fn edit(bench: &mut Bench, from: &str, to: &str) {
    bench.settings = bench.settings.replace(from, to);
    bench.worker.handle_config(Config::parse(&bench.settings).unwrap()).unwrap();
}

fn send(bench: &mut Bench, user: usize, task: &str, key: &str) -> (JobId, Verdict) {
    send_with(bench, user, task, |request| request.key = Some(key.into()))
}

fn send_with(
    bench: &mut Bench,
    user: usize,
    task: &str,
    change: impl FnOnce(&mut Request),
) -> (JobId, Verdict) {
    let request = bench.request(user, task, change);
    let job = bench.submit(user, &request);
    (job, bench.verdict(job).unwrap())
}

fn expire(bench: &mut Bench, user: usize, job: JobId) {
    bench.finish(job);
    bench.ask(user, ClientMessage::Delivered(job));
    bench.pass(16 * DAY);
    bench.restart();
    assert_eq!(bench.ask(user, ClientMessage::Watch(job, true)), [WorkerMessage::Missing(job)]);
}

fn held_by(name: &str) -> Verdict {
    Verdict::Held(name.into())
}

#[test]
fn a_whole_number_is_one_key_in_every_format() {
    let mut bench = lab();
    let pairs = [
        ("40117", "40117.0"),
        ("run7-9.0", "run7-9"),
        ("40118", "40118.00"),
        ("40,119.00000", "40119,0"),
        ("5.0-1-2-3", "5-1-2-3"),
    ];
    for (first, second) in pairs {
        let (job, _) = send(&mut bench, BOB, "sequence", first);
        assert_eq!(send(&mut bench, BOB, "sequence", second).1, Verdict::Alias(job));
        expire(&mut bench, BOB, job);
        assert_eq!(send(&mut bench, BOB, "sequence", second).1, Verdict::Alias(job));
        assert_eq!(send(&mut bench, OWNER, "sequence", second).1, held_by("bob"));
    }
    for key in ["1.10", "1.01", "1", "10"] {
        assert_eq!(send(&mut bench, BOB, "sequence", key).1, Verdict::Accepted, "{key}");
    }
}

#[test]
fn a_reagents_key_that_a_spreadsheet_may_have_changed_is_refused() {
    let mut bench = lab();
    let pairs = [
        ("007123", "7123"),
        ("run7-9", "run7-09"),
        ("1.10", "1.1"),
        ("40000", "40.000"),
        ("40117", "4.0117E+04"),
    ];
    for (first, second) in pairs {
        let (job, _) = send(&mut bench, BOB, "sequence", first);
        for user in [BOB, OWNER] {
            let (_, verdict) = send(&mut bench, user, "sequence", second);
            assert!(
                matches!(verdict, Verdict::Refused(Reason::BadKey, _)),
                "{second}: {verdict:?}"
            );
            if user == BOB {
                expire(&mut bench, BOB, job);
            }
        }
        let (job, verdict) = send(&mut bench, GUEST, "echo", second);
        assert_eq!(verdict, Verdict::Accepted);
        bench.finish(job);
    }
}

#[test]
fn a_cancel_of_a_lookalike_sends_no_used_reagent_elsewhere() {
    let mut bench = lab();
    let cancel = |bench: &mut Bench, key| {
        let (job, _) = send(bench, OWNER, "", key);
        bench.outcome(OWNER, job).key_scope.unwrap()
    };
    let (job, _) = send(&mut bench, BOB, "sequence", "007");
    assert_eq!(cancel(&mut bench, "7"), KeyScope::User);
    expire(&mut bench, BOB, job);
    assert_eq!(cancel(&mut bench, "07"), KeyScope::User);
    assert_eq!(cancel(&mut bench, "4.0117E+04"), KeyScope::User);
    assert_eq!(["008", "8"].map(|key| cancel(&mut bench, key)), [KeyScope::Worker; 2]);
}

#[test]
fn a_reagents_key_is_spent_for_everyone_in_every_spelling() {
    let mut bench = lab();
    let (job, _) = send(&mut bench, BOB, "sequence", "FC1");
    for is_dropped in [false, true] {
        if is_dropped {
            expire(&mut bench, BOB, job);
        }
        for key in ["FC1", "fc1", "FC1\r", "\u{feff}Fc1\u{a0}", "F\u{421}1"] {
            assert_eq!(send(&mut bench, BOB, "sequence", key).1, Verdict::Alias(job));
            let before = bench.told.len();
            assert_eq!(send(&mut bench, OWNER, "sequence", key).1, held_by("bob"));
            assert_eq!(send(&mut bench, OWNER, "", key).1, held_by("bob"));
            // Two cards and two answers: nothing of the job.
            assert_eq!(bench.told.len() - before, 4);
            let held = WorkerMessage::KeyHeld(key.into(), "bob".into(), is_dropped.then_some(job));
            assert_eq!(bench.ask(OWNER, ClientMessage::Find(key.into())), [held]);
            assert_eq!(
                bench.ask(BOB, ClientMessage::Find(key.into()))[0],
                WorkerMessage::Found(key.into(), Some(job))
            );
        }
    }
    assert_eq!(bench.spawned, [job]);
}

#[test]
fn other_tasks_keys_are_each_users_own_and_keep_their_case() {
    let mut bench = lab();
    let (first, _) = send(&mut bench, GUEST, "echo", "S1");
    assert_eq!(send(&mut bench, GUEST, "echo", "S1 ").1, Verdict::Alias(first));
    for (user, task, key) in
        [(GUEST, "echo", "s1"), (BOB, "sequence", "S1"), (OWNER, "echo", "S1"), (BOB, "echo", "s1")]
    {
        assert_eq!(send(&mut bench, user, task, key).1, Verdict::Accepted);
    }
    assert_eq!(send(&mut bench, OWNER, "sequence", "S1").1, held_by("bob"));
    assert!(matches!(send(&mut bench, BOB, "echo", "S1").1, Verdict::Conflict(..)));
}

#[test]
fn a_key_reaches_a_dropped_job_although_another_job_has_that_spelling() {
    let mut bench = lab();
    let (reagent, _) = send(&mut bench, BOB, "sequence", "fc1");
    expire(&mut bench, BOB, reagent);
    let (other, _) = send(&mut bench, BOB, "echo", "FC1");
    assert_eq!(send(&mut bench, BOB, "sequence", "FC1").1, Verdict::Alias(reagent));
    bench.told.clear();
    assert_eq!(
        bench.ask(BOB, ClientMessage::Find("FC1".into()))[0],
        WorkerMessage::Found("FC1".into(), Some(other))
    );
    assert!(matches!(bench.verdict(reagent), Some(Verdict::Expired(_))));
}

#[test]
fn a_user_who_can_consume_nothing_neither_sees_nor_spends_shared_keys() {
    let mut bench = lab();
    send(&mut bench, BOB, "sequence", "FC1");
    assert_eq!(
        bench.ask(GUEST, ClientMessage::Find("FC1".into())),
        [WorkerMessage::Found("FC1".into(), None)]
    );
    let is_refused = |verdict| matches!(verdict, Verdict::Refused(Reason::NotAllowed, _));
    assert!(is_refused(send(&mut bench, GUEST, "sequence", "FC1").1));

    send(&mut bench, GUEST, "", "FC2");
    let early = bench.request(GUEST, "sequence", |request| request.key = Some("FC3".into()));
    bench.ask(GUEST, ClientMessage::Cancel(early.clone()));
    assert!(is_refused(bench.verdict(Request::id(&early)).unwrap()));
    for key in ["FC2", "FC3"] {
        assert_eq!(send(&mut bench, BOB, "sequence", key).1, Verdict::Accepted);
    }
}

#[test]
fn a_cancel_by_key_says_for_whom_it_spent_the_key() {
    let mut bench = lab();
    for (user, key, scope) in [(BOB, "FC1", KeyScope::Worker), (GUEST, "FC2", KeyScope::User)] {
        let (job, _) = send(&mut bench, user, "", key);
        let outcome = bench.outcome(user, job);
        assert_eq!((outcome.started, outcome.key_scope), (Some(false), Some(scope)));
    }
    bench.pass(8 * DAY);
    bench.restart();
    assert_eq!(send(&mut bench, OWNER, "sequence", "fc1").1, held_by("bob"));
    assert!(bench.spawned.is_empty());
}

#[test]
fn a_task_that_gains_require_key_runs_each_key_once_from_then_on() {
    let mut bench = lab();
    let (old, _) = send(&mut bench, BOB, "single", "FC0");
    expire(&mut bench, BOB, old);
    let (running, _) = send(&mut bench, BOB, "single", "FC1");
    let queued = [(OWNER, "fc1"), (OWNER, "FC2"), (BOB, "FC2"), (BOB, "FC3")];
    let [same, first, second, promised] =
        queued.map(|(user, key)| send(&mut bench, user, "single", key).0);
    let (cancel, _) = send(&mut bench, OWNER, "", "FC3");
    assert_eq!(bench.outcome(OWNER, cancel).key_scope, Some(KeyScope::Worker));

    edit(&mut bench, "[tasks.single]", "[tasks.single]\nrequire_key = true");
    assert_eq!(send(&mut bench, OWNER, "single", "fc0").1, held_by("bob"));
    bench.finish(running);
    let winner = bench.running[0];
    bench.finish(winner);
    assert_eq!(bench.spawned, [old, running, winner]);
    let loser = if winner == first { (BOB, second) } else { (OWNER, first) };
    for (user, job) in [(OWNER, same), loser, (BOB, promised)] {
        let outcome = bench.outcome(user, job);
        assert_eq!((outcome.state, outcome.started), (State::Failed, Some(false)));
        assert_eq!(outcome.key_scope, Some(KeyScope::User));
    }
}

#[test]
fn a_task_that_loses_require_key_does_not_repeat_what_it_consumed() {
    let mut bench = lab();
    send(&mut bench, BOB, "sequence", "FC1");
    edit(&mut bench, "require_key = true", "");
    assert_eq!(send(&mut bench, OWNER, "sequence", "fc1").1, held_by("bob"));
}

#[test]
fn a_key_that_was_spent_elsewhere_runs_only_a_task_that_needs_none() {
    let mut bench = lab();
    let mut send = |task, key: &str| {
        let (key, key_status) = (Some(key.into()), Some(KeyStatus::SpentElsewhere));
        send_with(&mut bench, BOB, task, |it| (it.key, it.key_status) = (key, key_status)).1
    };
    assert!(matches!(send("sequence", "FC1"), Verdict::Refused(Reason::BadKey, _)));
    assert_eq!(send("single", "FC1"), Verdict::Accepted);
}

#[test]
fn a_colleagues_request_brings_a_statement_only_once_its_job_is_dropped() {
    let mut bench = lab();
    let request = bench.request(BOB, "single", |_| {});
    let is_invalid = |bench: &mut Bench| {
        let answer = bench.ask(OWNER, ClientMessage::Submit(request.clone()));
        matches!(answer[..], [WorkerMessage::Invalid(..)])
    };
    assert!(is_invalid(&mut bench));
    let job = bench.submit(BOB, &request);
    bench.pass(16 * DAY);
    assert!(is_invalid(&mut bench));
    expire(&mut bench, BOB, job);
    let answer = bench.ask(OWNER, ClientMessage::Submit(request));
    let [WorkerMessage::Statement(said)] = &answer[..] else { panic!("{answer:?}") };
    let said: Statement = codec::decode(&said.body).unwrap();
    assert!(said.job == job && matches!(said.verdict, Verdict::Unknown(_)));
    assert_eq!(bench.spawned, [job]);
}

#[test]
fn a_forgotten_key_is_free_for_everyone_and_promises_nothing() {
    let mut bench = lab();
    let (job, _) = send(&mut bench, BOB, "sequence", "FC1");
    let (held, _) = send(&mut bench, OWNER, "sequence", "FC1");
    let forget = |name: &str| Command::ForgetKeys { name: name.into(), keys: vec!["fc1 ".into()] };
    for (name, count) in [("owner", 0), ("bob", 1)] {
        assert_eq!(bench.command(forget(name)).unwrap().unwrap()["forgotten"], count);
    }
    let (second, _) = send(&mut bench, OWNER, "sequence", "FC1");
    bench.finish(job);
    assert_eq!(bench.outcome(BOB, job).key_scope, Some(KeyScope::User));
    assert_eq!(
        (bench.spawned.clone(), bench.verdict(held)),
        (vec![job, second], Some(held_by("bob")))
    );
}

#[test]
fn a_key_that_would_mislead_is_refused() {
    let mut bench = lab();
    for (task, key) in [("sequence", "F\u{421}1"), ("echo", "\u{202e}1"), ("", " ")] {
        assert!(matches!(send(&mut bench, BOB, task, key).1, Verdict::Refused(Reason::BadKey, _)));
    }
    assert_eq!(send(&mut bench, BOB, "sequence", "Zoé-1").1, Verdict::Accepted);
}

#[test]
fn a_conflict_with_bad_parameters_names_only_what_was_typed_otherwise() {
    let mut bench = lab();
    let (job, _) = send(&mut bench, BOB, "echo", "K");
    let (_, verdict) = send_with(&mut bench, BOB, "echo", |request| {
        (request.key, request.params) = (Some("K".into()), [("m".into(), "2".into())].into());
    });
    assert_eq!(verdict, Verdict::Conflict(job, Some(r#"m was left out, and is now "2""#.into())));
}

#[test]
fn spelling_and_metadata_are_no_conflict_and_a_true_one_says_what_differs() {
    let mut bench = lab();
    let send = |bench: &mut Bench, n: Option<&str>, mode: u8, files: u8| {
        send_with(bench, BOB, "echo", |request| {
            request.key = Some("K".into());
            request.params.extend(n.map(|n| ("n".into(), n.into())));
            request.inputs = Some(Payload::Inline(vec![mode, files]));
            request.plain_inputs = Some([Hash([files; 32]), Hash::of(&[mode, files])]);
        })
    };
    let (job, _) = send(&mut bench, Some("01"), 0, 0);
    let conflict = |text: &str| Verdict::Conflict(job, Some(text.into()));
    assert_eq!(send(&mut bench, Some("2"), 0, 0).1, conflict(r#"n was "1", and is now "2""#));
    assert_eq!(send(&mut bench, None, 0, 1).1, conflict("the input files differ"));
    bench.ask(BOB, ClientMessage::CancelId(job));
    bench
        .worker
        .handle_blob_event(
            sealrun_worker::blobs::BlobEvent::Unpacked { job, result: Ok(()) },
            bench.now,
        )
        .unwrap();
    for days in [0, 16] {
        bench.pass(days * DAY + HOUR);
        for n in [Some("1"), Some("+1"), None] {
            assert_eq!(send(&mut bench, n, 7, 0).1, Verdict::Alias(job));
        }
        assert!(matches!(send(&mut bench, Some("2"), 0, 0).1, Verdict::Conflict(..)));
    }
    assert_eq!(bench.ask(BOB, ClientMessage::Watch(job, true)), [WorkerMessage::Missing(job)]);
}

#[test]
fn a_cancelled_key_binds_a_task_that_has_lost_require_key() {
    let mut bench = lab();
    send(&mut bench, OWNER, "", "FC1");
    edit(&mut bench, "require_key = true", "");
    for _ in 0..2 {
        assert_eq!(send(&mut bench, BOB, "sequence", "FC1").1, held_by("owner"));
        bench.pass(16 * DAY);
        bench.restart();
    }
    assert_eq!(send(&mut bench, BOB, "echo", "FC1").1, Verdict::Accepted);
}
