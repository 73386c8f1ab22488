//! Jobs that outlive the worker's process.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;

use crate::harness::{Lab, eventually, is_alive};

impl Lab {
    fn task_pid(&self, name: &str) -> String {
        self.read(&format!("{name}.used")).trim().into()
    }

    fn await_shims(&self) {
        let shims = || sealrun_runner::shims_in(&self.path("lab.jobs")).unwrap();
        eventually("the shims leave", || shims() == 0);
    }

    fn has_succeeded_once(&self, name: &str) {
        let job = self.run(&format!("wait lab/{name} --out {name} --json")).exits(0).json();
        assert_eq!(job["stdout"], "begun\nended\n");
        assert_eq!((self.read(&format!("{name}/part")).as_str(), self.uses(name)), ("part\n", 1));
    }
}

#[test]
fn jobs_outlive_a_kill_a_sigterm_and_a_stop() {
    let mut lab = Lab::start();
    for name in ["a", "b"] {
        lab.hold(name);
    }
    lab.worker.kill();
    lab.start_worker();
    lab.run("worker pause --dir lab").exits(0);
    lab.worker.signal(Signal::TERM);
    lab.worker.finish().exits(0);
    lab.start_worker();
    lab.run("worker resume --dir lab").exits(0);
    lab.comes_to_run("lab/a");
    lab.release("a");
    lab.has_succeeded_once("a");

    lab.run("worker stop --dir lab").exits(0);
    lab.worker.finish().exits(0);
    lab.release("b");
    lab.await_shims();
    lab.start_worker();
    lab.has_succeeded_once("b");
    let handovers = || fs::read_dir(lab.path("lab.jobs/handovers")).unwrap().count();
    eventually("the handovers go", || handovers() == 0);
}

#[test]
fn a_kill_between_the_exit_and_the_hash_loses_no_success() {
    let mut lab = Lab::start();
    let id = lab.run("submit lab script 'text=head -c 200000000 /dev/zero > data' --key k").line();
    let collected = lab.path("lab.jobs/jobs").join(id).join("out");
    eventually("it exits", || collected.exists());
    // The shim reports at once, and the worker records the exit.
    std::thread::sleep(std::time::Duration::from_millis(30));
    lab.worker.kill();
    lab.start_worker();
    lab.run("wait lab/k --out out").exits(0);
    assert_eq!(fs::metadata(lab.path("out/data")).unwrap().len(), 200_000_000);
}

#[test]
fn an_adopted_job_can_be_cancelled() {
    let mut lab = Lab::start();
    lab.hold("a");
    lab.worker.kill();
    lab.start_worker();
    assert_eq!(lab.run("cancel lab/a --json").exits(11).json()["started"], true);
    assert!(!is_alive(lab.task_pid("a")));
}

#[test]
fn stop_can_wait_for_jobs_or_kill_them() {
    let mut lab = Lab::start();
    lab.comes_to_run(&lab.hold("a"));
    let mut stop = lab.spawn("worker stop --dir lab --wait");
    eventually("it stops", || lab.worker.stderr().contains("stopping"));
    assert_eq!(lab.run("status lab/a --json").json()["state"], "running");
    // It goes on waiting for the task once the worker is gone.
    lab.worker.signal(Signal::TERM);
    lab.worker.finish().exits(0);
    assert!(!stop.has_ended());
    lab.release("a");
    stop.finish().exits(1).says("start the worker from it");
    lab.start_worker();
    lab.has_succeeded_once("a");
    lab.run("worker stop --dir lab --wait").exits(0);
    lab.start_worker();

    lab.hold("b");
    lab.run("worker stop --dir lab --kill").exits(0);
    assert!(!is_alive(lab.task_pid("b")));
    lab.start_worker();
    lab.run("wait lab/b --out b").exits(12);
    assert_eq!((lab.read("b/part").as_str(), lab.uses("b")), ("part\n", 1));
}

#[test]
fn a_storm_of_crashes_interrupts_no_short_job() {
    const JOBS: usize = 1500;
    let mut lab = Lab::start();
    let script = r#"echo "$0" >> "$1"; echo "$0""#;
    let counter = lab.path("all.used");
    lab.add_tasks(&format!(
        "[tasks.count]\ncommand = ['sh', '-c', {script:?}, '{{n}}', {counter:?}]\nparams.n.type = 'int'"
    ));
    lab.run("worker reload --dir lab").exits(0);
    lab.write("sheet.csv", (0..JOBS).fold("n\n".to_owned(), |all, n| format!("{all}{n}\n")));
    let mut batch = lab.spawn("batch sheet.csv --worker lab --task count --json");
    for crash in 1..10 {
        eventually("more jobs run", || lab.uses("all") >= crash * JOBS / 10);
        lab.worker.kill();
        lab.start_worker();
    }
    let rows = batch.finish().exits(0).rows();
    assert!(rows.len() == JOBS && rows.iter().all(|row| row["state"] == "succeeded"));
    let mut ran = Vec::from_iter(lab.read("all.used").lines().map(|n| n.parse::<usize>().unwrap()));
    ran.sort();
    assert_eq!(ran, Vec::from_iter(0..JOBS));
}

