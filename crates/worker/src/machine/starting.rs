//! From the queue to the runner.
//!
//! Every job takes the same three steps. It gets a slot, where its inputs are unpacked. It passes
//! the gate, in its user's order, and its start is recorded. Only the commit of that launches it.
//! Time passes between the steps, so each asks afresh what may have changed.

use super::{
    Effect, Result, Room, Worker,
    ending::{REVOKED, unstarted},
    gate::Obstacle,
    scheduler::{Active, PendingStart, Stage, Turn, Unspent},
};
use crate::state::record::Record;
use sealrun_protocol::{Amount, Hash, JobId, job::State};
use sealrun_runner::{Finished, Tasks};
use sealrun_storage::Disk;
use std::collections::HashSet;

impl<D: Disk> Worker<D> {
    /// The runner has given back these starts unused.
    pub fn handle_recalled(&mut self, mut starts: Vec<Unspent>) -> Result {
        let all = self.gate().of_owner().is_some()
            || !self.journal.can_commit(self.now)
            || !self.scheduler.gate.committed.is_empty();
        let must_wait = |job: &Active| {
            all || self.gate().of_instrument(job.task()).is_some()
                || self.gap_holding(job).is_some()
                || self.gate().of_key(job).is_some()
        };
        for job in self.scheduler.withdrawable(must_wait) {
            if let Stage::Starting(start) = self.set_stage(job, Stage::Queued) {
                starts.push(start.withdraw());
            }
        }
        starts.into_iter().try_for_each(|start| self.requeue(start))?;
        self.recall_children();
        self.review_queue()
    }

    /// A launched job cannot be spawned yet, for this reason. `None` says that it now has been.
    pub fn handle_delayed(&mut self, job: JobId, why: Option<String>) {
        let Some(active) = self.scheduler.get_mut(&job).filter(|it| it.is_launched()) else {
            return;
        };
        active.waiting = why.map(Obstacle::StartFault);
        if active.waiting.is_some() && !self.may_start(job) {
            self.narrow();
        }
        self.scheduler.note_announced(job);
        self.announce(job);
    }

    /// A launched job's program has begun. Once its command has exited, it waits for these others.
    pub fn handle_running(&mut self, job: JobId, awaited: Option<String>) {
        self.scheduler.note_running(job, awaited, self.now.tick);
        if self.scheduler.get(&job).is_some_and(Active::is_launched) {
            self.outflows.note_running(job, self.now.tick);
        }
    }

    /// How many of the jobs that have not started would fail under these tasks, and why one would.
    pub fn misfits(&self, tasks: &Tasks) -> Option<(usize, String)> {
        let jobs = self.scheduler.jobs();
        let waiting = jobs.filter(|(_, it)| match it.stage() {
            Stage::Queued | Stage::Awaiting | Stage::Suspended | Stage::Staging => true,
            // A reload takes back the starts that no shim has claimed.
            Stage::Starting(_) | Stage::Launched => !it.has_begun && it.adopted.is_none(),
            Stage::Packing(_) | Stage::Exited(_) => false,
        });
        let fitted = waiting.filter(|&(job, it)| it.launch_under(&self.config.tasks, job).is_ok());
        let mut reasons = fitted.filter_map(|(job, it)| it.launch_under(tasks, job).err());
        let first = reasons.next()?;
        Some((1 + reasons.count(), first))
    }

    /// For [`sealrun_runner::Runner::set_patience`].
    pub fn patience(&self) -> std::time::Duration {
        self.scheduler.patience(self.commits.times())
    }

    /// Asks [`sealrun_runner::Runner::is_crowded`] now and then.
    pub fn watch_load(&mut self, is_crowded: impl FnOnce() -> bool) {
        self.scheduler.watch_load(is_crowded, self.now.tick);
    }

    pub(super) fn start_jobs(&mut self) -> Result {
        self.launch_committed()?;
        let (times, now) = (self.commits.times(), self.now);
        self.scheduler.watch_mirrors(|| self.journal.can_commit(now), times, now.tick);
        self.space.begin_round();
        let mut room = None;
        loop {
            self.give_slots(&mut room)?;
            if !self.open_gate()? {
                return Ok(());
            }
        }
    }

