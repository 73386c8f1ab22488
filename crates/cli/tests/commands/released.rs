//! Folders that a released version wrote (see `../released/make`) must open, whole, and must then
//! keep that version out.
//!
//! A worker drops nothing before it has run for 7 days, so they last whatever the date.

mod inputs;
mod people;
mod pool;
mod work;

use std::fs;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::net::UnixListener;
use std::process::Command;
use std::time::SystemTime;

use serde_json::Value;

use crate::harness::{Process, Scratch, eventually, free_address};

const SAVED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released");
const V0_1: &str = "8d14afa";
const V0_2: &str = "4b546fb";
const V0_3: &str = "b077754";
const V0_4: &str = "3df5ca70";
/// The first to write format 5.
const FORMAT_5: &str = "ddc48bfc";
const V0_5: &str = "bc8a5821";
const V0_6: &str = "2180d0bf";
const RELEASES: [&str; 8] = ["e8c15ad", V0_1, V0_2, V0_3, V0_4, FORMAT_5, V0_5, V0_6];
/// The node's name. It listens elsewhere now.
const SAVED_URL: &str = "ws://127.0.0.1:9499";

#[test]
fn a_released_worker_relay_and_home_carry_on() {
    for release in RELEASES {
        let (old, listen) = unpack(release);
        let _relay = start_relay(&old, listen);
        let listed = old.run("jobs --all --json").exits(0).json();
        assert_eq!(facts(&listed), facts(&saved(&old, "jobs.json")));
        let _worker = start_worker(&old);
        expect_the_same_jobs(&old);
        old.run("run lab script 'text=echo new' --key new").exits(0).prints("new");
        assert_eq!(old.read("runs"), "queued\nnew\n");

        let terms = old.run("relay token list --dir relay --json").json();
        assert_eq!((&terms[0]["name"], &terms[0]["storage"]), (&"ebi".into(), &(1 << 30).into()));
    }
}

#[test]
fn a_released_mirror_rebuilds_its_worker() {
    for release in RELEASES {
        let (old, listen) = unpack(release);
        let _relay = start_relay(&old, listen);
        fs::remove_dir_all(old.path("lab")).unwrap();
        old.run(&format!("worker recover --dir lab {}", old.read("address"))).exits(0);
        redirect(&old, "lab/worker.toml", listen);
        let _worker = start_worker(&old);
        expect_the_same_jobs(&old);
        assert_eq!(old.read("runs"), "queued\n");
    }
}

#[test]
fn released_proofs_vouch_for_what_is_fetched_today() {
    for release in [V0_1, V0_2, V0_3, V0_4, FORMAT_5, V0_5, V0_6] {
        let (old, listen) = unpack(release);
        let (_relay, _worker) = (start_relay(&old, listen), start_worker(&old));
        for key in ["small", "failed", "large"] {
            old.run(&format!("fetch lab/{key} --out {key}"));
            old.run(&format!("verify proofs/{key} {key} --worker {}", old.read("address")))
                .exits(0);
        }
        old.write("large/large", vec![0; 100_000]);
        old.run("verify proofs/large large").exits(1);

        old.run("wait lab/running --out running").exits(12);
        assert_eq!(old.read("running/part"), "half\n");
    }
}

#[test]
fn a_request_that_a_release_left_unsent_is_sent_once() {
    for release in [V0_1, V0_2, V0_3, V0_4, FORMAT_5, V0_5, V0_6] {
        let (old, listen) = unpack(release);
        let (_relay, _worker) = (start_relay(&old, listen), start_worker(&old));
        let unsent = saved(&old, "unsent.json");
        let until = humantime::parse_rfc3339(unsent["may_start_until"].as_str().unwrap()).unwrap();
        let is_valid = SystemTime::now() < until;

        let job = old.run("wait lab/unsent --json").json();
        assert_eq!(job["job"], unsent["job"]);
        assert_eq!(job["state"], if is_valid { "succeeded" } else { "refused" });
        old.run("run lab script 'text=echo late' --key unsent").exits(0).prints("late");
        assert_eq!(old.read("runs"), "queued\nunsent\n");
    }
}

