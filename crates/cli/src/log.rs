//! A daemon's standard error. A thread writes it, so a reader that has stalled costs only lines.
//!
//! `tracing-appender` would drop lines without saying so, and prints when it cannot flush.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{mem, thread};

use crate::streams::Blocking;

const MAX_WAITING_BYTES: usize = 1 << 20;
/// After a write, lines gather for this long, so that a busy daemon wakes the thread rarely.
const GATHER: Duration = Duration::from_millis(20);
/// How long a process that ends waits for its last lines to be read.
const LAST_LINES_WAIT: Duration = Duration::from_secs(2);

static BACKLOG: Mutex<Option<Backlog>> = Mutex::new(None);
static CHANGED: Condvar = Condvar::new();

/// Takes a whole line in each write. Until [`start`], it writes to standard error itself.
pub struct Log;

#[derive(Default)]
struct Backlog {
    lines: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

/// From now on, no write to the [`Log`] and no panic waits for a reader.
pub fn start() -> io::Result<()> {
    thread::Builder::new().name("log".into()).spawn(write_lines)?;
    backlog().get_or_insert_default();
    std::panic::set_hook(Box::new(|panic| {
        let trace = std::backtrace::Backtrace::capture();
        let _ = Log.write_all(format!("{panic}\n{trace}\n").as_bytes());
        finish();
    }));
    Ok(())
}

/// Gives the last lines a moment to be written.
pub fn finish() {
    let is_busy = |it: &mut Option<Backlog>| it.as_ref().is_some_and(Backlog::is_busy);
    drop(CHANGED.wait_timeout_while(backlog(), LAST_LINES_WAIT, is_busy));
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut guard = backlog();
        let Some(backlog) = guard.as_mut() else {
            drop(guard);
            return Blocking(io::stderr()).write(line);
        };
        if !backlog.is_busy() {
            CHANGED.notify_all();
        }
        if backlog.lines.len() < MAX_WAITING_BYTES {
            backlog.lines.extend(line);
        } else {
            backlog.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Backlog {
    fn is_busy(&self) -> bool {
        self.is_writing || !self.lines.is_empty()
    }
}

fn backlog() -> MutexGuard<'static, Option<Backlog>> {
    BACKLOG.lock().unwrap_or_else(PoisonError::into_inner)
}

fn write_lines() {
    loop {
        let mut guard = backlog();
        guard.iter_mut().for_each(|it| it.is_writing = false);
        CHANGED.notify_all();
        let is_empty = |it: &mut Option<Backlog>| it.as_ref().is_none_or(|it| it.lines.is_empty());
        guard = CHANGED.wait_while(guard, is_empty).unwrap_or_else(PoisonError::into_inner);
        let writing = Backlog { is_writing: true, ..Backlog::default() };
        let Backlog { lines, dropped, .. } = mem::replace(guard.get_or_insert_default(), writing);
        drop(guard);
        // A full log disk must not stop a daemon, and there is nowhere to report it.
        let _ = io::stderr().write_all(&lines);
        if dropped > 0 {
            tracing::warn!(
                dropped,
                "lines were left out of this log, since nothing was reading it"
            );
        }
        thread::sleep(GATHER);
    }
}
