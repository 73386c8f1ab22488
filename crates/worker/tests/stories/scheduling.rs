use crate::bench::*;
use sealrun_protocol::{JobId, job::State, message::ClientMessage};
use sealrun_runner::{End, Output};
use sealrun_worker::{blobs::BlobEvent, machine::Effect};
use std::time::Duration;

/// Shows the worker that `echo` is short, fills both slots, and returns a third job.
pub fn start_one_ahead(bench: &mut Bench) -> JobId {
    fill_slots_after_short_runs(bench, "echo", None)
}

fn fill_slots_after_short_runs(bench: &mut Bench, task: &str, key: Option<&str>) -> JobId {
    let last = bench.request(OWNER, task, |request| request.key = key.map(Into::into));
    bench.start(OWNER, "echo");
    for _ in 0..4 {
        let job = bench.start(OWNER, "echo");
        bench.finish(job);
    }
    bench.start(OWNER, "echo");
    bench.submit(OWNER, &last)
}

#[test]
fn a_start_made_ahead_is_taken_back_behind_long_jobs() {
    let mut bench = Bench::new();
    let ahead = start_one_ahead(&mut bench);
    assert_eq!(bench.waiting_jobs(), [ahead]);
    bench.pass(Duration::from_secs(1));
    assert!(bench.waiting.is_empty());
    bench.finish(bench.running[0]);
    assert_eq!(bench.runs(ahead), 1);
}

/// Ends the running jobs while nothing commits. Returns the four that were started meanwhile.
fn start_ahead_of_a_slow_commit(bench: &mut Bench, took: Duration) -> Vec<JobId> {
    let ahead = start_one_ahead(bench);
    bench.finish(bench.running[0]);
    bench.syncs = false;
    let jobs = (0..4).map(|_| bench.start(OWNER, "echo")).collect();
    bench.finish(bench.running[0]);
    bench.finish(ahead);
    bench.pass(took);
    bench.syncs = true;
    bench.pass(Duration::from_millis(200));
    jobs
}

#[test]
fn starts_made_ahead_outlast_a_slow_commit() {
    for seconds in [1, 3] {
        let mut bench = Bench::new();
        let jobs = start_ahead_of_a_slow_commit(&mut bench, Duration::from_secs(seconds));
        assert_eq!([&bench.running[..], &bench.waiting_jobs()].concat(), jobs);
    }
}

#[test]
fn a_long_job_in_one_slot_recalls_no_start_that_awaits_its_commit() {
    let mut bench = Bench::new();
    let ahead = start_one_ahead(&mut bench);
    bench.finish(bench.running[0]);
    bench.syncs = false;
    let jobs = [(); 4].map(|()| bench.start(OWNER, "echo"));
    bench.finish(ahead);
    bench.pass(Duration::from_secs(1));
    bench.syncs = true;
    bench.pass(Duration::from_millis(100));
    assert_eq!([&bench.running[1..], &bench.waiting_jobs()].concat(), jobs);
}

#[test]
fn an_idle_worker_starts_a_sweep_of_a_short_task_in_the_commit_that_accepts_it() {
    let mut bench = Bench::new();
    for _ in 0..4 {
        let job = bench.start(OWNER, "echo");
        bench.finish(job);
    }
    bench.pass(Duration::from_secs(60));
    let requests: Vec<_> = (0..10).map(|_| bench.request(OWNER, "echo", |_| ())).collect();
    bench.ask_all(OWNER, requests.into_iter().map(ClientMessage::Submit).collect());
    assert_eq!((bench.running.len(), bench.waiting.len()), (2, 8));
}

#[test]
fn fewer_jobs_start_ahead_when_their_results_are_large() {
    let ahead_with = |bytes| {
        let mut bench = Bench::new();
        let requests: Vec<_> = (0..110).map(|_| bench.request(OWNER, "echo", |_| ())).collect();
        bench.ask_all(OWNER, requests.into_iter().map(ClientMessage::Submit).collect());
        for _ in 0..4 {
            let output = Output::Memory { stdout: vec![0; bytes], stderr: Vec::new() };
            bench.finish_with(bench.running[0], End::Exited(0), output);
        }
        bench.waiting.len()
    };
    assert!(ahead_with(4096) >= 100);
    assert_eq!(ahead_with(64 << 10), 14);
}

#[test]
fn a_task_that_needs_a_key_never_starts_ahead() {
    let mut bench = Bench::new();
    bench.settings = bench.settings.replace("max_keys = 3", "");
    bench.restart();
    for key in ["a", "b", "c", "d", "e"] {
        let request = bench.keyed("sequence", key);
        let job = bench.submit(OWNER, &request);
        bench.finish(job);
    }
    let job = fill_slots_after_short_runs(&mut bench, "sequence", Some("K"));
    assert!(bench.waiting.is_empty());
    bench.restart();
    assert_eq!(bench.runs(job), 1);
}

