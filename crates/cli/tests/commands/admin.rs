//! A lab's administrator at work.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;

use crate::harness::{Lab, Process, eventually, free_address};

#[test]
fn tasks_reload_and_a_mistake_changes_nothing() {
    let lab = Lab::start();
    lab.add_tasks("[tasks.hello]\ncommand = [\"echo\", \"hello\"]\nrequire_key = true\n");
    lab.run("worker check --dir lab").exits(0).prints("hello (needs --key)");
    lab.run("worker reload --dir lab").exits(0);
    lab.run("run lab hello").exits(13).says("key");
    lab.run("doctor --dir lab").exits(0);

    lab.add_tasks("[tasks.lost]\ncommand = [\"/opt/not-installed\"]\n");
    lab.run("worker check --dir lab").exits(0).says("task lost cannot start /opt/not-installed");
    lab.run("doctor --dir lab").exits(1).prints("task lost cannot start");

    lab.add_tasks("timeot = \"1h\"\n");
    for verb in ["check", "reload"] {
        lab.run(&format!("worker {verb} --dir lab")).exits(1).says("timeot");
    }
    lab.run("doctor --dir lab").exits(1).prints("timeot");
    lab.run("run lab hello --key K").exits(0).prints("hello");
}

#[test]
fn a_folder_holds_one_worker() {
    let mut lab = Lab::start();
    lab.worker.kill();
    lab.run("worker status --dir lab").exits(1).says("no worker is running");
    lab.start_worker();
    lab.run("worker users --dir lab").exits(0).prints("owner");
    assert_eq!(lab.run("worker address --dir lab").line(), lab.address);
    lab.run("worker run --dir lab").exits(1).says("running");
    let owner = lab.run("address").line();
    lab.run(&format!("worker init --dir lab --relay {} --owner {owner}", lab.url)).exits(1);
    lab.run("worker status --dir nowhere").exits(1).says("nowhere");
    lab.run("worker status --dir lab").exits(0).prints("slots").prints("mirrors");
    lab.run("run lab use name=a").exits(0);
}

#[test]
fn a_folder_that_is_opened_to_other_accounts_is_closed_again() {
    let mut lab = Lab::start();
    let dir = lab.path("lab");
    let open = || fs::set_permissions(&dir, Permissions::from_mode(0o777)).unwrap();
    let is_private = || dir.metadata().unwrap().permissions().mode() & 0o777 == 0o700;
    open();
    eventually("the running worker closes it", is_private);
    lab.worker.kill();
    open();
    lab.start_worker();
    lab.run("run lab use name=a").exits(0);
    assert!(is_private());
}

#[test]
fn a_task_cannot_read_the_identity_of_an_owner_on_the_same_account() {
    let mut lab = Lab::start();
    let read = format!("run lab script 'text=cat {}'", lab.path("owner/identity").display());
    assert_eq!(lab.run(&read).exits(10).stdout, "");

    // As after a recovery on another machine, where the owner's home is not.
    lab.worker.kill();
    lab.write("lab/worker.toml", lab.read("lab/worker.toml").replace("/owner\"]", "/gone\"]"));
    lab.start_worker();
    assert_eq!(lab.run(&read).exits(10).stdout, "");
    lab.write("samples", "S1");
    assert_eq!(lab.run(&read.replace("owner/identity", "samples")).exits(0).stdout, "S1");
}

#[test]
fn drain_and_sigterm_let_running_jobs_finish() {
    let mut lab = Lab::start();
    lab.hold("a");
    lab.run("worker drain --dir lab").exits(0);
    let mut late = lab.spawn("run lab use name=late");
    eventually("the user is told", || late.stderr().contains("draining"));
    lab.worker.signal(Signal::TERM);
    lab.release("a");
    lab.worker.finish().exits(0);
    assert_eq!(lab.uses("late"), 0);

    lab.worker = lab.spawn("worker run --dir lab --json");
    lab.run("wait lab/a").exits(0);
    late.finish().exits(0);
    eventually("the log is written", || lab.worker.stderr().contains('\n'));
    let log = lab.worker.stderr();
    let first: serde_json::Value = log.lines().next().unwrap().parse().unwrap();
    assert!(first["level"].is_string() && first["message"].is_string(), "{log}");
}

#[test]
fn the_export_is_safe_in_a_spreadsheet() {
    let lab = Lab::start();
    let escape = lab.run("run lab use name=a --key '=cmd|calc,\x1b'").says("U+001B");
    assert!(!escape.stderr.contains('\x1b') && lab.uses("a") == 0);
    lab.run("run lab use name=a --key '=cmd|calc,\x0b'").exits(0);
    lab.run("worker export --dir lab").exits(0).prints(r#""'=cmd|calc,\u{b}""#).prints("succeeded");
    assert_eq!(lab.run("worker export --dir lab --json").json()[0]["key"], "=cmd|calc,\x0b");
}

#[test]
fn a_forgotten_key_can_be_used_again() {
    let lab = Lab::start();
    lab.laptop("laptop");
    lab.run("run lab use name=a --key K").exits(0);
    lab.run("worker forget-keys --dir lab owner K").exits(0);
    lab.run_as("laptop", "run lab use name=b --key K").exits(0);
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 1]);
}

