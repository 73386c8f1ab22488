//! One job's result as the next one's input, on one worker and across two.

use std::fs;
use std::os::unix::fs::MetadataExt;

use serde_json::{Value, json};

use crate::harness::{Lab, Process, eventually};

/// `sum` and `list` count their starts.
const TASKS: &str = r#"
[tasks.sum]
command = ["sh", "-c", 'echo >> SCRATCH/sum.used; md5sum < "$0"', "{input}"]
params.input = { type = "file" }
slots = 1

[tasks.list]
command = ["sh", "-c", 'cat "$0.idx" "$2" "$3"; cd "$1" && find -L . -type f | sort', "{a}", "{b}", "{c}", "{own}"]
params = { a = { type = "file" }, b = { type = "file" }, c = { type = "file" }, own = { type = "file" } }
"#;

/// `lab`, and a second worker called `cpu` with the same owner and tasks.
struct Pair {
    cpu: Process,
    cpu_address: String,
    lab: Lab,
}

impl Pair {
    fn start() -> Self {
        let lab = Lab::start();
        lab.add_tasks(&TASKS.replace("SCRATCH", &lab.path("").to_string_lossy()));
        lab.run("worker reload --dir lab").exits(0);
        let owner = lab.run(&format!("init --relay {}", lab.url)).line();
        let init = format!("worker init --dir cpu --relay {} --owner {owner}", lab.url);
        let cpu_address = lab.run(&init).line();
        lab.write("cpu/worker.toml", lab.read("lab/worker.toml"));
        let cpu = lab.spawn("worker run --dir cpu");
        lab.run(&format!("add cpu {cpu_address}")).exits(0);
        Self { cpu, cpu_address, lab }
    }
}

/// Makes `data`, once the test lets it, and notes its sum outside the worker.
fn make(lab: &Lab, key: &str, bytes: usize) {
    let at = lab.path(key).display().to_string();
    let script = format!(
        "until [ -e {at}.go ]; do sleep 0.05; done; head -c {bytes} /dev/urandom > data; \
         md5sum < data > {at}.sum"
    );
    lab.run(&format!("submit lab script 'text={script}' --key {key}")).exits(0);
}

fn waits_for(lab: &Lab, job: &str, what: &str) {
    eventually(what, || lab.run(&format!("status {job}")).stdout.contains(what));
}

fn blob_bytes(lab: &Lab, worker: &str) -> u64 {
    let files = fs::read_dir(lab.path(&format!("{worker}/blobs"))).unwrap();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.blocks() * 512)).sum()
}

fn assert_failed_unstarted(job: &Value, why: &str) {
    assert_eq!((&job["state"], &job["started"]), (&json!("failed"), &json!(false)), "{job}");
    assert!(job["note"].as_str().unwrap().contains(why), "{job}");
}

#[test]
fn a_job_waits_for_its_source_and_holds_up_no_other() {
    let Pair { lab, cpu: _cpu, .. } = &Pair::start();
    lab.write("plain", "");
    for (key, bytes) in [("small", 100), ("large", 9_000_000)] {
        make(lab, key, bytes);
        for worker in ["lab", "cpu"] {
            let input = format!("input=sealrun://lab/{key}/data");
            lab.run(&format!("submit --again {worker} sum {input} --key sum-{key}")).exits(0);
            waits_for(lab, &format!("{worker}/sum-{key}"), "to end");
            lab.run(&format!("run {worker} sum input=plain")).exits(0);
        }
        let before = lab.uses("sum");
        lab.release(key);
        eventually("both run with no client", || lab.uses("sum") == before + 2);
        let source = lab.run(&format!("status lab/{key} --json")).json();
        for worker in ["lab", "cpu"] {
            let job = format!("{worker}/sum-{key}");
            lab.run(&format!("wait {job}")).exits(0).prints(&lab.read(&format!("{key}.sum")));
            lab.write("proof.json", lab.run(&format!("proof {job}")).line());
            let input = json!({
                "param": "input", "worker_address": lab.address, "job": source["job"],
                "path": "data", "outcome_digest": source["outcome_digest"],
            });
            assert_eq!(lab.run("verify proof.json --json").json()["sources"], json!([input]));
        }
        lab.run("worker kept --dir lab").prints(key);
    }
    eventually("the borrowed pieces go", || blob_bytes(lab, "cpu") == 0);
}

