//! What a mirror does at intervals: it repeats lost messages and saves a checkpoint.

use super::Mirror;
use crate::{DAY, Error};
use sealrun_protocol::Now;
use sealrun_storage::Disk;

impl<D: Disk> Mirror<D> {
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
