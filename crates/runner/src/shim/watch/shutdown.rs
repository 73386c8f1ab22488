//! Telling a shutdown from `pkill sealrun`, which reaches shims and no task.

use std::time::{Duration, Instant};

use crate::os::Process;

/// A signal that goes to every process has reached them all by then.
const SIGNAL_SPREADS: Duration = Duration::from_secs(2);
/// A task that exits sooner after it may have done so because it had reached a child first.
const EXIT_TELLS_AFTER: Duration = Duration::from_secs(1);
/// A shorter sleep may be that of a handler, if the signal reached the task first.
const SLEEP_TELLS_AFTER: Duration = Duration::from_secs(10);
/// One that began this early is the task's first step.
const FIRST_STEP: Duration = Duration::from_millis(2500);

/// Each method that returns true has shown that the task was not sent the shim's SIGTERM.
#[derive(Default)]
pub struct Shutdown {
    /// When the shim was last sent SIGTERM, unless the task is known to have been spared.
    signalled_at: Option<Instant>,
    /// Whether SIGTERM would have ended the task at once, at the last check before that.
    is_unguarded: bool,
    /// Whether it was also found so at a check since.
    is_still_unguarded: bool,
    /// The number of the task's present sleep, and from when that sleep tells.
    sleep: Option<(u64, Instant)>,
}

impl Shutdown {
    pub fn handle_signal(&mut self) {
        (self.signalled_at, self.is_still_unguarded) = (Some(Instant::now()), false);
    }

    /// The task has exited by itself.
    pub fn handle_exit(&mut self) -> bool {
        self.is_still_unguarded && self.spare_after(EXIT_TELLS_AFTER)
    }

    /// The signal would have killed a task without a handler, and woken one with a handler.
    pub fn check(&mut self, task: &Process, age: Duration) -> bool {
        let number = task.sleep_number();
        if number != self.sleep.map(|(number, _)| number) {
            let wait = if age < FIRST_STEP { Duration::ZERO } else { SLEEP_TELLS_AFTER };
            self.sleep = number.map(|number| (number, Instant::now() + wait));
        }
        let Some(signalled_at) = self.signalled_at else {
            self.is_unguarded = task.would_die_of_term();
            return false;
        };
        let is_unguarded = self.is_unguarded && task.would_die_of_term();
        self.is_still_unguarded |= is_unguarded;
        let has_slept_on = self.sleep.is_some_and(|(_, tells_from)| tells_from < signalled_at);
        (is_unguarded || has_slept_on) && self.spare_after(SIGNAL_SPREADS)
    }

    fn spare_after(&mut self, spread: Duration) -> bool {
        self.signalled_at.take_if(|at| at.elapsed() > spread).is_some()
    }
}
