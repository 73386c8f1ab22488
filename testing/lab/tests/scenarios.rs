//! Small versions of every scenario, on real processes. They need the `sealrun` program, which
//! `cargo test --workspace` builds.

use serde_json::Value;
use std::process::{Command, Stdio};

/// Returns the verdict of a scenario, which must pass.
fn pass(arguments: &str) -> Value {
    let output = lab(arguments).output().unwrap();
    let (verdict, progress) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{progress}{verdict}");
    serde_json::from_str(&verdict).unwrap()
}

fn lab(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_sealrun-lab"));
    // Each party's memo is then in its own folder, and none is left behind.
    command.env("SEALRUN_RUNTIME_DIR", "runtime");
    command.args(arguments.split(' ')).args([
        "--dir",
        env!("CARGO_TARGET_TMPDIR"),
        "--timeout",
        "900",
    ]);
    command
}

fn disks(cases: &str) {
    pass(&format!("disks {cases} --workers 2 --rate 50 --beat-ms 300"));
}

#[test]
fn the_benchmark_reports_the_fields_of_the_nats_harness() {
    for form in ["--jobs 500 --nodes 3", "--jobs 50 --rate 100"] {
        let report = pass(&format!("bench {form} --workers 4 --users 20 --drivers 2"));
        assert_eq!(report["each_ran_once"], true);
        assert!(report["sends_per_job"].as_f64().unwrap() >= 3.0);
        for field in ["/jobs_per_s", "/ack_ms/p99", "/result_ms/p99", "/cpu_s_per_1000_jobs/total"]
        {
            assert!(report.pointer(field).unwrap().as_f64().unwrap() > 0.0, "{field}: {report}");
        }
    }
}

#[test]
fn a_pools_sweep_starts_each_job_once_while_machines_go() {
    let sweep = "sweep --machines 4 --jobs 300 --shortest-ms 50 --dark-ms 500 --harm";
    assert_eq!(pass(&format!("{sweep} shutdown"))["interrupted"], 0);
    assert_eq!(pass(&format!("{sweep} power-cut"))["started_twice"], 0);
}

#[test]
fn promises_hold_while_processes_are_killed_and_messages_damaged() {
    let verdict = pass("chaos --jobs 600 --workers 12 --users 24 --seconds 4 --damage");
    assert!(verdict["proxy"]["dropped"].as_u64().unwrap() > 0);
    assert!(verdict["kills"]["workers"].as_u64().unwrap() > 0);
    assert_eq!(verdict["retries"], 600);
}

#[test]
fn a_download_resumes_after_each_party_is_killed() {
    let verdict = pass("transfer --mib 256 --downloads 2 --untimed");
    assert!(verdict["proxy"]["dropped"].as_u64().unwrap() > 0);
}

#[test]
fn a_large_result_is_timed_through_the_command_line() {
    assert!(pass("object --mb 20 --untimed")["exit_to_file_mb_s"].as_f64().unwrap() > 0.0);
}

#[test]
fn promises_hold_when_a_workers_disk_fails() {
    disks("worker-rolled-back worker-damaged worker-wiped worker-cloned");
}

#[test]
fn promises_hold_when_mirrors_fail() {
    disks("mirror-wiped mirror-rolled-back only-relay-wiped mirrors-lie");
}

#[test]
fn mirrors_that_forge_and_replay_replies_interrupt_no_job() {
    disks("mirrors-forge");
}

#[test]
fn promises_hold_when_nodes_come_and_go() {
    disks("node-killed node-frozen nodes-replaced rolling-restart");
}

#[test]
#[ignore = "slow"]
fn promises_hold_through_chores_while_every_worker_is_off() {
    pass("chores --workers 3 --jobs 30 --most-nodes 4");
}

#[test]
#[ignore = "slow"]
fn the_filling_of_a_new_disk_is_timed() {
    let verdict = pass("repair --mb 24 --result-mb 2 --workers 3 --rate 10 --untimed");
    assert_eq!(verdict["retries"], 12, "every result is fetched afterwards");
}

#[test]
fn a_flood_drains() {
    pass(
        "flood --jobs 3000 --workers 8 --users 40 --drivers 3 --history 500 --outage-s 1 --untimed",
    );
}

#[test]
#[ignore = "needs libfaketime"]
fn replays_and_wrong_clocks_change_nothing() {
    pass("replay --days 16 --jobs 20 --replays 5000 --untimed");
}

#[test]
fn children_die_with_a_killed_lab() {
    // The lab resolves links in the paths that it gives its children.
    let parent = std::fs::canonicalize(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let dir = tempfile::tempdir_in(parent).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_sealrun-lab"));
    command.env("SEALRUN_RUNTIME_DIR", "runtime");
    command.args(["chaos", "--workers=2", "--users=2", "--jobs=100", "--dir"]).arg(dir.path());
    let mut lab = command.stderr(Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(lab.stderr.as_mut().unwrap(), &mut [0]).unwrap();
    let living = || {
        let lines = std::fs::read_dir("/proc")
            .unwrap()
            .flatten()
            .flat_map(|it| std::fs::read(it.path().join("cmdline")));
        lines
            .filter(|line| String::from_utf8_lossy(line).contains(dir.path().to_str().unwrap()))
            .count()
    };
    assert!(living() >= 5);
    lab.kill().unwrap();
    lab.wait().unwrap();
    let gone = (0..600).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        living() == 0
    });
    assert!(gone);
}
