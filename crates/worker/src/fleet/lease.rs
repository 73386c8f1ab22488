//! For how long a worker goes by its roster without word from the coordinator.
//!
//! The relay can withhold a revocation only by withholding that word, so this bounds the harm.

use minicbor::{Decode, Encode};
use sealrun_protocol::limits::ROSTER_LIFETIME_MS;

/// A restart shortens a lease by at most this, which saves a record for most renewals.
const UNRECORDED_MS: u64 = 30 * 60_000;

/// When the worker asked, by its own clocks. The mirrors' is the relay's to set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Lease {
    #[n(0)]
    pub wall_ms: u64,
    /// How long the worker had run, over all its starts.
    #[n(1)]
    pub ran_ms: u64,
}

impl Lease {
    /// A clock that has gone back cannot say for how long the worker was off.
    pub fn has_run_out(self, now: Self) -> bool {
        self.age_ms(now) >= ROSTER_LIFETIME_MS
            || now.wall_ms.saturating_add(UNRECORDED_MS) < self.wall_ms
    }

    pub fn is_worth_recording(self, recorded: Option<Self>) -> bool {
        recorded.is_none_or(|it| it.age_ms(self) >= UNRECORDED_MS)
    }

    fn age_ms(self, now: Self) -> u64 {
        now.wall_ms.abs_diff(self.wall_ms).max(now.ran_ms.saturating_sub(self.ran_ms))
    }
}
