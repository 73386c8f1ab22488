//! A home whose outbox another process holds, as one does that was suspended in mid-write.

use std::fs::File;

use rustix::process::Signal;

use crate::harness::{Lab, eventually};

/// Holds the outbox until it is unlocked.
fn lock(lab: &Lab) -> File {
    let file = File::open(lab.path("owner/outbox/.lock")).unwrap();
    file.lock().unwrap();
    file
}

#[test]
fn wait_limits_the_wait_for_a_locked_home() {
    let lab = Lab::start();
    lab.hold("early");
    lab.write("sheet.csv", "worker,task,key,name\nlab,use,late,late\n");
    let held = lock(&lab);
    let commands = [
        "run lab use name=late",
        "submit lab use name=late --key late",
        "batch sheet.csv",
        "wait lab/early",
        "fetch lab/early --out out",
        "cancel lab/early",
        "resume",
    ];
    for mut command in commands.map(|line| lab.spawn(&format!("{line} --wait 1s --json"))) {
        let ran = command.finish().exits(1).says("has not started or cancelled any job");
        assert_eq!(ran.json()["error"]["code"], "home_locked");
    }
    held.unlock().unwrap();
    lab.release("early");
    lab.run("wait lab/early").exits(0);
    assert_eq!(lab.run("jobs --json").json().as_array().unwrap().len(), 1);
    assert_eq!(lab.uses("late"), 0);
}

#[test]
fn a_lock_that_is_taken_after_the_request_was_sent_does_not_hold_the_command() {
    let lab = Lab::start();
    let mut limited = lab.spawn("run lab hold name=a --wait 10s");
    let mut interrupted = lab.spawn("run lab hold name=b");
    eventually("both start", || lab.uses("a") + lab.uses("b") == 2);
    let _held = lock(&lab);
    interrupted.signal(Signal::INT);
    for command in [&mut limited, &mut interrupted] {
        assert!(!command.finish().exits(14).stderr.contains("has not started or cancelled"));
    }
}

#[test]
fn without_a_limit_a_command_says_why_it_waits_and_goes_on() {
    let lab = Lab::start();
    let held = lock(&lab);
    let mut command = lab.spawn("run lab use name=a");
    eventually("it says why", || command.stderr().contains("waiting for another process"));
    held.unlock().unwrap();
    command.finish().exits(0);
    assert_eq!(lab.uses("a"), 1);
}

#[test]
fn wait_limits_a_fleet_command_too() {
    let lab = Lab::start();
    lab.run("fleet init core").exits(0);
    for path in ["owner", "owner/outbox/.lock"] {
        let held = File::open(lab.path(path)).unwrap();
        held.lock().unwrap();
        let ran = lab.run("fleet allow @all --wait 1s --json").exits(1);
        assert_eq!(ran.json()["error"]["code"], "home_locked");
        held.unlock().unwrap();
    }
}

#[test]
fn questions_are_answered_while_the_home_is_locked() {
    let mut lab = Lab::start();
    lab.run("run lab use name=a --key A").exits(0);
    lab.hold("b");
    let _held = lock(&lab);
    lab.release("b");
    eventually("it has ended", || lab.run("status lab/b --json").json()["state"] == "succeeded");
    lab.relay.kill();
    assert_eq!(lab.run("status lab/A --json").exits(0).json()["state"], "succeeded");
    assert_eq!(lab.run("jobs --json").json().as_array().unwrap().len(), 2);
}
