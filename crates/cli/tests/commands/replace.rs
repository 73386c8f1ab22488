//! Giving a spent key to a new job.

use crate::harness::Lab;
use serde_json::Value;

/// `analyse` fails until `mended` exists.
const TASKS: &str = r#"
[tasks.reagent]
command = ["sh", "-c", 'echo >> "SCRATCH/$0.used"; exit 3', "{name}"]
params.name = { type = "string" }
require_key = true

[tasks.analyse]
command = ["sh", "-c", 'echo >> "SCRATCH/$0.used"; cat "SCRATCH/mended"', "{name}"]
params.name = { type = "string" }
"#;

fn start() -> Lab {
    let lab = Lab::start();
    lab.add_tasks(&TASKS.replace("SCRATCH", &lab.path("").to_string_lossy()));
    lab.run("worker reload --dir lab").exits(0);
    lab
}

fn cancel_a_typo(lab: &Lab) -> String {
    lab.run("worker pause --dir lab").exits(0);
    let typo = lab.run("submit lab reagent name=typo --key FC1").line();
    lab.run("submit lab reagent name=right --key FC1 --replace").exits(16);
    lab.run("cancel lab/FC1").exits(11).says("--replace");
    lab.run("worker resume --dir lab").exits(0);
    typo
}

fn add_other(lab: &Lab) -> impl Sized + use<> {
    let owner = lab.run("address").line();
    let other =
        lab.run(&format!("worker init --dir other --relay {} --owner {owner}", lab.url)).line();
    let tasks = TASKS.replace("SCRATCH", &lab.path("").to_string_lossy());
    lab.write("other/worker.toml", lab.read("other/worker.toml") + &tasks);
    let process = lab.spawn("worker run --dir other");
    lab.run(&format!("add other {other}")).exits(0);
    lab.write("other.address", other);
    process
}

fn id(job: &Value) -> &str {
    job["job"].as_str().unwrap()
}

#[test]
fn a_typo_is_corrected_once_and_a_reagent_that_started_never_again() {
    let lab = start();
    let typo = cancel_a_typo(&lab);
    lab.laptop("laptop");
    lab.run("run lab reagent name=right --key FC1").exits(16).says("--replace");
    let line = "run lab reagent name=right --key fc1 --json --replace";
    let right = lab.run(line).exits(10).json();
    assert_eq!(right["replaces"], *typo);
    for home in ["owner", "laptop"] {
        for line in [line, &format!("{line}={typo}"), "status lab/FC1 --json"] {
            assert_eq!(id(&lab.run_as(home, line).exits(10).json()), id(&right));
        }
        lab.run_as(home, &format!("{line}={}", id(&right)))
            .exits(16)
            .says("may have used a reagent");
        for option in ["", "--replace", &format!("--replace={typo}")] {
            lab.run_as(home, &format!("run lab reagent name=typo --key FC1 {option}")).exits(16);
        }
    }
    let old = lab.run(&format!("status {typo}")).exits(11).prints(&id(&right)[..12]);
    assert!(!old.stdout.contains("never will"), "{old:?}");
    assert_eq!((lab.uses("typo"), lab.uses("right")), (0, 1));
}

#[test]
fn a_repeated_command_makes_no_other_job_although_the_key_was_new() {
    let lab = start();
    let line = "run lab analyse name=a --key A --json --replace";
    let first = lab.run(line).exits(10).json();
    assert_eq!(id(&lab.run(line).exits(10).json()), id(&first));
    lab.run(&format!("{line}=lab/A")).exits(1).says("by its ID");
    lab.run(&format!("run lab analyse name=a --key B --replace={}", id(&first)))
        .exits(1)
        .says("another");
    lab.run("run lab analyse name=a --replace").exits(2);
    lab.write("mended", "");
    let second = lab.run(&format!("{line}={}", id(&first))).exits(0).json();
    lab.run(&format!("{line}={}", id(&second))).exits(16).says("succeeded");
    assert_eq!(lab.uses("a"), 2);
    lab.laptop("laptop");
    lab.run_as("laptop", &format!("fetch {} --out old", id(&first))).exits(10);
    assert!(lab.read("old/stderr").contains("mended"));
}

