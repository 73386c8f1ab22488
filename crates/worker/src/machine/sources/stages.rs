//! Takes a waiting job through its steps, and lets go of its sources when it leaves them.

use super::{
    Borrower, MAX_SPARE, Sources,
    state::{Reach, Step, Wanted},
};
use crate::{
    blobs::Call,
    machine::{Effect, Result, Worker, gate::Obstacle, scheduler::Stage, space::Room},
};
use bytesize::ByteSize;
use sealrun_protocol::JobId;
use sealrun_storage::Disk;
use std::mem;

/// Of one job's sources.
const TRANSFERS_AT_ONCE: usize = 64;

impl<D: Disk> Worker<D> {
    /// Call it when a job has changed stage.
    pub(in crate::machine) fn follow_stage(&mut self, job: JobId) {
        let Some(borrower) = self.sources.jobs.get_mut(&job) else { return };
        match self.scheduler[&job].stage() {
            Stage::Awaiting => _ = self.sources.due.insert(job),
            Stage::Queued => borrower.unpacked = 0,
            Stage::Suspended | Stage::Packing(_) | Stage::Exited(_) => self.release_sources(job),
            Stage::Staging | Stage::Starting(_) | Stage::Launched => self.leave_line(job),
        }
    }

    /// Call it before the scheduler forgets the job.
    pub(in crate::machine) fn forget_sources(&mut self, job: JobId) {
        if self.sources.has(&job) {
            self.release_sources(job);
            self.sources.jobs.remove(&job);
        }
    }

    /// Its pieces stay, and each source is asked again.
    pub(in crate::machine) fn reset_sources(&mut self, job: JobId) {
        self.leave_line(job);
        let Sources { jobs, asker, local, stuck, spare, questions, .. } = &mut self.sources;
        let Some(borrower) = jobs.get_mut(&job) else { return };
        (borrower.room, borrower.unpacked, borrower.is_relayed) = (None, 0, false);
        stuck.remove(&job);
        for (index, wanted) in borrower.wanted.iter_mut().enumerate() {
            wanted.stage = Reach::Unasked;
            asker.stop((job, index));
            spare.remove(&(job, index));
            questions.remove(&(job, index));
            local.remove(&(wanted.source.job, job));
        }
    }

    pub(in crate::machine) fn advance_sources(&mut self) -> Result {
        while let Some((slot, statement, loan)) = self.sources.asker.poll_loan() {
            self.handle_loan(slot, statement, loan)?;
        }
        while let Some(job) = self.sources.due.pop_first() {
            if self.is_awaiting(job) {
                self.gather(job)?;
            }
        }
        while let Some((job, copy)) = self.sources.spares.poll_evicted() {
            self.effects.push_back(Effect::Blobs(Call::GiveBack(job, copy)));
        }
        self.sources.asker.advance(&mut self.commands, self.now);
        Ok(())
    }

    pub(super) fn is_awaiting(&self, job: JobId) -> bool {
        self.scheduler.get(&job).is_some_and(|it| matches!(it.stage(), Stage::Awaiting))
    }

    /// Takes every step that an awaiting job can.
    fn gather(&mut self, job: JobId) -> Result {
        // The review of the queue is about to suspend or cancel it.
        if let Some(obstacle) = self.gate().of_grant(job) {
            self.sources.stuck.insert(job, obstacle);
            return Ok(());
        }
        let sits_out = self.sources.jobs[&job].oversize.is_some_and(|it| self.sit_out(job, it));
        let slots = (0..self.sources.jobs[&job].wanted.len()).map(|index| (job, index));
        for slot in slots.clone() {
            if matches!(self.sources.at(slot).stage, Reach::Unasked) && !self.ask(slot)? {
                return Ok(());
            }
        }
        if !self.executor.keeps_files() {
            self.gather_outcomes(job);
            return Ok(());
        } else if sits_out || !self.has_turn(job) {
            slots.for_each(|slot| self.sources.set_aside(slot));
            return Ok(());
        }
        slots.clone().for_each(|slot| _ = self.sources.spare.remove(&slot));
        let mut transfers = self.sources.wanted(&job).filter(|it| it.is_in_transfer()).count();
        for slot in slots.clone() {
            if matches!(self.sources.at(slot).stage, Reach::Succeeded)
                && !self.sources.asker.is_asking(slot)
                && !self.ask(slot)?
            {
                return Ok(());
            }
            if transfers < TRANSFERS_AT_ONCE
                && self.sources.held(slot).is_some_and(|it| it.step == Step::Unlisted)
            {
                self.list(slot)?;
                if !self.is_awaiting(job) {
                    return Ok(());
                }
                transfers += usize::from(self.sources.at(slot).is_in_transfer());
            }
        }
        if self.sources.wanted(&job).all(|it| it.extent().is_some()) && self.find_room_to_fetch(job)
        {
            for slot in slots {
                if transfers < TRANSFERS_AT_ONCE && !self.sources.at(slot).is_in_transfer() {
                    self.fetch(slot);
                    transfers += usize::from(self.sources.at(slot).is_in_transfer());
                }
            }
            let bytes = self.sources.file_room(&job).disk;
            self.scheduler.job_mut(job).source_bytes = Some(bytes);
            self.set_stage(job, Stage::Queued);
            self.sources.due.remove(&job);
        }
        Ok(())
    }

