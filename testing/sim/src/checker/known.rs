//! What the checker has seen of each job, for stories that hold a listing or a report against it.

use super::Checker;
use sealrun_protocol::{Hash, JobId, job::Request};
use std::time::Duration;

pub struct Known<'a> {
    pub job: JobId,
    pub request: &'a Request,
    pub outcome_digest: Option<Hash>,
    pub is_owed: bool,
    /// It has a key and a result, and its user has neither taken that nor given it up.
    pub is_uncollected: bool,
    /// The command of its program, if that has run.
    pub args: Option<&'a [String]>,
}

impl Checker {
    pub fn accepted(&self, now: Duration) -> impl Iterator<Item = Known<'_>> {
        self.jobs.iter().filter(|(_, it)| it.is_accepted()).map(move |(&job, it)| Known {
            job,
            request: &it.request,
            outcome_digest: it.outcome.as_ref().map(|(digest, _)| *digest).or(it.summary),
            is_owed: it.is_owed(now),
            is_uncollected: it.is_owed(Duration::MAX),
            args: (it.spawns > 0).then_some(&it.facts.args),
        })
    }
}
