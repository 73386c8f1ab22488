//! Jobs that a gap holds go to the back of their queues, so that new work can pass them.

use super::{Active, Scheduler};
use sealrun_protocol::Epoch;

impl Scheduler {
    /// While a gap is open, `since_gap` is the name that the epoch has had since.
    pub fn order_around_gap(&mut self, since_gap: Option<Epoch>) {
        if std::mem::replace(&mut self.since_gap, since_gap) == since_gap {
            return;
        }
        for active in self.jobs.values_mut() {
            active.place.order.is_held = is_held(active, since_gap);
        }
        for queue in [&mut self.queue, &mut self.awaiting] {
            queue.reorder(|job| self.jobs[&job].place.order);
        }
    }
}

pub(super) fn is_held(active: &Active, since_gap: Option<Epoch>) -> bool {
    since_gap.is_some_and(|name| active.has_key() || active.epoch != name)
}
