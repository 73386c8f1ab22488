//! Asks other workers for outcomes, through a client's own state machine.

use sealrun_client::core::{Core, Delay, Record};
use sealrun_protocol::{
    Address, Identity, JobId, KeyProof, Now, Rng,
    job::Statement,
    route::{LinkCommand, LinkEvent},
    source::{Loan, Permit, Source},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// A job, and one of its sources by index.
pub type Slot = (JobId, usize);

#[derive(Default)]
pub struct Asker {
    /// Made for the first question, so that no other worker pays for it.
    core: Option<Core>,
    /// By ticket.
    open: BTreeMap<JobId, Question>,
    /// The workers whose keys the relay has yet to send.
    unpinned: BTreeSet<Address>,
    link_is_up: bool,
}

struct Question {
    slot: Slot,
    worker: Address,
    job: JobId,
    permit: Permit,
}

impl Asker {
    /// Returns a command for the link, if the worker's keys are needed first.
    pub fn ask(
        &mut self,
        slot: Slot,
        (source, permit): (&Source, Permit),
        (identity, rng, now): (&Arc<Identity>, &mut Rng, Now),
    ) -> Option<LinkCommand> {
        let core = self.core.get_or_insert_with(|| {
            let mut core = Core::new(identity.clone(), None, rng.fork());
            self.link_is_up.then(|| core.handle_link(&LinkEvent::Up, now));
            core
        });
        let (worker, job) = (source.worker, source.job);
        self.open.insert(ticket(slot), Question { slot, worker, job, permit });
        if core.book().worker(worker).is_none() {
            return self.unpinned.insert(worker).then_some(LinkCommand::Lookup(worker));
        }
        core.borrow(worker, ticket(slot), job, permit);
        None
    }

    pub fn stop(&mut self, slot: Slot) {
        if let Some(core) = self.core.as_mut().filter(|_| self.open.remove(&ticket(slot)).is_some())
        {
            core.end_borrowing(ticket(slot));
        }
        if self.open.is_empty() {
            self.unpinned.clear();
        }
    }

    pub fn lookups(&self) -> impl Iterator<Item = LinkCommand> {
        self.unpinned.iter().copied().map(LinkCommand::Lookup)
    }

    pub fn key_of(&self, worker: Address) -> Option<KeyProof> {
        Some(self.core.as_ref()?.book().worker(worker)?.keys.proof())
    }

    /// What the source's worker says that its answer waits for.
    pub fn obstacle(&self, slot: Slot) -> Option<&str> {
        match self.core.as_ref()?.book().job(ticket(slot))?.waiting.as_ref()? {
            Delay::Obstacle(what) => Some(what),
            Delay::KeyTaken(_) => None,
        }
    }

    /// Whether the relay's last word was that this worker is not there.
    pub fn is_absent(&self, worker: Address) -> bool {
        self.unpinned.contains(&worker) || self.core.as_ref().is_some_and(|it| it.is_absent(worker))
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Now) {
        if let LinkEvent::Up | LinkEvent::Down(_) = event {
            self.link_is_up = *event == LinkEvent::Up;
        }
        let Some(core) = &mut self.core else { return };
        match event {
            LinkEvent::Keys(keys) if self.unpinned.remove(&keys.address()) => {
                core.apply(Record::Worker(keys.clone()));
                for (&ticket, it) in self.open.iter().filter(|it| it.1.worker == keys.address()) {
                    core.borrow(it.worker, ticket, it.job, it.permit);
                }
            }
            LinkEvent::Up | LinkEvent::Down(_) => core.handle_link(event, now),
            LinkEvent::Delivery(_) | LinkEvent::Absent(_) if !self.open.is_empty() => {
                core.handle_link(event, now)
            }
            _ => {}
        }
    }

    /// The statement is the source's worker's own.
    pub fn poll_loan(&mut self) -> Option<(Slot, Statement, Loan)> {
        let core = self.core.as_mut()?;
        let slot =
            |(ticket, statement, loan)| Some((self.open.get(&ticket)?.slot, statement, loan));
        std::iter::from_fn(|| core.poll_loan()).find_map(slot)
    }

    pub fn advance(&mut self, commands: &mut impl Extend<LinkCommand>, now: Now) {
        let Some(core) = &mut self.core else { return };
        if core.poll_timeout().is_some_and(|at| at <= now.tick) {
            core.handle_timeout(now);
        }
        // It keeps nothing across a restart.
        while core.poll_event().is_some() {}
        commands.extend(std::iter::from_fn(|| core.poll_command(now)));
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.core.as_ref()?.poll_timeout()
    }
}

fn ticket((job, index): Slot) -> JobId {
    JobId(sealrun_protocol::Hash::labelled("sealrun/1/ticket", &[&job.0, &[index as u8]]).0)
}
