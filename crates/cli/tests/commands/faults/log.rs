//! Daemons whose standard error nobody reads.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use rustix::fs::{CWD, Mode, OFlags};
use rustix::process::Signal;

use crate::harness::Lab;

#[test]
fn a_worker_whose_log_is_not_read_runs_cancels_and_stops() {
    let mut lab = Lab::start();
    lab.hold("a");
    lab.worker.kill();
    rustix::fs::mkfifoat(CWD, lab.path("log"), Mode::RWXU).unwrap();
    let never_waits = OFlags::NONBLOCK.bits() as i32;
    let mut options = File::options();
    let mut log = options.read(true).write(true).custom_flags(never_waits).open(lab.path("log"));
    while log.as_mut().unwrap().write(b".").is_ok() {}
    lab.worker = lab.spawn_after("exec 2>log", "worker run --dir lab");
    lab.run("run lab use name=b --wait 1m").exits(0);
    lab.run("cancel lab/a --json").prints("cancelled");
    lab.worker.signal(Signal::TERM);
    lab.worker.finish().exits(0);
}
