//! Wall clocks that are wrong, or days later, through libfaketime.

use std::path::Path;

use crate::harness::{Lab, Process, eventually};

#[test]
#[ignore = "needs libfaketime"]
fn only_a_result_with_no_key_is_warned_of_in_its_last_three_days() {
    let lab = Lab::start();
    let id = lab.run("submit lab script 'text=head -c 300000 /dev/urandom > large'").line();
    lab.run(&format!("wait {id}")).exits(0);
    lab.run("run lab script 'text=head -c 300000 /dev/urandom > large' --key K").exits(0);
    // A command that hears from the worker would learn that only this machine's clock has moved.
    lab.relay.signal(rustix::process::Signal::STOP);
    let warning = format!("job {id:.12} has no key, so the worker may drop its result");
    let warns = |after| shifted(&lab, after, "jobs").finish().exits(0).stderr.contains(&warning);
    assert_eq!(["+95h", "+97h", "+167h", "+169h"].map(warns), [false, true, true, false]);

    lab.relay.signal(rustix::process::Signal::CONT);
    lab.run(&format!("fetch {id} --out result")).exits(0);
    assert_eq!(shifted(&lab, "+97h", "jobs").finish().exits(0).stderr, "");
}

#[test]
#[ignore = "needs libfaketime"]
fn no_clock_makes_a_stored_result_expired() {
    let mut lab = Lab::start();
    let run =
        |key| lab.run(&format!("run lab script 'text=seq 99999 > large' {key} --json")).json();
    let ids = ["--key K", ""].map(|key| run(key)["job"].as_str().unwrap().to_string());
    lab.worker.kill();
    lab.worker = shifted(&lab, "+400d", "worker run --dir lab");
    eventually("it is back", || lab.run("workers --json").json()[0]["online"] == true);
    lab.run("worker status --dir lab").exits(0).prints("this machine's clock has counted 1year");
    lab.run("worker confirm-time --dir lab").exits(0);
    lab.run("run lab use name=ahead").exits(0);
    lab.worker.kill();
    lab.start_worker();
    lab.run("run lab use name=back").exits(0);
    for id in ids {
        let status = format!("status {id} --json");
        assert_eq!(lab.run(&status).exits(0).json()["expired"], false);
        assert_eq!(shifted(&lab, "+30d", &status).finish().exits(0).json()["expired"], false);
        lab.run(&format!("fetch {id} --out {id}")).exits(0);
        assert_eq!(lab.read(&format!("{id}/large")).lines().count(), 99999);
    }
}

#[test]
#[ignore = "needs libfaketime"]
fn a_clock_that_is_minutes_off_costs_nothing_and_is_shown() {
    let lab = Lab::start();
    for minutes in [5i64, -5, 17, -17] {
        let run = |line: &str| shifted(&lab, &format!("{minutes:+}m"), line).finish().exits(0);
        run(&format!("run lab use name=n{minutes} --ttl 2m"));
        assert_eq!(lab.uses(&format!("n{minutes}")), 1);
        let report = run("doctor").stdout;
        let shown = report.split_once("its clock is ").unwrap().1.split(' ').next().unwrap();
        assert!((shown.parse::<i64>().unwrap() + minutes * 60).abs() < 60, "{report}");
    }
}

pub fn libfaketime() -> String {
    let debian = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let paths = [&debian, "/usr/lib64"].map(|dir| format!("{dir}/faketime/libfaketimeMT.so.1"));
    paths.into_iter().find(|path| Path::new(path).exists()).expect("install libfaketime")
}

fn shifted(lab: &Lab, by: &str, line: &str) -> Process {
    let library = libfaketime();
    let variables =
        [("LD_PRELOAD", &*library), ("FAKETIME", by), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
    lab.spawn_with("owner", line, &variables)
}
