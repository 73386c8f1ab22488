//! One run for each reagent in the whole fleet.

use serde_json::json;

use super::fleet;
use crate::harness::{Lab, Process, eventually};

/// With a task `reagent`, the coordinator `hub`, the workers `seq1` and `seq2`, and a colleague `bob`.
fn two_sequencers() -> (Lab, [Process; 3]) {
    let lab = fleet();
    lab.add_tasks(&format!(
        r#"[tasks.reagent]
command = ["sh", "-c", 'echo >> "{}/$0.used"', "{{name}}"]
params.name = {{ type = "string" }}
params.sheet = {{ type = "file", optional = true }}
require_key = true
"#,
        lab.path("").display()
    ));
    let workers = ["hub", "seq1", "seq2"].map(|name| lab.enrol(name));
    lab.admit("bob", "");
    lab.change("owner", "status");
    (lab, workers)
}

#[test]
fn a_key_is_spent_for_every_worker_in_any_spelling_while_the_first_is_off() {
    let (mut lab, [_hub, mut first, _second]) = two_sequencers();
    lab.write("large", vec![7; 300_000]);
    lab.run("run seq1 reagent name=a sheet=large --key FC1").exits(0);
    first.kill();
    lab.relay.kill();
    lab.start_relay();
    for key in ["FC1", "fc1.0"] {
        let line = format!("run seq2 reagent name=a sheet=large --key {key} --json");
        let job = lab.run_as("bob", &line).exits(16).json();
        assert_eq!([&job["state"], &job["claimed_by"]], ["conflict", "seq1"]);
    }
    let cancel = lab.run_as("bob", "cancel seq2/FC1").exits(16).says("seq1");
    assert!(!cancel.stderr.contains("never will"));
    lab.run_as("bob", "run seq2 use name=analysis --key FC1").exits(0);
    assert_eq!(lab.uses("a"), 1);
}

#[test]
fn a_key_that_has_lost_its_zeros_runs_on_no_other_worker() {
    let (lab, _workers) = two_sequencers();
    for (first, second) in [("007123", "7123"), ("1.1", "1.10")] {
        lab.run(&format!("run seq1 reagent name={first} --key {first}")).exits(0);
        lab.run_as("bob", &format!("run seq2 reagent name={first} --key {second}")).exits(16);
        assert_eq!(lab.uses(first), 1);
    }
}

#[test]
fn of_two_sheets_that_race_one_runs_each_key() {
    let (lab, _workers) = two_sequencers();
    let rows = String::from_iter((0..300).map(|row| format!("FC{row},r{row}\n")));
    lab.write("sheet.csv", format!("key,name\n{rows}"));
    let batches = [("owner", "seq1"), ("bob", "seq2")].map(|(home, worker)| {
        lab.spawn_as(home, &format!("batch sheet.csv --worker {worker} --task reagent"))
    });
    let [first, second] = batches.map(|mut batch| batch.finish().rows());
    for row in 0..300 {
        let mut states = [&first, &second].map(|rows| rows[row]["state"].as_str().unwrap());
        states.sort_unstable();
        assert_eq!((states, lab.uses(&format!("r{row}"))), (["conflict", "succeeded"], 1));
    }
}

#[test]
fn a_key_that_never_started_can_go_to_another_worker_at_once() {
    let (lab, [_hub, mut first, _second]) = two_sequencers();
    lab.run("worker pause --dir seq1").exits(0);
    lab.run("submit seq1 reagent name=a --key FC1").exits(0);
    lab.run_as("bob", "run seq2 reagent name=a --key FC1").exits(16).says("seq1");
    lab.run("cancel seq1/FC2").exits(11).says("never will on seq1");
    lab.run("cancel seq1/FC1").exits(11).says("never will on seq1");
    first.kill();
    lab.run_as("bob", "run seq2 reagent name=a --key FC1").exits(0);
    lab.run("run seq2 reagent name=b --key FC2").exits(0);
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 1]);
}

