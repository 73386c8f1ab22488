//! Judges jobs that take files from others.

use super::{Checker, Job, Promise};
use sealrun_protocol::{
    Hash, JobId,
    job::{Payload, State},
    source::{self, Source},
};
use std::time::Duration;

/// How a job's note begins when it fails for a source.
const BLAMES_A_SOURCE: &str = "it cannot take files";

impl Checker {
    /// The job's files from this source have been written, out of a result with this content.
    pub fn note_unpacked(&mut self, id: JobId, index: usize, content: Hash) {
        let parent = self.parent_of(id);
        let Some(job) = self.jobs.get_mut(&parent) else { return };
        // A member takes a job's large inputs as its first source.
        let inputs = job.request.inputs.as_ref().filter(|it| parent != id && !it.is_inline());
        let index = index.checked_sub(usize::from(inputs.is_some()));
        job.unpacked.extend(index.map(|index| (index, content)));
    }

    pub(super) fn check_spawn_with_sources(&mut self, id: JobId) {
        let job = &self.jobs[&id];
        let is_fed = |(index, source): (usize, &Source)| {
            let (Job { exit, as_tree, .. }, got) = (self.job_of(source), job.unpacked.get(&index));
            let is_made = |it: &Hash| *exit == Some((0, *it)) || *as_tree == Some(*it);
            exit.is_some_and(|(code, _)| code == 0) && got.is_some_and(is_made)
        };
        if !job.request.sources.iter().flatten().enumerate().all(is_fed) {
            self.fail(Promise::P5, format!("job {id:?} ran without what its sources made"));
        }
    }

    /// For a calm, when every source has its outcome. `may_be_barred` says of a job that its user
    /// may have lost the right to read.
    pub fn judge_takers(&mut self, may_be_barred: impl Fn(&Self, JobId) -> bool, now: Duration) {
        let is_due =
            |job: &Job| job.request.sources.is_some() && job.outcome.is_some() && !job.is_judged;
        for id in Vec::from_iter(self.jobs.iter().filter(|it| is_due(it.1)).map(|it| *it.0)) {
            if let Some(what) = self.fault_of_taker(id, may_be_barred(self, id), now) {
                self.fail(Promise::Truth, format!("job {id:?} {what}"));
            }
            self.jobs.entry(id).and_modify(|job| job.is_judged = true);
        }
    }

    fn job_of(&self, source: &Source) -> &Job {
        let found = self.jobs.range(source.job..).next();
        found.filter(|it| source.job.names(*it.0)).expect("a user has made it").1
    }

    fn fault_of_taker(
        &self,
        id: JobId,
        may_be_barred: bool,
        now: Duration,
    ) -> Option<&'static str> {
        let job = &self.jobs[&id];
        let (outcome, sources) = (&job.outcome.as_ref()?.1, job.request.sources.as_ref()?);
        let succeeded = |source: &Source| {
            let (digest, outcome) = self.job_of(source).outcome.as_ref()?;
            let is_large = matches!(outcome.output, Some(Payload::Blob(_) | Payload::Tree(_)));
            let has = |path: &String| path == "stdout" || is_large && path == "data";
            (outcome.state == State::Succeeded && source.files.values().all(has)).then_some(*digest)
        };
        let digest = |group: &[Source]| {
            Some(
                source::tree(Option::<Vec<_>>::from_iter(group.iter().map(succeeded))?.into_iter())
                    .0,
            )
        };
        let digests = Option::<Vec<_>>::from_iter(source::groups(sources).map(digest));
        let are_kept = sources.iter().all(|it| self.job_of(it).is_owed(now));
        let is_blamed = outcome.note.starts_with(BLAMES_A_SOURCE);
        Some(if job.spawns > 0 && digests.is_none() {
            "ran, although a source did not succeed or lacks its file"
        } else if (outcome.started == Some(true) || outcome.sources.is_some())
            && outcome.sources != digests
        {
            "does not name the outcomes that its inputs came from"
        } else if is_blamed && (outcome.state, outcome.started) != (State::Failed, Some(false)) {
            "blames a source, and does not say that it failed without starting"
        } else if is_blamed && digests.is_some() && are_kept && !may_be_barred {
            "failed for a source that succeeded, and that it may read"
        } else {
            return None;
        })
    }
}
