//! Jobs that take other jobs' files as inputs.
//!
//! Such a job is out of the queue until each source has succeeded and its bytes are on this disk.
//! None of that is recorded, so a restart asks again. Only the start names the outcomes.
//!
//! | For each source | Needs |
//! |---|---|
//! | its signed outcome | nothing |
//! | the listing, and so the files' extent | every source to have succeeded, and a turn |
//! | the chunks of that extent | room for them, for the files and for the job's result |

mod asker;
mod state;
mod turns;

use super::{
    Effect, Result, Worker,
    ending::unstarted,
    lending::UNREADABLE,
    scheduler::Stage,
    space::{Room, sealed},
};
use crate::{
    blobs::{Borrow, Call, Extent, Lender, Pick},
    state::record::Claim,
};
use asker::{Asker, Slot};
use sealrun_protocol::{
    BlobId, Hash, JobId,
    blob::Shape,
    codec,
    job::{Request, State, Statement, Verdict},
    route::LinkCommand,
    source::{Loan, MAX_SOURCES, Source},
};
use sealrun_storage::Disk;
use sealrun_transfer::{pieces::Pieces, wire::Pass};
use state::{Held, Reach, Step, Wanted, succeeded};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};
use turns::{Line, Turns};

/// Outcomes, of up to 200 KiB, that wait in memory for their jobs' turns. Any more come twice.
const MAX_SPARE: usize = 512;

#[derive(Default)]
pub struct Sources {
    pub asker: Asker,
    jobs: BTreeMap<JobId, Borrower>,
    turns: Turns,
    spare: BTreeSet<Slot>,
    /// Pairs of an unfinished job of this worker, and a job that waits for it.
    local: BTreeSet<(JobId, JobId)>,
    /// Jobs that may be able to go on, now and at the next recheck.
    due: BTreeSet<JobId>,
    stuck: BTreeMap<JobId, String>,
}

struct Borrower {
    wanted: Vec<Wanted>,
    line: Option<Line>,
    /// Promised for the files and the result, while pieces are fetched and kept for it.
    room: Option<Room>,
    /// How many sources have been unpacked for this start.
    unpacked: usize,
}

impl Sources {
    pub fn add(&mut self, job: JobId, sources: Vec<Source>) {
        let wanted = sources.into_iter().map(|source| Wanted { source, stage: Reach::Unasked });
        let borrower = Borrower { wanted: wanted.collect(), line: None, room: None, unpacked: 0 };
        self.jobs.insert(job, borrower);
    }

    pub fn has(&self, job: &JobId) -> bool {
        self.jobs.contains_key(job)
    }

    pub fn are_ready(&self, job: &JobId) -> bool {
        self.jobs.get(job).is_none_or(|it| it.wanted.iter().all(Wanted::is_ready))
    }

    pub fn digests(&self, job: &JobId) -> Option<Vec<Hash>> {
        self.jobs.get(job)?.wanted.iter().map(|it| Some(it.held()?.digest)).collect()
    }

    /// What the job's files take once they are unpacked.
    pub fn file_room(&self, job: &JobId) -> Room {
        let extents = self.wanted(job).filter_map(Wanted::extent);
        Room::on_disk(extents.map(|it| sealed(it.file_bytes)).sum())
    }

    /// What is owed to a job that has not started.
    pub fn promise(&self, job: &JobId) -> Room {
        let Some(room) = self.jobs.get(job).and_then(|it| it.room) else { return Room::default() };
        room + Room::on_disk(self.wanted(job).map(Wanted::bytes_to_fetch).sum())
    }

    /// The pieces that unfinished jobs may have on this disk.
    pub fn copies(&self) -> impl Iterator<Item = BlobId> {
        self.jobs.values().flat_map(|it| &it.wanted).filter_map(Wanted::copy)
    }

    /// The job's outcome is committed.
    pub fn note_ended(&mut self, job: JobId) {
        let waiting = (job, JobId([0; 32]))..=(job, JobId([u8::MAX; 32]));
        self.due.extend(self.local.extract_if(waiting, |_| true).map(|(_, job)| job));
    }

    pub fn needs_rechecks(&self) -> bool {
        !self.stuck.is_empty() || self.asker.lookups().next().is_some()
    }

    pub fn poll_timeout(&self, tick: Duration) -> Option<Duration> {
        if self.due.is_empty() { self.asker.poll_timeout() } else { Some(tick) }
    }

