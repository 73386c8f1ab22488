//! Leaving jobs on the mirrors of a worker that is off.

use crate::harness::{Lab, eventually};
use rustix::process::Signal;
use serde_json::{Value, json};

fn switch_off(lab: &mut Lab) {
    lab.worker.signal(Signal::TERM);
    lab.worker.finish().exits(0);
}

fn is_left(job: &Value) -> bool {
    job["state"] == "pending" && job["left_until"].is_string() && job["receipt_digest"].is_null()
}

/// Files of left inputs on the relay. Their folders are named for addresses that begin with zeros.
fn left_inputs(lab: &Lab) -> usize {
    let folders = std::fs::read_dir(lab.path("relay/mirror/blobs")).unwrap().map(Result::unwrap);
    let trays = folders.filter(|it| it.file_name().to_string_lossy().starts_with("sr1qqqqqqqq"));
    trays.map(|tray| std::fs::read_dir(tray.path()).unwrap().count()).sum()
}

#[test]
fn a_left_job_is_pending_until_the_worker_returns_and_then_needs_no_client() {
    let mut lab = Lab::start();
    switch_off(&mut lab);
    lab.write("small", "s");
    lab.write("large", "l".repeat(6_000_000));
    for name in ["small", "large"] {
        let line = format!("submit lab copy input={name} --key {name} --leave --json");
        assert!(is_left(&lab.run(&line).exits(0).says("not accepted yet").json()));
    }
    let plain = lab.run("submit lab use name=a --leave").line();
    assert!(is_left(&lab.run(&format!("status {plain} --json")).exits(0).json()));
    lab.run("status lab/large").prints("on its mirrors until");
    let listed = lab.run("jobs").prints("left on its mirrors until");
    assert!(!listed.stderr.contains("unsent"), "{listed:?}");
    assert_eq!(left_inputs(&lab), 1);

    lab.relay.kill();
    lab.start_relay();
    lab.start_worker();
    eventually("the jobs run, and their room is freed", || {
        lab.uses("a") == 1 && left_inputs(&lab) == 0
    });
    eventually("they end", || {
        let status = lab.run("worker status --dir lab --json").json();
        ["queued", "running", "storing"].map(|it| &status[it]) == [0; 3]
    });
    // This home has never had more than a card from the worker, and still gets the deposits.
    switch_off(&mut lab);
    for name in ["small", "large"] {
        lab.run(&format!("fetch lab/{name} --out out-{name}")).exits(0);
        assert_eq!(lab.read(&format!("out-{name}/copy")), lab.read(name));
    }
    lab.run(&format!("wait {plain}")).exits(0).prints("used a");
    assert_eq!(lab.uses("a"), 1);
}

#[test]
fn a_worker_that_is_on_gives_its_receipt_and_a_frozen_one_does_not() {
    let lab = Lab::start();
    let job = lab.run("submit lab hold name=a --leave --json").exits(0).json();
    assert!(job["receipt_digest"].is_string() && job["left_until"].is_null(), "{job}");
    lab.release("a");
    lab.worker.signal(Signal::STOP);
    assert!(is_left(&lab.run("submit lab use name=b --key B --leave --json").exits(0).json()));
    lab.worker.signal(Signal::CONT);
    lab.run("wait lab/B").exits(0);
    assert_eq!(lab.uses("b"), 1);
}

