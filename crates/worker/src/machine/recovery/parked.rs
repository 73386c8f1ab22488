//! Keeps the tree of jobs all but empty while a long journal is replayed. In a large one, each record
//! would cost several cache misses.

use crate::state::{Job, State, record::Record};
use sealrun_protocol::JobId;
use std::{collections::HashMap, hint::black_box};

/// The jobs that have been taken out of the state. Each goes back for a record that names it.
#[derive(Default)]
pub struct Parked {
    jobs: Vec<(JobId, Job)>,
    /// By the start of the ID. A job whose start is taken stays in the state.
    places: HashMap<u64, u32>,
}

impl Parked {
    /// Has the effect of [`State::apply`] for each, once [`Self::put_back`] has followed.
    pub fn apply_all(&mut self, state: &mut State, records: &[Record], seq: u64) {
        // In a tight loop, the table's cache misses overlap.
        records
            .iter()
            .filter_map(job_of)
            .for_each(|id| _ = black_box(self.places.get(&prefix(id))));
        records.iter().for_each(|record| self.apply(state, record, seq));
    }

    fn apply(&mut self, state: &mut State, record: &Record, seq: u64) {
        let Some(id) = job_of(record) else { return state.apply(record, seq) };
        match self.places.get(&prefix(id)).map(|&place| &mut self.jobs[place as usize]) {
            Some((parked, job)) if *parked == id => {
                state.jobs.insert(id, *job);
                state.apply(record, seq);
                *job = state.jobs.remove(&id).expect("no record removes a job");
            }
            Some(_) => state.apply(record, seq),
            None => {
                state.apply(record, seq);
                if let Some(new) = state.jobs.remove_entry(&id) {
                    self.places.insert(prefix(id), self.jobs.len() as u32);
                    self.jobs.push(new);
                }
            }
        }
    }

    pub fn put_back(self, state: &mut State) {
        let Self { mut jobs, places } = self;
        drop(places);
        jobs.extend(std::mem::take(&mut state.jobs));
        // In place. The tree's own sort then finds nothing to do.
        jobs.sort_unstable_by_key(|&(id, _)| (prefix(id), id));
        state.jobs = jobs.into_iter().collect();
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
        | Record::Coordinator(..)
        | Record::Mailbox(_)
        | Record::Clock(_)
        | Record::Settings(_)
        | Record::Owner(_)
        | Record::Grant(_)
        | Record::Released(..)
        | Record::Held(..)
        | Record::HeldKey(..)
        | Record::Extends(..)
        | Record::Followed(_)
        | Record::Moved(..)
        | Record::Permits(..)
        | Record::Cancelled(..)
        | Record::Leads(_)
        | Record::MemberTasks(..)
        | Record::Pin(..)
        | Record::Skip(_)
        | Record::OnceKeyed(..)
        | Record::AsFiles(_)
        | Record::RunFolder(_)
        | Record::Obeyed(..)
        | Record::Dropped(..)
        | Record::FarCancels(..)
        | Record::Forgot(_)
        | Record::Invite(_)
        | Record::Floor(_)
        | Record::Pauses(_)
        | Record::SpentKey(_)
        | Record::Row(_)
        | Record::CancelSet(_)
        | Record::GapEnded(_)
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
                    signer: None,
                    child: None,
                    head,
                    request,
                    receipt,
                    task,
                    key: None,
                    scope: None,
                    readers: None,
                    first_in: None,
                    replaced: None,
                }),
                2 => Record::Started {
                    share: None,
                    child: None,
                    job,
                    ahead: false,
                    definition: None,
                    supervisor: None,
                    promise: None,
                    sources: None,
                },
                3 => Record::Settled(head, request),
                _ => Record::Ended(job, request, Vec::new()),
            };
            plain.apply(&record, seq);
            parked.apply(&mut state, &record, seq);
        }
        assert!((1..plain.jobs.len()).contains(&state.jobs.len()));
        parked.put_back(&mut state);
        let row = |(id, job): (&JobId, &Job)| (*id, job.phase, job.first_seq, job.last_seq);
        assert!(state.jobs.iter().map(row).eq(plain.jobs.iter().map(row)));
    }
}
