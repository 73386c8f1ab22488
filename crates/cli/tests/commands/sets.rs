//! Cancelling and deleting several jobs at once.

use crate::harness::{Lab, eventually};
use serde_json::Value;

/// One job runs at a time, until `go` exists. Every start is a use of `cells`.
const INSTRUMENT: &str = r#"
[tasks.sequence]
command = ["sh", "-c", 'echo >> "SCRATCH/cells.used"; until [ -e "SCRATCH/go" ]; do sleep 0.05; done', "{n}"]
params.n = { type = "int" }
slots = 1
"#;

/// The first row of `plate.csv` is running.
fn lab_with_plate(rows: usize, has_keys: bool) -> Lab {
    let lab = Lab::start();
    lab.add_tasks(&INSTRUMENT.replace("SCRATCH", &lab.path("").to_string_lossy()));
    lab.add_tasks(&format!("require_key = {has_keys}\n"));
    lab.run("worker reload --dir lab").exits(0);
    write_plate(&lab, rows, has_keys);
    lab.run("batch plate.csv --leave").exits(0);
    eventually("the first row starts", || lab.uses("cells") == 1);
    lab
}

fn write_plate(lab: &Lab, rows: usize, has_keys: bool) {
    let key = |n| if has_keys { format!("FC{n}x") } else { String::new() };
    let rows = String::from_iter((0..rows).map(|n| format!("lab,sequence,{},{n}\n", key(n))));
    lab.write("plate.csv", format!("worker,task,key,n\n{rows}"));
}

fn spared(jobs: &[Value]) -> usize {
    jobs.iter().filter(|job| job["state"] == "cancelled" && job["started"] == false).count()
}

#[test]
fn cancelling_a_sheet_starts_none_of_its_rows() {
    for (rows, has_keys) in [(6, false), (1500, true)] {
        let lab = lab_with_plate(rows, has_keys);
        for _ in 0..2 {
            let jobs =
                lab.run("batch plate.csv --cancel").exits(11).says("1 cancelled after").rows();
            assert_eq!((jobs.len(), spared(&jobs)), (rows, rows - 1));
        }
        lab.run("batch plate.csv").exits(11);
        assert_eq!(lab.uses("cells"), 1);
    }
}

#[test]
fn a_cancel_of_the_queue_spares_the_running_job_until_that_is_cancelled_too() {
    let lab = lab_with_plate(3, true);
    lab.laptop("laptop");
    let line = "cancel lab/FC0x lab/FC1x lab/FC2x --json";
    let jobs =
        lab.run_as("laptop", &format!("{line} --queued")).exits(11).says("1 left running").rows();
    assert_eq!((jobs.len(), spared(&jobs)), (3, 2));
    lab.run("cancel lab/FC0x --queued").exits(0).says("1 left running");
    assert_eq!(lab.run("status lab/FC0x --json").json()["state"], "running");
    lab.run_as("laptop", line).exits(11).says("1 cancelled after the start");
    assert_eq!(lab.uses("cells"), 1);
}

#[test]
fn a_set_is_left_for_a_worker_that_is_off() {
    for (option, first) in [("", "cancelled"), ("--queued", "succeeded")] {
        let mut lab = lab_with_plate(3, true);
        lab.worker.kill();
        write_plate(&lab, 6, true);
        lab.run("batch plate.csv --leave").exits(0);
        lab.run(&format!("batch plate.csv --cancel {option}")).exits(14).says("cancel left");
        lab.start_worker();
        eventually("the worker has read it all", || {
            let status = lab.run("worker status --dir lab --json");
            let running = u64::from(first == "succeeded");
            let status = Some(status).filter(|it| it.code == Some(0)).map(|it| it.json());
            status
                .is_some_and(|it| it["keys"] == 6 && it["queued"] == 0 && it["running"] == running)
        });
        lab.write("go", "");
        assert_eq!(spared(&lab.run("batch plate.csv").exits(11).rows()), 5);
        assert_eq!(lab.run("status lab/FC0x --json").json()["state"], first);
        assert_eq!(lab.uses("cells"), 1);
    }
}

#[test]
fn a_sheet_cancels_no_job_that_is_not_its_own() {
    let lab = lab_with_plate(2, true);
    lab.write("typo.csv", "worker,task,key,n\nlab,sequence,FC0x,7\nlab,sequence,FC8x,8\n");
    lab.run("batch typo.csv --leave").exits(16);
    lab.run("batch typo.csv --cancel").exits(16).says("1 cancelled before the start, 1 conflict");
    lab.write("new.csv", "worker,task,name\nlab,use,a\n");
    let rows = lab.run("batch new.csv --cancel").exits(14).says("never run row 2").rows();
    assert_eq!(rows[0]["state"], "unsent");
    lab.run("cancel lab/FC0x nowhere/FC1x").exits(1).says("no job was cancelled");
    lab.run("batch plate.csv --queued").exits(2);
    lab.write("go", "");
    lab.run("batch plate.csv").exits(0);
}

#[test]
fn a_row_that_has_yet_to_be_sent_is_cancelled_with_its_sheet() {
    let mut lab = Lab::start();
    lab.worker.kill();
    lab.write(
        "steps.csv",
        "worker,task,key,name,input\nlab,use,A,a,\nlab,copy,,,sealrun://lab/A/stdout\n",
    );
    lab.run("batch steps.csv --wait 1s").exits(14);
    // It would still deliver the first row.
    lab.relay.kill();
    lab.start_relay();
    lab.start_worker();
    assert_eq!(spared(&lab.run("batch steps.csv --cancel").exits(11).rows()), 2);
    assert_eq!(spared(&lab.run("batch steps.csv").exits(11).rows()), 2);
    assert_eq!(lab.uses("a"), 0);
}

#[test]
fn a_set_is_deleted_only_if_all_of_it_is_over() {
    let lab = Lab::start();
    for key in ["A", "B"] {
        lab.run(&format!("run lab use name=a --key {key}")).exits(0);
    }
    lab.hold("C");
    lab.run("delete lab/A lab/B lab/C").says("not known to be over");
    assert_eq!(lab.run("status lab/A --json").json()["deleted"], false);
    let jobs = lab.run("delete lab/A lab/B --json").exits(0).rows();
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| &job["deleted"])), [true, true]);
    lab.release("C");
}
