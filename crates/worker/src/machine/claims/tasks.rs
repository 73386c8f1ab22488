//! A fleet's workers must agree on which tasks have `require_key`, and one that leaves stops those.
//!
//! A task without it runs keys unasked. So its keyed jobs wait until the coordinator has once
//! recorded that, and found no worker that differs. From then on any that comes to differ waits.

use crate::{
    claimant::Wait,
    machine::{Result, Worker},
    state::{claims, record::Record},
};
use sealrun_protocol::{Address, JobId, coordinator::TaskTag};
use sealrun_storage::Disk;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Tags {
    /// Of the settings from which they were made.
    pub(super) revision: Option<(u64, u64)>,
    of_task: BTreeMap<String, TaskTag>,
}

impl<D: Disk> Worker<D> {
    /// What holds up a keyed job because of its task.
    pub(in crate::machine) fn wait_for_agreement(&self, job: JobId) -> Option<Wait> {
        let claims = self.claims.as_ref().filter(|_| self.scheduler[&job].has_key())?;
        // A fleet with no coordinator has run no reagent.
        let view = claims.view.as_ref().filter(|it| it.address.is_some())?;
        let task = self.scheduler[&job].task();
        let tag = *claims.tags.of_task.get(task)?;
        let is_agreed = self.state.claims.agreed.as_ref().is_some_and(|it| it.1.contains(&tag));
        let wait = match claims.claimant.disputed_by(tag).map(|it| self.name_in_fleet(it)) {
            Some(other) if tag.requires_key() => Wait::Unmarked { task: task.into(), other },
            Some(other) => {
                let own = self.name_in_fleet(self.identity.address());
                Wait::Marked { task: task.into(), other, own }
            }
            None if tag.requires_key() || is_agreed => return None,
            None => Wait::Task { task: task.into(), host: view.host.name.clone() },
        };
        (!self.is_left_out()).then_some(wait)
    }

    /// Comes before an upload is forgotten, which may be the only record of the fleet.
    pub(super) fn follow_tasks(&mut self) -> Result {
        let revision = Some(self.state.revision.version());
        let Some(claims) = &mut self.claims else { return self.pause_if_left() };
        if claims.tags.revision == revision {
            return Ok(());
        }
        let tasks = self.config.tasks.describe().into_iter();
        let tags = tasks.map(|it| (TaskTag::new(&it.name, it.require_key), it.name));
        claims.tags = Tags { revision, of_task: tags.map(|(tag, name)| (name, tag)).collect() };
        claims.claimant.set_tasks(claims.tags.of_task.values().copied().collect());
        let (fleet, all) = (claims.fleet, claims.tags.of_task.values().copied().collect());
        match self.state.claims.agreed.clone() {
            // The coordinator may drop a task that has changed, so it must agree anew if that comes back.
            Some((known, agreed)) if known == fleet => self.note_agreed(agreed),
            // An earlier release ran these tasks, and claimed no key under its bare form.
            None if self.has_uploaded_keys() => {
                if self.state.keys.bare_forms().next().is_some() {
                    self.forget_upload()?;
                }
                self.note_agreed(all)
            }
            _ => self.note_agreed(BTreeSet::new()),
        }
    }

    pub(super) fn note_agreed(&mut self, tasks: BTreeSet<TaskTag>) -> Result {
        let claims = self.claims();
        let own = claims.tags.of_task.values().copied();
        let agreed = own.filter(|it| !it.requires_key() && tasks.contains(it)).collect();
        let fleet = claims.fleet;
        self.record_agreed(Some((fleet, agreed)))
    }

    /// Outside its fleet the worker has only its own ledger, and any key may have run on another.
    fn pause_if_left(&mut self) -> Result {
        if self.state.claims.agreed.is_none() && self.state.claims.uploaded.is_none() {
            return Ok(());
        }
        for task in self.config.keyed_tasks.clone() {
            self.pause_for_leaving(task)?;
        }
        self.record_agreed(None)
    }

    fn record_agreed(&mut self, agreed: Option<(Address, BTreeSet<TaskTag>)>) -> Result {
        match agreed == self.state.claims.agreed {
            true => Ok(()),
            false => self.record(Record::Claims(claims::Record::Agreed(agreed))),
        }
    }
}
