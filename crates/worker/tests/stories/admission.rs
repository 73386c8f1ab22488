mod keys;

use crate::bench::*;
use sealrun_protocol::{
    Epoch,
    job::{Reason, Request, State, Verdict},
    left::Wish,
    message::{ClientMessage, Wait, WorkerMessage},
};
use sealrun_worker::{Command, Config};
use std::time::Duration;

#[test]
fn nothing_is_told_or_launched_before_its_commit() {
    let mut bench = Bench::new();
    let request = bench.request(OWNER, "echo", |_| ());
    bench.syncs = false;
    let job = bench.submit(OWNER, &request);
    bench.submit(OWNER, &request);
    assert_eq!((bench.verdict(job), bench.runs(job)), (None, 0));
    bench.syncs = true;
    bench.pass(Duration::from_millis(100));
    assert_eq!((bench.verdict(job), bench.runs(job)), (Some(Verdict::Accepted), 1));
    bench.syncs = false;
    bench.finish(job);
    bench.submit(OWNER, &request);
    assert_eq!(bench.verdict(job), Some(Verdict::Accepted));
}

#[test]
fn asking_for_a_finished_jobs_log_brings_its_outcome() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "echo");
    bench.finish(job);
    let outcome = WorkerMessage::Statement(bench.statements(job).pop().unwrap().1);
    let told =
        bench.ask(OWNER, ClientMessage::Log(job, sealrun_protocol::message::Stream::Stdout, 0));
    assert!(
        told.contains(&outcome)
            && !told.iter().any(|message| matches!(message, WorkerMessage::Log(..)))
    );
}

#[test]
fn retries_get_the_same_bytes_and_write_nothing() {
    let mut bench = Bench::new();
    let request = bench.request(OWNER, "echo", |_| ());
    let job = bench.submit(OWNER, &request);
    bench.finish(job);
    bench.pass(DAY);
    bench.restart();
    let written = bench.worker.status().journal.last_seq;
    (0..5).for_each(|_| _ = bench.submit(OWNER, &request));
    assert_eq!(bench.worker.status().journal.last_seq, written);
    let statements = bench.statements(job);
    assert_eq!(statements.len(), 12);
    assert!(statements.chunks(2).all(|pair| pair == &statements[..2]));
    assert_eq!(bench.runs(job), 1);
}

#[test]
fn refusals_name_their_cause_and_are_final() {
    let mut bench = Bench::new();
    let cases = [
        (Reason::UnknownTask, bench.request(OWNER, "later", |_| ())),
        (Reason::KeyRequired, bench.request(OWNER, "sequence", |_| ())),
        (Reason::Expired, bench.request(OWNER, "echo", |r| r.deadline_ms -= 3_600_000)),
        (
            Reason::BadParameters,
            bench.request(OWNER, "echo", |r| _ = r.params.insert("n".into(), "10".into())),
        ),
    ];
    for round in 0..2 {
        for (reason, request) in &cases {
            let job = bench.submit(OWNER, request);
            assert!(
                matches!(bench.verdict(job), Some(Verdict::Refused(r, _)) if r == *reason),
                "{round}"
            );
        }
        bench.settings += "[tasks.later]\ncommand = [\"/bin/true\"]\n".repeat(1 - round).as_str();
        bench.restart();
    }
    assert!(bench.spawned.is_empty());
}

