//! An accepted job's way to its one outcome: queued, started, launched, exited, ended.

use super::{Effect, Result, Worker, admission::clip, commit::Step, pace::SHORT, queue::Place};
use crate::state::record::Record;
use sealrun_bulk::{VaultEvent, archive};
use sealrun_disk::Disk;
use sealrun_protocol::{
    BlobId, Hash, JobId, Now,
    job::{Outcome, Params, Payload, Request, State, Verdict},
    message::{Progress, Tell},
};
use sealrun_runner::{End, Finished, Launch, Output};
use std::{
    collections::{BTreeMap, HashMap},
    mem,
    time::Duration,
};

/// A job that has a receipt and no outcome yet.
pub struct Active {
    pub place: Place,
    pub stage: Stage,
    /// The runner has a folder for it.
    pub has_files: bool,
    params: Params,
    definition: Hash,
    inputs: Option<Box<Payload>>,
    /// An uploaded blob, which goes when the job ends.
    upload: Option<BlobId>,
    /// Why it was cancelled while it could not be ended at once.
    cancelled: Option<&'static str>,
}

pub enum Stage {
    Queued,
    /// Has a slot, and its inputs are being unpacked.
    Staging,
    /// Its start is recorded. Only the commit of this very attempt launches it.
    Starting {
        attempt: u64,
        launch: Box<Launch>,
    },
    Launched,
    /// Its process is gone, and its output is being collected.
    Packing(Box<Outcome>),
    /// Its result is on this disk, and on its way to the mirrors.
    Exited(Box<Outcome>),
}

/// The jobs that are staging, starting or launched.
#[derive(Default)]
pub struct Slots {
    jobs: BTreeMap<JobId, Holder>,
    by_task: HashMap<String, u32>,
    pub launched: usize,
    pub packing: usize,
    pub watch_at: Option<Duration>,
    /// Orders jobs and numbers attempts.
    counter: u64,
}

struct Holder {
    ahead: bool,
    announced: bool,
}

impl Slots {
    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    fn next(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }
}

impl Active {
    pub fn holds(&self, blob: BlobId) -> bool {
        let result = match &self.stage {
            Stage::Exited(outcome) => outcome.output.as_ref().and_then(Payload::blob),
            _ => None,
        };
        self.upload == Some(blob) || result.is_some_and(|result| result.id == blob)
    }
}

impl<D: Disk> Worker<D> {
    pub fn handle_finished(&mut self, finished: Finished, now: Now) -> Result {
        self.set_time(now);
        let Finished { job, end, ran_for, output } = finished;
        let Some(active) = self.active.get(&job) else { return Ok(()) };
        if matches!(end, End::Exited(_) | End::Signalled(_)) || ran_for >= SHORT {
            self.pace.note_run(&active.place.task, ran_for, now.tick);
        }
        let oversize = end == End::OutputLimit;
        let outcome = outcome_of(end, active.cancelled);
        if let (true, Output::Folder(folder)) = (oversize, &output) {
            self.effects.push_back(Effect::SetAside(job, folder.clone()));
            return self.end(job, outcome);
        }
        self.set_stage(job, Stage::Packing(Box::new(outcome)));
        self.handle_salvaged(job, output)
    }

    /// What a job that has stopped left behind.
    pub fn handle_salvaged(&mut self, job: JobId, output: Output) -> Result {
        match output {
            Output::Memory { stdout, stderr } => {
                let payload = archive::inline(&stdout, &stderr);
                self.packed(
                    job,
                    payload.expect("the runner keeps only small output in memory"),
                    None,
                )
            }
            Output::Folder(folder) => {
                self.active.entry(job).and_modify(|active| active.has_files = true);
                self.effects.push_back(Effect::Pack(job, folder));
                Ok(())
            }
        }
    }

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

    pub fn handle_vault(&mut self, event: VaultEvent, now: Now) -> Result {
        self.set_time(now);
        let stage = |job| self.active.get(job).map(|active: &Active| &active.stage);
        match &event {
            VaultEvent::Packed { job, payload, note } => {
                self.packed(*job, payload.clone(), note.clone())
            }
            VaultEvent::Kept(job) => match stage(job) {
                Some(Stage::Exited(outcome)) => self.end(*job, (**outcome).clone()),
                _ => self.inputs_stored(*job),
            },
            VaultEvent::Lost(job) => match stage(job) {
                Some(Stage::Exited(outcome)) => {
                    let note =
                        "the task exited, but its output was lost with the worker's disk".into();
                    self.end(
                        *job,
                        Outcome { state: State::Interrupted, note, output: None, ..**outcome },
                    )
                }
                _ => Ok(()),
            },
            VaultEvent::Unpacked { job, result } => match (stage(job), result) {
                (Some(Stage::Staging), Ok(())) => self.start(*job, false),
                (Some(Stage::Staging), Err(why)) => {
                    self.end(*job, unstarted(State::Failed, &format!("bad inputs: {why}")))
                }
                _ => Ok(()),
            },
        }
    }