#[test]
fn a_left_cancel_comes_before_any_start() {
    let mut lab = Lab::start();
    lab.laptop("other");
    lab.run("worker pause --dir lab").exits(0);
    let queued = lab.run("submit lab use name=queued").line();
    switch_off(&mut lab);
    let by_id = lab.run("submit lab use name=id --leave").line();
    for name in ["key", "kept"] {
        lab.run(&format!("submit lab use name={name} --key {name} --leave")).exits(0);
    }
    let cancels = [
        ("owner", format!("{queued} --leave")),
        ("owner", by_id.clone()),
        ("other", "lab/key --leave".into()),
    ];
    for (home, job) in cancels {
        let job = lab.run_as(home, &format!("cancel {job} --json")).exits(14).json();
        assert_eq!([&job["cancel_left"], &job["started"]], [&json!(true), &Value::Null]);
    }
    lab.start_worker();
    eventually("it is resumed", || lab.run("worker resume --dir lab").code == Some(0));
    eventually("the other job runs", || lab.uses("kept") == 1);
    for job in [&queued, &by_id, "lab/key"] {
        assert_eq!(lab.run(&format!("status {job} --json")).exits(11).json()["started"], false);
    }
    assert_eq!(["queued", "id", "key"].map(|name| lab.uses(name)), [0; 3]);
}

#[test]
fn a_sheet_is_left_and_the_same_sheet_collects_it() {
    let mut lab = Lab::start();
    switch_off(&mut lab);
    let mut sheet = String::from("worker,task,name,input\n");
    for row in 0..40 {
        lab.write(&format!("in{row}"), row.to_string().repeat([10, 50_000, 200_000][row % 3]));
        sheet += &format!("lab,use,r{row},\nlab,copy,,in{row}\n");
    }
    lab.write("sheet.csv", sheet);
    let left = lab.run("batch sheet.csv --leave").exits(0).says("80 left").rows();
    assert!(left.iter().all(is_left));
    let jobs = |rows: &[Value]| Vec::from_iter(rows.iter().map(|row| row["job"].clone()));
    assert_eq!(jobs(&lab.run("batch sheet.csv --leave").exits(0).rows()), jobs(&left));
    lab.start_worker();
    eventually("all of it is taken", || lab.uses("r39") == 1 && left_inputs(&lab) == 0);
    assert_eq!(jobs(&lab.run("batch sheet.csv").exits(0).rows()), jobs(&left));
    assert!((0..40).all(|row| lab.uses(&format!("r{row}")) == 1));
}

#[test]
fn a_request_that_found_the_worker_off_is_left_for_a_week_under_its_key() {
    let mut lab = Lab::start();
    switch_off(&mut lab);
    let first = lab.run("run lab use name=a --key K --wait 1s --json").exits(14).json();
    let left = lab.run("submit lab use name=a --key K --leave --json").exits(0).json();
    let time = |job: &Value, name| humantime::parse_rfc3339(job[name].as_str().unwrap()).unwrap();
    let gain = time(&left, "left_until").duration_since(time(&first, "may_start_until")).unwrap();
    assert_eq!(gain.as_secs() / 3600, 7 * 24 - 1);
    lab.start_worker();
    lab.run("resume").exits(0);
    lab.run("wait lab/K").exits(0);
    assert_eq!(lab.uses("a"), 1);
}

#[test]
fn a_mistake_is_found_before_anything_is_left() {
    let mut lab = Lab::start();
    switch_off(&mut lab);
    for (params, part) in [("name=a code=10", "code"), ("", "name"), ("name=a nmae=b", "nmae")] {
        let ran = lab.run(&format!("submit lab use {params} --leave --json")).exits(1);
        assert_eq!(ran.prints(part).json()["error"]["code"], "bad_input");
    }
    assert_eq!(lab.run("jobs --json").json(), json!([]));
}

#[test]
fn a_relay_that_does_not_know_the_worker_says_so() {
    let mut lab = Lab::start();
    switch_off(&mut lab);
    lab.relay.kill();
    std::fs::remove_dir_all(lab.path("relay")).unwrap();
    lab.start_relay();
    let ran = lab.run("submit lab use name=a --leave --json").exits(1).prints("knows its users");
    assert_eq!(ran.json()["error"]["code"], "unreachable");
}

