//! The order of acceptance, which is not that of the log once compaction has carried older jobs
//! past newer ones.

use crate::{
    machine::{Result, Worker},
    state::record::Record,
};
use sealrun_protocol::{JobId, codec, job::Statement};
use sealrun_storage::Disk;
use std::collections::BTreeSet;

impl<D: Disk> Worker<D> {
    /// Each unfinished job, with the entry that accepts it.
    pub(super) fn open_jobs_in_order(&mut self) -> Result<Vec<(JobId, u64)>> {
        let open = self.state.jobs.values().filter(|job| !job.phase.is_final());
        let mut all = Vec::new();
        for seq in BTreeSet::from_iter(open.map(|job| job.first_seq)) {
            for record in self.entry(seq)? {
                let Record::Accepted(accepted) = record else { continue };
                let Statement { job, time_ms, .. } = codec::decode(&accepted.receipt.body)?;
                all.push(((time_ms, accepted.first_in.unwrap_or(seq)), (job, seq)));
            }
        }
        // Release 0.5.0 dated a receipt as its request was, which may be from before a skip.
        all.sort_by_cached_key(|&((time_ms, seq), _)| (self.state.clock.past_skips(time_ms), seq));
        Ok(all.into_iter().map(|(_, job)| job).collect())
    }
}