#[test]
fn foreign_requests_never_run_and_write_nothing() {
    let mut bench = Bench::new();
    let written = bench.worker.status().journal.last_seq;
    let owners = bench.request(OWNER, "echo", |_| ());
    let mut altered = owners.clone();
    *altered.body.last_mut().unwrap() ^= 1;
    let misaddressed = bench.request(OWNER, "echo", |r| r.worker.0[0] ^= 1);
    for (user, request) in [(1, owners), (OWNER, altered), (OWNER, misaddressed)] {
        assert!(matches!(
            bench.ask(user, ClientMessage::Submit(request))[..],
            [WorkerMessage::Invalid(..)]
        ));
    }
    let grant = bench.card(OWNER).grant.unwrap();
    let borrowed = bench.request(1, "echo", |r| r.grant = grant);
    assert!(matches!(
        bench.ask(1, ClientMessage::Submit(borrowed))[..],
        [WorkerMessage::NotNow(_, Wait::NoGrant)]
    ));
    let other_epoch = bench.request(OWNER, "echo", |r| r.epoch = Epoch([9; 16]));
    let job = bench.submit(OWNER, &other_epoch);
    assert!(matches!(bench.verdict(job), Some(Verdict::Unknown(_))));
    assert!(bench.spawned.is_empty());
    assert_eq!(bench.worker.status().journal.last_seq, written);
}

#[test]
fn not_now_leaves_the_job_free_to_run_later() {
    let mut bench = Bench::new();
    let request = bench.request(OWNER, "echo", |r| r.deadline_ms += 7 * DAY.as_millis() as u64);
    let answer = bench.ask(OWNER, ClientMessage::Submit(request.clone()));
    assert!(matches!(answer[..], [WorkerMessage::NotNow(_, Wait::TooFarAhead)]));
    bench.pass(2 * HOUR);
    bench.command(Command::Drain);
    let answer = bench.ask(OWNER, ClientMessage::Submit(request.clone()));
    assert!(matches!(answer[..], [WorkerMessage::NotNow(_, Wait::Draining)]));
    bench.command(Command::Reload { force: false });
    let job = bench.submit(OWNER, &request);
    assert_eq!(bench.runs(job), 1);
}

#[test]
fn a_key_leads_to_one_job() {
    let mut bench = Bench::new();
    let (first, again, other) =
        (bench.keyed("sequence", "K"), bench.keyed("sequence", "K"), bench.keyed("echo", "K"));
    let job = bench.submit(OWNER, &first);
    let (alias, conflict) = (bench.submit(OWNER, &again), bench.submit(OWNER, &other));
    assert_eq!(bench.verdict(alias), Some(Verdict::Alias(job)));
    let what = r#"the task was "sequence", and is now "echo""#;
    assert_eq!(bench.verdict(conflict), Some(Verdict::Conflict(job, Some(what.into()))));
    assert!(
        bench
            .ask(OWNER, ClientMessage::Find("K".into()))
            .contains(&WorkerMessage::Found("K".into(), Some(job)))
    );

    bench.finish(job);
    // A held copy of the alias stays an alias after the key is forgotten.
    bench.command(Command::ForgetKeys { name: "owner".into(), keys: Vec::new() });
    bench.restart();
    bench.submit(OWNER, &again);
    assert_eq!(bench.spawned, [job]);
    let fresh = bench.keyed("sequence", "K");
    let second = bench.submit(OWNER, &fresh);
    assert_eq!(bench.spawned, [job, second]);
}

#[test]
fn a_refusal_spends_no_key_and_the_ledger_has_a_cap() {
    let mut bench = Bench::new();
    for (task, key) in
        [("nothing", "a"), ("echo", "a"), ("echo", "b"), ("echo", "c"), ("echo", "d")]
    {
        let request = bench.keyed(task, key);
        let job = bench.submit(OWNER, &request);
        match (task, key, bench.verdict(job).unwrap()) {
            ("nothing", _, Verdict::Refused(Reason::UnknownTask, _)) => {}
            (_, "d", verdict) => {
                assert!(matches!(verdict, Verdict::Refused(Reason::LedgerFull, _)))
            }
            (.., verdict) => assert_eq!(verdict, Verdict::Accepted),
        }
    }
}