    pub fn recheck(&mut self) -> impl Iterator<Item = LinkCommand> {
        self.due.extend(mem::take(&mut self.stuck).into_keys());
        self.asker.lookups()
    }

    /// What any job lacks that its sources cannot give.
    pub fn obstacle(&self) -> Option<String> {
        self.stuck.values().next().cloned()
    }

    pub fn waiting_for(&self, job: &JobId) -> Option<String> {
        let unended = self.wanted(job).find(|it| !it.has_succeeded());
        let wanted = unended.or_else(|| self.wanted(job).find(|it| !it.is_ready()))?;
        let Source { worker, job: source, permit, .. } = wanted.source;
        Some(match self.stuck.get(job) {
            Some(why) => why.clone(),
            None if permit.is_some() && self.asker.is_absent(worker) => {
                format!("the worker of job {source:.12}, which is off")
            }
            None if unended.is_some() => format!("job {source:.12} to end"),
            None => format!("the files of job {source:.12}"),
        })
    }

    /// For a job that has no turn yet. Only its own worker's outcomes are cheap to read again.
    fn set_aside(&mut self, slot: Slot) {
        let Some(held) = self.held(slot) else { return };
        let (is_small, is_own) = (held.lender.is_none(), self.at(slot).source.permit.is_none());
        let has_room = self.spare.len() < MAX_SPARE || self.spare.contains(&slot);
        if is_own || !has_room {
            self.at(slot).stage = Reach::Succeeded;
        } else {
            self.spare.insert(slot);
        }
        // A loan of pieces is kept up to date.
        if is_small || !has_room {
            self.asker.stop(slot);
        }
    }

    fn wanted(&self, job: &JobId) -> impl Iterator<Item = &Wanted> {
        self.jobs.get(job).into_iter().flat_map(|it| &it.wanted)
    }

    fn at(&mut self, (job, index): Slot) -> &mut Wanted {
        &mut self.jobs.get_mut(&job).expect("it has sources").wanted[index]
    }

    fn held(&mut self, (job, index): Slot) -> Option<&mut Held> {
        let Reach::Held(held) = &mut self.jobs.get_mut(&job)?.wanted[index].stage else {
            return None;
        };
        Some(held)
    }
}

impl<D: Disk> Worker<D> {
    /// A permit is part of a request, which colleagues may read. It serves only its own user's jobs.
    pub(super) fn check_sources(&self, request: &Request) -> std::result::Result<(), String> {
        let Some(sources) = &request.sources else { return Ok(()) };
        if !(1..=MAX_SOURCES).contains(&sources.len()) {
            return Err(format!("a job can take files from at most {MAX_SOURCES} others"));
        }
        let (own, mut params) = (self.identity.address(), BTreeSet::new());
        for source in sources {
            let job = source.job;
            let is_allowed = match source.permit {
                Some(it) => it.user.address() == request.user && it.allows(source.terms(own)),
                None => source.worker == own && self.state.may_read(request.user, &job),
            };
            let fits = |(param, path): (&String, &String)| {
                request.params.get(param) == Some(&Source::value(param, path))
                    && request.files.iter().flatten().any(|file| file == param)
                    && params.insert(param.clone())
            };
            if !is_allowed {
                return Err(format!("it cannot take files from job {job:.12}: {UNREADABLE}"));
            } else if !source.files.iter().all(fits) {
                return Err(format!("its parameters do not name the files of job {job:.12}"));
            }
        }
        Ok(())
    }

    /// Call it when a job has changed stage.
    pub(super) fn follow_stage(&mut self, job: JobId) {
        let Some(borrower) = self.sources.jobs.get_mut(&job) else { return };
        match self.scheduler[&job].stage() {
            Stage::Awaiting => _ = self.sources.due.insert(job),
            Stage::Queued => borrower.unpacked = 0,
            Stage::Suspended | Stage::Packing(_) | Stage::Exited(_) => self.release_sources(job),
            Stage::Staging | Stage::Starting(_) | Stage::Launched => self.leave_line(job),
        }
    }

    /// Call it before the scheduler forgets the job.
    pub(super) fn forget_sources(&mut self, job: JobId) {
        if self.sources.has(&job) {
            self.release_sources(job);
            self.sources.jobs.remove(&job);
        }
    }

