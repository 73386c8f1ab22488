//! Quotas that show only when room is taken.

use super::Room;
use crate::machine::{Worker, gate::Obstacle};
use bytesize::ByteSize;
use sealrun_storage::Disk;
use std::time::Duration;

const RETRY_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Refusal {
    bytes: u64,
    at: Duration,
}

impl<D: Disk> Worker<D> {
    /// A try that fails may leave nothing for a moment, so none is repeated while a run is owed room.
    pub(in crate::machine) fn check_quota(
        &mut self,
        needed: Room,
        lent: Room,
    ) -> Result<(), Obstacle> {
        let (bytes, now) = ((needed + Room::on_disk(self.space.owed()) - lent).disk, self.now.tick);
        if self.space.refusal.is_some_and(|it| now >= it.at + RETRY_AFTER)
            && self.owed_to_runs() == 0
        {
            self.space.refusal = None;
        }
        if self.space.refusal.is_none_or(|it| bytes < it.bytes) {
            if !self.journal.is_over_quota(bytes) {
                return Ok(());
            }
            self.space.refusal = Some(Refusal { bytes, at: now });
        }
        Err(Obstacle::Quota(ByteSize(bytes)))
    }
}
