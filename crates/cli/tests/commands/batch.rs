//! Sample sheets.

use serde_json::Value;

use crate::harness::{Lab, eventually};

fn ids(rows: Vec<Value>) -> Vec<Value> {
    rows.into_iter().map(|row| row["job"].clone()).collect()
}

#[test]
fn a_plate_gives_the_same_jobs_however_it_is_saved() {
    let lab = Lab::start();
    let rows = |row: fn(u32) -> String| (0..384).map(row).collect::<String>();
    lab.write(
        "clean.csv",
        format!("worker,task,key,name,code\n{}", rows(|n| format!("lab,use,K{n},s{n},0\n"))),
    );
    let saved = rows(|n| format!("lab;use;K{n};s{n};0,00;fine\r\n;;;;;\r\n"));
    lab.write(
        "saved.csv",
        format!("\u{feff}Plate 7\r\nWorker;Task;KEY;Name;Code;Notes\r\n{saved}"),
    );

    let clean = lab.run("batch clean.csv").exits(0).says("384 succeeded").rows();
    assert_eq!(clean[383]["stdout"], "used s383\n");
    let saved = lab.run("batch saved.csv --ignore-column notes").exits(0).rows();
    assert_eq!(ids(saved), ids(clean));
    assert!((0..384).all(|n| lab.uses(&format!("s{n}")) == 1));
}

#[test]
fn one_bad_cell_keeps_the_whole_sheet_back() {
    let lab = Lab::start();
    for (bad, problem) in [
        ("lab,use,B,b,10,", "row 3, column code: must be at most 9"),
        ("lab,use,B,,0,", "row 3, column name: the task use needs a value"),
        ("lab,use,B,#N/A,0,", "row 3, column name: #N/A is a spreadsheet's error"),
        ("lab,use,B,b,0,x", "row 3, column input: the task use has no such parameter"),
        ("lab,copy,B,,,lost.fq", "row 3, column input: cannot read"),
        ("lab,usr,B,b,0,", "row 3, column task: lab has no task \"usr\""),
        ("lob,use,B,b,0,", "row 3, column worker:"),
        ("lab,use,1.23457E+12,b,0,", "row 3, column key: 1.23457E+12 is a long number"),
        ("lab,use,A,b,0,", "row 3, column key: row 2 gives the key"),
    ] {
        lab.write("s.csv", format!("worker,task,key,name,code,input\nlab,use,A,a,0,\n{bad}\n"));
        lab.run("batch s.csv").exits(1).says("no job was sent").says(problem);
    }
    lab.write("s.csv", "worker,task,name\nlab,use,a\n");
    assert_eq!(lab.run("batch s.csv --check").exits(0).json()["params"]["name"], "a");
    assert_eq!(lab.run("jobs --json").line(), "[]");
}

#[test]
fn a_killed_batch_resumes_without_keys_even_if_edited_or_moved() {
    let lab = Lab::start();
    let sheet = "worker,task,name\nlab,use,twice\nlab,use,twice\nlab,hold,slow\n";
    lab.write("s.csv", sheet);
    let mut batch = lab.spawn("batch s.csv");
    eventually("it is halfway", || batch.stdout().lines().count() == 2 && lab.uses("slow") == 1);
    eventually("it says what it waits for", || batch.stderr().contains("1 still open"));
    batch.kill();
    assert_eq!(lab.run("batch s.csv --wait 200ms").exits(14).rows().len(), 3);
    lab.release("slow");
    lab.write("s.csv", format!("{sheet}lab,use,late\n"));
    let first = ids(lab.run("batch s.csv").exits(0).rows());
    lab.copy("s.csv", "moved.csv");
    assert_eq!(ids(lab.run("batch moved.csv").exits(0).rows()), first);
    assert_eq!(["twice", "slow", "late"].map(|name| lab.uses(name)), [2, 1, 1]);

    let second = ids(lab.run("batch s.csv --again").exits(0).rows());
    assert_eq!(ids(lab.run("batch s.csv").exits(0).rows()), second);
    assert_eq!(["twice", "slow", "late"].map(|name| lab.uses(name)), [4, 2, 2]);
}

#[test]
fn a_changed_input_file_is_new_work() {
    let lab = Lab::start();
    lab.write("plate/s.csv", "worker,task,input\nlab,copy,reads\n");
    for content in ["old", "new"] {
        lab.write("plate/reads", content);
        let row = lab.run("batch plate/s.csv --out got").exits(0).json();
        assert_eq!(lab.read(&format!("{}/copy", row["out"].as_str().unwrap())), content);
    }
}

