//! The worker's process restarts, and its supervisor may have outlived it.

use crate::bench::*;
use sealrun_protocol::{JobId, job::State};
use sealrun_runner::{Adoptee, End, Finished, Output, SupervisorId};
use sealrun_worker::{Command, machine::Effect};
use std::time::Duration;

const FIRST: Option<SupervisorId> = Some(SupervisorId(1));

fn supervised() -> Bench {
    let mut bench = Bench::new();
    bench.supervisor = FIRST;
    bench.restart();
    bench
}

fn restart(bench: &mut Bench) -> Vec<Adoptee> {
    bench.effects.clear();
    bench.supervisor = bench.supervisor.map(|last| SupervisorId(last.0 + 1));
    bench.restart();
    let asked = bench.effects.iter().find_map(|effect| match effect {
        Effect::Adopt(jobs) => Some(jobs.clone()),
        _ => None,
    });
    let asked = asked.expect("every start takes over from earlier ones");
    bench.running = asked.iter().map(|it| it.job).collect();
    asked
}

fn is_acknowledged(bench: &Bench, job: JobId) -> bool {
    bench.effects.iter().any(|effect| matches!(effect, Effect::Acknowledge(id) if *id == job))
}

#[test]
fn an_adopted_job_keeps_its_slot_and_is_forgotten_only_after_the_commit() {
    let mut bench = supervised();
    let [job, next] = [(); 2].map(|()| bench.start(OWNER, "single"));
    for _ in 0..2 {
        assert_eq!(restart(&mut bench), [Adoptee { job, supervisor: FIRST, may_requeue: true }]);
    }
    assert_eq!(bench.runs(next), 0);
    bench.syncs = false;
    bench.finish(job);
    assert!(!is_acknowledged(&bench, job));
    bench.syncs = true;
    assert_eq!(bench.ending(job), (State::Succeeded, Some(true)));
    assert!(is_acknowledged(&bench, job));
    assert_eq!([bench.runs(job), bench.runs(next)], [1, 1]);
}

#[test]
fn a_recorded_exit_stands_if_its_supervisor_vouches_for_the_output() {
    let mut bench = supervised();
    let job = bench.start(OWNER, "single");
    bench.finish_with(job, End::Exited(0), Output::Folder("out".into()));
    bench.pass(Duration::from_secs(3));
    assert_eq!(restart(&mut bench), [Adoptee { job, supervisor: None, may_requeue: false }]);
    bench.finish(job);
    assert_eq!(bench.ending(job), (State::Succeeded, Some(true)));
}

#[test]
fn a_start_that_is_handed_back_is_made_again_under_the_new_supervisor() {
    let mut bench = supervised();
    let job = bench.start(OWNER, "single");
    restart(&mut bench);
    bench.spawned.clear();
    bench.finish_with(job, End::HandedBack, Output::default());
    assert_eq!(bench.runs(job), 1);
    assert_eq!(restart(&mut bench)[0].supervisor, Some(SupervisorId(2)));
}

#[test]
fn a_lost_job_is_interrupted_and_its_slot_rests_while_a_fenced_copy_stops() {
    let mut bench = supervised();
    let [job, next] = [(); 2].map(|()| bench.start(OWNER, "single"));
    restart(&mut bench);
    bench.finish_with(job, End::Lost, Output::default());
    assert_eq!(bench.ending(job), (State::Interrupted, Some(true)));
    bench.pass(Duration::from_secs(3));
    assert_eq!(bench.runs(next), 0);
    bench.pass(Duration::from_secs(2));
    assert_eq!([bench.runs(job), bench.runs(next)], [1, 1]);
}

#[test]
fn the_slot_of_a_job_that_is_known_to_be_gone_does_not_rest() {
    let mut bench = supervised();
    let [job, next] = [(); 2].map(|()| bench.start(OWNER, "single"));
    restart(&mut bench);
    bench.running.clear();
    let mut lost = Finished::unstarted(job, End::Lost);
    lost.remarks.is_gone = true;
    bench.worker.handle_finished(lost, bench.now).unwrap();
    bench.pass(Duration::from_millis(100));
    assert_eq!([bench.runs(job), bench.runs(next)], [1, 1]);
}

#[test]
fn a_clone_that_finds_the_shims_still_leaves_the_instrument_to_their_twin() {
    let mut bench = supervised();
    let snapshot = bench.disk.copy();
    let [job, next] = [(); 2].map(|()| bench.start(OWNER, "single"));
    bench.disk = snapshot;
    restart(&mut bench);
    bench.running.clear();
    let mut lost = Finished::unstarted(job, End::Lost);
    lost.remarks.is_gone = true;
    bench.worker.handle_finished(lost, bench.now).unwrap();
    bench.pass(Duration::from_secs(60));
    assert_eq!(bench.runs(next), 0);
}

#[test]
fn nothing_is_handed_back_to_a_restored_machine_or_a_new_epoch() {
    let mut bench = supervised();
    let snapshot = bench.disk.copy();
    let job = bench.start(OWNER, "single");
    bench.disk = snapshot;
    assert_eq!(restart(&mut bench), [Adoptee { job, supervisor: FIRST, may_requeue: false }]);

    let mut bench = supervised();
    let job = bench.start(OWNER, "single");
    bench.wipe_mirror();
    assert_eq!(restart(&mut bench), [Adoptee { job, supervisor: FIRST, may_requeue: false }]);
}

#[test]
fn a_restored_machine_doubts_its_starts_until_their_outcomes_are_committed() {
    let mut bench = supervised();
    let snapshot = bench.disk.copy();
    let job = bench.start(OWNER, "single");
    bench.disk = snapshot;
    let doubted = [Adoptee { job, supervisor: FIRST, may_requeue: false }];
    assert_eq!(restart(&mut bench), doubted);
    assert_eq!(restart(&mut bench), doubted, "killed after it caught up");
    (bench.syncs, bench.relay_swallows) = (false, true);
    bench.finish_with(job, End::Lost, Output::default());
    bench.pass(Duration::from_secs(1));
    bench.relay_swallows = false;
    assert_eq!(restart(&mut bench), doubted, "killed before the commit");
    bench.finish_with(job, End::Lost, Output::default());
    assert_eq!((bench.ending(job).0, bench.runs(job)), (State::Interrupted, 1));

    bench.pass(Duration::from_secs(5));
    let (job, supervisor) = (bench.start(OWNER, "single"), bench.supervisor);
    assert_eq!(bench.runs(job), 0, "the lost job may still have the instrument");
    bench.command(Command::Resume { pause: None, task: Some("single".into()) }).unwrap().unwrap();
    assert_eq!(restart(&mut bench), [Adoptee { job, supervisor, may_requeue: true }]);
}
