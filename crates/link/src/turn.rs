//! A party's place in one of its node's lines.

use sealrun_protocol::{Rng, route::LinkCommand};
use std::time::Duration;

/// In case the question or its answer was lost. Jitter may halve it.
const FIRST_REPEAT: Duration = Duration::from_millis(600);
const LONGEST_REPEAT: Duration = Duration::from_secs(2);
/// The node sends its go-ahead twice, so this is only for when both are lost.
const REPEAT_IN_LINE: Duration = Duration::from_secs(10);

/// A new connection has no place in any line, so it starts from the default.
#[derive(Default)]
pub struct Turn {
    ask_at: Duration,
    /// From the first, the node keeps a place until it is told otherwise.
    attempts: u32,
}

impl Turn {
    pub fn handle_in_line(&mut self, now: Duration) {
        if self.attempts > 0 {
            self.ask_at = now + REPEAT_IN_LINE;
        }
    }

    pub fn ask_at(&self) -> Duration {
        self.ask_at
    }

    /// Asks for a go-ahead, if that is due.
    pub fn ask(&mut self, size: u32, now: Duration, rng: &mut Rng) -> Option<LinkCommand> {
        (now >= self.ask_at).then(|| {
            self.attempts += 1;
            self.ask_at = now + rng.jitter((FIRST_REPEAT * self.attempts).min(LONGEST_REPEAT));
            LinkCommand::Backlog(size)
        })
    }

    /// Gives the place up.
    pub fn end(&mut self) -> Option<LinkCommand> {
        (std::mem::take(self).attempts > 0).then_some(LinkCommand::Backlog(0))
    }
}
