//! Jobs that an earlier process started, and whose supervisor may have outlived it.

use super::{
    Effect, Result, Worker,
    commits::Step,
    packing::remark,
    scheduler::{Stage, Unspent},
};
use crate::state::record::Record;
use sealrun_protocol::{
    JobId,
    job::{Outcome, State},
    timers::{FENCE_PROBE, FENCE_WAIT},
};
use sealrun_runner::{Adoptee, End, Finished, SupervisorId};
use sealrun_storage::Disk;
use std::{collections::BTreeSet, mem, time::Duration};

/// The runner says at once which adopted jobs are lost. No start is recorded before that is heard.
const FIRST_LOOK: Duration = Duration::from_millis(500);
const UNVOUCHED: &str = "the task exited, but the worker stopped or its folder changed before the \
                         output was stored, so it may not be whole";

#[derive(Default)]
pub struct Supervision {
    /// Of this process's supervisor.
    id: Option<SupervisorId>,
    probe_at: Option<Duration>,
    /// Why none of its slots can take a job.
    pub slot_fault: Option<String>,
    /// Adopted jobs that may have run although their supervisor did not spawn them.
    doubted: Vec<JobId>,
    /// The supervisors that ran in a folder of which this one is a copy.
    originals: Vec<SupervisorId>,
    /// The folder's files came from a backup or a copy, and the worker has yet to act on that.
    pub is_restored: bool,
    /// Adopted jobs that another copy of the worker started, or may have.
    foreign: BTreeSet<JobId>,
    /// The adopted jobs of which the run folder held anything at the start.
    pub on_disk: BTreeSet<JobId>,
    /// The adopted jobs that a recovery leaves to the first real start.
    pub left_open: BTreeSet<JobId>,
}

impl Supervision {
    pub fn id(&self) -> Option<SupervisorId> {
        self.id
    }

    /// Whether the worker's folder is a copy of one in which it has run.
    pub fn is_copy(&self) -> bool {
        !self.originals.is_empty()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.probe_at
    }
}

impl<D: Disk> Worker<D> {
    /// Starts will name this supervisor. Call it before anything else. A worker that has none
    /// adopts nothing, so a restart interrupts all that it had started.
    pub fn set_supervisor(&mut self, supervisor: SupervisorId) {
        self.supervision.id = Some(supervisor);
    }

    /// See [`sealrun_runner::Runner::on_slot_fault`].
    pub fn handle_slot_fault(&mut self, why: Option<String>) {
        if why.is_some() {
            self.scheduler.recall();
        }
        self.supervision.slot_fault = why;
    }

    /// These supervisors ran in a folder of which this one is a copy. Call it before anything else.
    pub fn set_originals(&mut self, supervisors: Vec<SupervisorId>) {
        self.supervision.originals = supervisors;
    }

    /// The folder's files came from a backup or a copy. Call it before anything else.
    pub fn note_restore(&mut self) {
        self.supervision.is_restored = true;
        self.journal.note_restore();
    }

    /// Where the journal says that jobs last ran.
    pub fn run_folder(&self) -> Option<&str> {
        self.state.run_folder.as_deref()
    }

    /// Call it while serving, once nothing is left to bring from [the last](Self::run_folder).
    pub fn set_run_folder(&mut self, path: &str) -> Result {
        // A pool has no output, and its next copy may run on another host.
        if self.run_folder() == Some(path) || self.config.is_pool() {
            Ok(())
        } else {
            self.record(Record::RunFolder(path.into()))
        }
    }

    /// Whether the next [`Self::advance`] could record a start, or one may be open.
    pub fn expects_starts(&self) -> bool {
        !self.serving || !self.scheduler.is_empty()
    }

    /// A disk that is behind its mirrors may be a clone's, so its next start would pause an instrument.
    pub(super) fn guard_instruments(&mut self) {
        let is_sole = |task: &str| self.pauses_only_a_copy(task);
        self.journal.sync_first(self.scheduler.started_tasks().any(is_sole));
    }

    /// Each commit would show a fence too, so a busy worker sends no probe.
    pub(super) fn probe_for_fence(&mut self) {
        let due = self.now.tick + FENCE_PROBE;
        if !self.scheduler.has_launched() || !self.commits.is_empty() {
            self.supervision.probe_at = None;
        } else if self.now.tick >= *self.supervision.probe_at.get_or_insert(due) {
            self.supervision.probe_at = Some(due);
            self.journal.refresh_mirrors();
        }
    }