    /// Its pieces stay, and each source is asked again.
    pub(super) fn reset_sources(&mut self, job: JobId) {
        self.leave_line(job);
        let Sources { jobs, asker, local, stuck, spare, .. } = &mut self.sources;
        let Some(borrower) = jobs.get_mut(&job) else { return };
        (borrower.room, borrower.unpacked) = (None, 0);
        stuck.remove(&job);
        for (index, wanted) in borrower.wanted.iter_mut().enumerate() {
            wanted.stage = Reach::Unasked;
            asker.stop((job, index));
            spare.remove(&(job, index));
            local.remove(&(wanted.source.job, job));
        }
    }

    pub(super) fn advance_sources(&mut self) -> Result {
        while let Some((slot, statement, loan)) = self.sources.asker.poll_loan() {
            self.handle_loan(slot, statement, loan)?;
        }
        while let Some(job) = self.sources.due.pop_first() {
            if self.is_awaiting(job) {
                self.gather(job)?;
            }
        }
        self.sources.asker.advance(&mut self.commands, self.now);
        Ok(())
    }

    /// The pieces that the job last asked for are on the disk.
    pub(super) fn handle_borrowed(&mut self, job: JobId, copy: BlobId, pieces: &Pieces) {
        let found = self.sources.wanted(&job).enumerate().filter(|it| it.1.copy() == Some(copy));
        for index in Vec::from_iter(found.map(|(index, _)| index)) {
            let Some(held) = self.sources.held((job, index)) else { continue };
            match &held.step {
                Step::FetchingListing => self.read_listing((job, index)),
                Step::Fetching(extent) if extent.pieces == *pieces => {
                    held.step = Step::Ready(extent.clone());
                    self.sources.asker.stop((job, index));
                    self.sources.due.insert(job);
                }
                _ => {}
            }
        }
    }

    /// `Ok(None)` if the listing could not be read.
    pub(super) fn handle_listed(&mut self, slot: Slot, extent: Listed) -> Result {
        let Some(held) = self.sources.held(slot).filter(|it| it.step == Step::ReadingListing)
        else {
            return Ok(());
        };
        match extent {
            Ok(Some(extent)) => {
                held.step = Step::Listed(extent);
                self.sources.due.insert(slot.0);
            }
            Ok(None) => {
                self.sources.at(slot).stage = Reach::Succeeded;
                self.sources.stuck.insert(slot.0, "the listing of its source's result".into());
            }
            Err(why) => self.fail_for(slot, &why)?,
        }
        Ok(())
    }

    /// Has the next of a staging job's sources unpacked. Returns false if there is none.
    pub(super) fn unpack_source(&mut self, job: JobId) -> Result<bool> {
        let Some(borrower) = self.sources.jobs.get_mut(&job) else { return Ok(false) };
        let index = borrower.unpacked;
        let Some(held) = borrower.wanted.get(index).and_then(Wanted::held) else {
            return Ok(false);
        };
        let effect = Effect::Unpack(job, held.payload.clone(), Some(held.pick.clone().into()));
        borrower.unpacked += 1;
        if !self.fail_if_withdrawn(job)? {
            self.effects.push_back(effect);
        }
        Ok(true)
    }

    /// A result of this worker may have been deleted, or its readers changed, since it was looked up.
    pub(super) fn fail_if_withdrawn(&mut self, job: JobId) -> Result<bool> {
        let is_withdrawn = |it: &Wanted| {
            let source = it.source.job;
            it.source.permit.is_none()
                && !(self.may_take(job, source) && self.state.jobs[&source].claim != Claim::GivenUp)
        };
        // Whoever releases it may have the right again.
        let index = self.sources.wanted(&job).position(is_withdrawn);
        match index {
            Some(_) if !self.may_start(job) => self.start(job, false)?,
            Some(index) => self.fail_for((job, index), UNREADABLE)?,
            None => {}
        }
        Ok(index.is_some())
    }

    fn is_awaiting(&self, job: JobId) -> bool {
        self.scheduler.get(&job).is_some_and(|it| matches!(it.stage(), Stage::Awaiting))
    }

    fn may_take(&self, job: JobId, source: JobId) -> bool {
        self.state.user_of(&job).is_some_and(|user| self.state.may_read(user, &source))
    }

