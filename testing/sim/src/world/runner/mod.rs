//! The shell of a worker's runner: its production queue and adoption, over simulated shims.

mod ending;
mod host;
mod rewinding;
mod shares;
mod shim;

pub use host::Handovers;
pub use shim::Shims;

use super::{Input, Who, World};
use crate::Promise;
use host::Host;
use sealrun_protocol::JobId;
use sealrun_runner::{
    End, Finished, ShimId, SupervisorId,
    machine::{Adoption, Claims, Offer, Queue, Stop, Ticket, Wires, Words},
};
use sealrun_worker::machine::{Effect, Error, Unspent};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io, iter, mem,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

/// Few enough to fill up.
const CELLS: u64 = 48;
const SOCKET_OFFERS: usize = 6;

pub struct Supervisor {
    id: SupervisorId,
    queue: Queue<Sockets>,
    table: Words,
    adoption: Adoption,
    /// The copies in whose folders earlier supervisors were found, and the handovers taken from them.
    elsewhere: BTreeMap<SupervisorId, usize>,
    fetched: BTreeSet<String>,
    started_at: Duration,
    is_waking: bool,
    is_looking: bool,
}

#[derive(Default)]
struct Sockets {
    offers: VecDeque<(Ticket, JobId)>,
    stops: Vec<(u16, Stop)>,
    commands: Vec<(JobId, Vec<String>)>,
    shares: Vec<(JobId, shares::Share)>,
}

pub enum Event {
    Wake,
    Look,
}

impl Wires for Sockets {
    fn offer(&mut self, offer: &Offer) -> io::Result<()> {
        if self.offers.len() == SOCKET_OFFERS {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.offers.push_back((offer.ticket, offer.launch.job));
        self.commands.push((offer.launch.job, offer.launch.args.clone()));
        self.shares.extend(shares::Share::of(&offer.launch).map(|it| (offer.launch.job, it)));
        Ok(())
    }

    fn stop(&mut self, slot: u16, stop: Stop) {
        self.stops.push((slot, stop));
    }
}

impl World {
    pub(super) fn new_supervisor(
        &mut self,
        copy: usize,
        id: SupervisorId,
        slots: usize,
    ) -> Supervisor {
        self.shims.places.insert(id, copy);
        let words = iter::repeat_with(AtomicU64::default).take(Claims::words_for(CELLS));
        let table: Words = Arc::new(Vec::from_iter(words));
        let adoption = Adoption::new(self.shims.of_copy(copy));
        let (claims, taken) = (Claims::new(table.clone()), adoption.taken_slots());
        Supervisor {
            id,
            queue: Queue::new(Sockets::default(), claims, slots as u16, taken),
            table,
            adoption,
            elsewhere: BTreeMap::new(),
            fetched: BTreeSet::new(),
            started_at: self.now,
            is_waking: false,
            is_looking: false,
        }
    }

    pub(super) fn operate(&mut self, copy: usize, effect: Effect) -> Result<(), Error> {
        let Some(process) = self.process(copy) else { return Ok(()) };
        let Supervisor { queue, adoption, started_at, .. } = &mut process.supervisor;
        match effect {
            Effect::Launch(permit) => permit.spend_on(queue),
            Effect::Recall => process.worker.handle_recalled(Unspent::recall_from(queue))?,
            Effect::Cancel(job) => {
                queue.cancel(job);
                adoption.cancel(job);
            }
            Effect::Adopt(jobs) => {
                adoption.adopt(jobs.clone());
                self.look_at_adopted(copy);
                if jobs.iter().any(|it| !self.shims_with(copy, it.job).is_empty()) {
                    self.report.count("job: adopted while it ran");
                }
            }
            Effect::Acknowledge(job) => {
                queue.acknowledge(job);
                let started_at = *started_at;
                self.check_nothing_runs_on(copy, job, started_at);
                self.with_host(copy, |adoption, host| adoption.acknowledge(host, job));
            }
            Effect::Salvage(job) => {
                let found = self.copy(copy).site.outputs.salvage(job);
                let found = Host { world: self, copy }.try_io().map(|()| found);
                self.process(copy).expect("running").worker.handle_salvaged(job, found)?;
            }
            effect => return self.operate_on_blobs(copy, effect),
        }
        self.supervise(copy);
        Ok(())
    }

    pub(super) fn expect_starts(&mut self, copy: usize) {
        if let Some(process) = self.process(copy) {
            process.supervisor.queue.expect_starts(process.worker.expects_starts());
        }
    }

