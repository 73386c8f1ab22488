//! Disks that are really full, and a journal that is really long.

use std::fs::{self, File};
use std::io::{self, Read};
use std::process::Command;

use crate::harness::{Lab, eventually};

#[test]
#[ignore = "needs user namespaces"]
fn a_workers_full_disk_delays_new_work_and_loses_nothing() {
    with_own_mounts(|| outlast_a_full_disk("lab"));
}

#[test]
#[ignore = "needs user namespaces"]
fn a_relays_full_disk_delays_new_work_and_loses_nothing() {
    with_own_mounts(|| outlast_a_full_disk("relay"));
}

/// Each job leaves three records: accepted, started and its outcome.
#[test]
#[ignore = "takes minutes"]
fn a_worker_with_300_000_records_starts_again_and_remembers_every_job() {
    const SHEETS: usize = 50;
    const ROWS: usize = 2000;
    let mut lab = Lab::start();
    lab.add_tasks("[tasks.nothing]\ncommand = [\"true\"]\n");
    lab.run("worker reload --dir lab").exits(0);
    let outcomes = |lab: &Lab, home: &str, sheet: usize| -> Vec<_> {
        let row = |row| format!(r#"{{"worker":"lab","task":"nothing","key":"{sheet}-{row}"}}"#);
        lab.write("sheet.jsonl", (0..ROWS).map(row).collect::<Vec<_>>().join("\n"));
        let rows = lab.run_as(home, "batch sheet.jsonl").exits(0).rows();
        rows.iter().map(|row| row["outcome_digest"].as_str().unwrap().to_owned()).collect()
    };
    let before: Vec<_> = (0..SHEETS).map(|sheet| outcomes(&lab, "owner", sheet)).collect();

    lab.worker.kill();
    lab.relay.kill();
    lab.start_relay();
    lab.start_worker();
    eventually("the worker serves", || {
        lab.run("worker status --dir lab --json").stdout.contains("serving")
    });
    assert_eq!(lab.run("worker status --dir lab --json").json()["jobs"], SHEETS * ROWS);
    lab.laptop("laptop");
    for sheet in [0, SHEETS / 2, SHEETS - 1] {
        assert!(outcomes(&lab, "laptop", sheet) == before[sheet], "sheet {sheet} changed");
    }
    lab.run("run lab use name=a").exits(0);
}

/// The disk fills while a job runs, and is still full when everything restarts.
fn outlast_a_full_disk(folder: &str) {
    let mut lab = Lab::start();
    restart(&mut lab, |lab| move_to_a_small_disk(lab, folder));
    if folder == "relay" {
        // The only mirror is now a copy, which may have forgotten a key.
        let pause = || lab.run("worker status --dir lab --json").json()["pauses"][0]["id"].clone();
        eventually("keyed jobs are paused", || !pause().is_null());
        lab.run(&format!("worker resume --dir lab {}", pause())).exits(0);
    }
    let done = lab.run("run lab use name=done --key done --json").exits(0).json();
    let gate = lab.path("running.go");
    let script = format!("until [ -e {} ]; do sleep 0.05; done", gate.display());
    lab.run(&format!("submit lab script 'text={script}' --key running")).exits(0);
    eventually("it runs", || lab.run("status lab/running --json").json()["state"] == "running");

    let filler = lab.path(folder).join("filler");
    let filled = io::copy(&mut io::repeat(1).take(1 << 30), &mut File::create(&filler).unwrap());
    assert_eq!(filled.unwrap_err().kind(), io::ErrorKind::StorageFull);
    eventually("the worker knows", || {
        lab.run("worker status --dir lab --json").json()["has_room"] == false
    });
    let mut new = lab.spawn("run lab use name=new --key new");
    eventually("it says why it waits", || new.stderr().contains("disk"));
    lab.release("running");
    eventually("the job is over", || {
        let status = lab.run("worker status --dir lab --json").json();
        status["running"] == 0 && status["storing"] == 0
    });
    // The worker's disk has a reserve for outcomes. A mirror with no room at all confirms none.
    if folder == "lab" {
        lab.run("wait lab/running").exits(0);
    }
    restart(&mut lab, |_| ());
    lab.run("wait lab/new --wait 2s").exits(14);
    assert_eq!(lab.uses("new"), 0);

    assert!(lab.relay.stderr().lines().count() < 15, "the relay floods its log");

    fs::remove_file(filler).unwrap();
    new.finish().exits(0);
    lab.laptop("laptop");
    lab.run_as("laptop", "wait lab/running").exits(0);
    let again = lab.run_as("laptop", "wait lab/done --json").exits(0).json();
    assert_eq!(again["outcome_digest"], done["outcome_digest"]);
    assert_eq!([lab.uses("done"), lab.uses("new")], [1, 1]);
}

pub fn restart(lab: &mut Lab, meanwhile: impl FnOnce(&Lab)) {
    lab.worker.kill();
    lab.relay.kill();
    meanwhile(lab);
    lab.start_relay();
    lab.start_worker();
}

pub fn move_to_a_small_disk(lab: &Lab, folder: &str) {
    lab.copy(folder, "moving");
    let mut mount = Command::new("mount");
    mount.args(["-t", "tmpfs", "-o", "size=200m", "small"]).arg(lab.path(folder));
    assert!(mount.status().unwrap().success());
    lab.copy("moving/.", folder);
}

/// Runs the calling test again, where it may mount file systems that nobody else sees.
pub fn with_own_mounts(test: impl FnOnce()) {
    const INSIDE: &str = "SEALRUN_TEST_HAS_OWN_MOUNTS";
    if std::env::var_os(INSIDE).is_some() {
        return test();
    }
    let scratch = tempfile::tempdir().unwrap();
    let inner = Command::new("unshare")
        .args(["--map-root-user", "--mount"])
        .arg(std::env::current_exe().unwrap())
        .args(["--ignored", "--exact", std::thread::current().name().unwrap()])
        .env(INSIDE, "1")
        .env("TMPDIR", scratch.path())
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&[inner.stdout, inner.stderr].concat()).into_owned();
    assert!(inner.status.success() && said.contains("1 passed"), "{said}");
}
