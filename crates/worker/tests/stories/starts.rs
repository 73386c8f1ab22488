//! A key is not spent for nothing.

use crate::bench::*;
use sealrun_protocol::{
    JobId,
    job::{Payload, State},
    message::WorkerMessage,
    route::LinkEvent,
};
use sealrun_runner::{End, Finished, Remarks, SupervisorId};
use sealrun_worker::{Command, Config, blobs::BlobEvent, machine::Effect};
use std::time::Duration;

/// Fills both slots, and returns a keyed job that waits for one.
fn queue_one(bench: &mut Bench) -> JobId {
    bench.start(OWNER, "echo");
    bench.start(OWNER, "echo");
    let request = bench.keyed("sequence", "FC1");
    bench.submit(OWNER, &request)
}

fn lose_the_relay(bench: &mut Bench) {
    bench.worker.handle_link(LinkEvent::Down("cut".into()), bench.now).unwrap();
}

/// Returns a job whose inputs are being unpacked.
pub fn stage(bench: &mut Bench, user: usize) -> JobId {
    let inputs = Some(Payload::Inline(vec![0; 8]));
    let request = bench.request(user, "echo", |request| request.inputs = inputs);
    let job = bench.submit(user, &request);
    assert!(bench.effects.iter().any(|it| matches!(it, Effect::Unpack(of, ..) if *of == job)));
    job
}

pub fn unpack(bench: &mut Bench, job: JobId) {
    bench.worker.handle_blob_event(BlobEvent::Unpacked { job, result: Ok(()) }, bench.now).unwrap();
    bench.pass(Duration::from_millis(30));
}

#[test]
fn a_job_waits_for_the_inputs_of_its_users_earlier_job() {
    for has_inputs in [false, true] {
        let mut bench = Bench::new();
        let first = stage(&mut bench, OWNER);
        let second = if has_inputs { stage(&mut bench, OWNER) } else { bench.start(OWNER, "echo") };
        if has_inputs {
            unpack(&mut bench, second);
        }
        unpack(&mut bench, first);
        assert_eq!(bench.spawned, [first, second]);
    }
}

#[test]
fn a_job_does_not_wait_for_another_users_inputs() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    stage(&mut bench, OWNER);
    let bobs = bench.start(1, "echo");
    assert_eq!(bench.spawned, [bobs]);
}

#[test]
fn no_start_is_recorded_for_inputs_that_are_unpacked_during_an_outage() {
    let mut bench = Bench::new();
    let job = stage(&mut bench, OWNER);
    lose_the_relay(&mut bench);
    unpack(&mut bench, job);
    bench.restart();
    unpack(&mut bench, job);
    assert_eq!(bench.running, [job]);
}

#[test]
fn no_start_is_recorded_while_it_cannot_commit() {
    let mut bench = Bench::new();
    let queued = queue_one(&mut bench);
    lose_the_relay(&mut bench);
    bench.finish(bench.running[0]);
    bench.restart();
    assert_eq!((bench.runs(queued), &bench.running), (1, &vec![queued]));
}

#[test]
fn a_start_that_is_stuck_is_taken_back() {
    let mut bench = Bench::new();
    let queued = queue_one(&mut bench);
    bench.relay_swallows = true;
    bench.finish(bench.running[0]);
    bench.pass(Duration::from_secs(5));
    assert_eq!(bench.runs(queued), 0);
    bench.relay_swallows = false;
    bench.restart();
    assert_eq!((bench.runs(queued), &bench.running), (1, &vec![queued]));
}

#[test]
fn a_queued_job_runs_its_task_as_approved_at_its_start() {
    let mut bench = Bench::new();
    let queued = queue_one(&mut bench);
    bench.settings = SETTINGS.replace("require_key = true", "require_key = true\ntimeout = '72h'");
    let config = Config::parse(&bench.settings).unwrap();
    let digest = config.tasks.get("sequence").unwrap().digest();
    assert_eq!(bench.worker.misfits(&config.tasks), None);
    bench.worker.handle_config(config).unwrap();
    bench.finish(bench.running[0]);
    assert_eq!(bench.runs(queued), 1);
    bench.restart();
    let outcome = bench.outcome(OWNER, queued);
    assert_eq!((outcome.state, outcome.definition), (State::Interrupted, Some(digest)));
}

#[test]
fn a_queued_job_fails_unstarted_only_if_it_would_now_be_refused() {
    for (old, new, why) in [
        ("[tasks.single]", "[tasks.renamed]", "no longer has the task"),
        ("slots = 1", "slots = 1\nrequire_key = true", "now needs a key"),
        ("slots = 1", "slots = 1\nparams.n = { type = 'int' }", "`n` is missing"),
    ] {
        let mut bench = Bench::new();
        let [running, queued] = [(); 2].map(|()| bench.start(OWNER, "single"));
        bench.worker.handle_running(running, None);
        let config = Config::parse(&SETTINGS.replace(old, new)).unwrap();
        let (count, reason) = bench.worker.misfits(&config.tasks).unwrap();
        assert!(count == 1 && reason.contains(why), "{count}: {reason}");
        bench.worker.handle_config(config).unwrap();
        bench.finish(running);
        let outcome = bench.outcome(OWNER, queued);
        assert_eq!((outcome.state, outcome.started), (State::Failed, Some(false)));
        assert!(outcome.note.contains(why) && bench.runs(queued) == 0);
    }
}