#[test]
fn a_task_with_slots_of_its_own_never_starts_ahead() {
    let mut bench = Bench::new();
    bench.add_tasks("[tasks.pair]\ncommand = ['/bin/true']\nslots = 2\n");
    for _ in 0..5 {
        let job = bench.start(OWNER, "pair");
        bench.finish(job);
    }
    fill_slots_after_short_runs(&mut bench, "pair", None);
    assert!(bench.waiting.is_empty());
}

#[test]
fn a_job_does_not_overtake_a_start_that_was_taken_back() {
    let mut bench = Bench::new();
    let first = start_one_ahead(&mut bench);
    let second = crate::starts::stage(&mut bench, OWNER);
    bench.pass(Duration::from_secs(1));
    assert!(bench.waiting.is_empty());
    crate::starts::unpack(&mut bench, second);
    bench.finish(bench.running[0]);
    assert_eq!((bench.runs(first), bench.runs(second)), (1, 0));
}

#[test]
fn users_take_turns() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    let sweep: Vec<_> = (0..4).map(|_| bench.start(OWNER, "single")).collect();
    let bobs = bench.start(1, "single");
    (0..2).for_each(|_| bench.finish(bench.running[0]));
    assert_eq!(bench.spawned, [sweep[0], sweep[1], bobs]);
}

#[test]
fn a_task_at_its_own_limit_holds_up_no_other() {
    let mut bench = Bench::new();
    let jobs = ["single", "single", "echo"].map(|task| bench.start(OWNER, task));
    assert_eq!(bench.spawned, [jobs[0], jobs[2]]);
}

#[test]
fn nothing_that_needs_a_key_starts_while_the_mirrors_are_full() {
    let mut bench = Bench::new();
    bench.worker.handle_blob_event(BlobEvent::Full(true), bench.now).unwrap();
    let request = bench.keyed("sequence", "K");
    let queued = bench.submit(OWNER, &request);
    bench.pass(Duration::from_secs(10));
    assert_eq!(bench.spawned, []);
    assert!(bench.worker.status().mirrors_full);

    bench.worker.handle_blob_event(BlobEvent::Full(false), bench.now).unwrap();
    bench.pass(Duration::from_millis(30));
    assert_eq!(bench.spawned, [queued]);
}

#[test]
fn a_cancel_says_truthfully_whether_the_job_started() {
    let mut bench = Bench::new();
    let (running, queued) = (bench.start(OWNER, "single"), bench.start(OWNER, "single"));
    [queued, running]
        .into_iter()
        .for_each(|job| _ = bench.ask(OWNER, ClientMessage::CancelId(job)));
    assert!(
        bench.effects.iter().any(|effect| matches!(effect, Effect::Cancel(job) if *job == running))
    );
    bench.finish_with(running, End::Cancelled { started: true }, Output::default());
    assert_eq!(bench.ending(running), (State::Cancelled, Some(true)));
    assert_eq!((bench.ending(queued), bench.runs(queued)), ((State::Cancelled, Some(false)), 0));
}

#[test]
fn stopping_finishes_running_jobs_and_keeps_the_rest() {
    let mut bench = Bench::new();
    let ahead = start_one_ahead(&mut bench);
    bench.worker.handle_stop();
    bench.pass(Duration::from_millis(30));
    let running = bench.running.clone();
    running.iter().for_each(|&job| bench.finish(job));
    assert!(bench.worker.is_idle() && bench.worker.is_all_committed() && bench.runs(ahead) == 0);
    bench.restart();
    assert_eq!((bench.ending(running[0]).0, bench.runs(ahead)), (State::Succeeded, 1));
}

#[test]
fn a_slow_sweep_shares_its_commits_on_a_crowded_machine_and_has_few_jobs_ahead() {
    let sweep = |is_crowded| {
        let mut bench = Bench::new();
        let requests: Vec<_> = (0..200).map(|_| bench.request(OWNER, "echo", |_| ())).collect();
        bench.ask_all(OWNER, requests.into_iter().map(ClientMessage::Submit).collect());
        let mut finish = |count| {
            for _ in 0..count {
                bench.worker.watch_load(|| is_crowded);
                bench.finish(bench.running[0]);
            }
            (bench.worker.status().journal.last_seq, bench.waiting.len())
        };
        // The first runs were quick, and say nothing of the waits between them.
        let (before, _) = finish(140);
        let (after, ahead) = finish(30);
        finish(30);
        (after - before, ahead)
    };
    let [(commits, ahead), (shared, more_ahead)] = [false, true].map(sweep);
    assert!(commits >= 30 && ahead <= 2, "{commits} commits, {ahead} ahead");
    assert!(shared <= 6 && more_ahead <= 14, "{shared} commits, {more_ahead} ahead");
}
