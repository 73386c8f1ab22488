//! The worker's blob manager on its fake disk.

use super::{Input, Site, Trap, Who, World, bulk, segments::Live};
use crate::dice::Dice;
use sealrun_protocol::{
    BlobId, Identity, JobId,
    blob::{Shape, runs},
    job::Blob,
    route::LinkEvent,
};
use sealrun_storage::fake::FakeDisk;
use sealrun_transfer::{answer::ReadPieces, stored::Stored};
use sealrun_worker::{
    blobs::{
        Call, Check, Event, JobSegments, Manager, Operation, Output, Shelf, Unpack, unpack_inputs,
    },
    machine::{Effect, Error},
};
use std::{
    collections::BTreeMap,
    io, iter,
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};

pub(super) const BLOBS: &str = "blobs";

pub struct Store {
    manager: Manager,
    pub shelf: Shelf,
    pub segments: BTreeMap<JobId, (JobSegments, Arc<Mutex<Live>>)>,
    events: mpsc::Receiver<Event>,
    timer: Option<Duration>,
}

pub enum Work {
    Advance,
    Timer,
    Disk(Operation),
    Unpack(Unpack, Vec<Arc<Stored>>),
}

impl Store {
    pub fn new(identity: Arc<Identity>, disk: &FakeDisk, dice: &mut Dice, now: Duration) -> Self {
        let (sender, events) = mpsc::channel();
        let shelf = Shelf::new(disk.folder(BLOBS), move |event| drop(sender.send(event)));
        let manager = Manager::new(identity, shelf.clone(), check, dice.rng(), now);
        Self { manager, shelf, segments: BTreeMap::new(), events, timer: None }
    }
}

impl Site {
    /// The blob as a loss of power would leave it.
    pub fn durable(&self, blob: BlobId) -> Arc<Stored> {
        Stored::in_folder(self.disk.durable_folders().folder(BLOBS), blob, |_| {})
    }

    /// How much of a job's folder has no blocks.
    #[cfg(test)]
    pub fn bytes_in_holes(&self, job: JobId) -> u64 {
        let chunks = self.outputs.payload(job).into_iter().flat_map(|it| it.blobs());
        let holes = chunks.flat_map(|it| it.chunks).filter(|&it| it == super::output::HOLE);
        (holes.count() * sealrun_protocol::limits::CHUNK_BYTES) as u64
    }
}

fn check(blob: &Blob) -> Check {
    let blob = blob.clone();
    Arc::new(move |pieces| {
        let bad = pieces.iter().filter(|(index, sealed)| !bulk::is_genuine(&blob, *index, sealed));
        Ok(bad.map(|&(index, _)| index).collect())
    })
}

impl World {
    /// Carries out an effect on blobs or on tasks' output.
    pub(super) fn operate_on_blobs(&mut self, copy: usize, effect: Effect) -> Result<(), Error> {
        let call = match effect {
            Effect::Keep(purpose, blob) => Call::Keep(purpose, blob),
            Effect::Unpack(job, payload, pick) => {
                let dest = self.files.as_ref().map_or("in".into(), |it| it.path("inputs", job));
                Call::Unpack(Unpack { job, payload, pick, dest, room: u64::MAX, owed: 0 })
            }
            Effect::Forget(blob) => {
                self.checker.note_forgotten(blob, self.now);
                Call::Forget(blob)
            }
            Effect::Blobs(Call::Evict(blob)) => {
                self.checker.note_forgotten(blob, self.now);
                Call::Evict(blob)
            }
            Effect::Blobs(Call::SetLabsOwn(_)) if self.access.orders_no_fetches => return Ok(()),
            Effect::Blobs(call) => call,
            effect => return self.operate_on_output(copy, effect),
        };
        self.call_store(copy, call);
        Ok(())
    }

    /// As in the shell, the manager takes it up a moment later.
    pub(super) fn call_store(&mut self, copy: usize, call: Call) {
        if let Some(process) = self.process(copy) {
            process.store.shelf.tell(Event::Call(call));
            self.wake_store(copy);
        }
    }

    pub(super) fn wake_store(&mut self, copy: usize) {
        let delay = self.dice.micros(10, 500);
        self.schedule_work(Who::Copy(copy), delay, Work::Advance);
    }

    pub(super) fn handle_store_link(&mut self, copy: usize, event: LinkEvent) {
        let now = self.clock(Who::Copy(copy)).tick;
        if let Some(process) = self.process(copy) {
            process.store.manager.handle_link(event, now);
            self.advance_store(copy);
        }
    }

