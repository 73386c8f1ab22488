//! What a task gets, and what becomes of its processes.

use crate::harness::{Lab, eventually};

fn lab_with(tasks: &str) -> Lab {
    let lab = Lab::start();
    lab.add_tasks(tasks);
    lab.run("worker reload --dir lab").exits(0);
    lab
}

#[test]
fn a_task_has_the_settings_that_its_worker_was_started_with() {
    const SETTINGS: &str =
        "grep -E 'THP|Umask|Cpus_allowed:|^Groups' /proc/self/status; ulimit -Sn; ulimit -Hn; nice";
    let mut lab = lab_with(&format!("[tasks.settings]\ncommand = ['sh', '-c', {SETTINGS:?}]"));
    lab.worker.kill();
    let setup = format!("umask 027 && ulimit -Sn 700 && ({SETTINGS}) >outside");
    lab.worker = lab.spawn_after(&setup, "worker run --dir lab");
    let inside = lab.run("run lab settings").exits(0).stdout;
    assert_eq!(inside, lab.read("outside"));
    assert!(inside.contains("\n700\n"));
}

#[test]
fn only_the_threads_that_commit_outrank_a_task() {
    let mut lab = lab_with("");
    for (start, setup) in [(0, ""), (3, "renice -n 3 $$ &&")] {
        lab.worker.kill();
        // Without the right to raise its priority, the second `nice` prints the usual one.
        let setup = format!("{setup} nice >usual && nice -n -10 nice >raised");
        lab.worker = lab.spawn_after(&setup, "worker run --dir lab");
        let of_task = lab.run("run lab script text=nice").exits(0).stdout;
        let usual = lab.read("usual");
        assert_eq!(of_task, usual, "started at {start}");
        let raised = if usual == "0\n" { lab.read("raised") } else { usual.clone() };
        let threads = std::fs::read_dir(format!("/proc/{}/task", lab.worker.pid())).unwrap();
        for stat in threads.flat_map(|it| std::fs::read_to_string(it?.path().join("stat"))) {
            let (name, fields) = stat.split_once('(').unwrap().1.split_once(") ").unwrap();
            let wanted =
                if ["sealrun", "sync", "runner"].contains(&name) { &raised } else { &usual };
            assert_eq!(fields.split(' ').nth(16), Some(wanted.trim()), "{name}");
        }
    }
}

#[test]
fn a_task_is_told_its_user_and_key() {
    let lab = Lab::start();
    lab.run("run lab script 'text=echo $SEALRUN_USER/$SEALRUN_KEY.' --key FC1")
        .prints("owner/FC1.");
}

#[test]
fn a_job_says_when_it_ran_although_its_worker_was_away_at_its_end() {
    let mut lab = Lab::start();
    let (began, over, go) = (lab.path("began"), lab.path("over"), lab.path("go"));
    let now = "date -u +%FT%T.%3NZ";
    let script =
        format!("{now} >{began:?}; until [ -e {go:?} ]; do sleep 0.01; done; {now} >{over:?}");
    lab.run(&format!("submit lab script 'text={script}' --key K")).exits(0);
    eventually("it starts", || began.exists());
    lab.worker.kill();
    let has_handover = |kind: &str| {
        let all = std::fs::read_dir(lab.path("lab.jobs/handovers"));
        all.into_iter().flatten().flatten().any(|it| it.path().extension().unwrap() == kind)
    };
    eventually("the shim is on its own", || has_handover("earlier"));
    lab.write("go", "");
    eventually("it ends", || has_handover("last"));
    let back = humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string();
    lab.start_worker();
    let job = lab.run("wait lab/K --json").exits(0).json();
    let (began, over) = (lab.read("began"), lab.read("over"));
    let [started, exited] = ["started_at", "exited_at"].map(|name| job[name].as_str().unwrap());
    assert!([started, began.trim(), over.trim(), exited, &back].is_sorted(), "{job}");
    assert_eq!(lab.run("jobs --worker lab --json").json()[0]["exited_at"], exited);
    lab.run("status lab/K").exits(0).prints("by the worker's clock");
    lab.run("worker export --dir lab").exits(0).prints("started_at");
    assert!(lab.run("cancel lab/unused --json").json()["started_at"].is_null());
}

#[test]
fn an_outcome_says_what_all_of_a_jobs_processes_used() {
    let lab = Lab::start();
    // Each `dd` fills its buffer, and keeps it until its reader has gone.
    let hold = "dd if=/dev/zero bs=64M count=1 | (head -c1; sleep 6)";
    let job = lab.run(&format!("run lab script 'text={hold} & {hold}; wait' --key K --json"));
    let job = job.exits(0).json();
    let mebibytes = job["peak_memory_bytes"].as_u64().unwrap() >> 20;
    assert!((128..192).contains(&mebibytes), "{job}");
    assert!((0.001..6.0).contains(&job["cpu_seconds"].as_f64().unwrap()), "{job}");
    assert_eq!(lab.run("jobs --worker lab --json").json()[0]["cpu_seconds"], job["cpu_seconds"]);
    lab.run("status lab/K").prints("CPU time").prints("peak memory");

    let brief = lab.run("run lab script 'text=dd if=/dev/zero of=/dev/null bs=64M count=1' --json");
    assert!((64..96).contains(&(brief.json()["peak_memory_bytes"].as_u64().unwrap() >> 20)));
}

