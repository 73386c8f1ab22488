//! A saved card is dated by this machine's clock, which may have been put right since.
//!
//! A step forward would pass for time gone by, and so stretch the deadline of a request that is made
//! while its worker is off. The time since boot shows such a step. But a virtual machine that was
//! paused shows one too, so it counts only as far as the clock was behind the worker's, or as
//! clocks may differ.

use super::book::{Book, Pinned};
use minicbor::{Decode, Encode};
use sealrun_protocol::{Hash, limits::MAX_SKEW_MS};

/// One run of this machine's operating system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Boot {
    #[n(0)]
    pub id: Hash,
    /// When it began, going by the wall clock now.
    #[n(1)]
    pub began_ms: u64,
}

/// Gives `None` where the system does not say.
pub type BootClock = fn() -> Option<Boot>;

impl Book {
    pub fn set_boot_clock(&mut self, clock: BootClock) {
        self.boot_clock = Some(clock);
    }

    pub(super) fn boot(&self) -> Option<Boot> {
        self.boot_clock?()
    }

    /// When the card came, by this machine's clock as that is set now.
    pub(super) fn seen_ms(&self, pinned: &Pinned) -> u64 {
        let behind_ms = pinned.clock_offset_ms().unwrap_or(0).max(0) as u64;
        let step_ms = || {
            let then = pinned.boot?;
            let now = self.boot().filter(|now| now.id == then.id)?;
            // In whole seconds, since two readings differ a little.
            Some((now.began_ms.checked_sub(then.began_ms)? + 500) / 1000 * 1000)
        };
        pinned.seen_ms + step_ms().unwrap_or(0).min(behind_ms + MAX_SKEW_MS)
    }
}
