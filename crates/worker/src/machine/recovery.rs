//! What becomes of unfinished jobs when the worker starts.
//!
//! | Last record | Same epoch | Older epoch |
//! |---|---|---|
//! | accepted, or requeued | queued again | interrupted, `started: null`; or held for the owner, if only a reboot ended the epoch |
//! | started, and running or ended under its supervisor | its true outcome | the same |
//! | started, and handed back by its supervisor | queued again | as the next row |
//! | started, and nothing of either | interrupted, with its output so far; `started: null` if nothing shows that it did | the same |
//! | exited | its true outcome, if its supervisor synced the output; or interrupted, with its exit code and its output as it is now | the same |
//! | exited, with a small result's hash | its true outcome; as above if the output has changed | the same |
//! | exited, and cancelled during a fault | cancelled, with its output kept | the same |
//! | exited, with a blob | its true outcome; as above if the blob cannot be completed | the same |
//!
//! After a gap, a worker that knows that its disk went back ends a job of which it finds nothing as unknown.
//!
//! No row launches a job whose last record is a start. Any other task that is still running is killed.

mod order;
mod parked;

use super::{
    Effect, Result, Worker, adoption::unvouched, commits::entry, scheduler::Stage, space::Names,
};
use crate::{
    blobs::Purpose,
    state::{Job, Phase, record::Record},
};
use parked::Parked;
use sealrun_protocol::{
    JobId, codec,
    job::{Kept, Outcome, Payload, Request, State, Verdict},
};
use sealrun_runner::Adoptee;
use sealrun_storage::Disk;
use std::collections::{BTreeMap, HashSet};

const RECALLED_RESULTS: usize = 256;

impl<D: Disk> Worker<D> {
    pub(super) fn recover(&mut self) -> Result {
        let (state, mut failure) = (&mut self.state, Ok(()));
        let (mut parked, mut trees) = (Parked::default(), BTreeMap::new());
        self.journal.replay(|seq, payload| match entry::decode(seq, payload) {
            Ok(records) => {
                trees.extend(records.iter().filter_map(accepted_tree));
                parked.apply_all(state, &records, seq)
            }
            Err(error) => failure = Err(error),
        })?;
        parked.put_back(state);
        failure?;
        self.serving = true;
        let last_run = self.state.clock.reading(0);
        self.state.clock.advance(self.now);
        self.catch_up_with_mirrors();
        self.recover_mailbox();
        self.track_mirrors();
        self.lease_earlier_rosters(last_run)?;
        self.recover_settings()?;
        self.establish_owner()?;
        self.journal.confirm_own_mirrors();

        let order = self.open_jobs_in_order()?;
        self.state.blobs.retain(|job, _| self.state.jobs.contains_key(job));
        self.recall_result_sizes()?;
        for (job, (names, time_ms)) in trees {
            if self.state.jobs.get(&job).is_some_and(|known| known.phase.is_final()) {
                self.uploads.cache.pin(job, names);
                self.unpin(job, time_ms);
            }
        }
        let (mut blobs, mut adoptees) = (HashSet::new(), Vec::new());
        let mut held = self.read_spilled()?;
        for (job, seq) in order {
            if let Some(&known) = self.state.jobs.get(&job)
                && known.first_seq == seq
                && !known.phase.is_final()
            {
                adoptees.extend(self.recover_job(job, known, held.remove(&job))?);
            }
        }
        for job in self.state.blobs.keys().copied().collect::<Vec<_>>() {
            if let Verdict::Ended(Outcome { output: Some(payload), .. }) =
                self.last_verdict(job, self.state.jobs[&job])?.verdict
            {
                self.effects.push_back(Effect::Keep(Purpose::Retained, payload.blobs()));
            }
        }
        for effect in &self.effects {
            if let Effect::Keep(_, kept) = effect {
                blobs.extend(kept.iter().map(|blob| blob.id));
                // Until the blob store has looked, the disk may have none of it.
                self.space.returning += kept.iter().map(|blob| blob.len).sum::<u64>();
            }
        }
        blobs.extend(self.scheduler.jobs().flat_map(|(_, active)| active.result_blobs()));
        blobs.extend(self.sources.copies());
        if self.supervision.id().is_some() {
            self.effects.push_front(Effect::Adopt(adoptees));
        }
        self.effects.push_front(Effect::RestoreStrays(blobs.clone()));
        self.effects.push_back(Effect::Sweep { blobs });
        // An order to drop a blob does not outlast a restart, and a mirror may have missed it.
        if self.state.last_deletion > 0 {
            self.effects.push_back(Effect::Blobs(crate::blobs::Call::FindStrays));
        }
        self.repeat_cancels()?;
        self.grants_narrowed = true;
        self.review_queue()?;
        // Before the first card, which must have the epoch's new name.
        self.pause_if_gap()?;
        tracing::info!(jobs = self.state.jobs.len(), queued = self.scheduler.queued(), "serving");

        self.replay_backlog()
    }

    /// So that a restart does not forget how much room each task needs.
    fn recall_result_sizes(&mut self) -> Result {
        for (task, &bytes) in &self.state.as_files {
            self.space.note_files(task, bytes);
        }
        let known = |job: &JobId| Some((*job, *self.state.jobs.get(job)?));
        let mut jobs: Vec<_> = self.state.blobs.keys().filter_map(known).collect();
        jobs.sort_unstable_by_key(|(_, known)| known.last_seq);
        for &(job, known) in &jobs[jobs.len().saturating_sub(RECALLED_RESULTS)..] {
            let request: Request = codec::decode(&self.accepted(job, known)?.request.body)?;
            if let Verdict::Ended(Outcome { output: Some(payload), state, .. }) =
                self.last_verdict(job, known)?.verdict
                && let Some(task) = request.task()
            {
                self.space.note_result(task, payload.size(), state == State::Succeeded);
            }
        }
        Ok(())
    }

