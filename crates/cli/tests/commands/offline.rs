//! With the worker out of reach, what is saved must not pass for the whole answer.

use std::time::Duration;

use rustix::process::Signal;
use sealrun_client::{Client, JobState, Spec};

use crate::harness::Lab;

#[test]
fn a_refusal_does_not_answer_for_a_key_that_another_machine_may_have_used() {
    let mut lab = Lab::start();
    lab.laptop("other");
    let refused = lab.run("run lab use name=a code=99 --key K --json").exits(13).json();
    lab.run("status lab/K").exits(13).prints("says nothing of other requests");
    lab.run_as("other", "run lab use name=a --key K").exits(0);
    lab.relay.kill();
    assert_eq!(lab.run("status lab/K").exits(1).says("no answer").stdout, "");
    lab.run(&format!("status {}", refused["job"])).exits(13);
    lab.start_relay();
    lab.run("wait lab/K").exits(0).prints("used a");
}

#[test]
fn a_refusal_does_not_answer_for_a_key_that_an_open_request_may_take() {
    let mut lab = Lab::start();
    lab.relay.kill();
    lab.run("submit lab use name=a --key K --wait 1ms").exits(14);
    lab.start_relay();
    lab.run("run lab use name=a code=99 --key K").exits(13);
    lab.relay.kill();
    lab.run("status lab/K").exits(0).prints("maybe");
}

#[test]
fn a_proof_with_no_outcome_says_so() {
    let mut lab = Lab::start();
    lab.hold("a");
    lab.relay.kill();
    lab.release("a");
    assert!(lab.run("proof lab/a").exits(0).says("holds no outcome").json()["outcome"].is_null());
    lab.start_relay();
    lab.run("wait lab/a").exits(0);
    assert_eq!(lab.run("proof lab/a").exits(0).stderr, "");
}

#[test]
fn status_says_when_it_cannot_list_a_large_result() {
    let mut lab = Lab::start();
    // It prints more than an outcome quotes.
    lab.run("run lab script 'text=seq 12000; seq 200000 > big' --key K").exits(0);
    lab.relay.kill();
    lab.run("status lab/K --json").exits(0).says("text and file names are left out");
    assert_eq!(lab.run("proof lab/K").exits(0).stderr, "");
}

#[test]
fn a_download_that_never_moves_ends_with_the_wait() {
    let mut lab = Lab::start();
    lab.run("run lab script 'text=seq 200000 > big' --key K").exits(0);
    let job = lab.run("status lab/K --json").json()["job"].as_str().unwrap().to_owned();
    lab.relay.kill();
    lab.run("fetch lab/K --out out --wait 1s").exits(1).says(&job[..12]);
    let stalled = lab.run(&format!("fetch {job} --out out --wait 1s --json")).exits(1);
    assert!(!stalled.stderr.contains("trying on"), "{stalled:#?}");
    assert_eq!(stalled.json()["error"]["code"], "stalled");
    lab.start_relay();
    assert_eq!(lab.run("fetch lab/K --out out --json").exits(0).json()["files"][0], "big");
}

#[test]
fn a_grant_that_has_changed_since_the_saved_card_changes_no_answer() {
    let lab = Lab::start();
    let bob = lab.run_as("bob", &format!("init --relay {}", lab.url)).line();
    let allow = format!("worker allow --dir lab bob {bob}");
    lab.run(&allow).exits(0);
    lab.add_from_afar("bob");
    lab.run("worker revoke --dir lab bob").exits(0);
    lab.run(&allow).exits(0);
    lab.run_as("bob", "run lab use name=a --key A").exits(0);
    lab.add_from_afar("bob");
    lab.run("worker revoke --dir lab bob").exits(0);
    let stopped = lab.run_as("bob", "run lab use name=b --key B --json").exits(1).json();
    assert_eq!(stopped["error"]["code"], "not_allowed");
    assert_eq!(lab.run_as("bob", "jobs --json").json().as_array().unwrap().len(), 1);
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 0]);
}

#[test]
fn a_sheet_with_a_new_task_waits_for_a_worker_that_is_starting() {
    let mut lab = Lab::start();
    lab.worker.kill();
    lab.add_tasks("[tasks.new]\ncommand = [\"true\"]\n");
    lab.write("sheet.csv", "worker,task\nlab,new\n");
    let mut batch = lab.spawn("batch sheet.csv");
    lab.start_worker();
    batch.finish().exits(0);
}

#[test]
fn a_client_that_stays_open_signs_each_request_under_a_fresh_card() {
    let lab = Lab::start();
    let task = "[tasks.show]\ncommand = ['cat', '{input}']\nparams.input = { type = 'string' }\n";
    lab.add_tasks(task);
    lab.write("sample", "ACGT");
    lab.run("worker reload --dir lab").exits(0);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = runtime.block_on(Client::open(&lab.path("owner"))).unwrap();
    let run = |key| {
        let spec = Spec { dir: Some(lab.path("")), ..Spec::new("lab", "show") };
        let id = runtime.block_on(client.submit(spec.param("input", "sample").key(key)));
        runtime.block_on(client.wait(id.unwrap())).unwrap()
    };
    assert_eq!(run("A").state, JobState::Failed, "the worker has no file of that name");
    let settings = lab.read("lab/worker.toml").replace(task, &task.replace("string", "file"));
    lab.write("lab/worker.toml", settings);
    lab.run("worker reload --dir lab").exits(0);
    assert_eq!(run("B").stdout.as_deref(), Some("ACGT"));
}

const SHOW: &str = "[tasks.show]\ncommand = ['cat', '{input}']\nparams.input = { type = 'file' }\n";

#[test]
fn a_slow_worker_is_waited_for_rather_than_sent_a_file_as_text() {
    for saved in ["", &SHOW.replace("file", "string")] {
        let lab = Lab::start();
        let settings = lab.read("lab/worker.toml");
        lab.add_tasks(saved);
        lab.run("worker reload --dir lab").exits(0);
        lab.run("tasks lab").exits(0);
        lab.write("lab/worker.toml", settings + SHOW);
        lab.run("worker reload --dir lab").exits(0);
        lab.write("sample", "ACGT");
        lab.worker.signal(Signal::STOP);
        let mut run = lab.spawn("run lab show input=sample --key K");
        // Longer than a question waits, and well within a submission's patience.
        std::thread::sleep(Duration::from_secs(5));
        lab.worker.signal(Signal::CONT);
        run.finish().exits(0).prints("ACGT");
    }
}

#[test]
fn no_request_is_made_for_a_task_that_an_absent_worker_has_never_described() {
    let mut lab = Lab::start();
    lab.worker.kill();
    lab.add_tasks(SHOW);
    lab.write("sample", "ACGT");
    let stopped = lab.run("submit lab show input=sample --key K --wait 3s --json").exits(1);
    assert_eq!(stopped.json()["error"]["code"], "unreachable");
    assert!(lab.run("jobs --json").json().as_array().unwrap().is_empty());
    lab.start_worker();
    lab.run("run lab show input=sample --key K").exits(0).prints("ACGT");
}