    fn give_slots(&mut self, room: &mut Option<Room>) -> Result {
        while let Some(turn) = self.gate().next_for_slot() {
            match turn {
                Turn::Slot(job, host) => self.give_slot(job, host, room)?,
                Turn::Waitlist(job) => self.scheduler.join_waitlist(job, self.now.tick),
            }
        }
        Ok(())
    }

    /// Gives the job a slot on this machine, if there is room for its files.
    pub(super) fn stage_here(
        &mut self,
        job: JobId,
        needs: Option<Amount>,
        room: &mut Option<Room>,
    ) -> Result {
        if let Err(obstacle) = self.find_room(job, room) {
            self.space.note_shortage(self.scheduler[&job].task(), obstacle);
            return Ok(());
        }
        let ahead = self.scheduler.take_turn(job);
        self.set_stage(job, Stage::Staging);
        self.scheduler.set_ahead(job, ahead);
        if let Some(needs) = needs {
            self.scheduler.give_share(job, self.scheduler.stock.choose(needs));
        }
        let active = self.scheduler.job_mut(job);
        active.is_unpacking = active.inputs.is_some() || active.has_sources();
        active.has_files |= active.is_unpacking;
        match active.inputs.clone() {
            Some(inputs) => self.effects.push_back(Effect::Unpack(job, *inputs, None)),
            None => self.unpack_next(job)?,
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

    /// Records the start of each job that may have it. Returns whether any gave up its slot.
    fn open_gate(&mut self) -> Result<bool> {
        let (mut unpacking, mut waiting, mut has_freed) = (HashSet::new(), HashSet::new(), false);
        for job in self.scheduler.staging() {
            let user = self.scheduler[&job].user();
            match self.gate().obstacle(job) {
                Some(Obstacle::Unpacking) => _ = unpacking.insert(user.to_owned()),
                None | Some(Obstacle::Spend(_)) if unpacking.contains(user) => {}
                Some(Obstacle::Spend(_)) => {
                    waiting.insert(user.to_owned());
                    self.spend(job)?;
                }
                Some(obstacle) => self.turn_away(job, obstacle)?,
                None if waiting.contains(user) => {}
                None => self.start(job)?,
            }
            let stage = self.scheduler.get(&job).map(Active::stage);
            has_freed |= !matches!(stage, Some(Stage::Staging | Stage::Starting(_)));
        }
        Ok(has_freed)
    }

    /// Acts on what keeps a job's start from being recorded.
    pub(super) fn turn_away(&mut self, job: JobId, obstacle: Obstacle) -> Result {
        match obstacle {
            Obstacle::Cancelled { note } => self.end(job, unstarted(State::Cancelled, &note))?,
            Obstacle::Revoked => self.end(job, unstarted(State::Cancelled, REVOKED))?,
            Obstacle::Suspended => self.suspend(job)?,
            // No other job could use its slot.
            Obstacle::Roster(_)
            | Obstacle::Lease(_)
            | Obstacle::DiskFull
            | Obstacle::FolderGone
            | Obstacle::JournalFull
            | Obstacle::Quorum
            | Obstacle::Commit
            | Obstacle::LeftCancels => {}
            _ => _ = self.set_stage(job, Stage::Queued),
        }
        Ok(())
    }

    fn start(&mut self, job: JobId) -> Result {
        if let Some(why) = self.key_clash(job)?.or(self.veto(job)?).or_else(|| self.child_veto(job))
        {
            return self.end(job, unstarted(State::Failed, &why));
        } else if self.is_outdated_child(job) || self.is_lapsed_child(job) {
            return self.end(job, unstarted(State::Cancelled, super::children::HANDED_BACK));
        }
        let pinned = self.pinned_task(job);
        let tasks = pinned.as_ref().unwrap_or(&self.config.tasks);
        let (active, ahead) = (&self.scheduler[&job], self.scheduler.is_ahead(&job));
        let (mut launch, definition) = match active.launch_under(tasks, job) {
            Ok(approved) => approved,
            Err(why) => return self.end(job, unstarted(State::Failed, &why)),
        };
        let pool = [&self.identity.address().0[..], active.task().as_bytes()];
        launch.pool = Hash::labelled("sealrun/1/slots", &pool);
        // A sweep can fill every core, and must not keep any worker on this machine from answering.
        launch.yields = ahead;
        let share = self.scheduler.stock.shares().get(&job).cloned().map(Box::new);
        share.iter().for_each(|it| launch.assign(it.amount.cpus, &it.gpus));
        let definition = self.scheduler.job_mut(job).start_under(Some(definition));
        let promise = Some(self.scheduler[&job].promise).filter(|it| *it != Default::default());
        let supervisor = self.supervision.id();
        let sources = self.sources.digests(&job);
        self.scheduler.job_mut(job).sources.clone_from(&sources);
        let child = self.executor.child_of(&job).map(Box::new);
        self.record(Record::Started {
            job,
            ahead,
            definition,
            supervisor,
            promise,
            sources,
            child,
            share,
        })?;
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
        let Some(Stage::Starting(_)) = self.scheduler.get(&job).map(Active::stage) else {
            return Ok(true);
        };
        match self.gate().obstacle(job) {
            Some(Obstacle::Commit) => return Ok(true),
            // The review of the queue sees to these.
            Some(Obstacle::Suspended | Obstacle::Revoked | Obstacle::Renewal) => return Ok(true),
            Some(Obstacle::Spend(_)) => return self.spend(job).map(|()| false),
            Some(_) => return Ok(false),
            None => {}
        }
        if let Some(why) = self.veto(job)? {
            self.end(job, unstarted(State::Failed, &why))?;
        } else if self.is_lapsed_child(job) {
            self.end(job, unstarted(State::Cancelled, super::children::HANDED_BACK))?;
        } else if let Stage::Starting(start) = self.set_stage(job, Stage::Launched) {
            let permit = start.permit(&self.journal);
            self.execute(permit)?;
            self.scheduler.note_launch(self.now.tick);
        }
        Ok(true)
    }

    /// Takes back starts that are stuck behind long jobs, and tells watchers what is running.
    pub(super) fn watch_starts(&mut self) {
        for job in self.scheduler.watch_slots(self.commits.times(), self.now.tick) {
            for message in self.progress_report(job) {
                self.sessions.tell_watchers_later(job, &message);
            }
        }
    }

    /// A fault that may pass has kept the job's inputs from being unpacked.
    pub(super) fn retry_staging(&mut self, job: JobId, obstacle: Obstacle) -> Result {
        let active = &self.scheduler[&job];
        if let Some(why) = &active.cancelled {
            return self.end(job, unstarted(State::Cancelled, why));
        }
        self.scheduler.block_until_recheck(active.task().into(), obstacle);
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
        let obstacle = if was_delayed { Obstacle::StartFault } else { Obstacle::TaskBroken };
        self.scheduler.job_mut(finished.job).put_off_for = Some(obstacle(why.into()).into());
        self.scheduler.back_off(task, obstacle(why.into()), self.now.tick);
        self.requeue(start).map(|()| true)
    }

    /// The only way back to the queue for a job whose start is recorded.
    pub(super) fn requeue(&mut self, start: Unspent) -> Result {
        let job = start.job();
        // No review of the queue may follow, and a pool's gate never sees a job that no member may run.
        if let Some(end @ (Obstacle::Cancelled { .. } | Obstacle::Revoked)) =
            self.gate().of_right(job)
        {
            return self.turn_away(job, end);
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
            && let Some(payload) = &outcome.output
        {
            self.space.note_result(
                active.task(),
                payload.size(),
                outcome.state == State::Succeeded,
            );
            self.name_readers(job, payload.blob_ids());
        }
        self.executor.note_stage(&job, &stage);
        let left = self.scheduler.set_stage(job, stage);
        if self.scheduler[&job].has_sources() {
            self.follow_stage(job);
        }
        left
    }

    pub(super) fn is_allowed(&self, job: &Active) -> bool {
        self.state.grant_named(job.user()).is_some_and(|grant| grant.allows(job.task()))
    }
}
