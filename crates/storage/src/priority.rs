//! Gives the threads for which commits wait a core before tasks get one. See
//! `journal/what-a-start-costs.md`.
#![cfg_attr(target_os = "linux", allow(unsafe_code))]

use std::sync::atomic::{AtomicBool, Ordering};

static IS_WANTED: AtomicBool = AtomicBool::new(false);

/// For a worker's process. Raises this thread, and each that calls [`join_commit_path`] later.
pub fn favour_commits() {
    IS_WANTED.store(true, Ordering::Relaxed);
    join_commit_path();
}

/// Raises this thread alone, if the process favours commits and has the right. The threads and
/// processes that it starts have the usual priority, so neither a task nor its sealing gains any.
pub fn join_commit_path() {
    #[cfg(target_os = "linux")]
    if IS_WANTED.load(Ordering::Relaxed)
        && let Err(error) = raise()
    {
        tracing::debug!(%error, "keeping the usual priority");
    }
}

/// A priority or a policy that the host has chosen stays.
#[cfg(target_os = "linux")]
fn raise() -> std::io::Result<()> {
    use libc::{SCHED_OTHER, SCHED_RESET_ON_FORK, SYS_sched_getscheduler, SYS_sched_setscheduler};
    use rustix::process::{getpriority_process, setpriority_process};
    /// As a node's.
    const NICE: i32 = -10;

    // SAFETY: it takes no memory. musl has no wrapper for either call.
    let policy = unsafe { libc::syscall(SYS_sched_getscheduler, 0) };
    if policy != SCHED_OTHER.into() || getpriority_process(None)? != 0 {
        return Ok(());
    }
    // SAFETY: the kernel's `sched_param` is one `int`, which it only reads. See sched(7) for the flag.
    match unsafe { libc::syscall(SYS_sched_setscheduler, 0, SCHED_OTHER | SCHED_RESET_ON_FORK, &0) }
    {
        0 => Ok(setpriority_process(None, NICE)?),
        _ => Err(std::io::Error::last_os_error()),
    }
}
