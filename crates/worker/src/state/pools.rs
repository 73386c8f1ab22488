//! What a journal holds about pools: a member's children, and a pool's word of its members.

use super::record::{Accepted, Record};
use sealrun_protocol::{
    Address, Hash, JobId, RowName,
    pool::{Child, Definition, Parent},
};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Saved {
    /// The accepted jobs that came from a pool.
    pub children: BTreeMap<JobId, Parent>,
    /// Each member's tasks, so that a pool accepts jobs while its members are off.
    pub tasks: BTreeMap<Address, Vec<Definition>>,
    /// See [`Record::Pin`].
    pub pins: BTreeMap<RowName, Hash>,
}

impl Saved {
    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::Accepted(Accepted { head, child: Some(child), .. }) => {
                self.children.insert(head.job, child.parent);
            }
            Record::MemberTasks(member, tasks) => _ = self.tasks.insert(*member, tasks.clone()),
            Record::Pin(sheet, definition) => _ = self.pins.insert(*sheet, *definition),
            _ => {}
        }
    }

    pub fn is_child(&self, job: &JobId) -> bool {
        self.children.contains_key(job)
    }

    /// Those of a pool's job.
    pub fn children_of(&self, job: JobId) -> impl Iterator<Item = JobId> {
        self.children.range(Child::family(job)).map(|(child, _)| *child)
    }

    pub fn is_child_of(&self, pool: Address, job: &JobId) -> bool {
        self.children.get(job).is_some_and(|it| it.pool == pool)
    }
}
