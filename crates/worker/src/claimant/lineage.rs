//! Which jobs a batch speaks for.
//!
//! A job that ended unstarted shows that its key is unused only until it is replaced. A journal that has
//! gone back cannot know that, so the coordinator is told of each replacement, and judges by the job.

use super::{Ledger, Usage, families};
use sealrun_protocol::{
    JobId,
    coordinator::{Batch, Family, JobTag, MAX_REPLACED},
};

pub struct Lineage {
    pub job: JobId,
    /// The jobs that had its key before it, the oldest first.
    pub replaced: Vec<JobId>,
}

#[derive(Default)]
pub struct Evidence {
    jobs: Vec<(Family, JobTag)>,
    /// Each with the number of replacements that followed its own.
    replaced: Vec<(usize, JobTag)>,
}

impl Evidence {
    pub fn usage<L: Ledger>(&mut self, key: Family, ledger: &mut L) -> Result<Usage, L::Error> {
        let usage = ledger.usage(key)?;
        for Lineage { job, replaced } in ledger.lineages(key)? {
            self.jobs.extend(matches!(usage, Usage::Unstarted).then_some((key, job.into())));
            self.add_replaced(replaced);
        }
        Ok(usage)
    }

    pub fn spend<L: Ledger>(
        &mut self,
        job: JobId,
        key: &str,
        ledger: &mut L,
    ) -> Result<(), L::Error> {
        self.jobs.extend(families(key).map(|it| (it, job.into())));
        ledger.lineages(Family::of(key))?.into_iter().for_each(|it| self.add_replaced(it.replaced));
        Ok(())
    }

    /// The oldest give way, since the batches of the jobs that replaced them have named them.
    pub fn attach(mut self, batch: &mut Batch) {
        self.replaced.sort_unstable();
        let replaced = self.replaced.into_iter().map(|(_, job)| job).take(MAX_REPLACED);
        (batch.jobs, batch.replaced) = (Some(self.jobs), Some(replaced.collect()));
    }

    fn add_replaced(&mut self, jobs: Vec<JobId>) {
        self.replaced.extend(jobs.into_iter().rev().map(JobTag::from).enumerate());
    }
}