    /// `held` is its outcome, if that was waiting for a turn.
    fn recover_job(
        &mut self,
        job: JobId,
        known: Job,
        held: Option<Outcome>,
    ) -> Result<Option<Adoptee>> {
        let accepted = self.accepted(job, known)?;
        let request: Request = codec::decode(&accepted.request.body)?;
        let is_understood = request.is_all_of(&accepted.request);
        let request = match &accepted.child {
            Some(child) => child.as_own(request, accepted.head.grant),
            None => request,
        };
        accepted.child.iter().for_each(|child| self.parents.leases.add(job, **child, 0));
        let epoch = self.journal.history_of(request.epoch);
        let same_epoch = epoch == self.journal.history();
        // A child's inputs are pinned by its pool.
        let own = Some(&request).filter(|_| accepted.child.is_none());
        let inputs =
            own.and_then(|it| it.inputs.as_ref()).map(Payload::blobs).filter(|it| !it.is_empty());
        own.and_then(Names::of).into_iter().for_each(|names| self.uploads.cache.pin(job, names));
        self.enqueue(job, request, accepted.task, accepted.request.body.len());
        self.scheduler.job_mut(job).spans_gap = self.open_gap().filter(|_| !same_epoch);
        if let Some(outcome) = held {
            return self.end_packed(job, outcome).map(|()| None);
        }
        // Unless its start says what it was promised.
        let need = self.space.need(self.scheduler[&job].task(), &self.config.tasks);
        self.scheduler.job_mut(job).promise = need.ample;
        let keep_inputs = inputs.map(|blobs| Effect::Keep(Purpose::Inputs(job, 0), blobs));
        let note = match known.phase {
            Phase::Accepted if same_epoch || Some(epoch) == self.journal.follows() => {
                self.scheduler.job_mut(job).spans_gap = None;
                self.effects.extend(keep_inputs);
                if !is_understood {
                    self.cancel(job, "it needs the newer sealrun that accepted it")?;
                }
                return Ok(None);
            }
            Phase::Exited => return self.recover_exited(job, known),
            Phase::Started { .. } => "the worker stopped as it was about to run, or while it ran",
            _ => "the worker's mirrors were lost, so it cannot tell whether the job ran",
        };
        let (changed, supervisor, promise, sources, child, share) = match known.phase {
            Phase::Started { .. } => self.find(known.last_seq, |record| match *record {
                Record::Started {
                    job: id,
                    definition,
                    supervisor,
                    promise,
                    ref sources,
                    ref child,
                    ref share,
                    ..
                } if id == job => Some((
                    definition,
                    supervisor,
                    promise,
                    sources.clone(),
                    child.clone(),
                    share.clone(),
                )),
                _ => None,
            })?,
            _ => Default::default(),
        };
        if let Some(promise) = promise {
            self.scheduler.job_mut(job).promise = promise;
        }
        let (note, definition) = (note.into(), changed.or(Some(accepted.task)));
        self.scheduler.job_mut(job).sources.clone_from(&sources);
        if let Some(child) = child {
            self.effects.extend(keep_inputs);
            self.scheduler.job_mut(job).start_under(definition);
            self.resume_child(*child);
            return Ok(None);
        }
        let outcome =
            Outcome { note, definition, sources, ..Outcome::new(State::Interrupted, None) };
        if supervisor.and(self.supervision.id()).is_none() {
            if let Phase::Started { .. } = known.phase {
                self.pause_if_reagent(job)?;
            }
            self.interrupt(job, outcome)?;
            return Ok(None);
        }
        self.effects.extend(keep_inputs);
        share.into_iter().for_each(|it| self.scheduler.give_share(job, *it));
        Ok(Some(self.adopt(job, supervisor, same_epoch, outcome)))
    }

    fn recover_exited(&mut self, job: JobId, known: Job) -> Result<Option<Adoptee>> {
        let outcome = self.find(known.last_seq, |record| match record {
            Record::Exited(id, outcome) if *id == job => Some(outcome.clone()),
            _ => None,
        })?;
        self.scheduler.job_mut(job).sources.clone_from(&outcome.sources);
        if outcome.output.is_some() {
            self.set_stage(job, Stage::Exited(Box::new(outcome)));
            self.scheduler.job_mut(job).has_files = true;
            self.salvage(job);
        } else if outcome.excerpt.is_some() || outcome.kept == Some(Kept::GivenUp) {
            self.set_stage(job, Stage::Packing(Box::new(outcome)));
            self.scheduler.job_mut(job).has_files = true;
            self.salvage(job);
        } else if self.supervision.id().is_some() && outcome.state != State::Interrupted {
            // No hash vouches for the folder, but its supervisor may.
            return Ok(Some(self.adopt(job, None, false, unvouched(outcome))));
        } else {
            self.interrupt(job, unvouched(outcome))?;
        }
        Ok(None)
    }
}

/// A job whose inputs may be cached, and when it was accepted.
fn accepted_tree(record: &Record) -> Option<(JobId, (Names, u64))> {
    let Record::Accepted(accepted) = record else { return None };
    let names =
        Names::of(&codec::decode(&accepted.request.body).ok()?).filter(Names::is_reusable)?;
    Some((accepted.head.job, (names, accepted.time_ms().ok()?)))
}
