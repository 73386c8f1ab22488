//! The room that jobs need before they start.

use super::{
    Effect, Result, Worker,
    ending::unstarted,
    gate::Obstacle,
    scheduler::{Active, Stage},
    space::{Need, Promise, Room, Shortfall, Storage, sealed},
};
use crate::blobs::Call;
use bytesize::ByteSize;
use sealrun_protocol::{
    JobId,
    job::{Payload, Request, State},
};
use sealrun_storage::Disk;

/// Inputs may pass what they were promised by a few files' rounding.
const ROUNDING_BYTES: u64 = 32 << 10;

impl<D: Disk> Worker<D> {
    /// What may still be promised. A disk that cannot be measured has nothing.
    pub(super) fn room_left(&mut self) -> Room {
        self.room_left_with(Room::default())
    }

    /// Likewise, if `lent` were not promised.
    pub(super) fn room_left_with(&mut self, lent: Room) -> Room {
        let disk = self.journal.capacity().unwrap_or_default();
        let mirrors = if self.space.are_mirrors_full() { 0 } else { self.journal.blob_room() };
        self.space.left_for_starts(disk.size, Room { disk: disk.free, mirrors } + lent)
    }

    /// What a job is owed in a stage.
    pub(super) fn promise(&self, job: JobId, stage: &Stage) -> Promise {
        let active = &self.scheduler[&job];
        let result = || {
            let room = active.promise.room.max(self.space.small_result(active.task()));
            Promise { room, ..active.promise }
        };
        // Sealing gives the source's blocks back as it goes, or its segments take turns.
        let storing = |mirrors| Promise {
            room: Room { disk: self.disk_for_segments(job).max(mirrors / 16), mirrors },
            caution: 0,
        };
        match stage {
            _ if !self.executor.keeps_files() => Promise::default(),
            Stage::Queued | Stage::Awaiting if active.has_sources() => {
                Promise { room: self.sources.promise(&job), caution: 0 }
            }
            Stage::Queued | Stage::Awaiting | Stage::Suspended => Promise::default(),
            Stage::Staging => Promise {
                room: result().room + self.inputs_room(job) + inline_inputs(active),
                ..result()
            },
            Stage::Starting(_) | Stage::Launched => {
                Promise { room: result().room - self.outflows.on_mirrors(job), ..active.promise }
            }
            Stage::Packing(_) => storing(self.space.promise_to(&job).room.mirrors),
            Stage::Exited(outcome) => {
                let all = sealed(outcome.output.as_ref().map_or(0, Payload::stored_bytes));
                storing(all.saturating_sub(self.outflows.on_mirrors(job).mirrors))
            }
        }
    }

