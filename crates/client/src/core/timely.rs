//! Tells a worker that it accepted a request in time, if it holds the job for fear that it did not.
//!
//! To a worker, mirrors whose clocks gain look just like a pause of its own machine, through which
//! the request waited. The process that made the request knows how long its receipt took.

use super::{Core, Hint, QueryId};
use sealrun_protocol::{Address, JobId, Now, message::ClientMessage};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub(super) struct Timely {
    /// Of this process's unanswered requests, by both of this machine's clocks.
    deadlines: BTreeMap<JobId, Now>,
    vouches: BTreeSet<QueryId>,
}

impl Timely {
    pub fn note_made(&mut self, job: JobId, lifetime_ms: u64, now: Now) {
        let tick = now.tick + Duration::from_millis(lifetime_ms);
        self.deadlines.insert(job, Now { tick, wall_ms: now.wall_ms + lifetime_ms });
    }

    /// Returns whether this first statement about the job is in time. A sleep stops one clock, and
    /// the other may be set back.
    pub fn handle_statement(&mut self, job: JobId, now: Now) -> bool {
        self.deadlines.remove(&job).is_some_and(|it| now.tick < it.tick && now.wall_ms < it.wall_ms)
    }

    pub fn handle_answer(&mut self, query: QueryId) {
        self.vouches.remove(&query);
    }
}

impl Core {
    /// The workers that have yet to answer.
    pub fn vouching_to(&self) -> impl Iterator<Item = Address> {
        self.timely.vouches.iter().map(|query| query.worker())
    }

    /// Once is enough, since a query is repeated until it is answered.
    pub(super) fn vouch_if_held(&mut self, worker: Address, job: JobId) {
        if let Some(entry) = self.book.job_mut(job).filter(|it| it.worker == worker && !it.cancel)
            && entry.hint == Some(Hint::Suspended)
            && std::mem::take(&mut entry.is_timely)
        {
            let query = self.query(worker, ClientMessage::InTime(job));
            self.timely.vouches.insert(query);
        }
    }
}
