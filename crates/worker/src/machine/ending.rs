//! From a task's exit, or a cancel, to the job's one outcome.

use super::{
    Effect, Result, Worker,
    admission::{Inputs, clip},
    adoption::unvouched,
    commits::Step,
    gate::Obstacle,
    packing::{OVERSIZE, remark},
    pauses,
    scheduler::{Active, Stage},
};
use crate::{
    blobs::{BlobEvent, Purpose},
    state::record::Record,
};
use sealrun_journal::Gap;
use sealrun_protocol::{
    BlobId, JobId, Now,
    job::{KeyScope, Outcome, Payload, State, Verdict},
};
use sealrun_runner::{End, Finished};
use sealrun_storage::Disk;
use std::mem;

pub const REVOKED: &str = "its user's grant was revoked before it started";

pub const MAY_HAVE_ENDED: &str = "the worker was recovered after a gap in its journal, so only a lost mirror can hold this job's outcome";

const AFTER_GAP: &str = "signed after a gap: a lost mirror may hold an earlier outcome of this job";
const MISSPELT: &str = "another job may have this key with other zeros, and that one is left alone";

impl<D: Disk> Worker<D> {
    pub fn handle_finished(&mut self, finished: Finished, now: Now) -> Result {
        self.set_time(now);
        let Some(active) = self.scheduler.get_mut(&finished.job) else { return Ok(()) };
        self.outflows.note_exit(finished.job);
        let was_delayed = active.waiting.take().is_some();
        if self.settle_adopted(&finished)? || self.retry_start(&finished, was_delayed)? {
            return Ok(());
        }
        self.scheduler.note_run(&finished, now.tick);
        let Finished { job, end, output, remarks, ran, .. } = finished;
        let active = &self.scheduler[&job];
        let oversize = remarks.over_limit || end == End::OutputLimit;
        let is_lost = end == End::Lost;
        let mut outcome = outcome_of(end, active.cancelled.as_deref());
        outcome.definition = (outcome.started != Some(false)).then(|| active.definition());
        outcome.ran = ran.filter(|_| outcome.started == Some(true)).map(Box::new);
        outcome.value = remarks.value.map(Into::into);
        outcome.sources = outcome.definition.and_then(|_| active.sources.clone());
        if oversize {
            outcome.limit = self.config.tasks.get(active.task()).map(|task| task.max_output());
            let note = mem::replace(&mut outcome.note, OVERSIZE.into());
            remark(&mut outcome, [note], true);
        }
        remark(&mut outcome, remarks.notes, remarks.incomplete);
        let outcome = if remarks.unvouched { unvouched(outcome) } else { outcome };
        if is_lost {
            self.pause_if_reagent(job)?;
        }
        self.pause_if_interrupted(job, &outcome)?;
        self.set_stage(job, Stage::Packing(Box::new(outcome)));
        self.collect(job, output)
    }

