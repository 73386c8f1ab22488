//! What a release ran is not run again, and what it left is answered.

use std::time::SystemTime;

use serde_json::json;

use super::{FORMAT_5, V0_4, V0_5, V0_6, jobs, outcome_digests, start_fleet, start_relay, unpack};
use crate::harness::{Scratch, eventually};

#[test]
fn its_sheets_are_resumed_with_or_without_keys() {
    [V0_4, FORMAT_5, V0_5, V0_6].into_iter().for_each(resume_sheets);
}

fn resume_sheets(release: &str) {
    let (old, listen) = unpack(release);
    let (_relay, _worker) = (start_relay(&old, listen), old.spawn("worker run --dir pcr"));
    for sheet in ["keyed", "keyless"] {
        let again = old.run_as("sam", &format!("batch {sheet}.csv --worker pcr --task script"));
        assert_eq!(
            outcome_digests(&again.exits(0).stdout),
            outcome_digests(&old.read(&format!("{sheet}.jsonl")))
        );
    }
}

#[test]
fn its_left_requests_and_cancel_are_answered() {
    in_each_fleet(expect_answers);
}

fn expect_answers(old: &Scratch) {
    for (left, state) in jobs(&old.read("left.jsonl")).zip(["succeeded", "succeeded", "cancelled"])
    {
        let until = humantime::parse_rfc3339(left["may_start_until"].as_str().unwrap()).unwrap();
        let id = left["job"].as_str().unwrap();
        let job = old.run_as("sam", &format!("wait {id} --json")).json();
        assert_eq!(job["state"], if SystemTime::now() < until { state } else { "refused" });
    }
}

#[test]
fn its_fleets_keys_stay_spent() {
    in_each_fleet(expect_spent_keys);
}

fn expect_spent_keys(old: &Scratch) {
    for (worker, key) in [("pcr", "FC1"), ("seq", "FC2"), ("pcr", "FC3"), ("seq", "FC3")] {
        old.run_as("admin", &format!("run {worker} reagent --key {key}")).exits(16);
    }
    old.run_as("admin", "run pcr reagent --key FC5").exits(0);
    old.run(&format!("verify proofs/FC2 --worker {}", old.read("pcr-address"))).exits(0);
}

#[test]
fn so_do_those_of_a_worker_that_stays_off() {
    let (old, listen) = unpack(V0_4);
    let (_relay, _worker) = (start_relay(&old, listen), old.spawn("worker run --dir pcr"));
    let new_key = old.spawn_as("sam", "run pcr reagent --key FC5");
    let waits_for = |what: &str| eventually(what, || new_key.stderr().contains(what));
    waits_for("sealrun fleet coordinator WORKER");
    name_the_coordinator(&old, "pcr");
    waits_for("lacks the spent keys of seq");
    assert_eq!(old.run_as("admin", "fleet coordinator --json").json()["awaited"], json!(["seq"]));

    old.run_as("admin", "fleet coordinator --without seq --wait 80s").exits(0);
    old.run_as("sam", "wait pcr/FC5").exits(0);
    for key in ["FC1", "fc3.0"] {
        old.run_as("admin", &format!("run pcr reagent --key {key}")).exits(16).says("worker seq");
    }
    old.run_as("eve", &format!("add pcr {}", old.read("pcr-address")));
    assert_eq!(old.run_as("eve", "tasks pcr --json").json(), json!([]));
}

fn in_each_fleet(check: fn(&Scratch)) {
    for release in [V0_4, FORMAT_5, V0_5, V0_6] {
        let (old, listen) = unpack(release);
        let _relay = start_relay(&old, listen);
        let _workers = start_fleet(&old);
        if release == V0_4 {
            name_the_coordinator(&old, "seq");
        }
        check(&old);
    }
}

fn name_the_coordinator(old: &Scratch, worker: &str) {
    old.run_as("admin", &format!("fleet status {worker} --wait 80s")).exits(0);
    old.run_as("admin", &format!("fleet coordinator {worker}")).exits(0);
    old.run_as("deputy", "fleet status").exits(0);
}
