//! Bounds the cancels whose deadlines lie far beyond any request's lifetime.
//!
//! The ID of such a request must be kept until its deadline, or the request could run then. A wrong
//! clock makes only a few of them, and they count no longer once their deadlines are near.

use super::{Result, Worker};
use crate::state::record::{FarCancels, Record};
use sealrun_protocol::{Hash, limits::MAX_LIFETIME_MS};
use sealrun_storage::Disk;

const MOST_FOR_A_USER: u32 = 512;

impl<D: Disk> Worker<D> {
    /// A cancel by key has the longest lifetime, so a little skew must not make it count.
    pub(super) fn is_far(&self, deadline_ms: u64) -> bool {
        self.is_too_far_ahead(deadline_ms.saturating_sub(MAX_LIFETIME_MS))
    }

    pub(super) fn has_room_for_a_far_cancel(&self, name: &str) -> bool {
        self.far_cancels(name).count < MOST_FOR_A_USER
    }

    /// Call it before the cancel's own record, so that no crash leaves one uncounted.
    pub(super) fn count_far_cancel(&mut self, name: &str, deadline_ms: u64) -> Result {
        let FarCancels { count, until_ms } = self.far_cancels(name);
        let more = FarCancels { count: count + 1, until_ms: until_ms.max(deadline_ms) };
        self.record(Record::FarCancels(user(name), more))
    }

    fn far_cancels(&self, name: &str) -> FarCancels {
        let counted = self.state.far_cancels.get(&user(name)).copied();
        counted.filter(|it| self.is_far(it.until_ms)).unwrap_or_default()
    }
}

fn user(name: &str) -> Hash {
    Hash::labelled("sealrun/1/far-cancels", &[name.as_bytes()])
}