    /// Promises a queued job its room, or says what it waits for. `left` is measured when needed.
    pub(super) fn find_room(
        &mut self,
        job: JobId,
        left: &mut Option<Room>,
    ) -> std::result::Result<(), Obstacle> {
        let name = self.scheduler[&job].task();
        let consumes = self.requires_key(name);
        // Until that result's size is known, so is not what the next one needs.
        if (consumes || !self.space.knows(name)) && self.scheduler.is_packing(name) {
            return Err(Obstacle::LastResult);
        }
        if consumes && self.packers.keys().any(|job| self.scheduler[job].waiting.is_some()) {
            return Err(Obstacle::EarlierResult);
        }
        if consumes
            && (self.space.are_mirrors_full()
                || self.space.promised().mirrors > self.journal.blob_room())
        {
            return Err(Obstacle::MirrorsForEarlierResult);
        }
        let Need { mut ample, mut least } = self.space.need(name, &self.config.tasks);
        // Its inputs hold room that a result is waiting for, and its own result can wait here too.
        if self.space.are_mirrors_full() && self.uploads.cache.is_pinned(job) {
            (ample.room.mirrors, least.room.mirrors) = (0, 0);
        }
        let inputs = self.inputs_room(job);
        let mut promise = ample;
        if ample.room + inputs == Room::default() {
            let needed = self.space.small_result(name) + inline_inputs(&self.scheduler[&job]);
            let mut free = self.space.free_in_round;
            let fits = self.fits_beside_promises(needed, &mut free);
            self.space.free_in_round = free;
            fits.map_err(|why| self.with_returning(why))?;
            *left = left.map(|left| left - needed);
        } else {
            // The task's queued jobs cannot start before this one, so it may use their room.
            let is_queued = |it: &Active| matches!(it.stage(), Stage::Queued) && it.task() == name;
            let mut lent =
                self.space.promised_to(|job| self.scheduler.get(job).is_some_and(is_queued));
            lent = lent + self.room_of_later_steps(name);
            // Only running the queue frees what its inputs hold, so one result may overdraw by that.
            if least.room.mirrors > self.journal.blob_room()
                && self.space.promised().mirrors == 0
                && !self.space.are_mirrors_full()
            {
                let pinners = self.uploads.cache.pinners();
                let held = pinners.filter(|it| self.scheduler.get(&it.0).is_some()).map(|it| it.1);
                lent.mirrors = self.journal.overdraft_room().min(held.sum());
            }
            let measured = left.take().filter(|_| lent == Room::default());
            let mut room = measured.unwrap_or_else(|| self.room_left_with(lent));
            if !(room + (self.space.promised() - lent)).holds(ample.room + inputs) {
                promise = least;
            }
            room.take(promise.room + inputs).map_err(|why| self.with_returning(why))?;
            if consumes
                || self
                    .config
                    .tasks
                    .get(self.scheduler[&job].task())
                    .is_some_and(|it| it.reserve().is_some())
            {
                self.check_quota(promise.room + inputs, lent)?;
            }
            *left = Some(room).filter(|_| lent == Room::default());
        }
        self.scheduler.job_mut(job).promise = promise;
        Ok(())
    }

    /// What other tasks' queued steps are promised for their results. They can run in turn, so only
    /// the largest need stay free.
    fn room_of_later_steps(&self, but_for: &str) -> Room {
        let steps = self
            .space
            .jobs_with_promises()
            .filter_map(|job| Some((job, self.scheduler.get(&job)?)));
        let steps =
            steps.filter(|(_, it)| matches!(it.stage(), Stage::Queued) && it.task() != but_for);
        let results = Vec::from_iter(
            steps.map(|(job, _)| (self.sources.room_to_start(&job) - self.inputs_room(job)).disk),
        );
        Room::on_disk(results.iter().sum::<u64>() - results.iter().max().unwrap_or(&0))
    }

    /// For small things, which need no room of their own but must not take anybody's. `free` is
    /// measured when needed.
    fn fits_beside_promises(
        &self,
        needed: Room,
        free: &mut Option<u64>,
    ) -> std::result::Result<(), Shortfall> {
        if self.space.owed() == 0 {
            return Ok(());
        }
        let free = *free.get_or_insert_with(|| self.journal.capacity().unwrap_or_default().free);
        self.space.left_for_small_things(free).take(needed)
    }

    /// A request's inline inputs go into the journal.
    pub(super) fn has_room_for_request(&self, request: &Request) -> bool {
        let inline = inline_room(request.inputs.as_ref());
        inline == Room::default() || self.fits_beside_promises(inline, &mut None).is_ok()
    }

    /// The most that a staging job's own inputs may take as files.
    pub fn room_to_unpack(&self, job: JobId) -> u64 {
        let promised = |active| self.own_inputs_room(job) + inline_inputs(active);
        self.scheduler.get(&job).map_or(0, |active| promised(active).disk + ROUNDING_BYTES)
    }

    /// A staging job's inputs take this much as files. It keeps its turn if there is room.
    pub(super) fn handle_outgrown(&mut self, job: JobId, bytes: u64) -> Result {
        let Some(active) = self.scheduler.get(&job) else { return Ok(()) };
        let (Stage::Staging, Some(inputs)) = (active.stage(), active.inputs.clone()) else {
            return Ok(());
        };
        // A reagent's key is not spent for that, since the owner may yet enlarge the disk.
        if !self.requires_key(active.task())
            && self.journal.capacity().is_ok_and(|disk| (1..bytes).contains(&disk.size))
        {
            let why = format!(
                "its inputs take {} as files, more than all of {}",
                ByteSize(bytes),
                Storage::Disk
            );
            return self.end(job, unstarted(State::Failed, &why));
        }
        let more = Room::on_disk(bytes) - self.own_inputs_room(job);
        self.space.input_bytes.insert(job, bytes);
        if let Err(why) = self.room_left().take(more) {
            return self.retry_staging(job, Obstacle::RoomToUnpack(why));
        }
        self.space.set_promise(job, self.promise(job, &Stage::Staging));
        self.effects.push_back(Effect::Unpack(job, *inputs, None));
        Ok(())
    }

