//! When two jobs may have one key.

use super::{Checker, REAGENT};
use sealrun_protocol::{JobId, job::State};
use std::iter;

impl Checker {
    /// Whether the key went from `first` to `later`, by way of jobs that each used no reagent, did not
    /// succeed, and were named by their user.
    pub(super) fn may_replace(&self, later: JobId, first: JobId) -> bool {
        let may_follow = |(new, old): (JobId, JobId)| {
            let is_reagent =
                self.lineage(new).any(|it| self.jobs[&it].request.task() == Some(REAGENT));
            let (new, old) = (&self.jobs[&new], &self.jobs[&old]);
            let has_failed = old.outcome.as_ref().is_none_or(|it| it.1.state != State::Succeeded);
            new.request.user == old.request.user && (old.spawns == 0 || has_failed && !is_reagent)
        };
        let mut pairs = self.lineage(later).zip(self.lineage(later).skip(1));
        self.lineage(later).any(|it| it == first) && pairs.all(may_follow)
    }

    /// Whether a job ran in this one's place without naming its outcome, as if it had been replaced before
    /// its end. [`Self::may_replace`] cannot tell while that outcome is unknown.
    pub(super) fn was_replaced_blindly(&self, id: JobId) -> bool {
        let job = &self.jobs[&id];
        let last = job.key().and_then(|key| self.keys.get(&(job.request.user, key.into())));
        let Some((&last, (digest, _))) = last.zip(job.outcome.as_ref()) else { return false };
        let mut named =
            self.lineage(last).filter_map(|it| self.jobs[&it].request.replaces?.outcome());
        named.any(|(old, outcome)| old == id && outcome != *digest)
    }

    pub(super) fn has_shared_key(&self, job: JobId) -> bool {
        self.lineage(job).any(|it| self.jobs[&it].may_share_key())
    }

    /// The job, the one that it replaces, and so on.
    fn lineage(&self, job: JobId) -> impl Iterator<Item = JobId> {
        iter::successors(Some(job), |job| self.jobs[job].request.replaced())
    }
}