    pub(super) fn enqueue(
        &mut self,
        job: JobId,
        request: Request,
        definition: Hash,
        request_bytes: usize,
        upload: Option<BlobId>,
    ) {
        let user = self.state.grants.get(&request.grant).map(|grant| grant.name.clone());
        let (user, order) = (user.unwrap_or_default(), self.slots.next());
        let place = Place { user, task: request.task, order, request_bytes };
        self.queue.push(job, &place);
        let (params, inputs) = (request.params, request.inputs.map(Box::new));
        let (stage, has_files, cancelled) = (Stage::Queued, false, None);
        let active =
            Active { place, stage, has_files, params, definition, inputs, upload, cancelled };
        self.active.insert(job, active);
    }

    pub(super) fn start_jobs(&mut self) -> Result {
        while !self.stopping && !self.queue.is_empty() && !self.commits.is_backed_up() {
            let slots = self.config.slots;
            let ahead = self.slots.len() >= slots;
            let may_look_ahead = self.pace.is_flowing(self.now.tick)
                && self.slots.len() < slots + self.pace.lookahead(slots);
            // On a full disk, a job would spend its reagent with nowhere to put the result.
            if (ahead && !may_look_ahead) || !self.journal.has_room() {
                break;
            }
            let limit = |task: &str| {
                let limit = self.config.tasks.get(task).and_then(|task| task.slots);
                limit.filter(|&limit| (limit as usize) < slots)
            };
            let running = |task: &str| self.slots.by_task.get(task).copied().unwrap_or(0);
            let below_limit = |task: &str| limit(task).is_none_or(|limit| running(task) < limit);
            let Some(job) = self.queue.peek(below_limit) else { break };
            let active = &self.active[&job];
            let task = &active.place.task;
            let short = self.pace.is_short(task);
            let precious = self.config.tasks.get(task).is_none_or(|task| task.require_key);
            if ahead && (!short || precious || limit(task).is_some() || active.inputs.is_some()) {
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
            self.slots.watch_at.get_or_insert(self.now.tick + SHORT);
        }
    }

    pub(super) fn cancel(&mut self, job: JobId, why: &'static str) -> Result {
        let Some(active) = self.active.get_mut(&job) else { return Ok(()) };
        match active.stage {
            Stage::Queued | Stage::Starting { .. } => {
                self.end(job, unstarted(State::Cancelled, why))?
            }
            Stage::Staging => active.cancelled = Some(why),
            Stage::Launched => {
                if active.cancelled.replace(why).is_none() {
                    self.effects.push_back(Effect::Cancel(job));
                }
            }
            Stage::Packing(_) | Stage::Exited(_) => {}
        }
        Ok(())
    }

    /// Ends the jobs that have not been launched and that their user may no longer run.
    pub(super) fn cancel_disallowed(&mut self) -> Result {
        if !mem::take(&mut self.grants_narrowed) {
            return Ok(());
        }
        let doomed = self.active.iter().filter(|(_, active)| {
            !matches!(active.stage, Stage::Launched) && !self.is_allowed(&active.place)
        });
        let doomed: Vec<_> = doomed.map(|(job, _)| *job).collect();
        doomed.into_iter().try_for_each(|job| self.cancel(job, REVOKED))
    }

    /// Takes back starts that are stuck behind long jobs, and tells watchers what is running.
    pub(super) fn watch_slots(&mut self) {
        if self.slots.watch_at.take_if(|at| *at <= self.now.tick).is_none() {
            return;
        }
        let ahead = self.slots.jobs.values().any(|holder| holder.ahead);
        if ahead {
            if !self.pace.is_flowing(self.now.tick) {
                self.recall = true;
            }
            self.slots.watch_at = Some(self.now.tick + SHORT / 2);
            return;
        }
        for (job, holder) in &mut self.slots.jobs {
            if matches!(self.active[job].stage, Stage::Launched)
                && !mem::replace(&mut holder.announced, true)
            {
                self.replies.tell_watchers(*job, &Tell::Progress(*job, Progress::Running));
            }
        }
    }

    pub(super) fn progress(&self, job: &JobId) -> Option<Progress> {
        let active = self.active.get(job)?;
        Some(match active.stage {
            Stage::Queued => Progress::Queued(self.queue.jobs_ahead(&active.place)),
            Stage::Staging | Stage::Starting { .. } => Progress::Queued(0),
            Stage::Launched => Progress::Running,
            Stage::Packing(_) | Stage::Exited(_) => Progress::Storing,
        })
    }

    /// Records the job's one outcome.
    pub(super) fn end(&mut self, job: JobId, outcome: Outcome) -> Result {
        self.leave_stage(job);
        let active = self.active.remove(&job).expect("only an active job ends");
        let blob = outcome.output.as_ref().and_then(Payload::blob).map(|blob| blob.id);
        self.record(Record::Ended(job, self.draft(job, Verdict::Ended(outcome)), blob))?;
        let folder = active.has_files.then_some(Effect::Discard(job));
        for effect in folder.into_iter().chain(active.upload.map(Effect::Forget)) {
            self.after_commit(Step::Effect(effect));
        }
        Ok(())
    }

    /// The one place where a job changes stage, which keeps the queue and the slots in step.
    pub(super) fn set_stage(&mut self, job: JobId, stage: Stage) -> Stage {
        let holder = self.leave_stage(job);
        let active = self.active.get_mut(&job).expect("only an active job has a stage");
        match stage {
            Stage::Queued => self.queue.push(job, &active.place),
            Stage::Staging | Stage::Starting { .. } | Stage::Launched => {
                self.slots
                    .jobs
                    .insert(job, holder.unwrap_or(Holder { ahead: false, announced: false }));
                match self.slots.by_task.get_mut(&active.place.task) {
                    Some(count) => *count += 1,
                    None => drop(self.slots.by_task.insert(active.place.task.clone(), 1)),
                }
                self.slots.launched += usize::from(matches!(stage, Stage::Launched));
                active.has_files |= matches!(stage, Stage::Staging);
            }
            Stage::Packing(_) => self.slots.packing += 1,
            Stage::Exited(_) => {}
        }
        mem::replace(&mut active.stage, stage)
    }

    fn leave_stage(&mut self, job: JobId) -> Option<Holder> {
        let active = &self.active[&job];
        match active.stage {
            Stage::Queued => self.queue.remove(&active.place),
            Stage::Launched => self.slots.launched -= 1,
            Stage::Packing(_) => self.slots.packing -= 1,
            _ => {}
        }
        let holder = self.slots.jobs.remove(&job)?;
        *self.slots.by_task.get_mut(&active.place.task)? -= 1;
        Some(holder)
    }

    fn is_allowed(&self, place: &Place) -> bool {
        self.state.grant_named(&place.user).is_some_and(|grant| grant.allows(&place.task))
    }

    fn start(&mut self, job: JobId, ahead: bool) -> Result {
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

    fn packed(&mut self, job: JobId, payload: Payload, note: Option<String>) -> Result {
        let Some(Active { stage: Stage::Packing(outcome), .. }) = self.active.get(&job) else {
            return Ok(());
        };
        let notes = [outcome.note.clone()].into_iter().filter(|note| !note.is_empty()).chain(note);
        let note = clip(notes.collect::<Vec<_>>().join("; "));
        let blob = payload.blob().cloned();
        let outcome = Outcome { note, output: Some(payload), ..**outcome };
        let Some(blob) = blob else { return self.end(job, outcome) };
        self.record(Record::Exited(job, outcome.clone()))?;
        self.set_stage(job, Stage::Exited(Box::new(outcome)));
        self.effects.push_back(Effect::Keep(job, blob));
        Ok(())
    }
}

const OVERSIZE: &str =
    "its output passed the task's max_output, and is kept on the worker, in the folder `oversize`";
const REVOKED: &str = "its user's grant was revoked before it started";

fn unstarted(state: State, why: &str) -> Outcome {
    Outcome { state, started: Some(false), exit_code: None, note: clip(why.into()), output: None }
}

fn outcome_of(end: End, cancelled: Option<&str>) -> Outcome {
    let cancelled = cancelled.unwrap_or("cancelled");
    let (state, exit_code, note) = match end {
        End::NotStarted(why) => return unstarted(State::Failed, &why),
        End::Cancelled { started: false } => return unstarted(State::Cancelled, cancelled),
        End::Cancelled { started: true } => (State::Cancelled, None, cancelled.into()),
        End::Exited(0) => (State::Succeeded, Some(0), String::new()),
        End::Exited(code) => (State::Failed, Some(code), String::new()),
        End::Signalled(signal) => (State::Failed, None, format!("killed by signal {signal}")),
        End::TimedOut => (State::Failed, None, "it ran past the task's timeout".into()),
        End::OutputLimit => (State::Failed, None, OVERSIZE.into()),
        End::Lost => {
            let note = "the process that watched it was killed".into();
            return Outcome { started: None, note, ..unstarted(State::Interrupted, "") };
        }
    };
    Outcome { state, started: Some(true), exit_code, note, output: None }
}
