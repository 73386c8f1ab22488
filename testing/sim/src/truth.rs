//! Whether what a worker signs of a job's end is what the instrument saw.

use sealrun_protocol::job::{State, Verdict};

/// What a job's note says when it fails for a process that its task left.
const BLAMES_A_LEFTOVER: &str = "still writing its result";
const BLAMES_A_HELPER: &str = "in the background";
const BLAMES_A_RESTORE: &str = "went back to an earlier version";

#[derive(Default)]
pub struct Facts {
    /// The command that a shim was last offered for it.
    pub args: Vec<String>,
    pub has_failed_writer: bool,
    /// It was stopped by its shim, after its program had begun.
    pub was_stopped: bool,
}

impl Facts {
    /// Why the statement is false, of a job that has been spawned this often.
    pub fn refute(&self, verdict: &Verdict, spawns: u32) -> Option<&'static str> {
        let (state, started, note) = match verdict {
            Verdict::Ended(it) => (it.state, it.started, it.note.as_str()),
            Verdict::Expired(it) => (it.state, it.started, ""),
            _ => return None,
        };
        Some(if started == Some(true) && spawns == 0 {
            "never ran, and is said to have started"
        } else if started == Some(false) && spawns > 0 {
            "ran, and is said not to have started"
        } else if state == State::Succeeded && self.has_failed_writer {
            "succeeded, although its background writer failed"
        } else if state == State::Succeeded && self.was_stopped {
            "succeeded, although it was cut short"
        } else if note.contains(BLAMES_A_HELPER) && !self.has_failed_writer {
            "failed for a helper that it had stopped itself"
        } else if note.contains(BLAMES_A_LEFTOVER) && !self.was_stopped {
            "failed for a daemon that its task declares"
        } else if note.contains(BLAMES_A_RESTORE) && !self.was_stopped {
            "was interrupted for a file that its task had only copied again"
        } else {
            return None;
        })
    }
}