#[test]
fn json_lines_report_every_row_and_the_worst_state() {
    let lab = Lab::start();
    let good = r#"{"worker": "lab", "task": "use", "params": {"name": "a"}, "key": "A"}"#;
    let bad =
        r#"{"worker": "lab", "task": "use", "params": {"name": "b", "code": 2}, "key": "../B"}"#;
    lab.write("s.jsonl", [good, bad, good].join("\n"));
    lab.run("batch s.jsonl --check").exits(0).says("2 jobs").says("1 more row");
    let rows = lab
        .run("batch s.jsonl --out got")
        .exits(10)
        .says("1 failed, 1 succeeded\n1 more row")
        .rows();
    assert_eq!((&rows[0]["job"], lab.uses("a")), (&rows[2]["job"], 1));
    assert_eq!(lab.read("got/A/stdout"), "used a\n");
    assert_eq!(lab.read(&format!("got/{}/stdout", rows[1]["job"].as_str().unwrap())), "used b\n");
}

#[test]
fn a_sheet_that_was_both_edited_and_moved_repeats_nothing_unasked() {
    let lab = Lab::start();
    let write = |file, names: &[&str]| {
        let rows: String = names.iter().map(|name| format!("lab,use,{name}\n")).collect();
        lab.write(file, format!("worker,task,name\n{rows}"));
    };
    write("s.csv", &["control", "a", "typo"]);
    lab.run("batch s.csv").exits(0);
    write("s (1).csv", &["control", "a", "b"]);
    lab.run("batch 's (1).csv'").exits(1).says("no job was sent").says("row 2 and 1 more");
    lab.run("batch 's (1).csv' --resume").exits(0);
    lab.run("batch 's (1).csv'").exits(0);
    assert_eq!(["control", "a", "b"].map(|name| lab.uses(name)), [1, 1, 1]);

    write("other.csv", &["control", "x", "y"]);
    lab.run("batch other.csv").exits(1).says("no job was sent").says("s (1).csv");
    lab.run("batch other.csv --again").exits(0);
    assert_eq!(lab.uses("control"), 2);
}

#[test]
fn repeating_an_unfinished_again_starts_no_third_run() {
    let lab = Lab::start();
    lab.write("s.csv", "worker,task,name\nlab,use,quick\nlab,hold,slow\n");
    lab.run("batch s.csv --again --ttl 9d").exits(1).says("7 days");
    lab.run("batch s.csv --again --wait 200ms").exits(14).says("without --again");
    lab.run("batch s.csv --again").exits(1).says("no job was sent").says("without --again");
    lab.release("slow");
    lab.run("batch s.csv").exits(0);
    assert_eq!(["quick", "slow"].map(|name| lab.uses(name)), [1, 1]);
    lab.run("batch s.csv --again").exits(0);
    assert_eq!(["quick", "slow"].map(|name| lab.uses(name)), [2, 2]);
}

#[test]
fn small_and_large_results_are_all_saved_side_by_side() {
    let lab = Lab::start();
    let size = |n: usize| if n.is_multiple_of(20) { 200_000 + n } else { 1 + n };
    let row = |n| format!("lab,script,K{n},head -c {} /dev/zero\n", size(n));
    lab.write("s.csv", format!("worker,task,key,text\n{}", (0..80).map(row).collect::<String>()));
    lab.write("got/K7/stdout", "in the way");
    let rows = lab.run("batch s.csv --out got").exits(1).says("79 succeeded, 1 unsaved").rows();
    for n in (0..80).filter(|&n| n != 7) {
        assert_eq!(rows[n]["out"], format!("got/K{n}"));
        assert_eq!(lab.read(&format!("got/K{n}/stdout")).len(), size(n));
    }
    assert_eq!((&rows[7]["out"], &*lab.read("got/K7/stdout")), (&Value::Null, "in the way"));
    assert_eq!(rows[7]["state"], "unsaved");
    assert!(rows[7]["error"]["message"].as_str().unwrap().contains("already exists"));
}

