//! When a command stops waiting: at Ctrl-C, at SIGTERM, or at the end of `--wait`.

use std::io;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::{log, output, streams};

/// How long a reader may take nothing once a signal has come.
const STALL_AFTER_SIGNAL: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_millis(250);

pub struct Stop {
    interrupted: watch::Receiver<bool>,
    deadline: Option<Instant>,
}

impl Stop {
    /// From now on, the signals no longer end the process.
    pub fn after(wait: Option<Duration>) -> io::Result<Self> {
        let signal = crate::os::stop_signal()?;
        let (sender, interrupted) = watch::channel(false);
        tokio::spawn(async move {
            signal.await;
            sender.send(true)
        });
        Ok(Self { interrupted, deadline: wait.and_then(|wait| Instant::now().checked_add(wait)) })
    }

    /// The work's result, or `None` if a signal or the deadline came first.
    pub async fn within<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        match self.deadline {
            Some(at) => self.unless_interrupted(tokio::time::timeout_at(at, work)).await?.ok(),
            None => self.unless_interrupted(work).await,
        }
    }

    /// The work's result, or `None` if a signal came first.
    pub async fn unless_interrupted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut interrupted = self.interrupted.clone();
        tokio::select! {
            biased;
            _ = interrupted.wait_for(|&signalled| signalled) => None,
            result = work => Some(result),
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// A write to a reader that has stalled holds up the command's only thread, so another ends the
    /// process at a signal. That loses nothing: a result counts as collected only once it is written.
    ///
    /// The end of `--wait` cuts nothing: a reader that is busy with a row looks like one that has stalled.
    pub fn watch_output(&self) {
        let watch = || -> io::Result<()> {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async {
                crate::os::stop_signal()?.await;
                while streams::stalled_for() < STALL_AFTER_SIGNAL {
                    sleep(CHECK_EVERY).await;
                }
                // Standard error may have stalled too.
                if log::start().is_ok() {
                    output::note(
                        "error: nothing is reading the output, so it is cut short; the jobs are \
                         left alone, and `sealrun jobs` lists them",
                    );
                    log::finish();
                }
                std::process::exit(1)
            })
        };
        // A command that is short of threads does its work all the same.
        let _ = std::thread::Builder::new().name("stop".into()).spawn(watch);
    }
}
