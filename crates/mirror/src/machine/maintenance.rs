//! What a mirror does at intervals: it repeats lost messages, saves a checkpoint, and reads the
//! records that it was asked to.

use super::Mirror;
use crate::{DAY, Error};
use sealrun_protocol::Now;
use sealrun_storage::Disk;
use std::time::Duration;

const REREAD_PAUSE: Duration = Duration::from_millis(2);

impl<D: Disk> Mirror<D> {
    pub(super) fn reread_timeout(&self) -> Option<Duration> {
        self.blobs.as_ref()?.has_records_to_reread().then_some(self.reread_at)
    }

    pub(super) fn reread_records(&mut self, now: Now) -> Result<(), Error> {
        let is_due = self.reread_timeout().is_some_and(|at| at <= now.tick);
        let Some(blobs) = self.blobs.as_ref().filter(|_| is_due) else { return Ok(()) };
        self.reread_at = now.tick + REREAD_PAUSE;
        blobs.reread_records(|[worker, asker], unread| {
            let left = self.store.read_some(unread)?;
            if left == 0 && asker == worker {
                // It is stopping, and leaves its last spare copies to the mirrors.
                self.surveyor.hurry(worker, now.tick);
            }
            Ok(left)
        })
    }

    pub(super) fn maintain(&mut self, now: Now) -> Result<(), Error> {
        self.maintenance_at = now.tick + self.settings.maintenance_interval;
        self.clean_at.get_or_insert(now.tick);
        self.fills.forget_ended(now.tick);
        if self.publishing {
            self.publish();
        }
        if !self.store.is_blocked() {
            self.left.drop_expired(&mut self.store)?;
            self.name_left_inputs();
        }
        self.space.measure(&self.store)?;
        // Only a checkpoint records the uptime, which a worker's silence is counted in.
        let is_stale = now.tick >= self.uptime_saved_at + DAY;
        if is_stale
            || self.store.needs_checkpoint(&self.settings, self.space.is_disk_short(&self.store))
        {
            self.store.checkpoint()?;
            self.uptime_saved_at = now.tick;
            self.release();
            self.space.measure(&self.store)?;
        }
        Ok(())
    }
}
