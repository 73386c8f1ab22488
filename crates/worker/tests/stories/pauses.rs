//! A pause holds back starts until that very pause is ended.

use crate::{
    bench::*,
    recovery::{Folder, serve_disk},
};
use sealrun_protocol::{
    job::{Reason, State, Verdict},
    message::{ClientMessage, Wait, WorkerMessage},
};
use sealrun_runner::{End, Output, SupervisorId};
use sealrun_worker::Command;
use std::time::Duration;

fn pause(bench: &mut Bench, task: Option<&str>) -> String {
    let answer = bench.command(Command::Pause { task: task.map(Into::into) });
    answer.unwrap().unwrap()["pause"].as_str().unwrap().into()
}

fn resume(bench: &mut Bench, id: &str) -> bool {
    bench.command(Command::Resume { pause: Some(id.into()), task: None }).unwrap().is_ok()
}

#[test]
fn a_paused_task_holds_up_no_other_and_says_why_it_waits() {
    let mut bench = Bench::new();
    assert!(bench.command(Command::Pause { task: Some("typo".into()) }).unwrap().is_err());
    let id = pause(&mut bench, Some("single"));
    let [held, free] = ["single", "echo"].map(|task| bench.start(OWNER, task));
    bench.finish(free);
    bench.pass(9 * DAY);
    bench.restart();
    assert_eq!(bench.spawned, [free]);
    let why = "the worker's owner to resume the task \"single\"".into();
    let answer = bench.ask(OWNER, ClientMessage::Watch(held, true));
    assert!(answer.contains(&WorkerMessage::Waiting(held, why)), "{answer:?}");
    assert!(resume(&mut bench, &id));
    assert_eq!(bench.spawned, [free, held]);
}

#[test]
fn a_resume_that_is_late_or_repeated_ends_no_later_pause() {
    let mut bench = Bench::new();
    let ended = pause(&mut bench, None);
    assert!(resume(&mut bench, &ended));
    let [replaced, latest] = [(); 2].map(|()| pause(&mut bench, None));
    let job = bench.start(OWNER, "echo");
    assert!(!resume(&mut bench, &ended) && !resume(&mut bench, &replaced));
    assert_eq!(bench.runs(job), 0);
    assert!(resume(&mut bench, &latest));
    assert_eq!(bench.runs(job), 1);
}

#[test]
fn a_pause_takes_back_a_start_that_has_not_committed() {
    let mut bench = Bench::new();
    bench.syncs = false;
    let job = bench.start(OWNER, "single");
    assert!(bench.command(Command::Pause { task: Some("single".into()) }).is_none());
    bench.syncs = true;
    bench.pass(HOUR);
    assert_eq!(bench.runs(job), 0);
    bench.command(Command::Resume { pause: None, task: Some("single".into()) }).unwrap().unwrap();
    assert_eq!(bench.runs(job), 1);
}

fn with_instrument(scope: &str) -> Bench {
    let mut bench = Bench::new();
    bench.add_tasks(&format!(
        "[tasks.scan]\ncommand = ['/bin/true']\nslots = 1\npause_on_interrupt = '{scope}'"
    ));
    bench
}

#[test]
fn a_run_that_a_power_cut_interrupts_pauses_its_task_once() {
    let mut bench = with_instrument("task");
    let [cut, next] = [(); 2].map(|()| bench.start(OWNER, "scan"));
    bench.restart();
    assert_eq!(bench.ending(cut).0, State::Interrupted);
    let other = bench.start(OWNER, "echo");
    bench.finish(other);
    let pauses = bench.worker.status().pauses;
    assert_eq!((pauses[0].task.as_deref(), pauses[0].interrupted_job), (Some("scan"), Some(cut)));
    bench.pass(9 * DAY);
    bench.restart();
    assert_eq!((&bench.worker.status().pauses, &bench.spawned), (&pauses, &vec![cut, other]));
    assert!(resume(&mut bench, &pauses[0].id));
    bench.finish(next);
    bench.restart();
    assert_eq!(bench.worker.status().pauses, []);
}

