//! Which URL to dial, and when.
//!
//! Dials overlap: one that hangs, as it does on a frozen node, delays the next only briefly.

use sealrun_protocol::{Now, Rng};
use std::time::Duration;

const FIRST_DELAY: Duration = Duration::from_millis(20);
pub const LONGEST_DELAY: Duration = Duration::from_secs(2);
/// The head start of one dial over the next.
const STAGGER: Duration = Duration::from_millis(250);
/// More than one, because a load balancer may have handed the first to a frozen node.
const DIALS_PER_URL: u32 = 3;
/// Parties that lost the same node do not all come back in the same instant.
const SPREAD: Duration = Duration::from_millis(50);
/// A connection that ends sooner counts as a failed dial.
const SETTLED: Duration = Duration::from_secs(1);

pub struct Redial {
    targets: Vec<Target>,
    /// Where the search for a target starts. Random at first, which spreads parties over nodes.
    next: usize,
    not_before: Duration,
    chosen_at: Duration,
    rng: Rng,
}

#[derive(Clone, Default)]
struct Target {
    dialling: u32,
    failures: u32,
    not_before: Duration,
}

impl Redial {
    pub fn new(urls: usize, mut rng: Rng) -> Self {
        let next = rng.below(urls as u64) as usize;
        let targets = vec![Target::default(); urls];
        Self { targets, next, not_before: Duration::ZERO, chosen_at: Duration::ZERO, rng }
    }

    /// The index of a URL to dial now.
    pub fn poll_dial(&mut self, now: Now) -> Option<usize> {
        if now.tick < self.not_before {
            return None;
        }
        let count = self.targets.len();
        let index = (self.next..self.next + count).map(|index| index % count).find(|&index| {
            let target = &self.targets[index];
            target.dialling < DIALS_PER_URL && target.not_before <= now.tick
        })?;
        let target = &mut self.targets[index];
        target.dialling += 1;
        target.not_before = now.tick + STAGGER * (1 << target.dialling);
        self.next = index + 1;
        self.not_before = now.tick + STAGGER;
        Some(index)
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let free = self.targets.iter().filter(|target| target.dialling < DIALS_PER_URL);
        Some(free.map(|target| target.not_before).min()?.max(self.not_before))
    }

    pub fn handle_failure(&mut self, index: usize, now: Now) {
        let target = &mut self.targets[index];
        target.dialling = target.dialling.saturating_sub(1);
        target.failures += 1;
        target.not_before = now.tick + backoff(target.failures, &mut self.rng);
        self.not_before = now.tick;
    }

    /// A dial has won, and the others were dropped.
    pub fn handle_chosen(&mut self, index: usize, now: Now) {
        self.handle_abandoned();
        self.chosen_at = now.tick;
        self.not_before = now.tick;
        // If this node fails, its parties scatter over the others, and try it last.
        let others = self.targets.len() as u64 - 1;
        self.next = index + 1 + self.rng.below(others) as usize;
    }

    /// The dials in progress were dropped.
    pub fn handle_abandoned(&mut self) {
        self.targets.iter_mut().for_each(|target| target.dialling = 0);
    }

    /// The chosen connection has ended.
    pub fn handle_lost(&mut self, index: usize, now: Now) {
        if now.tick - self.chosen_at >= SETTLED {
            self.targets.iter_mut().for_each(|target| target.failures = 0);
        }
        self.targets[index].dialling += 1;
        self.handle_failure(index, now);
        self.not_before += Duration::from_micros(self.rng.below(SPREAD.as_micros() as u64));
    }

    /// Forgets every delay.
    pub fn handle_retry(&mut self) {
        for target in self.targets.iter_mut().filter(|target| target.dialling == 0) {
            *target = Target::default();
        }
    }
}

/// How long to wait after this many failures in a row.
pub fn backoff(failures: u32, rng: &mut Rng) -> Duration {
    rng.jitter((FIRST_DELAY * (1 << failures.min(10))).min(LONGEST_DELAY))
}
