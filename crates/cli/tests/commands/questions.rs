//! Questions change nothing, and every command says what happened.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use sealrun_client::{Client, JobState};

use serde_json::json;

use crate::harness::{Lab, eventually};

const REAGENT: &str = r#"
[tasks.reagent]
command = ["sh", "-c", 'echo >> "SCRATCH/$0.used"', "{name}"]
params.name = { type = "string" }
require_key = true
"#;

fn reagent(lab: &Lab) -> String {
    REAGENT.replace("SCRATCH", &lab.path("").to_string_lossy())
}

fn lab_with_reagent() -> Lab {
    let lab = Lab::start();
    lab.add_tasks(&reagent(&lab));
    lab.run("worker reload --dir lab").exits(0);
    lab.run("tasks lab").exits(0).prints("reagent");
    lab
}

/// Runs commands while the relay is away, and returns once the worker is back.
fn in_an_outage(lab: &mut Lab, lines: &[&str]) {
    lab.relay.kill();
    for line in lines {
        lab.run(&format!("{line} --wait 1ms")).exits(14);
    }
    lab.start_relay();
    eventually("the worker is back", || lab.run("workers --json").json()[0]["online"] == true);
}

#[test]
fn only_a_command_that_says_so_sends_a_pending_request() {
    let mut lab = lab_with_reagent();
    in_an_outage(&mut lab, &["submit lab reagent name=a --key FC1", "submit lab use name=b"]);
    for key in ["FC1", "fc1", "'FC1 '"] {
        lab.run(&format!("status lab/{key}")).exits(0).prints("pending").prints("maybe");
    }
    lab.run("logs lab/FC1").exits(1).says("asking does not send it");
    let follower = lab.spawn("logs lab/FC1 -f");
    lab.run("proof lab/FC1").exits(1);
    lab.run("delete lab/FC1").exits(1);
    lab.run("rotate-key").exits(1).says("no receipt");
    lab.run("jobs").exits(0).says("lab/FC1").says("sealrun resume");
    lab.run("doctor").exits(0).prints("WARN").prints("lab/FC1");
    lab.run("run lab use name=other --key other").exits(0);
    assert_eq!([lab.uses("a"), lab.uses("b")], [0, 0]);
    drop(follower);

    assert_eq!(lab.run("resume --json").exits(0).json().as_array().unwrap().len(), 2);
    eventually("both run", || [lab.uses("a"), lab.uses("b")] == [1, 1]);
    assert_eq!(lab.run("resume --json").line(), "[]");
    assert!(!lab.run("doctor").exits(0).stdout.contains("WARN"));
}

#[test]
fn a_question_delivers_no_cancel() {
    let mut lab = Lab::start();
    lab.hold("a");
    in_an_outage(&mut lab, &["cancel lab/a"]);
    lab.run("status lab/a").exits(0).prints("running").prints("requested");
    lab.run("jobs").exits(0).says("lab/a");
    eventually("its log is read", || lab.run("logs lab/a").exits(0).stdout == "begun\n");
    lab.run("status lab/a").exits(0).prints("running");
    assert_eq!(lab.run("resume --json").exits(0).json()[0]["state"], "cancelled");
}

#[test]
fn resume_shows_a_request_and_its_cancel_as_one_job() {
    let mut lab = Lab::start();
    in_an_outage(&mut lab, &["submit lab use name=a --key K", "cancel lab/K"]);
    let jobs = lab.run("resume --json").exits(0).json();
    assert_eq!([&jobs[0]["state"], &jobs[1]], [&json!("cancelled"), &json!(null)]);
    assert_eq!(lab.uses("a"), 0);
}