/// Release 0.2.0 kept it inside its entry, so compaction must move it out.
#[test]
#[ignore = "needs libfaketime"]
fn a_released_small_result_outlives_the_trim_of_its_entry() {
    let (old, listen) = unpack(V0_2);
    let _relay = start_relay(&old, listen);
    old.write("clock", "+0");
    let (library, clock) = (crate::clocks::libfaketime(), old.path("clock"));
    let variables = [
        ("LD_PRELOAD", &*library),
        ("FAKETIME_TIMESTAMP_FILE", clock.to_str().unwrap()),
        ("FAKETIME_NO_CACHE", "1"),
    ];
    let worker = old.spawn_with("owner", "worker run --dir lab", &variables);
    old.run("wait lab/queued").exits(0);
    let mut day = 0;
    // The first trim moves the result, and the second leaves it in place.
    eventually("two weeks' entries are trimmed", || {
        day += 1;
        old.write("next", format!("+{day}d"));
        fs::rename(old.path("next"), &clock).unwrap();
        old.run("worker status --dir lab");
        std::thread::sleep(std::time::Duration::from_millis(300));
        let first = fs::read(old.path("lab/journal/000000000000.log")).unwrap_or_default();
        day > 20 && !first.starts_with(b"SRJ1")
    });
    drop(worker);

    fs::remove_dir_all(old.path("lab")).unwrap();
    old.run(&format!("worker recover --dir lab {}", old.read("address"))).exits(0);
    redirect(&old, "lab/worker.toml", listen);
    let _worker = start_worker(&old);
    second_laptop(&old, "ada");
    old.run_as("laptop", "fetch lab/uncollected-small --out small").exits(0);
    assert_eq!(fs::read(old.path("small/data")).unwrap().len(), 5000);
}

/// Each release reads these two files before the logs beside them, and stops at a later version.
#[test]
fn folders_keep_a_release_out_from_the_first_start() {
    let (old, listen) = unpack(V0_1);
    let files = ["lab/journal/marks", "relay/mirror/journals/checkpoint"];
    let versions = || files.map(|file| fs::read(old.path(file)).unwrap()[0]);
    assert_eq!(versions(), [1, 1]);
    // They never meet, so neither has anything else to write.
    let worker = start_worker(&old);
    eventually("the worker starts", || worker.stderr().contains("starting"));
    drop(worker);
    drop(start_relay(&old, listen));
    assert_eq!(versions(), [8, 8]);
    old.run("jobs").exits(0);
    assert_eq!(saved(&old, "owner/relays.json")["version"], 8);

    // A release empties this folder before it reads the version.
    let (_relay, _worker) = (start_relay(&old, listen), start_worker(&old));
    old.run("run lab script text=true").exits(0);
    assert!(!old.path("lab/jobs/slots").exists());
}

