//! One job at a time, when nothing goes wrong underneath.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Lab, eventually};

#[test]
fn run_prints_the_output_and_a_key_always_leads_to_the_same_job() {
    let lab = Lab::start();
    assert_eq!(lab.run("run lab use name=a --key K").exits(0).stdout, "used a\n");
    let job = lab.run("run lab use name=a --key K --json").exits(0).says("earlier job").json();
    for (field, value) in [
        ("key", json!("K")),
        ("state", json!("succeeded")),
        ("started", json!(true)),
        ("exit_code", json!(0)),
        ("stdout", json!("used a\n")),
    ] {
        assert_eq!(job[field], value, "{field}");
    }
    let id = job["job"].as_str().unwrap();
    for reference in [id, &id[..8], "lab/K"] {
        let seen = lab.run(&format!("status {reference} --json")).exits(0).json();
        assert_eq!(seen["outcome_digest"], job["outcome_digest"]);
    }
    lab.run("run lab use name=b --key K").exits(16).says(&id[..12]);
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 0]);
    lab.run("jobs").exits(0).prints(&id[..12]).prints("conflict");
}

#[test]
fn without_a_key_only_an_open_duplicate_is_stopped() {
    let lab = Lab::start();
    let first = lab.run("submit lab hold name=a").line();
    lab.run("run lab hold name=a").exits(1).says(&first[..12]).says("--again");
    let second = lab.run("submit lab hold name=a --again").line();
    assert_eq!(lab.run("jobs --open --json").json().as_array().unwrap().len(), 2);
    lab.release("a");
    for id in [first, second] {
        lab.run(&format!("wait {id}")).exits(0).prints("ended");
    }
    lab.run("run lab hold name=a").exits(0);
    assert_eq!(lab.uses("a"), 3);
}

#[test]
fn a_failure_and_a_refusal_say_whether_the_task_started() {
    let lab = Lab::start();
    lab.run("run lab use name=a code=3").exits(10).says("exit code 3").says("started: yes");
    for (request, cause) in [
        ("nothing", "nothing"),
        ("use name=b code=10", "at most 9"),
        ("use name=b colour=red", "colour"),
        ("use", "name"),
        ("use name=--help", "name"),
    ] {
        lab.run(&format!("run lab {request}")).exits(13).says(cause).says("this request did not");
    }
    lab.run("submit lab nothing").exits(13);
    assert_eq!(lab.uses("b"), 0);
}

#[test]
fn mistakes_are_named() {
    let lab = Lab::start();
    for (line, code, cause) in [
        ("run", 2, "<WORKER>"),
        ("run lab use name", 2, "NAME=VALUE"),
        ("run lab use name=a --wait soon", 2, "--wait"),
        ("run lab use name=a --key ''", 2, "--key"),
        ("add other sr1typo", 2, "not a valid address"),
        ("init --relay http://127.0.0.1", 2, "not a relay URL"),
        ("run lab use name=a name=b", 1, "twice"),
        ("run lab use name=a --ttl 8d", 1, "7 days"),
        ("run nowhere use name=a", 1, "nowhere"),
        ("run lab copy input=missing.txt", 1, "missing.txt"),
        ("status abcdef", 1, "abcdef"),
        ("status lab/unused", 1, "unused"),
        ("join sealrun-invite-cut", 1, "invitation"),
        ("verify lab/worker.toml", 1, "not a proof"),
    ] {
        assert_eq!(lab.run(line).exits(code).says(cause).stdout, "");
    }
    lab.run_as("nobody", "jobs").exits(1).says("sealrun init");
    assert_eq!(lab.uses("a"), 0);
}