#[test]
fn a_sheet_repeats_a_failed_analysis_and_the_steps_that_depend_on_it() {
    let lab = start();
    lab.write(
        "steps.csv",
        "worker,task,key,name,input\nlab,analyse,A,a,\nlab,copy,B,,sealrun://lab/A/stdout\n\
         lab,copy,C,,sealrun://lab/B/copy\nlab,copy,,,sealrun://lab/C/copy\nlab,use,D,d,\nlab,analyse,E,e,\n",
    );
    let states =
        |rows: &[Value]| Vec::from_iter(rows.iter().map(|row| row["state"] == "succeeded"));
    let twice = |line: &str| {
        let [rows, again] = [(); 2].map(|()| lab.run(line).exits(10).rows());
        assert!(rows.iter().map(id).eq(again.iter().map(id)));
        rows
    };
    twice("batch steps.csv");
    let rows = twice("batch steps.csv --replace");
    assert_eq!(states(&rows), [false, false, false, false, true, false]);
    lab.write("mended", "aligned");
    let rows = twice(&format!("batch steps.csv --out out --replace={}", id(&rows[0])));
    assert_eq!(states(&rows), [true, true, true, true, true, false]);
    assert!(twice("batch steps.csv").iter().map(id).eq(rows.iter().map(id)));
    assert_eq!(lab.read("out/C/copy"), "aligned");
    assert_eq!(["a", "d", "e"].map(|name| lab.uses(name)), [3, 1, 2]);
    lab.run(&format!("batch steps.csv --replace={}", id(&rows[3]))).exits(1).says("no row");
}

#[test]
fn a_replacement_is_left_for_a_worker_that_is_off_and_can_be_cancelled_there() {
    for (cancels, code) in [(false, 10), (true, 11)] {
        let mut lab = start();
        cancel_a_typo(&lab);
        lab.worker.kill();
        let line = "submit lab reagent name=right --key FC1 --replace --leave";
        let right = lab.run(line).line();
        assert_eq!(lab.run(line).line(), right);
        assert_eq!(id(&lab.run("status lab/FC1 --json").json()), right);
        if cancels {
            lab.run("cancel lab/FC1").exits(14).says("cancel is left");
        }
        lab.relay.kill();
        lab.start_relay();
        lab.start_worker();
        lab.run("wait lab/FC1").exits(code);
        assert_eq!(lab.uses("right"), usize::from(!cancels));
    }
}

#[test]
fn a_reagent_that_has_gone_to_another_worker_is_not_replaced() {
    let lab = start();
    cancel_a_typo(&lab);
    let _other = add_other(&lab);
    lab.run("run other reagent name=right --key FC1").exits(10);
    lab.run("run lab reagent name=right --key FC1 --replace")
        .exits(1)
        .says("given to worker other");
    assert_eq!(lab.uses("right"), 1);
}

#[test]
fn a_home_that_has_only_the_old_job_learns_of_its_replacement() {
    let mut lab = start();
    let typo = cancel_a_typo(&lab);
    let _other = add_other(&lab);
    let lines = [
        ("run other reagent name=right --key FC1".to_owned(), 1),
        ("run lab reagent name=typo --key FC1 --json".to_owned(), 11),
        (format!("status {typo} --json"), 11),
        (format!("wait {typo} --json"), 11),
    ];
    for home in ["h0", "h1", "h2", "h3", "late"] {
        lab.laptop(home);
        lab.run_as(home, &format!("add other {}", lab.read("other.address"))).exits(0);
        lab.run_as(home, &lines[1].0).exits(11);
        lab.run_as(home, &format!("status {typo}")).exits(11).prints("never will");
    }
    // Those homes never hear of the job in between.
    lab.run("worker pause --dir lab").exits(0);
    let second = lab.run("submit lab reagent name=typo2 --key FC1 --replace").line();
    lab.run("cancel lab/FC1").exits(11);
    lab.run("worker resume --dir lab").exits(0);
    let line = format!("run lab reagent name=right --key FC1 --json --replace={second}");
    let right = lab.run(&line).exits(10).json();
    for (index, (line, code)) in lines.iter().enumerate() {
        let said = lab.run_as(&format!("h{index}"), line).exits(*code);
        assert!(*code == 1 || said.json()["replaced_by"] == id(&right), "{line}");
    }
    lab.run("worker stop --dir lab --wait").exits(0);
    lab.worker.kill();
    lab.run_as("late", &lines[0].0).exits(1).says("given to worker lab");
    assert_eq!(lab.uses("right"), 1);
}

#[test]
fn a_command_that_followed_an_open_job_does_not_replace_it_when_repeated() {
    let lab = start();
    lab.run("worker pause --dir lab").exits(0);
    let first = lab.run("submit lab analyse name=a --key A").line();
    let line = "lab analyse name=a --key A --json --replace";
    assert_eq!(id(&lab.run(&format!("submit {line}")).json()), first);
    lab.run("worker resume --dir lab").exits(0);
    lab.run("wait lab/A").exits(10);
    assert_eq!(id(&lab.run(&format!("run {line}")).exits(10).json()), first);
    assert_eq!(lab.uses("a"), 1);
    lab.run(&format!("run {line}={first}")).exits(10);
    assert_eq!(lab.uses("a"), 2);
}
