//! From the queue to the runner.
//!
//! Every job takes the same three steps. It gets a slot, where its inputs are unpacked. It passes
//! the gate, in its user's order, and its start is recorded. Only the commit of that launches it.
//! Time passes between the steps, so each asks afresh what may have changed.

use super::{
    Effect, Mode, Result, Room, Worker,
    ending::{REVOKED, unstarted},
    fleet::BY_ORDER,
    scheduler::{Active, PendingStart, Stage, Unspent},
};
use crate::state::record::Record;
use sealrun_protocol::{
    Hash, JobId,
    job::{Payload, State},
    message::{Progress, WorkerMessage},
};
use sealrun_runner::{Finished, Tasks};
use sealrun_storage::Disk;
use std::{collections::HashSet, time::Duration};

const FAULT: &str = "a fault to pass before its program can start";
const UNCHECKED: &str = "most of the relay's mirrors to say that its key is still this worker's";

impl<D: Disk> Worker<D> {
    /// The runner has given back these starts unused.
    pub fn handle_recalled(&mut self, mut starts: Vec<Unspent>) -> Result {
        let all = self.is_halted()
            || !self.journal.can_commit(self.now)
            || !self.scheduler.gate.committed.is_empty();
        for job in self.scheduler.withdrawable(|job| all || self.is_paused(job)) {
            if let Stage::Starting(start) = self.set_stage(job, Stage::Queued) {
                starts.push(start.withdraw());
            }
        }
        starts.into_iter().try_for_each(|start| self.requeue(start))?;
        self.review_queue()
    }

    /// A launched job cannot be spawned yet, for this reason. `None` says that it now has been.
    pub fn handle_delayed(&mut self, job: JobId, why: Option<String>) {
        let Some(active) = self.scheduler.get_mut(&job).filter(|it| it.is_launched()) else {
            return;
        };
        active.waiting = why.map(|why| format!("{FAULT}: {why}"));
        if active.waiting.is_some() && !self.may_start(job) {
            self.narrow();
        }
        self.scheduler.note_announced(job);
        let progress = self.scheduler.progress(&job).expect("it is unfinished");
        self.sessions.send_to_watchers(job, &WorkerMessage::Progress(job, progress, None));
    }

    /// How many of the jobs that have not started would fail under these tasks, and why one would.
    pub fn misfits(&self, tasks: &Tasks) -> Option<(usize, String)> {
        let jobs = self.scheduler.jobs();
        let waiting = jobs.filter(|(_, it)| {
            matches!(
                it.stage(),
                Stage::Queued | Stage::Awaiting | Stage::Suspended | Stage::Staging
            )
        });
        let fitted = waiting.filter(|&(job, it)| it.launch_under(&self.config.tasks, job).is_ok());
        let mut reasons = fitted.filter_map(|(job, it)| it.launch_under(tasks, job).err());
        let first = reasons.next()?;
        Some((1 + reasons.count(), first))
    }

    pub(super) fn start_jobs(&mut self) -> Result {
        self.launch_committed()?;
        let (times, now) = (self.commits.times(), self.now);
        self.scheduler.watch_mirrors(|| self.journal.can_commit(now), times, now.tick);
        self.space.clear_shortages();
        let mut room = None;
        loop {
            self.give_slots(&mut room)?;
            if !self.open_gate()? {
                return Ok(());
            }
        }
    }

    fn give_slots(&mut self, room: &mut Option<Room>) -> Result {
        while let Some(job) = self.next_to_start() {
            let found = match self.is_recheck_overdue(job) {
                true => Err(UNCHECKED.into()),
                false => self.find_room(job, room),
            };
            if let Err(reason) = found {
                self.space.note_shortage(self.scheduler[&job].task(), reason);
                continue;
            }
            let ahead = self.scheduler.take_turn(job);
            self.set_stage(job, Stage::Staging);
            self.scheduler.set_ahead(job, ahead);
            let active = self.scheduler.job_mut(job);
            active.is_unpacking = active.inputs.is_some() || active.has_sources();
            active.has_files |= active.is_unpacking;
            match active.inputs.clone() {
                Some(inputs) => self.effects.push_back(Effect::Unpack(job, *inputs, None)),
                None => self.unpack_next(job)?,
            }
        }
        Ok(())
    }

    /// The job's files so far are unpacked.
    pub(super) fn unpack_next(&mut self, job: JobId) -> Result {
        if !self.unpack_source(job)? {
            self.scheduler.job_mut(job).is_unpacking = false;
        }
        Ok(())
    }

