//! Whether a pool still wants the children that this member holds.
//!
//! A person may abandon a job while its member is silent, and the pool then forgets the child. So the
//! member asks about each one every few seconds. No promise rests on these times: an abandoned job's
//! outcome says that it may have run.

use sealrun_protocol::{
    Address, JobId,
    pool::{CHILD_LEASE_MS, Child},
};
use std::collections::BTreeMap;

const ASKED_PER_OFFER: usize = 128;

/// The unfinished children, each with this worker's time in the last offer after which it was wanted.
#[derive(Default)]
pub struct Leases(BTreeMap<JobId, (Child, u64)>);

impl Leases {
    pub fn add(&mut self, id: JobId, child: Child, offered_ms: u64) {
        self.0.insert(id, (child, offered_ms));
    }

    pub fn remove(&mut self, id: &JobId) {
        self.0.remove(id);
    }

    /// An order that was kept back renews nothing, since it is dated by the offer that it answers.
    pub fn renew(&mut self, pool: Address, children: &[JobId], offered_ms: u64) {
        for id in children {
            if let Some((_, wanted_ms)) = self.0.get_mut(id).filter(|it| it.0.parent.pool == pool) {
                *wanted_ms = offered_ms.max(*wanted_ms);
            }
        }
    }

    pub fn has_lapsed(&self, id: &JobId, time_ms: u64) -> bool {
        self.0
            .get(id)
            .is_some_and(|(_, wanted_ms)| time_ms.saturating_sub(*wanted_ms) > CHILD_LEASE_MS)
    }

    /// The children to name in an offer to this pool.
    pub fn due(&self, pool: Address, time_ms: u64) -> Vec<Child> {
        let is_due = |(child, wanted_ms): &&(Child, u64)| {
            child.parent.pool == pool && time_ms.saturating_sub(*wanted_ms) > CHILD_LEASE_MS / 4
        };
        self.0.values().filter(is_due).take(ASKED_PER_OFFER).map(|it| it.0).collect()
    }
}
