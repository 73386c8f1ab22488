//! Work that waits for room.

use std::fs;

use crate::disks::{move_to_a_small_disk, restart, with_own_mounts};
use crate::harness::{Lab, eventually};

const TASKS: &str = r#"
[tasks.align]
command = ["sh", "-c", 'head -c 500000 "$0" > out.bam', "{reads}"]
params.reads = { type = "file" }

[tasks.grow]
command = ["sh", "-c", 'head -c 1200000 /dev/urandom > out.bam', "{reads}"]
params.reads = { type = "file" }

[tasks.sequence]
command = ["sh", "-c", 'head -c 30000000 /dev/zero > reads']
require_key = true
slots = 1
"#;

fn lab_with_mirror_quota(quota: &str) -> Lab {
    let mut lab = Lab::start();
    lab.add_tasks(TASKS);
    lab.run("worker reload --dir lab").exits(0);
    // The next command may come before the worker is back, and then goes by the saved tasks.
    eventually("the new tasks are saved", || lab.run("tasks lab").stdout.contains("align"));
    set_mirror_quota(&mut lab, quota);
    lab
}

fn set_mirror_quota(lab: &mut Lab, quota: &str) {
    lab.relay.kill();
    let at = &lab.url["ws://".len()..];
    lab.relay = lab.spawn(&format!("relay --listen {at} --dir relay --result-quota {quota}"));
}

/// 300 MB of inputs, in rows of 10 MB.
fn drain_a_sheet(lab: &Lab) {
    lab.write("reads", vec![7; 10_000_000]);
    let rows: String = (0..30).map(|row| format!("lab,align,K{row},reads\n")).collect();
    lab.write("sheet.csv", format!("worker,task,key,reads\n{rows}"));
    assert_eq!(lab.run("batch sheet.csv --out out").exits(0).rows().len(), 30);
    for row in 0..30 {
        assert!(fs::read(lab.path(&format!("out/K{row}/out.bam"))).unwrap() == [7; 500_000]);
    }
}

#[test]
fn a_sheet_larger_than_the_mirrors_quota_drains() {
    drain_a_sheet(&lab_with_mirror_quota("50MB"));
}

#[test]
fn a_sheet_whose_results_pass_the_quota_delivers_what_fits_and_goes_on_after_a_delete() {
    let lab = lab_with_mirror_quota("15MB");
    lab.write("reads", vec![7; 1_000_000]);
    let rows: String = (0..24).map(|row| format!("lab,grow,K{row},reads\n")).collect();
    lab.write("sheet.csv", format!("worker,task,key,reads\n{rows}"));
    let _batch = lab.spawn("batch sheet.csv");
    let mut open = Vec::from_iter((0..24).map(|row| format!("lab/K{row}")));
    let has_succeeded =
        |job: &mut String| lab.run(&format!("status {job} --json")).stdout.contains("succeeded");
    let mut ended = Vec::new();
    eventually("half of the quota is delivered, and it says why it waits", || {
        ended.extend(open.extract_if(.., has_succeeded));
        let status = lab.run("worker status --dir lab --json").stdout;
        ended.len() >= 6 && status.contains("room on the worker's mirrors")
    });
    assert!(ended.len() <= 12, "{ended:?}");
    eventually("the rest follows the deletes", || {
        ended.drain(..).for_each(|job| _ = lab.run(&format!("delete {job}")).exits(0));
        ended.extend(open.extract_if(.., has_succeeded));
        open.is_empty()
    });
}

#[test]
#[ignore = "needs user namespaces"]
fn a_sheet_larger_than_the_workers_disk_drains() {
    with_own_mounts(|| {
        let mut lab = lab_with_mirror_quota("1GB");
        restart(&mut lab, |lab| move_to_a_small_disk(lab, "lab"));
        drain_a_sheet(&lab);
    });
}

#[test]
#[ignore = "needs user namespaces"]
fn a_job_whose_own_output_fills_the_disk_ends_by_itself() {
    with_own_mounts(|| {
        let mut lab = Lab::start();
        restart(&mut lab, |lab| move_to_a_small_disk(lab, "lab"));
        let job = lab.run("run lab script 'text=head -c 300000000 /dev/zero > a; exit 3' --json");
        let job = job.exits(10).json();
        assert_eq!(job["exit_code"], 3);
        assert!(job["note"].as_str().unwrap().contains("sealrun worker kept"), "{job}");
        lab.run(&format!("worker kept --dir lab --remove {}", job["job"])).exits(0);
        lab.run("run lab use name=next").exits(0);
    });
}

#[test]
fn no_reagent_is_spent_while_the_mirrors_are_full_even_after_a_restart() {
    let mut lab = lab_with_mirror_quota("20MB");
    for key in ["first", "second", "third"] {
        lab.run(&format!("submit lab sequence --key {key}")).exits(0);
    }
    let waits = |lab: &Lab| {
        eventually("it says what it waits for", || {
            lab.run("worker status --dir lab --json")
                .stdout
                .contains("room on the worker's mirrors")
        });
        assert_eq!(lab.run("status lab/second --json").json()["state"], "accepted");
    };
    waits(&lab);
    lab.worker.kill();
    lab.start_worker();
    waits(&lab);
    assert_eq!(lab.run("cancel lab/third --json").json()["started"], false);

    set_mirror_quota(&mut lab, "1GB");
    for key in ["first", "second"] {
        lab.run(&format!("fetch lab/{key} --out {key}")).exits(0);
        assert_eq!(fs::metadata(lab.path(&format!("{key}/reads"))).unwrap().len(), 30_000_000);
    }
}