#[test]
fn the_owner_rebuilds_a_lost_worker_from_mirrors_of_the_labs_own() {
    let mut lab = Lab::start();
    lab.laptop("laptop");
    let first = lab.run("run lab use name=a --key K --json").exits(0).json();
    let (_mirror, address) = move_to_own_mirror(&lab);

    lab.worker.kill();
    std::fs::remove_dir_all(lab.path("lab")).unwrap();
    assert_eq!(
        lab.run(&format!("worker recover --dir lab lab --mirror {address}")).line(),
        lab.address
    );
    lab.start_worker();
    let again = lab.run_as("laptop", "run lab use name=a --key K --json").exits(0).json();
    assert_eq!(again["outcome_digest"], first["outcome_digest"]);
    lab.run("run lab use name=b").exits(0);
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 1]);
}

#[test]
fn a_restart_does_not_wait_for_an_own_mirror_that_was_declared_dead() {
    let mut lab = Lab::start();
    let (_first, kept) = move_to_own_mirror(&lab);
    let mut second = lab.spawn(&format!("mirror --dir second --relay {}", lab.url));
    eventually("the mirror prints its address", || second.stdout().ends_with('\n'));
    let dead = second.stdout().trim().to_owned();
    lab.run(&format!("worker mirrors --dir lab --use {kept} --use {dead}")).exits(0);
    eventually("both are members", || {
        let mirrors = lab.run("worker mirrors --dir lab --json").exits(0).json();
        mirrors.as_array().unwrap().iter().filter(|m| m["role"] == "member").count() == 2
    });
    second.kill();
    lab.run(&format!("worker mirrors --dir lab --declare-dead {dead}")).exits(0);
    lab.run("run lab use name=a").exits(0);
    lab.worker.kill();
    lab.start_worker();
    lab.run("run lab use name=b").exits(0);
}

#[test]
fn a_dead_mirror_is_waited_for_until_the_owner_says_so() {
    let mut lab = Lab::start();
    let (mut mirror, address) = move_to_own_mirror(&lab);
    lab.run("run lab use name=a --key K").exits(0);
    mirror.kill();
    lab.worker.kill();
    lab.start_worker();
    lab.run("run lab use name=waits --wait 1s").exits(14);
    assert_eq!(lab.uses("waits"), 0);

    let stranger = format!("worker mirrors --dir lab --declare-dead {}", lab.address);
    lab.run(&stranger).exits(1).says("not one of this worker's mirrors");
    lab.run("worker mirrors --dir lab --use-relay").exits(0);
    lab.run(&format!("worker mirrors --dir lab --declare-dead {address}")).exits(0);
    lab.laptop("laptop");
    lab.run_as("laptop", "run lab use name=a --key K").exits(0);
    lab.run_as("laptop", "run lab use name=b").exits(0);
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 1]);
}

fn move_to_own_mirror(lab: &Lab) -> (Process, String) {
    let mirror = lab.spawn(&format!("mirror --dir mirror --relay {}", lab.url));
    eventually("the mirror prints its address", || mirror.stdout().ends_with('\n'));
    let address = mirror.stdout().trim().to_owned();
    lab.run(&format!("worker mirrors --dir lab --use {address}")).exits(0);
    eventually("it is the only member", || {
        let mirrors = lab.run("worker mirrors --dir lab --json").exits(0).json();
        let members = mirrors.as_array().unwrap().iter().filter(|m| m["role"] == "member");
        members.map(|member| &member["address"]).eq([&address])
    });
    (mirror, address)
}

#[test]
fn an_interrupted_run_pauses_its_task_until_that_pause_is_ended() {
    let mut lab = Lab::start();
    let used = lab.path("scan.used");
    lab.add_tasks(&format!(
        "[tasks.scan]\ncommand = ['sh', '-c', 'echo >> {}; sleep $0', '{{seconds}}']\n\
         params.seconds = {{ type = 'int' }}\nslots = 1\npause_on_interrupt = 'task'",
        used.display()
    ));
    lab.run("worker reload --dir lab").exits(0);
    lab.run("submit lab scan seconds=600 --key S1").exits(0);
    lab.run("submit lab scan seconds=0 --key S2").exits(0);
    eventually("the first starts", || lab.uses("scan") == 1);
    lab.run("worker stop --dir lab --kill").exits(0);
    lab.start_worker();
    lab.run("wait lab/S1").exits(12);
    lab.worker.kill();
    lab.start_worker();
    lab.run("run lab use name=other").exits(0);
    lab.run("status lab/S2").prints("resume the task");
    lab.run("worker resume --dir lab 0123456789abcdef").exits(1).says("no pause has");
    assert_eq!(lab.uses("scan"), 1);
    let status = lab.run("worker status --dir lab --json").json();
    lab.run(&format!("worker resume --dir lab {}", status["pauses"][0]["id"])).exits(0);
    lab.run("wait lab/S2").exits(0);
}

