//! A cancel is in the journal before anybody hears that it counts: as the job's outcome, or as a
//! record of its own where the job cannot end at once.

use super::{Effect, Result, Worker, ending::unstarted, scheduler::Stage};
use crate::state::record::Record;
use sealrun_protocol::{JobId, job::State};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    pub(super) fn cancel(&mut self, job: JobId, why: &str) -> Result {
        let Some(active) = self.scheduler.get_mut(&job) else { return Ok(()) };
        match active.stage() {
            Stage::Queued | Stage::Awaiting | Stage::Suspended | Stage::Starting(_) => {
                self.end(job, unstarted(State::Cancelled, why))
            }
            Stage::Staging | Stage::Launched if active.cancelled.is_some() => Ok(()),
            // Its folder is being written to.
            Stage::Staging | Stage::Launched => {
                active.cancelled = Some(why.into());
                self.effects.extend(active.is_launched().then_some(Effect::Cancel(job)));
                self.record(Record::Cancelled(job, why.into()))
            }
            Stage::Packing(_) | Stage::Exited(_) => self.cancel_packing(job),
        }
    }

    /// Those that an earlier process recorded. Call it once the runner is told what to adopt.
    pub(super) fn repeat_cancels(&mut self) -> Result {
        for (job, why) in self.state.cancels.clone() {
            // A task that has ended keeps its output.
            if self.scheduler.get(&job).is_some_and(|it| it.is_queued() || it.is_launched()) {
                self.cancel(job, &why)?;
            }
        }
        Ok(())
    }
}
