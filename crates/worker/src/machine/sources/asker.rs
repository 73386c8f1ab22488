//! Asks other workers for outcomes, through a client's own state machine, or else their mirrors.

use super::seeker::{Clue, Seeker};
use sealrun_client::core::{Core, Delay, Record};
use sealrun_protocol::{
    Address, Envelope, Hash, Identity, JobId, KeyProof, Now, Rng,
    job::Statement,
    mailbox::Message,
    route::{LinkCommand, LinkEvent},
    source::{Loan, Permit, READS_TREES},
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
    open: BTreeMap<JobId, (Slot, Question)>,
    /// The workers whose keys the relay has yet to send.
    unpinned: BTreeSet<Address>,
    seekers: BTreeMap<Address, Seeker>,
    link_is_up: bool,
}

pub struct Question {
    pub worker: Address,
    pub job: JobId,
    /// With the job's path in its group.
    pub permit: (Permit, Vec<Hash>),
}

impl Asker {
    /// Returns a command for the link, if the worker's keys are needed first.
    pub fn ask(
        &mut self,
        slot: Slot,
        (question, clue): (Question, Option<Clue>),
        (identity, rng, now): (&Arc<Identity>, &mut Rng, Now),
    ) -> Option<LinkCommand> {
        let core = self.core.get_or_insert_with(|| {
            let mut core = Core::new(identity.clone(), None, rng.fork());
            self.link_is_up.then(|| core.handle_link(&LinkEvent::Up, now));
            core
        });
        let (worker, job, permit) = (question.worker, question.job, question.permit.clone());
        self.open.insert(ticket(slot), (slot, question));
        if let Some(clue) = clue {
            let new = || Seeker::new(worker, rng.fork());
            self.seekers.entry(worker).or_insert_with(new).seek(slot, clue, now.tick);
        }
        if core.book().worker(worker).is_none() {
            return self.unpinned.insert(worker).then_some(LinkCommand::Lookup(worker));
        }
        core.borrow(worker, ticket(slot), job, permit);
        None
    }

    pub fn key_of(&self, worker: Address) -> Option<KeyProof> {
        Some(self.core.as_ref()?.book().worker(worker)?.keys.proof())
    }

    pub fn is_asking(&self, slot: Slot) -> bool {
        self.open.contains_key(&ticket(slot))
    }

    pub fn stop(&mut self, slot: Slot) {
        let Some((_, Question { worker, .. })) = self.open.remove(&ticket(slot)) else { return };
        self.core.iter_mut().for_each(|core| core.end_borrowing(ticket(slot)));
        if self.seekers.get_mut(&worker).is_some_and(|it| !it.stop(slot)) {
            self.seekers.remove(&worker);
        }
        if self.open.is_empty() {
            self.unpinned.clear();
        }
    }

    pub fn lookups(&self) -> impl Iterator<Item = LinkCommand> {
        self.unpinned.iter().copied().map(LinkCommand::Lookup)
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
        self.seekers.values_mut().for_each(|it| it.handle_link(event));
        if let LinkEvent::Delivery(delivery) = event
            && !self.seekers.is_empty()
            && let Ok(Envelope::Mailbox(message)) = Envelope::decode(&delivery.head)
            && let Message::Found(of, _) | Message::Searched(of, ..) | Message::Located(of, ..) =
                message
            && let Some(seeker) = self.seekers.get_mut(&of)
        {
            seeker.handle_message(message, &delivery.data, now.tick);
            return;
        }
        match event {
            LinkEvent::Keys(keys) if self.unpinned.remove(&keys.address()) => {
                core.apply(Record::Worker(keys.clone()));
                for (&ticket, (_, it)) in
                    self.open.iter().filter(|it| it.1.1.worker == keys.address())
                {
                    core.borrow(it.worker, ticket, it.job, it.permit.clone());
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
        let slot = |(ticket, statement, loan)| Some((self.open.get(&ticket)?.0, statement, loan));
        let asked = std::iter::from_fn(|| core.poll_loan()).find_map(slot);
        asked.or_else(|| self.seekers.values_mut().find_map(|it| it.found.pop_front()))
    }

    pub fn advance(&mut self, commands: &mut impl Extend<LinkCommand>, now: Now) {
        let Some(core) = &mut self.core else { return };
        if core.poll_timeout().is_some_and(|at| at <= now.tick) {
            core.handle_timeout(now);
        }
        // It keeps nothing across a restart.
        while core.poll_event().is_some() {}
        commands.extend(std::iter::from_fn(|| core.poll_command(now)));
        for (&worker, seeker) in &mut self.seekers {
            let is_away = self.unpinned.contains(&worker) || core.owes_an_answer(worker, now);
            seeker.advance(is_away && self.link_is_up, now.tick);
            commands.extend(seeker.commands.drain(..));
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let seekers = self.seekers.values().filter_map(Seeker::poll_timeout);
        seekers.chain(self.core.as_ref()?.poll_timeout()).min()
    }
}

fn ticket((job, index): Slot) -> JobId {
    let mut ticket = Hash::labelled("sealrun/1/ticket", &[&job.0, &(index as u32).to_be_bytes()]).0;
    *ticket.last_chunk_mut().expect("a digest is longer") = *READS_TREES;
    JobId(ticket)
}