    pub(super) fn do_blob_work(&mut self, who: Who, work: Work) {
        let Who::Copy(copy) = who else { return };
        let (now, is_faulty) = (self.clock(who).tick, self[who].io_errors_until > self.now);
        let fails = is_faulty && self.dice.percent(30);
        let Some(store) = self.process(copy).map(|process| &mut process.store) else { return };
        match work {
            Work::Timer if store.timer.take_if(|at| *at <= now).is_none() => return,
            Work::Advance | Work::Timer => {}
            Work::Disk(operation) => {
                operation.perform(&store.shelf);
                self.spring(copy, Trap::DiskOp);
            }
            Work::Unpack(unpack, stored) => {
                let shelf = store.shelf.clone();
                let is_whole = |(it, blob): (&Arc<Stored>, Blob)| {
                    let count = Shape { len: blob.len }.pieces();
                    runs(0..count).all(|run| it.read(run.clone()).len() == run.len())
                };
                let result = match fails {
                    true => {
                        sealrun_archive::At::at(Err(io::Error::other("an I/O error")), "inputs")
                    }
                    false if self.files.is_some() => unpack_inputs(&unpack, &stored, |_| true),
                    false if let Some(pick) = &unpack.pick => {
                        self.pick_files(&unpack, pick, &stored)
                    }
                    false => Ok(stored.iter().zip(unpack.payload.blobs()).all(is_whole)),
                };
                shelf.tell(Event::Unpacked(unpack, result));
            }
        }
        self.advance_store(copy);
    }

    fn advance_store(&mut self, copy: usize) {
        let (who, now) = (Who::Copy(copy), self.clock(Who::Copy(copy)).tick);
        let Some(process) = self.process(copy) else { return };
        let Store { manager, events, timer, .. } = &mut process.store;
        events.try_iter().for_each(|event| manager.handle(event, now));
        manager.advance(now);
        let outputs = Vec::from_iter(iter::from_fn(|| manager.poll_output(now)));
        let at = manager.poll_timeout().map(|at| at.max(now + Duration::from_micros(50)));
        let (at, needs_link) =
            (at.filter(|&at| timer.is_none_or(|it| at < it)), manager.needs_link());
        *timer = at.or(*timer);
        if let Some(at) = at {
            self.schedule_work(who, at - now, Work::Timer);
        }
        if needs_link {
            self.open_bulk(who);
        }
        for output in outputs {
            // An event may stop the worker.
            if self[who].process != 0 {
                self.carry_out(copy, output);
            }
        }
    }

    fn carry_out(&mut self, copy: usize, output: Output) {
        let who = Who::Copy(copy);
        let slowest = if self[who].slow_disk_until > self.now { 1000 } else { 20 };
        let commands = match output {
            Output::Worker(event) => {
                tracing::debug!("its blobs say {event:?}");
                if let sealrun_worker::blobs::BlobEvent::Segment(
                    _,
                    blob,
                    sealrun_worker::blobs::Copies::Kept,
                ) = event
                    && self.checker.is_forgotten(blob)
                    && self.is_on_a_mirror(copy, blob)
                {
                    self.checker.note_stored_anew(blob);
                }
                return self.step_worker(copy, |worker, now| worker.handle_blob_event(event, now));
            }
            Output::Disk(operation) => {
                let delay = self.dice.millis(1, slowest);
                return self.schedule_work(who, delay, Work::Disk(operation));
            }
            Output::Unpack(unpack, stored) => {
                let delay = self.dice.millis(1, 200);
                return self.schedule_work(who, delay, Work::Unpack(unpack, stored));
            }
            Output::Send(command) => vec![command],
            Output::Dispatch(outgoing) => {
                let (has_pieces, datagrams) = (outgoing.has_pieces(), outgoing.read());
                datagrams
                    .iter()
                    .filter(|_| has_pieces)
                    .for_each(|_| self.report.count(super::PIECE_SENT));
                datagrams.into_iter().map(|it| it.seal()).collect()
            }
            Output::Answer(answer) => answer.flatten().collect(),
        };
        commands.into_iter().for_each(|command| self.send_bulk(who, command));
    }

    pub(super) fn schedule_work(&mut self, who: Who, delay: Duration, work: Work) {
        self.schedule(who, delay, Input::Blob(Box::new(work)));
    }
}
