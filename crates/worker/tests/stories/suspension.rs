//! Bob's laptop is lost while he has jobs in the queue.

use crate::{bench::*, grants::replace};
use sealrun_protocol::{
    JobId,
    job::{Request, State, Verdict},
    message::{ClientMessage, Progress, WorkerMessage},
};
use sealrun_worker::Command;

const OLD: usize = 1;
const NEW: usize = 2;

/// Returns why it was denied.
pub fn release(bench: &mut Bench, user: usize, job: JobId) -> Option<String> {
    let grant = bench.card(user).grant.unwrap_or_default();
    let told = bench.ask(user, ClientMessage::Release(job, grant, None));
    let answer = told.into_iter().find_map(|message| match message {
        WorkerMessage::Released(_, denial) => Some(denial),
        _ => None,
    });
    answer.unwrap()
}

fn send(bench: &mut Bench, user: usize, key: &str, change: impl FnOnce(&mut Request)) -> JobId {
    let request = bench.request(user, "echo", |request| {
        request.key = Some(key.into());
        change(request);
    });
    bench.submit(user, &request)
}

fn pause(bench: &mut Bench) {
    bench.command(Command::Pause { task: None }).unwrap().unwrap();
}

fn resume(bench: &mut Bench) {
    bench.command(Command::Resume { pause: None, task: None }).unwrap().unwrap();
}

/// The jobs with the keys `A` and `B` are suspended, and nothing else holds them up.
fn suspended() -> (Bench, [JobId; 2]) {
    let mut bench = Bench::new();
    bench.allow("bob", OLD);
    pause(&mut bench);
    let jobs = ["A", "B"].map(|key| send(&mut bench, OLD, key, |_| ()));
    replace(&mut bench, "bob", NEW);
    resume(&mut bench);
    (bench, jobs)
}

fn is_cancelled(bench: &mut Bench, user: usize, job: JobId) -> bool {
    let outcome = bench.outcome(user, job);
    (outcome.state, outcome.started) == (State::Cancelled, Some(false))
}

#[test]
fn a_job_starts_only_when_the_new_identity_repeats_or_releases_it() {
    let (mut bench, [a, b]) = suspended();
    bench.restart();
    let told = bench.ask(NEW, ClientMessage::Watch(a, true));
    assert_eq!(told, [WorkerMessage::Progress(a, Progress::Suspended, None)]);
    bench.ask(NEW, ClientMessage::Find("A".into()));
    assert!([OLD, OWNER].iter().all(|&user| release(&mut bench, user, a).is_some()));
    send(&mut bench, NEW, "A", |request| drop(request.params.insert("n".into(), "2".into())));
    send(&mut bench, NEW, "A", |request| request.deadline_ms -= 3_600_000);
    let status = bench.worker.status();
    assert_eq!(
        [status.suspended, status.queued, status.storing, bench.spawned.len()],
        [2, 0, 0, 0]
    );

    let repeat = send(&mut bench, NEW, "A", |_| ());
    assert_eq!(bench.verdict(repeat), Some(Verdict::Alias(a)));
    assert_eq!([(); 2].map(|()| release(&mut bench, NEW, b)), [None, None]);
    assert_eq!(bench.spawned, [a, b]);
}

#[test]
fn a_start_that_has_not_been_committed_is_taken_back() {
    let mut bench = Bench::new();
    bench.allow("bob", OLD);
    let request = bench.request(OLD, "echo", |_| ());
    bench.syncs = false;
    let job = bench.submit(OLD, &request);
    let (name, address) = ("bob".into(), bench.users[NEW].address());
    bench.command(Command::Replacing(Command::Allow { name, address, tasks: Vec::new() }.into()));
    bench.syncs = true;
    bench.pass(HOUR);
    bench.restart();
    assert_eq!(bench.runs(job), 0);
    release(&mut bench, NEW, job);
    assert_eq!(bench.runs(job), 1);
}

#[test]
fn a_release_lasts_and_the_rest_are_cancelled_after_seven_days_of_running() {
    let (mut bench, [a, b]) = suspended();
    pause(&mut bench);
    release(&mut bench, NEW, a);
    bench.now.wall_ms += 365 * DAY.as_millis() as u64;
    bench.pass(6 * DAY);
    bench.restart();
    assert_eq!(bench.worker.status().suspended, 1);
    bench.pass(DAY + 3 * HOUR);
    assert!(is_cancelled(&mut bench, NEW, b));
    bench.pass(20 * DAY);
    bench.restart();
    resume(&mut bench);
    assert_eq!(bench.spawned, [a]);
}

#[test]
fn no_repeat_starts_a_job_whose_seven_days_passed_while_its_worker_was_off() {
    let (mut bench, [a, _]) = suspended();
    bench.now.wall_ms += 8 * DAY.as_millis() as u64;
    bench.restart();
    send(&mut bench, NEW, "A", |_| ());
    assert_eq!(bench.runs(a), 0);
    // A sole mirror may share the worker's clock, so the job is not cancelled on their word.
    let grant = bench.card(NEW).grant.unwrap();
    bench.ask(NEW, ClientMessage::Release(a, grant, Some(Vec::new())));
    assert_eq!(bench.runs(a), 1);
}

#[test]
fn a_second_replacement_suspends_what_the_first_heir_released() {
    let (mut bench, [a, _]) = suspended();
    pause(&mut bench);
    let stale = ClientMessage::Release(a, bench.card(NEW).grant.unwrap(), None);
    bench.ask(NEW, stale.clone());
    replace(&mut bench, "bob", OLD);
    replace(&mut bench, "bob", NEW);
    resume(&mut bench);
    bench.ask(NEW, stale);
    assert_eq!((bench.worker.status().suspended, bench.spawned.len()), (2, 0));
}

#[test]
fn a_change_of_key_suspends_nothing_and_does_not_escape_a_replacement() {
    let mut bench = Bench::new();
    bench.allow("bob", OLD);
    let [first, second, third] = [(); 3].map(|()| bench.start(OLD, "single"));
    let grant = bench.card(OLD).grant.unwrap();
    let rotate = ClientMessage::rotate(bench.address(), grant, &bench.users[NEW], Vec::new());
    bench.ask(OLD, rotate);
    bench.finish(first);
    replace(&mut bench, "bob", OLD);
    bench.finish(second);
    assert_eq!([second, third].map(|job| bench.runs(job)), [1, 0]);
}

#[test]
fn a_job_that_the_new_identity_may_not_run_stays_suspended_until_it_is_cancelled() {
    let (mut bench, [a, b]) = suspended();
    let (name, address, tasks) = ("bob".into(), bench.users[NEW].address(), vec!["single".into()]);
    bench.command(Command::Allow { name, address, tasks }).unwrap().unwrap();
    assert!(release(&mut bench, NEW, a).unwrap().contains("stays suspended"));
    send(&mut bench, NEW, "B", |_| ());
    assert_eq!(bench.worker.status().suspended, 2);

    bench.ask(NEW, ClientMessage::CancelId(a));
    bench.command(Command::Revoke { name: "bob".into() }).unwrap().unwrap();
    bench.allow("bob", NEW);
    assert!([a, b].iter().all(|&job| is_cancelled(&mut bench, NEW, job)));
    assert_eq!(bench.spawned, []);
}