#[test]
fn an_administrator_frees_the_key_of_a_worker_that_is_gone() {
    let (lab, [_hub, mut first, _second]) = two_sequencers();
    lab.run("run seq1 reagent name=earlier --key FC0").exits(0);
    lab.run("worker pause --dir seq1").exits(0);
    lab.run("submit seq1 reagent name=a --key FC1").exits(0);
    lab.run("fleet free FC1").exits(1).says("is running");
    first.kill();
    lab.run("fleet free FC1 FC2").exits(1).says("no worker has the key \"FC2\"");
    lab.run_as("bob", "fleet free FC1").exits(1).says("not an administrator");
    lab.run_as("bob", "run seq2 reagent name=a --key FC1").exits(16);
    let freed = lab.run("fleet free fc1 --json").exits(0).says("has not started on seq1").json();
    assert_eq!(freed["freed"], json!([{ "key": "fc1", "worker": "seq1", "may_have_run": false }]));
    lab.run("fleet free FC0").exits(0).says("may have run on seq1");
    lab.run_as("bob", "run seq2 reagent name=a --key FC1").exits(0);

    let _first = lab.run_worker("seq1");
    lab.run("worker resume --dir seq1").exits(0);
    assert!(!lab.run("wait seq1/FC1").exits(10).says("freed").stderr.contains("never will"));
    assert_eq!(lab.uses("a"), 1);
}

#[test]
fn keys_from_before_the_fleet_count_once_they_are_uploaded() {
    let (mut lab, _workers) = two_sequencers();
    lab.run("worker reload --dir lab").exits(0);
    lab.run("run lab reagent name=a --key FC1").exits(0);
    lab.run("cancel lab/FC2").exits(11);
    lab.run("worker pause --dir lab").exits(0);
    lab.run("submit lab reagent name=c --key FC3").exits(0);
    lab.run_as("bob", "run seq1 reagent name=c --key FC3").exits(0);
    lab.worker.kill();
    let ticket = lab.run("fleet enrol old").line();
    lab.run(&format!("worker init --dir lab --fleet {ticket}")).exits(0);
    let lacking = |lab: &Lab| lab.run("fleet status --json").json()["keys_not_uploaded"].clone();
    eventually("only that one is named", || lacking(&lab) == json!(["old"]));
    lab.run("fleet status").says("lacks the spent keys of old");

    lab.start_worker();
    lab.run("worker resume --dir lab").exits(0);
    lab.run("wait lab/FC3").exits(10).says("seq1 has its key");
    eventually("it has uploaded them", || lacking(&lab) == json!([]));
    lab.worker.kill();
    assert_eq!(lacking(&lab), json!([]));
    lab.run_as("bob", "run seq2 reagent name=a --key FC1").exits(16).says("worker old");
    lab.run_as("bob", "run seq2 reagent name=b --key FC2").exits(0);
    assert_eq!(["a", "b", "c"].map(|name| lab.uses(name)), [1; 3]);
}

#[test]
fn a_job_that_is_out_of_the_queue_when_its_task_gains_require_key_meets_its_rival() {
    let (lab, [_hub, _first, mut second]) = two_sequencers();
    lab.run_as("bob", "run seq1 reagent name=a --key FC1").exits(0);
    lab.run("submit seq1 hold name=source --key S").exits(0);
    lab.run("submit seq2 copy input=sealrun://seq1/S/part --key FC1").exits(0);
    let marked = lab.read("tasks.toml").replace("[tasks.copy]", "[tasks.copy]\nrequire_key = true");
    lab.write("tasks.toml", marked);
    for worker in ["hub", "seq1", "seq2"] {
        lab.run(&format!("worker reload --dir {worker}")).exits(0);
    }
    second.kill();
    let _second = lab.run_worker("seq2");
    lab.release("source");
    let job = lab.run("wait seq2/FC1 --json").exits(10).json();
    assert_eq!([&job["started"], &job["key_scope"]], [&json!(false), &json!("user")]);
}