#[test]
fn detaching_leaves_the_job_alone() {
    let lab = Lab::start();
    let mut run = lab.spawn("run lab hold name=a --key a");
    eventually("the job starts", || lab.uses("a") == 1);
    run.signal(Signal::INT);
    run.finish().exits(14).says("sealrun wait");
    lab.run("wait lab/a --wait 200ms").exits(14);
    lab.comes_to_run("lab/a");
    lab.run("status lab/a").exits(0).prints("running");
    lab.release("a");
    assert_eq!(lab.run("wait lab/a").exits(0).stdout, "begun\nended\n");
    assert_eq!(lab.uses("a"), 1);
}

#[test]
fn logs_follow_a_running_job() {
    let lab = Lab::start();
    lab.hold("a");
    let mut logs = lab.spawn("logs lab/a -f");
    eventually("the first line arrives", || logs.stdout() == "begun\n");
    assert_eq!(lab.run("logs lab/a --json").json(), json!({"stream": "stdout", "text": "begun\n"}));
    lab.release("a");
    assert_eq!(logs.finish().exits(0).stdout, "begun\nended\n");
}

#[test]
fn logs_of_an_unsent_repeat_do_not_pass_for_an_empty_log() {
    let mut lab = Lab::start();
    lab.laptop("other");
    lab.hold("a");
    lab.relay.kill();
    let repeat = lab.run_as("other", "submit lab hold name=a --key a --wait 1s --json").exits(14);
    let repeat = repeat.json()["request"].as_str().unwrap().to_string();
    lab.start_relay();
    lab.run_as("other", &format!("logs {repeat}")).exits(1).says("asking does not send it");
    assert_eq!(lab.run_as("other", "logs lab/a").exits(0).stdout, "begun\n");
    lab.run_as("other", "resume").exits(0);
    assert_eq!(lab.run_as("other", &format!("logs {repeat}")).exits(0).stdout, "begun\n");
}

#[test]
fn a_cancelled_job_keeps_its_partial_files() {
    let lab = Lab::start();
    lab.hold("a");
    assert_eq!(lab.run("cancel lab/a --json").exits(11).json()["started"], true);
    lab.run("fetch lab/a --out left").exits(11);
    assert_eq!([lab.read("left/part"), lab.read("left/stdout")], ["part\n", "begun\n"]);
}