#[test]
fn a_reagent_moves_to_another_worker_only_once_the_first_has_let_go() {
    let mut lab = lab_with_reagent();
    let owner = lab.run("address").line();
    let second =
        lab.run(&format!("worker init --dir b --relay {} --owner {owner}", lab.url)).line();
    lab.write("b/worker.toml", lab.read("b/worker.toml") + &reagent(&lab));
    let _second = lab.spawn("worker run --dir b");
    lab.run(&format!("add b {second}")).exits(0);
    lab.run("run lab reagent name=done --key FC0").exits(0);
    in_an_outage(&mut lab, &["submit lab reagent name=a --key FC1"]);

    for (name, key, state) in
        [("a", "FC1", "pending"), ("a", "'fc1 '", "pending"), ("done", "FC0", "succeeded")]
    {
        let stopped =
            lab.run(&format!("run b reagent name={name} --key {key} --json")).exits(1).json();
        assert_eq!(
            [&stopped["error"]["code"], &stopped["error"]["job"]["state"]],
            ["other_worker", state]
        );
        assert_eq!(stopped["state"], json!(null), "nothing was sent, so there is no job");
    }
    assert_eq!([lab.uses("a"), lab.uses("done")], [0, 1]);
    lab.run("cancel lab/FC1").exits(11);
    lab.run("run b reagent name=a --key FC1").exits(0);
    lab.run("run b reagent name=done --key FC0 --again").exits(0);
    lab.run("run b reagent name=done --key FC0 --again").exits(0);
    lab.run("resume").exits(0);
    assert_eq!([lab.uses("a"), lab.uses("done")], [1, 2]);
}

#[test]
fn a_wait_that_runs_out_does_not_call_a_job_that_has_run_accepted() {
    let lab = Lab::start();
    lab.add_tasks("[tasks.one]\ncommand = [\"sh\", \"-c\", \"{text}\"]\nparams.text = { type = \"string\" }\nslots = 1\n");
    lab.run("worker reload --dir lab").exits(0);
    let (go, used) = (lab.path("a.go"), lab.path("b.used"));
    lab.run(&format!("submit lab one 'text=until [ -e {} ]; do sleep 0.05; done'", go.display()))
        .exits(0);
    let request = format!("lab one 'text=echo >> {}' --key K --json", used.display());
    assert_eq!(lab.run(&format!("submit {request}")).json()["state"], "accepted");
    lab.release("a");
    lab.laptop("laptop");
    lab.run_as("laptop", "wait lab/K").exits(0);
    assert_eq!(lab.run(&format!("run {request} --wait 0s")).exits(0).json()["state"], "succeeded");
    assert_eq!(lab.uses("b"), 1);
}

#[test]
fn every_failure_has_a_code_and_shows_its_job() {
    let lab = Lab::start();
    lab.write("out/file", "mine");
    let unsaved =
        lab.run("run lab script 'text=echo x > file' --key K --out out --json").exits(1).json();
    assert_eq!([&unsaved["error"]["code"], &unsaved["state"]], ["file_exists", "succeeded"]);
    assert_eq!(unsaved["files"], json!(["file"]));
    assert_eq!(lab.run("fetch lab/K --out out --json").exits(1).json()["job"], unsaved["job"]);
    lab.write("junk", "junk");
    for (home, line, exit, code) in [
        ("owner", "status lab/none", 1, "no_such_key"),
        ("owner", "status zz", 1, "no_such_job"),
        ("owner", "run nowhere use", 1, "unknown_worker"),
        ("owner", "run lab use name=a --ttl 8d", 1, "bad_ttl"),
        ("owner", "run lab copy input=missing", 1, "file_not_found"),
        ("owner", "batch missing.csv", 1, "file_not_found"),
        ("owner", "batch junk", 1, "bad_sheet"),
        ("owner", "verify junk", 1, "bad_proof"),
        ("owner", "join junk", 1, "bad_invitation"),
        ("owner", "run lab", 2, "usage"),
        ("nobody", "init", 2, "usage"),
        ("nobody", "jobs", 1, "no_home"),
    ] {
        let failed = lab.run_as(home, &format!("{line} --json")).exits(exit).json();
        assert_eq!(failed["error"]["code"], code, "{line}");
        assert!(failed["error"]["message"].as_str().is_some_and(|text| !text.is_empty()));
    }
}