#[test]
fn a_sectioned_sheet_runs_as_it_came_without_its_commented_rows() {
    let lab = Lab::start();
    let data = "Sample_ID,index\nS1,ACGT\n#S2,TTTT\nS3,GGGG\n";
    lab.write("s.csv", format!("[Header],\nRunName,7\n[Data],\n{data}[Settings],\nS4,x\n"));
    let line = "batch s.csv --worker lab --task use --column name=Sample_ID --key 'r7-{Sample_ID}'";
    for _ in 0..2 {
        let rows = lab.run(line).exits(0).says("row 6 is skipped").says("columns index").rows();
        assert_eq!([&rows[0]["key"], &rows[1]["key"]], ["r7-S1", "r7-S3"]);
    }
    assert_eq!(["S1", "S2", "#S2", "S3", "S4"].map(|name| lab.uses(name)), [1, 0, 0, 1, 0]);
}

#[test]
fn large_inputs_go_a_window_at_a_time() {
    let mut lab = Lab::start();
    let row = |n| format!("lab,copy,K{},reads\n", n % 30);
    lab.write("s.csv", format!("worker,task,key,input\n{}", (0..31).map(row).collect::<String>()));
    lab.write("reads", vec![b'A'; 200_000]);
    lab.run("tasks lab").exits(0);
    lab.worker.kill();
    let mut batch = lab.spawn("batch s.csv");
    eventually("it has to wait", || batch.stderr().contains("the first is"));
    batch.signal(rustix::process::Signal::INT);
    let rows = batch.finish().exits(14).says("11 pending, 20 unsent").rows();
    assert_eq!((&rows[30]["job"], &rows[30]["key"]), (&Value::Null, &"K0".into()));
    lab.start_worker();
    let rows = lab.run("batch s.csv --out got").exits(0).says("30 succeeded\n1 more row").rows();
    assert_eq!(rows[0]["job"], rows[30]["job"]);
    assert_eq!(lab.read("got/K29/copy").len(), 200_000);
}

#[test]
fn a_row_that_could_not_be_sent_later_keeps_the_sheet_back() {
    let lab = Lab::start();
    lab.write("reads/a", vec![0; 200_000]);
    std::os::unix::fs::symlink("nowhere", lab.path("reads/b")).unwrap();
    lab.write("s.csv", "worker,task,name,input\nlab,use,a,\nlab,copy,,reads\n");
    lab.run("batch s.csv").exits(1).says("no job was sent").says("row 3").says("reads/b");
    assert_eq!(lab.run("jobs --json").line(), "[]");
}

#[test]
fn rows_that_consume_something_stay_with_one_worker() {
    let lab = Lab::start();
    let owner = lab.run("address").line();
    let other =
        lab.run(&format!("worker init --dir two --relay {} --owner {owner}", lab.url)).line();
    let task = "\n[tasks.spend]\ncommand = ['true', '{input}']\nrequire_key = true\nparams.input = { type = 'file' }\n";
    lab.write("two/worker.toml", lab.read("two/worker.toml") + task);
    let _two = lab.spawn("worker run --dir two");
    lab.add_tasks(task);
    lab.run("worker reload --dir lab").exits(0);
    lab.run(&format!("add two {other}")).exits(0);
    lab.write("small", "");
    lab.write("large", vec![0; 200_000]);
    let batch = |rows: &str, flags: &str| {
        lab.write("s.csv", format!("worker,task,key,input\n{rows}"));
        lab.run(&format!("batch s.csv {flags}"))
    };
    batch("lab,spend,FC1,small\ntwo,spend,fc1,large", "").exits(1).says("no job was sent");
    batch("lab,spend,FC1,large", "").exits(0);
    let moved = "two,spend,FC2,small\ntwo,spend,FC1,large";
    batch(moved, "").exits(1).says("no job was sent").says("row 3").says("--again");
    assert_eq!(lab.run("jobs --all --json").json().as_array().unwrap().len(), 1);
    batch(moved, "--again").exits(0).says("2 succeeded");
}

#[test]
fn a_link_that_points_outside_is_named_and_not_followed() {
    let lab = Lab::start();
    lab.write("run.dat", "signal");
    let script =
        format!("echo calls > x; ln -s x final; ln -s {} .", lab.path("run.dat").display());
    lab.write("s.csv", format!("worker,task,key,text\nlab,script,P1,{script}\n"));
    lab.run("batch s.csv --out got").says("row 2").says("run.dat");
    assert_eq!(lab.read("got/P1/final"), "calls\n");
    assert!(lab.path("got/P1/run.dat").symlink_metadata().is_err());
}
