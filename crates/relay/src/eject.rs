//! The host's `eject`, which waits until a node's disk can be taken away. It changes nothing.

use crate::{Error, node::ask_for_verdict, store::Store};
use sealrun_mirror::census::Reading;
use std::{
    io::{self, Write},
    path::Path,
    thread,
    time::{Duration, Instant},
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const TELL_EVERY: Duration = Duration::from_secs(10);

/// It blocks.
pub fn run(dir: &Path, patience: Option<Duration>) -> Result<(), Error> {
    let mirror_dir = Store::open(dir)?.mirror_dir();
    let (began, mut told) = (Instant::now(), (Instant::now(), String::new()));
    sealrun_mirror::read_other_copies(&mirror_dir, Reading::Begin)?;
    loop {
        let verdict = ask_for_verdict(dir);
        let details = verdict.details();
        if verdict.lets_this_disk_go() {
            return Ok(writeln!(io::stdout(), "{details}")?);
        } else if patience.is_some_and(|it| began.elapsed() >= it) {
            return Err(Error::NotEjected(details));
        } else if told.0.elapsed() >= TELL_EVERY && told.1 != details {
            writeln!(io::stderr(), "{details}")?;
            told = (Instant::now(), details);
        }
        thread::sleep(LOOK_EVERY);
        // The verdict tells of a node that has stopped, and one that restarts begins again.
        let _ = sealrun_mirror::read_other_copies(&mirror_dir, Reading::Prolong);
    }
}
