//! A member's copies of its children's large inputs, which a sweep's next job is likely to need too.
//!
//! A copy stays on the disk while any job has borrowed it. So the last job that ran with it gives it
//! back late. Nothing depends on these copies, and a restart drops them.

use sealrun_protocol::{BlobId, JobId};
use std::{collections::BTreeMap, time::Duration};

const KEPT_FOR: Duration = Duration::from_secs(600);
const MAX_COPIES: usize = 64;
/// Of the room that is free, as for the cache of uploads.
const ONE_IN: u64 = 8;

#[derive(Default)]
pub struct Spares {
    kept: BTreeMap<BlobId, Spare>,
    evicted: Vec<(JobId, BlobId)>,
}

struct Spare {
    job: JobId,
    bytes: u64,
    since: Duration,
}

impl Spares {
    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    pub fn is_kept_by(&self, job: JobId, copy: BlobId) -> bool {
        self.kept.get(&copy).is_some_and(|it| it.job == job)
    }

    pub fn keep(&mut self, job: JobId, copy: BlobId, bytes: u64, tick: Duration) {
        self.evict(|id, by| id == copy && by != job);
        self.kept.insert(copy, Spare { job, bytes, since: tick });
    }

    /// Takes each copy with the job that keeps it.
    pub fn evict(&mut self, is_unwanted: impl Fn(BlobId, JobId) -> bool) {
        let unwanted = self.kept.extract_if(.., |copy, it| is_unwanted(*copy, it.job));
        self.evicted.extend(unwanted.map(|(copy, it)| (it.job, copy)));
    }

    /// Evicts the least recently used. `free` is what the disk has left and has not promised.
    pub fn trim(&mut self, free: u64, tick: Duration) {
        while let Some((&oldest, spare)) = self.kept.iter().min_by_key(|it| it.1.since)
            && (tick > spare.since + KEPT_FOR
                || self.kept.len() > MAX_COPIES
                || self.kept.values().map(|it| it.bytes).sum::<u64>() > free / ONE_IN)
        {
            self.evict(|copy, _| copy == oldest);
        }
    }

    /// The next copy to give back, with the job that had borrowed it.
    pub fn poll_evicted(&mut self) -> Option<(JobId, BlobId)> {
        self.evicted.pop()
    }
}

#[test]
fn a_copy_goes_for_a_later_job_for_room_and_for_age() {
    let (jobs, copies) = ([1, 2, 3].map(|it| JobId([it; 32])), [1, 2].map(|it| BlobId([it; _])));
    let (mut spares, second) = (Spares::default(), Duration::from_secs);
    spares.keep(jobs[0], copies[0], 100, second(0));
    spares.keep(jobs[1], copies[1], 100, second(1));
    spares.keep(jobs[2], copies[0], 100, second(2));
    spares.trim(1600, second(600));
    assert_eq!([spares.poll_evicted(), spares.poll_evicted()], [Some((jobs[0], copies[0])), None]);
    spares.trim(1599, second(600));
    assert_eq!([spares.poll_evicted(), spares.poll_evicted()], [Some((jobs[1], copies[1])), None]);
    spares.trim(1600, second(603));
    assert_eq!((spares.poll_evicted(), spares.is_empty()), (Some((jobs[2], copies[0])), true));
}
