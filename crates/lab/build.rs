//! Compiles the benchmark's task, the same source that the NATS harness runs.

use std::{env, path::PathBuf, process::Command};

const SOURCE: &str = "../../bench/task.c";

fn main() {
    let program = PathBuf::from(env::var("OUT_DIR").expect("cargo sets OUT_DIR")).join("task");
    let status = Command::new("cc")
        .args(["-O2", "-static", SOURCE, "-o"])
        .arg(&program)
        .status()
        .expect("cannot run cc");
    assert!(status.success(), "cannot compile {SOURCE}; it needs a static libc");
    println!("cargo::rerun-if-changed={SOURCE}");
    println!("cargo::rustc-env=TASK_PROGRAM={}", program.display());
}