#[test]
fn only_the_named_files_cross_and_they_keep_their_neighbours() {
    let Pair { lab, cpu: _cpu, .. } = &Pair::start();
    // So many names that the outcome holds only a hash of the listing.
    let script = "head -c 30000000 /dev/urandom > big; mkdir many set; for n in $(seq 200); \
                  do echo $n > many/$n; done; echo x > x.bam; echo index > x.bam.idx; \
                  echo one > set/one; ln -s ../many/7 set/link";
    lab.run(&format!("run lab script 'text={script}' --key K")).exits(0);
    lab.write("own", "own\n");
    for worker in ["lab", "cpu"] {
        lab.run(&format!("worker pause --dir {worker}")).exits(0);
        let inputs = "a=sealrun://lab/K/x.bam b=sealrun://lab/K/set c=sealrun://lab/K/x.bam.idx";
        lab.run(&format!("submit {worker} list {inputs} own=own --key L")).exits(0);
        waits_for(lab, &format!("{worker}/L"), "to resume");
        assert!(blob_bytes(lab, "cpu") < 5 << 20);
        lab.run(&format!("worker resume --dir {worker}")).exits(0);
        let printed = lab.run(&format!("wait {worker}/L")).exits(0).stdout;
        assert_eq!(printed, "index\nindex\nown\n./link\n./one\n");
        let missing = format!("run {worker} sum input=sealrun://lab/K/many/201 --json");
        assert_failed_unstarted(&lab.run(&missing).exits(10).json(), "no \"many/201\"");
    }
}

#[test]
fn a_source_that_cannot_serve_fails_the_job_unstarted() {
    let Pair { lab, cpu: _cpu, .. } = &Pair::start();
    lab.run("run lab script 'text=echo > data; exit 3' --key failed").exits(10);
    lab.run("run lab script text=true --key empty").exits(0);
    lab.run("run lab script 'text=echo > data' --key deleted").exits(0);
    lab.run("delete lab/deleted").exits(0);
    make(lab, "cancelled", 1);
    let cases = [
        ("failed", "ended as failed"),
        ("empty", "no \"data\""),
        ("deleted", "deleted"),
        ("cancelled", "ended as cancelled"),
    ];
    let both = || cases.iter().flat_map(|case| ["lab", "cpu"].map(|worker| (worker, case)));
    for (worker, (key, _)) in both() {
        lab.run(&format!(
            "submit --again {worker} sum input=sealrun://lab/{key}/data --key of-{key}"
        ))
        .exits(0);
    }
    lab.run("cancel lab/cancelled").exits(11);
    for (worker, (key, why)) in both() {
        assert_failed_unstarted(&lab.run(&format!("wait {worker}/of-{key} --json")).json(), why);
    }
    assert_eq!(lab.uses("sum"), 0);
}

#[test]
fn a_mistake_sends_nothing_and_text_stays_text() {
    let lab = Lab::start();
    let code = |input: &str| {
        lab.run(&format!("run lab copy input={input} --key K --json")).exits(1).json()["error"]["code"].clone()
    };
    lab.run("run lab use name=a code=10 --key refused").exits(13);
    assert_eq!(code("sealrun://lab/unused/data"), "bad_source");
    assert_eq!(code("sealrun://other/a/data"), "unknown_worker");
    assert_eq!(code("sealrun://lab/refused/data"), "bad_source");
    assert_eq!(code("sealrun://lab/a/../data"), "bad_source");
    lab.run("run lab script 'text=echo sealrun://lab/a/b' --key K").exits(0);
    lab.add_tasks("[tasks.say]\ncommand = ['echo', '{text}']\nparams.text = { type = 'string' }");
    lab.run("worker reload --dir lab").exits(0);
    assert_eq!(lab.run("run lab say text=sealrun://lab/K/stdout").line(), "sealrun://lab/K/stdout");
}