#[test]
fn a_fenced_copy_kills_its_task_before_the_clone_uses_the_slot() {
    let mut lab = Lab::start();
    let script = r#"echo $$ >> "$0/$SEALRUN_KEY.used"; exec flock -n "$0" sleep "$1""#;
    let top = lab.path("");
    lab.add_tasks(&format!(
        "[tasks.sole]\ncommand = ['sh', '-c', {script:?}, {top:?}, '{{s}}']\nparams.s.type = 'int'\nslots = 1"
    ));
    lab.run("worker reload --dir lab").exits(0);
    lab.run("submit lab sole s=600 --key a").exits(0);
    lab.run("submit lab sole s=0 --key b").exits(0);
    eventually("it starts", || lab.uses("a") == 1);
    lab.worker.signal(Signal::STOP);
    lab.copy("lab", "clone");
    lab.worker.signal(Signal::CONT);
    let _clone = lab.spawn("worker run --dir clone");
    lab.run("wait lab/a").exits(12);
    let status = lab.run("worker status --dir clone --json").json();
    assert_eq!(status["pauses"][0]["task"], "sole");
    lab.run("worker resume --dir clone").exits(0);
    lab.run("wait lab/b").exits(0);
    lab.worker.finish().exits(1);
    assert!(!is_alive(lab.task_pid("a")));
}

#[test]
fn a_folder_that_is_copied_under_a_running_job_delivers_its_result() {
    let mut lab = Lab::start();
    lab.hold("a");
    lab.worker.signal(Signal::STOP);
    lab.copy("lab", "larger");
    lab.worker.kill();
    lab.worker = lab.spawn("worker run --dir larger");
    eventually("it serves", || lab.worker.stderr().contains("serving"));
    lab.comes_to_run("lab/a");
    lab.release("a");
    lab.has_succeeded_once("a");
}

#[test]
fn a_task_that_a_clone_has_called_interrupted_is_killed_at_the_next_start() {
    // From there, as from another machine, the clone cannot see the task.
    let apart = "unshare --map-root-user --pid --kill-child --mount-proc";
    let tried = std::process::Command::new("sh").args(["-c", &format!("{apart} true")]).status();
    if !tried.unwrap().success() {
        return eprintln!("skipped: this system does not allow user namespaces");
    }
    let mut lab = Lab::start();
    lab.hold("a");
    lab.worker.signal(Signal::STOP);
    lab.copy("lab", "clone");
    lab.worker.kill();
    fs::remove_file(lab.path("clone/run-folder")).unwrap();
    let setup = format!(r#"unset SEALRUN_PARENT_PID; exec {apart} "$0" "$@""#);
    let mut clone = lab.spawn_after(&setup, "worker run --dir clone");
    lab.run("wait lab/a").exits(12);
    clone.kill();
    assert!(is_alive(lab.task_pid("a")));
    lab.start_worker();
    eventually("it is killed", || !is_alive(lab.task_pid("a")));
    eventually("its output is kept", || lab.worker.stderr().contains("sealrun worker kept"));
    assert_eq!(lab.uses("a"), 1);
}

#[test]
fn a_job_whose_program_is_busy_is_not_called_running() {
    let lab = Lab::start();
    lab.write("bin/tool", "#!/bin/sh\necho ran\n");
    let tool = lab.path("bin/tool");
    fs::set_permissions(&tool, fs::Permissions::from_mode(0o755)).unwrap();
    lab.add_tasks(&format!("[tasks.tool]\ncommand = [{tool:?}]\nrequire_key = true"));
    lab.run("worker reload --dir lab").exits(0);
    let writer = File::options().append(true).open(tool).unwrap();
    lab.run("submit lab tool --key K").exits(0);
    eventually("it meets the fault", || lab.worker.stderr().contains("waits to start"));
    let job = lab.run("wait lab/K --wait 1s --json").exits(14).prints("Text file busy").json();
    assert!(job["state"] == "accepted" && job["started"] != true, "{job}");
    eventually("it is tried twice more", || {
        lab.run("status lab/K --json").prints("Text file busy");
        lab.worker.stderr().matches("waits to start").count() > 3
    });
    drop(writer);
    lab.run("wait lab/K").exits(0).prints("ran");
}