#[test]
fn stop_says_what_to_do_about_a_released_worker_that_is_still_running() {
    let (old, _) = unpack(V0_1);
    let folder = fs::File::open(old.path("lab")).unwrap();
    folder.lock().unwrap();
    let socket = UnixListener::bind(old.path("lab/admin.sock")).unwrap();
    let mut stop = old.spawn("worker stop --wait --dir lab");
    let (mut call, _) = socket.accept().unwrap();
    io::copy(&mut call, &mut io::sink()).unwrap();
    call.write_all(br#"{"Err":"the worker cannot read the command: unknown variant"}"#).unwrap();
    drop(call);
    stop.finish().exits(1).says("Send it one SIGTERM");
}

fn unpack(release: &str) -> (Scratch, SocketAddr) {
    let (old, saved) = (Scratch::new(), format!("{SAVED}/{release}.tar.gz"));
    // An upgrade is made in place. With this file the mirror would know itself for a restored backup.
    let args = ["-xmzf", &saved, "--exclude", "journals/origin"];
    let unpacked = Command::new("tar").args(args).current_dir(old.path("")).status();
    assert!(unpacked.unwrap().success());
    let listen = free_address();
    for folder in fs::read_dir(old.path("")).unwrap() {
        let folder = folder.unwrap().file_name().into_string().unwrap();
        let files = ["worker.toml", "relays.json"].map(|file| format!("{folder}/{file}"));
        files.iter().filter(|it| old.path(it).exists()).for_each(|it| redirect(&old, it, listen));
    }
    (old, listen)
}

/// Turns every party's clock back, since requests last only 7 days.
fn go_back_to(old: &mut Scratch, time: SystemTime) {
    let back = SystemTime::now().duration_since(time).unwrap_or_default();
    old.variables = vec![
        ("LD_PRELOAD", crate::clocks::libfaketime()),
        ("FAKETIME", format!("-{}", back.as_secs())),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
    ];
}

fn redirect(old: &Scratch, file: &str, to: SocketAddr) {
    old.write(file, old.read(file).replace(SAVED_URL, &format!("ws://{to}")));
}

fn start_relay(old: &Scratch, listen: SocketAddr) -> Process {
    let relay = old.spawn(&format!("relay --listen {listen} --advertise {SAVED_URL} --dir relay"));
    eventually("the mirror opens", || relay.stderr().contains("the mirror is open"));
    relay
}

/// From now on each start adds its key to the file `runs`.
fn start_worker(old: &Scratch) -> Process {
    let runs = old.path("runs").display().to_string();
    let counting = format!(r#"'echo $SEALRUN_KEY >>{runs}; eval "$0"', "{{text}}"]"#);
    let settings = old.read("lab/worker.toml");
    old.write(
        "lab/worker.toml",
        settings.replace(r#""-c", "{text}"]"#, &format!(r#""-c", {counting}"#)),
    );
    old.spawn("worker run --dir lab")
}

fn start_fleet(old: &Scratch) -> Vec<Process> {
    let saved = ["seq", "pcr"].into_iter().filter(|name| old.path(name).exists());
    saved.map(|name| old.spawn(&format!("worker run --dir {name}"))).collect()
}

/// Makes the home `laptop`, which has this person's identity and no history.
fn second_laptop(old: &Scratch, of: &str) {
    fs::create_dir(old.path("laptop")).unwrap();
    for file in ["identity", "relays.json"] {
        old.copy(&format!("{of}/{file}"), &format!("laptop/{file}"));
    }
    old.run_as("laptop", &format!("add lab {}", old.read("address"))).exits(0);
}

/// Asks from a home with no history, so that every answer is the worker's.
fn expect_the_same_jobs(old: &Scratch) {
    second_laptop(old, "owner");
    let ask = |line: &str| old.run_as("laptop", line);
    for job in saved(old, "jobs.json").as_array().unwrap() {
        let key = job["key"].as_str().unwrap();
        let now = ask(&format!("wait lab/{key} --json")).json();
        assert_eq!(now["job"], job["job"]);
        match key {
            "running" => assert_eq!(now["state"], "interrupted"),
            // A new epoch would have interrupted it.
            "queued" => assert_eq!(now["stdout"], "waited\n"),
            _ => assert_eq!(now["outcome_digest"], job["outcome_digest"], "{key}"),
        }
    }
    ask("fetch lab/large --out result").exits(0);
    assert_eq!(fs::read(old.path("result/large")).unwrap().len(), 100_000);
    ask("run lab script text=true --key small").exits(16);
    assert_eq!(old.run("worker users --dir lab --json").json(), saved(old, "users.json"));
}

fn saved(old: &Scratch, name: &str) -> Value {
    old.read(name).parse().unwrap()
}

fn jobs(lines: &str) -> impl Iterator<Item = Value> {
    lines.lines().map(|line| line.parse().unwrap())
}

fn outcome_digests(lines: &str) -> Vec<String> {
    let mut all = Vec::from_iter(jobs(lines).map(|job| job["outcome_digest"].to_string()));
    all.sort();
    all
}

/// What does not change with the date, as an unsent request does.
fn facts(jobs: &Value) -> Vec<[&Value; 7]> {
    let names = ["job", "key", "params", "state", "stdout", "receipt_digest", "outcome_digest"];
    let sent = jobs.as_array().unwrap().iter().filter(|job| job["key"] != "unsent");
    sent.map(|job| names.map(|name| &job[name])).collect()
}
