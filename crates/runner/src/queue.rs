//! Launches on their way to a slot.
//!
//! Offers wait in one socket that every shim reads, so a free slot takes its next launch
//! without asking. Reading an offer gives no right to run it: the shim must also win its
//! [claim](Claims). That is what makes a recall exact, and what says which job a dead
//! shim had. A claim stands until the job's outcome is committed, so a job without one never ran.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::io;
use std::time::Duration;

use sealrun_protocol::JobId;

use crate::claims::Claims;
use crate::wire::{Offer, Stop, Ticket};
use crate::{End, Finished, Launch};

/// How many offers may wait, beyond those that are running.
const WAITING: usize = 256;

/// How the queue reaches the shims.
pub trait Wires {
    /// To whichever shim reads it first. Fails with `WouldBlock` if there is no room.
    fn offer(&mut self, offer: &Offer) -> io::Result<()>;
    fn stop(&mut self, slot: u16, stop: Stop);
}

pub struct Queue<W> {
    pub wires: W,
    claims: Claims,
    backlog: VecDeque<Launch>,
    /// In the socket, or claimed and not yet reported.
    offered: BTreeMap<Ticket, Launch>,
    /// Reported, and not yet acknowledged.
    reported: HashMap<JobId, Ticket>,
    slots: usize,
    /// The slots that have a shim.
    shims: BTreeSet<u16>,
    /// The slots that earlier workers' shims still have.
    taken: Vec<u16>,
    is_killing: bool,
    /// Ends that the supervisor has yet to deliver.
    finished: Vec<Finished>,
    closed: bool,
    /// The supervisor keeps no watch on its shims until it is woken.
    is_resting: bool,
}

impl<W: Wires> Queue<W> {
    pub fn new(wires: W, claims: Claims, slots: u16, taken: Vec<u16>) -> Self {
        Self {
            wires,
            claims,
            backlog: VecDeque::new(),
            offered: BTreeMap::new(),
            reported: HashMap::new(),
            slots: slots.into(),
            shims: BTreeSet::new(),
            taken,
            is_killing: false,
            finished: Vec::new(),
            closed: false,
            is_resting: false,
        }
    }

    /// Takes the ends that earlier workers' shims have handed over, and the slots that they keep.
    pub fn handle_adopted(&mut self, ends: Vec<Finished>, taken: Vec<u16>) {
        self.finished.extend(ends);
        self.taken = taken;
    }

    pub fn needs_supervisor(&self) -> bool {
        self.closed
            || !self.finished.is_empty()
            || self.wanted_slot().is_some()
            || self.is_resting && !self.offered.is_empty()
    }

    /// Returns whether the supervisor may sleep until it is needed.
    pub fn rest(&mut self) -> bool {
        self.is_resting = self.is_idle();
        self.is_resting
    }

    pub fn push(&mut self, launch: Launch) {
        // Only a job that did not run is launched again, and its old end must not be handed over.
        self.acknowledge(launch.job);
        self.backlog.push_back(launch);
        // An earlier launch in the backlog means no room, until a shim reports.
        if self.backlog.len() == 1 {
            self.refill();
        }
    }

    pub fn acknowledge(&mut self, job: JobId) {
        if let Some(ticket) = self.reported.remove(&job) {
            let was_full = self.claims.is_full();
            self.claims.release(ticket);
            if was_full {
                self.refill();
            }
        }
    }

    pub fn expect_starts(&self, expects: bool) {
        self.claims.expect_starts(expects);
    }

    pub fn set_patience(&self, patience: Duration) {
        self.claims.set_patience(patience);
    }

    pub fn recall(&mut self) -> Vec<JobId> {
        self.withdraw_all();
        self.backlog.drain(..).map(|launch| launch.job).collect()
    }

    pub fn cancel(&mut self, job: JobId) {
        let offer = self.offered.iter().find(|(_, launch)| launch.job == job);
        if let Some((&ticket, _)) = offer {
            if !self.claims.withdraw(ticket) {
                return self.stop(ticket, true);
            }
            self.offered.remove(&ticket);
        } else if let Some(index) = self.backlog.iter().position(|launch| launch.job == job) {
            self.backlog.remove(index);
        } else {
            return;
        }
        self.finished.push(Finished::unstarted(job, End::Cancelled { started: false }));
    }

