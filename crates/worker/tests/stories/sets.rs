//! The members of a set of cancels, and replacements, meet the rules of single cancels and of gaps.

use crate::{bench::*, grants::replace};
use sealrun_protocol::{
    JobId,
    job::{Replaces, Request, State, Verdict},
    key_move::{Question, Standing},
    left::Wish,
    message::{ClientMessage, WorkerMessage},
    signed::Signed,
};
use sealrun_runner::End;
use sealrun_worker::Command;
use std::time::Duration;

const OLD: usize = 1;
const NEW: usize = 2;
const MINUTE: Duration = Duration::from_secs(60);

fn reagent(bench: &mut Bench, user: usize, replaces: Option<Replaces>) -> Signed {
    bench.request(user, "sequence", |it| {
        (it.key, it.replaces, it.takes_trees) = (Some("FC1".into()), replaces, Some(true))
    })
}

/// Returns the job, and what replaces it.
fn cancel_a_typo(bench: &mut Bench, user: usize) -> (JobId, Option<Replaces>) {
    let typo = reagent(bench, user, None);
    let job = Request::id(&typo);
    bench.ask(user, ClientMessage::Cancel(typo));
    (job, replacing(bench, job))
}

fn replacing(bench: &Bench, job: JobId) -> Option<Replaces> {
    bench.statements(job).pop().map(|(_, outcome)| Replaces::Any(job, outcome.digest()))
}

fn rotate(bench: &mut Bench) {
    let grant = bench.card(OLD).grant.unwrap();
    bench.ask(OLD, ClientMessage::rotate(bench.address(), grant, &bench.users[NEW], Vec::new()));
}

#[test]
fn a_left_cancel_of_queued_jobs_by_id_spares_one_that_runs() {
    let mut bench = Bench::new();
    let jobs = [(); 2].map(|()| bench.start(OWNER, "single"));
    bench.leave(OWNER, jobs.map(Wish::CancelQueuedId).into());
    bench.pass(MINUTE);
    assert_eq!(bench.ending(jobs[1]), (State::Cancelled, Some(false)));
    bench.finish(jobs[0]);
    assert_eq!(bench.ending(jobs[0]), (State::Succeeded, Some(true)));
}

#[test]
fn a_former_keys_left_cancel_of_a_queued_job_holds_it() {
    let mut bench = Bench::new();
    bench.allow("bob", OLD);
    let [first, queued] = [(); 2].map(|()| bench.start(OLD, "single"));
    // The worker has yet to hear of it from the mirror.
    bench.leave(OLD, vec![Wish::CancelQueuedId(queued)]);
    rotate(&mut bench);
    bench.pass(MINUTE);
    bench.finish(first);
    assert_eq!((bench.runs(queued), bench.worker.status().suspended), (0, 1));
}

#[test]
fn a_former_keys_left_cancel_of_a_replacement_holds_its_repeat() {
    let mut bench = Bench::new();
    bench.allow("bob", OLD);
    let (_, replaces) = cancel_a_typo(&mut bench, OLD);
    let cancelled = reagent(&mut bench, OLD, replaces);
    bench.leave(OLD, vec![Wish::Cancel(cancelled)]);
    replace(&mut bench, "bob", NEW);
    bench.pass(MINUTE);
    let repeat = reagent(&mut bench, NEW, replaces);
    let repeat = bench.submit(NEW, &repeat);
    assert_eq!((bench.runs(repeat), bench.worker.status().suspended), (0, 1));
}

#[test]
fn a_left_cancel_of_a_key_stops_its_left_replacement() {
    let mut bench = Bench::new();
    let (_, replaces) = cancel_a_typo(&mut bench, OWNER);
    let (replacement, cancel) = (reagent(&mut bench, OWNER, replaces), bench.keyed("", "FC1"));
    let job = Request::id(&replacement);
    bench.leave(OWNER, vec![Wish::Submit(replacement), Wish::Cancel(cancel)]);
    bench.pass(MINUTE);
    assert_eq!((bench.runs(job), bench.ending(job)), (0, (State::Cancelled, Some(false))));
}

#[test]
fn no_key_leaves_while_its_replacement_may_have_run_in_a_gap() {
    let standing = |bench: &mut Bench| {
        let question = Question { number: 1, key: "FC1".into(), is_leaving: false };
        let told = bench.ask(OWNER, ClientMessage::Move(question));
        told.into_iter().find_map(|it| match it {
            WorkerMessage::Move(_, standing) => Some(standing),
            _ => None,
        })
    };
    let mut bench = Bench::new();
    let (typo, _) = cancel_a_typo(&mut bench, OWNER);
    bench.wipe_mirror();
    bench.pass(MINUTE);
    assert_eq!(standing(&mut bench), Some(Standing::Withheld));
    let pause = bench.worker.status().pauses.pop().map(|pause| pause.id);
    bench.command(Command::Resume { pause, task: None }).unwrap().unwrap();
    assert_eq!(standing(&mut bench), Some(Standing::Unstarted(typo, 0)));
}

#[test]
fn a_replacement_does_not_hide_a_run_from_a_task_that_gains_require_key() {
    for is_cancelled in [false, true] {
        let mut bench = Bench::new();
        let send = |bench: &mut Bench, replaces| {
            let change = |it: &mut Request| (it.key, it.replaces) = (Some("FC1".into()), replaces);
            let request = bench.request(OWNER, "single", change);
            bench.submit(OWNER, &request)
        };
        let first = send(&mut bench, None);
        bench.finish_with(first, End::Exited(1), Default::default());
        bench.outcome(OWNER, first);
        bench.command(Command::Pause { task: None }).unwrap().unwrap();
        let replaces = replacing(&bench, first);
        let second = send(&mut bench, replaces);
        assert_eq!(bench.verdict(second), Some(Verdict::Accepted));
        if is_cancelled {
            bench.ask(OWNER, ClientMessage::CancelId(second));
        }
        bench.settings += "require_key = true\n";
        bench.restart();
        bench.command(Command::Resume { pause: None, task: None }).unwrap().unwrap();
        bench.pass(MINUTE);
        assert_eq!(bench.ending(second).1, Some(false));
        let replaces = replacing(&bench, second);
        let third = send(&mut bench, replaces);
        assert!(matches!(bench.verdict(third), Some(Verdict::Conflict(..))));
        let told = bench.ask(OWNER, ClientMessage::Keys(1, vec!["FC1".into()]));
        assert_eq!((told, bench.spawned), (vec![WorkerMessage::Keys(1, vec![0])], vec![first]));
    }
}
