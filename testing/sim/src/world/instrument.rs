//! A fake of the runner. It keeps the contract of the real one, and takes its time.

use super::{Input, Trap, Who, World, worker::Copy};
use sealrun_archive as archive;
use sealrun_protocol::JobId;
use sealrun_runner::{End, Finished, Output, SupervisorId};
use sealrun_worker::machine::{Effect, Error, StartPermit};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    time::Duration,
};

pub struct Runner {
    pub id: SupervisorId,
    slots: usize,
    waiting: VecDeque<StartPermit>,
    pub running: BTreeMap<JobId, Task>,
    /// The jobs that got a slot and are not acknowledged, with the ends of those that are over.
    pub claims: BTreeMap<JobId, Option<Finished>>,
    /// The ends of adopted jobs, on their way to the worker.
    pub found: BTreeMap<JobId, Finished>,
    /// Launches that were cancelled before they got a slot.
    withdrawn: BTreeSet<JobId>,
}

pub struct Task {
    began: Duration,
    pub ends_at: Duration,
    end: End,
}

impl Task {
    pub fn has_started(&self) -> bool {
        self.end.may_have_run()
    }
}

impl Runner {
    pub fn new(id: SupervisorId, slots: usize) -> Self {
        let (waiting, running, claims, found, withdrawn) = Default::default();
        Self { id, slots, waiting, running, claims, found, withdrawn }
    }
}

impl World {
    pub(super) fn operate(&mut self, copy: usize, effect: Effect) -> Result<(), Error> {
        let who = Who::Copy(copy);
        let Some(process) = self.process(copy) else { return Ok(()) };
        let runner = &mut process.runner;
        match effect {
            Effect::Launch(permit) => {
                runner.claims.remove(&permit.job());
                runner.waiting.push_back(permit);
            }
            Effect::Adopt(jobs) => self.adopt(copy, jobs),
            Effect::Acknowledge(job) => {
                runner.claims.remove(&job);
                self.copy(copy).site.handovers.acknowledge(job);
            }
            Effect::Recall => process
                .worker
                .handle_recalled(runner.waiting.drain(..).map(StartPermit::withdraw).collect())?,
            Effect::Cancel(job) => {
                if let Some(Task { end, .. }) = runner.running.get_mut(&job) {
                    *end = End::Cancelled {
                        started: !matches!(
                            end,
                            End::NotStarted(_) | End::Cancelled { started: false }
                        ),
                    };
                } else if let Some(index) =
                    runner.waiting.iter().position(|permit| permit.job() == job)
                {
                    runner
                        .withdrawn
                        .extend(runner.waiting.remove(index).map(|permit| permit.job()));
                }
                let delay = self.dice.millis(1, 100);
                self.schedule(who, delay, Input::Finished(job));
            }
            Effect::Salvage(job) => {
                let fails = self[who].io_errors_until > self.now && self.dice.percent(50);
                let found = self.copy(copy).site.outputs.salvage(job);
                let found = if fails { Err(io::Error::other("an I/O error")) } else { Ok(found) };
                self.process(copy).expect("running").worker.handle_salvaged(job, found)?;
            }
            effect => self.operate_on_blobs(copy, effect)?,
        }
        self.fill_slots(copy);
        Ok(())
    }

    pub(super) fn finish_task(&mut self, copy: usize, job: JobId) {
        let now = self.now;
        let Some(runner) = self.process(copy).map(|process| &mut process.runner) else { return };
        if let Some(finished) = runner.found.remove(&job) {
            return self.step_worker(copy, |worker, now| worker.handle_finished(finished, now));
        }
        let withdrawn =
            runner.withdrawn.take(&job).map(|_| (now, End::Cancelled { started: false }));
        let Some((began, end)) =
            runner.running.remove(&job).map(|it| (it.began, it.end)).or(withdrawn)
        else {
            return;
        };
        if end != End::Lost {
            self.checker.note_instrument_clear(Some(job));
        }
        let outputs = &self.copy(copy).site.outputs;
        let (mut output, files) = (outputs.salvage(job).0, outputs.payload(job));
        if let End::Exited(code) = end {
            let stdout = job.0.repeat(if self.dice.percent(self.large_outputs_percent) {
                2500
            } else {
                1 + self.dice.below(30)
            });
            let payload = files.unwrap_or_else(|| {
                let payload = archive::inline(&stdout, &[]).expect("it is small");
                output = Output::Memory { stdout, stderr: Vec::new() };
                payload
            });
            self.checker.note_exit(job, code, &payload, now);
        }
        self.fill_slots(copy);
        let ran_for = now - began;
        let may_start_later = matches!(end, End::NotStarted(_)) && self.dice.percent(70);
        let remarks = sealrun_runner::Remarks { may_start_later, ..Default::default() };
        let finished = Finished { job, end, ran_for, cpu_time: ran_for, output, remarks };
        let Copy { site, process, .. } = self.copy(copy);
        match process.as_mut().and_then(|process| process.runner.claims.get_mut(&job)) {
            Some(claim) => *claim = Some(finished.clone()),
            None => site.handovers.note_exit(&finished, &mut site.outputs),
        }
        self.step_worker(copy, |worker, now| worker.handle_finished(finished, now));
    }

    fn fill_slots(&mut self, copy: usize) {
        let (who, now) = (Who::Copy(copy), self.now);
        while let Some(runner) = self.process(copy).map(|process| &mut process.runner)
            && runner.running.len() < runner.slots
            && let Some(job) = runner.waiting.pop_front().map(|permit| permit.job())
        {
            let task = self.checker.request(job).and_then(|request| request.task());
            // Its story is about time, and requires it to succeed whatever the dice say.
            let is_sure = task == Some("marathon");
            let time = match task {
                Some("quick") => self.dice.millis(1, 15),
                Some("marathon") => Duration::from_secs(8 * 24 * 3600),
                _ => self.dice.millis(5, 1500),
            };
            let end = match self.dice.below(30) {
                _ if is_sure => End::Exited(0),
                0 => End::NotStarted("no such program".into()),
                1 if self.supervisors_survive_percent < 100 => End::Lost,
                2 => End::Exited(3),
                _ => End::Exited(0),
            };
            if !matches!(end, End::NotStarted(_)) {
                tracing::debug!("spawns {job:?}");
                self.report.count("job: spawned");
                self.checker.note_spawn(job, self[who].process, now);
                let site = &mut self.copies[copy].as_mut().expect("running").site;
                site.outputs.run_task(job, !is_sure, &mut self.dice);
                self.spring(copy, Trap::Spawn);
            }
            let runner = &mut self.process(copy).expect("running").runner;
            runner.claims.insert(job, None);
            runner.running.insert(job, Task { began: now, ends_at: now + time, end });
            self.schedule(who, time, Input::Finished(job));
        }
    }
}
