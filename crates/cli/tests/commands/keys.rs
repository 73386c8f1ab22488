//! One key, many people and many spellings.

use crate::harness::{Lab, eventually};

/// With the task `reagent`, and a colleague called bob.
fn lab() -> Lab {
    let lab = Lab::start();
    lab.add_tasks(&format!(
        r#"
[tasks.reagent]
command = ["sh", "-c", 'echo >> "{}/$0.used"', "{{name}}", "{{cycles}}"]
params.name = {{ type = "string" }}
params.cycles = {{ type = "int", default = 150 }}
require_key = true
"#,
        lab.path("").display()
    ));
    lab.run("worker reload --dir lab").exits(0);
    let invitation = lab.run("worker invite --dir lab bob").line();
    lab.run_as("bob", &format!("join {invitation} lab")).exits(0);
    lab
}

#[test]
fn a_colleague_and_another_spelling_lead_to_no_second_run() {
    let lab = lab();
    lab.run_as("bob", "run lab reagent name=a --key FC1").exits(0);
    for key in ["FC1", "'fc1 '", "FC1\u{a0}"] {
        lab.run_as("bob", &format!("run lab reagent name=a cycles=0150 --key {key}")).exits(0);
        lab.run(&format!("run lab reagent name=a --key {key}")).exits(16).says("bob");
    }
    let cancel = lab.run("cancel lab/FC1").says("bob");
    assert!(!(cancel.stdout + &cancel.stderr).contains("never will"));
    lab.run_as("bob", "run lab reagent name=a cycles=7 --key FC1").exits(16).says("cycles");
    lab.run("run lab use name=b --key FC1").exits(0);
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 1]);
}

#[test]
fn a_cancelled_key_is_spent_for_colleagues_too() {
    let lab = lab();
    assert_eq!(lab.run("cancel lab/FC1 --json").json()["started"], false);
    lab.run_as("bob", "run lab reagent name=a --key FC1").exits(16).says("owner");
    assert_eq!(lab.uses("a"), 0);
}

#[test]
fn a_conflict_says_whether_the_keys_job_never_started() {
    let lab = lab();
    lab.run("run lab reagent name=a --key FC1").exits(0);
    lab.run("worker pause --dir lab").exits(0);
    lab.run("submit lab reagent name=b --key FC2").exits(0);
    assert_eq!(lab.run("cancel lab/FC2 --json").json()["started"], false);
    lab.run("run lab reagent name=c --key FC1").exits(16).says("the job that has its key may have");
    lab.run("run lab reagent name=c --key FC2").exits(16).says("nor did the job that has its key");
}

#[test]
fn a_name_in_use_changes_hands_only_with_replace() {
    let lab = lab();
    let other = lab.run_as("other", &format!("init --relay {}", lab.url)).line();
    lab.run(&format!("worker allow --dir lab bob {other}")).exits(1).says("--replace");
    lab.run("worker invite --dir lab bob").exits(1).says("--replace");
    lab.run_as("bob", "run lab use name=a").exits(0);
    let allow = format!("worker allow --dir lab bob {other} --replace --task use");
    lab.run(&allow).exits(0).says("can no longer run or read").says("may no longer run copy, hold");
}

#[test]
fn the_owner_lists_copies_and_gives_up_uncollected_results() {
    let lab = lab();
    let submit = |bytes| {
        let line = format!("submit lab script 'text=head -c {bytes} /dev/zero > f' --key {bytes}");
        lab.run_as("bob", &line).line()
    };
    let jobs = [10, 300_000, 20].map(submit);
    let listed = || lab.run("worker kept --dir lab --json").json().as_array().unwrap().len();
    eventually("all have ended", || listed() == 3);
    lab.run_as("bob", "fetch lab/20 --out fetched").exits(0);
    eventually("one is collected", || listed() == 2);

    lab.run("worker kept --dir lab --out copies").exits(0);
    for (job, bytes) in jobs.iter().zip([10, 300_000]) {
        assert_eq!(lab.read(&format!("copies/{job}/result/f")), "\0".repeat(bytes));
    }
    lab.run("worker kept --dir lab --remove").exits(2);
    lab.run(&format!("worker kept --dir lab {:.12} --remove", jobs[1])).exits(0);
    let left = lab.run("worker kept --dir lab --json").json();
    assert_eq!((&left[0]["key"], &left[0]["user"], listed()), (&"10".into(), &"bob".into(), 1));
    assert_ne!(lab.run_as("bob", "fetch lab/300000 --out late").code, Some(0));
}

#[test]
fn a_paused_worker_accepts_jobs_and_starts_none() {
    let mut lab = lab();
    lab.run("worker pause --dir lab").exits(0);
    let [first, second] =
        ["a", "b"].map(|name| lab.run_as("bob", &format!("submit lab use name={name}")).line());
    lab.worker.kill();
    lab.start_worker();
    lab.run(&format!("worker cancel --dir lab {second:.12}")).exits(0);
    lab.run_as("bob", &format!("wait {second}")).exits(11);
    assert_eq!(lab.uses("a"), 0);
    lab.run("worker resume --dir lab").exits(0);
    lab.run_as("bob", &format!("wait {first}")).exits(0);
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 0]);
}
