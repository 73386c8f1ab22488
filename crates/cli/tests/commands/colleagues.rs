//! Jobs that are read from another machine, or by another person.

use serde_json::{Value, json};

use crate::harness::{Lab, eventually};

/// Over the size that rides inside an outcome.
const LARGE: &str = "script 'text=head -c 3000000 /dev/urandom > data; echo made'";

fn admit(lab: &Lab, name: &str) {
    let invitation = lab.run(&format!("worker invite --dir lab {name}")).line();
    lab.run_as(name, &format!("join {invitation} lab")).exits(0);
}

fn column(jobs: &Value, name: &str) -> Vec<Value> {
    jobs.as_array().unwrap().iter().map(|job| job[name].clone()).collect()
}

#[test]
fn a_new_machine_lists_its_users_jobs() {
    let lab = Lab::start();
    admit(&lab, "bob");
    lab.run("run lab use name=a --key FC1").exits(0);
    lab.run_as("bob", "run lab use name=b").exits(0);
    lab.run("run lab use name=c code=3").exits(10);
    let held = lab.hold("d");
    lab.comes_to_run(&held);
    lab.laptop("laptop");
    let list = |more: &str| lab.run_as("laptop", &format!("jobs --worker lab {more}")).exits(0);
    let jobs = list("--json").json();
    assert_eq!(column(&jobs, "key"), [json!("FC1"), Value::Null, json!("d")]);
    assert_eq!(column(&jobs, "state"), ["succeeded", "failed", "running"]);
    assert_eq!((&jobs[1]["exit_code"], &jobs[1]["params"]["name"]), (&json!(3), &json!("c")));
    for newest in ["--limit 1", "--open"] {
        assert_eq!(column(&list(&format!("{newest} --json")).json(), "job"), [&*held]);
    }
    let failed = jobs[1]["job"].as_str().unwrap();
    list("").prints(failed);
    lab.run_as("laptop", &format!("wait {failed}")).exits(10).prints("used c");
}

#[test]
fn a_history_of_many_pages_is_whole() {
    let lab = Lab::start();
    lab.run("worker pause --dir lab").exits(0);
    let names = Vec::from_iter((0..400).map(|number| format!("{number:0>500}")));
    lab.write("sheet.csv", format!("name\n{}\n", names.join("\n")));
    let _batch = lab.spawn("batch sheet.csv --worker lab --task use");
    lab.laptop("laptop");
    let list = |more: &str| {
        column(&lab.run_as("laptop", &format!("jobs --worker lab --json {more}")).json(), "job")
    };
    eventually("all are listed", || list("--all").len() >= names.len());
    let all = list("--all");
    assert_eq!(all.len(), names.len());
    assert_eq!(list("--limit 300").len(), 300);
}

#[test]
fn a_reader_follows_a_job_and_cannot_change_it() {
    let lab = Lab::start();
    ["bob", "eve"].into_iter().for_each(|name| admit(&lab, name));
    lab.run("run lab use name=a --reader bbo").exits(13).says("no user \"bbo\"");
    let job = lab.run("submit lab hold name=b --reader bob").line();
    let bob = |command: &str| lab.run_as("bob", &format!("{command} {job}"));
    eventually("its log shows", || bob("logs").stdout.contains("begun"));
    lab.comes_to_run(&job);
    bob("status").prints("running");
    bob("cancel").exits(1).says("only owner");
    lab.run_as("bob", "jobs --worker lab --shared").prints(&job);
    lab.release("b");
    bob("wait --out shared").exits(0).prints("ended");
    bob("delete").exits(1).says("own user");
    lab.write("proof.json", bob("proof").exits(0).stdout);
    lab.run("verify proof.json shared").exits(0);
    lab.run_as("eve", &format!("status {job}")).exits(1);
    assert_eq!(lab.run_as("eve", "jobs --worker lab --shared --json").json(), json!([]));
}

#[test]
fn a_tasks_readers_find_its_jobs_by_key_unless_they_are_private() {
    let lab = Lab::start();
    admit(&lab, "bob");
    lab.add_tasks(
        "[tasks.scan]\ncommand = ['echo', 'seen']\nrequire_key = true\nreaders = ['bob']",
    );
    lab.run("worker reload --dir lab").exits(0);
    lab.run("tasks lab").prints("shared with bob");
    lab.run("run lab scan --key S1").exits(0);
    lab.run("run lab scan --key S2 --private").exits(0);
    lab.run_as("bob", "wait lab/S1").exits(0).prints("seen");
    lab.run_as("bob", "cancel lab/S1").exits(1).says("only owner");
    assert!(!lab.run_as("bob", "wait lab/S2").stdout.contains("seen"));
    assert_eq!(
        column(&lab.run_as("bob", "jobs --worker lab --shared --json").json(), "key"),
        ["S1"]
    );
}

#[test]
fn mirrors_give_a_large_result_to_its_readers_until_they_are_revoked() {
    let mut lab = Lab::start();
    ["bob", "eve"].into_iter().for_each(|name| admit(&lab, name));
    let job = lab.run(&format!("submit lab {LARGE} --reader bob --reader eve")).line();
    for name in ["bob", "eve"] {
        lab.run_as(name, &format!("wait {job}")).exits(0);
    }
    lab.run("worker revoke --dir lab eve").exits(0);
    let fetch = |lab: &Lab, name: &str| {
        lab.run_as(name, &format!("fetch {job} --out {name}-out --wait 10s"))
    };
    assert_ne!(fetch(&lab, "eve").code, Some(0));
    lab.worker.kill();
    fetch(&lab, "bob").exits(0);
    assert_eq!(lab.path("bob-out/data").metadata().unwrap().len(), 3_000_000);
    assert_ne!(fetch(&lab, "eve").code, Some(0));
    assert!(!lab.path("eve-out/data").exists());
}
