//! Brings the files of a source that has succeeded to this disk, and into the job's folder.

use super::{
    Borrower, Sources,
    asker::Slot,
    state::{Held, Reach, Step, Wanted},
};
use crate::{
    blobs::{Borrow, Call, Listed, Pick},
    machine::{Effect, Result, Worker, gate::Obstacle, space::Room},
};
use sealrun_protocol::{BlobId, JobId};
use sealrun_storage::Disk;
use sealrun_transfer::pieces::{Pieces, covers};

type Listing = std::result::Result<Listed, String>;

impl<D: Disk> Worker<D> {
    /// These pieces are on the disk, in answer to the job's last question.
    pub(in crate::machine) fn handle_borrowed(
        &mut self,
        job: JobId,
        copy: BlobId,
        pieces: &Pieces,
    ) {
        let found = self.sources.wanted(&job).enumerate().filter(|it| it.1.copy() == Some(copy));
        for index in Vec::from_iter(found.map(|(index, _)| index)) {
            let Some(held) = self.sources.held((job, index)) else { continue };
            match &held.step {
                Step::FetchingListing(asked) => {
                    let asked = asked.clone();
                    self.read_listing((job, index), asked)
                }
                Step::Listed(_) if held.on_disk != *pieces => {
                    held.on_disk.clone_from(pieces);
                    self.sources.due.insert(job);
                }
                Step::Fetching(extent)
                    if extent.pieces.iter().all(|it| covers(pieces, it.clone())) =>
                {
                    held.step = Step::Ready(extent.clone());
                    self.sources.asker.stop((job, index));
                    self.sources.due.insert(job);
                }
                _ => {}
            }
        }
    }

    pub(in crate::machine) fn handle_listed(&mut self, slot: Slot, listing: Listing) -> Result {
        let Some(held) = self.sources.held(slot) else { return Ok(()) };
        let Step::ReadingListing(fetched) = &held.step else { return Ok(()) };
        match listing {
            Ok(Listed::Found(extent)) => {
                held.step = Step::Listed(extent);
                self.sources.due.insert(slot.0);
            }
            Ok(Listed::Needs(pieces)) if held.lender.is_some() && pieces != *fetched => {
                held.step = Step::FetchingListing(pieces);
                self.borrow(slot);
            }
            Ok(Listed::Needs(pieces)) if fetched.is_empty() => self.read_listing(slot, pieces),
            Ok(Listed::Needs(_)) => {
                self.sources.at(slot).stage = Reach::Succeeded;
                self.sources.stuck.insert(slot.0, Obstacle::SourceListing);
            }
            Err(why) => self.fail_for(slot, &why)?,
        }
        Ok(())
    }

    /// Has the next of a staging job's sources unpacked. Returns false if there is none.
    pub(in crate::machine) fn unpack_source(&mut self, job: JobId) -> Result<bool> {
        let Some(borrower) = self.sources.jobs.get_mut(&job) else { return Ok(false) };
        let index = borrower.unpacked;
        let Some(held) = borrower.wanted.get(index).and_then(Wanted::held) else {
            return Ok(false);
        };
        let pieces = borrower.wanted[index].extent().map(|extent| extent.pieces.clone());
        let pick = Pick { pieces, ..held.pick.clone() };
        let effect = Effect::Unpack(job, held.payload.clone(), Some(pick.into()));
        borrower.unpacked += 1;
        // All are checked once more with the last.
        let first = if borrower.unpacked == borrower.wanted.len() { 0 } else { index };
        if !self.fail_if_withdrawn(job, first..=index)? {
            self.effects.push_back(effect);
        }
        Ok(true)
    }

    pub(super) fn list(&mut self, slot: Slot) -> Result {
        let held = self.sources.held(slot).expect("it is unlisted");
        let listing = held.pick.list(&held.payload, &[]).map_err(|why| why.to_string());
        held.step = Step::ReadingListing(Pieces::new());
        self.handle_listed(slot, listing)
    }

    /// Pieces cannot give way, so their job must be sure of the room to start in.
    pub(super) fn find_room_to_fetch(&mut self, job: JobId) -> bool {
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
        // While no room is promised, none is about to come back.
        let is_stuck = line.as_ref().is_some_and(|it| turns.holds_last_usable_turn(it, job))
            && self.space.owed() == 0;
        let result = self.space.need(self.scheduler[&job].task(), &self.config.tasks).least;
        let for_result = result.room.disk;
        let needed = self.inputs_room(job).disk + bytes;
        if (is_stuck || self.exceeds_disk(needed)) && self.sit_out(job, needed + for_result) {
            return false;
        }
        let room = self.inputs_room(job) + Room::on_disk(for_result);
        self.sources.jobs.entry(job).and_modify(|it| it.room = Some(room));
        let found = self.room_left().take(self.sources.promise(&job));
        let Sources { jobs, turns, due, .. } = &mut self.sources;
        if let Some(line) = &jobs[&job].line
            && turns.set_lacks_room(line, job, found.is_err())
        {
            due.extend(turns.with_turns(line).filter(|other| *other != job));
        }
        let Err(why) = found else { return true };
        self.sources.jobs.entry(job).and_modify(|it| it.room = None);
        self.sources.stuck.insert(job, Obstacle::Room(why));
        // Some of that room may be taken by these very pieces.
        for index in 0..self.sources.wanted(&job).count() {
            self.borrow_pieces((job, index), Pieces::new());
        }
        false
    }

    pub(super) fn fetch(&mut self, slot: Slot) {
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

    pub(super) fn borrow(&mut self, slot: Slot) -> Option<()> {
        let pieces = match &self.sources.held(slot)?.step {
            Step::FetchingListing(pieces) => pieces.clone(),
            Step::Fetching(extent) => extent.pieces.clone(),
            _ => return None,
        };
        self.borrow_pieces(slot, pieces)
    }

    fn borrow_pieces(&mut self, slot: Slot, pieces: Pieces) -> Option<()> {
        let Held { payload, pick, lender, .. } = self.sources.held(slot)?;
        let (copy, blobs, lender) = (pick.copy?, payload.blobs(), lender.clone()?);
        let borrow = Borrow { job: slot.0, copy, blobs, lender, pieces };
        self.effects.push_back(Effect::Blobs(Call::Borrow(borrow.into())));
        Some(())
    }

    fn read_listing(&mut self, slot: Slot, pieces: Pieces) {
        let held = self.sources.held(slot).expect("it is being listed");
        held.step = Step::ReadingListing(pieces);
        let call = Call::List(slot.0, held.payload.clone(), held.pick.clone().into());
        self.effects.push_back(Effect::Blobs(call));
    }
}
