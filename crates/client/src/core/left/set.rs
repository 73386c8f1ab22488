//! Leaves a set of cancels ahead of its members' own, since the worker may return at any moment.

use super::{NotLeft, Step};
use crate::core::{Core, peer::Peer};
use sealrun_protocol::{
    Address, Hash, JobId, Now,
    cancel_set::PartId,
    codec,
    left::{Cover, Wish},
    limits::MAX_LIFETIME_MS,
};

impl Core {
    /// Seals the set's next part, or lets its members go on. `None` while it waits for the mirrors.
    pub(super) fn advance_set(&mut self, worker: Address, now: Now) -> Option<()> {
        let Peer { cancel_set, leaving, .. } = self.peers.get(&worker)?;
        if cancel_set.unleft.is_empty() {
            return self.end_set(worker, Ok(()), now);
        }
        let part = cancel_set.unleft.values().find(|it| !leaving.items.has(tag(it.id)))?.clone();
        let (id, first, blobs) = (part.id, leaving.due.first()?.2, Vec::new());
        let (lifetime_ms, epoch, grant, keys) = (MAX_LIFETIME_MS, None, None, None);
        let cover = Cover { worker, lifetime_ms, blobs, cancels: true, epoch, grant, keys };
        let item = self.make_item(cover, vec![Wish::CancelSet(part)], first)?;
        self.peers.get_mut(&worker)?.leaving.items.add(&item, Step::Set, vec![tag(id)]);
        Some(())
    }

    pub(super) fn end_part(
        &mut self,
        (worker, part): (Address, JobId),
        result: Result<(), NotLeft>,
        now: Now,
    ) -> Option<()> {
        if result.is_err() {
            return self.end_set(worker, result, now);
        }
        self.peers.get_mut(&worker)?.cancel_set.unleft.retain(|id, _| tag(*id) != part);
        Some(())
    }

    fn end_set(&mut self, worker: Address, result: Result<(), NotLeft>, now: Now) -> Option<()> {
        let is_member = |due: &&(Step, _, _)| due.0 == Step::Set;
        while let Some(&due) = self.peers.get(&worker)?.leaving.due.first().filter(is_member) {
            self.peers.get_mut(&worker)?.leaving.due.remove(&due);
            self.end_step(due.2, Step::Set, result, now);
        }
        Some(())
    }
}

/// Stands where an item's jobs would.
fn tag(part: PartId) -> JobId {
    JobId(Hash::of(&codec::encode(&part)).0)
}