#[test]
fn a_cancel_by_key_outlasts_a_request_that_was_left_before_it() {
    let mut lab = Lab::start();
    lab.laptop("other");
    switch_off(&mut lab);
    let request = lab.run("submit lab use name=a --key K --leave --json").exits(0).json();
    std::thread::sleep(std::time::Duration::from_secs(2));
    let cancel = lab.run_as("other", "cancel lab/K --leave --json").exits(14).json();
    assert!(cancel["may_start_until"].as_str() > request["left_until"].as_str(), "{cancel}");
}

#[test]
fn a_left_request_expires_like_any_other() {
    let mut lab = Lab::start();
    switch_off(&mut lab);
    let job = lab.run("submit lab use name=a --leave --ttl 3s").line();
    eventually("it has expired", || lab.run("jobs").stderr.contains("unsent"));
    std::thread::sleep(std::time::Duration::from_secs(1));
    lab.start_worker();
    eventually("it is refused", || lab.run(&format!("status {job}")).code == Some(13));
    assert_eq!(lab.uses("a"), 0);
}

#[test]
fn a_full_quota_and_a_revoked_user_get_a_clear_error() {
    let mut lab = Lab::start();
    let guest = lab.run_as("guest", &format!("init --relay {}", lab.url)).line();
    lab.run(&format!("worker allow --dir lab guest {guest}")).exits(0);
    lab.run_as("guest", &format!("add lab {}", lab.address)).exits(0);
    lab.run("worker revoke --dir lab guest").exits(0);
    switch_off(&mut lab);
    lab.relay.kill();
    let listen = &lab.url["ws://".len()..];
    lab.relay = lab.spawn(&format!("relay --listen {listen} --dir relay --left-quota 3MiB"));

    let denied = lab.run_as("guest", "submit lab use name=g --leave --json").exits(1).json();
    assert_eq!(denied["error"]["code"], "not_allowed");
    lab.write("input", "x".repeat(2_000_000));
    lab.run("submit lab copy input=input --key fits --leave").exits(0);
    lab.write("input", "y".repeat(2_000_000));
    let full = lab.run("submit lab copy input=input --key over --leave --json").exits(1).json();
    assert_eq!([&full["error"]["code"], &full["state"]], ["left_quota", "pending"]);
    assert!(full["left_until"].is_null(), "{full}");
    assert!(full["error"]["message"].as_str().unwrap().contains("quota of 3 MiB"), "{full}");
    let rows = String::from_iter((0..20).map(|row| format!("lab,copy,row{row},input\n")));
    lab.write("sheet.csv", format!("worker,task,key,input\n{rows}"));
    let rows = lab.run("batch sheet.csv --leave").exits(14).rows();
    assert!(rows.iter().all(|row| row["error"]["code"] == "left_quota"), "{rows:?}");
    assert_eq!(rows[19]["state"], "unsent");
    lab.run("cancel lab/fits --json").exits(14).prints("cancel_left");

    lab.start_worker();
    lab.run("wait lab/over").exits(0);
    assert_eq!(lab.uses("g"), 0);
}

#[test]
fn a_default_written_out_is_the_same_work() {
    let mut lab = Lab::start();
    lab.add_tasks(
        r#"
[tasks.heat]
command = ["echo", "{cycles}", "{degrees}"]
params.cycles = { type = "int", default = 150 }
params.degrees = { type = "float", default = 95.0 }
"#,
    );
    lab.run("worker reload --dir lab").exits(0);
    lab.run("tasks lab").prints("heat");
    switch_off(&mut lab);
    let [first, second] = ["", "cycles=0150 degrees=95"].map(|params| {
        lab.run(&format!("submit lab heat {params} --key K --leave")).exits(0).line()
    });
    lab.run("submit lab heat cycles=7 --key K --leave").says("for other work");
    assert_eq!(lab.run("status lab/K --json").json()["job"], second);
    lab.run(&format!("cancel {second} --leave"));
    assert_eq!(lab.run(&format!("status {first} --json")).json()["cancel_requested"], true);
}