#[test]
fn a_key_leads_to_one_job_only_with_the_same_source() {
    let Pair { lab, cpu: _cpu, cpu_address } = &Pair::start();
    let [first, _] =
        ["a", "b"].map(|key| lab.run(&format!("submit lab use name={key} --key {key}")).line());
    let job = lab.run("submit cpu sum input=sealrun://lab/a/stdout --key K").line();
    lab.laptop("laptop");
    lab.run_as("laptop", &format!("add cpu {cpu_address}")).exits(0);
    let again = |source: &str| {
        lab.run_as(
            "laptop",
            &format!("run cpu sum input=sealrun://lab/{source}/stdout --key K --json"),
        )
    };
    assert_eq!(again(&first).exits(0).json()["job"], job);
    again("b").exits(16).prints("input files differ");
    assert_eq!(lab.uses("sum"), 1);
}

#[test]
fn a_waiting_job_outlasts_restarts_and_rebuilds_of_both_workers() {
    let Pair { lab, cpu, cpu_address } = &mut Pair::start();
    make(lab, "K", 9_000_000);
    for worker in ["lab", "cpu"] {
        lab.run(&format!("submit --again {worker} sum input=sealrun://lab/K/data --key S"))
            .exits(0);
    }
    lab.run("worker pause --dir lab --task sum").exits(0);
    cpu.kill();
    lab.release("K");
    lab.run("wait lab/K").exits(0);
    lab.worker.kill();
    lab.run(&format!("worker recover --dir cpu2 {cpu_address}")).exits(0);
    *cpu = lab.spawn("worker run --dir cpu2");
    waits_for(lab, "cpu/S", "which is off");
    lab.run(&format!("worker recover --dir lab2 {}", lab.address)).exits(0);
    lab.worker = lab.spawn("worker run --dir lab2");
    lab.run("wait cpu/S").exits(0).prints(&lab.read("K.sum"));
    lab.run("worker resume --dir lab2 --task sum").exits(0);
    lab.run("wait lab/S").exits(0).prints(&lab.read("K.sum"));
    assert_eq!(lab.uses("sum"), 2);
}

#[test]
fn the_read_ends_with_its_users_right_to_read() {
    let Pair { lab, cpu: _cpu, .. } = &Pair::start();
    for worker in ["lab", "cpu"] {
        let invitation = lab.run(&format!("worker invite --dir {worker} bob")).line();
        lab.run_as("bob", &format!("join {invitation} {worker}")).exits(0);
    }
    let shared = |name: &str| lab.run(&format!("submit lab hold name={name} --reader bob")).line();
    let take =
        |job: &str| lab.run_as("bob", &format!("submit cpu sum input=sealrun://lab/{job}/part"));
    let [early, late] = ["a", "b"].map(|name| take(&shared(name)).line());
    take(&lab.run("submit lab use name=private").line()).exits(1);
    lab.release("a");
    lab.run_as("bob", &format!("wait {early}")).exits(0);
    lab.run("worker revoke --dir lab bob").exits(0);
    lab.release("b");
    assert_failed_unstarted(
        &lab.run_as("bob", &format!("wait {late} --json")).json(),
        "no longer read",
    );
    assert_eq!(lab.uses("sum"), 1);
}

#[test]
fn a_waiting_job_ends_with_its_users_right_to_run_it() {
    let lab = Lab::start();
    let invitation = lab.run("worker invite --dir lab bob").line();
    lab.run_as("bob", &format!("join {invitation} lab")).exits(0);
    lab.run_as("bob", "submit lab hold name=a --key a").exits(0);
    lab.run_as("bob", "submit lab copy input=sealrun://lab/a/part --key b").exits(0);
    let bob = lab.run_as("bob", "address").line();
    let effect = lab.run(&format!("worker allow --dir lab bob {bob} --task hold --json")).json();
    assert_eq!(effect["jobs_cancelled"], 1);
    assert_eq!(lab.run_as("bob", "wait lab/b --json").exits(11).json()["started"], false);
    lab.release("a");
    lab.run_as("bob", "wait lab/a").exits(0);
}

#[test]
fn a_waiting_job_outlasts_a_change_of_key() {
    let Pair { lab, cpu: _cpu, .. } = &Pair::start();
    make(lab, "K", 9_000_000);
    // Its end shows that the source's worker has heard from the other.
    lab.run("run lab use name=a --key a").exits(0);
    lab.run("run cpu sum input=sealrun://lab/a/stdout").exits(0);
    for worker in ["lab", "cpu"] {
        lab.run(&format!("submit --again {worker} sum input=sealrun://lab/K/data --key S"))
            .exits(0);
    }
    lab.run("rotate-key").exits(0);
    lab.release("K");
    for worker in ["lab", "cpu"] {
        lab.run(&format!("wait {worker}/S")).exits(0).prints(&lab.read("K.sum"));
    }
}