#[test]
fn a_new_token_keeps_the_other_settings_and_stays_with_its_relay() {
    let lab = Lab::start();
    let authority = rcgen::generate_simple_self_signed(["ca".into()]).unwrap();
    lab.write("ca.pem", authority.cert.pem());
    let settings = |flags: &str| {
        lab.run(&format!("init {flags}")).exits(0);
        lab.read("owner/relays.json").parse::<serde_json::Value>().unwrap()
    };
    let ca = settings(&format!("--relay {} --ca ca.pem", lab.url))["ca"].clone();
    assert!(ca.is_string());
    let with = |token| json!({ "version": 8, "relays": [lab.url], "token": token, "ca": ca });
    assert_eq!(settings(&format!("--relay {} --token one", lab.url)), with("one"));
    let mut both = with("two");
    both["other_tokens"] = json!(["one"]);
    assert_eq!(settings("--token two"), both);
    assert_eq!(settings(&format!("--relay {}", lab.url)), both);
    let moved = settings(&format!("--relay ws://{}", crate::harness::free_address()));
    assert_eq!([&moved["token"], &moved["ca"]], [&json!(null), &ca]);
}

#[test]
fn many_calls_at_once_from_a_fresh_home_find_every_job() {
    const JOBS: usize = 500;
    let lab = Lab::start();
    let rows = (0..JOBS).map(|n| format!("lab,script,K{n},seq {n} 3000\n"));
    lab.write("sheet.csv", format!("worker,task,key,text\n{}", String::from_iter(rows)));
    lab.run("batch sheet.csv").exits(0);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    let runtime = runtime.unwrap();
    for home in ["first", "second", "third"] {
        lab.laptop(home);
        runtime.block_on(async {
            let client = Client::open(&lab.path(home)).await.unwrap();
            let calls = stream::iter(0..JOBS).map(|n| {
                let (client, out) = (client.clone(), lab.path(&format!("{home}-out/{n}")));
                tokio::spawn(async move {
                    let id = client.resolve(&format!("lab/K{n}")).await.unwrap();
                    assert_eq!(client.wait(id).await.unwrap().state, JobState::Succeeded);
                    client.fetch(id, &out, |_| {}).await.unwrap();
                    let saved = std::fs::read_to_string(out.join("stdout")).unwrap();
                    assert!(saved.starts_with(&format!("{n}\n")));
                })
            });
            calls.buffer_unordered(64).for_each(async |call| call.unwrap()).await;
        });
    }
}

#[test]
fn never_will_is_said_only_of_a_key_that_nobody_can_spend() {
    let lab = lab_with_reagent();
    for (user, tasks) in [("bob", ""), ("eve", "--task use")] {
        let invitation = lab.run(&format!("worker invite --dir lab {user} {tasks}")).line();
        lab.run_as(user, &format!("join {invitation}")).exits(0);
    }
    lab.run("run lab reagent --key FC1").exits(13).says("says nothing of other requests");
    lab.run_as("bob", "run lab reagent name=a --key FC1").exits(0);
    assert_eq!(lab.run("status lab/FC1 --json").exits(16).json()["error"]["code"], "key_held");
    let held = lab.run("run lab reagent name=a --key fc1 --json").exits(16).json();
    assert_eq!(
        [&held["state"], &held["held_by"], &held["started"]],
        [&json!("conflict"), &json!("bob"), &json!(null)]
    );
    assert!(!lab.run("cancel lab/FC1").exits(16).says("bob").stderr.contains("never will"));
    lab.run_as("bob", "run lab reagent name=b --key FC1").exits(16).says("name");

    assert!(!lab.run_as("eve", "cancel lab/FC2").exits(11).stderr.contains("never will"));
    lab.run("cancel lab/FC3").exits(11).says("no, and it never will");
    lab.run_as("bob", "run lab reagent name=c --key FC3").exits(16);
    assert_eq!(["a", "b", "c"].map(|name| lab.uses(name)), [1, 0, 0]);
}