    pub fn handle_blob_event(&mut self, event: BlobEvent, now: Now) -> Result {
        self.set_time(now);
        self.outflows.resuming.handle_blob_event(&event);
        let stage = |job| self.scheduler.get(job).map(Active::stage);
        let has_exited = |job| matches!(stage(job), Some(Stage::Exited(_)));
        let is_uploading = |job, run| self.uploads.is_last_run(job, run);
        match &event {
            BlobEvent::Kept(Purpose::Result(job)) if has_exited(job) => self.blob_kept(*job),
            BlobEvent::Lost(Purpose::Result(job)) if has_exited(job) => self.blob_lost(*job),
            &BlobEvent::Segment(job, blob, copies) => {
                self.outflows.tell(job, |it| it.handle_copies(blob, copies));
                Ok(())
            }
            &BlobEvent::Kept(Purpose::Tree(job, round)) => {
                self.outflows.tell(job, |it| it.handle_confirmed(round));
                Ok(())
            }
            BlobEvent::Missing(job) if has_exited(job) => {
                self.blob_missing(*job);
                Ok(())
            }
            &BlobEvent::Kept(Purpose::Inputs(job, run)) if is_uploading(job, run) => {
                self.upload_ended(job, Inputs::Stored)
            }
            &BlobEvent::Lost(Purpose::Inputs(job, run)) if is_uploading(job, run) => {
                self.upload_ended(job, Inputs::Bad)
            }
            BlobEvent::Holders(job, holders) if has_exited(job) => {
                let outcome = self.scheduler.job_mut(*job).outcome_mut().expect("it has exited");
                outcome.holders = Some(holders.clone());
                Ok(())
            }
            BlobEvent::Kept(_)
            | BlobEvent::Lost(_)
            | BlobEvent::Missing(_)
            | BlobEvent::Holders(..) => Ok(()),
            &BlobEvent::Received(blob, bytes) => {
                self.uploads.note_received(blob, bytes, now.tick);
                Ok(())
            }
            &BlobEvent::Parked(blob, bytes) => {
                self.uploads.cache.note_found(blob, bytes, self.state.clock.time_ms());
                Ok(())
            }
            BlobEvent::Lacking(job, indexes) => {
                self.say_lacking(*job, indexes.clone());
                Ok(())
            }
            BlobEvent::UnpackLater(job, why) => match stage(job) {
                Some(Stage::Staging) => {
                    self.retry_staging(*job, Obstacle::UnpackFault(why.clone()))
                }
                _ => Ok(()),
            },
            &BlobEvent::Outgrown(job, bytes) => self.handle_outgrown(job, bytes),
            &BlobEvent::Returning(returning) => {
                self.space.copies.handle_returning(returning);
                self.outflows.is_uncounted = false;
                Ok(())
            }
            BlobEvent::Borrowed(job, copy, pieces) => {
                self.handle_borrowed(*job, *copy, pieces);
                Ok(())
            }
            BlobEvent::Listed(job, index, it) => self.handle_listed((*job, *index), it.clone()),
            BlobEvent::Mirrored(mirrors) => {
                self.journal.blobs_mirrored(mirrors);
                Ok(())
            }
            &BlobEvent::ReadersStored(upto) => {
                self.compaction.note_readers_stored(upto);
                Ok(())
            }
            BlobEvent::Strays(strays) => self.drop_strays(strays),
            BlobEvent::Short(members, count) => {
                self.space.short_of_copies = Some((members.clone(), *count));
                Ok(())
            }
            BlobEvent::Reread(members) => {
                self.stop_proof.iter_mut().for_each(|proof| proof.reread_by.clone_from(members));
                self.note_progress();
                Ok(())
            }
            &BlobEvent::Recounted(round) => {
                self.stop_proof.iter_mut().for_each(|proof| proof.handle_recounted(round));
                Ok(())
            }
            &BlobEvent::Gone(blob, is_gone) => {
                self.uploads.cache.set_gone(blob, is_gone);
                Ok(())
            }
            &BlobEvent::Refused(blob) => {
                self.uploads.note_refused(blob);
                Ok(())
            }
            &BlobEvent::Copied(blob, chunks) => {
                self.blob_copied(blob, chunks);
                Ok(())
            }
            &BlobEvent::Damaged(blob) => {
                self.blob_damaged(blob);
                Ok(())
            }
            BlobEvent::Copying => {
                self.note_progress();
                Ok(())
            }
            &BlobEvent::GiveWay(gives_way) => {
                self.outflows.gives_way = gives_way;
                Ok(())
            }
            BlobEvent::Full(full) => {
                self.space.set_mirrors_full(*full);
                Ok(())
            }
            BlobEvent::Unpacked { job, result } => match (stage(job), result) {
                (Some(Stage::Staging), Ok(())) => self.unpack_next(*job),
                (Some(Stage::Staging), Err(why)) => match self.fail_if_withdrawn(*job, ..)? {
                    true => Ok(()),
                    false => {
                        self.uploads.cache.distrust(*job);
                        self.end(*job, unstarted(State::Failed, &format!("bad inputs: {why}")))
                    }
                },
                _ => Ok(()),
            },
        }
    }

