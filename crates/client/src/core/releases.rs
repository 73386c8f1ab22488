//! What a request may not ask of a worker of release 0.5.0 or earlier, which would refuse it or wait for ever.

use super::{Book, Draft, Entry, InputUse, PlanError};
use sealrun_protocol::Address;

impl Book {
    /// As its last card says.
    pub fn is_outdated(&self, worker: Address) -> bool {
        let card = self.worker(worker).and_then(|it| it.card.as_ref());
        card.is_some_and(|it| it.knows_trees.is_none())
    }

    /// Fails if the worker is to be upgraded before it can do `what`.
    pub fn check_release(&self, worker: Address, what: &'static str) -> Result<(), PlanError> {
        match self.is_outdated(worker) {
            true => Err(PlanError::Outdated { worker: self.name_of(worker), what }),
            false => Ok(()),
        }
    }

    /// For a draft that is [authorised](super::Core::authorise).
    pub fn check_releases_for_sources(&self, draft: &Draft) -> Result<(), PlanError> {
        for source in draft.sources.iter().flatten() {
            if source.job.is_short() {
                let what = "pass more than 256 files on to one job";
                [draft.worker, source.worker]
                    .into_iter()
                    .try_for_each(|it| self.check_release(it, what))?;
            } else if source.permit.is_some() {
                self.check_release(draft.worker, OTHER_WORKERS_FILES)?;
            } else if source.due_ms.is_some() {
                self.check_release(draft.worker, "take files from a job that is only left")?;
            }
        }
        Ok(())
    }

    /// A request that this home saved before its own upgrade may have inputs that it cannot send now.
    pub fn awaits_upgrade(&self, entry: &Entry) -> Option<String> {
        let is_stuck = matches!(entry.inputs(), Some((_, InputUse::Needed))) && !entry.is_left();
        (is_stuck && self.is_outdated(entry.worker)).then(|| {
            format!("worker {} must be upgraded to {LARGE_INPUTS}", self.name_of(entry.worker))
        })
    }
}

pub const LARGE_INPUTS: &str = "take large inputs from this release";
pub const OTHER_WORKERS_FILES: &str = "take another worker's files for this release";
