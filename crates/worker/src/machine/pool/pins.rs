//! A sheet's jobs run one definition of their task, although the members may be updated meanwhile.

use crate::{
    machine::{Result, Worker, scheduler::Active, waiting::unpacked},
    pool::Job,
    state::{Subject, pools::Saved, record::Record},
};
use sealrun_protocol::{Hash, JobId};
use sealrun_runner::Tasks;
use sealrun_storage::Disk;

pub fn to_place<'a>(id: JobId, active: &'a Active, saved: &Saved) -> Job<'a> {
    Job {
        id,
        user: active.user(),
        task: active.task(),
        priority: active.priority(),
        has_key: active.has_key(),
        is_retry: active.is_retry,
        pin: pin_of(active, saved),
        // A member keeps the sealed inputs beside the files.
        disk: unpacked(active).disk.saturating_mul(2),
    }
}

fn pin_of(active: &Active, saved: &Saved) -> Option<Hash> {
    saved.pins.get(&active.sheet?).copied()
}

impl<D: Disk> Worker<D> {
    /// The first of a sheet's jobs that is placed decides.
    pub(super) fn pin_sheet(&mut self, job: JobId) -> Result {
        let active = &self.scheduler[&job];
        let sheet = active.sheet.filter(|it| !self.state.pools.pins.contains_key(it));
        let usual = || self.dispatcher()?.catalogue().version(active.task(), None);
        let pin = sheet.and_then(|sheet| Some((sheet, usual()?.definition.digest)));
        let Some(((sheet, definition), pool)) = pin.zip(self.executor.pool_mut()) else {
            return Ok(());
        };
        pool.untried_pins.insert(sheet);
        self.record(Record::Pin(sheet, definition))
    }

    /// This job has come back. If all its sheet's jobs have, none has run, and the next one decides anew.
    /// The members may have changed the task just before the first was placed.
    pub(super) fn unpin_unused_sheet(&mut self, job: JobId) {
        let Some((sheet, pool)) = self.scheduler[&job].sheet.zip(self.executor.pool_mut()) else {
            return;
        };
        let mut placed = self.scheduler.jobs_under_way().filter(|it| it.sheet == Some(sheet));
        if pool.untried_pins.contains(&sheet) && placed.nth(1).is_none() {
            pool.untried_pins.remove(&sheet);
            self.state.pools.pins.remove(&sheet);
            self.state.homes.remove(&Subject::Pin(sheet));
        }
    }

    /// The job's task as its sheet has pinned it, where that is not the usual one.
    pub(in crate::machine) fn pinned_task(&self, job: JobId) -> Option<Tasks> {
        let (active, catalogue) = (&self.scheduler[&job], self.dispatcher()?.catalogue());
        let pin = pin_of(active, &self.state.pools)?;
        let own = &catalogue.version(active.task(), Some(pin))?.definition;
        (self.config.tasks.get(active.task())?.digest() != pin)
            .then(|| Tasks::elsewhere([own].into_iter()))
    }

    /// What its member must have. Without a pin, that was the usual one at its start.
    pub(super) fn definition_for_member(&self, job: JobId) -> Hash {
        let active = &self.scheduler[&job];
        pin_of(active, &self.state.pools).unwrap_or(active.definition())
    }

    /// A member's side: whether it has changed the task since it took this child.
    pub(in crate::machine) fn is_outdated_child(&self, job: JobId) -> bool {
        let active = &self.scheduler[&job];
        self.state.pools.is_child(&job)
            && self
                .config
                .tasks
                .get(active.task())
                .is_some_and(|it| it.digest() != active.definition())
    }
}