#[test]
fn large_inputs_and_results_arrive_whole_and_verify_offline() {
    let mut lab = Lab::start();
    let mut reads = vec![0; 9 << 20];
    sealrun_protocol::Rng::seeded(1).fill(&mut reads);
    lab.write("in/deep/reads", &reads);
    lab.run("run lab copy input=in --key K").exits(0).says("sealrun fetch");
    let job = lab.run("fetch lab/K --out got --json").exits(0).json();
    assert!(
        job["stdout"] == "" && job["files"] != serde_json::json!([]) && job["expires_at"].is_null(),
        "{job}"
    );
    assert!(fs::read(lab.path("got/copy/deep/reads")).unwrap() == reads);
    lab.write("proof", lab.run("proof lab/K").line());

    lab.relay.kill();
    let verify = |rest: &str| lab.run_as("nobody", &format!("verify {rest}"));
    verify(&format!("proof got --worker {}", lab.address)).exits(0).prints("succeeded");
    verify(&format!("proof --worker {}", lab.run("address").line()))
        .exits(1)
        .says("another worker");
    lab.write("got/proof", lab.read("proof"));
    verify("got/proof got").exits(0);
    lab.write("altered", lab.read("proof").replace(r#""listing":"01"#, r#""listing":"02"#));
    verify("altered").exits(1).says("listing is damaged");
    reads[5 << 20] ^= 1;
    lab.write("got/copy/deep/reads", &reads);
    verify("proof got").exits(1).says("does not verify");
}

#[test]
fn a_proof_taken_on_another_machine_has_its_request_or_fails() {
    let mut lab = Lab::start();
    lab.laptop("other");
    lab.run("run lab use name=a --key K").exits(0);
    lab.run_as("other", "fetch lab/K --out got").exits(0);
    lab.relay.kill();
    let offline = lab.run_as("other", "proof lab/K");
    // A fetch that had to wait for the worker has asked for the request too.
    if offline.code == Some(0) {
        lab.write("early", &offline.stdout);
        lab.run("verify early").exits(0).prints("use name=a");
    } else {
        assert_eq!(offline.exits(1).says("no answer").stdout, "");
    }
    lab.start_relay();
    let mut proof = lab.run_as("other", "proof lab/K").exits(0).json();
    lab.write("whole", proof.to_string());
    lab.run("verify whole").exits(0).prints("use name=a");
    proof["request"].take();
    lab.write("partial", proof.to_string());
    lab.run("verify partial").exits(0).says("holds no request");
}

#[test]
fn long_and_binary_output_is_printed_whole_but_left_out_of_json() {
    let lab = Lab::start();
    let long = "run lab script 'text=seq 200000' --key long";
    let expected: String = (1..=200_000).map(|n| format!("{n}\n")).collect();
    assert!(lab.run(long).exits(0).stdout == expected);
    assert!(lab.run(&format!("{long} --out long")).exits(0).stdout == expected);
    assert_eq!(lab.run(&format!("{long} --json")).json()["stdout"], json!(null));
    let binary = lab.run(r#"run lab script 'text=printf "\377"' --json --out binary"#).json();
    assert_eq!(binary["stdout"], json!(null));
    assert_eq!(fs::read(lab.path("binary/stdout")).unwrap(), [255]);
    let beside = lab.run("run lab script 'text=echo short; seq 200000 > big' --json").json();
    assert_eq!(beside["stdout"], "short\n");
}

#[test]
fn saving_a_large_result_leaves_its_text_and_file_names_in_the_json() {
    let lab = Lab::start();
    let job = lab.run("run lab script 'text=echo short; seq 200000 > big' --json --out got").json();
    assert_eq!([&job["stdout"], &job["files"]], [&json!("short\n"), &json!(["big"])]);
    assert_eq!(job["expires_at"], json!(null));
}

#[test]
fn odd_file_names_make_the_round_trip() {
    use std::os::unix::ffi::OsStrExt;
    let lab = Lab::start();
    let names: [&[u8]; 10] = [
        b"3' UTR",
        b"a;b",
        b"a:b",
        b"two\nlines",
        b"-rf",
        b"\xff",
        b"twin",
        b"TWIN",
        b"CON",
        b"\x1b[2J",
    ];
    let path = |dir: &str, name| lab.path(dir).join(std::ffi::OsStr::from_bytes(name));
    fs::create_dir(lab.path("$(it's); odd")).unwrap();
    for name in names {
        fs::write(path("$(it's); odd", name), name).unwrap();
    }
    lab.run(r#"run lab copy "input=\$(it's); odd" --key K --out got"#).exits(0);
    for name in names {
        assert_eq!(fs::read(path("got/copy", name)).unwrap(), name);
    }
    assert!(!lab.run("status lab/K").exits(0).stdout.contains('\x1b'));
}

#[test]
fn a_long_live_log_comes_whole_and_in_order() {
    let lab = Lab::start();
    let script = "seq 900000; echo end >&2; sleep 80";
    lab.run(&format!("submit lab script 'text={script}' --key K")).exits(0);
    let whole = String::from_iter((1..=900_000).map(|number| format!("{number}\n")));
    eventually("it is all written", || lab.run("logs lab/K").stderr == "end\n");
    assert!(lab.run("logs lab/K").exits(0).stdout == whole);
    lab.run("cancel lab/K").exits(11);
}

#[test]
fn a_run_under_a_saved_card_finds_its_key_on_the_mirrors() {
    let mut lab = Lab::start();
    lab.laptop("other");
    lab.add_from_afar("other");
    lab.run("run lab use name=a --key K").exits(0);
    lab.worker.signal(rustix::process::Signal::TERM);
    lab.worker.finish();
    lab.run_as("other", "run lab use name=a --key K --wait 20s").exits(0).prints("used a");
}
