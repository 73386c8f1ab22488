//! When a command stops waiting: at Ctrl-C, at SIGTERM, or at the end of `--wait`.

use std::io;
use std::time::Duration;

use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::Instant;

pub struct Stop {
    signals: [Signal; 2],
    interrupted: bool,
    deadline: Option<Instant>,
}

impl Stop {
    /// From now on, the signals no longer end the process.
    pub fn after(wait: Option<Duration>) -> io::Result<Self> {
        Ok(Self {
            signals: [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?],
            interrupted: false,
            deadline: wait.and_then(|wait| Instant::now().checked_add(wait)),
        })
    }

    /// The work's result, or `None` if a signal or the deadline came first.
    pub async fn within<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        match self.deadline {
            Some(at) => self.unless_interrupted(tokio::time::timeout_at(at, work)).await?.ok(),
            None => self.unless_interrupted(work).await,
        }
    }

    /// The work's result, or `None` if a signal came first.
    pub async fn unless_interrupted<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        let [interrupt, terminate] = &mut self.signals;
        if !self.interrupted {
            tokio::select! {
                biased;
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
                result = work => return Some(result),
            }
        }
        self.interrupted = true;
        None
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }
}
