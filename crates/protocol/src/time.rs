use once_cell::race::OnceBox;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// It takes no lock, which a forked child might find held.
fn origin() -> Instant {
    static ORIGIN: OnceBox<Instant> = OnceBox::new();
    *ORIGIN.get_or_init(|| Instant::now().into())
}

/// The time, as a shell or a simulator hands it to a state machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Monotonic, from an arbitrary start. All timeouts are in this scale.
    pub tick: Duration,
    /// Milliseconds since 1970 on a clock that may be wrong and may jump.
    pub wall_ms: u64,
}

impl Now {
    pub fn system() -> Self {
        loop {
            let tick = origin().elapsed();
            let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            // A stop between the two readings would pass for a step of the wall clock.
            if origin().elapsed().saturating_sub(tick) < Duration::from_secs(1) {
                return Self { tick, wall_ms: wall.as_millis() as u64 };
            }
        }
    }

    /// The instant at which [`Now::system`] reaches `tick`.
    pub fn instant(tick: Duration) -> Instant {
        origin() + tick
    }
}

/// `first`, doubled for each of `attempts`, up to `limit`.
pub fn backoff(first: Duration, attempts: u32, limit: Duration) -> Duration {
    first.saturating_mul(2u32.saturating_pow(attempts)).min(limit)
}
