//! Pausing the worker or one task, so that somebody can look at the instrument.

mod gaps;

pub use gaps::{MAY_HAVE_RUN, may_have_run};

use super::{Result, Worker, report::timestamp};
use crate::state::clock::Clock;
use crate::state::{pauses::Pause, record::Record};
use sealrun_protocol::{
    Address, JobId,
    job::{Outcome, State},
};
use sealrun_runner::PauseScope;
use sealrun_storage::Disk;
use serde::Serialize;
use std::mem;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PauseStatus {
    pub id: String,
    /// `None` for the whole worker.
    pub task: Option<String>,
    pub interrupted_job: Option<JobId>,
    pub since: String,
    /// Set if it follows a gap or an unsaved command, and so a plain `resume` does not end it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waiting_for: Option<String>,
    /// Set if the loss of these mirrors' disks alone caused that gap.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_mirrors: Option<Vec<Address>>,
}

impl<D: Disk> Worker<D> {
    /// Pauses one task, or all. Returns the pause's ID, or why there is none.
    pub(super) fn pause(
        &mut self,
        task: Option<String>,
    ) -> Result<std::result::Result<String, String>> {
        Ok(match task {
            Some(task) if self.config.tasks.get(&task).is_none() => {
                Err(format!("the worker has no task {task:?}"))
            }
            task => Ok(self.begin_pause(task, None)?),
        })
    }

    /// Whoever takes the order back may not have seen a pause that it replaces, so that gets a new ID.
    pub(super) fn pause_by_order(&mut self, id: String, task: Option<String>) -> Result {
        let replaces = self.state.pauses.iter().any(|it| it.task == task && !it.is_after_gap());
        let pause = self.new_pause(task, None);
        self.record_pause(if replaces { pause } else { Pause { id, ..pause } })
    }

    /// Returns whether a pause had this ID.
    pub(super) fn resume(&mut self, id: &str) -> Result<bool> {
        self.end_where(|pause| pause.id == id)
    }

    /// Returns whether any has ended. Somebody who ends their own pause may not know of a gap,
    /// or of a command that was lost.
    pub(super) fn end_pauses(&mut self, ends: impl Fn(&Pause) -> bool) -> Result<bool> {
        self.end_where(|pause| {
            ends(pause) && !pause.is_after_gap() && pause.is_for_unsaved.is_none()
        })
    }

    fn end_where(&mut self, ends: impl Fn(&Pause) -> bool) -> Result<bool> {
        let any = self.state.pauses.iter().any(&ends);
        if self.state.pauses.after_gap().is_some_and(&ends) {
            self.record(Record::GapEnded(self.state.clock.time_ms()))?;
        }
        if any {
            self.record(Record::Pauses(self.state.pauses.without(ends)))?;
        }
        Ok(any)
    }

    pub(super) fn pauses(&self) -> Vec<PauseStatus> {
        let lost = |pause: &Pause| pause.loss.as_ref().map(|loss| self.journal.gone_in(loss));
        self.state
            .pauses
            .iter()
            .map(|pause| status(pause, &self.state.clock, lost(pause)))
            .collect()
    }

    /// Call it before the job leaves its slot, so that no other job gets to the instrument first.
    pub(super) fn pause_if_interrupted(&mut self, job: JobId, outcome: &Outcome) -> Result {
        let active = self.scheduler.job_mut(job);
        if outcome.state != State::Interrupted || mem::replace(&mut active.was_interrupted, true) {
            return Ok(());
        }
        let task = active.task().to_owned();
        let Some(scope) = self.pause_scope(&task) else { return Ok(()) };
        let id = self.begin_pause((scope == PauseScope::Task).then(|| task.clone()), Some(job))?;
        tracing::warn!(%job, task, pause = id, "paused after an interrupted run, until `sealrun worker resume`");
        Ok(())
    }

    /// Keeps other jobs from an instrument that this one may still be driving.
    pub(super) fn pause_if_sole(&mut self, job: JobId) -> Result {
        let task = self.scheduler[&job].task().to_owned();
        if self.pauses_only_a_copy(&task) {
            let id = self.begin_pause(Some(task.clone()), Some(job))?;
            tracing::warn!(%job, task, pause = id, "this job may still be running under another copy of this worker; make sure that it is not, and then run `sealrun worker resume`");
        }
        Ok(())
    }

