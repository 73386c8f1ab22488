//! Telling a shutdown from `pkill sealrun`, which reaches shims and no task.

use std::time::{Duration, Instant};

use crate::os::Process;

/// A signal that goes to every process has reached them all by then.
const SIGNAL_SPREADS: Duration = Duration::from_secs(2);
/// A task that exits sooner after it may have done so because it had reached a child first.
const EXIT_TELLS_AFTER: Duration = Duration::from_secs(1);

/// Each method that returns true has shown that the task was not sent the shim's SIGTERM.
#[derive(Default)]
pub struct Shutdown {
    /// When the shim was last sent SIGTERM, unless the task is known to have been spared.
    signalled_at: Option<Instant>,
    /// Whether SIGTERM would have ended the task at once, at the last check before that.
    is_unguarded: bool,
    /// Whether it was also found so at a check since.
    is_still_unguarded: bool,
}

impl Shutdown {
    pub fn handle_signal(&mut self) {
        (self.signalled_at, self.is_still_unguarded) = (Some(Instant::now()), false);
    }

    /// The task has exited by itself.
    pub fn handle_exit(&mut self) -> bool {
        self.is_still_unguarded && self.spare_after(EXIT_TELLS_AFTER)
    }

    /// The signal would have killed a task without a handler. One with a handler may be parking its
    /// instrument, however long it sleeps.
    pub fn check(&mut self, task: &Process) -> bool {
        if self.signalled_at.is_none() {
            self.is_unguarded = task.would_die_of_term();
            return false;
        }
        let is_unguarded = self.is_unguarded && task.would_die_of_term();
        self.is_still_unguarded |= is_unguarded;
        is_unguarded && self.spare_after(SIGNAL_SPREADS)
    }

    fn spare_after(&mut self, spread: Duration) -> bool {
        self.signalled_at.take_if(|at| at.elapsed() > spread).is_some()
    }
}
