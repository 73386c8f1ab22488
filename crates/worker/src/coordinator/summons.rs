//! Tells the workers that are running of a census that no administrator began.
//!
//! An idle worker would notice only at its next call, and every reagent waits for that. Any call from
//! its coordinator's host brings that forward. This is only a hint, so it is soon given up.

use super::Context;
use sealrun_protocol::{
    Identity, Rng,
    coordinator::{Call, Line, Question, Round},
    route::{LinkCommand, LinkEvent},
};
use std::{sync::Arc, time::Duration};

const PATIENCE: Duration = Duration::from_secs(10);

pub struct Summons {
    identity: Arc<Identity>,
    round: Option<Round>,
    /// To the workers that have yet to answer.
    lines: Vec<Line>,
    ends_at: Duration,
    rng: Rng,
}

impl Summons {
    pub fn new(identity: Arc<Identity>, rng: Rng) -> Self {
        Self { identity, round: None, lines: Vec::new(), ends_at: Duration::ZERO, rng }
    }

    pub fn begin_if_due(&mut self, cx @ Context { book, view, .. }: Context, now: Duration) {
        let office = cx.office().filter(|it| it.is_census && it.is_recount.is_some());
        let Some(office) = office.filter(|it| self.round != Some(it.round)) else { return };
        (self.round, self.ends_at) = (Some(office.round), now + PATIENCE);
        self.lines.clear();
        for &worker in view.joined.keys().filter(|&&it| it != self.identity.address()) {
            if !book.has_upload(worker, office.round, view) {
                let mut line = Line::new(self.identity.clone(), worker, self.rng.fork());
                let (number, appointment) = (self.rng.u64(), office.appointment);
                line.call(Call { number, appointment, question: Question::Status });
                self.lines.push(line);
            }
        }
    }

    pub fn handle_link(&mut self, event: &LinkEvent) {
        self.lines.retain_mut(|line| line.handle_link(event).is_none());
    }

    pub fn poll_command(&mut self, now: Duration) -> Option<LinkCommand> {
        if now >= self.ends_at {
            self.lines.clear();
        }
        self.lines.iter_mut().find_map(|line| line.poll_command(now))
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.lines.iter().filter_map(Line::poll_timeout).min()
    }
}