#[test]
fn only_an_interruption_pauses_and_it_outdates_an_earlier_pause() {
    let mut bench = with_instrument("worker");
    let [failed, lost, next] = [(); 3].map(|()| bench.start(OWNER, "scan"));
    bench.finish_with(failed, End::Exited(1), Output::default());
    let earlier = pause(&mut bench, None);
    bench.finish_with(lost, End::Lost, Output::default());
    let other = bench.start(OWNER, "echo");
    assert!(!resume(&mut bench, &earlier));
    assert_eq!(bench.spawned, [failed, lost]);
    bench.command(Command::Resume { pause: None, task: None }).unwrap().unwrap();
    assert_eq!(bench.spawned, [failed, lost, next, other]);
}

#[test]
fn an_adopted_run_pauses_only_if_it_is_lost() {
    for (end, next_runs) in [(End::Exited(0), 1), (End::Lost, 0)] {
        let mut bench = with_instrument("task");
        bench.supervisor = Some(SupervisorId(1));
        bench.restart();
        let [adopted, next] = [(); 2].map(|()| bench.start(OWNER, "scan"));
        bench.restart();
        bench.running.push(adopted);
        bench.finish_with(adopted, end, Output::default());
        bench.pass(HOUR);
        assert_eq!(bench.runs(next), next_runs);
    }
}

#[test]
fn the_pause_begins_while_the_interrupted_runs_output_is_still_being_stored() {
    let mut bench = with_instrument("task");
    let [first, lost, next] = [(); 3].map(|()| bench.start(OWNER, "scan"));
    bench.finish(first);
    bench.finish_with(lost, End::Lost, Output::Folder("out".into()));
    serve_disk(&mut bench, &Folder::Small);
    bench.pass(HOUR);
    assert_eq!((bench.verdict(lost), bench.runs(next)), (Some(Verdict::Accepted), 0));
    assert_eq!(bench.worker.status().pauses[0].interrupted_job, Some(lost));
}

#[test]
fn the_pause_begins_while_the_output_that_a_power_cut_left_is_still_being_stored() {
    let mut bench = with_instrument("task");
    let [cut, next] = [(); 2].map(|()| bench.start(OWNER, "scan"));
    bench.salvaged = || Output::Folder("out".into());
    bench.restart();
    serve_disk(&mut bench, &Folder::Small);
    bench.pass(HOUR);
    assert_eq!((bench.verdict(cut), bench.runs(next)), (Some(Verdict::Accepted), 0));
    assert_eq!(bench.worker.status().pauses[0].interrupted_job, Some(cut));
}

/// A copy of the worker may have run a request from before a gap.
#[test]
fn an_older_request_is_neither_run_nor_called_unstarted_until_the_owner_resumes() {
    let mut bench = Bench::new();
    let [held, cancelled] = [(); 2].map(|()| bench.request(OWNER, "echo", |_| ()));
    let expired = bench.request(OWNER, "echo", |request| request.deadline_ms -= 3_590_000);
    bench.wipe_mirror();
    bench.pass(Duration::from_secs(60));

    let held = bench.submit(OWNER, &held);
    bench.ask(OWNER, ClientMessage::Cancel(cancelled.clone()));
    let cancelled = bench.submit(OWNER, &cancelled);
    let said = bench.ask(OWNER, ClientMessage::Submit(expired.clone()));
    assert!(said.iter().any(|it| matches!(it, WorkerMessage::NotNow(_, Wait::Gap))), "{said:?}");
    assert_eq!(bench.ending(cancelled), (State::Interrupted, None));
    let new = bench.start(OWNER, "echo");
    assert_eq!((bench.verdict(held), &bench.spawned[..]), (Some(Verdict::Accepted), &[new][..]));

    let pause = bench.worker.status().pauses.pop().map(|pause| pause.id);
    bench.command(Command::Resume { pause, task: None }).unwrap().unwrap();
    let expired = bench.submit(OWNER, &expired);
    assert!(matches!(bench.verdict(expired), Some(Verdict::Refused(Reason::Expired, _))));
    assert_eq!(bench.spawned, [new, held]);
}
