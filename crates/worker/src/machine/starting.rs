//! From the queue to the runner. A job is launched only by the commit of its start.

use super::{
    Effect, Result, Worker,
    commit::Step,
    ending::{REVOKED, unstarted},
    pace::SHORT,
    queue::Place,
    stages::{Active, Stage},
};
use crate::state::record::Record;
use sealrun_disk::Disk;
use sealrun_protocol::{
    JobId,
    job::State,
    message::{Progress, Tell},
};
use std::{mem, time::Duration};

/// How long empty slots wait for starts that were made ahead. Taking those back would only put the
/// next ones behind another slow commit, but a crash meanwhile interrupts them all.
const SLOW_COMMIT: Duration = Duration::from_secs(2);

impl<D: Disk> Worker<D> {
    /// The runner has given back these launches unused.
    pub fn handle_recalled(&mut self, mut jobs: Vec<JobId>) -> Result {
        let starting = |job: &&JobId| matches!(self.active[job].stage, Stage::Starting { .. });
        let holders = self.slots.jobs.iter().filter(|(_, holder)| holder.ahead || self.stopping);
        jobs.extend(holders.map(|(job, _)| job).filter(starting));
        for job in jobs {
            match self.active[&job].cancelled {
                Some(why) => self.end(job, unstarted(State::Cancelled, why))?,
                None => {
                    self.record(Record::Requeued(job))?;
                    self.set_stage(job, Stage::Queued);
                }
            }
        }
        // Whatever the runner kept is running.
        self.slots.jobs.values_mut().for_each(|holder| holder.ahead = false);
        self.cancel_disallowed()
    }

    /// How many short, busy jobs are queued or started, unless long jobs or a full disk stop them.
    pub fn busy_jobs(&self) -> usize {
        let blocked =
            self.slots.launched >= self.config.slots && !self.pace.is_flowing(self.now.tick);
        if blocked || self.stopping || !self.has_room() {
            return 0;
        }
        let started = self.slots.by_task.iter().map(|(task, &count)| (task, count as usize));
        let all = self.queue.by_task().chain(started);
        all.filter(|(task, _)| self.pace.is_busy(task)).map(|(_, count)| count).sum()
    }

    /// While held, no short, busy job starts, unless its task needs a key.
    pub fn hold_busy_jobs(&mut self, holding: bool) {
        self.holding = holding;
    }

    pub(super) fn start_jobs(&mut self) -> Result {
        while !self.stopping && !self.queue.is_empty() && !self.commits.is_backed_up() {
            let slots = self.config.slots;
            let ahead = self.slots.len() >= slots;
            let may_look_ahead = self.pace.is_flowing(self.now.tick)
                && self.slots.len() < slots + self.pace.lookahead(slots);
            // On a full disk, a job would spend its reagent with nowhere to put the result.
            if (ahead && !may_look_ahead) || !self.has_room() {
                break;
            }
            let limit = |task: &str| {
                let limit = self.config.tasks.get(task).and_then(|task| task.slots);
                limit.filter(|&limit| (limit as usize) < slots)
            };
            let running = |task: &str| self.slots.by_task.get(task).copied().unwrap_or(0);
            let below_limit = |task: &str| limit(task).is_none_or(|limit| running(task) < limit);
            let precious =
                |task: &str| self.config.tasks.get(task).is_none_or(|task| task.require_key);
            let held = |task: &str| self.holding && self.pace.is_busy(task) && !precious(task);
            let Some(job) = self.queue.peek(|task| below_limit(task) && !held(task)) else { break };
            let active = &self.active[&job];
            let task = &active.place.task;
            let short = self.pace.is_short(task);
            if ahead
                && (!short || precious(task) || limit(task).is_some() || active.inputs.is_some())
            {
                break;
            }
            self.queue.take(&active.place, short);
            match active.inputs.clone() {
                Some(inputs) => {
                    self.set_stage(job, Stage::Staging);
                    self.effects.push_back(Effect::Unpack(job, *inputs));
                }
                None => self.start(job, ahead)?,
            }
        }
        Ok(())
    }

    /// Called only from a commit.
    pub(super) fn launch(&mut self, job: JobId, committed: u64) {
        if let Some(Active { stage: Stage::Starting { attempt, .. }, place, .. }) =
            self.active.get(&job)
            && *attempt == committed
            && (!self.grants_narrowed || self.is_allowed(place))
            && let Stage::Starting { launch, .. } = self.set_stage(job, Stage::Launched)
        {
            self.effects.push_back(Effect::Launch(*launch));
            if self.slots.launched == 1 {
                self.slots.in_use_since = self.now.tick;
            }
            self.slots.watch_at.get_or_insert(self.now.tick + SHORT);
        }
    }

    /// Takes back starts that are stuck behind long jobs, and tells watchers what is running.
    pub(super) fn watch_slots(&mut self) {
        if self.slots.watch_at.take_if(|at| *at <= self.now.tick).is_none() {
            return;
        }
        let ahead = self.slots.jobs.values().any(|holder| holder.ahead);
        if ahead {
            self.recall |= self.is_stuck();
            self.slots.watch_at = Some(self.now.tick + SHORT / 2);
            return;
        }
        for (job, holder) in &mut self.slots.jobs {
            if matches!(self.active[job].stage, Stage::Launched)
                && !mem::replace(&mut holder.announced, true)
            {
                self.replies.tell_watchers(*job, &Tell::Progress(*job, Progress::Running, None));
            }
        }
    }

    /// Whether starts that were made ahead have no slot in sight.
    fn is_stuck(&self) -> bool {
        let flowed_at = self.pace.flowed_at.unwrap_or_default();
        let stuck_at = match self.slots.launched {
            0 => flowed_at + SLOW_COMMIT,
            _ => flowed_at.max(self.slots.in_use_since) + SHORT,
        };
        self.now.tick >= stuck_at
    }

    pub(super) fn start(&mut self, job: JobId, ahead: bool) -> Result {
        let active = &self.active[&job];
        if let Some(why) = active.cancelled.or((!self.is_allowed(&active.place)).then_some(REVOKED))
        {
            return self.end(job, unstarted(State::Cancelled, why));
        }
        let task = self.config.tasks.get(&active.place.task);
        let Some(task) = task.filter(|task| task.digest() == active.definition) else {
            let why = "the task's definition changed after the job was accepted";
            return self.end(job, unstarted(State::Failed, why));
        };
        let mut launch = match task.launch(job, &active.params) {
            Ok(launch) => Box::new(launch),
            Err(error) => return self.end(job, unstarted(State::Failed, &error.to_string())),
        };
        launch.has_inputs |= active.inputs.is_some();
        let attempt = self.slots.next();
        self.set_stage(job, Stage::Starting { attempt, launch });
        self.slots.jobs.entry(job).and_modify(|holder| holder.ahead = ahead);
        self.record(Record::Started { job, ahead })?;
        self.after_commit(Step::Launch { job, attempt });
        Ok(())
    }

    pub(super) fn is_allowed(&self, place: &Place) -> bool {
        self.state.grant_named(&place.user).is_some_and(|grant| grant.allows(&place.task))
    }
}