    pub fn kill_all(&mut self) {
        self.is_killing = true;
        self.end_waiting(|job| Finished::unstarted(job, End::Cancelled { started: false }));
        Vec::from_iter(self.offered.keys().copied())
            .into_iter()
            .for_each(|it| self.stop(it, false));
    }

    /// Ends every launch that has no slot yet.
    pub fn end_waiting(&mut self, end: impl Fn(JobId) -> Finished) {
        for job in self.recall() {
            self.finished.push(end(job));
        }
    }

    pub fn close(&mut self) {
        self.recall();
        self.closed = true;
    }

    pub fn is_closed(&self) -> bool {
        self.closed
    }

    pub fn is_idle(&self) -> bool {
        self.offered.is_empty() && self.backlog.is_empty() && self.reported.is_empty()
    }

    /// Whether the slot's shim has a task that goes on after the runner has closed.
    pub fn runs_on(&self, slot: u16) -> bool {
        !self.is_killing
            && self.offered.keys().any(|&ticket| self.claims.holder(ticket) == Some(slot))
    }

    /// Whether every slot has several launches waiting for it.
    pub fn is_deep(&self) -> bool {
        self.offered.len() >= 8 * self.slots
    }

    /// Offers launches from the backlog for as long as there is room.
    pub fn refill(&mut self) {
        while self.offered.len() < self.slots + WAITING
            && !self.claims.is_full()
            && let Some(launch) = self.backlog.pop_front()
        {
            let ticket = self.claims.issue(launch.job);
            let offer = Offer { ticket, launch };
            let Err(error) = self.wires.offer(&offer) else {
                self.offered.insert(ticket, offer.launch);
                continue;
            };
            self.claims.withdraw(ticket);
            if error.kind() == io::ErrorKind::WouldBlock {
                return self.backlog.push_front(offer.launch);
            }
            let end = End::NotStarted(format!("cannot pass the command to a slot: {error}"));
            self.finished.push(Finished::unstarted(offer.launch.job, end));
        }
    }

    pub fn finish(&mut self, ticket: Ticket, finished: Finished) {
        if self.offered.remove(&ticket).is_some() {
            self.reported.insert(finished.job, ticket);
            self.finished.push(finished);
        }
    }

    pub fn take_finished(&mut self) -> Vec<Finished> {
        std::mem::take(&mut self.finished)
    }

    /// A slot that needs a shim, because launches outnumber shims.
    pub fn wanted_slot(&self) -> Option<u16> {
        let is_wanted = self.shims.len() < self.offered.len() + self.backlog.len();
        is_wanted.then(|| self.free_slot()).flatten()
    }

    pub fn free_slot(&self) -> Option<u16> {
        if self.shims.len() + self.taken.len() >= self.slots {
            return None;
        }
        (0..).find(|slot| !self.shims.contains(slot) && !self.taken.contains(slot))
    }

    pub fn add_shim(&mut self, slot: u16) {
        self.shims.insert(slot);
    }

    /// Forgets a dead shim, and returns what it had claimed and not reported.
    pub fn remove_shim(&mut self, slot: u16) -> Vec<(Ticket, JobId)> {
        self.shims.remove(&slot);
        // It may have read an offer and died before the claim, so they are all made again.
        self.withdraw_all();
        let held = |ticket| self.claims.holder(ticket) == Some(slot);
        self.offered.iter().filter(|(t, _)| held(**t)).map(|(t, launch)| (*t, launch.job)).collect()
    }

    /// Moves unclaimed offers back to the front of the backlog. Newest first, so that a shim
    /// that reads on meanwhile cannot overtake a withdrawn offer.
    fn withdraw_all(&mut self) {
        for (ticket, launch) in std::mem::take(&mut self.offered).into_iter().rev() {
            if self.claims.withdraw(ticket) {
                self.backlog.push_front(launch);
            } else {
                self.offered.insert(ticket, launch);
            }
        }
    }

    fn stop(&mut self, ticket: Ticket, politely: bool) {
        if let Some(slot) = self.claims.holder(ticket) {
            self.wires.stop(slot, Stop { ticket, politely });
        }
    }
}
