//! The policy that a mirror goes by: the newest in the log, with the members of the newest set.

use crate::{
    Error, mailbox,
    store::{Store, VerifiedPolicy},
};
use sealrun_protocol::{
    Address,
    handover::{Chain, SetId},
    mailbox::Slip,
    policy::{Policy, Seat},
};
use sealrun_storage::Disk;
use std::sync::Arc;

/// Also returns the bytes that the worker signed, which may name an earlier set.
pub fn held<D: Disk>(
    store: &mut Store<D>,
    worker: Address,
) -> Result<Option<(Policy, Vec<u8>)>, Error> {
    let Some(found) = verified(store, worker)? else { return Ok(None) };
    let mut policy = found.policy.clone();
    store.acceptor(&worker).inspect(|acceptor| follow_chain(&mut policy, acceptor.chain()));
    Ok(Some((policy, found.signed.clone())))
}

/// Those of [`held`], without the cost of copying its rules.
pub fn members<D: Disk>(store: &mut Store<D>, worker: Address) -> Result<Vec<Address>, Error> {
    let Some(found) = verified(store, worker)? else { return Ok(Vec::new()) };
    let (members, set) = (found.policy.members.clone(), found.policy.set);
    let mut policy = Policy { members, set, ..Policy::default() };
    store.acceptor(&worker).inspect(|acceptor| follow_chain(&mut policy, acceptor.chain()));
    Ok(policy.seats().map(|seat| seat.0).collect())
}

pub fn knows_rows<D: Disk>(store: &mut Store<D>, worker: Address) -> Result<Option<bool>, Error> {
    Ok(verified(store, worker)?.and_then(|found| found.policy.knows_rows))
}

pub fn has_sole_copies<D: Disk>(store: &mut Store<D>, worker: Address) -> Result<bool, Error> {
    Ok(verified(store, worker)?.is_some_and(|found| found.policy.has_sole_copies == Some(true)))
}

fn verified<D: Disk>(
    store: &mut Store<D>,
    worker: Address,
) -> Result<Option<Arc<VerifiedPolicy>>, Error> {
    let at = store.worker(&worker).and_then(|log| log.locate(log.slip_entry(&Policy::tag())?));
    let Some(at) = at else { return Ok(None) };
    if let Some(known) = store.policies.get(at) {
        return Ok(Some(known));
    }
    let slip = mailbox::filed_under(store, worker, &Policy::tag())?;
    let Some(Slip(_, Some(deposit))) = slip else { return Ok(None) };
    let Some(policy) = Policy::verify(&deposit.letter, worker) else { return Ok(None) };
    let found = Arc::new(VerifiedPolicy { policy, signed: deposit.letter });
    store.policies.insert(at, found.clone());
    Ok(Some(found))
}

pub fn follow_chain(policy: &mut Policy, chain: &Chain) {
    let (newest, earlier) = (chain.newest(), chain.sets().flat_map(|set| &set.seats));
    move_to(policy, Some(newest.id), newest.seats.iter(), earlier);
}

/// A member may have the later policy, and another the later set.
pub fn follow_policy(policy: &mut Policy, other: &Policy) {
    move_to(policy, other.set, other.seats(), other.former().iter());
}

/// Any earlier member may still have blobs, so all of them count as former members.
fn move_to<'a>(
    policy: &mut Policy,
    set: Option<SetId>,
    members: impl Iterator<Item = &'a Seat>,
    earlier: impl Iterator<Item = &'a Seat>,
) {
    if set <= policy.set {
        return;
    }
    let old = std::mem::replace(&mut policy.members, vec![members.cloned().collect()]);
    let former = policy.former.take().into_iter().chain(old).flatten();
    policy.set = set;
    for seat in former.chain(earlier.cloned()) {
        if !policy.relies_on(seat.0) {
            policy.former.get_or_insert_default().push(seat);
        }
    }
}