#[test]
fn never_will_is_not_said_of_a_key_that_another_worker_was_given() {
    let lab = lab_with_reagent();
    let owner = lab.run("address").line();
    let two = lab.run(&format!("worker init --dir two --relay {} --owner {owner}", lab.url)).line();
    lab.write("two/worker.toml", lab.read("two/worker.toml") + &reagent(&lab));
    let _two = lab.spawn("worker run --dir two");
    lab.run(&format!("add two {two}")).exits(0);
    lab.run("run lab reagent name=a --key FC-7").exits(0);
    lab.run("run two reagent name=a --key FC-7.0").exits(1).says("given to worker lab");
    for command in ["cancel two/fc-7", "status two/fc-7", "wait two/fc-7"] {
        let ran = lab.run(command).exits(11);
        let said = ran.stdout + &ran.stderr;
        assert!(said.contains("also given to lab") && !said.contains("never will"), "{said}");
    }
    for list in ["jobs --json", "jobs --worker two --json"] {
        let jobs = lab.run(list).exits(0).json();
        assert_eq!(jobs.as_array().unwrap().last().unwrap()["other_worker"], "lab");
    }
    // An analysis that is named for a reagent does not consume it, and nor does a cancel.
    lab.run("run lab use name=b --key FC8").exits(0);
    lab.run("cancel lab/FC9").exits(11);
    for key in ["FC8", "FC9"] {
        lab.run(&format!("cancel two/{key}")).exits(11).says("no, and it never will");
    }
}

#[test]
fn a_repeat_cannot_pass_for_a_change_of_readers() {
    let lab = Lab::start();
    lab.laptop("laptop");
    let invitation = lab.run("worker invite --dir lab bob").line();
    lab.run_as("bob", &format!("join {invitation}")).exits(0);
    let run = |home, rest| lab.run_as(home, &format!("run lab use name=a --json --key {rest}"));
    run("owner", "K").exits(0);
    run("owner", "S --reader bob").exits(0);
    for rest in ["K --reader bob", "S --private"] {
        assert_eq!(run("owner", rest).exits(1).json()["error"]["code"], "readers_fixed");
        run("laptop", rest).exits(16).says("its readers cannot be changed");
    }
    for rest in ["K", "K --private", "S", "S --reader bob"] {
        run("owner", rest).exits(0);
        run("laptop", rest).exits(0);
    }
    assert_eq!(lab.uses("a"), 2);
}

#[test]
fn a_parameter_that_has_changed_its_kind_spends_no_key() {
    let mut lab = lab_with_reagent();
    lab.write("a", "");
    let command = "run lab reagent name=a --json";
    let (text, file) = ("\"string\" }\nrequire", "\"file\" }\nrequire");
    for (key, old, new, why) in [("K1", text, file, "as text"), ("K2", file, text, "as a file")] {
        lab.worker.kill();
        lab.run(&format!("{command} --key {key} --wait 0s")).exits(14);
        lab.write("lab/worker.toml", lab.read("lab/worker.toml").replace(old, new));
        lab.start_worker();
        lab.run(&format!("wait lab/{key}")).exits(13).says(why);
        let repeat = lab.run(&format!("{command} --key {key}")).json();
        assert_eq!(repeat["started"], true, "{repeat}");
    }
}