#[test]
fn a_step_on_a_worker_that_a_change_of_key_left_out_waits_for_the_new_key() {
    let Pair { lab, cpu, cpu_address } = &mut Pair::start();
    lab.run("run lab script 'text=echo reads > data' --key K").exits(0);
    lab.run("tasks cpu").exits(0);
    cpu.kill();
    lab.run("submit cpu sum input=sealrun://lab/K/data --key S --leave").exits(0);
    lab.laptop("laptop");
    lab.run_as("laptop", "rotate-key").exits(0);
    *cpu = lab.spawn("worker run --dir cpu");
    waits_for(lab, "cpu/S", "new key");

    let new = lab.run_as("laptop", "address").line();
    lab.run(&format!("worker allow --dir cpu new {new}")).exits(0);
    lab.run_as("laptop", &format!("add cpu {cpu_address}")).exits(0);
    let sum = lab.run_as("laptop", "run cpu sum input=sealrun://lab/K/data").exits(0).stdout;
    lab.run("wait cpu/S").exits(0).prints(&sum);
}

#[test]
fn a_sheet_names_its_own_rows_in_any_order() {
    let Pair { lab, cpu: _cpu, .. } = &Pair::start();
    lab.write("big", vec![7; 300_000]);
    let sheet = |rows: &[&str]| {
        lab.write("sheet.csv", format!("worker,task,key,input\n{}\n", rows.join("\n")))
    };
    sheet(&[
        "lab,copy,a,sealrun://lab/b/copy",
        "lab,copy,b,sealrun://lab/a/copy",
        "lab,copy,c,big",
    ]);
    lab.run("batch sheet.csv").exits(1).says("row 2").says("wait for each other");
    assert_eq!(lab.run("jobs --json").json(), json!([]));

    // More than have a turn at once.
    let sums = Vec::from_iter((0..70).map(|n| format!("cpu,sum,s{n},sealrun://cpu/b/copy")));
    let rest =
        ["lab,sum,,sealrun://cpu/b/copy", "cpu,copy,b,sealrun://lab/a/copy", "lab,copy,a,big"];
    sheet(&Vec::from_iter(sums.iter().map(String::as_str).chain(rest)));
    lab.run("worker pause --dir lab").exits(0);
    let accepted = lab.run("batch sheet.csv --leave").exits(0).rows();
    assert!(accepted.len() == 73 && accepted.iter().all(|row| row["state"] == "accepted"));
    lab.run("worker resume --dir lab").exits(0);
    eventually("all run with no client", || lab.uses("sum") == 71);
    let rows = lab.run("batch sheet.csv").exits(0).rows();
    let sum = lab.run("run lab sum input=big").stdout;
    assert!(rows[..71].iter().all(|row| row["stdout"] == sum));
    assert!(rows.iter().zip(&accepted).all(|(row, first)| row["job"] == first["job"]));

    // The key of row 3 belongs to other work, whose files row 2 does not mean.
    sheet(&["cpu,sum,new,sealrun://lab/a/copy", "lab,copy,a,sheet.csv"]);
    let rows = lab.run("batch sheet.csv").exits(16).rows();
    assert_eq!(
        (&rows[0]["state"], &rows[0]["error"]["code"]),
        (&json!("unsent"), &json!("bad_source"))
    );
}

#[test]
fn a_job_that_is_left_for_its_worker_can_take_a_file() {
    let Pair { lab, cpu, .. } = &mut Pair::start();
    make(lab, "K", 500_000);
    cpu.kill();
    let left = lab.run("submit cpu sum input=sealrun://lab/K/data --key sum --leave --json");
    assert!(left.exits(0).json()["left_until"].is_string());
    lab.release("K");
    *cpu = lab.spawn("worker run --dir cpu");
    eventually("it runs with no client", || lab.uses("sum") == 1);
    lab.run("wait cpu/sum").exits(0).prints(&lab.read("K.sum"));
}
