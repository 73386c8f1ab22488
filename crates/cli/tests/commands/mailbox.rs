//! Collecting from the mirrors while the worker is off.

use crate::harness::{Lab, eventually};
use rustix::process::Signal;

/// A worker that is stopped gently deposits what it owes first.
fn switch_off(lab: &mut Lab) {
    lab.worker.signal(Signal::TERM);
    lab.worker.finish().exits(0);
}

#[test]
fn another_machine_collects_by_key_or_id_and_gets_the_same_proof() {
    let mut lab = Lab::start();
    ["by-key", "by-id"].into_iter().for_each(|home| lab.laptop(home));
    let jobs = [("tiny", 3), ("small", 10_000), ("large", 200_000)].map(|(key, lines)| {
        let line = format!("run lab script 'text=echo hi; seq {lines} > out' --key {key} --json");
        let job = lab.run(&line).exits(0).json()["job"].to_string();
        (key, lines, job, lab.run(&format!("proof lab/{key}")).exits(0).json())
    });
    switch_off(&mut lab);
    // This one has never spoken to the worker.
    std::fs::create_dir(lab.path("new")).unwrap();
    lab.copy("owner/identity", "new/identity");
    lab.run_as("new", &format!("init --relay {}", lab.url)).exits(0);
    for (key, lines, job, proof) in jobs {
        let by_key = [("by-key", "lab"), ("new", &lab.address)]
            .map(|(home, worker)| (home, format!("{worker}/{key}")));
        for (home, name) in by_key.into_iter().chain([("by-id", job)]) {
            let run = |line: &str| lab.run_as(home, &line.replace("JOB", &name)).exits(0);
            let status = run("status JOB --json").json();
            assert_eq!(
                [&status["state"], &status["stdout"], &status["key"]],
                ["succeeded", "hi\n", key]
            );
            assert_eq!(run("proof JOB").json(), proof);
            run("wait JOB").prints("hi");
            run(&format!("fetch JOB --out {home}-{key}"));
            assert_eq!(lab.read(&format!("{home}-{key}/out")).lines().count(), lines);
        }
    }
}

#[test]
fn a_job_that_nobody_waited_for_is_collected_from_a_frozen_worker() {
    let lab = Lab::start();
    lab.write("input", "x".repeat(90_000));
    lab.laptop("other");
    let plain = lab.run("submit lab hold name=a").line();
    lab.run("run lab copy input=input --key K").exits(0);
    lab.release("a");
    let mut homes = (0..).map(|number| format!("copy-{number}"));
    // Each try is a fresh machine, which has not heard the outcome from the worker.
    eventually("the outcome is deposited", || {
        let home = homes.next().unwrap();
        lab.copy("owner", &home);
        lab.worker.signal(Signal::CONT);
        std::thread::sleep(std::time::Duration::from_secs(1));
        lab.worker.signal(Signal::STOP);
        lab.run_as(&home, &format!("status {plain} --json")).json()["state"] == "succeeded"
    });
    assert!(lab.run_as("other", "proof lab/K").exits(0).json()["request"].is_string());
}

#[test]
fn the_machine_that_submitted_gets_what_ended_while_it_was_away() {
    let mut lab = Lab::start();
    let job = lab.hold("a");
    let commands = ["status JOB", "wait JOB", "logs JOB", "run lab hold name=a --key a"];
    let homes = ["status", "wait", "logs", "run"].map(|name| format!("for-{name}"));
    homes.iter().for_each(|home| lab.copy("owner", home));
    lab.release("a");
    switch_off(&mut lab);
    for (home, command) in homes.iter().zip(commands) {
        let shown = if command.starts_with("status") { "succeeded" } else { "ended" };
        lab.run_as(home, &command.replace("JOB", &job)).exits(0).prints(shown);
    }
}

#[test]
fn a_batch_finishes_from_the_mirrors() {
    let mut lab = Lab::start();
    let rows = (0..300).map(|row| format!("lab,script,K{row},seq 2000; echo {row}\n"));
    lab.write("sheet.csv", format!("worker,task,key,text\n{}", String::from_iter(rows)));
    lab.laptop("other");
    lab.run("batch sheet.csv --json").exits(0);
    switch_off(&mut lab);
    let rows = lab.run_as("other", "batch sheet.csv --json --wait 60s").exits(0).rows();
    for (row, line) in rows.iter().enumerate() {
        assert!(line["stdout"].as_str().unwrap().ends_with(&format!("\n{row}\n")));
    }
}

#[test]
fn a_request_that_was_signed_before_its_key_was_found_ends_with_that_job() {
    let mut lab = Lab::start();
    lab.laptop("other");
    lab.run_as("other", "tasks lab").exits(0);
    switch_off(&mut lab);
    for asked in ["name=a --key K", "name=other --key L"] {
        lab.run_as("other", &format!("run lab use {asked} --wait 1s")).exits(14);
    }
    // It would hold those requests for the worker.
    lab.relay.kill();
    lab.start_relay();
    lab.start_worker();
    let first = lab.run("run lab use name=a --key K --json").exits(0).rows().remove(0);
    lab.run("run lab use name=b --key L").exits(0);
    switch_off(&mut lab);
    let repeat = lab.run_as("other", "run lab use name=a --key K --json").exits(0).rows().remove(0);
    assert_eq!(repeat["outcome_digest"], first["outcome_digest"]);
    assert_ne!(repeat["request"], first["request"]);
    lab.run_as("other", "run lab use name=other --key L --wait 1s").exits(14);
}

#[test]
fn what_is_not_found_proves_nothing_and_what_was_deleted_is_not_served() {
    let mut lab = Lab::start();
    lab.laptop("other");
    lab.run("run lab use name=a --key K").exits(0);
    switch_off(&mut lab);
    lab.start_worker();
    lab.run("delete lab/K").exits(0);
    lab.worker.kill();
    let asked = ["K", "unused"].map(|key| lab.spawn_as("other", &format!("status lab/{key}")));
    for mut status in asked {
        assert_eq!(status.finish().exits(1).says("not connected").stdout, "");
    }
}

#[test]
fn a_rotation_moves_what_waits_to_the_new_identity() {
    let mut lab = Lab::start();
    ["thief", "other"].into_iter().for_each(|home| lab.laptop(home));
    lab.run("run lab use name=a --key K").exits(0);
    switch_off(&mut lab);
    lab.start_worker();
    lab.run("rotate-key").exits(0);
    switch_off(&mut lab);
    lab.copy("owner/identity", "other/identity");
    lab.run_as("other", "wait lab/K").exits(0).prints("used a");
    assert_eq!(lab.run_as("thief", "wait lab/K").exits(1).stdout, "");
}