    fn next_to_start(&self) -> Option<JobId> {
        let may_start = !self.is_halted()
            && self.scheduler.wants_to_start(self.commits.times(), self.now.tick)
            && self.may_record_starts();
        let is_free = |task: &str| self.space.shortage_of(task).is_none() && !self.is_held(task);
        let (tasks, window_left) = (&self.config.tasks, self.commits.window_left());
        let fits = |job| self.awaits_owner(job).is_none() && self.awaits_clocks(job).is_none();
        may_start.then(|| self.scheduler.next(tasks, window_left, is_free, fits))?
    }

    /// On a full disk, a job would spend its reagent with nowhere to put the result. And a power
    /// cut makes `interrupted` of any start that was recorded, even if it never committed.
    fn may_record_starts(&self) -> bool {
        !self.is_roster_stale()
            && self.can_record()
            && self.journal.can_commit(self.now)
            && self.has_obeyed_left_cancels(0)
    }

    /// Records the start of each job that may have it. Returns whether any gave up its slot.
    fn open_gate(&mut self) -> Result<bool> {
        let (mut unpacking, mut waiting, mut has_freed) = (HashSet::new(), HashSet::new(), false);
        for job in self.scheduler.staging() {
            let active = &self.scheduler[&job];
            if active.is_unpacking {
                unpacking.insert(active.user().to_owned());
                continue;
            }
            if !self.turn_away(job)? {
                if !self.may_record_starts() || unpacking.contains(self.scheduler[&job].user()) {
                    continue;
                }
                let is_rechecked = self.is_rechecked(job, self.now.tick)?;
                let user = self.scheduler[&job].user();
                if !is_rechecked || waiting.contains(user) {
                    waiting.insert(user.to_owned());
                    continue;
                }
                self.start(job)?;
            }
            let stage = self.scheduler.get(&job).map(Active::stage);
            has_freed |= !matches!(stage, Some(Stage::Starting(_)));
        }
        Ok(has_freed)
    }

