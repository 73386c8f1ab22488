//! Folders that a released version wrote (see `../released/make`) must open, whole.
//!
//! A worker drops nothing before it has run for 7 days, so they last whatever the date.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Process, Scratch, eventually, free_address};

const SAVED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released/e8c15ad.tar.gz");
/// The node's name. It listens elsewhere now.
const SAVED_URL: &str = "ws://127.0.0.1:9499";

#[test]
fn a_released_worker_relay_and_home_carry_on() {
    let (old, _relay, _) = unpack();
    let listed = old.run("jobs --all --json").exits(0).json();
    assert_eq!(facts(&listed), facts(&saved(&old, "jobs.json")));
    let _worker = old.spawn("worker run --dir lab");
    expect_the_same_jobs(&old);
    old.run("run lab script 'text=echo new' --key new").exits(0).prints("new");

    let terms = old.run("relay token list --dir relay --json").json();
    assert_eq!((&terms[0]["name"], &terms[0]["storage"]), (&"ebi".into(), &(1 << 30).into()));
}

#[test]
fn a_released_mirror_rebuilds_its_worker() {
    let (old, _relay, listen) = unpack();
    fs::remove_dir_all(old.path("lab")).unwrap();
    old.run(&format!("worker recover --dir lab {}", old.read("address"))).exits(0);
    redirect(&old, "lab/worker.toml", listen);
    let _worker = old.spawn("worker run --dir lab");
    expect_the_same_jobs(&old);
}

fn unpack() -> (Scratch, Process, SocketAddr) {
    let old = Scratch::new();
    let unpacked = Command::new("tar").args(["-xmzf", SAVED]).current_dir(old.path("")).status();
    assert!(unpacked.unwrap().success());
    let listen = free_address();
    for file in ["lab/worker.toml", "owner/relays.json"] {
        redirect(&old, file, listen);
    }
    let relay = old.spawn(&format!("relay --listen {listen} --advertise {SAVED_URL} --dir relay"));
    eventually("the mirror opens", || relay.stderr().contains("the mirror is open"));
    (old, relay, listen)
}

fn redirect(old: &Scratch, file: &str, to: SocketAddr) {
    old.write(file, old.read(file).replace(SAVED_URL, &format!("ws://{to}")));
}

/// Asks from a home with no history, so that every answer is the worker's.
fn expect_the_same_jobs(old: &Scratch) {
    fs::create_dir(old.path("laptop")).unwrap();
    for file in ["identity", "relays.json"] {
        old.copy(&format!("owner/{file}"), &format!("laptop/{file}"));
    }
    let ask = |line: &str| old.run_as("laptop", line);
    ask(&format!("add lab {}", old.read("address"))).exits(0);
    for job in saved(old, "jobs.json").as_array().unwrap() {
        let key = job["key"].as_str().unwrap();
        let now = ask(&format!("wait lab/{key} --json")).json();
        assert_eq!(now["job"], job["job"]);
        match key {
            "running" => assert_eq!(now["state"], "interrupted"),
            // A new epoch would have interrupted it.
            "queued" => assert_eq!(now["stdout"], "waited\n"),
            _ => assert_eq!(now["outcome_digest"], job["outcome_digest"], "{key}"),
        }
    }
    ask("fetch lab/large --out result").exits(0);
    assert_eq!(fs::read(old.path("result/large")).unwrap().len(), 100_000);
    ask("run lab script text=true --key small").exits(16);
    assert_eq!(old.run("worker users --dir lab --json").json(), saved(old, "users.json"));
}

fn saved(old: &Scratch, name: &str) -> Value {
    old.read(name).parse().unwrap()
}

/// What does not change with the date.
fn facts(jobs: &Value) -> Vec<[&Value; 7]> {
    let names = ["job", "key", "params", "state", "stdout", "receipt_digest", "outcome_digest"];
    jobs.as_array().unwrap().iter().map(|job| names.map(|name| &job[name])).collect()
}
