//! Round trips, backoff and send windows, with no I/O. Each protocol brings its own constants.

use std::time::Duration;

pub use sealrun_protocol::backoff;

/// A smoothed round trip, as in RFC 6298.
#[derive(Clone, Copy, Debug, Default)]
pub struct RttEstimator(Option<Rtt>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rtt {
    pub mean: Duration,
    pub deviation: Duration,
}

/// How many bytes may be in flight. It follows delay and ignores loss, because each hop is TCP,
/// where congestion shows as delay and a lost message says nothing about the path's capacity.
#[derive(Clone, Copy, Debug)]
pub struct SendWindow {
    bytes: usize,
    limits: &'static WindowLimits,
}

#[derive(Debug)]
pub struct WindowLimits {
    pub least_bytes: usize,
    pub first_bytes: usize,
    pub most_bytes: usize,
    /// A round trip has been in a queue if it takes over twice the base, plus this.
    pub allowance: Duration,
    /// The window grows only while one part in this many of it is in use.
    pub busy_share: usize,
}

impl RttEstimator {
    /// `None` until the first sample.
    pub fn get(self) -> Option<Rtt> {
        self.0
    }

    pub fn update(&mut self, sample: Duration) {
        self.0 = Some(match self.0 {
            None => Rtt { mean: sample, deviation: sample / 2 },
            Some(Rtt { mean, deviation }) => Rtt {
                mean: (mean * 7 + sample) / 8,
                deviation: (deviation * 3 + mean.abs_diff(sample)) / 4,
            },
        });
    }
}

impl SendWindow {
    pub fn new(limits: &'static WindowLimits) -> Self {
        Self { bytes: limits.first_bytes, limits }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn collapse(&mut self) {
        self.bytes = self.limits.least_bytes;
    }

    /// `acked` of the `in_flight` bytes have been acknowledged after `trip`, on a path that takes
    /// `base` when it is empty. Returns whether they were in a queue.
    pub fn handle_ack(
        &mut self,
        trip: Duration,
        base: Duration,
        acked: usize,
        in_flight: usize,
    ) -> bool {
        let WindowLimits { least_bytes, most_bytes, allowance, busy_share, .. } = *self.limits;
        let was_queued = trip > base.saturating_mul(2).saturating_add(allowance);
        if was_queued {
            self.bytes = self.bytes.saturating_sub(acked / 2).max(least_bytes);
        } else if in_flight >= self.bytes / busy_share {
            self.bytes = (self.bytes + acked).min(most_bytes);
        }
        was_queued
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn the_estimate_follows_rfc_6298() {
        let mut rtt = RttEstimator::default();
        assert_eq!(rtt.get(), None);
        rtt.update(ms(80));
        assert_eq!(rtt.get(), Some(Rtt { mean: ms(80), deviation: ms(40) }));
        rtt.update(ms(160));
        assert_eq!(rtt.get(), Some(Rtt { mean: ms(90), deviation: ms(50) }));
    }

    #[test]
    fn backoff_doubles_up_to_its_limit() {
        let waits = [0, 1, 3, 4, u32::MAX].map(|attempts| backoff(ms(10), attempts, ms(100)));
        assert_eq!(waits, [10, 20, 80, 100, 100].map(ms));
    }

    #[test]
    fn a_window_grows_only_while_it_is_used_and_shrinks_in_a_queue() {
        let mut window = SendWindow::new(&WindowLimits {
            least_bytes: 10,
            first_bytes: 100,
            most_bytes: 150,
            allowance: Duration::ZERO,
            busy_share: 2,
        });
        let acks = [(20, 40, 49), (20, 40, 50), (20, 40, 140), (21, 40, 150), (21, 300, 300)];
        let sizes = acks.map(|(trip, acked, in_flight)| {
            assert_eq!(window.handle_ack(ms(trip), ms(10), acked, in_flight), trip > 20);
            window.bytes()
        });
        assert_eq!(sizes, [100, 140, 150, 130, 10]);
    }
}