fn cancel_as_owner(bench: &mut Bench, job: JobId) {
    bench.command(Command::Cancel { job: job.to_string() }).unwrap().unwrap();
}

#[test]
fn a_cancel_during_unpacking_outlasts_compaction_and_a_restart() {
    for days in [0, 16] {
        let mut bench = Bench::new();
        let job = stage(&mut bench, OWNER);
        cancel_as_owner(&mut bench, job);
        bench.pass(days * DAY + HOUR);
        bench.restart();
        assert_eq!(bench.ending(job), (State::Cancelled, Some(false)));
    }
}

#[test]
fn a_cancelled_start_that_is_handed_back_after_a_restart_does_not_run() {
    let mut bench = Bench::new();
    bench.supervisor = Some(SupervisorId(1));
    bench.restart();
    let job = bench.start(OWNER, "echo");
    cancel_as_owner(&mut bench, job);
    bench.effects.clear();
    bench.restart();
    assert!(bench.effects.iter().any(|it| matches!(it, Effect::Cancel(of) if *of == job)));
    bench.running.push(job);
    bench.finish_with(job, End::HandedBack, Default::default());
    assert_eq!((bench.running.len(), bench.ending(job)), (0, (State::Cancelled, Some(false))));
}

#[test]
fn a_watcher_is_told_why_a_start_is_delayed() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "echo");
    bench.told.clear();
    bench.worker.handle_delayed(job, Some("no more processes".into()));
    bench.pass(Duration::from_secs(1));
    let [WorkerMessage::Progress(..), WorkerMessage::Waiting(_, why)] = &bench.told[..] else {
        panic!("{:?}", bench.told)
    };
    assert!(why.contains("no more processes"), "{why}");
}

#[test]
fn a_start_that_a_shortage_has_put_off_passes_the_gate_again() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "echo");
    bench.running.clear();
    bench.worker.handle_delayed(job, Some("no more processes".into()));
    let finished = Finished {
        job,
        end: End::NotStarted("no more processes".into()),
        ran_for: Duration::ZERO,
        cpu_time: Duration::ZERO,
        output: Default::default(),
        remarks: Remarks { may_start_later: true, ..Remarks::default() },
        ran: None,
    };
    bench.worker.handle_finished(finished, bench.now).unwrap();
    bench.command(Command::Pause { task: None });
    bench.pass(Duration::from_secs(60));
    assert_eq!(bench.running, []);
    bench.command(Command::Resume { pause: None, task: None });
    assert_eq!(bench.running, [job]);
}

#[test]
fn jobs_keep_their_order_through_compaction_and_a_restart() {
    let mut bench = Bench::new();
    bench.command(Command::Pause { task: None });
    let mut jobs = Vec::new();
    for _ in 0..2 {
        jobs.extend([(); 2].map(|()| bench.start(OWNER, "single")));
        bench.pass(4 * DAY);
    }
    bench.restart();
    bench.command(Command::Resume { pause: None, task: None });
    (0..3).for_each(|_| bench.finish(bench.running[0]));
    assert_eq!(bench.spawned, jobs);
}

#[test]
fn jobs_that_are_unpacking_obey_a_reload_of_their_tasks_slots() {
    let mut bench = Bench::new();
    let jobs = [(); 2].map(|()| stage(&mut bench, OWNER));
    let settings = SETTINGS.replace("[tasks.echo]", "[tasks.echo]\nslots = 1");
    bench.worker.handle_config(Config::parse(&settings).unwrap()).unwrap();
    jobs.into_iter().for_each(|job| unpack(&mut bench, job));
    assert_eq!(bench.running, [jobs[0]]);
    bench.finish(jobs[0]);
    unpack(&mut bench, jobs[1]);
    assert_eq!(bench.running, [jobs[1]]);
}

#[test]
fn a_users_other_jobs_do_not_use_up_her_turn_at_an_instrument() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    let first = bench.start(1, "single");
    let hers = bench.start(OWNER, "single");
    let [analysis, ..] = [(); 3].map(|()| bench.start(OWNER, "echo"));
    bench.start(1, "single");
    bench.pass(HOUR);
    bench.finish(analysis);
    bench.finish(first);
    assert_eq!(bench.runs(hers), 1);
}

#[test]
fn a_start_that_a_reload_may_take_back_counts_as_a_misfit() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "single");
    let config = Config::parse(&SETTINGS.replace("[tasks.single]", "[tasks.renamed]")).unwrap();
    assert_eq!(bench.worker.misfits(&config.tasks).map(|it| it.0), Some(1));
    bench.worker.handle_running(job, None);
    assert_eq!(bench.worker.misfits(&config.tasks), None);
}
