//! Jobs that a gap holds go to the back of their queues, so that new work can pass them.

use super::{Active, Scheduler};
use sealrun_protocol::Epoch;

/// Added to the order of a job that is held.
const BEHIND: u64 = 1 << 63;

impl Scheduler {
    /// While a gap is open, `since_gap` is the name that the epoch has had since.
    pub fn order_around_gap(&mut self, since_gap: Option<Epoch>) {
        if std::mem::replace(&mut self.since_gap, since_gap) == since_gap {
            return;
        }
        for active in self.jobs.values_mut() {
            active.place.order = order(active, active.place.order & !BEHIND, since_gap);
        }
        for queue in [&mut self.queue, &mut self.awaiting] {
            queue.reorder(|job| self.jobs[&job].place.order);
        }
    }
}

/// Of the job that was `accepted` as this number.
pub(super) fn order(active: &Active, accepted: u64, since_gap: Option<Epoch>) -> u64 {
    let is_held = since_gap.is_some_and(|name| active.has_key() || active.epoch != name);
    if is_held { accepted | BEHIND } else { accepted }
}