#[test]
fn a_cancel_that_arrives_first_holds_across_a_restart() {
    let mut bench = Bench::new();
    let (request, by_key) = (bench.request(OWNER, "echo", |_| ()), bench.keyed("", "K"));
    bench.ask(OWNER, ClientMessage::Cancel(request.clone()));
    bench.ask(OWNER, ClientMessage::Cancel(by_key.clone()));
    bench.restart();
    let job = bench.submit(OWNER, &request);
    assert_eq!(bench.ending(job), (State::Cancelled, Some(false)));
    let keyed = bench.keyed("sequence", "K");
    let late = bench.submit(OWNER, &keyed);
    assert_eq!(bench.verdict(late), Some(Verdict::Alias(Request::id(&by_key))));
    assert!(bench.spawned.is_empty());
}

#[test]
fn a_lost_reply_is_sent_again() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "echo");
    bench.finish(job);
    bench.told.clear();
    bench.ask(OWNER, ClientMessage::Missed(vec![0, 1, 2, 3]));
    assert!(matches!(bench.verdict(job), Some(Verdict::Ended(_))));
}

#[test]
fn a_mistyped_setting_is_named() {
    for (text, cause) in [
        ("slot = 2", "unknown field `slot`"),
        ("slots = 0", "slots must be"),
        ("retention = '6d'", "retention must be"),
    ] {
        let error =
            Config::parse(&format!("relays = [\"ws://127.0.0.1:1\"]\n{text}")).err().unwrap();
        assert!(error.to_string().contains(cause), "{error}");
    }
    assert!(Config::parse(&format!("\u{feff}{}", SETTINGS.replace('\n', "\r\n"))).is_ok());
}

#[test]
fn a_deadline_that_is_years_away_keeps_no_refusal_and_only_the_id_of_a_cancel() {
    let mut bench = Bench::new();
    let far = |request: &mut Request| request.deadline_ms += 100 * 365 * 24 * 3600 * 1000;
    let [unknown, known] = ["nosuch", "echo"].map(|task| bench.request(OWNER, task, far));
    let answer = bench.ask(OWNER, ClientMessage::Submit(unknown));
    assert!(matches!(answer[..], [WorkerMessage::NotNow(_, Wait::TooFarAhead)]));

    bench.ask(OWNER, ClientMessage::Cancel(known.clone()));
    assert_eq!(bench.worker.status().jobs, 1);
    bench.pass(crate::bench::DAY * 18);
    bench.restart();
    assert_eq!(bench.worker.status().jobs, 0);
    let job = bench.submit(OWNER, &known);
    assert!(matches!(bench.verdict(job), Some(Verdict::Unknown(_))));
}

#[test]
fn a_user_has_a_quota_of_cancels_with_far_deadlines() {
    let mut bench = Bench::new();
    let far = |request: &mut Request| request.deadline_ms += 100 * DAY.as_millis() as u64;
    let is_put_off = |bench: &mut Bench, is_far: bool| {
        let request = bench.request(OWNER, "echo", |it| {
            if is_far {
                far(it)
            }
        });
        let answer = bench.ask(OWNER, ClientMessage::Cancel(request));
        matches!(answer[..], [WorkerMessage::NotNow(_, Wait::TooFarAhead)])
    };
    let cancels = (0..511).map(|_| ClientMessage::Cancel(bench.request(OWNER, "echo", far)));
    let cancels = Vec::from_iter(cancels);
    bench.ask_all(OWNER, cancels);
    assert!(!is_put_off(&mut bench, true));
    assert!(is_put_off(&mut bench, true) && !is_put_off(&mut bench, false));
    bench.pass(DAY * 18);
    bench.restart();
    assert!(is_put_off(&mut bench, true));
    bench.pass(DAY * 80);
    assert!(!is_put_off(&mut bench, true));
}

