//! Faults that have made other systems repeat or lose work.

use rustix::process::{Resource, Rlimit, Signal};

use crate::harness::{Lab, eventually, is_alive};

mod log;
mod restarts;

impl Lab {
    /// As the end of its machine would, but for what tasks have detached.
    fn kill_worker_and_shims(&mut self) {
        self.worker.signal(Signal::STOP);
        for thread in std::fs::read_dir(format!("/proc/{}/task", self.worker.pid())).unwrap() {
            let children = std::fs::read_to_string(thread.unwrap().path().join("children"));
            for shim in children.unwrap_or_default().split_whitespace() {
                let pid = rustix::process::Pid::from_raw(shim.parse().unwrap());
                rustix::process::kill_process(pid.unwrap(), Signal::KILL).unwrap();
            }
        }
        self.worker.kill();
    }
}

#[test]
fn a_lost_receipt_is_not_a_failure_and_a_fresh_home_finds_the_job() {
    let lab = Lab::start();
    lab.laptop("laptop");
    // The request waits in the frozen worker's socket, and its answers come when nobody listens.
    lab.worker.signal(Signal::STOP);
    let job = lab.run("run lab use name=a --key K --wait 3s --json").exits(14).json();
    assert_eq!((job["state"].as_str(), job["started"].is_null()), (Some("pending"), true));
    lab.worker.signal(Signal::CONT);

    let there = lab.run_as("laptop", "run lab use name=a --key K --json").exits(0).json();
    let here = lab.run("run lab use name=a --key K --json").exits(0).json();
    assert_eq!(here["outcome_digest"], there["outcome_digest"]);
    lab.laptop("third");
    lab.run_as("third", "run lab use name=b --key K").exits(16);
    lab.run_as("third", "wait lab/K").exits(0).prints("used a");
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 0]);
}

#[test]
fn a_cancel_that_comes_first_survives_a_restart() {
    let mut lab = Lab::start();
    lab.laptop("laptop");
    assert_eq!(lab.run("cancel lab/K --json").exits(11).json()["started"], false);
    lab.worker.kill();
    lab.start_worker();
    lab.run_as("laptop", "run lab use name=a --key K").exits(11).says("did not, and cannot");
    assert_eq!(lab.uses("a"), 0);
}

#[test]
fn a_cancel_made_while_the_worker_is_away_is_not_lost() {
    let mut lab = Lab::start();
    lab.worker.kill();
    lab.run("submit lab hold name=a --key K --wait 200ms").exits(14).says("may be accepted until");
    lab.run("cancel lab/K --wait 200ms").exits(14).says("not confirmed");
    lab.start_worker();
    // The relay may deliver the request first. Either way the outcome tells the truth.
    let job = lab.run("wait lab/K --json").exits(11).json();
    assert!(lab.uses("a") <= usize::from(job["started"] != false), "{job}");
}

#[test]
fn no_descendant_outlives_the_outcome() {
    let mut lab = Lab::start();
    for (key, code) in [("cancelled", 11), ("crashed", 12)] {
        let pid = lab.path(key);
        let orphan =
            format!("trap \"\" TERM; echo $$ > {}; while :; do sleep 1; done", pid.display());
        lab.write("orphan.sh", orphan);
        let script = format!("setsid sh {} & sleep 600", lab.path("orphan.sh").display());
        lab.run(&format!("submit lab script 'text={script}' --key {key}")).exits(0);
        eventually("the orphan runs", || lab.read(key).ends_with('\n'));
        if code == 11 {
            lab.run(&format!("cancel lab/{key}")).exits(11);
        } else {
            lab.kill_worker_and_shims();
            lab.start_worker();
        }
        lab.run(&format!("wait lab/{key}")).exits(code);
        assert!(!is_alive(lab.read(key).trim()));
    }
}

#[test]
fn a_job_whose_machine_died_is_interrupted_and_never_rerun() {
    let mut lab = Lab::start();
    lab.hold("a");
    lab.kill_worker_and_shims();
    lab.run("status lab/a").exits(0).prints("worker last seen");
    lab.start_worker();
    lab.run("run lab hold name=a --key a --out left").exits(12).says("never rerun");
    assert_eq!((lab.read("left/part").as_str(), lab.uses("a")), ("part\n", 1));
}

