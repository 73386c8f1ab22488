//! What a worker that is stopping still waits for.

use super::{Mode, Worker};
use sealrun_storage::Disk;
use std::time::Duration;

/// How long a stop waits for results that get no further. It outlasts a node's restart, and a
/// shutdown must not wait for a relay that stays away.
pub const STOP_PATIENCE: Duration = Duration::from_secs(30);

impl<D: Disk> Worker<D> {
    /// Starts no more jobs.
    pub fn handle_stop(&mut self) {
        self.mode = Mode::Stopping;
        self.scheduler.recall();
        self.note_progress();
    }

    pub fn has_running_jobs(&self) -> bool {
        !self.scheduler.is_idle(self.now.tick)
    }

    /// No job is running, and no result is on its way to the mirrors. The next start may be on
    /// another disk.
    pub fn is_idle(&self) -> bool {
        let is_storing = || self.is_storing() || self.commits.has_outcome();
        let may_store = || !self.serving || is_storing() || self.has_unmirrored_blobs();
        !self.has_running_jobs() && (self.stop_gives_up_at().is_none() || !may_store())
    }

    /// A result has come a step nearer to the mirrors.
    pub(super) fn note_progress(&mut self) {
        self.progress_at = self.now.tick;
    }

    pub(super) fn stop_gives_up_at(&self) -> Option<Duration> {
        let at = self.progress_at + STOP_PATIENCE;
        (self.mode == Mode::Stopping && self.now.tick < at).then_some(at)
    }
}