#[test]
fn a_deleted_result_is_gone_for_every_machine_and_its_key_stays_spent() {
    let lab = Lab::start();
    lab.laptop("laptop");
    for (key, lines) in [("small", 3), ("large", 99_999)] {
        let used = lab.path(&format!("{key}.used"));
        let text = format!("echo >> {}; seq {lines} > file", used.display());
        let run = format!("run lab script 'text={text}' --key {key} --json");
        let digest = lab.run(&run).exits(0).json()["outcome_digest"].clone();
        lab.run_as("laptop", &format!("status lab/{key}")).exits(0);
        for _ in 0..2 {
            lab.run(&format!("delete lab/{key}")).exits(0).says("key stays spent");
        }
        for home in ["owner", "laptop"] {
            let job = lab.run_as(home, &format!("status lab/{key} --json")).exits(0).json();
            assert_eq!([&job["deleted"], &job["expired"]], [true, true]);
            assert_eq!(job["outcome_digest"], digest);
            let fetch = lab.run_as(home, &format!("fetch lab/{key} --out out --json"));
            assert_eq!(fetch.exits(1).json()["error"]["code"], "deleted");
        }
        lab.run(&run).exits(0);
        assert_eq!(lab.uses(key), 1);
    }
    lab.hold("open");
    assert_eq!(lab.run("delete lab/open --json").exits(1).json()["error"]["code"], "not_over");
}

#[test]
fn every_view_says_what_a_job_is_waiting_for() {
    let lab = Lab::start();
    lab.run("worker pause --dir lab").exits(0);
    lab.run("submit lab use name=a --key K").exits(0);
    for line in ["status lab/K", "workers", "doctor", "doctor --dir lab"] {
        lab.run(line).exits(0).prints("waiting").prints("for the worker's owner to resume it");
    }
    lab.run("worker resume --dir lab").exits(0);
    lab.run("wait lab/K").exits(0);
    assert_eq!(lab.run("workers --json").json()[0]["waiting"], json!(null));
}

#[test]
fn a_result_is_collected_only_once_its_user_has_all_of_it() {
    let mut lab = Lab::start();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let uncollected = |lab: &Lab| {
        let command = sealrun_worker::Command::Uncollected { from: Default::default() };
        let list = runtime.block_on(sealrun_worker::admin(&lab.path("lab"), command)).unwrap();
        let keys = list["rows"].as_array().unwrap().iter().map(|row| row["key"].as_str().unwrap());
        Vec::from_iter(BTreeSet::from_iter(keys)).join(" ")
    };
    let jobs = [
        ("file", "seq 3 > file"),
        ("large", "seq 99999 > file"),
        ("long", "seq 99999"),
        ("offline", "seq 4 > file"),
        ("short", "seq 3"),
    ];
    for (key, text) in jobs {
        lab.run(&format!("submit lab script 'text={text}' --key {key}")).exits(0);
    }
    eventually("all have ended", || uncollected(&lab) == "file large long offline short");
    for (key, _) in jobs {
        for question in ["status", "status --json", "logs", "proof"] {
            lab.run(&format!("{question} lab/{key}")).exits(0);
        }
    }
    for part in ["lab/file", "lab/file --json", "lab/large", "lab/long --json"] {
        lab.run(&format!("wait {part}")).exits(0);
    }
    // A large result that is printed is not saved, even in a file, which a repeat would empty.
    for sink in ["exec >/dev/null", "exec >kept", "mkfifo p; (cat p >copy &); exec >p"] {
        lab.spawn_after(sink, "wait lab/long").finish().exits(0);
    }
    lab.write("taken/file", "mine");
    lab.run("fetch lab/file --out taken").exits(1);
    assert_eq!(uncollected(&lab), "file large long offline short");

    for whole in [
        "fetch lab/file --out a",
        "wait lab/large --out b",
        "wait lab/long --out d",
        "wait lab/short --json",
    ] {
        lab.run(whole).exits(0);
    }
    eventually("the worker has heard", || uncollected(&lab) == "offline");
    let job = lab.run("status lab/offline --json").json()["job"].as_str().unwrap().to_owned();
    lab.relay.kill();
    lab.run(&format!("fetch {job} --out c")).exits(0);
    lab.start_relay();
    lab.run("run lab use name=a").exits(0);
    eventually("a later command has told it", || uncollected(&lab).is_empty());
}
