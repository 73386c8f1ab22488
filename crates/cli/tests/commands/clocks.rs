//! Wall clocks that are wrong, or days later, through libfaketime.

use std::path::Path;

use crate::harness::{Lab, Process};

#[test]
#[ignore = "needs libfaketime"]
fn a_result_that_was_never_fetched_is_warned_of_in_its_last_three_days() {
    let lab = Lab::start();
    let id = lab.run("submit lab script 'text=head -c 300000 /dev/urandom > large' --key K").line();
    lab.run("wait lab/K").exits(0);
    // A command that hears from the worker would learn that only this machine's clock has moved.
    lab.relay.signal(rustix::process::Signal::STOP);
    let warning = format!("may drop the result of job {id:.12}");
    let warns = |after| shifted(&lab, after, "jobs").finish().exits(0).stderr.contains(&warning);
    assert_eq!(["+95h", "+97h", "+167h", "+169h"].map(warns), [false, true, true, false]);

    lab.relay.signal(rustix::process::Signal::CONT);
    lab.run("fetch lab/K --out result").exits(0);
    assert!(!warns("+97h"));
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

fn shifted(lab: &Lab, by: &str, line: &str) -> Process {
    let debian = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let paths = [&debian, "/usr/lib64"].map(|dir| format!("{dir}/faketime/libfaketimeMT.so.1"));
    let library = paths.iter().find(|path| Path::new(path).exists()).expect("install libfaketime");
    let variables =
        [("LD_PRELOAD", &**library), ("FAKETIME", by), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
    lab.spawn_with("owner", line, &variables)
}