    /// Returns whether the job has ended, or is to wait without a slot.
    pub(super) fn turn_away(&mut self, job: JobId) -> Result<bool> {
        let active = &self.scheduler[&job];
        // An earlier release could confirm an order, and then forget it.
        let ordered = self.is_cancelled_by_fleet(job).then_some(BY_ORDER);
        if let Some(why) = active.cancelled.as_deref().or(ordered) {
            self.end(job, unstarted(State::Cancelled, why))?;
        } else if self.is_suspended(job) {
            self.suspend(job)?;
        } else if self.is_halted()
            || self.is_paused(active)
            || !self.is_allowed(active) && self.awaits_renewal(active.user())
            || self.awaits_clocks(job).is_some()
            || self.awaits_upload(active.task())
            || self.is_recheck_overdue(job)
            || self.scheduler.would_overtake(job)
        {
            self.set_stage(job, Stage::Queued);
        } else if !self.is_allowed(active) {
            self.end(job, unstarted(State::Cancelled, REVOKED))?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn start(&mut self, job: JobId) -> Result {
        if let Some(why) = self.key_clash(job)?.or(self.veto(job)?) {
            return self.end(job, unstarted(State::Failed, &why));
        }
        let (active, ahead) = (&self.scheduler[&job], self.scheduler.is_ahead(&job));
        let (mut launch, definition) = match active.launch_under(&self.config.tasks, job) {
            Ok(approved) => approved,
            Err(why) => return self.end(job, unstarted(State::Failed, &why)),
        };
        let pool = [&self.identity.address().0[..], active.task().as_bytes()];
        launch.pool = Hash::labelled("sealrun/1/slots", &pool);
        // A sweep can fill every core, and must not keep any worker on this machine from answering.
        launch.yields = ahead;
        let definition = self.scheduler.job_mut(job).start_under(Some(definition));
        let promise = Some(self.scheduler[&job].promise).filter(|it| *it != Default::default());
        let supervisor = self.supervision.id();
        let sources = self.sources.digests(&job);
        self.scheduler.job_mut(job).sources.clone_from(&sources);
        self.record(Record::Started { job, ahead, definition, supervisor, promise, sources })?;
        self.set_stage(job, Stage::Starting(PendingStart::new(launch)));
        Ok(())
    }

    /// Stops at the first that must wait, and `watch_mirrors` takes those back if that lasts.
    fn launch_committed(&mut self) -> Result {
        while let Some(&job) = self.scheduler.gate.committed.front()
            && self.launch(job)?
        {
            self.scheduler.gate.committed.pop_front();
        }
        Ok(())
    }

    /// Returns false if it must wait. The committed start may be one that was since taken back.
    fn launch(&mut self, job: JobId) -> Result<bool> {
        let Some(Stage::Starting(start)) = self.scheduler.get(&job).map(Active::stage) else {
            return Ok(true);
        };
        let entry = start.committed_in(&self.journal);
        let Some(entry) = entry.filter(|_| !self.grants_narrowed || self.may_start(job)) else {
            return Ok(true);
        };
        // The replies that committed it may be the first to tell of a cancel that was left.
        if !self.has_obeyed_left_cancels(entry)
            || self.is_roster_stale()
            || self.awaits_clocks(job).is_some()
            || self.consumes(job) && self.is_paused(&self.scheduler[&job])
            || !self.is_rechecked(job, Duration::ZERO)?
        {
            return Ok(false);
        }
        if let Some(why) = self.veto(job)? {
            self.end(job, unstarted(State::Failed, &why))?;
        } else if let Stage::Starting(start) = self.set_stage(job, Stage::Launched) {
            self.effects.push_back(Effect::Launch(start.permit(&self.journal)));
            self.scheduler.note_launch(self.now.tick);
        }
        Ok(true)
    }

    /// Takes back starts that are stuck behind long jobs, and tells watchers what is running.
    pub(super) fn watch_starts(&mut self) {
        for job in self.scheduler.watch_slots(self.commits.times(), self.now.tick) {
            self.sessions
                .tell_watchers_later(job, &WorkerMessage::Progress(job, Progress::Running, None));
        }
    }

    /// A fault that may pass has kept the job's inputs from being unpacked.
    pub(super) fn retry_staging(&mut self, job: JobId, why: &str) -> Result {
        let active = &self.scheduler[&job];
        if let Some(why) = &active.cancelled {
            return self.end(job, unstarted(State::Cancelled, why));
        }
        let reason = format!("its inputs to be unpacked, which failed: {why}");
        self.scheduler.block_until_recheck(active.task().into(), reason);
        self.reset_sources(job);
        self.set_stage(job, Stage::Queued);
        Ok(())
    }

    /// Returns whether the job is back in the queue. A key that names a reagent is not spent on a
    /// share that is not mounted yet, or on a program that is being upgraded. Nor does any job fail
    /// for a shortage that `was_delayed` it, and each of its tries passes the gate.
    pub(super) fn retry_start(&mut self, finished: &Finished, was_delayed: bool) -> Result<bool> {
        let Some((start, why)) = Unspent::put_off(finished) else { return Ok(false) };
        let task = self.scheduler[&finished.job].task().to_owned();
        if !was_delayed && !self.requires_key(&task) {
            return Ok(false);
        }
        tracing::warn!(job = %finished.job, task, "the job stays queued: {why}");
        let reason = match was_delayed {
            true => format!("{FAULT}: {why}"),
            false => format!("the worker's owner to mend its task: {why}"),
        };
        self.scheduler.back_off(task, reason, self.now.tick);
        self.requeue(start).map(|()| true)
    }

    /// The only way back to the queue for a job whose start is recorded.
    pub(super) fn requeue(&mut self, start: Unspent) -> Result {
        let job = start.job();
        if let Some(why) = &self.scheduler[&job].cancelled {
            return self.end(job, unstarted(State::Cancelled, why));
        }
        self.record(Record::Requeued(job))?;
        self.set_stage(job, Stage::Queued);
        if self.is_suspended(job) { self.suspend(job) } else { Ok(()) }
    }

    /// Moves a job on, and promises it the room that it needs there. Returns the stage that it left.
    pub(super) fn set_stage(&mut self, job: JobId, stage: Stage) -> Stage {
        let is_early = matches!(stage, Stage::Queued) && !self.sources.are_ready(&job);
        let stage = if is_early { Stage::Awaiting } else { stage };
        let active = &self.scheduler[&job];
        self.space.set_promise(job, self.promise(job, &stage));
        self.uploads.note_change();
        if let Stage::Launched = stage {
            let what = if active.adopted.is_some() { "adopting" } else { "starting" };
            tracing::info!(%job, task = active.task(), user = active.user(), "{what}");
        } else if let Stage::Exited(outcome) = &stage
            && let Some(blob) = outcome.output.as_ref().and_then(Payload::blob)
        {
            self.space.note_result(active.task(), blob.len, outcome.state == State::Succeeded);
            self.name_readers(job, blob.id);
        }
        let left = self.scheduler.set_stage(job, stage);
        if self.scheduler[&job].has_sources() {
            self.follow_stage(job);
        }
        left
    }

    pub(super) fn is_allowed(&self, job: &Active) -> bool {
        self.state.grant_named(job.user()).is_some_and(|grant| grant.allows(job.task()))
    }

    fn is_halted(&self) -> bool {
        self.mode == Mode::Stopping || self.state.pauses.of_worker().is_some()
    }

    fn is_paused(&self, job: &Active) -> bool {
        self.is_held(job.task())
    }
}