    /// Whether a lost run pauses this task if the worker is a copy, and not after a power cut.
    pub(super) fn pauses_only_a_copy(&self, task: &str) -> bool {
        let is_sole = self.config.tasks.get(task).is_some_and(|it| it.slots == Some(1));
        is_sole && !self.requires_key(task) && self.pause_scope(task).is_none()
    }

    /// A lost run may have left its reagent in the instrument. Or it goes on under a copy of this
    /// worker that is cut off, which no disk can tell from a power cut.
    pub(super) fn pause_if_reagent(&mut self, job: JobId) -> Result {
        let task = self.scheduler[&job].task().to_owned();
        if self.requires_key(&task) && self.pause_scope(&task).is_none() {
            let id = self.begin_pause(Some(task.clone()), Some(job))?;
            tracing::warn!(%job, task, pause = id, "this run was lost; look at its instrument, and then run `sealrun worker resume`");
        }
        Ok(())
    }

    pub(super) fn pause_for_leaving(&mut self, task: String) -> Result {
        // Any pause that it replaces may be for a run that somebody has yet to look at.
        let earlier = self.state.pauses.iter().find(|it| it.task.as_ref() == Some(&task));
        let job = earlier.and_then(|it| it.job);
        let pause = Pause { left_fleet: Some(true), ..self.new_pause(Some(task), job) };
        tracing::warn!("reagents wait for {}", reason(&pause));
        self.record_pause(pause)
    }

    pub(super) fn pause_for_unsaved(&mut self) -> Result {
        let job = self.state.pauses.of_worker().and_then(|it| it.job);
        let pause = Pause { is_for_unsaved: Some(true), ..self.new_pause(None, job) };
        tracing::warn!("jobs wait for {}", reason(&pause));
        self.record_pause(pause)
    }

    pub(super) fn pause_scope(&self, task: &str) -> Option<PauseScope> {
        self.config.tasks.get(task)?.pause_on_interrupt
    }

    fn begin_pause(&mut self, task: Option<String>, job: Option<JobId>) -> Result<String> {
        let pause = self.new_pause(task, job);
        let id = pause.id.clone();
        self.record_pause(pause).map(|()| id)
    }

    /// New starts stop here and now, whether or not the record can be committed.
    fn record_pause(&mut self, pause: Pause) -> Result {
        self.record(Record::Pauses(self.state.pauses.with(pause)))?;
        self.scheduler.recall();
        Ok(())
    }

    fn new_pause(&mut self, task: Option<String>, job: Option<JobId>) -> Pause {
        let id = format!("{:016x}", u64::from_be_bytes(self.rng.bytes()));
        Pause {
            id,
            task,
            job,
            since_ms: self.state.clock.time_ms(),
            after_gap: None,
            loss: None,
            is_grave: None,
            left_fleet: None,
            is_for_unsaved: None,
        }
    }
}

/// What a job waits for while this pause covers it.
pub fn reason(pause: &Pause) -> String {
    if pause.is_after_gap() {
        return gaps::awaited(pause);
    }
    if let Some(task) = pause.task.as_ref().filter(|_| pause.left_fleet.is_some()) {
        return format!(
            "the worker's owner, since it has left its fleet, and cannot tell which keys of the task \
             {task:?} have run there. Cancel any job whose key has, and then run `sealrun worker resume {}`",
            pause.id
        );
    }
    if pause.is_for_unsaved.is_some() {
        return format!(
            "the worker's owner, since its disk was too full to save a revocation, pause or cancel \
             before it restarted. Repeat that command, and then run `sealrun worker resume {}`",
            pause.id
        );
    }
    let what = pause.task.as_ref().map_or("it".into(), |task| format!("the task {task:?}"));
    let cause = pause.job.map(|job| {
        format!(
            ", as job {job:.12} was interrupted. Make sure that its run has stopped and the \
             instrument is ready, and then run `sealrun worker resume {}`",
            pause.id
        )
    });
    format!("the worker's owner to resume {what}{}", cause.unwrap_or_default())
}

fn status(pause: &Pause, clock: &Clock, lost_mirrors: Option<Vec<Address>>) -> PauseStatus {
    let Pause { id, task, job, since_ms, .. } = pause.clone();
    let is_explained = pause.is_after_gap() || pause.is_for_unsaved.is_some();
    let waiting_for = is_explained.then(|| reason(pause));
    PauseStatus {
        id,
        task,
        interrupted_job: job,
        since: timestamp(clock.date_of(since_ms)),
        waiting_for,
        lost_mirrors,
    }
}