#[test]
fn metrics_follow_the_jobs_and_are_served_only_where_the_settings_say() {
    let mut lab = Lab::start();
    let address = free_address();
    lab.run("worker metrics --dir lab").exits(0).prints("jobs_total{state=\"interrupted\"} 0\n");
    lab.worker.kill();
    let settings = lab.read("lab/worker.toml");
    lab.write("lab/worker.toml", format!("metrics = '{}'\n{settings}", &lab.url["ws://".len()..]));
    lab.run("worker run --dir lab").exits(1).says("cannot serve metrics");
    lab.write("lab/worker.toml", format!("metrics = '{address}'\n{settings}"));
    lab.start_worker();
    lab.run("run lab use name=secret --key FC1").exits(0);
    lab.run("run lab use name=b code=1").exits(10);
    lab.run("worker pause --dir lab --task use").exits(0);
    lab.run("submit lab use name=c").exits(0);
    let get = |path: &str| {
        let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
        write!(stream, "GET {path} HTTP/1.1\r\nHost: lab\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        response
    };
    let _idle = TcpStream::connect(address).unwrap();
    let text = get("/metrics");
    for line in [
        "jobs_total{state=\"succeeded\"} 1",
        "jobs_total{state=\"failed\"} 1",
        "waiting{reason=\"paused\"} 1",
        "waiting{reason=\"space\"} 0",
        "paused 0",
        "paused_tasks 1",
        "queued_jobs 1",
        "keys 1",
        "mirrors 1",
    ] {
        assert!(text.contains(&format!("\nsealrun_worker_{line}\n")), "no {line} in {text}");
    }
    assert!(!text.contains("secret") && !text.contains("FC1"));
    assert!(get("/").starts_with("HTTP/1.1 404"));
    eventually("it has a quorum", || get("/metrics").contains("has_quorum 1"));
    lab.relay.kill();
    eventually("it shows the outage", || {
        let text = get("/metrics");
        ["relay_connected 0", "has_quorum 0", "mirrors_up 0"].iter().all(|it| text.contains(it))
    });
}

#[test]
fn a_job_that_is_meant_for_a_fleets_member_is_not_shared_with_a_local_namesake() {
    let lab = Lab::start();
    let join = |home: &str, invite: &str| {
        let invitation = lab.run(invite).line();
        lab.run_as(home, &format!("join {invitation}")).exits(0);
    };
    join("local-cy", "worker invite --dir lab cy");
    join("local-dee", "worker invite --dir lab dee");
    lab.run("fleet init core").exits(0);
    let ticket = lab.run("fleet enrol seq").line();
    lab.run(&format!("worker init --dir lab --fleet {ticket}")).exits(0);
    join("bob", "fleet invite bob");
    join("cy", "fleet invite cy");
    lab.run("fleet status --wait 80s").exits(0);

    lab.run_as("bob", "run seq use name=a --reader cy").exits(13).says("cy@core");
    let job = lab.run_as("bob", "submit seq use name=a --reader cy@core --reader dee").line();
    lab.run_as("cy", &format!("wait {job}")).exits(0);
    lab.run_as("local-cy", &format!("wait {job}")).exits(1);
    lab.run_as("cy", "run seq use name=b --reader bob").exits(0);
    lab.run_as("local-dee", "run lab use name=c --reader cy").exits(0);
}

#[test]
fn a_file_of_tasks_that_every_account_could_replace_is_refused() {
    let lab = Lab::start();
    let chmod = |path, mode| fs::set_permissions(lab.path(path), Permissions::from_mode(mode));
    fs::create_dir_all(lab.path("share/inner")).unwrap();
    lab.write("share/inner/tasks.toml", "[tasks.new]\ncommand = ['true']");
    std::os::unix::fs::symlink("share/inner/tasks.toml", lab.path("link.toml")).unwrap();
    chmod("share/inner/tasks.toml", 0o644).and(chmod("share/inner", 0o755)).unwrap();
    let settings = lab.read("lab/worker.toml");
    for path in ["../share/inner/tasks.toml", "../link.toml"] {
        lab.write("lab/worker.toml", format!("include = ['{path}']\n{settings}"));
        chmod("share", 0o777).unwrap();
        lab.run("worker check --dir lab").exits(1).says("every account may replace");
        chmod("share", 0o1777).unwrap();
        lab.run("worker check --dir lab").exits(0);
    }
}
