//! A result is whole, or its job says why not.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

use crate::harness::{Lab, eventually};

fn kept(lab: &Lab, job: &serde_json::Value) -> PathBuf {
    lab.path("lab.jobs/left").join(job["job"].as_str().unwrap())
}

fn note(job: &serde_json::Value) -> &str {
    job["note"].as_str().unwrap()
}

#[test]
fn a_passing_fault_is_waited_out() {
    let lab = Lab::start();
    lab.hold("a");
    let limit = |limit| prlimit(Some(lab.worker.pid()), Resource::Nofile, limit).unwrap();
    let usual = limit(Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) });
    lab.release("a");
    eventually("it meets the fault", || lab.worker.stderr().contains("cannot store its output"));
    limit(usual);
    lab.run("wait lab/a --out out").exits(0);
    assert_eq!(lab.read("out/part"), "part\n");
}

#[test]
fn a_fifo_is_named_and_does_not_fail_the_job() {
    let lab = Lab::start();
    let job = lab.run("run lab script 'text=echo calls > vcf; mkfifo pipe' --out out --json");
    let job = job.exits(0).json();
    assert!(note(&job).contains("\"pipe\""), "{job}");
    assert_eq!(lab.read("out/vcf"), "calls\n");
}

#[test]
fn output_over_the_tasks_limit_is_kept_and_the_rest_is_delivered() {
    let mut lab = Lab::start();
    let script = "echo log; echo small > small; head -c 3000000 /dev/zero > large";
    lab.add_tasks(&format!(
        "[tasks.big]\ncommand = ['sh', '-c', '{script}']\nmax_output = '1MiB'\n"
    ));
    lab.run("worker reload --dir lab").exits(0);
    let job = lab.run("run lab big --out out --json").exits(10).json();
    assert!(note(&job).contains("max_output") && note(&job).contains("\"large\""), "{job}");
    assert_eq!([lab.read("out/stdout"), lab.read("out/small")], ["log\n", "small\n"]);
    assert!(job["exit_code"] == 0 && note(&job).contains("sealrun worker kept"), "{job}");
    lab.worker.kill();
    lab.start_worker();
    lab.run("run lab use name=a").exits(0);
    assert_eq!(fs::metadata(kept(&lab, &job).join("out/large")).unwrap().len(), 3_000_000);
}

#[test]
fn links_arrive_and_one_that_points_outside_is_named_and_not_followed() {
    let lab = Lab::start();
    lab.write("secret", "key");
    let script = format!("echo x > a; ln -s a inner; ln -s {} outer", lab.path("secret").display());
    let job = lab.run(&format!("run lab script 'text={script}' --out out --json")).exits(0).json();
    assert_eq!(fs::read_link(lab.path("out/inner")).unwrap(), PathBuf::from("a"));
    assert!(lab.path("out/outer").symlink_metadata().is_err());
    assert!(note(&job).contains("\"outer\""), "{job}");
}

#[test]
fn a_worker_that_is_killed_while_sealing_goes_on_and_the_job_succeeds() {
    let mut lab = Lab::start();
    let sum = lab.path("sum");
    let script = format!("head -c 150000000 /dev/urandom > data; md5sum data > {}", sum.display());
    lab.run(&format!("submit lab script 'text={script}' --key k")).exits(0);
    let blobs = lab.path("lab/blobs");
    let sealed = || {
        let files = fs::read_dir(&blobs).unwrap().flatten().map(|it| it.path());
        Vec::from_iter(files.filter(|path| path.extension().is_none()))
    };
    eventually("some is sealed", || !sealed().is_empty());
    lab.worker.kill();
    let segments = sealed();
    lab.start_worker();
    lab.run("wait lab/k --out out").exits(0);
    assert!(segments.iter().all(|it| it.exists()), "it began again under another key");
    let check = Command::new("md5sum").arg("-c").arg(sum).current_dir(lab.path("out")).output();
    assert!(check.unwrap().status.success());
}

#[test]
fn the_log_has_each_jobs_start_and_end() {
    let lab = Lab::start();
    let job = lab.run("run lab use name=a code=3 --json").exits(10).json();
    eventually("the log is written", || lab.worker.stderr().contains("exit_code"));
    let log = lab.worker.stderr();
    let lines =
        Vec::from_iter(log.lines().filter(|line| line.contains(job["job"].as_str().unwrap())));
    assert!(lines[0].contains("starting") && lines[1].contains("exit_code=3"), "{log}");
}

#[test]
fn the_end_of_a_log_is_read_while_it_grows_and_once_it_is_stored() {
    let lab = Lab::start();
    for lines in [9, 2_000_000] {
        let [written, gate] = ["written", "gate"].map(|it| lab.path(&format!("{it}{lines}")));
        let (written_name, gate_name) = (written.display(), gate.display());
        let text = format!(
            "seq {lines}; seq 3 >&2; touch {written_name}; \
             until [ -e {gate_name} ]; do sleep 0.05; done; printf end"
        );
        lab.run(&format!("submit lab script 'text={text}' --key {lines}")).exits(0);
        let tail = |rest| lab.run(&format!("logs lab/{lines} --tail {rest}")).exits(0);
        let last = format!("{}\n{lines}\n", lines - 1);
        eventually("all is written", || written.exists() && tail(2).stderr == "2\n3\n");
        eventually("all is logged", || tail(2).stdout == last);
        assert_eq!(tail(30_000).stdout.lines().count(), lines.min(30_000));
        let mut follower = lab.spawn(&format!("logs lab/{lines} --tail 2 -f"));
        eventually("it follows", || follower.stdout() == last);
        std::fs::write(gate, "").unwrap();
        assert_eq!(follower.finish().exits(0).stdout, last.clone() + "end");
        assert_eq!([tail(3).stdout, tail(0).stdout], [last + "end", String::new()]);
    }
}