#[test]
fn no_job_outruns_a_left_cancel_that_is_over_its_users_quota() {
    let mut bench = Bench::new();
    let far = |request: &mut Request| request.deadline_ms += 100 * DAY.as_millis() as u64;
    let cancels = (0..512).map(|_| ClientMessage::Cancel(bench.request(OWNER, "echo", far)));
    let cancels = Vec::from_iter(cancels);
    bench.ask_all(OWNER, cancels);
    bench.command(Command::Pause { task: None });
    let [queued, later] = ["A", "B"].map(|key| bench.keyed("echo", key));
    let queued = bench.submit(OWNER, &queued);
    let cancels = ["A", "B"].map(|key| {
        Wish::Cancel(bench.request(OWNER, "", |it| {
            far(it);
            it.key = Some(key.into());
        }))
    });
    bench.leave(OWNER, cancels.into());
    bench.pass(Duration::from_secs(60));
    bench.command(Command::Resume { pause: None, task: None });
    let later = bench.submit(OWNER, &later);
    assert_eq!((bench.runs(queued), bench.runs(later)), (0, 0));
    assert_eq!([queued, later].map(|job| bench.ending(job)), [(State::Cancelled, Some(false)); 2]);
}

#[test]
fn what_is_carried_of_dropped_jobs_is_not_kept_twice() {
    let mut bench = Bench::new();
    let far = |request: &mut Request| request.deadline_ms += 100 * 365 * 24 * 3600 * 1000;
    let cancels = (0..500).map(|_| ClientMessage::Cancel(bench.request(OWNER, "echo", far)));
    let cancels = Vec::from_iter(cancels);
    bench.ask_all(OWNER, cancels);
    bench.pass(crate::bench::DAY * 9);
    for hour in 0..24 * 16 {
        let before = bench.worker.status().journal.bytes;
        bench.pass(HOUR);
        let grown = bench.worker.status().journal.bytes.saturating_sub(before);
        assert!(grown < 16_000, "it grew by {grown} bytes in hour {hour}");
    }
}

#[test]
fn a_request_waits_while_only_the_workers_clock_has_passed_its_deadline() {
    let year_ms = 365 * 24 * 3_600_000;
    for is_taken_back in [true, false] {
        let mut bench = Bench::new();
        let request = bench.request(OWNER, "echo", |_| ());
        (bench.now.wall_ms, bench.mirror_ahead_ms) =
            (bench.now.wall_ms + year_ms, -(year_ms as i64));
        bench.pass(HOUR / 360);
        let job = bench.submit(OWNER, &request);
        assert_eq!(bench.verdict(job), None);
        if is_taken_back {
            (bench.now.wall_ms, bench.mirror_ahead_ms) = (bench.now.wall_ms - year_ms, 0);
        }
        bench.pass(HOUR / 12);
        if !is_taken_back {
            bench.submit(OWNER, &request);
            assert_eq!(bench.verdict(job), None);
            bench.command(sealrun_worker::Command::ConfirmTime).unwrap().unwrap();
        }
        bench.submit(OWNER, &request);
        let is_refused = matches!(bench.verdict(job), Some(Verdict::Refused(Reason::Expired, _)));
        assert_eq!((bench.runs(job) == 1, is_refused), (is_taken_back, !is_taken_back));
    }
}

#[test]
fn a_jump_of_the_clock_expires_a_request_unless_no_mirror_saw_it_and_it_is_taken_back() {
    let year_ms = 365 * 24 * 3_600_000;
    for (is_seen, is_taken_back) in [(false, true), (true, true), (false, false)] {
        let mut bench = Bench::new();
        let early = bench.request(OWNER, "echo", |_| ());
        let late = bench.request(OWNER, "echo", |_| ());
        bench.now.wall_ms += year_ms;
        bench.mirror_ahead_ms = if is_seen { 0 } else { -(year_ms as i64) };
        bench.pass(HOUR / 12);
        if is_taken_back {
            (bench.now.wall_ms, bench.mirror_ahead_ms) = (bench.now.wall_ms - year_ms, 0);
        }
        bench.pass(HOUR / 12);
        bench.restart();
        let job = bench.submit(OWNER, &early);
        assert_eq!(bench.runs(job) == 1, !is_seen && is_taken_back);
        bench.pass(HOUR);
        let job = bench.submit(OWNER, &late);
        assert!(matches!(bench.verdict(job), Some(Verdict::Refused(Reason::Expired, _))));
    }
}
