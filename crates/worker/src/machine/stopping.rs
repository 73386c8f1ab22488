//! What a worker that is stopping still waits for.

use super::{Mode, Worker};
use sealrun_storage::Disk;
use std::{mem, time::Duration};

/// How long a stop waits for results that get no further. It outlasts a node's restart, and a
/// shutdown must not wait for a relay that stays away.
pub const STOP_PATIENCE: Duration = Duration::from_secs(30);

/// How far the mirrors have got with the entries from before a stop. Later ones may come without end.
pub struct Refill {
    upto: u64,
    /// Summed over the mirrors.
    copied: u64,
}

impl<D: Disk> Worker<D> {
    /// Starts no more jobs.
    pub fn handle_stop(&mut self) {
        self.mode = Mode::Stopping;
        self.refill = Some(Refill { upto: self.journal.last_seq(), copied: 0 });
        self.scheduler.recall();
        self.note_progress();
    }

    pub fn has_running_jobs(&self) -> bool {
        !self.scheduler.is_idle(self.now.tick)
    }

    /// No job is running, and no result is on its way to the mirrors. The next start may be on
    /// another disk.
    pub fn is_idle(&self) -> bool {
        let may_store = || !self.serving || self.may_have_unmirrored() || self.owes_deposits();
        !self.has_running_jobs() && (self.stop_gives_up_at().is_none() || !may_store())
    }

    /// Whether a result may be on this disk alone.
    pub fn may_have_unmirrored(&self) -> bool {
        self.is_storing()
            || self.commits.has_outcome()
            || self.has_unmirrored_blobs()
            || self.journal.has_lost_quorum()
    }

    /// A result has come a step nearer to the mirrors.
    pub(super) fn note_progress(&mut self) {
        self.progress_at = self.now.tick;
    }

    /// An outcome's commit may wait until a new mirror has the whole journal.
    pub(super) fn watch_refill(&mut self) {
        let Some(Refill { upto, copied }) = &mut self.refill else { return };
        let (last, mirrors) = (self.journal.last_seq(), self.journal.status().mirrors);
        let now = mirrors.iter().map(|it| last.saturating_sub(it.lag).min(*upto)).sum();
        if mem::replace(copied, now) < now {
            self.note_progress();
        }
    }

    pub(super) fn stop_gives_up_at(&self) -> Option<Duration> {
        let at = self.progress_at + STOP_PATIENCE;
        (self.mode == Mode::Stopping && self.now.tick < at).then_some(at)
    }
}
