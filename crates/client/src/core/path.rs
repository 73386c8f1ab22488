//! How long to wait for a worker before asking again, and how much to send it meanwhile.

use sealrun_link::timing::{RttEstimator, backoff};
use sealrun_protocol::{Rng, limits::BATCH_BYTES, timers::LONGEST_RETRY};
use std::time::Duration;

const FIRST_GUESS: Duration = Duration::from_millis(250);
/// After an outage, everybody's backlog is ahead of the first answer.
const GUESS_IN_A_RUSH: Duration = Duration::from_millis(1500);
const SHORTEST: Duration = Duration::from_millis(100);
const FIRST_POLL: Duration = Duration::from_millis(800);
/// What may be sent and not acknowledged. Only requests with inputs in them fill it.
const LEAST_WINDOW_BYTES: usize = 8 * BATCH_BYTES;
const MOST_WINDOW_BYTES: usize = 128 * BATCH_BYTES;
/// A round trip that is this much over the shortest has been in a queue.
const QUEUEING: Duration = Duration::from_millis(150);

/// What has been measured of the path to one worker.
#[derive(Default)]
pub(super) struct PathEstimate {
    rtt: RttEstimator,
    shortest: Option<Duration>,
    /// Of the window, beyond the least.
    extra_bytes: usize,
    rush: bool,
}

impl PathEstimate {
    /// Forgets what was measured, and expects a slow first answer.
    pub fn expect_rush(&mut self) {
        *self = Self { rush: true, ..Self::default() };
    }

    /// Requests are acknowledged only with their commit. And where they go before anything has been
    /// measured, the worker has been out of reach, probably for others too.
    pub fn expect_commit(&mut self) {
        self.rush = true;
    }

    pub fn window_bytes(&self) -> usize {
        LEAST_WINDOW_BYTES + self.extra_bytes
    }

    /// A message of this size has been acknowledged.
    pub fn sample(&mut self, trip: Duration, bytes: usize) {
        let shortest = *self.shortest.insert(trip.min(self.shortest.unwrap_or(trip)));
        if trip >= shortest + QUEUEING {
            self.extra_bytes = self.extra_bytes.saturating_sub(bytes);
        } else if bytes >= BATCH_BYTES / 2 {
            self.extra_bytes =
                (self.extra_bytes + bytes).min(MOST_WINDOW_BYTES - LEAST_WINDOW_BYTES);
        }
        self.rtt.update(trip);
    }

    /// The wait for an answer that is due, after this many waits in vain.
    pub fn retry(&self, attempts: u32, rng: &mut Rng) -> Duration {
        // Jitter may halve it.
        rng.jitter(
            (self.timeout() * 2).mul_f64(1.5f64.powi(attempts.min(16) as i32)).min(self.longest()),
        )
    }

    /// The wait before a check that nothing was lost, after this many checks.
    pub fn poll(&self, polls: u32, rng: &mut Rng) -> Duration {
        let first = (self.timeout() * 4).max(FIRST_POLL);
        rng.jitter(backoff(first, polls, first * 16)).min(self.longest())
    }

    /// A probe costs the relay as much as an outcome's key, just when it is slow.
    fn longest(&self) -> Duration {
        LONGEST_RETRY.max(self.timeout() * 2)
    }

    fn timeout(&self) -> Duration {
        let measured = self.rtt.get().map(|rtt| rtt.mean + rtt.deviation * 4);
        let guess = if self.rush { GUESS_IN_A_RUSH } else { FIRST_GUESS };
        measured.unwrap_or(guess).clamp(SHORTEST, LONGEST_RETRY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_opens_until_messages_queue() {
        let (mut path, far) = (PathEstimate::default(), Duration::from_millis(600));
        for (trip, window) in [(far, MOST_WINDOW_BYTES), (far + QUEUEING, LEAST_WINDOW_BYTES)] {
            (0..200).for_each(|_| path.sample(trip, BATCH_BYTES));
            assert_eq!(path.window_bytes(), window);
        }
        (0..10_000).for_each(|_| path.sample(far, 500));
        assert_eq!(
            path.window_bytes(),
            LEAST_WINDOW_BYTES,
            "small messages say nothing of the line"
        );
    }
}
