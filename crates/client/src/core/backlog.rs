//! What piled up during an outage waits for the relay's go-ahead, since everybody's comes at once.

use sealrun_link::Turn;
use sealrun_protocol::{Address, Rng, route::LinkCommand};
use std::{collections::BTreeSet, time::Duration};

/// The relay is not trusted to give a go-ahead, but the line for millions of requests takes
/// minutes. Jitter may halve it.
const LONGEST_HOLD: Duration = Duration::from_secs(300);
/// Whoever asked a moment ago is probably still watching, and is held for less.
const HOLD_PER_WAIT: u32 = 8;

#[derive(Default)]
pub(super) struct Backlog {
    /// Workers to which nothing is sent.
    held: BTreeSet<Address>,
    held_until: Duration,
    requests: u32,
    turn: Turn,
    /// Workers that have been sent their part, and have yet to answer.
    awaited: BTreeSet<Address>,
}

impl Backlog {
    /// `parts` has each worker's share of it, in requests.
    pub fn hold(
        &mut self,
        parts: impl Iterator<Item = (Address, u32)>,
        waited: Duration,
        now: Duration,
        rng: &mut Rng,
    ) {
        let held_until = now + rng.jitter((waited * HOLD_PER_WAIT).min(LONGEST_HOLD));
        *self = Self { held_until, ..Self::default() };
        for (worker, requests) in parts.filter(|_| held_until > now) {
            self.held.insert(worker);
            self.requests = self.requests.saturating_add(requests);
        }
    }

    /// A new connection has no place in any line.
    pub fn reconnected(&mut self) {
        self.turn = Turn::default();
        self.awaited.clear();
    }

    pub fn handle_in_line(&mut self, now: Duration) {
        self.turn.handle_in_line(now);
    }

    pub fn holds(&self, worker: Address) -> bool {
        self.held.contains(&worker)
    }

    /// The user has asked something new of this worker, which must not wait.
    pub fn exempt(&mut self, worker: Address) {
        self.held.remove(&worker);
    }

    /// Returns the workers to send to.
    pub fn release(&mut self) -> BTreeSet<Address> {
        self.awaited.extend(&self.held);
        std::mem::take(&mut self.held)
    }

    pub fn answered(&mut self, worker: Address) {
        self.awaited.remove(&worker);
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        now >= self.held_until
    }

    pub fn timeout(&self) -> Option<Duration> {
        (!self.held.is_empty()).then(|| self.turn.ask_at().min(self.held_until))
    }

    pub fn poll_command(&mut self, now: Duration, rng: &mut Rng) -> Option<LinkCommand> {
        match (self.held.is_empty(), self.awaited.is_empty()) {
            (false, _) => self.turn.ask(self.requests, now, rng),
            (true, false) => None,
            (true, true) => self.turn.end(),
        }
    }
}
