//! Notices workers that differ on whether a task consumes what its key names.
//!
//! One that lacks `require_key` runs keys without asking, so no other may rely on the book for that task.

use super::{Book, Record, View};
use sealrun_protocol::{
    Address,
    coordinator::{Claim, Claims, Dispute, MAX_NAMES, TaskTag},
};
use std::collections::{BTreeMap, BTreeSet};

/// What makes these the worker's tasks. A crash may keep only the first few, so the old ones go last.
pub fn records(worker: Address, tasks: &[TaskTag], book: &Book) -> Vec<Record> {
    if book.tasks_of(worker).eq(tasks.iter().copied()) {
        return Vec::new();
    }
    let (old, new) = (BTreeSet::from_iter(book.tasks_of(worker)), tasks.iter().copied().collect());
    let [added, gone] = [(&new, &old), (&old, &new)]
        .map(|(all, others)| Vec::from_iter(all.difference(others).map(|it| it.name())));
    let claim = |names: &[_]| Claims { worker, claim: Claim::Spent, names: names.into() };
    let added = added.chunks(MAX_NAMES).map(claim).map(Record::Claims);
    added.chain(gone.chunks(MAX_NAMES).map(|names| Record::Free(worker, names.into()))).collect()
}

/// Names one present worker for each task, unless an administrator has excused whichever lacks `require_key`.
pub fn disputes(worker: Address, tasks: &[TaskTag], book: &Book, view: &View) -> Vec<Dispute> {
    let counts = |worker, task: TaskTag| {
        view.joined.get(&worker) == Some(&true) && !view.freed.contains(&(worker, task.name()))
    };
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for &task in tasks.iter().filter(|&&task| counts(worker, task)) {
        let mut others = book.claims_to(task.opposite().name()).map(|it| it.0);
        if let Some(other) = others.find(|&it| it != worker && counts(it, task.opposite())) {
            all.entry(other).or_default().push(task);
        }
    }
    all.into_iter().map(|(worker, tasks)| Dispute { worker, tasks }).collect()
}
