//! When a roster's grant expires on this worker.
//!
//! Worker time cannot say, since it stays ahead for good once the clock has been wrong. So each
//! grant has a time left, which is journalled. That runs down while the worker runs, is never more
//! than the clock leaves it, and never grows. A wrong clock can thus end a grant early, but cannot
//! revive it, stop it from running down, or touch one that is given after the correction.

use sealrun_protocol::fleet::Grant;

/// Less drift than this is not worth a record.
const DRIFT_MS: u64 = 60_000;

/// The two clocks that a grant expires by.
#[derive(Clone, Copy)]
pub struct Moment {
    pub wall_ms: u64,
    /// How long the worker has run, over all its starts.
    pub ran_ms: u64,
}

impl Moment {
    /// How long until either clock reaches that of `other`.
    pub fn until(self, other: Self) -> u64 {
        other.wall_ms.saturating_sub(self.wall_ms).min(other.ran_ms.saturating_sub(self.ran_ms))
    }

    pub fn earliest(self, other: Self) -> Self {
        Self { wall_ms: self.wall_ms.min(other.wall_ms), ran_ms: self.ran_ms.min(other.ran_ms) }
    }
}

/// When the grant ends, if it does. `saved` is the running time that this last gave.
pub fn end_of(grant: &Grant, saved: Option<u64>, now: Moment) -> Option<Moment> {
    let wall_ms = grant.expires_ms?;
    let left = wall_ms.saturating_sub(now.wall_ms.max(grant.given_ms.unwrap_or(0)));
    let latest = now.ran_ms.saturating_add(left);
    let drift = if left == 0 { 0 } else { DRIFT_MS };
    let ran_ms = saved.filter(|&it| it <= latest.saturating_add(drift)).unwrap_or(latest);
    Some(Moment { wall_ms, ran_ms })
}