    /// The job holds a slot until the runner has found its end. If there is none, it ends as
    /// `otherwise`.
    pub(super) fn adopt(
        &mut self,
        job: JobId,
        supervisor: Option<SupervisorId>,
        same_epoch: bool,
        otherwise: Outcome,
    ) -> Adoptee {
        let active = self.scheduler.job_mut(job);
        active.start_under(otherwise.definition);
        (active.adopted, active.has_files) = (Some(otherwise.into()), true);
        self.set_stage(job, Stage::Launched);
        self.outflows.note_running(job, self.now.tick);
        let task = self.scheduler[&job].task();
        if self.pause_scope(task).is_some() || self.requires_key(task) {
            self.scheduler.start_nothing_before(self.now.tick + FIRST_LOOK);
        }
        // A machine that was restored with its memory has a twin of the supervisor, which knows
        // nothing of what the other went on to spawn. Its journal is then behind the mirrors'.
        let is_doubted = self.journal.was_behind();
        self.supervision.doubted.extend(is_doubted.then_some(job));
        if is_doubted || supervisor.is_some_and(|it| self.supervision.originals.contains(&it)) {
            self.supervision.foreign.insert(job);
        }
        Adoptee { job, supervisor, may_requeue: same_epoch && !is_doubted }
    }

    /// The journal reminds each restart that it was behind, until no doubted start can come back.
    pub(super) fn end_doubt(&mut self) -> Result {
        let committed = self.journal.committed();
        let is_over = |job: &mut JobId| {
            self.state
                .jobs
                .get(job)
                .is_none_or(|it| it.phase.is_final() && it.last_seq <= committed)
        };
        while self.supervision.doubted.pop_if(is_over).is_some() {}
        if self.supervision.doubted.is_empty() && self.journal.was_behind() && !self.owes_census() {
            self.journal.forget_behind()?;
        }
        if mem::take(&mut self.supervision.is_restored) {
            self.after_commit(Step::Effect(Effect::RenewOrigin));
        }
        Ok(())
    }

    /// Returns whether that settles an adopted job, as no exit does.
    pub(super) fn settle_adopted(&mut self, finished: &Finished) -> Result<bool> {
        let job = finished.job;
        let Some(otherwise) = self.scheduler.get_mut(&job).and_then(|it| it.adopted.take()) else {
            return Ok(false);
        };
        if let Some(start) = Unspent::handed_back(finished) {
            self.requeue(start)?;
        } else if self.may_be_found_later(finished) {
            self.scheduler.job_mut(job).adopted = Some(otherwise);
            self.supervision.left_open.insert(job);
        } else if finished.end == End::Lost {
            if otherwise.started.is_none() {
                // It may be running under the copy that this one has just fenced.
                if !finished.remarks.is_gone {
                    self.scheduler.start_nothing_before(self.now.tick + FENCE_WAIT);
                }
                // That copy may be cut off, and so never learn of its fence. A machine that was
                // cloned with its memory has the shims too, but it needs no recovery.
                let is_original = finished.remarks.is_gone && self.settings.is_recovery();
                if self.supervision.foreign.contains(&job) && !is_original {
                    self.pause_if_sole(job)?;
                }
                self.pause_if_reagent(job)?;
            }
            self.interrupt(job, *otherwise)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// A recovery often runs under another account or on another machine than its worker, and
    /// then sees neither the run folder nor the tasks.
    fn may_be_found_later(&self, Finished { job, end, remarks, .. }: &Finished) -> bool {
        self.settings.is_recovery()
            && *end == End::Lost
            && !remarks.is_gone
            && !self.supervision.on_disk.contains(job)
    }

    /// Ends a job with whatever output it has left.
    pub(super) fn interrupt(&mut self, job: JobId, outcome: Outcome) -> Result {
        self.pause_if_interrupted(job, &outcome)?;
        self.set_stage(job, Stage::Packing(Box::new(outcome)));
        self.scheduler.job_mut(job).has_files = true;
        self.salvage(job);
        Ok(())
    }
}

/// For a job whose folder may have lost something since it exited, as in a power cut.
pub(super) fn unvouched(mut outcome: Outcome) -> Outcome {
    outcome.state = State::Interrupted;
    remark(&mut outcome, [UNVOUCHED.into()], true);
    outcome
}