    pub(super) fn end(&mut self, job: JobId, outcome: Outcome) -> Result {
        self.pause_if_interrupted(job, &outcome)?;
        self.forget_sources(job);
        self.parents.leases.remove(&job);
        self.executor.note_end(&job, self.scheduler[&job].sheet);
        let active = self.scheduler.remove(job);
        let (mut outcome, gap) = match outcome.started {
            Some(false)
                if self.predates_gap(active.epoch) || self.is_child_in_a_gap(job, &active) =>
            {
                (pauses::may_have_run(outcome, Some(active.definition())), self.open_gap())
            }
            _ => (outcome, active.spans_gap),
        };
        // A second outcome could contradict one that users hold, or that lost mirrors go on serving.
        let is_unknown = gap == Some(Gap::Certain) && !has_findings(&outcome);
        if gap.is_some() {
            outcome.note += if outcome.note.is_empty() { "" } else { "; " };
            outcome.note += AFTER_GAP;
        }
        self.space.set_promise(job, Default::default());
        self.uploads.note_change();
        if let Some(Payload::Inline(bytes)) =
            outcome.output.as_ref().filter(|_| outcome.exit_code == Some(0))
        {
            self.space.note_result(active.task(), bytes.len() as u64, true);
        }
        match is_unknown {
            true => {
                tracing::warn!(%job, "{MAY_HAVE_ENDED}");
                self.record_end(job, Verdict::Unknown(MAY_HAVE_ENDED.into()), Vec::new())?
            }
            false => self.record_outcome(job, outcome)?,
        }
        if active.has_files {
            self.after_commit(Step::Effect(Effect::Rescue(job)));
        }
        Ok(())
    }

    /// Records the job's one outcome.
    pub(super) fn record_outcome(&mut self, job: JobId, outcome: Outcome) -> Result {
        let mut outcome = Outcome { key_scope: self.key_scope(job)?, ..outcome };
        outcome.value.take_if(|_| outcome.state != State::Succeeded);
        if outcome.started == Some(false) {
            if outcome.key_scope == Some(KeyScope::User)
                && self.consumes(job)
                && self.may_be_misspelt(job)?
            {
                outcome.note += if outcome.note.is_empty() { "" } else { "; " };
                outcome.note += MISSPELT;
            }
            // It must not send anybody elsewhere with a key that another worker may have used,
            // or that stays claimed.
            if self.veto(job)?.is_some() || self.is_claimed_in_former_fleet(job)? {
                outcome.key_scope = Some(KeyScope::User);
            }
            self.free_claim(job)?;
        }
        tracing::info!(%job, state = ?outcome.state, exit_code = outcome.exit_code, "ended");
        // A large result of a pool's job stays with its member.
        let own = outcome.output.as_ref().filter(|_| outcome.ran_on.is_none());
        let blobs = own.map(Payload::blob_ids).unwrap_or_default();
        self.record_end(job, Verdict::Ended(outcome), blobs)
    }

    fn record_end(&mut self, job: JobId, verdict: Verdict, blobs: Vec<BlobId>) -> Result {
        let statement = self.draft(job, verdict);
        self.record(Record::Ended(job, statement, blobs))?;
        self.note_progress();
        let acknowledge = self.supervision.id().map(|_| Effect::Acknowledge(job));
        acknowledge.into_iter().for_each(|it| self.after_commit(Step::Effect(it)));
        self.release_inputs(job);
        Ok(())
    }
}

pub fn unstarted(state: State, why: &str) -> Outcome {
    Outcome { note: clip(why.into()), ..Outcome::new(state, Some(false)) }
}

/// Whether this machine has seen the job end, or has any of its output.
fn has_findings(Outcome { state, output, kept, .. }: &Outcome) -> bool {
    let has_output = output.is_some() && *output != sealrun_archive::inline(&[], &[]);
    *state != State::Interrupted || has_output || kept.is_some()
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
        End::OutputLimit => (State::Failed, None, String::new()),
        End::Lost | End::HandedBack => {
            let note = "the process that watched it was killed".into();
            return Outcome { started: None, note, ..unstarted(State::Interrupted, "") };
        }
    };
    Outcome { exit_code, note, ..Outcome::new(state, Some(true)) }
}
