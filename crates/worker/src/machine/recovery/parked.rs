//! Keeps the tree of jobs small while a long journal is replayed. In a large one, each record
//! would cost several cache misses, although most jobs are never named again once they have ended.

use crate::state::{Job, State, record::Record};
use sealrun_protocol::JobId;
use std::collections::{BTreeMap, HashSet};

/// How many records are applied between two sweeps of the tree.
const SWEEP_EVERY: usize = 2048;

/// Ended jobs that have been taken out of the state. Each goes back before a record that names it.
#[derive(Default)]
pub struct Parked {
    /// The start of each one's ID, which clears nearly every new job in one probe.
    prefixes: HashSet<u64>,
    unsorted: Vec<(JobId, Job)>,
    /// They are moved here only if one has to be found.
    sorted: BTreeMap<JobId, Job>,
    applied: usize,
}

impl Parked {
    /// Has the effect of [`State::apply`], once [`Self::put_back`] has followed.
    pub fn apply(&mut self, state: &mut State, record: &Record, seq: u64) {
        if let Some(id) = job_of(record)
            && !state.jobs.contains_key(&id)
            && self.prefixes.contains(&prefix(id))
        {
            self.sorted.extend(self.unsorted.drain(..));
            state.jobs.extend(self.sorted.remove_entry(&id));
        }
        state.apply(record, seq);
        self.applied += 1;
        // A sweep passes over the open jobs too, so a long queue makes sweeps rarer.
        if self.applied >= SWEEP_EVERY.max(state.jobs.len()) {
            self.applied = 0;
            for (id, job) in state.jobs.extract_if(.., |_, job| job.phase.is_final()) {
                self.prefixes.insert(prefix(id));
                self.unsorted.push((id, job));
            }
        }
    }

    pub fn put_back(self, state: &mut State) {
        let Self { prefixes, mut unsorted, sorted, .. } = self;
        drop(prefixes);
        unsorted.extend(sorted.into_iter().chain(std::mem::take(&mut state.jobs)));
        // In place. The tree's own sort then finds nothing to do.
        unsorted.sort_unstable_by_key(|&(id, _)| (prefix(id), id));
        state.jobs = unsorted.into_iter().collect();
    }
}

/// The job whose place in the tree the record may change.
fn job_of(record: &Record) -> Option<JobId> {
    match record {
        Record::Accepted(accepted) => Some(accepted.head.job),
        Record::Settled(head, _) => Some(head.job),
        Record::Stored(stored) => Some(stored.job),
        Record::Started { job, .. }
        | Record::Requeued(job)
        | Record::Exited(job, _)
        | Record::Claim(job, _)
        | Record::Ended(job, ..) => Some(*job),
        Record::Attached { .. }
        | Record::Fleet(_)
        | Record::Claims(_)
        | Record::Mailbox(_)
        | Record::Clock(_)
        | Record::Settings(_)
        | Record::Owner(_)
        | Record::Grant(_)
        | Record::Released(..)
        | Record::Invite(_)
        | Record::Floor(_)
        | Record::Pauses(_)
        | Record::SpentKey(_)
        | Record::ForgetKeys(..) => None,
    }
}

fn prefix(job: JobId) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| job.0[index]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::record::{Accepted, Head};
    use sealrun_protocol::{Rng, Signature, signed::Signed};

    #[test]
    fn any_records_leave_the_same_jobs_as_without_parking() {
        let mut rng = Rng::seeded(1);
        let signed =
            || Signed { body: Vec::new(), path: Vec::new(), signature: Signature([0; 64]) };
        let (mut plain, mut state, mut parked) = <(State, State, Parked)>::default();
        for seq in 0..60_000 {
            // Jobs come back long after they have ended, and pairs of them share a prefix.
            let number = rng.below(seq / 4 + 1);
            let mut job = JobId([number as u8 & 1; 32]);
            job.0[..8].copy_from_slice(&(number / 2).to_le_bytes());
            let head = Head { job, grant: Default::default(), deadline_ms: 0 };
            let (request, receipt, task) = (signed(), signed(), Default::default());
            let record = match rng.below(6) {
                0 | 1 => Record::Accepted(Accepted {
                    head,
                    request,
                    receipt,
                    task,
                    key: None,
                    scope: None,
                    readers: None,
                }),
                2 => Record::Started {
                    job,
                    ahead: false,
                    definition: None,
                    supervisor: None,
                    promise: None,
                    sources: None,
                },
                3 => Record::Settled(head, request),
                _ => Record::Ended(job, request, None),
            };
            plain.apply(&record, seq);
            parked.apply(&mut state, &record, seq);
        }
        assert!(!parked.sorted.is_empty() && state.jobs.len() < plain.jobs.len());
        parked.put_back(&mut state);
        let row = |(id, job): (&JobId, &Job)| (*id, job.phase, job.first_seq, job.last_seq);
        assert!(state.jobs.iter().map(row).eq(plain.jobs.iter().map(row)));
    }
}