    /// Takes every step that an awaiting job can.
    fn gather(&mut self, job: JobId) -> Result {
        // The review of the queue is about to suspend or cancel it.
        if !self.may_start(job) {
            self.sources.stuck.insert(job, "its user's grant".into());
            return Ok(());
        }
        let slots = (0..self.sources.jobs[&job].wanted.len()).map(|index| (job, index));
        for slot in slots.clone() {
            if matches!(self.sources.at(slot).stage, Reach::Unasked) && !self.ask(slot)? {
                return Ok(());
            }
        }
        if !self.has_turn(job) {
            slots.for_each(|slot| self.sources.set_aside(slot));
            return Ok(());
        }
        slots.clone().for_each(|slot| _ = self.sources.spare.remove(&slot));
        for slot in slots.clone() {
            if matches!(self.sources.at(slot).stage, Reach::Succeeded) && !self.ask(slot)? {
                return Ok(());
            }
            if self.sources.held(slot).is_some_and(|it| it.step == Step::Unlisted) {
                self.list(slot)?;
                if !self.is_awaiting(job) {
                    return Ok(());
                }
            }
        }
        if self.sources.wanted(&job).all(|it| it.extent().is_some()) && self.find_room_to_fetch(job)
        {
            slots.for_each(|slot| self.fetch(slot));
            let bytes = self.sources.file_room(&job).disk;
            self.scheduler.job_mut(job).source_bytes = Some(bytes);
            self.set_stage(job, Stage::Queued);
            self.sources.due.remove(&job);
        }
        Ok(())
    }

    /// Returns false if that has ended the job.
    fn ask(&mut self, slot: Slot) -> Result<bool> {
        let Sources { jobs, asker, local, .. } = &mut self.sources;
        let wanted = &mut jobs.get_mut(&slot.0).expect("it has sources").wanted[slot.1];
        let (job, source) = (slot.0, wanted.source.job);
        if let Some(permit) = wanted.source.permit {
            let means = (&self.identity, &mut self.rng, self.now);
            self.commands.extend(asker.ask(slot, (&wanted.source, permit), means));
            if matches!(wanted.stage, Reach::Unasked) {
                wanted.stage = Reach::Asked;
            }
            return Ok(true);
        }
        let is_open =
            |it: &crate::state::Job| !it.phase.is_final() || it.last_seq > self.journal.committed();
        if self.state.jobs.get(&source).is_some_and(is_open) {
            local.insert((source, job));
        } else if self.may_take(job, source) {
            let signed = self.last_statement(source, self.state.jobs[&source])?;
            let Statement { verdict, .. } = codec::decode(&signed.body)?;
            self.hold(slot, verdict, signed.digest(), None)?;
        } else {
            self.fail_for(slot, UNREADABLE)?;
        }
        Ok(self.is_awaiting(job))
    }

    fn handle_loan(&mut self, slot: Slot, statement: Statement, loan: Loan) -> Result {
        let worker = self.sources.at(slot).source.worker;
        let lender = || {
            let (key, (user, signature)) = (self.sources.asker.key_of(worker)?, loan.pass?);
            let pass = Pass { key, signature, user: Some(user) };
            Some(Lender { worker, mirrors: loan.mirrors, pass })
        };
        self.hold(slot, statement.verdict, loan.statement.digest(), lender())?;
        self.sources.due.insert(slot.0);
        Ok(())
    }

    /// Takes a source's signed word. While pieces are being fetched, it comes again now and then.
    fn hold(
        &mut self,
        slot: Slot,
        verdict: Verdict,
        digest: Hash,
        lender: Option<Lender>,
    ) -> Result {
        let outcome = match succeeded(verdict) {
            Ok(outcome) => outcome,
            Err(why) => return self.fail_for(slot, &why),
        };
        let payload = outcome.output.or_else(|| sealrun_archive::inline(&[], &[]));
        let payload = payload.expect("an empty archive is small");
        if payload.blob().is_some_and(|blob| Shape::of(blob).is_err()) {
            return self.fail_for(slot, "its result is malformed");
        }
        let wanted = self.sources.at(slot);
        let copy = wanted.copy().filter(|_| payload.blob().is_some());
        match &mut wanted.stage {
            // Its deletion is being committed.
            _ if copy.is_some() && lender.is_none() => {}
            Reach::Held(held) => {
                held.lender = lender;
                self.borrow(slot);
            }
            stage => {
                let (files, listing) =
                    (wanted.source.files.clone(), outcome.excerpt.map(|it| it.listing));
                let (pick, step) = (Pick { index: slot.1, files, listing, copy }, Step::Unlisted);
                *stage = Reach::Held(Held { digest, payload, pick, lender, step }.into());
            }
        }
        Ok(())
    }

