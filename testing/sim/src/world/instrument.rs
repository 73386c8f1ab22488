//! Fakes of the runner and the blob store. Each keeps the contract of the real one, and takes its time.

use super::{Input, Trap, Who, World, worker::Copy};
use crate::checker::INPUTS_GONE;
use sealrun_archive as archive;
use sealrun_protocol::{
    BlobId, Hash, JobId, PublicKeys, Secret,
    job::{Blob, Payload},
};
use sealrun_runner::{End, Finished, Output, SupervisorId};
use sealrun_worker::{
    blobs::{BlobEvent, Purpose},
    machine::{Effect, Error, StartPermit},
};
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
    /// Blobs on their way to the mirrors.
    keeping: BTreeMap<Purpose, BlobId>,
}

pub struct Task {
    began: Duration,
    pub ends_at: Duration,
    end: End,
}

/// The blobs that a majority of mirrors holds.
pub type MirroredBlobs = BTreeSet<BlobId>;

impl Task {
    pub fn has_started(&self) -> bool {
        self.end.may_have_run()
    }
}

impl Runner {
    pub fn new(id: SupervisorId, slots: usize) -> Self {
        let (waiting, running, claims, found, withdrawn, keeping) = Default::default();
        Self { id, slots, waiting, running, claims, found, withdrawn, keeping }
    }
}

/// A blob whose content depends on the hash alone.
pub fn blob_of(id: BlobId, content: Hash) -> Payload {
    Payload::Blob(Blob { id, key: Secret(content.0), len: 1 << 20, chunks: vec![content] })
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
            Effect::Pack { job, op, .. } => {
                let delay = self.dice.millis(1, 30);
                self.schedule(who, delay, Input::DiskOp(job, op.into()));
            }
            Effect::Discard(proof) => {
                self.copy(copy).site.outputs.discard(proof.job());
                self.spring(copy, Trap::DiskOp);
            }
            Effect::RestoreStrays(live) => self.copy(copy).site.outputs.restore_strays(&live),
            Effect::Rescue(job) => self.copy(copy).site.outputs.set_aside(job),
            Effect::Keep(purpose, blob) => {
                runner.keeping.insert(purpose, blob.id);
                self.emit_blob_event(copy, BlobEvent::Kept(purpose));
            }
            Effect::Expect(job, blob) => {
                runner.keeping.insert(Purpose::Inputs(job), blob.id);
                self.copy(copy).site.blobs.insert(blob.id);
                self.emit_blob_event(copy, BlobEvent::Kept(Purpose::Inputs(job)));
            }
            Effect::Unpack(job, payload) => {
                let is_gone = payload.blob().is_some_and(|blob| !self.has_blob(copy, blob.id));
                let result = if is_gone { Err(INPUTS_GONE.into()) } else { Ok(()) };
                self.emit_blob_event(copy, BlobEvent::Unpacked { job, result });
            }
            Effect::Forget(blob) => {
                runner.keeping.retain(|_, kept| *kept != blob);
                self.copy(copy).site.blobs.remove(&blob);
                self.copy(copy).site.outputs.retain_blobs(|id| *id != blob);
                self.mirrored_blobs.remove(&blob);
                self.checker.note_forgotten(blob, self.now);
            }
            Effect::Sweep { blobs } => {
                let Copy { site, process, .. } = self.copy(copy);
                site.blobs.retain(|id| blobs.contains(id));
                site.outputs.retain_blobs(|id| blobs.contains(id));
                let worker = &mut process.as_mut().expect("running").worker;
                let unproven = worker.handle_leftovers(site.outputs.leftovers())?;
                unproven.into_iter().for_each(|job| site.outputs.set_aside(job));
            }
            Effect::ConfirmReaders(number) => {
                self.emit_blob_event(copy, BlobEvent::ReadersConfirmed(number, Vec::new()));
            }
            // Without this news, former mirrors are retired only after some hours.
            Effect::SetMirrors(members, _) if self.dice.percent(70) => {
                self.emit_blob_event(
                    copy,
                    BlobEvent::Mirrored(members.iter().map(PublicKeys::address).collect()),
                );
            }
            _ => {}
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

    pub(super) fn finish_blob_work(&mut self, copy: usize, mut event: BlobEvent) {
        if let BlobEvent::Kept(purpose) = event {
            let kept =
                self.process(copy).and_then(|process| process.runner.keeping.remove(&purpose));
            let Some(blob) = kept else { return };
            if self.has_blob(copy, blob) {
                self.mirrored_blobs.insert(blob);
            } else {
                event = BlobEvent::Lost(purpose);
            }
        }
        self.step_worker(copy, |worker, now| worker.handle_blob_event(event, now));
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

    fn has_blob(&mut self, copy: usize, blob: BlobId) -> bool {
        let site = &self.copy(copy).site;
        site.blobs.contains(&blob)
            || site.outputs.has_whole(blob)
            || self.mirrored_blobs.contains(&blob)
    }

    fn emit_blob_event(&mut self, copy: usize, event: BlobEvent) {
        let delay = self.dice.millis(1, 400);
        self.schedule(Who::Copy(copy), delay, Input::Blob(Box::new(event)));
    }
}