#[test]
fn a_compressor_behind_the_shell_finishes_its_file() {
    let lab = Lab::start();
    lab.run("run lab script 'text=seq 1000 | (sleep 2; cat) >table &' --out result").exits(0);
    assert_eq!(lab.read("result/table").lines().count(), 1000);
}

#[test]
fn status_names_what_a_task_has_left_and_check_names_the_task() {
    let lab = lab_with("[tasks.serve]\ncommand = ['sh', '-c', 'sleep 600 &']\nlinger = '9m'");
    lab.run("worker check --dir lab")
        .exits(0)
        .says("task serve uses `linger` and has no `daemons`");
    lab.run("submit lab serve --key K").exits(0);
    eventually("it is named", || lab.run("status lab/K").stdout.contains("left running: sleep"));
    assert_eq!(lab.run("status lab/K --json").json()["state"], "running");
}

#[test]
fn a_result_that_is_not_whole_fails_with_its_true_exit_code() {
    let lab = lab_with(
        r#"
        [tasks.cut]
        command = ["sh", "-c", "(echo part; exec sleep 600) >table &"]
        linger = "1s"
        [tasks.forget]
        command = ["sh", "-c", "echo part >table"]
        outputs = ["table", "calls.vcf"]
        "#,
    );
    for (task, cause) in [("cut", "stopped: sleep"), ("forget", "output calls.vcf")] {
        let job = lab.run(&format!("run lab {task} --json --out {task}")).exits(10).json();
        assert_eq!(job["exit_code"], 0);
        assert!(job["note"].as_str().unwrap().contains(cause), "{job}");
        assert_eq!(lab.read(&format!("{task}/table")), "part\n");
    }
}

#[test]
fn an_optional_file_and_a_flag_come_and_go_and_an_index_comes_back() {
    let lab = lab_with(
        r#"
        [tasks.index]
        command = ["sh", "-c", 'echo $#; echo i >"$1.bai"', "sh", "{bam}", "{mate}", "{fast}"]
        params.bam = { type = "file" }
        params.mate = { type = "file", optional = true }
        params.fast = { type = "bool", flag = "--fast" }
        "#,
    );
    lab.write("s.bam", "1");
    lab.write("t.bam", "2");
    assert_eq!(lab.run("run lab index bam=s.bam mate=t.bam fast=true").exits(0).stdout, "3\n");
    let job = lab.run("run lab index bam=s.bam --json").exits(0).json();
    let index = format!("elsewhere-{:.8}/in/bam/s.bam.bai", job["job"].as_str().unwrap());
    assert_eq!((&job["stdout"], &job["files"]), (&"1\n".into(), &vec![index].into()));
}

#[test]
fn a_reagents_job_waits_while_its_program_is_away() {
    let lab = Lab::start();
    let program = lab.path("share/cat");
    let task = format!("command = [{program:?}, '{{x}}']\nparams.x.type = 'file'");
    lab.add_tasks(&format!("[tasks.plain]\n{task}\n[tasks.reagent]\nrequire_key = true\n{task}\n"));
    lab.run("worker reload --dir lab").exits(0);
    lab.write("sheet", "ACGT");
    let plain = lab.run("run lab plain x=sheet --json").exits(10).json();
    assert!(plain["started"] == false && plain["note"].as_str().unwrap().contains("No such file"));

    for key in ["A", "B", "C"] {
        lab.run(&format!("submit lab reagent x=sheet --key {key}")).exits(0);
    }
    eventually("it says why", || {
        lab.run("worker status --dir lab").stdout.contains("share/cat: No such file")
    });
    assert_eq!(lab.run("cancel lab/C --json").json()["started"], false);
    std::os::unix::fs::symlink("/bin", lab.path("share")).unwrap();
    for key in ["A", "B"] {
        lab.run(&format!("wait lab/{key} --wait 60s")).exits(0).prints("ACGT");
    }
}

#[test]
fn a_check_counts_the_queued_jobs_that_a_restart_would_fail() {
    let lab = Lab::start();
    lab.run("worker pause --dir lab").exits(0);
    lab.run("submit lab use name=a code=9").exits(0);
    assert!(!lab.run("worker check --dir lab").exits(0).stderr.contains("queued"));
    lab.write("lab/worker.toml", lab.read("lab/worker.toml").replace("max = 9", "max = 8"));
    lab.run("worker check --dir lab").exits(0).says("(1 of them");
}