    /// A job that needs more than the disk has left gives up its turn and its pieces, until that
    /// changes. Returns whether it does.
    pub(super) fn sit_out(&mut self, job: JobId, bytes: u64) -> bool {
        let shortfall = self.room_left().take(Room::on_disk(bytes)).err();
        let borrower = self.sources.jobs.get_mut(&job).expect("it has sources");
        let before = mem::replace(&mut borrower.oversize, shortfall.map(|_| bytes));
        let Some(shortfall) = shortfall else { return false };
        if before.is_none() {
            self.release_sources(job);
        }
        let obstacle = match self.exceeds_disk(bytes) {
            true => Obstacle::DiskTooSmall(ByteSize(bytes)),
            false => Obstacle::Room(shortfall),
        };
        self.sources.stuck.insert(job, obstacle);
        true
    }

    pub(super) fn exceeds_disk(&self, bytes: u64) -> bool {
        self.journal.capacity().is_ok_and(|disk| (1..bytes).contains(&disk.size))
    }

    fn has_turn(&mut self, job: JobId) -> bool {
        let (active, Sources { jobs, turns, .. }) = (&self.scheduler[&job], &mut self.sources);
        let Borrower { wanted, line, .. } = jobs.get_mut(&job).expect("it has sources");
        if line.is_none() && wanted.iter().all(Wanted::has_succeeded) {
            let lenders = (wanted.len() <= MAX_SPARE)
                .then(|| wanted.iter().map(|it| it.source.worker).collect());
            let new = (active.user().into(), active.task().into(), lenders);
            turns.join(line.insert(new).clone(), job);
        }
        line.as_ref().is_some_and(|line| turns.with_turns(line).any(|it| it == job))
    }

    fn leave_line(&mut self, job: JobId) {
        let Sources { jobs, turns, due, .. } = &mut self.sources;
        let Some(line) = jobs.get_mut(&job).and_then(|it| it.line.take()) else { return };
        turns.leave(&line, job);
        let is_held_back =
            |it: &Borrower| it.room.is_none() && !it.wanted.iter().all(Wanted::is_ready);
        due.extend(turns.with_turns(&line).filter(|job| is_held_back(&jobs[job])));
    }

    /// Only a run shows that the copy of a child's inputs is sound.
    fn spare_inputs(&mut self, job: JobId) -> Option<()> {
        let inputs =
            self.sources.wanted(&job).next().filter(|it| it.is_inputs() && it.is_ready())?;
        let (copy, bytes) = (inputs.copy()?, inputs.held()?.payload.stored_bytes());
        match self.scheduler.get(&job)?.stage() {
            Stage::Packing(_) => self.sources.spares.keep(job, copy, bytes, self.now.tick),
            _ => self.sources.spares.evict(|it, _| it == copy),
        }
        Some(())
    }

    fn release_sources(&mut self, job: JobId) {
        self.spare_inputs(job);
        self.reset_sources(job);
        let copies = self.sources.wanted(&job).filter_map(Wanted::copy);
        let copies = copies.filter(|copy| !self.sources.spares.is_kept_by(job, *copy));
        self.effects.extend(copies.map(|copy| Effect::Blobs(Call::GiveBack(job, copy))));
    }
}
