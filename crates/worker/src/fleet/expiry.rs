//! When a roster's grant expires on this worker.
//!
//! Worker time cannot say, since it stays ahead for good once the clock has been wrong. So each
//! grant has a time left, which is journalled. That runs down while the worker runs, and never grows.
//!
//! It is cut short only as far as this machine's clock and the mirrors' agree, since that cannot be
//! undone. While just one of them is past its end, the grant is *in doubt*: it stays, and starts nothing.

use sealrun_protocol::fleet::Grant;

/// Less drift than this is not worth a record.
const DRIFT_MS: u64 = 60_000;

/// The clocks that a grant expires by.
#[derive(Clone, Copy)]
pub struct Moment {
    /// The earlier of this machine's clock and the mirrors'.
    pub early_ms: u64,
    /// The later.
    pub late_ms: u64,
    /// How long the worker has run, over all its starts.
    pub ran_ms: u64,
}

impl Moment {
    /// How long until any clock reaches that of `other`.
    pub fn until(self, other: Self) -> u64 {
        let early = other.early_ms.saturating_sub(self.early_ms);
        let late = other.late_ms.saturating_sub(self.late_ms);
        early.min(late).min(other.ran_ms.saturating_sub(self.ran_ms))
    }

    pub fn earliest(self, other: Self) -> Self {
        Self {
            early_ms: self.early_ms.min(other.early_ms),
            late_ms: self.late_ms.min(other.late_ms),
            ran_ms: self.ran_ms.min(other.ran_ms),
        }
    }
}

/// When the grant next falls in doubt or ends, if it does. `saved` is the running time that this
/// last gave.
pub fn end_of(grant: &Grant, saved: Option<u64>, now: Moment) -> Option<Moment> {
    let end_ms = grant.expires_ms?;
    let left = end_ms.saturating_sub(now.early_ms.max(grant.given_ms.unwrap_or(0)));
    let latest = now.ran_ms.saturating_add(left);
    let drift = if left == 0 { 0 } else { DRIFT_MS };
    let ran_ms = saved.filter(|&it| it <= latest.saturating_add(drift)).unwrap_or(latest);
    let late_ms = if end_ms > now.late_ms { end_ms } else { u64::MAX };
    Some(Moment { early_ms: end_ms, late_ms, ran_ms })
}

/// Whether each of a person's grants that allows the task is in doubt.
pub fn is_in_doubt(grants: &[Grant], task: &str, now: Moment) -> bool {
    let allows = |it: &&Grant| it.tasks.is_empty() || it.tasks.iter().any(|it| it == task);
    let ends = grants.iter().filter(allows).map(|it| it.expires_ms);
    let is_past = |end: Option<u64>| end.is_some_and(|end_ms| end_ms <= now.late_ms);
    ends.map(is_past).min() == Some(true)
}
