//! Whether a pool still wants the children that this member holds.
//!
//! A person may abandon a job while its member is silent, and the pool then forgets the child. So the
//! member asks about each one every few seconds. No promise rests on these times: an abandoned job's
//! outcome says that it may have run.

use sealrun_protocol::{
    Address, JobId,
    pool::{CHILD_LEASE_MS, Child},
};
use std::{collections::BTreeMap, ops::Bound};

const ASKED_PER_OFFER: usize = 128;
/// Of those, how many go first to children that need their leases to start.
const WAITING_PER_OFFER: usize = 96;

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

    /// The children to name in an offer to this pool. The others take turns from `last`, since one that
    /// is never renewed stays due.
    pub fn due(
        &self,
        (pool, last): (Address, &mut JobId),
        time_ms: u64,
        is_waiting: impl Fn(&JobId) -> bool,
    ) -> Vec<Child> {
        let is_due = |(_, (child, wanted_ms)): &(&JobId, &(Child, u64))| {
            child.parent.pool == pool && time_ms.saturating_sub(*wanted_ms) > CHILD_LEASE_MS / 4
        };
        let waiting = self.0.iter().filter(is_due).filter(|(id, _)| is_waiting(id));
        let mut named = BTreeMap::from_iter(waiting.take(WAITING_PER_OFFER));
        let later = self.0.range((Bound::Excluded(*last), Bound::Unbounded));
        for (id, lease) in later.chain(self.0.range(..=*last)).filter(is_due) {
            if named.len() == ASKED_PER_OFFER {
                break;
            }
            named.insert(id, lease);
            *last = *id;
        }
        named.into_values().map(|it| it.0).collect()
    }
}

#[test]
fn waiting_children_are_named_at_once_and_all_others_in_turn() {
    let (pool, epoch, mut leases) = (Address::default(), Default::default(), Leases::default());
    let parent = sealrun_protocol::pool::Parent { pool, epoch };
    for nonce in 0..1000 {
        let child =
            Child { job: JobId::default(), parent, member: pool, epoch, deadline_ms: 0, nonce };
        leases.add(child.id(), child, 0);
    }
    let (waiting, mut last) = (*leases.0.last_key_value().unwrap().0, JobId::default());
    let mut named = std::collections::BTreeSet::new();
    for _ in 0..8 {
        let due = leases.due((pool, &mut last), CHILD_LEASE_MS, |it| *it == waiting);
        assert!(due.len() == ASKED_PER_OFFER && due.iter().any(|it| it.id() == waiting));
        named.extend(due.iter().map(|it| it.nonce));
    }
    assert_eq!(named.len(), 1000);
}