    fn has_turn(&mut self, job: JobId) -> bool {
        let (active, Sources { jobs, turns, .. }) = (&self.scheduler[&job], &mut self.sources);
        let Borrower { wanted, line, .. } = jobs.get_mut(&job).expect("it has sources");
        if line.is_none() && wanted.iter().all(Wanted::has_succeeded) {
            let new = (active.user().into(), active.task().into(), wanted[0].source.worker);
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

    fn list(&mut self, slot: Slot) -> Result {
        let held = self.sources.held(slot).expect("it is unlisted");
        if held.pick.listing_pieces(&held.payload).is_none() {
            let extent = held.pick.extent(&held.payload, None).map_err(|why| why.to_string());
            held.step = Step::ReadingListing;
            return self.handle_listed(slot, extent);
        } else if held.lender.is_some() {
            held.step = Step::FetchingListing;
            self.borrow(slot);
        } else {
            self.read_listing(slot);
        }
        Ok(())
    }

    fn read_listing(&mut self, slot: Slot) {
        let held = self.sources.held(slot).expect("it is being listed");
        held.step = Step::ReadingListing;
        let call = Call::List(slot.0, held.payload.clone(), held.pick.clone().into());
        self.effects.push_back(Effect::Blobs(call));
    }

    /// Pieces cannot give way, so their job must be sure of the room to start in.
    fn find_room_to_fetch(&mut self, job: JobId) -> bool {
        let Sources { jobs, turns, .. } = &mut self.sources;
        let Borrower { wanted, line, room, .. } = &jobs[&job];
        let bytes = wanted.iter().map(Wanted::bytes_to_fetch).sum();
        if bytes == 0 || room.is_some() {
            return true;
        } else if !line
            .as_ref()
            .is_some_and(|it| turns.may_fetch(it, job, bytes, self.config.slots))
        {
            return false;
        }
        let result = self.space.need(self.scheduler[&job].task(), &self.config.tasks).least;
        let room = self.inputs_room(job) + Room::on_disk(result.room.disk);
        self.sources.jobs.entry(job).and_modify(|it| it.room = Some(room));
        let Err(why) = self.room_left().take(self.sources.promise(&job)) else { return true };
        self.sources.jobs.entry(job).and_modify(|it| it.room = None);
        self.sources.stuck.insert(job, why);
        false
    }

    fn fetch(&mut self, slot: Slot) {
        let Some(held) = self.sources.held(slot) else { return };
        let Step::Listed(extent) = &held.step else { return };
        if held.lender.is_some() {
            held.step = Step::Fetching(extent.clone());
            self.borrow(slot);
        } else {
            held.step = Step::Ready(extent.clone());
            self.sources.asker.stop(slot);
        }
    }

    fn borrow(&mut self, slot: Slot) -> Option<()> {
        let Held { payload, pick, lender, step, .. } = self.sources.held(slot)?;
        let pieces = match step {
            Step::FetchingListing => pick.listing_pieces(payload)?,
            Step::Fetching(extent) => extent.pieces.clone(),
            _ => return None,
        };
        let (copy, blob, lender) = (pick.copy?, payload.blob()?.clone(), lender.clone()?);
        let borrow = Borrow { job: slot.0, copy, blob, lender, pieces };
        self.effects.push_back(Effect::Blobs(Call::Borrow(borrow.into())));
        Some(())
    }

    fn release_sources(&mut self, job: JobId) {
        self.reset_sources(job);
        let copies = self.sources.wanted(&job).filter_map(Wanted::copy);
        self.effects.extend(copies.map(|copy| Effect::Blobs(Call::GiveBack(job, copy))));
    }

    fn fail_for(&mut self, slot: Slot, why: &str) -> Result {
        let source = self.sources.at(slot).source.job;
        let note = format!("it cannot take files from job {source:.12}: {why}");
        self.end(slot.0, unstarted(State::Failed, &note))
    }
}

type Listed = std::result::Result<Option<Extent>, String>;