#[test]
fn a_task_killed_from_outside_has_failed() {
    let lab = Lab::start();
    lab.hold("a");
    let task = rustix::process::Pid::from_raw(lab.read("a.used").trim().parse().unwrap());
    rustix::process::kill_process(task.unwrap(), Signal::KILL).unwrap();
    lab.run("wait lab/a").exits(10).says("signal");
}

#[test]
fn a_clone_catches_up_and_fences_the_original() {
    let mut lab = Lab::start();
    lab.laptop("laptop");
    lab.worker.signal(Signal::STOP);
    lab.copy("lab", "clone");
    lab.worker.signal(Signal::CONT);
    let first = lab.run("run lab use name=a --key K --json").exits(0).json();

    let mut clone = lab.spawn("worker run --dir clone");
    lab.worker.finish().exits(1).says("sealrun worker release");
    let again = lab.run_as("laptop", "run lab use name=a --key K --json").exits(0).json();
    assert_eq!(again["outcome_digest"], first["outcome_digest"]);
    lab.run("run lab use name=b --key B").exits(0);
    clone.kill();

    lab.run("worker run --dir lab").exits(1).says("sealrun worker release");
    lab.run("worker release --dir lab").exits(0);
    lab.start_worker();
    lab.run_as("laptop", "run lab use name=b --key B").exits(0);
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 1]);
}

#[test]
fn a_request_made_during_an_outage_runs_when_the_relay_is_back() {
    let mut lab = Lab::start();
    lab.relay.kill();
    lab.run("doctor").exits(1).prints("cannot connect");
    let mut run = lab.spawn("run lab use name=a");
    eventually("it says why it waits", || run.stderr().contains("relay"));
    lab.start_relay();
    run.finish().exits(0).prints("used a");
    assert_eq!(lab.uses("a"), 1);
}

/// Root is exempt from the limit on processes, so it is room for their stacks that threads lack.
#[test]
fn a_worker_that_can_start_no_more_threads_goes_on() {
    const STACK_BYTES: u64 = 1 << 30;
    let mut lab = Lab::start();
    lab.worker.kill();
    let stack = STACK_BYTES.to_string();
    lab.worker = lab.spawn_with("owner", "worker run --dir lab", &[("RUST_MIN_STACK", &stack)]);
    let folder = lab.path("lab.jobs/jobs").join(lab.hold("a"));
    let status = std::fs::read_to_string(format!("/proc/{}/status", lab.worker.pid())).unwrap();
    let used = status.split_whitespace().skip_while(|word| *word != "VmSize:").nth(1).unwrap();
    let current = Some(used.parse::<u64>().unwrap() * 1024 + STACK_BYTES / 2);
    let ample = rustix::process::getrlimit(Resource::As);
    let limit = |to| rustix::process::prlimit(Some(lab.worker.pid()), Resource::As, to).unwrap();
    limit(Rlimit { current, ..ample });

    lab.run("run lab use name=b").exits(0);
    lab.release("a");
    // Its files may have to wait for a thread.
    let code = lab.run("wait lab/a --wait 1s").code;
    assert!(matches!(code, Some(0 | 14)), "{code:?}");
    limit(ample);
    lab.run("wait lab/a --wait 60s --out result").exits(0);
    eventually("its folder goes", || !folder.exists());
    assert_eq!((lab.read("result/part").as_str(), lab.uses("a")), ("part\n", 1));
    assert!(!lab.worker.stderr().contains("panicked"));
}

#[test]
fn a_client_that_can_start_no_thread_does_its_work_without() {
    let lab = Lab::start();
    let no_room_for_a_stack = "export RUST_MIN_STACK=1073741824 && ulimit -S -v 1000000";
    let mut run = lab.spawn_after(no_room_for_a_stack, "run lab use name=a");
    run.finish().exits(0).prints("used a");
}