    pub(super) fn handle_runner_event(&mut self, copy: usize, event: Event) {
        let Some(supervisor) = self.supervisor(copy) else { return };
        if let Event::Look = event {
            supervisor.is_looking = false;
            self.look_at_adopted(copy);
            return self.supervise(copy);
        }
        supervisor.is_waking = false;
        let process = self[Who::Copy(copy)].process;
        for finished in self.supervisor(copy).expect("running").queue.take_finished() {
            if self[Who::Copy(copy)].process == process {
                self.step_worker(copy, |worker, now| worker.handle_finished(finished, now));
            }
        }
    }

    /// What a fenced worker does before it exits.
    pub(super) fn kill_all_tasks(&mut self, copy: usize) {
        self.with_host(copy, |adoption, host| adoption.kill_all(host));
        self.supervisor(copy).into_iter().for_each(|it| it.queue.kill_all());
        self.supervise(copy);
    }

    fn supervisor(&mut self, copy: usize) -> Option<&mut Supervisor> {
        Some(&mut self.process(copy)?.supervisor)
    }

    /// Starts the shims that are wanted, and wakes whoever has something to read.
    fn supervise(&mut self, copy: usize) {
        let Some(Supervisor { id, queue, table, is_waking, .. }) = self.supervisor(copy) else {
            return;
        };
        let (supervisor, mut new) = (*id, Vec::new());
        while let Some(slot) = queue.wanted_slot() {
            queue.add_shim(slot);
            new.push((ShimId { supervisor, slot }, Claims::new(table.clone())));
        }
        queue.refill();
        let commands = mem::take(&mut queue.wires.commands);
        let shares = mem::take(&mut queue.wires.shares);
        let (stops, offers) = (mem::take(&mut queue.wires.stops), queue.wires.offers.len());
        if queue.needs_supervisor() && !mem::replace(is_waking, true) {
            let delay = self.dice.micros(20, 5000);
            self.schedule(Who::Copy(copy), delay, Input::Runner(Event::Wake));
        }
        new.into_iter().for_each(|(id, claims)| self.start_shim(copy, id, claims));
        for (slot, stop) in stops {
            self.pass_stop(ShimId { supervisor, slot }, stop);
        }
        for (job, args) in commands {
            self.checker.note_facts(job, |facts| facts.args = args);
        }
        self.shims.shares.extend(shares.into_iter().map(|(job, it)| ((supervisor, job), it)));
        self.wake_idle_shims(supervisor, offers);
    }

    /// One of a live worker's shims has died.
    fn reap(&mut self, copy: usize, slot: u16) {
        let lost = self.supervisor(copy).expect("running").queue.remove_shim(slot);
        for (ticket, job) in lost {
            let output = self.copy(copy).site.outputs.salvage(job).0;
            let finished = Finished { output, ..Finished::unstarted(job, End::Lost) };
            self.supervisor(copy).expect("running").queue.finish(ticket, finished);
        }
        self.supervise(copy);
    }

    fn look_at_adopted(&mut self, copy: usize) {
        let ends = self.with_host(copy, |adoption, host| adoption.look(host)).unwrap_or_default();
        for Finished { job, end, remarks, .. } in &ends {
            if remarks.is_gone && *end == End::Lost && self.shims.is_running(*job) {
                self.checker.fail(Promise::Truth, format!("job {job:?} is called gone, and runs"));
            }
            self.report.count(match end {
                End::HandedBack => "job: handed back",
                End::Lost => "job: lost with its supervisor",
                _ if remarks.unvouched => "job: adopted, and not vouched for",
                _ => "job: adopted with its exit",
            });
        }
        let Some(Supervisor { queue, adoption, is_looking, .. }) = self.supervisor(copy) else {
            return;
        };
        queue.handle_adopted(ends, adoption.taken_slots());
        if adoption.needs_looks() && !mem::replace(is_looking, true) {
            let delay = self.dice.millis(20, 200);
            self.schedule(Who::Copy(copy), delay, Input::Runner(Event::Look));
        }
    }

    fn with_host<T>(
        &mut self,
        copy: usize,
        act: impl FnOnce(&mut Adoption, &mut Host) -> T,
    ) -> Option<T> {
        let mut adoption = mem::take(&mut self.supervisor(copy)?.adoption);
        let result = act(&mut adoption, &mut Host { world: self, copy });
        self.supervisor(copy)?.adoption = adoption;
        Some(result)
    }
}