    /// What a job's inputs take as files, and as pieces if this disk may lack its copy of a source.
    pub(super) fn inputs_room(&self, job: JobId) -> Room {
        let as_files = self.own_inputs_room(job) + self.sources.file_room(&job);
        match self.space.copies.are_waiting() || self.outflows.is_closing() {
            true => as_files + self.sources.own_room(&job),
            false => as_files,
        }
    }

    /// Nothing announces that room has come back.
    pub(super) fn recheck_room(&mut self) {
        self.recheck_applied();
        self.space.copies.recheck();
        let is_short =
            [Storage::Disk, Storage::Mirrors].iter().any(|&it| self.space.is_short_on(it));
        // A pool that has restarted cannot tell how much room its broken uploads hold.
        let is_short =
            is_short || !self.executor.keeps_files() && self.uploads.first_reason().is_some();
        if self.uploads.cache.has_idle()
            && (is_short || self.space.are_mirrors_full() || self.is_disk_tight())
        {
            self.uploads.give_way();
        }
        if !self.sources.spares.is_empty() {
            let free = if is_short || self.is_disk_tight() { 0 } else { self.room_left().disk };
            self.sources.spares.trim(free, self.now.tick);
        }
        self.space.input_bytes.retain(|job, _| self.scheduler.get(job).is_some());
        let first = self.gate().first_obstacle();
        let first = first.as_ref().or(self.uploads.first_reason());
        if first.is_some_and(|it| it.lacks_room_on(Storage::Mirrors)) {
            self.effects.push_back(Effect::Blobs(Call::FindStrays));
        }
        if self.space.is_short() || self.uploads.first_reason().is_some() {
            self.journal.refresh_mirrors();
        }
    }

    /// The first thing that any job or upload is waiting for, in words.
    pub(super) fn waiting(&self) -> Option<String> {
        match (self.gate().first_obstacle(), self.uploads.first_reason()) {
            (Some(obstacle), _) => obstacle.explain(),
            (None, Some(obstacle)) => Some(format!("an upload waits for {}", obstacle.explain()?)),
            (None, None) => self.sources.obstacle()?.explain(),
        }
    }

    /// Whether the disk could not hold an archive of this length, even with nothing else on it.
    pub(super) fn can_never_store(&self, len: u64) -> bool {
        let needed = self.space.disk_needed_for(len);
        self.journal.capacity().is_ok_and(|disk| disk.size > 0 && needed > disk.size)
    }

    fn own_inputs_room(&self, job: JobId) -> Room {
        let measured = self.space.input_bytes.get(&job).copied().map(Room::on_disk);
        measured.unwrap_or_else(|| unpacked(&self.scheduler[&job]))
    }

    /// Whether a started job or the journal lacks room on the disk, or soon may.
    fn is_disk_tight(&mut self) -> bool {
        let mut faults = self.packers.keys().filter_map(|job| self.scheduler[job].waiting.as_ref());
        faults.any(|it| it.lacks_room_on(Storage::Disk))
            || (self.scheduler.has_launched() || !self.journal.has_room())
                && self.room_left().disk == 0
    }

    fn with_returning(&self, shortfall: Shortfall) -> Obstacle {
        Obstacle::Room(Shortfall { returning: self.space.returning, ..shortfall })
    }
}

/// What a job's uploaded inputs take as files.
pub fn unpacked(active: &Active) -> Room {
    Room::on_disk(sealed(
        active.inputs.as_deref().filter(|it| !it.is_inline()).map_or(0, Payload::size),
    ))
}

fn inline_inputs(active: &Active) -> Room {
    inline_room(active.inputs.as_deref())
}

fn inline_room(inputs: Option<&Payload>) -> Room {
    Room::on_disk(inputs.filter(|it| it.is_inline()).map_or(0, Payload::size))
}
