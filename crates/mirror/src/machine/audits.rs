//! After a reboot, a store may have gone back unseen and forgotten a revocation.
//!
//! So its word on a worker's policy does not count until a check has heard every other member. Such
//! checks are made unasked, or a node that fails weeks later would strand the results of a worker
//! that has been off since. The same checks settle an [absence](crate::absence).

use super::{Mirror, access::Read, has_gone_back};
use crate::{
    Error,
    store::{Change, Record},
};
use sealrun_protocol::{Address, Now, backoff, route::LinkEvent};
use sealrun_storage::Disk;
use std::{collections::BTreeSet, time::Duration};

/// Leaves most of the room for checks to readers.
const BATCH: usize = 256;
/// Longer than a check lasts.
const FIRST_PAUSE: Duration = Duration::from_secs(6);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Audits {
    pub unproven: BTreeSet<Address>,
    /// Those that this pass has yet to check.
    queue: Vec<Address>,
    passes: u32,
    /// `None` until there is a link.
    due_at: Option<Duration>,
    /// How many nodes the relay last listed as up.
    nodes_up: usize,
}

impl Audits {
    pub fn handle_link(&mut self, event: &LinkEvent) {
        let is_hopeful = match event {
            LinkEvent::Up => true,
            LinkEvent::Mirrors(list) => {
                let up = list.iter().filter(|node| node.up).count();
                std::mem::replace(&mut self.nodes_up, up) < up
            }
            _ => false,
        };
        if is_hopeful {
            self.hasten();
        }
    }

    fn hasten(&mut self) {
        (self.passes, self.due_at) = (0, Some(Duration::ZERO));
    }
}

impl<D: Disk> Mirror<D> {
    pub(super) fn begin_audits(&mut self) {
        let logs = self.store.index.workers.iter();
        let doubted = logs
            .filter(|(_, log)| ![None, log.level_since, log.audited_since].contains(&self.restore));
        let unproven = doubted.filter(|(_, log)| !has_gone_back(self.restore, log.level_since));
        self.audits.unproven = unproven.map(|(&worker, _)| worker).collect();
    }

    pub(super) fn look_for_freeze(&mut self, now: Now) {
        if self.absence.has_thawed(self.maintenance_at, now.tick) {
            self.resume_audits();
        }
    }

    /// After a time in which the mirror took no part in anything.
    pub(super) fn resume_audits(&mut self) {
        self.note_return();
        self.audits.hasten();
    }

    pub(super) fn was_away_from(&self, worker: Address) -> bool {
        self.absence.unsettled().contains(&worker)
    }

    /// A member that asks about a worker is within reach now, and may be gone by the next pass.
    pub(super) fn audit_on_question(&mut self, worker: Address, now: Now) -> Result<(), Error> {
        match self.absence.is_first_question(worker) {
            true => self.handle_read(Read::Audit(worker), now),
            false => Ok(()),
        }
    }

    pub(super) fn note_return(&mut self) {
        self.absence.handle_return(self.store.index.workers.keys().copied());
        // Their answers may be older than the absence.
        self.checks.abandon();
    }

    /// It is stored, since a mere restart casts no new doubt. A full disk costs another audit then.
    pub(super) fn pass_audit(&mut self, worker: Address) -> Result<(), Error> {
        let doubt = self.restore.filter(|_| self.audits.unproven.remove(&worker));
        let has_room = !self.store.is_blocked() && !self.space.is_disk_short(&self.store);
        if let Some(doubt) = doubt.filter(|_| has_room) {
            self.store.add(&Record::Change(worker, Change::Audit(doubt)))?;
        }
        Ok(())
    }

    /// Maintenance wakes the mirror often enough for this.
    pub(super) fn audit(&mut self, now: Now) -> Result<(), Error> {
        let audits = &mut self.audits;
        let unsettled = self.absence.unsettled();
        let is_idle = audits.unproven.is_empty() && unsettled.is_empty();
        if is_idle || audits.due_at.is_none_or(|at| now.tick < at) {
            return Ok(());
        }
        if audits.queue.is_empty() {
            audits.queue.extend(audits.unproven.union(unsettled));
            audits.passes = audits.passes.saturating_add(1);
        }
        let batch = audits.queue.split_off(audits.queue.len().saturating_sub(BATCH));
        let passes = if audits.queue.is_empty() { audits.passes.saturating_sub(1) } else { 0 };
        audits.due_at = Some(now.tick + backoff(FIRST_PAUSE, passes, LONGEST_PAUSE));
        for worker in batch {
            let is_doubted =
                self.store.worker(&worker).is_some_and(|it| it.level_since != self.restore);
            if !is_doubted {
                self.audits.unproven.remove(&worker);
            }
            let is_due = self.audits.unproven.contains(&worker) || self.was_away_from(worker);
            // Registers and left items are logs too, and have no policy.
            if is_due && self.held_policy(worker)?.is_some() {
                self.handle_read(Read::Audit(worker), now)?;
            } else {
                self.audits.unproven.remove(&worker);
                self.absence.settle(worker);
            }
        }
        Ok(())
    }
}
