//! The folders that an earlier run left.

use super::{
    Disposable, Packer,
    notes::{remark, upgraded},
    state::Packing,
};
use crate::{
    machine::{Effect, Result, Worker, commits::Step},
    state::Phase,
};
use sealrun_protocol::{
    JobId,
    job::{Kept, Outcome, Payload, State, Verdict},
};
use sealrun_runner::Output;
use sealrun_storage::Disk;
use std::{io, mem};

impl<D: Disk> Worker<D> {
    /// Takes the jobs that have something on disk, in answer to [`Effect::Sweep`]. Returns those
    /// that need an [`Effect::Rescue`] before any other effect, and before the sweep.
    pub fn handle_leftovers(
        &mut self,
        mut jobs: Vec<JobId>,
        has_holes_of_tree: impl Fn(JobId) -> bool,
    ) -> Result<Vec<JobId>> {
        let is_adopted = |job| self.scheduler.get(&job).is_some_and(|it| it.adopted.is_some());
        self.supervision.on_disk.extend(jobs.iter().filter(|&&job| is_adopted(job)));
        jobs.retain(|&job| !self.packers.contains_key(&job) && !is_adopted(job));
        let (mut unproven, mut unneeded) =
            (Vec::new(), mem::take(&mut self.outflows.ended_with_tables));
        for job in jobs {
            let has_tables = unneeded.remove(&job);
            let (outcome, is_deleted) = match self.state.jobs.get(&job) {
                Some(&known) if known.phase.is_final() => {
                    match self.last_verdict(job, known)?.verdict {
                        Verdict::Ended(outcome) => (Some(upgraded(outcome, None)), false),
                        // Those holes show that the deleted result had all of the folder.
                        Verdict::Expired(it) => {
                            (None, it.state != State::Interrupted && has_holes_of_tree(job))
                        }
                        _ => (None, false),
                    }
                }
                _ => (None, false),
            };
            let is_stored = outcome.as_ref().is_some_and(holds_all);
            if let Some(Payload::Tree(tree)) = outcome.and_then(|it| it.output)
                && is_stored
            {
                self.outflows.resuming.add(job, tree.segments.clone(), tree.blobs().collect());
            } else if is_stored || is_deleted {
                self.after_commit(Step::Effect(Effect::Discard(Disposable(job))));
                unneeded.extend(has_tables.then_some(job));
            } else {
                unproven.push(job);
            }
        }
        self.effects.extend(unneeded.into_iter().map(Effect::CloseSegments));
        Ok(unproven)
    }

    /// What the runner has to say of a salvage. Call it before [`Self::handle_salvaged`].
    pub fn handle_salvage_notes(&mut self, job: JobId, mut notes: Vec<String>) {
        let outcome = self.scheduler.job_mut(job).outcome_mut().expect("it is packing or exited");
        notes.retain(|note| !outcome.note.contains(note));
        remark(outcome, notes, false);
    }

    /// What an earlier run left of a job, and whether it shows that the task started.
    pub fn handle_salvaged(&mut self, job: JobId, found: io::Result<(Output, bool)>) -> Result {
        self.packer(job).state = Packing::Salvaging { failed: found.is_err() };
        let (output, has_started) = match found {
            Ok(found) => found,
            Err(error) => {
                self.note_fault(job, &error);
                return Ok(());
            }
        };
        let active = self.scheduler.job_mut(job);
        active.waiting = None;
        let outcome = active.outcome_mut().expect("it is packing or exited");
        outcome.started = outcome.started.or(has_started.then_some(true));
        // The folder of a job that exited may have been set aside already.
        let has_exited = self.state.jobs[&job].phase == Phase::Exited;
        match output {
            Output::Memory { .. } if has_exited => self.pack(job),
            output => self.collect(job, output)?,
        }
        Ok(())
    }

    /// Takes up a job that an earlier run left packing or exited.
    pub(in crate::machine) fn salvage(&mut self, job: JobId) {
        let active = self.scheduler.job_mut(job);
        let max_output = self.config.tasks.get(active.task()).map(|task| task.max_output());
        let outcome = active.outcome_mut().expect("it is packing or exited");
        *outcome = upgraded(outcome.clone(), max_output);
        let new = Packer::new(Packing::Salvaging { failed: false }, self.now.tick);
        let (may_have_holes, inherited) =
            (matches!(outcome.output, Some(Payload::Blob(_))), outcome.output.is_some());
        let given_up = outcome.kept == Some(Kept::GivenUp);
        if let Some(Payload::Tree(tree)) = outcome.output.clone() {
            self.outflow(job).handle_recorded(&tree);
        }
        self.packers.insert(
            job,
            Packer { exit_recorded: true, may_have_holes, inherited, given_up, ..new },
        );
        self.effects.push_back(Effect::Salvage(job));
    }
}

/// Whether a start that finds the job's folder may delete it. An interrupted outcome may be that of
/// another copy, which never saw this folder.
pub(super) fn holds_all(outcome: &Outcome) -> bool {
    outcome.output.is_some() && leaves_nothing(outcome)
}

/// Whether it [`holds_all`] once it has its output.
pub(super) fn leaves_nothing(outcome: &Outcome) -> bool {
    outcome.state != State::Interrupted && outcome.kept.is_none()
}
