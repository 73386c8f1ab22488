//! Keeps pushed results out of a thin line's own buffers, where no receipt could overtake them.
//!
//! Only so much is sent beyond the last mark that the party has repeated. Once its answers show a fast
//! line, there are no more marks and no limit. See `journal/bugs/pushed-results-delay-a-receipt.md`.

use sealrun_link::frame::Mark;
use std::time::Duration;

const WINDOW_BYTES: u64 = 256 << 10;
const MARK_EVERY_BYTES: u64 = WINDOW_BYTES / 4;
/// In bytes a second. All that one worker may push then takes a second.
const FAST_RATE: f64 = 4e6;
/// Later answers may be close together only because the party had stalled.
const PROMPT: Duration = Duration::from_millis(500);
/// Marks can be lost, and a minimal client answers none.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct PushWindow {
    /// These three count bytes since the login.
    sent: u64,
    marked: u64,
    taken: u64,
    sent_at: Duration,
    taken_at: Option<Duration>,
    is_fast: bool,
}

impl PushWindow {
    pub fn is_open(&self, now: Duration) -> bool {
        self.is_fast || self.sent - self.taken < WINDOW_BYTES || now >= self.sent_at + PATIENCE
    }

    pub fn handle_sent(&mut self, bytes: usize, now: Duration) {
        (self.sent, self.sent_at) = (self.sent + bytes as u64, now);
    }

    pub fn poll_mark(&mut self) -> Option<Mark> {
        (!self.is_fast && self.sent - self.marked >= MARK_EVERY_BYTES).then(|| {
            self.marked = self.sent;
            Mark { bytes: self.sent, sent_ms: self.sent_at.as_millis() as u64 }
        })
    }

    pub fn handle_mark(&mut self, Mark { bytes, sent_ms }: Mark, now: Duration) {
        if (self.taken + 1..=self.marked).contains(&bytes) {
            let allowed = Duration::from_secs_f64((bytes - self.taken) as f64 / FAST_RATE);
            self.is_fast |= self.taken_at.is_some_and(|at| now <= at + allowed)
                && now < Duration::from_millis(sent_ms) + PROMPT;
            (self.taken, self.taken_at) = (bytes, Some(now));
        }
    }
}
